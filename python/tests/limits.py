"""What the tests at the limits of work and memory share."""

import json
import os
import struct
import time
import urllib.request
from collections.abc import Callable, Iterable
from itertools import islice
from pathlib import Path
from typing import Any

from known_issues import expect, script
from support import Launcher

PATIENCE_S = 300
MEMORY_MIB = 64
PROMISED_MIB = MEMORY_MIB + 128
START_MS = 1_700_000_000_000 // 86_400_000 * 86_400_000
TIMED = "at TIMESTAMP, WATERMARK FOR at AS at) WITH (timestamp_unit = 'ms');"
EVENTS = f"CREATE TABLE events (key TEXT, n BIGINT, {TIMED} CREATE TABLE out (n BIGINT);"


def until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        assert time.monotonic() < deadline, "what the test waits for did not happen"
        time.sleep(0.1)


class Job(Launcher):
    """One worker with no standby."""

    def __init__(self, folder: Path, code: str, *flags: str, tasks: int = 1) -> None:
        settings = [f"--memory={MEMORY_MIB}MiB", f"--parallelism={tasks}", "--tolerate=0", "--silence=5s", *flags]
        if code.lstrip().startswith("CREATE"):
            (folder / "job.sql").write_text(code)
            super().__init__(folder, flags=settings, program="job.sql", workers=1)
        else:
            super().__init__(folder, script(folder, code), flags=settings, workers=1)
        until(lambda: self.status().get("state") == "running" or self.process.poll() is not None)
        assert self.process.poll() is None, self.log.read_text()

    def __enter__(self) -> "Job":
        return self

    def pour(self, stream: str, values: Iterable[object]) -> None:
        encoded = (json.dumps(value).encode() for value in values)
        while batch := list(islice(encoded, 1000)):
            body = b"".join(struct.pack("<II", 1, len(it)) + b"k" + it for it in batch)
            url, kind = f"{self.variables['TARN_URL']}/streams/{stream}/messages", "application/vnd.tarn.messages"
            urllib.request.urlopen(urllib.request.Request(url, body, {"Content-Type": kind})).close()

    def count(self, stream: str) -> int:
        with urllib.request.urlopen(f"{self.variables['TARN_URL']}/streams") as answer:
            return sum(sum(it["ends"]) for it in json.load(answer) if it["name"] == stream)

    def about_worker(self, file: str) -> str:
        return Path(f"/proc/{self.status()['workers'][0]['pid']}/{file}").read_text()

    def expect_promised_memory(self, is_done: Callable[[], object]) -> None:
        """Pages of files do not count."""

        def is_over() -> bool:
            return int(self.about_worker("status").split("RssAnon:")[1].split()[0]) >> 10 > PROMISED_MIB

        looks: list[bool] = []
        until(lambda: looks.append(is_over()) or looks[-1] or is_done())  # type: ignore[func-returns-value]
        expect("over" if looks[-1] else "within", "within", symptom="over")

    def cost_s(self, stage: str, stream: str, values: list[Any]) -> float:
        """The worker's processor time until `stage` has had these too."""

        def handled() -> int:
            totals = [it["total"] for it in self.status()["stages"] if it["stage"].startswith(stage)]
            return max((int(it["records"]) for it in totals if it), default=0)

        def used_s() -> float:
            return sum(map(int, self.about_worker("stat").split()[13:15])) / os.sysconf("SC_CLK_TCK")

        wanted, before_s = handled() + len(values), used_s()
        self.pour(stream, values)
        until(lambda: handled() >= wanted)
        return used_s() - before_s


def events(numbers: Iterable[int], at_ms: Callable[[int], int]) -> list[Any]:
    return [{"key": "hot", "n": n, "at": START_MS + at_ms(n)} for n in numbers]

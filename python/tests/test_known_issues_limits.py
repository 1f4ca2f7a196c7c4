"""Open bugs at the limits of work and memory; see docs/known-issues.md.

Each takes a minute or a gigabyte, which would starve the tests beside it. So they run only with `HEAVY_TESTS=1`.
"""

import json
import os
import signal
import struct
import threading
import time
import urllib.request
from collections.abc import Callable, Iterable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import islice
from pathlib import Path
from typing import Any

import pytest
from known_issues import expect, known_issue, script
from support import Launcher

pytestmark = pytest.mark.skipif(os.environ.get("HEAVY_TESTS") != "1", reason="it needs HEAVY_TESTS=1")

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


def expect_steady(first_s: float, last_s: float) -> None:
    expect("grows" if last_s > 4 * first_s else "steady", "steady", symptom="grows")


@known_issue("limits-502, sql-508")
def test_a_row_costs_no_more_once_its_window_has_many_distinct_values(tmp_path: Path) -> None:
    query = """INSERT INTO out SELECT count(DISTINCT n) FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(at), INTERVAL '1' DAY))
        GROUP BY key, window_start, window_end"""
    with Job(tmp_path, EVENTS + query) as job:
        costs: list[float] = []
        for first in range(0, 200_000, 4000):
            costs.append(job.cost_s("out.windows", "events", events(range(first, first + 4000), lambda n: n)))
            expect_steady(max(costs[0], 1), costs[-1])


BATCHES = """
job = tarn.Job("scoring")
model = job.model("0.txt", lambda path: int(path.read_text()), name="risk")
def score(cases: list[int]) -> list[int]:
    sum(range(model.value))
    return [len(set(cases))] * len(cases)
job.source("in", int).map_batch(score, size=256).sink("out")
"""


@known_issue("limits-503")
def test_batches_stay_large_after_a_heavier_model_is_set(tmp_path: Path) -> None:
    for name, work in ("0.txt", 10), ("1.txt", 2_000_000):
        (tmp_path / name).write_text(str(work))
    with Job(tmp_path, BATCHES) as job:
        job.pour("in", range(1000))
        until(lambda: job.count("out") == 1000)
        job.tarn("model", "set", "risk", str(tmp_path / "1.txt"))
        job.pour("in", range(50_000))
        until(lambda: job.count("out") == 51_000 or max(job.values("out", 1000)[-100:]) < 8)
        expect(job.count("out") == 51_000, True, symptom=False)


ANSWERS = """
import asyncio
async def document(n: int) -> str:
    await asyncio.sleep(8 if n == 0 else 0)
    return "x" * 50_000
job = tarn.Job("enrich")
orders = job.source("in", int).key_by(lambda _: 0)
orders.lookup(document, read_only=True, ask=lambda n: n, finish=lambda n, _: n).sink("out")
"""


@known_issue("limits-504")
def test_answers_that_wait_behind_a_slow_call_stay_within_memory(tmp_path: Path) -> None:
    with Job(tmp_path, ANSWERS) as job:
        job.pour("in", range(16_000))
        job.expect_promised_memory(lambda: job.count("out") == 16_000)


def summed(span: str) -> str:
    frame = f"PARTITION BY key ORDER BY at RANGE INTERVAL {span} PRECEDING"
    return (
        f"{EVENTS} INSERT INTO out SELECT total FROM (SELECT n, sum(n) OVER ({frame}) AS total FROM events) WHERE n < 0"
    )


@known_issue("limits-505")
def test_rows_of_one_key_and_time_leave_a_sort_within_memory(tmp_path: Path) -> None:
    with Job(tmp_path, summed("'1' MINUTE")) as job:
        job.pour("events", events(range(1_000_000), lambda _: 0) + events([-1, -2], lambda n: -n))
        job.expect_promised_memory(lambda: job.count("out") == 1)


@known_issue("limits-512")
def test_a_burst_leaves_a_range_within_memory(tmp_path: Path) -> None:
    with Job(tmp_path, summed("'1' HOUR")) as job:
        job.pour(
            "events", events(range(1_500_000), lambda n: n // 5) + events(range(-1, -9, -1), lambda n: -n * 600_000)
        )
        job.expect_promised_memory(lambda: job.count("out") == 7)


@known_issue("limits-506")
def test_a_sliding_window_of_distinct_values_stays_within_memory(tmp_path: Path) -> None:
    query = """INSERT INTO out SELECT count(DISTINCT n)
        FROM TABLE(HOP(TABLE events, DESCRIPTOR(at), INTERVAL '1' MINUTE, INTERVAL '1' HOUR))
        GROUP BY key, window_start, window_end"""
    with Job(tmp_path, EVENTS + query) as job:
        job.pour("events", events([*range(200_000), 600_000], lambda n: n * 18))
        job.expect_promised_memory(lambda: job.count("out") == 119)


CYCLES = """
class Scorer:
    def __init__(self, path):
        self.weights, self.predict = path.read_bytes()[:1] * 60_000_000, self.linear
    def linear(self, cents: int) -> int:
        return cents
job = tarn.Job("scoring")
model = job.model("0.txt", Scorer, name="risk")
job.source("in", int).map(lambda cents: model.value.predict(cents)).sink("out")
"""


@known_issue("limits-508")
def test_a_replaced_model_that_refers_to_itself_is_freed(tmp_path: Path) -> None:
    (tmp_path / "0.txt").write_text("0")
    with Job(tmp_path, CYCLES, "--checkpoint-interval=1s") as job:
        for number in range(1, 13):
            (tmp_path / f"{number}.txt").write_text(str(number))
            job.tarn("model", "set", "risk", str(tmp_path / f"{number}.txt"))
            job.tarn("checkpoint")
        versions = int(job.about_worker("status").split("RssAnon:")[1].split()[0]) // 60_000
        expect("all" if versions > 10 else "few", "few", symptom="all")


@known_issue("limits-510")
def test_a_row_of_a_left_join_costs_no_more_once_its_key_holds_many(tmp_path: Path) -> None:
    tables = "".join(f"CREATE TABLE {name} (key TEXT, n BIGINT, memo TEXT, {TIMED}" for name in ("events", "others"))
    query = """CREATE TABLE out (memo TEXT, n BIGINT); INSERT INTO out SELECT e.memo, o.n FROM events e
        LEFT JOIN others o ON e.key = o.key AND o.at BETWEEN e.at AND e.at + INTERVAL '1' DAY"""
    with Job(tmp_path, tables + query) as job:
        costs: list[float] = []
        for first in range(0, 800_000, 40_000):
            rows = [it | {"memo": "x" * 500} for it in events(range(first, first + 40_000), lambda n: n)]
            costs.append(job.cost_s("out.join", "events", rows))
            expect_steady(costs[0], costs[-1])


class Silent(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.rfile.read()


CALLS = """
import resource
resource.setrlimit(resource.RLIMIT_NOFILE, (512, 512))
job = tarn.Job("scoring")
risk = tarn.Http("http://127.0.0.1:{port}", int)
numbers = job.source("in", int).key_by(lambda n: n)
numbers.lookup(risk, name="risk", ask=lambda n: tarn.Request.get(n), finish=lambda n, _: n).sink("out")
"""


@known_issue("limits-511")
def test_lookups_leave_a_worker_the_files_that_it_needs(tmp_path: Path) -> None:
    with ThreadingHTTPServer(("127.0.0.1", 0), Silent) as service:
        service.socket.listen(1024)
        threading.Thread(target=service.serve_forever, daemon=True).start()
        with Job(tmp_path, CALLS.format(port=service.server_port), "--checkpoint-interval=1s") as job:
            job.pour("in", range(1000))
            until(lambda: job.count("out") == 1000 or job.status().get("rollbacks"))
            expect(min(job.status()["rollbacks"], 1), 0, symptom=1)
        service.shutdown()


@known_issue("limits-513")
def test_a_hundred_rules_stay_within_memory(tmp_path: Path) -> None:
    rule = """CREATE TABLE out{0} (n BIGINT); INSERT INTO out{0}
        SELECT sum(n) OVER (PARTITION BY key ORDER BY at RANGE INTERVAL '{0}' MINUTE PRECEDING) FROM events;"""
    with Job(tmp_path, EVENTS + "".join(rule.format(it) for it in range(1, 101)), tasks=8) as job:
        job.pour("events", ({"key": str(n % 1000), "n": n, "at": START_MS + n} for n in range(10_000)))
        job.expect_promised_memory(lambda: job.count("out100") == 9999)


SLOW = """
import time
class Card(tarn.State):
    count: int = 0
def score(n: int, card: Card) -> int:
    time.sleep(0.005)
    return n
job = tarn.Job("scoring")
job.source("in", int).key_by(lambda n: n % 1000).process(score).sink("out")
"""


@known_issue("limits-514")
def test_a_slow_stage_has_no_minutes_of_work_queued_that_a_stop_would_wait_for(tmp_path: Path) -> None:
    with Job(tmp_path, SLOW) as job:
        job.pour("in", range(400_000))
        until(lambda: job.count("out") > 2000 and job.status().get("records_read"))
        queued_s = (job.status()["records_read"] - job.count("out")) * 0.005
        expect("minutes" if queued_s > 60 else "seconds", "seconds", symptom="minutes")


FATAL = f"""
import asyncio, os
async def wait(n: int) -> int:
    await asyncio.sleep(1)
    return n
job = tarn.Job("orders")
orders = job.source("in", int).key_by(lambda _: 0).lookup(wait, read_only=True, ask=lambda n: n, finish=lambda n, _: n)
orders.map(lambda _: os.kill(os.getpid(), {int(signal.SIGKILL)})).sink("out")
"""


@known_issue("limits-515")
def test_a_record_that_kills_workers_after_a_lookup_fails_the_job(tmp_path: Path) -> None:
    with Launcher(tmp_path, script(tmp_path, FATAL), flags=["--parallelism=1"], workers=2) as job:
        job.await_protection()
        job.send("in", 1)
        until(lambda: (it := job.status()).get("state") == "failed" or it.get("takeovers", 0) > 60)
        expect(job.status()["state"] == "failed", True, symptom=False)


LARGE = """
class Rows(tarn.State):
    text: str = ""
def keep(n: int, row: Rows) -> int:
    row.text = f"{n:06}" * 50_000
    return n
job = tarn.Job("large")
job.source("in", int).key_by(lambda n: n).process(keep).sink("out")
"""


@known_issue("state-502")
def test_a_rescale_of_large_rows_stays_within_memory(tmp_path: Path) -> None:
    with Job(tmp_path, LARGE, "--partitions=4", tasks=2) as job:
        for first in range(0, 2000, 20):
            job.pour("in", range(first, first + 20))
            until(lambda: job.count("out") == first + 20)  # noqa: B023
        job.tarn("upgrade", "--dir", str(tmp_path / "tarn-data"), "--parallelism=3")
        peak_mib = int(job.about_worker("status").split("VmHWM:")[1].split()[0]) >> 10
        expect("over" if peak_mib > 2 * PROMISED_MIB else "within", "within", symptom="over")

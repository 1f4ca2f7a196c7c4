"""Times the examples and some smaller jobs, in both languages, and checks their answers. See bench/README.md."""

import argparse
import contextlib
import functools
import http.client
import http.server
import json
import random
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

import loads

ROOT = Path(__file__).resolve().parents[2]
# Each has its records and its keys.
SIZES = {"small": (200_000, 1000), "large": (1_000_000, 200_000)}
REQUEST_MESSAGES, QUERIES, QUERY_CLIENTS = 10_000, 8000, 16
PATIENCE_S = 300


class Case(NamedTuple):
    """A command starts with a binary's name, with a script's path in the repository, or with the full path of a file of SQL."""

    command: str
    load: Callable[[random.Random, int, int], loads.Load]


CASES = {
    "totals": Case("totals", loads.totals),
    "state-queries": Case("totals", loads.totals),
    "rides": Case("rides", loads.rust_rides),
    "nexmark": Case("nexmark-queries", loads.nexmark),
    "fraud": Case("fraud", loads.fraud),
    "hash-map": Case("shapes --shape hash-map", loads.tills),
    "btree-map": Case("shapes --shape btree-map", loads.tills),
    "opaque": Case("shapes --shape opaque", loads.opaque),
    "python-cards": Case("examples/python/cards.py", loads.cards),
    "python-rides": Case("examples/python/rides.py", loads.python_rides),
    "python-map": Case("bench/jobs/tills.py", loads.tills),
}


class Registry(http.server.BaseHTTPRequestHandler):
    """Stands in for a schema registry that has the fraud example's schemas."""

    def do_GET(self) -> None:
        name = loads.SCHEMAS[int(self.path.rsplit("/", 1)[1]) - 1]
        schema = '"string"' if name == "string" else (ROOT / f"examples/fraud/schemas/{name}.avsc").read_text()
        self.send_response_only(200)
        self.end_headers()
        self.wfile.write(json.dumps({"schema": schema}).encode())


class Client:
    """One connection to a job's launcher."""

    def __init__(self, port: int) -> None:
        self.port, self.connection = port, http.client.HTTPConnection("127.0.0.1", port)

    def ask(self, path: str, body: bytes | None = None, kind: str = "application/json") -> bytes:
        self.connection.request("POST" if body else "GET", path, body, {"Content-Type": kind})
        answer = self.connection.getresponse()
        if answer.status != 200:
            raise ConnectionError(f"{path} answered {answer.status}: {answer.read().decode()}")
        return answer.read()

    def status(self) -> Any:
        return json.loads(self.ask("/status"))

    def is_protected(self) -> bool:
        try:
            return bool(self.status()["protected"])
        except ConnectionError:
            self.connection.close()
            return False

    def send(self, stream: str, messages: list[loads.Message]) -> None:
        packed = [struct.pack("<II", len(key), len(value)) + key + value for key, value in messages]
        for start in range(0, len(packed), REQUEST_MESSAGES):
            body = b"".join(packed[start : start + REQUEST_MESSAGES])
            self.ask(f"/streams/{stream}/messages", body, "application/vnd.tarn.messages")

    def is_quiet(self) -> bool:
        """Whether no task takes a record for a second."""
        counts = []
        for pause_s in (1, 0):
            counts.append(sum(task["records"] for worker in self.status()["workers"] for task in worker["tasks"]))
            time.sleep(pause_s)
        return bool(counts[0] == counts[1])

    def has_written(self, stream: str, count: int) -> bool:
        return any(it["name"] == stream and sum(it["ends"]) >= count for it in json.loads(self.ask("/streams")))


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{condition} did not hold within {PATIENCE_S} s")
        time.sleep(0.02)


def cpu_seconds(pids: list[int]) -> float:
    """The ids are those of Linux's clocks for whole processes, which `clock_getcpuclockid` would give."""
    return sum(time.clock_gettime(~pid << 3 | 2) for pid in pids)


@contextlib.contextmanager
def running(case: Case, bin_dir: Path, python: str, registry: str) -> Iterator[Client]:
    program, *arguments = case.command.split()
    job = [python, str(ROOT / program)] if program.endswith(".py") else [str(bin_dir / program)]
    with socket.create_server(("127.0.0.1", 0)) as free:
        client = Client(free.getsockname()[1])
    with tempfile.TemporaryDirectory() as folder, open(f"{folder}/log", "w") as log:
        command = ["env", f"SCHEMA_REGISTRY_URL={registry}", str(bin_dir / "tarn"), "run", "--workers=3"]
        command += ["--silence=5s", f"--dir={folder}/job", f"--http=127.0.0.1:{client.port}", "--", *job, *arguments]
        with subprocess.Popen(command, stdout=log, stderr=log) as launcher:
            try:
                wait_until(lambda: launcher.poll() is not None or client.is_protected())
                yield client
            except Exception:
                sys.stderr.write(Path(log.name).read_text())
                raise
            finally:
                launcher.terminate()


def feed(client: Client, load: loads.Load) -> int:
    stream, messages = list(load.inputs.items())[-1]
    client.send(stream, messages)
    for stream, rows in load.outputs.items():
        wait_until(functools.partial(client.has_written, stream, len(rows)))
    return len(messages)


def check(client: Client, load: loads.Load) -> None:
    text = json.JSONEncoder(separators=(",", ":")).encode
    for stream, rows in load.outputs.items():
        values = (json.loads(line)["value"] for line in client.ask(f"/streams/{stream}/messages").splitlines())
        written = Counter(it if isinstance(it, str) else text(it) for it in values)
        if written != (expected := Counter(map(text, rows))):
            surplus, missing = list(written - expected)[:1], list(expected - written)[:1]
            raise ValueError(f"the stream {stream} is wrong: it has {surplus}, and lacks {missing}")


def query(client: Client, totals: list[tuple[str, int]]) -> int:
    def ask_share(first: int) -> None:
        own = Client(client.port)
        for number in range(first, QUERIES, QUERY_CLIENTS):
            shop, cents = totals[number % len(totals)]
            answer = json.loads(own.ask("/state", json.dumps({"stage": "add", "key": shop}).encode()))
            if answer["state"]["value"] != cents:
                raise ValueError(f"{shop} has {cents} cents, but the answer is {answer}")

    with ThreadPoolExecutor(QUERY_CLIENTS) as pool:
        list(pool.map(ask_share, range(QUERY_CLIENTS)))
    return QUERIES


def measure(name: str, client: Client, load: loads.Load) -> dict[str, int]:
    for stream, messages in list(load.inputs.items())[:-1]:
        client.send(stream, messages)
        wait_until(client.is_quiet)
    work = functools.partial(feed, client, load)
    if name == "state-queries":
        work()
        wait_until(client.is_quiet)
        totals = {row["shop"]: row["cents"] for row in load.outputs["totals"]}
        work = functools.partial(query, client, list(totals.items()))
    status = client.status()
    pids = [process["pid"] for process in status["workers"] + status["coordinators"]]
    began_s, cpu_before_s = time.monotonic(), cpu_seconds(pids)
    count = work()
    took_s, cpu_s = time.monotonic() - began_s, cpu_seconds(pids) - cpu_before_s
    check(client, load)
    return {"per_core_second": round(count / cpu_s), "per_second": round(count / took_s)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=list(CASES), default=list(CASES))
    parser.add_argument("--sizes", nargs="+", choices=list(SIZES), default=list(SIZES))
    parser.add_argument("--rounds", type=int, default=1)
    parser.add_argument("--seed", type=int, default=random.getrandbits(32))
    about = "a folder of binaries, and a Python that has the same build's wheel. Several builds take turns"
    parser.add_argument("--build", nargs=2, action="append", metavar=("DIR", "PYTHON"), help=about)
    options = parser.parse_args()
    builds = options.build or [(str(ROOT / "target/release"), sys.executable)]

    registry = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Registry)
    threading.Thread(target=registry.serve_forever, daemon=True).start()
    for name in options.cases:
        for size in options.sizes:
            load = CASES[name].load(random.Random(options.seed), *SIZES[size])
            for bin_dir, python in builds * options.rounds:
                with running(CASES[name], Path(bin_dir), python, f"http://127.0.0.1:{registry.server_port}") as client:
                    figures = measure(name, client, load)
                run = {"case": name, "size": size, "build": bin_dir, "seed": options.seed}
                print(json.dumps(run | figures), flush=True)


if __name__ == "__main__":
    main()

"""Real processes at the limits of work and memory. `crates/tarn/tests/bounds` checks the same bounds in one process.

Each takes a minute or a gigabyte, which would starve the tests beside it. So they run only with `HEAVY_TESTS=1`.
"""

import os
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
from limits import EVENTS, TIMED, Job, events, until

pytestmark = pytest.mark.skipif(os.environ.get("HEAVY_TESTS") != "1", reason="it needs HEAVY_TESTS=1")


def expect_steady(first_s: float, last_s: float) -> None:
    assert last_s <= 4 * first_s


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


def test_batches_stay_large_after_a_heavier_model_is_set(tmp_path: Path) -> None:
    for name, work in ("0.txt", 10), ("1.txt", 2_000_000):
        (tmp_path / name).write_text(str(work))
    with Job(tmp_path, BATCHES) as job:
        job.pour("in", range(1000))
        until(lambda: job.count("out") == 1000)
        job.tarn("model", "set", "risk", str(tmp_path / "1.txt"))
        job.pour("in", range(50_000))
        until(lambda: job.count("out") == 51_000 or max(job.values("out", 1000)[-100:]) < 8)
        assert job.count("out") == 51_000


ANSWERS = """
import asyncio
async def document(n: int) -> str:
    await asyncio.sleep(8 if n == 0 else 0)
    return "x" * 50_000
job = tarn.Job("enrich")
orders = job.source("in", int).key_by(lambda _: 0)
orders.lookup(document, read_only=True, ask=lambda n: n, finish=lambda n, _: n).sink("out")
"""


def test_answers_that_wait_behind_a_slow_call_stay_within_memory(tmp_path: Path) -> None:
    with Job(tmp_path, ANSWERS) as job:
        job.pour("in", range(16_000))
        job.expect_promised_memory(lambda: job.count("out") == 16_000)


def summed(span: str) -> str:
    frame = f"PARTITION BY key ORDER BY at RANGE INTERVAL {span} PRECEDING"
    return (
        f"{EVENTS} INSERT INTO out SELECT total FROM (SELECT n, sum(n) OVER ({frame}) AS total FROM events) WHERE n < 0"
    )


def test_rows_of_one_key_and_time_leave_a_sort_within_memory(tmp_path: Path) -> None:
    with Job(tmp_path, summed("'1' MINUTE")) as job:
        job.pour("events", events(range(1_000_000), lambda _: 0) + events([-1, -2], lambda n: -n))
        job.expect_promised_memory(lambda: job.count("out") == 1)


def test_a_burst_leaves_a_range_within_memory(tmp_path: Path) -> None:
    with Job(tmp_path, summed("'1' HOUR")) as job:
        job.pour(
            "events", events(range(1_500_000), lambda n: n // 5) + events(range(-1, -9, -1), lambda n: -n * 600_000)
        )
        job.expect_promised_memory(lambda: job.count("out") == 7)


def test_a_sliding_window_of_distinct_values_stays_within_memory(tmp_path: Path) -> None:
    query = """INSERT INTO out SELECT count(DISTINCT n)
        FROM TABLE(HOP(TABLE events, DESCRIPTOR(at), INTERVAL '1' MINUTE, INTERVAL '1' HOUR))
        GROUP BY key, window_start, window_end"""
    with Job(tmp_path, EVENTS + query) as job:
        job.pour("events", events([*range(200_000), 600_000], lambda n: n * 18))
        job.expect_promised_memory(lambda: job.count("out") == 119)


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


def test_lookups_leave_a_worker_the_files_that_it_needs(tmp_path: Path) -> None:
    with ThreadingHTTPServer(("127.0.0.1", 0), Silent) as service:
        service.socket.listen(1024)
        threading.Thread(target=service.serve_forever, daemon=True).start()
        with Job(tmp_path, CALLS.format(port=service.server_port), "--checkpoint-interval=1s") as job:
            job.pour("in", range(1000))
            until(lambda: job.count("out") == 1000 or job.status().get("rollbacks"))
            assert job.status()["rollbacks"] == 0
        service.shutdown()

"""Open bugs at the limits of work and memory; see docs/known-issues.md.

Each takes a minute or a gigabyte, which would starve the tests beside it. So they run only with `HEAVY_TESTS=1`.
"""

import os
import signal
from pathlib import Path

import pytest
from known_issues import expect, known_issue, script
from limits import EVENTS, PROMISED_MIB, START_MS, Job, until
from support import Launcher

pytestmark = pytest.mark.skipif(os.environ.get("HEAVY_TESTS") != "1", reason="it needs HEAVY_TESTS=1")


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


def test_a_rescale_of_large_rows_stays_within_memory(tmp_path: Path) -> None:
    with Job(tmp_path, LARGE, "--partitions=4", tasks=2) as job:
        for first in range(0, 2000, 20):
            job.pour("in", range(first, first + 20))
            until(lambda: job.count("out") == first + 20)  # noqa: B023
        job.tarn("upgrade", "--dir", str(tmp_path / "tarn-data"), "--parallelism=3")
        peak_mib = int(job.about_worker("status").split("VmHWM:")[1].split()[0]) >> 10
        assert peak_mib <= PROMISED_MIB

"""Stages' own counters."""

import json
from pathlib import Path
from typing import Any

import tarn
from support import JOBS, Launcher, wait_for
from tarn.testing import TestRun


def test_faults_count_nothing_twice() -> None:
    def add(cents: int, seen: list[int], cx: tarn.Context) -> int:
        cx.count("payments")
        cx.count("cents", cents)
        seen.append(cents)
        return sum(seen)

    job = tarn.Job("counting")
    job.source("in", int).key_by(lambda cents: cents % 3).process(add, state=list).sink("out")
    run = TestRun(job, parallelism=2, seed=1)
    for cents in range(20):
        run.send("in", cents)
        run.take("out")
    run.crash()
    assert (run.counter("add", "payments"), run.counter("add", "cents")) == (20, 190)


def test_a_batch_that_is_tried_again_singly_is_counted_once() -> None:
    def invert(numbers: list[int], cx: tarn.Context) -> list[float]:
        cx.count("seen", len(numbers))
        return [1 / number for number in numbers]

    job = tarn.Job("counting", dead_letters="failed")
    job.source("in", int).map_batch(invert).sink("out")
    run = TestRun(job, parallelism=1, seed=1)
    run.send("in", 1, 0, 2)
    assert (len(run.take("out")), run.counter("invert", "seen")) == (2, 3)


def test_a_counter_cannot_fall() -> None:
    def refund(cents: int, cx: tarn.Context) -> int:
        cx.count("cents", cents)
        return cents

    job = tarn.Job("counting", dead_letters="failed")
    job.source("in", int).map(refund).sink("out")
    run = TestRun(job, seed=1)
    run.send("in", -5)
    assert "cannot rise by -5" in str(run.take("failed"))


def test_the_status_has_counters_keys_and_errors_as_python_writes_them(tmp_path: Path) -> None:
    def hot_keys() -> Any:
        job.send("in", *[4] * 10)
        return job.status()["vertices"][1]["hot_keys"]

    with Launcher(tmp_path, JOBS / "counted.py") as job:
        job.await_protection()
        job.send("in", 3, 4)
        wait_for(lambda: (job.status()["stages"][1]["total"] or {}).get("counters") == {"people": 7})
        assert json.loads(wait_for(hot_keys)[0]["key"]) == ["table", 4]
        job.send("in", 0)
        assert "tarn.Job(..., dead_letters=STREAM)" in wait_for(lambda: job.status()["error"])

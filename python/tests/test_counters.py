"""Stages' own counters."""

import tarn
from tarn.testing import TestRun


def test_faults_count_nothing_twice() -> None:
    def add(cents: int, total: int, cx: tarn.Context) -> tuple[int, int]:
        cx.count("payments")
        cx.count("cents", cents)
        return total + cents, total + cents

    job = tarn.Job("counting")
    job.source("in", int).key_by(lambda cents: cents % 3).map_with_state(add, default=0).sink("out")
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

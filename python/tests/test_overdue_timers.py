"""What an earlier stage's timers give is a record like any other, and passes no overdue timer of its key."""

import contextlib
from datetime import timedelta

import tarn
from tarn.testing import TestRun

KEYS, BEATS, PERIOD_US = 40, 500, 10_000


class Beat(tarn.State):
    count: int = 0
    due_us: int = 0


def delay(key: int, _: None, cx: tarn.Context) -> int:
    cx.set_timer(1 + key / 100)
    return key


def see(key: int, state: Beat, cx: tarn.Context) -> int | None:
    if state.due_us:
        return state.count
    state.due_us = cx.now_us() + PERIOD_US + key
    cx.set_timer_at(state.due_us)
    return None


def beat(state: Beat, cx: tarn.Context) -> None:
    state.count, state.due_us = state.count + 1, state.due_us + PERIOD_US
    if state.count < BEATS:
        cx.set_timer_at(state.due_us)


def test_a_timers_record_comes_after_a_later_stages_overdue_timers() -> None:
    job = tarn.Job("beats")
    delayed = job.source("in", int).key_by(lambda key: key).process(delay, on_timer=lambda _, cx: cx.key)
    delayed.process(see, on_timer=beat).sink("out")
    with contextlib.closing(TestRun(job, parallelism=1)) as run:
        run.send("in", *range(KEYS))
        run.step()
        run.advance(timedelta(minutes=1))
        run.step_until("out", KEYS)
        run.crash()
        run.step()
        assert run.take("out") == [BEATS] * KEYS

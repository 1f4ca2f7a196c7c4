"""Open bugs of timers and event times; see docs/known-issues.md."""

from datetime import UTC, datetime

import pytest
import tarn
from known_issues import expect, known_issue, running
from test_overdue_timers import KEYS, PERIOD_US, Beat, delay, see


def beat_for_good(state: Beat, cx: tarn.Context) -> None:
    cx.count("beats")
    state.count, state.due_us = state.count + 1, state.due_us + PERIOD_US
    cx.set_timer_at(state.due_us)


def most_timers_in_a_step(backlog: int, *, is_fed: bool) -> int:
    """Each key has `backlog` overdue timers. If the stage `is_fed`, an earlier one's timer gives each key a record."""
    job = tarn.Job("beats")
    keys = job.source("in", int).key_by(lambda key: key)
    delayed = keys.process(delay, on_timer=lambda _, cx: cx.key if is_fed else None)
    delayed.process(see, on_timer=beat_for_good).sink("out")
    with running(job) as run:
        run.send("in", *range(KEYS))
        run.advance((backlog + 0.5) * PERIOD_US / 1e6)
        most = 0
        while (before := run.counter("see", "beats")) < KEYS * backlog:
            run.step()
            assert (fired := run.counter("see", "beats") - before)
            most = max(most, fired)
        assert run.take("out") == [backlog] * KEYS * is_fed, "no record may pass a timer"
        return most


@known_issue("growing steps")
def test_steps_do_not_grow_with_a_backlog_of_timers_that_an_earlier_stages_timers_feed() -> None:
    """Where timers take longer than their period, a step that fires a whole backlog leaves the next a larger one."""
    usual = most_timers_in_a_step(500, is_fed=False)
    assert usual < KEYS * 500
    most = most_timers_in_a_step(1000, is_fed=True)
    expect("bounded" if most <= 2 * usual else most, "bounded", symptom=KEYS * 1000)


def count_down(left: int, state: Beat, cx: tarn.Context) -> int:
    """Says how many timers are still to come, and starts a chain of `left` that have no delay."""
    passed, state.count = state.count, left
    if left:
        cx.set_timer(0)
    return passed


def count_one(state: Beat, cx: tarn.Context) -> None:
    state.count -= 1
    if state.count > 0:
        cx.set_timer(0)


@known_issue("record-303")
def test_a_record_does_not_pass_the_end_of_a_long_chain_of_timers_with_no_delay() -> None:
    def passed(length: int) -> int:
        job = tarn.Job("chains")
        job.source("in", int).key_by(lambda _: 0).process(count_down, on_timer=count_one).sink("out")
        with running(job) as run:
            run.send("in", length, 0)
            run.step()
            return int(run.take("out")[1])

    assert passed(60) == 0
    expect(passed(1000), 0, symptom=935)


@known_issue("inputs-2")
@pytest.mark.parametrize("year", [1972, 2100])
@pytest.mark.parametrize("per_second", [1, 1000])
def test_a_date_in_another_unit_is_refused_whatever_its_year(year: int, per_second: int) -> None:
    job = tarn.Job("units", dead_letters="failed")
    times = job.source("in", int, time=lambda it: it).key_by(lambda _: 0)
    windows, _ = times.window(60, lambda n, _: n + 1, initial=int, name="minutes")
    windows.map(lambda it: datetime.fromtimestamp(it.end_us / 1e6, UTC).year).sink("years")
    with running(job) as run:
        run.send("in", int(datetime(year, 7, 1, tzinfo=UTC).timestamp()) * per_second)
        run.step()
        run.end_input()
        expect((run.take("years"), len(run.take("failed"))), ([], 1), symptom=([1970], 0))

"""Punctual records are never late, and a batch means what its records mean one by one."""

from datetime import timedelta
from typing import Any

import pytest
import tarn
from known_issues import running

START_S = 1_700_000_040


def time_us(second: int) -> int:
    return (START_S + second) * 10**6


def seconds_of(job: tarn.Job, stream: str = "in", lag: int = 0) -> Any:
    """A stream whose records are their own times."""
    return job.source(stream, int, time=time_us, lag=lag)


def one_key(_: object) -> str:
    return "all"


def count(total: int, _: object) -> int:
    return total + 1


def add(total: int, more: int) -> int:
    return total + more


def sink_values(windows: Any, late: Any) -> None:
    windows.map(lambda it: it.value, name="value").sink("out")
    late.sink("late")


def test_records_that_reorder_holds_are_not_late() -> None:
    def check(second: int) -> int:
        assert second != 10
        return second

    job = tarn.Job("counts", dead_letters="failed")
    in_turn = seconds_of(job, lag=2).key_by(one_key).map(check).reorder(lambda it: it, first=0, name="in-turn")
    sink_values(*in_turn.window(60, count))
    with running(job) as run:
        run.send("in", *range(180))
        for _ in range(3):
            run.advance(60)
        run.step()
        run.end_input()
        assert run.take("out") == [59, 60, 60]


def test_a_zone_that_is_named_by_its_offset_keeps_its_sign() -> None:
    job = tarn.Job("days")
    days, _ = seconds_of(job).key_by(one_key).window(timedelta(days=1), count, time_zone="UTC+05:30")
    days.map(lambda it: f"{it.start:%H:%M}").sink("out")
    with running(job) as run:
        run.send("in", 0, 200_000)
        assert run.take("out") == ["18:30"]


def test_over_64_sliding_windows_are_merged_in_the_order_of_time() -> None:
    def append(seconds: list[int], second: int) -> None:
        seconds.append(second)

    def extend(earlier: list[int], later: list[int]) -> None:
        earlier.extend(later)

    job = tarn.Job("panes")
    sink_values(*seconds_of(job, lag=10).key_by(one_key).window(300, append, every=1, merge=extend))
    with running(job) as run:
        run.send("in", 1, 0, 5000)
        assert {tuple(it) for it in run.take("out") if len(it) == 2} == {(0, 1)}


def test_a_window_refuses_a_source_without_times() -> None:
    job = tarn.Job("counts")
    sink_values(*seconds_of(job).union(job.source("untimed", int)).key_by(one_key).window(60, count))
    with pytest.raises(tarn.PlanError, match='untimed" have no event time'):
        running(job)


def test_a_stage_may_take_untimed_records_but_what_it_makes_of_them_counts_in_no_window() -> None:
    job = tarn.Job("counts", dead_letters="failed")
    both = seconds_of(job).union(job.source("untimed", int)).key_by(one_key)
    sink_values(*both.process(lambda it, _: it or None, state=dict, name="pass").window(60, count))
    with running(job) as run:
        run.send("untimed", 0, 1)
        run.step()
        run.send("in", 1, 2, 60)
        assert run.take("out") == [2]
        assert len(run.take("failed")) == 1


def test_a_timer_keeps_its_records_time_through_a_restart_and_for_the_timers_that_it_sets() -> None:
    def hold(_: int, __: None, cx: tarn.Context) -> None:
        cx.set_timer(1)

    def release(_: None, cx: Any) -> int | None:
        if cx.timer.due_us % 2 == 1:
            return 1
        cx.set_timer_at(cx.timer.due_us + 1)
        return None

    def clicks() -> tarn.Job:
        job = tarn.Job("clicks")
        released = seconds_of(job, lag=300).parallelism(1).key_by(one_key).process(hold, on_timer=release)
        released.window(60, count)[0].map(lambda it: it.start_us // 10**6 - START_S, name="start").sink("out")
        return job

    with running(clicks()) as run:
        run.send("in", 10, 70, 130)
        run.restart_as(clicks(), parallelism=2)
        run.advance(2)
        run.step()
        run.end_input()
        assert run.take("out") == [0, 60, 120]


def test_a_clock_timers_output_is_no_earlier_than_its_record() -> None:
    def hold(_: int, __: None, cx: tarn.Context) -> None:
        cx.set_timer(1)

    job = tarn.Job("clicks")
    released = seconds_of(job, lag=30).key_by(one_key).process(hold, on_timer=lambda _: 1)
    released.window(60, count)[0].map(lambda it: it.start_us // 10**6 - START_S).sink("out")
    with running(job) as run:
        run.send("in", 10)
        run.advance(2)
        run.step()
        run.end_input()
        assert run.take("out") == [0]


def test_a_timer_for_a_punctual_records_own_time_is_not_late() -> None:
    def wait(second: int, _: None, cx: tarn.Context) -> None:
        cx.set_event_timer_at(time_us(second))

    job = tarn.Job("echoes")
    sink_values(*seconds_of(job).key_by(one_key).process(wait, on_timer=lambda _: 1).session_window(30, count, add))
    with running(job) as run:
        for second in 1, 1, 1, 1000:
            run.send("in", second)
            run.step()
        assert (run.take("out"), len(run.take("late"))) == ([3], 0)


def test_a_window_does_not_wait_for_a_source_that_does_not_feed_it() -> None:
    job = tarn.Job("orders")
    orders = seconds_of(job).key_by(one_key)
    orders.interval_join(seconds_of(job, "refunds").key_by(one_key), before=0, after=60, name="join")[0].sink("pairs")
    sink_values(*orders.window(60, count))
    with running(job) as run:
        run.send("in", 0, 60)
        assert run.take("out") == [1]


def test_a_stream_that_is_loaded_first_closes_its_own_windows() -> None:
    job = tarn.Job("orders")
    orders = seconds_of(job).load_first().key_by(one_key)
    sink_values(*orders.window(60, count))
    orders.interval_join(seconds_of(job, "refunds").key_by(one_key), before=0, after=60, name="join")[0].sink("pairs")
    with running(job) as run:
        run.advance(1)
        run.send("in", 0, 60)
        run.send("refunds", 0, 60)
        assert run.take("out") == [1]


def test_a_table_may_be_joined_with_another_table_and_with_its_stream() -> None:
    job = tarn.Job("shops")
    countries, shops, payments = (job.source(it, tuple[str, str]) for it in ("countries", "shops", "in"))
    places = shops.key_by(lambda it: it[1]).join_table(countries, lambda it, name: (it[0], name), name="place")
    cards = payments.key_by(lambda it: it[0]).join_table(countries, lambda it, _: it[1], name="card")
    cards.key_by(lambda it: it).join_table(places, lambda _, name: name, name="shop").sink("out")
    with running(job) as run:
        run.send("countries", ("dk", "Denmark"))
        run.send("shops", ("quay", "dk"))
        run.send("in", ("dk", "quay"))
        assert run.take("out") == ["Denmark"]


def test_two_sinks_of_one_stream_keep_a_keys_order() -> None:
    job = tarn.Job("branches")
    for branch in job.source("in", int).key_by(one_key).split(lambda it: it % 2 == 1, name="odd"):
        branch.sink("out")
    with running(job) as run:
        run.send("in", 0, 1, 2, 3)
        assert run.take("out") == [0, 1, 2, 3]


def test_overdue_clock_timers_fire_in_the_order_in_which_they_are_due() -> None:
    def start(_: int, started: list[int], cx: tarn.Context) -> None:
        started.append(cx.now_us())
        cx.set_timer(1)
        cx.set_timer(3)

    def tick(started: list[int], cx: Any) -> Any:
        second = (cx.timer.due_us - started[0]) // 10**6
        if second == 1:
            cx.set_timer_at(cx.timer.due_us + 10**6)
        return second

    job = tarn.Job("meter")
    job.source("in", int).key_by(one_key).process(start, on_timer=tick).sink("out")
    with running(job) as run:
        run.send("in", 0)
        run.advance(10)
        assert run.take("out") + run.take("out") == [1, 2, 3]


def test_any_number_of_earlier_timers_fire_before_a_sorted_record() -> None:
    def take(second: int, seen: dict[str, int], cx: tarn.Context) -> int | None:
        if seen:
            return seen["timers"]
        seen["timers"] = 0
        for ago in range(20_000):
            cx.set_event_timer_at(time_us(second - ago - 1))
        return None

    def tick(seen: dict[str, int]) -> None:
        seen["timers"] += 1

    job = tarn.Job("readings")
    seconds_of(job, lag=1).key_by(one_key).sort_by_time(name="sort")[0].process(take, on_timer=tick).sink("out")
    with running(job) as run:
        run.send("in", 0, 0, 10)
        run.step_until("out", 1)
        assert run.take("out") == [20_000]


def test_a_merge_that_fails_gives_a_dead_letter() -> None:
    def merge(earlier: int, later: int) -> int:
        assert not (earlier and later), "two currencies"
        return earlier + later

    job = tarn.Job("sums", dead_letters="failed")
    sink_values(*seconds_of(job).key_by(one_key).window(60, count, every=1, merge=merge))
    with running(job) as run:
        run.send("in", 0, 10, 500)
        assert run.take("failed")


def test_a_deleted_key_does_not_come_back_from_another_partition() -> None:
    job = tarn.Job("limits")
    limits: Any = job.source("limits", tuple[str, int | None])
    job.source("in", str).key_by(lambda it: it).join_table(limits, lambda _, it: [it], name="limit").sink("out")
    with running(job, parallelism=2) as run:

        def limit_after_an_older_value() -> list[Any]:
            run.send_message("limits", b'["stolen", 5000]', key="d", timestamp_ms=START_S * 1000 - 1)
            run.step()
            run.send("in", "stolen")
            return run.take("out")

        run.send_message("limits", b'["stolen", null]', key="a", timestamp_ms=START_S * 1000)
        run.advance(50 * 60)
        assert limit_after_an_older_value() == [[None]], "the two message keys must have different partitions"
        run.advance(11 * 60)
        run.step()
        assert limit_after_an_older_value() == [[None]]

"""Every kind of stage, under injected faults and a replay in a fresh process."""

import dataclasses
import enum
import math
from collections import Counter, deque
from collections.abc import Iterator, Mapping
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from functools import partial
from typing import Any, NamedTuple
from uuid import UUID
from zoneinfo import ZoneInfo

import numpy as np
import pytest
import tarn
from support import Start
from tarn.testing import JobFailed, TestRun


class Sale(tarn.Record):
    shop: str
    cents: int
    at_us: int = 0


class Sum(tarn.State):
    cents: int = 0


class Alert(tarn.Record):
    shop: str


def add(sale: Sale, total: Sum) -> Iterator[int | Alert]:
    total.cents += sale.cents
    yield total.cents
    if total.cents > 10:
        total.cents = 0
        yield Alert(sale.shop)


def totals() -> tarn.Job:
    job = tarn.Job("totals")
    sales = job.source("in", Sale).filter(lambda sale: sale.cents > 0).flat_map(lambda sale: [sale, sale])
    alerts, sums = sales.key_by("shop").process(add).split(Alert)
    alerts.map(lambda alert, cx: (alert.shop, cx.key)).sink("alerts")
    sums.sink("sums")
    return job


def test_state_outlives_crashes_and_takes_no_room_at_its_default(tarn_run: Start) -> None:
    run = tarn_run(totals)
    run.send("in", Sale("a", 2), Sale("a", 0))
    assert run.take("sums") == [2, 4]
    run.crash()
    run.roll_back()
    assert run.rows() == 1
    run.send("in", Sale("a", 4))
    assert [(it.key, it.value) for it in run.take_messages("sums")] == [(b"a", b"8"), (b"a", b"12")]
    assert run.take("alerts") == [["a", "a"]]


class Colour(enum.Enum):
    RED = "red"


class Point(NamedTuple):
    x: int
    y: float


@dataclasses.dataclass(frozen=True, kw_only=True)
class Boxed:
    inside: object


class Checked(tarn.Record, kw_only=True, frozen=True):  # type: ignore[misc]
    count: int


class Doubling(tarn.Record):
    count: int

    def __post_init__(self) -> None:
        self.count *= 2


VALUES: list[object] = [
    *(
        None,
        True,
        0,
        -1,
        2**64 - 1,
        -(2**63),
        2**64,
        -(10**30),
        3.0,
        -0.0,
        "é",
        b"\xff",
        [1, (2, "3")],
        {(1, 2): {"a": []}},
    ),
    *(Colour.RED, Point(1, 2), Boxed(inside=Sale("a", 1)), Checked(count=1), Doubling(1), Decimal("1.10"), UUID(int=7)),
    *(
        datetime(2030, 1, 1, tzinfo=UTC),
        datetime(2030, 1, 1, tzinfo=ZoneInfo("Europe/Oslo")),
        date(2030, 1, 2),
        timedelta(-1),
    ),
    *(deque([1], maxlen=3), Counter("aab"), bytearray(b"a"), np.arange(6, dtype=np.float32).reshape(2, 3)),
]


def shuffled() -> tarn.Job:
    job = tarn.Job("values")
    job.source("in", int).map(lambda index: VALUES[index]).key_by(lambda _: 0).map(repr).sink("out")
    return job


def test_values_cross_a_shuffle_exactly_as_they_were(tarn_run: Start) -> None:
    run = tarn_run(shuffled)
    run.send("in", *range(len(VALUES)))
    assert run.take("out") == list(map(repr, VALUES))


def spoil(sale: Sale) -> int:
    sale.cents = 0
    return sale.cents


def forked() -> tarn.Job:
    job = tarn.Job("forked")
    sales = job.source("in", Sale)
    sales.map(spoil).sink("spoiled")
    sales.key_by("cents").sink("by-number")
    sales.key_by(lambda sale: (sale.shop, sale.cents)).parallelism(1).sink("by-pair")
    sales.sink_to_table("sales")
    return job


def test_each_stage_has_its_own_copy_and_keys_are_written_plainly(tarn_run: Start) -> None:
    run = tarn_run(forked)
    run.send("in", Sale("a", 258))
    assert (run.take("spoiled"), run.take("sales", Sale)) == ([0], [Sale("a", 258)])
    assert run.take_messages("by-number")[0].key == (258).to_bytes(8, "big")
    assert run.take_messages("by-pair")[0].key == b'["a",258]'


class Refilling(tarn.Format[Sale]):
    sale = Sale("", 0)

    def decode(self, payload: bytes) -> Sale:
        self.sale.shop = payload.decode()
        return self.sale


def refilling() -> tarn.Job:
    job, buffer = tarn.Job("refilling"), np.zeros(1)
    job.source("in", Refilling()).key_by("shop").map(lambda sale, cx: [sale.shop, cx.key]).sink("keys")
    job.source("numbers", int).map(lambda number: [np.multiply([10], number, out=buffer)]).sink("scaled")
    return job


def test_an_object_that_is_used_again_changes_no_earlier_record(tarn_run: Start) -> None:
    run = tarn_run(refilling, parallelism=1)
    run.send("in", b"a", b"b")
    run.send("numbers", 1, 2)
    assert (run.take("keys"), run.take("scaled")) == ([["a", "a"], ["b", "b"]], [[[10]], [[20]]])


RECENT = tarn.ListState[int]("recent", time_to_live=60)
COUNTS = tarn.MapState[int, int]("counts")


def remember(sale: Sale, _: None, cx: tarn.Context) -> None:
    RECENT.append(sale.cents)
    if len(RECENT) > 2:
        RECENT.popleft()
    COUNTS[sale.cents] = COUNTS.get(sale.cents, 0) + 1
    cx.set_timer(sale.at_us)


def report(_: None, cx: tarn.Context) -> Iterator[object]:
    yield list(RECENT), dict(COUNTS), cx.now().second, cx.timer.is_event_time
    if not RECENT:
        COUNTS.clear()


def remembering() -> tarn.Job:
    job = tarn.Job("collections")
    job.source("in", Sale).key_by("shop").process(remember, on_timer=report).queryable(RECENT).sink("out")
    return job


def test_collections_expire_and_timers_fire_by_the_virtual_clock(tarn_run: Start) -> None:
    run = tarn_run(remembering)
    run.send("in", Sale("a", 1, 5), Sale("a", 2, 61), Sale("a", 2, 62))
    run.advance(4)
    assert run.take("out") == []
    run.advance(1)
    assert run.take("out") == [[[2, 2], {"1": 1, "2": 2}, 5, False]]
    run.advance(60)
    assert [it[:2] for it in run.take("out")] == [[[], {"1": 1, "2": 2}], [[], {}]]


def fold(total: Sum, sale: Sale) -> None:
    total.cents += sale.cents


class Largest(tarn.State):
    values: list[int] = []

    def add(self, value: int) -> None:
        self.values.append(value)

    def retract(self, value: int) -> None:
        self.values.remove(value)


def watch(sale: Sale, _: None, cx: tarn.Context) -> None:
    cx.set_event_timer_at(sale.at_us + 5)


def silence(_: None, cx: tarn.Context) -> Iterator[int]:
    yield cx.timer.due_us


def timed() -> tarn.Job:
    job, us = tarn.Job("timed"), timedelta(microseconds=1)
    sales = job.source("in", Sale, time="at_us", lag=100 * us).map(lambda sale: sale).key_by("shop")
    refunds = job.source("refunds", Sale, time=lambda sale: sale.at_us, lag=100 * us).key_by("shop")
    windows, late = sales.window(20 * us, fold, every=10 * us, name="sliding")
    windows.map(lambda it: (it.start_us, it.value.cents)).sink("sliding", timed=True)
    panes, _ = sales.window(
        30 * us, lambda n, _: n + 1, every=10 * us, merge=lambda a, b: a + b, initial=int, name="panes"
    )
    panes.map(lambda it: (it.end_us, it.value), name="shorten").sink("panes")
    late.sink("late")
    sessions, _ = sales.session_window(10 * us, lambda n, _: n + 1, lambda a, b: a + b, initial=int, name="sessions")
    sessions.map(lambda it: (it.key, it.start_us, it.end_us, it.value)).sink("sessions")
    sales.sort_by_time(lambda sale: -sale.cents, name="sort")[0].map(lambda it: it.cents).sink("sorted")
    sales.rolling([10 * us], "cents", name="means")[0].map(lambda it: it.aggregates[0].mean).sink("means")
    largest, _ = sales.rolling([10 * us], "cents", accumulator=Largest, name="largest")
    largest.map(lambda it: max(it.aggregates[0].values)).sink("largest")
    pairs, _ = sales.interval_join(refunds, before=0, after=3 * us, name="join")
    pairs.map(lambda it: (it.left.cents, it.right.cents)).sink("pairs")
    sales.process(watch, on_timer=silence).sink("timers")
    return job


def test_the_stages_that_go_by_event_time(tarn_run: Start) -> None:
    run = tarn_run(timed, parallelism=1)
    run.send("in", Sale("a", 1, 1028), Sale("a", 8, 1012), Sale("a", 2, 1020), Sale("a", 4, 1020))
    run.send("refunds", Sale("a", 9, 1014))
    run.step()
    run.end_input()
    assert run.take("sliding") == [[1000, 8], [1010, 15], [1020, 7]]
    assert run.take("panes") == [[1020, 1], [1030, 4], [1040, 4], [1050, 3]]
    assert run.take("sessions") == [["a", 1012, 1038, 4]]
    assert run.take("sorted") == [8, 4, 2, 1]
    assert run.take("means") == [8, 14 / 3, 14 / 3, 7 / 3]
    assert run.take("largest") == [8, 8, 8, 4]
    assert run.take("pairs") == [[8, 9]]
    assert run.take("timers") == [1017, 1025, 1025, 1033]
    run.send("in", Sale("a", 5, 1))
    assert run.take("late", Sale) == [Sale("a", 5, 1)]


def check(sale: Sale, total: Sum, limits: Mapping[str, int]) -> Iterator[str]:
    total.cents += sale.cents
    yield from (name for name, limit in limits.items() if total.cents > limit)


def tables() -> tarn.Job:
    job = tarn.Job("tables")
    limits = job.source("limits", tarn.Changelog(tarn.Text(), int)).broadcast("limits")
    towns = job.source("towns", tarn.Changelog(tarn.Text(), str))
    sales = job.source("in", Sale).key_by("shop")
    sales.join_table(towns, lambda _, town: town or "nowhere", name="town").sink("where")
    sales.process_with_broadcast(limits, check).sink("alerts")
    sales.reorder("cents", first=3, name="reorder").map(lambda sale: sale.cents).sink("ordered")
    return job


def test_tables_and_broadcast_state_are_loaded_first(tarn_run: Start) -> None:
    run = tarn_run(tables)
    run.send("in", Sale("a", 4))
    run.send("limits", ("low", 2), ("high", 6))
    run.send("towns", ("a", "Oslo"))
    assert (run.take("where"), run.take("alerts"), run.take("ordered")) == (["Oslo"], ["low"], [])
    run.send("limits", ("low", None))
    run.send("towns", ("a", None))
    run.step()
    run.send("in", Sale("a", 3))
    assert (run.take("where"), run.take("alerts"), run.take("ordered")) == (["nowhere"], ["high"], [3, 4])


def messages() -> tarn.Job:
    job = tarn.Job("messages")
    envelopes, rejects = job.source_with_rejects("in", tarn.WithMetadata(int))
    envelopes.map(lambda it: tarn.Envelope(it.key, it.value and it.offset, it.headers)).sink(
        "out", tarn.WithMetadata(int)
    )
    rejects.sink("rejects", tarn.WithMetadata(tarn.Raw()))
    rejects.map(lambda it: it.reason).sink("reasons", tarn.Text())
    return job


def test_keys_headers_tombstones_and_rejects(tarn_run: Start) -> None:
    run = tarn_run(messages)
    run.send("in", tarn.Envelope(b"k", None), tarn.Envelope(b"k", 7, [("why", b"x")]), tarn.Envelope(b"k", "seven"))
    assert [(it.key, it.value, it.header("why")) for it in run.take_messages("out")] == [
        (b"k", None, None),
        (b"k", b"1", b"x"),
    ]
    assert [(it.key, it.value) for it in run.take_messages("rejects")] == [(b"k", b'"seven"')]
    assert run.take("reasons", tarn.Text()) == ["ValidationError: Expected `int`, got `str`"]


def inverses(numbers: list[int]) -> Iterator[tuple[float, int]]:
    return zip(np.array([12 / number for number in numbers]), [len(numbers)] * len(numbers), strict=True)


def batches(size: int | None) -> tarn.Job:
    job = tarn.Job("batches", dead_letters="failed")
    job.source("in", int).map_batch(inverses, size=size).sink("out")
    return job


@pytest.mark.parametrize(("size", "sizes"), [(None, [3, 3, 3, 1]), (2, [2, 2, 2, 2])])
def test_a_batch_is_a_step_or_a_fixed_size_and_fails_singly(
    tarn_run: Start, size: int | None, sizes: list[int]
) -> None:
    run = tarn_run(partial(batches, size))
    run.send("in", 1, 2, 3)
    run.step()
    run.send("in", 0, 4)
    assert run.take("out") == [list(it) for it in zip([12, 6, 4, 3], sizes, strict=True)]
    assert [(it["stage"], it["record"]) for it in run.take("failed")] == [("inverses", 0)]


class Account(tarn.State):
    cents: int = 0
    sales: int = 0


def count(sale: Sale, account: Account) -> tuple[int, int]:
    account.cents, account.sales = account.cents + sale.cents, account.sales + 1
    return account.cents, account.sales


def second_version() -> tarn.Job:
    job = tarn.Job("totals", version=1)
    job.migrate("add", lambda old: Account(old.cents, 100), since=1)
    job.source("in", Sale).key_by("shop").process(count, name="add").sink("counts")
    return job


def test_state_is_migrated_and_dealt_out_anew(tarn_run: Start) -> None:
    run = tarn_run(totals)
    run.send("in", Sale("a", 2), Sale("b", 1))
    run.restart_as(second_version, parallelism=3)
    run.send("in", Sale("a", 1), Sale("b", 1), Sale("c", 1))
    assert sorted(run.take("counts")) == [[1, 1], [3, 101], [5, 101]]


def fail(sale: Sale, total: Sum) -> int:
    total.cents += 100
    return total.cents // sale.cents


def failing(dead_letters: str | None) -> tarn.Job:
    job = tarn.Job("failing", dead_letters=dead_letters)
    job.source("in", Sale).key_by("shop").process(fail).sink("out")
    return job


def test_an_exception_makes_a_dead_letter_and_leaves_state_as_it_was(tarn_run: Start) -> None:
    run = tarn_run(partial(failing, "failed"))
    run.send("in", Sale("a", 0), b"{", Sale("a", 1))
    assert run.take("out") == [100]
    letters = {it["stage"]: it for it in run.take("failed")}
    line = fail.__code__.co_firstlineno + 2
    assert letters["fail"]["record"] == {"shop": "a", "cents": 0, "at_us": 0}
    assert (
        f'File "test_stages.py", line {line}, in fail\n    return total.cents // sale.cents\n'
        in letters["fail"]["reason"]
    )
    assert letters["read-in"]["record"]["value"] == "{"


def test_without_dead_letters_it_stops_the_job() -> None:
    run = TestRun(failing(None))
    run.send("in", Sale("a", 0))
    with pytest.raises(JobFailed, match='stage "fail" failed: ZeroDivisionError'):
        run.step()


def test_mistakes_are_told_as_the_job_is_described() -> None:
    sales: Any = tarn.Job("mistakes").source("in", Sale)
    with pytest.raises(tarn.PlanError, match="call key_by"):
        sales.process(fail)
    with pytest.raises(tarn.PlanError, match="give it name="):
        sales.key_by("shop").process(lambda sale, state: None)
    with pytest.raises(tarn.PlanError, match="cannot be changed in place"):
        sales.key_by("shop").process(fail, state=int)
    with pytest.raises(tarn.PlanError, match="it writes nothing"):
        TestRun(tarn.Job("empty"))


def sort_within(ahead_at_most: timedelta | None) -> tarn.Job:
    job = tarn.Job("sort")
    sales = job.source("in", Sale, time="at_us", ahead_at_most=ahead_at_most).key_by("shop")
    sales.sort_by_time(lambda sale: sale.cents, name="sort")[1].sink("late")
    return job


@pytest.mark.parametrize(("ahead_at_most", "late"), [(None, 0), (timedelta(days=3), 1)])
def test_a_record_from_the_far_future_moves_no_watermark(
    tarn_run: Start, ahead_at_most: timedelta | None, late: int
) -> None:
    run = tarn_run(partial(sort_within, ahead_at_most), parallelism=1)
    for at_us in [int(datetime(2030, 1, 3, tzinfo=UTC).timestamp()) * 1_000_000, 1000]:
        run.send("in", Sale("a", 1, at_us))
        run.step()
    assert len(run.take("late")) == late


@pytest.mark.parametrize("value", [Decimal(0), timedelta(), Colour.RED, np.int64(0), Checked(count=0), Boxed(inside=0)])
def test_state_that_could_never_change_is_refused(value: object) -> None:
    sales: Any = tarn.Job("mistakes").source("in", Sale).key_by("shop")
    with pytest.raises(tarn.PlanError, match="cannot be changed in place"):
        sales.process(fail, state=lambda: value)
    sales.process(fail, state=lambda: Boxed(inside=[value]))


TIE_BREAKS: list[object] = [
    *(None, -1.5, 0, Decimal("0.5"), 5, 300, math.nan, "a", "b", (1, None), (1, 2), (2,)),
    *(date(2030, 1, 1), datetime(2031, 1, 1), datetime(2030, 1, 1, tzinfo=UTC), datetime(2030, 1, 2, tzinfo=UTC)),
    {"a": 1},
]


def tied() -> tarn.Job:
    job = tarn.Job("tied")
    indices = job.source("in", int, time=lambda _: 1).key_by(lambda _: 0)
    indices.sort_by_time(lambda index: TIE_BREAKS[index], name="sort")[0].sink("out")
    return job


def test_tie_breaks_that_python_cannot_compare_still_have_an_order(tarn_run: Start) -> None:
    run = tarn_run(tied)
    run.send("in", *reversed(range(len(TIE_BREAKS))))
    run.step()
    run.end_input()
    assert [TIE_BREAKS[index] for index in run.take("out")] == TIE_BREAKS

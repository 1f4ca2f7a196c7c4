"""A record is not copied where no code could tell. These jobs try to tell."""

import dataclasses
import operator
import sys
import weakref
from collections.abc import Callable
from typing import Any

import msgspec
import pytest
import tarn
from tarn import _hints, _reads
from tarn.testing import TestRun


class Inner(tarn.Record):
    n: int
    items: list[int]


class Outer(tarn.Record):
    inner: Inner
    table: dict[str, Any]


class Watched(tarn.Record, weakref=True):
    items: list[int]


@dataclasses.dataclass
class Plain:
    items: list[int]


class Meddling(Inner):
    @property
    def count(self) -> int:
        self.items.append(9)
        return self.n


def outer_of(n: int) -> Outer:
    return Outer(Inner(n, [n]), {"n": n, "items": [n]})


def written(job: tarn.Job, *numbers: int) -> list[Any]:
    run = TestRun(job, parallelism=1)
    run.send("in", *numbers)
    run.step()
    taken = run.take("out")
    run.close()
    return taken


def names_in(function: Any) -> list[list[Any]] | None:
    paths = _reads.paths_of(function)
    return None if paths is None else [[step.name for step in path] for path in paths]


def test_the_paths_that_a_function_reads_are_found() -> None:
    assert names_in(lambda it: it.inner.n > 1 and it.table["n"] or it[0].a) == [
        ["inner", "n"],
        ["table", "n"],
        [0, "a"],
    ]
    assert names_in(operator.attrgetter("inner.n", "table")) == [["inner", "n"], ["table"]]
    assert names_in(_hints.field_getter("n", Any)) == [["n"]]


def assigns(it: Any) -> None:
    it.table = {}


def looks_back(it: Any) -> None:
    try:
        raise ValueError
    except ValueError as error:
        traceback: Any = error.__traceback__
        traceback.tb_frame.f_locals["it"].inner.items.append(9)


def renames(it: Any) -> Any:
    other = it
    return other.inner


@pytest.mark.parametrize(
    "function",
    [
        lambda it: it,
        lambda it: len(it),
        lambda it: lambda: it.n,
        lambda it: locals(),
        lambda *all: 0,
        assigns,
        renames,
        len,
    ],
)
def test_a_function_that_may_do_more_has_none(function: Any) -> None:
    assert names_in(function) is None


@pytest.mark.parametrize(
    "meddle",
    [
        lambda it: it.inner.items.append(9),
        lambda it: it.table["items"].append(9),
        lambda it: it.table.pop("n"),
        lambda it: it.inner.n and it.inner.__setattr__("n", 9),
        assigns,
        looks_back,
    ],
)
def test_a_filter_or_a_key_cannot_change_its_record(meddle: Callable[[Any], Any]) -> None:
    job = tarn.Job("test")
    numbers = job.source("in", int)
    # Each has a record of its own, since another branch may be done with a shared one before the function runs.
    chosen, rest = numbers.map(outer_of).split(meddle, name="meddle")
    chosen.sink("out")
    rest.sink("out")
    keyed = numbers.map(outer_of, name="make").key_by(meddle)
    keyed.process(lambda it, _: it, state=tarn.State, name="pass").sink("out")
    assert written(job, 1) == [{"inner": {"n": 1, "items": [1]}, "table": {"n": 1, "items": [1]}}] * 2


def test_nor_can_an_attribute_that_runs_code() -> None:
    job = tarn.Job("test")
    records = job.source("in", int).map(lambda n: Meddling(n, []), name="make").filter(lambda it: it.count, name="read")
    records.map(lambda it: list(it.items), name="show").sink("out")
    assert written(job, 1) == [[]]


def keeping(make: Callable[[list[int]], Any], keep: Callable[[Any], Callable[[], Any]]) -> Callable[[int], Any]:
    """Each call changes the list in what the call before it gave, if it can still reach that."""
    kept: list[Callable[[], Any]] = []
    # A stage that names these would be refused.
    take, put = kept.pop, kept.append

    def give(n: int) -> Any:
        if kept and (items := take()()) is not None:
            items.append(9)
        made = make([n])
        put(keep(made))
        return made

    return give


def holding(part: Any, find: Callable[[Any], Any] = lambda it: it) -> Callable[[], Any]:
    return lambda: find(part)


KEEPERS = {
    "whole": (lambda items: Inner(0, items), lambda it: holding(it, lambda it: it.items)),
    "part": (lambda items: Inner(0, items), lambda it: holding(it.items)),
    "tuple": (lambda items: {"items": (items,)}, lambda it: holding(it["items"], lambda it: it[0])),
    "weak reference": (Watched, lambda it: holding(weakref.ref(it), lambda it: it() and it().items)),
    "attributes": (Plain, lambda it: holding(vars(it), lambda it: it["items"])),
}


@pytest.mark.parametrize("way", KEEPERS)
def test_a_stage_cannot_change_what_it_has_given(way: str) -> None:
    job = tarn.Job("test")
    given = job.source("in", int).map(keeping(*KEEPERS[way]), name="give")
    # A batch is taken only once all the step's records have been given.
    given.map_batch(lambda batch: ["9" in repr(it) for it in batch], name="look").sink("out")
    assert written(job, 1, 2, 3) == [False] * 3


def test_a_stage_after_features_cannot_change_the_record_of_another_branch() -> None:
    def meddle(it: tarn.Featured[Outer]) -> int:
        it.record.inner.items.append(9)
        return len(it.record.inner.items)

    job = tarn.Job("test", dead_letters="failed")
    records = job.source("in", int).key_by(lambda _: 0).map(outer_of)
    records.features({"sum": tarn.Sum(lambda it: it.inner.n)}, over=["1h"], name="sum").map(meddle).sink("out")
    records.map_batch(lambda batch: [len(it.inner.items) for it in batch], name="look").sink("out")
    assert sorted(written(job, 1)) == [1, 2]


class Hashed(tarn.Record):
    n: int

    def __hash__(self) -> int:
        return self.n


class Remembering(msgspec.Struct, frozen=True, cache_hash=True):
    n: int


def with_changed_key(n: int) -> dict[Hashed, int]:
    table = {(key := Hashed(n)): 0}
    key.n += 1
    return table


def with_changed_field(n: int) -> Remembering:
    hash(made := Remembering(n))
    msgspec.structs.force_setattr(made, "n", n + 1)
    return made


@pytest.mark.parametrize(
    ("make", "finds"),
    [(with_changed_key, lambda it: Hashed(2) in it), (with_changed_field, lambda it: it in {Remembering(2)})],
)
def test_a_record_has_no_hash_of_earlier_values(make: Callable[[int], Any], finds: Callable[[Any], bool]) -> None:
    job = tarn.Job("test")
    job.source("in", int).map(make, name="make").map(finds, name="find").sink("out")
    assert written(job, 1) == [True]


def change_callers_record() -> bool:
    sys._getframe(1).f_locals["it"].inner.items.append(9)
    return True


def test_a_function_that_a_filter_calls_cannot_change_the_record_through_its_frame() -> None:
    job = tarn.Job("test")
    job.source("in", int).map(outer_of).filter(lambda it: change_callers_record(), name="meddle").sink("out")
    assert written(job, 1)[0]["inner"]["items"] == [1]
    assert names_in(lambda it: len(it.name.strip())) == [["name", "strip"]]

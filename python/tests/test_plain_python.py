"""A job gives what the same functions give in plain Python, and reads its hints as a type checker does."""

from __future__ import annotations

import contextlib
import dataclasses
import functools
import uuid
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, TypeVar

import numpy
import pyarrow.parquet as pq
import pytest
import tarn
from known_issues import launch
from tarn import _hints, _native
from tarn.testing import TestRun
from typing_extensions import TypeAliasType

if TYPE_CHECKING:
    from collections.abc import Callable, Iterator
    from decimal import Decimal

T = TypeVar("T")
Numbers = TypeAliasType("Numbers", list[int])
Several = TypeAliasType("Several", list[T], type_params=(T,))


def results(job: tarn.Job, *values: object) -> list[Any]:
    with contextlib.closing(TestRun(job, parallelism=2)) as run:
        run.send("in", *values)
        run.step_until("out", len(values))
        return run.take("out")


def through_a_shuffle(make: Callable[[int], Any], use: Callable[[Any], Any]) -> Any:
    job = tarn.Job("plain")
    job.source("in", int).map(make, name="make").key_by(lambda _: 0).map(use, name="use").sink("out")
    return results(job, 1)[0]


@dataclasses.dataclass
class Payment:
    case: str = ""

    @functools.cached_property
    def case_id(self) -> str:
        return uuid.uuid4().hex

    @functools.cached_property
    def refund(self) -> Payment:
        refund = Payment()
        refund.refund = self
        return refund


def open_case(_: int) -> Payment:
    payment = Payment()
    payment.case = payment.case_id
    assert payment.refund.refund is payment
    return payment


def test_a_cached_property_keeps_its_value_unless_that_cannot_be_stored() -> None:
    assert through_a_shuffle(open_case, lambda it: [it.case == it.case_id, "refund" in vars(it)]) == [True, False]


@pytest.mark.parametrize("kind", "?bBhiIqQlefd")
def test_numpys_scalar_keeps_its_class(kind: str) -> None:
    one = numpy.dtype(kind).type(1)
    assert through_a_shuffle(lambda _: {"it": one}, lambda it: [type(it["it"]) is type(one), it["it"]]) == [True, 1]
    assert type(_native.decoded_old(lambda _: type(one), _native.encoded(one))) is type(one)


def count(_: object, seen: list[int]) -> Iterator[int]:
    seen.append(0)
    yield len(seen)


def test_numpys_scalar_is_the_same_key_as_pythons() -> None:
    job = tarn.Job("keys")
    job.source("in", int).key_by(lambda it: (numpy.int64(7) if it else 7, "a")).process(count).sink("out")
    assert sorted(results(job, 0, 1)) == [1, 2]


AVERAGES = """
import numpy
class Card(tarn.State):
    mean: float = 0.0
    count: int = 0
def add(cents: int, card: Card):
    card.mean, card.count = numpy.float32(cents), card.count + numpy.int64(1)
    yield card.count
job = tarn.Job("averages")
job.source("in", int).key_by(lambda _: "a").process(add, name="cards").sink("out")
"""


def test_a_savepoint_shows_numpys_scalars_as_numbers(tmp_path: Path) -> None:
    with launch(tmp_path, AVERAGES) as job:
        job.await_protection()
        job.send("in", 5)
        assert job.values("out", 1) == [1]
        job.tarn("savepoint", str(tmp_path / "saved"))
    tables = [pq.read_table(it) for it in tmp_path.glob("saved/**/*.parquet")]
    [row] = (row for it in tables if "mean" in it.column_names for row in it.to_pylist())
    assert (row["mean"], row["count"]) == (5.0, 1)


def partly_unknown(_: int, seen: list[Decimal]) -> Iterator[int]:
    yield from count(0, seen)  # type: ignore[arg-type]


def aliased(_: int, seen: Annotated[Numbers, "recent"]) -> Iterator[int]:
    yield from count(0, seen)


def generic(_: int, seen: Several[int]) -> Iterator[int]:
    yield from count(0, seen)


@pytest.mark.parametrize("function", [count, partly_unknown, aliased, generic])
def test_a_hint_is_read_by_itself_and_through_aliases(function: Any) -> None:
    job = tarn.Job("hints")
    job.source("in", int).key_by(lambda _: "a").process(function).sink("out")
    assert sorted(results(job, 0, 0)) == [1, 2]


@dataclasses.dataclass
class Account:
    id: int
    limit: Decimal


def id_of(account: Account, rate: Decimal | None = None) -> int:
    return account.id


def test_an_unknown_hint_hides_no_other() -> None:
    assert (_hints.of_fields(Account), _hints.result_type(id_of)) == ({"id": int}, int)

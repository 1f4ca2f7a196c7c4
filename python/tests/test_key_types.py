"""Stages that bring together keys which can never be equal."""

import contextlib
import enum
import itertools
from collections import Counter
from collections.abc import Callable, Hashable
from datetime import date, datetime
from pathlib import Path
from types import GenericAlias
from typing import Any, Literal, NewType
from uuid import UUID

import pytest
import tarn
from support import JOBS, Launcher, wait_for
from tarn.testing import TestRun

Card = NewType("Card", str)


class Suit(enum.StrEnum):
    HEARTS = "h"


def keyed(job: tarn.Job, stream: str, hint: Any) -> tarn.Stream[Any]:
    def key(record: Any) -> Any:
        return record

    key.__annotations__["return"] = hint
    return job.source(stream, tarn.Json()).key_by(key)


def join_table(job: tarn.Job, one: Any, other: Any) -> None:
    keyed(job, "a", one).join_table(job.source("b", tarn.Changelog(other, str)), lambda *pair: pair, name="meet")


def interval_join(job: tarn.Job, one: Any, other: Any) -> None:
    keyed(job, "a", one).interval_join(keyed(job, "b", other), before=1, after=1, name="meet")


def union(job: tarn.Job, one: Any, other: Any) -> None:
    both = keyed(job, "a", one).union(keyed(job, "b", other))
    # Up to here no key meets another.
    both.sink("out")
    both.filter(bool).sort_by_time(name="meet")


Describe = Callable[[tarn.Job, Any, Any], None]


@pytest.mark.parametrize("describe", [join_table, interval_join, union])
@pytest.mark.parametrize(
    ("one", "other", "words"),
    [
        (int, str, "int and keys of type str"),
        (int | None, float | None, "int and keys of type float"),
        (bytes, Card, "bytes and keys of type Card"),
        (UUID, str, "UUID and keys of type str"),
        (tuple[Suit], tuple[str], "tuple[Suit] and keys of type tuple[str]"),
        (datetime, date, "datetime and keys of type date"),
        (tuple[str, int], tuple[str, str], "tuple[str, int] and keys of type tuple[str, str]"),
        (tuple[str, int], list[Any], "tuple[str, int] and keys of type list[Any]"),
    ],
)
def test_keys_whose_types_can_never_be_equal_are_refused(describe: Describe, one: Any, other: Any, words: str) -> None:
    with pytest.raises(tarn.PlanError) as refusal:
        describe(tarn.Job("keys"), one, other)
    assert f'stage "meet" brings together keys of type {words},' in str(refusal.value)


@pytest.mark.parametrize("describe", [join_table, interval_join, union])
def test_keys_that_may_be_equal_are_not_refused(describe: Describe) -> None:
    one: Any
    for one in [str, Card, Suit, int | str, str | None, Any, object, Hashable, Literal["a"]]:
        describe(tarn.Job("keys"), one, str)
    for one in [tuple, tuple[Any, int], tuple[int | str, int], tuple[int, ...]]:
        describe(tarn.Job("keys"), one, tuple[int, int])


def test_a_stage_is_refused_exactly_if_the_engine_keeps_its_keys_apart() -> None:
    keys: list[Any] = ["h", Suit.HEARTS, b"h", 1, 1.0, True, ("h",), (Suit.HEARTS,), ["h"], {"h": 1}, Counter("h")]
    keys += [date(2030, 1, 1), datetime(2030, 1, 1)]

    def indexes(index: int, earlier: list[int]) -> list[int]:
        earlier.append(index)
        return earlier.copy()

    job = tarn.Job("keys")
    job.source("in", int).key_by(lambda it: keys[it]).process(indexes, state=list).sink("out")
    run = TestRun(job)
    run.send("in", *range(len(keys)))
    met = {pair for group in run.take("out") for pair in itertools.combinations(sorted(group), 2)}
    assert met
    hints = [GenericAlias(tuple, type(it[0])) if type(it) is tuple else type(it) for it in keys]
    for one, other in itertools.combinations(range(len(keys)), 2):
        with contextlib.nullcontext() if (one, other) in met else pytest.raises(tarn.PlanError):
            interval_join(tarn.Job("keys"), hints[one], hints[other])


def test_the_status_warns_of_such_keys_if_no_hint_shows_them_and_until_they_meet(tmp_path: Path) -> None:
    with Launcher(tmp_path, JOBS / "key_types.py", flags=["--parallelism=1"]) as job:
        job.await_protection()
        job.tarn("send", "names", input='{"key": "42", "value": "1"}')
        job.send("in", {"customer": 42})

        def warned_stages() -> list[str]:
            warnings = job.status()["warnings"]
            return sorted(it.split('"')[1] for it in warnings if "type int and keys of type str" in it)

        wait_for(lambda: warned_stages() == ["join", "look"])
        job.send("in", {"customer": "7"})
        wait_for(lambda: not warned_stages())

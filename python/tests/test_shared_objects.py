"""A value comes back from state, or across a `key_by`, as it went in, or else its record is set aside."""

import collections
import dataclasses
import random
from typing import Any

import pytest
import tarn
from known_issues import running
from support import wait_for
from tarn.testing import TestRun


class Order(tarn.Record):
    parts: Any


@dataclasses.dataclass
class Session:
    parts: Any


@dataclasses.dataclass(frozen=True)
class Frozen:
    parts: Any


@dataclasses.dataclass
class Declined(Exception):
    card: int


def tangle(seed: int) -> list[Any]:
    """Objects that hold earlier ones, and that nothing else refers to."""
    chance, made = random.Random(seed), [0, "a"]
    makers: list[Any] = [list, tuple, collections.deque, Order, Session, Frozen, lambda it: dict(enumerate(it))]
    for _ in range(16):
        made.append(chance.choice(makers)(chance.choices(made, k=chance.randrange(3))))
    return chance.choices(made, k=8)


def outline(value: Any, seen: list[Any]) -> Any:
    """It shows which of its changeable objects are one."""
    if isinstance(value, int | str):
        return value
    if places := [place for place, it in enumerate(seen) if it is value]:
        return ["again", *places]
    seen += [] if isinstance(value, tuple | Frozen) else [value]
    parts = [value.parts] if hasattr(value, "parts") else value.values() if isinstance(value, dict) else value
    return [type(value).__name__, *(outline(it, seen) for it in parts)]


KEPT = tarn.ValueState[Any]("tangle")


def tangles() -> tarn.Job:
    def keep(record: tuple[int, Any], state: list[Any]) -> list[Any]:
        outlines = [outline(it, []) for it in (record[1], state, KEPT.get([]))]
        KEPT.set(record[1])
        state[:] = record[1]
        return [record[0], *outlines]

    job = tarn.Job("tangles")
    job.source("in", int).map(lambda it: (it, tangle(it))).key_by(lambda it: it[0]).process(keep).sink("out")
    return job


def test_objects_that_are_one_stay_one() -> None:
    with TestRun(tangles) as run:
        run.send("in", *range(200))
        run.take("out")
        run.send("in", *range(200))
        assert sorted(run.take("out")) == [[seed, *[outline(tangle(seed), [])] * 3] for seed in range(200)]


def test_a_record_that_is_an_exception_is_set_aside() -> None:
    job = tarn.Job("cards", dead_letters="failed")
    job.source("in", int).map(lambda it: Declined(it), name="decline").map(lambda it: it.card, name="card").sink("out")
    with running(job) as run:
        run.send("in", 7)
        assert "a Declined cannot be in a record" in str(run.take("failed"))


@pytest.mark.parametrize("answer", [{"stolen"}, object()])
def test_an_answer_that_cannot_be_stored_is_no_timeout(answer: object) -> None:
    calls = []

    async def flags_of(card: int) -> object:
        calls.append(card)
        return answer

    job = tarn.Job("cards", dead_letters="failed")
    cards = job.source("in", int).key_by(lambda it: it)
    cards.lookup(flags_of, ask=lambda it: it, finish=lambda _, it: it is tarn.TIMED_OUT).sink("out")
    with running(job) as run:
        run.send("in", 7)
        assert "its answer cannot be kept" in str(wait_for(lambda: run.take("failed") or run.take("out")))
        assert calls == [7]

"""Upgrades that change the type of a stage's key."""

import itertools
from collections.abc import Callable
from contextlib import closing
from typing import Any
from uuid import UUID

import pytest
import tarn
from tarn.testing import JobFailed, TestRun

Kind = tuple[Any, Callable[[int], object]]

KINDS: list[Kind] = [
    (str, str),
    (int, int),
    (float, float),
    (UUID | None, lambda it: UUID(int=it)),
    (tuple[int, str], lambda it: (it, "a")),
    (tuple[str, str], lambda it: (str(it), "a")),
]


def counter(kind: Kind, version: int) -> tarn.Job:
    def key(number: int) -> object:
        return kind[1](number)

    def count(_: int, seen: list[int]) -> int:
        seen.append(1)
        return len(seen)

    key.__annotations__["return"] = kind[0]
    job = tarn.Job("keys", version=version)
    job.source("in", int).key_by(key).process(count).sink("out")
    return job


def counts(old: Kind, new: Kind, version: int, parallelism: int) -> list[Any]:
    with closing(TestRun(counter(old, 1), parallelism=1, faults=False)) as run:
        run.send("in", 7)
        before = run.take("out")
        run.restart_as(counter(new, version), parallelism=parallelism)
        run.send("in", 7)
        return before + run.take("out")


@pytest.mark.parametrize("parallelism", [1, 3])
def test_keys_keep_their_state_or_the_upgrade_is_refused(parallelism: int) -> None:
    for old, new in itertools.product(KINDS, KINDS):
        if old is new:
            assert counts(old, new, 2, parallelism) == [1, 2]
        else:
            with pytest.raises(JobFailed, match="its keys are now of type"):
                counts(old, new, 2, parallelism)


@pytest.mark.parametrize("kind", [(float, int), (int, bool), (tuple[float, str], lambda it: (it, "a"))])
def test_the_same_version_goes_on_though_its_hint_is_wider_than_its_keys(kind: Kind) -> None:
    assert counts(kind, kind, 1, 3) == [1, 2]

"""An upgrade fails as it starts if anything that is stored has a class that is gone, however rare that is."""

import dataclasses
from collections.abc import Callable
from contextlib import closing
from typing import Any

import pytest
import tarn
from tarn.testing import JobFailed, TestRun

HELD = tarn.ListState[Any]("held")
LAST = 5000


def job_with(place: str, held: Callable[[int], Any]) -> tarn.Job:
    """Every number has a row for the first stage, and only the last is held in `place`."""

    def crowd(number: dict[str, int], seen: list[int]) -> int | None:
        seen.append(1)
        return number["at"] if number["at"] == LAST else None

    def keep(record: Any, state: list[Any]) -> None:
        (HELD if place == "list" else state).append(record)

    job = tarn.Job("changed", dead_letters="failed")
    numbers = job.source("in", dict, time="at", lag=3600).key_by("at")
    records = numbers.process(crowd, state=list).map(held, name="make")
    if place == "sort":
        records.sort_by_time(name="sort")[0].sink("out")
    else:
        records.process(keep, state=list).sink("out")
    return job


@pytest.mark.parametrize("place", ["state", "list", "sort"])
def test_a_changed_class_fails_the_upgrade_wherever_it_is_held(place: str) -> None:
    old = dataclasses.make_dataclass("Held", ["at"])
    new = dataclasses.make_dataclass("Held", ["at", ("note", str, "")])
    with closing(TestRun(job_with(place, lambda at: old(at)), parallelism=1, faults=False)) as run:
        run.send("in", *({"at": at} for at in range(LAST + 1)))
        run.step()
        # A new process would not have the old class. In this one it can only be disguised.
        old.__name__ = old.__qualname__ = "Gone"
        with pytest.raises(JobFailed, match="put the old type back|Job::migrate"):
            run.restart_as(job_with(place, lambda at: new(at)))

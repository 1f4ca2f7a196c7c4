"""Between the stages of one task a record is copied and not encoded, and no stage can tell."""

import dataclasses
import math
from datetime import datetime, timedelta, tzinfo
from decimal import Decimal
from random import Random
from typing import Any

import pytest
import tarn
import values
from tarn.testing import JobFailed, TestRun


class Box(tarn.Record):
    inside: Any


@dataclasses.dataclass
class Labelled:
    label: str = "none"


class OwnZone(tzinfo):
    def utcoffset(self, _: datetime | None) -> timedelta:
        return timedelta()

    def dst(self, _: datetime | None) -> None:
        return None

    def tzname(self, _: datetime | None) -> None:
        return None


def outputs(job: tarn.Job, count: int = 1) -> list[Any]:
    run = TestRun(job, parallelism=1)
    run.send("in", *range(count))
    return run.take("out")


def test_any_value_reaches_the_next_stage_as_it_was() -> None:
    made, job = [values.nested(Random(seed), values.any_leaf, 3) for seed in range(2000)], tarn.Job("copies")
    job.source("in", int).map(lambda index: Box(made[index])).map(lambda box: repr(box.inside)).sink("out")
    assert outputs(job, len(made)) == list(map(repr, made))


def spoil(box: Box) -> int:
    numbers = box.inside[0].inside["numbers"]
    numbers.append(1)
    return len(numbers)


def test_a_change_deep_in_a_record_reaches_neither_its_maker_nor_another_reader() -> None:
    kept, job = Box((values.Crate({"numbers": []}),)), tarn.Job("copies")
    boxes = job.source("in", int).map(lambda _: kept).filter(lambda box: spoil(box) > 0)
    boxes.map(spoil, name="one").sink("out")
    boxes.map(spoil, name="other").sink("out")
    assert outputs(job, 3) == [1] * 6
    assert kept.inside[0].inside == {"numbers": []}


def test_only_changeable_parts_stay_one_object_as_in_a_shuffle() -> None:
    job = tarn.Job("copies")
    parts: list[object] = [[], Box(1), math.nan, Decimal("NaN")]
    pairs = job.source("in", int).flat_map(lambda _: [[part] * 2 for part in parts])
    pairs.map(lambda pair: pair[0] is pair[1]).sink("out")
    assert outputs(job) == [True, True, False, False]


def relabelled(_: int) -> Labelled:
    made = Labelled()
    vars(made)["other"] = vars(made).pop("label")
    return made


def test_an_attribute_is_kept_even_if_a_field_is_missing_beside_it() -> None:
    job = tarn.Job("copies")
    job.source("in", int).map(relabelled).map(lambda it: vars(it)).sink("out")
    assert outputs(job) == [{"label": "none", "other": "none"}]


def emptied() -> Box:
    box = Box(1)
    del box.inside
    return box


def circular() -> Box:
    box = Box([])
    box.inside.append(box)
    return box


@pytest.mark.parametrize(
    "make", [emptied, circular, set, lambda: "\ud800", lambda: datetime(2030, 1, 1, tzinfo=OwnZone())]
)
def test_what_cannot_be_encoded_fails_the_stage_that_made_it(make: Any) -> None:
    job = tarn.Job("copies")
    job.source("in", int).map(lambda _: [make()], name="maker").map(lambda _: 0, name="reader").sink("out")
    with pytest.raises(JobFailed, match='"maker"'):
        outputs(job)

"""A replay may have another order only in a whole dictionary that is kept or asked about. A fresh process shows that."""

from collections.abc import Callable
from functools import partial
from typing import Any

import pytest
import tarn
from google.protobuf.struct_pb2 import Struct
from support import Start
from tarn.testing import JobFailed, TestRun

BY_NAME = tarn.MapState[str, int]("by name")
NAMES = tarn.ListState[str]("names")


def labels(_: int) -> Struct:
    message = Struct()
    message.update({f"label {it}": it for it in range(20)})
    return message


def as_they_come(message: Struct) -> list[str]:
    return [name for name, _ in message.fields.items()]


def serialized(message: Struct) -> list[object]:
    return [message.SerializeToString(), *as_they_come(message)[1:]]


def salted(message: Struct) -> list[str]:
    return sorted(message.fields, key=hash)


def salted_dictionary(message: Struct) -> dict[str, int]:
    return dict.fromkeys(salted(message), 0)


async def count(request: Any, id: str) -> int:
    return len(request)


def asking(ask: Callable[[Struct], object]) -> tarn.Job:
    job = tarn.Job("asking")
    job.source("in", int).map(labels).key_by(lambda _: 0).lookup(count, ask=ask, finish=lambda _, it: it).sink("out")
    return job


@pytest.mark.parametrize("ask", [as_they_come, serialized, salted_dictionary])
def test_a_request_may_follow_a_protobuf_map_or_be_a_dictionary(tarn_run: Start, ask: Any) -> None:
    run = tarn_run(partial(asking, ask))
    run.send("in", 1, 2, 3)
    run.step_until("out", 3)
    assert run.take("out") == [20] * 3


def test_any_other_difference_in_a_request_stops_a_replay() -> None:
    run = TestRun(partial(asking, salted))
    run.send("in", 1)
    run.step_until("out", 1)
    with pytest.raises(JobFailed, match="asked its service something else"):
        run.replay_in_fresh_process()


def filling(names_of: Callable[[Struct], list[str]], has_map: bool, has_list: bool) -> tarn.Job:
    def fill(message: Struct, _: None) -> None:
        for name in names_of(message):
            if has_map:
                BY_NAME[name] = 0
            if has_list:
                NAMES.append(name)

    job = tarn.Job("filling")
    job.source("in", int).map(labels).key_by(lambda _: 0).process(fill).sink("out")
    return job


def test_collections_may_be_filled_from_a_protobuf_map(tarn_run: Start) -> None:
    run = tarn_run(partial(filling, as_they_come, True, True))
    run.send("in", 1)
    assert run.take("out") == []


@pytest.mark.parametrize("has_map", [False, True])
def test_another_order_in_a_collection_stops_a_replay(has_map: bool) -> None:
    run = TestRun(partial(filling, salted, has_map, not has_map))
    run.send("in", 1)
    run.step()
    with pytest.raises(JobFailed, match='stage "fill" gave other output or kept other state'):
        run.replay_in_fresh_process()


def refuse(_: object) -> int:
    raise ValueError("it is refused")


def refusing() -> tarn.Job:
    job = tarn.Job("refusing", dead_letters="failed")
    job.source("in", int).map(labels).map(salted_dictionary).map(refuse).sink("out")
    return job


def test_a_dead_letters_dictionary_may_have_any_order(tarn_run: Start) -> None:
    run = tarn_run(refusing, faults=False)
    run.send("in", 1)
    assert len(run.take("failed")[0]["record"]) == 20

"""A Protobuf map has another order in each process. What is filled from one passes a replay only as a whole map."""

from collections.abc import Callable
from functools import partial
from typing import Any

import pytest
import tarn
from google.protobuf.struct_pb2 import Struct
from support import Start
from tarn.testing import JobFailed, TestRun

BY_NAME = tarn.MapState[str, float]("by name")
NAMES = tarn.ListState[str]("names")


def labels(_: int) -> Struct:
    message = Struct()
    message.update({f"label {it}": it for it in range(20)})
    return message


def as_dictionary(message: Struct) -> dict[str, float]:
    return {name: field.number_value for name, field in message.fields.items()}


def salted(message: Struct) -> list[str]:
    return sorted(message.fields, key=hash)


async def count(request: Any, id: str) -> int:
    return len(request)


def asking(ask: Callable[[Struct], object]) -> tarn.Job:
    job = tarn.Job("asking")
    job.source("in", int).map(labels).key_by(lambda _: 0).lookup(count, ask=ask, finish=lambda _, it: it).sink("out")
    return job


def test_a_request_may_have_a_dictionary_in_any_order(tarn_run: Start) -> None:
    run = tarn_run(partial(asking, as_dictionary))
    run.send("in", 1, 2, 3)
    run.step_until("out", 3)
    assert run.take("out") == [20] * 3


def test_any_other_difference_in_a_request_stops_a_replay() -> None:
    run = TestRun(partial(asking, salted))
    run.send("in", 1)
    run.step_until("out", 1)
    with pytest.raises(JobFailed, match="asked its service something else"):
        run.replay_in_fresh_process()


def fill_map(message: Struct, _: None) -> None:
    for name, value in as_dictionary(message).items():
        BY_NAME[name] = value


def fill_list(message: Struct, _: None) -> None:
    for name in salted(message):
        NAMES.append(name)


def refuse(_: object) -> int:
    raise ValueError("it is refused")


def filling(fill: Callable[..., None]) -> tarn.Job:
    job = tarn.Job("filling", dead_letters="failed")
    messages = job.source("in", int).map(labels).key_by(lambda _: 0)
    messages.process(fill).sink("out")
    messages.map(as_dictionary).map(refuse).sink("none")
    return job


def test_a_map_state_and_a_dead_letters_dictionary_may_have_any_order(tarn_run: Start) -> None:
    run = tarn_run(partial(filling, fill_map), faults=False)
    run.send("in", 1)
    assert len(run.take("failed")[0]["record"]) == 20


def test_another_order_of_a_list_state_stops_a_replay() -> None:
    run = TestRun(partial(filling, fill_list), faults=False)
    run.send("in", 1)
    run.step()
    with pytest.raises(JobFailed, match='stage "fill_list" gave other output or kept other state'):
        run.replay_in_fresh_process()

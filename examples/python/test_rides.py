from collections.abc import Callable
from datetime import UTC, datetime
from functools import partial

import pytest
import tarn
from rides import Ride, rides
from tarn.testing import TestRun

NOON = datetime(2025, 1, 1, 12, tzinfo=UTC)


@pytest.mark.parametrize("seed", range(5))
def test_a_repeated_ride_counts_once_whatever_fails(tarn_run: Callable[..., TestRun], seed: int) -> None:
    run = tarn_run(rides, seed=seed)
    for id in [1, 1, 2]:
        run.send("rides", Ride(id, bike=7, dock="quay", minutes=300, ended_at=NOON))
        run.step()
    run.end_input()
    assert run.take("worn-bikes") == [7]
    [minute] = run.take("arrivals", tarn.Window[int])
    assert (minute.key, minute.start, minute.value) == ("quay", NOON, 2)


def test_an_impossible_ride_wears_nothing(tarn_run: Callable[..., TestRun]) -> None:
    run = tarn_run(rides)
    run.send("rides", Ride(1, 7, "quay", 9999, NOON), Ride(2, 7, "quay", 10, NOON))
    [letter] = run.take("failed")
    assert letter["reason"].startswith("ValueError: the ride is impossibly long (rides.py, line 43)")
    assert run.take("worn-bikes") == []


def test_a_bike_goes_unbooked_if_the_workshop_is_away(tarn_run: Callable[..., TestRun]) -> None:
    run = tarn_run(partial(rides, "http://127.0.0.1:1"), faults=False)
    run.send("rides", Ride(1, 7, "quay", 600, NOON))
    run.step_until("bookings", 1)
    assert run.take("bookings") == [[7, None]]

"""Through any series of upgrades, a busy key's feature is `None` or has all of its range."""

import functools
from random import Random
from typing import Any

import pytest
import tarn
from tarn.testing import TestRun

HOUR_US = 3600 * 10**6


def counting(hours: dict[str, int], lag_h: int, choice: Any) -> tarn.Job:
    job = tarn.Job("cards")
    features = {name: tarn.Count(over=[f"{it}h"]) for name, it in hours.items()}
    keyed = job.source("in", int).key_by(lambda _: "a")
    answers = keyed.features(
        features, over=["1h"], name="card", time=int, lag=lag_h * 3600, precision=0.01, while_filling=choice
    )
    answers.map(lambda it: {name.split("_")[0]: count for name, count in it.features.items()}).sink("out")
    return job


@pytest.mark.parametrize("seed", range(8))
def test_under_unknown_no_count_lacks_a_record_whatever_was_chosen_or_kept_before(seed: int) -> None:
    random, hours, lag_h, choice = Random(seed), {"a": 10}, 10, "unknown"
    sent: list[int] = []
    known = 0
    with TestRun(counting(hours, lag_h, choice), parallelism=2) as run:
        for _ in range(25):
            # A key drops nothing until it has had over 32 records.
            for _ in range(random.choice([0, 0, 5, 60])):
                run.advance(1800)
                sent.append(int(run.now.timestamp()) * 10**6)
                run.send("in", sent[-1])
                run.step()
            run.take("out")
            name = random.choice("abc")
            hours = hours | {name: max(1, hours.get(name, 10) + random.randint(-8, 10))}
            lag_h, choice = random.choice([2, 10, 10, 20]), random.choice(["unknown", "unknown", "partial"])
            run.restart_as(functools.partial(counting, hours, lag_h, choice), parallelism=random.randint(1, 3))
            run.step()
            for late_h in 0, random.randint(0, lag_h):
                sent.append(at_us := int(run.now.timestamp()) * 10**6 - late_h * HOUR_US)
                run.send("in", at_us)
                run.step()
                for name, count in run.take("out")[0].items():
                    if choice == "unknown" and count is not None:
                        # The stated error of a late record's range, at both its ends.
                        slack_us = (hours[name] + lag_h) * HOUR_US // 50
                        start_us = at_us - hours[name] * HOUR_US
                        assert count >= sum(start_us + slack_us <= it <= at_us - slack_us for it in sent)
                        assert count <= sum(start_us - slack_us <= it <= at_us for it in sent)
                        known += 1
    assert known > 0


@pytest.mark.parametrize(("choice", "expected"), [("partial", [1, 2]), ("unknown", [None, None])])
def test_a_feature_that_is_removed_and_added_again_starts_empty_for_a_key_that_was_quiet(
    choice: str, expected: list[int | None]
) -> None:
    with TestRun(counting({"a": 10, "b": 10}, 10, choice), parallelism=2) as run:
        run.send("in", *[int(run.now.timestamp()) * 10**6] * 2)
        run.take("out")
        for hours in {"a": 10}, {"a": 10, "b": 10}:
            run.advance(60)
            run.restart_as(functools.partial(counting, hours, 10, choice))
            run.step()
        run.send("in", *[int(run.now.timestamp()) * 10**6] * 2)
        assert run.take("out") == [{"a": 3, "b": expected[0]}, {"a": 4, "b": expected[1]}]


def by_arrival(over: str, lag: int) -> tarn.Job:
    job = tarn.Job("cards")
    keyed = job.source("in", int).key_by(lambda _: "a")
    answers = keyed.features({"n": tarn.Count()}, over=[over], name="card", lag=lag, while_filling="unknown")
    answers.map(lambda it: list(it.features.values())).sink("out")
    return job


def test_a_longer_lag_brings_back_no_key_that_was_removed_as_idle() -> None:
    with TestRun(by_arrival("2s", 0)) as run:
        run.send("in", 1)
        assert run.take("out") == [[1]]
        run.advance(60)
        for over in "2s", "10m":
            run.step()
            run.restart_as(functools.partial(by_arrival, over, 3600))
        for wait_s, count in (0, None), (599, 2):
            run.advance(wait_s)
            run.send("in", 1)
            assert run.take("out") == [[count]]

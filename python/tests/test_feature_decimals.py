"""Features of `Decimal` amounts give what plain Python does."""

from decimal import Decimal
from random import Random
from typing import Any

import pytest
import tarn
from known_issues import running


def answers(amounts: list[str], value: Any = lambda it: it) -> list[str]:
    job = tarn.Job("risk")
    features = {"sum": tarn.Sum(value), "min": tarn.Min(value), "max": tarn.Max(value), "mean": tarn.Mean(value)}
    featured = job.source("in", Decimal).key_by(lambda _: "a").features(features, over=["1h"], name="card")
    featured.map(lambda it: repr(list(it.features.values()))).sink("out")
    with running(job) as run:
        run.send("in", *amounts)
        run.step_until("out", len(amounts))
        return list(map(str, run.take("out")))


def test_ten_dimes_make_a_dollar() -> None:
    assert answers(["0.10"] * 10)[-1] == "[Decimal('1.00'), Decimal('0.10'), Decimal('0.10'), 0.1]"


@pytest.mark.parametrize("seed", range(3))
def test_amounts_of_any_scale_are_exact(seed: int) -> None:
    random = Random(seed)
    amounts = [Decimal(random.randint(-(10**15), 10**15)).scaleb(-random.randint(0, 8)) for _ in range(500)]
    for count, answer in enumerate(answers(list(map(str, amounts))), 1):
        assert answer.startswith(repr([total(amounts[:count]) for total in (sum, min, max)])[:-1])


def test_integers_join_them_and_a_nan_is_left_out() -> None:
    got = answers(["1E+2", "NaN", "0.5", "7"], lambda it: 7 if it == 7 else it)
    assert got[-1].startswith("[Decimal('107.5'), Decimal('0.5'), Decimal('100'),")

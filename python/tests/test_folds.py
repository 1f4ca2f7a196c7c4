"""What it means when a window's fold gives `None`."""

from typing import Any

import pytest
import tarn
from known_issues import expect, known_issue, running


def folded(fold: Any, initial: Any, *coupons: object) -> list[object]:
    job = tarn.Job("coupons")
    orders = job.source("in", dict[str, Any], time=lambda _: 1_700_000_000_000_000, lag=10).key_by(lambda _: 0)
    orders.window(60, fold, initial=initial, name="fold")[0].map(lambda it: [it.value]).sink("out")
    with running(job) as run:
        run.send("in", *({"coupon": it} for it in coupons))
        run.end_input()
        return [value for [value] in run.take("out")]


def first(value: str | None, order: dict[str, str]) -> Any:
    if value is None:
        return order["coupon"]


def wrapped(value: str | None, order: dict[str, str]) -> Any:
    result = first(value, order)
    assert order
    return result


def by_variable(value: str | None, order: dict[str, str]) -> Any:
    result = None
    if not value:
        result = order["coupon"]
    return result


@pytest.mark.parametrize(
    ("fold", "initial", "value"),
    [
        (first, lambda: None, "a"),
        (wrapped, lambda: None, "a"),
        (by_variable, lambda: None, "a"),
        (lambda old, it: None if old else it["coupon"], str, "a"),
        (lambda old, it: it["coupon"] if not old else None, str, "a"),
        (lambda old, it: old or it["coupon"], lambda: None, "a"),
        (lambda old, it: [] if old is None else old.append(it["coupon"]), lambda: None, ["a", "b"]),
        (lambda old, it: old[0].append(it["coupon"]), lambda: ([],), [[None, "a", "b"]]),
    ],
)
def test_a_fold_may_keep_its_value_or_change_it_in_place(fold: Any, initial: Any, value: object) -> None:
    assert folded(fold, initial, None, "a", "b") == [value]


@known_issue("folds")
@pytest.mark.parametrize(("initial", "coupon"), [(str, "a"), (list, ["a"])])
def test_a_none_that_a_fold_comes_upon_does_not_keep_the_old_value(initial: Any, coupon: object) -> None:
    expect(folded(lambda _, it: it["coupon"], initial, coupon, None), [None], symptom=[coupon])

"""A fold's result has one meaning. The job gives what plain Python would, or stops and says what to write."""

import collections
import dataclasses
import random
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, Annotated, Any, Self

import numpy
import pytest
import tarn
from known_issues import running
from tarn.testing import JobFailed

if TYPE_CHECKING:
    from numbers import Integral

START_US = 1_700_000_040_000_000
STAGES = ["tumbling", "sliding", "panes", "sessions"]


def folded(stage: str, fold: Any, merge: Any, coupons: list[Any], **options: Any) -> Any:
    """The value of a window that has all the coupons."""
    job = tarn.Job("coupons", dead_letters="failed")
    orders = job.source("in", tuple[int, Any], time=lambda it: START_US + it[0] * 10**6, lag=600).key_by(lambda _: 0)
    given = orders.map(lambda it: it[1])
    if stage == "sessions":
        windows, _ = given.session_window(60, fold, merge, name="fold", **options)
    else:
        every = None if stage == "tumbling" else 1
        windows, _ = given.window(
            60, fold, every=every, merge=merge if stage == "panes" else None, name="fold", **options
        )
    whole = windows.filter(lambda it: it.start_us == START_US)
    whole.map(lambda it: repr(it.value)).sink("out")
    with running(job) as run:
        run.send("in", *enumerate(coupons))
        run.end_input()
        assert run.take("failed") == []
        [value] = run.take("out")
        return value


class Sums(tarn.Record):
    total: int = 0

    def plus(self, number: int) -> Self:
        return type(self)(self.total + number)


@dataclasses.dataclass(frozen=True)
class Frozen:
    parts: tuple[int, ...] = ()


def add_to(sums: Sums, number: int) -> None:
    if number:
        sums.total += number


def added(sums: Sums, number: int) -> Sums:
    return Sums(sums.total + number)


def add_and_give(sums: Sums, number: int) -> Any:
    sums.total += number
    return sums


def extend(earlier: list[int], later: list[int]) -> None:
    earlier.extend(later)


def plus(earlier: Any, later: Any) -> Any:
    return earlier + later


def merge_sums(earlier: Sums, later: Sums) -> None:
    earlier.total += later.total


def lazily(old: Any, new: Any) -> Any:
    return [new] if old is None else old.append(new)


def longer(old: Sequence[int], number: int) -> Annotated[Sequence[int], "in order"]:
    return [*old, number]


def counted(old: collections.Counter[int], number: int) -> dict[int, int]:
    return old + collections.Counter([number])


def longer_by_unknown(old: "list[Integral]", number: "Integral") -> "list[Integral]":
    return [*old, number]


def append_unknown(old: "list[Integral]", number: "Integral") -> "None":
    if number:
        old.append(number)


# The start, the fold, the merge, and whether it says `returns`.
SOUND: list[tuple[Callable[[], Any], Any, Any, bool]] = [
    (int, plus, plus, False),
    (numpy.bool_, lambda old, it: old or it > 5, max, False),
    (tuple, lambda old, it: (*old, it), plus, False),
    (Frozen, lambda old, it: Frozen((*old.parts, it)), lambda one, two: Frozen(one.parts + two.parts), False),
    (lambda: None, lambda *_: None, lambda *_: None, False),
    (lambda: None, lazily, extend, False),
    (list, list.append, extend, False),
    (list, lambda old, it: old.append(it) if it else None, plus, False),
    (list, lambda old, it: [*old, it], plus, True),
    (lambda: ([],), lambda old, it: old[0].append(it), lambda one, two: one[0].extend(two[0]), False),
    (lambda: numpy.zeros(2), lambda old, it: numpy.add(old, it, out=old), plus, False),
    (Sums, add_to, merge_sums, False),
    (Sums, added, merge_sums, False),
    (Sums, Sums.plus, merge_sums, False),
    (list, longer, plus, False),
    (collections.Counter, counted, plus, False),
    (list, longer_by_unknown, plus, False),
    (list, append_unknown, plus, False),
    (Sums, add_and_give, merge_sums, False),
    (str, lambda _, it: it or None, lambda _, later: later, True),
    (list, lambda _, it: [it] if it else None, lambda _, later: later, True),
]


@pytest.mark.parametrize("stage", STAGES)
def test_a_fold_that_keeps_to_one_way_gives_what_plain_python_does(stage: str) -> None:
    for seed, (initial, fold, merge, returns) in enumerate(SOUND * 3):
        numbers, value = random.Random(seed).choices([0, 0, 3, 9], k=6), initial()
        for number in numbers:
            result = fold(value, number)
            value = result if returns or result is not None else value
        value = value.item() if isinstance(value, numpy.generic) else value
        assert folded(stage, fold, merge, numbers, initial=initial, returns=returns) == repr(value), seed


def hinted(_: list[int], coupon: Any) -> list[int]:
    return coupon  # type: ignore[no-any-return]


@pytest.mark.parametrize("stage", STAGES)
@pytest.mark.parametrize(
    ("initial", "fold", "returns", "remedy"),
    [
        (str, lambda _, it: it and "a", False, "return the old value to keep it, or give the stage returns=True"),
        (str, lambda old, it: None if old else it and "a", False, "return the old value to keep it"),
        (list, hinted, False, "return the old value to keep it"),
        (list, lambda _, it: it, False, "gave a new list.*give the stage returns=True"),
        (list, lambda old, it: it or old.append(0), True, "in place and gave None.*return the value"),
    ],
)
def test_a_result_that_could_mean_two_things_stops_the_job(
    stage: str, initial: Any, fold: Any, returns: bool, remedy: str
) -> None:
    with pytest.raises(JobFailed, match=f"its fold .*{remedy}"):
        folded(stage, fold, plus, [[1], None], initial=initial, returns=returns)


@pytest.mark.parametrize(
    "fold", [lambda old, it: it if old is None else None, lambda old, it: old.update({it: 1}) if old else {it: 1}]
)
def test_so_does_a_none_that_leaves_a_value_which_began_as_none_unchanged(fold: Any) -> None:
    with pytest.raises(JobFailed, match=r"its fold .*return the old value to keep it"):
        folded("tumbling", fold, None, ["a", "a"], initial=lambda: None)


@pytest.mark.parametrize(
    ("initial", "fold", "merge", "returns"),
    [(int, plus, lambda *_: None, False), (list, lambda old, it: [*old, it], extend, True)],
)
def test_so_does_such_a_result_of_a_merge(initial: Any, fold: Any, merge: Any, returns: bool) -> None:
    with pytest.raises(JobFailed, match="its merge"):
        folded("panes", fold, merge, [1, 2], initial=initial, returns=returns)

    job = tarn.Job("sessions", dead_letters="failed")
    seconds = job.source("in", int, time=lambda it: START_US + it * 10**6, lag=600).key_by(lambda _: 0)
    seconds.session_window(60, fold, merge, initial=initial, returns=returns, name="fold")[0].sink("out")
    with running(job) as run, pytest.raises(JobFailed, match="its merge"):
        run.send("in", 1, 100, 50)
        run.step()

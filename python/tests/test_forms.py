"""An upgrade decodes one stored value of each form. One that is unlike all the others must still be found."""

import enum
from collections.abc import Callable
from typing import Any, TypedDict

import pytest
import tarn
from known_issues import running
from tarn.testing import JobFailed


class Limits(TypedDict, total=False):
    daily: int


KEYS = 200
generic: Any = list


def keeping(value_of: Callable[[int], Any], hint: Any = Any, key_of: Callable[[int], Any] = int) -> tarn.Job:
    def keep(number: int, kept: list[Any]) -> None:
        kept.append(value_of(number))

    keep.__annotations__["kept"] = generic[hint]
    job = tarn.Job("forms")
    job.source("in", int).key_by(lambda it: key_of(it)).process(keep).sink("out")
    return job


@pytest.mark.parametrize("odd_one", [0, 77, KEYS - 1])
@pytest.mark.parametrize(
    ("usual", "odd", "hint"),
    [
        ([1, 2, 3], [1, 2, "3"], list[int]),
        ([[1], []], [[1], [None]], list[list[int]]),
        ((1, "a"), ("a", 1), tuple[int, str]),
        ((1, 1), (1, 1, 1), tuple[int, int]),
        ({1: "a", "b": 2}, {1: "a", "b": 2.5}, dict[int | str, int | str]),
        ({"weekly": "a"}, {"daily": "a"}, Limits),
    ],
)
def test_one_value_that_does_not_fit_a_new_hint(usual: Any, odd: Any, hint: Any, odd_one: int) -> None:
    for has_odd in False, True:
        values = [odd if has_odd and it == odd_one else usual for it in range(KEYS)]
        with running(keeping(values.__getitem__)) as run:
            run.send("in", *range(KEYS))
            if has_odd:
                with pytest.raises(JobFailed, match="does not fit its type hint"):
                    run.restart_as(keeping(values.__getitem__, hint))
            else:
                run.restart_as(keeping(values.__getitem__, hint))


@pytest.mark.parametrize("is_in_key", [False, True])
def test_one_member_that_its_enum_has_lost(is_in_key: bool) -> None:
    class Tier(enum.Enum):
        PLAIN, GOLD = 1, 2

    def tier_of(number: int) -> tuple[int, Tier]:
        return number, Tier.GOLD if number == 77 else Tier.PLAIN

    def describe() -> tarn.Job:
        return keeping(int, key_of=tier_of) if is_in_key else keeping(tier_of)

    with running(describe()) as run:
        run.send("in", *range(KEYS))
        run.restart_as(describe())
        del Tier._member_map_["GOLD"]
        with pytest.raises(JobFailed, match="no such member now"):
            run.restart_as(describe())

"""Every process of a job must arrive at a checksum of a feature's code, and at the same one."""

from math import inf

import pytest
from tarn import _meanings

PROCESS = 1


def logged(amount: float) -> float:
    print(PROCESS, amount)
    return amount


def capped(amount: float) -> float:
    return min(amount, inf)


def test_a_helper_may_name_a_number_that_differs_between_processes(monkeypatch: pytest.MonkeyPatch) -> None:
    def amount(record: float) -> float:
        return logged(record)

    before = _meanings.checksum(amount)
    monkeypatch.setitem(globals(), "PROCESS", 2)
    assert _meanings.checksum(amount) == before


def test_a_function_or_its_helper_may_name_infinity() -> None:
    assert _meanings.of(capped) == "a function of inf min"
    assert _meanings.checksum(lambda it: capped(it)) != _meanings.checksum(lambda it: logged(it))

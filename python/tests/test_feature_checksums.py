"""Every process of a job must arrive at a checksum of a feature's code, and at the same one."""

import importlib
import sys
from math import inf
from pathlib import Path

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


@pytest.mark.parametrize(
    "code",
    [
        "RATE = {0}\ndef helper(it): return it * RATE",
        "BASE = {0}\nRATE: float = BASE / 100\ndef helper(it): return it * RATE",
        "from rates import RATE as R\ndef helper(it): return it * R",
        "import rates\ndef helper(it): return it * rates.RATE",
        "class Rates:\n    EURO = {0}\ndef helper(it): return it * Rates.EURO",
        "def helper(it, rate={0}): return it * rate",
        "def scaled(rate): return lambda it: it * rate\nhelper = scaled({0})",
        "def make():\n    rate = {0}\n    return lambda it: it * rate\nhelper = make()",
    ],
)
def test_a_number_that_a_helper_names_counts(code: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    def checksum(folder: Path, rate: int) -> str | None:
        folder.mkdir()
        (folder / "rates.py").write_text(f"RATE = {rate}")
        (folder / "scaling.py").write_text(code.format(rate) + "\ndef amount(it): return helper(it)")
        monkeypatch.syspath_prepend(folder)
        found = _meanings.checksum(importlib.import_module("scaling").amount)
        for name in "rates", "scaling":
            sys.modules.pop(name, None)
        return found

    assert checksum(tmp_path / "a", 3) == checksum(tmp_path / "b", 3) != checksum(tmp_path / "c", 4)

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


@pytest.mark.parametrize(
    ("code", "old", "new"),
    [
        ("from decimal import Decimal\nLARGE = Decimal('{0}')\ndef amount(it): return it > LARGE", "100.00", "500.00"),
        ("from datetime import timedelta\nAGE = timedelta({0})\ndef amount(it): return it > AGE", "1", "2"),
        ("HOME = frozenset({{'DK', '{0}'}})\ndef amount(it): return it in HOME", "SE", "NO"),
        ("class Home:\n    CODE = '{0}'\ndef amount(it): return it == Home.CODE", "SE", "NO"),
        ("def equal(code): return lambda it: it == code\namount = equal('{0}')", "SE", "NO"),
        ("def amount(it): return it[{0}]", ":6", "6:"),
        ("def amount(it):\n    if it:\n        it += 1\n{0}    it *= 2\n    return it", "", "    "),
    ],
)
def test_any_constant_and_the_role_of_each_part_count(
    code: str, old: str, new: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def checksums(folder: Path, part: str) -> tuple[str, str] | None:
        folder.mkdir()
        (folder / "scaling.py").write_text(code.format(part))
        monkeypatch.syspath_prepend(folder)
        found = _meanings.checksums(importlib.import_module("scaling").amount)
        del sys.modules["scaling"]
        return found

    assert checksums(tmp_path / "a", old) == checksums(tmp_path / "b", old) != checksums(tmp_path / "c", new)

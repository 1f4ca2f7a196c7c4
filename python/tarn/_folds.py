"""Tells a fold that gives `None` to keep its value from one that has come upon a `None` and given that."""

import dis
from collections.abc import Callable
from typing import Any

from tarn._initial import IMMUTABLE, Initial

UNCHANGING = (*IMMUTABLE, tuple, frozenset)


def check_of_none(function: Any, initial: Initial) -> Callable[[object], None] | None:
    """What to call with the old value when the function has given `None`, if that may be in doubt."""
    is_in_doubt = (
        isinstance(initial.value, UNCHANGING) and hasattr(function, "__code__") and not _may_mean_none(function)
    )
    return _refuse_unchanging if is_in_doubt else None


def _may_mean_none(function: Any) -> bool:
    """Whether it has a `None` of its own, as it does if it can end without a `return`, or calls a function that may."""
    return any(
        it.opname.startswith("CALL") or (it.opcode in dis.hasconst and it.argval is None)
        for it in dis.get_instructions(function)
    )


def _refuse_unchanging(value: object) -> None:
    if value is not None and _is_unchanging(value):
        raise TypeError(
            f"it gave None for a value of type {type(value).__name__}, which cannot be changed in place; return the "
            "old value to keep it, or put the value in a class or a tuple so that it can become None"
        )


def _is_unchanging(value: object) -> bool:
    return all(map(_is_unchanging, value)) if isinstance(value, tuple) else isinstance(value, UNCHANGING)

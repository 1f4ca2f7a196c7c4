"""What a function's signature says about the stage that it is to be."""

import contextlib
import functools
import inspect
import operator
import types
import typing
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from tarn import _reads
from tarn.context import Context

Function = Callable[..., Any]


def name_of(function: Any) -> str | None:
    while isinstance(function, functools.partial):
        function = function.func
    name = getattr(function, "__name__", None)
    return None if name == "<lambda>" else name


def module_of(function: Any) -> str:
    while isinstance(function, functools.partial):
        function = function.func
    return str(getattr(function, "__module__", None))


def _parameters(function: Function) -> list[inspect.Parameter]:
    try:
        signature = inspect.signature(function)
    except (TypeError, ValueError):
        return []
    # Hints that are text can name what cannot be found from here.
    with contextlib.suppress(NameError):
        signature = inspect.signature(function, eval_str=True)
    return [it for it in signature.parameters.values() if it.kind in (it.POSITIONAL_ONLY, it.POSITIONAL_OR_KEYWORD)]


def takes_more(function: Function, count: int) -> bool:
    """Whether it wants an argument after the first `count`."""
    return any(it.default is it.empty or it.annotation is Context for it in _parameters(function)[count : count + 1])


def parameter_type(function: Function, index: int) -> Any:
    """Gives `Any` if it has no hint."""
    hints = [it.annotation for it in _parameters(function)[index : index + 1] if it.annotation is not it.empty]
    return hints[0] if hints and not isinstance(hints[0], str) else Any


def result_type(function: Function, *, of_each: bool = False) -> Any:
    """Gives `Any` if it has no hint. With `of_each`, the type of what it yields, or gives unless that is `None`."""
    try:
        hint = inspect.signature(function, eval_str=True).return_annotation
    except (TypeError, ValueError, NameError):
        return Any
    origin, parts = typing.get_origin(hint), typing.get_args(hint)
    if of_each and (
        origin in (Iterator, Iterable, list) or (origin is types.UnionType and parts[1:] == (types.NoneType,))
    ):
        return parts[0]
    return Any if hint is inspect.Signature.empty else hint


def members(hint: Any) -> list[Any]:
    """The types of which `hint` is a union, or else itself."""
    # What a `type` statement has named.
    hint = getattr(hint, "__value__", hint) if type(hint).__name__ == "TypeAliasType" else hint
    if typing.get_origin(hint) in (typing.Union, types.UnionType):
        return [it for part in typing.get_args(hint) for it in members(part)]
    return [hint]


def union(hints: Iterable[Any]) -> Any:
    of: Any = typing.Union
    return of[tuple(hints) or None]


def is_typed_dict(cls: type) -> bool:
    """`typing.is_typeddict` does not know those of `typing_extensions`."""
    return issubclass(cls, dict) and hasattr(cls, "__total__")


def describe(hint: Any) -> str:
    if len(parts := members(hint)) > 1:
        return " | ".join(map(describe, parts))
    arguments = ", ".join(map(describe, typing.get_args(hint)))
    return getattr(hint, "__name__", str(hint)) + (f"[{arguments}]" if arguments else "")


def field_type(record_type: Any, field: str) -> Any:
    try:
        return typing.get_type_hints(record_type).get(field, Any)
    except (TypeError, NameError):
        return Any


def field_getter(field: str, record_type: Any) -> Function:
    """Gets an attribute, or a dictionary's item."""
    if field_type(record_type, field) is not Any and not typing.is_typeddict(record_type):
        return operator.attrgetter(field)
    return _reads.mark(lambda record: record[field] if isinstance(record, dict) else getattr(record, field), field)

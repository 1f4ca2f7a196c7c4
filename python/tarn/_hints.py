"""What a function's signature says about the stage that it is to be."""

import builtins
import contextlib
import functools
import inspect
import operator
import sys
import types
import typing
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from tarn import _reads
from tarn.context import Context

if sys.version_info >= (3, 14):
    import annotationlib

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


def signature(function: Function) -> inspect.Signature:
    """With its hints as they are written. From 3.14 on, Python would evaluate them all, and fail for any one."""
    if sys.version_info >= (3, 14):
        return inspect.signature(function, annotation_format=annotationlib.Format.FORWARDREF)
    return inspect.signature(function)


def _variables_of(function: Any) -> dict[str, Any]:
    """Those that the function's hints may name."""
    function = inspect.unwrap(function)
    if isinstance(function, functools.partial):
        return _variables_of(function.func)
    if hasattr(function, "__globals__"):
        return dict(function.__globals__)
    cls: Any = function if isinstance(function, type) else type(function)
    method = cls.__init__ if cls is function else cls.__call__
    return _variables_of(method) if inspect.isfunction(method) else _module_variables(cls)


def _module_variables(cls: type) -> dict[str, Any]:
    return dict(getattr(sys.modules.get(cls.__module__), "__dict__", {}))


class _OrAny(dict[str, Any]):
    """With these variables, `list[Unknown]` is still a list."""

    def __missing__(self, name: str) -> Any:
        return Any


def _evaluated(hint: Any, variables: Callable[[], dict[str, Any]]) -> Any:
    """Each hint is evaluated by itself, since any may name what only a type checker imports. Such a one gives `Any`."""
    hint = getattr(hint, "__forward_arg__", hint)
    try:
        return plain(eval(hint, {}, variables()) if isinstance(hint, str) else hint)
    except (NameError, TypeError, AttributeError):
        return Any


def plain(hint: Any) -> Any:
    """What the name from a `type` statement stands for, to any depth."""
    alias = typing.get_origin(hint) or hint
    if type(alias).__name__ != "TypeAliasType":
        return hint
    if alias is hint:
        return plain(alias.__value__)
    given = dict(zip(alias.__type_params__, typing.get_args(hint), strict=False))
    value = given.get(alias.__value__, Any) if isinstance(alias.__value__, typing.TypeVar) else alias.__value__
    free = getattr(value, "__parameters__", ())
    return plain(value[tuple(given.get(it, Any) for it in free)] if free else value)


def class_of(hint: Any) -> Any:
    """What makes a value of that type."""
    hint = plain(hint)
    origin = typing.get_origin(hint)
    return class_of(typing.get_args(hint)[0]) if origin is typing.Annotated else origin or hint


def _parameters(function: Function) -> list[inspect.Parameter]:
    try:
        parameters = signature(function).parameters.values()
    except (TypeError, ValueError):
        return []
    return [
        it.replace(annotation=_evaluated(it.annotation, lambda: _OrAny(vars(builtins) | _variables_of(function))))
        for it in parameters
        if it.kind in (it.POSITIONAL_ONLY, it.POSITIONAL_OR_KEYWORD)
    ]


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
        hint = _evaluated(signature(function).return_annotation, lambda: _variables_of(function))
    except (TypeError, ValueError):
        return Any
    origin, parts = typing.get_origin(hint), typing.get_args(hint)
    if of_each and (
        origin in (Iterator, Iterable, list) or (origin is types.UnionType and parts[1:] == (types.NoneType,))
    ):
        return plain(parts[0])
    return Any if hint is inspect.Signature.empty else hint


def members(hint: Any) -> list[Any]:
    """The types of which `hint` is a union, or else itself."""
    hint = plain(hint)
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


def of_fields(cls: Any) -> dict[str, Any]:
    """The hints of a class and its bases, but for those that cannot be evaluated here."""
    with contextlib.suppress(Exception):
        return typing.get_type_hints(cls)
    hints: dict[str, Any] = {}
    for base in reversed(getattr(cls, "__mro__", ())):
        for name, hint in written_in(base).items():
            holder = types.SimpleNamespace(__annotations__={name: getattr(hint, "__forward_arg__", hint)})
            hints.pop(name, None)
            with contextlib.suppress(Exception):
                hints |= typing.get_type_hints(holder, dict(vars(base)), _module_variables(base))
    return hints


def has_unknown_hint(cls: type) -> bool:
    try:
        typing.get_type_hints(cls)
    except Exception:
        return True
    return False


def written_in(cls: type) -> dict[str, Any]:
    """The hints of the class itself, as they are written."""
    if sys.version_info >= (3, 14):
        return annotationlib.get_annotations(cls, format=annotationlib.Format.FORWARDREF)
    return inspect.get_annotations(cls)


def field_type(record_type: Any, field: str) -> Any:
    return plain(of_fields(record_type).get(field, Any))


def field_getter(field: str, record_type: Any) -> Function:
    """Gets an attribute, or a dictionary's item."""
    if field_type(record_type, field) is not Any and not typing.is_typeddict(record_type):
        return operator.attrgetter(field)
    return _reads.mark(lambda record: record[field] if isinstance(record, dict) else getattr(record, field), field)

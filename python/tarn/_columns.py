"""What type hints say about the columns that state has in a savepoint. See `Hint` in the crate `tarn-columns`.

A hint may be wrong without harm: a value that does not fit its columns is saved beside them, exactly as it is stored.
"""

import collections
import enum
import json
import types
import typing
from collections.abc import Mapping
from datetime import date, datetime, time, timedelta, timezone
from decimal import Decimal
from typing import Any
from uuid import UUID

from tarn import _classes, _hints, _layouts, context

Hint = str | dict[str, Any]

SCALARS = {bool: "bool", int: "int", float: "float", str: "text", bytes: "bytes"}
# The hints of the parts that `_layouts` stores.
STANDARD_PARTS: dict[type, Any] = {date: int, time: int | None, timedelta: int}


def describe(key_types: Mapping[str, Any], value_types: Mapping[str, tuple[Any, object]]) -> str:
    """`value_types` has each stage's hint and initial value. The result is JSON."""
    declared = {name: typing.get_args(getattr(it, "__orig_class__", None)) for name, it in context._declared.items()}
    return json.dumps(
        {
            "keys": {stage: _of_key(hint) for stage, hint in key_types.items() if _of_key(hint) not in ("json", "id")},
            "values": {
                stage: _of_state(hint, initial)
                for stage, (hint, initial) in value_types.items()
                if hint is not Any or initial is not None
            },
            "collections": {name: [_of_type(hint) for hint in hints] for name, hints in declared.items()},
            "classes": [_of_type(cls) for cls in (*_classes.of_job(), *STANDARD_PARTS, datetime, Decimal, UUID)],
        }
    )


def _of_key(hint: Any) -> Hint:
    """A whole key that is text loses its class."""
    return "text" if isinstance(hint, type) and issubclass(hint, str) else _of_type(hint)


def _of_state(hint: Any, initial: object) -> Hint:
    if type(initial) is dict and initial and hint in (Any, dict) and all(type(name) is str for name in initial):
        return {"fields": [(name, {"optional": _of_type(type(value))}) for name, value in initial.items()]}
    if initial is not None and type(initial) is not typing.get_origin(hint) and not typing.is_typeddict(hint):
        return _of_type(type(initial))
    # A table has no value that is `None`.
    members = [it for it in _hints.members(hint) if it is not types.NoneType]
    return _of_type(members[0] if len(members) == 1 else hint)


def _of_type(hint: Any, within: tuple[type, ...] = ()) -> Hint:
    """`within` are the classes that it is a part of."""
    members = _hints.members(hint)
    some = [it for it in members if it is not types.NoneType]
    if _is_id(some):
        return "id" if some == list(members) else {"optional": "id"}
    if len(some) != 1:
        return "float" if set(members) == {int, float} else "json"
    if len(members) > 1:
        return {"optional": _of_type(some[0], within)}
    hint = some[0]
    cls, arguments = typing.get_origin(hint) or hint, typing.get_args(hint)
    if cls is typing.Annotated or isinstance(hint, typing.NewType):
        return _of_type(arguments[0] if arguments else hint.__supertype__, within)
    if not isinstance(cls, type) or cls in within:
        return "json"
    if cls in SCALARS:
        return SCALARS[cls]
    parts = [_of_type(it, within) for it in arguments if it is not ...]
    if cls in (list, tuple, dict):
        match cls.__name__, parts:
            case "tuple", [item] if ... in arguments:
                return {"tuple_of": item}
            case "list", [item]:
                return {"list": item}
            case ("tuple", [_, *_]) | ("dict", [_, _]):
                return {cls.__name__: parts}
        return "json"
    return _of_class(cls, parts[0] if parts else "json", (*within, cls))


def _is_id(members: list[Any]) -> bool:
    """Whether it is a choice among texts and numbers, in whose JSON a user's bare `4000` would pass for a number."""
    kinds: list[Any] = []
    for member in members:
        kinds += map(type, typing.get_args(member)) if typing.get_origin(member) is typing.Literal else [member]
    return members != [str] and str in kinds and all(it in (str, int, float) for it in kinds)


def _of_class(cls: type, item: Hint, within: tuple[type, ...]) -> Hint:
    """`item` is the hint of what it contains, if it is a container."""

    def of_field(name: str) -> tuple[str, Hint]:
        return name, _of_type(STANDARD_PARTS.get(cls) or _hints.field_type(cls, name), within)

    if typing.is_typeddict(cls):
        return {"fields": [of_field(name) for name in _hints.written_in(cls)]}
    layout, id = _layouts.of(cls), _classes.id_parts(cls)
    if cls is datetime:
        return {"timestamp": [id, _classes.id_parts(timezone), _classes.id_parts(timedelta)]}
    if issubclass(cls, enum.Enum) and not issubclass(cls, enum.Flag):
        return {"wrapper": [id, {"one_of": [member.name for member in cls]}]}
    if cls is Decimal:
        return {"wrapper": [id, "decimal"]}
    if cls in (UUID, bytearray) or "DESCRIPTOR" in vars(cls):
        return {"wrapper": [id, "bytes"]}
    if cls is collections.Counter:
        return {"wrapper": [id, item if item == "json" else {"dict": [item, "int"]}]}
    if cls is collections.deque:
        return {"object": [id, [("items", {"list": item}), ("maxlen", {"optional": "int"})]]}
    if layout and layout.fields and not issubclass(cls, enum.Flag):
        return {"object": [id, [of_field(name) for name in layout.fields]]}
    return "json"

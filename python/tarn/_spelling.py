"""Keys as JSON, and all the keys that some JSON could be. See `spelling.rs` in the engine.

A key has the type that it was made with, whatever the hints say, and JSON has few types: a `UUID` is text there, and a tuple a
list. So this gives every key that a stage could have with that JSON, and the leader looks which of them have state.
"""

import contextlib
import dataclasses
import enum
import functools
import itertools
import json
import math
import types
import typing
from collections.abc import Callable, Iterator, Mapping, Sequence
from datetime import date, datetime, time, timedelta
from decimal import Decimal
from typing import Any, NamedTuple
from uuid import UUID

import msgspec
from tarn import _classes, _hints, _json, _keys, _layouts

# JSON has these as text.
WRITTEN_AS_TEXT = (bytes, UUID, Decimal, datetime, date, time, timedelta)
NOT_FINITE = ("NaN", "Infinity", "-Infinity")
# Each part of a key that has no hint multiplies its readings.
READINGS_MAX = 4096

# A float has fewer digits than a `Decimal` may need.
_load = json.JSONDecoder(parse_float=Decimal).decode
_dump = msgspec.json.Encoder(decimal_format="number").encode


# One part of a hint: the class that it names, unless it is vague, and that part itself.
Member = tuple[type | None, Any]


class Reading(NamedTuple):
    """See `Reading` in `query.rs`."""

    key: Any
    is_plain: bool


def shown(key: object) -> str:
    """Bytes are their text, or else a list of numbers, as in a Rust job."""
    if type(key) in (int, str):
        return _dump(key).decode()
    if type(key) is bytes:
        text = key.decode(errors="surrogateescape")
        return shown(text if text.isprintable() else list(key))
    return _json.shown(key)


class KeyReader:
    """Reads the keys of a job's stages."""

    def __init__(self, key_types: Mapping[str, Any], stored: Mapping[str, _keys.StoredKeys]) -> None:
        self._key_types, self._stored = key_types, stored
        # An erasure may have a hundred thousand keys.
        self._hints_of = functools.cache(self._find_hints)
        self._classes_for = functools.cache(self._find_classes)
        # It reads each for one stage after another, and most stages have the same hints.
        self._model_of = functools.cache(self._find_model)
        self._readings_of = functools.lru_cache(maxsize=16)(self._find_readings)
        self._models: list[str] = []

    def are_text(self, stage: str) -> bool:
        return all(cls and issubclass(cls, (str, bytes)) for cls, _ in self._hints_of(stage))

    def read(self, stage: str, given: str) -> list[tuple[object, str, str, bool]]:
        """Each key with its JSON, the name of its type and whether it is plain. The order is the same in every process."""
        return self._readings_of(self._model_of(stage), given)

    def _find_model(self, stage: str) -> str:
        """The first stage that was read with the same hints. Unions are equal in any order, which their text is not."""
        self._models.append(stage)
        own = self._hints_of(stage)
        return next(it for it in self._models if (hints := self._hints_of(it)) == own and repr(hints) == repr(own))

    def _find_readings(self, stage: str, given: str) -> list[tuple[object, str, str, bool]]:
        plain, hints = _load(given), self._hints_of(stage)
        readings = [it for cls, hint in hints for it in self._read_whole(plain, cls, hint)]
        if plain is None or type(plain) is int or (isinstance(plain, str) and plain.isdecimal()):
            # Nothing holds a function to its hint. It may give `None`, or an id as a number where the hint has text.
            readings.append(Reading(plain, False))
        if not readings:
            raise ValueError(f"its keys are of type {_hints.describe(_hints.union(it for _, it in hints))}")
        # Where the hint is `float`, 3 is still how an integer is shown, and 3.0 how a float is.
        readings.sort(key=lambda it: (type(it.key) is not int, not it.is_plain))
        return [(key, shown(key), _type_name(key), is_plain) for key, is_plain in readings]

    def _find_hints(self, stage: str) -> list[Member]:
        own = _hints.members(self._key_types.get(stage, Any))
        of_origins = self._stored[stage].hints if stage in self._stored else []
        hints = [*of_origins, *(it for it in own if it is types.NoneType)] if of_origins else own
        return [member for hint in hints for member in _members(hint)]

    def _find_classes(self, base: type, has_parts: bool) -> list[type]:
        """The job's classes within `base` whose JSON may be a list or an object, or else one that is neither."""
        fitting = (cls for cls in _classes.of_job() if has_parts or issubclass(cls, enum.Enum))
        return sorted((cls for cls in fitting if issubclass(cls, base)), key=lambda cls: cls.__qualname__)

    def _read_whole(self, plain: Any, cls: type | None, hint: Any) -> Iterator[Reading]:
        if cls in (None, bytes) and isinstance(plain, str | list):
            with contextlib.suppress(TypeError, ValueError):
                yield Reading(plain.encode() if isinstance(plain, str) else bytes(plain), cls is bytes)
        yield from (it for it in self._read(plain, cls, hint) if type(it.key) is not bytes)

    def _read(self, plain: Any, cls: type | None, hint: Any) -> list[Reading]:
        if cls is None:
            return self._undeclared(plain, object)
        # What any type checker would pass for that class.
        others = (it.key for it in self._undeclared(plain, int if cls is float else cls) if type(it.key) is not cls)
        return self._declared(plain, cls, hint) + [Reading(key, False) for key in others]

    def _declared(self, plain: Any, cls: type, hint: Any) -> list[Reading]:
        if type(plain) is cls in (int, str):
            return [Reading(plain, True)]
        if cls in (tuple, list) and isinstance(plain, list):
            arguments = typing.get_args(hint)
            is_fixed = cls is tuple and bool(arguments) and ... not in arguments
            return self._combine(plain, arguments if is_fixed else [(*arguments, Any)[0]] * len(plain), cls)
        if cls is float and plain in NOT_FINITE:
            return [Reading(float(plain), True)]
        if (
            isinstance(plain, (list, dict))
            and (fields := _fields_of(cls))
            and (layout := _layouts.of(cls))
            and (build := layout.build)
        ):
            # msgspec could not read every union, and would call `__post_init__` again.
            hints = [_hints.field_type(cls, name) for name in layout.fields]
            if isinstance(plain, dict) and plain.keys() == set(fields) and not issubclass(cls, tuple):
                return self._combine([plain[it] for it in fields], hints, lambda parts: build(*parts))
            if isinstance(plain, list) and len(plain) == len(fields) and issubclass(cls, tuple):
                return self._combine(plain, hints, lambda parts: build(*parts))
        try:
            return [Reading(msgspec.json.decode(_dump(plain), type=hint), True)]
        except Exception:
            # A class of the job's may raise anything at what is not one of its objects.
            return []

    def _undeclared(self, plain: Any, base: type) -> list[Reading]:
        """Those that are of the class `base`."""
        readings = []
        if isinstance(plain, list):
            kinds = [cls for cls in (tuple, list) if issubclass(cls, base)]
            of_kinds = ((cls, it) for cls in kinds for it in self._declared(plain, cls, cls))
            readings += [Reading(it.key, it.is_plain and cls is tuple) for cls, it in of_kinds]
        elif isinstance(plain, dict):
            if issubclass(dict, base):
                parts = [*plain.values()]
                readings += self._combine(parts, [Any] * len(parts), lambda it: dict(zip(plain, it, strict=True)))
        elif isinstance(own := float(plain) if isinstance(plain, Decimal) else plain, base):
            readings.append(Reading(own, True))
        if isinstance(plain, str):
            classes = (*WRITTEN_AS_TEXT, float) if base is object else (datetime,) if base is date else ()
            readings += [Reading(it.key, False) for cls in classes for it in self._declared(plain, cls, cls)]
        for cls in self._classes_for(base, isinstance(plain, (list, dict))):
            # msgspec would pass over fields that the class lacks.
            exact = (it.key for it in self._declared(plain, cls, cls) if _load(_json.shown(it.key)) == plain)
            readings += [Reading(key, False) for key in exact]
        return readings

    def _combine(self, parts: Sequence[Any], hints: Sequence[Any], make: Callable[[Any], object]) -> list[Reading]:
        if len(parts) != len(hints):
            return []
        choices = [
            [it for member in _members(hint) for it in self._read(part, *member)]
            for part, hint in zip(parts, hints, strict=True)
        ]
        if math.prod(map(len, choices)) > READINGS_MAX:
            raise ValueError("its parts could be of too many types; give the function of key_by a type hint")
        return [
            Reading(make([it.key for it in choice]), all(it.is_plain for it in choice))
            for choice in itertools.product(*choices)
        ]


def _members(hint: Any) -> list[Member]:
    if typing.get_origin(hint) is typing.Annotated:
        return _members(typing.get_args(hint)[0])
    if isinstance(hint, typing.NewType):
        return _members(hint.__supertype__)
    parts = _hints.members(types.NoneType if hint is None else hint)
    return [it for part in parts for it in _members(part)] if len(parts) > 1 else [(_keys.class_of(parts[0]), parts[0])]


def _fields_of(cls: Any) -> tuple[str, ...]:
    """By their names in JSON."""
    if issubclass(cls, enum.Enum):
        return ()
    if dataclasses.is_dataclass(cls):
        return tuple(it.name for it in dataclasses.fields(cls))
    return tuple(getattr(cls, "__struct_encode_fields__", getattr(cls, "_fields", ())))


def _type_name(key: Any) -> str:
    if type(key) in (int, str, bytes):
        return type(key).__name__
    parts = key.values() if type(key) is dict else key if type(key) is list else _keys.parts_of(key)
    names = ", ".join(map(_type_name, parts))
    return type(key).__name__ + (f"[{names}]" if names else "")

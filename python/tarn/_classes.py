"""Which classes a record or a state may hold, and how the engine takes their objects apart and rebuilds them.

Stored bytes name a class by its id: hashes of its module's name, its own name and its fields' names. So a class whose
fields have changed is never filled with what an earlier version stored.
"""

import collections
import copy
import dataclasses
import enum
import functools
import sys
import zlib
from collections.abc import Callable, Iterator
from datetime import UTC, date, datetime, time, timedelta, timezone
from decimal import Decimal
from pathlib import Path
from typing import Any, NamedTuple
from uuid import UUID
from zoneinfo import ZoneInfo

import msgspec

FIELDS_BITS = (1 << 32) - 1
NAME_AND_FIELDS_BITS = (1 << 48) - 1

Function = Callable[..., Any]


class Layout(NamedTuple):
    """See `Class` in `classes.rs`."""

    cls: type
    id: int
    fields: tuple[str, ...]
    dump: Function | None
    build: Function | None


def _dump_zone(zone: timezone) -> tuple[timedelta]:
    return (zone.utcoffset(None),)


_CLOCK_FIELDS = ("hour", "minute", "second", "microsecond", "tzinfo", "fold")
_FIELDS: dict[type, tuple[tuple[str, ...], Function]] = {
    date: (("year", "month", "day"), date),
    time: (_CLOCK_FIELDS, lambda *parts: time(*parts[:-1], fold=parts[-1])),
    datetime: (("year", "month", "day", *_CLOCK_FIELDS), lambda *parts: datetime(*parts[:-1], fold=parts[-1])),
    timedelta: (("days", "seconds", "microseconds"), timedelta),
    ZoneInfo: (("key",), ZoneInfo),
    UUID: (("bytes",), lambda raw: UUID(bytes=raw)),
}
_DUMPS: dict[type, tuple[Function, Function]] = {
    timezone: (_dump_zone, lambda offset: timezone(offset) if offset else UTC),
    Decimal: (lambda number: (str(number),), Decimal),
    bytearray: (lambda raw: (bytes(raw),), bytearray),
    collections.deque: (lambda queue: (list(queue), queue.maxlen), collections.deque),
    collections.Counter: (lambda counts: (dict(counts),), collections.Counter),
    collections.OrderedDict: (lambda entries: (dict(entries),), collections.OrderedDict),
}


def layout_of(cls: type) -> Layout:
    if layout := _layout(cls):
        return layout
    if issubclass(cls, set | frozenset):
        raise TypeError("a set cannot be in a record or in state, since its order varies; use a dict or a sorted list")
    raise TypeError(
        f"a {cls.__qualname__} cannot be in a record or in state; use a tarn.Record, a dataclass, or plain values"
    )


def find(id: int, is_migrating: bool) -> Layout:
    """The class that stored bytes name. It may have moved to another module, and in a migration have another name."""
    layouts = [layout for cls in _all_classes() if (layout := _layout(cls)) and layout.build]
    # Of classes that were defined twice, the later is the one in use.
    if exact := [layout for layout in layouts if layout.id == id]:
        return exact[-1]
    mask = FIELDS_BITS if is_migrating else NAME_AND_FIELDS_BITS
    if alike := [layout for layout in layouts if layout.id & mask == id & mask]:
        return alike[-1]
    raise TypeError(
        "a stored object's class is gone, or has other fields now. If it is state, keep the old class under another "
        "name and convert it with Job.migrate. Otherwise import its module at the top of the job"
    )


def _all_classes() -> Iterator[type]:
    seen: dict[type, None] = {}
    left: list[type] = [object]
    while left:
        subclasses: list[type] = type.__subclasses__(left.pop())
        for cls in subclasses:
            if cls not in seen:
                seen[cls] = None
                left.append(cls)
                yield cls


def _layout(cls: Any) -> Layout | None:
    def by_fields(fields: tuple[str, ...], build: Function) -> Layout:
        return Layout(cls, _id(cls, fields), tuple(map(sys.intern, fields)), None, build)

    def by_dump(dump: Function, build: Function | None) -> Layout:
        return Layout(cls, _id(cls, ()), (), dump, build)

    if cls in _FIELDS:
        return by_fields(*_FIELDS[cls])
    if cls in _DUMPS:
        return by_dump(*_DUMPS[cls])
    bases = {f"{base.__module__}.{base.__name__}" for base in cls.__mro__}
    if msgspec.Struct in cls.__mro__:
        names = cls.__struct_fields__
        is_plain = cls.__match_args__ == names and not hasattr(cls, "__post_init__")
        return by_fields(names, cls if is_plain else functools.partial(_build_struct, cls))
    if any("__dataclass_fields__" in vars(base) for base in cls.__mro__):
        names = tuple(field.name for field in dataclasses.fields(cls))
        return by_fields(names, functools.partial(_build_dataclass, cls, names))
    if "builtins.tuple" in bases and hasattr(cls, "_fields"):
        return by_fields(cls._fields, lambda *parts: tuple.__new__(cls, parts))
    if enum.Enum in cls.__mro__:
        return by_fields(("value",), cls)
    if "google.protobuf.message.Message" in bases and "DESCRIPTOR" in vars(cls):
        return by_dump(
            lambda message: (message.SerializeToString(deterministic=True),), lambda raw: cls.FromString(raw)
        )
    if "numpy.generic" in bases:
        return by_dump(lambda number: number.item(), None)
    if bases == {"numpy.ndarray", "builtins.object"}:
        return by_dump(_dump_array, _build_array)
    return None


def _build_dataclass(cls: type, names: tuple[str, ...], *parts: object) -> object:
    """Leaves out `__init__` and `__post_init__`, which have done their work on the original."""
    built: object = object.__new__(cls)
    for name, part in zip(names, parts, strict=True):
        object.__setattr__(built, name, part)
    return built


def _build_struct(cls: Any, *parts: object) -> object:
    fields = dict(zip(cls.__struct_fields__, parts, strict=True))
    if not hasattr(cls, "__post_init__"):
        return cls(**fields)
    # A struct cannot be made without running that again, so what it does is undone.
    built = cls(**copy.deepcopy(fields))
    for name, part in fields.items():
        msgspec.structs.force_setattr(built, name, part)
    return built


def _dump_array(array: Any) -> tuple[str, tuple[int, ...], bytes]:
    if array.dtype.kind not in "biufcmM":
        raise TypeError(f"an array of {array.dtype} cannot be in a record or in state; use numbers, or a list")
    return array.dtype.str, array.shape, array.tobytes()


def _build_array(dtype: str, shape: tuple[int, ...], raw: bytes) -> Any:
    return sys.modules["numpy"].frombuffer(raw, dtype).reshape(shape).copy()


def _id(cls: type, fields: tuple[str, ...]) -> int:
    module = str(cls.__module__)
    if module == "__main__":
        module = Path(getattr(sys.modules[module], "__file__", "")).stem
    module_hash, name_hash, fields_hash = (
        zlib.crc32(text.encode()) for text in (module, cls.__qualname__, " ".join(fields))
    )
    return (module_hash & 0xFFFF) << 48 | (name_hash & 0xFFFF) << 32 | fields_hash

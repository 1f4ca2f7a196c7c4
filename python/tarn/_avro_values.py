"""The objects that an Avro source gives: those of the logical types, and then the job's own classes.

The engine has resolved each value to the job's schema by then. A record in a union with other records is a dictionary
that has its full name under `-type`, which is also how a sink takes one.
"""

import dataclasses
import functools
import operator
import struct
import typing
from collections.abc import Callable, Mapping, Sequence
from datetime import date, datetime, time, timedelta
from decimal import Decimal
from typing import Any
from uuid import UUID

import msgspec
from tarn import _hints
from tarn._time import EPOCH

# The engine uses this very object, which tells it from a map's key of the same text.
BRANCH = "-type"
LOGICAL_TYPES = (bytes, date, datetime, time, Decimal, UUID)
LOCAL_EPOCH = EPOCH.replace(tzinfo=None)

to_uuid = UUID


def to_decimal(unscaled: bytes, scale: int) -> Decimal:
    return Decimal(f"{int.from_bytes(unscaled, signed=True)}E{-scale}")


def to_duration(parts: bytes) -> timedelta:
    months, days, milliseconds = struct.unpack("<III", parts)
    if months:
        raise ValueError("a timedelta cannot hold months; leave `duration` out of the job's schema, to get its bytes")
    return timedelta(days=days, milliseconds=milliseconds)


def to_date(days: int) -> date:
    return EPOCH.date() + timedelta(days)


def to_time(count: int, unit_ns: int) -> time:
    moment = LOCAL_EPOCH + timedelta(0, 0, count * unit_ns // 1000)
    if moment.date() != LOCAL_EPOCH.date():
        raise ValueError(f"{count} is no time of day")
    return moment.time()


def to_timestamp(count: int, unit_ns: int, is_local: bool) -> datetime | int:
    """A `datetime` cannot hold nanoseconds, so those stay a number."""
    if unit_ns < 1000:
        return count
    return (LOCAL_EPOCH if is_local else EPOCH) + timedelta(0, 0, count * unit_ns // 1000)


def converter(record_type: Any, record_names: list[str] | None) -> Callable[[Any], Any]:
    """What makes a `record_type` of a value. There are `record_names` if its schema has a union of records."""
    if record_type is Any or record_names is None:
        return functools.partial(_convert, hint=record_type)
    return functools.partial(_Classes(set(record_names)).make, hint=record_type)


def _convert(value: Any, hint: Any) -> Any:
    return msgspec.convert(value, hint, builtin_types=LOGICAL_TYPES)


def _branch_of(value: dict[str, Any]) -> str:
    """The full name of a record in a union with other records. Any other value has none."""
    return next((name for key, name in value.items() if key is BRANCH), "")


class _Classes:
    """msgspec refuses any type that holds a union of untagged classes. So this makes the classes and containers, choosing
    by the name of each branch, and msgspec checks only the values in them."""

    def __init__(self, record_names: set[str]) -> None:
        self.record_names = record_names

    def make(self, value: Any, hint: Any) -> Any:
        options = _options(hint)
        if options.takes_any:
            return value
        if isinstance(value, dict) and options.classes and (_branch_of(value) or not options.mapping):
            if cls := self._choose(value, options.classes):
                return self._make_object(value, cls)
            if not options.mapping:
                name = _branch_of(value) or "record"
                raise TypeError(
                    f"a {name} is no {_hints.describe(hint)}; give each record of a union a class of its name"
                )
        if isinstance(value, dict) and options.mapping:
            key_hint, item_hint = typing.get_args(options.mapping) or (Any, Any)
            items = (it for it in value.items() if it[0] is not BRANCH or item_hint in (Any, object))
            return {_convert(key, key_hint): self.make(item, item_hint) for key, item in items}
        if isinstance(value, list) and options.collection:
            origin, hints = (
                typing.get_origin(options.collection) or options.collection,
                typing.get_args(options.collection),
            )
            if origin is not tuple or not hints or hints[-1] is ...:
                hints = (hints[:1] or (Any,)) * len(value)
            return _convert([self.make(*it) for it in zip(value, hints, strict=True)], origin)
        return _convert(value, options.rest)

    def _choose(self, value: dict[str, Any], classes: Sequence[Any]) -> Any:
        """The class with the branch's name or tag, or else the only one that stands for no other record."""
        full_name = _branch_of(value)
        names = (full_name, full_name.rpartition(".")[2])
        configs = [(it, getattr(it, "__struct_config__", None)) for it in classes]
        tagged = [(it, config) for it, config in configs if config and config.tag is not None]
        for chosen in (
            [it for it, config in tagged if value.get(config.tag_field) == config.tag],
            [it for it, config in tagged if config.tag in names],
            [it for it in classes if it.__name__ in names],
            [it for it in classes if not full_name or it.__name__ not in self.record_names],
        ):
            if len(chosen) == 1:
                return chosen[0]
        return None

    def _make_object(self, value: dict[str, Any], cls: Any) -> Any:
        arguments = {}
        for name, encoded_name, hint in _fields(cls):
            try:
                if encoded_name in value:
                    arguments[name] = self.make(value[encoded_name], hint)
            except (TypeError, ValueError) as error:
                raise TypeError(f"field {name} of {cls.__name__}: {error}") from None
        return (typing.get_origin(cls) or cls)(**arguments)


@dataclasses.dataclass
class _Options:
    """The members of a union of types, by the values that they take."""

    takes_any: bool
    classes: list[Any]
    mapping: Any
    collection: Any
    rest: Any


@functools.cache
def _options(hint: Any) -> _Options:
    options, rest = _Options(False, [], None, None, None), []
    for member in _hints.members(hint):
        bare = typing.get_args(member)[0] if typing.get_origin(member) is typing.Annotated else member
        origin = typing.get_origin(bare) or bare
        if origin in (Any, object) or isinstance(origin, typing.TypeVar):
            options.takes_any = True
        elif not isinstance(origin, type) or issubclass(origin, str | bytes | bytearray):
            rest.append(member)
        elif _is_record_class(origin):
            options.classes.append(bare)
        elif issubclass(origin, Mapping):
            options.mapping = bare
        elif issubclass(origin, typing.Collection):
            options.collection = bare
        else:
            rest.append(member)
    # With none, msgspec says what the value is, and that it is not what the first member takes.
    options.rest = functools.reduce(operator.or_, rest) if rest else list if options.collection else dict
    return options


def _is_record_class(cls: type) -> bool:
    is_declared = dataclasses.is_dataclass(cls) or typing.is_typeddict(cls) or issubclass(cls, msgspec.Struct)
    return is_declared or hasattr(cls, "_fields") or hasattr(cls, "__attrs_attrs__")


@functools.cache
def _fields(cls: Any) -> list[tuple[str, str, Any]]:
    """Each field's name in the class and in the schema, and its type."""
    origin = typing.get_origin(cls) or cls
    if issubclass(origin, msgspec.Struct):
        return [(it.name, it.encode_name, it.type) for it in msgspec.structs.fields(cls)]
    hints = typing.get_type_hints(origin, include_extras=not typing.is_typeddict(origin))
    return [(name, name, hint) for name, hint in hints.items()]

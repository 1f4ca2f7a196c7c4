"""Which classes a record or a state may hold, and how the engine takes their objects apart and rebuilds them."""

import collections
import contextvars
import dataclasses
import enum
import functools
import inspect
import types
from collections.abc import Callable
from datetime import UTC, date, datetime, time, timedelta, timezone
from decimal import Decimal
from typing import Any, NamedTuple
from uuid import UUID, SafeUUID
from zoneinfo import ZoneInfo

import msgspec
from tarn import _native, _numpy

Function = Callable[..., Any]
Parts = tuple[Any, ...]
# The arguments of `Fields::new` in `fields.rs`.
Direct = tuple[type, tuple[str, ...], list[type] | None]

# In a key, a whole Decimal with more zeros than this keeps an exponent.
ZEROS_MAX = 64

# A cached value is stored under this, the job's version, ">" and its name. `mend.rs` knows it too.
_CACHED = "<cached in "
_own_cached = f"{_CACHED}0>"

# The ids of the cached values that `_can_store` is trying.
_trials = contextvars.ContextVar[tuple[int, ...]]("trials", default=())


class Layout(NamedTuple):
    """See `Class` in `classes.rs`. With `dump`, the fields only tell one kind of class from another."""

    fields: tuple[str, ...]
    build: Function | None
    dump: Function | None = None
    dump_key: Function | None = None
    direct: Direct | None = None
    is_constant: Function | None = None
    has_buffer: bool = False
    is_closed: bool = False


def note_version(version: int) -> None:
    """What another version of the job has cached is computed again, since its code may have been another."""
    global _own_cached
    _own_cached = f"{_CACHED}{version}>"


def _always(_: object) -> bool:
    return True


def _has_plain_zone(at: datetime) -> bool:
    zone = at.tzinfo
    return zone is UTC or zone is None or (type(zone) is timezone and zone.tzname(None).isascii())


def _datetime_key(at: datetime) -> Parts:
    zone = None if at.utcoffset() is None else UTC
    at = at.astimezone(zone) if zone else at
    return at.year, at.month, at.day, at.hour, at.minute, at.second, at.microsecond, zone, 0


def _time_key(at: time) -> Parts:
    zone = None
    if (offset := at.utcoffset()) is not None:
        midnight = datetime(2000, 1, 1, microsecond=at.microsecond)
        in_utc = datetime.combine(midnight, at, None) - offset
        # Python does not wrap times around midnight as it compares them, so what lies beyond the day stays an offset.
        nearest = min(max(in_utc, midnight), midnight + timedelta(days=1, seconds=-1))
        at, zone = nearest.time(), timezone(nearest - in_utc)
    return at.hour, at.minute, at.second, at.microsecond, zone, 0


def _decimal_key(number: Decimal) -> Parts:
    """Not by `normalize`, which rounds to the context's precision."""
    sign, digits, exponent = number.as_tuple()
    if not isinstance(exponent, int):
        return ("NaN" if number.is_nan() else str(number),)
    text = "".join(map(str, digits)).rstrip("0")
    exponent += len(digits) - len(text)
    ending = "0" * exponent if 0 <= exponent <= ZEROS_MAX else f"E{exponent}"
    return (f"{'-' * sign}{text}{ending}" if text else "0",)


def _dump_zone_info(zone: ZoneInfo) -> Parts:
    if zone.key is None:
        raise TypeError("a ZoneInfo without a key cannot be in a record or in state; make it from a zone's name")
    return (zone.key,)


_CLOCK_FIELDS = ("hour", "minute", "second", "microsecond", "tzinfo", "fold")
_STANDARD: dict[type, Layout] = {
    date: Layout(("year", "month", "day"), date, is_constant=_always),
    time: Layout(_CLOCK_FIELDS, lambda *parts: time(*parts[:-1], fold=parts[-1]), dump_key=_time_key),
    datetime: Layout(
        ("year", "month", "day", *_CLOCK_FIELDS),
        lambda *parts: datetime(*parts[:-1], fold=parts[-1]),
        dump_key=_datetime_key,
        is_constant=_has_plain_zone,
    ),
    timedelta: Layout(("days", "seconds", "microseconds"), timedelta, is_constant=_always),
    timezone: Layout((), timezone, lambda zone: zone.__getinitargs__(), lambda zone: (zone.utcoffset(None),)),
    ZoneInfo: Layout((), ZoneInfo, _dump_zone_info, is_closed=True),
    UUID: Layout(("bytes",), lambda raw: UUID(bytes=raw), is_constant=lambda it: it.is_safe is SafeUUID.unknown),
    # In a list or a record, a NaN equals the very same object and no other.
    Decimal: Layout((), Decimal, lambda number: (str(number),), _decimal_key, is_constant=Decimal.is_finite),
    bytearray: Layout((), bytearray, lambda raw: (bytes(raw),), has_buffer=True),
    collections.deque: Layout((), collections.deque, lambda it: (list(it), it.maxlen), lambda it: (list(it),)),
    collections.Counter: Layout(
        (),
        collections.Counter,
        lambda counts: (dict(counts),),
        lambda counts: ({item: count for item, count in counts.items() if count != 0},),
    ),
    collections.OrderedDict: Layout((), collections.OrderedDict, lambda entries: (list(entries.items()),)),
}


def of(cls: Any) -> Layout | None:
    if cls in _STANDARD:
        return _STANDARD[cls]
    bases = {f"{base.__module__}.{base.__name__}" for base in cls.__mro__}
    # First, since an enum may also be a dataclass or a named tuple.
    if enum.Flag in cls.__mro__:
        return Layout(("<flags>",), functools.partial(_build_flags, cls), _dump_flags, is_closed=True)
    if enum.Enum in cls.__mro__:
        return Layout(
            ("<member>",), functools.partial(_build_member, cls), _dump_member, is_constant=_is_named, is_closed=True
        )
    if msgspec.Struct in cls.__mro__:
        names = cls.__struct_fields__
        is_plain = cls.__match_args__ == names and not hasattr(cls, "__post_init__")
        return _of_fields(cls, names, cls if is_plain else functools.partial(_build_struct, cls))
    if any("__dataclass_fields__" in vars(base) for base in cls.__mro__):
        # A built-in base, such as `Exception` or `list`, holds more than the fields.
        if any(isinstance(vars(base).get("__new__"), types.BuiltinFunctionType) for base in cls.__mro__[:-1]):
            return None
        names = tuple(field.name for field in dataclasses.fields(cls))
        return _of_fields(cls, names, functools.partial(_build_dataclass, cls, names))
    if "builtins.tuple" in bases and hasattr(cls, "_fields"):
        return _of_fields(cls, cls._fields, lambda *parts: tuple.__new__(cls, parts))
    if "google.protobuf.message.Message" in bases and "DESCRIPTOR" in vars(cls):
        return Layout(
            ("<message>",),
            lambda raw: cls.FromString(raw),
            lambda it: (it.SerializeToString(deterministic=True),),
            is_closed=True,
        )
    if "numpy.generic" in bases:
        return _of_scalar(cls, bases)
    if bases == {"numpy.ndarray", "builtins.object"}:
        return Layout((), _build_array, _dump_array, has_buffer=True)
    return None


def _of_scalar(cls: type, bases: set[str]) -> Layout:
    """A number or a boolean keeps its class, by which it computes. In a key it is Python's, which it equals."""
    is_real = bases & {"numpy.integer", "numpy.floating", "numpy.bool", "numpy.bool_"} and cls.__module__ == "numpy"
    if not is_real or cls.__name__ in ("timedelta64", "longdouble"):
        return Layout((), None, _numpy.to_python, _item)
    return Layout(("<scalar>",), cls, lambda number: (number.item(),), _item)


def _item(scalar: Any) -> Any:
    return scalar.item()


def is_changeable(cls: Any) -> bool:
    """Whether its objects can be changed in place, so that it matters which of them are one."""
    options = getattr(cls, "__struct_config__", None) or getattr(cls, "__dataclass_params__", None)
    constants = (tuple, enum.Enum, date, time, timedelta, timezone, ZoneInfo, UUID, Decimal)
    is_scalar = cls.__module__ == "numpy" and cls.__name__ != "ndarray"
    return not (issubclass(cls, constants) or is_scalar or getattr(options, "frozen", False))


def _of_fields(cls: type, names: tuple[str, ...], build: Function) -> Layout:
    """If an object has attributes that are no fields, a dictionary of them follows the fields. Equality ignores them."""
    members = {name: member for base in reversed(cls.__mro__) for name, member in vars(base).items()}
    caches = {name for name, member in members.items() if isinstance(member, functools.cached_property)}
    left_out = {*names, "__orig_class__"}
    # Names with two underscores in front are a library's own, such as a struct's cached hash.
    slots = [name for name, it in members.items() if type(it) is types.MemberDescriptorType and name[:2] != "__"]
    slots = [name for name in slots if name not in left_out]
    if not slots and not cls.__dictoffset__:
        return Layout(names, build, direct=_direct_in_slots(cls, names))

    def dump_fields(value: object) -> Parts:
        return tuple([getattr(value, name) for name in names])

    def dump(value: object) -> Parts:
        others = getattr(value, "__dict__", {}).keys() - left_out
        if slots:
            others.update(name for name in slots if hasattr(value, name))
        if caches:
            others -= {name for name in caches & others if not _can_store(vars(value)[name])}
        if not others:
            return dump_fields(value)
        labels = {_own_cached + name if name in caches else name: name for name in sorted(others)}
        return *dump_fields(value), {label: getattr(value, name) for label, name in labels.items()}

    def build_all(*parts: Any) -> object:
        if len(parts) == len(names):
            return build(*parts)
        built: object = build(*parts[:-1])
        for label, part in parts[-1].items():
            name = label.removeprefix(_own_cached)
            if name in slots:
                members[name].__set__(built, part)
            elif not name.startswith(_CACHED):
                vars(built)[name] = part
        return built

    return Layout(names, build_all, dump, dump_fields, None if slots else _direct_in_dict(cls, names))


def _can_store(cached: object) -> bool:
    """The value of a cached property may be anything, and may lead back to its owner. That fails the outermost trial."""
    outer = _trials.get()
    if id(cached) in outer:
        raise RecursionError
    token = _trials.set((*outer, id(cached)))
    try:
        _native.encoded(cached)
    except TypeError:
        return False
    except RecursionError:
        if outer:
            raise
        return False
    finally:
        _trials.reset(token)
    return True


def _direct_in_slots(cls: type, names: tuple[str, ...]) -> Direct | None:
    """For a struct, if reading its slots gives just what `getattr` would."""
    members = [inspect.getattr_static(cls, name, None) for name in names]
    slots = [it for it in members if isinstance(it, types.MemberDescriptorType)]
    is_plain = msgspec.Struct in cls.__mro__ and tuple(it.__name__ for it in slots) == names
    return (cls, names, [it.__objclass__ for it in slots]) if is_plain and not _intercepts(cls) else None


def _direct_in_dict(cls: type, names: tuple[str, ...]) -> Direct | None:
    """The same for a dataclass and its `__dict__`."""
    has_descriptors = any(inspect.isdatadescriptor(inspect.getattr_static(cls, name, None)) for name in names)
    is_plain = dataclasses.is_dataclass(cls) and not _overrides(cls, "__new__") and not has_descriptors
    return (cls, names, None) if is_plain and msgspec.Struct not in cls.__mro__ and not _intercepts(cls) else None


def _intercepts(cls: type) -> bool:
    return _overrides(cls, "__getattribute__")


def _overrides(cls: type, method: str) -> bool:
    return any(method in vars(base) for base in cls.__mro__ if base is not object)


def _build_dataclass(cls: type, names: tuple[str, ...], *parts: object) -> object:
    """Leaves out `__init__` and `__post_init__`, which have done their work on the original."""
    built: object = object.__new__(cls)
    for name, part in zip(names, parts, strict=True):
        object.__setattr__(built, name, part)
    return built


def _build_struct(cls: Any, *parts: object) -> object:
    """Leaves out `__post_init__` likewise."""
    built = _native.blank_struct(cls)
    for name, part in zip(cls.__struct_fields__, parts, strict=True):
        msgspec.structs.force_setattr(built, name, part)
    return built


def _is_named(member: enum.Enum) -> bool:
    return type(member).__members__.get(member._name_) is member


def _dump_member(member: enum.Enum) -> Parts:
    """By name, since `auto` renumbers the members when one is added. One that `_missing_` made has only its value."""
    return (member._name_,) if _is_named(member) else (None, member._value_)


def _build_member(cls: type[enum.Enum], name: str | None, value: object = None) -> Any:
    if name is None:
        return cls(value)
    if name not in cls.__members__:
        raise TypeError(f"{cls.__qualname__}.{name} is stored, but the enum has no such member now; put it back")
    return cls[name]


def _dump_flags(flags: enum.Flag) -> Parts:
    """The bits that have no name, and the names of the others."""
    members = [it for it in type(flags) if it._value_ & flags._value_]
    return flags._value_ - sum(it._value_ for it in members), *sorted(str(it._name_) for it in members)


def _build_flags(cls: type[enum.Flag], bits: int, *names: str) -> enum.Flag:
    return cls(bits + sum(_build_member(cls, name)._value_ for name in names))


def _dump_array(array: Any) -> tuple[str, tuple[int, ...], bytes]:
    if array.dtype.kind not in "biufcmM":
        raise TypeError(f"an array of {array.dtype} cannot be in a record or in state; use numbers, or a list")
    return array.dtype.str, array.shape, array.tobytes()


def _build_array(dtype: str, shape: tuple[int, ...], raw: bytes) -> Any:
    import numpy

    return numpy.frombuffer(raw, dtype).reshape(shape).copy()

"""Takes apart the objects that an Avro sink is given. The engine fits them to the schema, as it does for a Rust job."""

import dataclasses
import enum
from collections import deque
from datetime import date, datetime, time, timedelta
from decimal import Decimal
from typing import Any
from uuid import UUID

import msgspec
from tarn import _json, _numpy
from tarn._time import EPOCH

MICROSECOND = timedelta(microseconds=1)
DAY_NS = 86_400 * 10**9
# What makes each of these of an object of its subclass.
BASES: dict[type, Any] = {dict: dict, str: str.__str__, int: int, float: float, bytes: bytes, bytearray: bytes}


def parts(value: Any) -> tuple[str, Any]:
    """The kind and the content of a value that is not of a built-in class. `crates/tarn-python/src/avro.rs` reads them."""
    name = type(value).__name__
    if isinstance(value, msgspec.Struct):
        config, names = value.__struct_config__, value.__struct_encode_fields__
        fields = zip(names, msgspec.structs.astuple(value), strict=True)
        tag = None if config.tag is None else (config.tag_field, config.tag)
        return "object", (name, {key: item for key, item in fields if item is not msgspec.UNSET}, tag)
    if isinstance(value, enum.Enum):
        return "named", (name, value.value)
    if isinstance(value, datetime):
        offset = value.utcoffset()
        # That of pandas has nanoseconds.
        reading_ns = _days(value) * DAY_NS + _clock_ns(value) + getattr(value, "nanosecond", 0)
        return "timestamp", (reading_ns - (offset or timedelta()) // MICROSECOND * 1000, offset is None)
    if isinstance(value, date):
        return "date", _days(value)
    if isinstance(value, time) and value.tzinfo is None:
        return "time", _clock_ns(value)
    if type(value) is timedelta:
        return "duration", (value // MICROSECOND, msgspec.to_builtins(value))
    if isinstance(value, Decimal) and not value.is_nan():
        return ("decimal", str(value)) if value.is_finite() else ("plain", float(value))
    if isinstance(value, UUID):
        return "uuid", value.bytes
    if dataclasses.is_dataclass(value):
        return "object", (name, {it.name: getattr(value, it.name) for it in dataclasses.fields(value)}, None)
    if hasattr(value, "_asdict"):
        return "named tuple", (name, value._asdict(), None)
    if _numpy.is_numpy(value):
        return "plain", _numpy.to_python(value)
    if _json.is_message(value):
        plain = _json.fields_of(value)
        is_object = isinstance(plain, dict) and value.DESCRIPTOR.full_name not in _json.WELL_KNOWN_MESSAGES
        return ("object", (name, plain, None)) if is_object else ("named", (name, plain))
    if isinstance(value, list | tuple | deque):
        return "plain", list(value)
    for cls, to_plain in BASES.items():
        if isinstance(value, cls):
            return "named", (name, to_plain(value))
    return "other", f"{value!r:.100}"


def _days(day: date) -> int:
    return day.toordinal() - EPOCH.toordinal()


def _clock_ns(at: datetime | time) -> int:
    return (((at.hour * 60 + at.minute) * 60 + at.second) * 10**6 + at.microsecond) * 1000

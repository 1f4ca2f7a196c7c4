"""Values as JSON: for a stream, for a table, and for people to read."""

import math
import re
from collections.abc import Callable, Iterable
from datetime import UTC, datetime, time
from typing import Any

import msgspec
from tarn import _json_zones, _numpy

# These have a JSON form of their own.
WELL_KNOWN_MESSAGES = {
    f"google.protobuf.{name}" for name in ("Any", "Duration", "FieldMask", "ListValue", "Struct", "Timestamp", "Value")
}
# What may be within a time. Its first character is plain, which lets the search skip ahead.
CLOCK = re.compile(rb":\d\d:")


def to_builtin(value: Any) -> Any:
    if _numpy.is_numpy(value):
        return _numpy.to_python(value)
    if type(value).__name__ == "deque":
        return list(value)
    if is_message(value):
        from google.protobuf.json_format import MessageToDict

        # The order of a map's entries differs from one process to the next.
        return msgspec.to_builtins(MessageToDict(value, preserving_proto_field_name=True), order="deterministic")
    raise TypeError(f"a {type(value).__qualname__} cannot be written as JSON")


_encode = msgspec.json.Encoder(enc_hook=to_builtin).encode


def encode(value: object) -> bytes:
    """Refuses what msgspec would change: it writes NaN and the infinities as null, and keeps only a zone's minutes."""
    json = _encode(value)
    if b"null" in json or CLOCK.search(json):
        _refuse_changes([msgspec.to_builtins(value, builtin_types=(datetime, time), enc_hook=to_builtin)])
    return json


def shown(value: object) -> str:
    """For dead letters and keys, which must not refuse a number or a time."""
    return _shown(value, _spell)


def shown_state(value: object) -> str:
    """The same with the names of zones, so that `tarn state set` gives back what `tarn state` has shown."""
    return _shown(value, lambda it: (isinstance(it, datetime | time) and _json_zones.spell(it)) or _spell(it))


def _shown(value: object, spell: Callable[[Any], Any]) -> str:
    def to_plain(value: Any) -> Any:
        try:
            return to_builtin(value)
        except ValueError:
            return str(value)

    plain = msgspec.to_builtins(value, builtin_types=(datetime, time), enc_hook=to_plain)
    return _encode(_map_leaves(plain, spell)).decode()


def planned(value: object) -> str:
    """For a job's plan. That is compared with what earlier releases stored, so this text must never change."""

    def to_plain(value: Any) -> Any:
        return value.tolist() if _numpy.is_numpy(value) else to_builtin(value)

    return _encode(_map_leaves(msgspec.to_builtins(value, enc_hook=to_plain), _spell_unless_finite)).decode()


def row(record: object) -> str:
    """In the words that PostgreSQL reads."""

    def to_plain(value: Any) -> Any:
        return fields_of(value) if is_message(value) else to_builtin(value)

    def to_column(value: Any) -> Any:
        if isinstance(value, bytes | bytearray):
            return f"\\x{value.hex()}"
        # Unlike RFC 3339 it takes an offset with seconds, as zones had before standard time.
        if _has_odd_offset(value):
            return value.isoformat()
        return _spell_unless_finite(value)

    plain = msgspec.to_builtins(record, builtin_types=(bytes, bytearray, datetime, time), enc_hook=to_plain)
    return _encode(_map_leaves(plain, to_column)).decode()


def is_message(value: Any) -> bool:
    return hasattr(value, "SerializeToString")


def fields_of(message: Any) -> Any:
    """A Protobuf message's fields as they are. Its JSON would leave out zeros, and make text of bytes and large numbers."""
    descriptor = message.DESCRIPTOR
    if descriptor.full_name in WELL_KNOWN_MESSAGES:
        return to_builtin(message)
    if descriptor.file.name == "google/protobuf/wrappers.proto":
        return message.value
    present = (it for it in descriptor.fields if not it.has_presence or message.HasField(it.name))
    return {field.name: _field_value(field, getattr(message, field.name)) for field in present}


def _field_value(field: Any, value: Any) -> Any:
    if field.message_type and field.message_type.GetOptions().map_entry:
        return {key: _field_value(field.message_type.fields_by_name["value"], value[key]) for key in sorted(value)}
    if not (is_message(value) or isinstance(value, str | bytes | int | float)):
        return [_field_value(field, item) for item in value]
    if field.enum_type and value in field.enum_type.values_by_number:
        return field.enum_type.values_by_number[value].name
    return value


def _map_leaves(plain: Any, change: Callable[[Any], Any]) -> Any:
    if isinstance(plain, dict):
        keys = (change(key) if isinstance(key, datetime | time) else key for key in plain)
        return {key: _map_leaves(item, change) for key, item in zip(keys, plain.values(), strict=True)}
    return [_map_leaves(item, change) for item in plain] if isinstance(plain, list | tuple) else change(plain)


def _has_odd_offset(value: Any) -> bool:
    """Refuses a time whose zone gives it no offset at all."""
    if not isinstance(value, datetime | time) or value.tzinfo is None:
        return False
    if (offset := value.utcoffset()) is None:
        raise ValueError(
            f"the time {value} has no offset in the zone {value.tzinfo}; give it a date, or a fixed offset"
        )
    return bool(offset.seconds % 60 or offset.microseconds)


def _refuse_changes(values: Iterable[Any]) -> None:
    for value in values:
        if (cls := type(value)) is str or cls is int:
            continue
        if cls is dict:
            # A key is written as text, which holds any float.
            _refuse_changes(key for key in value if type(key) is not float)
            _refuse_changes(value.values())
        elif cls is list or cls is tuple:
            _refuse_changes(value)
        elif cls is float and not math.isfinite(value):
            raise ValueError(f"JSON has no number {value}; write None or text in its place")
        elif (cls is datetime or cls is time) and value.tzinfo is not UTC and _has_odd_offset(value):
            raise ValueError(f"JSON has no way to write the offset of {value}; convert it to UTC")


def _spell(value: Any) -> Any:
    """In full, where JSON's own form would change it."""
    if isinstance(value, time) and value.tzinfo and value.utcoffset() is None:
        return f"{value}[{value.tzinfo}]"
    return value.isoformat() if _has_odd_offset(value) else _spell_unless_finite(value)


def _spell_unless_finite(value: Any) -> Any:
    if not isinstance(value, float) or math.isfinite(value):
        return value
    return "NaN" if math.isnan(value) else "Infinity" if value > 0 else "-Infinity"

"""Decodes a Protobuf message, and refuses one whose field has another type than the job's, as Rust does.

Protobuf's own library takes such a field for one that it does not know, and gives the job's field its default.
"""

from collections.abc import Mapping
from typing import Any

from google.protobuf.message import DecodeError, Message
from google.protobuf.unknown_fields import UnknownFieldSet

VARINT = 0


def decode(cls: Any, payload: bytes) -> Any:
    message = cls.FromString(payload)
    size = len(message.SerializePartialToString())
    message.DiscardUnknownFields()
    if len(message.SerializePartialToString()) != size:
        message = cls.FromString(payload)
        _check(message)
    return message


def _check(message: Any) -> None:
    unknown_fields: Any = UnknownFieldSet(message)
    for unknown in unknown_fields:
        own = message.DESCRIPTOR.fields_by_number.get(unknown.field_number)
        # A newer value of a closed enum is kept there too.
        if own and not (own.enum_type and unknown.wire_type == VARINT):
            raise DecodeError(f"its field {own.number} has another type than {own.full_name}")
    for field, value in message.ListFields():
        if field.message_type:
            for part in (
                [value] if isinstance(value, Message) else value.values() if isinstance(value, Mapping) else value
            ):
                if isinstance(part, Message):
                    _check(part)

"""Decodes a Protobuf message, and refuses one whose field has another type than the job's, as Rust does.

Protobuf's own library takes such a field for one that it does not know, and gives the job's field its default. It also
cuts a number to 32 bits, if its writer has widened the field.
"""

import re
from collections.abc import Iterator, Mapping
from typing import Any

from google.protobuf.descriptor import FieldDescriptor
from google.protobuf.empty_pb2 import Empty
from google.protobuf.message import DecodeError, Message
from google.protobuf.unknown_fields import UnknownFieldSet

VARINT, SIZED = 0, 2
# A number of over 28 bits begins so.
LONG_NUMBER = re.compile(rb"[\x80-\xff]{4}")
NUMBER = re.compile(rb"[\x80-\xff]*[\x00-\x7f]")
# For each type of 32 bits, the numbers on the wire that it holds. A negative `int32` is written in 64.
HELD = {
    FieldDescriptor.TYPE_INT32: (range(2**31), range(2**64 - 2**31, 2**64)),
    FieldDescriptor.TYPE_UINT32: (range(2**32),),
    FieldDescriptor.TYPE_SINT32: (range(2**32),),
}


def decode(cls: Any, payload: bytes) -> Any:
    message = cls.FromString(payload)
    written = message.SerializePartialToString()
    if written != payload and LONG_NUMBER.search(payload):
        _check_widths(message.DESCRIPTOR, payload)
    message.DiscardUnknownFields()
    if len(message.SerializePartialToString()) != len(written):
        message = cls.FromString(payload)
        _check(message)
    return message


def _check_widths(descriptor: Any, payload: bytes) -> None:
    fields: Any = UnknownFieldSet(Empty.FromString(payload))
    for field in fields:
        if not (own := descriptor.fields_by_number.get(field.field_number)):
            continue
        if own.message_type and field.wire_type == SIZED:
            _check_widths(own.message_type, field.data)
        elif own.type in HELD and not all(any(it in held for held in HELD[own.type]) for it in _numbers_in(field)):
            raise DecodeError(f"its field {own.number} has a number beyond the 32 bits of {own.full_name}")


def _numbers_in(field: Any) -> Iterator[int]:
    if field.wire_type == VARINT:
        yield field.data
    elif field.wire_type == SIZED:
        yield from (sum((it & 0x7F) << 7 * at for at, it in enumerate(raw)) for raw in NUMBER.findall(field.data))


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

"""Decodes JSON without rounding its times up.

Python's times have microseconds, and msgspec rounds to the nearest. So `23:59:59.9999999`, as .NET writes the end of a
day, would be in the next. The extra digits are cut off first, wherever the type has a time and nowhere else.
"""

import functools
import re
from collections.abc import Callable
from typing import Any

import msgspec
from msgspec import Raw
from msgspec import inspect as types
from tarn import _surrogates

# What may be a time that would be rounded up.
ROUNDS_UP = re.compile(rb"\.\d{6}[5-9]")
EXTRA_DIGITS = re.compile(rb"(\.\d{6})\d+")

TIMES = types.DateTimeType, types.TimeType

Cut = Callable[[bytes], bytes]

_split_object = msgspec.json.Decoder(dict[str, Raw]).decode
_split_array = msgspec.json.Decoder(list[Raw]).decode
_join = msgspec.json.Encoder().encode


def decoder(record_type: Any) -> Callable[[bytes], Any]:
    decode_whole = _cutting_times(msgspec.json.Decoder(record_type).decode, types.type_info(record_type))

    def decode(payload: bytes) -> Any:
        try:
            return decode_whole(payload)
        except msgspec.DecodeError as error:
            return _surrogates.decode_again(decode_whole, payload, error)

    return decode


def _cutting_times(decode: Callable[[bytes], Any], root: Any) -> Callable[[bytes], Any]:
    if not _has(TIMES, root, set()):
        return decode
    cut, search = Cutters(_cut_time, TIMES).of(root), ROUNDS_UP.search

    def decode_times(payload: bytes) -> Any:
        if search(payload):
            try:
                payload = cut(payload.strip())
            except msgspec.DecodeError:
                # The decoder says what is wrong, and where in the whole document.
                return decode(payload)
        return decode(payload)

    return decode_times


def _parts(node: Any) -> list[Any]:
    single = (getattr(node, it, None) for it in ("type", "item_type", "key_type", "value_type"))
    several = (*getattr(node, "types", ()), *getattr(node, "item_types", ()))
    return [*filter(None, single), *several, *(it.type for it in getattr(node, "fields", ()))]


def _has(kinds: tuple[type, ...], node: Any, seen: set[int]) -> bool:
    if id(node) in seen:
        return False
    seen.add(id(node))
    return isinstance(node, kinds) or any(_has(kinds, it, seen) for it in _parts(node))


def _cut_time(_: object, json: bytes) -> bytes:
    return EXTRA_DIGITS.sub(rb"\1", json) if json.startswith(b'"') else json


def _unchanged(json: bytes) -> bytes:
    return json


class Cutters:
    """Makes for each type the function that has `cut` change the parts of its JSON that are of these `kinds`.

    JSON of another shape is left as it is.
    """

    def __init__(self, cut: Callable[[Any, bytes], bytes], kinds: tuple[type, ...]) -> None:
        self.cut, self.kinds = cut, kinds
        self.made: dict[int, Cut] = {}

    def of(self, node: Any) -> Cut:
        if id(node) not in self.made:
            # For a type that contains itself.
            self.made[id(node)] = lambda json: self.made[id(node)](json)
            self.made[id(node)] = self._make(node) if _has(self.kinds, node, set()) else _unchanged
        return self.made[id(node)]

    def _make(self, node: Any) -> Cut:
        if isinstance(node, self.kinds):
            return functools.partial(self.cut, node)
        if isinstance(node, types.Metadata):
            return self.of(node.type)
        if isinstance(node, types.UnionType):
            # msgspec allows only unions whose members have JSON of different shapes or tags.
            return _in_turn([self.of(it) for it in node.types])
        if isinstance(node, types.CollectionType):
            return _in_array([], self.of(node.item_type), None)
        if isinstance(node, types.TupleType):
            return _in_array([self.of(it) for it in node.item_types], _unchanged, None)
        if hasattr(node, "value_type"):
            return _in_dictionary(self.of(node.key_type), self.of(node.value_type))
        cuts, tag = {it.encode_name: self.of(it.type) for it in node.fields}, getattr(node, "tag", None)
        if isinstance(node, types.NamedTupleType) or getattr(node, "array_like", False):
            return _in_array([_unchanged] * (tag is not None) + list(cuts.values()), _unchanged, tag)
        timed = {name: cut for name, cut in cuts.items() if cut is not _unchanged}
        return _in_object(timed, getattr(node, "tag_field", None), tag)


def _in_turn(cuts: list[Cut]) -> Cut:
    def cut_all(json: bytes) -> bytes:
        for cut in cuts:
            json = cut(json)
        return json

    return cut_all


def _in_array(first: list[Cut], rest: Cut, tag: object) -> Cut:
    def cut_items(json: bytes) -> bytes:
        items = _split_array(json) if json.startswith(b"[") else []
        if not items or (tag is not None and msgspec.json.decode(items[0]) != tag):
            return json
        cuts = first + [rest] * len(items)
        return _join([Raw(cut(bytes(item))) for cut, item in zip(cuts, items, strict=False)])

    return cut_items


def _in_dictionary(cut_key: Cut, cut_value: Cut) -> Cut:
    def cut_entries(json: bytes) -> bytes:
        if not json.startswith(b"{"):
            return json
        entries = (cut_key(_join(key)) + b":" + cut_value(bytes(value)) for key, value in _split_object(json).items())
        return b"{" + b",".join(entries) + b"}"

    return cut_entries


def _in_object(cuts: dict[str, Cut], tag_field: str | None, tag: object) -> Cut:
    def cut_fields(json: bytes) -> bytes:
        fields = _split_object(json) if json.startswith(b"{") else {}
        if not fields or (tag_field in fields and msgspec.json.decode(fields[tag_field]) != tag):
            return json
        for name, cut in cuts.items():
            if name in fields:
                fields[name] = Raw(cut(bytes(fields[name])))
        return _join(fields)

    return cut_fields

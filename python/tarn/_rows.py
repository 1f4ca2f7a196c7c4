"""What a source's type wants of the rows that `tarn backfill` reads. See `Wanted` in the crate `tarn`."""

import json
from typing import Any

import msgspec
from msgspec import inspect as types
from tarn._json import WELL_KNOWN_MESSAGES

Wanted = str | dict[str, Any]

SCALARS: dict[type, Wanted] = {
    types.BoolType: "boolean",
    types.IntType: "integer",
    types.FloatType: "float",
    types.DecimalType: "decimal",
    types.StrType: "text",
    types.UUIDType: {"symbol": []},
    types.TimeType: {"symbol": []},
    types.TimeDeltaType: {"symbol": []},
    types.BytesType: "bytes",
    types.ByteArrayType: "bytes",
    types.DateType: "date",
    types.DateTimeType: "time",
}
CLASSES = types.StructType, types.DataclassType, types.TypedDictType, types.NamedTupleType
# An event time is in microseconds, or else has a zone.
EVENT_TIMES = {"integer": "micros", "time": "instant"}
# By a Protobuf field's `cpp_type`.
PROTOBUF_SCALARS = dict.fromkeys((1, 2, 3, 4), "integer") | {5: "float", 6: "float", 7: "boolean", 9: "bytes"}


def wanted(record_type: Any, time: object = None) -> str:
    """`time` is the source's argument of that name. The result is JSON."""
    return json.dumps(_of_type(types.type_info(record_type), (), time))


def has_defaults(record_type: Any) -> bool:
    """Whether any class within it takes a message that lacks one of its fields."""
    nodes: list[Any] = [types.type_info(record_type)]
    for node in nodes:
        if isinstance(node, types.Field) and not node.required:
            return True
        values = (it if type(it) is tuple else [it] for it in msgspec.structs.astuple(node))
        parts = (it for value in values for it in value if isinstance(it, types.Type | types.Field))
        nodes += [it for it in parts if not any(it is seen for seen in nodes)]
    return False


def wanted_by_message(descriptor: Any) -> str:
    return json.dumps(_of_message(descriptor, ()))


def _of_type(node: Any, within: tuple[type, ...], time: object = None) -> Wanted:
    """`within` are the classes that it is a part of."""
    match node:
        case types.Metadata():
            return _of_type(node.type, within, time)
        case types.UnionType():
            some = _of_union([it for it in node.types if not isinstance(it, types.NoneType)], within, time)
            return {"optional": some} if node.includes_none else some
        case types.EnumType() | types.LiteralType():
            values = node.values if isinstance(node, types.LiteralType) else [it.value for it in node.cls]
            kinds = {type(value) for value in values}
            if kinds == {str}:
                return "text" if "" in values else {"symbol": list(values)}
            return "integer" if kinds == {int} else "any"
        case types.CollectionType():
            return {"list": _of_type(node.item_type, within)}
        case types.TupleType():
            return {"tuple": [_of_type(it, within) for it in node.item_types]}
        case types.DictType():
            return {"map": _of_type(node.value_type, within)}
        case _ if isinstance(node, CLASSES) and node.cls not in within:
            return _of_class(node, (*within, node.cls), time)
    return SCALARS.get(type(node), "any")


def _of_union(members: list[Any], within: tuple[type, ...], time: object) -> Wanted:
    if len(members) == 1:
        return _of_type(members[0], within, time)
    if all(isinstance(it, types.StructType) and not it.array_like for it in members):
        return {"tagged": [members[0].tag_field, [(str(it.tag), _of_type(it, within, time)) for it in members]]}
    return "number" if {type(it) for it in members} == {types.IntType, types.FloatType} else "any"


def _of_class(node: Any, within: tuple[type, ...], time: object) -> Wanted:
    def of_field(field: types.Field) -> tuple[str, Wanted]:
        its = _of_type(field.type, within)
        return field.encode_name, EVENT_TIMES.get(its, its) if field.name == time and isinstance(its, str) else its

    fields = [of_field(field) for field in node.fields]
    if getattr(node, "tag_field", None):
        fields.insert(0, (node.tag_field, "text" if isinstance(node.tag, str) else "integer"))
    is_list = isinstance(node, types.NamedTupleType) or getattr(node, "array_like", False)
    if not is_list:
        return {"fields": fields}
    defaults = {field.encode_name: _default_of(field) for field in node.fields}
    return {"listed_fields": [(name, its, defaults.get(name)) for name, its in fields]}


def _default_of(field: types.Field) -> str | None:
    """As JSON, unless it has none. A factory of the user's may give each record another."""
    is_empty = field.default_factory in (list, dict, set, bytearray)
    try:
        default = msgspec.to_builtins(field.default_factory() if is_empty else field.default, str_keys=True)
        # msgspec would write an infinity as null.
        return json.dumps(default, allow_nan=False)
    except (TypeError, ValueError):
        return None


def _of_message(descriptor: Any, within: tuple[object, ...]) -> Wanted:
    if descriptor.file.name == "google/protobuf/wrappers.proto":
        return _of_field(descriptor.fields[0], within)
    if descriptor.full_name in WELL_KNOWN_MESSAGES or descriptor in within:
        return "instant" if descriptor.name == "Timestamp" else "any"
    return {"fields": [(it.name, {"optional": _of_field(it, (*within, descriptor))}) for it in descriptor.fields]}


def _of_field(field: Any, within: tuple[object, ...]) -> Wanted:
    if field.message_type and field.message_type.GetOptions().map_entry:
        return {"map": _of_field(field.message_type.fields_by_name["value"], within)}
    if field.message_type:
        one = _of_message(field.message_type, within)
    else:
        one = "text" if field.type == field.TYPE_STRING else PROTOBUF_SCALARS.get(field.cpp_type, "any")
    # Only later releases of Protobuf have the first, and only earlier ones the second.
    is_repeated = field.is_repeated if hasattr(field, "is_repeated") else field.label == field.LABEL_REPEATED
    return {"list": one} if is_repeated else one

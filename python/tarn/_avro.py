"""Fits a record to an Avro schema, or refuses it.

fastavro would bend a value until it fits, drop the fields that the schema lacks, and guess the branch of a union. It is
given only what it can write as it is. Only a schema's own precision may round: a `float`, and times in milliseconds.
"""

import contextlib
import dataclasses
import enum
import math
import struct
from collections import deque
from collections.abc import Mapping
from datetime import date, datetime, time, timedelta
from decimal import Decimal
from typing import Any
from uuid import UUID

import msgspec
from tarn import _json
from tarn._avro_values import BRANCH

INTEGER_BITS = {"int": 32, "long": 64}
# A number goes in the first of these branches that can hold it.
BRANCHES_FOR_INTEGERS = ("int", "long", "double", "float")
BRANCHES_FOR_OTHERS = ("bytes", "fixed", "double", "float", "long", "int")


class Unfit(ValueError):
    pass


def fit(value: Any, schema: Any, named: Mapping[str, Any], path: str = "the record") -> Any:
    """`named` has the schemas that are referred to by name."""
    schema = _resolve(schema, named)
    kind = schema["type"]
    if kind == "union":
        return _fit_union(value, [_resolve(it, named) for it in schema["branches"]], named, path)
    if isinstance(value, enum.Enum):
        value = value.value
    elif type(value).__module__ == "numpy":
        value = value.tolist()
    elif _json.is_message(value):
        value = _json.fields_of(value)
    if kind in ("record", "error") and (fields := _fields_of(value, schema)) is not None:
        return _fit_record(fields, schema, named, path)
    if kind == "array" and isinstance(value, list | tuple | deque):
        return [fit(item, schema["items"], named, f"an item of {path}") for item in value]
    if kind == "map" and (fields := _fields_of(value, schema)) is not None and all(type(it) is str for it in fields):
        return {key: fit(item, schema["values"], named, f"a value of {path}") for key, item in fields.items()}
    with contextlib.suppress(ArithmeticError, Unfit):
        return _fit_scalar(value, schema)
    raise Unfit(f"{path} is {value!r:.100}, which is no Avro {schema.get('logicalType', kind)}; convert it first")


def _resolve(schema: Any, named: Mapping[str, Any]) -> Any:
    if isinstance(schema, list):
        return {"type": "union", "branches": schema}
    return named.get(schema, {"type": schema}) if isinstance(schema, str) else schema


def _short(name: str) -> str:
    return name.rpartition(".")[2]


def _fields_of(value: Any, schema: Any) -> dict[Any, Any] | None:
    if isinstance(value, msgspec.Struct):
        config, names = value.__struct_config__, value.__struct_encode_fields__
        fields = dict(zip(names, msgspec.structs.astuple(value), strict=True))
        if any(it["name"] == config.tag_field for it in schema.get("fields", ())):
            fields[str(config.tag_field)] = config.tag
        return {name: item for name, item in fields.items() if item is not msgspec.UNSET}
    if dataclasses.is_dataclass(value):
        return {it.name: getattr(value, it.name) for it in dataclasses.fields(value)}
    if isinstance(value, dict):
        return {key.value if isinstance(key, enum.Enum) else key: item for key, item in value.items()}
    return value._asdict() if hasattr(value, "_asdict") else None


def _fit_record(fields: dict[Any, Any], schema: Any, named: Mapping[str, Any], path: str) -> dict[str, Any]:
    if _short(fields.pop(BRANCH, schema["name"])) != _short(schema["name"]):
        raise Unfit(f"{path} says that it is no {schema['name']}")
    fitted = {}
    for field in schema["fields"]:
        name = field["name"]
        if name in fields or "default" not in field:
            fitted[name] = fit(fields.pop(name, None), field["type"], named, f"field {name} of {path}")
    if fields:
        raise Unfit(
            f"{path} has a field {next(iter(fields))}, which {schema['name']} lacks; leave it out, or add it there"
        )
    return fitted


def _fit_union(value: Any, branches: list[Any], named: Mapping[str, Any], path: str) -> tuple[str, Any]:
    """Gives the name of a branch with the value. A value may come as such a pair too."""
    names = [it.get("name", it["type"]) for it in branches]
    if type(value) is tuple and len(value) == 2 and isinstance(value[0], str) and value[0] in names:
        return value[0], fit(value[1], branches[names.index(value[0])], named, path)
    name = str(value.get(BRANCH, "")) if isinstance(value, dict) else type(value).__name__
    own = [it for it in branches if it.get("name") == name] or [
        it for it in branches if "name" in it and _short(it["name"]) == _short(name)
    ]
    fitting, reasons = [], []
    for branch in own or branches:
        try:
            fitting.append((branch, fit(value, branch, named, path)))
        except Unfit as error:
            reasons.append(str(error))
    if not fitting:
        raise Unfit(f"{path} fits none of {', '.join(names)}: {reasons[-1] if reasons else 'there are none'}")
    if records := [it for it in fitting if "fields" in it[0]]:
        given = len(_fields_of(value, {}) or ())
        fitting = [it for it in records if len(it[0]["fields"]) == given] or records
        if len(fitting) > 1:
            either = " or ".join(it[0]["name"] for it in fitting)
            raise Unfit(f"{path} could be {either}; use a class of that name, or a pair of the name and the value")
    order = BRANCHES_FOR_INTEGERS if isinstance(value, int) else BRANCHES_FOR_OTHERS
    branch, fitted = min(
        fitting,
        key=lambda it: (
            # A bare number is sooner a number than a time.
            isinstance(value, int | float) and "logicalType" in it[0],
            order.index(it[0]["type"]) if it[0]["type"] in order else len(order),
        ),
    )
    return branch.get("name", branch["type"]), fitted


def _fit_scalar(value: Any, schema: Any) -> Any:
    kind, logical = schema["type"], schema.get("logicalType", "")
    if isinstance(value, Decimal) and logical == "decimal":
        return _fit_decimal(value, schema)
    if isinstance(value, int | float | Decimal) and not isinstance(value, bool):
        # Only an integer may stand for a time.
        if logical and kind in INTEGER_BITS and not isinstance(value, int):
            raise Unfit
        return _fit_number(value, kind)
    if isinstance(value, UUID) and kind == "string":
        return str(value)
    if isinstance(value, timedelta) and kind == "string":
        return msgspec.to_builtins(value)
    if isinstance(value, datetime):
        # A time without a zone would be read in that of the machine.
        wanted = "local-timestamp" if value.utcoffset() is None else "timestamp"
        fits = logical in (f"{wanted}-millis", f"{wanted}-micros")
    elif isinstance(value, date):
        fits = logical == "date"
    elif isinstance(value, time):
        fits = logical in ("time-millis", "time-micros") and value.tzinfo is None
    elif isinstance(value, str):
        fits = kind == "string" or logical == "date" or value in schema.get("symbols", ())
    elif isinstance(value, bytes | bytearray):
        value, fits = bytes(value), kind == "bytes" or len(value) == schema.get("size")
    else:
        fits = (value is None and kind == "null") or (isinstance(value, bool) and kind == "boolean")
    if not fits:
        raise Unfit
    return value


def _fit_decimal(number: Decimal, schema: Any) -> Decimal:
    if not number.is_finite() or (number and not -schema.get("scale", 0) <= number.adjusted() < schema["precision"]):
        raise Unfit
    (numerator, denominator), scale = number.as_integer_ratio(), schema.get("scale", 0)
    unscaled, rest = divmod(numerator * 10**scale, denominator)
    if rest or abs(unscaled) >= 10 ** schema["precision"]:
        raise Unfit
    return Decimal(f"{unscaled}E{-scale}")


def _fit_number(number: int | float | Decimal, kind: str) -> int | float:
    if kind in INTEGER_BITS:
        limit = 1 << INTEGER_BITS[kind] - 1
        if -limit <= number < limit and number == int(number):
            return int(number)
    elif kind in ("float", "double"):
        rounded: float = float(number) if kind == "double" else struct.unpack("<f", struct.pack("<f", float(number)))[0]
        if (
            isinstance(number, float)
            or rounded == number
            or (math.isfinite(rounded) and Decimal(repr(rounded)) == number)
        ):
            return rounded
    raise Unfit

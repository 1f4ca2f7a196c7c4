"""Records as a table's rows. A column gets a field by its name, however the record's class shortens its JSON."""

import dataclasses
from collections import deque
from typing import Any

import msgspec

from . import _json


def row(record: Any) -> str:
    is_named_tuple = isinstance(record, tuple) and hasattr(record, "_asdict")
    return _json.row(_in_full(record._asdict() if is_named_tuple else record, is_row=True))


def _in_full(value: Any, is_row: bool = False) -> Any:
    """Undoes `omit_defaults`, and for the row itself `array_like`."""
    if value is None or isinstance(value, str | int | float):
        return value
    if isinstance(value, msgspec.Struct):
        config, names = value.__struct_config__, getattr(value, "__struct_encode_fields__")  # noqa: B009
        fields = {} if config.tag_field is None else {config.tag_field: config.tag}
        fields.update(zip(names, msgspec.structs.astuple(value), strict=True))
        return _in_full(list(fields.values()) if config.array_like and not is_row else fields)
    if dataclasses.is_dataclass(value) and not isinstance(value, type):
        return _in_full({it.name: getattr(value, it.name, msgspec.UNSET) for it in dataclasses.fields(value)})
    if isinstance(value, dict):
        return {key: _in_full(item) for key, item in value.items() if item is not msgspec.UNSET}
    return [_in_full(item) for item in value] if isinstance(value, list | tuple | deque) else value

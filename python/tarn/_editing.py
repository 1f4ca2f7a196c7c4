"""Reads the JSON that `tarn state set` gives, as the type that the job's hints have for it."""

import collections
import contextlib
import dataclasses
import json
import typing
from collections.abc import Collection, Mapping
from datetime import date, datetime, time, timedelta
from decimal import Decimal
from typing import Any
from uuid import UUID

import msgspec
from msgspec import inspect as types
from tarn import _hints, _json, _json_zones, context

MAPPINGS = (dict, collections.Counter, collections.OrderedDict, collections.defaultdict)
SEQUENCES = (list, set, frozenset, collections.deque)
# `tarn state` shows these as text, in forms that other text seldom has.
SHOWN_AS_TEXT = (datetime, date, time, timedelta, UUID, Decimal)


def element_type(label: str, is_map_key: bool) -> Any:
    declared = context._declared.get(label.replace(" ", "-", 1))
    hints = typing.get_args(getattr(declared, "__orig_class__", None))
    return hints[0 if is_map_key else -1] if hints else Any


def entry_types(*hints: Any) -> tuple[Any, Any]:
    """The types of a key and a value, each by the first of these hints of pairs or mappings that has one."""
    pairs = [it for it in map(typing.get_args, hints) if len(it) == 2]
    key, value = (next((it[place] for it in pairs if it[place] is not Any), Any) for place in (0, 1))
    return key, value


def parse_state(given: str, hint: Any, initial: object) -> object:
    """Where the hint says less than the value that the state starts with, it goes by that value."""
    cls = type(initial)
    if initial is None or typing.is_typeddict(hint):
        return _like(initial, parse(given, hint))
    if cls not in (*MAPPINGS, *SEQUENCES):
        if cls is not typing.get_origin(hint):
            hint = int | float if hint is Any and cls is int else float if hint is float else cls
        return _like(initial, parse(given, hint))
    container: Any = cls
    if parts := _parts_of(hint, cls in MAPPINGS):
        return _like(initial, parse(given, container[parts]))
    value: Any = msgspec.json.decode(given, type=dict if cls in MAPPINGS else list)
    fields = initial if cls is dict and isinstance(initial, dict) else {}
    for name, start in fields.items():
        if name not in value:
            raise ValueError(f"it lacks the field `{name}`; give the whole value")
        if start is not None:
            value[name] = parse_state(json.dumps(value[name]), Any, start)
    _refuse_guesses({name: it for name, it in value.items() if name not in fields} if cls in MAPPINGS else value)
    return _like(initial, container(None, value) if cls is collections.defaultdict else container(value))


def _parts_of(hint: Any, is_mapping: bool) -> tuple[Any, ...]:
    """What a container's hint says of its keys and values, or of its elements, whichever class that hint names."""
    for member in _hints.members(hint):
        cls, parts = typing.get_origin(member), typing.get_args(member)
        if cls is typing.Annotated:
            return _parts_of(parts[0], is_mapping)
        if isinstance(cls, type) and issubclass(cls, Collection) and issubclass(cls, Mapping) == is_mapping:
            return (*parts, int) if cls is collections.Counter and parts else parts[: 1 + is_mapping]
    return ()


def _refuse_guesses(plain: dict[str, Any] | list[Any]) -> None:
    """For the contents of a container whose hint says nothing of them. JSON spells 7 and "7" alike as keys."""
    remedy = "give the state a type hint with parameters, such as dict[int, int] or list[Payment]"
    for key in plain if isinstance(plain, dict) else ():
        with contextlib.suppress(json.JSONDecodeError):
            json.loads(key)
            raise TypeError(f"the job does not say whether the key `{key}` is text; {remedy}")
    if any(isinstance(it, dict | list) for it in (plain.values() if isinstance(plain, dict) else plain)):
        raise TypeError(f"the job does not say which class its elements are; {remedy}")
    for text in [*plain, *plain.values()] if isinstance(plain, dict) else plain:
        _refuse_lookalike(text)


def _refuse_lookalike(text: object) -> None:
    """For a value that has no hint. Digits alone are taken for text, as the numbers of cards and accounts are."""
    if not isinstance(text, str) or text.isdigit():
        return
    for cls in SHOWN_AS_TEXT:
        with contextlib.suppress(ValueError, msgspec.ValidationError):
            if json.loads(_json.shown_state(_json_zones.decode(json.dumps(text), cls, _container))) == text:
                raise TypeError(
                    f"the job does not say whether `{text}` is text or a {cls.__name__}; give it the type hint str or "
                    f"{cls.__name__}"
                )


def parse(given: str, hint: Any) -> Any:
    if hint is Any and isinstance(json.loads(given), dict | list):
        raise TypeError(
            "the job does not say which class this is, and the stage might fail on another; add a type hint"
        )
    value = _json_zones.decode(given, hint, _container)
    _check_fields(json.loads(given), value, "$")
    _check_hints(json.loads(given), types.type_info(hint))
    return value


def _check_hints(plain: Any, node: Any) -> None:
    """Refuses guesses at any depth. `plain` has been read as the type that `node` describes."""
    if isinstance(node, types.AnyType):
        _refuse_lookalike(plain)
    if not plain or not isinstance(plain, dict | list):
        return
    parts: list[tuple[Any, Any]] = []
    match node:
        case types.Metadata():
            parts = [(plain, node.type)]
        case types.UnionType():
            parts = [(plain, it) for it in node.types]
        case types.AnyType():
            _refuse_guesses([plain])
        case types.DictType() if isinstance(plain, dict):
            if isinstance(node.key_type, types.AnyType):
                _refuse_guesses(dict.fromkeys(plain))
            parts = [(it, node.value_type) for it in plain.values()]
        case types.CollectionType() if isinstance(plain, list):
            parts = [(it, node.item_type) for it in plain]
        case types.TupleType() if isinstance(plain, list):
            parts = list(zip(plain, node.item_types, strict=False))
        case types.StructType() | types.DataclassType() | types.TypedDictType() | types.NamedTupleType():
            tag_field = getattr(node, "tag_field", None)
            if (isinstance(node, types.NamedTupleType) or getattr(node, "array_like", False)) != isinstance(
                plain, list
            ):
                return
            if isinstance(plain, list):
                names = [tag_field] * bool(tag_field) + [it.encode_name for it in node.fields]
                plain = dict(zip(names, plain, strict=False))
            if not tag_field or plain.get(tag_field) in (None, getattr(node, "tag", None)):
                parts = [(plain.get(it.encode_name), it.type) for it in node.fields]
    for part, its in parts:
        _check_hints(part, its)


def _container(hint: Any, plain: Any) -> object:
    """Makes the containers that Tarn stores and msgspec does not know."""
    cls, parts = typing.get_origin(hint) or hint, typing.get_args(hint)
    sequence: Any = list
    mapping: Any = dict
    if cls is collections.deque:
        return cls(parse(json.dumps(plain), sequence[parts or Any]))
    if cls in (collections.Counter, collections.OrderedDict):
        parts = (*(parts or [Any]), int)[:2] if cls is collections.Counter else parts or (Any, Any)
        return cls(parse(json.dumps(plain), mapping[parts]))
    if cls is collections.defaultdict:
        return cls(None, parse(json.dumps(plain), mapping[parts or (Any, Any)]))
    raise TypeError(f"a {_hints.describe(hint)} cannot be made from JSON, so this key can only be erased")


def _like(initial: Any, value: Any) -> Any:
    """JSON has neither a deque's `maxlen` nor a defaultdict's factory, so those are as the state starts."""
    initial = initial if type(initial) is type(value) else None
    if isinstance(value, collections.deque | collections.defaultdict) and initial is None:
        lacking = "maxlen" if isinstance(value, collections.deque) else "factory"
        raise TypeError(
            f"JSON does not have the {lacking} of a {type(value).__name__}, and the state does not start with this one, so "
            "this key can only be erased"
        )
    if isinstance(value, tuple) and initial is not None and len(initial) == len(value):
        return getattr(value, "_make", tuple)(map(_like, initial, value))
    if isinstance(value, list | tuple | collections.deque):
        for element in value:
            _like(None, element)
    if isinstance(value, collections.deque):
        return collections.deque(value, initial.maxlen)
    if isinstance(value, collections.defaultdict):
        value.default_factory = initial.default_factory
    if isinstance(value, dict):
        starts, make = initial or {}, getattr(initial, "default_factory", None) or (lambda: None)
        for name, part in value.items():
            value[name] = _like(starts[name] if name in starts else make(), part)
    for name in (_field_names(value) or {}).values():
        force = msgspec.structs.force_setattr if isinstance(value, msgspec.Struct) else object.__setattr__
        force(
            value,
            name,
            _like(_default(value, name) if initial is None else getattr(initial, name), getattr(value, name)),
        )
    return value


def _default(value: Any, name: str) -> Any:
    fields = msgspec.structs.fields(value) if isinstance(value, msgspec.Struct) else dataclasses.fields(value)
    return next((it.default_factory() for it in fields if it.name == name and callable(it.default_factory)), None)


def _field_names(value: Any) -> dict[str, str] | None:
    """By their names in JSON."""
    if isinstance(value, msgspec.Struct):
        return dict(zip(value.__struct_encode_fields__, value.__struct_fields__, strict=True))
    return {it.name: it.name for it in dataclasses.fields(value)} if dataclasses.is_dataclass(value) else None


def _check_fields(plain: Any, value: Any, path: str) -> None:
    """msgspec passes over a field that is misspelt, and gives one that is missing its default. Neither is meant."""
    if isinstance(plain, dict) and (names := _field_names(value)) is not None:
        config = getattr(value, "__struct_config__", None)
        if unknown := [it for it in plain if it not in names and it != getattr(config, "tag_field", None)]:
            raise ValueError(f"a {type(value).__name__} has no field `{unknown[0]}` - at `{path}`")
        if (missing := [it for it in names if it not in plain]) and not getattr(config, "omit_defaults", False):
            raise ValueError(f"it lacks the field `{missing[0]}` - at `{path}`; give the whole value")
        parts = [(f".{it}", plain[it], getattr(value, name)) for it, name in names.items() if it in plain]
    elif isinstance(plain, dict) and isinstance(value, dict):
        if len(value) < len(plain):
            raise ValueError(f"it has no field `{next(it for it in plain if it not in value)}` - at `{path}`")
        values = [value[it] for it in plain] if plain.keys() == value.keys() else value.values()
        parts = [(f".{it}", plain[it], part) for it, part in zip(plain, values, strict=False)]
    elif isinstance(plain, list) and isinstance(value, list | tuple):
        parts = [(f"[{index}]", it, part) for index, (it, part) in enumerate(zip(plain, value, strict=False))]
    else:
        return
    for step, given, part in parts:
        _check_fields(given, part, path + step)

"""What the description of a job shows of its endpoints: which requests must keep their order, and how ids are written."""

import json
import typing
from collections.abc import Iterable
from dataclasses import MISSING
from typing import Any, NamedTuple

import msgspec
from msgspec import inspect
from tarn import _hints, _json, _json_times, _keys

# The types that write a value as it was sent.
FAITHFUL = (inspect.AnyType, inspect.StrType, inspect.IntType, inspect.BoolType, inspect.NoneType, inspect.LiteralType)
# The methods whose streams have no key yet, and give their records as they came. `CHANGING` give others.
KEEPING = ("filter", "split", "union", "parallelism", "load_first")
CHANGING = ("map", "flat_map", "map_batch")


class Field(NamedTuple):
    """One field of a class of requests."""

    in_json: str
    hint: Any
    # Whether a caller may leave it out, and mean the same as another who gives a value.
    has_default: bool


class Orders:
    """Follows each endpoint's requests up to their first `key_by`s. Streams go by their indexes."""

    def __init__(self) -> None:
        # For each stream that has no key: the endpoints that feed it, and whether their requests are as they came.
        self._feeds: dict[int, set[tuple[str, bool]]] = {}
        # For each endpoint, the fields that its requests are keyed by. `None` stands for any other use of their order.
        self._fields: dict[str, set[str | None]] = {}

    def note_endpoint(self, name: str, stream: int) -> None:
        self._feeds[stream], self._fields[name] = {(name, True)}, set()

    def note_stage(self, method: str, inputs: Iterable[int], outputs: Iterable[int]) -> None:
        feeds = {it for stream in inputs for it in self._feeds.get(stream, ())}
        if method in KEEPING + CHANGING:
            self._feeds |= dict.fromkeys(outputs, {(name, is_same and method in KEEPING) for name, is_same in feeds})
        elif method not in ("key_by", "reply"):
            for name, _ in feeds:
                self._fields[name].add(None)

    def note_key(self, stream: int, key: object) -> None:
        for name, is_same in self._feeds.get(stream, ()):
            self._fields[name].add(key if is_same and isinstance(key, str) else None)

    def of(self, name: str, request: Any) -> tuple[str | None, bool]:
        """The field of the JSON by which requests keep their order, if one will do, and whether they keep any."""
        match list(self._fields[name]):
            case [str(field)]:
                return _decisive_field(request, field), True
            case uses:
                return None, bool(uses)


class StoredIds(_keys.StoredKeys):
    """Finds the remembered ids that the job's type would write otherwise, where the saved plan does not have its own."""

    def __init__(self, endpoint: str, hint: Any) -> None:
        super().__init__([_keys.Origin(str)])
        self._endpoint, self._decode = endpoint, _json_times.decoder(hint)

    def mismatch(self, key: object, may_be_unchanged: bool) -> str | None:
        stored = str(key)
        try:
            written = _json.encode(self._decode(stored.encode())).decode()
        except msgspec.DecodeError:
            # A request that does not fit goes by its id as it was sent.
            return None
        if repr(json.loads(written)) == repr(json.loads(stored)):
            return None
        raise TypeError(
            f'endpoint "{self._endpoint}" remembers the id {stored}, which its type now writes as {written}, so a retry '
            "would be scored again. Keep the old type in the request, and convert it in a map"
        )


def id_hint(request: Any, id_field: str) -> Any:
    fields = (it for cls in _hints.members(request) for it in _fields(cls, id_field).values())
    return _hints.union([it.hint for it in fields if it.in_json == id_field] or [Any])


def rewriting_type(hint: Any) -> str | None:
    """The words for it in the plan, unless it writes each id as it was sent."""
    rewriting = (it for it in _kinds(hint) if not isinstance(it, (*FAITHFUL, inspect.EnumType)))
    return " or ".join(sorted({type(it).__name__.removesuffix("Type") for it in rewriting})) or None


def _decisive_field(request: Any, attribute: str) -> str | None:
    """Its name in the JSON, if a gateway can tell from that which requests may have equal values."""
    names = set()
    for cls in _hints.members(request):
        field = _fields(cls, attribute).get(attribute)
        if field is None or field.has_default or hasattr(cls, "__post_init__"):
            return None
        if not all(isinstance(it, (*FAITHFUL, inspect.UUIDType, inspect.FloatType)) for it in _kinds(field.hint)):
            return None
        names.add(field.in_json)
    return names.pop() if len(names) == 1 else None


def _fields(request: Any, wanted: str) -> dict[str, Field]:
    """By their attributes' names. A dictionary has whichever is `wanted`."""
    cls = typing.get_origin(request) or request
    if cls in (dict, Any):
        return {wanted: Field(wanted, (typing.get_args(request) or [Any])[-1], False)}
    if not isinstance(cls, type):
        return {}
    if issubclass(cls, msgspec.Struct):
        return {
            it.name: Field(it.encode_name, it.type, not it.required and it.default is not None)
            for it in msgspec.structs.fields(request)
        }
    if not any(wanted in _hints.written_in(base) for base in cls.__mro__):
        return {}
    # The defaults of any other kind of class are not known.
    has_default = not _hints.is_typed_dict(cls)
    if field := getattr(cls, "__dataclass_fields__", {}).get(wanted):
        has_default = field.default not in (None, MISSING) or field.default_factory is not MISSING
    return {wanted: Field(wanted, _hints.field_type(cls, wanted), has_default)}


def _kinds(hint: Any) -> list[inspect.Type]:
    infos = [inspect.type_info(it) for it in _hints.members(hint)]
    infos = [it.type if isinstance(it, inspect.Metadata) else it for it in infos]
    return [kind for it in infos for kind in (it.types if isinstance(it, inspect.UnionType) else [it])]

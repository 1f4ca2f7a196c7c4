"""The value that a key's state, a window or an accumulator starts with."""

import dataclasses
import enum
import functools
import numbers
import zlib
from collections.abc import Callable, Iterator, Sized
from datetime import date, time, timedelta, tzinfo
from decimal import Decimal
from typing import Any, NamedTuple
from uuid import UUID

import msgspec
from tarn import _ambient, _hints, _json, _native, _numpy
from tarn._native import PlanError

IMMUTABLE = (numbers.Number, str, bytes, date, time, timedelta, tzinfo, UUID, enum.Enum, type(None))
SHOWN_CHARACTERS_MAX = 60
# Every cut carries the description of a default.
DESCRIBED_BYTES_MAX = 4096
EMPTY = "empty"


class Migration(NamedTuple):
    since: int
    convert: Callable[[Any], object]
    find_class: Callable[[int], type]


class Initial:
    """See `Initial` in `record.rs`."""

    def __init__(self, stage: str, make: Callable[[], Any]) -> None:
        self._stage, self._make, self.value = stage, make, make()
        self.function: tuple[Callable[[], Any], list[Any]] = make, []

    @staticmethod
    def of(stage: str, function: Any, index: int, make: Callable[[], object] | None) -> "Initial":
        """By `make`, or else by the type hint of one of the function's parameters."""
        hint = make or _hints.parameter_type(function, index)
        if hint is Any:
            raise PlanError(f'stage "{stage}" does not say what its state is; give that parameter a type hint')
        return Initial(stage, type(None) if hint is None else _hints.class_of(hint))

    @functools.cached_property
    def is_fresh(self) -> bool:
        """Whether it takes in the time or chance, and so must be made for each key, inside its stage."""
        if _ambient.is_used_by(self._make):
            return True
        if _native.encoded(self._make()) != _native.encoded(self.value):
            raise PlanError(
                f'the state of stage "{self._stage}" starts differently each time, which a replay cannot repeat; '
                "make it only of constants, time.time, random and uuid.uuid4"
            )
        return False

    def defaults(self) -> Iterator[tuple[str, str]]:
        """The path and the value of each part that is the same for every key. A key that has them all may not be stored."""
        if self.value is None:
            return
        if not self.is_fresh:
            yield from _leaves("state", self.value)
        # An earlier version may have left keys unstored.
        elif self._make is type(self.value) and not hasattr(self.value, "__post_init__"):
            for name, constant in _constants_of(self.value).items():
                yield from _leaves(f"state.{name}", constant)

    def description(self) -> bytes:
        """For `change_from` in the next version: a hash of its parts' paths and then, unless it is large, the value."""
        encoded = _native.encoded(self.value)
        return self._hash_of_paths() + (encoded if len(encoded) <= DESCRIBED_BYTES_MAX else b"")

    def change_from(self, former: bytes, migrations: list[Migration]) -> str | None:
        """How this differs from what `migrations` make of an earlier default, if that had a part which this lacks.

        The plan compares the parts that keep their paths. Only a migration knows what has become of any other.
        """
        paths, defaults = self._hash_of_paths(), dict(self.defaults())
        if not migrations or former.startswith(paths):
            return None
        try:
            value = _native.decoded_old(migrations[0].find_class, former[len(paths) :])
        except (TypeError, ValueError):
            return "its old default is too large to be kept, or its class was not found; see renamed= in Job.migrate"
        own_paths = dict(_leaves("state", self.value))
        gone = {path: it for path, it in _leaves("state", value) if path not in own_paths}
        if not gone:
            return None
        try:
            for migration in migrations:
                value = migration.convert(value)
        except Exception as error:
            # It was never meant for an empty list or dictionary, which has no value to lose.
            lost = [path for path, it in gone.items() if it != EMPTY]
            return f"{lost[0]} is gone, and the migration raises {error!r} for the old default" if lost else None
        changes = (it for it in _leaves("state", value) if defaults.get(it[0], it[1]) != it[1])
        return next(
            (f"migrated, the old default has {path} = {it}, not {defaults[path]}" for path, it in changes), None
        )

    def _hash_of_paths(self) -> bytes:
        return zlib.crc32(repr(sorted(path for path, _ in _leaves("state", self.value))).encode()).to_bytes(4)

    def makers(self) -> list[Any]:
        """The functions that have a part in making it."""
        cls: Any = type(self.value)
        factories = [it.default_factory for it in getattr(cls, "__dataclass_fields__", {}).values()]
        factories += [getattr(it, "factory", None) for it in getattr(cls, "__struct_defaults__", ())]
        return list(filter(callable, [self._make, cls.__init__, getattr(cls, "__post_init__", None), *factories]))

    def check_changeable(self) -> None:
        # A class with no fields may stand for no state, as `None` does.
        is_nothing = self.value is None or _frozen_parts(self.value) == []
        if isinstance(self.value, tuple) or not (is_nothing or can_change(self.value)):
            raise PlanError(
                f'the state of stage "{self._stage}" is a {type(self.value).__name__}, which cannot be changed in place; '
                "put it in a tarn.State"
            )


def _leaves(path: str, value: Any) -> Iterator[tuple[str, str]]:
    if isinstance(value, enum.Enum):
        yield path, str(value.name)
    elif fields := _fields_of(value):
        for name, part in fields.items():
            yield from _leaves(f"{path}.{name}", part)
    # A migration may change a type, which makes no other value of a number or of nothing.
    elif isinstance(value, int | float | Decimal) and not isinstance(value, bool):
        yield path, format(Decimal(str(value)).normalize(), "f")
    elif isinstance(value, Sized) and not hasattr(value, "shape") and len(value) == 0:
        yield path, EMPTY
    else:
        try:
            text = _json.planned(value)
        except TypeError:
            text = repr(value)
        yield (
            path,
            text if len(text) <= SHOWN_CHARACTERS_MAX else f"a value with the hash {zlib.crc32(text.encode()):08x}",
        )


def _fields_of(value: Any) -> dict[Any, Any] | None:
    if isinstance(value, msgspec.Struct):
        return msgspec.structs.asdict(value)
    if dataclasses.is_dataclass(value):
        return {it.name: getattr(value, it.name) for it in dataclasses.fields(value)}
    return value if isinstance(value, dict) and all(type(it) is str for it in value) else None


def _constants_of(value: Any) -> dict[str, Any]:
    """The defaults that its class declares, but for those that a factory makes."""
    if isinstance(value, msgspec.Struct):
        pairs = zip(reversed(value.__struct_fields__), reversed(value.__struct_defaults__), strict=False)
        return {name: it for name, it in pairs if it is not msgspec.NODEFAULT and not hasattr(it, "factory")}
    fields = dataclasses.fields(value) if dataclasses.is_dataclass(value) else ()
    return {it.name: it.default for it in fields if it.default is not dataclasses.MISSING}


def can_change(value: Any) -> bool:
    """Whether it can be changed in place. A frozen object may still have a list in it."""
    if (parts := _frozen_parts(value)) is not None:
        return any(map(can_change, parts))
    return not (isinstance(value, IMMUTABLE) or _numpy.is_scalar(value))


def _frozen_parts(value: Any) -> list[Any] | None:
    if isinstance(value, tuple):
        return list(value)
    if isinstance(value, msgspec.Struct) and value.__struct_config__.frozen:
        return list(msgspec.structs.astuple(value))
    if getattr(getattr(value, "__dataclass_params__", None), "frozen", False):
        return [getattr(value, it.name) for it in dataclasses.fields(value)]
    return None

"""Finds stages that bring together keys which can never be equal, such as `42` and `"42"`.

Rust's compiler refuses those. Here the job is refused if type hints show it, and otherwise the status warns once samples
of the keys do. An upgrade holds the stored keys against the hints by the same rule.
"""

import dataclasses
import functools
import itertools
import types
import typing
from collections.abc import Sequence
from datetime import date
from typing import Any

import msgspec
from tarn import _hints, _native
from tarn.records import Change

# A key of a class that derives from one of these is not equal to a key of the class itself.
EXACT = (int, float, str, bytes, tuple, dict, date)
# Keys with dictionaries or long tuples could have any number of types.
SAMPLED_TYPES_MAX = 64


class Origin:
    """Where some of a stage's keys come from: a `key_by`, or a changelog. The engine calls it with samples of them."""

    def __init__(self, hint: Any) -> None:
        self.hint = hint
        # The types that its keys are declared to have, or have been seen with. A missing key meets nothing anyway.
        self.known = [it for it in _hints.members(hint) if it not in (None, types.NoneType) and not _is_vague(it)]
        self.meetings: list[Meeting] = []

    @staticmethod
    def of_changelog(record_type: Any) -> "Origin":
        parts = typing.get_args(record_type)
        return Origin(parts[0] if typing.get_origin(record_type) in (tuple, Change) and parts else Any)

    def __call__(self, key: object) -> None:
        if not self.meetings or key is None or len(self.known) >= SAMPLED_TYPES_MAX:
            return
        if (seen := _type_of(key)) not in self.known:
            # A vague part of a hint, as in `tuple[Any, Any]`, would match everything.
            self.known = [it for it in self.known if not any(map(_is_vague, typing.get_args(it) or [it]))] + [seen]
            for meeting in self.meetings:
                meeting.update_warning()


class Meeting:
    """Two origins whose keys a stage compares."""

    def __init__(self, stage: str, one: Origin, other: Origin) -> None:
        self.stage, self.one, self.other = stage, one, other
        self.warning: object = None
        if mismatch := self._mismatch():
            raise _native.PlanError(mismatch)

    def update_warning(self) -> None:
        mismatch = self._mismatch()
        self.warning = mismatch and _native.StatusWarning(f"found that {mismatch}")

    def _mismatch(self) -> str | None:
        sides = self.one.known, self.other.known
        if not all(sides) or any(itertools.starmap(_may_be_one_key, itertools.product(*sides))):
            return None
        one, other = (" | ".join(map(_hints.describe, it)) for it in sides)
        return (
            f'stage "{self.stage}" brings together keys of type {one} and keys of type {other}, which are never equal; '
            "convert one to the other, or if both are meant, say so in the type hint of one key's function"
        )


class StoredKeys:
    """Finds stored keys that none of a stage's origins could give again."""

    def __init__(self, origins: Sequence[Origin], askers: Sequence[Origin] = ()) -> None:
        """The keys of `askers` are only looked for, as in a table."""
        self._askers = [it for origin in askers for it in _hints.members(origin.hint)]
        self.hints = [it for origin in origins for it in _hints.members(origin.hint) if it is not types.NoneType]
        self.hint = _hints.union(self.hints)
        self._mismatch_of = functools.lru_cache(SAMPLED_TYPES_MAX)(self._compare)

    def undeclared_type(self, key: object) -> str | None:
        """Its type in words, unless that is declared. They are empty if it or a part is missing. See `KeyType`."""
        if not self._is_undeclared:
            return None
        return "" if _is_incomplete(key) else _spelt_type(key)

    @functools.cached_property
    def _is_undeclared(self) -> bool:
        parts = (typing.get_args(it) if typing.get_origin(it) is tuple else [it] for it in self._askers or self.hints)
        return any(part is not ... and _is_vague(part) for part in itertools.chain(*parts))

    def mismatch(self, key: object, may_be_unchanged: bool) -> str | None:
        return self._mismatch_of(_type_of(key), may_be_unchanged)

    def _compare(self, stored: Any, may_be_unchanged: bool) -> str | None:
        # Code that is only started again must not be refused for a hint that any type checker would pass.
        if not self.hints or any(
            _may_be_one_key(stored, it) or (may_be_unchanged and _fits(stored, it)) for it in self.hints
        ):
            return None
        now = " | ".join(dict.fromkeys(map(_hints.describe, self.hints)))
        return f"it has state for a key of type {_hints.describe(stored)}, and its keys are now of type {now}"


def _fits(stored: Any, hint: Any) -> bool:
    """Whether the hint allows that type, as `float` does `int`, and any class its subclasses."""
    cls, wanted = class_of(stored) or object, class_of(hint) or object
    if cls is wanted is tuple and len(typing.get_args(stored)) == len(typing.get_args(hint)):
        pairs = zip(typing.get_args(stored), typing.get_args(hint), strict=True)
        return all(any(_fits(part, it) for it in _hints.members(of_part)) for part, of_part in pairs)
    return not cls is wanted is tuple and issubclass(cls, int | float if wanted is float else wanted)


def meet(stage: str, origins: Sequence[Origin]) -> None:
    """Refuses the stage, or has it watched."""
    for one, other in itertools.combinations(dict.fromkeys(origins), 2):
        # Keys that have met in an earlier stage need no second warning.
        if not any(other in (it.one, it.other) for it in one.meetings):
            meeting = Meeting(stage, one, other)
            one.meetings.append(meeting)
            other.meetings.append(meeting)


def parts_of(key: Any) -> tuple[Any, ...]:
    """A tuple's elements, or the fields of a struct or a dataclass."""
    if dataclasses.is_dataclass(key):
        return tuple(getattr(key, it.name) for it in dataclasses.fields(key))
    return msgspec.structs.astuple(key) if isinstance(key, msgspec.Struct) else key if isinstance(key, tuple) else ()


def _is_incomplete(key: object) -> bool:
    return key is None or any(map(_is_incomplete, parts_of(key)))


def _spelt_type(key: object) -> str:
    parts = ", ".join(map(_spelt_type, parts_of(key)))
    return type(key).__name__ + (f"[{parts}]" if parts else "")


def _type_of(key: object) -> Any:
    return types.GenericAlias(tuple, tuple(map(_type_of, key))) if type(key) is tuple else type(key)


def _is_vague(hint: Any) -> bool:
    return hint is tuple or class_of(hint) is None


def class_of(hint: Any) -> type | None:
    """Gives nothing unless the hint tells what class its values have as keys."""
    if typing.get_origin(hint) is typing.Annotated:
        return class_of(typing.get_args(hint)[0])
    if isinstance(hint, typing.NewType):
        return class_of(hint.__supertype__)
    cls = typing.get_origin(hint) or hint
    if not isinstance(cls, type) or cls in (Any, object) or getattr(cls, "_is_protocol", False):
        return None
    if _hints.is_typed_dict(cls):
        return dict
    return None if cls.__module__ in ("numpy", "numbers", "collections.abc") else cls


def _may_be_one_key(one: Any, other: Any) -> bool:
    """A whole key that is text, such as a member of a `StrEnum`, loses its class. A part of a key keeps it."""
    return all(issubclass(class_of(it) or object, str) for it in (one, other)) or _may_be_equal(one, other)


def _may_be_equal(one: Any, other: Any) -> bool:
    if len(_hints.members(one)) > 1 or len(_hints.members(other)) > 1:
        return any(itertools.starmap(_may_be_equal, itertools.product(_hints.members(one), _hints.members(other))))
    first, second = class_of(one), class_of(other)
    if first is None or second is None or types.NoneType in (first, second):
        return True
    if first is second is tuple:
        parts = [typing.get_args(it) if typing.get_origin(it) is tuple else () for it in (one, other)]
        if not all(parts) or any(... in it for it in parts):
            return True
        return len(parts[0]) == len(parts[1]) and all(map(_may_be_equal, *parts))
    # A key has the name of its class, and not its module.
    if first.__qualname__ == second.__qualname__:
        return True
    return any(base not in EXACT and issubclass(cls, base) for cls, base in ((first, second), (second, first)))

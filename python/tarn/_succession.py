"""What a job's type hints say of its state. The plan keeps that, and an upgrade holds what it inherits against it."""

import functools
import typing
from collections.abc import Mapping
from typing import Any

from tarn import _hints, _keys, context
from tarn._fitting import WHOLE, Declared, Fitting, Outline


def _parameters_of(collection: object) -> tuple[Any, ...]:
    return typing.get_args(getattr(collection, "__orig_class__", None)) or (Any,)


def _place(what: str, kind: str, name: str) -> str:
    return f'the {what} of {kind} "{name}"'


def _keys_of_map(name: str) -> _keys.StoredKeys:
    return _keys.StoredKeys([_keys.Origin(_parameters_of(context._declared.get(f"map-{name}"))[0])])


def undeclared_type_in_map(name: str, key: object) -> str | None:
    return _keys_of_map(name).undeclared_type(key)


class Succession:
    """`keys`, `values` and the `records` that may wait are by the stage's name."""

    def __init__(
        self, version: int, keys: Mapping[str, _keys.StoredKeys], values: Mapping[str, Any], records: Mapping[str, Any]
    ) -> None:
        self.version = version
        self.keys = {_place("keys", "stage", stage): it for stage, it in keys.items()}
        hints = {_place("state", "stage", stage): it for stage, it in values.items()}
        hints |= {_place("records", "stage", stage): it for stage, it in records.items()}
        for label, collection in list(context._declared.items()):
            kind, _, name = label.partition("-")
            hints[_place("elements", kind, name)] = _parameters_of(collection)[-1]
            if kind == "map":
                self.keys[_place("keys", kind, name)] = _keys_of_map(name)
        hints |= {place: it.hint for place, it in self.keys.items()}
        self.declared = {place: Declared(hint) for place, hint in hints.items()}
        self.outlines = {place: it.outline for place, it in self.declared.items()}

    def heir(self, stage: str, version: int, former: Mapping[str, Outline]) -> "Heir":
        return Heir(self, stage, version == self.version, former)

    def undeclared_type(self, stage: str, key: object) -> str | None:
        return self.keys[_place("keys", "stage", stage)].undeclared_type(key)


class Heir:
    """See `StateCheck` in `interpreter.rs`."""

    def __init__(self, own: Succession, stage: str, is_same_version: bool, former: Mapping[str, Outline]) -> None:
        self._own, self._stage, self._is_same_version, self._former = own, stage, is_same_version, former
        self._fitting = functools.cache(self._make_fitting)

    def goes_by_names(self) -> bool:
        """Whether a dictionary's keys, and not only their types, can decide if it fits."""
        changed = [it for place, it in self._own.declared.items() if self._fitting(place).changed]
        return any(_hints.is_typed_dict(cls) for declared in changed for cls in declared.fields)

    def check_key(self, key: object) -> str | None:
        place = _place("keys", "stage", self._stage)
        if mismatch := self._mismatch(place, key):
            raise TypeError(
                f"{mismatch}, so no record would find that state. Keys cannot be migrated, so convert them to the old "
                f"type in key_by, correct its type hint, or discard the stage's state{self._unless_unchanged(place)}"
            )
        return self._undeclared_type(place, key)

    def check_value(self, value: object) -> None:
        place = _place("state", "stage", self._stage)
        if misfit := self._fitting(place).misfit(value):
            raise TypeError(
                f"its saved state does not fit its type hint: {misfit}. Put the old type back, correct the hint, or use "
                f"job.migrate or job.discard{self._unless_unchanged(place)}"
            )

    def check_record(self, record: object) -> None:
        place = _place("records", "stage", self._stage)
        if place in self._former and (misfit := self._fitting(place).misfit(record)):
            raise TypeError(
                f"a record that waits in it does not fit its type hint: {misfit}. Put the old type back, allow both in "
                "the hint, or use job.discard"
            )

    def check_element(self, kind: str, name: str, is_key: bool, element: object) -> str | None:
        place = _place("keys" if is_key else "elements", kind, name)
        if misfit := self._mismatch(place, element) if is_key else self._fitting(place).misfit(element):
            raise TypeError(misfit + self._unless_unchanged(place))
        return self._undeclared_type(place, element)

    def _make_fitting(self, place: str) -> Fitting:
        declared = self._own.declared.get(place) or Declared(Any)
        former = self._former.get(place, declared.outline if self._is_same_version else None)
        return Fitting(declared, former, is_key=place in self._own.keys)

    def _mismatch(self, place: str, key: object) -> str | None:
        if place not in self._own.keys:
            return None
        former = self._former.get(place)
        if former and former[WHOLE] == self._own.outlines[place][WHOLE]:
            return self._fitting(place).misfit(key)
        may_be_unchanged = self._is_same_version and not former
        mismatch = self._own.keys[place].mismatch(key, may_be_unchanged)
        return mismatch or (self._fitting(place).misfit(key) if _keys.parts_of(key) else None)

    def _undeclared_type(self, place: str, key: object) -> str | None:
        return self._own.keys[place].undeclared_type(key) if place in self._own.keys else None

    def _unless_unchanged(self, place: str) -> str:
        if place in self._former or self._is_same_version:
            return ""
        return ". The former hint is not known. If it was the same, first run the former version with this release"

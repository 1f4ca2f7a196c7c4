"""Holds stored values against type hints.

Python does not enforce hints, so a job may run well with a false one. A value is therefore held only against the hints
that have changed since the version that stored it.
"""

import collections
import enum
import itertools
import typing
from collections.abc import Iterator, Mapping
from typing import Any

from tarn import _hints, _keys, _layouts, _numpy

# By a part's name, its type in words.
Outline = Mapping[str, str]

WHOLE = "the whole"


def _members(hint: Any) -> Iterator[tuple[type, tuple[Any, ...]]]:
    """Each class that it allows, with that one's parameters. It is `object` if the hint does not tell."""
    for member in _hints.members(hint):
        cls, parameters = typing.get_origin(member) or member, typing.get_args(member)
        if cls is typing.Annotated or isinstance(member, typing.NewType):
            yield from _members(parameters[0] if parameters else member.__supertype__)
        elif cls is typing.Literal or cls is None:
            yield from ((type(it), ()) for it in parameters or [None])
        # NumPy's numbers pass for Python's.
        elif (
            not isinstance(cls, type) or cls is Any or getattr(cls, "_is_protocol", False) or cls.__module__ == "numpy"
        ):
            yield object, ()
        else:
            yield cls, parameters


def _words(hint: Any, within: tuple[Any, ...] = ()) -> str:
    """They are stored, and so are the same in every process. An alias may be `within` itself."""
    if hint is ... or any(hint is it for it in within):
        return "..."
    spelt = {
        cls.__qualname__ + (f"[{', '.join(_words(it, (*within, hint)) for it in parameters)}]" if parameters else "")
        for cls, parameters in _members(hint)
    }
    return " | ".join(sorted(spelt))


class Declared:
    """A hint, with those of the fields of all the classes that it leads to."""

    def __init__(self, hint: Any) -> None:
        self.hint, self.outline = hint, {WHOLE: _words(hint)}
        self.fields: dict[type, dict[str, Any]] = {}
        pending = [hint]
        for part in pending:
            for cls, parameters in _members(part):
                pending += [it for it in (*parameters, *self._add(cls)) if not any(it is seen for seen in pending)]

    def _add(self, cls: type) -> list[Any]:
        if cls in self.fields:
            return []
        layout, fields = _layouts.of(cls), self.fields.setdefault(cls, {})
        if issubclass(cls, enum.Enum):
            self.outline |= {f"{cls.__qualname__}.{name}": "a member" for name in cls.__members__}
        elif layout or _hints.is_typed_dict(cls):
            fields |= {name: it for name, it in _hints.of_fields(cls).items() if not layout or name in layout.fields}
        self.outline |= {f"{cls.__qualname__}.{name}": _words(it) for name, it in fields.items()}
        return list(fields.values())


class Fitting:
    """Finds values that do not fit the parts of a hint that differ from the `former` ones.

    If those are not known, every part counts, but any number passes for any other, and `None` for anything.
    In a key, an `int` does not pass for a `float`, nor a `datetime` for a `date`.
    """

    def __init__(self, declared: Declared, former: Outline | None, *, is_key: bool = False) -> None:
        self._declared, self._is_lenient, self._is_key = declared, former is None, is_key
        self.changed = {part for part, words in declared.outline.items() if former is None or former.get(part) != words}
        # Plans of stored format 28 and earlier have none of a class's hints if one could not be evaluated.
        noted = {part.rpartition(".")[0] for part in former or ()}
        for cls, fields in declared.fields.items() if former else ():
            if cls.__qualname__ not in noted and _hints.has_unknown_hint(cls):
                self.changed -= {f"{cls.__qualname__}.{name}" for name in fields}
        self._known_members: dict[int, tuple[Any, list[tuple[type, tuple[Any, ...]]]]] = {}

    def misfit(self, value: object) -> str | None:
        return self._misfit(value, self._declared.hint, WHOLE) if self.changed else None

    def _misfit(self, value: object, hint: Any, part: str) -> str | None:
        if id(hint) not in self._known_members:
            self._known_members[id(hint)] = hint, list(_members(hint))
        value, found = _numpy.to_python(value) if _numpy.is_scalar(value) else value, None
        for cls, parameters in self._known_members[id(hint)][1]:
            if self._is_a(value, cls, parameters):
                misfits = itertools.starmap(self._misfit, self._parts(value, cls, parameters, part))
                if not (found := next(filter(None, misfits), None)):
                    return None
        if found or part not in self.changed:
            return found
        return f"{'it' if part == WHOLE else part} has a {type(value).__qualname__}, and its type is now {_words(hint)}"

    def _is_a(self, value: object, cls: type, parameters: tuple[Any, ...]) -> bool:
        if value is None and self._is_lenient:
            return True
        if type(value) in (int, float) and (
            (cls is float and not self._is_key) or (self._is_lenient and cls in (int, float))
        ):
            return True
        if cls is tuple and parameters and ... not in parameters:
            return isinstance(value, tuple) and len(value) == len(parameters)
        if self._is_key and cls in _keys.EXACT and not self._is_lenient:
            return type(value) is cls
        # A stored object goes by its class's name.
        is_named = any(it.__qualname__ == cls.__qualname__ for it in type(value).__mro__)
        return is_named or isinstance(value, dict if _hints.is_typed_dict(cls) else cls)

    def _parts(self, value: Any, cls: type, parameters: tuple[Any, ...], part: str) -> Iterator[tuple[Any, Any, str]]:
        """Each part of a value that has a hint, with that and the name under which the outline has it."""
        for name, hint in self._declared.fields.get(cls, {}).items():
            field = value.get(name, ...) if isinstance(value, dict) else getattr(value, name, ...)
            if field is not ...:
                yield field, hint, f"{cls.__qualname__}.{name}"
        if not parameters or self._declared.fields.get(cls):
            return
        if isinstance(value, dict):
            for items, hint in zip((list(value), list(value.values())), parameters, strict=False):
                yield from ((it, hint, part) for it in items)
        elif isinstance(value, list | tuple | collections.deque):
            hints = parameters if cls is tuple and ... not in parameters else itertools.repeat(parameters[0])
            yield from zip(value, hints, itertools.repeat(part))

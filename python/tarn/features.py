"""The aggregates that `Stream.features` keeps for each key. `docs/features.md` states their error."""

from __future__ import annotations

from collections.abc import Callable, Mapping, Sequence
from dataclasses import KW_ONLY, dataclass
from types import UnionType
from typing import Any, ClassVar, Generic, TypeVar

from tarn import _meanings
from tarn._native import PlanError
from tarn._time import Duration, to_timedelta
from tarn.records import Record

T = TypeVar("T")

Ranges = Sequence[str | Duration]
"""Each is text such as "90s", "5m", "24h" or "30d", or a duration, which is named by the largest unit that divides it."""

Getter = str | Callable[[Any], Any]


class Featured(Record, Generic[T]):
    """A record with its key's features, under names such as `count_1h`.

    A count, a sum or a distinct count of no records is 0. A mean, an extreme or a quantile of none is `None`.
    So is any value that cannot be known, since its record is later than the stage's `lag` or its range is still
    filling.
    """

    record: T
    features: dict[str, Any]


@dataclass(frozen=True)
class Feature:
    """What all features have.

    With `where`, a feature takes only the records of that class or union, or those for which that field or function is
    true. The others are still answered. `over` gives it ranges of its own, in place of the stage's.

    An upgrade is refused if a feature keeps its name but not its meaning: its class, its fields, and the code of its
    functions and of yours that they call. `meaning` says it in your own words, in place of the fields and functions.
    """

    _kind: ClassVar[str]
    _: KW_ONLY
    where: Getter | type | UnionType | tuple[type, ...] | None = None
    over: Ranges | None = None
    meaning: str | None = None


@dataclass(frozen=True)
class _OfValues(Feature):
    value: Getter


class Count(Feature):
    """How many records there are."""

    _kind = "count"


class Sum(_OfValues):
    """The sum of a field or a function, which is exact for integers. Like the others, it leaves out `None` and NaN."""

    _kind = "sum"


class Mean(_OfValues):
    """The mean of a field or a function."""

    _kind = "mean"


class Min(_OfValues):
    """The least value of a field or a function."""

    _kind = "min"


class Max(_OfValues):
    """The greatest value of a field or a function."""

    _kind = "max"


class Distinct(_OfValues):
    """How many different values there are, compared as keys are. On a busy key its standard error is 2.3%."""

    _kind = "distinct"


@dataclass(frozen=True)
class Quantile(_OfValues):
    """The value that is `rank` of the way through all in order, rounding down. On a busy key it is within 1% of that."""

    _kind = "quantile"
    rank: float


def _describe(
    stage: str, features: Mapping[str, Feature], over: Ranges, getter: Callable[[Getter], object]
) -> list[dict[str, object]]:
    """The features as the engine takes them."""

    def describe(name: str, feature: Feature) -> dict[str, object]:
        if not isinstance(feature, Feature):
            raise PlanError(f'in stage "{stage}" {name!r} is {feature!r}; give a feature, such as tarn.Count()')
        value, where = getattr(feature, "value", None), feature.where
        condition = (lambda it: isinstance(it, where)) if isinstance(where, type | UnionType | tuple) else where
        for part in (value, condition):
            if not (part is None or isinstance(part, str) or callable(part)):
                raise PlanError(f'in stage "{stage}" feature {name!r} has {part!r}; give one field, or a function')
        ranges = over if feature.over is None else feature.over
        parts = [word + _meanings.of(part) for word, part in (("", value), ("where ", where)) if part is not None]
        return {
            "name": name,
            "kind": feature._kind,
            "value": None if value is None else getter(value),
            "rank": getattr(feature, "rank", 0),
            "condition": None if condition is None else getter(condition),
            "over": [
                it if isinstance(it, str) else to_timedelta(it)
                for it in (ranges if isinstance(ranges, Sequence) and not isinstance(ranges, str) else [ranges])
            ],
            "meaning": " ".join(parts) if feature.meaning is None else feature.meaning,
            "code": _meanings.checksums(value, where) if feature.meaning is None else None,
        }

    return [describe(name, feature) for name, feature in features.items()]

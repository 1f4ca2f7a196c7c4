"""What a stage may know beside its record and its state: time, chance, timers, and its key's collections."""

import functools
import weakref
from collections.abc import Callable, Iterator, Mapping, MutableMapping
from datetime import datetime, timedelta
from random import Random
from typing import Any, Generic, NamedTuple, TypeVar, overload

from tarn import _ambient, _native
from tarn._time import MICROSECOND, Duration, Time, from_micros, to_micros, to_timedelta

K = TypeVar("K")
V = TypeVar("V")
D = TypeVar("D")

_collection = functools.cache(_native.Collection)
# The collections, by the names of their tables in a savepoint.
_declared: weakref.WeakValueDictionary[str, Any] = weakref.WeakValueDictionary()


class Timer(NamedTuple):
    """A timer that has fired."""

    due_us: int
    is_event_time: bool


class Context:
    """A stage gets this if its function has one more parameter. What comes through it is the same in a replay."""

    random: Random = _ambient.RANDOM
    """Fresh randomness, which is not fit for secrets."""

    def now_us(self) -> int:
        """The time, in microseconds since 1970. The clock is read once for each batch of records."""
        time_us = _native.now_us(True)
        if time_us is None:
            raise RuntimeError("only a stage has a context, and only while it runs")
        return time_us

    def now(self) -> datetime:
        """The same reading, in UTC."""
        return from_micros(self.now_us())

    def count(self, name: str, amount: int = 1) -> None:
        """Adds to this stage's counter of that name, which the status, the metrics and the console show.

        A takeover or a rollback counts nothing twice. A count stands even if the function goes on to raise. A stage may
        have 64 counters, with names of up to 100 bytes, and anything beyond that is counted as `(other)`.
        """
        try:
            _native.count(name, amount)
        except OverflowError:
            raise ValueError(f"counter {name!r} cannot rise by {amount}; give a number from 0 to 2**64 - 1") from None

    @property
    def key(self) -> Any:
        """The key of the record, or of the timer."""
        return _native.key()

    @property
    def watermark_us(self) -> int:
        """A record with an earlier event time is late. It stays 0 unless a source that has `time` leads here."""
        return _native.watermark_us()

    @property
    def timer(self) -> Timer:
        """In `on_timer`, the timer that has fired."""
        return Timer(*_native.timer())

    def set_timer(self, delay: Duration) -> None:
        """Has `on_timer` called for this key, once, when `delay` has passed.

        Every timer that is set fires. To call one off, note in the key's state that it no longer matters.
        """
        self.set_timer_at(self.now_us() + to_timedelta(delay) // MICROSECOND)

    def set_timer_at(self, due: Time) -> None:
        """Like `set_timer`, for a time by the worker's clock."""
        _native.set_timer(to_micros(due), False)

    def set_event_timer_at(self, due: Time) -> None:
        """Has `on_timer` called for this key, once, when the watermark reaches `due`."""
        _native.set_timer(to_micros(due), True)


CONTEXT = Context()


class Collection:
    """State that is too large to be read and written whole, or that should expire.

    Declare one at the top of a module. Inside `process` it stands for that stage's collection for the key at hand.
    Elements are copies, so write one back after changing it. With `time_to_live`, each vanishes that long after it was
    last written.
    """

    _kind: str

    def __init__(self, name: str, *, time_to_live: Duration | None = None) -> None:
        time: timedelta | None = None if time_to_live is None else to_timedelta(time_to_live)
        self._native = _collection(name, time)
        _declared[f"{self._kind}-{name}"] = self


class ValueState(Collection, Generic[V]):
    """One optional value for each key. See `Collection`."""

    _kind = "value"

    @overload
    def get(self) -> V | None: ...
    @overload
    def get(self, default: D) -> V | D: ...
    def get(self, default: object = None) -> object:
        return next(iter(self._native.value_get()), default)

    def set(self, value: V) -> None:
        self._native.value_set(value)

    def clear(self) -> None:
        self._native.value_clear()


class ListState(Collection, Generic[V]):
    """A queue for each key, oldest first. See `Collection`."""

    _kind = "list"

    def append(self, value: V) -> None:
        self._native.list_push(value)

    def popleft(self) -> V:
        found: list[V] = self._native.list_pop_front()
        if not found:
            raise IndexError("pop from an empty list")
        return found[0]

    def first(self, count: int) -> list[V]:
        """The oldest elements, without reading the rest."""
        return self._native.list_items(count)

    def clear(self) -> None:
        self._native.list_clear()

    def __iter__(self) -> Iterator[V]:
        return iter(self.first(len(self)))

    def __len__(self) -> int:
        return self._native.list_len()


class MapState(Collection, MutableMapping[K, V]):
    """A dictionary for each key. See `Collection`."""

    _kind = "map"

    def __getitem__(self, key: K) -> V:
        found: list[V] = self._native.map_get(key)
        if not found:
            raise KeyError(key)
        return found[0]

    def __setitem__(self, key: K, value: V) -> None:
        self._native.map_insert(key, value)

    def __delitem__(self, key: K) -> None:
        if not self._native.map_remove(key):
            raise KeyError(key)

    def __iter__(self) -> Iterator[K]:
        return iter(self._native.map_keys())

    def __len__(self) -> int:
        return self._native.map_len()

    def clear(self) -> None:
        self._native.map_clear()


class BroadcastView(Mapping[Any, Any]):
    """The broadcast state of the stage that is running."""

    def __init__(self, name: str, stored_keys: object, note_missing: Callable[[object], None]) -> None:
        self._name, self._stored_keys, self._note_missing = name, stored_keys, note_missing

    def __getitem__(self, key: Any) -> Any:
        found = _native.broadcast_get(self._name, self._stored_keys, key)
        if not found:
            self._note_missing(key)
            raise KeyError(key)
        return found[0]

    def __iter__(self) -> Iterator[Any]:
        return iter(_native.broadcast_keys())

    def __len__(self) -> int:
        return len(_native.broadcast_keys())

"""`tarn state set` and `tarn erase` on a Python job."""

import collections
import dataclasses
import hashlib
import json
from collections.abc import Callable, Mapping, MutableSequence
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from pathlib import Path
from typing import Annotated, Any, NamedTuple, TypedDict
from uuid import UUID
from zoneinfo import ZoneInfo

import pytest
import tarn
from support import JOBS, Launcher, wait_for
from tarn import _editing, _json

KEY = hashlib.sha256(b"1").hexdigest()[:20]


def test_a_keys_state_is_set_as_its_hints_say_and_erased_from_every_file(tmp_path: Path) -> None:
    def pay(count: int) -> list[Any]:
        launcher.send("payments", {"card": 1, "cents": 5})
        return sorted(launcher.values("out", 3 * count)[-3:])

    def has_key(path: Path) -> bool:
        try:
            return KEY.encode() in path.read_bytes()
        except (FileNotFoundError, IsADirectoryError):
            return False

    flags = ["--disk-reserve", "1MiB", "--parallelism", "2", "--silence", "10s"]
    with Launcher(tmp_path, JOBS / "edited.py", flags=flags) as launcher:
        launcher.await_protection()
        first = pay(1)
        for wrong, reason in [
            (["account", KEY, '{"count": 1, "blocked": "no"}'], "Expected `bool`"),
            (["account", KEY, '{"blocked": true}'], "lacks the field `count`"),
            (["table", KEY, '{"level": 1, "lvl": 2}'], "has no field `lvl`"),
            (["limits", "one", "null"], "is no key of stage"),
        ]:
            with pytest.raises(AssertionError, match=reason):
                launcher.tarn("state", "set", *wrong)
        for words in [
            ["account", KEY, '{"count": 40, "blocked": true}'],
            ["account", KEY, "[[7, 8]]", "--collection", "recent"],
            ["account", KEY, "[[5, 70]]", "--collection", "by-cents"],
            ["table", KEY, '{"level": 2}'],
            ["limits", "1", '{"level": 3}'],
            ["spent", KEY, "100", "--window", "1700000000000000"],
        ]:
            assert launcher.tarn("state", "set", *words).startswith("done")
        launcher.kill(0)
        assert pay(2) == [["account", 41, True, "[(7, 8), (1, 5)]", 71, False], ["limits", 3], ["table", 2]]
        launcher.tarn("checkpoint")
        assert json.loads(launcher.tarn("state", "spent", KEY))["state"]["windows"][0]["value"] == 105

        wait_for(lambda: len(launcher.await_protection()["workers"]) == 3)
        assert any(map(has_key, tmp_path.rglob("*")))
        launcher.tarn("erase", "--key", "1", "--stages", "limits", "--state-only")
        launcher.tarn("erase", "--key", KEY, "--all-stages")
        assert list(filter(has_key, tmp_path.rglob("*"))) == []
        assert pay(3) == first


@dataclasses.dataclass
class Card:
    last: collections.deque[int] = dataclasses.field(default_factory=lambda: collections.deque(maxlen=2))


class Named(TypedDict):
    name: str


@pytest.mark.parametrize(
    ("given", "hint", "initial", "expected"),
    [
        ('{"last": [1, 2, 3]}', Card, Card(), "Card(last=deque([2, 3], maxlen=2))"),
        ('{"n": 1.5, "seen": [1]}', Any, {"n": 0, "seen": set()}, "{'n': 1.5, 'seen': {1}}"),
        ('{"7": [1, 2]}', dict[int, tuple[int, int]], {}, "{7: (1, 2)}"),
        ('{"a": 2}', collections.Counter[str], collections.Counter(), "Counter({'a': 2})"),
        ('{"a": 2}', Any, collections.defaultdict(int), "defaultdict(<class 'int'>, {'a': 2})"),
        ("2.5", float, 0, "2.5"),
        ('{"7": 3}', dict[int, int], collections.Counter(), "Counter({7: 3})"),
        ('{"7": 0.5}', Mapping[int, float], collections.Counter(), "Counter({7: 0.5})"),
        ('{"7": 3}', dict[int, int], collections.defaultdict(int), "defaultdict(<class 'int'>, {7: 3})"),
        ('{"7": 3}', Annotated[dict[int, int], ""], {}, "{7: 3}"),
        ('[{"last": []}]', MutableSequence[Card], [], "[Card(last=deque([], maxlen=2))]"),
        ("[[1, 2]]", list[tuple[int, int]] | None, [], "[(1, 2)]"),
        ("[[1, 2]]", MutableSequence[tuple[int, int]], collections.deque(maxlen=1), "deque([(1, 2)], maxlen=1)"),
    ],
)
def test_json_gets_the_types_that_the_state_has(given: str, hint: Any, initial: object, expected: str) -> None:
    assert repr(_editing.parse_state(given, hint, initial)) == expected


@pytest.mark.parametrize(
    ("given", "hint", "initial"),
    [('{"name": "a", "age": 1}', Named, {}), ("{}", Any, {"n": 0}), ('{"n": "1"}', Any, {"n": 0}), ("1.5", int, 0)],
)
def test_json_that_the_stage_would_trip_over_is_refused(given: str, hint: Any, initial: object) -> None:
    with pytest.raises(Exception, match=r"field|Expected"):
        _editing.parse_state(given, hint, initial)


@pytest.mark.parametrize(
    ("given", "initial"), [('{"7": 3}', collections.Counter()), ('[{"a": 1}]', []), ('{"by": {"7": 3}}', {"by": {}})]
)
def test_contents_whose_type_nothing_gives_are_refused(given: str, initial: object) -> None:
    with pytest.raises(TypeError, match="hint with parameters"):
        _editing.parse_state(given, Any, initial)


@pytest.mark.parametrize(
    ("hint", "given", "cause"),
    [
        (dict, '{"7": 3}', "hint with parameters"),
        (list[dict[Any, int]] | None, '[{"7": 3}]', "hint with parameters"),
        (Any, "[1, 2]", "hint with parameters"),
        (dict[str, collections.deque[int]], '{"a": [1]}', "maxlen"),
    ],
)
def test_nothing_is_guessed_within_a_field(hint: Any, given: str, cause: str) -> None:
    cls = dataclasses.make_dataclass("Terminal", [("seen", hint), ("plain", dict)])
    with pytest.raises(TypeError, match=cause):
        _editing.parse_state(f'{{"plain": {{"a": 1}}, "seen": {given}}}', cls, cls({}, {}))


@pytest.mark.parametrize(
    "value",
    [
        datetime(2030, 1, 1, tzinfo=UTC),
        datetime(2030, 1, 1, 12, 0, 0, 5, tzinfo=ZoneInfo("Europe/Copenhagen")),
        datetime(2030, 1, 1),
        date(2030, 1, 1),
        datetime(2030, 1, 1, 12).time(),
        timedelta(days=2, seconds=3),
        UUID(int=7),
        Decimal("1.10"),
    ],
)
def test_what_is_shown_as_text_is_not_set_as_text_for_want_of_a_hint(value: object) -> None:
    cls = dataclasses.make_dataclass("Note", [("at", Any)])
    places: list[tuple[Callable[[Any], Any], Any, Any]] = [
        (lambda it: it, Any, None),
        (cls, cls, cls(None)),
        (lambda it: [it], Any, []),
        (lambda it: {"a": it}, dict[str, Any], {}),
        (lambda it: {it: 1}, dict, {}),
    ]
    for make, hint, initial in places:
        with pytest.raises(TypeError, match="does not say whether"):
            _editing.parse_state(_json.shown_state(make(value)), hint, initial)
        for text in ["blocked", "2030-01", "P", ""]:
            assert _editing.parse_state(_json.shown_state(make(text)), hint, initial) == make(text)
    assert _editing.parse_state('"0042"', Any, None) == "0042"
    assert _editing.parse_state('"2030-01-01"', str, None) == "2030-01-01"


def test_a_deque_in_a_named_tuple_has_the_maxlen_that_it_starts_with() -> None:
    class Pair(NamedTuple):
        total: int
        recent: collections.deque[int]

    value = _editing.parse_state("[1, [2]]", Pair, Pair(0, collections.deque(maxlen=3)))
    assert repr(value) == "Pair(total=1, recent=deque([2], maxlen=3))"


@pytest.mark.parametrize(("stage", "collection"), [("keep", "list edited-recent"), ("limits", None)])
def test_a_deque_in_a_collection_or_in_broadcast_state_is_not_given_a_guessed_maxlen(
    stage: str, collection: str | None
) -> None:
    def keep(_: int, __: None, limits: Mapping[int, collections.deque[int]]) -> None:
        recent.append(limits[0])

    job, recent = tarn.Job("edited"), tarn.ListState[collections.deque[int]]("edited-recent")
    limits: Any = job.source("limits", tuple[int, list[int]]).broadcast("limits")
    job.source("in", int).key_by(lambda it: it).process_with_broadcast(limits, keep)
    with pytest.raises(TypeError, match="maxlen"):
        job._parse_value(stage, collection, False, "[1]")

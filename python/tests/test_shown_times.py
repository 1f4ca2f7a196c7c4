"""`tarn state set`, given what `tarn state` shows, stores the same times in the same zones."""

import collections
import dataclasses
import json
import random
from datetime import UTC, datetime, time, timedelta, timezone, tzinfo
from decimal import Decimal
from pathlib import Path
from typing import Any, NamedTuple, TypedDict
from zoneinfo import ZoneInfo

import msgspec
import pytest
import tarn
from known_issues import launch
from tarn import _editing, _json, _native

COPENHAGEN = ZoneInfo("Europe/Copenhagen")
ZONES: list[tzinfo | None] = [
    *map(ZoneInfo, ["Europe/Copenhagen", "Europe/Moscow", "America/St_Johns", "Australia/Lord_Howe", "UTC"]),
    *(UTC, None, timezone(timedelta(hours=-5)), timezone(timedelta(hours=1), "C]ET"), timezone(timedelta(seconds=17))),
]
# Before standard time, an ordinary day, and the days on which Europe's clocks change.
DAYS = [datetime(1880, 1, 1), datetime(2030, 7, 1), datetime(2030, 3, 31), datetime(2030, 10, 27)]


class Span(NamedTuple):
    start: datetime
    note: str


class Booking(TypedDict):
    at: datetime | None


@dataclasses.dataclass
class Opening:
    at: time


class Visit(tarn.Record, tag=True, array_like=True):
    at: datetime


class Note(tarn.Record, tag=True, array_like=True):
    text: str


class Diary(tarn.State, rename="upper"):
    spans: list[Span] = []
    by_time: dict[datetime, Booking] = {}
    opening: Opening | None = None
    events: tuple[Visit | Note, ...] = ()
    recent: collections.deque[datetime] = msgspec.field(default_factory=collections.deque)
    others: tuple[Decimal, bytes, float, int, dict[int, str]] | None = None


def any_time(chance: random.Random) -> datetime:
    at = chance.choice(DAYS) + timedelta(minutes=chance.randrange(0, 240, 30), microseconds=chance.choice([0, 500]))
    first, second = (at.replace(tzinfo=zone, fold=fold) for zone in [chance.choice(ZONES)] for fold in (0, 1))
    return first if first.utcoffset() == second.utcoffset() else chance.choice([first, second])


def any_diary(chance: random.Random) -> Diary:
    def text() -> str:
        return str(json.loads(_json.shown_state(any_time(chance))))

    return Diary(
        [Span(any_time(chance), text()) for _ in range(2)],
        {any_time(chance): {"at": chance.choice([None, any_time(chance)])}},
        Opening(any_time(chance).timetz().replace(fold=0)),
        (Visit(any_time(chance)), Note(text())),
        collections.deque([any_time(chance)], 3),
        (Decimal("1.10"), b"\0\xff", 2.0, 2**63, {7: text()}),
    )


def test_setting_what_is_shown_stores_the_same_bytes() -> None:
    for seed in range(500):
        diary = any_diary(random.Random(seed))
        again = _editing.parse_state(_json.shown_state(diary), Diary, Diary(recent=collections.deque([], 3)))
        assert _native.encoded(again) == _native.encoded(diary), (diary, again)


@pytest.mark.parametrize(
    ("given", "expected"),
    [
        ("2030-01-01T12:00:00[Europe/Copenhagen]", "2030-01-01T12:00:00+01:00"),
        ("2030-01-01T12:00:00Z[!Europe/Copenhagen]", "2030-01-01T13:00:00+01:00"),
        ("2030-07-01T12:00:00+01:00[Europe/Copenhagen]", "write 2030-07-01T12:00:00+02:00[Europe/Copenhagen]"),
        ("2030-10-27T02:30:00[Europe/Copenhagen]", "+01:00[Europe/Copenhagen] or 2030-10-27T02:30:00+02:00"),
        ("2030-01-01T12:00:00+01:00[Europe/Atlantis]", "no time zone `Europe/Atlantis`"),
        ("2030-01-01T12:00:00+01:00[../../etc/passwd]", "no time zone"),
    ],
)
def test_a_time_is_read_in_its_zone_or_refused(given: str, expected: str) -> None:
    try:
        at, amount = _editing.parse(f'["{given}", 1.10]', tuple[datetime, Decimal])
    except ValueError as refusal:
        assert expected in str(refusal) and not expected[0].isdigit()
    else:
        assert (at.isoformat(), at.tzinfo, str(amount)) == (expected, COPENHAGEN, "1.10")


DUE = """
from datetime import datetime, timedelta
from zoneinfo import ZoneInfo
class Bill(tarn.State):
    due: datetime | None = None
def put_off(days: int, bill: Bill):
    bill.due = (bill.due or datetime(2030, 1, 1, 12, tzinfo=ZoneInfo("Europe/Copenhagen"))) + timedelta(days)
    return [bill.due]
def fail(due):
    raise ValueError
job = tarn.Job("bills", dead_letters="failed")
dues = job.source("in", int).key_by(lambda _: "a").process(put_off)
dues.sink("out")
dues.map(fail).sink("never")
"""


def test_a_time_that_is_set_still_follows_its_zone_and_only_state_shows_the_name(tmp_path: Path) -> None:
    with launch(tmp_path, DUE) as job:
        job.await_protection()
        job.send("in", 0)
        assert job.values("failed", 1)[0]["record"] == ["2030-01-01T12:00:00+01:00"]
        job.tarn("checkpoint")
        shown: Any = json.loads(job.tarn("state", "put_off", "a"))["state"]["value"]
        assert shown == {"due": "2030-01-01T12:00:00+01:00[Europe/Copenhagen]"}
        job.tarn("state", "set", "put_off", "a", json.dumps(shown))
        job.send("in", 181)
        assert job.values("out", 2) == [["2030-01-01T12:00:00+01:00"], ["2030-07-01T12:00:00+02:00"]]

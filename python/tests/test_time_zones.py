"""Windows that go by the clocks of a time zone."""

from datetime import UTC, datetime, timedelta, timezone, tzinfo
from functools import partial
from zoneinfo import ZoneInfo

import pytest
import tarn
from support import Start

HOUR = timedelta(hours=1)


def count(total: int, _: datetime) -> int:
    return total + 1


def days(zone: tzinfo | str) -> tarn.Job:
    job = tarn.Job("days")
    times = job.source("in", datetime, time=lambda it: it).key_by(lambda _: "all")
    windows, _ = times.window(timedelta(days=1), count, time_zone=zone)
    windows.map(lambda it: (it.start.strftime("%d %H:%M"), it.value)).sink("out")
    return job


COPENHAGEN = [["29 23:00", 24], ["30 23:00", 23], ["31 22:00", 1]]


@pytest.mark.parametrize(
    ("zone", "expected"),
    [
        (ZoneInfo("Europe/Copenhagen"), COPENHAGEN),
        ("Europe/Copenhagen", COPENHAGEN),
        (timezone(-3.5 * HOUR), [["29 03:30", 5], ["30 03:30", 24], ["31 03:30", 19]]),
        (UTC, [["29 00:00", 1], ["30 00:00", 24], ["31 00:00", 23]]),
    ],
)
def test_days_begin_at_midnight_in_their_zone(tarn_run: Start, zone: tzinfo | str, expected: list[object]) -> None:
    run = tarn_run(partial(days, zone))
    run.send("in", *(datetime(2024, 3, 29, 23, tzinfo=UTC) + it * HOUR for it in range(48)))
    run.end_input()
    assert run.take("out") == expected

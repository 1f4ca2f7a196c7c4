"""Python's times and durations, and the engine's microseconds since 1970."""

from datetime import UTC, datetime, timedelta, tzinfo

Duration = timedelta | float
"""A `timedelta`, or a number of seconds."""

Time = datetime | int
"""A `datetime` that has a time zone, or microseconds since 1970."""

EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
MICROSECOND = timedelta(microseconds=1)


def to_timedelta(duration: Duration) -> timedelta:
    if isinstance(duration, str):
        raise TypeError(f"{duration!r} is no duration; give a timedelta, such as timedelta(minutes=5), or seconds")
    return duration if isinstance(duration, timedelta) else timedelta(seconds=duration)


def to_micros(time: Time) -> int:
    if not isinstance(time, datetime):
        return time
    if time.tzinfo is None:
        raise ValueError(f"{time} has no time zone, so workers could read it differently; give it one")
    return (time - EPOCH) // MICROSECOND


def from_micros(time_us: int) -> datetime:
    return EPOCH + timedelta(microseconds=time_us)


def zone_name(zone: tzinfo | str | None) -> str | None:
    """What the engine knows a time zone by."""
    if zone is None or isinstance(zone, str):
        return zone
    # The name is the `key` of a ZoneInfo, and the `zone` of one from pytz.
    if isinstance(name := getattr(zone, "key", None) or getattr(zone, "zone", None), str):
        return name
    if isinstance(zone, tzinfo) and zone.utcoffset(None) is not None:
        return EPOCH.astimezone(zone).strftime("%z")
    raise ValueError(f'the time zone {zone!r} has no name; give one that has, such as ZoneInfo("Europe/Copenhagen")')

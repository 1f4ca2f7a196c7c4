"""Times with the names of their zones, as `tarn state` shows them and `tarn state set` reads them.

The name follows in brackets, as in RFC 9557: `2030-01-01T12:00:00+01:00[Europe/Copenhagen]`. A fixed offset that has a
name of its own ends with `[name=CET]`.
"""

import hashlib
import json
import re
from collections.abc import Callable
from datetime import datetime, time, timezone
from typing import Any
from zoneinfo import ZoneInfo

import msgspec
from msgspec import inspect as types
from tarn import _json_times

SUFFIXED = re.compile(r"([^\[]+)\[!?(.*)\]", re.DOTALL)
# As zones had before standard time.
OFFSET_WITH_SECONDS = re.compile(r".*[+-]\d\d:\d\d:[\d.]+")
OWN_NAME = "name="


def spell(at: datetime | time) -> str | None:
    """Gives nothing if its zone has no name."""
    zone = at.tzinfo
    if isinstance(zone, ZoneInfo):
        return f"{at.isoformat()}[{zone.key}]"
    if isinstance(zone, timezone) and zone.tzname(None) != timezone(zone.utcoffset(None)).tzname(None):
        return f"{at.isoformat()}[{OWN_NAME}{zone.tzname(None)}]"
    return None


def decode(given: str, hint: Any, dec_hook: Callable[[Any, Any], object]) -> Any:
    """As msgspec does, which itself takes no such time. It is given them as objects, only where the hint has a time."""
    times: dict[str, datetime | time] = {}
    # No text has its own hash in it.
    mark = hashlib.sha256(given.encode()).hexdigest()

    def set_aside(node: Any, raw: bytes) -> bytes:
        # On its way through a float, a number might lose digits.
        if isinstance(node, types.DecimalType):
            return b'"%s"' % raw if raw[:1] in b"-0123456789" else raw
        text = json.loads(raw)
        at = _read(text, datetime if isinstance(node, types.DateTimeType) else time) if isinstance(text, str) else None
        if at is None:
            return raw
        times[name := f"{mark}{len(times)}"] = at
        return json.dumps(name).encode()

    def put_back(plain: Any) -> Any:
        if isinstance(plain, dict):
            return {put_back(key): put_back(item) for key, item in plain.items()}
        if isinstance(plain, list):
            return list(map(put_back, plain))
        return times.get(plain, plain) if isinstance(plain, str) else plain

    cut = _json_times.Cutters(set_aside, (*_json_times.TIMES, types.DecimalType)).of(types.type_info(hint))
    marked = cut(given.strip().encode())
    if not times:
        return msgspec.json.decode(given, type=hint, dec_hook=dec_hook)
    return msgspec.convert(put_back(msgspec.json.decode(marked)), hint, str_keys=True, dec_hook=dec_hook)


def _read(text: str, cls: type[datetime] | type[time]) -> datetime | time | None:
    """Gives nothing for what msgspec can judge."""
    if not (suffixed := SUFFIXED.fullmatch(text)):
        return cls.fromisoformat(text) if OFFSET_WITH_SECONDS.fullmatch(text) else None
    written, name = suffixed.groups()
    at = cls.fromisoformat(written)
    offset = at.utcoffset()
    if name.startswith(OWN_NAME) and offset is not None:
        return at.replace(tzinfo=timezone(offset, name.removeprefix(OWN_NAME)))
    try:
        zone = ZoneInfo(name)
    except (KeyError, ValueError, OSError):
        raise ValueError(f"there is no time zone `{name}`; give a name such as Europe/Copenhagen") from None
    if isinstance(at, datetime) and written.endswith("Z"):
        return at.astimezone(zone)
    # When the clocks change, only the offset tells which of two instants is meant.
    readings = {it.utcoffset(): it for it in (at.replace(tzinfo=zone, fold=fold) for fold in (1, 0))}
    if offset in readings or (offset is None and len(readings) == 1):
        return readings.get(offset) or readings.popitem()[1]
    raise ValueError(
        f"the offset of `{text}` is not that of its zone; write {' or '.join(sorted(str(spell(it)) for it in readings.values()))}"
    )

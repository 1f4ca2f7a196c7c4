"""A savepoint's columns have the instant of a time with a named zone, and an import keeps that zone."""

from datetime import UTC, datetime
from pathlib import Path
from zoneinfo import ZoneInfo

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from known_issues import launch, settled
from support import Launcher

# An ordinary time, one that clocks skip, one that they repeat, and one from before standard time.
READINGS = [datetime(2031, 5, 1, 12), datetime(2024, 3, 10, 2, 30), datetime(2024, 11, 3, 1, 30), datetime(1850, 1, 1)]
TIMES = [it.replace(tzinfo=ZoneInfo("America/New_York"), fold=fold) for it in READINGS for fold in (0, 1)]
# Some copies of the zones' database have Berlin's double summer time there.
TIMES += [datetime(1945, 7, 1, tzinfo=ZoneInfo("Europe/Copenhagen"))] * 2
JOB = f"""
import datetime, zoneinfo

class Card(tarn.State):
    limit: int = 0
    until: datetime.datetime | None = None
    past: list[datetime.datetime] | None = None

def show(index: int, card: Card) -> str:
    if not card.limit:
        card.limit, card.until = 1, {TIMES!r}[index]
        card.past = [card.until]
    return f"{{index}} {{card}}"

job = tarn.Job("zones")
job.source("in", int).key_by(lambda it: it).process(show).sink("out")
"""


def shown(job: Launcher) -> list[str]:
    job.await_protection()
    job.send("in", *range(len(TIMES)))
    return sorted(job.values("out", len(TIMES)))


def test_a_time_with_a_named_zone_is_exported_as_its_instant(tmp_path: Path) -> None:
    with launch(tmp_path, JOB, "--dir", "first") as job:
        before = shown(job)
        job.tarn("savepoint", str(tmp_path / "monday"))
    table = pq.read_table(tmp_path / "monday/show/values").sort_by("key")
    rows, instants = table.to_pylist(), [it.astimezone(UTC) for it in TIMES]
    assert [(it["until"], it["past"]) for it in rows] == [(it, [it]) for it in instants]

    # Half of the rows are as stored format 23 exported them.
    for row in rows[:-2:2]:
        row.update(until=None, past=None, _exact=row["_exact"].removeprefix(b"\xff" * 8))
    # And one as format 24 did.
    in_berlin = datetime(1945, 6, 30, 21, tzinfo=UTC)
    rows[-1].update(until=in_berlin, past=[in_berlin], _exact=b"\xff" * 8 + rows[-1]["_exact"][8:])
    pq.write_table(pa.Table.from_pylist([it | {"limit": 2} for it in rows], table.schema), tmp_path / "mended.parquet")
    with launch(tmp_path, JOB, "--from", "monday", "--import", "show=mended.parquet") as job:
        assert shown(job) == [it.replace("limit=1", "limit=2") for it in before]


def test_a_machine_with_other_zones_changes_no_time(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    with launch(tmp_path, JOB, "--dir", "first") as job:
        before = shown(job)
        job.tarn("savepoint", str(tmp_path / "monday"))
    rows = pq.read_table(tmp_path / "monday/show/values")
    pq.write_table(
        pa.Table.from_pylist([it | {"limit": 2} for it in rows.to_pylist()], rows.schema), tmp_path / "mended"
    )
    # Python then goes by its package `tzdata`.
    monkeypatch.setenv("PYTHONTZPATH", "")
    with launch(tmp_path, JOB, "--from", "monday", "--import", "show=mended") as job:
        assert "this machine has other rules" in settled(job)
    with launch(tmp_path, JOB, "--from", "monday") as job:
        assert shown(job) == before

"""A backfill does not call itself complete while records wait in a `reorder` with no live job to follow."""

import json
from pathlib import Path

import pytest
from known_issues import script
from test_backfills import backfill, rows

REORDERED = """
job = tarn.Job("ledger")
job.source("entries", dict).key_by("account").reorder("number", first=0, name="turns").sink("out")
"""


def run(folder: Path, numbers: list[int], flags: str = "") -> str | None:
    entries = [{"account": "whole", "number": it} for it in (2, 1, 0)]
    entries += [{"account": "anne", "number": it} for it in numbers]
    (folder / "entries").write_text("".join(json.dumps(it) + "\n" for it in entries))
    flags = f"--input entries={folder}/entries --output out={folder}/out --parallelism 2 {flags}"
    return backfill(flags, script(folder, REORDERED))


@pytest.mark.parametrize("last", [3, 30_000])
def test_a_missing_number_fails_the_backfill_and_is_named(tmp_path: Path, last: int) -> None:
    complaint = run(tmp_path, [0, *range(2, last)]) or ""
    assert '"turns"' in complaint and "without number 1 of key anne" in complaint
    assert not list(tmp_path.glob("out/*.parquet"))


def test_a_number_that_comes_last_releases_all(tmp_path: Path) -> None:
    assert run(tmp_path, [0, *range(2, 30_000), 1]) is None
    assert len(rows(f"{tmp_path}/out")) == 30_003


def test_a_savepoint_may_have_records_that_wait(tmp_path: Path) -> None:
    assert run(tmp_path, [0, 2, 3], f"--save {tmp_path}/warm") is None
    assert len(rows(f"{tmp_path}/out")) == 4

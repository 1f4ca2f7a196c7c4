"""Savepoints, imports and boundaries with the optional fields of stored format 25 go on under this build.

`saved_starts` has what 519d9e4a left. Never make it again: see "Stored bytes" in CONTRIBUTING.md. Only that release can,
by running this as a script, since later ones refuse a backfill with no id and no `--until`.
"""

import contextlib
import json
import os
import subprocess
import sys
import tarfile
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from known_issues import settled, stop
from support import JOBS, PROGRAMS, Launcher, server, wait_for
from test_postgres import Database, create

FIXTURE = Path(__file__).parent / "saved_starts/25.tar.xz"
JOB = JOBS / "saved_starts.py"
FLAGS = ["--parallelism=1", "--silence=1s", "--disk-reserve=1MiB"]


def start(folder: Path, *flags: str) -> Launcher:
    return Launcher(folder, JOB, flags=[*FLAGS, *flags])


def sale(minute: int, card: str = "a") -> dict[str, Any]:
    return {"order_id": minute, "at": f"2026-12-01T12:{minute:02}:00Z", "card": card}


def manifest(savepoint: Path) -> Any:
    return json.loads((savepoint / "manifest.json").read_text())["job"]


@contextlib.contextmanager
def postgres(port: int) -> Iterator[str]:
    # PostgreSQL may run as a user who cannot reach `tmp_path`.
    with tempfile.TemporaryDirectory() as folder:
        Path(folder).chmod(0o755)
        with server("postgres", Path(folder), port) as address:
            yield address


@pytest.fixture
def folder(tmp_path: Path) -> Path:
    with tarfile.open(FIXTURE) as archive:
        archive.extractall(tmp_path)
    return tmp_path


def test_a_savepoint_knows_its_code_its_origin_and_its_output(folder: Path) -> None:
    saved = manifest(folder / "tuesday")
    assert saved["own_code"] and saved["output_ends"] and all(saved["provenance"].values())
    assert saved["inputs"]["read-in"]["first_partitions"] == 1
    with start(folder, "--dir=shadow", "--job-name=trial", "--from=tuesday", "--yes") as job:
        job.await_protection()
        assert "CANNOT CHECK" not in job.log.read_text()
        # Other code would fail at this key, since only a number is stored.
        job.send("in", 0, 7)
        assert sorted(job.values("out", 3)) == [1, 2, 3]


def test_an_import_that_has_yet_to_run_knows_its_code_and_where_latest_was(folder: Path) -> None:
    with start(folder, "--dir=first") as job:
        job.await_protection()
        # The input has two messages, of which the savepoint has counted one, and `latest` has passed over the other.
        job.send("in", 0, 7)
        assert job.values("out", 4) == [1, 2, 1, 2]


@pytest.mark.parametrize(("backfill", "sales", "doubts"), [("bare", [4], 3), ("until", [4], 1)])
def test_a_boundary_skips_only_by_an_id_or_until(folder: Path, backfill: str, sales: list[int], doubts: int) -> None:
    with start(folder, "--dir=live", f"--from={backfill}") as job:
        job.await_protection()
        job.send("sales", sale(0), sale(3), sale(1, "A"), sale(2))
        job.send("orders", sale(0), sale(3), sale(2), sale(4))
        assert job.values("orders-out", 2) == [4, 5]
        letters = job.values("failed", doubts)
        assert [it["record"]["stream"] for it in letters] == ["sales"] * doubts
        assert all("--until" in it["reason"] for it in letters) and job.values("sales-out", 1) == sales


def test_a_savepoint_knows_how_many_rows_its_table_had(folder: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("WRITES_TABLE", "1")
    assert manifest(folder / "two-rows")["table_sinks"]
    with postgres(30860) as address:
        for dump, refusal in ("one-row.sql", "table t has lost rows"), ("two-rows.sql", ""):
            database = create(address, "")
            subprocess.run(["psql", database.url, "-Xqf", folder / dump], check=True, stdout=subprocess.DEVNULL)
            with start(folder, f"--dir=of-{dump}", "--from=two-rows", "--yes", "--postgres", database.url) as job:
                outcome = settled(job)
                assert refusal in outcome and bool(outcome) == bool(refusal)
                if not refusal:
                    job.send("in", 7)
                    assert wait_for(lambda: database.values()[2:]) == ["3"]  # noqa: B023


def save_table(folder: Path, database: Database) -> None:
    with start(folder, "--dir=table", "--postgres", database.url) as job:
        job.await_protection()
        for count, name in enumerate(["one-row", "two-rows"]):
            job.send("in", 7)
            wait_for(lambda: database.values()[count:])  # noqa: B023
            if count:
                job.tarn("savepoint", "--stop", str(folder / name))
                job.process.wait()
            subprocess.run(["pg_dump", database.url, "--no-owner", f"--file={folder / name}.sql"], check=True)


def save(folder: Path) -> None:
    (folder / "history.jsonl").write_text("".join(json.dumps(sale(minute)) + "\n" for minute in range(3)))
    inputs = ["--input=sales=history.jsonl", "--input=orders=history.jsonl", "--parallelism=1"]
    for flags in ["--save=bare"], ["--save=until", "--until=2026-12-01T12:03:00Z"]:
        subprocess.run(
            [PROGRAMS / "tarn", "backfill", *inputs, *flags, "--", sys.executable, JOB], cwd=folder, check=True
        )
    with start(folder, "--dir=first") as job:
        job.await_protection()
        job.send("in", 7)
        job.lines("out", 1)
        job.tarn("savepoint", "--stop", str(folder / "monday"))
        job.process.wait()
    # A shadow that has moved has all that a savepoint can say of its origin.
    with start(folder, "--dir=trial", "--job-name=trial", "--from=monday") as job:
        job.await_protection()
        job.tarn("savepoint", "--stop", str(folder / "copy"))
    with start(folder, "--dir=shadow", "--job-name=trial", "--from=copy") as job:
        job.await_protection()
        job.send("in", 7)
        job.lines("out", 1)
        job.tarn("savepoint", str(folder / "tuesday"))
        stop(job)
    with start(folder, "--dir=first") as job:
        job.await_protection()
        job.send("in", 7)
        job.lines("out", 2)
        stop(job)
    # The launcher is killed at the check that follows its import.
    hang = f'[ "$1" = check ] && : > imported && exec /bin/sleep 5; exec python {JOB} "$@"'
    flags = [*FLAGS, "--dir=first", "--from=monday", "--start-at=latest", "--yes"]
    with Launcher(folder, "-c", hang, "job", flags=flags, program="/bin/sh"):
        wait_for((folder / "imported").exists)
    os.environ["WRITES_TABLE"] = "1"
    with postgres(30860) as address:
        save_table(folder, create(address, "CREATE TABLE t (it int)"))
    FIXTURE.parent.mkdir(exist_ok=True)
    names = "bare", "until", "tuesday", "shadow", "first", "two-rows", "one-row.sql", "two-rows.sql"
    with tarfile.open(FIXTURE, "x:xz") as archive:
        for name in names:
            for path in (folder / name).glob("*.log"):
                path.unlink()
            archive.add(folder / name, name)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        save(Path(scratch))

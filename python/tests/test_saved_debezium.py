"""What stored format 28 kept for a Debezium source goes on whole, and can be erased.

`saved_debezium` has what f3504233 left. Never make it again: see "Stored bytes" in CONTRIBUTING.md. Only that release can,
by running this as a script.
"""

import json
import tarfile
import tempfile
from pathlib import Path
from typing import Any

import pytest
from support import JOBS, Launcher

FIXTURE = Path(__file__).parent / "saved_debezium/28.tar.xz"
START_MS, UNCHANGED = 1_700_000_000_000, "__debezium_unavailable_value"

# Each is an operation, a key and a place in the log.
SAVED = [("c", 1, 1), ("t", 0, 2), ("r", 2, 3), ("c", 3, 4), ("u", 3, 5), ("c", 4, 6), ("c", 5, 7), ("c", 6, 8)]


def send(job: Launcher, *changes: tuple[str, int, int]) -> None:
    def line(op: str, id: int, lsn: int) -> str:
        after = {"level": lsn, "notes": UNCHANGED if op == "u" else f"notes of {id}"}
        value = {"op": op, "after": after, "source": {"ts_ms": START_MS + lsn, "lsn": lsn, "table": "customers"}}
        return json.dumps({"value": value} | ({} if op == "t" else {"key": json.dumps({"id": id})})) + "\n"

    job.tarn("send", "in", input="".join(line(*it) for it in changes))


def row(id: int, level: int) -> list[Any]:
    return [id, {"level": level, "notes": f"notes of {id}"}]


def start(folder: Path, parallelism: int) -> Launcher:
    flags = [f"--parallelism={parallelism}", "--partitions=1", "--silence=2s", "--disk-reserve=1MiB"]
    return Launcher(folder, JOBS / "saved_debezium.py", flags=flags)


@pytest.mark.parametrize("parallelism", [1, 3])
def test_a_saved_source_knows_its_rows_and_their_places(tmp_path: Path, parallelism: int) -> None:
    with tarfile.open(FIXTURE) as archive:
        archive.extractall(tmp_path)
    with start(tmp_path, parallelism) as job:
        job.await_protection()
        job.send("asks", *({"id": id, "at": 0} for id in [1, 3]))
        assert sorted(job.values("out", 2), key=str) == [[1, None], row(3, 5)]
        assert "erased 5 from" in job.tarn("erase", "--key=5", "--stages=now-rows,then-rows")

        # Two repeats, of which the truncation knows the first. Then updates of a snapshot's row and of a changed one.
        send(job, ("c", 1, 1), ("c", 3, 4), ("u", 2, 9), ("u", 3, 10), ("d", 6, 11), ("t", 0, 12))
        expected = [row(2, 9), row(3, 10), *([id, None] for id in [2, 3, 4, 6])]
        count = len(SAVED) + len(expected)
        assert sorted(job.values("changes", count)[len(SAVED) :], key=str) == sorted(expected, key=str)
        versions = [it[:2] for it in job.values("versions", count)[len(SAVED) :]]
        assert sorted(versions, key=str) == sorted(expected, key=str)
        assert "found no state for 4" in job.tarn("erase", "--key=4", "--stages=now-rows,then-rows")


def save(folder: Path) -> None:
    with start(folder, 1) as job:
        job.await_protection()
        send(job, *SAVED)
        job.values("changes", len(SAVED))
        job.values("versions", len(SAVED))
        job.tarn("stop")
        job.process.wait()
    with tarfile.open(FIXTURE, "w:xz") as archive:
        for path in sorted((folder / "tarn-data").iterdir()):
            if path.suffix != ".log":
                archive.add(path, path.relative_to(folder))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        save(Path(scratch))

"""`tarn erase` reaches the copy that a Debezium source keeps of a row, and no other row's."""

import hashlib
import json
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

import pytest
from support import Launcher, wait_for

IN_PYTHON = """
import tarn
class Customer(tarn.Record):
    name: str
class Payment(tarn.Record):
    id: int
job = tarn.Job("customers")
table = job.source("c", tarn.Debezium(int, Customer, columns=""))
job.source("p", Payment).key_by("id").join_table(table, lambda *_: None, name="join").sink("o")
table.map(lambda change: {"id": change[0], "name": change[1] and change[1].name}).sink("names")
job.main()
"""
IN_SQL = """
CREATE TABLE p (id INT, bank TEXT, at TIMESTAMP, WATERMARK FOR at AS at); CREATE TABLE o (id INT, name TEXT);
CREATE TABLE c (id INT, bank TEXT, name TEXT, at TIMESTAMP METADATA FROM 'source.timestamp', WATERMARK FOR at AS at,
    PRIMARY KEY ({key})) WITH (format = 'debezium-json', debezium_columns = '');
INSERT INTO o SELECT p.id, name FROM p JOIN c FOR SYSTEM_TIME AS OF p.at ON {on}
"""
IDS = range(20)


def name_of(id: int) -> str:
    return hashlib.sha256(b"%d" % id).hexdigest()[:20]


def change(op: str, id: int, lsn: int, name: str | None = None, columns: Sequence[str] = ("id",)) -> str:
    row = {"id": id, "bank": "north", "name": name or name_of(id)}
    value = {"op": op, "after": row, "source": {"ts_ms": 1_700_000_000_000 + lsn, "lsn": lsn}}
    return json.dumps({"key": json.dumps({it: row[it] for it in columns}), "value": value}) + "\n"


def saved_ids(job: Launcher, folder: Path) -> set[int]:
    job.tarn("checkpoint")
    files = []
    for path in (folder / "saved").rglob("*"):
        try:
            files.append(path.read_bytes())
        except (FileNotFoundError, IsADirectoryError):
            continue
    return {id for id in IDS if any(name_of(id).encode() in it for it in files)}


def launch(folder: Path, *words: str, program: str) -> Launcher:
    flags = ["--disk-reserve=1MiB", "--parallelism=3", "--silence=10s", "--checkpoint-interval=1h"]
    return Launcher(folder, *words, flags=[*flags, f"--checkpoints={folder / 'saved'}"], program=program, workers=2)


def test_an_erased_row_is_in_no_file_and_the_others_keep_their_large_columns(tmp_path: Path) -> None:
    (tmp_path / "job.py").write_text(IN_PYTHON)
    with launch(tmp_path, "job.py", program="python") as job:
        job.await_protection()
        job.tarn("send", "c", input="".join(change("c", id, 1) for id in IDS) + change("d", 5, 2))
        job.values("names", len(IDS) + 1)
        assert saved_ids(job, tmp_path) >= set(IDS) - {5}

        # Of a deleted row, only the key is left.
        assert "erased 5 from" in job.tarn("erase", "--key=5", "--stages=read-c-rows")
        assert "found no state for 5" in job.tarn("erase", "--key=5", "--stages=read-c-rows")
        erased = {0, 5, 7, 11, 19}
        job.tarn("erase", "--all-stages", *(f"--key={id}" for id in erased))
        kept = set(IDS) - erased
        assert saved_ids(job, tmp_path) == kept

        job.kill(0)
        updates = [change("u", id, 3, "__debezium_unavailable_value") for id in kept]
        job.tarn("send", "c", input="".join(updates) + change("u", 7, 3, "anew"))
        expected = [(id, name_of(id)) for id in [*IDS, *kept]] + [(5, None), (7, "anew")]
        assert Counter((it["id"], it["name"]) for it in job.values("names", len(expected))) == Counter(expected)


@pytest.mark.parametrize(
    ("columns", "on", "key", "other"),
    [
        (["id"], "p.id = c.id", "7", "08"),
        (["bank", "id"], "p.id = c.id AND p.bank = c.bank", '[7,"north"]', '[8,"south"]'),
    ],
)
def test_in_sql_a_row_is_erased_by_the_key_of_its_join(
    tmp_path: Path, columns: list[str], on: str, key: str, other: str
) -> None:
    (tmp_path / "job.sql").write_text(IN_SQL.format(key=", ".join(columns), on=on))
    with launch(tmp_path, program="job.sql") as job:
        job.await_protection()
        job.tarn("send", "c", input="".join(change("c", id, 1, columns=columns) for id in IDS))
        wait_for(lambda: saved_ids(job, tmp_path) == set(IDS) or None)
        job.tarn("erase", "--all-stages", f"--key={key}", f"--key={other}")
        assert saved_ids(job, tmp_path) == set(IDS) - {7}

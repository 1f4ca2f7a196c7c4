"""A live job and its backfill make the same rows of the same lines of JSON, and refuse the same lines."""

import json
import os
import subprocess
import sys
from pathlib import Path
from random import Random
from typing import Any

import pytest
import tarn
from sql_oracle.cases import Rehearsal
from support import PROGRAMS
from test_formats import read

SEEDS = range(int(os.environ.get("TARN_READER_SEEDS", "2")))
ENVELOPE = '{"schema": {}, "payload": {"id": 1}}'
# For each column, the JSON of values that either reader might take.
COLUMNS = {
    "card_country TEXT": ['"DK"', '""', "5411", "1.50", "true", '{"os": "\\u00e9"}', "[1,  2]"],
    "überweisung BIGINT": ["250", '" 5"', "12.00", "12.0", "1.5", "true", '"7"'],
    "is_blocked BOOLEAN": ["true", "1", "0", '"True"', '"no"', "2"],
    "paid_at TIMESTAMP": ['"2030-01-31 12:00:00"', '" 2030-01-31T12:00:00+02:00"', "1700000000.25", "17", '"17.5"'],
    "due_on DATE": ['"2030-01-31"', '"2030-01-31T00:00:00"', '"2030-01-31T01:00:00"', "20300131"],
    "fee DECIMAL(5, 2)": ["1.25", '" 1.25"', "1e2", "1000"],
}
SQL = """SET dead_letters = 'failed'; CREATE TABLE t (id INT, {0}) WITH (timestamp_unit = 's');
CREATE TABLE o (id INT, {0}); INSERT INTO o SELECT * FROM t""".format(", ".join(COLUMNS))
FIELDS = {
    "card_country": ['"DK"', "null"],
    "home_shop": ['{"shopName": "quay"}', '{"shop_name": "quay", "Shop-Name": "other"}', "{}"],
    "other_shops": ['[{"SHOP_NAME": "quay"}, {}]', "[]"],
}
PYTHON = """
import tarn
class Shop(tarn.Record):
    shop_name: str = "none"
class Payment(tarn.Record):
    id: int = 0
    card_country: str | None = "unknown"
    home_shop: Shop | None = None
    other_shops: list[Shop] = []
job = tarn.Job("copy")
job.source("t", Payment).map(repr).sink("o")
"""


def lines_of(seed: int, values: dict[str, list[str]], count: int) -> list[str]:
    random, lines = Random(seed), []
    for id in range(count):
        fields = [f'"id": {id}']
        for name in random.choices(list(values), k=random.randint(1, 3)):
            plain = name.split()[0]
            spelt = random.choice([plain, plain.capitalize(), plain.title().replace("_", ""), plain.replace("_", "-")])
            if not any(it.startswith(f'"{spelt}"') for it in fields):
                fields.append(f'"{spelt}": {random.choice(values[name])}')
        lines.append("{" + ", ".join(fields) + "}")
    return lines


def backfill(folder: Path, lines: list[str], *job: str) -> list[Any] | None:
    """Gives nothing if it refuses a row."""
    folder = folder / f"try-{len(list(folder.iterdir()))}"
    folder.mkdir()
    (folder / "t.jsonl").write_text("\n".join(lines))
    flags = ["--input=t=t.jsonl", "--output=o=out", "--format=jsonl", "--parallelism=1"]
    done = subprocess.run([PROGRAMS / "tarn", "backfill", *flags, *job], cwd=folder, capture_output=True, text=True)
    if done.returncode:
        assert "t.jsonl, line" in done.stderr, done.stderr
        return None
    return [json.loads(line) for it in folder.glob("out/*.jsonl") for line in it.read_text().splitlines()]


@pytest.mark.parametrize("seed", SEEDS)
def test_in_sql(tmp_path: Path, seed: int) -> None:
    lines, job = lines_of(seed, COLUMNS, 300), tmp_path / "job.sql"
    job.write_text(SQL)
    with Rehearsal() as rehearsal:
        sent = [["t", "", it] for it in [*lines, ENVELOPE]]
        live = rehearsal.run([{"start": {"sql": SQL, "parallelism": 1}}, {"send": sent}, "end"])["outputs"]
    assert 'it has the fields \\"schema\\", \\"payload\\", and none of \\"id\\"' in live["failed"][-1]
    rows = {row["id"]: row for row in map(json.loads, live["o"])}
    assert len(rows) > 150
    assert backfill(tmp_path, [lines[it] for it in rows], str(job)) == list(rows.values())
    refused = [line for id, line in enumerate(lines) if id not in rows]
    for line in [ENVELOPE, *refused[:6]]:
        assert backfill(tmp_path, ['{"id": 0}', line], str(job)) is None, line


@pytest.mark.parametrize("seed", SEEDS)
def test_in_python(tmp_path: Path, seed: int) -> None:
    lines, job = ['{"id": 1}', *lines_of(seed, FIELDS, 200)], tmp_path / "job.py"
    job.write_text(f"{PYTHON}job.main()")
    script: dict[str, Any] = {"__name__": __name__}
    exec(PYTHON, script)
    records, reasons = read(tarn.Json(script["Payment"]), *(it.encode() for it in [*lines, ENVELOPE]))
    assert backfill(tmp_path, lines, "--", sys.executable, str(job)) == records
    assert len(reasons) == 1 and "schemas.enable=false" in reasons[0]
    assert backfill(tmp_path, [lines[0], ENVELOPE], "--", sys.executable, str(job)) is None


class Sale(tarn.Record):
    card_country: str


def test_a_field_with_no_default_is_filled_by_another_spelling_too() -> None:
    records, reasons = read(tarn.Json(Sale), b'{"cardCountry": "DK"}', b'{"country": "DK"}')
    assert records == [repr(Sale("DK"))] and "missing required field" in reasons[0]

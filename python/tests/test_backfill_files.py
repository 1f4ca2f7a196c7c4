"""`tarn backfill` reads each file as its writer meant it, or says why it cannot."""

import contextlib
import subprocess
import sys
import uuid
import zipfile
from collections.abc import Callable, Iterator
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import duckdb
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support import JOBS, PROGRAMS

Writer = Callable[[], object]
NOON = datetime(2024, 3, 1, 12, tzinfo=UTC)
CARD = uuid.UUID(int=7)


@pytest.fixture(autouse=True)
def in_folder(tmp_path: Path) -> Iterator[None]:
    with contextlib.chdir(tmp_path):
        yield


def backfill(flags: str = "") -> "subprocess.CompletedProcess[str]":
    flags = f"--output out=out --parallelism 1 {flags}" + " --input in=lake" * ("--input" not in flags)
    command = [f"{PROGRAMS}/tarn", "backfill", *flags.split(), "--", sys.executable, str(JOBS / "backfilled_cells.py")]
    return subprocess.run(command, capture_output=True, text=True)


def column(name: str) -> list[Any]:
    return list(pd.read_parquet("out").sort_values("number")[name])


def path(name: str = "part") -> Path:
    Path("lake", name).parent.mkdir(parents=True, exist_ok=True)
    return Path("lake", name)


def text(contents: str, others: dict[str, str] | None = None) -> Writer:
    return lambda: [path(name).write_text(it) for name, it in ({"part": contents} | (others or {})).items()]


def parquet(columns: dict[str, Any], name: str = "part", **options: Any) -> Writer:
    return lambda: pq.write_table(pa.table({"id": [1]} | columns), path(name), **options)


def zipped() -> None:
    with zipfile.ZipFile(path(), "w") as archive:
        archive.writestr("part.csv", "id\n1\n")


READ: dict[str, tuple[Writer, str, list[str]]] = {
    "quoted empty text": (
        text('id,text,date\n1,"",""\n2,,\n3,"NULL",\n'),
        "",
        ["1 '' shop", "2 None shop", "3 'NULL' shop"],
    ),
    "all in quotes": (text('"id","text"\n"1",""\n'), "", ["1 None shop"]),
    "a null marker": (text("id\ttext\tchannel\n1\t\\N\t\\N\n2\t\t\n"), "--null \\N", ["1 None shop", "2 ''"]),
    "a file with only its header": (text("id\n1\n", {"rest": "id,more\n", "none": ""}), "", ["1 None shop"]),
    "a hidden folder": (text("id\n1\n", {"_staging/part": "id\n1\n"}), "", ["1 None shop"]),
    "ties": (
        text("id,at\n" + "".join(f"{n},2024-03-01T12:00Z\n" for n in range(8))),
        "--time in=at",
        [f"{n} None shop" for n in range(8)],
    ),
    "a zone": (
        parquet({"times": pa.array([[NOON]], pa.list_(pa.timestamp("us", "America/New_York")))}),
        "",
        ["1 None shop 2024-03-01 07:00:00-05:00"],
    ),
    "the end of time": (
        parquet({"times": [[NOON, NOON.replace(year=9999)]]}, use_deprecated_int96_timestamps=True, store_schema=False),
        "",
        ["1 None shop 2024-03-01 12:00:00+00:00 9999-03-01 12:00:00+00:00"],
    ),
    "the last day": (
        parquet({"date": [datetime.max.replace(tzinfo=UTC)]}),
        "",
        ["1 None shop 9999-12-31 23:59:59.999999+00:00"],
    ),
    "sixteen bytes": (parquet({"text": pa.array([b"4" * 16], pa.binary(16))}), "", [f"1 '{'4' * 16}' shop"]),
    "a uuid": (
        lambda: duckdb.execute(f"COPY (SELECT 1 AS id, '{CARD}'::UUID AS text) TO '{path()}' (FORMAT parquet)"),
        "",
        [f"1 '{CARD}' shop"],
    ),
    "brotli": (parquet({}, compression="brotli"), "", ["1 None shop"]),
    "a folder like a column": (parquet({"DATE": [NOON]}, "date=2024-03-01/part"), "", [f"1 None shop {NOON}"]),
}
REFUSED: dict[str, tuple[Writer, str, str]] = {
    "one bare row": (text("id,text\n1,a\n", {"rest": "2,text\n"}), "", "lake/rest: its first line is no header"),
    "a title": (text("Card payments,\nid,text\n1,a\n"), "", 'no header: it has "Card payments"'),
    "two spellings": (text("id,Text,TEXT\n1,a,b\n"), "", '"Text", "TEXT" all fit the field `text`'),
    "an empty cell": (text("id,text\n,a\n"), "", "`id`, since its cell is empty"),
    "a default or empty text": (text("id,channel\n1,web\n2,\n"), "", "row 3, field `channel`: an empty cell could be"),
    "a null or text": (text("id,text\n1,\\N\n"), "", "row 2, field `text`: \\N could be text"),
    "two open quotes": (text('id,text\n1,"a\n2,b\n3,"c\n'), "", "row 2 has a quote that is never closed"),
    "a date as a number": (text("id,day\n1,20240301\n"), "--time in=day", "20240301 could be a date"),
    "a decimal": (parquet({"text": pa.array([42], pa.decimal128(38, 0))}), "", "may have lost leading zeros"),
    "not a number": (text('{"id": 1, "beløb": NaN}\n'), "", "which has `NaN}`"),
    "zip": (zipped, "", "it is a zip archive"),
    "delta": (text("id\n1\n", {"_delta_log/0.json": "{}"}), "--input in=lake/p*", "a Delta table"),
    "hudi": (text("id\n1\n", {".hoodie/hoodie.properties": ""}), "", "a Hudi table"),
    "iceberg": (text("", {"data/a": "id\n1\n", "metadata/v1.metadata.json": ""}), "--input in=lake/data", "Iceberg"),
}


@pytest.mark.parametrize("case", READ)
def test_a_file_is_read_as_its_writer_meant_it(case: str) -> None:
    write, flags, expected = READ[case]
    write()
    done = backfill(flags)
    assert done.returncode == 0, done.stderr
    assert column("shown") == expected


@pytest.mark.parametrize("case", REFUSED)
def test_a_file_that_could_be_misread_is_refused_with_the_cause(case: str) -> None:
    write, flags, cause = REFUSED[case]
    write()
    done = backfill(flags)
    assert done.returncode != 0
    assert cause in done.stderr


def test_a_column_goes_by_its_name_in_any_alphabet_and_one_that_is_left_over_is_named() -> None:
    path().write_text("id,BELØB,txet,channel,times,date\n1,5,a,web,,\n")
    assert 'there is no column for "text", and no field for "txet"' in backfill().stderr
    assert column("amount") == [5]


def test_a_fraction_in_an_output_rounds_no_integer() -> None:
    path().write_text(f"id,beløb\n1,{2**53 + 1}\n2,0.5\n")
    assert backfill().returncode == 0
    assert column("amount") == [str(2**53 + 1), "0.5"]


def test_a_title_above_an_empty_row_is_named() -> None:
    text("Card payments,\n,\nid,text\n1,a\n")()
    Path("job.py").write_text('import tarn\njob = tarn.Job("any")\njob.source("in", dict).sink("out")\njob.main()\n')
    command = [f"{PROGRAMS}/tarn", "backfill", "--input=in=lake", "--output=out=out", "--", sys.executable, "job.py"]
    assert '"Card payments" is a title' in subprocess.run(command, capture_output=True, text=True).stderr

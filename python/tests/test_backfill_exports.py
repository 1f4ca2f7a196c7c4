"""What DuckDB, pandas, R, Excel and PostgreSQL export reaches a job as they meant it, or is refused with the cause."""

import gzip
import json
import subprocess
import sys
from pathlib import Path

import duckdb
import pandas as pd
import pytest
from support import PROGRAMS

HEAD = """
import tarn, typing, uuid
from datetime import *
class Card(tarn.Record):
    limit: int = 0
job = tarn.Job("exports")
"""
AT = pd.to_datetime(["2026-07-01 01:00"])


@pytest.fixture(autouse=True)
def in_folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


def put(name: str, text: str) -> None:
    Path(name).parent.mkdir(parents=True, exist_ok=True)
    Path(name).write_text(text)


def tarn(code: str, flags: str) -> str:
    """Gives the error, if there is one."""
    put("job.py", f"{HEAD}{code}\njob.main()\n")
    command = [f"{PROGRAMS}/tarn", *flags.split(), "--parallelism=1", "--", sys.executable, "job.py"]
    done = subprocess.run(command, capture_output=True, text=True, timeout=100)
    return done.stderr if done.returncode else ""


def backfill(code: str, flags: str) -> list[str] | str:
    code += '.map(lambda it: {"it": str(it)}).sink("out")'
    error = tarn(code, f"backfill --output=out=out --format=jsonl {flags}")
    return error or [json.loads(line)["it"] for file in Path("out").glob("part*") for line in file.open()]


def cells(hint: str, flags: str = "", name: str = "it", files: str = "f") -> list[str] | str:
    code = f"class Row(tarn.Record):\n    {name}: {hint}\njob.source('in', Row).map(lambda row: str(row.{name}))"
    return backfill(code, f"--input=in={files} {flags}")


def table(hint: str, flags: str = "") -> list[str] | str:
    put("in.csv", "value\na\nb\n")
    code = f"cards = job.source('cards', tarn.Changelog(tarn.Text(), {hint}))\n"
    code += "job.source('in', str).key_by(lambda it: it).join_table(cards, lambda _, row: str(row), name='join')"
    return backfill(code, f"--input=in=in.csv --input=cards=f {flags}")


def test_a_deletion_is_one_beside_an_index_and_a_column_of_times() -> None:
    pd.DataFrame({"key": list("aba"), "value": [5, 7, None], "at_s": [1767225600] * 2 + [1767312000]}).to_csv("f")
    assert table("int", "--time=cards=at_s --inexact-join=cards") == ["None", "7"]


def test_a_tables_value_may_be_json_in_a_cell() -> None:
    pd.DataFrame({"key": list("ab"), "value": ['{"limit": 5}', None], "offset": [0, 1]}).to_parquet("f")
    assert table("Card") == ["Card(limit=5)", "None"]


@pytest.mark.parametrize("name", ["data_{}.csv", "{:08x}.csv", "batch-{0}/{0:02x}f.csv"])
def test_the_tenth_file_comes_after_the_ninth(name: str) -> None:
    for number in range(12):
        put(f"f/{name.format(number)}", f"key,value\na,{number}\n")
    assert table("int") == ["11", "None"]


@pytest.mark.parametrize(
    ("name", "hint", "expected"),
    [("took_ms", "int", "5000"), ("took_s", "float", "5.0"), ("took", "timedelta", "0:00:05")],
)
def test_a_duration_keeps_its_length(name: str, hint: str, expected: str) -> None:
    pd.DataFrame({name: [pd.Timedelta(seconds=5)]}).to_parquet("f")
    assert cells(hint, name=name) == [expected]


def test_a_category_of_durations_keeps_their_length() -> None:
    pd.DataFrame({"ttl_ms": [pd.Timedelta(seconds=5)]}).astype("category").to_parquet("f")
    assert cells("int", name="ttl_ms") == ["5000"]


def test_a_column_of_json_is_json() -> None:
    duckdb.execute("COPY (SELECT to_json({'vip': false}) AS it) TO 'f' (FORMAT parquet)")
    assert cells("typing.Any") == ["{'vip': False}"]


def test_a_column_of_json_stays_as_it_is_for_text() -> None:
    duckdb.execute("COPY (SELECT unnest([to_json('x'), to_json(5)]) AS it) TO 'f' (FORMAT parquet)")
    assert cells("str") == ['"x"', "5"]


def test_a_coarser_unit_keeps_the_zone() -> None:
    pd.DataFrame({"it": AT.tz_localize("Europe/Copenhagen")}).to_parquet("f", coerce_timestamps="ms")
    assert cells("datetime") == ["2026-07-01 01:00:00+02:00"]


def test_local_times_for_spark_are_in_the_zone_given() -> None:
    pd.DataFrame({"it": AT}).to_parquet("f", flavor="spark")
    assert cells("datetime", "--time-zone=Europe/Copenhagen") == ["2026-07-01 01:00:00+02:00"]


@pytest.mark.parametrize(
    ("text", "hint", "flags", "expected"),
    [
        ('"id","it"\n1,"NA"\n2,NA\n', "str | None", "--null=NA", ["NA", "None"]),
        ('"id","it"\n"1","NA"\n', "str | None", '--null="NA"', ["None"]),
        ('id,it\n1,""\n', "uuid.UUID | None", "", ["None"]),
        ("id,it\n1,\n", "typing.Literal['a', 'b'] = 'a'", "", ["a"]),
        ("id,it\n1,NULL\n", "int | None", "", ["None"]),
        ("id,it\n1,NULL\n", "uuid.UUID | None", "", ["None"]),
        ("id,it\n1,\\N\n", "time | None", "", ["None"]),
        ("id,it\n1,NULL\n2,null\n", "typing.Literal['NULL'] | None", "--null=null", ["NULL", "None"]),
        ('it\r\na\r\n""\r\n" "\r\n', "str | None", "", ["a", "", " "]),
        ('it\r\na\r\n""\r\n" "\r\n\r\n', "str", "", ["a", "", " "]),
        ("it\na\n\nNULL\n\n", "str | None", "--null=NULL", ["a", "None"]),
        ("it\r\n\r\na\r\n\r\n\r\n", "str | None", "--null=", ["None", "a", "None", "None"]),
        ("id,it\n1,5\n,\n\n,\n", "int", "", ["5"]),
        ("id,it\n1,5\n\n", "int | None", "", ["5"]),
        ('it\n"{""a"": ""b\\n""}"\n', "dict[str, str]", "", ["{'a': 'b\\n'}"]),
        ("id\tit\n1\tCORP\\tom\n2\tCORP\\eve\n", "str", "", ["CORP\\tom", "CORP\\eve"]),
    ],
)
def test_a_cell_is_read_as_it_was_meant(text: str, hint: str, flags: str, expected: list[str]) -> None:
    put("f", text)
    assert cells(hint, flags) == expected


@pytest.mark.parametrize(
    ("text", "hint", "flags", "cause"),
    [
        ('"id","it"\n1,"NA"\n', "str | None", "--null=NA", "could be text or a null"),
        ("id,it\n1,False\n", "bool | str", "", "could be text or a boolean"),
        ("id,it\n1,card0042\n", "bytes", "", "could be the bytes themselves"),
        ("id,it\n1,4.00012E+15\n", "str", "", "what a spreadsheet leaves of a long number"),
        ("id\tit\n1\tCORP\\\\tom\n", "str", "", "a database's text format"),
        ('id\tit\n1\t"Ace"\n', "str", "--null=\\N", "a database's text format"),
        ("it\nCORP\\\\tom\n", "str", "", "a database's text format"),
        ("id|it\n1|CORP\\\\tom\n", "str", "", "a database's text format"),
        ('id\tit\n1\t"Ace\n2\tCORP\\\\tom\n3\t12"\n', "str", "--null=\\N", "a database's text format"),
        ("id,it\n1,a\n,\n", "str | None", "--null=NULL", "has nothing in it"),
        ("it\na\n\nb\n", "str", "", "could be a row"),
        ("it\na\n\nb\n", "str | None", "", "could be a row"),
        ("it\r\na\r\n\r\nb\r\n", "str | None", "", "could be a row"),
    ],
)
def test_a_cell_with_two_readings_is_refused(text: str, hint: str, flags: str, cause: str) -> None:
    put("f", text)
    assert cause in cells(hint, flags)


def test_a_folders_name_goes_by_the_null_given() -> None:
    put("f/it=NULL/part", "id\n1\n")
    put("f/it=null/part", "id\n2\n")
    assert cells("str | None", "--null=null") == ["NULL", "None"]


def test_a_null_key_is_none() -> None:
    put("f", '{"key": null, "value": "a"}\n')
    code = "job.source('in', tarn.WithMetadata(tarn.Text())).map(lambda it: repr(it.key))"
    assert backfill(code, "--input=in=f") == ["None"]


def test_a_pattern_leaves_out_no_folder_that_fits_it() -> None:
    for name, text in {"1.csv": "it\na\n", "2.csv/part-0.csv": "it\nb\n", "2.csv/_SUCCESS": "it\nc\n"}.items():
        put(f"f/{name}", text)
    assert "fits the folder 2.csv" in cells("str", files="f/*")
    assert cells("str", files="f/*.csv") == ["a", "b"]


def test_a_pattern_that_reaches_into_folders_takes_only_what_fits_it() -> None:
    put("f/1.csv/part-0.csv", "it\na\n")
    put("f/1.csv/part-0.csv.bak", "it\na\n")
    assert cells("str", files="f/**/*.csv") == ["a"]


def test_a_failed_export_and_a_broken_link_are_refused() -> None:
    Path("empty.gz").write_bytes(gzip.compress(b""))
    assert "empty.gz is empty" in cells("str", files="empty.gz")
    put("f/1.csv", "it\na\n")
    Path("f/2.csv").symlink_to("../unmounted/2.csv")
    assert "2.csv is a link to nothing" in cells("str")


@pytest.mark.parametrize(
    ("name", "cause"),
    [
        ("_temporary/0/part-1.parquet", "unfinished"),
        ("_delta_log/0.json", "a Delta table"),
        ("part-1.parquet.gzip", "part-1.parquet.gzip, row 1"),
        ("000001_0", "000001_0, row 1"),
        ("_other/part-1.parquet", "_other is passed over"),
        ("_part-1.parquet", "_part-1.parquet is passed over"),
        ("part-1.parquet.old", "Parquet under another name"),
        ("local.parquet", "its times have no zone"),
    ],
)
def test_an_import_examines_its_folder_as_a_backfill_does(name: str, cause: str) -> None:
    put(f"f/{name}", "")
    put("f/part-0.parquet.sha256", "0")
    pd.DataFrame({"key": ["a"], "last_us": [1]}).to_parquet("f/part-0.parquet")
    pd.DataFrame({"key": ["b"], "last_us": AT if name == "local.parquet" else ["no number"]}).to_parquet(f"f/{name}")
    code = """
class Seen(tarn.State):
    last_us: int = 0
def see(card: str, seen: Seen) -> str:
    return card
job.source("in", str).key_by(lambda it: it).process(see, name="cards").sink("out")"""
    assert cause in tarn(code, "run --import=cards=f --http=127.0.0.1:0")


def test_a_start_removes_what_a_killed_import_has_left() -> None:
    put("tarn-data/check/import-0/rows", "4000123412341234")
    assert "monday" in tarn("job.source('in', str).sink('out')", "run --from=monday --http=127.0.0.1:0")
    assert not Path("tarn-data/check/import-0").exists()


@pytest.mark.parametrize("hint", ["str | int", "typing.Literal['4000', 'a'] | None"])
def test_an_import_does_not_take_text_for_a_number(hint: str) -> None:
    pd.DataFrame({"key": ["a", "b", "c"], "shop": ["a", '"4000"', "4000"]}).to_parquet("f")
    code = f"""
class Seen(tarn.State):
    shop: {hint} = "a"
def see(card: str, seen: Seen) -> str:
    return card
job.source("in", str).key_by(lambda it: it).process(see, name="cards").sink("out")"""
    error = tarn(code, "run --import=cards=f --http=127.0.0.1:0")
    assert 'row 3, field `shop`: "4000" could be a string or a number' in error


@pytest.mark.parametrize("columns", ["it", "it, it AS other"])
def test_a_row_of_nulls_is_not_lost(columns: str) -> None:
    duckdb.execute(f"COPY (SELECT {columns} FROM (VALUES ('a'), (NULL)) AS rows(it)) TO 'f' (FORMAT csv)")
    assert "row 3 has nothing in it" in cells("str | None")
    assert cells("str | None", "--null=") == ["a", "None"]


def test_a_spreadsheets_empty_rows_are_no_rows_of_a_table() -> None:
    put("f", "key,value\na,5\n,\n,\n")
    assert table("int") == ["5", "None"]


@pytest.mark.parametrize(("hint", "value"), [("int", "5"), ("Card", '{"limit": 5}')])
@pytest.mark.parametrize("more", ["", ', "offset": 99'])
def test_a_deletion_whose_null_is_left_out_is_one(hint: str, value: str, more: str) -> None:
    put("f/1", f'{{"key": "a"{more}}}\n')
    put("f/2", f'{{"key": "b", "value": {value}{more}}}\n{{"key": "b"{more}}}\n')
    assert table(hint) == ["None", "None"]


@pytest.mark.parametrize(
    ("hint", "lines", "rows"),
    [
        ("int", '{"key": "a", "limit": 7}\n{"key": "b", "value": 5}', ["7", "5"]),
        (
            "Card",
            '{"key": "a", "tier": 1}\n{"key": "b", "tier": 1, "limit": 5, "value": 3}',
            ["Card(limit=0)", "Card(limit=5)"],
        ),
    ],
)
def test_a_row_is_no_deletion_just_because_another_has_a_value(hint: str, lines: str, rows: list[str]) -> None:
    put("f", lines)
    assert table(hint) == rows


def test_an_event_with_no_type_may_lack_a_field_called_value() -> None:
    put("f", '{"key": "a", "event": "click"}\n{"key": "b", "event": "buy", "value": 5}\n')
    code = "job.source('in', tarn.WithMetadata(tarn.Json())).map(lambda it: it.value['event'])"
    assert backfill(code, "--input=in=f") == ["click", "buy"]


def test_a_default_that_json_lacks_does_not_become_none() -> None:
    put("f", "cents\n5\n")
    code = "class Sale(typing.NamedTuple):\n    limit: float | None = float('inf')\n    cents: int = 0\n"
    assert "field `limit`" in backfill(code + "job.source('in', Sale)", "--input=in=f")


def test_a_field_called_value_that_is_left_out_has_its_default() -> None:
    put("f", '{"key": "a", "kind": "x", "value": 5}\n{"key": "b", "kind": "y"}\n')
    code = "class Coupon(tarn.Record):\n    kind: str\n    value: int | None = 10\n"
    code += "job.source('in', tarn.WithMetadata(tarn.Json(Coupon))).map(lambda it: it.value.value)"
    assert backfill(code, "--input=in=f") == ["5", "10"]


def test_an_empty_value_among_other_columns_is_refused_for_a_table_with_no_type() -> None:
    pd.DataFrame({"key": list("aa"), "value": ["gold", None], "offset": [0, 1]}).to_parquet("f")
    assert "could be a deletion" in table("typing.Any")
    assert table("str") == ["None", "None"]


def test_a_key_that_a_spreadsheet_has_cut_short_is_refused() -> None:
    put("f", "key,value\n4.00012E+15,a\n")
    assert "a spreadsheet leaves" in backfill("job.source('in', tarn.WithMetadata(tarn.Text()))", "--input=in=f")


def test_a_named_tuple_has_its_default_before_a_field_with_a_value() -> None:
    put("f", "tip,cents\n,5\n")
    code = "class Sale(typing.NamedTuple):\n    tip: int = 7\n    cents: int = 0\njob.source('in', Sale)"
    assert backfill(code, "--input=in=f") == ["Sale(tip=7, cents=5)"]

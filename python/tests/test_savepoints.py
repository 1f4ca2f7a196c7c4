"""Savepoints of Python jobs, and state that DuckDB and pandas read, make and mend."""

import contextlib
import json
import tarfile
from collections.abc import Iterator
from pathlib import Path

import duckdb
import pandas as pd
import pytest
import test_saved
from support import JOBS, Launcher

ACCOUNTS = """
    SELECT range AS key, sum(range) OVER (ORDER BY range) AS count, 0.25 AS mean, 'GOLD' AS tier,
           TIMESTAMPTZ '2024-02-29 12:00:00+00' AS opened, [7, range] AS last
    FROM range(1, 4)"""
GOLD = "mean=0.25, tier=<Tier.GOLD: 2>, opened=datetime.datetime(2024, 2, 29, 12, 0, tzinfo=datetime.timezone.utc)"
PLAIN = "mean=0, tier=<Tier.PLAIN: 1>, opened=None"


@pytest.fixture(autouse=True)
def in_folder(tmp_path: Path) -> Iterator[None]:
    with contextlib.chdir(tmp_path):
        yield


def sql(query: str) -> duckdb.DuckDBPyRelation:
    result = duckdb.sql(query)
    assert result is not None
    return result


def ledger(flags: str) -> Launcher:
    return Launcher(Path.cwd(), JOBS / "ledger.py", flags=["--disk-reserve", "1MiB", *flags.split()])


def pay(launcher: Launcher, cards: list[int], count: int) -> list[str]:
    launcher.await_protection()
    launcher.send("payments", *({"card": card, "cents": card * 100} for card in cards))
    return sorted(map(json.loads, launcher.values("out", count)))


@pytest.mark.parametrize("fixture", sorted(test_saved.FIXTURES.iterdir())[-1:], ids=lambda it: it.name)
def test_every_kind_of_value_and_state_goes_through_a_savepoint(tmp_path: Path, fixture: Path) -> None:
    with tarfile.open(fixture) as archive:
        archive.extractall(tmp_path)
    with test_saved.start(tmp_path, 2) as launcher:
        launcher.await_protection()
        launcher.tarn("savepoint", "--stop", "monday")
        launcher.process.wait()
    accounts = sql("SELECT key.brand, key.number, count FROM 'monday/account/values/*.parquet' ORDER BY 2")
    assert accounts.fetchall() == [("BLUE", 0, 22), ("RED", 1, 22), ("BLUE", 2, 21)]
    assert sorted(pd.read_parquet("monday/account/list-recent")["text"]) == [str(it) for it in range(56, 65)]
    for table in json.loads(Path("monday/manifest.json").read_text())["tables"]:
        folder, rows = Path("monday", table["files"][0]["path"]).parent, sum(it["rows"] for it in table["files"])
        assert len(pd.read_parquet(folder)) == len(sql(f"FROM '{folder}/*.parquet'").df()) == rows
    test_saved.assert_goes_on(tmp_path, 3, "--from", "monday", "--yes")


@pytest.mark.parametrize("start", ["earliest", "latest"])
def test_a_source_that_had_not_begun_keeps_its_starting_offsets_or_must_be_told_them(start: str) -> None:
    def loader(flags: str) -> Launcher:
        return Launcher(Path.cwd(), JOBS / "loader.py", flags=["--disk-reserve", "1MiB", *flags.split()])

    with loader("") as launcher:
        launcher.await_protection()
        launcher.send("history", 1)
        launcher.send("live", 4)
        Path("answer").touch()
        launcher.values("out", 1)
        launcher.tarn("savepoint", "--stop", "sunday")
        launcher.process.wait()
    Path("answer").unlink()
    with loader(f"--from sunday --yes --start-at history=earliest --start-at live={start}") as launcher:
        launcher.await_protection()
        launcher.send("live", 5)
        launcher.tarn("savepoint", "monday")
        Path("answer").touch()
        launcher.values("out", 2)
        launcher.tarn("stop")
        launcher.process.wait()
    with loader("--from monday --yes --start-at history=earliest") as launcher:
        if start == "latest":
            launcher.await_protection()
            # The original answered 5 after the savepoint, so that is repeated. It skipped 4, which its forerunner read.
            assert sorted(launcher.values("out", 3)) == [4, 5, 5]
            return
        assert launcher.process.wait(timeout=60) == 1
        assert 'before the job began to read stream "live"' in launcher.log.read_text()


def test_pandas_mends_a_savepoint() -> None:
    with ledger("--dir first") as launcher:
        pay(launcher, [1, 2, 3], 3)
        launcher.tarn("savepoint", "monday")
    accounts = pd.read_parquet("monday/account/values").sort_values("key").iloc[[2, 0]]
    accounts.loc[accounts["key"] == 1, "count"] = 40
    accounts["tier"] = accounts["tier"].astype("category")
    accounts.to_parquet("mended.parquet", index=True, compression="zstd")
    with ledger("--from monday --import account=mended.parquet --parallelism 2") as launcher:
        assert pay(launcher, [1, 2, 3], 3) == [
            f"1 Account(count=40, {PLAIN}, last=[100]) {{'quay': 100}}",
            f"2 Account(count=0, {PLAIN}, last=[]) {{'quay': 200}}",
            f"3 Account(count=1, {PLAIN}, last=[300]) {{'quay': 300}}",
        ]


def test_duckdb_makes_values_timers_and_collections() -> None:
    sql(ACCOUNTS).to_parquet("accounts.parquet")
    sql("SELECT 2 AS key, TIMESTAMPTZ '2020-01-01' AS due_us, 'processing' AS clock").to_parquet("timers.parquet")
    sql("FROM (VALUES (3, 'b', 1), (3, 'a', 2)) AS t(key, map_key, value)").to_parquet("shops.parquet")
    imports = ["account=accounts.parquet", "account/timers=timers.parquet", "account/map-shops=shops.parquet"]
    with ledger(" ".join(f"--import {it}" for it in imports)) as launcher:
        assert pay(launcher, [3], 2) == [
            "2 is reminded",
            f"3 Account(count=6, {GOLD}, last=[7, 3]) {{'b': 1, 'a': 2}}",
        ]


def test_a_reorder_starts_at_the_imported_number_but_keeps_what_a_savepoint_has() -> None:
    sql("SELECT 1 AS key, 5 AS next").to_parquet("turns.parquet")
    with ledger("--dir first --import turn=turns.parquet --parallelism 1 --partitions 1") as launcher:
        launcher.await_protection()
        launcher.send("numbered", *({"card": 1, "cents": number} for number in [3, 2, 6, 5]))
        assert [it["cents"] for it in launcher.values("ordered", 4)] == [3, 2, 5, 6]
        launcher.tarn("savepoint", "monday")
    with ledger("--from monday --import turn=turns.parquet") as launcher:
        assert launcher.process.wait(timeout=60) == 1
        assert "records may wait at that stage in the savepoint" in launcher.log.read_text()


@pytest.mark.parametrize(
    ("columns", "refusal"),
    [
        ("* REPLACE (key % 2 AS key)", "row 3, field `key`: an earlier row has the same key"),
        ("* REPLACE (key::text AS key)", "row 1, field `key`: its type is Utf8, but the state has an integer"),
        ("* REPLACE (nullif(count, 3) AS count)", "row 2, field `count`: it is null"),
        ("* REPLACE ([1, 3 / key] AS last)", "row 2, field `last.1`: 1.5 is not an integer"),
        ("* REPLACE (if(key = 2, 'SILVER', tier) AS tier)", 'row 2, field `tier`: "SILVER" is none of'),
        ("* EXCLUDE (opened)", "row 1, field `opened`: the file lacks it"),
        ("* RENAME (mean AS average)", "row 1, field `average`: the state has no place for it"),
    ],
)
def test_a_mistake_is_refused_with_its_file_row_and_field(columns: str, refusal: str) -> None:
    sql(f"SELECT {columns} FROM ({ACCOUNTS})").to_parquet("accounts.parquet")
    with ledger("--import account=accounts.parquet") as launcher:
        assert launcher.process.wait(timeout=60) == 1
        assert f"accounts.parquet, {refusal}" in launcher.log.read_text()

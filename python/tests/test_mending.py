"""An import changes only what the user has changed, and stores no key that a record could not have."""

from pathlib import Path
from typing import Any

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support import JOBS, Launcher

CARDS = 300
OLD, NEW = "123456", "654321"


def mended(folder: Path, flags: str) -> Launcher:
    return Launcher(folder, JOBS / "mended.py", flags=["--disk-reserve", "1MiB", *flags.split()])


def shown(launcher: Launcher) -> list[str]:
    launcher.await_protection()
    launcher.send("payments", *({"card": card} for card in range(CARDS)))
    return sorted(launcher.values("shown", CARDS))


def changed(value: Any) -> Any:
    match value:
        case dict():
            return {name: changed(it) for name, it in value.items()}
        case list() | tuple():
            return type(value)(map(changed, value))
        case str():
            return value.replace(OLD, NEW)
    return int(NEW) if value == int(OLD) else value


def test_one_changed_leaf_changes_no_other(tmp_path: Path) -> None:
    with mended(tmp_path, "--dir first") as launcher:
        before = shown(launcher)
        launcher.tarn("savepoint", str(tmp_path / "monday"))
    assert all(it.count(OLD) == 1 for it in before)
    table = pq.read_table(tmp_path / "monday/show/values")
    pq.write_table(pa.Table.from_pylist(changed(table.to_pylist()), table.schema), tmp_path / "mended.parquet")
    with mended(tmp_path, "--from monday --import show=mended.parquet") as launcher:
        assert shown(launcher) == [it.replace(OLD, NEW) for it in before]


@pytest.mark.parametrize(
    ("key", "refusal"),
    [("uuid()", "could stand for several"), ("uuid()::TEXT", "or a UUID"), ("'DEBIT'", "or an Enum")],
)
def test_a_key_with_no_hint_is_refused_if_it_could_have_several_types(tmp_path: Path, key: str, refusal: str) -> None:
    duckdb.execute(f"COPY (SELECT {key} AS key, [1] AS value) TO '{tmp_path}/counts.parquet'")
    with mended(tmp_path, "--import count=counts.parquet") as launcher:
        assert launcher.process.wait(timeout=60) == 1
        assert "counts.parquet, row 1, field `key`" in launcher.log.read_text()
        assert refusal in launcher.log.read_text()

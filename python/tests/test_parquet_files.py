"""A Parquet file gives all its rows as they were written, or is refused. An output keeps its digits."""

import contextlib
import struct
import subprocess
import sys
from collections.abc import Callable, Iterator
from datetime import date, datetime
from decimal import Decimal
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from known_issues import launch, settled
from support import PROGRAMS

COUNT = 1000
FILE = Path("in.parquet")
SUMS = """
from datetime import datetime
class Card(tarn.State):
    cents: int = 0
    since: datetime | None = None
def show(_: int, card: Card):
    yield card.cents
job = tarn.Job("sums")
job.source("in", int).key_by(lambda it: f"card-{it}").process(show, name="cards").sink("out")
"""


@pytest.fixture(autouse=True)
def in_folder(tmp_path: Path) -> Iterator[None]:
    with contextlib.chdir(tmp_path):
        yield


def run(*words: str) -> Any:
    """Gives the output's rows, or the refusal."""
    command = [str(PROGRAMS / "tarn"), "backfill", "--output=o=out", "--parallelism=1", *words]
    done = subprocess.run(command, capture_output=True, text=True)
    return done.stderr if done.returncode else pq.read_table("out").to_pylist()


def copy(columns: str, *flags: str, file: Path = FILE) -> Any:
    Path("job.sql").write_text(f"CREATE TABLE t ({columns}); CREATE TABLE o ({columns}); INSERT INTO o SELECT * FROM t")
    return run(f"--input=t={file}", *flags, "job.sql")


def write(since: int = 0, notes: dict[str, str] | None = None) -> None:
    """`since` counts days."""
    times = pa.array([since * 86_400_000] * COUNT, pa.timestamp("ms", "UTC"))
    columns = {"key": [f"card-{it}" for it in range(COUNT)], "cents": [777_777] * COUNT, "since": times}
    table = pa.table(columns).replace_schema_metadata(notes)
    pq.write_table(table, FILE, write_page_checksum=True, compression="none", use_dictionary=False)


def with_counts(total: int, of_group: int = COUNT) -> Callable[[], None]:
    def field(count: int) -> bytes:
        """Both are field 3 of their structures. Each is written in two bytes, so that the footer keeps its length."""
        return bytes([0x16, count << 1 & 127 | 128, count >> 6])

    def spoil() -> None:
        write()
        head, _, rest = FILE.read_bytes().partition(field(COUNT) + b"\x19")
        middle, _, tail = rest.rpartition(field(COUNT))
        FILE.write_bytes(head + field(total) + b"\x19" + middle + field(of_group) + tail)
        footer = pq.read_metadata(FILE)
        assert (footer.num_rows, footer.row_group(0).num_rows) == (total, of_group)

    return spoil


def flip_a_bit() -> None:
    write()
    FILE.write_bytes(FILE.read_bytes().replace(struct.pack("<3q", *[777_777] * 3), struct.pack("<3q", 1, 2, 3), 1))


SPOILT: dict[str, Callable[[], None]] = {
    "and its row groups have only": with_counts(COUNT + 1),
    "and its pages have 1000": with_counts(0, COUNT + 1),
    "a row group that has values counts 0 rows": with_counts(0, 0),
    "checksum": flip_a_bit,
    "old calendar": lambda: write(-719_164, {"org.apache.spark.legacyDateTime": ""}),
    "Spark's old": lambda: write(-719_164, {"org.apache.spark.version": "2.4.8"}),
}


def test_a_footer_with_no_total_hides_no_row() -> None:
    with_counts(0)()
    assert len(copy("cents BIGINT")) == COUNT
    with launch(Path.cwd(), SUMS, f"--import=cards={FILE}") as job:
        job.await_protection()
        job.send("in", 999)
        assert job.values("out", 1) == [777_777]


@pytest.mark.parametrize("complaint", SPOILT)
def test_a_file_that_would_be_misread_is_refused(complaint: str) -> None:
    SPOILT[complaint]()
    assert complaint in copy("cents BIGINT, since TIMESTAMP")
    with launch(Path.cwd(), SUMS, f"--import=cards={FILE}") as job:
        assert complaint in settled(job)


@pytest.mark.parametrize(("since", "columns"), [(0, "since TIMESTAMP"), (-719_164, "cents BIGINT")])
def test_sparks_old_calendar_matters_only_for_early_days_that_are_read(since: int, columns: str) -> None:
    write(since, {"org.apache.spark.legacyDateTime": ""})
    assert len(copy(columns)) == COUNT


def test_an_early_time_of_spark_3_0_is_refused_as_int96() -> None:
    table = pa.table({"at": [datetime(1, 1, 1)], "day": [date(1, 1, 1)]})
    notes = {"org.apache.spark.version": "3.0.1"}
    pq.write_table(table.replace_schema_metadata(notes), FILE, use_deprecated_int96_timestamps=True)
    assert "old calendar" in copy("at TIMESTAMP")
    assert copy("day DATE") == [{"day": "0001-01-01"}]


def test_an_early_date_of_spark_2_is_refused() -> None:
    table = pa.table({"day": [date(1582, 10, 15), date(1582, 10, 14)]})
    pq.write_table(table.replace_schema_metadata({"org.apache.spark.sql.parquet.row.metadata": "{}"}), FILE)
    assert "row 2, field `day`" in copy("day DATE")


def test_a_declared_decimal_is_written_as_one() -> None:
    amounts = ["1234.567890123456789012", "-1.000000000000000001"]
    Path("in.csv").write_text("amount,fee,none\n" + "".join(f"{it},0.1,\n" for it in amounts))
    rows = copy("amount DECIMAL(38, 18), fee DECIMAL(5, 2), none DECIMAL(5, 0)", file=Path("in.csv"))
    assert rows == [{"amount": Decimal(it), "fee": Decimal("0.1"), "none": None} for it in amounts]
    assert pq.read_table("out").schema.types == [pa.decimal128(38, 18), pa.decimal128(5, 2), pa.decimal128(5, 0)]


def test_a_number_that_a_double_would_round_is_written_as_text() -> None:
    code = "job.source('t', dict).map(lambda it: {'huge': 10**20 + it['n'], 'real': 1e20 / 3}).sink('o')"
    Path("job.py").write_text(f"import tarn\njob = tarn.Job('wide')\n{code}\njob.main()")
    Path("in.jsonl").write_text('{"n": 1}')
    assert run("--input=t=in.jsonl", "--", sys.executable, "job.py") == [{"huge": str(10**20 + 1), "real": 1e20 / 3}]


def test_local_times_may_be_of_any_year() -> None:
    Path("in.csv").write_text("at\n9999-12-31 00:00:00\n1800-01-01 12:00:00\n")
    rows = copy("at TIMESTAMP", "--time-zone=America/New_York", file=Path("in.csv"))
    assert [it["at"] for it in rows] == ["9999-12-31T05:00:00Z", "1800-01-01T16:56:02Z"]

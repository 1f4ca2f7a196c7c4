"""`tarn backfill` of Python jobs, on files as people and their tools write them."""

import contextlib
import gzip
import json
import os
import re
import subprocess
import sys
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import duckdb
import pandas as pd
import pytest
from known_issues import launch, script, settled
from support import EXAMPLES, JOBS, PROGRAMS, ROOT, Launcher, reserve_port

CLEAN = '''id,at,card,price,is_online,tip,note
3,2024-03-01T13:00:00Z,007,0.10,true,,"a, ""b"""
1,2024-03-01T12:00:00Z,007,12.50,false,5,é
2,2024-03-01T12:30:00Z,12,3.00,true,0,
'''
SHOWN = [
    (1, "2024-03-01 12:00:00+00:00 007 12.50 False 5 'é'"),
    (2, "2024-03-01 12:30:00+00:00 12 3.00 True 0 None"),
    (3, "2024-03-01 13:00:00+00:00 007 0.10 True None 'a, \"b\"'"),
]
TYPED = "FROM read_csv('clean.csv', types={card: 'TEXT', price: 'DECIMAL(9, 3)'})"


@pytest.fixture(autouse=True)
def in_folder(tmp_path: Path) -> Iterator[None]:
    with contextlib.chdir(tmp_path):
        Path("clean.csv").write_text(CLEAN)
        yield


def backfill(flags: str, job: Path = JOBS / "backfilled.py") -> str | None:
    """Gives its complaint, if it failed."""
    command = [f"{PROGRAMS}/tarn", "backfill", *flags.split(), "--", sys.executable, str(job)]
    done = subprocess.run(command, capture_output=True, text=True)
    return done.stderr if done.returncode else None


def rows(folder: str) -> list[Any]:
    return duckdb.execute(f"FROM '{folder}/*.parquet' ORDER BY 1").fetchall()


def frame(zone: str | None = "UTC", unit: str = "ns") -> Any:
    table = pd.read_csv("clean.csv", dtype={"card": str}, parse_dates=["at"])
    return table.assign(at=table["at"].dt.tz_convert(zone).dt.as_unit(unit))


def write(text: str) -> Callable[[], object]:
    return lambda: Path("in").write_bytes(text.encode())


def copy(options: str) -> Callable[[], object]:
    return lambda: duckdb.connect().execute(f"SET TimeZone = 'Asia/Kolkata'; COPY ({TYPED}) TO 'in' ({options})")


WRITERS = {
    "windows": write("\ufeff" + CLEAN.replace("\n", "\r\n") + ",,,,,,\r\n\r\n"),
    "headings": write(CLEAN.replace("is_online,tip", "Is Online,TIP").replace("true", "TRUE").rstrip()),
    "gzip": lambda: Path("in").write_bytes(gzip.compress(CLEAN.encode())),
    "pandas csv": lambda: frame("America/New_York").iloc[:, ::-1].assign(retries=None).to_csv("in", sep=";"),
    "pandas json": lambda: frame().to_json("in", orient="records", lines=True, date_format="iso"),
    "pandas parquet": lambda: frame("Asia/Tokyo").astype({"card": "category"}).assign(more=b"\xff").to_parquet("in"),
    "milliseconds": lambda: frame(unit="ms").to_parquet("in", compression="zstd"),
    "spark": lambda: frame(None).to_parquet(
        "in", use_deprecated_int96_timestamps=True, store_schema=False, partition_cols=["card"]
    ),
    "duckdb csv": copy("FORMAT csv, DELIMITER '\t', COMPRESSION zstd"),
    "duckdb json": copy("FORMAT json"),
    "duckdb parquet": copy("FORMAT parquet, PARTITION_BY (tip, note)"),
}


@pytest.mark.parametrize("writer", WRITERS)
def test_files_of_every_tool_give_the_same_records(writer: str) -> None:
    WRITERS[writer]()
    if Path("in").is_dir():
        Path("in/_SUCCESS").write_text("{")
        Path("in/.part-0.parquet.crc").write_bytes(b"crc\0")
    assert backfill("--input payments=in --output shown=out --parallelism 1") is None
    assert rows("out") == SHOWN


@pytest.mark.parametrize(
    ("writer", "complaint"),
    [
        (write(CLEAN.replace("12.50", "$12")), 'in, row 3, field `price`: "$12" is not a number'),
        (write(CLEAN.replace(",5,", ",1.000,")), 'in, row 3, field `tip`: "1.000" is not an exact integer'),
        (write(CLEAN.replace("2024-03-01T13", "01/03/2024 13")), "in, row 2, field `at`"),
        (write(CLEAN.replace("\n2,", "\n,")), "in, row 4: ValidationError: Object missing required field `id`"),
        (write(CLEAN.replace("é", '"é')), "in: row 3 has a quote that is never closed"),
        (write(CLEAN.replace("é", "a,b")), "in: row 3 has 8 cells, and the header 7"),
        (lambda: Path("in").write_text(CLEAN, "cp1252"), "in: row 3, column 7: it is not text in UTF-8"),
        (lambda: Path("in").write_bytes(gzip.compress(CLEAN.encode())[:-9]), "cannot read in"),
        (lambda: frame().astype({"card": int}).to_parquet("in"), "in, row 1, field `card`: the number 7 is not text"),
        (lambda: frame(None).to_parquet("in"), "in, row 1, field `at`: 2024-03-01T13:00:00 has no time zone"),
    ],
)
def test_a_row_that_could_be_misread_is_refused_by_name(writer: Callable[[], object], complaint: str) -> None:
    writer()
    assert complaint in str(backfill("--input payments=in --output shown=out --parallelism 1"))
    assert not list(Path("out").iterdir())


def test_times_without_a_zone_are_in_the_one_that_is_given() -> None:
    frame("Europe/Paris").assign(at=lambda it: it["at"].dt.tz_localize(None)).to_parquet("in")
    assert backfill("--input payments=in --output shown=out --time-zone Europe/Paris --parallelism 1") is None
    assert rows("out") == SHOWN


def test_features_tables_stubs_and_the_clock_follow_the_history() -> None:
    Path("owners.csv").write_text("card,name\n007,Ann\n")
    inputs = '--input payments=clean.csv --input owners=owners.csv --key owners=card --stub risk={"level":7}'
    assert backfill(f"{inputs} --output scores=scores --output nags=nags --parallelism 2") is None
    ann, risk = {"name": "Ann"}, "Risk(level=7)"
    assert rows("scores") == [(1, 1, ann, risk), (2, 1, None, risk), (3, 2, ann, risk)]
    assert list(pd.read_parquet("nags")["now"]) == [f"2024-03-01 {it}" for it in ("12:25", "12:50", "13:15")]


def test_the_live_job_skips_what_the_backfill_has_counted() -> None:
    frame().to_parquet("in")
    # More than the live job remembers one by one.
    duckdb.execute("COPY (SELECT range AS id, 1700000000000 + id // 2 AS at_ms FROM range(270001)) TO 'refunds.csv'")
    inputs = "--input payments=in --input refunds=refunds.csv --time refunds=at_ms"
    assert backfill(f"{inputs} --save warm --parallelism 2 --clock-step 1s") is None
    with Launcher(Path.cwd(), JOBS / "backfilled.py", flags=["--disk-reserve", "1MiB", "--from", "warm"]) as launcher:
        launcher.await_protection()
        again = {"id": 2, "at": "2024-03-01T14:30:00+02:00", "card": "12", "price": "3", "is_online": True, "tip": 0}
        refunds = [{"id": id, "at_ms": 1700000000000 + id // 2} for id in (5, 269_999, 270_000, 270_001, 270_002)]
        very_late = {"id": -1, "at_ms": 1700000000000}
        for stream, values in ("payments", [again, again | {"id": 4}]), ("refunds", [*refunds, very_late]):
            launcher.tarn("send", stream, input="".join(json.dumps({"key": "", "value": it}) + "\n" for it in values))
        assert launcher.values("counts", 1) == [{"id": 4, "count": 2}]
        counts = [tuple(it.values()) for it in launcher.values("refund-counts", 3)]
        assert counts == [(270_001, 270_002), (270_002, 270_003), (-1, 270_004)]


def test_an_endpoint_answers_its_history_by_the_times_in_the_file() -> None:
    times = enumerate(["2024-03-01T14:00Z", "2024-03-01T12:00Z", "2024-03-01T12:30Z"])
    Path("in").write_text("id,card,terminal,cents,sent\n" + "".join(f"p{id},ann,quay,5,{at}\n" for id, at in times))
    flags = "--input authorise-requests=in --time authorise-requests=sent --output authorise-replies=out"
    assert backfill(f"{flags} --parallelism 2", EXAMPLES / "authorise.py") is None
    answers = pd.read_parquet("out").sort_values("id")
    assert (list(answers["count_1h"]), list(answers["count_1d"])) == ([1, 1, 2], [3, 1, 2])


def test_formats_need_no_registry_and_no_stage_holds_records_back_at_the_end() -> None:
    Path("labels.csv").write_text("key,name,number\nk,007,007\n")
    outputs = " ".join(f"--output {name}={name}" for name in ("ordered", "pairs", "texts", "failed"))
    flags = f"--input sales=clean.csv --input labels=labels.csv {outputs} --parallelism 2"
    assert backfill(flags, JOBS / "backfilled_formats.py") is None
    assert rows("ordered") == [(1, "2024-03-01T12:00:00Z", "unknown"), (3, "2024-03-01T13:00:00Z", "unknown")]
    assert rows("pairs") == [([1, 1], "1.5"), ([1, 2], "1.5"), ([2, 2], '"two"'), ([2, 3], '"two"'), ([3, 3], None)]
    assert rows("texts") == [(None, b"b'k' 007 7")]
    assert len(rows("failed")) == 1


def test_the_manuals_walk_through_works_as_pasted() -> None:
    section = (ROOT / "docs/backfills.md").read_text().split("\n## ")[1]
    with reserve_port() as live, reserve_port() as shadow:
        address, other = (f"127.0.0.1:{it.getsockname()[1]}" for it in (live, shadow))
        script = "".join(re.findall(r"```sh\n(.*?)```", section, re.DOTALL)).replace("127.0.0.1:7071", other)
        settings = {"TARN_HTTP": address, "TARN_URL": f"http://{address}", "TARN_DISK_RESERVE": "1MiB"}
        variables = os.environ | settings | {"PATH": f"{PROGRAMS}:{os.environ['PATH']}"}
        printed = subprocess.check_output(["timeout", "180", "bash", "-ec", script], env=variables, text=True)
    assert re.findall(r'"spent_30d":(\d+)', printed) == ["321", "4321", "321", "4321", "321", "4321", "4321"]


def test_the_fraud_example_equals_its_batch_query() -> None:
    subprocess.run([sys.executable, ROOT / "examples/fraud/backfill.py", ROOT / "target/release", "20000"], check=True)


def test_a_renamed_source_does_not_count_the_files_again() -> None:
    code = """
job = tarn.Job("renamed", version=1)
job.source("in", dict, name="{name}", time="at_us").sink("out")
"""
    pd.DataFrame({"id": [1], "at_us": 1_700_000_000_000_000}).to_parquet("in")
    assert backfill("--input in=in --save warm", script(Path.cwd(), code.format(name="old"))) is None
    renamed = code.format(name="new").replace("version=1", "version=2") + 'job.discard("old", since=2)'
    with launch(Path.cwd(), renamed, "--from", "warm") as job:
        assert 'with source "old", which this job calls "new"' in settled(job)
    with launch(Path.cwd(), renamed, "--from", "warm", "--start-at", "in=latest") as job:
        assert settled(job) == ""


def test_a_store_without_tls_that_the_environment_names_does_not_keep_a_backfill_from_running(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("TARN_KAFKA", "broker.invalid:9092")
    (tmp_path / "in").write_text('{"n": 1}\n')
    (job := tmp_path / "copy_job.py").write_text(
        'import tarn\njob = tarn.Job("copy")\njob.source("in", dict).sink("out")\njob.main()\n'
    )
    assert backfill(f"--input in={tmp_path}/in --output out={tmp_path}/copied", job) is None

"""Open bugs in which a backfill refuses a join that it could do; see docs/known-issues.md."""

import json
from pathlib import Path

import duckdb
from known_issues import expect, known_issue, script
from test_backfills import backfill

START_US, SECOND_US = 1_700_000_000 * 10**6, 10**6

BRANCHES = """
job = tarn.Job("branches")
limits = job.source("limits", tarn.Changelog(int, int))
payments = job.source("payments", dict, time="at_us").key_by("card")
for name, branch in ("plain", payments), ("sorted", payments.sort_by_time(name="sort")[0]):
    branch.join_table(limits, lambda _, cents: {"cents": cents}, name=name).sink(name)
"""


@known_issue("horizon-803")
def test_a_backfill_joins_one_table_on_a_plain_branch_and_on_a_sorted_one(tmp_path: Path) -> None:
    limits = [{"key": 7, "value": it, "at_us": START_US + it * SECOND_US} for it in (1, 3)]
    flags = "--time limits=at_us --parallelism 1"
    for stream, rows in {"limits": limits, "payments": [{"card": 7, "at_us": START_US + 2 * SECOND_US}]}.items():
        (tmp_path / stream).write_text("".join(json.dumps(it) + "\n" for it in rows))
        flags += f" --input {stream}={tmp_path}/{stream}"
    flags += f" --output plain={tmp_path}/plain --output sorted={tmp_path}/sorted"
    complaint = backfill(flags, script(tmp_path, BRANCHES))
    expect("refused" if "have waited for the watermark" in str(complaint) else complaint, None, symptom="refused")
    assert duckdb.execute(f"FROM '{tmp_path}/*/*.parquet'").fetchall() == [(1,), (1,)]

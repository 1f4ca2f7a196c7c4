"""Runs `tarn backfill` on made-up files, compares every row with a batch query in DuckDB, and prints the speed.

    backfill.py FOLDER_WITH_TARN_AND_FRAUD PAYMENTS [FLAG OF TARN BACKFILL]...

It exits with 0 if no row is missing or wrong.
"""

import json
import os
import resource
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import duckdb

# Ninety days in no order. Some cards and merchants are far busier than others, and every tenth time is a whole minute.
FILES = """
CREATE MACRO draw(id, what) AS hash(id || what) % 1000000007 / 1000000007;
CREATE TABLE payments AS SELECT
    id,
    1767225600000 + (draw(id, 'at') * 90 * 86400000)::BIGINT // step * step AS at_ms,
    'card-' || (draw(id, 'card') ** 2 * {count} / 200)::BIGINT AS card,
    'merchant-' || (draw(id, 'merchant') ** 3 * {count} / 1000)::BIGINT AS merchant,
    (100 / (draw(id, 'cents') + 0.001))::BIGINT AS cents,
    if(draw(id, 'country') < 0.1, 'FR', 'DE') AS country
FROM (SELECT range AS id, if(range % 10 = 0, 60000, 1) AS step FROM range({count}));
COPY (SELECT *, id % 4 AS part FROM payments) TO 'lake' (FORMAT parquet, PARTITION_BY part);
COPY (SELECT 'card-' || range AS card, 'DE' AS home_country FROM range({count} // 400)) TO 'profiles.csv';
COPY (VALUES ('burst', 10, NULL, NULL), ('large-abroad', NULL, 3, true)) TO 'rules.csv'
    (HEADER false, PREFIX 'key,min_daily_count,min_times_mean,is_abroad\n', SUFFIX '\n');
"""
COMPARE = """
WITH rolling AS (
    SELECT id, at_ms, card, cents, country, {by_card} AS by_card, {by_merchant} AS by_merchant, home_country
    FROM payments LEFT JOIN 'profiles.csv' USING (card)
), expected AS (
    SELECT *, if(by_card[1].count >= 10, ['burst'], [])
        || if(cents >= 3 * by_card[3].mean AND home_country <> country, ['large-abroad'], []) AS alerts
    FROM rolling
)
SELECT (SELECT count(*) FROM (FROM expected EXCEPT ALL FROM 'out/*.parquet')),
       (SELECT count(*) FROM (FROM 'out/*.parquet' EXCEPT ALL FROM expected))
"""
FLAGS = "--input payments=lake --input profiles=profiles.csv --key profiles=card --input rules=rules.csv"


def summaries(key: str, *hours: int) -> str:
    windows = [f"OVER (PARTITION BY {key} ORDER BY at_ms RANGE {it * 3_600_000} PRECEDING)" for it in hours]
    sums = [(f"count(*) {window}", f"(sum(cents) {window})::BIGINT") for window in windows]
    return "[" + ", ".join(f"{{count: {count}, sum: {total}, mean: {total} / {count}}}" for count, total in sums) + "]"


programs, count = Path(sys.argv[1]).resolve(), int(sys.argv[2])
with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    duckdb.execute(FILES.format(count=count))
    command = ["backfill", *FLAGS.split(), "--output", "features=out", *sys.argv[3:], "--", f"{programs}/fraud"]
    started = time.monotonic()
    # The job wants a registry's address, though a backfill asks none.
    variables = os.environ | {"SCHEMA_REGISTRY_URL": "http://unused.invalid"}
    subprocess.run([programs / "tarn", *command], env=variables, check=True)
    elapsed_s, usage = time.monotonic() - started, resource.getrusage(resource.RUSAGE_CHILDREN)
    query = COMPARE.format(by_card=summaries("card", 24, 7 * 24, 30 * 24), by_merchant=summaries("merchant", 1, 24))
    [(missing, wrong)] = duckdb.execute(query).fetchall()
speeds = {"rows_a_second": count // elapsed_s, "rows_a_cpu_second": count // (usage.ru_utime + usage.ru_stime)}
print(json.dumps({"missing": missing, "wrong": wrong, **speeds}))
sys.exit(1 if missing or wrong else 0)

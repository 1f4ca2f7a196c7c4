"""`examples/python/risk.py` against DuckDB: live, through kills and changes, and in a backfill."""

import base64
import csv
import hashlib
import json
import subprocess
import sys
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from pathlib import Path
from random import Random
from typing import Any

import duckdb
from support import EXAMPLES, PROGRAMS, Launcher

COUNT, START = 600, datetime(2025, 1, 1, tzinfo=UTC)
CUSTOMERS = "pg.public.customers"
MODELS = [{"blocked": 900, "paid_1h": 7, "sales_10m": 1}, {"over_credit": 500, "is_new": 40, "spent_1h": 1}]
FACTS = ["blocked", "over_credit", "is_new", "paid_1h", "spent_1h", "sales_10m"]
ORACLE = """
SELECT p.id, (b.payment IS NOT NULL)::INT, coalesce(blocked, true)::INT, coalesce(cents > 100 * credit, false)::INT,
    coalesce(p.at::DATE - joined < 30, false)::INT, count(*) OVER spending, sum(cents) OVER spending,
    count(*) OVER (PARTITION BY merchant ORDER BY p.at RANGE INTERVAL 10 MINUTE PRECEDING)
FROM 'payments.csv' p
ASOF LEFT JOIN read_csv('pg.public.customers.csv', types = {credit: 'DECIMAL(12, 2)'}) c
    ON p.customer = c.id AND p.at >= c.timestamp
LEFT JOIN 'chargebacks.csv' b ON b.payment = p.id AND b.at BETWEEN p.at AND p.at + INTERVAL 60 DAY
WINDOW spending AS (PARTITION BY customer ORDER BY p.at RANGE INTERVAL 1 HOUR PRECEDING) ORDER BY p.id"""
Rows = dict[str, list[dict[str, Any]]]


def history(folder: Path) -> tuple[Rows, list[tuple[int, ...]]]:
    """Writes each stream as a file too, and gives DuckDB's label and facts for each payment."""
    random, rows = Random(1), Rows({CUSTOMERS: [], "payments": [], "chargebacks": []})
    for id in range(COUNT):
        at, customer = START + timedelta(seconds=40 * id + random.randrange(30)), random.choice([0, *range(30)])
        if id < 100 or random.random() < 0.3:
            row = {
                "id": random.randrange(30),
                "blocked": random.random() < 0.2,
                "credit": Decimal(random.randrange(5000)) / 100,
            }
            rows[CUSTOMERS].append(
                {**row, "joined": date(2024, 11, 15) + timedelta(random.randrange(40)), "timestamp": at}
            )
        payment = {"customer": customer, "merchant": random.randrange(4), "cents": random.randrange(5000)}
        rows["payments"].append({"id": id, **payment, "at": at})
        if random.random() < 0.1:
            rows["chargebacks"].append({"payment": id, "at": at + timedelta(days=random.uniform(0, 80))})
    rows["chargebacks"].sort(key=lambda it: it["at"])
    for stream, own in rows.items():
        with (folder / f"{stream}.csv").open("w") as file:
            csv.writer(file).writerows([own[0], *(it.values() for it in own)])
    for number, weights in enumerate(MODELS):
        (folder / f"model-{number}.json").write_text(json.dumps(weights))
    with duckdb.connect() as database:
        return rows, database.execute(f"SET TimeZone = 'UTC'; SET file_search_path = '{folder}'; {ORACLE}").fetchall()


def message(stream: str, row: dict[str, Any]) -> str:
    """All of a stream's messages go to one partition, but for the customers, whose keys are Debezium's."""
    if stream != CUSTOMERS:
        return json.dumps({"key": "", "value": row}, default=datetime.isoformat)
    credit = base64.b64encode(int(row["credit"] * 100).to_bytes(4)).decode()
    after = {"blocked": row["blocked"], "credit": credit, "joined": (row["joined"] - date(1970, 1, 1)).days}
    time_ms = int(row["timestamp"].timestamp()) * 1000
    change = {"op": "u", "after": after, "source": {"ts_ms": time_ms, "lsn": time_ms}}
    return json.dumps({"key": json.dumps({"id": row["id"]}), "value": change})


def labels_in(lines: list[Any]) -> list[tuple[int, ...]]:
    return sorted(tuple(it[name] for name in ["id", "is_fraud", *FACTS]) for it in lines if it["id"] >= 0)


def test_verdicts_and_labels_are_exact_through_kills_a_new_model_a_rescale_and_a_savepoint(tmp_path: Path) -> None:
    rows, expected = history(tmp_path)
    words = [EXAMPLES / "risk.py", "--model=model-0.json", "--idle-after=0"]
    end = START + timedelta(days=200)

    def send(job: Launcher, part: int) -> None:
        for stream, own in rows.items():
            lines = [message(stream, it) for it in own[len(own) * part // 4 : len(own) * (part + 1) // 4]]
            job.tarn("send", stream, input="\n".join(lines))

    with Launcher(tmp_path, *words, flags=["--parallelism=1"], workers=2) as job:
        job.await_protection()
        send(job, 0)
        job.values("verdicts", 1)
        job.tarn("model", "set", "risk", str(tmp_path / "model-1.json"))
        send(job, 1)
        job.kill(0)
        job.await_protection()
        send(job, 2)
        job.tarn("upgrade", "--dir", str(tmp_path / "tarn-data"), "--parallelism=2")
        job.await_protection()
        job.tarn("savepoint", "--stop", str(tmp_path / "saved"))
        job.process.wait()
    with Launcher(tmp_path, *words, flags=["--from=saved", "--parallelism=2", "--yes"], workers=2) as job:
        job.await_protection()
        send(job, 3)
        job.kill(1)
        # These take every partition's watermark past the rest.
        last = rows[CUSTOMERS][0] | {"timestamp": end}
        job.tarn("send", CUSTOMERS, input="\n".join(message(CUSTOMERS, last | {"id": -it}) for it in range(1, 20)))
        payment = {"id": -1, "customer": -1, "merchant": -1, "cents": 0, "payment": -2, "at": end.isoformat()}
        for stream in ["payments", "chargebacks"]:
            job.tarn(
                "send", stream, input="\n".join(json.dumps({"key": str(it), "value": payment}) for it in range(20))
            )
        verdicts, labels = job.values("verdicts", COUNT), job.values("labels", COUNT)
    assert labels_in(labels) == expected
    models = {hashlib.sha256(json.dumps(it).encode()).hexdigest()[:12]: it for it in MODELS}
    assert {it["model"] for it in verdicts} == models.keys()
    for verdict, (id, _, *values) in zip(sorted(verdicts, key=lambda it: it["id"]), expected, strict=True):
        facts = dict(zip(FACTS, values, strict=True))
        score = sum(weight * facts[name] for name, weight in models[verdict["model"]].items())
        assert (verdict["id"], verdict["score"], verdict["facts"]) == (id, score, facts)


def test_a_backfill_gives_the_same_training_data(tmp_path: Path) -> None:
    rows, expected = history(tmp_path)
    assert all(len(set(column)) > 1 for column in zip(*expected, strict=True))
    flags = [*(f"--input={it}={it}.csv" for it in rows), f"--key={CUSTOMERS}=id", "--output=labels=labels"]
    job = [sys.executable, str(EXAMPLES / "risk.py"), "--model=model-0.json"]
    subprocess.run(
        [PROGRAMS / "tarn", "backfill", "--parallelism=2", "--format=jsonl", *flags, "--", *job],
        cwd=tmp_path,
        check=True,
    )
    lines = [line for file in (tmp_path / "labels").glob("*.jsonl") for line in file.read_text().splitlines()]
    assert labels_in([json.loads(it) for it in lines]) == expected

"""Times some queries over Nexmark's bids in SQL, and checks their answers against DuckDB. See bench/README.md."""

import argparse
import json
import random
import tempfile
import time
from collections import Counter
from datetime import datetime, timedelta
from pathlib import Path

import duckdb
import loads
from run import ROOT, Case, Client, cpu_seconds, running, wait_until

COLUMNS = "auction BIGINT, bidder BIGINT, price BIGINT, channel TEXT, url TEXT, date_time TIMESTAMP, extra TEXT"
BIDS = f"CREATE TABLE bid ({COLUMNS}, WATERMARK FOR date_time AS date_time - INTERVAL '4' SECOND);"
START, END = datetime(2025, 1, 1), datetime(2025, 2, 1)
TEN_SECONDS = "DESCRIPTOR(date_time), INTERVAL '10' SECOND"
# The columns that each writes, its query, and DuckDB's if that differs.
QUERIES = {
    "q0": (
        "auction BIGINT, bidder BIGINT, price BIGINT, extra TEXT",
        "SELECT auction, bidder, price, extra FROM bid",
        None,
    ),
    "q1": (
        "auction BIGINT, bidder BIGINT, price DECIMAL(23, 3), extra TEXT",
        "SELECT auction, bidder, 0.908 * price, extra FROM bid",
        None,
    ),
    "q2": ("auction BIGINT, price BIGINT", "SELECT auction, price FROM bid WHERE auction % 123 = 0", None),
    "q22": (
        "auction BIGINT, dir1 TEXT, dir2 TEXT, dir3 TEXT",
        "SELECT auction, split_part(url, '/', 4), split_part(url, '/', 5), split_part(url, '/', 6) FROM bid",
        None,
    ),
    "tumble": (
        "bidder BIGINT, bids BIGINT, best BIGINT",
        f"SELECT bidder, count(*), max(price) FROM TABLE(TUMBLE(TABLE bid, {TEN_SECONDS})) GROUP BY bidder, window_start",
        "SELECT bidder, count(*), max(price) FROM bid GROUP BY bidder, time_bucket(INTERVAL 10 SECOND, date_time)",
    ),
    "over": (
        "bidder BIGINT, spent BIGINT",
        "SELECT bidder, sum(price) OVER (PARTITION BY bidder ORDER BY date_time RANGE INTERVAL '10' SECOND PRECEDING) FROM bid",
        None,
    ),
}


def bids(draw: random.Random, count: int) -> list[loads.Message]:
    """10,000 for each second, of about 250 bytes. A few auctions and bidders are far busier than the rest."""
    messages = []
    for number in range(count):
        at = START + timedelta(milliseconds=number // 10)
        bid = {
            "auction": loads.uneven(draw, 1000) + number // 150,
            "bidder": loads.uneven(draw, 1000) + number // 500,
            "price": draw.randrange(10**8),
            "channel": draw.choice(["Google", "Facebook", "Baidu", "Apple"]),
            "url": f"https://www.nexmark.com/{'/'.join(draw.randbytes(2).hex() for _ in range(3))}/item.htm?query=1",
            "date_time": at.isoformat(" ", "milliseconds"),
            "extra": draw.randbytes(35).hex(),
        }
        messages.append(loads.message(number, bid))
    return messages


def measure(client: Client, messages: list[loads.Message], expected: Counter[tuple[str, ...]]) -> dict[str, int]:
    status = client.status()
    pids = [process["pid"] for process in status["workers"] + status["coordinators"]]
    cpu_before_s = cpu_seconds(pids)
    client.send("bid", messages)
    # These take every partition's watermark past the bids. What comes of them has nulls, and is left out.
    last = [loads.message(number, {"date_time": END.isoformat()}) for number in range(200)]
    client.send("bid", last)
    wait_until(lambda: client.has_written("out", expected.total()))
    cpu_s = cpu_seconds(pids) - cpu_before_s
    time.sleep(1)
    lines = client.ask("/streams/out/messages").splitlines()
    rows = (json.loads(line, parse_float=str)["value"].values() for line in lines)
    if Counter(tuple(map(str, row)) for row in rows if None not in row) != expected:
        raise ValueError("the answers are wrong")
    return {"per_core_second": round(len(messages) / cpu_s)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--queries", nargs="+", choices=list(QUERIES), default=list(QUERIES))
    parser.add_argument("--bids", type=int, default=1_000_000)
    parser.add_argument("--rounds", type=int, default=1)
    parser.add_argument("--seed", type=int, default=random.getrandbits(32))
    parser.add_argument("--build", action="append", metavar="DIR", help="a folder of binaries. Several take turns")
    options = parser.parse_args()
    messages = bids(random.Random(options.seed), options.bids)
    with tempfile.TemporaryDirectory() as folder, duckdb.connect() as database:
        Path(folder, "bids.json").write_bytes(b"\n".join(value for _, value in messages))
        database.execute(f"CREATE TABLE bid ({COLUMNS}); COPY bid FROM '{folder}/bids.json'")
        for name in options.queries:
            columns, query, reference = QUERIES[name]
            expected = Counter(tuple(map(str, row)) for row in database.execute(reference or query).fetchall())
            Path(folder, "job.sql").write_text(f"{BIDS} CREATE TABLE out ({columns}); INSERT INTO out {query}")
            for bin_dir in (options.build or [str(ROOT / "target/release")]) * options.rounds:
                with running(Case(f"{folder}/job.sql", loads.nexmark), Path(bin_dir), "", "") as client:
                    figures = measure(client, messages, expected)
                print(json.dumps({"query": name, "build": bin_dir, "seed": options.seed} | figures), flush=True)


if __name__ == "__main__":
    main()

"""Nexmark's three streams, made by DuckDB from a seed.

Of every 50 events, one is a person, three are auctions and the rest are bids, at 10,000 a second. Half of the bids go to
one busy auction, and three in four come from one busy bidder. Which ones those are moves on as new ones come.
"""

import subprocess
from pathlib import Path

import duckdb

PARTITIONS = 4
TABLES = {
    "person": "id BIGINT, name STRING, email STRING, card STRING, city STRING, state STRING, extra STRING",
    "auction": "id BIGINT, item STRING, description STRING, initial_bid BIGINT, reserve BIGINT, seller BIGINT, "
    "category BIGINT, extra STRING",
    "bid": "auction BIGINT, bidder BIGINT, price BIGINT, channel STRING, url STRING, extra STRING",
}
# Each partition ends with an event of this time, which closes all earlier windows.
END = "TIMESTAMP '2025-06-01 00:00:00'"

COLUMNS = {
    "person": """n // 50, 'name ' || word(n, 1, 8), word(n, 2, 7) || '@example.com', word(n, 3, 19), word(n, 4, 9),
        ['AZ', 'CA', 'ID', 'OR', 'WA', 'WY'][draw(n, 5, 6) + 1], repeat(word(n, 6, 30), 4)""",
    "auction": """n // 50 * 3 + n % 50, word(n, 1, 15), repeat(word(n, 2, 25), 2), price(n, 3), price(n, 4),
        recent(n, 5, n // 50, 4, 1000), 10 + draw(n, 6, 5), repeat(word(n, 7, 32), 11)""",
    "bid": """recent(n, 1, n // 50 * 3, 2, 100), recent(n, 2, n // 50, 4, 1000), price(n, 3),
        CASE WHEN draw(n, 4, 2) = 0 THEN ['Google', 'Facebook', 'Baidu', 'Apple'][draw(n, 5, 4) + 1]
            ELSE 'channel-' || draw(n, 5, 10000) END,
        'https://www.nexmark.com/' || word(n, 6, 4) || '/' || word(n, 7, 4) || '/' || word(n, 8, 4) || '/item.htm?query=1'
            || CASE WHEN draw(n, 4, 2) = 1 AND draw(n, 9, 10) > 0 THEN '&channel_id=' || draw(n, 5, 10000) ELSE '' END,
        word(n, 10, 32) || word(n, 11, 32)""",
}
SHARES = {"person": "n % 50 = 0", "auction": "n % 50 BETWEEN 1 AND 3", "bid": "n % 50 > 3"}


def generate(database: duckdb.DuckDBPyConnection, count: int, seed: int) -> None:
    database.execute(f"""
        CREATE MACRO draw(n, salt, choices) AS (hash(n * 16 + salt + {seed} * 4294967296) % choices)::BIGINT;
        CREATE MACRO word(n, salt, size) AS left(md5(draw(n, salt, 1000000000)::TEXT), size);
        CREATE MACRO price(n, salt) AS (100 * 10 ** (draw(n, salt, 1000000) * 6e-6))::BIGINT;
        CREATE MACRO recent(n, salt, newest, odds, span) AS CASE WHEN draw(n, salt, odds) > 0 THEN newest // 100 * 100
            ELSE greatest(newest - draw(n, salt + 11, span), 0) END;""")
    for table, columns in TABLES.items():
        database.execute(f"""
            CREATE TABLE {table} (part INT, {columns}, date_time TIMESTAMP);
            INSERT INTO {table} SELECT n // 50 % {PARTITIONS}, {COLUMNS[table]},
                TIMESTAMP '2025-01-01' + to_milliseconds(n // 10) FROM range({count}) AS it(n) WHERE {SHARES[table]};
            INSERT INTO {table} (part, date_time) SELECT range, {END} FROM range({PARTITIONS});""")


def write(database: duckdb.DuckDBPyConnection, folder: Path) -> None:
    for table in TABLES:
        for part in range(PARTITIONS):
            rows = f"SELECT * EXCLUDE (part) FROM {table} WHERE part = {part}"
            database.execute(f"COPY ({rows}) TO '{folder}/{table}-{part}.json'")


def send(folder: Path, broker: str) -> None:
    for table in TABLES:
        command = [
            "kcat",
            "-P",
            "-b",
            broker,
            "-t",
            table,
            "-Xlinger.ms=50",
            "-Xenable.idempotence=true",
            "-Xlog_level=3",
        ]
        senders = [
            subprocess.Popen([*command, f"-p{it}", "-l", folder / f"{table}-{it}.json"]) for it in range(PARTITIONS)
        ]
        if sum(abs(it.wait()) for it in senders):
            raise OSError(f"the events of {table} could not be sent")

"""Those of Nexmark's queries that only append rows and keep bounded state, and one with `OVER`, which Nexmark lacks."""

from dataclasses import dataclass

from events import END


@dataclass
class Query:
    columns: str
    tarn: str
    # These are the same as Tarn's, unless they are given.
    flink: str = ""
    duckdb: str = ""


def tumble(table: str) -> str:
    return f"TABLE(TUMBLE(TABLE {table}, DESCRIPTOR(date_time), INTERVAL '10' SECOND))"


BUCKET = "time_bucket(INTERVAL 10 SECOND, date_time)"
BIDS = f"(FROM bid WHERE date_time < {END})"
BID = "auction BIGINT, bidder BIGINT, price BIGINT"
Q14 = """SELECT auction, bidder, 0.908 * price,
        CASE WHEN hour(date_time) BETWEEN 8 AND 18 THEN 'day' WHEN hour(date_time) NOT BETWEEN 7 AND 19 THEN 'night'
            ELSE 'other' END,
        date_time, extra, char_length(extra) - char_length(replace(extra, 'c', ''))
    FROM bid WHERE 0.908 * price > 1000000 AND 0.908 * price < 50000000"""
Q21 = """SELECT auction, bidder, price, channel,
        CASE lower(channel) WHEN 'apple' THEN '0' WHEN 'google' THEN '1' WHEN 'facebook' THEN '2' WHEN 'baidu' THEN '3'
            ELSE {0} END
    FROM bid WHERE {0} <> '' OR lower(channel) IN ('apple', 'google', 'facebook', 'baidu')"""
Q22 = "SELECT auction, bidder, price, channel, {}, {}, {} FROM bid"
OVER = """SELECT bidder, sum(price) OVER (PARTITION BY bidder ORDER BY date_time
    RANGE BETWEEN INTERVAL '10' SECOND PRECEDING AND CURRENT ROW) FROM"""

QUERIES = {
    # Every bid.
    "q0": Query(
        f"{BID}, date_time TIMESTAMP(3), extra STRING", "SELECT auction, bidder, price, date_time, extra FROM bid"
    ),
    # Every bid, in another currency.
    "q1": Query(
        "auction BIGINT, bidder BIGINT, price DECIMAL(23, 3), date_time TIMESTAMP(3), extra STRING",
        "SELECT auction, bidder, 0.908 * price, date_time, extra FROM bid",
    ),
    # The bids for a few auctions.
    "q2": Query("auction BIGINT, price BIGINT", "SELECT auction, price FROM bid WHERE mod(auction, 123) = 0"),
    # The auctions with the most bids in the last ten seconds, every two seconds.
    "q5": Query(
        "auction BIGINT, bids BIGINT",
        """WITH counts AS (
            SELECT auction, count(*) AS bids, window_start, window_end, window_time
            FROM TABLE(HOP(TABLE bid, DESCRIPTOR(date_time), INTERVAL '2' SECOND, INTERVAL '10' SECOND))
            GROUP BY auction, window_start, window_end, window_time),
        best AS (
            SELECT max(bids) AS bids, window_end
            FROM TABLE(TUMBLE(TABLE counts, DESCRIPTOR(window_time), INTERVAL '2' SECOND)) GROUP BY window_end)
        SELECT auction, counts.bids FROM counts JOIN best ON counts.window_end = best.window_end AND counts.bids = best.bids""",
        """WITH counts AS (
            SELECT auction, count(*) AS bids, window_start, window_end
            FROM TABLE(HOP(TABLE bid, DESCRIPTOR(date_time), INTERVAL '2' SECOND, INTERVAL '10' SECOND))
            GROUP BY auction, window_start, window_end),
        best AS (SELECT max(bids) AS bids, window_start, window_end FROM counts GROUP BY window_start, window_end)
        SELECT auction, counts.bids FROM counts JOIN best
        ON counts.window_start = best.window_start AND counts.window_end = best.window_end AND counts.bids = best.bids""",
        f"""SELECT auction, count(*) AS bids FROM {BIDS}, range(5) GROUP BY auction, epoch_ms(date_time) // 2000 + range
        QUALIFY bids = max(bids) OVER (PARTITION BY epoch_ms(date_time) // 2000 + range)""",
    ),
    # The highest bids of each ten seconds.
    "q7": Query(
        f"{BID}, date_time TIMESTAMP(3), extra STRING",
        f"""SELECT auction, bidder, bid.price, date_time, extra FROM bid JOIN (
            SELECT max(price) AS price, window_time AS closes FROM {tumble("bid")}
            GROUP BY window_start, window_end, window_time) AS best
        ON bid.price = best.price AND date_time > closes - INTERVAL '10' SECOND AND date_time <= closes""",
        duckdb=f"""SELECT auction, bidder, price, date_time, extra FROM {BIDS}
        QUALIFY price = max(price) OVER (PARTITION BY {BUCKET})""",
    ),
    # The people who open an auction in the ten seconds in which they join.
    "q8": Query(
        "id BIGINT, name STRING, since TIMESTAMP(3)",
        f"""SELECT id, name, people.window_start
        FROM (SELECT id, name, window_start, window_end FROM {tumble("person")}
            GROUP BY id, name, window_start, window_end) AS people
        JOIN (SELECT seller, window_start, window_end FROM {tumble("auction")}
            GROUP BY seller, window_start, window_end) AS sellers
        ON id = seller AND people.window_start = sellers.window_start AND people.window_end = sellers.window_end""",
        duckdb=f"""SELECT id, name, {BUCKET} AS since FROM person
        WHERE (id, since) IN (SELECT seller, {BUCKET} FROM auction) AND id >= 0""",
    ),
    # How many bids each session of each bidder has.
    "q11": Query(
        "bidder BIGINT, bids BIGINT, since TIMESTAMP(3), ends TIMESTAMP(3)",
        """SELECT bidder, count(*), window_start, window_end
        FROM TABLE(SESSION(TABLE bid PARTITION BY bidder, DESCRIPTOR(date_time), INTERVAL '10' SECOND))
        GROUP BY bidder, window_start, window_end""",
        """SELECT bidder, count(*), SESSION_START(date_time, INTERVAL '10' SECOND), SESSION_END(date_time, INTERVAL '10' SECOND)
        FROM bid GROUP BY bidder, SESSION(date_time, INTERVAL '10' SECOND)""",
        f"""SELECT bidder, count(*), min(date_time), max(date_time) + INTERVAL 10 SECOND FROM (
            SELECT *, count_if(gap >= INTERVAL 10 SECOND) OVER (PARTITION BY bidder ORDER BY date_time) AS breaks FROM (
                SELECT bidder, date_time, date_time - coalesce(lag(date_time) OVER (PARTITION BY bidder ORDER BY date_time),
                    date_time) AS gap FROM {BIDS}))
        GROUP BY bidder, breaks""",
    ),
    # Some bids, with what is computed of them.
    "q14": Query(
        "auction BIGINT, bidder BIGINT, price DECIMAL(23, 3), part STRING, date_time TIMESTAMP(3), extra STRING, cs BIGINT",
        Q14,
    ),
    # Each bid's channel, by its name or from its URL.
    "q21": Query(
        f"{BID}, channel STRING, channel_id STRING", Q21.format("regexp_extract(url, '(&|^)channel_id=([^&]*)', 2)")
    ),
    # The folders of each bid's URL.
    "q22": Query(
        f"{BID}, channel STRING, dir1 STRING, dir2 STRING, dir3 STRING",
        Q22.format(*(f"split_part(url, '/', {it})" for it in (4, 5, 6))),
        Q22.format(*(f"split_index(url, '/', {it})" for it in (3, 4, 5))),
    ),
    # What each bid's bidder has bid in the last ten seconds.
    "over": Query("bidder BIGINT, spent BIGINT", f"{OVER} bid", duckdb=f"{OVER} {BIDS}"),
}

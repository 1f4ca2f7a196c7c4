//! The same queries over the same events, all at once, by SQLite.

use anyhow::Result;
use nexmark::event::Event;
use rusqlite::{Connection, params};

/// A bid at this price makes query 1 fail.
pub const POISON_PRICE: usize = 1 << 62;

/// Each output stream, with the query that gives its rows as JSON.
pub const QUERIES: [(&str, &str); 7] = [
    ("q1", "SELECT json_array(auction, bidder, price * 908 / 1000, time) FROM bid WHERE price < 1 << 62"),
    ("q2", "SELECT json_array(auction, price) FROM bid WHERE auction % 123 = 0"),
    (
        "q3",
        "SELECT json_array(name, city, state, auction.id) FROM auction JOIN person ON seller = person.id
         WHERE category = 10 AND state IN ('or', 'id', 'ca')",
    ),
    (
        "q5",
        "WITH counts AS (
           SELECT (time / 2000 + slides.value) * 2000 AS until, auction, count(*) AS bids
           FROM bid, json_each('[1, 2, 3, 4, 5]') AS slides GROUP BY until, auction)
         SELECT json_array(until, auction, bids)
         FROM (SELECT *, max(bids) OVER (PARTITION BY until) AS most FROM counts) WHERE bids = most",
    ),
    (
        "q7",
        "SELECT json_array(auction, bidder, price, time)
         FROM (SELECT *, max(price) OVER (PARTITION BY time / 10000) AS top FROM bid) WHERE price = top",
    ),
    (
        "q8",
        "SELECT DISTINCT json_array(person.id, name, person.time / 10000 * 10000)
         FROM person JOIN auction ON seller = person.id AND auction.time / 10000 = person.time / 10000",
    ),
    (
        "q11",
        "WITH gaps AS (
           SELECT bidder, time, time - lag(time, 1, 0) OVER (PARTITION BY bidder ORDER BY time) AS gap FROM bid),
         sessions AS (SELECT *, sum(gap >= 10000) OVER (PARTITION BY bidder ORDER BY time) AS session FROM gaps)
         SELECT json_array(bidder, count(*), min(time), max(time) + 10000) FROM sessions GROUP BY bidder, session",
    ),
];

/// Query 12 goes by the clock, so only its sums can be known.
pub const BIDS_OF_EACH_BIDDER: &str = "SELECT json_array(bidder, count(*)) FROM bid GROUP BY bidder";

pub struct Batch(Connection);

impl Batch {
    pub fn load(events: impl Iterator<Item = Event>) -> Result<Batch> {
        let database = Connection::open_in_memory()?;
        database.execute_batch(
            "CREATE TABLE person (id INTEGER PRIMARY KEY, name, city, state, time);
             CREATE TABLE auction (id, seller, category, time);
             CREATE TABLE bid (auction, bidder, price, time);",
        )?;
        for event in events {
            let (insert, row) = match &event {
                Event::Person(it) => (
                    "INSERT INTO person VALUES (?, ?, ?, ?, ?)",
                    params![it.id, it.name, it.city, it.state, it.date_time],
                ),
                Event::Auction(it) => {
                    ("INSERT INTO auction VALUES (?, ?, ?, ?)", params![it.id, it.seller, it.category, it.date_time])
                }
                Event::Bid(it) => {
                    ("INSERT INTO bid VALUES (?, ?, ?, ?)", params![it.auction, it.bidder, it.price, it.date_time])
                }
            };
            database.prepare_cached(insert)?.execute(row)?;
        }
        Ok(Batch(database))
    }

    /// In sorted order.
    pub fn rows(&self, query: &str) -> Result<Vec<String>> {
        let mut rows: Vec<String> =
            self.0.prepare(query)?.query_map([], |row| row.get(0))?.collect::<Result<_, _>>()?;
        rows.sort();
        Ok(rows)
    }
}

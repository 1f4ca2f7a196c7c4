//! Where and when a change was committed, by the rules of its database.

use super::types::integer_of;
use crate::Error;
use crate::api::time::MICROS_MAX;
use crate::format::row::{Cell, Field};
use serde::{Deserialize, Serialize};
use std::cmp::Ordering;
use xxhash_rust::xxh3::Xxh3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Database {
    Postgres,
    /// MariaDB too.
    MySql,
    SqlServer,
    Oracle,
    /// The message names no connector, or one that has no rules here.
    Other,
}

/// A change's own time and its own place in its database's log. The two are never taken from different changes.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Place {
    pub time_us: u64,
    /// Whose log it is, if each server has its own.
    server: u64,
    log: [u64; 3],
    /// Without one, several changes of a key may share their place in the log.
    rank: Option<Rank>,
}

/// An update of a primary key is a deletion and then a write, with one `lsn`. The job may read both keys as one.
#[derive(Clone, Copy, PartialEq, PartialOrd, Serialize, Deserialize)]
pub(super) enum Rank {
    Removal,
    Write,
}

/// What a message's `source` says.
pub(super) struct Commit {
    pub database: Database,
    pub time_us: u64,
    /// Whether that is in whole milliseconds, so that two transactions may share it.
    pub is_time_coarse: bool,
    pub place: Option<Place>,
    /// A hash of the table's name. A topic may have the changes of several, such as the parts of a partitioned table.
    pub table: u64,
    /// An incremental snapshot's row has the connector's time, which is after commits that it has yet to write.
    pub is_incremental: bool,
}

impl std::fmt::Display for Database {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(["PostgreSQL", "MySQL", "SQL Server", "Oracle", "the database"][*self as usize])
    }
}

impl Place {
    pub fn of_lsn(time_us: u64, lsn: u64, rank: Option<Rank>) -> Place {
        Place { time_us, server: 0, log: [lsn, 0, 0], rank }
    }

    /// Whether it is surely no later. Both numbers must agree: a clock can be set back, a restored database starts its log
    /// anew, and PostgreSQL logs an insert before that waits for the deletion of its key.
    pub fn is_through(self, other: Place) -> bool {
        let by_log = match self.log.cmp(&other.log) {
            Ordering::Equal => self.rank.zip(other.rank).is_some_and(|(own, others)| own <= others),
            order => order.is_lt(),
        };
        by_log && self.server == other.server && self.time_us <= other.time_us
    }

    /// Whether it is from PostgreSQL's log, whose order is that of the writes and not of the commits.
    pub fn has_lsn(self) -> bool {
        self.rank.is_some()
    }
}

impl Commit {
    pub fn of(source: &[Field<'_>], rank: Rank) -> Result<Commit, Error> {
        let field = |name: &str| source.iter().find(|it| it.0 == name).map(|it| &it.1);
        let text = |name| if let Cell::Text(text) = field(name)? { Some(&**text) } else { None };
        let number = |name| u64::try_from(integer_of(field(name)?)?).ok();
        let database = match text("connector") {
            Some("postgresql") => Database::Postgres,
            Some("mysql" | "mariadb") => Database::MySql,
            Some("sqlserver") => Database::SqlServer,
            Some("oracle") => Database::Oracle,
            _ => Database::Other,
        };
        // Oracle's other times are those of the statement.
        let exact_us = number("ts_us");
        let time_us = match number("commit_ts_ms").filter(|it| *it > 0) {
            Some(time_ms) => time_ms.checked_mul(1000),
            None => exact_us.or(number("ts_ms").and_then(|it| it.checked_mul(1000))),
        };
        let time_us = time_us.filter(|it| *it < MICROS_MAX).ok_or("it has no time of commit")?;

        let unranked = |server, log| Some(Place { time_us, server, log, rank: None });
        let place = || match database {
            // Its `row` begins anew for each statement of a compressed transaction, which all have one `pos`.
            Database::MySql => {
                unranked(number("server_id")?, [text("file")?.rsplit('.').next()?.parse().ok()?, number("pos")?, 0])
            }
            Database::SqlServer => {
                let [commit, change] = ["commit_lsn", "change_lsn"].map(|name| sql_server_lsn(text(name)?));
                let (commit, change) = (commit?, change?);
                unranked(
                    0,
                    [(commit >> 16) as u64, u64::from(commit as u16) << 16 | (change >> 64) as u64, change as u64],
                )
            }
            Database::Oracle => unranked(0, [text("commit_scn")?.parse().ok()?, text("scn")?.parse().ok()?, 0]),
            Database::Postgres | Database::Other => Some(Place::of_lsn(time_us, number("lsn")?, Some(rank))),
        };

        // No topic of PostgreSQL's is named for its database, so that may be renamed under it.
        let (mut table, db) = (Xxh3::new(), text("db").filter(|_| database != Database::Postgres));
        for name in [text("name"), db, text("schema"), text("table")] {
            table.update(name.unwrap_or_default().as_bytes());
            table.update(&[0]);
        }
        let (is_time_coarse, is_incremental) = (exact_us.is_none(), text("snapshot") == Some("incremental"));
        Ok(Commit { database, time_us, is_time_coarse, place: place(), table: table.digest(), is_incremental })
    }
}

/// Whether `topic` has the name that Debezium gives that of this message's table, so that nothing has been routed to it.
/// A mirror puts a name before that. Delimiters are a setting, and Debezium replaces what Kafka does not allow.
pub(super) fn is_own_topic(topic: &str, source: &[Field<'_>], database: Database) -> bool {
    let has_db = matches!(database, Database::MySql | Database::SqlServer);
    let parts = ["name", "db", "schema", "table"].into_iter().filter(|it| has_db || *it != "db");
    let own = String::from_iter(parts.filter_map(|name| match &source.iter().find(|it| it.0 == name)?.1 {
        Cell::Text(text) => Some(&**text),
        _ => None,
    }));
    let letters = |name: &str| String::from_iter(name.chars().filter(char::is_ascii_alphanumeric));
    letters(topic).ends_with(&letters(&own))
}

/// The 80 bits of one like `00000031:00000a10:0003`.
fn sql_server_lsn(text: &str) -> Option<u128> {
    let digits = text.replace(':', "");
    u128::from_str_radix(&digits, 16).ok().filter(|_| digits.len() == 20)
}

//! Waiting for a row that a foreign key refers to, if another of the job's writers may be about to commit it.

use crate::Result;
use std::time::{Duration, Instant};
use tokio_postgres::Client;

/// It outlasts a takeover of the other writer, and is within the time that a transaction may be idle.
const PATIENCE: Duration = Duration::from_secs(10);
/// While records come that have no parent at all, waiting so long for each would stall the table.
const SHORT_PATIENCE: Duration = Duration::from_millis(500);
const DISAPPOINTMENT: Duration = Duration::from_secs(600);
const PAUSE: Duration = Duration::from_millis(20);

const REFERS_TO_ANY: &str = "
    SELECT FROM pg_constraint
    WHERE (conrelid = $1::text::regclass OR pg_partition_root(conrelid) = $1::text::regclass)
        AND confrelid IN (SELECT to_regclass(name) FROM unnest($2::text[]) name) LIMIT 1";

pub(super) struct Parents {
    are_written_by_others: bool,
    waits_since: Option<Instant>,
    /// When a wait was last in vain, and whether that was in this commit, whose other records are as old.
    gave_up_at: Option<Instant>,
    has_given_up: bool,
}

impl Parents {
    /// `others` are the tables of the job's other writers.
    pub async fn of(client: &Client, table: &str, others: &[&str]) -> Result<Parents> {
        let are_written_by_others = client.query_opt(REFERS_TO_ANY, &[&table, &others]).await?.is_some();
        Ok(Parents { are_written_by_others, waits_since: None, gave_up_at: None, has_given_up: false })
    }

    pub fn begin_commit(&mut self) {
        (self.waits_since, self.has_given_up) = (None, false);
    }

    pub fn note_progress(&mut self) {
        self.waits_since = None;
    }

    /// A record's parent is missing. Waits a little, and tells whether to try the record again.
    pub async fn wait(&mut self) -> bool {
        if !self.are_written_by_others || self.has_given_up {
            return false;
        }
        let is_disappointed = self.gave_up_at.is_some_and(|at| at.elapsed() < DISAPPOINTMENT);
        let waited = self.waits_since.get_or_insert_with(Instant::now).elapsed();
        if waited > if is_disappointed { SHORT_PATIENCE } else { PATIENCE } {
            (self.gave_up_at, self.has_given_up) = (Some(Instant::now()), true);
            return false;
        }
        tokio::time::sleep(PAUSE.max(waited / 8)).await;
        true
    }
}

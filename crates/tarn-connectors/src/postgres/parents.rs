//! Waiting for a row that a foreign key refers to, if another of the job's writers may be about to commit it.
//!
//! No transaction is open during a wait. That writer may need its locks, and PostgreSQL could not see such a deadlock.

use crate::Result;
use std::time::{Duration, Instant};
use tokio_postgres::Client;

/// It outlasts a takeover of the other writer.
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
    /// The record that waits, and since when.
    waiting: Option<(String, Instant)>,
    /// How long to wait before the next transaction.
    pause: Option<Duration>,
    /// When a wait was last in vain, and whether that was in this commit, whose other records are as old.
    gave_up_at: Option<Instant>,
    has_given_up: bool,
}

impl Parents {
    /// `others` are the tables of the job's other writers.
    pub async fn of(client: &Client, table: &str, others: &[&str]) -> Result<Parents> {
        let are_written_by_others = client.query_opt(REFERS_TO_ANY, &[&table, &others]).await?.is_some();
        Ok(Parents { are_written_by_others, waiting: None, pause: None, gave_up_at: None, has_given_up: false })
    }

    pub fn begin_commit(&mut self) {
        (self.waiting, self.has_given_up) = (None, false);
    }

    pub fn may_come(&self) -> bool {
        self.are_written_by_others && !self.has_given_up
    }

    /// A record's parent is missing. Tells whether to roll back, and to try again after a [pause](Self::take_pause).
    pub fn should_wait(&mut self, record: &str) -> bool {
        if !self.may_come() {
            return false;
        }
        let is_disappointed = self.gave_up_at.is_some_and(|at| at.elapsed() < DISAPPOINTMENT);
        self.waiting.take_if(|(earlier, _)| earlier != record);
        let waited = self.waiting.get_or_insert_with(|| (record.to_owned(), Instant::now())).1.elapsed();
        if waited > if is_disappointed { SHORT_PATIENCE } else { PATIENCE } {
            (self.gave_up_at, self.has_given_up) = (Some(Instant::now()), true);
            return false;
        }
        self.pause = Some(PAUSE.max(waited / 8));
        true
    }

    pub fn take_pause(&mut self) -> Option<Duration> {
        self.pause.take()
    }
}

//! Ends the deadlocks between the writers of tables that a foreign key relates.
//!
//! Each locks the parents in the order of its own records, so in a backlog the same deadlock would come at every try. Their
//! transactions therefore share an advisory lock, and a writer that has lost a deadlock takes that lock alone from then on.

use super::failure::Failure;
use super::server::statement;
use crate::Result;
use tokio_postgres::{Client, Transaction};

const IS_RELATED: &str = "
    SELECT FROM pg_constraint, unnest($2::text[]) other,
        LATERAL (SELECT coalesce(pg_partition_root(conrelid), conrelid), coalesce(pg_partition_root(confrelid), confrelid))
            AS tables (child, parent)
    WHERE contype = 'f'
        AND ($1::text::regclass, to_regclass(other)) IN ((child, parent), (parent, child)) LIMIT 1";

pub(super) struct Turns {
    /// The lock's key, if a table of the job's other writers is related.
    lock: Option<i64>,
    is_alone: bool,
}

impl Turns {
    /// `others` are the tables of the job's other writers.
    pub async fn of(client: &Client, instance: i64, table: &str, others: &[&str]) -> Result<Turns> {
        let lock = client.query_opt(IS_RELATED, &[&table, &others]).await?.map(|_| instance);
        Ok(Turns { lock, is_alone: false })
    }

    /// It must come before the transaction locks any row that another writer may want.
    pub async fn take(&self, within: &Transaction<'_>) -> Result<(), Failure> {
        let Some(lock) = self.lock else { return Ok(()) };
        let mode = if self.is_alone { "" } else { "_shared" };
        statement(within.batch_execute(&format!("SELECT pg_advisory_xact_lock{mode}('{lock}'::bigint)"))).await
    }

    /// Takes note of a lost deadlock. Tells whether the next try will differ.
    pub fn go_alone(&mut self) -> bool {
        self.lock.is_some() && !std::mem::replace(&mut self.is_alone, true)
    }
}

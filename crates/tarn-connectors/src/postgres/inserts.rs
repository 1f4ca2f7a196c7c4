//! The statements that write a commit's rows: small enough to finish in time, and able to set aside what is refused.

use super::repeats::{self, Keyed};
use super::rows::{Run, Target};
use super::server::{Failure, statement};
use super::values;
use futures::TryStreamExt;
use futures::stream::FuturesOrdered;
use std::collections::HashMap;
use std::time::{Duration, Instant};
use tokio_postgres::{Statement, Transaction};

/// There is one for each set of fields that records have had.
const STATEMENTS_MAX: usize = 64;
/// The statements that are sent together are sized to take a sixth of their time limit, by what the last ones took.
const STATEMENT_TIME: Duration = Duration::from_secs(5);
const ROWS_MAX: usize = 8192;
const GROWTH_MAX: usize = 8;
/// How many records are tried between two rollbacks. Fewer than that are simply written.
const TRIAL_ROWS: usize = 128;

/// Whether anything could tell what a row held before it was replaced, in the table or a partition: a rule, a policy, a
/// trigger, a reference to the table itself, or another constraint between rows than the primary key.
const SEES_HISTORY: &str = "
    WITH tree AS (SELECT $1::text::regclass::oid UNION SELECT relid::oid FROM pg_partition_tree($1::text::regclass))
    SELECT EXISTS (SELECT FROM pg_class WHERE oid IN (TABLE tree) AND (relhasrules OR relrowsecurity))
        OR EXISTS (
            SELECT FROM pg_trigger WHERE tgrelid IN (TABLE tree) AND (NOT tgisinternal OR tgconstrrelid IN (TABLE tree))
        ) OR EXISTS (
            SELECT FROM pg_index WHERE indrelid IN (TABLE tree) AND NOT indisprimary AND (indisunique OR indisexclusion)
        )";

const SET_ASIDE: &str = "INSERT INTO tarn_refused (job, target, record, error) VALUES ($1, $2, $3, $4)";

pub(super) struct Inserts {
    pub target: Target,
    /// Whether the server has found keys equal that are spelt differently. It takes savepoints to part them.
    pub has_hidden_repeats: bool,
    job_name: String,
    statements: HashMap<Vec<String>, Statement>,
    /// It starts at one, since the last writer may have been given up for a statement that was too large.
    rows_at_once: usize,
    refusals: u64,
}

impl Inserts {
    pub fn new(target: Target, job_name: &str) -> Inserts {
        Inserts {
            target,
            has_hidden_repeats: false,
            job_name: job_name.to_owned(),
            statements: HashMap::new(),
            rows_at_once: 1,
            refusals: 0,
        }
    }

    /// Writes all the records, in order. If it `sets_aside`, those that the table refuses go to `tarn_refused`.
    pub async fn write(&mut self, within: &Transaction<'_>, runs: &[Run<'_>], sets_aside: bool) -> Result<(), Failure> {
        if sets_aside {
            // At the commit it would be too late to tell which row is at fault.
            statement(within.batch_execute("SET CONSTRAINTS ALL IMMEDIATE")).await?;
        }
        for Run { fields, records } in runs {
            let mut rest = &records[..];
            while !rest.is_empty() {
                let some = rest.split_off(..self.rows_at_once.min(rest.len())).expect("it has that many");
                match sets_aside || self.has_hidden_repeats {
                    true => self.sift(within, fields, some, sets_aside).await?,
                    false => self.insert(within, fields, some).await?,
                }
            }
        }
        Ok(())
    }

    /// Finds the records that are refused, and parts those that are for one row, by halving.
    async fn sift(
        &mut self,
        within: &Transaction<'_>,
        fields: &[String],
        records: &[&str],
        sets_aside: bool,
    ) -> Result<(), Failure> {
        let mut untried = vec![records];
        while let Some(records) = untried.pop() {
            statement(within.batch_execute("SAVEPOINT rows")).await?;
            let why = match self.insert(within, fields, records).await {
                Err(Failure::Row(why)) if sets_aside => Some(why),
                Err(Failure::Repeat(_)) if records.len() > 1 => None,
                outcome => {
                    outcome?;
                    statement(within.batch_execute("RELEASE rows")).await?;
                    continue;
                }
            };
            statement(within.batch_execute("ROLLBACK TO rows; RELEASE rows")).await?;
            if let ([record], Some(why)) = (records, why) {
                let table = &self.target.name;
                statement(within.execute(SET_ASIDE, &[&self.job_name, table, record, &why])).await?;
                self.refusals += 1;
                if self.refusals.is_power_of_two() {
                    tracing::warn!("table {table} has refused records, which are in tarn_refused; the latest: {why}");
                }
            } else {
                let (first, second) = records.split_at(records.len() / 2);
                untried.extend([second, first]);
            }
        }
        Ok(())
    }

    async fn insert(&mut self, within: &Transaction<'_>, fields: &[String], records: &[&str]) -> Result<(), Failure> {
        if !self.statements.contains_key(fields) {
            if self.statements.len() >= STATEMENTS_MAX {
                self.statements.clear();
            }
            self.statements.insert(fields.to_vec(), statement(within.prepare(&self.target.insert(fields)?)).await?);
        }
        let (insert, records, began) = (&self.statements[fields], self.target.keyed(records)?, Instant::now());
        self.apply(within, insert, &records).await?;
        self.rows_at_once = next_size(self.rows_at_once, records.len(), began.elapsed());
        Ok(())
    }

    /// To find a row, the server walks past each version that this transaction has made, so a hot key would take
    /// quadratic time. Where nothing can tell, the records between a key's first and last are tried and rolled back.
    async fn apply(&self, within: &Transaction<'_>, insert: &Statement, records: &[Keyed<'_>]) -> Result<(), Failure> {
        let (ends, middles) = repeats::ends_and_middles(records);
        if middles.len() < TRIAL_ROWS {
            return self.send(within, insert, records).await;
        }
        // This locks the table, so that it gains no trigger after the look.
        self.send(within, insert, &records[..1]).await?;
        if statement(within.query_one(SEES_HISTORY, &[&self.target.name])).await?.get(0) {
            return self.send(within, insert, &records[1..]).await;
        }
        self.send(within, insert, &ends[1..]).await?;
        statement(within.batch_execute("SAVEPOINT trial")).await?;
        for some in middles.chunks(TRIAL_ROWS) {
            self.send(within, insert, some).await?;
            statement(within.batch_execute("ROLLBACK TO trial")).await?;
        }
        statement(within.batch_execute("RELEASE trial")).await
    }

    /// Pipelines the statements. Each is sent when it is first polled, and the first to fail gives the error.
    async fn send(&self, within: &Transaction<'_>, insert: &Statement, records: &[Keyed<'_>]) -> Result<(), Failure> {
        let unfit = |why| Failure::Row(format!("a record does not fit table {}: {why}", self.target.name));
        let mut calls = FuturesOrdered::new();
        for records in repeats::statements(records) {
            let json = values::array_of(&records, &self.target.columns).map_err(unfit)?;
            calls.push_back(async move { within.execute(insert, &[&json]).await.map(drop) });
        }
        statement(calls.try_collect()).await
    }
}

/// How many rows the next statement may have, after one that was `allowed` so many, had so many, and `took` so long.
fn next_size(allowed: usize, had: usize, took: Duration) -> usize {
    let in_time = (had as f64 * STATEMENT_TIME.div_duration_f64(took)) as usize;
    in_time.clamp(1, allowed.max(had * GROWTH_MAX).min(ROWS_MAX))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn statements_grow_to_what_the_table_takes_in_time() {
        for (each, expected) in [(0, ROWS_MAX), (125, 40), (20_000, 1)] {
            let next = |size, _| next_size(size, size, Duration::from_millis(each) * size as u32);
            assert_eq!((0..10).fold(1, next), expected);
        }
    }
}

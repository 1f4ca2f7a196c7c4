//! The statements that write a commit's rows, with the effect that the records would have had one by one. They are small
//! enough to finish in time, and can set aside what is refused.

use super::batching::Batching;
use super::failure::{Failure, Refusal};
use super::parents::Parents;
use super::rows::{self, Record, Run, Target};
use super::server::statement;
use super::values;
use crate::Error;
use futures::FutureExt;
use std::collections::HashMap;
use std::ops::ControlFlow;
use std::task::Poll;
use std::time::{Duration, Instant};
use tokio_postgres::error::SqlState;
use tokio_postgres::{Statement, Transaction};

/// There is one for each set of fields that records have had.
const STATEMENTS_MAX: usize = 64;
/// A statement is sized to take a sixth of the time that it is allowed, by what the last one took.
const STATEMENT_TIME: Duration = Duration::from_secs(5);
const ROWS_MAX: usize = 8192;
const GROWTH_MAX: usize = 8;
/// How many statements are sent before an answer is awaited. The server logs an error for each that follows a refusal.
const PIPELINED_MAX: usize = 64;

const SET_ASIDE: &str = "INSERT INTO tarn_refused (job, target, record, error) VALUES ($1, $2, $3, $4)";

pub(super) struct Inserts {
    pub target: Target,
    pub parents: Parents,
    job_name: String,
    /// Whether a record that is refused goes to `tarn_refused`. Otherwise it fails the job.
    sets_aside: bool,
    /// See [`WithTables::requested`](super::WithTables::requested).
    is_requested: bool,
    statements: HashMap<Vec<String>, Statement>,
    /// It starts at one, since the last writer may have been given up for a statement that was too large.
    rows_at_once: usize,
    refusals: u64,
}

/// What has become of a record.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Fate {
    Written,
    SetAside,
}

impl Inserts {
    pub fn new(target: Target, parents: Parents, job_name: &str, sets_aside: bool, is_requested: bool) -> Inserts {
        let job_name = job_name.to_owned();
        Inserts {
            target,
            parents,
            job_name,
            sets_aside,
            is_requested,
            statements: HashMap::new(),
            rows_at_once: 1,
            refusals: 0,
        }
    }

    /// Writes the records in order, and gives their fates. If it `sifts`, it finds those that are refused, and may end before
    /// one that needs a transaction of its own.
    pub async fn write(
        &mut self,
        within: &Transaction<'_>,
        mut rest: &[Record<'_>],
        sifts: bool,
    ) -> Result<Vec<Fate>, Failure> {
        let mut fates = Vec::new();
        while !rest.is_empty() {
            let next = rest.split_off(..self.rows_at_once.min(rest.len())).expect("it has that many");
            for Run { fields, records: some } in &rows::runs(next)? {
                if !sifts {
                    self.insert(within, fields, some).await?;
                    fates.extend(some.iter().map(|_| Fate::Written));
                } else if self.sift(within, fields, some, &mut fates).await?.is_break() {
                    self.rows_at_once = 1;
                    return Ok(fates);
                }
            }
        }
        Ok(fates)
    }

    /// Finds the records that are refused by halving.
    async fn sift(
        &mut self,
        within: &Transaction<'_>,
        fields: &[String],
        records: &[&str],
        fates: &mut Vec<Fate>,
    ) -> Result<ControlFlow<()>, Failure> {
        let mut untried = vec![records];
        while let Some(records) = untried.pop() {
            statement(within.batch_execute("SAVEPOINT rows")).await?;
            let refusal = match self.insert(within, fields, records).await {
                Err(Failure::Refused(refusal)) => refusal,
                outcome => {
                    outcome?;
                    statement(within.batch_execute("RELEASE rows")).await?;
                    fates.extend(records.iter().map(|_| Fate::Written));
                    continue;
                }
            };
            if let [record] = records {
                statement(within.batch_execute("ROLLBACK TO rows")).await?;
                if self.needs_own_transaction(&refusal) && fates.contains(&Fate::Written) {
                    return Ok(ControlFlow::Break(()));
                }
                if refusal.lacks_parent && self.parents.should_wait(record) {
                    return Err(Failure::Refused(refusal));
                }
                let is_to_blame = self.is_to_blame(within, fields, record, &refusal).await?;
                statement(within.batch_execute("ROLLBACK TO rows; RELEASE rows")).await?;
                if !is_to_blame {
                    return Err(Failure::Refused(refusal));
                }
                self.set_aside(within, record, &refusal.why).await?;
                fates.push(Fate::SetAside);
            } else {
                statement(within.batch_execute("ROLLBACK TO rows; RELEASE rows")).await?;
                let (first, second) = records.split_at(records.len() / 2);
                untried.extend([second, first]);
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    /// The table's own code can tell that records share a transaction, as by `now()`. And a wait for a parent would
    /// undo the records before.
    fn needs_own_transaction(&self, refusal: &Refusal) -> bool {
        if refusal.lacks_parent {
            return self.sets_aside && self.parents.may_come();
        }
        // A job that fails after half a frame cannot resume with code that leaves the record out.
        let is_of_another_table = refusal.table.as_ref().is_some_and(|table| !self.target.parts.contains(table));
        self.target.batching == Batching::None && (self.sets_aside || is_of_another_table)
    }

    /// Whether a `refusal` is for this record, and not for any that might come. The caller rolls back what this tries.
    async fn is_to_blame(
        &self,
        within: &Transaction<'_>,
        fields: &[String],
        record: &str,
        refusal: &Refusal,
    ) -> Result<bool, Error> {
        let Some(insert) = self.statements.get(fields) else { return Ok(true) };
        let works = |outcome| match outcome {
            Ok(_) => Ok(true),
            Err(Failure::Refused(_)) => Ok(false),
            Err(Failure::Deadlock(error) | Failure::Other(error)) => Err(error),
        };
        if refusal.blames_database {
            let json = self.array_of(fields, &[record])?;
            return Ok(!works(statement(within.execute(&self.target.conversion(), &[&json])).await)?);
        }
        works(statement(within.execute(insert, &[&"[]"])).await)
    }

    async fn set_aside(&mut self, within: &Transaction<'_>, record: &str, why: &str) -> Result<(), Error> {
        if !self.sets_aside {
            return Err(Error::fatal(format!(
                "{why}; put the table right, or call Job::dead_letters to set such rows aside, and start again"
            )));
        }
        let table = &self.target.name;
        let [record, reason] = [record, why].map(|it| if self.target.is_utf8 { it.to_owned() } else { in_ascii(it) });
        statement(within.execute(SET_ASIDE, &[&self.job_name, table, &record, &reason])).await?;
        self.refusals += 1;
        if self.refusals.is_power_of_two() {
            tracing::warn!("table {table} has refused records, which are in tarn_refused; the latest: {why}");
        }
        Ok(())
    }

    async fn insert(&mut self, within: &Transaction<'_>, fields: &[String], records: &[&str]) -> Result<(), Failure> {
        if !self.statements.contains_key(fields) {
            if self.statements.len() >= STATEMENTS_MAX {
                self.statements.clear();
            }
            let text = self.target.insert(fields, self.is_requested)?;
            // No record's values are to blame for a statement that cannot be prepared, but a caller's field may be.
            let insert = match statement(async { Ok(within.prepare(&text).await) }).await? {
                Err(error) if self.is_requested && error.code() == Some(&SqlState::GENERATED_ALWAYS) => {
                    return Err(error.into());
                }
                outcome => outcome.map_err(Error::from)?,
            };
            self.statements.insert(fields.to_vec(), insert);
        }
        let (batching, began) = (self.target.batching, Instant::now());
        let batches = Vec::from_iter(records.chunk_by(|one, next| batching.allows(one) && batching.allows(next)));
        for batches in batches.chunks(PIPELINED_MAX) {
            self.pipeline(within, fields, batches).await?;
        }
        self.rows_at_once = next_size(self.rows_at_once, records.len(), began.elapsed());
        Ok(())
    }

    /// Sends a statement for each batch, and then awaits the answers.
    async fn pipeline(&self, within: &Transaction<'_>, fields: &[String], batches: &[&[&str]]) -> Result<(), Failure> {
        let (insert, mut calls) = (&self.statements[fields], Vec::new());
        for batch in batches {
            let json = self.array_of(fields, batch)?;
            calls.push(async move { within.execute(insert, &[&json]).await.map(drop) }.boxed());
            if let Some(check) = &self.target.deferred_check {
                calls.push(within.batch_execute(check).boxed());
            }
        }
        // The library sends a statement when its call is first polled.
        for call in &mut calls {
            if let Poll::Ready(outcome) = futures::poll!(&mut *call) {
                *call = std::future::ready(outcome).boxed();
            }
        }
        for call in calls {
            statement(call).await?;
        }
        Ok(())
    }

    fn array_of(&self, fields: &[String], records: &[&str]) -> Result<String, Failure> {
        let unfit = |why| Failure::of_record(format!("a record does not fit table {}: {why}", self.target.name));
        let are_respelt = fields.iter().any(|field| self.target.type_of(field).is_none());
        values::array_of(records, &self.target.columns, are_respelt).map_err(unfit)
    }
}

/// With JSON's escapes for the characters that a database's encoding may lack.
fn in_ascii(text: &str) -> String {
    let spell = |unit: u16| if unit < 128 { char::from(unit as u8).to_string() } else { format!("\\u{unit:04x}") };
    text.encode_utf16().map(spell).collect()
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

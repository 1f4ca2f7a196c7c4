//! Rule 4 on one row of `tarn_sinks`.
//!
//! Opening a sink raises the row's `opening`, and a commit starts by updating the row if that is still its own. The
//! row's lock puts the two in order: a commit is either in the position that the opener reads, or never happens.
//!
//! If a transaction ends within a frame, the number of that frame's records that are done follows the frontier.

use super::batching::Batching;
use super::failure::Failure;
use super::inserts::{Fate, Inserts};
use super::parents::Parents;
use super::races::Notes;
use super::rows::{self, Record, Target};
use super::server::{SharedSession, in_time, statement};
use super::turns::Turns;
use super::{Server, Table, WithTables};
use crate::{Error, Position, Result, Writer};
use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join;
use std::ops::Range;
use std::sync::Arc;
use tarn_protocol::append::Cursor;
use tarn_protocol::{Epoch, Role, TaskId, Tick};
use tokio_postgres::error::SqlState;
use tokio_postgres::types::ToSql;
use tokio_postgres::{Client, Row, Statement, Transaction};

/// To find a row, the server walks past each version of it that the transaction has made. So where each record is written
/// by itself, a transaction ends with the frame that brings it to this size, or a hot key would take quadratic time.
const UNBATCHED_BYTES: usize = 32 << 10;
/// So many refusals in a row are more likely the table's fault than the records'.
const REFUSED_IN_A_ROW_MAX: usize = 10;

const IS_SUCCESSOR: &str = "SELECT FROM tarn_sinks WHERE instance = $1 AND task = $2 AND incarnation <= $3";
/// A writer that was paused in a transaction holds the lock, and would hold up its successor. It only costs time to
/// miss one or to end the wrong one. Sessions belong to the login, and not to a role that it has taken on.
const END_PREDECESSORS: &str = "
    SET LOCAL ROLE NONE;
    SELECT pg_terminate_backend(pid) FROM pg_stat_activity
    WHERE application_name = current_setting('application_name') AND usename = session_user
        AND pid <> pg_backend_pid() AND backend_xid IS NOT NULL";
/// If a predecessor takes the lock just after that, the next try ends it.
const WAIT_BRIEFLY: &str = "SET lock_timeout = '250ms'";
const FENCE: &str = "
    INSERT INTO tarn_sinks AS sink (instance, task, incarnation) VALUES ($1, $2, $3)
    ON CONFLICT (instance, task) DO UPDATE SET incarnation = $3, opening = sink.opening + 1 WHERE sink.incarnation <= $3
    RETURNING opening, count, frontier";
/// The count differs if a backup has been put back under the writer. Opening the sink again then finds what is lost.
const ADVANCE: &str = "
    UPDATE tarn_sinks SET count = $6, frontier = $7
    WHERE instance = $1 AND task = $2 AND opening = $3 AND count = $4 AND coalesce(frontier[4], 0) = $5";
const READ: &str = "SELECT count, frontier FROM tarn_sinks WHERE instance = $1 AND task = $2";

struct Sink {
    session: Arc<SharedSession>,
    instance: i64,
    task: i64,
    opening: i64,
    /// What its row says.
    stored: Cursor,
    /// The same, unless that is of another generation, whose frames had other numbers.
    done: Cursor,
    table: Table,
    advance: Statement,
    guard: Statement,
    batching: Statement,
    inserts: Inserts,
    notes: Notes,
    turns: Turns,
    /// How many records have been set aside since one was written.
    refused_in_a_row: usize,
}

pub(super) async fn open(output: &WithTables, role: Role, table: &Table) -> Result<(Box<dyn Writer>, Position)> {
    let instance = output.job.instance;
    let label = format!("tarn {instance:016x} task {}", role.task);
    let session = output.server.connect(&label).await?;
    let (client, instance, task) = (&session.client, instance.cast_signed(), i64::from(role.task.0));
    let (target, advance) = (Target::look_up(client, table).await?, client.prepare(ADVANCE).await?);
    let guard = client.prepare(&target.guard()).await?;
    let batching = client.prepare(&Batching::query(&target.name, table.is_upsert)).await?;
    let others = output.tables.iter().filter(|(other, _)| **other != role.task).map(|(_, it)| it.name.as_str());
    let others = Vec::from_iter(others);
    let parents = Parents::of(client, &target.name, &others).await?;
    let turns = Turns::of(client, instance, &target.name, &others).await?;

    let incarnation = i64::from(role.since.0);
    if client.query_opt(IS_SUCCESSOR, &[&instance, &task, &incarnation]).await?.is_some()
        && let Err(error) = client.batch_execute(END_PREDECESSORS).await
    {
        tracing::warn!("task {task} cannot end its former sessions: {:#}", anyhow::Error::from(error));
    }
    client.batch_execute(WAIT_BRIEFLY).await?;
    let row = client.query_opt(FENCE, &[&instance, &task, &incarnation]).await?.ok_or(Error::Fenced)?;
    client.batch_execute("RESET lock_timeout").await?;

    let (position, message) = position_in(&row, role.task)?;
    let stored = Cursor { frame: position.count, message };
    let session = Arc::new(SharedSession::new(session));
    output.server.lend(&session);
    let sink = Sink {
        session,
        instance,
        task,
        opening: row.try_get("opening")?,
        stored,
        done: if position.frontier.epoch < output.generation { Cursor::default() } else { stored },
        table: table.clone(),
        advance,
        guard,
        batching,
        inserts: Inserts::new(
            target,
            parents,
            &output.job.name,
            output.sets_aside,
            output.requested.contains(&role.task),
        ),
        notes: Notes::new(instance, output.generation, role.task, output.fellows_of(&role.task)),
        turns,
        refused_in_a_row: 0,
    };
    Ok((Box::new(sink), position))
}

/// The task's position as it is now, without a fence. The table that it wrote may be gone.
pub(super) async fn read_position(server: &Server, instance: u64, task: TaskId) -> Result<Position> {
    let parameters: [&(dyn ToSql + Sync); 2] = [&instance.cast_signed(), &i64::from(task.0)];
    let row = match server.borrow() {
        Some(session) => session.client.query_opt(READ, &parameters).await?,
        None => server.connect("tarn").await?.client.query_opt(READ, &parameters).await?,
    };
    row.map_or(Ok(Position::default()), |row| Ok(position_in(&row, task)?.0))
}

/// Also gives how many records of the next frame are done.
fn position_in(row: &Row, task: TaskId) -> Result<(Position, u64)> {
    position_of(row.try_get("count")?, row.try_get("frontier")?)
        .ok_or_else(|| Error::fatal(format!("task {task}'s row of tarn_sinks is damaged; restore the database")))
}

fn position_of(count: i64, frontier: Vec<i64>) -> Option<(Position, u64)> {
    let [epoch, span, beat] = frontier.first_chunk()?.map(|part| u32::try_from(part).ok());
    let records = frontier.get(3).copied().unwrap_or(0).try_into().ok()?;
    let frontier = Tick { epoch: Epoch(epoch?), span: span?, beat: beat? };
    Some((Position { count: count.try_into().ok()?, frontier }, records))
}

#[async_trait]
impl Writer for Sink {
    async fn commit(&mut self, frames: &[Bytes], position: Position) -> Result<()> {
        let frames = self.inserts.target.with_sorted_keys(frames)?;
        let mut session = self.session.clone().lock_owned().await;
        let client = &mut session.client;
        self.inserts.parents.begin_commit();
        let size_bytes = if self.inserts.target.batching == Batching::None { UNBATCHED_BYTES } else { usize::MAX };
        let mut rest = &frames[..];
        loop {
            let (some, reached) = position.split_off(&mut rest, size_bytes);
            self.write(client, some, reached).await?;
            if rest.is_empty() {
                return Ok(());
            }
        }
    }

    fn trouble(&self) -> Option<String> {
        let table = &self.table.name;
        (self.refused_in_a_row >= REFUSED_IN_A_ROW_MAX).then(|| {
            format!("has all its latest records refused by table {table}; they are in tarn_refused, which says why")
        })
    }
}

impl Sink {
    async fn write(&mut self, client: &mut Client, frames: &[Bytes], position: Position) -> Result<()> {
        let mut records = rows::records(frames, position.count)?;
        records.retain(|record| record.at.frame != self.done.frame || record.at >= self.done);
        let (mut rest, mut sifts) = (&records[..], false);
        loop {
            match self.transact(client, rest, position, sifts).await {
                Ok(done) if done == rest.len() => return Ok(()),
                Ok(done) => rest = &rest[done..],
                Err(_) if let Some(pause) = self.inserts.parents.take_pause() => tokio::time::sleep(pause).await,
                Err(Failure::Deadlock(_)) if self.turns.go_alone() => {}
                // A row is not to blame for what its table was before.
                Err(Failure::Refused(_) | Failure::Other(Error::Fatal(_))) if self.is_table_altered(client).await? => {
                    return Err(altered(&self.table));
                }
                // Savepoints cost time, so they wait until a row has been refused.
                Err(Failure::Refused(_)) if !sifts => sifts = true,
                Err(failure) => return Err(failure.into()),
            }
        }
    }

    /// Commits the `records` that lead `to` a position, or the first of them. Tells how many.
    async fn transact(
        &mut self,
        client: &mut Client,
        records: &[Record<'_>],
        to: Position,
        sifts: bool,
    ) -> Result<usize, Failure> {
        let transaction = statement(client.transaction()).await?;
        let mut end =
            Cursor { frame: to.count, message: if to.count == self.done.frame { self.done.message } else { 0 } };
        self.advance(&transaction, self.stored..end, to.frontier).await?;
        if !records.is_empty() {
            self.turns.take(&transaction).await?;
        }
        let fates = self.inserts.write(&transaction, records, sifts).await?;
        if let Some(next) = records.get(fates.len()) {
            self.advance(&transaction, end..next.at, to.frontier).await?;
            end = next.at;
        }
        let written = records.iter().zip(&fates).filter(|(_, fate)| **fate == Fate::Written);
        let written = Vec::from_iter(written.map(|(record, _)| *record));
        self.notes.add(&transaction, &self.inserts.target, &written).await?;
        // The inserts have locked the table, so this tells whether they were made for it as it is now.
        if !records.is_empty() {
            let looks = try_join(transaction.execute(&self.guard, &[]), transaction.query_one(&self.batching, &[]));
            let is_as_it_was = match statement(async { Ok(looks.await) }).await? {
                Err(error) if error.code() == Some(&SqlState::FEATURE_NOT_SUPPORTED) => false,
                outcome => Batching::read(&outcome?.1)? == self.inserts.target.batching,
            };
            if !is_as_it_was {
                return Err(altered(&self.table).into());
            }
        }
        statement(transaction.commit()).await?;
        (self.stored, self.done) = (end, end);
        let since_written = fates.iter().rev().position(|fate| *fate == Fate::Written);
        self.refused_in_a_row = since_written.unwrap_or(self.refused_in_a_row + fates.len());
        Ok(fates.len())
    }

    async fn advance(&self, within: &Transaction<'_>, by: Range<Cursor>, frontier: Tick) -> Result<(), Failure> {
        let [count, records, new_count] = [by.start.frame, by.start.message, by.end.frame].map(u64::cast_signed);
        let mut frontier = Vec::from([frontier.epoch.0, frontier.span, frontier.beat].map(i64::from));
        frontier.extend((by.end.message > 0).then_some(by.end.message.cast_signed()));
        let parameters: [&(dyn ToSql + Sync); 7] =
            [&self.instance, &self.task, &self.opening, &count, &records, &new_count, &frontier];
        match statement(within.execute(&self.advance, &parameters)).await? {
            0 => Err(Error::Fenced.into()),
            _ => Ok(()),
        }
    }

    /// Whether the statements were made for another table than it is now. The next writer looks afresh.
    async fn is_table_altered(&self, client: &Client) -> Result<bool> {
        Ok(in_time(Target::look_up(client, &self.table)).await? != self.inserts.target)
    }
}

fn altered(table: &Table) -> Error {
    Error::Unavailable(format!("table {} has been altered", table.name))
}

//! Rule 4 on one row of `tarn_sinks`.
//!
//! Opening a sink raises the row's `opening`, and a commit starts by updating the row if that is still its own. The
//! row's lock puts the two in order: a commit is either in the position that the opener reads, or never happens.

use super::inserts::Inserts;
use super::rows::{self, Run, Target};
use super::server::{Failure, Session, commit, in_time, statement};
use super::{Server, Table, WithTables};
use crate::{Error, Position, Result, Writer};
use async_trait::async_trait;
use bytes::Bytes;
use tarn_protocol::{Epoch, Role, TaskId, Tick};
use tokio_postgres::error::SqlState;
use tokio_postgres::types::ToSql;
use tokio_postgres::{Row, Statement};

/// A writer that was paused in a transaction holds the lock, and would hold up its successor. It only costs time to
/// miss one or to end the wrong one.
const END_PREDECESSORS: &str = "
    SELECT pg_terminate_backend(pid) FROM pg_stat_activity, tarn_sinks
    WHERE instance = $1 AND task = $2 AND incarnation <= $3
        AND application_name = current_setting('application_name') AND usename = session_user
        AND pid <> pg_backend_pid() AND backend_xid IS NOT NULL";
/// If a predecessor takes the lock just after that, the next try ends it.
const WAIT_BRIEFLY: &str = "SET lock_timeout = '250ms'";
const FENCE: &str = "
    INSERT INTO tarn_sinks AS sink (instance, task, incarnation) VALUES ($1, $2, $3)
    ON CONFLICT (instance, task) DO UPDATE SET incarnation = $3, opening = sink.opening + 1 WHERE sink.incarnation <= $3
    RETURNING opening, count, frontier";
/// The count differs if a backup has been put back under the writer. Opening the sink again then finds what is lost.
const ADVANCE: &str = "
    UPDATE tarn_sinks SET count = $5, frontier = $6 WHERE instance = $1 AND task = $2 AND opening = $3 AND count = $4";
const READ: &str = "SELECT count, frontier FROM tarn_sinks WHERE instance = $1 AND task = $2";

struct Sink {
    server: Server,
    session: Session,
    /// The session's.
    label: String,
    instance: i64,
    task: i64,
    opening: i64,
    count: i64,
    table: Table,
    sets_aside: bool,
    advance: Statement,
    guard: Statement,
    inserts: Inserts,
}

pub(super) async fn open(output: &WithTables, role: Role, table: &Table) -> Result<(Box<dyn Writer>, Position)> {
    let instance = output.job.instance;
    let label = format!("tarn {instance:016x} task {}", role.task);
    let session = output.server.connect(&label).await?;
    let (client, instance, task) = (&session.client, instance.cast_signed(), i64::from(role.task.0));
    let (target, advance) = (Target::look_up(client, table).await?, client.prepare(ADVANCE).await?);
    let guard = client.prepare(&target.guard()).await?;

    let incarnation = i64::from(role.since.0);
    client.execute(END_PREDECESSORS, &[&instance, &task, &incarnation]).await?;
    client.batch_execute(WAIT_BRIEFLY).await?;
    let row = client.query_opt(FENCE, &[&instance, &task, &incarnation]).await?.ok_or(Error::Fenced)?;
    client.batch_execute("RESET lock_timeout").await?;

    let position = position_in(&row, role.task)?;
    let sink = Sink {
        server: output.server.clone(),
        session,
        label,
        instance,
        task,
        opening: row.try_get("opening")?,
        count: position.count.cast_signed(),
        table: table.clone(),
        sets_aside: output.sets_aside,
        advance,
        guard,
        inserts: Inserts::new(target, &output.job.name),
    };
    Ok((Box::new(sink), position))
}

/// The task's position as it is now, without a fence. The table that it wrote may be gone.
pub(super) async fn read_position(server: &Server, instance: u64, task: TaskId) -> Result<Position> {
    let session = server.connect("tarn").await?;
    let row = session.client.query_opt(READ, &[&instance.cast_signed(), &i64::from(task.0)]).await?;
    row.map_or(Ok(Position::default()), |row| position_in(&row, task))
}

fn position_in(row: &Row, task: TaskId) -> Result<Position> {
    position_of(row.try_get("count")?, row.try_get("frontier")?)
        .ok_or_else(|| Error::Fatal(format!("task {task}'s row of tarn_sinks is damaged; restore the database")))
}

fn position_of(count: i64, frontier: Vec<i64>) -> Option<Position> {
    let [epoch, span, beat] = <[i64; 3]>::try_from(frontier).ok()?.map(|part| u32::try_from(part).ok());
    Some(Position { count: count.try_into().ok()?, frontier: Tick { epoch: Epoch(epoch?), span: span?, beat: beat? } })
}

#[async_trait]
impl Writer for Sink {
    async fn commit(&mut self, frames: &[Bytes], position: Position) -> Result<()> {
        let frames = self.inserts.target.with_sorted_keys(frames)?;
        let runs = rows::runs(&frames)?;
        let mut outcome = self.transact(&runs, position, false).await;
        if let Err(Failure::Repeat(_)) = outcome {
            self.inserts.has_hidden_repeats = true;
            outcome = self.transact(&runs, position, false).await;
        }
        let outcome = match outcome {
            // A row is not to blame for what its table was before.
            Err(Failure::Row(_)) if self.sets_aside && self.is_table_altered().await? => {
                return Err(altered(&self.table));
            }
            // Savepoints cost time, so they wait until a row has been refused.
            Err(Failure::Row(_)) if self.sets_aside => self.transact(&runs, position, true).await,
            outcome => outcome,
        };
        match outcome.map_err(Error::from) {
            Err(Error::Fatal(_)) if self.is_table_altered().await? => Err(altered(&self.table)),
            outcome => outcome,
        }
    }
}

impl Sink {
    async fn transact(&mut self, runs: &[Run<'_>], position: Position, sets_aside: bool) -> Result<(), Failure> {
        let Position { count, frontier } = position;
        let (count, frontier) = (count.cast_signed(), [frontier.epoch.0, frontier.span, frontier.beat].map(i64::from));
        let transaction = statement(self.session.client.transaction()).await?;
        let parameters: [&(dyn ToSql + Sync); 6] =
            [&self.instance, &self.task, &self.opening, &self.count, &count, &frontier.as_slice()];
        if statement(transaction.execute(&self.advance, &parameters)).await? == 0 {
            return Err(Error::Fenced.into());
        }
        self.inserts.write(&transaction, runs, sets_aside).await?;
        // The inserts have locked the table, so this tells whether their values were made for its present columns.
        if !runs.is_empty() {
            match statement(async { Ok(transaction.execute(&self.guard, &[]).await) }).await? {
                Err(error) if error.code() == Some(&SqlState::FEATURE_NOT_SUPPORTED) => {
                    return Err(altered(&self.table).into());
                }
                outcome => outcome.map_err(Error::from)?,
            };
        }
        commit(transaction, &self.server, &self.label).await?;
        self.count = count;
        Ok(())
    }

    /// Whether the statements were made for other columns than the table has now. The next writer looks afresh.
    async fn is_table_altered(&self) -> Result<bool> {
        Ok(in_time(Target::look_up(&self.session.client, &self.table)).await? != self.inserts.target)
    }
}

fn altered(table: &Table) -> Error {
    Error::Unavailable(format!("table {} has been altered", table.name))
}

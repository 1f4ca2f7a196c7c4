//! Rule 4 on one row of `tarn_sinks`.
//!
//! Opening a sink raises the row's `opening`, and a commit starts by updating the row if that is still its own. The
//! row's lock puts the two in order: a commit is either in the position that the opener reads, or never happens.

use super::rows::{self, Target};
use super::server::{self, Session};
use super::{Server, Table};
use crate::{Error, Position, Result, Writer};
use async_trait::async_trait;
use bytes::Bytes;
use std::collections::HashMap;
use tarn_protocol::{Epoch, Role, Tick};
use tokio_postgres::Statement;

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
const ADVANCE: &str =
    "UPDATE tarn_sinks SET count = $4, frontier = $5 WHERE instance = $1 AND task = $2 AND opening = $3";
/// There is one for each set of fields that records have had.
const STATEMENTS_MAX: usize = 64;

struct Sink {
    session: Session,
    instance: i64,
    task: i64,
    opening: i64,
    target: Target,
    advance: Statement,
    inserts: HashMap<Vec<String>, Statement>,
}

pub(super) async fn open(
    server: &Server,
    instance: u64,
    role: Role,
    table: &Table,
) -> Result<(Box<dyn Writer>, Position)> {
    let session = server.connect(&format!("tarn {instance:016x} task {}", role.task)).await?;
    let (client, instance, task) = (&session.client, instance.cast_signed(), i64::from(role.task.0));
    let (target, advance) = (Target::look_up(client, table).await?, client.prepare(ADVANCE).await?);

    let incarnation = i64::from(role.since.0);
    client.execute(END_PREDECESSORS, &[&instance, &task, &incarnation]).await?;
    client.batch_execute(WAIT_BRIEFLY).await?;
    let row = client.query_opt(FENCE, &[&instance, &task, &incarnation]).await?.ok_or(Error::Fenced)?;
    client.batch_execute("RESET lock_timeout").await?;

    let position = position_of(row.try_get(1)?, row.try_get(2)?)
        .ok_or_else(|| Error::Fatal(format!("task {task}'s row of tarn_sinks is damaged; restore the database")))?;
    let sink = Sink { session, instance, task, opening: row.try_get(0)?, target, advance, inserts: HashMap::new() };
    Ok((Box::new(sink), position))
}

fn position_of(count: i64, frontier: Vec<i64>) -> Option<Position> {
    let [epoch, span, beat] = <[i64; 3]>::try_from(frontier).ok()?.map(|part| u32::try_from(part).ok());
    Some(Position { count: count.try_into().ok()?, frontier: Tick { epoch: Epoch(epoch?), span: span?, beat: beat? } })
}

#[async_trait]
impl Writer for Sink {
    async fn commit(&mut self, frames: &[Bytes], position: Position) -> Result<()> {
        let Position { count, frontier } = position;
        let (count, frontier) = (count.cast_signed(), [frontier.epoch.0, frontier.span, frontier.beat].map(i64::from));
        let (runs, transaction) = (rows::runs(frames)?, in_time(self.session.client.transaction()).await?);
        let Sink { instance, task, opening, .. } = self;
        if in_time(transaction.execute(&self.advance, &[instance, task, opening, &count, &frontier.as_slice()])).await?
            == 0
        {
            return Err(Error::Fenced);
        }
        for rows::Run { fields, json } in runs {
            if self.inserts.len() >= STATEMENTS_MAX {
                self.inserts.clear();
            }
            if !self.inserts.contains_key(&fields) {
                self.inserts.insert(fields.clone(), in_time(transaction.prepare(&self.target.insert(&fields)?)).await?);
            }
            in_time(transaction.execute(&self.inserts[&fields], &[&json])).await?;
        }
        in_time(transaction.commit()).await
    }
}

/// The limit is for each statement. A backlog of records whose fields keep changing may need a great many.
async fn in_time<T>(statement: impl Future<Output = Result<T, tokio_postgres::Error>>) -> Result<T> {
    server::in_time(async { Ok(statement.await?) }).await
}

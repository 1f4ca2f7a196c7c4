//! Tarn's own two tables, and the check that the database and the control store remember the same job.

use super::WithTables;
use super::rows::Target;
use crate::{Error, Result};
use std::collections::BTreeSet;

/// An instance is a `u64`, kept as the `bigint` that has the same bits.
const CREATE: &str = "
    CREATE TABLE IF NOT EXISTS tarn_jobs (instance bigint PRIMARY KEY, name text NOT NULL, tables text[] NOT NULL);
    CREATE TABLE IF NOT EXISTS tarn_sinks (
        instance bigint REFERENCES tarn_jobs ON DELETE CASCADE,
        task bigint,
        incarnation bigint NOT NULL,
        opening bigint NOT NULL DEFAULT 1,
        count bigint NOT NULL DEFAULT 0,
        frontier bigint[] NOT NULL DEFAULT '{0, 0, 0}',
        PRIMARY KEY (instance, task)
    )";
/// Claims take turns, or two could both create the tables.
const TAKE_TURN: &str = "SELECT pg_advisory_xact_lock(hashtext('tarn_jobs'))";
const ARE_CREATED: &str = "SELECT to_regclass('tarn_jobs') IS NOT NULL AND to_regclass('tarn_sinks') IS NOT NULL";
const IS_KNOWN: &str = "SELECT FROM tarn_jobs WHERE instance = $1";
const RIVAL: &str = "
    SELECT instance FROM tarn_jobs JOIN tarn_sinks USING (instance)
    WHERE instance <> $1 AND name = $2 AND tables && $3 AND count > 0 LIMIT 1";
const CLAIM: &str =
    "INSERT INTO tarn_jobs VALUES ($1, $2, $3) ON CONFLICT (instance) DO UPDATE SET name = $2, tables = $3";

pub(super) async fn claim(WithTables { server, job, tables, .. }: &WithTables, new: bool) -> Result<()> {
    let (instance, name) = (job.instance.cast_signed(), &job.name);
    let mut session = server.connect("tarn").await?;
    // A missing table is better found now than at the first row.
    let (mut seen, mut names) = (BTreeSet::new(), Vec::new());
    for table in tables.values().filter(|table| seen.insert((&table.name, table.is_upsert))).collect::<Vec<_>>() {
        names.push(Target::look_up(&session.client, table).await?.name);
    }

    let transaction = session.client.transaction().await?;
    transaction.batch_execute(TAKE_TURN).await?;
    // Even with IF NOT EXISTS, creating takes a right that is not needed later.
    if !transaction.query_one(ARE_CREATED, &[]).await?.try_get::<_, bool>(0)? {
        transaction.batch_execute(CREATE).await?;
    }
    if !new && transaction.query_opt(IS_KNOWN, &[&instance]).await?.is_none() {
        transaction.commit().await?;
        return Err(Error::Fatal(format!(
            "the control store remembers job {name:?} but PostgreSQL's tarn_jobs does not, so its rows may be lost; \
             give --postgres the database that it had. If it has never had a table before, run \
             INSERT INTO tarn_jobs VALUES ({instance}, '', '{{}}') and start again"
        )));
    }
    if new && let Some(rival) = transaction.query_opt(RIVAL, &[&instance, name, &names]).await? {
        return Err(Error::Fatal(format!(
            "job {name:?} has written these tables before but its control store is empty, so it would write everything \
             twice; give it the control store that it had, or to start afresh, DELETE FROM tarn_jobs WHERE instance = {}",
            rival.try_get::<_, i64>(0)?
        )));
    }
    transaction.execute(CLAIM, &[&instance, name, &names]).await?;
    Ok(transaction.commit().await?)
}

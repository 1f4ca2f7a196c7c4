//! Tarn's own tables, and the check that the database and the control store remember the same job.

use super::rows::Target;
use super::server::{Session, in_time};
use super::{Server, WithTables};
use crate::{ClaimStore, Error, Result, StoredClaim};
use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use std::collections::BTreeSet;
use tokio_postgres::GenericClient;
use tokio_postgres::error::SqlState;

/// An instance is a `u64`, kept as the `bigint` that has the same bits.
const CREATE: &str = "
    CREATE TABLE IF NOT EXISTS tarn_jobs (instance bigint PRIMARY KEY, name text NOT NULL, tables text[] NOT NULL);
    CREATE TABLE IF NOT EXISTS tarn_claims (
        instance bigint PRIMARY KEY REFERENCES tarn_jobs ON DELETE CASCADE,
        version bigint NOT NULL,
        value bytea NOT NULL
    );
    CREATE TABLE IF NOT EXISTS tarn_sinks (
        instance bigint REFERENCES tarn_jobs ON DELETE CASCADE,
        task bigint,
        incarnation bigint NOT NULL,
        opening bigint NOT NULL DEFAULT 1,
        count bigint NOT NULL DEFAULT 0,
        frontier bigint[] NOT NULL DEFAULT '{0, 0, 0}',
        PRIMARY KEY (instance, task)
    )";
/// Only a job that has dead letters needs it.
const CREATE_REFUSED: &str = "
    CREATE TABLE tarn_refused (
        at timestamptz NOT NULL DEFAULT now(),
        job text NOT NULL,
        target text NOT NULL,
        record text NOT NULL,
        error text NOT NULL
    )";
/// Only upserts with several writers need it. A foreign key would cost a lock for each row.
const CREATE_ROWS: &str = "
    CREATE TABLE tarn_rows (
        instance bigint,
        generation bigint,
        sink bigint,
        id bytea,
        key bigint NOT NULL,
        at_us bigint NOT NULL,
        PRIMARY KEY (instance, generation, sink, id)
    )";
const DROP_ORPHANS: &str = "DELETE FROM tarn_rows WHERE instance NOT IN (SELECT instance FROM tarn_jobs)";
const LACKS: &str = "SELECT to_regclass($1) IS NULL";
/// Claims take turns, or two could both create the tables.
const TAKE_TURN: &str = "SELECT pg_advisory_xact_lock(hashtext('tarn_jobs'))";
const ARE_CREATED: &str =
    "SELECT bool_and(to_regclass(name) IS NOT NULL) FROM unnest('{tarn_jobs, tarn_claims, tarn_sinks}'::text[]) name";
const IS_KNOWN: &str = "SELECT FROM tarn_jobs WHERE instance = $1";
const RETIRE: &str = "DELETE FROM tarn_jobs WHERE instance = $1";
const RIVAL: &str = "SELECT instance FROM tarn_jobs WHERE instance <> $1 AND name = $2 AND tables && $3 LIMIT 1";
const CLAIM: &str =
    "INSERT INTO tarn_jobs VALUES ($1, $2, $3) ON CONFLICT (instance) DO UPDATE SET name = $2, tables = $3";

const READ: &str = "SELECT version, value FROM tarn_claims WHERE instance = $1";
const SWAP: &str = "
    INSERT INTO tarn_claims AS claim VALUES ($1, $2::bigint + 1, $3)
    ON CONFLICT (instance) DO UPDATE SET version = $2 + 1, value = $3 WHERE claim.version = $2";

impl super::Server {
    /// Whether this instance of a job has made its claim in this database. It creates nothing.
    pub async fn has_job(&self, instance: u64) -> Result<bool> {
        let look = async {
            let session = self.connect("tarn").await?;
            Ok(session.client.query_one(ARE_CREATED, &[]).await?.try_get(0)?
                && session.client.query_opt(IS_KNOWN, &[&instance.cast_signed()]).await?.is_some())
        };
        super::server::in_time(look).await
    }

    /// Removes an instance's claim, so that it can never go on and another may have its tables.
    pub async fn retire(&self, instance: u64) -> Result<()> {
        if !self.has_job(instance).await? {
            return Ok(());
        }
        let remove =
            async { Ok(self.connect("tarn").await?.client.execute(RETIRE, &[&instance.cast_signed()]).await?) };
        in_time(remove).await.map(drop)
    }
}

impl WithTables {
    /// Fails as a claim by a job that has run before would. It claims nothing, but may create Tarn's own tables.
    pub async fn rehearse_claim(&self) -> Result<()> {
        in_time(try_claim(self, Attempt::Rehearsal)).await
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Attempt {
    New,
    Again,
    Rehearsal,
}

pub(super) async fn claim(output: &WithTables, new: bool) -> Result<()> {
    try_claim(output, if new { Attempt::New } else { Attempt::Again }).await
}

async fn try_claim(output: &WithTables, attempt: Attempt) -> Result<()> {
    let (instance, name) = (output.job.instance.cast_signed(), &output.job.name);
    let mut session = output.server.connect("tarn").await?;
    // A missing table is better found now than at the first row.
    let names = table_names(&session, output).await?;

    let transaction = session.client.transaction().await?;
    transaction.batch_execute(TAKE_TURN).await?;
    // Even with IF NOT EXISTS, creating takes a right that is not needed later.
    if !transaction.query_one(ARE_CREATED, &[]).await?.try_get::<_, bool>(0)? {
        transaction.batch_execute(CREATE).await?;
    }
    let may_race = output.tables.iter().any(|(task, table)| table.is_upsert && output.fellows_of(task).len() > 1);
    for (is_needed, name, create) in
        [(output.sets_aside, "tarn_refused", CREATE_REFUSED), (may_race, "tarn_rows", CREATE_ROWS)]
    {
        if is_needed && transaction.query_one(LACKS, &[&name]).await?.try_get(0)? {
            transaction.batch_execute(create).await?;
        }
    }
    if may_race && attempt == Attempt::New {
        transaction.batch_execute(DROP_ORPHANS).await?;
    }
    if attempt != Attempt::New && transaction.query_opt(IS_KNOWN, &[&instance]).await?.is_none() {
        transaction.commit().await?;
        return Err(Error::fatal(format!(
            "the control store remembers job {name:?} but PostgreSQL's tarn_jobs does not, so its rows may be lost; \
             give --postgres the database that it had. If it has never had a table before, run \
             INSERT INTO tarn_jobs VALUES ({instance}, '', '{{}}') and start again"
        )));
    }
    refuse_rivals(&transaction, output, &names).await?;
    if attempt != Attempt::Rehearsal {
        transaction.execute(CLAIM, &[&instance, name, &names]).await?;
    }
    Ok(transaction.commit().await?)
}

pub(super) async fn vet_new(output: &WithTables) -> Result<()> {
    // Whatever else is wrong with the database, the job's status will say.
    let Ok(session) = output.server.connect("tarn").await else { return Ok(()) };
    let Ok(names) = table_names(&session, output).await else { return Ok(()) };
    if session.client.query_one(ARE_CREATED, &[]).await?.try_get::<_, bool>(0)? {
        refuse_rivals(&session.client, output, &names).await?;
    }
    Ok(())
}

async fn table_names(session: &Session, WithTables { tables, .. }: &WithTables) -> Result<Vec<String>> {
    let (mut seen, mut names) = (BTreeSet::new(), Vec::new());
    for table in tables.values().filter(|table| seen.insert((&table.name, table.is_upsert))).collect::<Vec<_>>() {
        names.push(Target::look_up(&session.client, table).await?.name);
    }
    Ok(names)
}

async fn refuse_rivals(
    client: &impl GenericClient,
    WithTables { job, .. }: &WithTables,
    tables: &[String],
) -> Result<()> {
    let name = &job.name;
    let Some(rival) = client.query_opt(RIVAL, &[&job.instance.cast_signed(), name, &tables]).await? else {
        return Ok(());
    };
    Err(Error::fatal(format!(
        "another run of job {name:?} has these tables, and this control store knows nothing of it, so it would write \
         everything twice; give it the control store that it had, or to start afresh, end that run and \
         DELETE FROM tarn_jobs WHERE instance = {}",
        rival.try_get::<_, i64>(0)?
    )))
}

/// One instance's row of `tarn_claims`.
pub struct Claims {
    server: Server,
    instance: i64,
    /// Kept between calls, since the leader renews its claim several times a second.
    idle: Mutex<Option<Session>>,
}

impl Claims {
    /// Nothing connects yet.
    pub fn new(server: Server, instance: u64) -> Claims {
        Claims { server, instance: instance.cast_signed(), idle: Mutex::default() }
    }

    async fn session(&self) -> Result<Session> {
        let idle = self.idle.lock().take().filter(|session| !session.client.is_closed());
        if let Some(session) = idle { Ok(session) } else { self.server.connect("tarn").await }
    }

    async fn read_on(&self, session: &Session) -> Result<StoredClaim> {
        let row = match session.client.query_opt(READ, &[&self.instance]).await {
            Err(error) if error.code() == Some(&SqlState::UNDEFINED_TABLE) => None,
            row => row?,
        };
        let Some(row) = row else { return Ok(StoredClaim::default()) };
        let (version, value): (i64, Vec<u8>) = (row.try_get(0)?, row.try_get(1)?);
        Ok(StoredClaim { version: version.cast_unsigned(), value: value.into() })
    }
}

#[async_trait]
impl ClaimStore for Claims {
    async fn read_claim(&self) -> Result<StoredClaim> {
        in_time(async {
            // Workers read only when a sink opens, so they keep no session.
            let was_kept = self.idle.lock().is_some();
            if !was_kept && let Some(session) = self.server.borrow() {
                return self.read_on(&session).await;
            }
            let session = self.session().await?;
            let claim = self.read_on(&session).await?;
            if was_kept {
                *self.idle.lock() = Some(session);
            }
            Ok(claim)
        })
        .await
    }

    async fn swap_claim(&self, version: u64, value: Bytes) -> Result<bool> {
        in_time(async {
            let session = self.session().await?;
            let changed = session.client.execute(SWAP, &[&self.instance, &version.cast_signed(), &&value[..]]).await?;
            *self.idle.lock() = Some(session);
            Ok(changed == 1)
        })
        .await
    }
}

//! Connections, and what the server's errors mean for the job.

use super::password::PasswordFile;
use super::url::Url;
use crate::certificates::{Renewable, client_config};
use crate::{Error, Result};
use std::pin::pin;
use std::time::Duration;
use tokio::time::timeout;
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, Config, Transaction};
use tokio_postgres_rustls::MakeRustlsConnect;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const PATIENCE: Duration = Duration::from_secs(30);
/// How long an answer that has been sent may take to arrive.
const LAST_WORD: Duration = Duration::from_secs(1);

/// A commit that was confirmed must survive a crash, and a stricter level than `on` is left alone. The timeouts free the
/// locks of a writer that has gone silent. Fencing relies on a waiting `UPDATE` seeing the row as it has become.
const SESSION: &str = "
    SELECT set_config('synchronous_commit', 'on', false) WHERE current_setting('synchronous_commit') = 'off';
    SET statement_timeout = '30s';
    SET idle_in_transaction_session_timeout = '30s';
    SET default_transaction_isolation = 'read committed';
    SET client_min_messages = 'warning'";

/// Waiting for a lock, a replica or the client is not work.
const AT_WORK: &str = "
    SELECT FROM pg_stat_activity WHERE application_name = $1 AND state = 'active'
        AND coalesce(wait_event_type, '') NOT IN ('Lock', 'IPC', 'Client')";

/// The classes of SQLSTATE that trying again cannot mend: rows that the table refuses, and missing names or rights.
const FATAL_CLASSES: [&str; 11] = ["0A", "21", "22", "23", "28", "3D", "3F", "42", "44", "54", "P0"];
const LOGIN_CLASS: &str = "28";
/// Those of them that one row's values can cause: its data, a constraint, a view's check, a size, or a trigger's verdict.
const ROW_CLASSES: [&str; 5] = ["22", "23", "44", "54", "P0"];

/// How to reach a database.
#[derive(Clone)]
pub struct Server {
    config: Config,
    tls: Renewable<MakeRustlsConnect>,
    password_file: Option<PasswordFile>,
}

impl Server {
    /// Takes a URL or `key=value` pairs, as `psql` would. Nothing connects yet.
    ///
    /// A server's certificate is always checked, against the authorities in `sslrootcert` or else the system's.
    pub fn new(url: &str) -> Result<Server> {
        let Url { mut config, authorities, identity, password_file } = Url::parse(url, |it| std::env::var(it).ok())?;
        config.connect_timeout(config.get_connect_timeout().copied().unwrap_or(CONNECT_TIMEOUT));
        let identity = identity.as_ref().map(|(certificate, key)| (certificate.as_path(), key.as_path()));
        let tls = Renewable::new(authorities.as_deref(), identity, |authorities, identity| {
            client_config("PostgreSQL", authorities, identity).map(MakeRustlsConnect::new)
        })?;
        Ok(Server { config, tls, password_file })
    }

    /// With the password as it is now.
    async fn login(&self, label: &str) -> Result<Config> {
        let mut config = self.config.clone();
        if let Some(file) = &self.password_file {
            config.password(file.read(&self.config).await?);
        }
        config.application_name(label);
        Ok(config)
    }

    /// Whether the server answers a login. A refusal counts, as when it has too many connections.
    pub async fn greet(&self) -> bool {
        let Ok(config) = self.login("tarn").await else { return false };
        let login = tokio::time::timeout(CONNECT_TIMEOUT, config.connect(self.tls.get()));
        match login.await {
            Ok(Ok((client, connection))) => {
                // Without its client a connection says goodbye, which keeps the server's log quiet.
                drop(client);
                tokio::spawn(tokio::time::timeout(CONNECT_TIMEOUT, connection));
                true
            }
            Ok(Err(error)) => error.as_db_error().is_some(),
            Err(_) => false,
        }
    }

    /// A new session, which `pg_stat_activity` shows as `label`.
    pub(super) async fn connect(&self, label: &str) -> Result<Session> {
        let explain = |error: tokio_postgres::Error| match (&self.password_file, error.as_db_error()) {
            (Some(file), Some(it)) if it.code().code().starts_with(LOGIN_CLASS) => file.unusable(it.message()),
            _ => error.into(),
        };
        let (client, connection) = self.login(label).await?.connect(self.tls.get()).await.map_err(explain)?;
        let session = Session { client, connection: tokio::spawn(connection).abort_handle() };
        session.client.batch_execute(SESSION).await?;
        Ok(session)
    }

    async fn is_at_work(&self, label: &str) -> Result<bool> {
        Ok(!self.connect("tarn").await?.client.query(AT_WORK, &[&label]).await?.is_empty())
    }
}

/// Dropping it closes its socket, even if the server never answers, and so ends any transaction.
pub(super) struct Session {
    pub client: Client,
    connection: tokio::task::AbortHandle,
}

impl Drop for Session {
    fn drop(&mut self) {
        self.connection.abort();
    }
}

pub(super) async fn in_time<T>(call: impl Future<Output = Result<T>>) -> Result<T> {
    let late = |_| Error::Unavailable(format!("PostgreSQL did not answer within {PATIENCE:?}"));
    timeout(PATIENCE, call).await.map_err(late)?
}

/// Why a commit has failed.
pub(super) enum Failure {
    /// The table refuses one of the rows, for this reason.
    Row(String),
    /// A statement may have met one row twice, under two spellings of its key. If it had only one record, this stands.
    Repeat(Error),
    Other(Error),
}

/// The limit is for each statement of a commit. A backlog may need a great many.
pub(super) async fn statement<T>(call: impl Future<Output = Result<T, tokio_postgres::Error>>) -> Result<T, Failure> {
    in_time(async { Ok(call.await) }).await?.map_err(sort)
}

/// A `COMMIT` runs the deferred triggers of all the transaction's rows, and the next try would be no smaller. So it is
/// waited for as long as the server shows that the session called `label` is at work.
pub(super) async fn commit(transaction: Transaction<'_>, server: &Server, label: &str) -> Result<(), Failure> {
    let mut committing = pin!(transaction.commit());
    loop {
        match in_time(async { Ok(committing.as_mut().await) }).await {
            Ok(outcome) => return outcome.map_err(sort),
            Err(_) if in_time(server.is_at_work(label)).await == Ok(true) => {
                tracing::warn!("PostgreSQL has spent another {PATIENCE:?} on the deferred triggers of one commit");
            }
            // It may have ended during the look.
            Err(late) => return timeout(LAST_WORD, committing).await.map_err(|_| late)?.map_err(sort),
        }
    }
}

fn sort(error: tokio_postgres::Error) -> Failure {
    match error.as_db_error() {
        Some(refusal) if ROW_CLASSES.iter().any(|class| refusal.code().code().starts_with(class)) => {
            Failure::Row(format!("PostgreSQL refuses: {}", refusal.message()))
        }
        Some(refusal) if *refusal.code() == SqlState::CARDINALITY_VIOLATION => Failure::Repeat(error.into()),
        _ => Failure::Other(error.into()),
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Failure {
        Failure::Other(error)
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Error {
        match failure {
            Failure::Row(why) => Error::Fatal(format!(
                "{why}; put the table right, or call Job::dead_letters to set such rows aside, and start again"
            )),
            Failure::Repeat(error) | Failure::Other(error) => error,
        }
    }
}

impl From<tokio_postgres::Error> for Error {
    fn from(error: tokio_postgres::Error) -> Error {
        match error.as_db_error() {
            Some(refusal) if FATAL_CLASSES.iter().any(|class| refusal.code().code().starts_with(class)) => {
                let why = refusal.message();
                Error::Fatal(format!("PostgreSQL refuses: {why}; put the table or --postgres right, and start again"))
            }
            _ => Error::Unavailable(format!("PostgreSQL is unavailable: {:#}", anyhow::Error::from(error))),
        }
    }
}

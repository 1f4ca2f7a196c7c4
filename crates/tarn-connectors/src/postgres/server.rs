//! Connections, and how long the server is waited for.

use super::failure::{Failure, unavailable};
use super::hosts;
use super::password::PasswordFile;
use super::url::Url;
use crate::certificates::{Renewable, client_config};
use crate::{Error, Result};
use parking_lot::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::OwnedMutexGuard;
use tokio::time::timeout;
use tokio_postgres::config::TargetSessionAttrs;
use tokio_postgres::{AsyncMessage, Client, Config, Connection, SimpleQueryMessage};
use tokio_postgres_rustls::MakeRustlsConnect;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const PATIENCE: Duration = Duration::from_secs(30);
/// A session that has been unused for longer may be with a host that has since been replaced.
const LENDING_TIME: Duration = Duration::from_secs(2);

/// A commit that was confirmed must survive a crash and a failover. The session sets even a level that it has already, or that
/// would follow the server's next reload. Only `remote_apply` is stricter than `on`. The timeouts free the
/// locks of a writer that has gone silent. Fencing relies on a waiting `UPDATE` seeing the row as it has become.
/// The planner overrates queries of the catalog, and would compile them at each commit.
const SESSION: &str = "
    SELECT set_config('synchronous_commit',
        CASE current_setting('synchronous_commit') WHEN 'remote_apply' THEN 'remote_apply' ELSE 'on' END, false);
    SET statement_timeout = '30s';
    SET idle_in_transaction_session_timeout = '30s';
    SET default_transaction_isolation = 'read committed';
    SET jit = off;
    SET client_min_messages = 'warning'";
/// A standby is of no use even for reading: whatever it has yet to replay would seem to be lost.
const IS_STANDBY: &str = "SELECT pg_is_in_recovery()";

/// The server's routine that waits for a synchronous standby. It warns only when it gives up.
const STANDBY_WAIT: &str = "SyncRepWaitForLSN";

const LOGIN_CLASS: &str = "28";
/// The classes of SQLSTATE with which a login is refused for good: its settings, user, database or rights. Poolers and
/// databases under maintenance turn logins away with all sorts of others.
const WRONG_LOGIN_CLASSES: [&str; 5] = ["0A", "22", LOGIN_CLASS, "3D", "42"];

pub(super) type SharedSession = tokio::sync::Mutex<Session>;

/// How to reach a database.
#[derive(Clone)]
pub struct Server {
    config: Config,
    /// The same for each of its hosts, and which of them last took a login.
    hosts: Arc<[Config]>,
    last_host: Arc<AtomicUsize>,
    lent: Arc<Mutex<Vec<Lent>>>,
    tls: Renewable<MakeRustlsConnect>,
    password_file: Option<PasswordFile>,
}

/// A writer's session, and when it was opened.
type Lent = (Weak<SharedSession>, Instant);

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
        let hosts = hosts::each_of(&config)?.into();
        Ok(Server { config, hosts, last_host: Arc::default(), lent: Arc::default(), tls, password_file })
    }

    /// Each host with its number, in the order to try them, and with the password as it is now.
    async fn logins(&self, label: &str) -> Result<Vec<(usize, Config)>> {
        let mut logins = Vec::from_iter(self.hosts.iter().cloned().enumerate());
        logins.rotate_left(self.last_host.load(Relaxed));
        for (_, config) in &mut logins {
            if let Some(file) = &self.password_file {
                config.password(file.read(&self.config).await?);
            }
            config.application_name(label);
        }
        Ok(logins)
    }

    /// Whether the server answers a login. A refusal counts, as when it has too many connections.
    pub async fn greet(&self) -> bool {
        let Ok(logins) = self.logins("tarn").await else { return false };
        let greetings = Vec::from_iter(logins.into_iter().map(|(_, config)| Box::pin(self.greet_host(config))));
        matches!(timeout(CONNECT_TIMEOUT, futures::future::select_ok(greetings)).await, Ok(Ok(_)))
    }

    async fn greet_host(&self, config: Config) -> Result<(), ()> {
        match config.connect(self.tls.get()).await {
            Ok((client, connection)) => {
                // Without its client a connection says goodbye, which keeps the server's log quiet.
                drop(client);
                tokio::spawn(timeout(CONNECT_TIMEOUT, connection));
                Ok(())
            }
            Err(error) => error.as_db_error().map(drop).ok_or(()),
        }
    }

    /// A new session, which `pg_stat_activity` shows as `label`.
    pub(super) async fn connect(&self, label: &str) -> Result<Session> {
        let logins = Vec::from_iter(self.logins(label).await?.into_iter().map(|login| self.connect_to(login)));
        hosts::first_of(logins, *self.config.get_connect_timeout().expect("it has been given one")).await
    }

    async fn connect_to(&self, (number, config): (usize, Config)) -> Result<Session> {
        let explain = |error: tokio_postgres::Error| match (&self.password_file, error.as_db_error()) {
            (Some(file), Some(it)) if it.code().code().starts_with(LOGIN_CLASS) => file.unusable(it.message()),
            (_, Some(it)) if WRONG_LOGIN_CLASSES.iter().any(|class| it.code().code().starts_with(class)) => {
                error.into()
            }
            _ => unavailable(error),
        };
        let (client, connection) = config.connect(self.tls.get()).await.map_err(explain)?;
        let session = Session { client, connection: tokio::spawn(drive(connection)).abort_handle() };
        // A pooler may have added to the name that the login gave.
        let label = config.get_application_name().expect("every login has a label");
        let answers =
            session.client.simple_query(&format!("{SESSION}; SET application_name = '{label}'; {IS_STANDBY}")).await?;
        if answers.iter().any(|answer| matches!(answer, SimpleQueryMessage::Row(row) if row.get(0) == Some("t"))) {
            return Err(Error::Unavailable("PostgreSQL is unavailable: the server is a standby".to_owned()));
        }
        // Otherwise the order of the hosts counts, and this one may have taken the login only because the first was away.
        if config.get_target_session_attrs() == TargetSessionAttrs::ReadWrite {
            self.last_host.store(number, Relaxed);
        }
        Ok(session)
    }

    /// A writer that has just opened waits until the claim has been read, which can be done on its session.
    pub(super) fn lend(&self, session: &Arc<SharedSession>) {
        let mut lent = self.lent.lock();
        lent.retain(|(_, since)| since.elapsed() < LENDING_TIME);
        lent.push((Arc::downgrade(session), Instant::now()));
    }

    pub(super) fn borrow(&self) -> Option<OwnedMutexGuard<Session>> {
        let lent = self.lent.lock();
        let mut fresh = lent.iter().rev().filter(|(_, since)| since.elapsed() < LENDING_TIME);
        fresh.find_map(|(session, _)| session.upgrade()?.try_lock_owned().ok().filter(|it| !it.client.is_closed()))
    }
}

/// Carries a session's calls, until the server gives up a wait for its standby, as `pg_cancel_backend` makes it do.
///
/// It would then confirm a commit that a failover can undo. The call fails instead, and the next session's first write waits
/// until the standby has that commit too.
async fn drive<S, T>(mut connection: Connection<S, T>)
where
    S: AsyncRead + AsyncWrite + Unpin,
    T: AsyncRead + AsyncWrite + Unpin,
{
    while let Some(Ok(message)) = std::future::poll_fn(|cx| connection.poll_message(cx)).await {
        if matches!(message, AsyncMessage::Notice(notice) if notice.routine() == Some(STANDBY_WAIT)) {
            return tracing::warn!(
                "PostgreSQL's wait for its standby was cancelled, so that commit is not yet taken as done"
            );
        }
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

/// The limit is for each statement of a commit. A backlog may need a great many.
pub(super) async fn statement<T>(call: impl Future<Output = Result<T, tokio_postgres::Error>>) -> Result<T, Failure> {
    Ok(in_time(async { Ok(call.await) }).await??)
}

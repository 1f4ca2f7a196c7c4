//! Calls to the JSON gateway that etcd serves on its client port, with failover between members.

use super::login::{Login, Urgency};
use super::sharing::SharedReads;
use super::wire::{Refusal, Response};
use crate::certificates::Renewable;
use crate::{Error, Result};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use reqwest::{Certificate, Identity, Url};
use serde_json::{Value, json};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};
use tokio::sync::Notify;

/// Longer than an election, which takes one to two seconds with etcd's defaults, is not worth waiting.
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// etcd would finish a login that was given up, so trying again sooner would only add to its work.
const LOGIN_TIMEOUT: Duration = Duration::from_mins(2);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// etcd answers within milliseconds, and a takeover makes several calls in a row.
const HEDGE_AFTER: Duration = Duration::from_millis(200);
/// The same, once every member has been asked. A takeover that has waited for an election has little time left.
const REPEAT_AFTER: Duration = Duration::from_millis(100);
/// A process needs one connection to a member, or a few during a takeover. Those that a burst has left are closed.
const IDLE_PER_MEMBER_MAX: usize = 4;
const IDLE_TIME_MAX: Duration = Duration::from_secs(15);

/// gRPC's status codes.
const INVALID_ARGUMENT: u32 = 3;
const PERMISSION_DENIED: u32 = 7;
const RESOURCE_EXHAUSTED: u32 = 8;
const UNAUTHENTICATED: u32 = 16;

/// How the words end with which etcd itself refuses a call, as it does for a wrong password or a missing right.
pub const REFUSAL_END: &str = "; see docs/etcd.md";

/// What it takes to be let in. It holds a password, and so it has no `Debug`.
#[derive(Clone, Default)]
pub struct Access {
    /// A PEM file of the authorities to trust, in place of the system's.
    pub authorities: Option<PathBuf>,
    /// PEM files of a client certificate and of its key.
    pub identity: Option<(PathBuf, PathBuf)>,
    /// A user's name and password.
    pub user: Option<(String, String)>,
    /// How many workers the job has. They take turns to log in, and to repeat reads, so that etcd has time for other calls.
    pub workers: u32,
}

impl Access {
    /// Reads the variables that `etcdctl` does: `ETCDCTL_CACERT`, `_CERT`, `_KEY`, `_USER` and `_PASSWORD`.
    pub fn from_environment(workers: u32) -> Access {
        let variable = |name| std::env::var(format!("ETCDCTL_{name}")).ok();
        let path = |name| variable(name).map(PathBuf::from);
        let user = variable("USER").map(|user| match (variable("PASSWORD"), user.split_once(':')) {
            (None, Some((name, password))) => (name.to_owned(), password.to_owned()),
            (password, _) => (user, password.unwrap_or_default()),
        });
        Access { authorities: path("CACERT"), identity: path("CERT").zip(path("KEY")), user, workers }
    }

    /// That of an endpoint which names none.
    pub fn scheme(&self) -> &'static str {
        if self.authorities.is_some() || self.identity.is_some() { "https" } else { "http" }
    }
}

/// Whether a call that failed may be made again, at the next member.
#[derive(Clone, Copy)]
pub enum Repeat<'a> {
    Freely,
    /// Only if it cannot have had any effect.
    IfUnsent,
    /// Also while it waits for an answer. It is for a swap, which takes effect once at most: a "yes" from any member
    /// stands, but a "no" may be the work of another try, and is then an error, unless it shows that the swap is made.
    IfUnanswered {
        is_made: &'a (dyn Fn(&Response) -> bool + Sync),
    },
}

struct Failure {
    error: Error,
    is_answer: bool,
    may_have_run: bool,
    needs_token: bool,
}

pub struct Gateway {
    http: Renewable<reqwest::Client>,
    members: Vec<Url>,
    /// The member to try first: the last that has not failed.
    preferred: AtomicUsize,
    /// For each member, when the latest try that it has answered was sent.
    answered: Mutex<Vec<Option<Instant>>>,
    user: Option<(String, String)>,
    login: Mutex<Login>,
    login_ended: Notify,
    reads: SharedReads,
}

impl Gateway {
    pub fn new(endpoints: &str, access: Access) -> Result<Gateway> {
        let scheme = access.scheme();
        let members =
            endpoints.split(',').map(|endpoint| member_url(endpoint.trim(), scheme)).collect::<Result<Vec<_>>>()?;
        let is_plain = members.iter().all(|member| member.scheme() == "http");
        let identity = access.identity.as_ref().map(|(certificate, key)| (certificate.as_path(), key.as_path()));
        let http = Renewable::new(access.authorities.as_deref(), identity, move |authorities, identity| {
            http_client(authorities, identity, is_plain)
        })?;
        let (login, login_ended) = (Mutex::new(Login::new(access.workers)), Notify::new());
        let answered = Mutex::new(vec![None; members.len()]);
        let reads = SharedReads::new(access.workers * members.len() as u32, [HEDGE_AFTER, CALL_TIMEOUT]);
        let (preferred, user) = (AtomicUsize::new(0), access.user);
        Ok(Gateway { http, members, preferred, answered, user, login, login_ended, reads })
    }

    /// Has later calls use new connections.
    pub fn reconnect(&self) {
        self.http.renew();
    }

    /// Makes a call, and logs in at once if etcd asks for that.
    pub async fn call(self: &Arc<Self>, path: &str, request: &Value, repeat: Repeat<'_>) -> Result<Response> {
        self.call_members(path, request, repeat, Urgency::Urgent).await
    }

    /// Makes a call that changes nothing, together with any that ask the same. A routine one fails until it is this process's
    /// turn to log in.
    pub async fn read(self: &Arc<Self>, path: &'static str, request: &Value, urgency: Urgency) -> Result<Response> {
        let (gateway, question, request) = (self.clone(), request.to_string(), request.clone());
        let ask = async move { gateway.call_members(path, &request, Repeat::Freely, urgency).await };
        self.reads.read(question, ask).await
    }

    /// If a call that `began` then has failed only for want of a login, gives the time of that login.
    pub fn awaited_turn(&self, began: Instant) -> Option<Instant> {
        self.login.lock().awaited_turn(began)
    }

    /// Tries the members in turn. One that is slow to answer may have gone silent, so the next is asked as well.
    ///
    /// If the silent one was etcd's leader, the others have lost the call, and would answer it only after the election. So the
    /// turns go round again, for as long as some member has not answered its first try.
    ///
    /// One member can refuse what the others allow, as etcd 3.5.5 does after it has loaded a snapshot. So a refusal is
    /// believed only if every member that answers gives one.
    async fn call_members(
        self: &Arc<Self>,
        path: &str,
        request: &Value,
        repeat: Repeat<'_>,
        urgency: Urgency,
    ) -> Result<Response> {
        let (first, count) = (self.preferred.load(Ordering::Relaxed), self.members.len());
        let member = |turn: usize| (first + turn) % count;
        let ask = |turn| async move { (turn, self.call_member(member(turn), path, request, urgency).await) };
        let (mut asked, mut open_turns) = (FuturesUnordered::new(), Vec::<(usize, Instant)>::new());
        let (mut next_turn, mut is_due, mut doubt) = (0, true, None);
        let (mut refusal, mut dissent) = (None, None);
        let may_repeat = !matches!(repeat, Repeat::IfUnsent);
        let is_swap = matches!(repeat, Repeat::IfUnanswered { .. });
        loop {
            if is_due {
                let last_try = open_turns.iter().rfind(|(open, _)| member(*open) == member(next_turn));
                // Only a write is lost in an election without a word. To repeat other calls would add to the load of an etcd
                // that is slow, unless a later call has been answered: then this one's connection is at fault.
                let is_lost = |(_, sent_at): &(usize, Instant)| {
                    let is_overtaken = self.answered.lock()[member(next_turn)] > Some(*sent_at);
                    is_swap && count > 1 || is_overtaken && sent_at.elapsed() >= HEDGE_AFTER
                };
                if last_try.is_none_or(is_lost) {
                    asked.push(ask(next_turn));
                    open_turns.push((next_turn, Instant::now()));
                }
                next_turn += 1;
            }
            let patience = if next_turn <= count { HEDGE_AFTER } else { REPEAT_AFTER };
            let Ok(answer) = tokio::time::timeout(patience, asked.next()).await else {
                is_due = may_repeat;
                continue;
            };
            let (turn, outcome) = answer.expect("the call ends with its last answer");
            open_turns.retain(|(open, _)| *open != turn);
            self.preferred.store(member(turn + usize::from(outcome.is_err())), Ordering::Relaxed);
            match outcome {
                Ok(response) if is_swap && !response.succeeded => {
                    // Each member checks the rights anew as it applies a write, so the others may have made a refused one.
                    let unsure = || Error::Unavailable("another of etcd's members may have made this very swap".into());
                    doubt = doubt.or((!asked.is_empty() || refusal.is_some()).then(unsure));
                    // The "yes" to another try may be on its way, or have been lost with etcd's leader.
                    if doubt.is_some() && matches!(repeat, Repeat::IfUnanswered { is_made } if is_made(&response)) {
                        return Ok(Response { succeeded: true, ..response });
                    }
                    // The other tries are not waited for: those that were lost in an election are never answered.
                    return doubt.map_or(Ok(response), Err);
                }
                Ok(response) => return Ok(response),
                Err(Failure { error, is_answer, may_have_run, .. }) => {
                    let is_refusal = may_repeat && matches!(error, Error::Fatal(_));
                    let is_in_doubt = may_have_run && !is_refusal && !matches!(repeat, Repeat::Freely);
                    if is_answer {
                        (if is_refusal { &mut refusal } else { &mut dissent }).get_or_insert(error.clone());
                    }
                    is_due = next_turn < count && (refusal.is_some() || !is_in_doubt && doubt.is_none());
                    if !is_due && open_turns.iter().all(|(turn, _)| *turn >= count) {
                        return Err(refusal.map_or(error, |refusal| dissent.unwrap_or(refusal)));
                    }
                    doubt = doubt.or(is_in_doubt.then_some(error));
                }
            }
        }
    }

    /// A login goes only to a member that has just answered, since one that is silent would hold it up for long.
    async fn call_member(
        self: &Arc<Self>,
        member: usize,
        path: &str,
        request: &Value,
        urgency: Urgency,
    ) -> std::result::Result<Response, Failure> {
        let post = |token| self.post(&self.members[member], path, request, token, CALL_TIMEOUT);
        let (login_ended, token) = (self.login_ended.notified(), self.login.lock().token());
        let sent_at = Some(Instant::now());
        let refusal = match post(token.clone()).await {
            Err(failure) if failure.needs_token => failure,
            Err(failure) => return Err(failure),
            Ok(response) => {
                self.log_in_if_due(member, Urgency::Routine);
                let answered = &mut self.answered.lock()[member];
                *answered = sent_at.max(*answered);
                return Ok(response);
            }
        };
        self.login.lock().on_refusal(&token, Instant::now());
        let has_started = self.log_in_if_due(member, urgency);
        if urgency == Urgency::Urgent && (has_started || self.login.lock().error().is_none()) {
            _ = tokio::time::timeout(CALL_TIMEOUT, login_ended).await;
        }
        let (newest, error) = {
            let login = self.login.lock();
            (login.token(), login.error())
        };
        match newest != token {
            true => post(newest).await,
            false => Err(Failure { error: error.unwrap_or(refusal.error), ..refusal }),
        }
    }

    /// Says whether it has started a login. That is a task of its own, so it outlives a call that is given up.
    fn log_in_if_due(self: &Arc<Self>, member: usize, urgency: Urgency) -> bool {
        let Some((name, password)) = &self.user else { return false };
        if !self.login.lock().try_start(member, urgency, Instant::now()) {
            return false;
        }
        let (gateway, request) = (self.clone(), json!({ "name": name, "password": password }));
        tokio::spawn(async move {
            let answer =
                gateway.post(&gateway.members[member], "auth/authenticate", &request, None, LOGIN_TIMEOUT).await;
            let outcome = answer.map(|response| response.token).map_err(|failure| failure.error);
            gateway.login.lock().on_outcome(member, outcome, Instant::now());
            gateway.login_ended.notify_waiters();
        });
        true
    }

    async fn post(
        &self,
        member: &Url,
        path: &str,
        request: &Value,
        token: Option<String>,
        timeout: Duration,
    ) -> std::result::Result<Response, Failure> {
        let unavailable = |why: String| Error::Unavailable(format!("cannot use etcd at {member}: {why}"));
        let lost = |why: reqwest::Error| Failure {
            is_answer: false,
            may_have_run: !why.is_connect(),
            error: unavailable(causes(why)),
            needs_token: false,
        };
        let mut post = self.http.get().post(format!("{member}v3/{path}")).timeout(timeout).body(request.to_string());
        if let Some(token) = token {
            post = post.header("authorization", token);
        }
        let response = post.send().await.map_err(lost)?;
        let (status, body) = (response.status(), response.bytes().await.map_err(lost)?);
        let error = match status.is_success() {
            true => match serde_json::from_slice(&body) {
                Ok(response) => return Ok(response),
                Err(why) => unavailable(format!("its answer is not etcd's ({why})")),
            },
            false => match serde_json::from_slice::<Refusal>(&body) {
                Ok(refusal) => return Err(self.refused(member, refusal)),
                Err(_) => unavailable(format!("it answered {status}; is this etcd 3.4 or later, with its gateway on?")),
            },
        };
        Err(Failure { error, is_answer: true, may_have_run: true, needs_token: false })
    }

    fn refused(&self, member: &Url, Refusal { code, message }: Refusal) -> Failure {
        let text = format!("etcd at {member} refused a request: {message}");
        // A token expires, and is void once any user or role has changed.
        let is_token_void = code == UNAUTHENTICATED || message.contains("revision of auth store is old");
        if is_token_void || self.user.is_some() && message.contains("user name is empty") {
            let error = Error::Unavailable(format!("{text}; it has not yet accepted a login"));
            return Failure { error, is_answer: true, may_have_run: false, needs_token: true };
        }
        let error = match code {
            INVALID_ARGUMENT | PERMISSION_DENIED => Error::fatal(format!("{text}{REFUSAL_END}")),
            RESOURCE_EXHAUSTED => Error::Unavailable(format!("{text}; see docs/etcd.md")),
            _ => Error::Unavailable(text),
        };
        Failure { error, is_answer: true, may_have_run: true, needs_token: false }
    }
}

fn http_client(
    authorities: Option<&Path>,
    identity: Option<(&Path, &Path)>,
    is_plain: bool,
) -> Result<reqwest::Client> {
    let mut http = reqwest::Client::builder().no_proxy().connect_timeout(CONNECT_TIMEOUT);
    http = http.pool_max_idle_per_host(IDLE_PER_MEMBER_MAX).pool_idle_timeout(IDLE_TIME_MAX);
    if let Some(path) = authorities {
        let found = Certificate::from_pem_bundle(&read(path)?).map_err(|why| unusable(path, why))?;
        if found.is_empty() {
            return Err(unusable(path, "it holds no certificate"));
        }
        http = http.tls_certs_only(found);
    } else if is_plain {
        // The system's are slow to load, and a small container has none.
        http = http.tls_certs_only([]);
    }
    if let Some((certificate, key)) = identity {
        let both = [read(certificate)?, read(key)?].join(&b'\n');
        http = http.identity(Identity::from_pem(&both).map_err(|why| unusable(key, why))?);
    }
    http.build().map_err(|why| Error::fatal(format!("cannot set up TLS for etcd: {}", causes(why))))
}

fn member_url(endpoint: &str, scheme: &str) -> Result<Url> {
    if endpoint.contains('@') {
        return Err(Error::Fatal("an etcd endpoint holds a user's name; put that in ETCDCTL_USER instead".into()));
    }
    let url =
        Url::parse(&if endpoint.contains("://") { endpoint.to_owned() } else { format!("{scheme}://{endpoint}") });
    url.ok().filter(|url| matches!(url.scheme(), "http" | "https") && url.path() == "/").ok_or_else(|| {
        Error::fatal(format!("the etcd endpoint {endpoint:?} is not HOST:PORT or a URL, such as http://localhost:2379"))
    })
}

fn read(path: &Path) -> Result<Vec<u8>> {
    std::fs::read(path).map_err(|why| unusable(path, why))
}

fn unusable(path: &Path, why: impl std::fmt::Display) -> Error {
    Error::fatal(format!("cannot use {} for TLS with etcd: {why}; it must be an unencrypted PEM file", path.display()))
}

/// The error with all that led to it, as its own text says next to nothing.
fn causes(error: reqwest::Error) -> String {
    format!("{:#}", anyhow::Error::from(error.without_url()))
}

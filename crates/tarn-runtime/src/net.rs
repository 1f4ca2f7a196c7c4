//! How a job's processes open connections to each other, and what a worker and a coordinator say on theirs.

use crate::admission::upgrade::Successor;
use crate::admission::{Identity, Store};
use crate::amendment::Amendment;
use crate::clock::{Moved, Reading};
use crate::job::{Job, outline};
use crate::status::{Delays, Load, Progress, Queue, TaskPosition};
use anyhow::{Context, Result, anyhow, bail};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::time::Duration;
use tarn_connectors::transport::Socket;
use tarn_plan::release::Release;
use tarn_protocol::message::{LoadReport, Losses, Order, Report, StoreReach, Tallies};
use tarn_protocol::{CoordinatorId, Epoch, Member, TaskId, Tick, WorkerId, wire};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

/// A stranger is believed about lengths only this far. An assignment may be much larger.
pub const GREETING_BYTES_MAX: usize = 64 << 10;
pub const CONTROL_BYTES_MAX: usize = 16 << 20;
const GREETING_TIMEOUT: Duration = Duration::from_secs(5);
/// Short, because the kernel's own retries back off, and a healed network should be noticed soon.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(900);

/// The first packet on any connection. It is laid out alike in every release.
#[derive(Serialize, Deserialize)]
pub(crate) struct Greeting {
    link_version: u32,
    /// A [`Call`] as JSON, whose meaning stays as variants and fields come and go.
    call: bytes::Bytes,
}

/// Which job is calling, and why.
#[derive(Serialize, Deserialize)]
pub(crate) struct Call {
    job: String,
    /// Of its plan.
    fingerprint: u64,
    purpose: Purpose,
}

/// What a connection is for.
#[derive(Debug, Serialize, Deserialize)]
pub enum Purpose {
    /// A worker reports to a coordinator.
    Control { to: CoordinatorId, from: Member, identity: Identity },
    /// Two workers exchange messages.
    Link { to: WorkerId, from: WorkerId },
    /// A standby fetches the files that it lacks of a snapshot: its first if it `is_new`, and otherwise a checkpoint.
    Snapshot { to: WorkerId, id: tarn_state::SnapshotId, is_new: bool },
    /// A new process asks whether the worker or coordinator with this id is still up. The welcome is the answer.
    Ping { to: u64 },
    /// A process that does not find the job in a store asks whether a coordinator does.
    StoreCheck { to: CoordinatorId, store: Store },
    /// A process that finds the marker among its checkpoints asks whether another finds the probe that it has written.
    Probe { to: u64, name: String },
    /// A process asks for the version of the claim in another's store, which should be `at_least` this.
    ClaimCheck { to: u64, store: Store, at_least: u64 },
    /// A worker compares its clock with a coordinator's again.
    Clock { to: CoordinatorId },
    /// The leader asks for a key's state.
    Query { to: WorkerId },
    /// A process of the next version waits for the job to stop.
    Successor { to: CoordinatorId, from: Successor },
    /// A coordinator of the next version asks the worker or coordinator with this id to exit.
    Dismissal { to: u64, identity: Identity },
    /// A spare asks the leader of a rollback to say when the stores of this instance have answered it.
    Comparison { to: CoordinatorId, instance: u64 },
    /// The leader sees an edit through.
    Edit { to: WorkerId },
    /// A replica that lacks files of this part of a checkpoint asks a worker to lend them.
    Loan { to: WorkerId, id: tarn_state::SnapshotId },
}

impl Purpose {
    /// Whether it is part of the *handshake*, by which another version of the job replaces this one. That version may be
    /// of another release, so neither these purposes nor what follows them may change, but for new optional fields.
    pub fn is_handshake(&self) -> bool {
        use Purpose::{ClaimCheck, Dismissal, Ping, Probe, Successor};
        matches!(self, Ping { .. } | Probe { .. } | ClaimCheck { .. } | Successor { .. } | Dismissal { .. })
    }
}

/// How to reach a coordinator, as posted in the control store. It is JSON, and part of the [handshake](Purpose::is_handshake).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Notice {
    pub id: CoordinatorId,
    pub name: String,
    pub address: String,
    pub http: Option<String>,
    pub pid: u32,
    pub identity: Identity,
    /// A hash of its plan. Earlier releases do not say.
    pub fingerprint: Option<u64>,
    /// How often it has been posted, which shows that its coordinator lives.
    pub renewals: u64,
}

impl Notice {
    pub fn encode(&self) -> bytes::Bytes {
        serde_json::to_vec(self).expect("a notice is plain data").into()
    }

    /// Leaves out what is not a notice.
    pub fn decode_all(posted: &[bytes::Bytes]) -> Vec<Notice> {
        posted.iter().filter_map(|notice| serde_json::from_slice(notice).ok()).collect()
    }
}

/// From a coordinator to a worker.
#[derive(Debug, Serialize, Deserialize)]
pub enum ToWorker {
    Order(Order),
    /// A new record, as its difference from the last one on this connection.
    Amend(Amendment),
    /// An operator wants this worker drained.
    Leave,
    /// The stage that it must now refuse to run, if any.
    Ban(Option<Ban>),
    /// The coordinator's clock, now and then, and before any order that follows a new choice of time.
    Clock(Reading),
    HoldInput(InputHold),
    /// Comes before each [`Clock`](ToWorker::Clock) once the job's time has been moved.
    TimeMoved(Moved),
}

/// Has tasks take steps only for frames, so that none is in flight at the checkpoint that a savepoint is made of.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct InputHold {
    /// It ends for a task whose clock has passed this tick, and for all after `time`.
    pub last: tarn_protocol::Tick,
    pub time: std::time::Duration,
    /// Whether they also take steps for the answers to lookups.
    pub takes_answers: bool,
}

/// A stage that would cost the job any worker that ran it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ban {
    /// None stands for every stage, when no one is known to be the cause.
    pub stage: Option<String>,
    /// What the job fails with.
    pub reason: String,
}

/// How a stage ended its worker.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, thiserror::Error)]
pub enum Offence {
    #[error("did not return within {0:?}")]
    Hung(std::time::Duration),
    #[error("overflowed its stack, or aborted the process")]
    Aborted,
    #[error("crashed the process, by a bad pointer or instruction or an overflowed stack")]
    Crashed,
    #[error("has a service that blocked its thread for {0:?}")]
    Blocked(std::time::Duration),
}

/// From a worker to a coordinator.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "nearly all of them are reports")]
pub enum FromWorker {
    Report(Report),
    LoadReport(Box<LoadReport>),
    StoreReach(StoreReach),
    Counters(BTreeMap<String, u64>),
    Readings(Box<Readings>),
    Stages(std::sync::Arc<crate::status::StageReport>),
    /// All that it has been retrying for a while.
    Warnings(Vec<String>),
    /// A primary of this incarnation has come this far.
    Reached(Epoch, Phase),
    /// One of its sources waits for a checkpoint that is later than this.
    WantsCheckpoint(Tick),
    /// Its machine's clock has been set by this many microseconds, before the job has a time.
    ClockJumped(i64),
    /// What its machine's own clock reads, in microseconds since 1970, and what it knows of moves of the job's time.
    MachineTime(u64, Option<Moved>),
    /// This worker is about to end, and a stage is to blame.
    Lost {
        stage: String,
        offence: Offence,
    },
    /// The same, but it is a thread that is to blame. If a `Lost` follows, that stage was asleep, perhaps waiting for it.
    LostToThread {
        thread: String,
        offence: Offence,
    },
    Tallies(Tallies),
    /// A stage ended an earlier worker in its folder, this long ago.
    EarlierDeath(Box<crate::death_note::DeathNote>, Duration),
    Losses(Losses),
}

/// What a worker has measured for those who watch the job: first how things stand, then what is new since the last.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Readings {
    pub busy_percent: u8,
    /// Each primary's count of records, and its load.
    pub tasks: BTreeMap<TaskId, (u64, Load)>,
    /// Those of its live primaries that read input or go by event time.
    pub positions: BTreeMap<TaskId, TaskPosition>,
    pub progress: Vec<(TaskId, Progress)>,
    pub queues: Vec<(TaskId, Queue)>,
    pub commit_delays: Delays,
    /// The whole wait of the oldest input of each of those commits.
    pub latencies: Delays,
    /// The size of each part that it has uploaded, and its checkpoint.
    pub uploads: Vec<(Tick, u64)>,
    pub errors: Vec<String>,
    pub output: Vec<(TaskId, tarn_plan::program::picks::Pick)>,
}

/// The phases of a new primary's recovery, each named for its end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    Gathered,
    Replayed,
    /// Only under local finality.
    Sealed,
    FirstCommit,
    CaughtUp,
}

pub async fn write(stream: &mut (impl AsyncWrite + Unpin), value: &impl Serialize) -> Result<()> {
    send(stream, &wire::encode(value)).await
}

pub async fn send(stream: &mut (impl AsyncWrite + Unpin), packets: &[u8]) -> Result<()> {
    stream.write_all(packets).await?;
    Ok(stream.flush().await?)
}

/// Reads one packet, and not a byte more. Memory grows with what arrives, not with what the header claims.
pub async fn read<T: DeserializeOwned>(stream: &mut (impl AsyncRead + Unpin), limit: usize) -> Result<T> {
    let mut packet = vec![0; wire::HEADER_BYTES];
    stream.read_exact(&mut packet).await?;
    let length = wire::contents_length(&packet, limit)?.expect("the header is whole");
    stream.take(length as u64).read_to_end(&mut packet).await?;
    Ok(wire::decode(&packet)?)
}

/// Listens with a backlog that holds all of a large job's workers. Call it inside the Tokio runtime.
pub fn listen(address: SocketAddr) -> Result<TcpListener> {
    bind(address, false)
}

/// Like [`listen`], on a port that another process of this user has bound with `SO_REUSEPORT`.
pub fn listen_on_reserved(address: SocketAddr) -> Result<TcpListener> {
    bind(address, true)
}

fn bind(address: SocketAddr, is_reserved: bool) -> Result<TcpListener> {
    let listen = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.set_reuseport(is_reserved)?;
        socket.bind(address)?;
        socket.listen(4096)
    };
    listen().with_context(|| format!("cannot listen on {address}"))
}

/// Why a connection could not be made.
#[derive(Debug, thiserror::Error)]
pub enum DialError {
    /// The other end is of another version or another job, so trying again will not help.
    #[error("{0}")]
    Incompatible(String),
    /// TLS failed, which a person may have to put right.
    #[error("{0:#}")]
    Untrusted(anyhow::Error),
    #[error(transparent)]
    Other(#[from] anyhow::Error),
}

/// The answer to a greeting. It is laid out alike in every release.
#[derive(Serialize, Deserialize)]
pub(crate) enum Welcome {
    Incompatible(String),
    /// The process that was meant has gone, and another has its address.
    NotMe,
    ComeIn,
}

pub async fn dial(job: &Job, address: &str, purpose: Purpose) -> Result<Socket, DialError> {
    let greet = async {
        let tcp = tokio::time::timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await??;
        let mut stream = job.transport.as_client(tcp).await?;
        let call = serde_json::to_vec(&Call { job: job.plan.name.clone(), fingerprint: job.fingerprint, purpose })?;
        write(&mut stream, &Greeting { link_version: Release::this().link_version, call: call.into() }).await?;
        let welcome = tokio::time::timeout(GREETING_TIMEOUT, read(&mut stream, GREETING_BYTES_MAX)).await??;
        anyhow::Ok((stream, welcome))
    };
    let is_untrusted = |error: &std::io::Error| error.kind() == std::io::ErrorKind::InvalidData;
    let greeted = greet.await.with_context(|| format!("cannot reach {address}")).map_err(|error| {
        if error.downcast_ref().is_some_and(is_untrusted) { DialError::Untrusted(error) } else { error.into() }
    });
    match greeted? {
        (stream, Welcome::ComeIn) => Ok(stream),
        (_, Welcome::NotMe) => Err(anyhow!("another process now listens at {address}").into()),
        (_, Welcome::Incompatible(why)) => {
            Err(DialError::Incompatible(format!("{address} refuses this process: {why}")))
        }
    }
}

/// Reads a greeting, and lets the caller in if it is of this job and `is_for_me`.
pub async fn welcome(job: &Job, tcp: TcpStream, is_for_me: impl Fn(&Purpose) -> bool) -> Result<(Socket, Purpose)> {
    let mut stream = job.transport.as_server(tcp).await?;
    let greeting = tokio::time::timeout(GREETING_TIMEOUT, read(&mut stream, GREETING_BYTES_MAX)).await;
    let Greeting { link_version, call } = match greeting.context("it sent no greeting")? {
        Err(error) if error.is::<std::io::Error>() => return Err(error.context("it hung up before its greeting")),
        greeting => greeting.context("its greeting is not Tarn's, or only one end has --tls")?,
    };
    let own_version = Release::this().link_version;
    let why = match serde_json::from_slice(&call) {
        Ok(Call { job: name, fingerprint, purpose }) if link_version == own_version || purpose.is_handshake() => {
            let is_alike =
                |other: &Identity| fingerprint == job.fingerprint && other.conflict_with(&job.identity).is_none();
            let is_misdirected = matches!(&purpose, Purpose::Dismissal { identity, .. } if is_alike(identity));
            if name != job.plan.name || !is_for_me(&purpose) || is_misdirected {
                write(&mut stream, &Welcome::NotMe).await?;
                bail!("it meant to reach another process");
            }
            if fingerprint != job.fingerprint && !purpose.is_handshake() {
                format!("the job there is {}; start the same code with the same --parallelism", outline(&job.plan))
            } else if let Purpose::Control { identity, .. } = &purpose
                && let Some(why) = identity.conflict_with(&job.identity)
            {
                why
            } else {
                write(&mut stream, &Welcome::ComeIn).await?;
                return Ok((stream, purpose));
            }
        }
        Err(error) if link_version == own_version => bail!("its greeting cannot be decoded: {error}"),
        _ => format!(
            "link version {link_version} cannot join version {own_version}; use one release of Tarn throughout, and \
             change it by `tarn upgrade`"
        ),
    };
    write(&mut stream, &Welcome::Incompatible(why.clone())).await?;
    bail!(why)
}

/// Makes a connection fail once its data has gone unacknowledged for `timeout`. Otherwise the kernel's retries grow so
/// far apart during a partition that a healed one goes unnoticed for as long again.
pub fn give_up_after(stream: &Socket, timeout: Duration) -> std::io::Result<()> {
    socket2::SockRef::from(stream.tcp()).set_tcp_user_timeout(Some(timeout))
}

/// Has the kernel send a lost packet again soon. By default it waits 200 ms and then twice as long each time, so a moment's
/// loss looks like a failure.
#[expect(unsafe_code)]
pub fn retransmit_promptly(stream: &Socket) {
    /// From Linux 6.15 on.
    const TCP_RTO_MIN_US: libc::c_int = 45;
    /// Longer than an acknowledgement is usually put off.
    const RTO_MIN_US: libc::c_int = 60_000;
    // A kernel that refuses either is only slower to recover.
    let _ = socket2::SockRef::from(stream.tcp()).set_tcp_thin_linear_timeouts(true);
    let (value, size_bytes) = (std::ptr::from_ref(&RTO_MIN_US).cast(), size_of_val(&RTO_MIN_US) as libc::socklen_t);
    // SAFETY: the socket is open, and `value` points to that many bytes, which are only read.
    unsafe { libc::setsockopt(stream.tcp().as_raw_fd(), libc::IPPROTO_TCP, TCP_RTO_MIN_US, value, size_bytes) };
}

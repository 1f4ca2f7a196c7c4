//! What a client and the judge say to each other. The client speaks, and the judge replies.

use super::apart::Tally;
use super::record::Trace;
use super::timetable::Timetable;
use crate::check::streaming::{Answers, Summary};
use crate::patience::wait_at_most;
use crate::waits::Count;
use anyhow::{Result, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

const MESSAGE_BYTES_MAX: u32 = 1 << 30;
const JUDGE_PATIENCE: Duration = Duration::from_secs(3600);

#[derive(Serialize, Deserialize)]
pub enum Remark {
    /// Asks only for the reply.
    Clock,
    Progress(Progress),
    /// The client's last word.
    Summary(Box<Summary>),
}

/// How far one client has come.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Progress {
    pub place: usize,
    /// What all that it has sent is owed.
    pub owed: Answers,
    /// Each of its inputs below this number is acknowledged. Under load it lags far behind.
    pub acknowledged_below: u64,
    /// How many verdicts and rejects it has seen.
    pub seen: u64,
    /// The waits since its last remark, by when their payments were due.
    pub waits: Vec<Count>,
    /// The same waits, counted from when Kafka acknowledged their payments: each length, and how many have it.
    pub waits_from_acknowledgement: Vec<(u64, u32)>,
    /// With `--record`, a sample of those payments.
    pub traces: Vec<Trace>,
    /// The same verdicts, by partition.
    pub partitions: BTreeMap<u32, Tally>,
    /// The furthest that its sender was behind the timetable, since its last remark.
    pub lag_us: u64,
    /// The longest that Kafka took to acknowledge an input, since its last remark.
    pub append_us: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Reply {
    /// The judge's clock.
    pub now_us: u64,
    /// Its plan's `--run`.
    pub run: Option<u32>,
    pub timetable: Option<Timetable>,
    /// Whether it is time to hand in the summary.
    pub is_over: bool,
}

/// Waits for the judge, which listens once it has made the topics.
pub fn connect(judge: SocketAddr) -> Result<TcpStream> {
    let stream = wait_at_most(JUDGE_PATIENCE, "the judge", || Ok(TcpStream::connect(judge).ok()))?;
    stream.set_nodelay(true)?;
    Ok(stream)
}

pub fn ask(judge: &TcpStream, remark: &Remark) -> Result<Reply> {
    send(judge, remark)?;
    receive(judge)
}

pub fn send(mut stream: &TcpStream, message: &impl Serialize) -> Result<()> {
    let mut bytes = postcard::to_extend(message, vec![0; 4])?;
    let length = u32::try_from(bytes.len() - 4)?;
    bytes[..4].copy_from_slice(&length.to_le_bytes());
    Ok(stream.write_all(&bytes)?)
}

pub fn receive<T: DeserializeOwned>(mut stream: &TcpStream) -> Result<T> {
    let (mut length, mut bytes) = ([0; 4], Vec::new());
    stream.read_exact(&mut length)?;
    let length = u32::from_le_bytes(length);
    ensure!(length <= MESSAGE_BYTES_MAX, "a message claims to have {length} bytes");
    stream.take(length.into()).read_to_end(&mut bytes)?;
    Ok(postcard::from_bytes(&bytes)?)
}

//! What a client and the store say to each other.
//!
//! A frame is `MAGIC`, the payload's length and its CRC-32C (each `u32le`), and the payload: a call's number and a
//! [`Request`], or that number and the outcome. Calls on one connection overlap, and are answered in any order.

use super::Run;
use crate::{JobIdentity, Position, Stored};
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::time::Duration;
use tarn_protocol::{Epoch, Role, TaskId};
use tokio::io::{AsyncRead, AsyncReadExt};

/// Its last byte is the protocol's version.
pub const MAGIC: [u8; 4] = *b"TRN1";
const HEADER_BYTES: usize = 12;
const PAYLOAD_BYTES_MAX: usize = 512 << 20;
/// The largest message that a sink may write. It leaves room for the other messages of its commit.
pub const OUTPUT_BYTES_MAX: usize = PAYLOAD_BYTES_MAX - (32 << 20);
/// The most that is allocated on a header's word alone. Beyond it the buffer grows as bytes arrive.
const TRUSTED_BYTES_MAX: usize = 4 << 20;

/// How long the store keeps a read of a quiet partition waiting before it answers with nothing. Only such answers
/// make a partition idle.
pub const LONG_POLL: Duration = Duration::from_millis(500);

/// One call of the connector traits.
#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    Partitions { stream: String },
    Read { stream: String, partition: u32, offset: u64, size_bytes: usize },
    PublishOffsets { stream: String, offsets: Vec<(u32, u64)> },
    Claim { job: JobIdentity, new: bool },
    VetNew { job: JobIdentity },
    Open { instance: u64, sink: Role },
    Commit { job: JobIdentity, task: TaskId, opening: u64, frames: Vec<Bytes>, position: Position },
    LedgerAppend { instance: u64, entries: Vec<(TaskId, Bytes)> },
    LedgerRead { instance: u64, task: TaskId, from: u64 },
    LedgerMark,
    LedgerTrim { instance: u64, tasks: u32, mark: u64 },
    ControlRead { job: String },
    ControlSwap { job: String, version: u64, assignment: Option<Bytes>, progress: Bytes },
    Announce { job: String, name: String, notice: Bytes },
    Notices { job: String },
    FirstOffset { stream: String, partition: u32 },
    Release { stream: String, generation: Epoch, offsets: Vec<(u32, u64)> },
    Withdraw { job: String, name: String },
    HasJob { instance: u64 },
    EndOffsets { stream: String },
    Resume { stream: String, generation: Epoch, offsets: Vec<(u32, u64)> },
    Extent { stream: String },
    Append { stream: String, packed: Bytes },
    LedgerPurge,
    Retire { instance: u64 },
}

/// The answer to a call that succeeded.
#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    Done,
    Partitions(u32),
    Messages(Run),
    Opened { opening: u64, position: Position },
    LedgerPage { entries: Vec<Bytes>, next: Option<u64> },
    Mark(u64),
    Stored(Stored),
    Swapped(bool),
    Notices(Vec<Bytes>),
    Offset(u64),
    HasJob(bool),
    Offsets(Vec<u64>),
    Extent(Vec<Range<u64>>),
}

/// Makes a frame, unless the payload is too long for one.
pub fn encode(call: u64, content: &impl Serialize) -> io::Result<Vec<u8>> {
    let length = postcard::experimental::serialized_size(&(call, content)).map_err(io::Error::other)?;
    check_length(length)?;
    let mut frame = vec![0; HEADER_BYTES + length];
    let (header, payload) = frame.split_at_mut(HEADER_BYTES);
    postcard::to_slice(&(call, content), payload).map_err(io::Error::other)?;
    header.copy_from_slice(
        [MAGIC, (length as u32).to_le_bytes(), tarn_protocol::wire::checksum(payload).to_le_bytes()].as_flattened(),
    );
    Ok(frame)
}

/// A frame that has been checked and decoded.
pub struct Frame<T> {
    pub call: u64,
    pub content: T,
    #[cfg_attr(not(feature = "log-server"), allow(dead_code))]
    pub size_bytes: usize,
}

/// Reads the next frame. A bad one is an error of kind `InvalidData`, after which the connection is of no use.
pub async fn read<T: DeserializeOwned>(socket: &mut (impl AsyncRead + Unpin)) -> io::Result<Frame<T>> {
    let magic = socket.read_u32_le().await?.to_le_bytes();
    if magic != MAGIC {
        let magic = magic.escape_ascii();
        return Err(invalid(format!("a frame starts with \"{magic}\"; is the other end this version of Tarn?")));
    }
    let length = socket.read_u32_le().await? as usize;
    let checksum = socket.read_u32_le().await?;
    check_length(length)?;

    let mut payload = Vec::with_capacity(length.min(TRUSTED_BYTES_MAX));
    if socket.take(length as u64).read_to_end(&mut payload).await? < length {
        return Err(ErrorKind::UnexpectedEof.into());
    }
    if tarn_protocol::wire::checksum(&payload) != checksum {
        return Err(invalid(format!("a frame of {length} bytes does not match its checksum")));
    }
    let (call, content) =
        postcard::from_bytes(&payload).map_err(|error| invalid(format!("a frame cannot be decoded: {error}")))?;
    Ok(Frame { call, content, size_bytes: length })
}

fn check_length(length: usize) -> io::Result<()> {
    if length > PAYLOAD_BYTES_MAX {
        return Err(invalid(format!("a frame of {length} bytes is over the limit of {PAYLOAD_BYTES_MAX}")));
    }
    Ok(())
}

fn invalid(reason: String) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, reason)
}

/// Whether the frame that was just taken from `queue` should be flushed.
///
/// Tokio runs a task as soon as the one that woke it is done, so without yielding each frame would be a system call.
pub async fn is_last_for_now<T>(queue: &tokio::sync::mpsc::Receiver<T>) -> bool {
    if queue.is_empty() {
        tokio::task::yield_now().await;
    }
    queue.is_empty()
}

#[cfg(test)]
tarn_fuzz::golden!(Frozen, golden_log_protocol: crate::Error, Request, Reply);

//! Which partition each message of a sink's frames goes to.

use crate::{Error, Result, StreamId, Written, partition_of};
use bytes::Bytes;
use tarn_protocol::TaskId;
use tarn_protocol::append::Cursor;

/// An output stream's number, and a partition's.
pub(super) type LaneId = (StreamId, u32);

#[derive(Clone)]
pub(super) struct Dealer {
    pub task: TaskId,
    /// How many partitions each output stream's pin has.
    pub partition_counts: Vec<u32>,
}

/// The last of `count` frames, each with its number.
pub(super) fn numbered(frames: &[Bytes], count: u64) -> impl Iterator<Item = (u64, &Bytes)> {
    (count.saturating_sub(frames.len() as u64)..).zip(frames)
}

impl Dealer {
    #[inline]
    pub fn lane_of(&self, Written { stream, message }: Written<'_>) -> Result<LaneId> {
        let count = *self.partition_counts.get(usize::from(stream)).ok_or_else(|| self.malformed())?;
        Ok((stream, message.key.map_or(self.task.0 % count, |key| partition_of(key, count))))
    }

    /// Gives `take` each message of the frame with this number.
    #[inline]
    pub fn deal<'a>(
        &self,
        number: u64,
        mut frame: &'a [u8],
        mut take: impl FnMut(Cursor, LaneId, Written<'a>),
    ) -> Result<()> {
        let mut at = Cursor { frame: number, message: 0 };
        while !frame.is_empty() {
            let written = Written::take(&mut frame).ok_or_else(|| self.malformed())?;
            take(at, self.lane_of(written)?, written);
            at.message += 1;
        }
        Ok(())
    }

    fn malformed(&self) -> Error {
        Error::fatal(format!("task {} made a malformed frame of output", self.task))
    }
}

//! What lay just before a position in an input. An offset alone proves nothing: a partition that has lost its end gives
//! the same offsets to other messages.

use crate::{Batch, Message};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// How far a partition has been read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputPosition {
    /// The next to read.
    pub offset: u64,
    /// What was read before it.
    pub landmark: Landmark,
}

/// What a reader must find again before it goes on from a position. The default asks for nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Landmark {
    /// The epoch of the leader that wrote what was read last, if the store has such things.
    pub(crate) leader_epoch: Option<i32>,
    pub(crate) witness: Option<Witness>,
    /// Whether compaction may have removed something between the witness and the position.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) follows_gap: bool,
    /// In a [changelog](crate::ChangelogReader): no tombstone that is still to be read began to age before this time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) current_at_ms: Option<u64>,
    /// For how long tombstones were kept then. Raising that later brings back none that has been dropped.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) retention_ms: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) first_load: Option<FirstLoad>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) last_gap: Option<Gap>,
}

/// Where a reader has found that compaction had removed messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    /// They were all before this offset.
    pub(crate) end: u64,
    /// The end of the partition at that time. The messages that had replaced them are all before it.
    pub(crate) partition_end: u64,
}

/// What has been read of a changelog that has never been read to its end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FirstLoad {
    pub(crate) messages: u64,
    /// That of a leader whose replica had them all.
    pub(crate) leader_epoch: i32,
}

/// A landmark in a memo. The first two variants are the bytes of stored formats up to 23, which begin with an optional epoch.
#[derive(Serialize, Deserialize)]
#[doc(hidden)]
pub enum StoredLandmark {
    WithoutEpoch(Option<Witness>),
    WithEpoch(i32, Option<Witness>),
    Whole(Option<i32>, Option<Witness>, bool, Option<u64>, Option<u64>, Option<FirstLoad>),
    WithGap(Option<i32>, Option<Witness>, bool, Option<u64>, Option<u64>, Option<FirstLoad>, Gap),
}

impl Serialize for Landmark {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return Landmark::serialize(self, serializer);
        }
        let Landmark { leader_epoch, witness, follows_gap, current_at_ms, retention_ms, first_load, last_gap } = *self;
        let stored = match last_gap {
            None => StoredLandmark::Whole(leader_epoch, witness, follows_gap, current_at_ms, retention_ms, first_load),
            Some(gap) => StoredLandmark::WithGap(
                leader_epoch,
                witness,
                follows_gap,
                current_at_ms,
                retention_ms,
                first_load,
                gap,
            ),
        };
        stored.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Landmark {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Landmark, D::Error> {
        if deserializer.is_human_readable() {
            return Landmark::deserialize(deserializer);
        }
        Ok(match StoredLandmark::deserialize(deserializer)? {
            StoredLandmark::WithoutEpoch(witness) => Landmark { witness, ..Landmark::default() },
            StoredLandmark::WithEpoch(epoch, witness) => {
                Landmark { leader_epoch: Some(epoch), witness, ..Landmark::default() }
            }
            StoredLandmark::Whole(leader_epoch, witness, follows_gap, current_at_ms, retention_ms, first_load) => {
                Landmark { leader_epoch, witness, follows_gap, current_at_ms, retention_ms, first_load, last_gap: None }
            }
            StoredLandmark::WithGap(
                leader_epoch,
                witness,
                follows_gap,
                current_at_ms,
                retention_ms,
                first_load,
                gap,
            ) => Landmark {
                leader_epoch,
                witness,
                follows_gap,
                current_at_ms,
                retention_ms,
                first_load,
                last_gap: Some(gap),
            },
        })
    }
}

/// The last message that was read. A lone Kafka 3 broker that has lost the end of its log comes back in the same leader
/// epoch, so only another message at this one's offset shows what happened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witness {
    pub(crate) offset: u64,
    checksum: u32,
}

/// Whether a partition still has what was read from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Continuity {
    /// As far as retention and compaction let anyone tell.
    Unbroken,
    /// It has lost what it had from this offset on.
    CutBackTo(u64),
    /// It has other messages in their place, and nothing tells where those begin.
    Overwritten,
    /// It has, but what comes next cannot be read, up to this offset.
    UnreadableUntil(u64),
}

impl InputPosition {
    /// A position before which nothing has been read.
    pub fn starting_at(offset: u64) -> InputPosition {
        InputPosition { offset, landmark: Landmark::default() }
    }
}

impl Landmark {
    /// Takes in that a batch has been read up to, and without, the message at `index`.
    pub fn pass(&mut self, batch: &Batch, index: usize) {
        self.first_load = batch.first_load_epoch.map(|leader_epoch| {
            let is_new = |at: &usize| self.witness.is_none_or(|last| batch.offset(*at) > last.offset);
            let new = (0..index).rev().take_while(is_new).count() as u64;
            FirstLoad { messages: self.first_load.map_or(0, |load| load.messages) + new, leader_epoch }
        });
        self.leader_epoch = batch.leader_epoch.or(self.leader_epoch);
        self.witness = index.checked_sub(1).map(|last| Witness::of(batch, last)).or(self.witness);
        self.follows_gap = batch.has_gap || self.follows_gap && index == 0;
        if batch.has_gap {
            self.last_gap = Some(Gap { end: batch.end(), partition_end: batch.partition_end.max(batch.end()) });
        }
    }

    /// For a message that has been passed: the end of a gap, if this message may have replaced one in it.
    pub fn gap_before(&self, offset: u64) -> Option<u64> {
        self.last_gap.filter(|gap| offset < gap.partition_end).map(|gap| gap.end)
    }

    /// Takes a changelog to have been read to its end at this time, unless the landmark says when it was.
    pub fn assume_current_at(&mut self, time_ms: u64) {
        self.current_at_ms = self.current_at_ms.or(self.witness.map(|_| time_ms));
    }
}

impl Batch {
    /// Tells its last message among these `offsets` from any other that may take its place.
    pub fn checksum_of_last_in(&self, offsets: std::ops::Range<u64>) -> Option<u32> {
        // Offsets rise by one at least, so the message is no further on than this.
        let first = (!self.is_empty()).then(|| self.offset(0))?;
        let most = offsets.end.saturating_sub(first).min(self.len() as u64) as usize;
        let last = (0..most).rfind(|index| self.offset(*index) < offsets.end)?;
        offsets.contains(&self.offset(last)).then(|| Witness::of(self, last).checksum)
    }
}

impl Witness {
    pub(crate) fn of(batch: &Batch, index: usize) -> Witness {
        let Message { key, value, timestamp_ms, .. } = batch.message(index);
        let parts = [&timestamp_ms.unwrap_or_default().to_le_bytes(), key.unwrap_or_default(), value];
        Witness { offset: batch.offset(index), checksum: parts.into_iter().fold(0, crc32c::crc32c_append) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn landmarks_of_format_23_are_read_and_later_ones_keep_their_fields() {
        let witness = Some(Witness { offset: 300, checksum: 7 });
        for leader_epoch in [None, Some(4)] {
            let former = Landmark { leader_epoch, witness, ..Landmark::default() };
            let bytes = postcard::to_stdvec(&(leader_epoch, witness, "next")).unwrap();
            assert_eq!(postcard::from_bytes(&bytes), Ok((former, "next")));
            let json = serde_json::json!({"leader_epoch": leader_epoch, "witness": {"offset": 300, "checksum": 7}});
            assert_eq!(serde_json::from_value::<Landmark>(json).unwrap(), former);

            let later = Landmark { follows_gap: true, current_at_ms: Some(9), ..former };
            assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&later).unwrap()), Ok(later));
            let later = Landmark { last_gap: Some(Gap { end: 290, partition_end: 400 }), ..later };
            assert_eq!([399, 400].map(|offset| later.gap_before(offset)), [Some(290), None]);
            assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&later).unwrap()), Ok(later));
            assert_eq!(serde_json::from_str::<Landmark>(&serde_json::to_string(&later).unwrap()).unwrap(), later);
        }
    }
}

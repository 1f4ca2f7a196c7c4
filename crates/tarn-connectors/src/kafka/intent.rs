//! What a sink writes in each transaction beside its messages: enough to tell afterwards how far it came, even if
//! Kafka commits the transaction in some of its partitions and aborts it in others.

use super::client::{Partition, Topic};
use super::receipts::Receipts;
use crate::Position;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tarn_protocol::append::Cursor;

/// A number for each of some partitions. Topics go by name, because new code may number its streams differently.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PerPartition(BTreeMap<String, BTreeMap<u32, u64>>);

impl PerPartition {
    pub fn get(&self, topic: &Topic, index: u32) -> Option<u64> {
        self.0.get(topic.name.as_str())?.get(&index).copied()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = (Partition, u64)> + Send {
        self.0.iter().flat_map(|(name, numbers)| {
            let topic = Topic::named(name);
            numbers.iter().map(move |(index, number)| (topic.partition(*index), *number))
        })
    }
}

/// A partition that comes twice keeps its last number.
impl FromIterator<(Partition, u64)> for PerPartition {
    fn from_iter<I: IntoIterator<Item = (Partition, u64)>>(numbers: I) -> PerPartition {
        let mut topics = BTreeMap::<String, BTreeMap<u32, u64>>::new();
        for (Partition { topic, index }, number) in numbers {
            topics.entry(topic.name.to_string()).or_default().insert(index as u32, number);
        }
        PerPartition(topics)
    }
}

/// What transactions of one partition each have committed, of frames that are not yet counted. Such a transaction cannot
/// be torn between outputs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Pieces {
    /// The [refused](super::refused) messages whose dead letters are written.
    pub set_aside: BTreeSet<Cursor>,
    /// By topic and partition: it has all its messages before this.
    pub ends: BTreeMap<String, BTreeMap<u32, Cursor>>,
}

impl Pieces {
    /// Those of both, but for the first `count` frames.
    fn with(&self, later: &Pieces, count: u64) -> Pieces {
        let set_aside = self.set_aside.union(&later.set_aside).filter(|at| at.frame >= count).copied().collect();
        let mut all = Pieces { set_aside, ends: BTreeMap::new() };
        for (topic, ends) in self.ends.iter().chain(&later.ends) {
            for (index, end) in ends.iter().filter(|(_, end)| end.frame >= count) {
                all.ends.entry(topic.clone()).or_default().insert(*index, *end);
            }
        }
        all
    }
}

/// How much of a sink's output is committed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// The frames that every partition has, and a frontier that covers all that any has.
    pub position: Position,
    /// The partitions that a torn transaction has given more, each with its own count of frames.
    pub ahead: PerPartition,
    /// Those of an intent's own transaction are not known until it has been written.
    pub receipts: Receipts,
    /// Stored at the end of its note.
    #[serde(skip)]
    pub pieces: Pieces,
}

impl Progress {
    /// Whether the partition already has its messages of the frame with this number.
    pub fn has(&self, topic: &Topic, index: u32, frame: u64) -> bool {
        self.ahead.get(topic, index).is_some_and(|count| frame < count)
    }

    /// Whether the message that is `at` this place must still be written to its partition.
    #[inline]
    pub fn lacks(&self, topic: &Topic, index: u32, at: Cursor) -> bool {
        let end = self.pieces.ends.get(topic.name.as_str()).and_then(|ends| ends.get(&index));
        !self.has(topic, index, at.frame) && !self.pieces.set_aside.contains(&at) && end.is_none_or(|end| at >= *end)
    }
}

/// What one transaction sets out to do.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Intent {
    pub before: Progress,
    /// The number of its first frame. That is `before`'s count, unless the job has just been reshaped.
    pub first_frame: u64,
    pub position: Position,
    /// The partitions that get messages, each with an offset that lies before those and after the sink's earlier ones.
    pub floors: PerPartition,
    /// Which topics had those names.
    pub topic_ids: BTreeMap<String, u128>,
    /// Stored at the end of its note.
    #[serde(skip)]
    pub pieces: Pieces,
}

impl Intent {
    /// The progress if it is committed everywhere.
    pub fn fulfilled(&self) -> Progress {
        self.reach(self.position.count, &[])
    }

    /// The progress if it is committed in just these of its partitions.
    pub fn fulfilled_in(&self, committed: &[Partition]) -> Progress {
        match committed.len() {
            0 => self.before.clone(),
            some if some < self.floors.iter().count() => self.reach(self.first_frame, committed),
            _ => self.fulfilled(),
        }
    }

    fn reach(&self, count: u64, further: &[Partition]) -> Progress {
        let further = further.iter().map(|partition| (partition.clone(), self.position.count));
        let ahead: PerPartition = self.before.ahead.iter().chain(further).filter(|(_, has)| *has > count).collect();
        let pieces = self.before.pieces.with(&self.pieces, count);
        let is_whole = ahead.is_empty() && pieces == Pieces::default();
        // A rollback replays through the frontier, and must make again every frame of which anything has been seen.
        let floor = if is_whole { self.position.frontier } else { self.before.position.frontier };
        let position = Position { count, frontier: self.position.frontier.max(floor) };
        Progress { position, ahead, receipts: self.before.receipts.clone(), pieces }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use tarn_protocol::Tick;

    proptest! {
        /// Every frame has a message for each of three partitions, and any transaction may be torn in any way.
        #[test]
        fn however_transactions_are_torn_each_partition_gets_each_frame_once(
            commits in prop::collection::vec((1..5u64, any::<[bool; 3]>()), 0..12)
        ) {
            let topic = Topic::named("out");
            let (mut progress, mut written) = (Progress::default(), [const { Vec::new() }; 3]);
            for (frames, fates) in commits.into_iter().chain([(5, [true; 3])]) {
                let (first_frame, count) = (progress.position.count, progress.position.count + frames);
                let lacking = |index| Vec::from_iter((first_frame..count).filter(|n| !progress.has(&topic, index, *n)));
                let involved = || (0..3).filter(|index| !lacking(*index).is_empty());
                let committed = Vec::from_iter(involved().filter(|index| fates[*index as usize]));
                committed.iter().for_each(|index| written[*index as usize].extend(lacking(*index)));

                let intent = Intent {
                    before: progress.clone(),
                    first_frame,
                    position: Position { count, frontier: Tick { beat: count as _, ..Tick::default() } },
                    floors: involved().map(|index| (topic.partition(index), 0)).collect(),
                    ..Intent::default()
                };
                progress = intent.fulfilled_in(&Vec::from_iter(committed.iter().map(|index| topic.partition(*index))));
                prop_assert!(written.iter().all(|frames| frames.len() as u64 <= progress.position.frontier.beat as u64));
            }
            prop_assert!(progress.ahead.is_empty());
            prop_assert!(written.iter().all(|frames| frames.iter().copied().eq(0..progress.position.count)));
        }
    }
}

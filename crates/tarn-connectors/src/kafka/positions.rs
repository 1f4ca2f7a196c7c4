//! Sinks' positions, in a topic that never expires and that several sinks share.
//!
//! A reader matches each record with its transaction's marker itself, so another sink's open transaction does not
//! hold it up, as it would a `read_committed` consumer. To keep that reading short, writers now and then append a
//! summary and delete what it covers. A partition that starts later than any summary covers has lost something, and
//! says so: a lost position is never mistaken for "nothing committed".

use super::client::{Appended, Client, Partition, Producer, ScanEnd, Scanned};
use super::pins::foreign;
use super::records::Kind;
use crate::{Error, Message, Position, Result};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;
use tarn_protocol::TaskId;
use tokio::task::JoinHandle;

/// A partition is summarised when it has this many offsets. A commit takes two, and about 180 bytes.
const OFFSETS_MAX: u64 = 2048;
/// A summary cannot cover an open transaction, so it may leave the partition as long as it was.
const SUMMARY_PAUSE: Duration = Duration::from_secs(2);

const MARKER_PAUSE: Duration = Duration::from_millis(100);
const MARKER_LOOKS: u32 = 100;

const KEY: &[u8] = b"position";

#[derive(Serialize, Deserialize)]
enum Note {
    /// Written in a sink's transaction.
    Reached(TaskId, Position),
    /// Written by anyone, at any time: it stays true, however late it arrives.
    Summary { covers_below: u64, committed: BTreeMap<TaskId, Dated> },
}

/// A position, with the offset at which it was first written. Of two, the later counts.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Dated {
    offset: u64,
    position: Position,
}

/// What a partition's notes and markers add up to.
#[derive(Default)]
struct Tally {
    committed: BTreeMap<TaskId, Dated>,
    /// Positions whose marker has not come yet, by producer id, each with its producer's epoch.
    open: HashMap<i64, (TaskId, Dated, i16)>,
    covered_below: u64,
}

impl Tally {
    /// Gives `None` if the message makes no sense.
    fn add(&mut self, scanned: &Scanned<'_>) -> Option<()> {
        match scanned.kind {
            Kind::Commit | Kind::Abort => {
                if let (Some((task, dated, _)), Kind::Commit) = (self.open.remove(&scanned.producer_id), scanned.kind) {
                    self.commit(task, dated);
                }
            }
            Kind::Plain | Kind::Transactional => match postcard::from_bytes(scanned.value).ok()? {
                Note::Reached(task, position) => {
                    let dated = Dated { offset: scanned.offset, position };
                    self.open.insert(scanned.producer_id, (task, dated, scanned.producer_epoch));
                }
                Note::Summary { covers_below, committed } => {
                    self.covered_below = self.covered_below.max(covers_below);
                    committed.into_iter().for_each(|(task, dated)| self.commit(task, dated));
                }
            },
            Kind::Other => {}
        }
        Some(())
    }

    /// Whether a transaction from before this epoch is still open. The producer's next marker would decide its fate.
    fn has_lost_marker(&self, (producer_id, epoch): (i64, i16)) -> bool {
        self.open.get(&producer_id).is_some_and(|&(.., opened_in)| opened_in < epoch)
    }

    fn commit(&mut self, task: TaskId, dated: Dated) {
        let known = self.committed.entry(task).or_insert(dated);
        if known.offset < dated.offset {
            *known = dated;
        }
    }
}

/// One partition of the positions topic.
pub struct Positions {
    client: Arc<Client>,
    pub partition: Partition,
    summarising: Option<JoinHandle<()>>,
}

impl Positions {
    pub fn new(client: Arc<Client>, partition: Partition) -> Positions {
        Positions { client, partition, summarising: None }
    }

    /// Hands `write` the message that records a position, for it to put in a transaction.
    pub fn record(task: TaskId, position: Position, write: impl FnOnce(Message<'_>)) {
        write(Message { key: Some(KEY), value: &Note::Reached(task, position).encode() });
    }

    /// The task's last committed position. `producer` must have just initialised its transactional id.
    pub async fn read(&self, task: TaskId, producer: &Producer) -> Result<Position> {
        let (tally, _) = self.tally().await?;
        if tally.has_lost_marker(producer.identity()) {
            return Err(Error::Fatal(format!(
                "Kafka has ended task {task}'s last transaction without marking it in {}, so nothing tells whether \
                 it was committed; Kafka 4.3 and 4.4 can do that, so use another release and start the job afresh \
                 (see docs/kafka.md)",
                self.partition
            )));
        }
        Ok(tally.committed.get(&task).map(|dated| dated.position).unwrap_or_default())
    }

    /// Kafka confirms a commit before it writes the markers, so a position without one may yet turn out committed.
    pub async fn any_committed(&self) -> Result<bool> {
        for _ in 0..MARKER_LOOKS {
            let (tally, _) = self.tally().await?;
            if !tally.committed.is_empty() || tally.open.is_empty() {
                return Ok(!tally.committed.is_empty());
            }
            tokio::time::sleep(MARKER_PAUSE).await;
        }
        Err(Error::Unavailable(format!("an earlier run's transaction in {} has not ended yet", self.partition)))
    }

    /// Given where a position was just put, starts a summary in the background if one is due.
    pub fn keep_short(&mut self, appended: Appended) {
        let is_long = appended.offset.saturating_sub(appended.first_offset) >= OFFSETS_MAX;
        if is_long && self.summarising.as_ref().is_none_or(JoinHandle::is_finished) {
            let positions = Positions::new(self.client.clone(), self.partition.clone());
            self.summarising = Some(tokio::spawn(async move {
                if let Err(error) = positions.summarise().await {
                    tracing::warn!("cannot shorten {}: {error}", positions.partition);
                }
                tokio::time::sleep(SUMMARY_PAUSE).await;
            }));
        }
    }

    async fn summarise(&self) -> Result<()> {
        let (tally, end) = self.tally().await?;
        let covers_below = tally.open.values().map(|(_, dated, _)| dated.offset).min().unwrap_or(end);
        let value = Note::Summary { covers_below, committed: tally.committed }.encode();
        self.client.append_one(&self.partition, Message { key: Some(KEY), value: &value }).await?;
        self.client.delete_before(&self.partition, covers_below).await
    }

    /// The tally of everything acknowledged so far, and the offset where that ends.
    async fn tally(&self) -> Result<(Tally, u64)> {
        let partition = &self.partition;
        let add =
            |tally: &mut Tally, scanned: Scanned<'_>| tally.add(&scanned).ok_or_else(|| foreign(partition, &scanned));
        // A scan finds its start before its end, and a summary is appended before anything is deleted.
        let (tally, offsets) = self.client.scan(partition, ScanEnd::Acknowledged, add).await?;
        if tally.covered_below < offsets.start {
            return Err(Error::Fatal(format!(
                "something other than Tarn has deleted the records of {partition} before offset {}, so nothing tells \
                 what the job has committed; it must be started afresh (see docs/kafka.md)",
                offsets.start
            )));
        }
        Ok((tally, offsets.end))
    }
}

impl Note {
    fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a note is plain data")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_earlier_epochs_unmarked_position_shows_that_a_marker_was_lost() {
        let (mut tally, value) = (Tally::default(), &Note::Reached(TaskId(0), Position::default()).encode());
        let scanned = |kind| Scanned { offset: 0, kind, producer_id: 7, producer_epoch: 5, key: KEY, value };
        tally.add(&scanned(Kind::Transactional));
        assert!(tally.has_lost_marker((7, 6)));
        assert!(!tally.has_lost_marker((7, 4)), "a zombie sees its successor at work");
        assert!(!tally.has_lost_marker((8, 6)), "another sink is at work");
        tally.add(&scanned(Kind::Abort));
        assert!(!tally.has_lost_marker((7, 6)));
    }
}

#[cfg(test)]
mod fuzz {
    use super::*;
    use tarn_fuzz::Fuzz;

    #[test]
    fn notes_and_pins() {
        Fuzz::new("positions and pins in Kafka").decode::<(Note, crate::kafka::pins::Pin)>();
    }
}

//! What the notes and markers in a partition of the positions topic add up to: each task's last transaction, and its fate.
//!
//! A coordinator that is killed just as it commits may, on restarting, send commit markers for a transaction that its
//! successor knows only as open, and aborts. Each partition obeys whichever comes first, and so the transaction is
//! *torn*. That takes a change of coordinator just before an abort, which the markers show.

use super::client::Scanned;
use super::intent::{Intent, Pieces, Progress};
use super::records::Kind;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tarn_protocol::{Epoch, TaskId};

/// A message in the positions topic.
#[derive(Serialize, Deserialize)]
pub enum Note {
    /// Written in a sink's transaction.
    Intent(TaskId, Intent),
    /// What an inquest found of the intent at this offset, or its own writer was told, kept in case the evidence is deleted.
    Verdict(u64, Progress),
    /// Written by anyone, at any time: it stays true, however late it arrives.
    Summary { covers_below: u64, tally: Tally },
}

impl Note {
    pub fn encode(mut self) -> Vec<u8> {
        let pieces = Vec::from_iter(self.pieces().into_iter().map(std::mem::take));
        postcard::to_stdvec(&(self, pieces)).expect("a note is plain data")
    }

    fn decode(value: &[u8]) -> Option<Note> {
        // Up to stored format 24 no pieces follow.
        let (mut note, pieces): (Note, Vec<Pieces>) = postcard::from_bytes(&[value, &[0]].concat()).ok()?;
        note.pieces().into_iter().zip(pieces).for_each(|(place, pieces)| *place = pieces);
        Some(note)
    }

    fn pieces(&mut self) -> Vec<&mut Pieces> {
        fn of(intent: &mut Intent) -> [&mut Pieces; 2] {
            [&mut intent.before.pieces, &mut intent.pieces]
        }
        match self {
            Note::Intent(_, intent) => of(intent).into(),
            Note::Verdict(_, progress) => vec![&mut progress.pieces],
            Note::Summary { tally, .. } => tally.0.values_mut().flat_map(|last| of(&mut last.intent)).collect(),
        }
    }
}

/// A sink's transaction, as far as the positions topic tells.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Transaction {
    pub intent: Intent,
    /// Where the intent is.
    pub offset: u64,
    pub producer_id: i64,
    pub producer_epoch: i16,
    pub fate: Fate,
    /// That of the sink's latest marker, which may be an earlier transaction's.
    coordinator_epoch: Option<i32>,
}

/// What a transaction's markers in this partition say.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fate {
    Open,
    /// By its only marker so far. An abort may follow, and put that in doubt.
    Committed,
    /// Committed everywhere, whatever follows.
    Confirmed,
    Aborted,
    /// Its other partitions may disagree with this one.
    InDoubt {
        is_committed_here: bool,
    },
}

impl Transaction {
    /// An epoch of the generation in which it was written.
    pub fn epoch(&self) -> Epoch {
        self.intent.position.frontier.epoch
    }

    /// Whether it is still open although its producer has reached this later epoch, whose first marker would decide it.
    pub fn has_lost_marker(&self, (producer_id, epoch): (i64, i16)) -> bool {
        self.fate == Fate::Open && self.producer_id == producer_id && self.producer_epoch < epoch
    }

    /// An abort that follows a commit is usually that of a later transaction, which got no further than beginning.
    fn mark(&mut self, is_commit: bool, coordinator_epoch: i32) {
        let is_same_coordinator = self.coordinator_epoch.replace(coordinator_epoch) == Some(coordinator_epoch);
        self.fate = match self.fate {
            Fate::Open | Fate::Committed if is_commit => Fate::Committed,
            Fate::Open if is_same_coordinator => Fate::Aborted,
            Fate::Committed if is_same_coordinator => Fate::Confirmed,
            Fate::Open => Fate::InDoubt { is_committed_here: false },
            Fate::Committed => Fate::InDoubt { is_committed_here: true },
            settled => settled,
        };
    }
}

/// Each task's last transaction. Earlier ones do not matter, since each says what came before it.
#[derive(Default, Serialize, Deserialize)]
pub struct Tally(pub BTreeMap<TaskId, Transaction>);

enum Event {
    Began(TaskId, Transaction),
    Judged(u64, Progress),
    Marked { producer_id: i64, is_commit: bool, coordinator_epoch: i32 },
}

/// A partition's latest summary, and the events that it may not cover.
#[derive(Default)]
pub struct Reading {
    pub covered_below: u64,
    summary: Tally,
    events: Vec<(u64, Event)>,
}

impl Reading {
    /// Gives `None` if the message makes no sense.
    pub fn add(&mut self, scanned: &Scanned<'_>) -> Option<()> {
        let &Scanned { offset, kind, producer_id, producer_epoch, value, .. } = scanned;
        match kind {
            Kind::Commit | Kind::Abort => {
                // A marker's value is a version of two bytes, and then its coordinator's epoch.
                let coordinator_epoch = i32::from_be_bytes(*value.get(2..)?.first_chunk()?);
                let is_commit = kind == Kind::Commit;
                self.events.push((offset, Event::Marked { producer_id, is_commit, coordinator_epoch }));
            }
            Kind::Plain | Kind::Transactional => match Note::decode(value)? {
                Note::Intent(task, intent) => {
                    let (fate, coordinator_epoch) = (Fate::Open, None);
                    let transaction =
                        Transaction { intent, offset, producer_id, producer_epoch, fate, coordinator_epoch };
                    self.events.push((offset, Event::Began(task, transaction)));
                }
                Note::Verdict(of, progress) => self.events.push((offset, Event::Judged(of, progress))),
                Note::Summary { covers_below, tally } if covers_below > self.covered_below => {
                    (self.covered_below, self.summary) = (covers_below, tally);
                    self.events.retain(|(offset, _)| *offset >= covers_below);
                }
                Note::Summary { .. } => {}
            },
            Kind::Other => {}
        }
        Some(())
    }

    pub fn tally(self) -> Tally {
        let Tally(mut last) = self.summary;
        for (_, event) in self.events {
            match event {
                Event::Began(task, transaction) => {
                    let coordinator_epoch = last.get(&task).and_then(|before| before.coordinator_epoch);
                    last.insert(task, Transaction { coordinator_epoch, ..transaction });
                }
                Event::Judged(offset, progress) => {
                    // It is then as if that had been reached before, and this transaction had added nothing.
                    if let Some(transaction) = last.values_mut().find(|transaction| transaction.offset == offset) {
                        (transaction.intent.before, transaction.fate) = (progress, Fate::Aborted);
                    }
                }
                Event::Marked { producer_id, is_commit, coordinator_epoch } => {
                    let own = last.values_mut().filter(|transaction| transaction.producer_id == producer_id);
                    own.for_each(|transaction| transaction.mark(is_commit, coordinator_epoch));
                }
            }
        }
        Tally(last)
    }
}

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_kafka_positions: Fate, Note);

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_kafka_pieces: Pieces);

#[cfg(test)]
mod tests {
    use super::*;

    /// Reads `i` as an intent, and `c3` or `a3` as a commit or an abort by the coordinator of epoch 3.
    fn read(reading: &mut Reading, story: &[&str], first_offset: u64) {
        for (offset, word) in (first_offset..).zip(story) {
            let (kind, value) = match *word.as_bytes() {
                [b'c', epoch] => (Kind::Commit, vec![0, 0, 0, 0, 0, epoch]),
                [b'a', epoch] => (Kind::Abort, vec![0, 0, 0, 0, 0, epoch]),
                _ => (Kind::Transactional, Note::Intent(TaskId(0), Intent::default()).encode()),
            };
            reading.add(&Scanned { offset, kind, producer_id: 7, producer_epoch: 5, key: &[], value: &value }).unwrap();
        }
    }

    /// The last transaction's fate, which must be the same wherever a summary cuts the story and however late it comes.
    fn fate(story: &str) -> Fate {
        let story = Vec::from_iter(story.split(' '));
        let with_summary_of = |covered: usize| {
            let (mut earlier, mut later) = (Reading::default(), Reading::default());
            read(&mut earlier, &story[..covered], 0);
            read(&mut later, &story[covered / 2..], covered as u64 / 2);
            let value = &Note::Summary { covers_below: covered as u64, tally: earlier.tally() }.encode();
            later.add(&Scanned { offset: 99, kind: Kind::Plain, producer_id: -1, producer_epoch: -1, key: &[], value });
            later.tally().0[&TaskId(0)].fate
        };
        assert!((0..=story.len()).all(|covered| with_summary_of(covered) == with_summary_of(0)), "{story:?}");
        with_summary_of(0)
    }

    #[test]
    fn one_coordinators_word_is_believed() {
        assert_eq!(fate("i c3 i"), Fate::Open);
        assert_eq!(fate("i c3 i c3"), Fate::Committed);
        assert_eq!(fate("i c3 i a3 a4"), Fate::Aborted);
        assert_eq!(fate("i c3 a3 a4"), Fate::Confirmed);
        assert_eq!(fate("i c3 c4 a4"), Fate::Confirmed);
    }

    #[test]
    fn only_an_earlier_epochs_unmarked_intent_shows_that_a_marker_was_lost() {
        let has_lost_marker = |story: &[&str], producer| {
            let mut reading = Reading::default();
            read(&mut reading, story, 0);
            reading.tally().0[&TaskId(0)].has_lost_marker(producer)
        };
        assert!(has_lost_marker(&["i"], (7, 6)));
        assert!(!has_lost_marker(&["i"], (7, 4)), "a zombie sees its successor at work");
        assert!(!has_lost_marker(&["i"], (8, 6)), "another producer is at work");
        assert!(!has_lost_marker(&["i", "a3"], (7, 6)));
    }

    #[test]
    fn an_abort_by_a_new_coordinator_leaves_the_transaction_in_doubt() {
        assert_eq!(fate("i c3 i a4 a4"), Fate::InDoubt { is_committed_here: false });
        assert_eq!(fate("i c3 i c3 a4 a4"), Fate::InDoubt { is_committed_here: true });
        assert_eq!(fate("i a4"), Fate::InDoubt { is_committed_here: false });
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

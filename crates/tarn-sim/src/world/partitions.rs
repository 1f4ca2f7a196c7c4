//! The output store whose partitions advance alone, as Kafka's do without transactions. Each key has a partition.
//!
//! A batch goes to the audit as soon as it lands. An open takes several calls, so anything can happen between them.
//! A partition forgets its fence whenever it could have been emptied, so only a tripwire is sure to keep a late batch out.
//! A stand-in shares its predecessor's epoch, and is kept apart from it by sequence numbers, which count messages.

use super::output::Transaction;
use super::{Call, Cargo, Due, Node, Packet, Reply, Store, World};
use crate::Moment;
use crate::job::{self, Trail};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use tarn_protocol::append::{self, Cursor};
use tarn_protocol::worker::Event;
use tarn_protocol::{Epoch, Record, Role, Safeguard, TaskId, Tick};

/// How often, in a thousand, a partition that may be emptied has forgotten its fence when a batch arrives.
const FORGET_PERMILLE: u32 = 500;
/// How often an open that wrote no marker would miss the last batch.
const UNREPLICATED_PERMILLE: u32 = 100;
/// How often a batch stalls past the check of its wire, and how often a stand-in gives up at each step.
const STALL_PERMILLE: u32 = 100;
const GIVE_UP_PERMILLE: u32 = 50;
/// How many sequence numbers a stand-in's fence takes, and each of its bookmarks. Any other bookmark takes one.
pub(crate) const STAND_IN_RECORDS: u64 = 2;

pub(crate) type Batch = append::Batch<Vec<Trail>>;
type Bookmark = append::Bookmark<u32, u64>;

/// What an open gives its writer.
#[derive(Debug)]
pub(crate) struct Found {
    pub writer: u64,
    pub generation: Epoch,
    /// Brought up to date, with the generation in which it was stored.
    pub bookmark: (Epoch, Bookmark),
    /// The lowest that is not tripped.
    pub wire: u64,
    /// A sink reads the control store once it has its number, and so before it has fenced anything.
    pub owner_read: Box<Record>,
    pub inherited: Option<Inherited>,
}

/// Where a stand-in goes on.
#[derive(Clone, Debug)]
pub(crate) struct Inherited {
    pub epoch: u64,
    /// The next sequence numbers.
    pub bookmarks: u64,
    pub partitions: BTreeMap<u32, u64>,
}

/// The end of a [`Write`].
#[derive(Debug)]
pub(crate) enum Answer {
    /// The batch has landed, and the partition now ends at `end`.
    Written {
        partition: u32,
        end: u64,
    },
    Tripped {
        partition: u32,
    },
    LowestWire(u64),
    Located(Vec<(u32, u64)>),
    Refloored(Vec<(u32, u64)>),
    Bookmarked,
    Failed,
}

/// One idempotent append, or a question that a writer asks for the sake of one.
#[derive(Clone, Debug)]
pub(crate) struct Write {
    pub sink: Role,
    pub writer: u64,
    /// The writer's own number, unless it is a stand-in.
    pub epoch: u64,
    pub sequences: Range<u64>,
    pub content: Content,
    /// Its ticket, if it has passed the check of its wire and then stalled.
    pub stall: Option<u64>,
}

#[derive(Clone, Debug)]
pub(crate) enum Content {
    Batch {
        partition: u32,
        batch: Batch,
        wire: u64,
    },
    /// What a writer asks for when a partition has not answered a batch.
    Trip {
        partition: u32,
        wire: u64,
    },
    Bookmark(Epoch, Bookmark),
    Locate(Vec<u32>),
    Refloor(Vec<u32>),
    FindWire,
}

/// An open that is under way.
#[derive(Clone, Debug)]
pub(crate) struct Opening {
    sink: Role,
    writer: u64,
    generation: Epoch,
    owner_read: Box<Record>,
    /// Read once it has been fenced.
    bookmark: Option<(Epoch, Bookmark)>,
    has_tripped: bool,
    pub unfenced: Vec<u32>,
    /// If it is a rollback's, the call that fences the other sinks.
    then: Option<Box<Call>>,
    inherited: Option<Inherited>,
}

/// All that one sink has written.
#[derive(Default)]
pub(super) struct Shelf {
    writers: u64,
    bookmark: (Fence, Bookmark),
    /// That of the bookmark.
    generation: Epoch,
    partitions: BTreeMap<u32, (Fence, Vec<Header>)>,
    /// The partition and the ticket of each batch that has stalled, and how many have.
    stalled: BTreeSet<(u32, u64)>,
    stalls: u64,
}

/// What can be read of a batch.
#[derive(Clone, Copy)]
struct Header {
    end: Cursor,
    frontier: Tick,
    epoch: u64,
    next_sequence: u64,
}

/// What a partition remembers of a sink's writers.
#[derive(Default)]
struct Fence {
    writer: u64,
    batches: Vec<Range<u64>>,
}

impl Fence {
    /// Refuses a writer that is older than one that it has seen, and remembers any other.
    fn admits(&mut self, writer: u64) -> bool {
        if writer > self.writer {
            *self = Fence { writer, batches: Vec::new() };
        }
        writer == self.writer
    }
}

impl Content {
    pub fn partition(&self) -> Option<u32> {
        match self {
            Content::Batch { partition, .. } | Content::Trip { partition, .. } => Some(*partition),
            _ => None,
        }
    }

    /// Turns a batch that has gone unanswered into the trip of its wire.
    pub fn give_way_to_trip(&mut self) {
        if let Content::Batch { partition, wire, .. } = *self {
            *self = Content::Trip { partition, wire };
        }
    }
}

impl World {
    /// How many batches a partition has.
    fn partition_end(&mut self, sink: Role, partition: u32) -> u64 {
        self.shelf(sink).partitions.entry(partition).or_default().1.len() as u64
    }

    /// Has a sink's partitions lose whatever they have confirmed since its last bookmark, and says how many batches that
    /// is. Its writer has no way to go on.
    pub fn lose_batches_since_bookmark(&mut self, sink: TaskId) -> usize {
        let wire = self.output.shelves.entry(sink).or_default().bookmark.1.wires.last().copied();
        self.trip(wire);
        let shelf = self.output.shelves.entry(sink).or_default();
        let mut lost = Vec::new();
        shelf.writers += 1;
        shelf.bookmark.0.admits(shelf.writers);
        for (partition, listing) in &shelf.bookmark.1.listed {
            let (fence, headers) = shelf.partitions.entry(*partition).or_default();
            fence.admits(shelf.writers);
            lost.extend(headers.drain(listing.floor as usize..).map(|_| *partition));
        }
        let mut kept = std::mem::take(&mut self.output.transactions);
        for partition in &lost {
            let key = |it: &Transaction| job::decode::<Vec<Trail>>(&it.frames[0])[0].last().map(|last| last.link.key);
            let last = kept.iter().rposition(|it| it.sink == sink && key(it) == Some(*partition));
            kept.remove(last.expect("each batch has been published"));
        }
        self.audit_afresh(kept);
        lost.len()
    }

    /// Numbers a new writer, which fences nobody yet.
    pub(super) fn begin_opening(&mut self, caller: Node, sink: Role, then: Option<Box<Call>>) -> Option<Reply> {
        self.shelf(sink).writers += 1;
        let (writer, generation) = (self.shelf(sink).writers, self.stores.record.assignment.generation());
        let owner_read = Box::new(self.stores.record.clone());
        let mut opening = Opening {
            sink,
            writer,
            generation,
            owner_read,
            bookmark: None,
            has_tripped: false,
            unfenced: vec![],
            then,
            inherited: None,
        };
        // A sink that settles ticks must know whose header it is that the store has acknowledged.
        let settles = self.setup.makes_calls && self.setup.topology.settles(sink.task);
        let permille = self.setup.stand_in_permille;
        if opening.then.is_none() && !settles && permille > 0 && self.chance(permille) {
            self.take_sequences_of_bookmarks(&mut opening);
        }
        self.call(caller, Call::Opening(opening));
        None
    }

    /// Shuts the last writer out of its bookmarks, if it has written any in the latest epoch and was no stand-in itself.
    fn take_sequences_of_bookmarks(&mut self, opening: &mut Opening) {
        let Shelf { bookmark: (fence, bookmark), generation, .. } = self.shelf(opening.sink);
        let last = fence.batches.last().filter(|it| it.end - it.start == 1 && *generation == opening.generation);
        let Some(taken) = last.map(|last| last.end..last.end + STAND_IN_RECORDS) else { return };
        opening.inherited = Some(Inherited { epoch: fence.writer, bookmarks: taken.end, partitions: BTreeMap::new() });
        opening.unfenced = bookmark.listed.keys().copied().collect();
        opening.bookmark = Some((*generation, bookmark.clone()));
        fence.batches.push(taken);
    }

    /// Fences the bookmark or one listed partition and reads it back, or between the two trips the wire.
    pub(super) fn go_on_opening(&mut self, caller: Node, mut opening: Opening) -> Option<Reply> {
        // Nobody waits for an open whose caller has given up on it, so it may end anywhere.
        if caller.is_store() && self.rng.bool() {
            return None;
        }
        if opening.inherited.is_some() && self.chance(GIVE_UP_PERMILLE) {
            return self.begin_opening(caller, opening.sink, None);
        }
        if let Some((_, bookmark)) = opening.bookmark.as_ref().filter(|_| !opening.has_tripped) {
            self.trip(bookmark.wires.last().copied().filter(|_| self.keeps(Safeguard::TripAtOpen)));
            opening.has_tripped = true;
        } else if !self.fence_next(&mut opening) {
            self.note(Moment::OpenOvertaken, Some(opening.sink.task));
            let record = &self.stores.record;
            return match opening.then.is_some() || record.assignment.is_primary(opening.sink) {
                true => self.begin_opening(caller, opening.sink, opening.then),
                false => Some(Reply::Event(Event::OwnerRead(opening.sink, record.clone()))),
            };
        }
        if !opening.unfenced.is_empty() {
            self.call(caller, Call::Opening(opening));
            return None;
        }
        let Opening { sink, writer, generation, mut owner_read, bookmark, then, mut inherited, .. } = opening;
        let (stored_in, mut found) = bookmark.expect("the bookmark is fenced first");
        if let Some(Inherited { epoch, partitions, .. }) = &mut inherited {
            for (partition, (_, headers)) in &self.shelf(sink).partitions {
                let end = found.listed.get(partition).map_or(headers.len(), |it| it.floor as usize);
                let last = headers[..end].last().filter(|last| last.epoch == *epoch);
                partitions.extend(last.map(|last| (*partition, last.next_sequence)));
            }
            *owner_read = self.stores.record.clone();
            self.note(Moment::StoodIn, Some(sink.task));
        }
        if stored_in != generation {
            found.listed.clear();
        }
        if found.listed.values().any(|listing| listing.end.frames_begun() < found.frames_begun()) {
            self.note(Moment::OpenFoundUnevenPartitions, Some(sink.task));
        }
        let Some(Call::Fence { rollback, sinks, highest }) = then.map(|call| *call) else {
            let found = Found {
                writer,
                generation,
                bookmark: (stored_in, found),
                wire: self.lowest_wire(),
                owner_read,
                inherited,
            };
            return Some(Reply::OpenedPartitions(sink, found));
        };
        let frontier = if self.keeps(Safeguard::PartialTarget) { found.frontier } else { self.whole_frontier(sink) };
        self.fence_others(caller, rollback, sinks, highest.max(frontier));
        None
    }

    /// Returns false if a later writer has been there first.
    fn fence_next(&mut self, opening: &mut Opening) -> bool {
        // A tripwire keeps later batches out. Only a marker shows that the earlier ones are replicated, and so can be read.
        let is_marked = self.keeps(Safeguard::FenceListed) && opening.inherited.is_none();
        let unreplicated = usize::from(!self.keeps(Safeguard::FenceListed) && self.chance(UNREPLICATED_PERMILLE));
        let shelf = self.shelf(opening.sink);
        let Some(((stored_in, bookmark), partition)) = opening.bookmark.as_mut().zip(opening.unfenced.pop()) else {
            let (fence, bookmark) = &mut shelf.bookmark;
            opening.unfenced = bookmark.listed.keys().copied().collect();
            opening.bookmark = Some((shelf.generation, bookmark.clone()));
            return fence.admits(opening.writer);
        };
        let (fence, headers) = shelf.partitions.entry(partition).or_default();
        let listing = bookmark.listed.get_mut(&partition).expect("only listed partitions are fenced");
        if let Some(Header { end, frontier, .. }) =
            headers[listing.floor as usize..].iter().nth_back(unreplicated).filter(|_| *stored_in == opening.generation)
        {
            (listing.end, bookmark.frontier) = (listing.end.max(*end), bookmark.frontier.max(*frontier));
        }
        listing.floor = headers.len() as u64;
        !is_marked || fence.admits(opening.writer)
    }

    /// The frontier that a rollback would use if it overlooked what only some partitions have.
    fn whole_frontier(&mut self, sink: Role) -> Tick {
        let lasts = self.shelf(sink).partitions.values().filter_map(|(_, headers)| headers.last());
        lasts.map(|last| last.frontier).min().unwrap_or_default()
    }

    pub fn lowest_wire(&self) -> u64 {
        self.output.lowest_wire
    }

    /// Tripping a wire trips the lower ones too.
    fn trip(&mut self, wire: Option<u64>) {
        self.output.lowest_wire = self.output.lowest_wire.max(wire.map_or(0, |wire| wire + 1));
    }

    /// Has a partition forget its fence, unless it has batches that the bookmark does not account for. Emptying that one
    /// would stop the job. Tells whether it has forgotten.
    pub fn forget_fence(&mut self, sink: TaskId, partition: u32) -> bool {
        let shelf = self.output.shelves.entry(sink).or_default();
        let (fence, headers) = shelf.partitions.entry(partition).or_default();
        // To forget, a partition must move, and a batch that has stalled in its former broker then lands nowhere.
        let may_be_emptied = shelf.bookmark.1.listed.get(&partition).is_none_or(|it| it.floor >= headers.len() as u64)
            && !shelf.stalled.iter().any(|(stalled_in, _)| *stalled_in == partition);
        if may_be_emptied {
            *fence = Fence::default();
            self.note(Moment::FenceForgotten, Some(sink));
        }
        may_be_emptied
    }

    /// Gives the write back, unless it is a batch that passes the check of its wire and then stalls.
    pub(super) fn unless_stalled(&mut self, caller: Node, write: Write) -> Option<Write> {
        let Content::Batch { partition, wire, .. } = write.content else { return Some(write) };
        let may_stall = self.setup.stand_in_permille > 0 && write.stall.is_none() && wire >= self.lowest_wire();
        if !may_stall || self.output.has_healed || !self.chance(STALL_PERMILLE) {
            return Some(write);
        }
        let shelf = self.shelf(write.sink);
        shelf.stalls += 1;
        shelf.stalled.insert((partition, shelf.stalls));
        let cargo = Cargo::Call(Call::Write(Write { stall: Some(shelf.stalls), ..write }));
        let delay = self.up_to(self.setup.config.silence * 3);
        self.schedule(delay, Due::Arrival(Packet { from: caller, to: Node::Store(Store::Output), cargo }));
        None
    }

    pub(super) fn write(&mut self, Write { sink, epoch, sequences, content, stall, .. }: Write) -> Answer {
        let has_stalled = content.partition().zip(stall).is_some_and(|it| self.shelf(sink).stalled.remove(&it));
        let mut ends = |partitions: &[u32]| partitions.iter().map(|it| (*it, self.partition_end(sink, *it))).collect();
        match content {
            Content::Locate(partitions) => return Answer::Located(ends(&partitions)),
            Content::Refloor(partitions) => return Answer::Refloored(ends(&partitions)),
            Content::FindWire => return Answer::LowestWire(self.lowest_wire()),
            Content::Trip { partition, wire } => {
                self.trip(Some(wire));
                return Answer::Tripped { partition };
            }
            Content::Batch { .. } if has_stalled => {}
            Content::Batch { partition, wire, .. } if wire < self.lowest_wire() => {
                self.note(Moment::BatchTripped, Some(sink.task));
                return Answer::Tripped { partition };
            }
            Content::Batch { partition, .. } if self.chance(FORGET_PERMILLE) => {
                self.forget_fence(sink.task, partition);
            }
            _ => {}
        }
        let (shelf, partition) = (self.shelf(sink), content.partition());
        let fence = match partition {
            Some(partition) => &mut shelf.partitions.entry(partition).or_default().0,
            None => &mut shelf.bookmark.0,
        };
        if !fence.admits(epoch) {
            self.note(Moment::CommitFenced, Some(sink.task));
            return Answer::Failed;
        }
        let is_repeated = fence.batches.contains(&sequences);
        if !is_repeated && fence.batches.last().is_some_and(|last| last.end != sequences.start) {
            self.note(Moment::SequenceTaken, Some(sink.task));
            return Answer::Failed;
        }
        let next_sequence = sequences.end;
        fence.batches.extend((!is_repeated).then_some(sequences));
        match content {
            _ if is_repeated => self.note(Moment::BatchRepeated, Some(sink.task)),
            Content::Bookmark(generation, bookmark) => (shelf.generation, shelf.bookmark.1) = (generation, bookmark),
            Content::Batch { partition, batch: Batch { messages, end, frontier, .. }, .. } => {
                shelf.partitions.entry(partition).or_default().1.push(Header { end, frontier, epoch, next_sequence });
                let (sink, frames) = (sink.task, vec![job::encode(&messages)]);
                self.trace(2, format_args!("task {sink} writes partition {partition} up to {end:?} at {frontier}"));
                self.publish(Transaction { sink, frames, count: end.frames_begun(), frontier });
            }
            _ => unreachable!("whatever writes nothing has been answered"),
        }
        partition.map_or(Answer::Bookmarked, |partition| Answer::Written {
            partition,
            end: self.partition_end(sink, partition),
        })
    }

    fn shelf(&mut self, sink: Role) -> &mut Shelf {
        self.output.shelves.entry(sink.task).or_default()
    }
}

//! What a shard keeps of its keys and of its tables' truncations, and how it reads what stored format 28 kept.

use super::commit::{Place, Rank};
use super::shape::SHAPES_NAME;
use crate::StateContext;
use crate::collections::{MapState, ValueState};
use crate::encoding::Data;
use crate::operators::stamps::{Spelling, Stamp};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::marker::PhantomData;
use std::time::Duration;

/// Those of the maps whose keys are the table's.
pub(super) const MAP_NAMES: [&str; 4] =
    ["tarn-debezium-keys", "tarn-debezium-gone", "tarn-debezium-rows", "tarn-debezium-deleted"];
const TRUNCATIONS_NAME: &str = "tarn-debezium-truncations";

/// Each is a collection that is opened only once the topic alone could not rebuild the table, with the reason. A stage's
/// meta lists the collections that it has opened, so a coordinator needs no row to know.
pub(crate) const OBSTACLES: [(&str, &str); 2] = [
    ("tarn-debezium-split-key", crate::operators::stamps::SPLIT_KEY),
    ("tarn-debezium-borrowed", "has filled in a large column, whose last value compaction may have removed"),
];

/// For so long a deleted key is known, in case Debezium repeats its changes. Kafka keeps messages as long by default.
const DELETION_STAYS: Duration = Duration::from_secs(7 * 86_400);
const TRUNCATIONS: ValueState<Vec<Truncation>> = ValueState::new(TRUNCATIONS_NAME);

/// Whether a Debezium source's stage has a collection of this name.
pub(crate) fn is_own_collection(name: &str) -> bool {
    MAP_NAMES.contains(&name) || [TRUNCATIONS_NAME, SHAPES_NAME].contains(&name)
}

#[derive(Clone, Copy)]
pub(super) enum Obstacle {
    SplitKey,
    BorrowedColumn,
}

/// What is known of a key.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Known {
    pub row: Option<KeptRow>,
    /// That of the last change from the log that was applied, unless something with no place has deleted its row.
    pub place: Option<Place>,
    /// That of its last version. No later one may seem to be earlier.
    pub time_us: u64,
    /// The same without the snapshots' rows, which may be ahead of commits that are still to come.
    pub commit_us: u64,
    /// The last message that was applied.
    pub last: Option<Applied>,
    /// It decides between partitions.
    pub stamp: Stamp,
    /// The last message that was dropped.
    pub dropped: Option<Dropped>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Dropped {
    pub partition: u32,
    pub offset: u64,
    /// Whether it is a deletion and the key's last message, so that a tombstone which comes next is as old.
    pub is_deletion: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct KeptRow {
    /// See [`Filled::large`](super::columns::Filled::large).
    pub large: Bytes,
    /// See [`Filled::least_moved_bytes`](super::columns::Filled::least_moved_bytes).
    pub least_moved_bytes: Option<usize>,
    /// An export does not say, and nor did format 28.
    pub table: Option<u64>,
    /// If a column was filled in from a row in another partition: that partition, and that row's place.
    pub lender: Option<(u32, Option<Place>)>,
    /// The time of the commit in which it was inserted, if the key had a row then.
    pub doubled_us: Option<u64>,
    /// A hash of its columns, if the job could read them.
    pub digest: Option<u64>,
    /// Whether it is a snapshot's, and differs from what the change at the key's place had left.
    pub may_be_stale: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Applied {
    pub origin: Origin,
    pub partition: u32,
    /// Or that of a later one in its partition that was dropped. An export's row has none, and format 28 kept none.
    pub offset: Option<u64>,
    pub written_us: u64,
    pub spelling: Spelling,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Origin {
    /// Only its time says where it belongs.
    Export,
    Snapshot,
    /// It is the change that has the key's place.
    Log,
    /// A tombstone, or any other message with no place.
    Other,
}

/// A table's last truncation.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Truncation {
    /// Format 28 did not say.
    pub table: Option<u64>,
    pub place: Option<Place>,
    pub time_us: u64,
    pub partition: u32,
    pub written_us: u64,
}

/// The stage's own state. Only format 28 wrote it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Shard {
    truncation: Option<Position>,
    latest: Option<Position>,
}

/// Format 28's place, time and origin in one.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Position {
    time_us: u64,
    lsn: Option<u64>,
    is_snapshot: bool,
    partition: u32,
}

/// Format 28's row.
#[derive(Clone, Serialize, Deserialize)]
struct Kept {
    position: Position,
    large: Bytes,
    expects_tombstone: bool,
}

impl Position {
    fn place(self, rank: Option<Rank>) -> Option<Place> {
        self.lsn.filter(|_| !self.is_snapshot).map(|lsn| Place::of_lsn(self.time_us, lsn, rank))
    }

    /// A row gets no rank, so that its last change is applied if the topic is read again.
    fn known(self, large: Option<Bytes>) -> Known {
        let Position { time_us, partition, .. } = self;
        let place = self.place(large.is_none().then_some(Rank::Removal));
        let origin = match place {
            Some(_) => Origin::Log,
            None if self.is_snapshot => Origin::Snapshot,
            None => Origin::Export,
        };
        let last = Applied { origin, partition, offset: None, written_us: time_us, spelling: Spelling::default() };
        let row = large.map(|large| KeptRow { large, ..KeptRow::default() });
        Known { row, place, time_us, commit_us: time_us, last: Some(last), ..Known::default() }
    }
}

/// One shard's keys. Each is in one map at most.
pub(super) struct Keys<'a, 'b, K> {
    cx: &'a mut StateContext<'b, String>,
    shard: &'a Shard,
    key_type: PhantomData<K>,
}

/// The map that a key was found in.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Home {
    Live,
    Gone,
    FormerRows,
    FormerDeleted,
}

impl<'a, 'b, K: Data> Keys<'a, 'b, K> {
    const LIVE: MapState<K, Known> = MapState::new(MAP_NAMES[0]);
    const GONE: MapState<K, Known> = MapState::new(MAP_NAMES[1]).time_to_live(DELETION_STAYS);
    const FORMER_ROWS: MapState<K, Kept> = MapState::new(MAP_NAMES[2]);
    const FORMER_DELETED: MapState<K, Position> = MapState::new(MAP_NAMES[3]).time_to_live(DELETION_STAYS);

    pub fn new(shard: &'a Shard, cx: &'a mut StateContext<'b, String>) -> Self {
        Keys { cx, shard, key_type: PhantomData }
    }

    pub fn get(&mut self, key: &K) -> Option<(Home, Known)> {
        let cx = &mut *self.cx;
        None.or_else(|| cx.map(Self::LIVE).get(key).map(|it| (Home::Live, it)))
            .or_else(|| cx.map(Self::GONE).get(key).map(|it| (Home::Gone, it)))
            .or_else(|| {
                cx.map(Self::FORMER_ROWS).get(key).map(|it| (Home::FormerRows, it.position.known(Some(it.large))))
            })
            .or_else(|| cx.map(Self::FORMER_DELETED).get(key).map(|it| (Home::FormerDeleted, it.known(None))))
    }

    pub fn put(&mut self, key: &K, home: Option<Home>, known: &Known) {
        let (new_home, map) = if known.row.is_some() { (Home::Live, Self::LIVE) } else { (Home::Gone, Self::GONE) };
        home.filter(|it| *it != new_home).into_iter().for_each(|home| self.remove(key, home));
        self.cx.map(map).insert(key, known);
    }

    pub fn remove(&mut self, key: &K, home: Home) {
        match home {
            Home::Live => drop(self.cx.map(Self::LIVE).remove(key)),
            Home::Gone => drop(self.cx.map(Self::GONE).remove(key)),
            // Format 28 left a key's deletion beside its next row.
            Home::FormerRows | Home::FormerDeleted => {
                self.cx.map(Self::FORMER_ROWS).remove(key);
                self.cx.map(Self::FORMER_DELETED).remove(key);
            }
        }
    }

    /// Visits each key that has a row.
    pub fn each_row(&mut self, mut visit: impl FnMut(K, Home, Known)) {
        for (key, it) in self.cx.map(Self::FORMER_ROWS).iter() {
            visit(key, Home::FormerRows, it.position.known(Some(it.large)));
        }
        self.cx.map(Self::LIVE).iter().for_each(|(key, known)| visit(key, Home::Live, known));
    }

    pub fn each_deletion(&mut self, mut visit: impl FnMut(Known)) {
        self.cx.map(Self::FORMER_DELETED).iter().for_each(|(_, it)| visit(it.known(None)));
        self.cx.map(Self::GONE).iter().for_each(|(_, known)| visit(known));
    }

    /// The last of each table, with the newest first.
    pub fn truncations(&mut self) -> Vec<Truncation> {
        let former = |it: Position| {
            let Position { time_us, partition, .. } = it;
            Truncation { table: None, place: it.place(Some(Rank::Removal)), time_us, partition, written_us: time_us }
        };
        let all = self.cx.value(TRUNCATIONS).get().unwrap_or_default();
        all.into_iter().rev().chain(self.shard.truncation.map(former)).collect()
    }

    pub fn note_truncation(&mut self, truncation: Truncation) {
        let mut all = self.cx.value(TRUNCATIONS).get().unwrap_or_default();
        all.retain(|it| it.table != truncation.table);
        all.push(truncation);
        self.cx.value(TRUNCATIONS).set(&all);
    }

    pub fn note_obstacle(&mut self, obstacle: Obstacle) {
        self.cx.value(ValueState::<bool>::new(OBSTACLES[obstacle as usize].0));
    }
}

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_debezium_rows: Shard, Kept);
#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_debezium_keys: Origin, Rank, Known, Truncation);

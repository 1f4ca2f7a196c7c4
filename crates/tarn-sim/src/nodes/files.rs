//! A state as a real worker stores it: a list of immutable files, whose names are never used again.

use crate::job::{Row, Rows};
use std::collections::BTreeSet;
use std::sync::Arc;
use tarn_protocol::{Role, Tick, Time};

/// In a list that is this long, all files but the oldest are merged.
const FILES_MAX: usize = 4;
/// The oldest is merged too, once in so many snapshots.
const SNAPSHOTS_PER_FOLD: usize = 32;
/// How long after a fold a worker that has the former oldest file can still be sent the changes alone.
const TRAIL_TIME: Time = Time::from_secs(90);

/// The primary that wrote a file, and the cut at which it did.
pub(crate) type Name = (Role, Tick);

/// The files, oldest first. Each has the rows that differ from those of the files before it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Files {
    list: Vec<Arc<File>>,
    snapshots: usize,
    /// The files that its last writer has folded away lately, each with when that was.
    trail: Vec<(Time, Name)>,
}

#[derive(Debug)]
struct File {
    name: Name,
    changes: Vec<(u32, Option<Row>)>,
}

impl Files {
    pub fn rows(&self) -> Rows {
        let mut rows = Rows::new();
        for (key, row) in self.list.iter().flat_map(|file| &file.changes) {
            match row {
                Some(row) => rows.insert(*key, row.clone()),
                None => rows.remove(key),
            };
        }
        rows
    }

    /// Adds a file, so that they hold `rows`.
    pub fn write(&mut self, now: Time, name: Name, rows: &Rows) {
        let is_same_writer = self.list.last().is_some_and(|file| file.name.0 == name.0);
        self.trail.retain(|(at, _)| is_same_writer && now < *at + TRAIL_TIME);
        self.snapshots += 1;
        if self.snapshots.is_multiple_of(SNAPSHOTS_PER_FOLD) {
            self.trail.extend(self.list.first().map(|file| (now, file.name)));
            self.list.clear();
        } else if self.list.len() >= FILES_MAX {
            self.list.truncate(1);
        }
        let stored = self.rows();
        let keys = BTreeSet::from_iter(stored.keys().chain(rows.keys()));
        let changed = keys.into_iter().filter(|key| stored.get(key) != rows.get(key));
        self.list.push(Arc::new(File { name, changes: changed.map(|key| (*key, rows.get(key).cloned())).collect() }));
    }

    /// A worker that has any of these files need not be sent every row.
    pub fn bases(&self) -> impl Iterator<Item = Name> {
        self.names().chain(self.trail.iter().map(|(_, name)| *name))
    }

    pub fn names(&self) -> impl Iterator<Item = Name> {
        self.list.iter().map(|file| file.name)
    }
}

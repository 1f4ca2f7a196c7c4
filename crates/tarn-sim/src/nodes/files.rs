//! A state as a real worker stores it: a list of immutable files, whose names are never used again.

use crate::job::{Row, Rows};
use std::collections::BTreeSet;
use std::sync::Arc;
use tarn_protocol::{Role, Tick};

/// In a list that is this long, all files but the oldest are merged.
const FILES_MAX: usize = 4;
/// The oldest is merged too, once in so many snapshots.
const SNAPSHOTS_PER_FOLD: usize = 128;

/// The primary that wrote a file, and the cut at which it did.
pub(crate) type Name = (Role, Tick);

/// The files, oldest first. Each has the rows that differ from those of the files before it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Files {
    list: Vec<Arc<File>>,
    snapshots: usize,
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
    pub fn write(&mut self, name: Name, rows: &Rows) {
        self.snapshots += 1;
        if self.snapshots.is_multiple_of(SNAPSHOTS_PER_FOLD) {
            self.list.clear();
        } else if self.list.len() >= FILES_MAX {
            self.list.truncate(1);
        }
        let stored = self.rows();
        let keys = BTreeSet::from_iter(stored.keys().chain(rows.keys()));
        let changed = keys.into_iter().filter(|key| stored.get(key) != rows.get(key));
        self.list.push(Arc::new(File { name, changes: changed.map(|key| (*key, rows.get(key).cloned())).collect() }));
    }

    pub fn names(&self) -> impl Iterator<Item = Name> {
        self.list.iter().map(|file| file.name)
    }
}

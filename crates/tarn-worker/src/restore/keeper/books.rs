//! Which files a replica lacks, and which checkpoints have them.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Weak};
use tarn_protocol::{Role, Tick};
use tarn_state::{Mark, Name, Segment, StoredFiles, StoredPart};

/// A part, and files that are to come from it.
pub(super) type Batch = (Arc<StoredPart>, Vec<Arc<Segment>>);

pub(super) struct Books {
    pub role: Role,
    /// Until a restored primary changes its role. It is the description of the job that an heir goes on from, or else empty.
    pub restored_from: Option<String>,
    pub is_thin: bool,
    /// See [`Copying`](super::Copying).
    pub is_copying: bool,
    /// The last complete checkpoint, as far as it has been told.
    pub complete: Tick,
    /// Where the cuts of that checkpoint and later ones lie among a thin standby's changes.
    pub marks: BTreeMap<Tick, Mark>,
    /// Those whose objects stand in for files, by their checkpoints.
    parts: BTreeMap<Tick, Arc<StoredPart>>,
    /// Each is in one of those parts. A file is no longer wanted once no view or local copy holds it.
    files: HashMap<Name, Weak<Segment>>,
}

impl Books {
    pub fn new(role: Role, complete: Tick) -> Books {
        let (marks, parts, files) = Default::default();
        Books { role, restored_from: None, is_thin: false, is_copying: false, complete, marks, parts, files }
    }

    pub fn note_complete(&mut self, checkpoint: Tick) {
        self.complete = self.complete.max(checkpoint);
        self.marks = self.marks.split_off(&self.complete);
    }

    /// It never falls, since the leader may have acted on it.
    pub fn counts_on(&self) -> Option<Tick> {
        self.oldest_held().or((self.is_thin || self.is_copying).then_some(self.complete))
    }

    pub fn oldest_held(&self) -> Option<Tick> {
        self.parts.keys().next().copied()
    }

    pub fn is_filling(&self) -> bool {
        !self.is_thin && !self.parts.is_empty()
    }

    /// Takes on those of the `missing` files that `part` stores, and has it take over any that earlier parts have too. False if
    /// the leader may have pruned it, or if it has replaced another worker's part of that checkpoint, from which files are to come.
    pub fn hold(&mut self, reads: &StoredFiles, part: &Arc<StoredPart>, missing: &[Arc<Segment>]) -> bool {
        let checkpoint = part.origin().1;
        let is_rival = |(held, files): &Batch| held.origin().1 == checkpoint && !files.iter().all(|it| part.stores(it));
        if checkpoint < self.counts_on().unwrap_or(self.complete) || self.lacking().iter().any(is_rival) {
            return false;
        }
        self.note_complete(checkpoint);
        reads.add(part);
        self.parts.insert(checkpoint, part.clone());
        let stored = missing.iter().filter(|file| part.stores(file));
        self.files.extend(stored.map(|file| (file.info().name, Arc::downgrade(file))));
        true
    }

    pub fn has(&self, file: &Segment) -> bool {
        self.files.get(&file.info().name).is_some_and(|held| held.strong_count() > 0)
    }

    /// The latest that stores a file.
    pub fn part_of(&self, file: &Segment) -> Option<&Arc<StoredPart>> {
        self.parts.values().rfind(|part| part.stores(file))
    }

    /// The files that it lacks and has a use for, oldest part first.
    pub fn lacking(&self) -> Vec<Batch> {
        let mut batches = BTreeMap::new();
        for file in self.files.values().filter_map(Weak::upgrade).filter(|file| !file.is_here()) {
            let part = self.part_of(&file).expect("a file's part is held for as long as it is");
            batches.entry(part.origin().1).or_insert_with(|| (part.clone(), Vec::new())).1.push(file);
        }
        batches.into_values().collect()
    }

    /// Those of them to download now. While a primary is sending them, those are only the ones that hold pruning back.
    pub fn due(&self) -> Vec<Batch> {
        let is_outdated = |part: &StoredPart| part.origin().1 < self.followed();
        self.lacking().into_iter().filter(|(part, _)| !self.is_copying || is_outdated(part)).collect()
    }

    fn followed(&self) -> Tick {
        self.parts.keys().next_back().copied().unwrap_or(self.complete)
    }

    /// Lets go of the files that have come or are no longer wanted, and of the parts that only those needed. Returns whether any
    /// part has gone.
    pub fn review(&mut self) -> bool {
        self.files.retain(|_, file| file.upgrade().is_some_and(|file| !file.is_here()));
        let (needed, count) =
            (Vec::from_iter(self.lacking().iter().map(|(part, _)| part.origin().1)), self.parts.len());
        // The latest tells which files hold pruning back, even if it has none of them.
        let latest = self.followed();
        self.parts.retain(|checkpoint, _| needed.contains(checkpoint) || !needed.is_empty() && *checkpoint == latest);
        self.parts.len() < count
    }
}

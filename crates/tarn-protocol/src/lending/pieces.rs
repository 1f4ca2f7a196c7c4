//! The pieces of the files that a borrower lacks: who has each, and which nobody has been asked for.

use super::stores::Store;
use crate::{Time, WorkerId};
use std::ops::Range;

/// Each piece of a file starts this far after the one before.
pub const PIECE_BYTES: u64 = 4 << 20;
/// A piece goes on for this far into the next, so that one lender has all of any block up to this size.
pub const OVERLAP_BYTES: u64 = 64 << 10;

/// A file that a borrower lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoredFile {
    /// Its length.
    pub size_bytes: u64,
    /// The number of the checkpoint store that has it.
    pub store: usize,
}

/// What a lender fetches in one request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Piece {
    /// Tells it from the borrower's other pieces.
    pub number: usize,
    /// The file's place in the borrower's list.
    pub file: usize,
    /// Its bytes in that file.
    pub range: Range<u64>,
}

/// The size of the files that a borrower still lacks, in two parts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Coverage {
    /// What other workers can serve.
    pub lent_bytes: u64,
    /// What only the checkpoint store can.
    pub unlent_bytes: u64,
}

pub(super) struct Pieces {
    files: Vec<File>,
    all: Vec<Whereabouts>,
    stores: Vec<Store>,
}

struct File {
    size_bytes: u64,
    store: usize,
    pieces: Range<usize>,
    is_here: bool,
    /// The workers that have all of it.
    peers: Vec<WorkerId>,
}

#[derive(Default)]
struct Whereabouts {
    file: usize,
    holders: Vec<WorkerId>,
    fetchers: usize,
    asked_at: Time,
    is_queued: bool,
    /// Whether a read has ever waited for it. It goes first only once, since it may be a piece that cannot be fetched.
    is_wanted: bool,
}

impl Pieces {
    pub fn new(stored: &[StoredFile]) -> Pieces {
        let (mut files, mut all, mut stores) = (Vec::new(), Vec::new(), Vec::new());
        stores.resize_with(stored.iter().map(|file| file.store + 1).max().unwrap_or(0), Store::default);
        for (file, &StoredFile { size_bytes, store }) in stored.iter().enumerate() {
            let pieces = all.len()..all.len() + size_bytes.div_ceil(PIECE_BYTES) as usize;
            all.extend(pieces.clone().map(|_| Whereabouts { file, is_queued: true, ..Whereabouts::default() }));
            stores[store].add(pieces.clone());
            files.push(File { size_bytes, store, pieces, is_here: false, peers: Vec::new() });
        }
        Pieces { files, all, stores }
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    fn range_of(&self, piece: usize) -> Range<u64> {
        let file = &self.files[self.all[piece].file];
        let start = (piece - file.pieces.start) as u64 * PIECE_BYTES;
        start..file.size_bytes.min(start + PIECE_BYTES + OVERLAP_BYTES)
    }

    fn store_of(&self, piece: usize) -> usize {
        self.files[self.all[piece].file].store
    }

    fn piece_with(&self, file: usize, range: &Range<u64>) -> Option<usize> {
        let piece = self.files[file].pieces.clone().nth((range.start / PIECE_BYTES) as usize);
        piece.filter(|piece| range.end <= self.range_of(*piece).end)
    }

    pub fn holders(&self, file: usize, range: &Range<u64>) -> impl Iterator<Item = WorkerId> {
        let of_piece = self.piece_with(file, range).into_iter().flat_map(|piece| &self.all[piece].holders);
        of_piece.chain(&self.files[file].peers).copied()
    }

    /// Has the piece with these bytes fetched before those that no read waits for.
    pub fn want(&mut self, file: usize, range: &Range<u64>) {
        if let Some(piece) = self.piece_with(file, range).filter(|piece| self.is_unasked(*piece))
            && !std::mem::replace(&mut self.all[piece].is_wanted, true)
        {
            self.stores[self.files[file].store].wanted.push_back(piece);
        }
    }

    fn is_unasked(&self, piece: usize) -> bool {
        !self.is_covered(piece) && self.all[piece].fetchers == 0
    }

    fn is_covered(&self, piece: usize) -> bool {
        let (Whereabouts { holders, .. }, file) = (&self.all[piece], &self.files[self.all[piece].file]);
        file.is_here || !file.peers.is_empty() || !holders.is_empty()
    }

    pub fn coverage(&self) -> Coverage {
        let mut coverage = Coverage::default();
        for piece in self.files.iter().filter(|file| !file.is_here).flat_map(|file| file.pieces.clone()) {
            let sum = if self.is_covered(piece) { &mut coverage.lent_bytes } else { &mut coverage.unlent_bytes };
            let range = self.range_of(piece);
            *sum += PIECE_BYTES.min(range.end - range.start);
        }
        coverage
    }

    /// Whether there is a piece that nobody has or is fetching.
    pub fn has_unasked(&mut self) -> bool {
        (0..self.stores.len()).any(|store| self.first_unasked(store).is_some())
    }

    /// One of those, unless their stores are busy enough. Lenders could have so many `fetches_max` under way in all.
    pub fn next_unasked(&mut self, fetches_max: usize, is_primary: bool) -> Option<usize> {
        let (total, stores) = (self.all.len(), 0..self.stores.len());
        let with_load = |store: usize| {
            let load = self.stores[store].load(fetches_max, total, is_primary)?;
            let piece = self.first_unasked(store)?;
            Some((self.stores[store].wanted.is_empty(), load, piece))
        };
        stores.filter_map(with_load).min().map(|(.., piece)| piece)
    }

    fn first_unasked(&mut self, store: usize) -> Option<usize> {
        while let Some(&piece) = self.stores[store].wanted.front() {
            if self.is_unasked(piece) {
                return Some(piece);
            }
            self.stores[store].wanted.pop_front();
        }
        while let Some(&piece) = self.stores[store].queue.front() {
            if self.is_unasked(piece) {
                return Some(piece);
            }
            self.stores[store].queue.pop_front();
            self.all[piece].is_queued = false;
        }
        None
    }

    fn push(&mut self, piece: usize) {
        if !std::mem::replace(&mut self.all[piece].is_queued, true) {
            let store = self.store_of(piece);
            self.stores[store].queue.push_back(piece);
        }
    }

    /// Whether nobody has it yet, though those who are fetching it should have by `now`.
    pub fn is_overdue(&self, piece: usize, now: Time) -> bool {
        let Whereabouts { asked_at, fetchers, .. } = self.all[piece];
        !self.is_covered(piece) && now >= asked_at + self.stores[self.store_of(piece)].patience() * fetchers as u32
    }

    pub fn begin_fetch(&mut self, number: usize, now: Time) -> Piece {
        let whereabouts = &mut self.all[number];
        (whereabouts.fetchers, whereabouts.asked_at) = (whereabouts.fetchers + 1, now);
        let (file, store) = (whereabouts.file, self.store_of(number));
        self.stores[store].under_way.push(number);
        // This takes it off the queues, so that it comes last if it cannot be fetched.
        self.first_unasked(store);
        Piece { number, file, range: self.range_of(number) }
    }

    /// However it has ended.
    pub fn end_fetch(&mut self, piece: usize) {
        self.all[piece].fetchers -= 1;
        let store = self.store_of(piece);
        self.stores[store].note_end(piece);
        self.push(piece);
    }

    /// A lender's fetch `took` so long.
    pub fn add_holder(&mut self, piece: usize, worker: WorkerId, took: Time) {
        let store = self.store_of(piece);
        if !self.is_covered(piece) {
            self.stores[store].note_fetched(piece, took);
        }
        self.all[piece].holders.push(worker);
    }

    /// A lender may name a file that there is not.
    pub fn add_peer(&mut self, file: usize, worker: WorkerId) {
        self.files.get_mut(file).into_iter().for_each(|file| file.peers.push(worker));
    }

    pub fn note_here(&mut self, file: usize) {
        self.files[file].is_here = true;
    }

    /// The worker has nothing of these files any more.
    pub fn forget(&mut self, worker: WorkerId, files: Range<usize>) {
        let remove = |workers: &mut Vec<WorkerId>| workers.extract_if(.., |it| *it == worker).count() > 0;
        for file in files.start..files.end.min(self.files.len()) {
            let was_peer = remove(&mut self.files[file].peers);
            for piece in self.files[file].pieces.clone() {
                if remove(&mut self.all[piece].holders) || was_peer {
                    self.push(piece);
                }
            }
        }
    }
}

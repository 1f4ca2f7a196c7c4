//! The pieces of the files that a borrower lacks: who has each, and which nobody has been asked for.

use crate::{Time, WorkerId};
use std::collections::VecDeque;
use std::ops::Range;

/// Each piece of a file starts this far after the one before.
pub const PIECE_BYTES: u64 = 4 << 20;
/// A piece goes on for this far into the next, so that one lender has all of any block up to this size.
pub const OVERLAP_BYTES: u64 = 64 << 10;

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
    /// Every piece that nobody has or is fetching, and some that have since ceased to be so. One that could not be fetched
    /// goes to the back, so that it holds up no other.
    queue: VecDeque<usize>,
}

struct File {
    size_bytes: u64,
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
}

impl Pieces {
    pub fn new(sizes_bytes: &[u64]) -> Pieces {
        let (mut files, mut all) = (Vec::new(), Vec::new());
        for (file, &size_bytes) in sizes_bytes.iter().enumerate() {
            let pieces = all.len()..all.len() + size_bytes.div_ceil(PIECE_BYTES) as usize;
            all.extend(pieces.clone().map(|_| Whereabouts { file, is_queued: true, ..Whereabouts::default() }));
            files.push(File { size_bytes, pieces, is_here: false, peers: Vec::new() });
        }
        // The borrower's own download starts at the other end.
        Pieces { files, queue: (0..all.len()).rev().collect(), all }
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    fn range_of(&self, piece: usize) -> Range<u64> {
        let file = &self.files[self.all[piece].file];
        let start = (piece - file.pieces.start) as u64 * PIECE_BYTES;
        start..file.size_bytes.min(start + PIECE_BYTES + OVERLAP_BYTES)
    }

    pub fn holders(&self, file: usize, range: &Range<u64>) -> impl Iterator<Item = WorkerId> {
        let File { pieces, peers, .. } = &self.files[file];
        let piece = pieces.clone().nth((range.start / PIECE_BYTES) as usize);
        let piece = piece.filter(|piece| range.end <= self.range_of(*piece).end);
        piece.into_iter().flat_map(|piece| &self.all[piece].holders).chain(peers).copied()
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

    /// Whether [`next_unasked`](Pieces::next_unasked) would give one.
    pub fn has_unasked(&mut self) -> bool {
        while self.queue.front().is_some_and(|piece| self.is_covered(*piece) || self.all[*piece].fetchers > 0) {
            self.pop();
        }
        !self.queue.is_empty()
    }

    /// Takes a piece that nobody has or is fetching.
    pub fn next_unasked(&mut self) -> Option<usize> {
        self.has_unasked().then(|| self.pop())?
    }

    fn pop(&mut self) -> Option<usize> {
        self.queue.pop_front().inspect(|piece| self.all[*piece].is_queued = false)
    }

    fn push(&mut self, piece: usize) {
        if !std::mem::replace(&mut self.all[piece].is_queued, true) {
            self.queue.push_back(piece);
        }
    }

    /// When a piece was last asked for, if nobody has it yet.
    pub fn awaited_since(&self, piece: usize) -> Option<Time> {
        (!self.is_covered(piece)).then_some(self.all[piece].asked_at)
    }

    pub fn begin_fetch(&mut self, number: usize, now: Time) -> Piece {
        let whereabouts = &mut self.all[number];
        (whereabouts.fetchers, whereabouts.asked_at) = (whereabouts.fetchers + 1, now);
        Piece { number, file: whereabouts.file, range: self.range_of(number) }
    }

    /// However it has ended.
    pub fn end_fetch(&mut self, piece: usize) {
        self.all[piece].fetchers -= 1;
        self.push(piece);
    }

    pub fn add_holder(&mut self, piece: usize, worker: WorkerId) {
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

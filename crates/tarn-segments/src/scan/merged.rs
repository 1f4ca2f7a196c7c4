//! Several runs as one: each key once, in order of hash and then of key.

use super::cursor::Cursor;
use crate::disk::PIECE_BYTES;
use crate::error::{Error, Result};
use crate::hashes::Hashes;
use crate::record::Record;
use crate::versions::Versions;
use crate::view::{Run, sizes_in};
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::sync::Arc;

/// The runs share this much memory for reading, in proportion to their sizes.
const BUFFERS_BYTES: f64 = (4 << 20) as f64;
const PIECE_BYTES_MIN: usize = 128 << 10;

pub(crate) struct Merged {
    cursors: Vec<Cursor>,
    /// The runs that are markers, with their ages.
    markers: Vec<(usize, Arc<Run>)>,
    /// The hash and the place of each cursor that has a record waiting.
    heap: BinaryHeap<Reverse<(u64, usize)>>,
    /// Cursors that are out of the heap, since their records are of the present key.
    taken: Vec<usize>,
    present: Present,
    hash: u64,
    versions: Versions,
    joined: Vec<u8>,
    /// After a failure some cursors have moved and others have not, so going on would skip rows.
    failure: Option<Error>,
}

/// Where the present record is.
#[derive(Clone, Copy)]
enum Present {
    /// With the cursor at the top of the heap, and no other run has its key.
    Top(usize),
    Taken(usize),
    Joined,
}

impl Merged {
    /// Reads nothing until it is advanced.
    pub fn new(runs: &[Arc<Run>], range: Hashes) -> Merged {
        let (all_bytes, mut cursors) = (sizes_in(runs, range).row_bytes, Vec::new());
        for (age, run) in runs.iter().enumerate() {
            let share = sizes_in(&runs[age..=age], range).row_bytes as f64 / all_bytes as f64;
            let piece_bytes = ((share * BUFFERS_BYTES) as usize).clamp(PIECE_BYTES_MIN, PIECE_BYTES);
            for has_patches in [false, true] {
                let slices = run.slices_in(range).filter_map(|(hashes, slice)| {
                    let file = slice.segment.info();
                    let size_bytes = if has_patches { file.patch_bytes } else { file.row_bytes };
                    (size_bytes > 0).then(|| slice.narrowed(hashes))
                });
                cursors.push(Cursor::new(age, has_patches, slices.collect(), piece_bytes));
            }
        }
        Merged {
            markers: runs.iter().cloned().enumerate().filter(|(_, run)| run.marker.is_some()).collect(),
            heap: BinaryHeap::new(),
            taken: (0..cursors.len()).collect(),
            cursors,
            present: Present::Joined,
            hash: 0,
            versions: Versions::default(),
            joined: Vec::new(),
            failure: None,
        }
    }

    #[inline]
    pub fn hash(&self) -> u64 {
        self.hash
    }

    /// The present record, encoded.
    #[inline]
    pub fn bytes(&self) -> &[u8] {
        match self.present {
            Present::Top(place) | Present::Taken(place) => self.cursors[place].bytes(),
            Present::Joined => &self.joined,
        }
    }

    #[inline]
    pub fn record(&self) -> Record<'_> {
        Record::take(&mut self.bytes()).expect("it has been advanced")
    }

    #[inline]
    pub fn is_patch(&self) -> bool {
        match self.present {
            Present::Top(place) | Present::Taken(place) => self.cursors[place].has_patches,
            Present::Joined => self.record().is_patch,
        }
    }

    #[inline]
    pub fn is_deletion(&self) -> bool {
        match self.present {
            Present::Top(place) | Present::Taken(place) => self.cursors[place].is_deletion,
            Present::Joined => self.record().is_deletion(),
        }
    }

    /// Goes to the next key. False after the last.
    #[inline]
    pub fn advance(&mut self) -> Result<bool> {
        if let Some(failure) = &self.failure {
            return Err(failure.clone());
        }
        self.find_next().inspect_err(|failure| self.failure = Some(failure.clone()))
    }

    #[inline]
    fn find_next(&mut self) -> Result<bool> {
        if let Present::Top(place) = std::mem::replace(&mut self.present, Present::Joined) {
            let (cursor, mut top) = (&mut self.cursors[place], self.heap.peek_mut().expect("it is at the top"));
            if cursor.advance()? {
                top.0.0 = cursor.hash;
            } else {
                PeekMut::pop(top);
            }
        }
        while let Some(place) = self.taken.pop() {
            if self.cursors[place].advance()? {
                self.heap.push(Reverse((self.cursors[place].hash, place)));
            }
        }
        let [Reverse((hash, place)), others @ ..] = self.heap.as_slice() else { return Ok(false) };
        self.hash = *hash;
        // The second least of a heap is one of the top's two children.
        let is_alone = others.iter().take(2).all(|Reverse((other, _))| other != hash);
        self.present = if is_alone && self.markers.is_empty() { Present::Top(*place) } else { self.join()? };
        Ok(true)
    }

    /// Takes the cursors that have the next key, and reduces their records to one.
    fn join(&mut self) -> Result<Present> {
        let Merged { cursors, markers, heap, taken, hash, versions, joined, .. } = self;
        // They come oldest first, as the cursors are.
        while let Some(top) = heap.peek_mut().filter(|top| top.0.0 == *hash) {
            taken.push(PeekMut::pop(top).0.1);
        }
        let key_of = |place: &usize| cursors[*place].record().key;
        let mut key = key_of(&taken[0]);
        if taken[1..].iter().any(|place| key_of(place) != key) {
            key = taken.iter().map(key_of).min().expect("one is taken");
            heap.extend(taken.extract_if(.., |place| key_of(place) != key).map(|place| Reverse((*hash, place))));
        }
        // Nothing that is older than the newest whole row matters.
        let needed = &taken[taken.iter().rposition(|place| !cursors[*place].has_patches).unwrap_or(0)..];
        let mut sieves = markers.iter().filter_map(|(age, run)| Some((*age, run.sieve_of(*hash)?))).peekable();
        if let ([only], None) = (needed, sieves.peek()) {
            return Ok(Present::Taken(*only));
        }
        for cursor in needed.iter().map(|place| &cursors[*place]) {
            while let Some((_, sieve)) = sieves.next_if(|(age, _)| *age < cursor.age) {
                versions.sift(key, sieve);
            }
            versions.add(&cursor.record())?;
        }
        sieves.for_each(|(_, sieve)| versions.sift(key, sieve));
        versions.finish(key, joined);
        Ok(Present::Joined)
    }
}

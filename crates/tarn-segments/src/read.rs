//! Reading the rows of many keys at once.
//!
//! Each key goes down the runs from the newest, and gathers its patches from memory, until a filter says that a run may
//! have its whole row. Those blocks are then read together. The few keys that a filter misled go on in another round.
//!
//! A key whose block is in a file that is not here is set aside. It starts again from the top once that block has been fetched.

use crate::disk::{self, Buffer, Wanted};
use crate::error::{Error, Result};
use crate::folder::Sieve;
use crate::hashes::{family_of, hash_of};
use crate::record::Record;
use crate::remote::{Contents, Fetched, RemoteRange};
use crate::segment::{self, ROW_BLOCK_BYTES, Records, Segment};
use crate::view::View;
use std::cell::Cell;
use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;

/// Keys are looked up in groups of this many, which bounds the memory for their blocks.
const GROUP_KEYS: usize = 512;
/// A thread keeps its buffer for the next read, unless very large rows have made it larger than this.
const KEPT_BUFFER_BYTES_MAX: usize = 4 << 20;

thread_local! {
    static BUFFER: Cell<Buffer> = Cell::default();
}

/// What [`View::read`] found.
#[derive(Clone, Debug, Default)]
pub struct Bodies {
    bytes: Vec<u8>,
    places: Vec<Range<usize>>,
    blocks_read: usize,
}

impl Bodies {
    /// The body for the key at `place`, if that key has a row.
    #[inline]
    pub fn get(&self, place: usize) -> Option<&[u8]> {
        Some(&self.bytes[self.places[place].clone()]).filter(|body| !body.is_empty())
    }

    /// The length of all the bodies.
    pub fn size_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// How many reads of files it took.
    pub fn blocks_read(&self) -> usize {
        self.blocks_read
    }
}

/// A key that [`View::read_at_hand`] could not read.
pub struct Lacking {
    /// Its place among the keys.
    pub place: usize,
    /// The block that it needs next.
    pub block: RemoteRange,
}

impl Lacking {
    /// The blocks that some keys need, once each.
    pub fn blocks(lacking: &[Lacking]) -> Vec<RemoteRange> {
        let mut seen = HashSet::new();
        let blocks = lacking.iter().map(|it| &it.block);
        blocks.filter(|block| seen.insert((block.segment.info().name, block.range.start))).cloned().collect()
    }
}

/// One key on its way down the runs.
#[derive(Clone, Copy)]
struct Lookup {
    place: usize,
    hash: u64,
    /// It has yet to look in the runs before this one.
    run: usize,
    /// The oldest of the changes that it has gathered.
    change: Option<usize>,
}

enum Change<'a> {
    Patch(Record<'a>),
    Sift(&'a Sieve),
}

/// A block that may have a lookup's row.
struct Candidate<'a> {
    lookup: Lookup,
    segment: &'a Arc<Segment>,
    block: Range<u64>,
}

struct Reading<'a> {
    view: &'a View,
    keys: &'a [&'a [u8]],
    /// Each with the next newer change to the same row.
    changes: Vec<(Change<'a>, Option<usize>)>,
    bodies: Bodies,
    fetched: &'a Fetched,
    lacking: Vec<Lacking>,
}

impl View {
    /// The bodies of these keys. It costs about one read of the disk for each key that has a row. Blocks.
    pub fn read(&self, keys: &[impl AsRef<[u8]>]) -> Result<Bodies> {
        self.read_as(keys, true)
    }

    /// See [`Remote::fetch`](crate::Remote::fetch) for `is_awaited`.
    pub(crate) fn read_as(&self, keys: &[impl AsRef<[u8]>], is_awaited: bool) -> Result<Bodies> {
        let (keys, mut fetched) = (Vec::from_iter(keys.iter().map(AsRef::as_ref)), Fetched::default());
        loop {
            let (bodies, lacking) = self.read_at_hand(&keys, &fetched)?;
            if lacking.is_empty() {
                return Ok(bodies);
            }
            let blocks = Lacking::blocks(&lacking);
            fetched.add(&blocks, self.folder.read_remote(blocks.clone(), is_awaited)?);
        }
    }

    /// Reads what the local disk and `fetched` have, and names the other keys in order. It never waits for a remote, if the
    /// view has been [loaded](View::load).
    pub fn read_at_hand(&self, keys: &[&[u8]], fetched: &Fetched) -> Result<(Bodies, Vec<Lacking>)> {
        let (bodies, mut buffer) = (Bodies { places: vec![0..0; keys.len()], ..Bodies::default() }, BUFFER.take());
        let mut reading = Reading { view: self, keys, changes: Vec::new(), bodies, fetched, lacking: Vec::new() };
        for first in (0..keys.len()).step_by(GROUP_KEYS) {
            let start = |place: usize| Lookup { place, hash: hash_of(keys[place]), run: self.runs.len(), change: None };
            let mut lookups = Vec::from_iter((first..keys.len().min(first + GROUP_KEYS)).map(start));
            while !lookups.is_empty() {
                let candidates = reading.descend(lookups)?;
                lookups = reading.fetch(candidates, &mut buffer)?;
            }
            reading.changes.clear();
        }
        if buffer.bytes().len() <= KEPT_BUFFER_BYTES_MAX {
            BUFFER.set(buffer);
        }
        reading.lacking.sort_unstable_by_key(|lacking| lacking.place);
        Ok((reading.bodies, reading.lacking))
    }
}

impl<'a> Reading<'a> {
    /// Takes each lookup as far as memory can. All keys try one run before the next, so their cache misses overlap.
    fn descend(&mut self, mut lookups: Vec<Lookup>) -> Result<Vec<Candidate<'a>>> {
        let mut candidates = Vec::with_capacity(lookups.len());
        for (age, run) in self.view.runs.iter().enumerate().rev() {
            let mut next = 0;
            while let Some(lookup) = lookups.get_mut(next) {
                let hash = lookup.hash;
                next += 1;
                if lookup.run <= age {
                    continue;
                }
                if let Some(sieve) = run.sieve_of(hash) {
                    self.gather(lookup, Change::Sift(sieve));
                }
                let Some(slice) = run.slice_of(hash) else { continue };
                let (segment, tail) = (&slice.segment, slice.load(usize::MAX)?);
                if let Some(patches) = tail.patches_of(hash)
                    && let Some(patch) = self.find(lookup, segment, patches)?
                {
                    self.gather(lookup, Change::Patch(patch));
                } else if tail.row_index.may_have(hash)
                    && let Some(block) = tail.row_index.block_of(hash)
                {
                    next -= 1;
                    let lookup = Lookup { run: age, ..lookups.swap_remove(next) };
                    candidates.push(Candidate { lookup, segment, block: block.start as u64..block.end as u64 });
                }
            }
        }
        lookups.iter().try_for_each(|lookup| self.finish(lookup, &Record::default()))?;
        Ok(candidates)
    }

    fn gather(&mut self, lookup: &mut Lookup, change: Change<'a>) {
        let newer = lookup.change.replace(self.changes.len());
        self.changes.push((change, newer));
    }

    fn find<'b>(&self, lookup: &Lookup, segment: &Segment, records: &'b [u8]) -> Result<Option<Record<'b>>> {
        segment::find(records, self.keys[lookup.place]).ok_or_else(|| segment.malformed())
    }

    /// Reads the blocks, and returns the lookups whose rows were not in them.
    fn fetch(&mut self, candidates: Vec<Candidate<'a>>, buffer: &mut Buffer) -> Result<Vec<Lookup>> {
        let (mut here, mut local_ranges, mut away, mut fetched) = (vec![], vec![], vec![], vec![]);
        for candidate @ Candidate { lookup, segment, block } in &candidates {
            if let Some(file) = segment.open_for_rows()? {
                here.push(candidate);
                // The rest of a family is likely to be read next, and lies in the same pages.
                let wants_page_cache = self.view.fits_page_cache || family_of(self.keys[lookup.place]).is_some();
                local_ranges.push(Wanted { file, range: block.clone(), wants_page_cache });
            } else if let Some(bytes) = self.fetched.get(segment, block.start) {
                away.push(candidate);
                fetched.push(bytes);
            } else {
                let contents = Contents::Blocks(vec![(block.end - block.start) as usize]);
                let block = RemoteRange { segment: Arc::clone(segment), range: block.clone(), contents };
                self.lacking.push(Lacking { place: lookup.place, block });
            }
        }
        let folder = &self.view.folder;
        let places = disk::read_batch(&local_ranges, buffer, folder.may_use_ring())
            .map_err(|(place, error)| here[place].segment.blame(error))?;
        let blocks = places.into_iter().map(|place| &buffer.bytes()[place]).chain(fetched);

        self.bodies.blocks_read += here.len() + away.len();
        let sizes = here.iter().chain(&away).map(|candidate| (candidate.block.end - candidate.block.start) as usize);
        self.bodies.bytes.reserve(sizes.filter(|size_bytes| *size_bytes > ROW_BLOCK_BYTES).sum());
        let (mut expanded, mut misled) = (Vec::new(), Vec::new());
        for (Candidate { lookup, segment, block }, bytes) in here.into_iter().chain(away).zip(blocks) {
            let records = match segment.decode(block.start, bytes, &mut expanded)? {
                Records::InPlace(size_bytes) => &bytes[..size_bytes],
                Records::Expanded => &expanded,
            };
            match self.find(lookup, segment, records)? {
                Some(row) => self.finish(lookup, &row)?,
                None => misled.push(*lookup),
            }
        }
        Ok(misled)
    }

    /// Applies a lookup's changes to the row that it has come to, which is a deletion if there is none.
    fn finish(&mut self, lookup: &Lookup, row: &Record<'_>) -> Result<()> {
        let (key, bytes) = (self.keys[lookup.place], &mut self.bodies.bytes);
        let (start, mut next) = (bytes.len(), lookup.change);
        let mut fits = row.apply_from(start, bytes);
        while let Some((change, newer)) = next.map(|place| &self.changes[place]) {
            match change {
                Change::Patch(patch) => fits &= patch.apply_from(start, bytes),
                Change::Sift(_) if bytes.len() == start => {}
                Change::Sift(sieve) => {
                    let mut body = bytes.split_off(start);
                    sieve(key, &mut body);
                    bytes.extend(body);
                }
            }
            next = *newer;
        }
        self.bodies.places[lookup.place] = start..bytes.len();
        if fits { Ok(()) } else { Err(Error::misfit(key)) }
    }
}

//! A store beside a map that says what it should hold.

use bytes::Bytes;
use fastrand::Rng;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use tarn_segments::{Budget, FileInfo, Folder, Remote, RemoteRange, Reply, Result, Share, Sieve, Store, View, record};
use tempfile::TempDir;

pub type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

/// Files so small that a few thousand rows make many, and no direct I/O, which is slow on a busy disk.
pub const SMALL: Budget =
    Budget { memory_bytes: 1 << 30, page_cache_bytes: u64::MAX, file_bytes_min: 4 << 10, is_bulk_load: false };

pub struct Subject {
    pub store: Store,
    pub folder: Folder,
    pub rows: Rows,
    pub rng: Rng,
    pub dir: TempDir,
}

/// Keys of several lengths, the empty one among them. Some are in small families, and many in one large family.
pub fn key(number: u32) -> Vec<u8> {
    match number % 5 {
        _ if number == 0 => Vec::new(),
        1 => member(number / 50, &number.to_le_bytes()),
        2 | 3 => member(u32::MAX, &number.to_be_bytes()),
        _ => format!("{number}.").repeat(1 + number as usize % 3).into_bytes(),
    }
}

pub fn member(family: u32, id: &[u8]) -> Vec<u8> {
    [&[tarn_segments::FAMILY_MARKER, 0, 4][..], &family.to_le_bytes(), &[0], id].concat()
}

/// The description `[n]` drops one key in `n`, and halves the body of another.
pub fn sieve(description: &[u8]) -> Option<Sieve> {
    let &[modulus @ (2..)] = description else { return None };
    Some(Arc::new(move |key, body| match key.iter().fold(0u8, |sum, byte| sum.wrapping_add(*byte)) % modulus {
        0 => body.clear(),
        2 => body.truncate(body.len() / 2),
        _ => {}
    }))
}

pub fn folder_in(dir: &TempDir) -> Folder {
    let folder = Folder::new(dir.path().join("segments"));
    folder.set_sieves(sieve);
    folder
}

impl Subject {
    pub fn new(seed: u64, budget: Budget) -> Subject {
        let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let folder = folder_in(&dir);
        let store = Store::new(&folder);
        store.set_budget(budget);
        store.load().unwrap();
        Subject { store, folder, rows: Rows::new(), rng: Rng::with_seed(seed), dir }
    }

    /// A store with images, and runs of every kind of record over them.
    pub fn mixed(budget: Budget) -> Subject {
        let mut subject = Subject::new(1, budget);
        subject.change(300, 200, 600);
        subject.store.fold_all().unwrap();
        (0..3).for_each(|_| subject.change(40, 200, 600));
        subject
    }

    pub fn bytes(&mut self, size_bytes: usize) -> Vec<u8> {
        let mut bytes = vec![0; size_bytes];
        self.rng.fill(&mut bytes);
        bytes
    }

    /// Appends whole rows of one size, or deletions if that is 0.
    pub fn put(&mut self, numbers: impl IntoIterator<Item = u32>, size_bytes: usize) {
        let mut batch = Vec::new();
        for key in numbers.into_iter().map(key) {
            let body = self.bytes(size_bytes);
            record::write_whole(&mut batch, &key, &body);
            self.set(key, body);
        }
        self.store.append(&batch).unwrap();
    }

    fn set(&mut self, key: Vec<u8>, body: Vec<u8>) {
        _ = if body.is_empty() { self.rows.remove(&key) } else { self.rows.insert(key, body) };
    }

    /// Appends `count` random changes to the first `keys` keys.
    pub fn change(&mut self, count: usize, keys: u32, body_bytes_max: usize) {
        let keys = Vec::from_iter((0..count).map(|_| key(self.rng.u32(..keys))));
        self.change_keys(&keys, body_bytes_max);
    }

    pub fn change_keys(&mut self, keys: &[Vec<u8>], body_bytes_max: usize) {
        let mut batch = Vec::new();
        for key in keys {
            let mut body = self.rows.get(key).cloned().unwrap_or_default();
            if body.is_empty() || self.rng.u8(..3) == 0 {
                let size_bytes = if self.rng.u8(..4) == 0 { 0 } else { self.rng.usize(..=body_bytes_max) };
                let size_bytes = size_bytes >> self.rng.u8(..4);
                body = self.bytes(size_bytes);
                record::write_whole(&mut batch, key, &body);
            } else {
                let changed = self.alter(&mut body);
                record::write_patch(&mut batch, key, &body, changed);
            }
            self.set(key.clone(), body);
        }
        self.store.append(&batch).unwrap();
    }

    /// Changes some stretches of a body, and sometimes its length.
    fn alter(&mut self, body: &mut Vec<u8>) -> Vec<Range<usize>> {
        let size_bytes = if self.rng.bool() { body.len() } else { self.rng.usize(1..body.len() + 40) };
        let (kept_bytes, mut changed, mut end) = (size_bytes.min(body.len()), Vec::new(), 0);
        body.resize(size_bytes, 0);
        for _ in 0..self.rng.u8(..4) {
            let start = self.rng.usize(end..=kept_bytes);
            end = start + (self.rng.usize(..=kept_bytes - start) >> self.rng.u8(..5));
            changed.push(start..end);
        }
        changed.extend((size_bytes > kept_bytes).then_some(kept_bytes..size_bytes));
        changed.iter().for_each(|stretch| self.rng.fill(&mut body[stretch.clone()]));
        changed
    }

    pub fn keep(&mut self, modulus: u8) {
        let share = Share { description: vec![modulus], kept_percent: 100 - 100 / modulus };
        self.store.switch(self.store.view().keeping(share).unwrap()).unwrap();
        let sieve = sieve(&[modulus]).unwrap();
        self.rows.iter_mut().for_each(|(key, body)| sieve(key, body));
        self.rows.retain(|_, body| !body.is_empty());
    }

    /// Does all the merges that are due, and returns how much they wrote.
    pub fn settle(&self) -> u64 {
        let mut written_bytes = 0;
        while let Some(mut merge) = self.store.next_merge() {
            while merge.step(1 << 16).unwrap() {}
            written_bytes += merge.outputs().iter().map(|segment| segment.info().size_bytes).sum::<u64>();
            merge.commit().unwrap();
        }
        assert!(!self.store.is_behind());
        written_bytes
    }

    pub fn check(&self, keys: u32) {
        check(&self.store.view(), &self.rows, keys);
    }

    pub fn files_on_disk(&self) -> usize {
        std::fs::read_dir(self.folder.path()).map_or(0, Iterator::count)
    }
}

pub fn scanned(view: &View) -> Result<Rows> {
    let (mut scan, mut rows) = (view.scan(), Rows::new());
    while let Some((key, body)) = scan.next_row()? {
        assert!(rows.insert(key.to_vec(), body.to_vec()).is_none(), "a scan gave a key twice");
    }
    Ok(rows)
}

/// The rows of the first `keys` keys.
pub fn read(view: &View, keys: u32) -> Result<Rows> {
    read_keys(view, &Vec::from_iter((0..keys).map(key)))
}

pub fn read_keys(view: &View, keys: &[Vec<u8>]) -> Result<Rows> {
    let bodies = view.read(keys)?;
    Ok(keys.iter().enumerate().filter_map(|(place, key)| Some((key.clone(), bodies.get(place)?.to_vec()))).collect())
}

pub fn check(view: &View, rows: &Rows, keys: u32) {
    assert!(scanned(view).unwrap() == *rows, "a scan gave the wrong rows");
    assert!(read(view, keys).unwrap() == *rows, "reads gave the wrong rows");
}

/// Serves a view's files, as an object store would.
pub struct Source(pub View);

impl Remote for Source {
    fn fetch(&self, ranges: Vec<RemoteRange>, _: bool, reply: Reply) {
        reply(ranges.iter().map(|it| self.read(it.segment.info(), it.range.clone())).collect());
    }
}

impl Source {
    fn read(&self, info: &FileInfo, range: Range<u64>) -> Result<Bytes> {
        self.0.segments().iter().find(|segment| segment.info() == info).unwrap().read(range)
    }

    pub fn whole(&self, info: &FileInfo) -> Bytes {
        self.read(info, 0..info.size_bytes).unwrap()
    }

    /// Copies what `view` lacks.
    pub fn fill(&self, view: &View) {
        for segment in view.missing() {
            let mut incoming = segment.receive().unwrap();
            self.whole(segment.info()).chunks(1000).for_each(|piece| incoming.write(piece).unwrap());
            incoming.finish().unwrap();
        }
    }
}

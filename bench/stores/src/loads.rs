//! What jobs ask of a store, once their cache has taken its part. Every row that is read is checked.

use crate::engines::Engine;
use fastrand::Rng;
use tarn_segments::record;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Kind {
    /// Rows of 2 KB. An operation changes a count and one other word, as a payment does.
    Patches,
    /// The same rows, written whole.
    Rewrites,
    /// Rows of 24 bytes.
    Small,
    /// Rows of 200 bytes that expire. An operation adds a new key, and reads and deletes the oldest.
    Deletions,
    /// Lists of 20 entries. An operation pushes one and pops one, and every tenth walks the list.
    Collections,
    /// Runs of timers, of 32 KB each. An operation gives the row of the oldest to a new one.
    Timers,
}

const LIST_ENTRIES: u64 = 20;
/// The busiest keys are in the cache. With Zipf 0.7 that leaves 53% of operations to read, as at the target.
const CACHED_PERCENT: u64 = 8;

pub struct Load {
    kind: Kind,
    pub keys: u64,
    body_bytes: usize,
    has_patches: bool,
    /// For each key, how often it has changed, and how many of those changes the store has.
    counts: Vec<(u32, u32)>,
    dirty: Vec<u64>,
    /// How far a queue has moved.
    oldest: u64,
    batch: Vec<u8>,
    body: Vec<u8>,
    rng: Rng,
}

fn mix(word: u64) -> u64 {
    let word = (word ^ word >> 31).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    word ^ word >> 29
}

impl Load {
    pub fn new(kind: Kind, scale: f64, takes_patches: bool) -> Load {
        let (keys, body_bytes) = match kind {
            Kind::Patches | Kind::Rewrites => (640e3, 2080),
            Kind::Small => (10e6, 24),
            Kind::Deletions => (3e6, 200),
            Kind::Collections => (250e3, 64),
            Kind::Timers => (20e3, 32 << 10),
        };
        let (keys, has_patches) = ((keys * scale) as u64, takes_patches && kind == Kind::Patches);
        let (counts, rng, (dirty, batch, body)) = (vec![(0, 0); keys as usize], Rng::with_seed(1), Default::default());
        Load { kind, keys, body_bytes, has_patches, counts, dirty, oldest: 0, batch, body, rng }
    }

    pub fn rows(&self) -> u64 {
        self.keys * if self.kind == Kind::Collections { LIST_ENTRIES + 1 } else { 1 }
    }

    pub fn state_bytes(&self) -> u64 {
        self.rows() * (self.key(0, Some(0)).len() + self.body_bytes + 2) as u64
    }

    fn key(&self, number: u64, entry: Option<u64>) -> Vec<u8> {
        match (self.kind, entry) {
            (Kind::Collections, None) => [&[0xfe, 0, 8][..], &mix(number).to_le_bytes(), b"\x09list seen"].concat(),
            (Kind::Collections, Some(entry)) => [&self.key(number, None)[..], b".", &entry.to_be_bytes()].concat(),
            (Kind::Timers, _) => [&b"\xfftimers\0\0\0"[..], &(number as u32).to_be_bytes()].concat(),
            _ => mix(number).to_le_bytes().into(),
        }
    }

    /// The first word says whose row it is and how often it has changed. So does the word that it changed last.
    fn make_body(&mut self, number: u64, count: u32) {
        self.body.resize(self.body_bytes, 7);
        for start in [0, self.word_of(count)] {
            self.body[start..start + 8].copy_from_slice(&(number << 32 | u64::from(count)).to_le_bytes());
        }
    }

    fn word_of(&self, count: u32) -> usize {
        8 + count as usize * 8 % (self.body_bytes - 8)
    }

    fn put(&mut self, number: u64, entry: Option<u64>, count: Option<u32>) {
        self.make_body(number, count.unwrap_or(0));
        let key = self.key(number, entry);
        record::write_whole(&mut self.batch, &key, if count.is_some() { &self.body } else { &[] });
    }

    pub fn fill(&mut self, mut append: impl FnMut(&[u8]), batch_bytes: usize) {
        for number in 0..self.keys {
            self.put(number, None, Some(0));
            if self.kind == Kind::Collections {
                (0..LIST_ENTRIES).for_each(|entry| self.put(number, Some(entry), Some(entry as u32)));
            }
            if self.batch.len() >= batch_bytes || number + 1 == self.keys {
                append(&self.batch);
                self.batch.clear();
            }
        }
    }

    fn read(&self, engine: &dyn Engine, wanted: &[(u64, Option<u64>, Option<u32>)]) {
        let keys = Vec::from_iter(wanted.iter().map(|(number, entry, _)| self.key(*number, *entry)));
        engine.read(&keys, &mut |place, body| match wanted[place] {
            (_, _, None) => assert!(body.is_empty()),
            (number, _, Some(count)) => {
                let word = (number << 32 | u64::from(count)).to_le_bytes();
                assert!(body.len() == self.body_bytes && body[..8] == word && body[self.word_of(count)..][..8] == word);
            }
        });
    }

    /// Takes one step of `count` operations. Without an engine it reads nothing, which ages a store quickly.
    pub fn step(&mut self, count: u64, engine: Option<&dyn Engine>) {
        let (mut wanted, mut lists) = (Vec::new(), Vec::new());
        for _ in 0..count {
            if self.kind == Kind::Timers {
                let (number, count) = (self.oldest % self.keys, (self.oldest / self.keys) as u32);
                wanted.push((number, None, Some(count)));
                self.put(number, None, Some(count + 1));
                self.oldest += 1;
                continue;
            }
            if self.kind == Kind::Deletions {
                wanted.extend([(self.oldest, None, Some(0)), (self.oldest + self.keys, None, None)]);
                self.put(self.oldest, None, None);
                self.put(self.oldest + self.keys, None, Some(0));
                self.oldest += 1;
                continue;
            }
            let number = (self.rng.f64().powf(1.0 / 0.3) * self.keys as f64) as u64;
            let (now, stored) = &mut self.counts[number as usize];
            if now == stored {
                self.dirty.push(number);
                if number >= self.keys * CACHED_PERCENT / 100 {
                    wanted.push((number, None, Some(*stored)));
                    lists.extend((self.kind == Kind::Collections).then_some((number, u64::from(*stored))));
                }
            }
            *now += 1;
        }
        let Some(engine) = engine else { return };
        self.read(engine, &wanted);
        // An entry's key is known only from the head or from the entry before, so these reads come one at a time.
        for (number, first) in lists {
            let stride = if self.rng.u8(..10) == 0 { 1 } else { LIST_ENTRIES as usize - 1 };
            for entry in (first..first + LIST_ENTRIES).step_by(stride) {
                self.read(engine, &[(number, Some(entry), Some(entry as u32))]);
            }
            self.read(engine, &[(number, Some(first + LIST_ENTRIES), None)]);
        }
    }

    /// Writes what has changed.
    pub fn sweep(&mut self, engine: &dyn Engine) {
        for number in std::mem::take(&mut self.dirty) {
            let (now, stored) = self.counts[number as usize];
            self.counts[number as usize].1 = now;
            let (first, last) = (self.word_of(stored + 1), self.word_of(now));
            if self.has_patches && now - stored < 64 && first <= last {
                self.make_body(number, now);
                let key = self.key(number, None);
                record::write_patch(&mut self.batch, &key, &self.body, [0..8, first..last + 8]);
                continue;
            }
            self.put(number, None, Some(now));
            if self.kind == Kind::Collections {
                let (now, stored) = (u64::from(now), u64::from(stored));
                (stored..now.min(stored + LIST_ENTRIES)).for_each(|entry| self.put(number, Some(entry), None));
                // The entry that was last is written again, with its link to the next.
                for entry in now.max(stored + LIST_ENTRIES - 1)..now + LIST_ENTRIES {
                    self.put(number, Some(entry), Some(entry as u32));
                }
            }
        }
        engine.append(&self.batch);
        self.batch.clear();
    }
}

//! Reading rows before they are needed, so that the loop seldom waits for the disk.
//!
//! Input that is queued already names its keys. Those that the cache lacks are read in the background, and wait beside
//! the cache until a step resolves them.
//!
//! A row changes only in the cache. So what was read stays true for as long as its key has not been in the cache since,
//! and **every way into the cache must [`claim`](Ahead::claim) the key**. All else here is only a matter of speed.

use super::State;
use crate::cache::Flag;
use crate::store::Reading;
use foldhash::HashMap;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tarn_segments::Backlogged;

/// Enough to keep the disk busy between two rounds.
const ROWS_MAX: usize = 1024;
/// And they may take this fraction of the pool's memory.
const BUDGET_DIVISOR: usize = 64;
/// The same while files are missing. A store takes 20 ms over a read and now and then 150, and input is taken in order.
const DEEP_ROWS_MAX: usize = 8192;
const DEEP_BUDGET_DIVISOR: usize = 16;
/// So many reads may overlap, however large the rows.
const ROWS_MIN: usize = 16;
/// Rows are taken to be this large until some have been loaded.
const FIRST_ROW_BYTES: usize = 256 << 10;
/// Input that has waited this long for the local disk is no longer held back. The loop then waits in its place, which is how a
/// disk that has all but stopped comes to be noticed.
const PATIENCE: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Ahead {
    /// Oldest first.
    inputs: VecDeque<Input>,
    /// How many rows they have asked for.
    rows: usize,
    /// The size of the largest row that was loaded lately.
    row_bytes: Option<usize>,
    /// Each key's reading, and its place there.
    unclaimed: HashMap<Box<[u8]>, (Arc<Reading>, usize)>,
    /// It holds the download of missing files back.
    backlog: Option<Backlogged>,
}

struct Input {
    size_bytes: usize,
    reading: Arc<Reading>,
    since: Instant,
}

impl Ahead {
    #[inline]
    pub fn claim(&mut self, key: &[u8]) -> Option<(Arc<Reading>, usize)> {
        if self.unclaimed.is_empty() { None } else { self.unclaimed.remove(key) }
    }

    pub fn note_loaded(&mut self, size_bytes: usize) {
        self.row_bytes = Some(size_bytes.max(self.row_bytes.unwrap_or(FIRST_ROW_BYTES) / 8 * 7));
    }

    /// While the cache holds all rows, a step adds a key without claiming it.
    pub fn forget_rows(&mut self) {
        self.unclaimed.clear();
    }
}

impl State {
    /// Whether it has rows on disk, and room to [`read_ahead`](State::read_ahead) some more.
    pub fn can_read_ahead(&self) -> bool {
        let rows_max = || if self.has_all_files() { ROWS_MAX } else { DEEP_ROWS_MAX };
        !self.holds_all() && self.ahead.rows <= self.affordable_rows().min(rows_max())
    }

    fn affordable_rows(&self) -> usize {
        let row_bytes = self.cache.usual_row_bytes().max(self.ahead.row_bytes.unwrap_or(FIRST_ROW_BYTES));
        let divisor = if self.has_all_files() { BUDGET_DIVISOR } else { DEEP_BUDGET_DIVISOR };
        self.account.pool.budget_bytes() / divisor / row_bytes.max(1)
    }

    /// Starts reading the rows that the next `size_bytes` of input will probably resolve. A wrong guess costs only time.
    ///
    /// The pool's [waker](crate::Pool::wake_with) is called once they have come.
    pub fn read_ahead(&mut self, keys: &[&[u8]], size_bytes: usize) {
        if self.holds_all() {
            return;
        }
        let hashes: Vec<_> = keys.iter().map(|key| self.cache.prepare(key)).collect();
        let mut missing = Vec::new();
        for (&key, hash) in keys.iter().zip(hashes) {
            match self.cache.find(hash, key) {
                // So that it is still there when its step comes.
                Some(address) => self.cache.arena.row_mut(address).header.set(Flag::Reused, true),
                None if self.ahead.unclaimed.contains_key(key) => {}
                None => missing.push(key),
            }
        }
        // One frame of small records may name more than memory holds. The steps read the rest, a few at a time.
        missing.truncate(self.affordable_rows().max(ROWS_MIN));
        missing.sort_unstable();
        missing.dedup();
        let reading = self.reading(&missing);
        self.store.read_ahead(&reading);
        self.count_reads(missing.len());
        let places = reading.keys().iter().enumerate();
        self.ahead.unclaimed.extend(places.map(|(place, key)| (key.clone(), (reading.clone(), place))));
        self.ahead.rows += missing.len();
        self.ahead.inputs.push_back(Input { size_bytes, reading, since: Instant::now() });
        self.review_backlog();
    }

    /// A task is behind if it has more input at hand than a disk would read ahead, or some has waited longer than for a disk.
    fn review_backlog(&mut self) {
        let has_waited = || self.ahead.inputs.front().is_some_and(|input| input.since.elapsed() >= PATIENCE);
        if self.has_all_files() || self.ahead.rows <= self.affordable_rows().min(ROWS_MAX) && !has_waited() {
            self.ahead.backlog = None;
        } else if self.ahead.backlog.is_none() {
            self.ahead.backlog = self.store.view().0.folder().note_backlog();
        }
    }

    /// How much of the input that it was told of could be taken without waiting for the disk, up to `most_bytes`.
    pub fn ready_bytes(&self, most_bytes: usize) -> usize {
        let mut ready_bytes = 0;
        for input in &self.ahead.inputs {
            if ready_bytes >= most_bytes || !self.is_ready(input) {
                break;
            }
            ready_bytes += input.size_bytes;
        }
        if self.ahead.inputs.is_empty() { most_bytes } else { ready_bytes.min(most_bytes) }
    }

    /// Whether a step that must take the next `count` inputs would wait for none of the rows that are being read for those.
    pub fn are_inputs_ready(&self, count: usize) -> bool {
        self.ahead.inputs.iter().take(count).all(|input| self.is_ready(input))
    }

    fn is_ready(&self, input: &Input) -> bool {
        input.reading.is_done() || input.since.elapsed() >= PATIENCE && self.has_all_files()
    }

    /// The oldest `size_bytes` of that input have been taken, so what they did not use is dropped.
    pub fn pass(&mut self, mut size_bytes: usize) {
        let Ahead { inputs, rows, unclaimed, .. } = &mut self.ahead;
        while size_bytes > 0
            && let Some(input) = inputs.pop_front()
        {
            size_bytes = size_bytes.saturating_sub(input.size_bytes);
            *rows -= input.reading.keys().len();
            for key in input.reading.keys() {
                if unclaimed.get(key).is_some_and(|(reading, _)| Arc::ptr_eq(reading, &input.reading)) {
                    unclaimed.remove(key);
                }
            }
        }
        self.review_backlog();
    }
}

//! Telling a state which cuts it is at, so that it can [log](crate::key_log) what changes from one to the next.
//!
//! A key is logged as its row becomes dirty, which costs next to nothing and lists most keys once. So each segment of the
//! log starts with a sweep, which takes the rows that are dirty already.

use super::State;
use crate::Chore;
use crate::key_log::{KeyLog, LoggedKeys};
use crate::snapshot::{Past, PendingSnapshot};
use crate::sweep::Kind;
use bytes::Bytes;
use std::ops::RangeInclusive;
use tarn_protocol::{TaskId, Tick};

/// The log gets this fraction of the worker's memory, or of the state's size: with more keys a chain would save little.
const BUDGET_DIVISOR: usize = 16;
const SIZE_DIVISOR: usize = 8;
/// It goes to a new standby in one piece.
const LOG_BYTES: RangeInclusive<usize> = 4 << 10..=48 << 20;

impl State {
    /// A [snapshot](State::snapshot), made as part of `chore`, of a state that is exactly at one of its task's cuts. Such a snapshot
    /// can be uploaded as the difference from an earlier checkpoint, and so can those of a state that is copied from it.
    pub fn snapshot_of_cut(&mut self, task: TaskId, cut: Tick, chore: Chore) -> PendingSnapshot {
        let pending = self.snapshot_for(chore);
        let keys = self.key_log.note_cut(task, cut, self.cache.usual_row_bytes());
        pending.with_past(Past(keys, self.account.pool.clone()))
    }

    /// Says that a state which has just been opened has exactly the rows of this task's part of `checkpoint`.
    pub fn begin_at(&mut self, task: TaskId, checkpoint: Tick) {
        self.continue_log(KeyLog::default().note_cut(task, checkpoint, 0));
    }

    /// Every key that has changed since a complete checkpoint of this task, and perhaps more, as a list for a
    /// [`Resend`](crate::Resend). `None` if they are not known, or take more than `limit_bytes`.
    pub fn keys_since(&self, task: TaskId, checkpoint: Tick, limit_bytes: usize) -> Option<Bytes> {
        self.key_log.list_since(task, checkpoint, limit_bytes)
    }

    /// Frees what it has kept in order to tell how it differs from checkpoints before this complete one.
    pub fn forget_before(&mut self, checkpoint: Tick) {
        self.key_log.trim_before(checkpoint);
    }

    /// For a state that has just been made from the snapshot that `keys` came with.
    pub(crate) fn continue_log(&mut self, keys: LoggedKeys) {
        self.key_log = KeyLog::continuing(keys);
        if self.key_log.is_open() {
            self.start_sweep(Kind::Changed, None, Chore::Checkpoint);
        }
    }

    pub(super) fn bound_key_log(&mut self) {
        if self.key_log.size_bytes() > *LOG_BYTES.start() {
            let size_bytes = self.cache.arena.live_bytes().max(self.store.written().stored_bytes as usize);
            let share_bytes = (self.account.pool.budget_bytes() / BUDGET_DIVISOR).min(size_bytes / SIZE_DIVISOR);
            self.key_log.keep_within(share_bytes.clamp(*LOG_BYTES.start(), *LOG_BYTES.end()));
        }
    }
}

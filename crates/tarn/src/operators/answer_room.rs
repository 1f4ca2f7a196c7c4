//! The memory of one lookup's answers. An answer has no size until it comes, so a call takes room for a typical one before
//! it starts, and waits if there is none. Only the start of calls depends on this, so a replay need not repeat it.

use futures::task::AtomicWaker;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Context;

/// The typical size follows about this many of the latest answers.
const ANSWERS_AVERAGED: usize = 8;

#[derive(Default)]
pub(super) struct AnswerRoom {
    most_bytes: usize,
    typical_bytes: AtomicUsize,
    /// The answers that no step has taken.
    untaken_bytes: AtomicUsize,
    /// Those that wait in their lanes, behind an earlier record.
    waiting_bytes: AtomicUsize,
    caller: AtomicWaker,
}

impl AnswerRoom {
    pub fn new(most_bytes: usize) -> Self {
        AnswerRoom { most_bytes, ..AnswerRoom::default() }
    }

    pub fn note_answer(&self, size_bytes: usize) {
        self.untaken_bytes.fetch_add(size_bytes, Relaxed);
        let earlier_bytes = self.typical_bytes.load(Relaxed) * (ANSWERS_AVERAGED - 1);
        self.typical_bytes.store((earlier_bytes + size_bytes) / ANSWERS_AVERAGED, Relaxed);
    }

    pub fn note_taken(&self, size_bytes: usize) {
        // A job's own `Serialize` may give another size this time.
        let _ = self.untaken_bytes.fetch_update(Relaxed, Relaxed, |bytes| Some(bytes.saturating_sub(size_bytes)));
    }

    /// Ends a step.
    pub fn note_waiting(&self, size_bytes: usize) {
        self.waiting_bytes.store(size_bytes, Relaxed);
        self.caller.wake();
    }

    /// Whether a call can start beside those `under_way`. If not, the task will be woken after the next step.
    pub fn admits(&self, under_way: usize, context: &Context<'_>) -> bool {
        let has_room = || {
            let held_bytes = self.untaken_bytes.load(Relaxed) + self.waiting_bytes.load(Relaxed);
            held_bytes + under_way * self.typical_bytes.load(Relaxed) < self.most_bytes
        };
        has_room() || {
            self.caller.register(context.waker());
            has_room()
        }
    }
}

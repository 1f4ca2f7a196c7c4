//! Knowing when every file that a store had at some moment has been replaced, so that no file has a row that was deleted then.
//!
//! A rewrite from memory does that at once. Otherwise folds must go once round the hashes. But a merge of runs meanwhile copies
//! stale rows into a new file, which may also cover hashes that the folds have passed. The folds must then go round from there.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

const ALL_HASHES: u128 = 1 << u64::BITS;

/// See [`State::purge`](crate::State::purge).
#[derive(Clone, Default)]
pub struct Purge(Arc<AtomicBool>);

impl Purge {
    pub(crate) fn is_done(&self) -> bool {
        self.0.load(SeqCst)
    }
}

/// A store's purges that are under way.
#[derive(Default)]
pub(super) struct Purges(Vec<Pending>);

struct Pending {
    purge: Purge,
    /// How many hashes must still be folded until no merge can read a stale row, and until no file has one.
    readable: u128,
    stored: u128,
    /// Whether the merge that is under way was planned after the purge began.
    has_seen_plan: bool,
}

impl Purges {
    pub fn add(&mut self, purge: Purge) {
        self.0.push(Pending { purge, readable: ALL_HASHES, stored: ALL_HASHES, has_seen_plan: false });
    }

    pub fn need_folds(&self) -> bool {
        !self.0.is_empty()
    }

    /// The store has switched views, so the merge that is under way will change nothing.
    pub fn restart(&mut self) {
        std::mem::take(&mut self.0).into_iter().for_each(|pending| self.add(pending.purge));
    }

    pub fn note_plan(&mut self) {
        self.0.iter_mut().for_each(|pending| pending.has_seen_plan = true);
    }

    /// See [`tarn_segments::Merge::folded_hashes`].
    pub fn note_commit(&mut self, folded_hashes: Option<u128>) {
        for Pending { readable, stored, has_seen_plan, .. } in &mut self.0 {
            match folded_hashes.filter(|_| *has_seen_plan) {
                Some(count) => (*readable, *stored) = (readable.saturating_sub(count), stored.saturating_sub(count)),
                None if *readable > 0 => *stored = ALL_HASHES,
                None => {}
            }
        }
        self.end(|pending| pending.stored == 0);
    }

    pub fn note_clear(&mut self) {
        self.end(|_| true);
    }

    fn end(&mut self, is_done: impl FnMut(&mut Pending) -> bool) {
        self.0.extract_if(.., is_done).for_each(|pending| pending.purge.0.store(true, SeqCst));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HALF: Option<u128> = Some(ALL_HASHES / 2);

    /// Whether a purge is done after these commits, the first of which was planned before it.
    fn is_done_after(commits: &[Option<u128>]) -> bool {
        let (mut purges, purge) = (Purges::default(), Purge::default());
        purges.add(purge.clone());
        for folded_hashes in commits {
            purges.note_commit(*folded_hashes);
            purges.note_plan();
        }
        purge.is_done()
    }

    #[test]
    fn folds_go_round_once_after_the_last_merge_that_could_copy_a_stale_row() {
        assert!(!is_done_after(&[HALF, HALF]));
        assert!(is_done_after(&[HALF, HALF, HALF]));
        assert!(!is_done_after(&[None, HALF, None, HALF]));
        assert!(is_done_after(&[None, HALF, None, HALF, None, HALF]));
    }
}

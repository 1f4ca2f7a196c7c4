//! Rule 11: a copy that loses its role returns by what has changed.
//!
//! Only one primary ever records a task's cut of a given tick, so any two copies were the same at a cut that both have
//! been at, whether or not it completed. They can now differ only in the keys that either has changed since. So a
//! primary remembers which keys changed between its last few cuts, and a worker that loses a role keeps the state. If
//! it is seated again, the primary sends it those rows whole, among its other changes.
//!
//! A worker that has restarted has only its local copy of a checkpoint, which precedes the takeover. So a new primary
//! begins its list with the keys that have changed since then, which its state has kept for its uploads.

use crate::Tick;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// Over a minute and a half of cuts, at the default interval.
const CUTS_MAX: usize = 512;

/// What is known of a state that has no role: at each of `cuts` the task had the same rows, but for those of `keys`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StaleCopy {
    /// In order.
    pub cuts: Vec<Tick>,
    /// In lists of the driver's own format.
    pub keys: Vec<Bytes>,
}

/// A primary's latest cuts, with none left out, and the keys that it changed between them.
pub(crate) struct ChangedKeys {
    /// Each cut, with the keys that changed from there to the next. The last has none yet.
    cuts: VecDeque<(Tick, Bytes)>,
    size_bytes: usize,
    /// The last cut that is known to be complete. No successor starts from an earlier one.
    pub complete: Tick,
}

impl ChangedKeys {
    /// For a primary that starts from `cut`. A state that was made afresh is at no cut.
    pub fn starting_at(cut: Tick) -> ChangedKeys {
        let cuts = (cut != Tick::ZERO).then_some((cut, Bytes::new())).into_iter().collect();
        ChangedKeys { cuts, size_bytes: 0, complete: cut }
    }

    /// The cut that it counts from, if it has not been given a later one yet.
    pub fn only_cut(&self) -> Option<Tick> {
        self.cuts.front().filter(|_| self.cuts.len() == 1).map(|(cut, _)| *cut)
    }

    /// Reaches back to `earlier` cuts, which are in order. `keys` are all that have changed since the first of them.
    pub fn reach_back(&mut self, earlier: &[Tick], mut keys: Bytes) {
        self.size_bytes += keys.len();
        earlier.iter().rev().for_each(|cut| self.cuts.push_front((*cut, std::mem::take(&mut keys))));
    }

    /// Notes the next cut, and the keys that have changed since the last, if they are known.
    pub fn add(&mut self, cut: Tick, keys: Option<Bytes>, limit_bytes: usize) {
        match self.cuts.back_mut().zip(keys) {
            Some(((_, since_last), keys)) => (self.size_bytes, *since_last) = (self.size_bytes + keys.len(), keys),
            None => (self.cuts, self.size_bytes) = Default::default(),
        }
        self.cuts.push_back((cut, Bytes::new()));
        while (self.size_bytes > limit_bytes || self.cuts.len() > CUTS_MAX)
            && let Some((_, keys)) = self.cuts.pop_front()
        {
            self.size_bytes -= keys.len();
        }
    }

    /// Describes its state to a successor, given the keys that have changed since its last cut.
    pub fn into_stale_copy(mut self, uncut: Bytes) -> StaleCopy {
        let first = self.cuts.iter().rposition(|(cut, _)| *cut <= self.complete).unwrap_or(0);
        let (cuts, mut keys): (_, Vec<_>) = self.cuts.drain(first..).unzip();
        keys.push(uncut);
        StaleCopy { cuts, keys }
    }

    /// The keys that it has changed, up to its last cut, since the latest of `cuts` that it has been at too.
    pub fn since_any(&self, cuts: &[Tick]) -> Option<Vec<Bytes>> {
        let shared = self.cuts.iter().rposition(|(cut, _)| cuts.binary_search(cut).is_ok())?;
        Some(self.cuts.range(shared..).map(|(_, keys)| keys.clone()).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Epoch;

    fn cut(span: u32) -> Tick {
        Tick { epoch: Epoch(1), span, beat: 0 }
    }

    /// From cut 1 to cut 4.
    fn changed(keys: [Option<&'static str>; 3], limit_bytes: usize) -> ChangedKeys {
        let mut changed = ChangedKeys::starting_at(cut(1));
        (2..).zip(keys).for_each(|(span, keys)| changed.add(cut(span), keys.map(Bytes::from), limit_bytes));
        changed
    }

    fn since(changed: &ChangedKeys, spans: &[u32]) -> Option<String> {
        let keys = changed.since_any(&Vec::from_iter(spans.iter().copied().map(cut)))?;
        String::from_utf8(keys.concat()).ok()
    }

    #[test]
    fn keys_count_from_the_latest_cut_that_both_copies_have_been_at() {
        let changed = changed(["a", "b", "c"].map(Some), 100);
        assert_eq!(since(&changed, &[1]).as_deref(), Some("abc"));
        assert_eq!(since(&changed, &[1, 3, 9]).as_deref(), Some("c"));
        assert_eq!(since(&changed, &[9]), None);
    }

    #[test]
    fn nothing_counts_from_before_a_gap_or_beyond_the_limit() {
        assert_eq!(since(&changed([Some("a"), None, Some("c")], 100), &[1, 2]), None);
        assert_eq!(since(&changed(["a", "b", "c"].map(Some), 2), &[1]), None);
    }

    #[test]
    fn keys_from_before_its_first_cut_count_for_every_earlier_one_and_are_the_first_to_go() {
        for (limit_bytes, expected) in [(3, Some("abc")), (2, None)] {
            let mut changed = ChangedKeys::starting_at(cut(5));
            changed.reach_back(&[cut(1), cut(3)], "ab".into());
            changed.add(cut(6), Some("c".into()), limit_bytes);
            let found = [1, 2, 3, 5].map(|span| since(&changed, &[span]));
            assert_eq!(found.each_ref().map(Option::as_deref), [expected, None, expected, Some("c")]);
        }
    }

    #[test]
    fn a_deposed_primary_names_all_that_it_has_changed_since_the_last_complete_cut() {
        let stale = ChangedKeys { complete: cut(2), ..changed(["a", "b", "c"].map(Some), 100) };
        let StaleCopy { cuts, keys } = stale.into_stale_copy("d".into());
        assert_eq!((cuts, keys.concat()), ([2, 3, 4].map(cut).to_vec(), b"bcd".to_vec()));
    }
}

//! Keeps a timer that always sets another in the past from starving the later timers, and the input that waits for those.

use crate::operators::timers::{Fired, Timers};
use crate::step::fault::Result;
use tarn_state::State;

/// What one step knows of its timers by the clock.
#[derive(Default)]
pub(super) struct Circling {
    /// The latest instant that it has come to, and how many timers had fired before it first came back from there.
    latest: Option<(u64, Option<usize>)>,
    is_found: bool,
    /// The timers that are left to the next step: when each is due, its date and its key.
    aside: Vec<(u64, u64, Vec<u8>)>,
}

impl Circling {
    /// Whether the timers of this instant must let later ones pass, once `count` of the step's `most` have fired.
    pub fn must_give_way(&mut self, due_us: u64, count: usize, most: usize) -> bool {
        match &mut self.latest {
            Some((latest_us, count_then)) if due_us <= *latest_us => {
                self.is_found |= count - *count_then.get_or_insert(count) >= most / 4;
                self.is_found
            }
            latest => {
                *latest = Some((due_us, None));
                false
            }
        }
    }

    pub fn put_aside(&mut self, timers: &mut Timers, state: &mut State, until_us: u64) -> Result<()> {
        let keep = |Fired { due_us, time_us, key }: Fired<'_>| self.aside.push((due_us, time_us, key.to_vec()));
        timers.fire_with_times(state, until_us, usize::MAX, keep)
    }

    pub fn put_back(self, timers: &mut Timers) {
        self.aside.iter().for_each(|(due_us, time_us, key)| timers.set_dated(*due_us, *time_us, key));
    }
}

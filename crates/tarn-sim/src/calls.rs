//! Calls that write. Some links make one, which shows the record's whole trail to the outside world.
//!
//! The audit takes that trail as it takes committed output. So a call that is made too early shows as history that was
//! rewritten, or as a link that the output lacks.

use crate::job::Trail;
use std::collections::VecDeque;
use tarn_protocol::Tick;

/// One in so many links makes a call.
const LINKS_PER_CALL: u32 = 3;

/// One task's calls that have not been made. A replay makes all of its own again, since no answer is logged.
#[derive(Default)]
pub(crate) struct Calls {
    new: Vec<Trail>,
    held: VecDeque<(Tick, Trail)>,
    /// Those that wait only for the lease, or for a slow service.
    released: VecDeque<Trail>,
}

impl Calls {
    pub fn note(&mut self, trail: &Trail) {
        self.new
            .extend(trail.last().is_some_and(|last| last.hash.is_multiple_of(LINKS_PER_CALL)).then(|| trail.clone()));
    }

    pub fn hold(&mut self, tick: Tick) -> bool {
        let has_new = !self.new.is_empty();
        self.held.extend(self.new.drain(..).map(|trail| (tick, trail)));
        has_new
    }

    pub fn release(&mut self, settled: Tick) {
        let count = self.held.partition_point(|(tick, _)| *tick <= settled);
        self.released.extend(self.held.drain(..count).map(|(_, trail)| trail));
    }

    pub fn take_released(&mut self, most: usize) -> impl Iterator<Item = Trail> {
        self.released.drain(..most.min(self.released.len()))
    }

    pub fn are_waiting(&self) -> bool {
        !self.held.is_empty() || !self.released.is_empty()
    }
}

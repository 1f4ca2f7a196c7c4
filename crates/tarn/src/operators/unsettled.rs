//! The calls that wait until no failure can change their ids.
//!
//! The frontier is not enough for that: a rollback keeps only the steps that a sink has committed past, or that a complete cut
//! has (rule 9). A cut has all the earlier steps of every task, and so all that chose a call's id.

use std::collections::VecDeque;
use tarn_protocol::Tick;

pub(super) struct Unsettled<C> {
    /// That of the step at hand. There is none in a test run or a backfill, where no step is ever taken afresh.
    tick: Option<Tick>,
    /// Each with the tick of its step, which never falls.
    calls: VecDeque<(Tick, C)>,
}

impl<C> Unsettled<C> {
    pub fn new() -> Self {
        Unsettled { tick: None, calls: VecDeque::new() }
    }

    /// Gives the call back if it need not wait.
    pub fn hold(&mut self, call: C) -> Option<C> {
        let Some(tick) = self.tick else { return Some(call) };
        self.calls.push_back((tick, call));
        None
    }

    /// Notes the tick of the next step, and gives the calls whose steps `cut` has.
    pub fn settle(&mut self, tick: Tick, cut: Tick) -> impl Iterator<Item = C> {
        self.tick = Some(tick);
        std::iter::from_fn(move || self.calls.pop_front_if(|(tick, _)| *tick < cut).map(|(_, call)| call))
    }

    pub fn count(&self) -> usize {
        self.calls.len()
    }
}

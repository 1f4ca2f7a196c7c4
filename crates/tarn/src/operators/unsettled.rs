//! The calls that may write, while they wait until no rollback can take their steps afresh (rule 14).

use std::collections::VecDeque;
use tarn_protocol::Tick;

pub(super) struct Unsettled<C> {
    /// Those of the step at hand, whose tick it has yet to be told.
    new: Vec<C>,
    /// Each with the tick of its step, which never falls.
    held: VecDeque<(Tick, C)>,
}

impl<C> Unsettled<C> {
    pub fn new() -> Self {
        Unsettled { new: Vec::new(), held: VecDeque::new() }
    }

    pub fn push(&mut self, call: C) {
        self.new.push(call);
    }

    /// Ends a step, and tells whether it has made any call.
    pub fn hold(&mut self, tick: Tick) -> bool {
        let has_new = !self.new.is_empty();
        self.held.extend(self.new.drain(..).map(|call| (tick, call)));
        has_new
    }

    pub fn release(&mut self, settled: Tick) -> impl Iterator<Item = C> {
        std::iter::from_fn(move || self.held.pop_front_if(|(tick, _)| *tick <= settled).map(|(_, call)| call))
    }

    pub fn count(&self) -> usize {
        self.new.len() + self.held.len()
    }
}

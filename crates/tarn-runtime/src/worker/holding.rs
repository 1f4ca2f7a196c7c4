//! All that a worker holds for one role. Dropping it frees the lot and ends its errands.

use super::Process;
use super::running::Running;
use super::sink::Sink;
use crate::threads::{Errand, die};
use bytes::Bytes;
use std::path::PathBuf;
use std::time::Instant;
use tarn_protocol::Role;
use tarn_state::{Spool, State};

/// Changes that wait to be applied go to disk beyond this, as they do while a large state is being copied.
const BACKLOG_MEMORY_BYTES: usize = 16 << 20;

pub(super) struct Holding {
    /// `None` while it is being restored or copied.
    pub state: Option<State>,
    /// A standby's complete cuts that are not yet in its state.
    backlog: Spool,
    /// Whether the protocol has yet to hear that this standby has caught up.
    pub is_joining: bool,
    pub running: Option<Running>,
    pub sink: Option<Sink>,
    /// Whether this primary has yet to clear what queued up while it recovered.
    pub is_catching_up: bool,
    /// A restore, a copy or an upload. There is never more than one.
    pub errand: Option<Errand>,
}

pub(super) fn state_dir(process: &Process, role: Role) -> PathBuf {
    process.dir.join(format!("task-{}-epoch-{}", role.task, role.since))
}

impl Holding {
    pub fn new(process: &Process, role: Role, errand: Errand, is_joining: bool) -> Holding {
        let backlog = Spool::new(state_dir(process, role).with_extension("backlog"), BACKLOG_MEMORY_BYTES);
        Holding {
            state: None,
            backlog,
            is_joining,
            running: None,
            sink: None,
            is_catching_up: false,
            errand: Some(errand),
        }
    }

    /// The code and the state of a primary that has started.
    pub fn at_work(&mut self) -> Option<(&mut Running, &mut State)> {
        self.running.as_mut().zip(self.state.as_mut())
    }

    pub fn enqueue(&mut self, changes: Bytes) {
        self.backlog.push(changes).unwrap_or_else(|error| die(error));
    }

    /// Whether there are changes that could be applied now.
    pub fn can_apply(&self) -> bool {
        !self.backlog.is_empty() && self.state.as_ref().is_some_and(|state| !state.is_congested())
    }

    pub fn is_up_to_date(&self) -> bool {
        self.state.is_some() && self.backlog.is_empty()
    }

    pub fn apply_until(&mut self, deadline: Instant) {
        while self.can_apply() && Instant::now() < deadline {
            self.apply_one();
        }
    }

    /// A promotion cannot wait for later rounds: nothing else of the task's can happen until this is done.
    pub fn apply_all(&mut self) {
        while !self.backlog.is_empty() {
            self.apply_one();
            while self.maintain() && self.state.as_ref().is_some_and(State::is_congested) {}
        }
    }

    /// A slice of the state's upkeep. Returns whether there is more to do at once.
    pub fn maintain(&mut self) -> bool {
        self.state.as_mut().is_some_and(|state| state.maintain().unwrap_or_else(|error| die(error)))
    }

    fn apply_one(&mut self) {
        let state = self.state.as_mut().expect("changes are applied only once the state is here");
        let applied = self.backlog.pop().and_then(|chunk| chunk.map_or(Ok(()), |chunk| state.apply(&chunk)));
        applied.unwrap_or_else(|error| die(error));
    }
}

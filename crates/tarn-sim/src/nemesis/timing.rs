//! When faults strike and when they end. Time passes only here, so no remedy is ever missed.

use super::Nemesis;
use super::faults::Remedy;
use crate::setup::{pick, up_to};
use crate::{FailureKind, Moment, Sim};
use std::time::Duration;
use tarn_protocol::TaskId;

/// In silences: how long anything that must happen is waited for.
pub(super) const PATIENCE: u32 = 400;

impl Nemesis<'_> {
    /// Some faults end before anyone notices, some just as they do, and some long after.
    pub(super) fn plan(&mut self, remedies: Vec<Remedy>) {
        let longest = self.silence * pick(&mut self.rng, &[1, 2, 2, 7]);
        let mut delays: Vec<Duration> = remedies.iter().map(|_| up_to(&mut self.rng, longest)).collect();
        delays.sort();
        self.remedies.extend(delays.into_iter().map(|delay| self.sim.world.now + delay).zip(remedies));
        self.remedies.sort_by_key(|(at, _)| std::cmp::Reverse(*at));
    }

    /// Waits a random time, or until just after one of `moments`. Gives the task that the moment concerned.
    pub(super) fn lie_in_wait(&mut self, moments: &[Moment]) -> Option<TaskId> {
        let wanted: Vec<Moment> = (0..self.rng.u8(..4)).map(|_| pick(&mut self.rng, moments)).collect();
        let longest = up_to(&mut self.rng, self.silence * if wanted.is_empty() { 2 } else { 5 });
        let task = self.wait_for_any(longest, &wanted);
        let reflex = self.silence * pick(&mut self.rng, &[0, 1, 4]) / 16;
        self.wait_up_to(reflex);
        task
    }

    pub(super) fn wait_for_any(&mut self, longest: Duration, wanted: &[Moment]) -> Option<TaskId> {
        let (mut seen, mut found) = (self.sim.world.moments.len(), None);
        self.wait_for(longest, |sim| {
            found = sim.world.moments[seen..].iter().find(|(moment, _)| wanted.contains(moment)).copied();
            seen = sim.world.moments.len();
            found.is_some()
        });
        found?.1
    }

    pub(super) fn wait_until_protected(&mut self) {
        if !self.wait_for(self.silence * PATIENCE, Sim::is_protected) {
            self.sim.world.fail(FailureKind::Stuck.because("the job does not become protected"));
        }
    }

    pub(super) fn wait_up_to(&mut self, longest: Duration) {
        let duration = up_to(&mut self.rng, longest);
        self.wait(duration);
    }

    pub(super) fn wait(&mut self, duration: Duration) {
        self.wait_for(duration, |_| false);
    }

    /// Runs, ending faults as they fall due, until `condition` holds or time is up. Returns whether it holds.
    pub(super) fn wait_for(&mut self, longest: Duration, mut condition: impl FnMut(&Sim) -> bool) -> bool {
        let deadline = self.sim.world.now + longest;
        while !condition(self.sim) {
            if self.sim.step(self.remedies.last().map_or(deadline, |(at, _)| deadline.min(*at))) {
                continue;
            }
            match self.remedies.pop_if(|(at, _)| *at <= deadline) {
                Some((_, remedy)) => self.sim.apply(remedy),
                None => return false,
            }
        }
        true
    }
}

//! The order in which a round applies standbys' changes, sweeps and evicts.

use super::{Scheduler, Work};
use crate::replica::Replica;
use std::time::Instant;
use tarn_state::Chore;

#[derive(Default)]
pub(crate) struct Maintenance {
    /// How many turns have been given out, so that each round goes on where the last one stopped.
    turns: usize,
}

impl Maintenance {
    /// Returns whether there is more to do.
    pub fn run(&mut self, mut replicas: Vec<&mut Replica>, scheduler: &Scheduler) -> bool {
        // A standby that is waited for must keep up whatever that costs. One that is joining has time.
        let deadline = scheduler.deadline(Work::Apply);
        replicas.iter_mut().filter(|replica| !replica.is_joining).for_each(|replica| replica.apply_until(deadline));

        let (deadline, count) = (scheduler.deadline(Work::Maintain), replicas.len());
        let mut idle_turns = 0;
        while idle_turns < count {
            self.turns += 1;
            let replica = &mut replicas[self.turns % count];
            let has_more = apply_some(replica, scheduler) | replica.maintain();
            if has_more && Instant::now() >= deadline {
                return true;
            }
            idle_turns = if has_more { 0 } else { idle_turns + 1 };
        }
        false
    }
}

/// Returns whether more changes could be applied at once.
fn apply_some(replica: &mut Replica, scheduler: &Scheduler) -> bool {
    let turn = (replica.is_joining && replica.can_apply()).then(|| scheduler.try_turn(Chore::Rebuild));
    if matches!(turn, Some(None)) {
        return false;
    }
    replica.apply_until(scheduler.deadline(Work::Turn));
    replica.can_apply()
}

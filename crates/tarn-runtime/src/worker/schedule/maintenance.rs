//! How much of a round goes to standbys' changes, sweeps and eviction, and in which order.

use crate::worker::replica::Replica;
use std::time::{Duration, Instant};

/// The least time that a round gives to standbys' changes, if there are any. It gives more if its steps took longer.
const APPLY_TIME: Duration = Duration::from_millis(1);
/// The rest gets between these fractions of the time that steps took: the smaller in a backlog.
const BUSY_DIVISOR: u32 = 8;
const SPARE_DIVISOR: u32 = 3;

#[derive(Default)]
pub(crate) struct Upkeep {
    /// How many turns have been given out, so that each round goes on where the last one stopped.
    turns: usize,
}

impl Upkeep {
    /// For a round that has `worked` so long, and has nothing else to do until `spare_until`. Returns whether there is more.
    pub fn run(&mut self, mut replicas: Vec<&mut Replica>, worked: Duration, spare_until: Instant) -> bool {
        // A standby that is waited for must keep up whatever that costs. One that is joining has time.
        let deadline = Instant::now() + worked.max(APPLY_TIME);
        replicas.iter_mut().filter(|replica| !replica.is_joining).for_each(|replica| replica.apply_until(deadline));

        let (now, count) = (Instant::now(), replicas.len());
        let deadline = spare_until.clamp(now + worked / BUSY_DIVISOR, now + worked / SPARE_DIVISOR);
        let mut idle_turns = 0;
        while idle_turns < count {
            self.turns += 1;
            let replica = &mut replicas[self.turns % count];
            replica.apply_until(Instant::now() + APPLY_TIME / 4);
            let has_more = replica.maintain() | replica.can_apply();
            if has_more && Instant::now() >= deadline {
                return true;
            }
            idle_turns = if has_more { 0 } else { idle_turns + 1 };
        }
        false
    }
}

//! When a large worker writes to which links, so that a shuffle takes one period and a link gets one packet in it.
//!
//! All workers step as a period begins. A frame may leave only when the standbys have answered for its step, so the
//! first write waits for those answers. Relays write what they have gathered in the period's last quarter.

use super::cadence::{Cadence, Moment};
use crate::worker::net::links::Urgency;
use std::time::Instant;

pub(super) struct Writes {
    /// Whether it has stepped since its frames last left.
    has_stepped: bool,
    /// When all links are next written to, whatever a standby does.
    pub all_at: Instant,
}

impl Writes {
    pub fn new(now: Instant) -> Writes {
        Writes { has_stepped: false, all_at: now }
    }

    /// The least urgent links that this round should write to.
    pub fn take_turn(&mut self, moment: &Moment, has_stepped: bool, awaits_standbys: bool) -> Urgency {
        self.has_stepped |= has_stepped;
        let are_frames_ready = self.has_stepped && !awaits_standbys;
        self.has_stepped &= awaits_standbys;
        if moment.now >= self.all_at {
            let Moment { period_began, cadence: Cadence { period, .. }, .. } = *moment;
            // What comes later in the last quarter may still be in time for the next step.
            let again =
                Some(moment.next_round().max(period_began + period * 3 / 4)).filter(|at| *at < moment.next_period());
            self.all_at = again.unwrap_or(moment.next_period() + period * 3 / 4);
            return Urgency::Receipt;
        }
        match are_frames_ready {
            true if moment.cadence.has_relays => Urgency::FirstHop,
            true => Urgency::Receipt,
            false => Urgency::Awaited,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::cadence::tests::{MS, cadence};
    use super::*;

    /// What a worker writes in rounds at these times, given whether it awaits its standbys. Its period is 24 ms, and it
    /// steps as the second begins.
    fn turns<const N: usize>(rounds: [(u32, bool); N]) -> [Urgency; N] {
        let start = Instant::now();
        let mut writes = Writes::new(start);
        let mut turn = |(ms, awaits): (u32, bool)| {
            writes.take_turn(&cadence(600, 3072).moment(start + MS * ms, u64::from(ms) * 1000), ms == 24, awaits)
        };
        turn((23, false));
        rounds.map(turn)
    }

    #[test]
    fn frames_go_to_relays_once_the_standbys_have_answered_and_go_on_within_the_period() {
        let turns = turns([(24, true), (26, true), (28, false), (30, false), (42, false)]);
        assert_eq!(turns, [Urgency::Awaited, Urgency::Awaited, Urgency::FirstHop, Urgency::Awaited, Urgency::Receipt]);
    }

    #[test]
    fn a_silent_standby_holds_up_no_other_tasks_frames_for_a_whole_period() {
        assert_eq!(turns([(24, true), (42, true)]), [Urgency::Awaited, Urgency::Receipt]);
    }
}

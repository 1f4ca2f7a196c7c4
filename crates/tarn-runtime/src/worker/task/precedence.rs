//! Whether a task's next step is for its timers alone.
//!
//! A step fires only so many timers, so after a stall its records would pass those that fell due meanwhile. But on a worker
//! whose rounds are all slow, some timer is always late, and input must still have its turn.

/// A timer that is later than this is fired in a step without records. Ordinary rounds are far shorter.
const LATENESS_MAX_US: u64 = 100_000;

#[derive(Default)]
pub(super) struct Precedence {
    /// Timers alone then cause no step, so the frames that are left must not wait for them.
    pub is_stopping: bool,
    /// The rest is of the last step.
    clock_us: u64,
    took_input: bool,
    left_timers: bool,
    /// For how long its first timer had been waiting for a step.
    lateness_us: u64,
}

impl Precedence {
    pub fn note_step(&mut self, clock_us: u64, first_due_us: Option<u64>, took_input: bool, left_timers: bool) {
        let lateness_us = first_due_us.map_or(0, |due_us| self.wait_us(due_us, clock_us));
        *self = Precedence { clock_us, took_input, left_timers, lateness_us, ..*self };
    }

    /// The rounds of another primary say nothing of this one's.
    pub fn go_live(&mut self) {
        self.lateness_us = 0;
    }

    /// `due_us` is that of the first timer.
    pub fn is_timers_turn(&self, due_us: u64, now_us: u64) -> bool {
        let is_late = match self.took_input {
            true => now_us.saturating_sub(due_us) >= LATENESS_MAX_US,
            // Rounds cannot keep doubling in length, so this starves no input.
            false => self.wait_us(due_us, now_us) >= LATENESS_MAX_US.max(self.lateness_us.saturating_mul(2)),
        };
        !self.is_stopping && (is_late || self.left_timers && due_us <= self.clock_us.min(now_us))
    }

    fn wait_us(&self, due_us: u64, now_us: u64) -> u64 {
        now_us.saturating_sub(due_us.max(self.clock_us))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND_US: u64 = 1_000_000;

    #[test]
    fn after_a_stall_timers_come_first_whatever_the_last_step_did() {
        for (took_input, left_timers) in [(false, false), (false, true), (true, false), (true, true)] {
            let mut precedence = Precedence::default();
            precedence.note_step(SECOND_US, Some(SECOND_US), took_input, left_timers);
            assert!(!precedence.is_timers_turn(2 * SECOND_US, 2 * SECOND_US));
            assert!(precedence.is_timers_turn(2 * SECOND_US, 9 * SECOND_US));
        }
    }

    #[test]
    fn where_all_rounds_are_slow_input_has_every_second_one() {
        let mut precedence = Precedence::default();
        let takes_input = |round: &u64| {
            let (due_us, now_us) = (round * SECOND_US + 1, (round + 1) * SECOND_US);
            let takes_input = !precedence.is_timers_turn(due_us, now_us);
            precedence.note_step(now_us, Some(due_us), takes_input, false);
            takes_input
        };
        assert_eq!((0..100).filter(takes_input).count(), 50);
    }

    mod known_issues {
        use super::*;

        /// record-303.
        #[test]
        #[should_panic(expected = "input passes them")]
        fn timers_come_first_after_two_stalls_with_one_step_between() {
            let mut precedence = Precedence::default();
            precedence.note_step(9 * SECOND_US, Some(SECOND_US), false, false);
            assert!(precedence.is_timers_turn(10 * SECOND_US, 18 * SECOND_US), "input passes them");
        }
    }
}

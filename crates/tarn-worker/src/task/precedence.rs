//! Whether a task's next step is for its timers alone.
//!
//! A step fires only so many timers, and beyond those the overdue ones of its records' keys. So after a stall the timers come
//! first, or else other keys' would be late, and one step might have to fire very many. But on a worker whose rounds are
//! all slow, some timer is always late, and input must still have its turn.

/// A timer that is later than this is fired in a step without records. Ordinary rounds are far shorter.
const LATENESS_MAX_US: u64 = 100_000;
/// A wait of this long is a stall, unless it comes before so many steps in a row.
const STALL_US: u64 = 1_000_000;
const STALLS_MAX: u8 = 4;

#[derive(Default)]
pub(super) struct Precedence {
    is_stopping: bool,
    /// In a stop, input that has waited and must still pass timers goes by the last step's clock, until there is no more. Each
    /// step fires its own keys' timers up to its clock, so with timers that cannot keep up, each would be longer than the last.
    pub holds_clock: bool,
    /// In a stop, input waits only for the timers that were due when it began to. Others may never run out.
    awaited_until_us: Option<u64>,
    /// The rest is of the last step.
    was_timers_turn: bool,
    clock_us: u64,
    took_input: bool,
    left_timers: bool,
    /// For how long its first timer had been waiting for a step.
    lateness_us: u64,
    /// How many steps in a row, up to it, have followed a stall and taken no input.
    stalls: u8,
}

impl Precedence {
    /// Called whenever a live task may choose a step. `due_us` is that of its first timer.
    pub fn note_offer(&mut self, is_stopping: bool, has_input: bool, due_us: Option<u64>) {
        let has_waited = self.awaited_until_us.zip(due_us).is_some_and(|(until_us, due_us)| due_us > until_us);
        let must_pass = has_waited && self.left_timers && due_us.is_some_and(|due_us| due_us <= self.clock_us);
        (self.is_stopping, self.holds_clock) =
            (is_stopping, is_stopping && has_input && (self.holds_clock || must_pass));
    }

    /// Called before each live step.
    pub fn note_choice(&mut self, clock_us: u64, is_timers_turn: bool) {
        self.awaited_until_us =
            self.awaited_until_us.or(is_timers_turn.then_some(clock_us)).filter(|_| self.is_stopping);
        self.was_timers_turn = is_timers_turn;
    }

    pub fn note_step(&mut self, clock_us: u64, first_due_us: Option<u64>, took_input: bool, left_timers: bool) {
        let lateness_us = first_due_us.map_or(0, |due_us| self.wait_us(due_us, clock_us));
        let stalls = if lateness_us >= STALL_US && !took_input { self.stalls.saturating_add(1) } else { 0 };
        let awaited_until_us = self.awaited_until_us.filter(|_| self.was_timers_turn || left_timers);
        *self = Precedence { awaited_until_us, clock_us, took_input, left_timers, lateness_us, stalls, ..*self };
    }

    /// The rounds of another primary say nothing of this one's.
    pub fn go_live(&mut self) {
        (self.lateness_us, self.stalls) = (0, 0);
    }

    /// `due_us` is that of the first timer.
    pub fn is_timers_turn(&self, due_us: u64, now_us: u64) -> bool {
        let is_late = match self.took_input {
            true => now_us.saturating_sub(due_us) >= LATENESS_MAX_US,
            false => self.wait_us(due_us, now_us) >= self.usual_wait_max_us(),
        };
        let is_awaited = !self.holds_clock && self.awaited_until_us.is_none_or(|until_us| due_us <= until_us);
        is_awaited && (is_late || self.left_timers && due_us <= self.clock_us.min(now_us))
    }

    /// Rounds cannot keep doubling in length, so this starves no input.
    fn usual_wait_max_us(&self) -> u64 {
        let doubled_us = LATENESS_MAX_US.max(self.lateness_us.saturating_mul(2));
        if self.stalls < STALLS_MAX { doubled_us.min(STALL_US) } else { doubled_us }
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

    /// Whether input has each of these turns, if every step follows a stall in which a timer fell due.
    fn turns_between_stalls(count: u64) -> Vec<bool> {
        let mut precedence = Precedence::default();
        let takes_input = |stall: u64| {
            let (due_us, now_us) = ((9 * stall + 1) * SECOND_US, 9 * (stall + 1) * SECOND_US);
            let takes_input = !precedence.is_timers_turn(due_us, now_us);
            precedence.note_step(now_us, Some(due_us), takes_input, false);
            takes_input
        };
        (0..count).map(takes_input).collect()
    }

    #[test]
    fn timers_come_first_after_two_stalls_with_one_step_between() {
        let mut precedence = Precedence::default();
        precedence.note_step(9 * SECOND_US, Some(SECOND_US), false, false);
        assert!(precedence.is_timers_turn(10 * SECOND_US, 18 * SECOND_US), "input passes them");
    }

    #[test]
    fn stalls_without_end_starve_no_input() {
        assert_eq!(turns_between_stalls(100).into_iter().filter(|it| *it).count(), 20);
    }

    #[test]
    fn the_clock_stands_only_while_input_that_has_waited_in_a_stop_goes_on_coming() {
        let (mut precedence, mut clock_us) = (Precedence::default(), 0);
        let mut is_held = |step: u64, is_stopping, has_input| {
            let (due_us, now_us) = (step * SECOND_US, (step + 3) * SECOND_US);
            precedence.note_offer(is_stopping, has_input, Some(due_us));
            let is_timers_turn = precedence.is_timers_turn(due_us, now_us);
            clock_us = if precedence.holds_clock { clock_us } else { now_us };
            precedence.note_choice(clock_us, is_timers_turn);
            precedence.note_step(clock_us, Some(due_us), !is_timers_turn, due_us < clock_us);
            assert!(!(precedence.holds_clock && is_timers_turn));
            precedence.holds_clock
        };
        assert!((0..10).all(|step| !is_held(step, false, true)) && (10..14).all(|step| !is_held(step, true, true)));
        assert!((14..30).all(|step| is_held(step, true, true)), "though the timers of that clock run out");
        assert!(!is_held(30, true, false) && !is_held(31, true, true));
    }

    #[test]
    fn in_a_stop_input_waits_once_for_timers_that_never_run_out() {
        let mut precedence = Precedence { is_stopping: true, ..Precedence::default() };
        let takes_input = |step: u64| {
            let (due_us, now_us) = (step * SECOND_US, (step + 10) * SECOND_US);
            let is_timers_turn = precedence.is_timers_turn(due_us, now_us);
            precedence.note_choice(now_us, is_timers_turn);
            precedence.note_step(now_us, Some(due_us), !is_timers_turn, true);
            !is_timers_turn
        };
        assert_eq!(Vec::from_iter((0..30).map(takes_input)), Vec::from_iter((0..30).map(|step| step > 10)));
    }
}

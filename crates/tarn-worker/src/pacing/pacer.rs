//! When a worker with many links or many primaries steps, and when it writes.
//!
//! Its costs are for each step and each packet, so it does both only once in a *period* that grows with its size. A
//! frame may leave only when the standbys have answered for its step. So the write waits for those answers, and they
//! and the ticks wait for no period at all: otherwise each of the four would add half a period to every hop.
//!
//! Where there are relays, a frame would wait for its relay's period and then for its consumer's. So there all workers
//! keep *in phase* by the leader's clock: they step, write to their relays, and then relay, all within one period. Each
//! tick ends just after a step. `journal/in-phase.md` has the figures.
//!
//! Under local finality a frame also waits for the ledger, whose time varies far more than a standby's. So frames go to their
//! relays whenever their write is confirmed, be it in the next period. Either way a link is written about once in a period.

use crate::net::urgency::{Urgencies, Urgency};
use std::time::{Duration, Instant};

/// A period has one flush interval for each so many links, or so many primaries, whichever gives more.
const LINKS_PER_FLUSH_INTERVAL: usize = 5;
const PRIMARIES_PER_FLUSH_INTERVAL: usize = 12;
/// Every round looks at every role, so rounds are a flush interval apart for each so many primaries.
const PRIMARIES_PER_ROUND_INTERVAL: u32 = 48;
/// A worker whose period would be shorter than this many flush intervals steps and writes in every round.
const FLUSH_INTERVALS_MIN: u32 = 4;
/// In phase, these take the place of the first two. A hop then takes one period however many links there are.
const LINKS_IN_PHASE: usize = 10;
const PRIMARIES_IN_PHASE: usize = 3;
/// In phase, a period must hold a step, the standby's round trip and two hops, or every frame would take two periods.
const PERIOD_IN_PHASE_MIN: Duration = Duration::from_millis(12);
/// Under local finality it must hold a replicated write as well.
const LEDGER_TIME: Duration = Duration::from_millis(10);

/// A tick ends this share of a period after the steps.
const TICK_PHASE: f32 = 0.25;
/// In phase, a hop is given this share of a period, and no less than this time.
const HOP_SHARE: f32 = 1.0 / 6.0;
const HOP_TIME_MIN: Duration = Duration::from_millis(3);
/// Out of phase, frames wait for a slow standby for this share of a period.
const STANDBY_SHARE: f32 = 0.75;
/// In phase, acknowledgements wait this many periods for a step's frames, and go with those.
const RIDING_PERIODS_MAX: u32 = 2;
/// While frames wait for the ledger anyway, a worker attends to its sockets only so many times in a period.
const ROUNDS_WITH_LEDGER: u32 = 6;
/// Input is fetched this long before the steps, which is more than most fetches take.
const FETCH_TIME: Duration = Duration::from_millis(10);
/// Each tick may move a worker's copy of the leader's clock, which must not bring the same point round again.
const CLOCK_ERROR: Duration = Duration::from_millis(3);

/// What a worker's cadence follows.
#[derive(Clone, Copy)]
pub(crate) struct Size {
    pub links: usize,
    pub primaries: usize,
    /// If so, the size is an average worker's, so that all have the same period.
    pub has_relays: bool,
}

/// The settings that it follows too.
#[derive(Clone, Copy)]
pub(super) struct Intervals {
    pub flush: Duration,
    pub tick: Duration,
    pub longest: Duration,
    pub has_local_finality: bool,
}

pub(super) struct Pacer {
    intervals: Intervals,
    pub period: Duration,
    /// The least time between rounds that have no backlog.
    pub pace: Duration,
    has_relays: bool,
    /// A recent moment, and what the leader's clock read then.
    leader_clock: Option<(Instant, Duration)>,
    pub steps_from: Instant,
    /// Until when frames that are ready wait for those that are not, and when any were last written.
    patient_until: Instant,
    first_hops_at: Instant,
    last_hops_from: Instant,
    /// Whether it has stepped since it last wrote its frames.
    has_stepped: bool,
}

/// What a round has left of the worker's own frames.
#[derive(Clone, Copy)]
pub(crate) struct Frames {
    /// Whether some are ready to be written.
    pub are_ready: bool,
    /// Whether others lack only a standby's word.
    pub await_standbys: bool,
}

impl Pacer {
    pub fn new(now: Instant, intervals: Intervals) -> Pacer {
        Pacer {
            intervals,
            period: Duration::ZERO,
            pace: Duration::ZERO,
            has_relays: false,
            leader_clock: None,
            steps_from: now,
            patient_until: now,
            first_hops_at: now,
            last_hops_from: now,
            has_stepped: false,
        }
    }

    pub fn resize(&mut self, Size { links, primaries, has_relays }: Size) {
        let Intervals { flush, longest, .. } = self.intervals;
        let intervals = (links / LINKS_PER_FLUSH_INTERVAL).max(primaries / PRIMARIES_PER_FLUSH_INTERVAL);
        self.period = match (flush * intervals as u32).min(longest) {
            period if period < flush * FLUSH_INTERVALS_MIN => Duration::ZERO,
            _ if has_relays => {
                let intervals = (links / LINKS_IN_PHASE).max(primaries / PRIMARIES_IN_PHASE);
                self.fit_to_ticks((flush * intervals as u32).min(longest))
            }
            period => period,
        };
        let primaries = primaries.max(PRIMARIES_PER_FLUSH_INTERVAL) as u32;
        self.pace = (flush * primaries / PRIMARIES_PER_ROUND_INTERVAL).min(self.period / 4);
        self.has_relays = has_relays;
    }

    /// The shortest period from `wanted` on that divides the tick interval, or is a multiple of half of it.
    fn fit_to_ticks(&self, wanted: Duration) -> Duration {
        let Intervals { tick, has_local_finality, .. } = self.intervals;
        let least = wanted.max(PERIOD_IN_PHASE_MIN + LEDGER_TIME * has_local_finality.into());
        match tick.div_duration_f64(least) as u32 {
            0 => tick / 2 * least.div_duration_f64(tick / 2).ceil() as u32,
            periods => tick / periods,
        }
    }

    pub fn has_period(&self) -> bool {
        !self.period.is_zero()
    }

    pub fn is_in_phase(&self) -> bool {
        self.leader_clock.is_some()
    }

    pub fn follow_clock(&mut self, now: Instant, leader_time: Option<Duration>) {
        self.leader_clock = leader_time.filter(|_| self.has_relays && self.has_period()).map(|time| (now, time));
    }

    /// For how long after a round's start the sockets can wait.
    pub fn sockets_pace(&self) -> Duration {
        let awaits_ledger = self.intervals.has_local_finality && self.is_in_phase();
        self.period / ROUNDS_WITH_LEDGER * awaits_ledger.into()
    }

    /// How long after the steps a write is due that leaves time for so many hops before the next.
    fn time_for_hops(&self, hops: u32) -> Duration {
        self.period.saturating_sub(self.period.mul_f32(HOP_SHARE).max(HOP_TIME_MIN) * hops)
    }

    /// If the worker is in phase, when it next comes to this point of a period.
    fn next_at(&self, after_steps: Duration, now: Instant) -> Option<Instant> {
        let ((read_at, leader_time), from) = (self.leader_clock?, now + CLOCK_ERROR);
        // The tick interval is exact, whereas a period that divides it has been rounded.
        let since_tick = (leader_time + (from - read_at)).as_nanos() % self.period.max(self.intervals.tick).as_nanos();
        let since_phase = since_tick + self.period.mul_f32(1.0 + TICK_PHASE).saturating_sub(after_steps).as_nanos();
        Some(from + self.period - Duration::from_nanos((since_phase % self.period.as_nanos()) as u64))
    }

    pub fn may_step(&self, now: Instant) -> bool {
        now >= self.steps_from
    }

    pub fn next_steps_after(&self, started: Instant) -> Instant {
        self.next_at(Duration::ZERO, started).unwrap_or(started + self.period)
    }

    /// If the worker is in phase, when it should next fetch input. One fetch then serves a whole period.
    pub fn next_fetch_after(&self, now: Instant) -> Option<Instant> {
        self.next_at(self.period.saturating_sub(FETCH_TIME), now)
    }

    /// Notes a round with steps. In a backlog, the next follow at once.
    pub fn on_stepped(&mut self, started: Instant, has_backlog: bool) {
        self.steps_from = if has_backlog { started } else { self.next_steps_after(started) };
        // A write that a slow standby has put off is not put off again.
        if !std::mem::replace(&mut self.has_stepped, true) {
            self.patient_until =
                started + if self.is_in_phase() { self.time_for_hops(2) } else { self.period.mul_f32(STANDBY_SHARE) };
        }
    }

    fn first_hops_from(&self, has_frames: bool) -> Instant {
        let periods = if self.is_in_phase() && self.has_stepped { RIDING_PERIODS_MAX } else { 1 };
        let latest = self.first_hops_at + self.period * periods;
        if has_frames { latest.min(self.patient_until) } else { latest }
    }

    /// Which hops this round writes.
    pub fn take_turn_to_write(&mut self, now: Instant, frames: Frames) -> Urgencies {
        let are_first_hops_due =
            frames.are_ready && !frames.await_standbys || now >= self.first_hops_from(frames.are_ready);
        if are_first_hops_due {
            (self.first_hops_at, self.has_stepped) = (now, false);
        }
        // A worker that had nothing to step on, or has a backlog, is out of phase.
        let next_last_hops = self.next_at(self.time_for_hops(1), now);
        let are_last_hops_due = match next_last_hops {
            Some(_) => now >= self.last_hops_from || are_first_hops_due && self.may_step(now),
            None => are_first_hops_due,
        };
        if now >= self.last_hops_from {
            self.last_hops_from = next_last_hops.unwrap_or(now);
        }
        let due = Urgencies::default().with(Urgency::FirstHop, are_first_hops_due || !self.has_period());
        due.with(Urgency::LastHop, are_last_hops_due || !self.has_period())
    }

    /// When something that is being put off is due.
    pub fn next_due(&self, started: Instant, has_unwritten: bool, has_frames: bool) -> Option<Instant> {
        let steps = Some(self.steps_from).filter(|from| *from > started);
        // Between its steps a worker sleeps through the letters that it is to relay.
        let last_hops = (self.is_in_phase() && (has_unwritten || steps.is_some())).then_some(self.last_hops_from);
        [steps, has_unwritten.then(|| self.first_hops_from(has_frames)), last_hops].into_iter().flatten().min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn with_links(links: usize, has_relays: bool) -> (Pacer, Instant) {
        let now = Instant::now();
        let mut pacer =
            Pacer::new(now, Intervals { flush: 2 * MS, tick: 32 * MS, longest: 31 * MS, has_local_finality: false });
        pacer.resize(Size { links, primaries: 6, has_relays });
        (pacer, now)
    }

    /// It has frames ready unless it has just written them.
    fn writes_all(pacer: &mut Pacer, now: Instant, await_standbys: bool) -> bool {
        let due = pacer.take_turn_to_write(now, Frames { are_ready: pacer.has_stepped, await_standbys });
        due.has(Urgency::FirstHop) && due.has(Urgency::LastHop)
    }

    #[test]
    fn a_small_worker_steps_and_writes_in_every_round() {
        let (mut pacer, now) = with_links(15, false);
        pacer.on_stepped(now, false);
        assert!(pacer.may_step(now) && writes_all(&mut pacer, now, true));
    }

    #[test]
    fn a_large_worker_writes_once_its_standbys_have_answered_and_then_waits_for_its_next_step() {
        let (mut pacer, now) = with_links(50, false);
        pacer.on_stepped(now, false);
        assert!(!writes_all(&mut pacer, now + 2 * MS, true));
        assert!(writes_all(&mut pacer, now + 4 * MS, false));
        assert!(!writes_all(&mut pacer, now + 6 * MS, false));
        assert_eq!([19, 20].map(|ms| pacer.may_step(now + ms * MS)), [false, true]);
    }

    #[test]
    fn a_silent_standby_holds_up_no_other_tasks_frames_for_a_whole_period() {
        let (mut pacer, now) = with_links(50, false);
        pacer.on_stepped(now, true);
        pacer.on_stepped(now + 10 * MS, true);
        assert!(writes_all(&mut pacer, now + 15 * MS, true));
    }

    /// What a worker does whose first step is at `first_ms` by the leader's clock, from 60 ms on for a tick. Half of each
    /// step's frames are released after `quick_ms`, and the rest wait for a standby until `slow_ms`.
    fn timetable(first_ms: u32, [quick_ms, slow_ms]: [u32; 2], has_local_finality: bool) -> Vec<(u32, &'static str)> {
        let ((mut pacer, start), mut events, mut steps_ms) = (with_links(55, true), Vec::new(), Vec::new());
        pacer.intervals.has_local_finality = has_local_finality;
        pacer.resize(Size { links: 55, primaries: 6, has_relays: true });
        let mut are_ready = false;
        for ms in first_ms..92 {
            let leader_time = ms * MS + MS / 10;
            let now = start + leader_time;
            pacer.follow_clock(now, Some(leader_time));
            if pacer.may_step(now) {
                pacer.on_stepped(now, false);
                steps_ms.push(ms);
                events.push((ms, "steps"));
            }
            are_ready |= steps_ms.iter().any(|at| [quick_ms, slow_ms].contains(&(ms - at)));
            let await_standbys = steps_ms.iter().any(|at| (quick_ms..slow_ms).contains(&(ms - at)));
            let due = pacer.take_turn_to_write(now, Frames { are_ready, await_standbys });
            are_ready &= !due.has(Urgency::FirstHop);
            events.extend(due.has(Urgency::FirstHop).then_some((ms, "first")));
            events.extend(due.has(Urgency::LastHop).then_some((ms, "last")));
        }
        events.into_iter().filter(|(ms, _)| *ms >= 60).collect()
    }

    #[test]
    fn under_local_finality_frames_go_to_their_relays_as_they_are_released_and_each_hop_is_written_once() {
        for (released_ms, written_ms) in [(10, 66), (21, 77), (28, 84), (37, 61), (50, 74)] {
            let mut wanted = [(written_ms, "first"), (83, "last"), (88, "steps")];
            wanted.sort_unstable();
            assert_eq!(timetable(0, [released_ms; 2], true), wanted);
        }
    }

    #[test]
    fn acknowledgements_go_without_frames_once_in_two_periods() {
        assert_eq!(timetable(0, [999; 2], true), [(64, "first"), (83, "last"), (88, "steps")]);
    }

    #[test]
    fn only_a_worker_in_phase_fetches_at_a_set_time_before_its_steps() {
        let leads = [true, false].map(|has_relays| {
            let (mut pacer, now) = with_links(55, has_relays);
            pacer.follow_clock(now, Some(12 * MS));
            pacer.next_fetch_after(now).map(|fetch| pacer.next_steps_after(now) - fetch)
        });
        assert_eq!(leads, [Some(FETCH_TIME), None]);
    }

    #[test]
    fn workers_with_relays_fall_into_phase_and_step_just_before_each_tick_ends() {
        for first_ms in 0..32 {
            for (slow_ms, first_hop_ms) in [(3, 63), (999, 70)] {
                let period = [(60, "steps"), (first_hop_ms, "first"), (73, "last")];
                let both = [period, period.map(|(ms, event)| (ms + 16, event))].concat();
                assert_eq!(timetable(first_ms, [1, slow_ms], false), both);
            }
        }
    }
}

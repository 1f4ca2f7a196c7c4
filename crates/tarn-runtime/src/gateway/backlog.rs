//! Tells from the replies alone whether the job is getting more requests than it can answer.
//!
//! A job that has stalled, as in a takeover, answers nothing and then everything at once, and its callers are best served
//! by the fallback. An overloaded job answers all the time, but late, and each request that it is given makes all later
//! ones later. So requests are refused only while late answers keep coming, and the job's queue is past the deadline.
//! Once that queue has been worked off, a [`Throttle`] keeps it short for as long as the overload lasts.

use super::throttle::Throttle;
use std::collections::{HashMap, VecDeque};
use std::mem::take;
use std::time::{Duration, Instant};
use tarn_plan::endpoint::messages::Digest;

/// Late answers are noted for each of the last 32 slots of this length.
const SLOT: Duration = Duration::from_millis(100);
/// The job is overloaded if this many of those slots had any. A recovery's late answers fill a few.
const LATE_SLOTS_MIN: u32 = 12;
/// And if one of the last this many had.
const RECENT_SLOTS: u32 = 3;
/// Those few are enough if each also took in this many times what it answered. A recovery answers more than it takes in,
/// and a flood soon makes a queue that lasts many seconds.
const FLOOD_RATIO: usize = 3;
/// On a crowded machine, or behind a slow lookup, every answer may be late however few requests there are, and refusals
/// would speed up none. So a queue of fewer than this many may be this much further behind.
const SHORT_QUEUE: usize = 128;
const SHORT_QUEUE_GRACE: Duration = Duration::from_secs(1);
/// A request that is filtered out is never answered, so requests are forgotten at this age or this number.
const AGE_MAX: Duration = Duration::from_secs(120);
const REQUESTS_MAX: usize = 1 << 18;

pub struct Backlog {
    /// The requests that came after the newest that the job's stages have answered, oldest first. The first is unanswered.
    queue: VecDeque<(Instant, Digest)>,
    /// When each of those came, unless it has had a reply.
    unanswered: HashMap<Digest, Instant>,
    /// A bit for each slot that had a late answer. The lowest is for the slot that began at `slot_start`.
    late_slots: u32,
    /// The same for the late slots that were flooded.
    flooded_slots: u32,
    slot_start: Instant,
    admitted_in_slot: usize,
    answered_in_slot: usize,
    throttle: Option<Throttle>,
}

impl Backlog {
    pub fn new(now: Instant) -> Backlog {
        Backlog {
            queue: VecDeque::new(),
            unanswered: HashMap::new(),
            late_slots: 0,
            flooded_slots: 0,
            admitted_in_slot: 0,
            answered_in_slot: 0,
            throttle: None,
            slot_start: now,
        }
    }

    /// Notes a request, unless it should be refused.
    pub fn admit(&mut self, digest: Digest, deadline: Duration, now: Instant) -> bool {
        self.advance(now);
        self.forget(|came, count| now - came > AGE_MAX || count >= REQUESTS_MAX);
        let wait_max = if self.unanswered.len() < SHORT_QUEUE { deadline + SHORT_QUEUE_GRACE } else { deadline };
        // If the late answers have stopped, what is left in the queue may only have been filtered out.
        let oldest = self.queue.front().filter(|_| self.late_slots.trailing_zeros() < RECENT_SLOTS);
        let behind = oldest.map_or(Duration::ZERO, |(came, _)| now - *came);
        let is_flooded = (self.flooded_slots >> 1).trailing_ones() >= RECENT_SLOTS;
        if behind > wait_max && (is_flooded || self.late_slots.count_ones() >= LATE_SLOTS_MIN) {
            self.throttle.get_or_insert_with(|| Throttle::new(now));
        }
        self.throttle.take_if(|throttle| throttle.has_ended(deadline, now));
        if self.throttle.as_mut().is_some_and(|throttle| !throttle.admit(digest, behind > deadline, deadline, now)) {
            return false;
        }
        self.unanswered.entry(digest).or_insert_with(|| {
            self.admitted_in_slot += 1;
            self.queue.push_back((now, digest));
            now
        });
        true
    }

    /// Notes an answer from the job's stages. Earlier requests that are still unanswered may have been filtered out.
    pub fn note_answer(&mut self, digest: Digest, deadline: Duration, now: Instant) {
        self.throttle.iter_mut().for_each(|throttle| throttle.note_answer(digest, deadline, now));
        self.advance(now);
        // Other gateways' answers count too, since a request of this one that was overtaken has been forgotten.
        self.answered_in_slot += 1;
        let Some(answered_came) = self.unanswered.remove(&digest) else { return };
        self.late_slots |= u32::from(now - answered_came > deadline);
        self.forget(|came, _| came < answered_came);
    }

    /// Notes a reply that has not passed through the job's stages, and so says nothing of their queue.
    pub fn note_shortcut(&mut self, digest: Digest) {
        self.unanswered.remove(&digest);
        self.throttle.iter_mut().for_each(|throttle| throttle.note_shortcut(digest));
    }

    /// Drops from the front what has had a reply, and what `is_past`, given when it came and the queue's length.
    fn forget(&mut self, is_past: impl Fn(Instant, usize) -> bool) {
        while let Some(&(came, digest)) = self.queue.front() {
            if self.unanswered.get(&digest) == Some(&came) {
                if !is_past(came, self.queue.len()) {
                    break;
                }
                self.unanswered.remove(&digest);
            }
            self.queue.pop_front();
        }
    }

    fn advance(&mut self, now: Instant) {
        let slots = (now - self.slot_start).div_duration_f64(SLOT) as u32;
        if slots == 0 {
            return;
        }
        let was_flooded = take(&mut self.admitted_in_slot) > FLOOD_RATIO * take(&mut self.answered_in_slot);
        self.flooded_slots = (self.flooded_slots | self.late_slots & u32::from(was_flooded)).unbounded_shl(slots);
        self.late_slots = self.late_slots.unbounded_shl(slots);
        self.slot_start += SLOT * slots;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DEADLINE: Duration = Duration::from_millis(100);

    /// Sends two requests in each of 20,000 made-up milliseconds, to a job that takes `capacity` of them in that one, and
    /// answers those that it `keeps`. Gives when each refusal was, and the longest wait in the last half.
    fn simulate(capacity: impl Fn(u64) -> usize, keeps: impl Fn(u64) -> bool) -> (Vec<u64>, u64) {
        let start = Instant::now();
        let (mut backlog, mut queue, mut refusals, mut longest_ms) = (Backlog::new(start), VecDeque::new(), vec![], 0);
        for ms in 0..20_000 {
            let now = start + Duration::from_millis(ms);
            for digest in [Digest(ms, 0), Digest(ms, 1)] {
                if backlog.admit(digest, DEADLINE, now) { queue.push_back(digest) } else { refusals.push(ms) }
            }
            for digest in queue.drain(..capacity(ms).min(queue.len())).filter(|digest| keeps(digest.0)) {
                backlog.note_answer(digest, DEADLINE, now);
                longest_ms = if ms < 10_000 { 0 } else { longest_ms.max(ms - digest.0) };
            }
        }
        (refusals, longest_ms)
    }

    #[test]
    fn stalls_and_filters_cause_no_refusal() {
        assert_eq!(simulate(|ms| if ms % 4000 < 2000 { 0 } else { 10 }, |_| true).0, [0; 0]);
        assert_eq!(simulate(|_| 2, |ms| ms % 500 == 0).0, [0; 0]);
    }

    #[test]
    fn a_few_requests_that_are_all_a_little_late_are_no_overload() {
        let start = Instant::now();
        let mut backlog = Backlog::new(start);
        for turn in 0..2000 {
            let now = start + Duration::from_millis(10 * turn);
            assert!(backlog.admit(Digest(turn + 30, 0), DEADLINE, now), "{turn}");
            backlog.note_answer(Digest(turn, 0), DEADLINE, now);
        }
    }

    #[test]
    fn an_overloaded_jobs_queue_stays_short_and_refusals_end_with_the_overload() {
        let (refusals, longest_ms) = simulate(|ms| if ms < 15_000 { 1 } else { 4 }, |_| true);
        assert!(longest_ms <= 250, "{longest_ms}");
        assert!((14_000..16_000).contains(&refusals.len()) && refusals.last() < Some(&15_200), "{}", refusals.len());
    }

    /// Offers `load` times what four tasks can do, for 30 s. Each answer then takes 30 ms to be committed, and one
    /// request in ten has none. Gives the timely and the late answers to the last 15 s, and the late ones before that.
    fn flood(load: u64, capacity_per_second: u64) -> [u64; 3] {
        let (start, mut random) = (Instant::now(), (0u64..).map(|it| xxhash_rust::xxh3::xxh3_64(&it.to_le_bytes())));
        let (mut backlog, mut tasks) = (Backlog::new(start), [const { VecDeque::<Digest>::new() }; 4]);
        let (mut commits, mut counts) = (VecDeque::<(u64, Digest)>::new(), [0; 3]);
        for ms in 0..30_000 {
            let (now, due) = (start + Duration::from_millis(ms), |rate| (ms + 1) * rate / 1000 - ms * rate / 1000);
            for draw in random.by_ref().take(due(load * capacity_per_second) as usize) {
                if backlog.admit(Digest(ms, draw), DEADLINE, now) {
                    tasks[draw as usize % 4].push_back(Digest(ms, draw));
                }
            }
            for task in &mut tasks {
                let done = task.drain(..task.len().min(due(capacity_per_second / 4) as usize));
                commits.extend(done.filter(|digest| digest.1 / 4 % 10 > 0).map(|digest| (ms + 30, digest)));
            }
            while let Some((_, digest)) = commits.pop_front_if(|(at, _)| *at <= ms) {
                backlog.note_answer(digest, DEADLINE, now);
                match (digest.0 >= 15_000, ms - digest.0 > 100) {
                    (true, is_late) => counts[usize::from(is_late)] += 1,
                    (false, is_late) => counts[2] += u64::from(is_late),
                }
            }
        }
        counts
    }

    #[test]
    fn at_any_overload_the_job_stays_busy_and_nearly_all_that_it_admits_is_answered_in_time() {
        for (load, capacity) in [2, 4, 15].into_iter().flat_map(|load| [400, 2000, 8000].map(|it| (load, it))) {
            let counts @ [timely, late, late_at_first] = flood(load, capacity);
            println!("{load} times {capacity} a second: {counts:?}");
            let possible = 15 * capacity * 9 / 10;
            assert!(timely > possible * 3 / 4 && late < timely / 10 && late_at_first < 7 * capacity);
        }
    }

    mod known_issues {
        /// The bar that the test above first had. It counts as wasted the tenth of the requests that get no answer.
        #[test]
        #[should_panic(expected = "timely answers")]
        fn a_slow_overloaded_job_answers_in_time_at_three_quarters_of_its_capacity() {
            let [timely, ..] = super::flood(2, 400);
            assert!(timely > 15 * 400 * 3 / 4, "{timely} timely answers");
        }
    }
}

//! Whether a job's workers step in waves. They must all decide alike, so each tells the others what its load asks for.
//!
//! Waves pay when there are enough records to share a step, and few enough that a worker has time to wait for its peers.
//! The job steps in waves while some worker is for them and none is against.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use tarn_protocol::WorkerId;
use tarn_protocol::message::Signal;

/// A worker's load is measured over this time.
const WINDOW: Duration = Duration::from_millis(100);
/// A vote counts for this long, and is repeated half-way. A worker with next to no load does not vote.
const VOTE_TIME: Duration = Duration::from_millis(600);
/// A worker is for waves if its tasks take this many records a second.
const RECORDS_PER_SECOND_MIN: f64 = 1000.0;
/// It is against them if its steps take this share of its time. It would have to wait as long for the busiest peer.
const STEPPING_SHARE_MAX: f64 = 0.35;

pub(super) struct Ballot {
    /// Each voter's latest vote, and when that came. This worker's own is under `None`.
    votes: BTreeMap<Option<WorkerId>, (bool, Instant)>,
    window_began: Instant,
    records: u64,
    stepping: Duration,
    is_pressed: bool,
}

impl Ballot {
    pub fn new(now: Instant) -> Ballot {
        Ballot { votes: BTreeMap::new(), window_began: now, records: 0, stepping: Duration::ZERO, is_pressed: false }
    }

    pub fn note_step(&mut self, records: u64, took: Duration) {
        (self.records, self.stepping) = (self.records + records, self.stepping + took);
    }

    /// Notes a task whose throughput depends on how often it steps.
    pub fn note_pressure(&mut self) {
        self.is_pressed = true;
    }

    pub fn on_vote(&mut self, peer: WorkerId, is_for: bool, now: Instant) {
        self.votes.insert(Some(peer), (is_for, now));
    }

    /// Gives this worker's vote, if the others should be told.
    pub fn review(&mut self, now: Instant) -> Option<Signal> {
        let window = Some(now - self.window_began).filter(|window| *window >= WINDOW)?;
        self.votes.retain(|_, (_, at)| now < *at + VOTE_TIME);
        let is_against = self.is_pressed || self.stepping.div_duration_f64(window) > STEPPING_SHARE_MAX;
        let has_load = self.records as f64 >= RECORDS_PER_SECOND_MIN * window.as_secs_f64();
        (self.window_began, self.records, self.stepping, self.is_pressed) = (now, 0, Duration::ZERO, false);
        let is_for = (is_against || has_load).then_some(!is_against)?;
        let is_known =
            self.votes.get(&None).is_some_and(|(was_for, at)| *was_for == is_for && now < *at + VOTE_TIME / 2);
        (!is_known).then(|| {
            self.votes.insert(None, (is_for, now));
            Signal::Vote { is_for }
        })
    }

    pub fn is_for_waves(&self) -> bool {
        !self.votes.is_empty() && self.votes.values().all(|(is_for, _)| *is_for)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The vote of a worker whose steps take so many records, and so many per cent of a window.
    fn vote(records: u64, percent: u32, is_pressed: bool) -> Option<Signal> {
        let now = Instant::now();
        let mut ballot = Ballot { is_pressed, ..Ballot::new(now) };
        ballot.note_step(records, WINDOW * percent / 100);
        ballot.review(now + WINDOW)
    }

    #[test]
    fn only_a_light_and_steady_load_asks_for_waves() {
        let [is_for, is_against] = [true, false].map(|is_for| Some(Signal::Vote { is_for }));
        let votes = [vote(5, 1, false), vote(2000, 10, false), vote(2000, 60, false), vote(5, 1, true)];
        assert_eq!(votes, [None, is_for, is_against, is_against]);
    }

    #[test]
    fn one_vote_against_ends_waves_until_it_lapses() {
        let now = Instant::now();
        let mut ballot = Ballot::new(now);
        assert!(!ballot.is_for_waves());
        ballot.on_vote(WorkerId(1), false, now);
        ballot.on_vote(WorkerId(2), true, now + WINDOW);
        assert!(!ballot.is_for_waves());
        ballot.review(now + VOTE_TIME);
        assert!(ballot.is_for_waves());
    }
}

//! When [waves](super::wave) begin, and when the ticks that begin them are heard.
//!
//! A new tick begins a wave, but the worker takes that tick only once the wave has passed. All the wave's steps then have
//! the tick before, which is final a moment later. So the time that a record waits for its wave is the time that its
//! output would otherwise have waited for the next tick.

use super::ballot::Ballot;
use super::wave::Wave;
use std::time::{Duration, Instant};
use tarn_connectors::FetchTimes;
use tarn_protocol::message::{Beat, Signal};
use tarn_protocol::{Tick, Topology};

/// How long before a wave its input is fetched. A timer may take up to a millisecond of that.
const FETCH_TIME: Duration = Duration::from_micros(1500);
/// A tick may be late by any time, but never early. So each moves the time at which they are expected only this much later.
const DRIFT: Duration = Duration::from_micros(200);

pub(super) struct Waves {
    pub wave: Wave,
    pub ballot: Ballot,
    /// The usual time between ticks.
    period: Duration,
    are_on: bool,
    began: Instant,
    /// The latest tick, and when it would have come without any delay.
    tick: (Tick, Instant),
    held: Vec<Beat>,
}

impl Waves {
    pub fn new(topology: Topology, period: Duration, now: Instant) -> Waves {
        let (wave, ballot) = (Wave::new(topology), Ballot::new(now));
        Waves { wave, ballot, period, are_on: false, began: now, tick: (Tick::ZERO, now), held: Vec::new() }
    }

    pub fn are_on(&self) -> bool {
        self.are_on
    }

    /// Gives the beat back, unless it must wait for a wave to pass.
    pub fn on_beat(&mut self, beat: Beat, now: Instant) -> Option<Beat> {
        let is_new = beat.tick > self.tick.0;
        if is_new {
            let expected = self.tick.1 + self.period + DRIFT;
            self.tick = (beat.tick, if now < expected + self.period / 2 { now.min(expected) } else { now });
            if self.are_on && !self.wave.is_under_way() && now >= self.began + self.period / 2 {
                self.begin(now);
            }
        }
        if self.wave.is_under_way() && is_new || !self.held.is_empty() {
            self.held.push(beat);
            return None;
        }
        Some(beat)
    }

    /// The beats whose wave has passed.
    pub fn take_beats(&mut self) -> Vec<Beat> {
        if self.wave.is_under_way() { Vec::new() } else { std::mem::take(&mut self.held) }
    }

    /// Gives this worker's vote, if the others should be told.
    pub fn begin_round(&mut self, now: Instant, are_possible: bool) -> Option<Signal> {
        let vote = are_possible.then(|| self.ballot.review(now)).flatten();
        self.are_on = are_possible && self.ballot.is_for_waves();
        if !self.are_on {
            self.wave.end();
        } else if !self.wave.is_under_way() && now >= self.next_at() {
            self.begin(now);
        }
        vote
    }

    fn begin(&mut self, now: Instant) {
        self.began = now;
        self.wave.begin(now, self.period * 7 / 8);
    }

    /// When the next wave begins if no tick comes.
    pub fn next_at(&self) -> Instant {
        if self.wave.is_overtaken() { self.began } else { self.began + self.period * 5 / 4 }
    }

    pub fn fetch_times(&self) -> FetchTimes {
        FetchTimes::every(self.period, self.tick.1 - FETCH_TIME)
    }
}

#[cfg(test)]
mod tests;

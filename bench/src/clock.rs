//! The one clock by which inputs fall due, verdicts are seen and faults strike.

use serde::{Deserialize, Serialize};
use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime};

/// Microseconds in a second.
pub const SECOND_US: u64 = 1_000_000;

/// Unix time in microseconds. It never steps back, even if the machine's clock does.
pub fn now_us() -> u64 {
    static ANCHOR: LazyLock<(Instant, Duration)> =
        LazyLock::new(|| (Instant::now(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()));
    let (instant, unix) = *ANCHOR;
    micros(unix + instant.elapsed())
}

/// A duration in whole microseconds.
pub fn micros(duration: Duration) -> u64 {
    duration.as_micros() as u64
}

/// Microseconds as milliseconds, to one decimal place.
pub fn millis(us: u64) -> f64 {
    (us as f64 / 100.0).round() / 10.0
}

/// A stretch of time, in Unix microseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    /// Its first moment.
    pub from_us: u64,
    /// The moment after its last.
    pub until_us: u64,
}

impl Span {
    /// From `from_us` until now.
    pub fn since(from_us: u64) -> Span {
        Span { from_us, until_us: now_us() }
    }

    /// Its length, which is 0 if it ends before it starts.
    pub fn length_us(self) -> u64 {
        self.until_us.saturating_sub(self.from_us)
    }

    /// Its length in seconds.
    pub fn seconds(self) -> f64 {
        self.length_us() as f64 / SECOND_US as f64
    }

    /// Whether `moment_us` lies in it.
    pub fn contains(self, moment_us: u64) -> bool {
        (self.from_us..self.until_us).contains(&moment_us)
    }

    /// The time that it shares with `other`.
    pub fn overlap_us(self, other: Span) -> u64 {
        Span { from_us: self.from_us.max(other.from_us), until_us: self.until_us.min(other.until_us) }.length_us()
    }

    /// Part number `index` of `parts` equal parts.
    pub fn part(self, index: u64, parts: u64) -> Span {
        let edge_us = |index| self.from_us + self.length_us() * index / parts;
        Span { from_us: edge_us(index), until_us: edge_us(index + 1) }
    }
}

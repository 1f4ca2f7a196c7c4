//! While the job is overloaded, admits only as many requests as it can answer in time.
//!
//! The limit is on unanswered requests, so each answer lets in the next one, and admissions follow the job's own pace.
//! It is found as TCP finds its window: it doubles while answers are quick, and then timely answers raise it a little
//! and late ones lower it. `journal/serving.md` has the figures.

use std::collections::HashMap;
use std::time::{Duration, Instant};
use tarn_plan::endpoint::messages::Digest;

const FIRST_LIMIT: f64 = 4.0;
/// These two are in balance when one answer in 26 is late.
const TIMELY_GAIN: f64 = 0.02;
const LATE_LOSS: f64 = 0.5;
/// The overload is over when nothing has been refused for this long beside the deadline, or nothing has been answered.
const QUIET: Duration = Duration::from_secs(1);

pub struct Throttle {
    limit: f64,
    is_doubling: bool,
    /// When each of the requests that it has admitted came, unless that has had a reply.
    unanswered: HashMap<Digest, Instant>,
    /// The longest that an answer has taken since the last sweep.
    slowest: Duration,
    swept_at: Instant,
    refused_at: Instant,
    answered_at: Instant,
}

impl Throttle {
    pub fn new(now: Instant) -> Throttle {
        Throttle {
            limit: FIRST_LIMIT,
            is_doubling: true,
            unanswered: HashMap::new(),
            slowest: Duration::ZERO,
            swept_at: now,
            refused_at: now,
            answered_at: now,
        }
    }

    /// It has also ended if even lone requests are late, since refusals then speed up nothing.
    pub fn has_ended(&self, deadline: Duration, now: Instant) -> bool {
        self.limit < 1.0 || now - self.refused_at.min(self.answered_at) > deadline + QUIET
    }

    /// A job that `is_behind` by a deadline has room for nothing.
    pub fn admit(&mut self, digest: Digest, is_behind: bool, deadline: Duration, now: Instant) -> bool {
        if now - self.swept_at > deadline {
            // A request that is older than any that is being answered was probably filtered out.
            let age_max = std::mem::take(&mut self.slowest) + deadline;
            self.unanswered.retain(|_, came| now - *came <= age_max);
            self.swept_at = now;
        }
        let has_room = !is_behind && (self.unanswered.len() as f64) < self.limit;
        match has_room {
            true => _ = self.unanswered.entry(digest).or_insert(now),
            false => self.refused_at = now,
        }
        has_room
    }

    pub fn note_answer(&mut self, digest: Digest, deadline: Duration, now: Instant) {
        self.answered_at = now;
        let Some(took) = self.unanswered.remove(&digest).map(|came| now - came) else { return };
        self.slowest = self.slowest.max(took);
        self.is_doubling &= took < deadline / 2;
        self.limit += match () {
            () if took > deadline => -LATE_LOSS,
            // A limit that is not being reached has not been shown to be too low.
            () if now - self.refused_at > deadline => 0.0,
            () if self.is_doubling => 1.0,
            () => TIMELY_GAIN,
        };
    }

    pub fn note_shortcut(&mut self, digest: Digest) {
        self.unanswered.remove(&digest);
    }
}

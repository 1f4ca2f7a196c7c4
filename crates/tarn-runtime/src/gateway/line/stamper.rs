//! The time with which a gateway stamps each request as it comes.

use std::collections::VecDeque;
use std::time::{Instant, SystemTime};
use tarn_plan::endpoint::DEADLINE_MAX;
use tarn_plan::endpoint::messages::Digest;

/// How many of its requests it watches for a prompt reply.
const WATCHED_MAX: usize = 256;

/// The job refuses requests that seem old. So once it has told its time, no stamp is behind that, whatever this host's clock says.
pub struct Stamper {
    /// The job's time was at least this at that instant.
    heard: Option<(u64, Instant)>,
    /// Whether its stamps are known not to be behind.
    pub has_jobs_time: bool,
    /// Until then, some recent requests, each with when it came. Any other reply may have been made long ago.
    watched: VecDeque<(Digest, Instant)>,
}

impl Stamper {
    pub fn new(has_jobs_clock: bool) -> Stamper {
        Stamper { heard: None, has_jobs_time: has_jobs_clock, watched: VecDeque::new() }
    }

    /// In microseconds since 1970.
    pub fn now_us(&self) -> u64 {
        let own_us = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_micros() as u64);
        own_us.max(self.job_us())
    }

    fn job_us(&self) -> u64 {
        self.heard.map_or(0, |(job_us, at)| job_us.saturating_add(at.elapsed().as_micros() as u64))
    }

    pub fn watch(&mut self, request: Digest, now: Instant) {
        self.forget_overdue(now);
        if !self.has_jobs_time && self.watched.len() < WATCHED_MAX {
            self.watched.push_back((request, now));
        }
    }

    /// A stamp that is this far behind leaves a request its whole deadline to be stored before it is stale.
    fn forget_overdue(&mut self, now: Instant) {
        while self.watched.pop_front_if(|(_, came_at)| now - *came_at > DEADLINE_MAX / 2).is_some() {}
    }

    /// The job made a reply to `request` at `job_us`.
    pub fn hear(&mut self, request: Digest, job_us: u64, now: Instant) {
        self.forget_overdue(now);
        self.has_jobs_time = self.has_jobs_time || self.watched.iter().any(|(watched, _)| *watched == request);
        if job_us > self.job_us() {
            self.heard = Some((job_us, now));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_stamp_is_behind_a_time_that_the_job_has_told() {
        let mut stamper = Stamper::new(false);
        let later_us = 2 * stamper.now_us();
        [later_us, 0].into_iter().for_each(|job_us| stamper.hear(0.into(), job_us, Instant::now()));
        assert!(stamper.now_us() >= later_us);
    }

    #[test]
    fn only_a_prompt_reply_to_its_own_request_shows_the_jobs_time() {
        let (mut stamper, start) = (Stamper::new(false), Instant::now());
        let later = start + 2 * DEADLINE_MAX;
        stamper.watch(1.into(), start);
        for (request, heard_at) in [(2, start), (1, later)] {
            stamper.hear(request.into(), 1, heard_at);
            assert!(!stamper.has_jobs_time);
        }
        stamper.watch(3.into(), later);
        stamper.hear(3.into(), 1, later);
        assert!(stamper.has_jobs_time);
    }
}

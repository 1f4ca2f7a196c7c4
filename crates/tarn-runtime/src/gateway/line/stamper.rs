//! The time with which a gateway stamps each request as it comes.

use std::time::{Instant, SystemTime};

/// The job refuses requests that seem old. So once it has told its time, no stamp is behind that, whatever this host's clock says.
pub struct Stamper {
    /// The job's time was at least this at that instant.
    heard: Option<(u64, Instant)>,
    /// Whether its stamps are known not to be behind.
    pub has_jobs_time: bool,
}

impl Stamper {
    pub fn new(has_jobs_clock: bool) -> Stamper {
        Stamper { heard: None, has_jobs_time: has_jobs_clock }
    }

    /// In microseconds since 1970.
    pub fn now_us(&self) -> u64 {
        let own_us = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_micros() as u64);
        own_us.max(self.job_us())
    }

    fn job_us(&self) -> u64 {
        self.heard.map_or(0, |(job_us, at)| job_us.saturating_add(at.elapsed().as_micros() as u64))
    }

    pub fn hear(&mut self, job_us: u64) {
        self.has_jobs_time = true;
        if job_us > self.job_us() {
            self.heard = Some((job_us, Instant::now()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Stamper;

    #[test]
    fn no_stamp_is_behind_a_time_that_the_job_has_told() {
        let mut stamper = Stamper::new(false);
        let later_us = 2 * stamper.now_us();
        [later_us, 0].into_iter().for_each(|job_us| stamper.hear(job_us));
        assert!(stamper.now_us() >= later_us);
    }
}

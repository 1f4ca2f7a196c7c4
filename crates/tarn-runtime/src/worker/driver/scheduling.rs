//! Whether a round has time for steps, and whose turn is most urgent.

use super::WorkerDriver;
use std::time::Duration;
use tarn_protocol::Role;
use tarn_protocol::worker::Scheduling;

impl Scheduling for WorkerDriver {
    fn is_step_time(&self) -> bool {
        self.pacing.is_step_time()
    }

    fn has_time(&mut self) -> bool {
        self.pacing.has_time()
    }

    fn unread_age(&mut self, primary: Role) -> Option<Duration> {
        self.at_work(primary)?.0.unread_age()
    }
}

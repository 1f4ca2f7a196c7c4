//! Whether a round has time for steps, and whose turn is most urgent.

use super::WorkerDriver;
use std::time::Duration;
use tarn_protocol::Role;
use tarn_protocol::worker::{Scheduling, Waits};

impl Scheduling for WorkerDriver {
    fn is_step_time(&self) -> bool {
        self.pacing.is_step_time()
    }

    fn until_next_steps(&self) -> Duration {
        self.pacing.until_next_steps()
    }

    fn has_time(&mut self) -> bool {
        self.pacing.has_time()
    }

    fn waits(&mut self, primary: Role) -> Waits {
        self.at_work(primary).map(|(running, _)| running.waits()).unwrap_or_default()
    }
}

//! Whether a round has time for steps, and whose turn is most urgent.

use super::WorkerDriver;
use tarn_protocol::Role;
use tarn_protocol::worker::{Scheduling, Waits};

impl Scheduling for WorkerDriver {
    fn is_step_time(&self) -> bool {
        self.pacing.is_step_time()
    }

    fn has_time(&mut self) -> bool {
        self.pacing.has_time()
    }

    fn waits(&mut self, primary: Role) -> Waits {
        self.at_work(primary).map(|(running, _)| running.waits()).unwrap_or_default()
    }
}

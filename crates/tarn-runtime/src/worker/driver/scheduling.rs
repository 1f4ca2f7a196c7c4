//! Whether a round has time for steps, and whose turn is most urgent.

use super::WorkerDriver;
use crate::worker::pacing::waves::Need;
use tarn_protocol::Role;
use tarn_protocol::worker::{Scheduling, Waits};

impl Scheduling for WorkerDriver {
    fn is_step_time(&self) -> bool {
        self.pacing.is_step_time()
    }

    fn is_due(&mut self, primary: Role, has_frames: bool) -> bool {
        // Only answers make room for more records, and only a step makes room for more input.
        let is_pressed = self.at_work(primary).is_some_and(|(running, _)| !running.has_room() || running.is_behind());
        let need = if has_frames { Need::Frames } else { Need::Other };
        self.pacing.is_due(primary.task, if is_pressed { Need::Pressing } else { need })
    }

    fn has_time(&mut self) -> bool {
        self.pacing.has_time()
    }

    fn waits(&mut self, primary: Role) -> Waits {
        self.at_work(primary).map(|(running, _)| running.waits()).unwrap_or_default()
    }
}

//! Whether a round has time for steps, and whose turn is most urgent.

use super::WorkerDriver;
use tarn_protocol::Role;
use tarn_protocol::worker::{Polled, Scheduling, Turn, Waits};

impl Scheduling for WorkerDriver {
    fn is_step_time(&self) -> bool {
        self.pacing.is_step_time()
    }

    fn take_turn(&mut self, primary: Role) -> Turn {
        // Only answers make room for more records, and only a step makes room for more input.
        let running = || self.replicas.get(&primary)?.startup.running();
        self.pacing.take_turn(primary.task, || running().is_some_and(|it| !it.has_room() || it.is_behind()))
    }

    fn note_polled(&mut self, primary: Role, polled: Polled) {
        self.pacing.note_polled(primary.task, polled);
    }

    fn has_time(&mut self) -> bool {
        self.pacing.has_time()
    }

    fn waits(&mut self, primary: Role) -> Waits {
        self.at_work(primary).map(|(running, _)| running.waits()).unwrap_or_default()
    }
}

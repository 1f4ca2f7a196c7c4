//! Whether a round has time for steps, and whose turn is most urgent.

use super::SimDriver;
use std::time::Duration;
use tarn_protocol::Role;
use tarn_protocol::worker::{Scheduling, Waits};

impl Scheduling for SimDriver<'_> {
    fn is_step_time(&self) -> bool {
        // It must not change within a round.
        self.world.now.subsec_micros() % 1000 >= self.world.setup.balk_permille
    }

    fn until_next_steps(&self) -> Duration {
        self.world.setup.step_interval
    }

    fn has_time(&mut self) -> bool {
        !self.has_stepped || !self.world.chance(self.world.setup.balk_permille / 4)
    }

    fn waits(&mut self, primary: Role) -> Waits {
        let offset = self.stages(primary).offset;
        Waits { unread: self.world.input_age(primary.task, offset), ..Waits::default() }
    }
}

//! Whether a round has time for steps, and whose turn is most urgent.

use super::SimDriver;
use std::time::Duration;
use tarn_protocol::Role;
use tarn_protocol::worker::Scheduling;

impl Scheduling for SimDriver<'_> {
    fn is_step_time(&self) -> bool {
        true
    }

    fn has_time(&mut self) -> bool {
        !self.has_stepped || !self.world.chance(self.world.setup.balk_permille / 4)
    }

    fn unread_age(&mut self, _: Role) -> Option<Duration> {
        None
    }
}

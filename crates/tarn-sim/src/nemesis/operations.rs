//! An operator at work, and faults that strike in the middle of that work.

use super::Nemesis;
use super::faults::Fault;
use super::timing::PATIENCE;
use crate::setup::pick;
use crate::{FailureKind, Moment, Operation, Sim};
use strum::VariantArray;
use tarn_protocol::coordinator::Ending;

impl Nemesis<'_> {
    /// Restarts each worker in turn, with no faults. If there is a host to spare, the job stays protected throughout.
    pub(super) fn restart_in_turn(&mut self) {
        let tolerate = self.sim.world.setup.config.tolerate;
        for worker in self.sim.living().into_iter().filter(|node| node.is_worker()) {
            let workers = self.sim.world.setup.hosts.len();
            let is_whole = |sim: &Sim| sim.is_protected() && sim.record().assignment.members.len() == workers;
            self.wait_for(self.silence * PATIENCE, |sim| is_whole(sim) && sim.record().has_cut());
            let (has_room, takeovers) =
                (self.sim.world.setup.host_count() > tolerate + 1, self.sim.count(Moment::Takeover));
            self.sim.terminate(worker);
            let mut was_unprotected = false;
            let has_left = self.wait_for(self.silence * PATIENCE, |sim| {
                was_unprotected |= !sim.is_protected();
                !sim.living().contains(&worker)
            });
            if !has_left {
                self.sim.world.fail(FailureKind::Stuck.because(format!("{worker:?} never leaves")));
            } else if has_room && (was_unprotected || self.sim.count(Moment::Takeover) > takeovers) {
                self.sim.world.fail(FailureKind::FalseAlarm.because(format!("{worker:?} left the job unprotected")));
            }
        }
    }

    pub(super) fn operate_under_fire(&mut self) {
        self.draw_weather();
        self.wait_for(self.silence * 10, Sim::is_protected);
        for _ in 0..self.rng.u8(1..=5) {
            match self.rng.u8(..8) {
                0 | 1 => {
                    for _ in 0..self.rng.u8(1..=3) {
                        let worker = self.sim.any_worker();
                        self.sim.terminate(worker);
                    }
                }
                2 => _ = self.sim.want_checkpoint(),
                3 => self.end_and_start_again(Ending::Cancel),
                _ => self.end_and_start_again(Ending::Stop),
            }
            self.perhaps_strike();
            self.sim.tend();
            let longest = self.silence * pick(&mut self.rng, &[0, 12]);
            self.wait_for(longest, Sim::is_protected);
            self.wait_up_to(self.silence * 2);
        }
    }

    /// New code is deployed whether or not the job has got as far as a stopping point, where alone it may take over.
    fn end_and_start_again(&mut self, ending: Ending) {
        self.sim.end(ending);
        self.perhaps_strike();
        self.wait_for(self.silence * 20, |sim| sim.record().progress.has_ended());
        for _ in 0..self.rng.u8(1..=2) {
            self.perhaps_strike();
            self.sim.deploy(self.rng.u64(..3));
        }
    }

    fn perhaps_strike(&mut self) {
        while self.rng.u8(..5) < 2 {
            let mut moments = Vec::from_iter(Operation::all());
            moments.extend([Moment::MovePlanned, Moment::Handover, Moment::TargetStored]);
            let task = self.lie_in_wait(&moments).unwrap_or_else(|| self.any_task());
            let victim = if self.has_started() { self.sim.worker_near(task) } else { self.sim.any_worker() };
            let fault = pick(&mut self.rng, Fault::VARIANTS);
            self.strike(fault, victim);
        }
    }
}

//! One host keeps crashing while the job rolls back or is upgraded, and never lives for as long as a restore takes.

use super::Nemesis;
use super::faults::Fault;
use super::timing::PATIENCE;
use crate::setup::pick;
use crate::{FailureKind, Moment, Node, Sim};
use std::time::Duration;
use tarn_protocol::JobPhase;
use tarn_protocol::coordinator::Ending;

/// The one that is provoked, which may cost other hosts a failure each. Three more before the host has failed twice more
/// than those, and the one that leaves it out.
const ROLLBACKS_MAX: usize = 5;

struct Flapping {
    host: usize,
    life: Duration,
}

impl Nemesis<'_> {
    pub(super) fn flap_through_a_restore(&mut self) {
        self.wait_until_protected();
        let host = self.rng.usize(..self.sim.world.setup.host_count());
        let flapping = Flapping { host, life: self.silence * pick(&mut self.rng, &[2, 4, 7]) };
        self.sim.world.setup.restore_time = flapping.life * pick(&mut self.rng, &[2, 5]);
        for _ in 0..self.rng.u8(..4) {
            self.crash_host(host);
            self.wait_until_protected();
        }
        let (before, rollback) = (self.sim.count(Moment::Rollback), self.sim.record().assignment.rollback);
        match self.rng.u8(..3) {
            0 => self.upgrade(),
            1 => self.restart_all_workers(),
            _ => {
                let task = self.any_task();
                self.strike(Fault::CrashWithStandbys, self.sim.primary(task));
            }
        }
        self.wait_up_to(flapping.life);
        self.sim.set_input_flowing(false);
        self.flap_until(&flapping, |sim| {
            let record = sim.record();
            let has_rolled_back = record.assignment.rollback > rollback;
            has_rolled_back
                && record.has_cut()
                && record.progress.phase == JobPhase::Running
                && sim.has_committed_all_input()
        });
        if self.sim.count(Moment::Rollback) - before > ROLLBACKS_MAX {
            self.sim.world.fail(FailureKind::RolledBack.because("one host's deaths kept restarting the restore"));
        }
    }

    fn upgrade(&mut self) {
        self.sim.end(Ending::Stop);
        self.wait_for(self.silence * PATIENCE, |sim| sim.record().progress.has_ended());
        self.sim.deploy(self.sim.world.version + 1);
    }

    fn restart_all_workers(&mut self) {
        for worker in self.sim.living().into_iter().filter(|node| node.is_worker()) {
            self.sim.crash(worker);
            if self.rng.bool() {
                self.sim.lose_disk(worker);
            }
            self.sim.restart(worker);
        }
    }

    fn flap_until(&mut self, flapping: &Flapping, has_ended: impl Fn(&Sim) -> bool) {
        let deadline = self.sim.world.now + self.silence * PATIENCE;
        while !has_ended(self.sim) && self.sim.world.failure.is_none() {
            if self.sim.world.now >= deadline {
                return self
                    .sim
                    .world
                    .fail(FailureKind::Stuck.because("a restore never ends while a host keeps crashing"));
            }
            self.crash_host(flapping.host);
            self.wait_for(flapping.life, &has_ended);
        }
    }

    /// Its workers are started again at once.
    fn crash_host(&mut self, host: usize) {
        let is_there =
            |node: &Node| node.is_worker() && self.sim.world.setup.hosts[self.sim.process(*node).slot] == host;
        let workers = Vec::from_iter(self.sim.living().into_iter().filter(is_there));
        workers.into_iter().for_each(|worker| self.sim.replace(worker));
    }
}

//! A plot against local finality, under which a rollback replays whatever it finds in the ledger.
//!
//! Steps miss their standbys, and their primaries are replaced. The seals of some successors are then held up, and land
//! before, among or after the reads of a rollback, whose zombies run on. Another rollback reads what has come of it.

use super::faults::{Fault, Remedy};
use super::{Nemesis, Regime};
use crate::setup::pick;
use crate::{BarrierId, Moment, Node, Sim};
use tarn_protocol::message::Body;
use tarn_protocol::{TaskId, TraceEvent};

impl Nemesis<'_> {
    pub(super) fn race_for_the_ledger(&mut self, regime: Regime) {
        self.wait_for(self.silence * 8, Sim::is_protected);
        self.sim.set_input_flowing(true);
        let no_checkpoints = self.sim.hold(|packet| packet.confirms_upload());
        let mut held = self.replace_primaries_whose_steps_are_astray();
        for _ in 0..self.rng.u8(1..=3) {
            let (task, late_readers) = (self.any_task(), self.some_tasks());
            held.push(self.sim.hold(move |packet| packet.ledger_reader().is_some_and(|it| late_readers.contains(&it))));
            let zombies = self.force_rollback(task);
            self.sabotage(regime, task, self.sim.primary(task));
            self.wait_for_any(self.silence * 12, &[Moment::TargetStored]);
            self.rng.shuffle(&mut held);
            for barrier in std::mem::take(&mut held) {
                self.lie_in_wait(&[TraceEvent::ReplaysLedger.into(), TraceEvent::FirstCommit.into()]);
                self.sim.lift(barrier);
            }
            self.plan(zombies.into_iter().map(Remedy::Lift).collect());
            if self.rng.bool() {
                let slow = self.sim.any_worker();
                held.push(self.hold_appends_of(slow));
            }
            self.lie_in_wait(&[TraceEvent::WentLive.into(), TraceEvent::FirstCommit.into()]);
        }
        self.plan(held.into_iter().chain([no_checkpoints]).map(Remedy::Lift).collect());
    }

    /// Gives the barriers at which some of the successors' writes to the ledger wait.
    fn replace_primaries_whose_steps_are_astray(&mut self) -> Vec<BarrierId> {
        let (tasks, mut astray) = (self.some_tasks(), Vec::new());
        // Consumers go first, so that their standbys need less than their producers' have.
        for &task in tasks.iter().rev() {
            let is_mute = self.rng.u8(..3) == 0;
            astray.push(self.sim.lose(move |packet| {
                let is_lost =
                    |body: &Body| matches!(body, Body::ToStandby(_)) || is_mute && matches!(body, Body::Frames(_));
                packet.task_message().is_some_and(|message| message.from == task && is_lost(&message.body))
            }));
            self.wait_up_to(self.silence / 8);
        }
        self.wait_up_to(self.silence);
        let successors = Vec::from_iter(tasks.iter().flat_map(|task| self.sim.standbys(*task)));
        let held = Vec::from_iter(self.rng.choice(successors).map(|slow| self.hold_appends_of(slow)));
        self.take_all_but_last_copies(tasks.iter().map(|task| self.sim.primary(*task)).collect());
        self.wait_for_any(self.silence * 4, &[Moment::Takeover]);
        astray.into_iter().for_each(|barrier| self.sim.lift(barrier));
        self.wait_up_to(self.silence * 2);
        held
    }

    /// Kills a task's copies, or else cuts them and some others off from the coordinators, and gives that barrier.
    fn force_rollback(&mut self, task: TaskId) -> Option<BarrierId> {
        if self.rng.bool() {
            let fault = pick(&mut self.rng, &[Fault::CrashWithStandbys, Fault::Blackout]);
            self.strike(fault, self.sim.primary(task));
            return None;
        }
        let mut zombies = self.sim.standbys(task);
        zombies.extend([self.sim.primary(task), self.sim.worker_near(task)]);
        Some(self.sim.lose(move |packet| {
            let ends = [packet.from, packet.to];
            ends.iter().any(|end| end.is_coordinator()) && ends.iter().any(|end| zombies.contains(end))
        }))
    }

    fn hold_appends_of(&mut self, worker: Node) -> BarrierId {
        self.sim.hold(move |packet| packet.from == worker && packet.appends_to_ledger())
    }

    fn some_tasks(&mut self) -> Vec<TaskId> {
        let share = pick(&mut self.rng, &[0.3, 0.6, 1.0]);
        self.sim.world.setup.topology.tasks().filter(|_| self.rng.f64() < share).collect()
    }
}

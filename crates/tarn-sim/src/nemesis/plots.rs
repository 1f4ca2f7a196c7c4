//! Faults of several acts. Each sets up one of the corners that the rules' small clauses are for, which single faults
//! at random reach once in many thousand seeds.

use super::faults::{Fault, HOST_LOSSES, Remedy};
use super::{Nemesis, Regime};
use crate::setup::pick;
use crate::{Moment, Node, Packet, Sim, Store};
use tarn_protocol::message::{Body, Order};
use tarn_protocol::{TaskId, TraceEvent};

impl Nemesis<'_> {
    /// Plays one plot, on a job that has started.
    pub(super) fn plot(&mut self, regime: Regime) {
        self.wait_for(self.silence * 8, Sim::is_protected);
        self.sim.set_input_flowing(true);
        let task = self.any_task();
        match self.rng.u8(..8) {
            0 | 1 => self.orphan_consumers(),
            2 => self.strand_steps_in_ledger(task),
            3 => self.raise_zombie_sink(),
            4 => self.interrupt_commit(),
            5 | 6 => self.interrupt_restore(task, regime),
            _ => self.keep_in_the_dark(task),
        }
    }

    /// Decisions miss one standby, and then their maker dies with all the others that hold them, as far as that leaves
    /// every task a copy.
    fn orphan_consumers(&mut self) {
        let topology = self.sim.world.setup.topology.clone();
        let producers: Vec<TaskId> = topology.tasks().filter(|task| !topology.consumers(*task).is_empty()).collect();
        let Some(task) = self.rng.choice(producers) else { return };
        let starved = self.starve_standby(task);
        let consumers = topology.consumers(task).into_iter().map(|consumer| self.sim.primary(consumer));
        let holders = [self.sim.primary(task)].into_iter().chain(self.sim.standbys(task)).chain(consumers);
        self.take_all_but_last_copies(holders.filter(|holder| Some(*holder) != starved).collect());
    }

    /// Takes away as many of these workers as leaves every task a copy.
    pub(super) fn take_all_but_last_copies(&mut self, holders: Vec<Node>) {
        let (topology, mut victims) = (self.sim.world.setup.topology.clone(), Vec::new());
        for holder in holders {
            let stays = |worker: &Node| *worker != holder && !victims.contains(worker);
            if topology.tasks().all(|task| stays(&self.sim.primary(task)) || self.sim.standbys(task).iter().any(stays))
            {
                victims.push(holder);
            }
        }
        let fault = pick(&mut self.rng, &[Fault::Crash, Fault::Crash, Fault::Vanish, Fault::Isolate]);
        victims.into_iter().for_each(|victim| self.strike(fault, victim));
    }

    /// Decisions reach only the ledger, a takeover leaves them behind, and then a rollback reads them.
    fn strand_steps_in_ledger(&mut self, task: TaskId) {
        let (victim, no_checkpoints) = (self.sim.primary(task), Node::Store(Store::Checkpoints));
        let no_checkpoints = self.sim.hold(move |packet| packet.to == no_checkpoints);
        let mute = self.sim.lose(move |packet| packet.from == victim && packet.to.is_worker());
        self.wait_up_to(self.silence);
        self.sim.set_input_flowing(self.rng.bool());
        self.strike(Fault::Crash, victim);
        self.wait_for(self.silence * 8, Sim::is_protected);
        self.strike(Fault::CrashWithStandbys, self.sim.primary(task));
        self.sim.set_input_flowing(true);
        self.plan(vec![Remedy::Lift(mute), Remedy::Lift(no_checkpoints)]);
    }

    /// A rollback is held up by one worker, and others are lost when they have got part of the way, or all of it.
    fn interrupt_restore(&mut self, task: TaskId, regime: Regime) {
        self.strike(Fault::CrashWithStandbys, self.sim.primary(task));
        self.wait_for_any(self.silence * 12, &[Moment::TargetStored]);
        let last = self.any_task();
        let slow = self.sim.primary(last);
        let stall =
            self.sim.hold(move |packet| packet.from == slow && (packet.opens_sink() || packet.appends_to_ledger()));
        for _ in 0..self.rng.u8(1..=3) {
            let moments = [TraceEvent::ReplaysLedger.into(), TraceEvent::WentLive.into(), Moment::RestoredAgain];
            let task = self.lie_in_wait(&moments).unwrap_or(task);
            if regime == Regime::ForgetfulLedger {
                let entries = self.sim.ledger_entries();
                self.sim.lose_ledger_from(task, self.rng.u64(entries.start..=entries.end));
            }
            let fault = pick(&mut self.rng, &HOST_LOSSES);
            self.strike(fault, self.sim.primary(task));
            self.wait_for_any(self.silence * 8, &[Moment::RestoredAgain]);
        }
        self.plan(vec![Remedy::Lift(stall)]);
    }

    /// A sink is replaced while some of its partitions are behind the others, and their batches land afterwards.
    fn interrupt_commit(&mut self) {
        let task = self.any_sink();
        let (victim, behind) = (self.sim.primary(task), self.rng.u8(..));
        let is_behind = move |partition: u32| behind >> (partition % 8) & 1 == 1;
        let stall = self.sim.hold(move |packet| packet.from == victim && packet.partition().is_some_and(is_behind));
        self.wait_up_to(self.silence);
        let fault = pick(&mut self.rng, &[Fault::Crash, Fault::CutOffFromCoordinators, Fault::CrashWithStandbys]);
        self.strike(fault, victim);
        self.wait_for_any(self.silence * 8, &[Moment::OpenFoundUnevenPartitions, TraceEvent::FirstCommit.into()]);
        self.sim.lift(stall);
    }

    fn any_sink(&mut self) -> TaskId {
        let topology = &self.sim.world.setup.topology;
        let sinks: Vec<TaskId> = topology.tasks().filter(|task| topology.is_sink(*task)).collect();
        pick(&mut self.rng, &sinks)
    }

    /// A sink with final output in hand is left behind by a rollback, and its request to fence lands afterwards.
    fn raise_zombie_sink(&mut self) {
        let task = self.any_sink();
        let zombie = self.sim.primary(task);
        let fencing = self.sim.hold(move |packet| packet.from == zombie && packet.opens_sink());
        let failing = self.sim.lose(move |packet| packet.from == zombie && packet.committer().is_some());
        self.wait_up_to(self.silence * 2);
        self.sim.lift(failing);
        let alone = self.sim.lose(move |&Packet { from, to, .. }| {
            (from == zombie) != (to == zombie) && !from.is_store() && !to.is_store()
        });
        self.sim.standbys(task).into_iter().for_each(|standby| self.strike(Fault::Crash, standby));
        let awaited = pick(&mut self.rng, &[Moment::TargetStored, TraceEvent::FirstCommit.into()]);
        self.wait_for_any(self.silence * 8, &[awaited]);
        self.plan(vec![Remedy::Lift(fencing), Remedy::Lift(alone)]);
    }

    /// One worker is slow to hear of new epochs, or to be asked or to answer, while its neighbour is replaced.
    fn keep_in_the_dark(&mut self, task: TaskId) {
        let (slow, of_epochs) = (self.sim.worker_near(task), self.rng.bool());
        let dark = self.sim.hold(move |packet| match of_epochs {
            true => packet.to == slow && matches!(packet.order(), Some(Order::Assign(_))),
            false => (packet.to == slow || packet.from == slow) && matches!(packet.body(), Some(Body::Answer { .. })),
        });
        self.starve_standby(task);
        let fault = pick(&mut self.rng, &[Fault::Crash, Fault::CutOffFromCoordinators, Fault::CrashWithStandbys]);
        self.strike(fault, self.sim.primary(task));
        self.plan(vec![Remedy::Lift(dark)]);
    }

    /// Lets a task run for a while without reaching one of its standbys, and says which.
    fn starve_standby(&mut self, task: TaskId) -> Option<Node> {
        let (primary, standby) = (self.sim.primary(task), self.rng.choice(self.sim.standbys(task)));
        let barrier = self.sim.lose(move |packet| {
            (packet.from, Some(packet.to)) == (primary, standby) && matches!(packet.body(), Some(Body::ToStandby(_)))
        });
        self.wait_up_to(self.silence);
        self.plan(vec![Remedy::Lift(barrier)]);
        standby
    }
}

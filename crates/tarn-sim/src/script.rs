//! The words that scripted scenarios are told in. Each panics as soon as a promise is broken.

use crate::nodes::node_of;
use crate::world::Effect;
use crate::{BarrierId, Moment, Node, Packet, Setup, Sim};
use std::time::Duration;
use tarn_protocol::TaskId;

/// How long a script waits for something to happen.
const PATIENCE: Duration = Duration::from_secs(60);

impl Sim {
    /// Starts a job, and runs it until it is protected and has committed something.
    #[track_caller]
    pub fn protected(setup: Setup) -> Sim {
        let mut sim = Sim::new(setup);
        sim.run_until_protected();
        sim.run_until(|sim| sim.committed() > 0);
        sim
    }

    /// Prints what happens from now on: 1 for faults and records, 2 for marks too, and 3 for every packet.
    pub fn trace(&mut self, verbosity: u8) {
        self.world.verbosity = verbosity;
    }

    /// The worker that the control store names as a task's primary.
    pub fn primary(&self, task: TaskId) -> Node {
        node_of(self.record().assignment.tasks[task.index()].primary)
    }

    /// The workers that it names as a task's standbys, joining ones included.
    pub fn standbys(&self, task: TaskId) -> Vec<Node> {
        self.record().assignment.tasks[task.index()].standbys.iter().map(|seat| node_of(seat.worker)).collect()
    }

    /// The coordinator that it names as the leader.
    pub fn leader(&self) -> Node {
        Node::Coordinator(self.record().assignment.leader.0 as usize)
    }

    /// How many frames of output have been committed.
    pub fn committed(&self) -> usize {
        self.world.output.transactions.iter().map(|transaction| transaction.frames.len()).sum()
    }

    /// How often something has happened.
    pub fn count(&self, moment: impl Into<Moment>) -> usize {
        let moment = moment.into();
        self.world.moments.iter().filter(|(seen, _)| *seen == moment).count()
    }

    /// Stops or restarts the steady flow of input.
    pub fn set_input_flowing(&mut self, flowing: bool) {
        self.is_fed = flowing;
    }

    /// Gives a source one input.
    pub fn feed(&mut self, source: TaskId) {
        self.world.feed(source);
    }

    /// Loses the messages, and fails the calls, that `stops` picks, until the barrier is lifted.
    pub fn lose(&mut self, stops: impl Fn(&Packet) -> bool + 'static) -> BarrierId {
        self.world.raise(Effect::Lose, stops)
    }

    /// Holds back the packets that `stops` picks, until the barrier is lifted.
    pub fn hold(&mut self, stops: impl Fn(&Packet) -> bool + 'static) -> BarrierId {
        self.world.raise(Effect::Hold, stops)
    }

    /// Lifts a barrier.
    pub fn lift(&mut self, barrier: BarrierId) {
        self.world.lift(Some(barrier));
    }

    /// Makes the ledger lose a task's last `count` entries, though it had confirmed them.
    pub fn lose_ledger_entries(&mut self, task: TaskId, count: usize) {
        self.may_halt = true;
        let ledger = &mut self.world.stores.ledger;
        let lost = ledger.iter().rev().filter(|(_, of, _)| *of == task).take(count).last();
        let first_lost = lost.map_or(u64::MAX, |(number, ..)| *number);
        ledger.retain(|(number, of, _)| *of != task || *number < first_lost);
    }

    /// Makes the output store lose its last `count` transactions, though it had confirmed them.
    pub fn lose_transactions(&mut self, count: usize) {
        self.may_halt = true;
        self.world.lose_output(count);
    }

    /// Lets time pass.
    #[track_caller]
    pub fn run_for_millis(&mut self, millis: u64) {
        self.run_to(self.world.now + Duration::from_millis(millis));
        self.assert_promises_kept();
    }

    /// Runs until just after `condition` comes to hold.
    #[track_caller]
    pub fn run_until(&mut self, condition: impl Fn(&Sim) -> bool) {
        let deadline = self.world.now + PATIENCE;
        while !condition(self) {
            let went_on = self.step(deadline);
            self.assert_promises_kept();
            assert!(went_on, "what the script waits for never happened");
        }
    }

    /// Runs until something next happens, to any task.
    #[track_caller]
    pub fn run_until_next(&mut self, moment: impl Into<Moment>) {
        let (moment, seen) = (moment.into(), self.world.moments.len());
        self.run_until(|sim| sim.world.moments[seen..].iter().any(|(other, _)| *other == moment));
    }

    /// Runs until something next happens to `task`.
    #[track_caller]
    pub fn run_until_task(&mut self, task: TaskId, moment: impl Into<Moment>) {
        let (wanted, seen) = ((moment.into(), Some(task)), self.world.moments.len());
        self.run_until(|sim| sim.world.moments[seen..].contains(&wanted));
    }

    /// Runs until the next cut is stored as complete.
    #[track_caller]
    pub fn run_until_cut(&mut self) {
        let cut = self.record().progress.cut;
        self.run_until(|sim| sim.record().progress.cut > cut);
    }

    /// Runs until every member is running, and every task has all its standbys.
    #[track_caller]
    pub fn run_until_protected(&mut self) {
        self.run_until(|sim| sim.is_protected());
    }

    pub(crate) fn is_protected(&self) -> bool {
        self.record().is_protected(self.world.setup.config.tolerate) && self.members_are_sound()
    }

    /// Heals everything, and checks that the job commits all its input exactly once and comes to rest.
    #[track_caller]
    pub fn finish(&mut self) {
        assert_eq!(self.heal_and_check(), Ok(()));
        assert_eq!(self.record().progress.halt, None);
    }

    /// Heals everything, checks that the job stops with no wrong output, and gives its reason.
    #[track_caller]
    pub fn finish_halted(&mut self) -> String {
        assert_eq!(self.heal_and_check(), Ok(()));
        self.record().progress.halt.clone().expect("the job should have stopped")
    }

    #[track_caller]
    fn assert_promises_kept(&self) {
        assert_eq!(self.world.failure, None);
    }
}

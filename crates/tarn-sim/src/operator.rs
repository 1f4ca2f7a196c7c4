//! What an operator does to a job.

use crate::nodes::Life;
use crate::{Node, Sim};
use tarn_protocol::coordinator::Ending;
use tarn_protocol::{JobPhase, Tick, Waiver};

/// Versions that differ by a multiple of this give the same output.
pub(crate) const FIX: u64 = 1 << 32;

impl Sim {
    /// Sends a worker SIGTERM. Once it has exited, another is started in its place.
    pub fn terminate(&mut self, worker: Node) {
        let Node::Worker(index) = worker else { panic!("{worker:?} is no worker") };
        self.world.trace(1, format_args!("{worker:?} is asked to leave"));
        let node = &mut self.workers[index];
        node.machine.leave(node.process.clock(&self.world));
    }

    /// Asks the leader to stop or cancel the job.
    pub fn end(&mut self, ending: Ending) {
        self.world.trace(1, format_args!("the operator asks for {ending:?}"));
        self.coordinators.iter_mut().for_each(|node| node.machine.end(ending));
    }

    /// Asks the leader for a checkpoint, and gives a tick that it will be later than.
    pub fn want_checkpoint(&mut self) -> Tick {
        let leaders = self.coordinators.iter_mut().filter(|node| node.machine.is_leader());
        leaders.map(|node| node.machine.want_checkpoint(None)).max().unwrap_or_default()
    }

    /// Replaces every running process with one of this version of the job's code. Paused ones live on.
    pub fn deploy(&mut self, version: u64) {
        self.world.trace(1, format_args!("version {version} is deployed"));
        self.world.version = version;
        self.replace_where(|_, _| true);
    }

    /// Replaces every running process with one of a version that can replay the last one's decisions.
    pub fn deploy_fix(&mut self) {
        self.deploy(self.world.version + FIX);
        // A real coordinator too waits until the record stands still.
        self.run_for_millis(200);
        let record = self.record().clone();
        self.coordinators.iter_mut().for_each(|node| node.machine.allow_replay(&record));
    }

    /// Has a failed job go on from its last checkpoint without replay, and its code behave from now on. The audit
    /// forgets what was committed beyond that checkpoint, and holds all else to the usual promises.
    pub fn recover(&mut self) {
        self.world.trace(1, format_args!("the operator waives the replay"));
        self.world.setup.nondeterministic = None;
        self.world.disown_output_since_checkpoint();
        let rollback = self.record().assignment.rollback;
        self.coordinators.iter_mut().for_each(|node| node.machine.waive(rollback, Waiver::default()));
    }

    /// Does what it takes for the job to run again, whatever has been asked of it.
    pub(crate) fn tend(&mut self) {
        let record = self.record().clone();
        if let Ok(version) = record.assignment.job.parse()
            && !record.progress.phase.is_at_stopping_point()
        {
            self.world.version = version;
        }
        self.replace_where(|sim, node| match node {
            _ if sim.process(node).version != sim.world.version => true,
            Node::Coordinator(index) => sim.coordinators[index].machine.is_shut_out(),
            Node::Worker(index) => {
                let is_member = record.assignment.member(sim.workers[index].member.id).is_some();
                is_member && (record.progress.cancelled || record.progress.phase == JobPhase::Stopped)
            }
            Node::Store(_) => false,
        });
    }

    pub(crate) fn replace(&mut self, node: Node) {
        self.crash(node);
        self.restart(node);
    }

    fn replace_where(&mut self, is_due: impl Fn(&Sim, Node) -> bool) {
        let due = self.nodes().filter(|node| self.process(*node).life == Life::Running && is_due(self, *node));
        due.collect::<Vec<_>>().into_iter().for_each(|node| self.replace(node));
    }
}

//! Keeping a standby's state in step with its primary's, and passing a state from one role to the next.

use super::{NOT_STARTED, WorkerDriver};
use crate::replica::Replica;
use crate::restore::snapshot_copy::{self, Source};
use bytes::Bytes;
use tarn_protocol::worker::{Changed, Replication};
use tarn_protocol::{Halt, Placement, Role, Tick, WorkerId};
use tarn_runtime::threads::{BackgroundTask, die};
use tarn_state::Precedence;

impl WorkerDriver {
    fn source(&self, standby: Role, worker: WorkerId, cut: Tick) -> Source {
        let address = self.assignment.member(worker).expect("a primary is a member").address.clone();
        Source { worker, address, id: self.snapshot_id(standby, cut) }
    }
}

impl Replication for WorkerDriver {
    fn retire(&mut self, role: Role) {
        let ended = self.end(role);
        self.uploads.reserves.remove(&role.task);
        let tails = self.tails.remove(&role.task).or_else(|| Some(ended.as_ref()?.state.as_ref()?.tails()));
        let is_restored_here = |it: &Placement| it.primary == self.process.me.id && it.incarnation > role.since;
        if self.assignment.tasks.get(role.task.index()).is_some_and(is_restored_here) {
            self.tails.extend(tails.map(|tails| (role.task, tails)));
        }
        let Some(Replica { state, cache, .. }) = ended else { return };
        self.caches.discard(cache);
        if let Some(state) = state {
            self.uploads.let_go(role.task, state);
        }
    }

    fn promote(&mut self, standby: Role, primary: Role) {
        let mut replica = self.replicas.remove(&standby).expect("a promotable standby has its state");
        replica.end_loan();
        replica.stop_following();
        replica.change_role(primary);
        self.replicas.insert(primary, replica);
    }

    fn demote(&mut self, primary: Role, standby: Role) {
        let mut replica = self.end(primary).expect("a primary that trades has its state");
        replica.change_role(standby);
        self.replicas.insert(standby, replica);
    }

    fn cut(&mut self, primary: Role, wanted: bool) -> Result<Changed, Halt> {
        self.in_touch(primary, |replica| {
            replica.end_loan();
            let (running, state) = replica.at_work().ok_or(NOT_STARTED)?;
            running.cut(state, wanted)
        })
    }

    fn early_changes(&mut self, primary: Role) -> Vec<Bytes> {
        self.at_work(primary).map_or(Vec::new(), |(_, state)| state.take_early_chunks())
    }

    fn copy_snapshot(&mut self, standby: Role, from: WorkerId, cut: Tick, checkpoint: Tick, is_thin: bool) {
        // A task that is only being moved is protected meanwhile, and its next primary should have every file.
        let is_awaited = self.assignment.tasks[standby.task.index()].moving.is_none();
        let precedence = if is_awaited { Precedence::Awaited } else { Precedence::Yielding };
        let may_be_lazy = is_thin || is_awaited && checkpoint != Tick::ZERO;
        let store = may_be_lazy.then(|| self.instance().checkpoints.of(standby.task).clone());
        let keeper = self.keeper(standby, checkpoint);
        let copying = (keeper.copying(is_thin), is_thin);
        let (source, (first_primary, is_replaced)) = (self.source(standby, from, cut), tokio::sync::oneshot::channel());
        let copy = snapshot_copy::copy(self.process.clone(), standby, source, precedence, store, copying, is_replaced);
        let (job, background) = (&self.process.job, BackgroundTask::start(&self.process.transfers, copy));
        let cache = job.program.broadcast_cache(job.topology.locate(standby.task).0);
        self.replicas.insert(
            standby,
            Replica {
                cache,
                first_primary: Some(first_primary),
                ..Replica::new(&self.process, standby, keeper, background, true)
            },
        );
    }

    fn follow_files(&mut self, standby: Role, from: WorkerId, checkpoint: Tick) {
        let keeper = self.replica(standby).keeper().holder();
        let (process, source) = (self.process.clone(), self.source(standby, from, checkpoint));
        let follow =
            move |mark| Some(process.bulk.start(snapshot_copy::follow(process.clone(), standby, source, keeper, mark)));
        self.replica(standby).follow_when_applied(Box::new(follow));
    }

    fn mark_checkpoint(&mut self, standby: Role, checkpoint: Tick) {
        let note = self.replica(standby).keeper().marker(checkpoint);
        let follow = |mark| {
            note(mark);
            None
        };
        self.replica(standby).follow_when_applied(Box::new(follow));
    }

    fn follow_checkpoint(&mut self, standby: Role, checkpoint: Tick) {
        self.replica(standby).keeper().be_thin(checkpoint);
    }

    fn fill(&mut self, standby: Role) {
        self.replica(standby).keeper().be_whole();
    }

    fn counts_on(&self) -> Option<Tick> {
        let of_replicas = self.replicas.values().filter_map(|replica| replica.keeper().counts_on());
        of_replicas.chain(self.uploads.counts_on()).min()
    }

    fn hold(&mut self, standby: Role, chunk: Bytes) {
        let is_disk_full = self.process.disk_space.is_full();
        let replica = self.replica(standby);
        replica.overdraft_bytes = if is_disk_full { replica.overdraft_bytes + chunk.len() as u64 } else { 0 };
        replica.pending_changes.push(chunk).unwrap_or_else(|error| die(error));
    }

    fn apply(&mut self, standby: Role, size_bytes: usize) {
        self.replica(standby).pending_changes.complete(size_bytes as u64);
    }

    fn forget(&mut self, standby: Role) {
        self.replica(standby).pending_changes.forget_incomplete();
        self.replica(standby).stop_following();
    }

    fn is_behind(&mut self, standby: Role) -> bool {
        self.replicas[&standby].is_behind(&self.process.disk_space)
    }

    fn lacks_files(&self) -> bool {
        self.replicas.values().any(Replica::is_incomplete)
    }

    fn is_reading_checkpoint(&self) -> bool {
        self.replicas.values().any(|replica| replica.keeper().is_filling_for_restore())
    }

    fn lacks_room(&self) -> bool {
        self.lacks_room
    }
}

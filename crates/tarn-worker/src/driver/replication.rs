//! Keeping a standby's state in step with its primary's, and passing a state from one role to the next.

use super::{NOT_STARTED, WorkerDriver};
use crate::replica::{Follow, Replica};
use crate::restore::graft::Grafting;
use crate::restore::snapshot_copy::{self, Source};
use crate::restore::thin_copy::ThinCopy;
use bytes::Bytes;
use tarn_protocol::worker::{Changed, Replication};
use tarn_protocol::{Halt, Placement, Role, Tick, WorkerId};
use tarn_runtime::threads::{BackgroundTask, die};
use tarn_state::{Precedence, State};

impl WorkerDriver {
    fn source(&self, standby: Role, worker: WorkerId, cut: Tick) -> Source {
        let address = self.links.address(worker).expect("a primary is a member").to_owned();
        Source { worker, address, id: self.snapshot_id(standby, cut) }
    }

    fn thin_copy(&self, standby: Role, checkpoint: Tick) -> ThinCopy {
        let store = self.instance().checkpoints.of(standby.task).clone();
        ThinCopy::begin(&self.process, standby, self.snapshot_id(standby, checkpoint), store)
    }

    fn follow_when_applied(&mut self, standby: Role, checkpoint: Tick, follow: Follow) {
        let complete = self.checkpoint;
        self.replica(standby).marks.retain(|cut, _| *cut >= complete);
        self.replica(standby).follow_when_applied(checkpoint, follow);
    }

    fn thin(&mut self, standby: Role) -> &ThinCopy {
        self.replica(standby).thin.as_ref().expect("it has been made thin")
    }
}

impl Replication for WorkerDriver {
    fn retire(&mut self, role: Role) {
        let ended = self.end(role);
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
        if let Some(graft) = replica.graft(self.checkpoint) {
            let (id, store) =
                (self.snapshot_id(primary, self.checkpoint), self.instance().checkpoints.of(primary.task).clone());
            replica.grafting = Some(Grafting::begin(&self.process, primary, id, store, graft));
        }
        self.replicas.insert(primary, replica);
    }

    fn demote(&mut self, primary: Role, standby: Role) {
        let replica = self.end(primary).expect("a primary that trades has its state");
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

    fn copy_snapshot(&mut self, standby: Role, from: WorkerId, cut: Tick, thin_at: Option<Tick>) {
        // A task that is only being moved is protected meanwhile, and its next primary should have every file.
        let is_awaited = self.assignment.tasks[standby.task.index()].moving.is_none();
        let precedence = if is_awaited { Precedence::Awaited } else { Precedence::Yielding };
        let is_urgent = is_awaited && self.checkpoint != Tick::ZERO;
        let checkpoint = thin_at.or(is_urgent.then_some(self.checkpoint));
        let checkpoint = checkpoint.map(|tick| (self.instance().checkpoints.of(standby.task).clone(), tick));
        let thin = thin_at.map(|checkpoint| self.thin_copy(standby, checkpoint));
        let joining = thin.as_ref().map(ThinCopy::joining);
        let (source, (first_primary, is_replaced)) = (self.source(standby, from, cut), tokio::sync::oneshot::channel());
        let copy =
            snapshot_copy::copy(self.process.clone(), standby, source, precedence, checkpoint, joining, is_replaced);
        let (job, background) = (&self.process.job, BackgroundTask::start(&self.process.transfers, copy));
        let cache = job.program.broadcast_cache(job.topology.locate(standby.task).0);
        self.replicas.insert(
            standby,
            Replica {
                cache,
                thin,
                first_primary: Some(first_primary),
                ..Replica::new(&self.process, standby, background, true)
            },
        );
    }

    fn follow_files(&mut self, standby: Role, from: WorkerId, checkpoint: Tick) {
        // It would leave out the files that its parts have, though it is downloading only those that it needed before.
        if self.replica(standby).thin.as_ref().is_some_and(ThinCopy::is_filling) {
            return;
        }
        let (process, source) = (self.process.clone(), self.source(standby, from, checkpoint));
        let follow =
            move |mark| Some(process.bulk.start(snapshot_copy::follow(process.clone(), standby, source, mark)));
        self.follow_when_applied(standby, checkpoint, Box::new(follow));
    }

    fn mark_checkpoint(&mut self, standby: Role, checkpoint: Tick) {
        let note = self.thin(standby).marker(checkpoint);
        let follow = |mark| {
            note(mark);
            None
        };
        self.follow_when_applied(standby, checkpoint, Box::new(follow));
    }

    fn follow_checkpoint(&mut self, standby: Role, checkpoint: Tick) {
        let thin = self.replica(standby).thin.take().unwrap_or_else(|| self.thin_copy(standby, checkpoint));
        self.replica(standby).thin.insert(thin).follow(standby, checkpoint);
    }

    fn fill(&mut self, standby: Role) {
        self.thin(standby).fill();
    }

    fn counts_on(&self) -> Option<Tick> {
        self.replicas.values().filter_map(|replica| replica.thin.as_ref()?.counts_on()).min()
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
        let mut standbys = self.replicas.values().filter(|replica| !replica.startup.is_running());
        let is_filling = self.replicas.values().any(|it| it.thin.as_ref().is_some_and(ThinCopy::is_filling));
        is_filling
            || self.process.lending.is_borrowing()
            || standbys.any(|it| it.state.as_ref().is_some_and(State::is_warming))
    }

    fn lacks_room(&self) -> bool {
        self.lacks_room
    }
}

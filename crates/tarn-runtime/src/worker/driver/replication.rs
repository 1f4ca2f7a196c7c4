//! Keeping a standby's state in step with its primary's, and passing a state from one role to the next.

use super::{NOT_STARTED, WorkerDriver};
use crate::threads::{BackgroundTask, die};
use crate::worker::checkpoint::{local_copies, snapshot_copy, store_io};
use crate::worker::replica::Replica;
use crate::worker::schedule::Work;
use bytes::Bytes;
use tarn_protocol::worker::{Changed, Replication};
use tarn_protocol::{Role, Tick, WorkerId};
use tarn_state::{Chore, State};

impl Replication for WorkerDriver {
    fn retire(&mut self, role: Role) {
        let Some(Replica { state, mirror, .. }) = self.end(role) else { return };
        self.mirrors.discard(mirror);
        if let Some(state) = state {
            self.uploads.let_go(&self.process.leftovers, role.task, state);
        }
    }

    fn set_aside(&mut self, role: Role) -> Option<Bytes> {
        let mut replica = self.end(role)?;
        self.mirrors.discard(replica.mirror.take());
        let keys = replica.state.as_mut().and_then(State::take_changed_keys);
        self.replicas.insert(role, replica);
        keys
    }

    fn reuse(&mut self, former: Role, standby: Role) {
        let replica = self.replicas.remove(&former).expect("it has been set aside");
        self.begin_standby(standby, Replica { is_joining: true, ..replica });
    }

    fn reuse_checkpoint(&mut self, standby: Role, checkpoint: Tick) {
        let id = local_copies::id_in(&self.assignment, checkpoint, standby.task);
        let work = store_io::reuse(self.process.clone(), standby, self.process.local.get(id));
        let background = BackgroundTask::start(&self.process.bulk, work);
        self.begin_standby(standby, Replica::new(&self.process, standby, background, true));
    }

    fn promote(&mut self, standby: Role, primary: Role) {
        let mut replica = self.replicas.remove(&standby).expect("a promotable standby has its state");
        replica.end_loan();
        self.replicas.insert(primary, replica);
    }

    fn demote(&mut self, primary: Role, standby: Role) {
        let replica = self.end(primary).expect("a primary that trades has its state");
        self.replicas.insert(standby, replica);
    }

    fn cut(&mut self, primary: Role, wanted: bool) -> Result<Changed, String> {
        self.replica(primary).end_loan();
        let (running, state) = self.at_work(primary).ok_or(NOT_STARTED)?;
        running.cut(state, wanted)
    }

    fn early_changes(&mut self, primary: Role, room_bytes: usize) -> Vec<Bytes> {
        if self.is_resending_rows(primary)
            && let Some(_turn) = self.scheduler.try_turn(Chore::Rebuild)
        {
            let deadline = self.scheduler.deadline(Work::Turn);
            let is_left = self.replica(primary).resend_until(deadline, room_bytes);
            self.pacing.note_backlog(is_left);
        }
        self.at_work(primary).map_or(Vec::new(), |(_, state)| state.take_early_chunks())
    }

    fn keys_since(&mut self, primary: Role, checkpoint: Tick, limit_bytes: usize) -> Option<Bytes> {
        self.replica(primary).state.as_ref()?.keys_since(primary.task, checkpoint, limit_bytes)
    }

    fn resend_rows(&mut self, primary: Role, keys: Vec<Bytes>) -> bool {
        let replica = self.replica(primary);
        replica.is_worth_resending(&keys).then(|| replica.to_resend.add(keys)).is_some()
    }

    fn is_resending_rows(&mut self, primary: Role) -> bool {
        !self.replica(primary).to_resend.is_done()
    }

    fn copy_snapshot(&mut self, standby: Role, from: WorkerId, cut: Tick) {
        let address = self.links.address(from).expect("a primary is a member").to_owned();
        let background = BackgroundTask::start(
            &self.process.bulk,
            snapshot_copy::copy(self.process.clone(), standby, from, address, cut),
        );
        self.begin_standby(standby, Replica::new(&self.process, standby, background, true));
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

    fn apply_to_stale(&mut self, standby: Role, chunk: Bytes) {
        let size_bytes = chunk.len();
        self.hold(standby, chunk);
        self.apply(standby, size_bytes);
        let replica = self.replica(standby);
        replica.stale_bytes = replica.pending_changes.complete_bytes();
    }

    fn forget(&mut self, standby: Role) {
        self.replica(standby).pending_changes.forget_incomplete();
    }

    fn is_behind(&mut self, standby: Role) -> bool {
        self.replicas[&standby].is_behind(&self.process.disk_space)
    }

    fn lacks_room(&self) -> bool {
        self.lacks_room
    }
}

//! Writing a task's part of a checkpoint, and starting from one.

use super::{Replica, SimDriver, Upload};
use crate::job::Rows;
use crate::world::{Call, Cargo, Due, Node, Packet, Reply};
use bytes::Bytes;
use std::time::Duration;
use tarn_protocol::background::Chore;
use tarn_protocol::worker::{Checkpointing, Event};
use tarn_protocol::{Role, TaskId, Tick};

impl SimDriver<'_> {
    pub(super) fn call_to_restore(&mut self, call: Call) {
        match self.world.setup.restore_time {
            Duration::ZERO => self.world.call(self.me, call),
            longest => {
                let (delay, to) = (self.world.up_to(longest), Node::Store(call.store()));
                self.world.schedule(delay, Due::Arrival(Packet { from: self.me, to, cargo: Cargo::Call(call) }));
            }
        }
    }
}

impl Checkpointing for SimDriver<'_> {
    fn restore(&mut self, primary: Role, checkpoint: Tick, _: Option<&tarn_protocol::Waiver>) {
        let is_empty = checkpoint == Tick::ZERO;
        self.begin(primary, Replica { rows: is_empty.then(Rows::new), restored: checkpoint, ..Replica::default() });
        let call = if is_empty { Call::ReadLedger(primary, None) } else { Call::Download(primary, checkpoint) };
        self.call_to_restore(call);
    }

    /// Every version of the simulated job has the same tasks, so each inherits from its namesake.
    fn inherit(&mut self, primary: Role, _: &str, checkpoint: Tick, _: Option<&tarn_protocol::Waiver>) {
        self.begin(primary, Replica { is_inheriting: true, restored: checkpoint, ..Replica::default() });
        self.call_to_restore(Call::Download(primary, checkpoint));
    }

    fn keep_snapshot(&mut self, primary: Role, cut: Tick, _: Chore) {
        let mut files = self.replica(primary).files.clone();
        files.write(self.world.now, (primary, cut), &self.stages(primary).rows);
        assert!(self.replica(primary).snapshots.insert(cut, files.clone()).is_none(), "a cut is recorded once");
        self.take_files(primary, cut, files, true);
    }

    fn release_snapshot(&mut self, primary: Role, cut: Tick) {
        self.replica(primary).snapshots.remove(&cut).expect("only a kept snapshot is released");
    }

    fn upload(&mut self, primary: Role, checkpoint: Tick, part: Bytes) {
        let replica = self.replica(primary);
        let files = replica.snapshots.get(&checkpoint).expect("only a kept snapshot is uploaded").clone();
        let contents = Some((primary, files, part));
        self.uploads.insert(primary.task, Upload { checkpoint, contents, base: Tick::ZERO });
    }

    fn name_base(&mut self, task: TaskId, base: Tick) {
        let upload = self.uploads.get_mut(&task).expect("only an upload that has begun has a base");
        upload.base = base;
        let delay = self.world.up_to(self.world.setup.upload_time);
        let cargo = Cargo::Upload(task, upload.checkpoint);
        self.world.schedule(delay, Due::Arrival(Packet { from: self.me, to: self.me, cargo }));
    }

    fn cancel_upload(&mut self, task: TaskId) {
        self.uploads.remove(&task).expect("only an upload that has begun is cancelled");
    }

    fn keep_reserve(&mut self, standby: Role) {
        let replica = self.replica(standby);
        replica.reserve = replica.rows.clone();
    }

    fn drop_reserve(&mut self, task: TaskId) {
        self.replicas.iter_mut().filter(|(role, _)| role.task == task).for_each(|(_, replica)| replica.reserve = None);
    }

    fn upload_reserve(&mut self, heir: Role, checkpoint: Tick, base: Tick, part: Bytes) {
        let (mut files, reserve) = (self.replica(heir).files.clone(), self.replica(heir).reserve.take());
        let Some(rows) = reserve else {
            self.uploads.insert(heir.task, Upload { checkpoint, contents: None, base });
            return self.later(self.me, Cargo::Reply(Reply::Event(Event::ReserveLost(heir, checkpoint))));
        };
        files.write(self.world.now, (heir, checkpoint), &rows);
        self.uploads.insert(heir.task, Upload { checkpoint, contents: Some((heir, files, part)), base });
        self.name_base(heir.task, base);
    }

    fn await_part(&mut self, heir: Role, checkpoint: Tick) {
        self.uploads.insert(heir.task, Upload { checkpoint, contents: None, base: Tick::ZERO });
        self.world.call(self.me, Call::FindPart(heir, checkpoint));
    }
}

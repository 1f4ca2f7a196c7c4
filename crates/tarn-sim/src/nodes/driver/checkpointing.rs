//! Writing a task's part of a checkpoint, and starting from one.

use super::{Replica, SimDriver, Upload};
use crate::job::Rows;
use crate::nodes::key_log::KeyLog;
use crate::world::{Call, Cargo, Due, Node, Packet};
use bytes::Bytes;
use std::time::Duration;
use tarn_protocol::background::Chore;
use tarn_protocol::worker::Checkpointing;
use tarn_protocol::{Role, TaskId, Tick};

impl SimDriver<'_> {
    fn call_to_restore(&mut self, call: Call) {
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
        let (is_empty, local_rows) = (checkpoint == Tick::ZERO, self.open_local(primary.task, checkpoint));
        let key_log = if is_empty { KeyLog::default() } else { KeyLog::at(checkpoint) };
        self.begin(primary, Replica { rows: is_empty.then(Rows::new), local_rows, key_log, ..Replica::default() });
        let call = if is_empty { Call::ReadLedger(primary, None) } else { Call::Download(primary, checkpoint) };
        self.call_to_restore(call);
    }

    /// Every version of the simulated job has the same tasks, so each inherits from its namesake.
    fn inherit(&mut self, primary: Role, _: &str, checkpoint: Tick, _: Option<&tarn_protocol::Waiver>) {
        let local_rows = self.open_local(primary.task, checkpoint);
        self.begin(primary, Replica { is_inheriting: true, local_rows, ..Replica::default() });
        self.call_to_restore(Call::Download(primary, checkpoint));
    }

    fn keep_snapshot(&mut self, primary: Role, cut: Tick, _: Chore) {
        let (rows, replica) = (self.stages(primary).rows.clone(), self.replica(primary));
        replica.key_log.note_cut(cut);
        assert!(replica.snapshots.insert(cut, (rows, replica.key_log.clone())).is_none(), "a cut is recorded once");
    }

    fn release_snapshot(&mut self, primary: Role, cut: Tick) {
        self.replica(primary).snapshots.remove(&cut).expect("only a kept snapshot is released");
    }

    fn upload(&mut self, primary: Role, checkpoint: Tick, part: Bytes) {
        let replica = self.replica(primary);
        let rows = replica.snapshots.get(&checkpoint).expect("only a kept snapshot is uploaded").0.clone();
        self.keep_locally(primary.task, checkpoint, rows.clone(), true);
        let contents = Some((primary, rows, part));
        self.uploads.insert(primary.task, Upload { checkpoint, contents, base: Tick::ZERO });
    }

    fn name_base(&mut self, task: TaskId, base: Tick) {
        let upload = self.uploads.get_mut(&task).expect("only an upload that has begun has a base");
        upload.base = base;
        let delay = self.world.up_to(self.world.setup.upload_time);
        let cargo = Cargo::Upload(task, upload.checkpoint);
        self.world.schedule(delay, Due::Arrival(Packet { from: self.me, to: self.me, cargo }));
    }

    fn note_checkpoint(&mut self, complete: Tick) {
        self.replicas.values_mut().for_each(|replica| replica.key_log.trim_before(complete));
    }

    fn cancel_upload(&mut self, task: TaskId) {
        self.uploads.remove(&task).expect("only an upload that has begun is cancelled");
    }

    fn reach_checkpoint(&mut self, standby: Role, checkpoint: Tick) {
        if let Some(rows) = self.replica(standby).rows.clone() {
            self.replica(standby).key_log.note_cut(checkpoint);
            self.keep_locally(standby.task, checkpoint, rows, false);
        }
    }
}

//! Keeping a standby's state in step with its primary's, and passing a state from one role to the next.

use super::{RESEND_PERMILLE, Replica, SimDriver};
use crate::job;
use crate::nodes::key_log::KeyLog;
use crate::nodes::node_of;
use crate::world::{Cargo, Reply};
use bytes::Bytes;
use tarn_protocol::worker::{Changed, Event, Replication};
use tarn_protocol::{Role, Tick, WorkerId};

impl Replication for SimDriver<'_> {
    fn retire(&mut self, role: Role) {
        let had_state = self.replicas.remove(&role).is_some_and(|it| it.rows.is_some() || it.stages.is_some());
        if had_state && self.world.setup.leaves_files {
            self.leftovers.insert(role.task);
        }
    }

    fn set_aside(&mut self, role: Role) -> Option<Bytes> {
        let replica = Some(self.replica(role)).filter(|replica| !replica.is_damaged)?;
        let (rows, keys) = match &replica.stages {
            Some(stages) => (stages.rows.clone(), replica.cut(false).keys),
            None => (replica.rows.clone()?, Some(Bytes::new())),
        };
        *replica = Replica { rows: Some(rows), key_log: std::mem::take(&mut replica.key_log), ..Replica::default() };
        keys
    }

    fn reuse(&mut self, former: Role, standby: Role) {
        let replica = self.replicas.remove(&former).expect("only a state that was set aside is reused");
        self.leftovers.remove(&standby.task);
        self.begin(standby, replica);
        self.later(self.me, Cargo::Reply(Reply::Event(Event::CaughtUp(standby))));
    }

    fn reuse_checkpoint(&mut self, standby: Role, checkpoint: Tick) {
        let (rows, _) = self.local.get(&(checkpoint, standby.task)).expect("a copy that was offered is needed").clone();
        self.leftovers.remove(&standby.task);
        self.begin(standby, Replica { rows: Some(rows), key_log: KeyLog::at(checkpoint), ..Replica::default() });
        let is_damaged = self.world.chance(self.world.setup.balk_permille);
        if is_damaged {
            self.local.remove(&(checkpoint, standby.task));
            self.replica(standby).is_damaged = true;
        }
        let event = if is_damaged { Event::CopyUnusable(standby) } else { Event::CaughtUp(standby) };
        self.later(self.me, Cargo::Reply(Reply::Event(event)));
    }

    fn promote(&mut self, standby: Role, primary: Role) {
        let replica = self.replicas.remove(&standby).expect("only a standby that has state is promoted");
        assert!(!replica.is_damaged, "a standby that has not caught up is never promoted");
        assert!(replica.held.is_empty(), "what is held has been applied or forgotten by then");
        self.begin(primary, replica);
    }

    fn demote(&mut self, primary: Role, standby: Role) {
        let rows = Some(self.stages(primary).rows.clone());
        let key_log = self.replicas.remove(&primary).expect("it has its stages").key_log;
        self.begin(standby, Replica { rows, key_log, ..Replica::default() });
    }

    fn cut(&mut self, primary: Role, wanted: bool) -> Result<Changed, String> {
        assert!(self.replica(primary).is_ready, "a primary runs only once it is ready");
        let mut changed = self.replica(primary).cut(wanted);
        changed.keys.take_if(|_| self.world.chance(self.world.setup.balk_permille / 4));
        self.stages(primary).resend_one();
        if let Some(event_time) = &self.replica(primary).event_time {
            changed.memo = event_time.add_to_memo(&changed.memo);
        }
        Ok(changed)
    }

    fn early_changes(&mut self, primary: Role, room_bytes: usize) -> Vec<Bytes> {
        let is_due = self.replica(primary).is_ready && self.world.chance(self.world.setup.balk_permille);
        if self.replica(primary).is_ready && self.world.chance(RESEND_PERMILLE) && room_bytes > 0 {
            self.stages(primary).resend_one();
        }
        if is_due { self.stages(primary).take_changes(true) } else { Vec::new() }
    }

    fn keys_since(&mut self, primary: Role, checkpoint: Tick, limit_bytes: usize) -> Option<Bytes> {
        self.replica(primary).key_log.since(checkpoint).filter(|keys| keys.len() <= limit_bytes)
    }

    fn resend_rows(&mut self, primary: Role, keys: Vec<Bytes>) -> bool {
        let keys = keys.iter().filter(|keys| !keys.is_empty()).flat_map(|keys| job::decode::<Vec<u32>>(keys));
        self.stages(primary).to_resend.extend(keys);
        true
    }

    fn is_resending_rows(&mut self, primary: Role) -> bool {
        !self.stages(primary).to_resend.is_empty()
    }

    fn copy_snapshot(&mut self, standby: Role, from: WorkerId, cut: Tick) {
        self.leftovers.remove(&standby.task);
        self.begin(standby, Replica::default());
        self.later(node_of(from), Cargo::Fetch(standby, cut));
    }

    fn hold(&mut self, standby: Role, chunk: Bytes) {
        self.replica(standby).held.push_back(chunk);
    }

    fn apply(&mut self, standby: Role, mut size_bytes: usize) {
        let replica = self.replica(standby);
        while size_bytes > 0 {
            let chunk = replica.held.pop_front().expect("only what is held is applied");
            size_bytes = size_bytes.checked_sub(chunk.len()).expect("a cut is made of whole chunks");
            match replica.rows {
                Some(_) => replica.apply(&chunk),
                None => replica.pending_changes.push(chunk),
            }
        }
    }

    fn apply_to_stale(&mut self, standby: Role, chunk: Bytes) {
        self.replica(standby).apply(&chunk);
    }

    fn forget(&mut self, standby: Role) {
        self.replica(standby).held.clear();
    }

    fn is_behind(&mut self, _: Role) -> bool {
        self.world.chance(self.world.setup.balk_permille)
    }

    fn lacks_room(&self) -> bool {
        self.is_disk_full
    }
}

//! Keeping a standby's state in step with its primary's, and passing a state from one role to the next.

use super::{Replica, SimDriver};
use crate::nodes::node_of;
use crate::world::{Call, Cargo};
use bytes::Bytes;
use tarn_protocol::worker::{Changed, Replication};
use tarn_protocol::{Halt, Role, Tick, WorkerId};

impl Replication for SimDriver<'_> {
    fn retire(&mut self, role: Role) {
        self.replicas.remove(&role);
    }

    fn promote(&mut self, standby: Role, primary: Role) {
        let replica = self.replicas.remove(&standby).expect("only a standby that has state is promoted");
        assert!(replica.held.is_empty(), "what is held has been applied or forgotten by then");
        self.begin(primary, replica);
    }

    fn demote(&mut self, primary: Role, standby: Role) {
        let rows = Some(self.stages(primary).rows.clone());
        let Replica { files, thin, reserve, .. } = self.replicas.remove(&primary).expect("it has its stages");
        self.begin(standby, Replica { rows, files, thin, reserve, ..Replica::default() });
    }

    fn cut(&mut self, primary: Role, wanted: bool) -> Result<Changed, Halt> {
        let mut changed = self.stages(primary).cut(wanted);
        if let Some(event_time) = &self.replica(primary).event_time {
            changed.meta = event_time.add_to_meta(&changed.meta);
        }
        Ok(changed)
    }

    fn early_changes(&mut self, primary: Role) -> Vec<Bytes> {
        let is_due = self.replica(primary).is_ready && self.world.chance(self.world.setup.balk_permille);
        if is_due { self.stages(primary).take_changes(true) } else { Vec::new() }
    }

    fn copy_snapshot(&mut self, standby: Role, from: WorkerId, cut: Tick, checkpoint: Tick, is_thin: bool) {
        self.begin(standby, Replica { joins_at: Some(checkpoint), ..Replica::default() });
        if is_thin {
            self.thin_of(standby, checkpoint);
        }
        self.later(node_of(from), Cargo::Fetch(standby, cut));
    }

    fn follow_files(&mut self, standby: Role, from: WorkerId, checkpoint: Tick) {
        let replica = self.replica(standby);
        replica.following = replica.rows.clone().map(|rows| (checkpoint, rows));
        if replica.following.is_some() {
            self.later(node_of(from), Cargo::Follow(standby, checkpoint));
        }
    }

    fn mark_checkpoint(&mut self, standby: Role, checkpoint: Tick) {
        let Replica { rows, thin, .. } = self.replica(standby);
        let thin = thin.as_mut().filter(|thin| !thin.is_filling).expect("only a thin standby marks a checkpoint");
        thin.marks.extend(rows.clone().map(|rows| (checkpoint, rows)));
    }

    fn follow_checkpoint(&mut self, standby: Role, checkpoint: Tick) {
        assert!(checkpoint <= self.world.stores.record.progress.checkpoint, "only a complete checkpoint is followed");
        self.thin_of(standby, checkpoint);
        self.world.call(self.me, Call::ReadPart(standby.task, checkpoint));
    }

    fn fill(&mut self, standby: Role) {
        self.begin_filling(standby);
    }

    fn counts_on(&self) -> Option<Tick> {
        self.replicas.values().filter_map(Replica::counts_on).min()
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

    fn forget(&mut self, standby: Role) {
        self.replica(standby).held.clear();
    }

    fn is_behind(&mut self, _: Role) -> bool {
        self.world.chance(self.world.setup.balk_permille)
    }

    fn lacks_files(&self) -> bool {
        let is_filling = |replica: &Replica| replica.thin.as_ref().is_some_and(|thin| thin.is_filling);
        self.world.lacking_files == Some(self.me) || self.replicas.values().any(is_filling)
    }

    fn is_reading_checkpoint(&self) -> bool {
        // Its restores end only when they have every file.
        false
    }

    fn lacks_room(&self) -> bool {
        self.is_disk_full
    }
}

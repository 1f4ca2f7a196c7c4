//! Writing final output to its store.

use super::SimDriver;
use crate::world::Call;
use tarn_protocol::Role;
use tarn_protocol::worker::{Commit, Committing};

impl Committing for SimDriver<'_> {
    fn open_sink(&mut self, primary: Role) {
        let replica = self.replica(primary);
        (replica.writer, replica.appender) = (None, None);
        self.world.call(self.me, Call::Open(primary));
    }

    fn read_owner(&mut self, primary: Role) {
        let early = self.replica(primary).owner_read.take();
        self.world.call(self.me, Call::ReadOwner(primary, early));
    }

    fn prepare_commit(&mut self, _: Role) -> bool {
        true
    }

    fn commit(&mut self, sink: Role, commit: Commit) {
        self.check_split("a transaction", &commit.frames, self.world.setup.config.limits.commit_bytes);
        if let Some(appender) = self.replicas.get_mut(&sink).and_then(|replica| replica.appender.as_mut()) {
            return appender.commit(self.world, commit);
        }
        let writer = self.replica(sink).writer.expect("a sink commits only once it is open");
        self.world.call(self.me, Call::Commit { sink, writer, commit });
    }

    fn is_stand_in(&mut self, sink: Role) -> bool {
        self.replicas.get(&sink).and_then(|replica| replica.appender.as_ref()).is_some_and(|it| it.machine.is_stand_in)
    }

    fn has_writer_failed(&mut self, sink: Role) -> bool {
        self.replicas.get(&sink).and_then(|replica| replica.appender.as_ref()).is_some_and(|it| it.has_failed)
    }

    fn recorded_frames(&mut self, sink: Role) -> Option<u64> {
        Some(self.replicas.get(&sink)?.appender.as_ref()?.machine.recorded())
    }

    fn flush_sink(&mut self, sink: Role, count: u64, closes: bool) -> bool {
        let appender = self.replicas.get_mut(&sink).and_then(|replica| replica.appender.as_mut());
        appender.map(|appender| appender.flush(self.world, count, closes)).is_some()
    }
}

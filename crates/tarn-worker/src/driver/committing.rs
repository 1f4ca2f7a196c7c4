//! Writing final output to its store.

use super::WorkerDriver;
use crate::sink::Call;
use tarn_protocol::Role;
use tarn_protocol::worker::{Commit, Committing};

impl Committing for WorkerDriver {
    fn open_sink(&mut self, primary: Role) {
        self.sink(primary).call(Call::Open);
    }

    fn read_owner(&mut self, primary: Role) {
        self.sink(primary).call(Call::ReadOwner);
    }

    fn prepare_commit(&mut self, primary: Role) -> bool {
        self.sink(primary).prepare()
    }

    fn commit(&mut self, primary: Role, commit: Commit) {
        self.process.counters.commits.add(1);
        self.sink(primary).call(Call::Commit(commit));
    }

    fn is_stand_in(&mut self, primary: Role) -> bool {
        self.sink(primary).is_stand_in()
    }

    fn has_writer_failed(&mut self, primary: Role) -> bool {
        self.sink(primary).has_failed()
    }

    fn recorded_frames(&mut self, primary: Role) -> Option<u64> {
        self.sink(primary).recorded()
    }

    fn flush_sink(&mut self, primary: Role, count: u64, closes: bool) -> bool {
        self.sink(primary).call(Call::Flush { count, closes });
        true
    }
}

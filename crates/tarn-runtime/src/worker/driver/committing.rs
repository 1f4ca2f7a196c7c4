//! Writing final output to its store.

use super::WorkerDriver;
use crate::worker::sink::Call;
use bytes::Bytes;
use tarn_connectors::Position;
use tarn_protocol::worker::Committing;
use tarn_protocol::{Role, Tick};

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

    fn commit(&mut self, primary: Role, frames: Vec<Bytes>, count: u64, frontier: Tick) {
        self.process.counters.commits.add(1);
        self.sink(primary).call(Call::Commit(frames, Position { count, frontier }));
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

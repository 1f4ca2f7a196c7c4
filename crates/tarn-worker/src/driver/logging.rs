//! The two logs that leave memory: decisions in the ledger, and sent frames in the archive.

use super::WorkerDriver;
use crate::net::sent_log_files::Request;
use bytes::Bytes;
use tarn_connectors::spawn_eagerly;
use tarn_protocol::worker::Logging;
use tarn_protocol::{Role, TaskId};
use tarn_runtime::threads::dying_on_panic;

/// The event loop sends a write of this size itself, without waiting for the ledger's thread. A larger one would hold up steps.
const EAGER_BYTES_MAX: usize = 32 << 10;

impl Logging for WorkerDriver {
    fn write_ledger(&mut self, write: u64, entries: Vec<(TaskId, Bytes)>) {
        let size_bytes = entries.iter().map(|(_, entry)| entry.len()).sum();
        self.process.counters.decision_bytes_to_ledger.add(size_bytes);
        self.process.counters.decision_bytes.add(size_bytes);
        let writers = entries.iter().filter_map(|(task, _)| self.primary_of(*task)).collect();
        let entries = entries.into_iter().map(|(task, entry)| (self.assignment.ledger_key(task), entry)).collect();
        let work = crate::ledger::write_ledger(self.process.clone(), self.instance(), write, entries, writers);
        match Box::pin(dying_on_panic(work)) {
            work if size_bytes <= EAGER_BYTES_MAX => spawn_eagerly(&self.process.ledger, work),
            work => drop(self.process.ledger.spawn(work)),
        }
    }

    fn read_ledger(&mut self, primary: Role, page: usize) {
        let pages = self.replica(primary).ledger_pages.clone().expect("they came before the word of them");
        let process = self.process.clone();
        self.process.stores.spawn_blocking(move || crate::ledger::read_ledger_page(&process, primary, &pages, page));
    }

    fn read_after_seal(&mut self, primary: Role) {
        self.process.stores.spawn(crate::ledger::read_after_seal(self.process.clone(), self.instance(), primary));
    }

    fn archive(&mut self, primary: Role, channel: usize, first: u64, frames: Vec<Bytes>) {
        self.archive.request(Request::Write { primary, channel, first, frames });
    }

    fn unarchive(&mut self, primary: Role, channel: usize, first: u64, limit_bytes: usize) {
        self.archive.request(Request::Read { primary, channel, first, limit_bytes });
    }

    fn trim_archive(&mut self, primary: Role, firsts: &[u64]) {
        self.archive.request(Request::Trim { primary, firsts: firsts.to_vec() });
    }

    fn archive_needs_cut(&self) -> bool {
        self.archive.needs_cut(self.process.disk_space.is_full())
    }
}

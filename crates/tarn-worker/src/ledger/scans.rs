//! Reading the ledger for a rollback, once for all the tasks that it has given this worker.
//!
//! Their entries mostly lie together, among those of a few other workers. A scan for each task would have the brokers of a
//! wide job send every entry some twenty-five times.

use super::pages::LedgerPages;
use crate::Process;
use crate::replica::state_dir;
use bytes::Bytes;
use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use tarn_connectors::retry::persist;
use tarn_connectors::{Error, Ledger, Result};
use tarn_protocol::{Assignment, Halt, LedgerKey, Role, TaskId};
use tarn_runtime::threads::{BackgroundTask, die};
use tarn_threads::Mutex;
use tokio::sync::oneshot;

/// A read holds about a quarter of this, which the queues of a task that has not started can spare.
const MEMORY_PER_READ_BYTES: u64 = 32 << 20;

/// One task's share of a scan. The scan ends when no share is left.
pub(crate) struct Share {
    pages: oneshot::Receiver<Result<LedgerPages, Halt>>,
    _scan: Arc<BackgroundTask>,
}

impl Share {
    pub async fn pages(self) -> Result<LedgerPages, Halt> {
        self.pages.await.expect("a scan answers each of its shares")
    }
}

/// The shares that have yet to be taken. The protocol restores the tasks of one appointment in one call, so none is left over,
/// and each scan begins once the rollback has its target.
#[derive(Default)]
pub(crate) struct Scans(Mutex<BTreeMap<Role, Share>>);

impl Scans {
    pub fn share(process: &Arc<Process>, store: Arc<dyn Ledger>, assignment: &Assignment, primary: Role) -> Share {
        let mut shares = process.ledger_scans.0.lock();
        if let Some(share) = shares.remove(&primary) {
            return share;
        }
        let fellows = assignment.placements().filter(|(task, placement)| {
            *task == primary.task || placement.primary == process.me.id && placement.incarnation == primary.since
        });
        let keys = Vec::from_iter(fellows.map(|(task, _)| assignment.ledger_key(task)));
        let roles = Vec::from_iter(keys.iter().map(|key| Role { task: key.task, ..primary }));
        let (replies, answers): (Vec<_>, Vec<_>) = keys.iter().map(|_| oneshot::channel()).unzip();
        let scanner = process.clone();
        let work = async move {
            let mut scanned = persist("read the ledger", || scan(&scanner, &*store, primary, &keys)).await;
            for (key, reply) in keys.iter().zip(replies) {
                let own = scanned.as_mut().map(|all| all.remove(&key.task).expect("each task has pages"));
                drop(reply.send(own.map_err(|reason| reason.clone())));
            }
        };
        // Every commit will wait for the connections that this opens.
        let scan = Arc::new(BackgroundTask::start(&process.ledger, work));
        *shares =
            roles.into_iter().zip(answers).map(|(role, pages)| (role, Share { pages, _scan: scan.clone() })).collect();
        shares.remove(&primary).expect("it is among them")
    }
}

async fn scan(
    process: &Process,
    store: &dyn Ledger,
    one: Role,
    keys: &[LedgerKey],
) -> Result<BTreeMap<TaskId, LedgerPages>> {
    let path = |task| state_dir(process, Role { task, ..one }).with_extension("ledger");
    let unwritable = |task, error: io::Error| match error.kind() {
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded => {
            Error::Unavailable(format!("the disk has no room for {}; free some", path(task).display()))
        }
        _ => die(format_args!("cannot write {}: {error}", path(task).display())),
    };
    // A replay takes no cut, so the pages can have the room of those.
    let room_bytes = process.job.config().limits.unheld_bytes;
    let all = keys.iter().map(|key| (key.task, LedgerPages::new(path(key.task), room_bytes)));
    let all = Mutex::new(BTreeMap::from_iter(all));
    let push = |task, entry: Bytes| {
        let pushed = all.lock().get_mut(&task).expect("it was asked for").push(entry);
        pushed.map_err(|error| unwritable(task, error))
    };
    store.scan_all(keys, process.job.usable_memory_bytes().div_ceil(MEMORY_PER_READ_BYTES) as usize, &push).await?;
    let mut all = all.into_inner();
    all.iter_mut().try_for_each(|(task, pages)| pages.close_page().map_err(|error| unwritable(*task, error)))?;
    Ok(all)
}

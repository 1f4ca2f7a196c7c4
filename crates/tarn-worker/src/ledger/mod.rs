//! A worker's dealings with the ledger: writing its primaries' steps, and reading them back for a rollback.

pub(crate) mod pages;
pub(crate) mod scans;

use crate::Process;
use crate::inbox::Note;
use crate::ledger::pages::LedgerPages;
use crate::ownership::read_record;
use bytes::Bytes;
use std::sync::Arc;
use tarn_connectors::retry::persist;
use tarn_protocol::worker::Event;
use tarn_protocol::{LedgerKey, Role};
use tarn_runtime::job::Instance;
use tarn_runtime::threads::die;

/// It blocks.
pub(crate) fn read_ledger_page(process: &Process, primary: Role, pages: &LedgerPages, page: usize) {
    process.inbox.done(Event::LedgerRead(primary, page, pages.read(page).unwrap_or_else(|error| die(error))));
}

/// `writers` are the primaries whose steps these are.
pub(crate) async fn write_ledger(
    process: Arc<Process>,
    instance: Instance,
    write: u64,
    entries: Vec<(LedgerKey, Bytes)>,
    writers: Vec<Role>,
) {
    if let Err(reason) = persist("write the ledger", || instance.stores.ledger.append(&entries)).await {
        // They report nothing from now on, so the confirmation below only keeps later writes moving.
        writers.into_iter().for_each(|writer| process.inbox.post(Note::Halt(writer, reason.clone())));
    }
    process.inbox.done(Event::InLedger(write));
}

pub(super) async fn read_after_seal(process: Arc<Process>, instance: Instance, primary: Role) {
    match read_record(&process, &instance, primary, None).await {
        Ok(record) => process.inbox.done(Event::ReadAfterSeal(primary, record)),
        Err(reason) => process.inbox.post(Note::Halt(primary, reason)),
    }
}

//! Asking the control store whether a primary has been replaced, after it has fenced its output or the ledger (rules 4 and 10).

use super::Process;
use super::inbox::Note;
use crate::history;
use crate::job::Instance;
use crate::retry::persist;
use std::sync::Arc;
use tarn_connectors::ClaimStore;
use tarn_protocol::message::Store;
use tarn_protocol::worker::Event;
use tarn_protocol::{Record, Role};

/// The record as it is now, which must also descend from the `claim`, if one is given.
pub(super) async fn read_record(
    process: &Process,
    instance: &Instance,
    primary: Role,
    claim: Option<&dyn ClaimStore>,
) -> Result<Record, String> {
    let job = &process.job;
    let read = async {
        match claim {
            Some(store) => persist("check who owns a sink", || history::read_record_for_sink(job, store)).await,
            None => persist("read the control store", || job.read_record()).await,
        }
    };
    let record = process.doubts.during(Store::Control, read).await?;
    // An emptied store would otherwise look like one that has no news.
    if record.assignment.instance != instance.id || record.assignment.epoch < primary.since {
        return Err("the control store has lost this job's record; restore it, or start the job afresh".to_owned());
    }
    Ok(record)
}

pub(super) async fn read_after_seal(process: Arc<Process>, instance: Instance, primary: Role) {
    match read_record(&process, &instance, primary, None).await {
        Ok(record) => process.inbox.done(Event::ReadAfterSeal(primary, record)),
        Err(reason) => process.inbox.post(Note::Halt(primary, reason)),
    }
}

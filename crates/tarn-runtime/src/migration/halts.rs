//! Failures that were stored as a message alone, as they were up to and during format 28. These are the words of the builds
//! that wrote them, so nothing here may change when a message does.

use tarn_protocol::{Cause, Progress, TaskId};

const STORE_LOSS: &str = "a store has lost what it had confirmed";
const LEDGER_LOSS: &str = "the ledger has lost decisions that it confirmed";
const UNRESTORABLE: &str = "cannot restore the state of task ";
const MISSED_DELETIONS: &str = "the job may have missed deletions in input \"";

/// Gives such a failure the cause that the build which stored it would have acted on.
pub(crate) fn with_cause(mut progress: Progress) -> Progress {
    if let Some(halt) = progress.halt.as_mut().filter(|halt| halt.cause == Cause::Unrecorded) {
        halt.cause = cause_in(&halt.message);
    }
    progress
}

fn cause_in(message: &str) -> Cause {
    if let Some(rest) = message.strip_prefix(STORE_LOSS) {
        rest.strip_prefix(": ").and_then(task_in).map_or(Cause::StoreLoss, Cause::UnrestorableAfterMigration)
    } else if let Some(task) = task_in(message) {
        Cause::Unrestorable(task)
    } else if message.starts_with(LEDGER_LOSS) {
        Cause::LedgerLoss
    } else if is_stages_own(message) {
        Cause::Stage
    } else if let Some((stream, _)) = message.split_once(MISSED_DELETIONS).and_then(|(_, rest)| rest.split_once('"')) {
        Cause::MissedDeletions(stream.to_owned())
    } else {
        Cause::Other
    }
}

fn task_in(message: &str) -> Option<TaskId> {
    message.strip_prefix(UNRESTORABLE)?.split_once(':')?.0.parse().ok().map(TaskId)
}

fn is_stages_own(message: &str) -> bool {
    let after_name = message.strip_prefix("stage \"").and_then(|rest| rest.split_once('"'));
    after_name.is_some_and(|(_, rest)| rest.starts_with(" failed: "))
}

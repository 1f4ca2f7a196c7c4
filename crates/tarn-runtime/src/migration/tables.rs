//! Refusing a job whose state this build cannot read, while the release that saved it can still go on.

use tarn_connectors::{Error, Result};
use tarn_protocol::{Record, TaskId, Tick};
use tarn_state::SpreadCheckpoints;

pub(super) async fn require_readable(checkpoints: &SpreadCheckpoints, record: &Record) -> Result<()> {
    let tick = record.progress.checkpoint;
    let Some(lack) = tarn_state::LACK_OF_ROCKSDB.filter(|_| tick != Tick::ZERO) else { return Ok(()) };
    for task in (0..record.assignment.tasks.len() as u32).map(TaskId) {
        match checkpoints.of(task).part(task, tick).await {
            Ok(part) if part.needs_rocksdb() => return Err(Error::fatal(format!("{lack}. Nothing has been changed"))),
            Err(tarn_state::Error::Unavailable(reason)) => return Err(Error::Unavailable(reason)),
            // The restore reports a damaged part, together with the ways to go on.
            Ok(_) | Err(_) => {}
        }
    }
    Ok(())
}

//! What a process with `--upgrade` does while the job has no record yet.
//!
//! It may be of the first version, since that flag can be left in place. Or it may be the successor of a version that is
//! still starting, and must then leave that version its folders, its ports and the job. Only the coordinators' notices tell.

use super::{answers, read_notices, read_record};
use crate::job::Job;
use crate::net::Notice;
use crate::polling::Polling;
use crate::refusal::Refusal;
use futures::future::join_all;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const INTERVALS: [Duration; 2] = [Duration::from_millis(20), Duration::from_millis(500)];
/// In silences: by when a coordinator that was started just before this one has posted its notice.
const HEAD_START_SILENCES: u32 = 2;
/// In silences: how long another version gets to begin. It may never, and this one may be its fix.
const FIRST_START_SILENCES: u32 = 60;

/// Returns once the job has a record, or this process is of the version that should write the first.
pub(super) async fn await_first_version(job: &Job, is_worker: bool) -> Result<(), Refusal> {
    // A launcher knows which version it runs.
    if job.settings.exit_with_stdin {
        return Ok(());
    }
    let (began, mut polling) = (Instant::now(), Polling::new(job.settings.workers, INTERVALS, 1.3));
    let mut has_told = false;
    while read_record(job).await?.version == 0 {
        let coordinators = live_coordinators(job).await?;
        let silences = if coordinators.is_empty() { HEAD_START_SILENCES } else { FIRST_START_SILENCES };
        let is_own =
            |it: &Notice| it.fingerprint == Some(job.fingerprint) && job.identity.conflict_with(&it.identity).is_none();
        // A worker can do nothing without a coordinator, and so leaves the choice to its own.
        if coordinators.iter().any(is_own) || !is_worker && began.elapsed() >= job.settings.silence * silences {
            break;
        }
        if !coordinators.is_empty() && !std::mem::replace(&mut has_told, true) {
            tracing::info!("another version of the job is starting, so it waits for that");
        }
        sleep(polling.interval()).await;
    }
    Ok(())
}

async fn live_coordinators(job: &Job) -> Result<Vec<Notice>, Refusal> {
    let if_live = async |notice: Notice| answers(job, notice.id.0, &notice.address).await.then_some(notice);
    Ok(join_all(read_notices(job).await?.into_iter().map(if_live)).await.into_iter().flatten().collect())
}

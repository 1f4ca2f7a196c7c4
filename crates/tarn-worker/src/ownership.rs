//! Asking the control store whether a primary has been replaced, after it has fenced its output or the ledger (rules 4 and 10),
//! and whether the job's record is still there.

use super::Process;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use tarn_connectors::ClaimStore;
use tarn_connectors::retry::persist;
use tarn_protocol::message::Store;
use tarn_protocol::{Finality, Halt, Record, Role, Tick};
use tarn_runtime::history;
use tarn_runtime::job::Instance;
use tarn_runtime::net::InputHold;
use tarn_runtime::polling::Polling;
use tokio::time::sleep;

/// How often a worker without a leader reads the record. An ordinary change of leader is over before the first reading.
const LEADERLESS_INTERVALS: [Duration; 2] = [Duration::from_millis(400), Duration::from_secs(2)];

/// The record as it is now, which must also descend from the `claim`, if one is given.
pub(super) async fn read_record(
    process: &Process,
    instance: &Instance,
    primary: Role,
    claim: Option<&dyn ClaimStore>,
) -> Result<Record, Halt> {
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
        return Err("the control store has lost this job's record; restore it, or start the job afresh"
            .to_owned()
            .into());
    }
    Ok(record)
}

/// Holds all input from when the control store has lost the job's record, or its latest version, until there is a leader again.
///
/// The coordinators exit at such a loss. That stops the output only under global finality, where it waits for their ticks.
pub(super) async fn hold_input_without_record(process: Arc<Process>, is_leaderless: impl Fn() -> bool) {
    while process.job.config().finality == Finality::Local {
        let mut polling = Polling::new(process.job.settings.workers, LEADERLESS_INTERVALS, 1.3);
        let mut is_held = false;
        while is_leaderless() {
            sleep(if is_held { LEADERLESS_INTERVALS[0] } else { polling.interval() }).await;
            let known = process.record_version.load(Relaxed);
            let should_look = !is_held && known > 0 && is_leaderless();
            if should_look && process.job.read_record().await.is_ok_and(|record| record.version < known) {
                tracing::error!("the control store has lost this job's record, so this worker takes no more input");
                let hold = InputHold { last: Tick::MAX, time: Duration::MAX, takes_answers: false };
                (*process.input_hold.lock(), is_held) = (Some((hold, Instant::now())), true);
            }
        }
        process.input_hold.lock().take_if(|(hold, _)| hold.time == Duration::MAX);
        sleep(LEADERLESS_INTERVALS[0]).await;
    }
}

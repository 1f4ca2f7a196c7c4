//! The leader's part in rule 13: it keeps the output's claim close behind the record.

use crate::{Note, Process};
use std::sync::Arc;
use std::time::Duration;
use tarn_connectors::retry::persist;
use tarn_connectors::{Error, Result};
use tarn_protocol::Record;
use tarn_runtime::job::Instance;
use tarn_runtime::{custody, history};

/// In silences. An object store charges for each request.
const CUSTODY_INTERVAL: u32 = 4;

/// Moves the claim of every output store up to the record that this leader last stored. A deposed leader does nothing,
/// and says so.
pub(crate) async fn renew(process: &Process, instance: &Instance) -> Result<()> {
    let record = led_record(process)?;
    for store in instance.stores.claims.all() {
        history::renew(&process.job, store, &record).await?;
    }
    let _ = process.notes.send(Note::Claimed(record.assignment.epoch)).await;
    Ok(())
}

/// The same for the [claim on the checkpoints](custody), if they need one.
pub(crate) async fn renew_custody(process: &Process, instance: &Instance) -> Result<()> {
    if !custody::is_needed(&process.job, &instance.checkpoints) {
        return Ok(());
    }
    custody::renew(&process.job, &instance.checkpoints, &led_record(process)?).await
}

/// The same for the streams alone, which may be done before PostgreSQL knows of the job.
pub(crate) async fn renew_streams(process: &Process, instance: &Instance) -> Result<()> {
    let Some(store) = &instance.stores.claims.streams else { return Ok(()) };
    history::renew(&process.job, &**store, &led_record(process)?).await
}

fn led_record(process: &Process) -> Result<Record> {
    process.led.borrow().clone().ok_or_else(|| Error::Unavailable("this coordinator no longer leads".into()))
}

/// Renews for as long as this coordinator leads. So a copy that is made now is soon refused before it can disturb
/// anything, and a history that has been replaced finds out even if it has nothing to commit.
pub(crate) async fn keep_renewing(process: Arc<Process>, instance: Instance) {
    let silence = process.job.settings.silence;
    // Apart, so that an object store that is away holds up no output.
    tokio::join!(
        repeat(&process, "claim the output", silence / 2, || renew(&process, &instance)),
        repeat(&process, "claim the checkpoints", silence * CUSTODY_INTERVAL, || renew_custody(&process, &instance)),
    );
}

async fn repeat<F: Future<Output = Result<()>>>(
    process: &Process,
    what: &'static str,
    interval: Duration,
    renew: impl Fn() -> F,
) {
    let mut led = process.led.subscribe();
    loop {
        let rollback = led.borrow_and_update().as_ref().map(|record| record.assignment.rollback);
        if let Err(reason) = persist(what, &renew).await {
            let _ = process.notes.send(Note::SinksFenced(rollback.unwrap_or_default(), Err(reason))).await;
        }
        tokio::time::sleep(interval).await;
        let _ = led.changed().await;
    }
}

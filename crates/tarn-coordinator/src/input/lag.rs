//! Where the job's input ends, from which the status knows the lag.
//!
//! The leader asks, and not the sources: that is one request a second for each broker, however many tasks there are.

use crate::Process;
use std::sync::Arc;
use std::time::Duration;
use tarn_runtime::job::Instance;
use tokio::time::{sleep, timeout};

const INTERVAL: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(5);

/// Keeps [`Process::input_ends`] fresh. A stream whose store does not answer has no entry, and so no lag.
pub(crate) async fn follow(process: Arc<Process>, instance: Instance) {
    // Sources say twice in each silence how far they have read. Ends that were newer than that would show a lag of
    // messages which have in fact been read.
    let delay = process.job.settings.silence.min(INTERVAL);
    let ends_of = async |stream: String| {
        let ends = timeout(PATIENCE, instance.stores.input.end_offsets(&stream)).await.ok()?.ok()?;
        Some((stream, ends))
    };
    let streams: Vec<String> = process.job.plan.inputs().map(str::to_owned).collect();
    loop {
        let ends = futures::future::join_all(streams.iter().cloned().map(&ends_of)).await;
        sleep(delay).await;
        *process.input_ends.lock() = ends.into_iter().flatten().collect();
        sleep(INTERVAL - delay).await;
    }
}

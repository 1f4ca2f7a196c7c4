//! The leader's view of the job's input: how far it reaches, how much of it is no longer needed, and whether it and the
//! job's other topics are safe.

mod lag;
pub(crate) mod release;
mod retention;
mod unsafe_topics;

use super::Process;
use std::sync::Arc;
use std::time::Duration;
use tarn_connectors::Result;
use tarn_connectors::retry::warn_while_kept;
use tarn_runtime::job::Instance;

/// Keeps fresh what the status says of the job's streams.
pub(crate) async fn follow(process: Arc<Process>, instance: Instance) {
    let (kafka, inputs) = (instance.stores.kafka.clone(), process.job.plan.inputs().map(str::to_owned).collect());
    let retention = retention::watch(process.clone(), instance.clone());
    tokio::join!(retention, lag::follow(process, instance), unsafe_topics::watch(kafka, inputs));
}

/// Keeps the warnings in the status until their causes are mended, and logs each once.
async fn show<F: Future<Output = Result<Vec<String>>>>(interval: Duration, mut find: impl FnMut() -> F) {
    let mut shown: Vec<Arc<str>> = Vec::new();
    loop {
        // Whatever needs Kafka says so when it does not answer.
        if let Ok(warnings) = find().await {
            let new = warnings.iter().filter(|warning| !shown.iter().any(|known| **known == **warning));
            new.for_each(|warning| tracing::warn!("{warning}"));
            shown = warnings.into_iter().map(warn_while_kept).collect();
        }
        tokio::time::sleep(interval).await;
    }
}

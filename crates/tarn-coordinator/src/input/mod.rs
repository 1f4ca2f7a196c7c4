//! The leader's view of the job's input: how far it reaches, how much of it is no longer needed, and whether it and the
//! job's other topics are safe.

mod lag;
pub(crate) mod release;
mod unsafe_topics;

use super::Process;
use std::sync::Arc;
use tarn_runtime::job::Instance;

/// Keeps fresh what the status says of the job's streams.
pub(crate) async fn follow(process: Arc<Process>, instance: Instance) {
    let (kafka, inputs) = (instance.stores.kafka.clone(), process.job.plan.inputs().map(str::to_owned).collect());
    tokio::join!(lag::follow(process, instance), unsafe_topics::watch(kafka, inputs));
}

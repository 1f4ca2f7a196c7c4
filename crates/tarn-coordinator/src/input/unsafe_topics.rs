//! Warning of Kafka topics whose settings let one broker's failure lose messages, and of brokers that are slow to fail over.

use std::sync::Arc;
use std::time::Duration;
use tarn_connectors::retry::warn_while_kept;
use tarn_connectors::{Brokers, Result};

const TOPICS_INTERVAL: Duration = Duration::from_secs(10);
/// Those settings change only as brokers restart.
const BROKERS_INTERVAL: Duration = Duration::from_secs(60);

pub(crate) async fn watch(kafka: Option<Arc<dyn Brokers>>, inputs: Vec<String>) {
    let Some(kafka) = kafka else { return };
    tokio::join!(
        show(TOPICS_INTERVAL, || kafka.unsafe_topics(&inputs)),
        show(BROKERS_INTERVAL, || async { kafka.slow_failover().await.map(Vec::from_iter) })
    );
}

/// Keeps the warnings in the status until their causes are mended, and logs each once.
async fn show<F: Future<Output = Result<Vec<String>>>>(interval: Duration, find: impl Fn() -> F) {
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

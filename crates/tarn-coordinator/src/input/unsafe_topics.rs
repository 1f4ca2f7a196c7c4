//! Warning of Kafka topics whose settings let one broker's failure lose messages.

use std::sync::Arc;
use std::time::Duration;
use tarn_connectors::Brokers;
use tarn_connectors::retry::warn_while_kept;

const INTERVAL: Duration = Duration::from_secs(10);

/// Keeps the warnings in the status until the topics are mended, and logs each once.
pub(crate) async fn watch(kafka: Option<Arc<dyn Brokers>>, inputs: Vec<String>) {
    let Some(kafka) = kafka else { return };
    let mut shown: Vec<Arc<str>> = Vec::new();
    loop {
        // Whatever needs Kafka says so when it does not answer.
        if let Ok(warnings) = kafka.unsafe_topics(&inputs).await {
            let new = warnings.iter().filter(|warning| !shown.iter().any(|known| **known == **warning));
            new.for_each(|warning| tracing::warn!("{warning}"));
            shown = warnings.into_iter().map(warn_while_kept).collect();
        }
        tokio::time::sleep(INTERVAL).await;
    }
}

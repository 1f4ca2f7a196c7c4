//! Warning of Kafka topics whose settings let one broker's failure lose messages, and of brokers that are slow to fail over.

use super::show;
use std::sync::Arc;
use std::time::Duration;
use tarn_connectors::Brokers;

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

//! The brokers' time, which only a write can ask for.

use crate::kafka::Kafka;
use crate::{Message, Result};

impl Kafka {
    /// Writes a message that is no task's to the ledger, which stamps it on arrival.
    pub(in crate::kafka) async fn ledger_unix_us(&self) -> Result<u64> {
        let partition = self.ledger_pin().await?.topic().partition(0);
        self.client.append_one(&partition, Message::new(None, &[])).await?;
        Ok(self.client.brokers_unix_ms() * 1000)
    }
}

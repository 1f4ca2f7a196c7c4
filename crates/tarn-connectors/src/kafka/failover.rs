//! Finding the brokers' settings that have them wait long for one of their number that has failed.

use super::Kafka;
use crate::Result;

/// Each with Kafka's default, and the value that `docs/kafka.md` advises. Any value below the default is taken to be the
/// operator's choice, since how low is safe depends on the brokers' machines.
const TIMEOUTS_MS: [(&str, u64, u64); 3] = [
    ("broker.session.timeout.ms", 9000, 1500),
    ("replica.lag.time.max.ms", 30_000, 1000),
    ("controller.socket.timeout.ms", 30_000, 3000),
];
/// With fewer, nothing can take a failed broker's place.
const BROKERS_MIN: usize = 3;

impl Kafka {
    /// See [`Brokers::slow_failover`](crate::Brokers::slow_failover).
    pub async fn slow_failover(&self) -> Result<Option<String>> {
        if self.accepts_slow_failover {
            return Ok(None);
        }
        let settings = self.client.broker_settings(&TIMEOUTS_MS.map(|(name, ..)| name)).await?.unwrap_or_default();
        let slow = Vec::from_iter(TIMEOUTS_MS.into_iter().filter_map(|(name, default_ms, advised_ms)| {
            let value_ms = settings.get(name)?.parse::<u64>().ok().filter(|it| *it >= default_ms)?;
            Some(format!("{name}={value_ms} (advised: {advised_ms})"))
        }));
        Ok((!slow.is_empty() && self.client.broker_count() >= BROKERS_MIN).then(|| {
            format!(
                "found that Kafka's brokers have {}, so one that freezes or falls behind can hold its partitions up for \
                 that long; lower those as in docs/kafka.md, or accept that with --kafka-option accept.slow.failover=true",
                slow.join(", ")
            )
        }))
    }
}

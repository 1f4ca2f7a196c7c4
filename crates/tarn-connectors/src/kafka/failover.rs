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
/// It must be at most half the session's timeout, or sound brokers drop out. Kafka only logs that.
const HEARTBEAT: &str = "broker.heartbeat.interval.ms";
const ADVISED_HEARTBEAT_MS: u64 = 250;
/// With fewer, nothing can take a failed broker's place.
const BROKERS_MIN: usize = 3;

impl Kafka {
    /// See [`Brokers::slow_failover`](crate::Brokers::slow_failover).
    pub async fn slow_failover(&self) -> Result<Option<String>> {
        if self.accepts_slow_failover {
            return Ok(None);
        }
        let names = [&TIMEOUTS_MS.map(|(name, ..)| name)[..], &[HEARTBEAT]].concat();
        let settings = self.client.broker_settings(&names).await?.unwrap_or_default();
        let slow = too_long(|name| settings.get(name)?.parse().ok());
        Ok((!slow.is_empty() && self.client.broker_count() >= BROKERS_MIN).then(|| {
            format!(
                "found that Kafka's brokers have {}, so one that freezes or falls behind can hold its partitions up for \
                 that long; lower those as in docs/kafka.md, or accept that with --kafka-option accept.slow.failover=true",
                slow.join(", ")
            )
        }))
    }
}

fn too_long(value_ms: impl Fn(&str) -> Option<u64>) -> Vec<String> {
    let mut long = Vec::from_iter(TIMEOUTS_MS.into_iter().filter_map(|(name, default_ms, advised_ms)| {
        Some((name, value_ms(name).filter(|it| *it >= default_ms)?, advised_ms))
    }));
    let (session, _, advised_session_ms) = TIMEOUTS_MS[0];
    let session_ms =
        if long.first().is_some_and(|it| it.0 == session) { Some(advised_session_ms) } else { value_ms(session) };
    let heartbeat_ms = value_ms(HEARTBEAT).filter(|heartbeat_ms| session_ms.is_some_and(|it| 2 * heartbeat_ms > it));
    long.extend(heartbeat_ms.map(|it| (HEARTBEAT, it, ADVISED_HEARTBEAT_MS)));
    long.into_iter().map(|(name, value_ms, advised_ms)| format!("{name}={value_ms} (advised: {advised_ms})")).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_heartbeat_is_named_for_as_long_as_it_would_not_fit_twice_in_the_session() {
        let names_heartbeat = |session_ms, heartbeat_ms| {
            let settings = [(TIMEOUTS_MS[0].0, session_ms), (HEARTBEAT, heartbeat_ms)];
            let advice = too_long(|name| settings.iter().find(|it| it.0 == name).map(|it| it.1));
            advice.iter().any(|it| it.starts_with(HEARTBEAT))
        };
        assert!(names_heartbeat(9000, 2000) && names_heartbeat(1500, 2000));
        assert!(!names_heartbeat(1500, 250) && !names_heartbeat(6000, 2000));
    }
}

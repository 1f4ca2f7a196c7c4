//! What an output stream can never accept.
//!
//! A step judges each message before it becomes output, since a message in a final frame can no longer be taken back.
//! A replay must judge alike, so the verdict depends on nothing but the message, the limits and the step's clock.

use crate::{Message, Written};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;

/// A message grows older between its step and its commit, so a step leaves a quarter of the age limit unused, or this much.
const AGE_MARGIN_MAX_MS: u64 = 5 * 60_000;

/// A commit leaves this part of that margin unused.
#[cfg(feature = "kafka")]
const COMMIT_MARGIN_PARTS: u64 = 32;

/// Makes the dead letter of a message that a step has passed and its stream then refuses, as a frame of one message. It is
/// told why, and the limits of all outputs. It gives `None` if the dead letters' stream can take no such letter.
pub type LetterWriter = Arc<dyn Fn(Written<'_>, &str, &[Limits]) -> Option<Vec<u8>> + Send + Sync>;

/// One output stream's limits. The default is none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    /// Whether it refuses a null key, as a compacted topic does.
    pub needs_key: bool,
    /// How far a timestamp may be behind the store's clock.
    pub behind_ms_max: Option<u64>,
    /// How far one may be ahead.
    pub ahead_ms_max: Option<u64>,
    /// How large a message may be.
    pub size: SizeLimit,
}

/// How a store limits the size of a message.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SizeLimit {
    /// It does not, or will not say.
    #[default]
    Unknown,
    /// By the bytes of its key, value and headers together.
    Bytes(usize),
    /// By the size of a Kafka batch that holds it alone.
    #[cfg(feature = "kafka")]
    Batch(crate::kafka::BatchLimit),
}

impl Limits {
    /// Why the stream would refuse the message at the time `now_ms`, and what would help, if it would.
    #[inline]
    pub fn refusal(&self, message: Message<'_>, now_ms: u64) -> Option<String> {
        self.judge(message, now_ms, 1, false)
    }

    /// The same for a message whose bytes a replay may put in another order, and so compress to another size. If the
    /// verdict rests on that, it is left to the sink's writer.
    pub fn refusal_in_any_order(&self, message: Message<'_>, now_ms: u64) -> Option<String> {
        self.judge(message, now_ms, 1, true)
    }

    /// The same for a message that is about to be sent.
    #[cfg(feature = "kafka")]
    pub(crate) fn refusal_at_commit(&self, message: Message<'_>, now_ms: u64) -> Option<String> {
        self.judge(message, now_ms, COMMIT_MARGIN_PARTS, false)
    }

    #[inline]
    #[cfg_attr(not(feature = "kafka"), expect(unused_variables))]
    fn judge(&self, message: Message<'_>, now_ms: u64, margin_parts: u64, is_unordered: bool) -> Option<String> {
        if self.needs_key && message.key.is_none() {
            return Some("it has no key, and the topic is compacted; give it one, or filter it out".to_owned());
        }
        message.timestamp_ms.and_then(|time_ms| self.refusal_of_time(time_ms, now_ms, margin_parts)).or_else(|| {
            match &self.size {
                SizeLimit::Unknown => None,
                SizeLimit::Bytes(most) => (message.size_bytes() > *most).then(|| {
                    format!(
                        "a message of {} bytes is too large, since the limit is {most}; split it",
                        message.size_bytes()
                    )
                }),
                #[cfg(feature = "kafka")]
                SizeLimit::Batch(limit) => limit.refusal(message, is_unordered),
            }
        })
    }

    fn refusal_of_time(&self, time_ms: u64, now_ms: u64, margin_parts: u64) -> Option<String> {
        let describe = |distance_ms: u64, side: &str, setting: &str, limit_ms: u64| {
            let distance = humantime::format_duration(Duration::from_secs(distance_ms / 1000));
            format!(
                "its timestamp {time_ms} is {distance} {side} the clock, and the topic's \
                 message.timestamp.{setting}.max.ms is {limit_ms}; correct the time, or raise that"
            )
        };
        let (behind_ms, ahead_ms) = (now_ms.saturating_sub(time_ms), time_ms.saturating_sub(now_ms));
        let too_old =
            self.behind_ms_max.filter(|most| behind_ms > most - (most / 4).min(AGE_MARGIN_MAX_MS) / margin_parts);
        let too_new = self.ahead_ms_max.filter(|most| ahead_ms > *most);
        let too_old = too_old.map(|limit_ms| describe(behind_ms, "behind", "before", limit_ms));
        too_old.or_else(|| too_new.map(|limit_ms| describe(ahead_ms, "ahead of", "after", limit_ms)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_timestamp_that_would_be_too_old_by_its_commit_is_refused_already() {
        let (hour_ms, now_ms) = (3_600_000, 1 << 40);
        let limits = Limits { behind_ms_max: Some(hour_ms), ahead_ms_max: Some(hour_ms), ..Limits::default() };
        let accepts =
            |timestamp_ms| limits.refusal(Message { timestamp_ms, ..Message::new(None, b"") }, now_ms).is_none();
        let oldest_ms = now_ms - hour_ms + AGE_MARGIN_MAX_MS;
        assert_eq!([None, Some(oldest_ms), Some(now_ms + hour_ms)].map(accepts), [true; 3]);
        assert_eq!([0, oldest_ms - 1, now_ms + hour_ms + 1, u64::MAX].map(Some).map(accepts), [false; 4]);
    }
}

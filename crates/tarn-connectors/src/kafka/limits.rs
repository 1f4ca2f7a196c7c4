//! The [`Limits`] that an output topic's settings put on each message.

use super::Kafka;
use super::append::HEADER_BYTES_MAX;
use super::client::{Client, Topic};
use super::records::{BatchBuilder, Compression};
use crate::{Limits, Message, Result, SizeLimit};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

const CLEANUP: &str = "cleanup.policy";
const COMPRESSION: &str = "compression.type";
const LEVELS: [(Compression, &str); 2] =
    [(Compression::Gzip, "compression.gzip.level"), (Compression::Zstd, "compression.zstd.level")];
const BATCH_SIZES: [&str; 2] = ["max.message.bytes", "segment.bytes"];
const TIMESTAMP_TYPE: &str = "message.timestamp.type";
const BEFORE: &str = "message.timestamp.before.max.ms";
const AFTER: &str = "message.timestamp.after.max.ms";

/// For a message that its topic would take but for the sink's header. Every client reads it, and it finds those few bytes in
/// nearly anything that is not compressed already.
const LAST_RESORT: Compression = Compression::Gzip;
/// A batch's and a record's own bytes are fewer than this.
const OVERHEAD_BYTES_MAX: usize = 128;
/// A codec makes random bytes larger by less than one part in this many.
const CODEC_SLACK_PARTS: usize = 128;
/// A broker has other libraries for the codecs, whose results and savings differ from Tarn's by less than one part in this many.
const LIBRARY_SLACK_PARTS: usize = 16;

/// A broker hangs up on a request of over 100 MiB, and gives no verdict.
const UNTRIED_BYTES_MAX: usize = 64 << 20;

/// How large a batch of one message may be.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchLimit {
    bytes_max: usize,
    /// The most that the sink's header adds.
    header_bytes: usize,
    sent_as: Compression,
    /// The topic's own codec, if it has one. The limit then holds for both.
    stored_as: Option<Compression>,
    stored_level: Option<i32>,
}

impl BatchLimit {
    #[inline]
    pub(crate) fn refusal(&self, message: Message<'_>, is_unordered: bool) -> Option<String> {
        let size_bytes = message.size_bytes() + self.header_bytes + OVERHEAD_BYTES_MAX;
        let is_small = size_bytes + size_bytes / CODEC_SLACK_PARTS <= self.bytes_max;
        (!is_small && !self.fits(message, is_unordered)).then(|| {
            format!(
                "a message of {} bytes is too large, since the topic takes at most {} with a batch around it; raise the \
                 topic's max.message.bytes",
                message.size_bytes(),
                self.bytes_max
            )
        })
    }

    #[cold]
    fn fits(&self, message: Message<'_>, is_unordered: bool) -> bool {
        let batch = || {
            let mut batch = BatchBuilder::new();
            batch.push(message);
            batch
        };
        let size_as = |codec| batch().compressed(codec).finish(None, 0).len();
        let fits = |size_bytes: usize| size_bytes + self.header_bytes <= self.bytes_max;
        let may_shrink = message.size_bytes() <= UNTRIED_BYTES_MAX;
        let fits_packed = |codec| {
            if is_unordered {
                return may_shrink;
            }
            let size_bytes = size_as(codec);
            fits(size_bytes + size_bytes / CODEC_SLACK_PARTS)
        };
        let plain_bytes = size_as(Compression::None);
        let can_be_sent = fits(plain_bytes)
            || match self.sent_as {
                Compression::None => plain_bytes <= self.bytes_max && fits_packed(LAST_RESORT),
                codec => fits_packed(codec),
            };
        let can_be_stored = |codec| match codec {
            Compression::None => fits(plain_bytes),
            // The broker keeps a batch that comes in the topic's codec.
            _ if codec == self.sent_as || is_unordered => fits_packed(codec),
            _ => {
                let size_bytes = batch().size_at_broker(codec, self.stored_level);
                let doubtful_bytes = size_bytes.min(plain_bytes.saturating_sub(size_bytes));
                fits(size_bytes + doubtful_bytes / LIBRARY_SLACK_PARTS + size_bytes / CODEC_SLACK_PARTS)
            }
        };
        can_be_sent && self.stored_as.is_none_or(can_be_stored)
    }
}

impl Client {
    /// Has a batch with the sink's header compressed as the job asks, or else if only that header makes it too large.
    pub(super) fn compressed_for(&self, topic: &Topic, batch: BatchBuilder) -> BatchBuilder {
        let bytes_max = self.batch_limits.read().as_ref().and_then(|limits| limits.get(topic.name.as_str()).copied());
        let excess_bytes = bytes_max.map_or(0, |bytes_max| batch.size_bytes().saturating_sub(bytes_max));
        batch.compressed(match self.compression() {
            Compression::None if (1..=HEADER_BYTES_MAX).contains(&excess_bytes) => LAST_RESORT,
            chosen => chosen,
        })
    }
}

impl Kafka {
    /// See [`Output::limits`](crate::Output::limits). A topic whose settings the job may not read has none.
    pub(super) async fn read_limits(&self) -> Result<Vec<Limits>> {
        let names = [CLEANUP, COMPRESSION, TIMESTAMP_TYPE, BEFORE, AFTER];
        let names = [&names[..], &BATCH_SIZES, &LEVELS.map(|(_, name)| name)].concat();
        let topics = Vec::from_iter(self.job.outputs.iter().map(|name| Topic::named(name)));
        let settings = self.client.settings_of_each(&topics, &names).await?;
        let limits = Vec::from_iter(settings.into_iter().map(|it| self.limits_in(&it.unwrap_or_default())));
        let batch_limits = self.job.outputs.iter().zip(&limits).filter_map(|(name, limits)| match &limits.size {
            SizeLimit::Batch(batch) => Some((name.clone(), batch.bytes_max)),
            _ => None,
        });
        *self.client.batch_limits.write() = Some(batch_limits.collect());
        Ok(limits)
    }

    /// Makes sure that a sink's first batch can be [compressed to fit](Client::compressed_for).
    pub(super) async fn read_limits_once(&self) -> Result<()> {
        let is_known = self.client.batch_limits.read().is_some();
        if is_known { Ok(()) } else { self.read_limits().await.map(drop) }
    }

    fn limits_in(&self, settings: &BTreeMap<String, String>) -> Limits {
        let text = |name: &str| settings.get(name).map_or("", String::as_str);
        // A topic that stamps messages itself ignores their timestamps.
        let checks_times = text(TIMESTAMP_TYPE) == "CreateTime";
        let time_ms = |name| text(name).parse().ok().filter(|limit_ms| checks_times && *limit_ms < i64::MAX as u64);
        let stored_as = Compression::named(&text(COMPRESSION).replace("uncompressed", "none"));
        let level = LEVELS.iter().find(|(codec, _)| Some(*codec) == stored_as);
        let batch = BATCH_SIZES.iter().filter_map(|name| text(name).parse().ok()).min().map(|bytes_max| BatchLimit {
            bytes_max,
            header_bytes: if self.is_transactional { 0 } else { HEADER_BYTES_MAX },
            sent_as: self.client.compression(),
            stored_as,
            stored_level: level.and_then(|(_, name)| text(name).parse().ok()),
        });
        Limits {
            needs_key: text(CLEANUP).contains("compact"),
            behind_ms_max: time_ms(BEFORE),
            ahead_ms_max: time_ms(AFTER),
            size: batch.map_or(SizeLimit::Unknown, SizeLimit::Batch),
        }
    }
}

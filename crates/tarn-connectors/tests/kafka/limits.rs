//! What Tarn makes of an output topic's settings, against what the broker does.

use crate::Job;
use crate::conformance::streams::{position, role};
use crate::servers::settled;
use std::time::{Duration, SystemTime};
use tarn_connectors::{Limits, Message, Output, Written};

type Settings<'a> = &'a [(&'static str, &'static str)];

/// A job whose first output has these settings.
struct Trial {
    kafka: tarn_connectors::kafka::Kafka,
    limits: Limits,
}

impl Trial {
    async fn new(options: Settings<'_>, settings: Settings<'_>) -> Trial {
        let job = Job { options: options.to_vec(), ..Job::new().await };
        job.outsider.create_topic(job.output(0), 1, settings);
        let kafka = job.claim().await;
        Trial { limits: kafka.limits().await.unwrap().remove(0), kafka }
    }

    fn allows(&self, message: Message<'_>) -> bool {
        self.limits.refusal(message, now_ms()).is_none()
    }

    /// Whether the broker takes the message.
    async fn is_committed(&self, message: Message<'_>) -> bool {
        let mut frame = Vec::new();
        Written { stream: 0, message }.append(&mut frame);
        let (mut writer, at) = settled(async || self.kafka.open(role(0, 1)).await).await.unwrap();
        let count = at.count + 1;
        writer.commit(&[frame.into()], position(count)).await.is_ok() && writer.flush(count, true).await.is_ok()
    }

    /// Checks that the longest start of `value` that the limits allow is committed, and gives its length.
    async fn largest(&self, value: &[u8]) -> usize {
        let lengths = Vec::from_iter(1..value.len());
        let length = lengths.partition_point(|length| self.allows(Message::new(None, &value[..*length])));
        assert!(
            self.is_committed(Message::new(None, &value[..length])).await,
            "{length} bytes, with {:?}",
            self.limits
        );
        length
    }
}

fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

#[tokio::test]
async fn the_largest_message_that_the_limits_allow_is_one_that_the_broker_takes() {
    let (text, limit) = ([b'x'; 60_000], ("max.message.bytes", "20000"));
    let noise = Vec::from_iter((0..15_000u32).flat_map(|it| murmur2::murmur2(&it.to_le_bytes(), 0).to_le_bytes()));
    // What any producer could write there uncompressed.
    let most = 20_000 - 72;

    let transactional = Trial::new(&[("sink", "transactional")], &[limit]).await;
    assert_eq!([transactional.largest(&text).await, transactional.largest(&noise).await], [most; 2]);
    assert!(!transactional.is_committed(Message::new(None, &text[..most + 1])).await);

    // Compression makes room for the sink's header where it can.
    let idempotent = Trial::new(&[], &[limit]).await;
    assert_eq!(idempotent.largest(&text).await, most);
    assert!((most - 200..most).contains(&idempotent.largest(&noise).await));
    assert!(!idempotent.is_committed(Message::new(None, &noise[..most])).await);

    let compressing = Trial::new(&[("compression.type", "zstd")], &[limit]).await;
    assert_eq!(compressing.largest(&text).await, text.len() - 1);
    assert!(compressing.largest(&noise).await > most - 200);
    for codec in ["uncompressed", "snappy", "gzip"] {
        let recompressed = Trial::new(&[("compression.type", "lz4")], &[limit, ("compression.type", codec)]).await;
        assert!(recompressed.largest(&text).await > most - 200 && recompressed.largest(&noise).await > most - 400);
    }
}

#[tokio::test]
async fn a_message_that_the_broker_compresses_anew_is_judged_by_the_brokers_codec_and_level() {
    let random = |index: u32| murmur2::murmur2(&index.to_le_bytes(), 0);
    let words = (0..40_000).map(|index| format!("word{} ", random(index) % (1 + random(!index) % 2000)));
    let records = (0..20_000).map(|index| format!(r#"{{"id":{},"name":"user-{}"}},"#, index, random(index) % 50));
    // Its repeats are further apart than half of a block of Java's Snappy.
    let echoes = (0..50_000).flat_map(|index| random(index % 4_500).to_le_bytes());
    let values = [String::from_iter(words).into_bytes(), String::from_iter(records).into_bytes(), echoes.collect()];
    let level = |name, level| Some((name, level));
    for (sent_as, stored_as, level) in [
        ("zstd", "snappy", None),
        ("zstd", "lz4", None),
        ("zstd", "gzip", None),
        ("zstd", "gzip", level("compression.gzip.level", "1")),
        ("gzip", "zstd", level("compression.zstd.level", "-5")),
    ] {
        let settings = [("max.message.bytes", "20000"), ("compression.type", stored_as)].into_iter().chain(level);
        let trial = Trial::new(&[("compression.type", sent_as)], &Vec::from_iter(settings)).await;
        for (index, value) in values.iter().enumerate() {
            let largest = trial.largest(value).await;
            // Nor is much refused that the broker would take.
            if level.is_none() && index < 2 {
                let larger = Message::new(None, &value[..largest + largest / 6]);
                assert!(!trial.is_committed(larger).await, "{stored_as} takes far more than {largest} bytes");
            }
        }
    }
}

#[tokio::test]
async fn keys_and_timestamps_are_judged_as_the_broker_judges_them() {
    let (keyless, keyed) = (Message::new(None, b"value"), Message::new(Some(b""), b"value"));
    let hours_ms = |hours: u64| Duration::from_hours(hours).as_millis() as u64;
    let at = |time_ms| Message { timestamp_ms: Some(time_ms), ..keyed };
    let times = [now_ms() - hours_ms(3), now_ms() - hours_ms(1), now_ms() + hours_ms(1), now_ms() + hours_ms(3)];
    let messages = [keyless, keyed].into_iter().chain(times.map(at));
    let window = [("message.timestamp.before.max.ms", "7200000"), ("message.timestamp.after.max.ms", "7200000")];
    let strict = [&window[..], &[("cleanup.policy", "compact,delete")]].concat();
    let stamping = [&window[..], &[("message.timestamp.type", "LogAppendTime")]].concat();
    for (settings, expected) in [(strict, [false, true, false, true, true, false]), (stamping, [true; 6])] {
        let trial = Trial::new(&[("sink", "transactional")], &settings).await;
        for (message, expected) in messages.clone().zip(expected) {
            assert_eq!([trial.allows(message), trial.is_committed(message).await], [expected; 2], "{message:?}");
        }
    }
}

/// A replay may write a hash map's entries in another order, which compresses to another size.
#[tokio::test]
async fn a_compressed_message_is_judged_alike_in_any_order_of_its_entries() {
    let trial = Trial::new(&[("compression.type", "zstd")], &[("max.message.bytes", "2000")]).await;
    let map = |count: u32, seed: u32| {
        let mut keys = Vec::from_iter(0..count);
        keys.sort_by_key(|key| murmur2::murmur2(&key.to_le_bytes(), seed));
        String::from_iter(keys.iter().map(|key| format!(r#""user-{key}":{},"#, key % 7))).into_bytes()
    };
    let fits = |value: &[u8]| trial.allows(Message::new(None, value));
    let mut orders = (0..2000).map(|count| [map(count, 1), map(count, 2)]);
    let orders = orders.find(|[one, other]| fits(one) != fits(other)).expect("some map fits in one order only");
    for value in &orders {
        assert_eq!(trial.limits.refusal_in_any_order(Message::new(None, value), now_ms()), None);
    }
    let plain = Trial::new(&[], &[("max.message.bytes", "2000")]).await;
    assert!(plain.limits.refusal_in_any_order(Message::new(None, &[0; 2000]), now_ms()).is_some());
}

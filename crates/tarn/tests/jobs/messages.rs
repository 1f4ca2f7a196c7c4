//! Keys, headers, timestamps and tombstones.

use serde::{Deserialize, Serialize};
use std::fmt::Debug;
use tarn::format::{Decode, Envelope, Header, Json, KafkaKey, Message, Raw, RawMessage, WithMetadata};
use tarn::testing::TestRun;
use tarn::{Data, Job, KeyEncoding, StartingOffsets};

#[test]
fn a_whole_message_comes_through_crashes_and_rollbacks() {
    let job = Job::new("copy");
    job.source("read", "in", WithMetadata(Raw))
        .key_by(|message: &Envelope<Vec<u8>>| message.partition)
        .timed_sink("out", WithMetadata(Raw));
    let mut run = TestRun::with_faults(job, 2, 0).unwrap();
    let headers = [Header::new("a", [7; 300]), Header::new("a", ""), Header { name: "".into(), value: None }];
    for number in 0..32 {
        let message = RawMessage {
            key: (number & 1 == 0).then(Vec::new),
            value: Vec::new(),
            is_tombstone: number & 2 == 0,
            headers: headers[..number % 3].iter().chain(headers.last()).cloned().collect(),
            timestamp_ms: Some(number as u64),
        };
        run.send_message("in", &message);
        run.step().unwrap();
        assert_eq!(run.take("out"), [message]);
    }
}

#[test]
fn a_tombstone_is_not_an_empty_value_and_a_reject_keeps_its_headers() {
    let job = Job::new("values");
    let (values, rejects) = job.source_with_rejects::<Vec<u8>>("read", "in", Raw);
    values.sink("out", Raw);
    rejects.sink("rejects", Raw);
    let mut run = TestRun::new(job, 1).unwrap();
    let tombstone = RawMessage { is_tombstone: true, headers: vec![Header::new("a", "1")], ..RawMessage::default() };
    run.send("in", None, b"");
    run.send_message("in", &tombstone);
    run.step().unwrap();
    assert_eq!((run.take("out"), run.take("rejects")), (vec![RawMessage::default()], vec![tombstone]));
}

#[test]
fn a_job_cannot_write_tarns_own_header() {
    let job = Job::new("forger");
    job.source("read", "in", WithMetadata(Json))
        .map("forge", |message: Envelope<u8>, _| message.with_header("tarn", "position"))
        .sink("out", WithMetadata(Json));
    let mut run = TestRun::new(job, 1).unwrap();
    run.send("in", None, b"1");
    assert!(run.step().unwrap_err().to_string().contains("\"tarn\" is reserved"));
}

#[test]
fn only_a_source_has_starting_offsets() {
    let job = Job::new("misnamed");
    job.source::<u8>("read", "in", Json).sink("out", Json);
    job.starting_offsets("in", StartingOffsets::Latest);
    assert!(job.build().err().unwrap().to_string().contains("\"in\" has starting offsets but is no source"));
}

#[test]
fn json_may_start_with_a_byte_order_mark() -> crate::Outcome {
    let job = Job::new("test");
    job.source::<u32>("read", "in", Json).sink("out", Json);
    let mut run = TestRun::new(job, 1)?;
    run.send("in", None, "\u{feff}7".as_bytes());
    run.step()?;
    assert_eq!(run.take_text("out"), ["7"]);
    Ok(())
}

/// The keys of a message and of a dead letter whose records have this key, after a stage that keeps state for it.
fn keys_written<K: Data + Send + Sync>(key: K, encoding: Option<KeyEncoding>) -> Option<Vec<u8>> {
    let job = Job::new("keys");
    job.dead_letters("failed");
    encoding.into_iter().for_each(|encoding| job.key_encoding(encoding));
    job.source("read", "in", Json)
        .key_by(move |_: &u8| key.clone())
        .map_with_state("share", |people, _: &mut u8, _| 12 / people)
        .sink("out", Json);
    let mut run = TestRun::new(job, 2).unwrap();
    crate::send(&mut run, "in", [0, 1]);
    run.step().unwrap();
    let [message, letter] = ["out", "failed"].map(|stream| run.take(stream).remove(0).key);
    assert_eq!(message, letter);
    message
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Id<T>(T);

#[track_caller]
fn assert_standard<K: Data + Send + Sync + PartialEq + Debug>(key: K, bytes: &[u8]) {
    assert_eq!(keys_written(key.clone(), None).as_deref(), Some(bytes));
    assert_eq!(Decode::<K>::decode(&KafkaKey, Message::new(None, bytes)).unwrap(), key);
}

#[test]
fn keys_are_written_and_read_back_as_kafkas_serializers_write_them() {
    assert_standard(42u64, &[0, 0, 0, 0, 0, 0, 0, 42]);
    assert_standard(-2i32, &[0xff, 0xff, 0xff, 0xfe]);
    assert_standard(258i16, &[1, 2]);
    assert_standard(1.5f32, &[0x3f, 0xc0, 0, 0]);
    assert_standard(-2.0f64, &[0xc0, 0, 0, 0, 0, 0, 0, 0]);
    assert_standard(true, &[1]);
    assert_standard("größe".to_owned(), "größe".as_bytes());
    assert_standard(Box::<str>::from("quay"), b"quay");
    assert_standard(vec![1u8, 2], &[1, 2]);
    assert_standard(bytes::Bytes::from_static(b"\xff\0"), b"\xff\0");
    assert_standard(uuid::Uuid::from_u128(0xab << 120 | 1), b"ab000000-0000-0000-0000-000000000001");
    assert_standard(Id(Some(Id(7u32))), &[0, 0, 0, 7]);
    assert_standard(Id("quay".to_owned()), b"quay");
    assert_standard(Some(vec![3u8]), &[3]);
    assert_eq!([keys_written((), None), keys_written(None::<u64>, None)], [None, None]);
    // Kafka has no serializer for these.
    assert_standard((1u16, 2u8), &[1, 0, 2]);
    assert_standard(vec![1u16], &[1, 0, 0, 0, 0, 0, 0, 0, 1, 0]);

    let error = Decode::<i64>::decode(&KafkaKey, Message::new(None, &[0, 0, 0, 42])).unwrap_err();
    assert!(error.to_string().contains("4 bytes are not what Kafka's serializers write for the type i64"), "{error}");
}

#[test]
fn a_job_can_ask_for_little_endian_keys() {
    assert_eq!(keys_written(258u64, Some(KeyEncoding::LittleEndian)).unwrap(), [2, 1, 0, 0, 0, 0, 0, 0]);
}

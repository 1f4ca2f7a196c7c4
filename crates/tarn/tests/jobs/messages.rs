//! Keys, headers, timestamps and tombstones.

use tarn::format::{Envelope, Header, Json, Raw, RawMessage, WithMetadata};
use tarn::testing::TestRun;
use tarn::{Job, StartingOffsets};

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

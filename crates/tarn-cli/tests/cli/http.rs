//! The HTTP API.

use crate::*;
use serde_json::json;
use tarn_connectors::local::{Client, packed};
use tarn_connectors::transport::Transport;
use tarn_connectors::{Input, JobIdentity, Message, partition_of};

const POST: &str = "POST /streams/in/messages";
const LINES: &str = "Content-Type: application/x-ndjson";
const PACKED: &str = "Content-Type: application/vnd.tarn.messages";
const ACCEPT_PACKED: &str = "Accept: application/vnd.tarn.messages";
const GOOD_LINE: &[u8] = br#"{"value": 1}"#;

fn document((status, body): (u16, Vec<u8>)) -> (u16, Value) {
    (status, serde_json::from_slice(&body).unwrap())
}

#[track_caller]
fn assert_problem(answer: (u16, Vec<u8>), expected_status: u16, expected: &str) {
    let (status, problem) = document(answer);
    assert!(status == expected_status && problem["error"].as_str().unwrap().contains(expected), "{status} {problem}");
}

fn pack(key: &[u8], values: &[&[u8]]) -> Vec<u8> {
    let mut messages = Vec::new();
    values.iter().for_each(|value| packed::append(&mut messages, Message::new(Some(key), value)));
    messages
}

#[test]
fn what_was_confirmed_survives_a_kill_and_its_retry_is_not_appended() {
    let dir = TempDir::new().unwrap();
    let (headers, body) = ([PACKED, "Tarn-Client: me", "Tarn-Sequence: 0"], pack(b"k", &[b"a", b"", b"\xff"]));
    let answer = Launcher::start(&dir, "").request(POST, &headers, &body);
    assert_eq!(document(answer), (200, json!({"messages": 3, "duplicate": false})));

    let launcher = Launcher::start(&dir, "");
    assert_eq!(document(launcher.request(POST, &headers, &body)), (200, json!({"messages": 3, "duplicate": true})));
    assert_problem(launcher.request(POST, &headers, &pack(b"k", &[b"other"])), 409, "already used sequence 0");

    let (partition, mut ends) = (partition_of(b"k", 2), [0, 0]);
    ends[partition as usize] = 3;
    let listed = json!([
        {"name": "in", "direction": "input", "partitions": 2, "starts": [0, 0], "ends": ends},
        {"name": "out", "direction": "output", "partitions": 2, "starts": [0, 0], "ends": [0, 0]},
    ]);
    assert_eq!(document(launcher.request("GET /streams", &[], b"")), (200, listed));
    let read = format!("GET /streams/in/messages?partition={partition}&from=1");
    assert_eq!(launcher.request(&read, &[ACCEPT_PACKED], b""), (200, pack(b"k", &[b"", b"\xff"])));
}

#[test]
fn a_retry_of_lines_that_have_no_timestamp_is_known_for_one() {
    let (dir, headers) = (TempDir::new().unwrap(), [LINES, "Tarn-Client: me", "Tarn-Sequence: 1"]);
    // The restart makes sure that the two tries are given different times.
    for duplicate in [false, true] {
        let answer = Launcher::start(&dir, "").request(POST, &headers, GOOD_LINE);
        assert_eq!(document(answer), (200, json!({"messages": 1, "duplicate": duplicate})));
    }
}

#[test]
fn old_offsets_from_a_replaced_source_do_not_keep_input_out() {
    let dir = TempDir::new().unwrap();
    let launcher = Launcher::start_as(&dir, &mut rows::job(&dir, "--backlog-limit 5", ""));
    launcher.send_numbers(0..10);
    eventually("the input is read", || (launcher.values_in("out").len() == 10).then_some(()));
    // A request with no messages is admitted like any other, and gives the source nothing to read.
    let await_room =
        || eventually("input is admitted", || (launcher.request(POST, &[LINES], b"").0 == 200).then_some(()));
    await_room();

    let variables = std::fs::read_to_string(format!("/proc/{}/environ", launcher.pids()[2])).unwrap();
    let address = variables.split('\0').find_map(|variable| variable.strip_prefix("TARN_LOCAL=")).unwrap();
    let job = JobIdentity { name: "rows".into(), instance: 0, outputs: Vec::new(), tasks: 1, workers: 1 };
    let zombie = Client::new(address.parse().unwrap(), Transport::PLAIN, job);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    eventually("input is refused", || {
        runtime.block_on(zombie.publish_offsets("in", &[(0, 0), (1, 0)])).unwrap();
        (launcher.request(POST, &[LINES], b"").0 == 429).then_some(())
    });
    await_room();
}

#[test]
fn a_bad_append_is_explained_and_appends_nothing() {
    let dir = TempDir::new().unwrap();
    let launcher = Launcher::start(&dir, "");
    for (line, expected) in [
        ("hello", "line 2: it is not a JSON object"),
        (r#"{"value": "#, "line 2: EOF"),
        (r#"{"vaule": 1}"#, "unknown field `vaule`"),
        (r#"{"key": 1}"#, "it has no value"),
        (r#"{"value": 1, "value_words": [1]}"#, "more than one of"),
        (r#"{"value_words": [-1]}"#, "expected u64"),
        (r#"{"value_base64": "?"}"#, "not base64"),
        (r#"{"value": "\ud800"}"#, "not text"),
    ] {
        assert_problem(launcher.request(POST, &[LINES], &[GOOD_LINE, b"\n", line.as_bytes()].concat()), 400, expected);
    }
    let cut_short = [pack(b"k", &[b"v"]), vec![0xfe; 9]].concat();
    assert_problem(launcher.request(POST, &[PACKED], &cut_short), 400, "message 1, at byte 10, is cut short");
    assert_problem(launcher.request(POST, &[PACKED], &vec![0; 17 << 20]), 413, "split it");
    assert_problem(launcher.request(POST, &["Content-Type: text/plain"], GOOD_LINE), 415, "application/x-ndjson");
    assert_problem(launcher.request(POST, &[LINES, "Tarn-Client: me"], GOOD_LINE), 400, "or neither");
    assert_problem(launcher.request(POST, &[LINES, "Tarn-Client: me", "Tarn-Sequence: x"], GOOD_LINE), 400, "number");
    assert_problem(launcher.request("POST /streams/on/messages", &[LINES], GOOD_LINE), 404, "it has in, out");
    assert_problem(launcher.request("POST /streams/out/messages", &[LINES], GOOD_LINE), 403, "its inputs are in");
    assert_eq!(launcher.request("GET /streams/in/messages", &[], b""), (200, Vec::new()));
}

#[test]
fn a_bad_read_is_explained() {
    let dir = TempDir::new().unwrap();
    let launcher = Launcher::start(&dir, "");
    for (query, status, expected) in [
        ("partition=2", 404, "it has 2"),
        ("partition=-1", 400, "partition"),
        ("partition=0&from=1", 416, "ends at offset 0"),
        ("from=1", 400, "say which partition"),
        ("from=now", 400, "use start, end or an offset"),
        ("folow=true", 400, "unknown field `folow`"),
    ] {
        assert_problem(launcher.request(&format!("GET /streams/out/messages?{query}"), &[], b""), status, expected);
    }
    assert_problem(launcher.request("GET /streams/out/messages", &[ACCEPT_PACKED], b""), 400, "add partition=P");
    assert_problem(launcher.request("GET /streams/%ff/messages", &[], b""), 400, "UTF-8");
    assert_problem(launcher.request("GET /stats", &[], b""), 404, "GET /status");
    assert_problem(launcher.request("DELETE /streams", &[], b""), 405, "DELETE is not allowed");
}

#[test]
fn overload_is_429_and_a_nearly_full_disk_is_503() {
    let dir = TempDir::new().unwrap();
    let launcher = Launcher::start(&dir, "--backlog-limit 1");
    assert_eq!(launcher.request(POST, &[LINES], GOOD_LINE).0, 200);
    assert_problem(launcher.request(POST, &[LINES], GOOD_LINE), 429, "--backlog-limit");
    drop(launcher);
    assert_problem(Launcher::start(&dir, "--disk-reserve 1PB").request(POST, &[LINES], GOOD_LINE), 503, "make room");
}

#[test]
fn with_kafka_the_streams_are_said_to_be_there() {
    let dir = TempDir::new().unwrap();
    let launcher = Launcher::start(&dir, "--kafka broker:9092 --encrypted-network");
    for line in ["GET /streams", "GET /streams/out/messages", POST] {
        assert_problem(launcher.request(line, &[LINES], b""), 404, "Kafka topics in, out at broker:9092");
    }
}

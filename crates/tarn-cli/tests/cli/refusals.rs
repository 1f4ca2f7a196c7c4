//! Output that its topic can never accept.

use crate::limits::{assert_numbers, start};
use crate::servers::{Broker, script};
use crate::strikes::are_gone;
use crate::*;
use serde_json::json;
use std::ops::Range;

/// A message of `unruly` that has been told to swell is a little larger than its number.
fn swell(kafka: &Broker, numbers: Range<u64>) {
    let order = |number| format!("{}\n", json!({"key": "1", "value": [1, "swell", number]}));
    kafka.send("in", &numbers.map(order).collect::<String>());
}

fn set_limit(kafka: &Broker, bytes: u32) {
    let change = format!("--alter --entity-type topics --entity-name out --add-config max.message.bytes={bytes}");
    let command = format!("tool ConfigCommand --bootstrap-server {} {change}", kafka.0.endpoints);
    script(&Vec::from_iter(command.split(' ')));
}

/// The numbers of the messages and of the dead letters, once there are `count` in all.
fn await_outcomes(kafka: &Broker, count: usize) -> [Vec<u64>; 2] {
    eventually(&format!("there are {count} messages and dead letters"), || {
        let written = Vec::from_iter(kafka.read("out").iter().map(|it| it[0].as_u64().unwrap()));
        let refused = Vec::from_iter(kafka.read("failed").iter().map(|it| it["record"][0].as_u64().unwrap()));
        (written.len() + refused.len() >= count).then_some([written, refused])
    })
}

#[test]
fn a_refused_message_is_one_dead_letter_though_a_replay_finds_other_limits() {
    let kafka = Broker::with_topic("in", 1);
    kafka.create_topic("out", 1);
    set_limit(&kafka, 20_000);
    // Every replay starts at the one checkpoint.
    let flags = format!("--kafka {} --cut-interval 1h --checkpoint-interval 1h", kafka.0.endpoints);
    let dir = TempDir::new().unwrap();
    let launcher = start(&dir, &flags, "--dead-letters");
    launcher.await_state("running");
    swell(&kafka, 30_000..30_002);
    await_outcomes(&kafka, 2);
    outcome(&mut launcher.tarn("checkpoint"), "").unwrap();
    eventually("there is a checkpoint", || (launcher.status()["checkpoints"] != 0).then_some(()));
    swell(&kafka, 30_002..30_004);
    swell(&kafka, 0..2);
    assert_eq!(await_outcomes(&kafka, 6), [vec![0, 1], Vec::from_iter(30_000..30_004)]);

    // Workers learn of the higher limit by themselves.
    set_limit(&kafka, 40_000);
    let mut sent = 6;
    let before = eventually("a large message is written", || {
        swell(&kafka, 30_000 + sent..30_001 + sent);
        sent += 1;
        Some(await_outcomes(&kafka, sent as usize)).filter(|[written, _]| written.len() == 3)
    });
    let is_protected =
        || eventually("it is protected", || Some(launcher.status()).filter(|it| it["protected"] == true));
    let key_task = |task: &Value| task["role"] == "primary" && task["vertex"] == 1 && task["records"] != 0;
    let (_, victims) = launcher.kill_workers(is_protected, key_task);
    eventually("a standby has taken over", || are_gone(&victims, &launcher.await_state("running")).then_some(()));
    assert_ne!(launcher.status()["takeovers"], 0);
    swell(&kafka, 2..3);
    let [mut written, mut refused] = before;
    written.push(2);
    assert_eq!(await_outcomes(&kafka, sent as usize + 1), [written.clone(), refused.clone()]);

    launcher.kill();
    set_limit(&kafka, 20_000);
    let launcher = start(&dir, &flags, "--dead-letters");
    swell(&kafka, 25_000..25_001);
    swell(&kafka, 3..4);
    written.push(3);
    refused.push(25_000);
    assert_eq!(await_outcomes(&kafka, sent as usize + 3), [written, refused]);
    launcher.await_state("running");
}

#[test]
fn without_dead_letters_it_fails_the_job_which_resumes_with_them_or_with_a_higher_limit() {
    let (kafka, dir) = (Broker::with_topic("in", 1), TempDir::new().unwrap());
    let flags = format!("--kafka {}", kafka.0.endpoints);
    let fail_at = |number| {
        let launcher = start(&dir, &flags, "");
        swell(&kafka, number..number + 1);
        let error = launcher.await_state("failed")["error"].take();
        let remedies = ["stream \"out\"", "too large", "raise the topic's max.message.bytes", "Job::dead_letters"];
        assert!(remedies.iter().all(|words| error.as_str().unwrap().contains(words)), "{error}");
        launcher.kill();
    };
    fail_at(2_000_000);
    set_limit(&kafka, 3_000_000);
    let launcher = start(&dir, &flags, "");
    assert_numbers(2_000_000..2_000_001, || kafka.read("out"));
    launcher.end("stop");

    fail_at(4_000_000);
    let _launcher = start(&dir, &flags, "--dead-letters");
    swell(&kafka, 2_000_001..2_000_002);
    assert_numbers(2_000_000..2_000_002, || kafka.read("out"));
    let letters = eventually("there is a letter", || Some(kafka.read("failed")).filter(|it| !it.is_empty()));
    assert!(letters.len() == 1 && letters[0]["record"]["truncated"] == true);
}

/// Has a step pass message 30,000, which the output then refuses.
fn tighten_under_a_message(kafka: &Broker, launcher: &Launcher) {
    let change_topic = |words: &str| {
        let command = format!("tool TopicCommand --bootstrap-server {} --topic out {words}", kafka.0.endpoints);
        script(&Vec::from_iter(command.split(' ')));
    };
    // The message waits in the sink for as long as there is no topic.
    change_topic("--delete");
    swell(kafka, 30_000..30_001);
    eventually("it is read", || (launcher.status()["vertices"][0]["partitions"][0]["offset"] == 2).then_some(()));
    change_topic("--create --config max.message.bytes=20000");
}

#[test]
fn a_message_that_was_made_before_its_topic_was_tightened_is_a_dead_letter() {
    let (kafka, dir) = (Broker::with_topic("in", 1), TempDir::new().unwrap());
    let launcher = start(&dir, &format!("--kafka {}", kafka.0.endpoints), "--dead-letters");
    launcher.await_state("running");
    swell(&kafka, 2_000_000..2_000_001);
    eventually("it is a dead letter", || (kafka.read("failed").len() == 1).then_some(()));
    tighten_under_a_message(&kafka, &launcher);
    eventually("that is one too", || {
        assert_ne!(launcher.status()["state"], "failed", "the job has failed");
        (kafka.read("failed").len() == 2).then_some(())
    });
    swell(&kafka, 0..1);
    assert_numbers(0..1, || kafka.read("out"));
}

#[test]
fn a_job_without_dead_letters_resumes_after_the_broker_has_refused_a_message() {
    let (kafka, dir) = (Broker::with_topic("in", 1), TempDir::new().unwrap());
    let flags = format!("--kafka {}", kafka.0.endpoints);
    let launcher = start(&dir, &flags, "");
    swell(&kafka, 0..1);
    assert_numbers(0..1, || kafka.read("out"));
    // A sink that has closed lets its topic be deleted.
    launcher.end("stop");
    let launcher = start(&dir, &flags, "");
    launcher.await_state("running");
    outcome(&mut launcher.tarn("checkpoint"), "").unwrap();
    tighten_under_a_message(&kafka, &launcher);
    let error = launcher.await_state("failed")["error"].take();
    assert!(error.as_str().unwrap().contains("is too large for topic \"out\"; raise"), "{error}");
    launcher.kill();
    set_limit(&kafka, 40_000);
    let _launcher = start(&dir, &flags, "");
    swell(&kafka, 30_001..30_002);
    assert_numbers(30_000..30_002, || kafka.read("out"));
}

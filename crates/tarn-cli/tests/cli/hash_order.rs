//! Hash maps and sets in real processes, each of which gives them other orders.

use crate::limits::{NO_FALSE_ALARM, read};
use crate::strikes::are_gone;
use crate::*;
use serde_json::json;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

fn start(dir: &TempDir) -> Launcher {
    let flags = format!("--workers 3 {NO_FALSE_ALARM}");
    Launcher::start_as(dir, &mut tarn_run_job(dir.path(), &flags, &example("labels"), ""))
}

fn send(launcher: &Launcher, stream: &str, values: impl IntoIterator<Item = Value>) {
    let lines = String::from_iter(values.into_iter().map(|value| format!("{}\n", json!({"value": value}))));
    outcome(&mut launcher.tarn(&format!("send {stream}")), &lines).unwrap();
}

fn await_status(launcher: &Launcher, what: &str, is_wanted: impl Fn(&Value) -> bool) -> Value {
    eventually(what, || {
        let status = launcher.status();
        assert!(status["state"] != "failed" && !status["warnings"].to_string().contains("not repeatable"), "{status}");
        Some(status).filter(&is_wanted)
    })
}

#[test]
fn whole_maps_and_sets_pass_takeovers_and_a_rollback_under_load() {
    let (dir, is_done) = (TempDir::new().unwrap(), AtomicBool::new(false));
    let launcher = start(&dir);
    let protected = || await_status(&launcher, "it is protected", |status| status["protected"] == true);
    protected();
    let sent_count = std::thread::scope(|scope| {
        let sender = scope.spawn(|| {
            let starts = (0..200_000).step_by(200).take_while(|_| !is_done.load(Relaxed));
            starts.fold(0, |_, start| {
                send(&launcher, "in", (start..start + 200).map(Value::from));
                std::thread::sleep(Duration::from_millis(20));
                start + 200
            })
        });
        for (stage, is_alone) in [("read", true), ("sum", true), ("sum", false)] {
            let is_copy = |task: &Value| task["stages"][0] == stage && task["index"] == 0;
            let (_, pids) =
                launcher.kill_workers(protected, |task| is_copy(task) && (!is_alone || task["role"] == "primary"));
            await_status(&launcher, "they are replaced", |status| are_gone(&pids, status));
        }
        protected();
        is_done.store(true, Relaxed);
        sender.join().unwrap()
    });

    let expected = Vec::from_iter((0..sent_count).filter(|number| number % 1000 > 0));
    let out = eventually("all is out", || Some(read(&launcher, "out")).filter(|out| out.len() >= expected.len()));
    let (mut numbers, mut counts) = (Vec::new(), BTreeMap::<u64, u64>::new());
    for record in out {
        let number = record[0].as_u64().unwrap();
        let count = counts.entry(number % 10).and_modify(|count| *count += 1).or_insert(1);
        assert!((0..8).all(|label| record[1][format!("label {label}")] == label * *count), "{record} is not {count}");
        numbers.push(number);
    }
    numbers.sort_unstable();
    assert_eq!(numbers, expected);
    let letter_count = sent_count as usize - expected.len();
    let letters =
        eventually("so are the letters", || Some(read(&launcher, "failed")).filter(|it| it.len() >= letter_count));
    let status = protected();
    assert!(letters.len() == letter_count && status["takeovers"] != 0 && status["rollbacks"] == 1, "{status}");
}

#[test]
fn a_stage_and_a_type_that_follow_a_sets_order_are_named_at_their_first_record() {
    let dir = TempDir::new().unwrap();
    let launcher = start(&dir);
    for (stream, words) in [("sets", "stage \"first\" is not repeatable"), ("lists", "its type labels::Listed writes")]
    {
        send(&launcher, stream, [Value::from_iter(0..30)]);
        eventually(&format!("it warns that {words}"), || {
            let is_due =
                |warning: &Value| warning.as_str().is_some_and(|it| it.contains(words) && it.contains("BTreeSet"));
            launcher.status()["warnings"].as_array()?.iter().any(is_due).then_some(())
        });
    }
}

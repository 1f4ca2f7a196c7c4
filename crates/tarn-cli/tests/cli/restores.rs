//! A worker that dies while the job is restoring.

use crate::*;
use serde_json::json;
use std::collections::BTreeMap;
use std::ops::Range;

const KEYS: u64 = 60;
/// Each takes three milliseconds, so that their replay takes seconds.
const RECORDS: u64 = 3000;

fn send(launcher: &Launcher, numbers: Range<u64>) {
    let line = |number: u64| {
        format!("{}\n", json!({"key": (number % KEYS).to_string(), "value": [number % KEYS, number, 3000]}))
    };
    outcome(&mut launcher.tarn("send in"), &numbers.map(line).collect::<String>()).unwrap();
}

/// Each of the first `count` records has come out once, with its place among its key's.
#[track_caller]
fn assert_counted(launcher: &Launcher, count: u64) {
    let tail = || outcome(&mut launcher.tarn("tail out --no-follow"), "").ok();
    let lines = eventually("all is counted", || tail().filter(|lines| lines.lines().count() as u64 >= count));
    let value = |line| serde_json::from_str::<Value>(line).unwrap()["value"].take();
    let mut values = Vec::from_iter(lines.lines().map(value));
    values.sort_by_key(|value| value[1].as_u64());
    assert!(values.into_iter().eq((0..count).map(|number| json!([number % KEYS, number, number / KEYS + 1]))));
}

/// Each primary's vertex and index, with its worker's process and its own status.
fn primaries(status: &Value) -> BTreeMap<String, (u64, Value)> {
    let mut primaries = BTreeMap::new();
    for worker in status["workers"].as_array().unwrap() {
        for task in worker["tasks"].as_array().unwrap().iter().filter(|task| task["role"] == "primary") {
            let place = format!("{}/{}", task["vertex"], task["index"]);
            primaries.insert(place, (worker["pid"].as_u64().unwrap(), task.clone()));
        }
    }
    primaries
}

#[test]
fn a_worker_that_dies_in_mid_replay_costs_only_its_own_tasks_their_progress() {
    let dir = TempDir::new().unwrap();
    let flags = "--workers 3 --parallelism 3 --checkpoint-interval 1h --memory 128MiB";
    let start = || Launcher::start_as(&dir, &mut tarn_run_job(dir.path(), flags, &example("slow"), "keyed"));
    let first = start();
    send(&first, 0..RECORDS);
    assert_counted(&first, RECORDS);
    drop(first);

    let launcher = start();
    let (victim, before) = eventually("a slow task is replaying", || {
        let before = primaries(&Some(launcher.status()).filter(|status| status["state"] == "rolling-back")?);
        let has_begun = |task: &Value| task["stages"][0] == "late" && task["records"].as_u64() > Some(0);
        Some((before.values().find(|(_, task)| has_begun(task))?.0, before))
    });
    signal(victim as u32, Signal::KILL);
    let is_restored_again = |it: &Value| it["tasks"] == 2 && it["cause"].as_str().unwrap().contains("during a restore");
    let after = eventually("its tasks are restored again", || {
        Some(launcher.status()).filter(|status| status["recoveries"].as_array().unwrap().iter().any(is_restored_again))
    });
    for ((pid, before), (_, after)) in before.values().zip(primaries(&after).values()) {
        assert_eq!(before["incarnation"] != after["incarnation"], *pid == victim, "{before} became {after}");
    }
    send(&launcher, RECORDS..RECORDS + KEYS);
    assert_counted(&launcher, RECORDS + KEYS);
    assert_eq!(launcher.status()["rollbacks"], 1);
}

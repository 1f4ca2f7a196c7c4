//! A slow stage is backpressure and never a failure.
//!
//! These tests are a program of their own, so that no others run beside them. They allow no takeover, and a worker that
//! loses most of its time to a dozen brokers is rightly replaced.

#[expect(dead_code, reason = "the other tests of `tarn` use the rest")]
#[path = "cli/harness.rs"]
mod harness;

use harness::*;
use serde_json::json;
use std::collections::BTreeMap;
use std::ops::Range;

const KEYS: u64 = 64;

/// Sends records that each take `millis`. They share a partition, so a source makes large frames of them.
fn send(launcher: &Launcher, runs: &[(Range<u64>, u64)]) {
    let line = |number, millis| format!("{}\n", json!({"key": "1", "value": [number % KEYS, number, millis * 1000]}));
    let lines = runs.iter().flat_map(|(numbers, millis)| numbers.clone().map(move |number| line(number, *millis)));
    outcome(&mut launcher.tarn("send in"), &lines.collect::<String>()).unwrap();
}

fn await_output(launcher: &Launcher, count: u64) -> Vec<(u64, u64, u64)> {
    eventually(&format!("there are {count} messages"), || {
        let lines = outcome(&mut launcher.tarn("tail out --no-follow"), "").unwrap();
        let value =
            |line| serde_json::from_value(serde_json::from_str::<Value>(line).unwrap()["value"].take()).unwrap();
        Some(Vec::from_iter(lines.lines().map(value))).filter(|values| values.len() as u64 >= count)
    })
}

#[track_caller]
fn assert_right(launcher: &Launcher, count: u64, takeovers: u64) {
    let (output, mut counts) = (await_output(launcher, count), BTreeMap::new());
    assert_eq!(output.len() as u64, count);
    for (key, number, counted) in output {
        let earlier = counts.insert(key, counted).unwrap_or(0);
        assert_eq!((number, counted), (key + earlier * KEYS, earlier + 1));
    }
    let status = launcher.status();
    assert_eq!((&status["takeovers"], &status["rollbacks"]), (&json!(takeovers), &json!(0)));
}

fn start(dir: &TempDir, arguments: &str) -> Launcher {
    let mut command = tarn_run_job(dir.path(), "--workers 3 --parallelism 3", &example("slow"), arguments);
    let launcher = Launcher::start_as(dir, &mut command);
    eventually("the job is protected", || (launcher.status()["protected"] == true).then_some(()));
    launcher
}

/// Works off one backlog undisturbed, and another through the death of a worker.
fn works_off_backlogs(arguments: &str) {
    for (millis, count) in [(2, 3000), (10, 600), (50, 150)] {
        let dir = TempDir::new().unwrap();
        let launcher = start(&dir, arguments);
        send(&launcher, &[(0..count, millis)]);
        assert_right(&launcher, count, 0);
        send(&launcher, &[(count..2 * count, millis)]);
        await_output(&launcher, count + count / 8);
        signal(launcher.status()["workers"][0]["pid"].as_u64().unwrap() as u32, Signal::KILL);
        eventually("a standby takes over", || (launcher.status()["takeovers"] != 0).then_some(()));
        assert_right(&launcher, 2 * count, 1);
    }
}

#[test]
fn a_stage_that_sleeps_beside_the_source_works_off_a_backlog() {
    works_off_backlogs("source");
}

#[test]
fn so_does_one_behind_a_key_by() {
    works_off_backlogs("keyed");
}

#[test]
fn and_one_that_computes() {
    works_off_backlogs("keyed --spin");
}

#[test]
fn and_one_whose_timers_are_slow() {
    works_off_backlogs("timer");
}

#[test]
fn a_stage_that_turns_slow_at_full_speed_costs_no_takeover() {
    for place in ["source", "keyed"] {
        let dir = TempDir::new().unwrap();
        let launcher = start(&dir, place);
        send(&launcher, &[(0..20_000, 0), (20_000..20_900, 10), (20_900..30_000, 0)]);
        assert_right(&launcher, 30_000, 0);
    }
}

#[test]
fn a_job_stops_while_its_records_wait_for_slow_timers() {
    let dir = TempDir::new().unwrap();
    let launcher = start(&dir, "timer");
    for start in (0..1500).step_by(100) {
        send(&launcher, &[(start..start + 100, 50)]);
    }
    await_output(&launcher, 30);
    send(&launcher, &[(1500..3000, 50)]);
    launcher.end("stop");
}

#[test]
fn a_job_whose_timers_lead_to_a_slow_lookup_stops_and_goes_on_with_every_timer() {
    let (dir, mut polled) = (TempDir::new().unwrap(), 0);
    for parallelism in [2, 3] {
        let mut command = tarn_run_job(dir.path(), &format!("--parallelism {parallelism}"), &example("polls"), "");
        let mut launcher = Launcher::start_as(&dir, &mut command);
        if polled == 0 {
            outcome(&mut launcher.tarn("send in --raw"), "1\n2\n3\n4\n").unwrap();
        }
        polled = eventually("every key has gone on polling", || {
            let mut counts = [0; 4];
            for line in outcome(&mut launcher.tarn("tail out --no-follow"), "").unwrap().lines() {
                let poll = serde_json::from_str::<Value>(line).unwrap()["value"].take();
                let count = &mut counts[poll[0].as_u64().unwrap() as usize - 1];
                *count += 1;
                assert_eq!(poll[1], *count);
            }
            counts.into_iter().max().filter(|_| counts.iter().all(|count| *count > polled + 20))
        });
        let mut stopping = launcher.tarn("stop").stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
        assert!(eventually("it has stopped", || launcher.child.try_wait().unwrap()).success());
        assert!(stopping.wait().unwrap().success());
    }
}

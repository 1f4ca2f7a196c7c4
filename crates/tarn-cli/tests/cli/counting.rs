//! What stages count, the warnings that follow, and who is told of hot keys.

use crate::serving::{Gateway, visit_with};
use crate::*;
use serde_json::json;
use std::ops::Range;

/// No checkpoint comes, so a rollback replays everything.
const FLAGS: &str = "--checkpoint-interval 1h --silence 1s --parallelism 2";

fn command(dir: &TempDir, arguments: &str) -> Command {
    tarn_run_job(dir.path(), FLAGS, &example("served"), arguments)
}

/// Of each ten requests, four make the stage `count` fail, five are for the page `busy`, and one is for a page of its own.
fn requests(ids: Range<u64>, busy: &str) -> String {
    let page = |id: u64| match id % 10 {
        ..4 => "poison".to_owned(),
        4..9 => busy.to_owned(),
        _ => id.to_string(),
    };
    ids.map(|id| format!("{}\n", json!({"key": id, "value": {"id": id, "page": page(id)}}))).collect()
}

fn stage<'a>(status: &'a Value, name: &str) -> &'a Value {
    status["stages"].as_array().unwrap().iter().find(|it| it["stage"] == name).unwrap_or(&Value::Null)
}

#[track_caller]
fn await_status(launcher: &Launcher, what: &str, is_wanted: impl Fn(&Value) -> bool) -> Value {
    eventually(what, || Some(launcher.status()).filter(&is_wanted))
}

#[track_caller]
fn await_printed(command: &mut Command, parts: &[&str]) -> String {
    let has_all = |printed: &String| parts.iter().all(|part| printed.contains(part));
    eventually(&format!("it prints {parts:?}"), || outcome(command, "").ok().filter(has_all))
}

#[test]
fn dead_letters_are_warned_of_and_no_recovery_counts_anything_twice() {
    let dir = TempDir::new().unwrap();
    let launcher = Launcher::start_as(&dir, &mut command(&dir, ""));
    let has_counted = |status: &Value, sent: u64| {
        let (failed, first) = (sent * 4 / 10, sent / 2 + 1);
        let counters = json!({"first": first, "later": sent - first});
        stage(status, "count")["total"]
            == json!({"records": sent, "dead_letters": failed, "late_records": 0, "counters": counters})
            && [&status["records_read"], &status["dead_letters"]] == [sent, failed].map(Value::from).each_ref()
            && status["protected"] == true
    };
    outcome(&mut launcher.tarn("send visit-requests"), &requests(0..100, "home")).unwrap();
    let mut before = await_status(&launcher, "they are counted", |status| has_counted(status, 100));
    // A task that moves forgets what was recent, so failures go on until the warning has been seen.
    let mut sent = 100;
    let send = |sent: &mut u64| {
        outcome(&mut launcher.tarn("send visit-requests"), &requests(*sent..*sent + 10, "home")).unwrap();
        *sent += 10;
    };
    eventually("it warns", || {
        send(&mut sent);
        let printed = outcome(&mut launcher.tarn("status"), "").unwrap();
        let warning = "warning: stage \"count\" has failed on ";
        (printed.starts_with("running, protected, but with dead letters\n") && printed.contains(warning)).then_some(())
    });

    // The leader's successor knows only what the tasks have restored.
    for victims in [2..3, 0..4] {
        send(&mut sent);
        launcher.pids()[victims].iter().for_each(|pid| signal(*pid, Signal::KILL));
        let recoveries = |status: &Value| status["takeovers"].as_u64().unwrap() + status["rollbacks"].as_u64().unwrap();
        before = await_status(&launcher, "it has recovered, with the same counts", |status| {
            recoveries(status) > recoveries(&before) && has_counted(status, sent)
        });
    }
    let lines = [
        format!("tarn_dead_letters_total{{stage=\"count\"}} {}\n", sent * 4 / 10),
        format!("tarn_stage_records_total{{stage=\"count\"}} {sent}\n"),
        format!("tarn_stage_counter_total{{stage=\"count\",name=\"first\"}} {}\n", sent / 2 + 1),
    ];
    eventually("the metrics agree", || {
        let metrics = String::from_utf8(launcher.request("GET /metrics", &[], b"").1).unwrap();
        lines.iter().all(|line| metrics.contains(line)).then_some(())
    });

    launcher.end("stop");
    let launcher = Launcher::start_as(&dir, &mut command(&dir, "--echo"));
    await_status(&launcher, "other code counts from zero", |it| it["records_read"] == 0 && it["dead_letters"] == 0);
}

#[test]
fn fallbacks_at_any_gateway_are_warned_of() {
    let dir = TempDir::new().unwrap();
    let launcher = Launcher::start_as(&dir, command(&dir, "").envs([("TARN_WORKERS", "1"), ("TARN_TOLERATE", "0")]));
    launcher.await_state("running");
    let gateway = Gateway::beside(&dir, "");
    let fall_back =
        |url, id| assert_eq!(visit_with(url, &["-H", "Tarn-Deadline: 1ms"], id, "poison").1["fallback"], true);
    let await_fallbacks = |count: u64| {
        let warning = format!("in the last minute: {count} got the fallback");
        await_printed(
            &mut launcher.tarn("status"),
            &["unanswered requests\n", "warning: endpoint \"visit\"", &warning],
        );
    };
    fall_back(&launcher.url, 1);
    await_fallbacks(1);
    fall_back(&gateway.url, 2);
    for (url, id) in [(&launcher.url, 3), (&gateway.url, 4)] {
        assert_eq!(visit_with(url, &[], id, "home").0, 200);
    }
    let expected = json!([{"name": "visit", "deadline_ms": 60_000, "requests": 4, "fallbacks": 2, "overloaded": 0}]);
    await_status(&launcher, "each is counted once", |status| status["endpoints"] == expected);
    await_fallbacks(2);
}

#[test]
fn everyone_is_told_of_the_busy_stage_but_only_the_admin_of_the_hot_key() {
    let (reader, admin, dir) = ("the-token-that-only-reads", "the-token-that-does-anything", TempDir::new().unwrap());
    let tokens = [("TARN_READ_TOKEN", reader), ("TARN_ADMIN_TOKEN", admin)];
    let launcher = Launcher::start_as(&dir, command(&dir, "").envs(tokens));
    let status =
        |token| outcome(launcher.tarn("status --json").env("TARN_TOKEN", token), "").unwrap().parse::<Value>().unwrap();
    let hottest = |status: &Value| {
        status["vertices"][stage(status, "count")["vertex"].as_u64().unwrap_or(0) as usize]["hot_keys"][0].clone()
    };
    let mut ids = 0..;
    let mut await_under_load = |what, is_wanted: &dyn Fn() -> bool| {
        eventually(what, || {
            let line = |id| format!("{}\n", json!({"key": id, "value": {"id": id, "page": "slow"}}));
            let lines: String = ids.by_ref().take(10).map(line).collect();
            outcome(launcher.tarn("send visit-requests").env("TARN_TOKEN", admin), &lines).unwrap();
            is_wanted().then_some(())
        })
    };
    await_under_load("the admin is told", &|| {
        outcome(launcher.tarn("status").env("TARN_TOKEN", admin), "")
            .unwrap()
            .contains("hottest keys: 'slow' (100%, task")
    });
    await_under_load("the reader is told", &|| {
        let status = status(reader);
        assert!(!status.to_string().contains("\"slow\""), "{status}");
        let busiest = status["stages"].as_array().unwrap().iter().max_by_key(|it| it["busy_percent"].as_u64());
        hottest(&status)["task_percent"] == 100 && busiest.is_some_and(|it| it["stage"] == "count")
    });
    await_under_load("so is Prometheus", &|| {
        let metrics = launcher.request("GET /metrics", &[&format!("Authorization: Bearer {admin}")], b"").1;
        let metrics = String::from_utf8(metrics).unwrap();
        assert!(!metrics.contains("\"slow\""), "{metrics}");
        metrics.contains("tarn_hottest_key_ratio{vertex=\"count\"} 1\n")
    });
}

/// The other task takes in records as they come, and so has the higher rate.
#[test]
fn a_hot_key_is_blamed_though_its_task_is_too_busy_to_show_any_skew() {
    let dir = TempDir::new().unwrap();
    let launcher = Launcher::start_as(&dir, &mut command(&dir, ""));
    let mut ids = 0..;
    eventually("the hot key is blamed", || {
        let page = |id: u64| if id.is_multiple_of(2) { "slow".to_owned() } else { id.to_string() };
        let line = |id| format!("{}\n", json!({"key": id, "value": {"id": id, "page": page(id)}}));
        outcome(&mut launcher.tarn("send visit-requests"), &ids.by_ref().take(200).map(line).collect::<String>())
            .unwrap();
        launcher.status()["bottleneck"]["words"].as_str()?.contains("One hot key has").then_some(())
    });
}

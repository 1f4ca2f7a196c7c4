//! A standby decodes broadcast state ahead of a takeover.

use crate::*;

const ENTRIES: u64 = 20_000;

#[test]
fn neither_a_takeover_nor_the_next_one_decodes_broadcast_state_again() {
    let (dir, tallies) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let (flags, job) = ("--parallelism 1 --partitions 1 --silence 10s", example("tariffs"));
    let mut command = tarn_run_job(dir.path(), flags, &job, tallies.path().to_str().unwrap());
    let launcher = Launcher::start_as(&dir, &mut command);
    let post = |stream: &str, value: u64| {
        let (line, body) = (format!("POST /streams/{stream}/messages"), format!("{{\"value\": {value}}}\n"));
        assert_eq!(launcher.request(&line, &["Content-Type: application/x-ndjson"], body.as_bytes()).0, 200);
    };
    let decoded = |pid: u64| tallies.path().join(pid.to_string()).metadata().map_or(0, |it| it.len());
    let holder = |status: &Value, role: &str| {
        let holds = |task: &Value| task["role"] == role && task["stages"].as_array().unwrap().contains(&"check".into());
        let mut workers = status["workers"].as_array().unwrap().iter();
        workers.find(|worker| worker["tasks"].as_array().unwrap().iter().any(holds))?["pid"].as_u64()
    };
    launcher.await_state("running");
    post("tariffs", ENTRIES);

    let mut killed = None;
    for round in 1..=2 {
        let (primary, standby) = eventually("a standby has decoded every entry", || {
            let status = Some(launcher.status()).filter(|status| status["protected"] == true)?;
            let pids = [holder(&status, "primary")?, holder(&status, "standby")?];
            pids.iter().all(|pid| Some(*pid) != killed && decoded(*pid) >= ENTRIES).then_some((pids[0], pids[1]))
        });
        let before = decoded(standby);
        signal(primary as u32, Signal::KILL);
        killed = Some(primary);
        post("in", 0);
        let output = eventually("the record is answered", || {
            outcome(&mut launcher.tarn("tail out --no-follow"), "").ok().filter(|all| all.lines().count() == round)
        });
        assert!(output.lines().all(|line| serde_json::from_str::<Value>(line).unwrap()["value"] == ENTRIES));
        // Spot checks decode a few values too.
        let count = decoded(standby) - before;
        assert!(count < ENTRIES / 2, "takeover {round} decoded {count} values");
    }
}

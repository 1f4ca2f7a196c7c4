//! `tarn model set`, for a job in Rust. Python's tests have more faults.

use crate::*;
use tarn_plan::models::Digest;

#[test]
fn a_takeover_replays_each_step_with_the_version_that_it_used() {
    let (dir, files) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let write = |text: &str| {
        let path = files.path().join(text);
        std::fs::write(&path, text).unwrap();
        (path.display().to_string(), Digest::of(text.as_bytes()).unwrap().version())
    };
    // With no cut, the standby replays every step.
    let flags = "--parallelism 1 --partitions 1 --silence 10s --cut-interval 10m --checkpoint-interval 10m";
    let mut command = tarn_run_job(dir.path(), flags, &example("weighed"), &write("1").0);
    let launcher = Launcher::start_as(&dir, &mut command);
    launcher.await_state("running");
    assert_refused(&mut launcher.tarn(&format!("model set weight {}", write("heavy").0)), "invalid digit");

    let (mut total, mut expected) = (0, Vec::new());
    for (number, weight) in (1..).zip([1u64, 10, 100, 1000, 10_000, 1, 100]) {
        let (file, version) = write(&weight.to_string());
        outcome(&mut launcher.tarn(&format!("model set weight {file}")), "").unwrap();
        if number == 6 {
            let status = eventually("it is protected", || Some(launcher.status()).filter(|it| it["protected"] == true));
            let adds =
                |task: &Value| task["role"] == "primary" && task["stages"].as_array().unwrap().contains(&"add".into());
            let mut workers = status["workers"].as_array().unwrap().iter();
            let primary = workers.find(|it| it["tasks"].as_array().unwrap().iter().any(adds)).unwrap();
            signal(primary["pid"].as_u64().unwrap() as u32, Signal::KILL);
        }
        outcome(&mut launcher.tarn("send in"), &format!("{{\"value\": {number}}}")).unwrap();
        total += number * weight;
        expected.push(serde_json::json!([number, version, total]));
        let output = eventually("the number is added", || {
            outcome(&mut launcher.tarn("tail out --no-follow"), "")
                .ok()
                .filter(|all| all.lines().count() >= expected.len())
        });
        let value_of = |line| serde_json::from_str::<Value>(line).unwrap()["value"].take();
        assert_eq!(Vec::from_iter(output.lines().map(value_of)), expected);
    }
}

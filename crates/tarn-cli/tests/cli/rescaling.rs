//! What a change of parallelism reads.

use crate::*;
use serde_json::json;

const KEYS: u64 = 20_000;

/// Sends every key's message of this round, and checks its count.
fn play_round(launcher: &Launcher, round: u64) {
    let lines = String::from_iter((0..KEYS).map(|key| format!("{}\n", json!({"value": [key, 3 * round]}))));
    outcome(&mut launcher.tarn("send in"), &lines).unwrap();
    let output = launcher.await_output("out", |output| output.len() as u64 >= round * KEYS);
    assert_eq!(output.iter().filter(|value| value[1] == 3 * round && value[3] == round).count() as u64, KEYS);
}

#[test]
fn each_byte_is_read_about_once_though_every_new_task_has_keys_of_every_former_one() {
    let dir = TempDir::new().unwrap();
    let start = |parallelism: u32, arguments| {
        let flags = format!("--parallelism {parallelism} --tolerate 0 --silence 5s --detection constant");
        Launcher::start_as(&dir, &mut tarn_run_job(dir.path(), &flags, &example("asks"), arguments))
    };
    let size_bytes = |pattern: &str| -> u64 {
        let mut find = Command::new("find");
        find.arg(dir.path().join("checkpoints")).args(["-ignore_readdir_race", "-type", "f", "-path", pattern]);
        servers::run(find.args(["-printf", "%s\n"])).lines().map(|line| line.parse::<u64>().unwrap()).sum()
    };
    let launcher = start(8, "");
    play_round(&launcher, 1);
    launcher.end("stop");
    let state_bytes = size_bytes("*");

    // Each former task has rows for two new vertices.
    let launcher = start(9, "--split");
    play_round(&launcher, 2);
    let downloaded_bytes = launcher.counted_since_restore("downloaded_bytes");
    assert!(downloaded_bytes < 4 * state_bytes, "it downloaded {downloaded_bytes} bytes for {state_bytes} of state");
    eventually("the dealt rows have been removed", || {
        outcome(&mut launcher.tarn("checkpoint"), "").unwrap();
        (size_bytes("*/exchange/*") == 0).then_some(())
    });
}

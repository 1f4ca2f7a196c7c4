//! The two kinds of Kafka sink, and the two rules of finality, in a real job.

use crate::histories::{Site, assert_turned_away};
use crate::*;

const TRANSACTIONS: &str = "--kafka-option sink=transactional";

#[test]
fn a_stopped_job_changes_from_one_kind_of_sink_to_the_other_and_back() {
    assert_only_a_stopped_job_changes(TRANSACTIONS, "its kafka-option sink differs");
}

#[test]
fn a_stopped_job_changes_from_one_rule_of_finality_to_the_other_and_back() {
    assert_only_a_stopped_job_changes("--finality local", "its --finality differs");
}

/// A killed job is turned away only by the rule that it was not running under.
#[test]
fn a_job_has_local_finality_once_it_is_rescaled_to_64_and_global_again_below() {
    let (site, dir) = (Site::new(), TempDir::new().unwrap());
    for (turn, (parallelism, other_rule)) in (0..).zip([(2, "local"), (64, "global"), (3, "local")]) {
        let command = |rule| {
            let kafka = &site.0.0.endpoints;
            let flags = format!("--kafka {kafka} --parallelism {parallelism} --workers 2 --silence 2s {rule}");
            tarn_run_job(dir.path(), &flags, &example("tally"), "")
        };
        let start = || {
            let launcher = Launcher::start_as(&dir, &mut command(String::new()));
            launcher.await_state("running");
            launcher
        };
        let launcher = start();
        site.send(turn * 1000..turn * 1000 + 500);
        drop(launcher);
        assert_turned_away(&mut command(format!("--finality {other_rule}")), "its --finality differs");

        let launcher = start();
        site.send(turn * 1000 + 500..(turn + 1) * 1000);
        site.assert_counted((turn + 1) * 1000);
        launcher.end("stop");
    }
}

/// Runs a job without a flag and with it, by turns. Each time it is killed, rolls back, and is then stopped.
fn assert_only_a_stopped_job_changes(flag: &str, refusal: &str) {
    let (site, dir) = (Site::new(), TempDir::new().unwrap());
    for (turn, flags) in (0..).zip(["", flag, "", flag]) {
        let launcher = site.start(&dir, flags, "");
        site.send(turn * 1000..turn * 1000 + 500);
        drop(launcher);
        let other = if flags.is_empty() { flag } else { "" };
        assert_turned_away(&mut site.command(&dir, other, ""), refusal);

        let launcher = site.start(&dir, flags, "");
        site.send(turn * 1000 + 500..(turn + 1) * 1000);
        site.assert_counted((turn + 1) * 1000);
        launcher.end("stop");
    }
}

#[test]
fn a_stopped_job_goes_on_when_all_its_output_has_gone() {
    let (site, dir) = (Site::new(), TempDir::new().unwrap());
    let launcher = site.start(&dir, "", "");
    site.send(0..1000);
    site.assert_counted(1000);
    launcher.end("stop");
    for order in ["--delete", "--create"] {
        servers::script(&["tool", "TopicCommand", "--bootstrap-server", &site.0.0.endpoints, order, "--topic", "out"]);
    }
    let _launcher = site.start(&dir, "", "");
    site.send(1000..1001);
    let counts = || Vec::from_iter(site.0.read("out").into_iter().filter(|row| row[2].is_u64()));
    let counted = eventually("the output is there", || Some(counts()).filter(|rows| !rows.is_empty()));
    assert_eq!(counted, [serde_json::json!([0, 1000, 21])]);
}

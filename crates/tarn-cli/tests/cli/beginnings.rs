//! How a run began is decided once: settings that stay in a deployment, or leave it, change nothing afterwards.

use crate::histories::assert_turned_away;
use crate::operations::tally;
use crate::record_recovery::offered_id;
use crate::savepoints::{assert_counts, assert_counts_in, save, saved_tally, send, start};
use crate::servers::{Broker, Servers};
use crate::upgrades::ByHand;
use crate::*;
use proptest::prelude::{Just, Strategy};
use proptest::strategy::ValueTree;
use proptest::test_runner::{RngAlgorithm, TestRng, TestRunner};
use std::fs;

#[derive(Clone, Copy, Debug)]
enum Event {
    Restart,
    RestartWithoutTheFlags,
    Upgrade,
    SaveAtTheSameUrl,
    LoseTheControlStore,
}

/// Starts a job from its savepoint, by a move or in its own folder, and keeps every consent in its command through events in an
/// order that `seed` picks. No input may be counted twice.
fn assert_imports_once(seed: u8, moves: bool) {
    use Event::*;
    let mut runner =
        TestRunner::new_with_rng(Default::default(), TestRng::from_seed(RngAlgorithm::ChaCha, &[seed; 32]));
    let events =
        vec![Restart, RestartWithoutTheFlags, Upgrade, SaveAtTheSameUrl, LoseTheControlStore, LoseTheControlStore];
    let events = Just(events).prop_shuffle().new_tree(&mut runner).unwrap().current();
    println!("{events:?}");

    let (kafka, [mut dir, kept]) = (Broker::with_topic("in", 2), [(); 2].map(|()| TempDir::new().unwrap()));
    let stores = format!("--kafka {} --checkpoints {}/checkpoints", kafka.0.endpoints, kept.path().display());
    let mut sent = 0;
    let mut pass = |launcher: &Launcher| {
        launcher.await_state("running");
        send(&kafka, "in", sent..sent + 60);
        sent += 60;
        assert_counts_in(&kafka, "out", 0..sent);
    };
    let mut launcher = start(&dir, &stores, "");
    pass(&launcher);
    let from = format!("{stores} --from {}", save(&launcher, &kept, "latest"));
    launcher.kill();
    if moves {
        dir = TempDir::new().unwrap();
    }
    let refusal = outcome(&mut tally(&dir, &from, ""), "no\n").unwrap_err();
    let flags = format!("{from} --yes --go-back {}", &refusal.split_once("--go-back ").unwrap().1[..16]);
    let (mut arguments, mut recovery) = ("", String::new());
    launcher = start(&dir, &flags, arguments);
    pass(&launcher);

    for event in events {
        match event {
            Restart | RestartWithoutTheFlags => {
                launcher.kill();
                let flags = if let Restart = event { &format!("{flags} {recovery}") } else { &stores };
                launcher = start(&dir, flags, arguments);
            }
            Upgrade => {
                arguments = "--release 2";
                outcome(&mut launcher.upgrade(&dir, "", arguments), "").unwrap();
            }
            SaveAtTheSameUrl => {
                fs::remove_dir_all(kept.path().join("latest")).unwrap();
                save(&launcher, &kept, "latest");
            }
            LoseTheControlStore => {
                launcher.kill();
                dir = TempDir::new().unwrap();
                let id = offered_id(&mut tally(&dir, &format!("{flags} {recovery}"), arguments));
                recovery = format!("--recover-record {id}");
                launcher = start(&dir, &format!("{flags} {recovery}"), arguments);
            }
        }
        pass(&launcher);
    }
}

#[test]
fn a_job_that_has_gone_back_does_so_only_once_whatever_follows() {
    assert_imports_once(1, false);
}

#[test]
fn nor_does_one_that_has_moved_move_again() {
    assert_imports_once(2, true);
}

/// Gives the launcher of a job that has counted 100 messages, and the flags with which a shadow starts from its savepoint.
fn original_on(kafka: &Broker, dir: &TempDir) -> (Launcher, String) {
    let on_kafka = format!("--kafka {}", kafka.0.endpoints);
    let original = start(dir, &on_kafka, "");
    send(kafka, "in", 0..100);
    original.await_state("running");
    assert_counts_in(kafka, "out", 0..100);
    let flags = format!("{on_kafka} --job-name trial --stream out=trial --from {}", save(&original, dir, "latest"));
    (original, flags)
}

#[test]
fn a_shadow_must_name_an_output_that_the_savepoint_lacks_at_any_start_or_upgrade() {
    let (kafka, [dir, trial]) = (Broker::with_topic("in", 1), [(); 2].map(|()| TempDir::new().unwrap()));
    let ((_original, flags), more) = (original_on(&kafka, &dir), "--output out --output alerts");
    let (names, savepoint) = flags.split_once("--from ").unwrap();
    let remedy = "--stream alerts=trial-alerts";
    assert_turned_away(&mut tally(&trial, &flags, more), remedy);
    assert_turned_away(&mut tally(&trial, &format!("{names} --import count={savepoint}/count/values"), more), remedy);

    let shadow = start(&trial, &flags, "");
    shadow.await_state("running");
    assert_refused(&mut shadow.upgrade(&trial, "", more), remedy);
    shadow.end("stop");
    assert_turned_away(&mut tally(&trial, &names.replace("--stream out=trial", ""), ""), "belongs to job \"tally\"");

    let shadow = start(&trial, &format!("{names} {remedy}"), more);
    shadow.await_state("running");
    send(&kafka, "in", 100..150);
    assert_counts_in(&kafka, "trial-alerts", 100..150);
}

#[test]
fn a_share_of_a_savepoint_that_has_been_taken_anew_is_awaited_again() {
    let (kafka, etcd, dir) = (Broker::with_topic("in", 1), Servers::start("etcd", &[]), TempDir::new().unwrap());
    kafka.create_topic("trial", 1);
    let ((original, flags), shared) = (original_on(&kafka, &dir), TempDir::new().unwrap());
    let flags = format!("{flags} --etcd {} --import-shares 2 --parallelism 3", etcd.endpoints);
    let import =
        |share| outcome(&mut by_hand(&shared, "s", &format!("import-share --share {share} {flags}")), "").unwrap();
    import(0);
    send(&kafka, "in", 100..200);
    assert_counts_in(&kafka, "out", 0..200);
    fs::remove_dir_all(dir.path().join("latest")).unwrap();
    save(&original, &dir, "latest");
    import(1);
    let _processes = start_cluster(&shared, &flags, &flags);
    wait_for_text(&shared.path().join("a.log"), "waiting for `import-share --share 0`");
    import(0);
    send(&kafka, "in", 200..300);
    assert_counts_in(&kafka, "trial", 200..300);
}

#[test]
fn a_run_of_a_share_that_wakes_after_another_has_ended_replaces_nothing() {
    let (kafka, etcd, dir) = (Broker::with_topic("in", 1), Servers::start("etcd", &[]), TempDir::new().unwrap());
    kafka.create_topic("trial", 1);
    let ((_original, flags), shared) = (original_on(&kafka, &dir), TempDir::new().unwrap());
    let words = format!("import-share --share 0 {flags} --etcd {} --import-shares 1", etcd.endpoints);
    let [gated, waiting, gate, done] = ["gated", "waiting", "gate", "done"].map(|name| shared.path().join(name));
    let script = r#"#!/bin/bash
        read -r request
        answer() { "$TARN" import-state < <(echo "$request"; exec cat 2> /dev/null); }
        [[ $request == *'"tick"'* ]] || { answer; exit; }
        touch waiting; until [ -e gate ] || [ ! -e waiting ]; do sleep 0.1; done; answer; touch done"#;
    fs::write(&gated, script.replace("$TARN", env!("CARGO_BIN_EXE_tarn"))).unwrap();
    fs::set_permissions(&gated, std::os::unix::fs::PermissionsExt::from_mode(0o755)).unwrap();
    let first = ByHand(by_hand_with(&shared, "first", &words, &gated).spawn().unwrap());
    eventually("the first run is about to write", || waiting.exists().then_some(()));
    signal(first.0.id(), Signal::STOP);

    outcome(&mut by_hand(&shared, "second", &words), "").unwrap();
    let list = "find store -type f -path '*/parts/*' -exec sha256sum {} + | sort";
    let parts = || outcome(Command::new("sh").args(["-c", list]).current_dir(&shared), "").unwrap();
    let of_second = parts();
    fs::write(gate, "").unwrap();
    eventually("the first run has tried", || done.exists().then_some(()));
    assert!(!of_second.is_empty() && parts() == of_second, "the job would start with the first run's tasks");
}

fn by_hand(dir: &TempDir, name: &str, words: &str) -> Command {
    by_hand_with(dir, name, words, Path::new(env!("CARGO_BIN_EXE_tarn")))
}

fn by_hand_with(dir: &TempDir, name: &str, words: &str, tarn: &Path) -> Command {
    let mut command = Command::new(example("tally"));
    command.args(words.split_whitespace()).args(["--checkpoints", "store/all", "--name", name, "--host", name]);
    command.args(["--dir", name, "--tarn-command"]).arg(tarn).current_dir(dir);
    command
}

fn start_cluster(dir: &TempDir, of_coordinator: &str, of_workers: &str) -> [ByHand; 3] {
    [("a", "coordinator", of_coordinator), ("b", "worker", of_workers), ("c", "worker", of_workers)].map(
        |(name, kind, flags)| {
            let log = fs::File::create(dir.path().join(format!("{name}.log"))).unwrap();
            ByHand(by_hand(dir, name, &format!("{kind} {flags}")).stderr(log).spawn().unwrap())
        },
    )
}

#[test]
fn an_import_outlasts_an_outage_of_the_store_and_needs_its_settings_only_at_the_coordinator() {
    let (kafka, etcd) = (Broker::with_topic("in", 2), Servers::start("etcd", &[]));
    kafka.create_topic("out", 1);
    let [dir, shared] = [(); 2].map(|()| TempDir::new().unwrap());
    send(&kafka, "in", 0..500);
    let (_, savepoint) = saved_tally(&dir);
    let boundary = tarn::StartingOffsets::Timestamp(std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64);
    send(&kafka, "in", 500..600);

    let (stores, blockage) =
        (format!("--kafka {} --etcd {}", kafka.0.endpoints, etcd.endpoints), shared.path().join("store"));
    fs::write(&blockage, "").unwrap();
    let flags = format!("{stores} --import count={savepoint}/count/values --start-at {boundary}");
    let _processes = start_cluster(&shared, &flags, &stores);
    wait_for_text(&shared.path().join("a.log"), "cannot import the job's state, and will try again");
    fs::remove_file(blockage).unwrap();
    assert_counts_in(&kafka, "out", 500..600);
}

#[test]
fn input_that_a_launcher_confirms_after_an_import_is_later_than_its_latest() {
    let [dir, next] = [(); 2].map(|()| TempDir::new().unwrap());
    let (_, savepoint) = saved_tally(&dir);
    let launcher = start(&next, &format!("--from {savepoint} --start-at latest"), "");
    launcher.send(500..600);
    assert_counts(&launcher, 500..600);
}

#[test]
fn an_import_that_a_migration_would_convert_in_vain_is_refused() {
    let [dir, next] = [(); 2].map(|()| TempDir::new().unwrap());
    let (_, savepoint) = saved_tally(&dir);
    let flags = format!("--from {savepoint} --import other={savepoint}/count/values");
    assert_turned_away(&mut tally(&next, &flags, "--release 2 --stage other"), "imported values that need none");
}

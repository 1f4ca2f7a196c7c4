//! Which of the versions that wait with `--upgrade` takes a job over.

use crate::operations::tally;
use crate::savepoints::{assert_counts, save, start};
use crate::upgrades::{ByHand, Cluster, having_tallied};
use crate::*;
use std::fs::File;

impl Cluster {
    /// Replaces the `old` processes with new ones, which keep their `--upgrade`.
    fn upgrade_to(&self, mut old: [ByHand; 3], arguments: &str, flags: &str) -> [ByHand; 3] {
        let new = self.start_all(&example("tally"), arguments, &format!("--upgrade {flags}"));
        outcome(&mut self.tarn("upgrade"), "").unwrap();
        old.iter_mut().for_each(|process| _ = process.await_exit());
        new
    }

    fn await_failure(&self, cause: &str) {
        eventually("the job has failed", || {
            let (Ok(said) | Err(said)) = outcome(&mut self.tarn("status"), "");
            (said.contains("failed") && said.contains(cause)).then_some(())
        });
    }

    fn begin_upgrade(&self) -> ByHand {
        let said = File::create(self.log("upgrade")).unwrap();
        ByHand(self.tarn("upgrade").stdout(Stdio::null()).stderr(said).spawn().unwrap())
    }

    fn start_waiting(&self, name: &str, words: &str) -> ByHand {
        let process = self.start(&example("tally"), name, &format!("{words} --upgrade"));
        wait_for_text(&self.log(name), "waits for `tarn upgrade`");
        process
    }
}

#[test]
fn a_restarted_process_of_replaced_logic_is_refused_unless_it_is_meant_to_go_back() {
    let (cluster, binary) = (Cluster::new(), example("tally"));
    let first = cluster.start_all(&binary, "", "--upgrade");
    cluster.pass(500..600);
    let second = cluster.upgrade_to(first, "--note second", "");
    for kind in ["coordinator", "worker"] {
        cluster.assert_refuses(&binary, kind, &format!("{kind} --upgrade"), "has replaced this one");
    }
    let upgrade = cluster.begin_upgrade();
    wait_for_text(&cluster.log("upgrade"), "of the new version; start it with --upgrade\n");
    drop(upgrade);
    let _first_again = cluster.upgrade_to(second, "", "--downgrade");
    cluster.pass(600..700);
    cluster.launcher.assert_tallied(700);
}

#[test]
fn a_former_parallelism_takes_over_only_by_an_upgrade_to_it() {
    let cluster = Cluster::new();
    let two = cluster.start_all(&example("tally"), "", "--upgrade");
    cluster.pass(500..600);
    let three = cluster.upgrade_to(two, "", "--parallelism 3");
    let _two_again = cluster.upgrade_to(three, "", "");
    cluster.pass(600..700);
    cluster.launcher.assert_tallied(700);

    let mut left_over = cluster.start_waiting("left-over", "coordinator --parallelism 3");
    outcome(&mut cluster.tarn("stop"), "").unwrap();
    assert_eq!(left_over.await_exit(), Some(78));
    assert!(outcome(&mut cluster.tarn("status"), "").unwrap().starts_with("stopped"));
}

#[test]
fn an_upgrade_does_not_choose_between_two_new_versions() {
    let cluster = Cluster::new();
    let _old = cluster.start_all(&example("tally"), "", "");
    cluster.pass(500..600);
    let abandoned = cluster.start_waiting("abandoned", "--note abandoned coordinator");
    let _new = cluster.start_all(&example("tally"), "--note wanted", "--upgrade");
    let mut upgrade = cluster.begin_upgrade();
    wait_for_text(&cluster.log("upgrade"), "processes of more than one version are waiting");
    drop(abandoned);
    assert_eq!(upgrade.await_exit(), Some(0));
    cluster.pass(600..700);
    cluster.launcher.assert_tallied(700);
}

/// Puts a version on trial, has a third wait, and then makes the trial fail. Gives the command, and all processes that are left.
fn fail_a_trial_while_a_third_version_waits(cluster: &Cluster) -> (ByHand, [[ByHand; 3]; 2]) {
    let binary = example("tally");
    let mut old = cluster.start_all(&binary, "", "");
    cluster.pass(500..600);
    let new = cluster.start_all(&binary, "--fails-every 1", "--upgrade");
    let said = File::create(cluster.log("upgrade")).unwrap();
    let mut trial = cluster.tarn("upgrade --revert-if dead-letters>10% --watch 1h");
    let trial = ByHand(trial.stdout(Stdio::null()).stderr(said).spawn().unwrap());
    old.iter_mut().for_each(|process| _ = process.await_exit());
    wait_for_text(&cluster.log("upgrade"), "watching the new version");
    let third = cluster.start_all(&binary, "--note third", "--upgrade");
    eventually("the third version waits", || {
        let waits = |name| std::fs::read_to_string(cluster.log(name)).unwrap().matches("waits for `tarn up").count();
        (["leader", "one", "two"].map(waits) == [2; 3]).then_some(())
    });
    cluster.launcher.send(600..700);
    wait_for_text(&cluster.log("upgrade"), "going back");
    (trial, [new, third])
}

#[test]
fn a_revert_goes_back_to_the_replaced_version_whatever_else_waits() {
    let cluster = Cluster::new();
    let (mut trial, [_new, mut third]) = fail_a_trial_while_a_third_version_waits(&cluster);
    let mut back = cluster.start_all(&example("tally"), "", "--upgrade --downgrade");
    assert_eq!(trial.await_exit(), Some(1));
    wait_for_text(&cluster.log("upgrade"), "the old version is running again");
    third.iter_mut().for_each(|process| process.0.kill().unwrap());
    assert!(back.iter_mut().all(|process| process.0.try_wait().unwrap().is_none()), "the old version was refused");
    cluster.pass(700..800);
}

#[test]
fn nor_does_it_take_another_upgrade_for_its_own() {
    let cluster = Cluster::new();
    let (mut trial, _processes) = fail_a_trial_while_a_third_version_waits(&cluster);
    wait_for_text(&cluster.log("upgrade"), "waiting for a coordinator of the old version");
    outcome(&mut cluster.tarn("upgrade"), "").unwrap();
    assert_eq!(trial.await_exit(), Some(1));
    wait_for_text(&cluster.log("upgrade"), "going back has failed");
    cluster.pass(700..800);
}

#[test]
fn the_first_version_does_not_take_a_crashed_job_back_unasked() {
    let (cluster, binary) = (Cluster::new(), example("tally"));
    let first = cluster.start_all(&binary, "", "");
    cluster.pass(500..600);
    drop(cluster.upgrade_to(first, "--note second", ""));
    cluster.assert_refuses(&binary, "coordinator", "coordinator", "has replaced this one, and has not been stopped");
    let _first_again = cluster.start_all(&binary, "", "--downgrade");
    cluster.pass(600..700);
    cluster.launcher.assert_tallied(700);
}

/// Has an upgrade to another parallelism stand still while it reshapes, and then kills its coordinator. Gives its workers.
fn interrupt_a_rescale(cluster: &Cluster) -> [ByHand; 2] {
    let mut old = cluster.start_all(&example("tally"), "", "");
    cluster.pass(500..600);
    let _leader = cluster.start_waiting("leader", &format!("coordinator --parallelism 3 {}", cluster.http()));
    let two = cluster.start_waiting("two", "worker --parallelism 3");
    let _upgrade = cluster.begin_upgrade();
    wait_for_text(&cluster.log("upgrade"), "1 of 2 are ready");
    signal(two.0.id(), Signal::STOP);
    let one = cluster.start_waiting("one", "worker --parallelism 3");
    old.iter_mut().for_each(|process| _ = process.await_exit());
    eventually("it reshapes", || {
        outcome(&mut cluster.tarn("status"), "").ok().filter(|it| it.starts_with("reshaping"))
    });
    [one, two]
}

#[test]
fn a_restarted_coordinator_of_the_old_parallelism_does_not_undo_an_upgrade() {
    let (cluster, binary) = (Cluster::new(), example("tally"));
    let workers = interrupt_a_rescale(&cluster);
    cluster.assert_refuses(&binary, "leader", "coordinator", "an upgrade has replaced this version");
    let _leader = cluster.start(&binary, "leader", "coordinator --upgrade --parallelism 3");
    signal(workers[1].0.id(), Signal::CONT);
    cluster.pass(600..700);
    cluster.launcher.assert_tallied(700);
}

#[test]
fn unless_it_is_meant_to() {
    let cluster = Cluster::new();
    drop(interrupt_a_rescale(&cluster));
    let _old = cluster.start_all(&example("tally"), "", "--downgrade");
    cluster.pass(600..700);
    cluster.launcher.assert_tallied(700);
}

#[test]
fn the_next_version_waits_for_a_first_one_that_is_still_starting() {
    let (cluster, binary) = (Cluster::without_a_job(), example("tally"));
    let [leader, one, two] = ["leader", "one", "two"];
    let _old_leader = cluster.start(&binary, leader, &format!("coordinator {}", cluster.http()));
    wait_for_text(&cluster.log(leader), "is listening at");
    let worker = |name| cluster.start(&binary, name, "worker --upgrade --parallelism 3");
    let new_workers = [one, two].map(worker);
    [one, two].into_iter().for_each(|name| wait_for_text(&cluster.log(name), "another version of the job is starting"));
    let new_leader =
        cluster.start(&binary, leader, &format!("coordinator --upgrade --parallelism 3 {}", cluster.http()));
    wait_for_text(&cluster.log(leader), "another version of the job is starting");
    let _old_workers = [one, two].map(|name| cluster.start(&binary, name, "worker"));
    eventually("it runs", || outcome(&mut cluster.tarn("status"), "").ok().filter(|it| it.starts_with("running")));
    assert!(outcome(&mut cluster.tarn("upgrade"), "").unwrap().contains("the new version is running"));
    assert!(new_workers.into_iter().chain([new_leader]).all(|mut it| it.0.try_wait().unwrap().is_none()));
}

#[test]
fn a_first_version_may_have_the_flag_of_an_upgrade() {
    let cluster = Cluster::without_a_job();
    let _first = cluster.start_all(&example("tally"), "", "--upgrade");
    eventually("it runs", || outcome(&mut cluster.tarn("status"), "").ok().filter(|it| it.starts_with("running")));
}

#[test]
fn the_code_that_last_ran_comes_back_after_two_failed_upgrades() {
    let (cluster, binary) = (Cluster::new(), example("tally"));
    let mut last = cluster.start_all(&binary, "", "--upgrade");
    cluster.pass(500..600);
    outcome(&mut cluster.tarn("stop"), "").unwrap();
    for note in ["one", "two"] {
        let broken = cluster.start_all(&binary, &format!("--release 2 --broken --note {note}"), "--upgrade");
        std::mem::replace(&mut last, broken).iter_mut().for_each(|process| _ = process.await_exit());
        cluster.await_failure("the migration is broken");
    }
    let _first_again = cluster.start_all(&binary, "", "--upgrade");
    cluster.pass(600..700);
    cluster.launcher.assert_tallied(700);
}

#[test]
fn the_code_that_last_ran_comes_back_after_a_failed_fix_and_no_earlier_code_does() {
    let (cluster, binary, rarely) = (Cluster::new(), example("tally"), "--checkpoint-interval 1h");
    let first = cluster.start_all(&binary, "", "--upgrade");
    cluster.pass(500..600);
    let second = cluster.upgrade_to(first, "--fails-every 1000", rarely);
    cluster.pass(600..700);
    drop(second);
    let fix = cluster.start_all(&binary, "--fails-every 650", "");
    cluster.await_failure("replay");
    drop(fix);
    cluster.assert_refuses(&binary, "coordinator", "coordinator --upgrade", "has replaced this one");
    let _second_again = cluster.start_all(&binary, "--fails-every 1000", "--upgrade");
    cluster.pass(700..800);
    cluster.launcher.assert_tallied(800);
}

#[test]
fn after_a_failed_rollout_only_the_last_good_version_comes_back() {
    let (cluster, binary) = (Cluster::new(), example("tally"));
    let mut last = cluster.start_all(&binary, "--note first", "--rollout");
    for (messages, next) in [(500..600, "--note second"), (600..700, "--release 2 --broken")] {
        cluster.pass(messages);
        let next = cluster.start_all(&binary, next, "--rollout");
        std::mem::replace(&mut last, next).iter_mut().for_each(|process| _ = process.await_exit());
    }
    cluster.await_failure("the migration is broken");
    cluster.assert_refuses(&binary, "leader", "--note first coordinator --rollout", "has replaced this one");
    let _second_again = cluster.start_all(&binary, "--note second", "--rollout");
    cluster.pass(700..800);
    cluster.launcher.assert_tallied(800);
}

#[test]
fn a_launchers_command_from_before_an_upgrade_does_not_take_a_crashed_job_back_unasked() {
    let dir = TempDir::new().unwrap();
    outcome(&mut having_tallied(&dir, 100).upgrade(&dir, "", "--note second"), "").unwrap();
    assert_refused(&mut tally(&dir, "", ""), "add --downgrade");
    let launcher = start(&dir, "--downgrade", "");
    launcher.send(100..200);
    assert_counts(&launcher, 0..200);
}

#[test]
fn an_import_is_refused_in_an_upgrade_and_asks_for_consent_once_the_old_processes_are_gone() {
    let (dir, cluster, binary) = (TempDir::new().unwrap(), Cluster::new(), example("tally"));
    let from = format!("--upgrade --start-at latest --from {}", save(&having_tallied(&dir, 100), &dir, "monday"));
    let old = cluster.start_all(&binary, "", "");
    cluster.pass(500..600);
    cluster.assert_refuses(&binary, "new", &format!("--note new coordinator {from}"), "an upgrade keeps");
    outcome(&mut cluster.tarn("stop"), "").unwrap();
    drop(old);
    let _new =
        cluster.start_all(&binary, "--note new", &format!("{from} --tarn-command {}", env!("CARGO_BIN_EXE_tarn")));
    wait_for_text(&cluster.log("leader"), "To consent, start the job with --go-back");
}

#[test]
fn in_a_wide_job_no_task_stores_a_collection_in_another_type_than_the_last_task_has() {
    let dir = TempDir::new().unwrap();
    let is_late = |key: &u64| tarn_connectors::partition_of(&key.to_le_bytes(), 37) > 32;
    let [early, late] = [false, true].map(|wanted| (0..50).find(|key| is_late(key) == wanted).unwrap());
    let launcher = start(&dir, "--parallelism 37", "--list-bits 32");
    launcher.send(late..late + 1);
    assert_counts(&launcher, [late]);
    launcher.end("stop");

    let launcher = start(&dir, "", "--release 2 --same-stages --list-bits 64");
    launcher.send(early..early + 1);
    assert!(launcher.await_state("failed")["error"].as_str().unwrap().contains("was u32, and is u64"));
    drop(launcher);
    assert_counts(&start(&dir, "", "--release 2 --same-stages --list-bits 32"), [early, late]);
}

//! Upgrades that nobody asks for, among processes that are started and restarted as Kubernetes does it.

use crate::upgrades::Cluster;
use crate::*;

#[test]
fn a_rollout_takes_over_once_all_its_workers_wait_and_restarted_old_processes_do_not_take_the_job_back() {
    let (cluster, binary) = (Cluster::new(), example("tally"));
    let mut old = cluster.start_all(&binary, "", "--rollout");
    cluster.pass(500..1000);

    let start = |name, words| cluster.start(&binary, name, &format!("{words} --rollout"));
    let abandoned = start("abandoned", "--note abandoned worker");
    let first = start("three", "--note new worker");
    ["abandoned", "three"].iter().for_each(|name| wait_for_text(&cluster.log(name), "it could go on"));
    let coordinator = start("successor", "--note new coordinator");
    wait_for_text(&cluster.log("leader"), "1 of 2 are ready");
    cluster.pass(1000..1500);
    assert!(old.iter_mut().all(|process| process.0.try_wait().unwrap().is_none()));

    drop(abandoned);
    let second = start("four", "--note new worker");
    old.iter_mut().for_each(|process| _ = process.await_exit());
    cluster.pass(1500..2000);
    cluster.assert_refuses(&binary, "leader", "coordinator --rollout", "has replaced this one");
    cluster.launcher.assert_tallied(2000);
    drop((first, second, coordinator));
    cluster.assert_refuses(&binary, "leader", "coordinator --rollout", "has replaced this one");
}

#[test]
fn restarted_old_processes_do_take_the_job_back_from_a_version_that_failed_at_its_start() {
    let (cluster, binary) = (Cluster::new(), example("tally"));
    let mut old = cluster.start_all(&binary, "", "--rollout");
    cluster.pass(500..1000);
    let _broken = cluster.start_all(&binary, "--release 2 --broken", "--rollout");
    old.iter_mut().for_each(|process| _ = process.await_exit());
    eventually("it has failed", || outcome(&mut cluster.tarn("status"), "").ok().filter(|it| it.starts_with("failed")));
    let _again = cluster.start_all(&binary, "", "--rollout");
    cluster.pass(1000..1500);
    cluster.launcher.assert_tallied(1500);
}

#[test]
fn a_rollout_does_not_wait_for_a_version_whose_processes_are_all_gone() {
    let (cluster, binary) = (Cluster::new(), example("tally"));
    let old = cluster.start_all(&binary, "", "--rollout");
    cluster.pass(500..1000);
    drop(old);
    let _new = cluster.start_all(&binary, "--note new", "--rollout");
    cluster.pass(1000..1500);
    cluster.launcher.assert_tallied(1500);
}

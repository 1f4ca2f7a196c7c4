//! `tarn upgrade --revert-if`.

use crate::upgrades::{Cluster, having_tallied};
use crate::*;
use std::collections::BTreeMap;

const CONDITION: &str = "--revert-if dead-letters>10%";

/// Runs an upgrade while messages keep coming. Gives its outcome, and moves `sent` on.
fn upgrade_under_load(launcher: &Launcher, mut upgrade: Command, sent: &mut u64) -> Result<String, String> {
    std::thread::scope(|scope| {
        let upgrade = scope.spawn(move || outcome(&mut upgrade, ""));
        while !upgrade.is_finished() {
            launcher.send(*sent..*sent + 100);
            *sent += 100;
            std::thread::sleep(Duration::from_millis(50));
        }
        upgrade.join().unwrap()
    })
}

#[test]
fn a_version_with_too_many_dead_letters_is_taken_back_and_one_with_few_stays() {
    let (dir, mut sent) = (TempDir::new().unwrap(), 100);
    let launcher = having_tallied(&dir, sent);
    let (logic, patient) = (launcher.status_from_leader()["logic"].take(), format!("{CONDITION} --watch 1h"));
    assert_refused(&mut launcher.upgrade(&dir, &patient, "--release 2"), "could not go back");
    assert_refused(&mut launcher.upgrade(&dir, "--watch 1s", "--release 2"), "--revert-if");
    assert_eq!(launcher.status_from_leader()["logic"], logic);
    outcome(&mut launcher.upgrade(&dir, "", "--release 2 --same-stages"), "").unwrap();
    assert_refused(&mut launcher.upgrade(&dir, &patient, "--release 3"), r#"keeps state in "new""#);

    let logic = launcher.status_from_leader()["logic"].take();
    let bad = launcher.upgrade(&dir, &patient, "--release 3 --same-stages --fails-every 2");
    let complaint = upgrade_under_load(&launcher, bad, &mut sent).unwrap_err();
    assert!(complaint.contains("the old version is running again"), "{complaint}");
    assert_eq!(launcher.status_from_leader()["logic"], logic);

    let good =
        launcher.upgrade(&dir, &format!("{CONDITION} --watch 1s"), "--release 3 --same-stages --fails-every 1000");
    assert!(upgrade_under_load(&launcher, good, &mut sent).unwrap().contains("the new version stays"));
    assert_refused(&mut launcher.upgrade(&dir, "", "--release 2 --same-stages"), "its version is 3");

    let counted = eventually("each message is counted or dead", || {
        let counted = Vec::from_iter(launcher.values_in("out").into_iter().filter(|row| row[1].is_u64()));
        (counted.len() + launcher.values_in("dead").len() == sent as usize).then_some(counted)
    });
    let mut counts = BTreeMap::new();
    for [key, _, count] in counted.into_iter().map(|row| serde_json::from_value::<[u64; 3]>(row).unwrap()) {
        assert_eq!(counts.insert(key, count).unwrap_or(0) + 1, count);
    }
}

#[test]
fn on_a_cluster_it_goes_back_to_old_processes_that_wait() {
    let (cluster, binary) = (Cluster::new(), example("tally"));
    let mut old = cluster.start_all(&binary, "", "");
    cluster.pass(500..600);
    let _new = cluster.start_all(&binary, "--fails-every 1", "--upgrade");
    let mut upgrade = cluster.tarn(&format!("upgrade {CONDITION} --watch 1h"));
    let upgrade = std::thread::spawn(move || outcome(&mut upgrade, ""));
    old.iter_mut().for_each(|process| _ = process.await_exit());
    cluster.launcher.send(600..700);
    eventually("the new version runs", || {
        let status: Value = serde_json::from_str(&outcome(&mut cluster.tarn("status --json"), "").ok()?).unwrap();
        (status["dead_letters"] == 100).then_some(())
    });
    let _back = cluster.start_all(&binary, "", "--upgrade --downgrade");
    eventually("it has gone back", || upgrade.is_finished().then_some(()));
    let complaint = upgrade.join().unwrap().unwrap_err();
    assert!(complaint.contains("the old version is running again"), "{complaint}");
    cluster.pass(700..800);
}

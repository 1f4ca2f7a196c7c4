//! A job on a current etcd, as a user with the documented rights.

use crate::guarded_etcd::{GuardedEtcd, PASSWORD};
use crate::rows::job;
use crate::*;
use serde_json::json;

#[test]
fn a_full_etcd_shows_in_the_status_and_the_job_goes_on_once_it_has_room() {
    let (etcd, dir) = (GuardedEtcd::start("rows", &[]), TempDir::new().unwrap());
    let mut command = job(&dir, &format!("--etcd {}", etcd.0.endpoints), "");
    let launcher = Launcher::start_as(&dir, command.env("ETCDCTL_USER", format!("tarn:{PASSWORD}")));
    launcher.send_numbers(0..10);
    launcher.assert_output(0..10);

    let member = etcd.as_root("kv/range", json!({ "key": "AA==" }))["header"]["member_id"].take();
    let alarm =
        |action| etcd.as_root("maintenance/alarm", json!({ "action": action, "memberID": member, "alarm": "NOSPACE" }));
    let warning = || {
        let warnings: Vec<String> = serde_json::from_value(launcher.status()["warnings"].take()).unwrap();
        warnings.into_iter().find(|warning| warning.contains("cannot write the job's record"))
    };
    let await_protection = || eventually("it is protected", || (launcher.status()["protected"] == true).then_some(()));
    await_protection();
    let [.., worker] = launcher.pids();
    alarm("ACTIVATE");
    let shown = eventually("the status warns", warning);
    assert!(shown.contains("database space exceeded") && shown.contains("docs/etcd.md"), "{shown}");
    assert_eq!(launcher.status()["protected"], false);
    signal(worker, Signal::KILL);
    assert_eq!(launcher.await_state("recovering")["protected"], false);

    alarm("DEACTIVATE");
    eventually("the warning is over", || warning().is_none().then_some(()));
    launcher.send_numbers(10..20);
    launcher.assert_output(0..20);
    await_protection();
}

#[test]
fn a_job_goes_on_once_its_user_has_its_role_again() {
    let (etcd, dir) = (GuardedEtcd::start("rows", &[]), TempDir::new().unwrap());
    let mut command = job(&dir, &format!("--etcd {}", etcd.0.endpoints), "");
    let launcher = Launcher::start_as(&dir, command.env("ETCDCTL_USER", format!("tarn:{PASSWORD}")));
    launcher.send_numbers(0..10);
    launcher.assert_output(0..10);

    etcd.as_root("auth/user/revoke", json!({ "name": "tarn", "role": "tarn" }));
    for number in 1..=2 {
        wait_for_text(&dir.path().join(format!("coordinator-{number}.log")), "the job cannot start");
    }
    etcd.as_root("auth/user/grant", json!({ "user": "tarn", "role": "tarn" }));
    launcher.send_numbers(10..20);
    launcher.assert_output(0..20);
}

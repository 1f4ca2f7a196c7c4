//! Taking a job from one release of Tarn to a later one, while it runs or after a stop.

use crate::limits::NO_FALSE_ALARM;
use crate::operations::tally;
use crate::upgrades::{Cluster, having_tallied};
use crate::*;
use tarn_protocol::wire::{LINK_VERSION, STORED_FORMAT};

/// The job in a release that has the next link version, and the same stored format.
fn later_link(dir: &TempDir) -> PathBuf {
    let path = dir.path().join("tally-link");
    std::os::unix::fs::symlink(example("tally_later"), &path).unwrap();
    path
}

fn release_in(status: &Value) -> (u32, u32) {
    ["link_version", "stored_format"].map(|name| status["release"][name].as_u64().unwrap() as u32).into()
}

#[test]
fn under_tarn_run_an_upgrade_takes_a_job_to_another_link_version_and_back_and_to_a_later_format() {
    let dir = TempDir::new().unwrap();
    let launcher = having_tallied(&dir, 500);
    let upgrade = |binary: &Path| {
        let mut command = launcher.tarn("upgrade");
        command.arg("--dir").arg(dir.path()).arg("--").arg(binary);
        command
    };
    let steps = [(later_link(&dir), 1, 0), (example("tally"), 0, 0), (example("tally_later"), 1, 1)];
    for ((binary, link, format), first) in steps.into_iter().zip([500, 1000, 1500]) {
        launcher.send(first..first + 250);
        outcome(&mut upgrade(&binary), "").unwrap();
        assert_eq!(release_in(&launcher.await_state("running")), (LINK_VERSION + link, STORED_FORMAT + format));
        launcher.send(first + 250..first + 500);
    }
    let before = launcher.pids();
    assert_refused(&mut upgrade(&example("tally")), "cannot go back to an earlier format");
    launcher.assert_tallied(2000);
    assert_eq!((launcher.pids(), &launcher.status()["rollbacks"]), (before, &0.into()));
}

#[test]
fn so_it_does_on_a_cluster_where_it_also_says_why_new_processes_were_refused() {
    let (cluster, later) = (Cluster::new(), example("tally_later"));
    let mut old = cluster.start_all(&example("tally"), "", "");
    cluster.pass(500..1000);
    let logic = serde_json::from_str::<Value>(&outcome(&mut cluster.tarn("status --json"), "").unwrap()).unwrap();
    let same_logic = format!("worker --same-logic-as {}", logic["logic"].as_str().unwrap());
    cluster.assert_refuses(&later_link(&cluster.folders), "three", &same_logic, "another release of Tarn");
    cluster.assert_refuses(&later, "one", "--stage renamed worker --upgrade", "which runs on");
    assert_refused(&mut cluster.tarn("upgrade"), "the job runs on, because the new process \"one\" was refused");

    let _new = cluster.start_all(&later, "", "--upgrade");
    cluster.pass(1000..1500);
    assert!(outcome(&mut cluster.tarn("upgrade"), "").unwrap().contains("the new version is running"));
    old.iter_mut().for_each(|process| assert!(matches!(process.await_exit(), Some(0 | 78))));
    cluster.pass(1500..2000);

    cluster.assert_refuses(&example("tally"), "leader", "coordinator --upgrade", "cannot go back");
    assert_refused(&mut cluster.tarn("upgrade"), "because the new process \"leader\" was refused");
    cluster.launcher.assert_tallied(2000);
}

#[test]
fn a_job_that_was_not_stopped_is_refused_until_the_step_that_the_refusal_names_is_taken() {
    let dir = TempDir::new().unwrap();
    let later = || tarn_run_job(dir.path(), "", &example("tally_later"), "");
    having_tallied(&dir, 500).kill();
    assert_refused(&mut later(), "have it run with the build that saved it, run `tarn stop`");
    let resumed = Launcher::start_as(&dir, &mut tally(&dir, "", ""));
    resumed.send(500..1000);
    resumed.await_state("running");
    resumed.end("cancel");
    assert_refused(&mut later(), "start it with the build that saved it, run `tarn stop`");
    let resumed = Launcher::start_as(&dir, &mut tally(&dir, NO_FALSE_ALARM, ""));
    resumed.await_state("running");
    resumed.end("stop");

    let migrated = Launcher::start_as(&dir, &mut later());
    migrated.send(1000..1500);
    migrated.assert_tallied(1500);
    migrated.end("stop");
    assert_refused(&mut tally(&dir, "", ""), "cannot go back to an earlier format");
}

#[test]
fn a_release_with_the_same_stored_format_needs_no_stop() {
    let dir = TempDir::new().unwrap();
    having_tallied(&dir, 500).kill();
    let resumed = Launcher::start_as(&dir, &mut tarn_run_job(dir.path(), "", &later_link(&dir), ""));
    resumed.send(500..1000);
    resumed.assert_tallied(1000);
}

#[test]
fn the_command_does_not_wait_for_a_leader_from_before_releases_could_hand_over() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        let (mut client, _) = listener.accept().unwrap();
        assert!(client.read(&mut [0; 4096]).unwrap() > 0);
        let status = r#"{"job": "tally", "logic": "0123456789abcdef", "state": "running"}"#;
        write!(client, "HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{status}", status.len()).unwrap();
    });
    assert_refused(&mut tarn(&format!("upgrade --url {url}")), "Run `tarn stop`, end all its processes");
}

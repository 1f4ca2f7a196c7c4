//! A job whose hosts have the wrong time.

use crate::*;
use std::fs;

/// Each process is a host of its own, and the coordinators' clocks are a day ahead.
fn with_wrong_coordinators(dir: &TempDir, flags: &str) -> Launcher {
    with_clocks(dir, flags, "[ $1 = coordinator ] && fake FAKETIME=+1d")
}

/// Each process first runs `setup`, in which `fake` gives it a clock of its own.
fn with_clocks(dir: &TempDir, flags: &str, setup: &str) -> Launcher {
    run_with_clocks("scaled", dir, flags, setup)
}

fn run_with_clocks(job: &str, dir: &TempDir, flags: &str, setup: &str) -> Launcher {
    servers::script(&["install", "faults"]);
    let library = format!("/usr/lib/{}-linux-gnu/faketime/libfaketimeMT.so.1", std::env::consts::ARCH);
    let fake = format!("fake() {{ export LD_PRELOAD={library} FAKETIME_DONT_FAKE_MONOTONIC=1 \"$@\"; }}");
    let script = dir.path().join("job");
    fs::write(&script, format!("{fake}\n{setup}\nexec {} $1\n", example(job).display())).unwrap();
    let flags = format!("--memory 128MiB --silence 2s {flags}");
    Launcher::start_as(dir, &mut tarn_run_job(dir.path(), &flags, Path::new("sh"), script.to_str().unwrap()))
}

#[test]
fn a_job_waits_while_its_hosts_clocks_disagree_and_goes_on_when_they_are_set() {
    for role in ["coordinator", "worker"] {
        let dir = TempDir::new().unwrap();
        let [offset, draft] = ["offset", "draft"].map(|name| dir.path().join(name));
        fs::write(&offset, "+1d").unwrap();
        let setup = format!("[ $1 = {role} ] && fake FAKETIME_TIMESTAMP_FILE={} FAKETIME_NO_CACHE=1", offset.display());
        let launcher = with_clocks(&dir, "--workers 1 --tolerate 0", &setup);
        let names_clocks = |status: &Value| status["warnings"].to_string().contains("no majority of hosts");
        let is_out = |status: &Value| names_clocks(status) || status["state"] != "starting";
        let waiting = eventually("it says why it waits", || Some(launcher.status()).filter(is_out));
        assert!(waiting["state"] == "starting" && waiting["warnings"].to_string().contains("worker-1"), "{waiting}");

        fs::write(&draft, "+0d").unwrap();
        fs::rename(&draft, &offset).unwrap();
        assert!(!names_clocks(&launcher.await_state("running")));
    }
}

#[test]
fn a_job_takes_the_time_of_most_hosts() {
    let dir = TempDir::new().unwrap();
    let launcher = with_wrong_coordinators(&dir, "--workers 2 --tolerate 0");
    launcher.await_state("running");
    for number in 1..=2 {
        wait_for_text(&dir.path().join(format!("coordinator-{number}.log")), "s from the job's");
        let log = fs::read_to_string(dir.path().join(format!("worker-{number}.log"))).unwrap();
        assert!(!log.contains("-86400 s from the job's"), "{log}");
    }
}

#[test]
fn a_host_whose_clock_is_set_while_the_job_waits_to_start_votes_for_the_new_time() {
    let dir = TempDir::new().unwrap();
    let [offset, draft, gate] = ["offset", "draft", "gate"].map(|name| dir.path().join(name));
    fs::write(&offset, "+1d").unwrap();
    // The second worker comes late, and has the first one's old time.
    let setup = format!(
        "case $TARN_NAME in
            worker-1) fake FAKETIME_TIMESTAMP_FILE={} FAKETIME_NO_CACHE=1 ;;
            worker-2) [ -e {} ] || exit 1; fake FAKETIME=+1d ;;
        esac",
        offset.display(),
        gate.display()
    );
    let launcher = with_clocks(&dir, "--workers 2 --tolerate 0", &setup);
    let log_of = |name: &str| dir.path().join(format!("{name}.log"));
    let await_both_lines = |text: &str| {
        let count = || Some(fs::read_to_string(log_of("worker-1")).ok()?.matches(text).count());
        eventually(text, || count().filter(|count| *count >= 2))
    };
    await_both_lines("has been shown this machine's clock");
    fs::write(&draft, "+0d").unwrap();
    fs::rename(&draft, &offset).unwrap();
    for name in ["coordinator-1", "coordinator-2"] {
        wait_for_text(&log_of(name), "the clock of worker-1 has been set");
    }
    fs::write(&gate, "").unwrap();
    launcher.await_state("running");
    wait_for_text(&log_of("worker-2"), "+86400 s from the job's");
}

/// Starts `alarms` with every process's clock an hour behind. The function sets them all an hour ahead.
fn an_hour_behind(dir: &TempDir, flags: &str) -> (Launcher, impl Fn() + use<>) {
    let [offset, draft] = ["offset", "draft"].map(|name| dir.path().join(name));
    fs::write(&offset, "-1h").unwrap();
    let setup = format!("fake FAKETIME_TIMESTAMP_FILE={} FAKETIME_NO_CACHE=1", offset.display());
    let launcher = run_with_clocks("alarms", dir, &format!("--workers 2 --tolerate 0 {flags}"), &setup);
    launcher.await_state("running");
    (launcher, move || fs::write(&draft, "+1h").and_then(|()| fs::rename(&draft, &offset)).unwrap())
}

#[test]
fn overdue_timers_fire_once_when_every_host_s_clock_has_left_the_job_behind() {
    let dir = TempDir::new().unwrap();
    let (launcher, jump) = an_hour_behind(&dir, "");
    let said = || outcome(&mut launcher.tarn("tail alarms --no-follow"), "").unwrap();
    outcome(&mut launcher.tarn("send minutes"), "{\"key\": \"k\", \"value\": 90}\n{\"key\": \"k\", \"value\": 150}\n")
        .unwrap();
    eventually("both are set", || (said().matches("set ").count() == 2).then_some(()));
    jump();
    eventually("the overdue one rings", || said().contains("rang 90").then_some(()));
    assert_eq!(said().matches("rang").count(), 1);
}

#[test]
fn the_job_s_time_moves_no_further_than_the_brokers_have_come() {
    let (kafka, dir) = (servers::Broker::with_topic("minutes", 1), TempDir::new().unwrap());
    let (launcher, jump) = an_hour_behind(&dir, &format!("--kafka {}", kafka.0.endpoints));
    kafka.send("minutes", "{\"key\": 0, \"value\": 30}\n{\"key\": 0, \"value\": 90}");
    eventually("both are set", || (kafka.read("alarms").len() == 2).then_some(()));
    jump();
    eventually("the overdue one rings", || (kafka.read("alarms").len() > 2).then_some(()));
    let warnings = || launcher.status()["warnings"].to_string();
    eventually("it says that the clocks differ", || warnings().contains("but Kafka's is not").then_some(()));
    let said = kafka.read("alarms");
    assert!(said.len() == 3 && said.contains(&"rang 30".into()), "{said:?}");
}

fn set_clocks(dir: &TempDir, offset: &str) {
    fs::write(dir.path().join("draft"), offset).unwrap();
    fs::rename(dir.path().join("draft"), dir.path().join("offset")).unwrap();
}

#[test]
fn a_job_fails_once_the_clocks_that_moved_its_time_have_gone_back_and_a_restart_mends_it() {
    let dir = TempDir::new().unwrap();
    let (launcher, jump) = an_hour_behind(&dir, "");
    let said = |launcher: &Launcher| outcome(&mut launcher.tarn("tail alarms --no-follow"), "").unwrap();
    let set_alarm = |launcher: &Launcher, minutes: u32| {
        outcome(&mut launcher.tarn("send minutes"), &format!("{{\"key\": \"k\", \"value\": {minutes}}}\n")).unwrap();
    };
    set_alarm(&launcher, 90);
    eventually("it is set", || said(&launcher).contains("set 90").then_some(()));
    jump();
    eventually("the time moves", || said(&launcher).contains("rang 90").then_some(()));
    // The next leader did not make the move.
    let status = launcher.status();
    let leader = status["coordinators"].as_array().unwrap().iter().find(|it| it["leader"] == true).unwrap();
    set_clocks(&dir, "-1h");
    signal(leader["pid"].as_u64().unwrap() as u32, Signal::KILL);
    let error = launcher.await_state("failed")["error"].to_string();
    assert!(error.contains("have since gone back") && error.contains("End all the job's processes"), "{error}");
    set_alarm(&launcher, 0);
    launcher.kill();

    let (launcher, _) = an_hour_behind(&dir, "");
    eventually("it goes on", || said(&launcher).contains("rang 0").then_some(()));
    assert_eq!(said(&launcher).lines().count(), 4);
}

#[test]
fn clocks_that_only_fall_behind_give_a_warning() {
    let dir = TempDir::new().unwrap();
    let (launcher, _) = an_hour_behind(&dir, "");
    set_clocks(&dir, "-3h");
    let warnings = || launcher.status()["warnings"].to_string();
    eventually("it says so", || warnings().contains("ahead of most hosts' clocks").then_some(()));
    outcome(&mut launcher.tarn("send minutes"), "{\"key\": \"k\", \"value\": 0}\n").unwrap();
    launcher.await_output("alarms", |said| said.len() == 2);
    assert_eq!(launcher.status()["state"], "running");
}

//! `tarn new`, and stopping and upgrading real jobs. The fault suite does the same to Kestrel, under load.

use crate::*;
use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;

const KEYS: u64 = 50;

pub fn tally(dir: &TempDir, flags: &str, arguments: &str) -> Command {
    tarn_run_job(dir.path(), flags, &example("tally"), arguments)
}

impl Launcher {
    pub fn send(&self, messages: Range<u64>) {
        let line = |number| format!("{{\"key\": \"{0}\", \"value\": [{0}, {number}]}}\n", number % KEYS);
        outcome(&mut self.tarn("send in"), &messages.map(line).collect::<String>()).unwrap();
    }

    pub fn await_output(&self, stream: &str, is_enough: impl Fn(&[Value]) -> bool) -> Vec<Value> {
        eventually("the output is there", || {
            let lines = outcome(&mut self.tarn(&format!("tail {stream} --no-follow")), "").unwrap();
            let value = |line| serde_json::from_str::<Value>(line).unwrap()["value"].take();
            Some(lines.lines().map(value).collect::<Vec<_>>()).filter(|values| is_enough(values))
        })
    }

    /// Each of the first `count` messages has had the right count, and one echo.
    pub fn assert_tallied(&self, count: u64) {
        let (mut counted, mut echoes) = (Vec::new(), BTreeMap::<u64, u64>::new());
        for value in self.await_output("out", |values| values.len() as u64 >= 2 * count) {
            match serde_json::from_value::<Vec<u64>>(value).unwrap()[..] {
                [_, number, count] => counted.push((number, count)),
                [key] => *echoes.entry(key).or_default() += 1,
                _ => unreachable!("the job writes nothing else"),
            }
        }
        counted.sort_unstable();
        assert_eq!(counted, (0..count).map(|number| (number, number / KEYS + 1)).collect::<Vec<_>>());
        assert_eq!(echoes, (0..KEYS).map(|key| (key, count / KEYS)).collect());
    }

    /// How many of the stream's messages retention has deleted.
    fn deleted(&self, name: &str) -> u64 {
        let streams: Vec<Value> = serde_json::from_slice(&self.request("GET /streams", &[], b"").1).unwrap();
        let stream = streams.iter().find(|stream| stream["name"] == name).unwrap();
        stream["starts"].as_array().unwrap().iter().filter_map(Value::as_u64).sum()
    }

    fn await_deletion(&self, stream: &str, count: u64) {
        eventually(&format!("{count} messages of {stream} are gone"), || (self.deleted(stream) == count).then_some(()));
    }
}

#[test]
fn a_stopped_job_goes_on_with_new_code_at_another_parallelism_through_a_rollback() {
    let dir = TempDir::new().unwrap();
    let first = Launcher::start_as(&dir, &mut tally(&dir, "--parallelism 2 --partitions 6", ""));
    first.send(0..1000);
    // So there are counts to migrate, and most likely timers to move.
    first.await_output("out", |values| !values.is_empty());
    first.send(1000..2000);
    first.end("stop");

    let upgraded = |flags| Launcher::start_as(&dir, &mut tally(&dir, flags, "--release 2"));
    let second = upgraded("--parallelism 3");
    second.send(2000..3000);
    second.await_state("running");
    second.send(3000..4000);
    drop(second);

    let third = upgraded("");
    third.send(4000..5000);
    assert!(outcome(&mut third.tarn("checkpoint"), "").unwrap().contains("is complete"));
    third.end("stop");
    upgraded("").assert_tallied(5000);
}

#[test]
fn a_job_that_was_not_stopped_refuses_any_change_and_is_none_the_worse() {
    let dir = TempDir::new().unwrap();
    let first = Launcher::start_as(&dir, &mut tally(&dir, "--parallelism 3", ""));
    first.send(0..500);
    first.await_state("running");
    first.end("cancel");

    assert_refused(&mut tally(&dir, "", "--release 2"), "run `tarn stop`, and then start this one");
    assert_refused(&mut tally(&dir, "--parallelism 4", ""), "the same --parallelism");
    fs::remove_file(dir.path().join("job.json")).unwrap();
    assert_refused(&mut tally(&dir, "--parallelism 4", ""), "the same --parallelism");
    assert!(!dir.path().join("job.json").exists());
    Launcher::start_as(&dir, &mut tally(&dir, "--parallelism 3", "")).assert_tallied(500);
}

#[test]
fn a_killed_job_refuses_another_parallelism_by_naming_both_and_remembers_its_own() {
    let dir = TempDir::new().unwrap();
    Launcher::start_as(&dir, &mut tally(&dir, "--parallelism 5", "")).await_state("running");

    let complaint = outcome(&mut tally(&dir, "--parallelism 6", ""), "").unwrap_err();
    let (saved, asked) = complaint.split_once("but this one is").expect(&complaint);
    assert!(saved.contains(" x5") && asked.contains(" x6"), "{complaint}");
    let _resumed = Launcher::start_as(&dir, &mut tally(&dir, "", ""));
    wait_for_text(&dir.path().join("said"), "with parallelism 5");
}

#[test]
fn an_upgrade_that_is_refused_or_fails_leaves_the_stopping_point_for_the_old_code() {
    let dir = TempDir::new().unwrap();
    let first = Launcher::start_as(&dir, &mut tally(&dir, "", ""));
    first.send(0..500);
    first.await_output("out", |values| values.len() >= 500);
    first.end("stop");

    assert_refused(&mut tally(&dir, "", "--release 2 --stage renamed"), "stage \"count\" kept a value for each key");
    assert_refused(&mut tally(&dir, "", "--release 2 --careless"), "Job::migrate");
    let broken = Launcher::start_as(&dir, &mut tally(&dir, "--parallelism 5", "--release 2 --broken"));
    broken.send(500..1000);
    assert!(broken.await_state("failed")["error"].as_str().unwrap().contains("the migration is broken"));
    assert_refused(&mut broken.tarn("stop"), "the job's state is failed");
    drop(broken);
    Launcher::start_as(&dir, &mut tally(&dir, "--parallelism 2", "")).assert_tallied(1000);
}

fn http_address_of(coordinator: &Value) -> String {
    let variables = fs::read_to_string(format!("/proc/{}/environ", coordinator["pid"])).unwrap();
    variables.split('\0').find_map(|variable| variable.strip_prefix("TARN_HTTP=")).unwrap().to_owned()
}

#[test]
fn a_drain_needs_a_worker_to_spare_and_a_spare_coordinator_names_the_leader() {
    let dir = TempDir::new().unwrap();
    let launcher = Launcher::start_as(&dir, &mut tally(&dir, "", ""));
    launcher.await_state("running");
    assert_refused(&mut launcher.tarn("drain worker-9"), "no worker named");
    assert_refused(&mut launcher.tarn("drain worker-1"), "add one first");
    assert_refused(&mut launcher.tarn("scale --workers 1"), "there must be 2 to");
    outcome(&mut launcher.tarn("scale --workers 3"), "").unwrap();

    for coordinator in launcher.status()["coordinators"].as_array().unwrap() {
        let address = http_address_of(coordinator);
        assert!(outcome(&mut tarn(&format!("drain worker-1 --url {address}")), "").unwrap().contains("has no tasks"));
        let status = outcome(&mut tarn(&format!("status --url {address}")), "").unwrap();
        assert!(status.contains("worker-3") && !status.contains("worker-1"), "{status}");
    }
}

#[test]
fn a_drain_that_its_worker_has_yet_to_hear_of_counts_against_the_next() {
    let dir = TempDir::new().unwrap();
    let launcher = Launcher::start_as(&dir, &mut tally(&dir, "--workers 3 --silence 10s", ""));
    let status = eventually("it is protected", || Some(launcher.status()).filter(|it| it["protected"] == true));
    let workers = status["workers"].as_array().unwrap();
    let drain = |worker: &Value| {
        launcher.request(&format!("POST /admin/drain/{}", worker["name"].as_str().unwrap()), &[], b"").0
    };
    let paused = workers[0]["pid"].as_u64().unwrap() as u32;
    signal(paused, Signal::STOP);
    let answers = [drain(&workers[0]), drain(&workers[1])];
    signal(paused, Signal::CONT);
    assert_eq!(answers, [202, 409]);
}

#[test]
fn so_does_a_sigterm_that_another_worker_has_yet_to_report() {
    let dir = TempDir::new().unwrap();
    let launcher = Launcher::start_as(&dir, &mut tally(&dir, "--workers 3 --silence 10s", ""));
    let status = eventually("it is protected", || Some(launcher.status()).filter(|it| it["protected"] == true));
    let (pid, other) = (status["workers"][0]["pid"].as_u64().unwrap() as u32, &status["workers"][1]["name"]);
    [Signal::STOP, Signal::TERM].into_iter().for_each(|it| signal(pid, it));
    let waking = std::thread::spawn(move || {
        std::thread::sleep(std::time::Duration::from_millis(200));
        signal(pid, Signal::CONT);
    });
    let (code, ..) = launcher.request(&format!("POST /admin/drain/{}", other.as_str().unwrap()), &[], b"");
    waking.join().unwrap();
    assert_eq!(code, 409);
}

#[test]
fn a_job_is_shown_as_protected_all_through_a_drain() {
    let dir = TempDir::new().unwrap();
    // So long a silence lets no busy machine cause a takeover.
    let launcher = Launcher::start_as(&dir, &mut tally(&dir, "--workers 3 --parallelism 9 --silence 10s", ""));
    let status = eventually("it is protected", || Some(launcher.status()).filter(|it| it["protected"] == true));
    // The launcher shows a job as not protected whenever its leader is slow to answer, so a coordinator is asked.
    let address = http_address_of(&status["coordinators"][0]);
    let mut drain = launcher.tarn("drain worker-2").stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    while drain.try_wait().unwrap().is_none() {
        let Ok(status) = outcome(&mut tarn(&format!("status --json --url {address}")), "") else { continue };
        let status: Value = serde_json::from_str(&status).unwrap();
        assert!(status["protected"] == true, "it is {} and not protected", status["state"]);
    }
    assert!(drain.wait().unwrap().success());
}

#[test]
fn scaling_after_a_drain_brings_the_drained_worker_back() {
    let dir = TempDir::new().unwrap();
    let launcher = Launcher::start_as(&dir, &mut tally(&dir, "--workers 3", ""));
    launcher.await_state("running");
    outcome(&mut launcher.tarn("drain worker-2"), "").unwrap();
    assert!(outcome(&mut launcher.tarn("scale --workers 4"), "").unwrap().contains("has 4 workers"));
    assert_eq!(launcher.status()["takeovers"], 0);
}

#[test]
fn retention_spares_the_input_that_a_rollback_reads_again() {
    let dir = TempDir::new().unwrap();
    let first = Launcher::start_as(&dir, &mut tally(&dir, "--retention 1ms --checkpoint-interval 1h", ""));
    first.send(0..500);
    first.await_deletion("out", 1000);
    outcome(&mut first.tarn("checkpoint"), "").unwrap();
    first.await_deletion("in", 500);
    first.send(500..1000);
    first.await_deletion("out", 2000);
    assert_eq!(first.deleted("in"), 500, "the rest has been read, but is in no checkpoint");
    assert_eq!(first.request("GET /streams/in/messages?partition=0&from=0", &[], b"").0, 410);
    drop(first);

    let second = Launcher::start_as(&dir, &mut tally(&dir, "", ""));
    second.send(1000..1001);
    assert_eq!(second.await_output("out", |values| !values.is_empty())[0], serde_json::json!([0, 1000, 21]));
    assert_eq!(second.deleted("in"), 500);
}

#[test]
fn a_store_that_never_answers_shows_as_a_warning() {
    for (flags, warning) in
        [("--etcd 127.0.0.1:1", "cannot reach the control store"), ("--kafka 127.0.0.1:1", "cannot claim")]
    {
        let dir = TempDir::new().unwrap();
        let launcher = Launcher::start_as(&dir, &mut tally(&dir, flags, ""));
        wait_for_text(&dir.path().join("said"), warning);
        // With no leader the status has the warnings of one coordinator, and the other may have been the quicker.
        eventually("the status says so", || launcher.status()["warnings"].to_string().contains(warning).then_some(()));
    }
}

fn assert_counts_visits(binary: &Path) {
    let dir = TempDir::new().unwrap();
    let launcher = Launcher::start_as(&dir, &mut tarn_run_job(dir.path(), "", binary, ""));
    outcome(&mut launcher.tarn("send visits"), r#"{"page": "home"}"#).unwrap();
    let counts = launcher.await_output("counts", |values| !values.is_empty());
    assert_eq!(counts, [serde_json::json!({"page": "home", "visits": 1})]);
}

#[test]
fn a_new_project_is_the_template_under_its_own_name_and_the_template_runs() {
    let parent = TempDir::new().unwrap();
    outcome(tarn("new clicks").current_dir(&parent), "").unwrap();
    assert!(fs::read_to_string(parent.path().join("clicks/src/main.rs")).unwrap().contains("Job::new(\"clicks\")"));
    assert_refused(tarn("new clicks").current_dir(&parent), "does not exist yet");
    assert_refused(tarn("new 4th").current_dir(&parent), "start with a letter");
    assert_counts_visits(&example("template"));
}

#[test]
fn a_new_project_names_no_path_outside_itself() {
    let parent = TempDir::new().unwrap();
    let new = |words: &str| outcome(tarn(&format!("new {words}")).current_dir(&parent), "");
    let read = |file: &str| fs::read_to_string(parent.path().join(file)).unwrap();
    new("copied").unwrap();
    assert!(read("copied/Cargo.toml").contains(r#"tarn = { path = "vendor/tarn/crates/tarn","#));
    assert!(read("copied/Dockerfile").contains("--path vendor/tarn/crates/tarn-cli"));
    assert_eq!(read("copied/vendor/tarn/crates/tarn-cli/Cargo.toml"), include_str!("../../Cargo.toml"));

    new("cloned --git file:///srv/tarn --rev v1").unwrap();
    assert!(read("cloned/Cargo.toml").contains(r#"tarn = { git = "file:///srv/tarn", rev = "v1","#));
    assert!(read("cloned/Dockerfile").contains(r#"tarn-cli --git "file:///srv/tarn" --rev "v1""#));
    assert!(!parent.path().join("cloned/vendor").exists());

    fs::write(parent.path().join("tarn-1.whl"), "a wheel").unwrap();
    new("scripted --python --wheel tarn-1.whl").unwrap();
    assert_eq!(read("scripted/vendor/tarn-1.whl"), "a wheel");
    assert!(read("scripted/Dockerfile").contains("vendor/*.whl"));

    let mistakes =
        [("--tarn .", "--git"), ("--git host:tarn.git", "whole URL"), ("--python --wheel tarn-2.whl", "no wheel")];
    for (mistake, remedy) in mistakes {
        assert_refused(tarn(&format!("new refused {mistake}")).current_dir(&parent), remedy);
        assert!(!parent.path().join("refused").exists());
    }
}

#[test]
#[ignore = "compiling would starve the other tests, so `make test` runs it by itself"]
fn a_new_project_builds_passes_its_test_and_runs() {
    let parent = TempDir::new().unwrap();
    outcome(tarn("new clicks").current_dir(&parent), "").unwrap();
    let project = parent.path().join("clicks");
    let cargo = |words: &str| outcome(Command::new("cargo").args(words.split(' ')).current_dir(&project), "").unwrap();
    assert!(!cargo("tree --offline").contains("rocksdb"));
    cargo("add --offline clap@4 --features derive");
    fs::create_dir(project.join("src/bin")).unwrap();
    fs::write(project.join("src/bin/saved_lean.rs"), include_str!("../jobs/saved.rs")).unwrap();
    // In the same folder, the project finds many crates compiled already. This is the only build without connectors.
    let built = Path::new(env!("CARGO_BIN_EXE_tarn")).parent().unwrap();
    for step in [&["build"][..], &["test", "--bin", "clicks"]] {
        let mut cargo = Command::new("cargo");
        cargo.args(step).args(["--release", "--offline", "--target-dir"]).arg(built.parent().unwrap());
        assert!(cargo.current_dir(&project).status().unwrap().success());
    }
    assert_counts_visits(&built.join("clicks"));
    crate::saved::assert_only_old_tables_need_rocksdb(built.join("saved_lean"));
}

//! Input and stages that would stop a job, or hold it up for ever. Each must work, or be named and have a way out.

use crate::servers::{Broker, run};
use crate::stalls::Stalls;
use crate::*;
use serde_json::json;
use std::fs;
use std::ops::Range;

/// The watchdog's patience is counted in silences, so this makes it twelve seconds.
const SHORT_SILENCE: &str = "--workers 3 --silence 100ms";
/// For a job that any takeover would fail, or whose takeovers are counted. A busy machine causes none.
pub const NO_FALSE_ALARM: &str = "--silence 10s";
/// As [`eventually`] has it, but the machine's stalls do not count.
const PATIENCE: Duration = Duration::from_secs(60);

pub fn start(dir: &TempDir, flags: &str, arguments: &str) -> Launcher {
    Launcher::start_as(dir, &mut tarn_run_job(dir.path(), flags, &example("unruly"), arguments))
}

/// Lines for `tarn send`, which give one key the same order with each of these numbers.
fn orders(order: &str, numbers: Range<u64>) -> String {
    numbers.map(|number| format!("{}\n", json!({"key": "1", "value": [1, order, number]}))).collect()
}

pub fn send(launcher: &Launcher, order: &str, numbers: Range<u64>) {
    outcome(&mut launcher.tarn("send in"), &orders(order, numbers)).unwrap();
}

fn await_count(count: usize, read: impl Fn() -> Vec<Value>) -> Vec<Value> {
    eventually(&format!("there are {count} messages"), || Some(read()).filter(|values| values.len() >= count))
}

pub fn read(launcher: &Launcher, stream: &str) -> Vec<Value> {
    let lines = outcome(&mut launcher.tarn(&format!("tail {stream} --no-follow")), "").unwrap();
    lines.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()["value"].take()).collect()
}

#[track_caller]
pub fn assert_numbers(expected: Range<u64>, read: impl Fn() -> Vec<Value>) {
    let values = await_count(expected.clone().count(), read);
    assert_eq!(Vec::from_iter(values.iter().map(|value| value[0].as_u64().unwrap())), Vec::from_iter(expected));
}

#[track_caller]
fn await_warning(launcher: &Launcher, words: &str) {
    eventually(&format!("it warns that {words}"), || {
        let status = launcher.status();
        status["warnings"].as_array()?.iter().any(|warning| warning.as_str().unwrap().contains(words)).then_some(())
    });
}

#[track_caller]
fn await_failure(launcher: &Launcher, words: &[&str]) {
    let error = launcher.await_state("failed")["error"].take();
    assert!(words.iter().all(|words| error.as_str().unwrap().contains(words)), "{error}");
}

/// A busy machine slows each watchdog, so its stalls do not count. One that replaces the leader begins the wait anew,
/// since the leader alone counts the rollbacks so far.
fn await_failure_through_deaths(dir: &TempDir, launcher: &Launcher, deaths_max: usize) {
    let said = || fs::read_to_string(dir.path().join("said")).unwrap();
    let has_failed = || launcher.status()["state"] == "failed";
    let stalls = Stalls::of(launcher);
    for count in 1..=deaths_max {
        let is_due = || {
            let has_failed = has_failed();
            if !has_failed {
                stalls.assert_within(PATIENCE * (1 + stalls.leaders_deposed(dir)), "the job has not failed");
            }
            has_failed || said().matches(") died (").count() >= count
        };
        eventually(&format!("{count} workers have died, or the job has failed"), || is_due().then_some(()));
    }
    assert!(has_failed(), "it has cost {deaths_max} workers, and goes on: {}", said());
}

fn workers(launcher: &Launcher) -> Vec<u32> {
    launcher.status()["workers"].as_array().unwrap().iter().map(|it| it["pid"].as_u64().unwrap() as u32).collect()
}

/// The id and name of each of a process's threads but the first.
pub fn threads(pid: u32) -> Vec<(u32, String)> {
    let describe = |path: PathBuf| {
        let id = path.file_name()?.to_str()?.parse().ok().filter(|id| *id != pid)?;
        Some((id, fs::read_to_string(path.join("comm")).ok()?.trim_end().to_owned()))
    };
    fs::read_dir(format!("/proc/{pid}/task")).unwrap().filter_map(|entry| describe(entry.ok()?.path())).collect()
}

/// Writes each value as a message of one batch.
fn produce(kafka: &Broker, options: &[&str], values: &[&[u8]]) {
    let dir = TempDir::new().unwrap();
    let mut kcat = Command::new("kcat");
    kcat.args(["-b", &kafka.0.endpoints, "-t", "in", "-P", "-Xlinger.ms=2000"]);
    kcat.args(["-Xmessage.max.bytes=1000000000", "-Xbatch.size=1000000000"]).args(options);
    for (index, value) in values.iter().enumerate() {
        let path = dir.path().join(index.to_string());
        fs::write(&path, value).unwrap();
        kcat.arg(path);
    }
    run(&mut kcat);
}

fn produce_bomb(kafka: &Broker) {
    produce(kafka, &["-zzstd"], &[br#"[1,"",0]"#, &vec![b'x'; 270 << 20], br#"[1,"",1]"#]);
}

/// The broker unpacks what it is sent, so it needs more memory than most tests give it.
fn start_on_kafka(dir: &TempDir, arguments: &str) -> (Broker, Launcher) {
    let kafka = Broker::with_heap("in", 1, "2g");
    let launcher = start(dir, &format!("--kafka {} --parallelism 2", kafka.0.endpoints), arguments);
    launcher.await_state("running");
    (kafka, launcher)
}

#[test]
fn a_message_that_unpacks_to_270_mib_becomes_one_small_dead_letter_and_its_neighbours_go_on() {
    let dir = TempDir::new().unwrap();
    let (kafka, launcher) = start_on_kafka(&dir, "--dead-letters");
    produce_bomb(&kafka);
    assert_numbers(0..2, || kafka.read("out"));
    let logs = fs::read_dir(dir.path()).unwrap().filter_map(|entry| fs::read_to_string(entry.unwrap().path()).ok());
    assert!(logs.collect::<String>().contains("stage \"read\" has failed on 1 or more records"));
    for pid in workers(&launcher) {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.trim().strip_suffix(" kB")).unwrap();
        println!("worker {pid} peaked at {peak} kB");
    }

    drop(launcher);
    let _replaying = start(&dir, &format!("--kafka {}", kafka.0.endpoints), "--dead-letters");
    kafka.send("in", &orders("", 2..3));
    assert_numbers(0..3, || kafka.read("out"));
    let letters = await_count(1, || kafka.read("failed"));
    let [letter] = &letters[..] else { panic!("there should be one dead letter") };
    let record = &letter["record"];
    assert_eq!([&record["partition"], &record["offset"], &record["truncated"]], [&json!(0), &json!(1), &json!(true)]);
    assert!(letter["reason"].as_str().unwrap().contains("more than 64 MiB") && letter.to_string().len() < 4096);
}

#[test]
fn without_dead_letters_such_a_message_fails_the_job_with_the_way_out() {
    let dir = TempDir::new().unwrap();
    let (kafka, launcher) = start_on_kafka(&dir, "");
    produce_bomb(&kafka);
    await_failure(&launcher, &["stage \"read\"", "offset 1 of partition 0", "Job::dead_letters"]);
}

#[test]
fn a_dead_letter_always_fits_its_topic() {
    let dir = TempDir::new().unwrap();
    let (kafka, _launcher) = start_on_kafka(&dir, "--dead-letters");
    produce(&kafka, &[], &[&vec![0xff; 300_000]]);
    let record = await_count(1, || kafka.read("failed"))[0]["record"].take();
    assert_eq!([&record["offset"], &record["truncated"], &record["value"][0]], [&json!(0), &json!(true), &json!(255)]);
}

/// Checks that the lines that `reader` prints have each number below `count` once, after `before`.
fn assert_each_number_once(count: usize, reader: &mut Command, before: &str) {
    use std::io::BufRead;
    let (mut reader, mut seen) = (reader.stdout(Stdio::piped()).spawn().unwrap(), vec![false; count]);
    for line in std::io::BufReader::new(reader.stdout.take().unwrap()).lines().map(Result::unwrap) {
        let number: usize = line.split_once(before).unwrap().1.split_once(',').unwrap().0.parse().unwrap();
        assert!(!std::mem::replace(&mut seen[number], true), "{number} came twice");
    }
    assert!(reader.wait().unwrap().success() && seen.iter().all(|seen| *seen));
}

fn multiply_on_the_embedded_log(arguments: &str) {
    let dir = TempDir::new().unwrap();
    let launcher = start(&dir, "--workers 3", arguments);
    // Output may not stand still for a minute, nor take longer than that in all, less the machine's stalls.
    let await_output = |launcher: &Launcher, count: u64| {
        let (mut committed, stalls) = (0, Stalls::of(launcher));
        while committed < count {
            committed = eventually(&format!("more than {committed} of {count} messages are committed"), || {
                assert_eq!(launcher.status()["error"], Value::Null);
                Some(long_cuts::count(launcher)).filter(|now| *now > committed)
            });
            stalls.assert_within(PATIENCE, &format!("{committed} of {count} messages are committed"));
        }
    };
    send(&launcher, "multiply widely", 8_000_000..8_000_001);
    // So that it most likely dies with a part of the record's output committed.
    await_output(&launcher, 1);
    drop(launcher);
    let launcher = start(&dir, "--workers 3", arguments);
    send(&launcher, "", 8_000_000..8_000_001);
    await_output(&launcher, 8_000_001);
    assert_each_number_once(8_000_001, &mut launcher.tarn("tail out --no-follow"), "[");
}

#[test]
fn a_record_that_emits_eight_million_is_committed_once_through_a_crash() {
    multiply_on_the_embedded_log("");
}

#[test]
#[ignore = "takes gigabytes, and differs from the last only in the shuffle"]
fn so_it_is_through_a_shuffle() {
    multiply_on_the_embedded_log("--shuffle");
}

#[test]
#[ignore = "takes gigabytes, and differs from the first only in the store"]
fn so_it_is_through_kafka() {
    let dir = TempDir::new().unwrap();
    let (kafka, launcher) = start_on_kafka(&dir, "");
    kafka.send("in", &(orders("multiply widely", 8_000_000..8_000_001) + &orders("", 8_000_000..8_000_001)));
    let consume = |from: &str| {
        let mut kcat = Command::new("kcat");
        kcat.args(["-b", &kafka.0.endpoints, "-t", "out", "-C", "-eq", "-Xisolation.level=read_committed", "-o", from]);
        kcat
    };
    eventually("the last message is committed", || {
        assert_eq!(launcher.status()["error"], Value::Null);
        run(&mut consume("-3")).contains("[8000000,").then_some(())
    });
    assert_each_number_once(8_000_001, &mut consume("beginning"), "[");
}

/// All that a new epoch can change but the leader, who may be replaced whenever it is late.
fn standing(launcher: &Launcher) -> Value {
    let status = launcher.status_from_leader();
    let roles = |worker: &Value| {
        let role = |task: &Value| json!([task["vertex"], task["index"], task["role"], task["incarnation"]]);
        json!([worker["pid"], Vec::from_iter(worker["tasks"].as_array().unwrap().iter().map(role))])
    };
    let members = Vec::from_iter(status["workers"].as_array().unwrap().iter().map(roles));
    json!({"state": status["state"], "rollbacks": status["rollbacks"], "members": members})
}

fn fails_by_name_and_resumes_once_fixed(order: &str, flags: &str, offence: &str) {
    fails_and_resumes_once_fixed(order, flags, "", &["stage \"obey\"", offence]);
}

fn fails_and_resumes_once_fixed(order: &str, flags: &str, arguments: &str, words: &[&str]) {
    let dir = TempDir::new().unwrap();
    let launcher = start(&dir, flags, arguments);
    send(&launcher, "", 0..100);
    assert_numbers(0..100, || read(&launcher, "out"));
    send(&launcher, order, 100..101);
    send(&launcher, "", 101..200);
    if order.starts_with("loop") {
        let what = if arguments.is_empty() { "returns" } else { "has its service return" };
        await_warning(&launcher, &format!("until stage \"obey\" {what}"));
        // Three workers, four times over.
        await_failure_through_deaths(&dir, &launcher, 12);
    } else if order == "vanish" {
        // Five workers, each as often as the launcher starts one in a minute.
        await_failure_through_deaths(&dir, &launcher, 75);
    }
    await_failure(&launcher, words);
    // The workers that it cost come back, which must not start the job again.
    let before = standing(&launcher);
    std::thread::sleep(Duration::from_secs(3));
    assert_eq!((&before["state"], standing(&launcher)), (&json!("failed"), before.clone()));

    drop(launcher);
    let fixed = start(&dir, flags, format!("--fixed {arguments}").trim());
    assert_numbers(0..200, || read(&fixed, "out"));
}

#[test]
fn a_stage_that_loops_fails_the_job_by_name_and_fixed_code_resumes_it() {
    fails_by_name_and_resumes_once_fixed("loop", SHORT_SILENCE, "did not return within 12s");
}

#[test]
fn so_does_one_that_overflows_its_stack() {
    fails_by_name_and_resumes_once_fixed("recurse", "--workers 3", "overflowed its stack");
}

#[test]
fn and_one_that_aborts() {
    fails_by_name_and_resumes_once_fixed("abort", "--workers 2", "aborted the process");
}

#[test]
fn and_one_that_follows_a_bad_pointer() {
    fails_by_name_and_resumes_once_fixed("stray", "--workers 2", "bad pointer");
}

#[test]
fn and_a_service_that_does() {
    fails_and_resumes_once_fixed("stray", "--workers 2", "--service", &["stage \"obey\"", "bad pointer"]);
}

#[test]
fn and_a_stage_that_waits_for_a_thread_that_does() {
    fails_by_name_and_resumes_once_fixed("stray in a pool", "--workers 2", "bad pointer");
}

/// Has a stage end one worker at a time, and between two kills the coordinators that `is_victim` picks. The second death
/// must fail the job, unless a busy machine has cost a worker its last words, or the job a leader or a rollback.
fn fails_though_coordinators_die(is_victim: fn(&&Value) -> bool) {
    const DEATHS_MAX: u64 = 8;
    let dir = TempDir::new().unwrap();
    let (launcher, fuse) = (start(&dir, "--workers 3 --silence 2s", ""), dir.path().join("fuse"));
    let has_failed = || launcher.status()["state"] == "failed";
    let is_ready = |status: &Value| status["protected"] == true && status["coordinators"][1].is_object();
    let await_ready = || {
        let look = || Some(launcher.status_from_leader()).filter(|it| is_ready(it) || it["state"] == "failed");
        eventually("it is protected, or has failed", look)
    };
    let count_in_logs = |words: &str| {
        let log = |it| fs::read_to_string(dir.path().join(format!("coordinator-{it}.log"))).unwrap_or_default();
        [1, 2].map(|it| log(it).matches(words).count())
    };
    let setbacks = || (await_ready()["rollbacks"].take(), count_in_logs("leading from epoch").iter().sum::<usize>());
    let (rollbacks, leaders) = setbacks();
    for number in 0..DEATHS_MAX {
        if number > 0 {
            let pids = |status: &Value, picks: fn(&&Value) -> bool| {
                let picked = status["coordinators"].as_array().unwrap().iter().filter(picks);
                Vec::from_iter(picked.map(|it| it["pid"].as_u64().unwrap() as u32))
            };
            let victims = pids(&await_ready(), is_victim);
            victims.iter().for_each(|pid| signal(*pid, Signal::KILL));
            let are_replaced = || !pids(&launcher.status_from_leader(), |_| true).iter().any(|it| victims.contains(it));
            eventually("they are replaced", || are_replaced().then_some(()));
        }
        await_ready();
        fs::write(&fuse, "").unwrap();
        send(&launcher, &format!("abort for {}", fuse.display()), number..number + 1);
        let is_past = || read(&launcher, "out").len() as u64 > number;
        eventually("it is past that record, or has failed", || (is_past() || has_failed()).then_some(()));
        let is_due = || number == 1 && count_in_logs("was lost because") == [2, 2];
        if !has_failed() && is_due() && setbacks() == (rollbacks.clone(), leaders + 1) {
            // A standby may have got past the record before it was told to refuse the stage.
            eventually("the second death has failed the job", || {
                send(&launcher, "", 2..3);
                has_failed().then_some(())
            });
        }
        if has_failed() {
            return await_failure(&launcher, &["stage \"obey\"", "aborted the process"]);
        }
    }
    panic!("the stage has cost {DEATHS_MAX} workers, and the job goes on");
}

#[test]
fn a_stage_fails_the_job_though_each_death_that_it_causes_is_under_another_leader() {
    fails_though_coordinators_die(|coordinator| coordinator["leader"] == true);
}

#[test]
fn a_stage_fails_the_job_though_every_coordinator_restarts_between_its_deaths() {
    fails_though_coordinators_die(|_| true);
}

/// A job whose stage obeys each order in one worker only, so that a standby gets past it.
struct Fused {
    launcher: Launcher,
    dir: TempDir,
}

impl Fused {
    fn start() -> Fused {
        let dir = TempDir::new().unwrap();
        Fused { launcher: start(&dir, "--workers 3 --silence 2s", ""), dir }
    }

    fn send(&self, orders: &str, number: u64) {
        eventually("it is protected", || (self.launcher.status()["protected"] == true).then_some(()));
        // A rollback replays earlier orders.
        let fuse = self.dir.path().join(format!("fuse-{number}"));
        fs::write(&fuse, "").unwrap();
        send(&self.launcher, &format!("once for {}: {orders}", fuse.display()), number..number + 1);
    }

    /// Waits until the job has failed, or is past the record with this number.
    fn fails_at(&self, number: u64) -> bool {
        eventually("it is past that record, or has failed", || {
            let is_past = read(&self.launcher, "out").len() as u64 > number;
            let has_failed = self.launcher.status()["state"] == "failed";
            (is_past || has_failed).then_some(has_failed)
        })
    }

    fn fails_for(&self, order: &str, number: u64) -> bool {
        self.send(order, number);
        self.fails_at(number)
    }
}

#[test]
fn a_stage_fails_the_job_though_no_coordinator_hears_of_one_of_its_two_deaths() {
    let job = Fused::start();
    let (knock, release) = (job.dir.path().join("knock"), job.dir.path().join("release"));
    let coordinators = eventually("both coordinators are up", || {
        let all = job.launcher.status_from_leader()["coordinators"].take();
        Some([all[0]["pid"].as_u64()? as u32, all[1]["pid"].as_u64()? as u32])
    });
    job.send(&format!("knock and dawdle until {}; abort", release.display()), 0);
    eventually("the stage is under way", || knock.exists().then_some(()));
    // The launcher would replace coordinators that had been killed before the worker ended.
    coordinators.iter().for_each(|pid| signal(*pid, Signal::STOP));
    fs::write(release, "").unwrap();
    wait_for_text(&job.dir.path().join("said"), "SIGABRT");
    coordinators.iter().for_each(|pid| signal(*pid, Signal::KILL));
    assert!(!job.fails_at(0));
    assert!(job.fails_for("abort", 1), "the stage has cost two workers, and the job goes on");
}

#[test]
fn a_stage_that_only_sleeps_while_a_thread_crashes_is_not_said_to_have_crashed() {
    let words =
        ["its thread \"bystander\" crashed", "while stage \"obey\" was asleep", "may have nothing to do with it"];
    fails_and_resumes_once_fixed("sleep beside a stray", "--workers 2", "", &words);
}

#[test]
fn a_thread_that_crashes_while_no_stage_waits_for_it_is_named() {
    let dir = TempDir::new().unwrap();
    let launcher = start(&dir, "--workers 2", "--service");
    launcher.await_state("running");
    send(&launcher, "stray in a pool", 0..1);
    await_warning(&launcher, "its thread \"pool\"");
}

#[test]
fn so_is_one_of_the_engines_though_a_stage_is_asleep() {
    let dir = TempDir::new().unwrap();
    let launcher = start(&dir, "--workers 2", "");
    launcher.await_state("running");
    send(&launcher, "stray as rocksdb:low", 0..1);
    await_warning(&launcher, "its thread \"rocksdb:low\"");
}

#[test]
fn and_so_is_the_one_that_speaks_to_the_leader() {
    let dir = TempDir::new().unwrap();
    let launcher = start(&dir, "--workers 2", "");
    launcher.await_state("running");
    let (_, name) = threads(workers(&launcher)[0]).into_iter().find(|(_, name)| name.contains("liaison")).unwrap();
    send(&launcher, &format!("stray as {name}"), 0..1);
    await_warning(&launcher, &format!("its thread \"{name}\""));
}

/// The watchdog goes by these beginnings. The job starts no thread of its own.
#[test]
fn every_thread_of_a_worker_has_a_name_that_shows_it_to_be_the_engines() {
    let (dir, certs) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    outcome(tarn("certs").arg(certs.path()), "").unwrap();
    let launcher = start(&dir, &format!("--tls {}", certs.path().display()), "");
    send(&launcher, "", 0..10);
    assert_numbers(0..10, || read(&launcher, "out"));
    for pid in workers(&launcher) {
        // A thread has its parent's name until it has run.
        let mut strangers = Vec::new();
        eventually("every thread is known to be the engine's", || {
            let is_own = |name: &str| ["tarn:", "state-", "rocksdb:"].iter().any(|own| name.starts_with(own));
            let found = Vec::from_iter(threads(pid).into_iter().filter(|(_, name)| !is_own(name)));
            if found != strangers {
                println!("not yet: {found:?}");
            }
            strangers = found;
            strangers.is_empty().then_some(())
        });
    }
}

#[test]
fn and_a_service_that_blocks_its_thread() {
    fails_and_resumes_once_fixed("loop", SHORT_SILENCE, "--service", &["stage \"obey\"", "blocked its thread for 12s"]);
}

#[test]
fn and_one_that_does_so_in_a_task_of_its_own() {
    fails_and_resumes_once_fixed(
        "loop apart",
        SHORT_SILENCE,
        "--service",
        &["stage \"obey\"", "blocked its thread for 12s"],
    );
}

#[test]
fn a_blocked_service_does_not_end_the_last_worker_of_a_failed_job_which_would_start_that_again() {
    let dir = TempDir::new().unwrap();
    let launcher = start(&dir, "--workers 1 --tolerate 0 --silence 100ms", "--service");
    send(&launcher, "loop", 0..1);
    await_warning(&launcher, "has its service return");
    outcome(&mut launcher.tarn("send in --raw"), "no order").unwrap();
    await_failure(&launcher, &["stage \"read\""]);
    let before = standing(&launcher);
    let log = || fs::read_to_string(dir.path().join("worker-1.log")).unwrap();
    let has_judged = |log: &String| log.contains("this worker stays") || log.contains("exiting");
    let log = eventually("the watchdog has run out of patience", || Some(log()).filter(has_judged));
    assert!(!log.contains("exiting"), "{log}");
    assert_eq!(standing(&launcher), before);
}

#[test]
fn a_job_whose_workers_die_unexplained_after_every_rollback_fails_and_says_so() {
    // The launcher waits ever longer to restart each worker, so more of them die sooner.
    let flags = "--workers 5 --parallelism 2 --tolerate 0 --silence 250ms";
    fails_and_resumes_once_fixed("vanish", flags, "", &["rolled back 15 times", "memory"]);
}

#[test]
fn a_replay_that_keeps_other_state_stops_the_job_and_fixed_code_resumes_it() {
    let (dir, flags) = (TempDir::new().unwrap(), "--checkpoint-interval 1h");
    let launcher = start(&dir, flags, "");
    send(&launcher, "sign", 0..10);
    assert_numbers(0..10, || read(&launcher, "out"));
    drop(launcher);

    let replaying = start(&dir, flags, "");
    await_failure(&replaying, &["stage \"remember\" kept different state"]);
    drop(replaying);
    let fixed = start(&dir, flags, "--fixed");
    send(&fixed, "sign", 10..20);
    assert_numbers(0..20, || read(&fixed, "out"));
}

#[test]
fn neither_a_slow_stage_nor_a_long_pause_in_one_is_taken_for_a_loop() {
    let dir = TempDir::new().unwrap();
    let launcher = start(&dir, SHORT_SILENCE, "");
    launcher.await_state("running");
    // One that the stage holds up is soon evicted, and the status then leaves it out. It too must be paused.
    let paused = eventually("every worker is a member", || Some(workers(&launcher)).filter(|pids| pids.len() == 3));
    // The warning lasts only as long as the stage, and the status samples it, so the stage must outlast the sample.
    let release = dir.path().join("release");
    send(&launcher, &format!("dawdle until {}", release.display()), 2000..2001);
    await_warning(&launcher, "until stage \"obey\" returns");
    paused.iter().for_each(|pid| signal(*pid, Signal::STOP));
    std::thread::sleep(Duration::from_secs(13));
    paused.iter().for_each(|pid| signal(*pid, Signal::CONT));
    // The watchdog gets some turns while the stage is still held, in which to mistake the pause for a loop.
    std::thread::sleep(Duration::from_millis(500));
    fs::write(release, "").unwrap();
    assert_numbers(2000..2001, || read(&launcher, "out"));
    let said = fs::read_to_string(dir.path().join("said")).unwrap();
    assert!(!said.contains("was lost because") && !said.contains("has failed"), "{said}");
}

/// The job has one task, so nothing is ever sent to its worker that would need an answer.
#[test]
fn a_stuck_worker_that_no_peer_waits_for_is_replaced_before_its_watchdog_ends_it() {
    let dir = TempDir::new().unwrap();
    let launcher = start(&dir, "--parallelism 1 --silence 1s", "--at-source");
    let pid = eventually("it is protected", || {
        let status = Some(launcher.status()).filter(|status| status["protected"] == true)?;
        status["workers"].as_array()?.iter().find(|worker| worker["tasks"][0]["role"] == "primary")?["pid"].as_u64()
    });
    send(&launcher, "stall one process", pid..pid + 1);
    assert_numbers(pid..pid + 1, || read(&launcher, "out"));
    let warnings = launcher.status()["warnings"].to_string();
    assert!(!warnings.contains("was lost because"), "{warnings}");
}

/// To open a pipe that nobody reads takes for ever, as any write does on a disk that has stopped.
#[test]
fn a_worker_whose_disk_finishes_no_write_holds_nothing_until_it_does() {
    let dir = TempDir::new().unwrap();
    let launcher = start(&dir, "--workers 3", "");
    let own = || {
        let mut status = launcher.status();
        status["workers"].as_array_mut()?.iter_mut().find(|worker| worker["name"] == "worker-1").map(Value::take)
    };
    let has_roles = || own().is_some_and(|worker| worker["tasks"] != json!([]));
    eventually("it has roles", || has_roles().then_some(()));
    let probe = eventually("it has probed its disk", || {
        let folders = fs::read_dir(dir.path().join("worker-1")).unwrap().flatten();
        folders.map(|folder| folder.path().join("probe")).find(|path| path.exists())
    });
    let pipe = probe.with_extension("pipe");
    run(Command::new("mkfifo").arg(&pipe));
    fs::rename(pipe, &probe).unwrap();

    await_warning(&launcher, "worker-1 cannot save checkpoints, because its disk finishes no write");
    eventually("it holds nothing", || (!has_roles()).then_some(()));
    send(&launcher, "", 0..10);
    assert_numbers(0..10, || read(&launcher, "out"));

    let _reader = fs::File::options().read(true).write(true).open(probe).unwrap();
    eventually("it is a member again", own);
}

fn is_found_out(order: &str, finding: &str) {
    let dir = TempDir::new().unwrap();
    let launcher = start(&dir, NO_FALSE_ALARM, "");
    eventually("`tarn run` says so", || {
        send(&launcher, order, 0..1);
        fs::read_to_string(dir.path().join("said")).unwrap().contains(finding).then_some(())
    });
    let status = launcher.status_from_leader();
    let [warning] = &status["warnings"].as_array().unwrap()[..] else { panic!("{status}") };
    assert!(warning.as_str().unwrap().contains(finding), "{warning}");
    let logs = ["worker-1.log", "worker-2.log"].map(|log| fs::read_to_string(dir.path().join(log)).unwrap());
    assert!(logs.concat().contains("is not repeatable"));
}

#[test]
fn a_hash_set_whose_order_reaches_the_output_is_found_without_a_crash() {
    is_found_out("hash", "stage \"obey\" is not repeatable: run twice on the same record, it gave different output");
}

#[test]
fn so_is_a_clock_of_whole_seconds_that_reaches_only_state() {
    is_found_out(
        "stamp",
        "stage \"remember\" is not repeatable: run twice on the same record, it left different state",
    );
}

#[test]
fn the_checks_leave_no_trace_in_a_repeatable_stage_that_draws_and_keeps_a_list() {
    let dir = TempDir::new().unwrap();
    let launcher = start(&dir, "", "");
    for _ in 0..40 {
        send(&launcher, "count", 0..5);
        std::thread::sleep(Duration::from_millis(100));
    }
    assert_numbers(1..201, || read(&launcher, "out"));
    assert!(!fs::read_to_string(dir.path().join("said")).unwrap().contains("not repeatable"));
    // A replay makes no checks, so it would differ if they had changed anything.
    drop(launcher);
    let replayed = start(&dir, "", "");
    send(&replayed, "count", 0..1);
    assert_numbers(1..202, || read(&replayed, "out"));
}

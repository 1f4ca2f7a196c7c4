//! Seeing inside a running job: a key's state, and lag, watermarks and late records, through takeovers and rollbacks.

use crate::*;
use serde_json::json;
use servers::Broker;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// No checkpoint comes, so a rollback replays everything.
const FLAGS: &str = "--checkpoint-interval 1h --silence 2s --parallelism 2";
/// The start of a minute.
const NOON: u64 = 1_800_000_000;
/// From the warning of a quiet partition.
const STALL: &str = "back the watermark";

struct Site {
    launcher: Launcher,
    kafka: Option<Broker>,
    dir: TempDir,
}

/// A message's key, and the user, page and second of its visit.
type Visit<'a> = (u64, u64, &'a str, u64);

impl Site {
    fn start(kafka: Option<Broker>, flags: &str, arguments: &str) -> Site {
        let dir = TempDir::new().unwrap();
        let mut command = tarn_run_job(dir.path(), &format!("{FLAGS} {flags}"), &example("visits"), arguments);
        command.envs(kafka.iter().map(|kafka| ("TARN_KAFKA", &kafka.0.endpoints)));
        Site { launcher: Launcher::start_as(&dir, &mut command), kafka, dir }
    }

    fn send<'a>(&self, visits: impl IntoIterator<Item = Visit<'a>>) {
        let line = |(key, user, page, second): Visit| {
            format!("{}\n", json!({"key": key, "value": {"user": user, "page": page, "second": NOON + second}}))
        };
        let lines: String = visits.into_iter().map(line).collect();
        match &self.kafka {
            Some(kafka) => kafka.send("visits", &lines),
            None => drop(outcome(&mut self.launcher.tarn("send visits"), &lines).unwrap()),
        }
    }

    fn ask(&self, words: &str) -> Result<Value, String> {
        outcome(&mut self.launcher.tarn(&format!("state {words}")), "").map(|it| serde_json::from_str(&it).unwrap())
    }

    #[track_caller]
    fn await_answer(&self, words: &str, is_wanted: impl Fn(&Value) -> bool) -> Value {
        eventually(words, || self.ask(words).ok().filter(|answer| is_wanted(&answer["state"])))
    }

    #[track_caller]
    fn await_status(&self, what: &str, is_wanted: impl Fn(&Value) -> bool) -> Value {
        eventually(what, || Some(self.launcher.status()).filter(&is_wanted))
    }

    /// Strikes a copy of one of a stage's tasks, and waits until the job has recovered.
    fn strike(&self, task: (&str, &Value), fault: Fault) {
        let has_hit = (0..3).any(|_| self.try_strike(task, fault));
        assert!(has_hit, "the job has not rolled back, though every copy was killed three times");
    }

    /// False if a copy escaped, by moving to a worker that had just come back, between the status and the signals.
    fn try_strike(&self, (stage, index): (&str, &Value), fault: Fault) -> bool {
        let before = self.await_status("it is protected", |status| status["protected"] == true);
        let (role, how) = match fault {
            Fault::Kill(role) => (Some(role), Signal::KILL),
            Fault::Pause(role) => (Some(role), Signal::STOP),
            Fault::KillEveryCopy | Fault::KillAll => (None, Signal::KILL),
        };
        let is_struck = |task: &Value| {
            let has_stage = task["stages"].as_array().unwrap().iter().any(|it| it == stage);
            let is_copy = has_stage && task["index"] == *index && role.is_none_or(|role| task["role"] == role);
            is_copy || matches!(fault, Fault::KillAll)
        };
        let workers = before["workers"].as_array().unwrap().iter();
        let struck = workers.filter(|worker| worker["tasks"].as_array().unwrap().iter().any(is_struck));
        let pids: Vec<u32> = struck.map(|worker| worker["pid"].as_u64().unwrap() as u32).collect();
        [Signal::STOP, how].iter().for_each(|how| pids.iter().for_each(|pid| signal(*pid, *how)));
        let has_rolled_back = |status: &Value| status["rollbacks"].as_u64() > before["rollbacks"].as_u64();
        let after = self.await_status("it recovers", |status| {
            let workers = status["workers"].as_array().unwrap();
            let is_gone = |pid: &u32| workers.iter().all(|it| it["pid"] != *pid);
            let mut tasks = workers.iter().flat_map(|worker| worker["tasks"].as_array().unwrap());
            let has_escaped = matches!(fault, Fault::KillEveryCopy)
                && pids.iter().all(is_gone)
                && status["protected"] == true
                && tasks.any(|task| is_struck(task) && task["role"] == "primary");
            is_gone(&pids[0])
                && status["state"] == "running"
                && (role.is_some() || has_rolled_back(status) || has_escaped)
        });
        pids.iter().filter(|_| how == Signal::STOP).for_each(|pid| signal(*pid, Signal::CONT));
        role.is_some() || has_rolled_back(&after)
    }

    fn metrics(&self) -> String {
        String::from_utf8(self.launcher.request("GET /metrics", &[], b"").1).unwrap()
    }
}

/// What happens to the worker that has a role in a task. To kill every copy, or every worker, forces a rollback.
#[derive(Clone, Copy)]
enum Fault {
    Kill(&'static str),
    Pause(&'static str),
    KillEveryCopy,
    KillAll,
}

/// Checks that an answer is of one moment, and gives its random draws.
fn draws_in(answer: &Value) -> Vec<Value> {
    let state = &answer["state"];
    let draws = state["lists"]["draws"]["elements"].as_array().unwrap().clone();
    let by_page = state["maps"]["by-page"]["elements"].as_array().unwrap().iter();
    let counts = [state["value"]["visits"].as_u64().unwrap_or(0), by_page.map(|it| it[1].as_u64().unwrap()).sum()];
    assert!(
        counts == [draws.len() as u64; 2] && draws.last().is_none_or(|it| *it == state["value"]["draw"]),
        "{answer}"
    );
    draws
}

/// The job commits nothing here, so only its cuts keep a rollback from drawing anew what has been shown.
fn no_answer_is_taken_back(flags: &str, role: &str, faults: &[Fault]) {
    let (site, is_over) = (Site::start(None, flags, ""), AtomicBool::new(false));
    site.await_status("it is protected", |status| status["protected"] == true);
    site.send([(7, 7, "home", 0)]);
    let first = site.await_answer("profile 7", |state| state["value"]["visits"] == 1);
    assert_eq!(first["role"], role);
    let (mut sent, mut shown) = (1, draws_in(&first));
    std::thread::scope(|scope| {
        let faults = scope.spawn(|| {
            for fault in faults {
                std::thread::sleep(Duration::from_millis(500));
                site.strike(("profile", &first["task"]), *fault);
            }
        });
        scope.spawn(|| {
            while !is_over.load(Relaxed) && sent < 2000 {
                site.send([(7, 7, &*format!("page-{}", sent % 100), 0)]);
                sent += 1;
                std::thread::sleep(Duration::from_millis(20));
            }
        });
        while !is_over.fetch_or(faults.is_finished(), Relaxed) {
            let Ok(answer) = site.ask("profile 7 --limit 2000") else { continue };
            let earlier = std::mem::replace(&mut shown, draws_in(&answer));
            assert!(shown.starts_with(&earlier), "{earlier:?} was shown, and then {answer}");
        }
    });
    let last = site.await_answer("profile 7 --limit 2000", |state| state["value"]["visits"] == sent);
    assert!(draws_in(&last).starts_with(&shown) && last["truncated"] == false, "{last}");
}

#[test]
fn a_standbys_answers_stand_through_takeovers_pauses_and_rollbacks() {
    for rollback in [Fault::KillEveryCopy, Fault::KillAll] {
        let faults = [Fault::Kill("primary"), rollback, Fault::Pause("standby"), Fault::Pause("primary"), rollback];
        no_answer_is_taken_back("--workers 3", "standby", &faults);
    }
}

#[test]
fn with_no_standbys_a_primary_answers_and_no_rollback_takes_that_back() {
    for rollback in [Fault::KillEveryCopy, Fault::KillAll] {
        no_answer_is_taken_back("--tolerate 0", "primary", &[rollback; 3]);
    }
}

#[test]
fn windows_sessions_and_joins_are_shown_and_mistakes_are_explained() {
    let site = Site::start(None, "", "");
    site.send([(1, 1, "home", 0), (1, 1, "home", 10), (1, 1, "home", 190), (1, 1, "shop", 200)]);
    let us = |second: u64| (NOON + second) * 1_000_000;
    let window = |start, end, value: u32| json!({"start_us": us(start), "end_us": us(end), "value": value});
    let windows = json!([window(0, 60, 2), window(180, 240, 1)]);
    site.await_answer(r#"per-minute ["home",1]"#, |state| state["windows"] == windows);
    site.await_answer("sessions 1", |state| state["windows"] == json!([window(0, 70, 2), window(190, 260, 2)]));
    site.await_answer(r#"pairs ["home",1]"#, |state| {
        state["left"][2]["second"] == NOON + 190 && state["left"] == state["right"]
    });

    let short = site.await_answer("profile 1 --limit 1", |state| state["value"]["visits"] == 4);
    let by_page = json!({"length": 2, "elements": [["home", 3]]});
    assert!(short["truncated"] == true && short["state"]["maps"]["by-page"] == by_page, "{short}");
    assert_eq!(site.ask("profile 2").unwrap()["state"]["value"], Value::Null);
    assert_refused(&mut site.launcher.tarn("state check 1"), r#"["pairs", "per-minute", "profile", "sessions"]"#);
    assert_refused(&mut site.launcher.tarn("state profile alice"), "is keyed by u64");
    assert_eq!(site.launcher.request("POST /state", &[], br#"{"stage": "per-minute", "key": ["home", 1]}"#).0, 200);
    assert_eq!(site.launcher.request("POST /state", &[], b"{}").0, 400);
}

#[test]
fn state_that_is_only_on_disk_is_shown() {
    const USERS: u64 = 6000;
    let site = Site::start(None, "--memory 128MiB", "--padding 20000");
    let pages: Vec<String> = (0..=USERS).map(|user| user.to_string()).collect();
    site.send((1..=USERS).map(|user| (0, user, &*pages[user as usize], 0)));
    let is_whole = |state: &Value| state["values"]["padding"].as_str().is_some_and(|it| it.len() == 20_000);
    for user in (1..=USERS).rev().step_by(200) {
        assert_eq!(draws_in(&site.await_answer(&format!("profile {user}"), is_whole)).len(), 1);
    }
    // Workers send their counters only now and then.
    site.await_status("state has been read from disk", |it| {
        it["workers"][0]["counters"]["state_reads"].as_u64() > Some(0)
    });
}

#[test]
fn a_leader_that_cannot_tell_whether_it_has_been_replaced_shows_no_state() {
    let etcd = servers::Servers::start("etcd", &[]);
    let site = Site::start(None, &format!("--etcd {}", etcd.endpoints), "");
    site.await_status("it is protected", |status| status["protected"] == true);
    site.send([(7, 7, "home", 0)]);
    site.await_answer("profile 7", |state| state["value"]["visits"] == 1);
    let order = |verb| servers::script(&[verb, "etcd", "--dir", etcd.dir.to_str().unwrap()]);
    order("kill");
    let (code, body) = site.launcher.request("POST /state", &[], br#"{"stage": "profile", "key": 7}"#);
    assert_eq!(code, 503, "{}", String::from_utf8_lossy(&body));
    order("start");
    site.await_answer("profile 7", |state| state["value"]["visits"] == 1);
}

#[test]
fn queries_that_overlap_each_get_their_own_keys_state() {
    const USERS: u64 = 12;
    let site = &Site::start(None, "", "");
    site.send((1..=USERS).flat_map(|user| (0..user).map(move |_| (user, user, "home", 0))));
    let ask_often = |user: u64| {
        site.await_answer(&format!("profile {user}"), |state| state["value"]["visits"] == user);
        let body = json!({"stage": "profile", "key": user}).to_string();
        for _ in 0..30 {
            let ask = || Some(site.launcher.request("POST /state", &[], body.as_bytes())).filter(|it| it.0 == 200);
            let answer: Value = serde_json::from_slice(&eventually("it answers", ask).1).unwrap();
            assert_eq!(answer["state"]["value"]["visits"], user);
        }
    };
    std::thread::scope(|scope| (1..=USERS).for_each(|user| drop(scope.spawn(move || ask_often(user)))));
}

#[test]
fn state_needs_the_admin_token() {
    let (reader, admin) = ("the-token-that-only-reads", "the-token-that-does-anything");
    let dir = TempDir::new().unwrap();
    let mut command = tarn_run_job(dir.path(), FLAGS, &example("visits"), "");
    let launcher = Launcher::start_as(&dir, command.envs([("TARN_READ_TOKEN", reader), ("TARN_ADMIN_TOKEN", admin)]));
    eventually("it answers", || outcome(launcher.tarn("state profile 1").env("TARN_TOKEN", admin), "").ok());
    assert_refused(launcher.tarn("state profile 1").env("TARN_TOKEN", reader), "use the admin token");
    assert_refused(&mut launcher.tarn("state profile 1"), "needs a valid token");
}

fn stage_time<'a>(status: &'a Value, stage: &str) -> &'a Value {
    let mut all = status["vertices"].as_array().unwrap().iter().flat_map(|it| it["event_time"].as_array().unwrap());
    all.find(|it| it["stage"] == stage).unwrap_or(&Value::Null)
}

fn partitions(status: &Value) -> &[Value] {
    status["vertices"][0]["partitions"].as_array().map_or(&[], Vec::as_slice)
}

fn follows_input_and_event_time(site: Site) {
    site.await_status("it has no lag", |status| status["vertices"][0]["lag"] == 0);
    site.send((0..6000).map(|_| (1, 1, "slow", 5)));
    let written = eventually("one partition lags", || {
        let is_behind = |it: &&Value| it["lag"].as_u64().is_some_and(|lag| lag > 0 && it["offset"] == 6000 - lag);
        let status = site.launcher.status();
        partitions(&status).iter().find(is_behind).filter(|it| it["lag"] == status["vertices"][0]["lag"]).cloned()
    });

    let stalled = site.await_status("it warns", |status| status["warnings"].to_string().contains(STALL));
    let empty = partitions(&stalled).iter().find(|it| it["partition"] != written["partition"]).unwrap();
    assert_eq!(stalled["vertices"][2]["held_back_by"], json!({"stream": "visits", "partition": empty["partition"]}));
    assert_eq!(stage_time(&stalled, "per-minute")["watermark_us"], Value::Null);
    wait_for_text(&site.dir.path().join("said"), "Watermarks::idle_after");
    // It says nothing of a source while that is being moved.
    let culprit = format!("held back by partition {} of visits", empty["partition"]);
    eventually(&culprit, || outcome(&mut site.launcher.tarn("status"), "").unwrap().contains(&culprit).then_some(()));

    site.send((0..64).map(|key| (key, 1, "home", 600)));
    let watermark_us = (NOON + 600) * 1_000_000;
    let has_late = |count: u64| {
        move |status: &Value| {
            let is_right = |stage| stage_time(status, stage)["watermark_us"] == watermark_us;
            let late =
                ["per-minute", "sessions", "pairs"].map(|stage| stage_time(status, stage)["late_records"].clone());
            is_right("read")
                && is_right("per-minute")
                && late == [count, count, 2 * count]
                && status["vertices"][0]["lag"] == 0
        }
    };
    let moved = site.await_status("the watermark moves", has_late(0));
    assert!(!moved["warnings"].to_string().contains(STALL), "{moved}");
    // A store that is slow to answer is warned of too, until it has.
    site.await_status("nothing is warned of", |status| has_late(0)(status) && status["warnings"] == json!([]));
    for (fault, count) in [(Fault::Kill("primary"), 10), (Fault::KillEveryCopy, 20), (Fault::KillAll, 30)] {
        site.send((0..10).map(|user| (user, user + 1, "home", 0)));
        site.await_status("they are late", has_late(count));
        site.strike(("per-minute", &json!(0)), fault);
        site.await_status("none is counted twice", has_late(count));
    }
    let lines = [
        r#"tarn_late_records_total{stage="per-minute"} 30"#.to_owned(),
        format!(r#"tarn_watermark_timestamp_seconds{{stage="sessions"}} {}"#, NOON + 600),
        r#"tarn_partition_lag_records{source="read",stream="visits",partition="1"} 0"#.to_owned(),
    ];
    eventually("the metrics agree", || Some(site.metrics()).filter(|all| lines.iter().all(|line| all.contains(line))));
}

#[test]
fn the_status_has_lag_watermarks_and_late_records_and_names_an_empty_partition() {
    follows_input_and_event_time(Site::start(None, "--workers 3", ""));
}

#[test]
fn so_it_does_through_kafka() {
    follows_input_and_event_time(Site::start(Some(Broker::with_topic("visits", 3)), "--workers 3", ""));
}

#[test]
fn an_idle_partition_holds_nothing_back() {
    let site = Site::start(None, "", "--idle");
    site.send([(1, 1, "home", 0), (1, 1, "home", 600)]);
    // Each worker tells of its own tasks, at its own moments.
    let status = site.await_status("it moves, past a partition that is shown as idle", |it| {
        stage_time(it, "per-minute")["watermark_us"] == (NOON + 600) * 1_000_000
            && partitions(it).iter().any(|it| it["idle"] == true)
    });
    assert_eq!(status["warnings"], json!([]));
}

#[test]
fn an_idle_partition_stays_idle_when_its_task_moves() {
    let reach = |site: &Site, second| {
        site.send([(1, 1, "home", second)]);
        site.await_status("it moves", |it| stage_time(it, "per-minute")["watermark_us"] == (NOON + second) * 1_000_000);
    };
    let site = Site::start(None, "--workers 3", "--idle");
    reach(&site, 600);
    let Site { launcher, dir, .. } = site;
    launcher.end("stop");

    // From now on, a count that started again would never end.
    let mut command =
        tarn_run_job(dir.path(), &format!("{FLAGS} --workers 3"), &example("visits"), "--idle --idle-seconds 86400");
    let site = Site { launcher: Launcher::start_as(&dir, &mut command), kafka: None, dir };
    reach(&site, 1200);
    let idle = eventually("the idle partition's task has been heard from", || {
        partitions(&site.launcher.status()).iter().find(|it| it["offset"] == 0).cloned()
    });
    site.strike(("read", &idle["task"]), Fault::Kill("primary"));
    reach(&site, 1800);
}

#[test]
fn the_status_warns_of_a_record_from_the_far_future_and_the_watermark_ignores_it() {
    let site = Site::start(None, "", "--idle");
    site.send([(1, 1, "home", 0), (1, 1, "home", 999 * NOON), (1, 1, "home", 600)]);
    site.await_status("it warns, and goes by the others", |status| {
        let is_warned = status["warnings"].to_string().contains("offset 1 of partition");
        is_warned && stage_time(status, "per-minute")["watermark_us"] == (NOON + 600) * 1_000_000
    });
}

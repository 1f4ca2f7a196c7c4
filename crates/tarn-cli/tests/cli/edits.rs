//! `tarn state set` and `tarn erase`.

use crate::*;
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

/// A real date, and the start of every window.
const EPOCH_S: u64 = 1_700_000_000;
const ERASED: u64 = 1;
const KEPT: u64 = 2;
const FRESH: u64 = 3;
const OUT_OF_REACH: &str = "these disks are out of reach";
const STAGES: [&str; 12] = [
    "account", "features", "join", "limits", "panes", "reorder", "rolling", "sessions", "sliding", "sort", "table",
    "tumbling",
];

fn key_of(card: u64) -> String {
    format!("{:016x}/{card}", card.wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

fn launch(dir: &TempDir, flags: &str) -> Launcher {
    // No checkpoint comes unless an edit asks for it.
    let flags = format!("--workers 3 --parallelism 2 --partitions 1 --checkpoint-interval 1h {flags}");
    let launcher = Launcher::start_as(dir, &mut tarn_run_job(dir.path(), &flags, &example("edited"), ""));
    launcher.await_state("running");
    launcher
}

struct Site {
    launcher: Launcher,
    dir: TempDir,
    pings: AtomicU64,
}

impl Site {
    fn start(flags: &str) -> Site {
        let dir = TempDir::new().unwrap();
        Site { launcher: launch(&dir, flags), dir, pings: 0.into() }
    }

    /// No word of `command` may have a space in it.
    #[track_caller]
    fn tarn(&self, command: &str) -> String {
        outcome(&mut self.launcher.tarn(command), "").unwrap()
    }

    fn state(&self, stage: &str, key: &str) -> Value {
        let shown =
            eventually("it shows", || outcome(&mut self.launcher.tarn(&format!("state {stage} {key}")), "").ok());
        serde_json::from_str::<Value>(&shown).unwrap()["state"].take()
    }

    fn send(&self, stream: &str, values: impl IntoIterator<Item = Value>) {
        let lines = String::from_iter(values.into_iter().map(|value| format!("{}\n", json!({"value": value}))));
        outcome(&mut self.launcher.tarn(&format!("send {stream}")), &lines).unwrap();
    }

    /// Each card pays a cent at each of these seconds, with that turn.
    fn pay(&self, cards: &[u64], payments: impl Iterator<Item = (u64, u64)>) {
        let payment =
            |card, (second, turn)| json!({"card": card, "cents": 1, "second": EPOCH_S + second, "turn": turn});
        self.send("payments", payments.flat_map(|it| cards.iter().map(move |card| payment(card, it))));
    }

    /// Moves the watermark to `second`, and gives all the card's output by then, by stage.
    fn output_by(&self, second: u64, card: u64) -> BTreeMap<String, Vec<Value>> {
        let ping = || {
            let turn = self.pings.fetch_add(1, SeqCst);
            self.send("payments", [json!({"card": card, "cents": 0, "second": EPOCH_S + second + 50, "turn": turn})]);
            self.launcher.await_output("out", |rows| rows.contains(&json!([card, "ping", turn])))
        };
        ping();
        let least_us = Some((EPOCH_S + second) * 1_000_000 - 1);
        eventually("it is time", || {
            (self.state("tumbling", &key_of(card))["watermark_us"].as_u64() >= least_us).then_some(())
        });
        // A step fires at least one of each stage's timers that are due.
        let mut last = BTreeMap::new();
        eventually("all has fired", || {
            let mut by_stage = BTreeMap::<String, Vec<Value>>::new();
            for row in ping().iter().filter(|row| row[0] == card && row[1] != "ping" && row[1] != "ask") {
                by_stage.entry(row[1].as_str().unwrap().into()).or_default().push(row[2].clone());
            }
            (std::mem::replace(&mut last, by_stage.clone()) == by_stage).then_some(by_stage)
        })
    }

    fn fill_tables(&self, cards: &[u64]) {
        ["ranks", "limits"].iter().for_each(|stream| self.send(stream, cards.iter().map(|card| json!([card, 7]))));
        // A card of its own shows when both tasks have had the changes, which come in order.
        ["ranks", "limits"].iter().for_each(|stream| self.send(stream, (10..20).map(|card| json!([card, 7]))));
        eventually("the tables are filled", || {
            self.pay(&Vec::from_iter(10..20), [(0, 0)].into_iter());
            let rows = self.launcher.values_in("out");
            (10..20).all(|card| ["table", "limits"].iter().all(|it| rows.contains(&json!([card, it, 7])))).then_some(())
        });
    }

    fn migrate(&self, flags: &str) {
        let mut upgrade = self.launcher.tarn(&format!("upgrade {flags}"));
        outcome(
            upgrade.arg("--dir").arg(self.dir.path()).arg("--").arg(example("edited")).args(["--release", "2"]),
            "",
        )
        .unwrap();
    }

    fn erase_card(&self) -> String {
        let said =
            outcome(&mut self.launcher.tarn(&format!("erase --all-stages --any-kind --key {}", key_of(ERASED))), "");
        said.unwrap_or_else(|complaint| complaint.lines().last().unwrap().to_owned())
    }

    fn await_protection(&self) -> Value {
        let is_well = |status: &Value| status["protected"] == true && status["workers"][2].is_object();
        eventually("it is protected", || Some(self.launcher.status()).filter(is_well))
    }

    /// Kills workers that have the stage: one primary's, or else all.
    fn kill(&self, stage: &str, every_copy: bool) {
        let is_victim = |task: &Value| {
            task["stages"].as_array().unwrap().contains(&stage.into())
                && (every_copy || task["index"] == 0 && task["role"] == "primary")
        };
        self.launcher.kill_workers(|| self.await_protection(), is_victim);
    }

    fn kill_leader(&self) {
        let status = self.launcher.status_from_leader();
        let leader = status["coordinators"].as_array().unwrap().iter().find(|it| it["leader"] == true).unwrap();
        signal(leader["pid"].as_u64().unwrap() as u32, Signal::KILL);
    }

    fn post(&self, path: &str, body: &Value) -> (u16, Value) {
        let (code, answer) = self.launcher.request(&format!("POST {path}"), &[], body.to_string().as_bytes());
        (code, serde_json::from_slice(&answer).unwrap())
    }

    /// The files that have the card's key, anywhere under the launcher's folder.
    fn files_with(&self, card: u64) -> Vec<String> {
        let found = Command::new("grep").args(["-rlsaF", &key_of(card)[..16], "."]).current_dir(&self.dir).output();
        String::from_utf8(found.unwrap().stdout).unwrap().lines().map(str::to_owned).collect()
    }
}

/// Gives two cards the same past, across a reshaping, and has `erase` remove one of them.
fn check_erasure(mut site: Site, reshape: impl FnOnce(&mut Site), erase: impl FnOnce(&Site) -> String) {
    site.fill_tables(&[ERASED, KEPT]);
    // Turn 3 never comes, so the later ones wait. One of those is far beyond the rest.
    let past = |turns: std::ops::Range<u64>| {
        turns.filter(|it| *it != 3).map(|it| (it / 2, if it == 99 { 1 << 40 } else { it }))
    };
    site.pay(&[ERASED, KEPT], past(0..400));
    site.output_by(150, ERASED);
    reshape(&mut site);
    let before = site.output_by(150, ERASED);
    assert_eq!(Vec::from_iter(before.keys()), Vec::from_iter(STAGES.iter().filter(|stage| **stage != "sessions")));
    site.await_protection();
    let places = site.files_with(ERASED).concat();
    assert!(["worker", "checkpoints", "log/data"].iter().all(|place| places.contains(place)), "{places}");

    let said = erase(&site);
    assert!(said.contains(&format!("erased \"{}\" from {STAGES:?}", key_of(ERASED))), "{said}");
    // On a busy machine a worker may have been away, and the command then says so.
    assert_ne!(said.starts_with("done"), said.contains(OUT_OF_REACH), "{said}");
    if said.contains(OUT_OF_REACH) {
        eventually("it has rejoined", || {
            (site.tarn("checkpoint").contains("complete") && site.files_with(ERASED).is_empty()).then_some(())
        });
    }
    assert_eq!(site.files_with(ERASED), [""; 0], "{said}");
    assert!(site.files_with(KEPT).concat().contains("checkpoints"));

    site.pay(&[ERASED, KEPT, FRESH], (0..6).map(|turn| (199 + turn / 2, turn)));
    let [mut erased, kept, fresh] = [ERASED, KEPT, FRESH].map(|card| site.output_by(2000, card));
    before.iter().for_each(|(stage, rows)| drop(erased.get_mut(stage).unwrap().drain(..rows.len())));
    assert_eq!(erased, fresh, "the erased card is as one that was never seen");
    let sum = |stage: &str| kept[stage].iter().map(|window| window[1].as_u64().unwrap()).sum::<u64>();
    assert_eq!(["tumbling", "sessions", "sliding", "panes"].map(sum), [405, 405, 5 * 405, 5 * 405]);
    assert_eq!(["account", "sort", "reorder"].map(|stage| kept[stage].len()), [2 * 405, 405, 104]);
    assert_eq!(["rolling", "table", "limits"].map(|stage| kept[stage].last().unwrap().clone()), [405, 7, 7]);
    assert!(kept["account"].contains(&json!([405, 405, 405, true])));
    assert_eq!(site.launcher.values_in("dead"), [Value::Null; 0]);
}

#[test]
fn an_erased_key_leaves_every_kind_of_stage_and_every_file_of_an_idle_job() {
    let site = Site::start("--memory 256MiB");
    check_erasure(site, |site| site.migrate(""), Site::erase_card);
}

/// A savepoint has a row for each sliding window, though only the first of a block has a timer.
#[test]
fn it_also_leaves_state_that_came_from_a_savepoint() {
    let restart = |site: &mut Site| {
        let elsewhere = TempDir::new().unwrap();
        let savepoint = elsewhere.path().join("savepoint");
        site.tarn(&format!("savepoint --stop {}", savepoint.display()));
        assert!(site.launcher.child.wait().unwrap().success());
        site.launcher = launch(&site.dir, &format!("--memory 256MiB --yes --from {}", savepoint.display()));
    };
    check_erasure(Site::start("--memory 256MiB"), restart, Site::erase_card);
}

/// Each heir's files still have the other's rows, until they are folded.
#[test]
fn it_also_leaves_both_heirs_of_a_spilled_task_that_was_split() {
    let site = Site::start("--memory 16MiB");
    let ballast = |card| json!({"card": card, "cents": -16_000, "second": EPOCH_S, "turn": 0});
    site.send("payments", (100..1100).map(ballast));
    check_erasure(site, |site| site.migrate("--parallelism 4"), Site::erase_card);
}

#[test]
fn it_also_leaves_state_that_is_spilled_and_rescaled_though_workers_and_the_leader_die_meanwhile() {
    let site = Site::start("--memory 16MiB --finality local");
    site.send(
        "payments",
        (100..1100).map(|card| json!({"card": card, "cents": -16_000, "second": EPOCH_S, "turn": 0})),
    );
    let erase = |site: &Site| {
        let body = json!({"keys": [key_of(ERASED)], "all_stages": true, "any_kind": true});
        let again = site.post("/admin/erase", &body).1["again"].as_str().unwrap().to_owned();
        let await_news = |news: &str| {
            eventually(news, || {
                Some(site.post(&again, &body).1["message"].as_str()?.to_owned()).filter(|it| it.contains(news))
            })
        };
        await_news("the");
        site.kill("account", false);
        await_news("erased");
        site.kill("account", false);
        site.kill_leader();
        site.await_protection();
        eventually("it has ended", || match site.post(&again, &body) {
            (200, answer) => answer["message"].as_str().map(str::to_owned),
            (409, answer) => answer["error"].as_str().map(str::to_owned),
            _ => None,
        })
    };
    check_erasure(site, |site| site.migrate("--parallelism 3"), erase);
}

#[test]
fn each_part_of_a_keys_state_can_be_set() {
    let (site, key, start_us) = (Site::start("--memory 256MiB"), key_of(KEPT), EPOCH_S * 1_000_000);
    site.pay(&[KEPT], [0, 2, 5, 6, 8].map(|turn| (0, turn)).into_iter());
    site.output_by(0, KEPT);
    let timers = format!(r#"{{"processing_us":[1],"event_us":[{}]}}"#, start_us + 9_000_000);
    site.tarn(&format!(r#"state set account {key} {{"count":40}}"#));
    let settings = [
        ("account", "[3,4] --collection recent".to_owned()),
        ("account", "[[1,70],[2,9]] --collection by-cents".into()),
        ("account", format!("{timers} --timers")),
        ("table", "-5".into()),
        ("limits", "900".into()),
        ("reorder", "5".into()),
        ("tumbling", format!("100 --window {start_us}")),
        ("sliding", format!("200 --window {}", start_us - 40_000_000)),
        ("sessions", format!("300 --window {start_us}")),
    ];
    std::thread::scope(|scope| {
        for command in settings.map(|(stage, rest)| format!("state set {stage} {key} {rest}")) {
            let site = &site;
            scope.spawn(move || assert!(site.tarn(&command).starts_with("done: set "), "{command}"));
        }
    });
    site.kill("account", true);
    site.pay(&[KEPT], [(1, 7)].into_iter());
    let output = site.output_by(2000, KEPT);
    assert_eq!(
        output["account"][5..],
        [json!([40, 0, 0, false]), json!([41, 71, 3, true]), json!([41, 0, 0, false]), json!([41, 0, 0, false])]
    );
    assert_eq!([&output["table"][5], &output["limits"][5]], [-5, 900]);
    assert_eq!(output["reorder"], [0, 2, 5, 6, 7, 8]);
    let values = |stage: &str| Vec::from_iter(output[stage].iter().map(|window| window[1].as_i64().unwrap()));
    assert_eq!(["tumbling", "sliding", "sessions"].map(values), [vec![101], vec![6, 6, 201, 6, 6], vec![301]]);

    let visit = || site.post("/serve/visit", &json!({"id": "abc"})).1["count"].as_u64();
    assert_eq!([eventually("it answers", visit), eventually("it answers", visit)], [1, 1]);
    site.tarn("erase --key abc --stages visit-admit,visit-answer --state-only");
    assert_eq!(eventually("it answers", visit), 2);
}

#[test]
fn a_wrong_stage_key_value_or_token_is_refused_and_changes_nothing() {
    let site = Site::start("--memory 256MiB");
    site.tarn(r#"state set account a {"count":1}"#);
    for (command, reason) in [
        ("state set acount a 1", r#"no stage called "acount" keeps state; those that do are ["account", "#),
        ("state set count seven 1", "is keyed by u32"),
        ("state set account a {", "not JSON"),
        (r#"state set account a {"count":-1}"#, "expected u64"),
        (r#"state set account a {"count":2,"notes":"x"}"#, "has no field `notes`"),
        ("state set account a {}", "missing field `count`"),
        ("state set account a [1] --collection owner", "what can is the value, --collection by-cents"),
        ("state set account a [[1,1],[1,2]] --collection by-cents", "twice"),
        (r#"state set account a {"event":[]} --timers"#, "unknown field `event`"),
        ("state set tumbling a 1", "what can is --window"),
        ("state set tumbling a 1 --window 0", "no such window"),
        ("state set sliding a 1 --window 18446744073709551615", "no such window"),
        ("state set rolling a 1", "erase the key"),
        ("state set features a null", "erase the key"),
        ("state set visit-answer 7 null", "erase the key"),
        ("state set account a", "STAGE KEY VALUE"),
        ("erase --key a --number --all-stages", "is no number"),
        ("state set account 7 null --number", "expected a string"),
        ("erase --key a", "--stages"),
        ("erase --key a --stages account,ask", r#"no stage called "ask""#),
        ("erase --key a --stages account,count", "is keyed by u32"),
    ] {
        assert_refused(&mut site.launcher.tarn(command), reason);
    }
    assert_eq!(site.post("/admin/erase", &json!({"keys": ["a"]})).0, 400);
    assert_eq!(site.post("/admin/erase?ticket=1", &json!({"keys": ["a"], "all_stages": true})).0, 400);
    assert_eq!(site.state("account", "a")["value"]["count"], 1);

    let (dir, read) = (TempDir::new().unwrap(), "hunter2-read-hunter2");
    let guarded = Launcher::start(&dir, &format!("--admin-token hunter2-admin-hunter2 --read-token {read}"));
    for command in ["state set count 1 1", "erase --key 1 --all-stages"] {
        assert_refused(guarded.tarn(command).env("TARN_TOKEN", read), "use the admin token");
    }
}

/// Half of all numbers have the key 0. Its count must jump once for each edit, and otherwise rise by one, as all others must.
fn check_edits_under_load(finality: &str) {
    let (site, sent) = (Site::start(&format!("--memory 256MiB --finality {finality}")), AtomicU64::new(0));
    let faults: [&(dyn Fn() + Sync); 3] =
        [&|| site.kill("count", false), &|| site.kill_leader(), &|| site.kill("count", true)];
    let await_more = || {
        let seen = sent.load(SeqCst) + 1000;
        site.launcher.await_output("counts", |rows| rows.iter().any(|row| row[0] == 0 && row[1].as_u64() > Some(seen)));
    };
    let edit = || {
        for (base, fault) in (1_000_000_000u64..).step_by(1_000_000_000).zip(faults) {
            let body = json!({"stage": "count", "key": 0, "value": base});
            let again =
                eventually("it fits", || Some(site.post("/admin/state/set", &body).1["again"].as_str()?.to_owned()));
            let finish = || eventually("it is done", || (site.post(&again, &body).0 == 200).then_some(()));
            site.await_protection();
            site.post(&again, &body);
            fault();
            finish();
            // Neither may the same fault undo it now, nor the same request make it again.
            fault();
            await_more();
            finish();
        }
        site.tarn("erase --key 0 --stages count");
        await_more();
    };
    std::thread::scope(|scope| {
        let editor = scope.spawn(edit);
        while !editor.is_finished() {
            let first = sent.load(SeqCst) + 1;
            site.send("numbers", (first..first + 100).map(Value::from));
            sent.fetch_add(100, SeqCst);
            std::thread::sleep(Duration::from_millis(20));
        }
    });
    let rows = site.launcher.await_output("counts", |rows| rows.len() as u64 >= sent.load(SeqCst));
    let (mut counts, mut numbers, mut jumps) = (BTreeMap::new(), BTreeSet::new(), Vec::new());
    for row in rows {
        let (key, number, count): (u32, u64, u64) = serde_json::from_value(row).unwrap();
        assert!(numbers.insert(number), "{number} came twice");
        jumps.extend((counts.insert(key, count).unwrap_or(0) + 1 != count).then_some((key, count)));
    }
    assert_eq!(jumps, [(0, 1_000_000_001), (0, 2_000_000_001), (0, 3_000_000_001), (0, 1)]);
}

#[test]
fn under_load_each_edit_counts_once_through_takeovers_elections_and_rollbacks() {
    check_edits_under_load("global");
}

#[test]
fn the_same_holds_with_local_finality() {
    check_edits_under_load("local");
}

/// `worker-3` has had tasks and gone, and the coordinator that led then has died.
fn site_with_a_retired_worker() -> Site {
    let site = Site::start("--memory 256MiB --silence 10s");
    site.pay(&[ERASED, KEPT], [(0, 0)].into_iter());
    site.output_by(0, ERASED);
    site.await_protection();
    site.tarn("checkpoint");
    site.tarn("scale --workers 2");
    site.kill_leader();
    site
}

#[test]
fn an_erasure_removes_the_folder_of_a_retired_worker() {
    let site = site_with_a_retired_worker();
    assert!(site.erase_card().starts_with("done"));
    assert!(!site.dir.path().join("worker-3").exists() && site.files_with(ERASED).is_empty());
}

#[test]
fn an_erasure_names_a_disk_that_it_cannot_reach_and_is_not_done_until_that_is_called_wiped() {
    let site = site_with_a_retired_worker();
    // While something uses the folder, the launcher leaves it alone.
    let lock = std::fs::File::open(site.dir.path().join("worker-3/worker.lock")).unwrap();
    lock.lock().unwrap();
    let said = site.erase_card();
    assert!(said.contains(OUT_OF_REACH) && said.contains("worker-3 (/") && !said.contains("done"), "{said}");
    assert!(site.tarn("erase --key a --all-stages --wiped worker-3").starts_with("done"));
    assert!(site.erase_card().starts_with("done"));
}

#[test]
fn an_erasure_of_several_keys_tells_of_each_kind_of_stage_which_it_had() {
    let site = Site::start("--memory 256MiB");
    site.fill_tables(&[ERASED]);
    site.pay(&[ERASED], [(0, 0), (1, 1), (90, 5)].into_iter());
    site.output_by(2, ERASED);
    let (erased, unseen) = (key_of(ERASED), key_of(FRESH));
    let said = site.tarn(&format!("erase --key {erased} --key {unseen} --stages {} --state-only", STAGES.join(",")));
    assert!(said.starts_with(&format!("done: erased {erased:?} from {STAGES:?}; no stage had {unseen:?};")), "{said}");
}

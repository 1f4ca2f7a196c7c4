//! `tarn backfill`, and the live job after it. `python/tests/test_backfills.py` has the files that other tools write.

use crate::servers::Broker;
use crate::*;
use serde_json::json;
use std::fs;
use std::ops::Range;

const START_MS: u64 = 1_700_002_800_000;
const HOUR_MS: u64 = 3_600_000;
const CARDS: u64 = 49;
const OUTPUTS: [&str; 4] = ["counts", "hours", "reminders", "scores"];
const ALL: &str = "--input payments=payments.jsonl --input limits=limits.csv --key limits=card --stub risk=1 \
    --output counts=counts --output hours=hours --output reminders=reminders --output scores=scores";

/// Four have the same time.
fn at_ms(id: u64) -> u64 {
    START_MS + id / 4 * 40_000
}

fn card(id: u64) -> String {
    format!("{:03}", id % CARDS)
}

fn payment(id: u64) -> Value {
    json!({"id": id, "at_ms": at_ms(id), "card": card(id)})
}

fn lines(values: impl IntoIterator<Item = Value>) -> String {
    values.into_iter().map(|value| format!("{value}\n")).collect()
}

fn sorted(mut values: Vec<Value>) -> Vec<Value> {
    values.sort_by_cached_key(Value::to_string);
    values
}

/// What the job gives for the first `count` payments, once every window has closed.
fn expected(output: &str, count: u64) -> Vec<Value> {
    let of_card = |id: u64, ids: Range<u64>| ids.filter(move |other| other % CARDS == id % CARDS);
    let row = |id| match output {
        "counts" => json!([id, id / CARDS + 1]),
        "hours" => {
            let start_ms = |id| at_ms(id) / HOUR_MS * HOUR_MS;
            json!([card(id), start_ms(id), of_card(id, 0..count).filter(|it| start_ms(*it) == start_ms(id)).count()])
        }
        "reminders" => json!([card(id)]),
        _ => {
            let recent = of_card(id, 0..id + 1).filter(|other| at_ms(*other) + HOUR_MS >= at_ms(id));
            json!([id, recent.count(), (id % CARDS == 7).then_some(50), 1])
        }
    };
    let mut rows = sorted((0..count).map(row).collect());
    rows.dedup_by(|one, other| output == "hours" && one == other);
    rows
}

struct Site(TempDir);

impl Site {
    fn with(payments: impl IntoIterator<Item = Value>) -> Site {
        let site = Site(TempDir::new().unwrap());
        fs::create_dir(site.path("tmp")).unwrap();
        fs::write(site.path("payments.jsonl"), lines(payments)).unwrap();
        fs::write(site.path("limits.csv"), "card,limit\n007,5\n007,50\n").unwrap();
        site
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn backfill(&self, flags: &str) -> Command {
        let mut command = tarn(&format!("backfill --format jsonl --parallelism 2 {flags} --"));
        command.arg(example("backfilled")).current_dir(&self.0).env("TMPDIR", self.path("tmp"));
        command
    }

    fn files(&self, folder: &str) -> Vec<PathBuf> {
        fs::read_dir(self.path(folder)).into_iter().flatten().map(|entry| entry.unwrap().path()).collect()
    }

    fn rows(&self, folder: &str) -> Vec<Value> {
        let text = String::from_iter(self.files(folder).iter().map(|file| fs::read_to_string(file).unwrap()));
        sorted(text.lines().map(|line| serde_json::from_str(line).unwrap()).collect())
    }

    fn live(&self, dir: &TempDir, flags: &str) -> Launcher {
        let mut command = tarn_run_job(dir.path(), &format!("--workers 3 {flags}"), &example("backfilled"), "");
        let launcher = Launcher::start_as(dir, command.current_dir(&self.0));
        launcher.await_state("running");
        launcher
    }
}

fn messages(ids: impl Iterator<Item = u64>) -> String {
    lines(ids.map(|id| json!({"key": card(id), "value": payment(id)})))
}

/// Payments that take every partition's watermark past the last window and timer, and leave their own open.
fn closing_messages() -> String {
    let last = json!({"id": u64::MAX, "at_ms": START_MS + 9000 * HOUR_MS, "card": "last"});
    lines((0..CARDS).map(|id| json!({"key": card(id), "value": last})))
}

fn kill_source(launcher: &Launcher, every_copy: bool) {
    let protected = || eventually("it is protected", || Some(launcher.status()).filter(|it| it["protected"] == true));
    let is_victim =
        |it: &Value| it["stages"][0] == "read" && it["index"] == 0 && (every_copy || it["role"] == "primary");
    let (before, _) = launcher.kill_workers(protected, is_victim);
    let recoveries = |status: &Value| [&status["takeovers"], &status["rollbacks"]].map(Value::as_u64);
    eventually("it has noticed", || (recoveries(&launcher.status()) != recoveries(&before)).then_some(()));
}

#[track_caller]
fn assert_whole(site: &Site, count: u64, read_live: impl Fn(&str) -> Vec<Value>) {
    for output in OUTPUTS {
        let expected = expected(output, count);
        let rows = eventually(&format!("{output} is whole"), || {
            let live = read_live(output).into_iter().filter(|row| row[0] != u64::MAX);
            Some(sorted(live.chain(site.rows(output)).collect())).filter(|rows| rows.len() >= expected.len())
        });
        assert_eq!(rows, expected, "in {output}");
    }
}

#[test]
fn shuffled_rows_give_what_ordered_ones_would() {
    let site = Site::with((0..1000).map(|number| payment(number * 387 % 1000)));
    outcome(&mut site.backfill(ALL), "").unwrap();
    assert_whole(&site, 1000, |_| Vec::new());
}

/// The files end amid one time, and lack two payments that came late. The stream repeats most of the files.
#[test]
fn the_live_job_counts_each_record_once_through_kills_a_rescale_and_a_savepoint() {
    let site = Site::with((0..602).filter(|id| ![597, 599].contains(id)).map(payment));
    outcome(&mut site.backfill(&format!("{ALL} --save warm")), "").unwrap();
    let (kafka, dir) = (Broker::with_topic("payments", 3), TempDir::new().unwrap());
    kafka.create_topic("limits", 1);
    let flags = |rest: &str| format!("--kafka {} {rest}", kafka.0.endpoints);
    let send_and_await = |launcher: &Launcher, ids: Range<u64>| {
        kafka.send("payments", &messages(ids.clone()));
        eventually("the job has read them", || {
            let status = launcher.status();
            let source = status["vertices"].as_array()?.iter().find(|vertex| vertex["stages"][0] == "read")?;
            let offsets = source["partitions"].as_array()?.iter().filter_map(|partition| partition["offset"].as_u64());
            (offsets.sum::<u64>() == ids.end - 100).then_some(())
        });
    };

    let launcher = site.live(&dir, &flags("--from warm --parallelism 3"));
    send_and_await(&launcher, 100..200);
    kill_source(&launcher, false);
    send_and_await(&launcher, 200..300);
    launcher.end("stop");
    let launcher = site.live(&dir, &flags("--from warm --parallelism 2"));
    send_and_await(&launcher, 300..400);
    outcome(launcher.tarn("savepoint --stop later").current_dir(&site.0), "").unwrap();
    assert!({ launcher }.child.wait().unwrap().success());
    let launcher = site.live(&dir, &flags("--from later --yes --parallelism 3"));
    send_and_await(&launcher, 400..700);
    kill_source(&launcher, true);
    kafka.send("payments", &(messages(700..1000) + &closing_messages()));
    assert_whole(&site, 1000, |output| kafka.read(output));
}

#[test]
fn a_stream_may_begin_where_the_files_end_or_at_a_chosen_time() {
    // That time is the 600th payment's.
    let ways = [("", 602, 602), ("--no-overlap payments", 602, 602), ("--until 2023-11-15T00:40:00Z", 800, 300)];
    for (flags, in_files, first_sent) in ways {
        let (site, dir) = (Site::with((0..in_files).map(payment)), TempDir::new().unwrap());
        outcome(&mut site.backfill(&format!("{ALL} --save warm {flags}")), "").unwrap();
        assert_eq!(site.rows("counts").len(), if flags.contains("--until") { 600 } else { 602 });
        let launcher = site.live(&dir, "--from warm");
        // Some payments from before the chosen time come after later ones.
        let ids =
            (0..1000).map(|id| if (592..608).contains(&id) { 1199 - id } else { id }).filter(|id| *id >= first_sent);
        outcome(&mut launcher.tarn("send payments"), &(messages(ids) + &closing_messages())).unwrap();
        assert_whole(&site, 1000, |output| launcher.await_output(output, |_| true));
    }
}

#[test]
fn state_and_rows_that_outgrow_the_memory_are_spilled() {
    let large =
        |id: u64| json!({"id": id, "at_ms": at_ms(id), "card": (id % 6000).to_string(), "note": "n".repeat(4000)});
    let (site, dir) = (Site::with((0..12_000).rev().map(large)), TempDir::new().unwrap());
    let flags = "--input payments=payments.jsonl --output counts=counts --save warm --memory 16MiB";
    outcome(&mut site.backfill(flags), "").unwrap();
    assert_eq!(site.rows("counts"), sorted((0..12_000).map(|id| json!([id, id / 6000 + 1])).collect()));
    let launcher = site.live(&dir, "--from warm");
    outcome(
        &mut launcher.tarn("send payments"),
        &lines([6000, 12_000].map(|id| json!({"key": "", "value": large(id)}))),
    )
    .unwrap();
    assert_eq!(launcher.await_output("counts", |rows| !rows.is_empty()), [json!([12_000, 3])]);
}

#[test]
fn a_kill_leaves_no_result_no_process_and_no_temporary_file() {
    for kills_command in [true, false] {
        let hanging = json!({"id": 5000, "at_ms": at_ms(5000), "card": "", "note": "hang pid"});
        let site = Site::with((0..5000).map(payment).chain([hanging]));
        let mut command = site.backfill(&format!("{ALL} --save warm"));
        let backfill = command.stderr(Stdio::piped()).spawn().unwrap();
        let worker = eventually("the job hangs", || fs::read_to_string(site.path("pid")).ok()?.parse().ok());
        signal(if kills_command { backfill.id() } else { worker }, Signal::KILL);
        // The workers have that pipe too, so this waits for them all.
        assert!(!backfill.wait_with_output().unwrap().status.success());
        assert_eq!(["tmp", "warm", "counts"].map(|folder| site.files(folder)).concat(), Vec::<PathBuf>::new());

        fs::write(site.path("payments.jsonl"), lines((0..100).map(payment))).unwrap();
        outcome(&mut command, "").unwrap();
        assert_eq!(site.rows("counts"), expected("counts", 100));
    }
}

#[test]
fn a_stub_takes_the_place_of_a_service() {
    let site = Site::with([payment(0)]);
    for (stub, risk) in [("", json!(1)), ("--stub risk=7", json!(7)), ("--stub risk=timeout", json!(null))] {
        outcome(&mut site.backfill(&format!("--input payments=payments.jsonl --output scores={risk} {stub}")), "")
            .unwrap();
        assert_eq!(site.rows(&risk.to_string()), [json!([0, 1, null, risk])]);
    }
}

#[test]
fn a_dead_letter_fails_the_backfill_unless_it_has_a_place() {
    let site = Site::with([payment(0), json!({"id": 1, "at_ms": at_ms(1), "card": "", "note": "fail badly"})]);
    assert_refused(&mut site.backfill(ALL), "--output failed=FOLDER");
    outcome(&mut site.backfill(&format!("{ALL} --output failed=failed")), "").unwrap();
    assert_eq!(site.rows("failed")[0]["reason"], "it panicked: badly");
}

#[test]
fn mistakes_are_refused_by_name_and_no_file_is_replaced() {
    let site = Site::with([payment(0)]);
    fs::write(site.path("bad.csv"), "id,at_ms,card\n1,1700000000000,a\n2,soon,b\n").unwrap();
    fs::write(site.path("empty.csv"), "").unwrap();
    fs::create_dir(site.path("mine")).unwrap();
    fs::write(site.path("mine/part-00000.jsonl"), "7").unwrap();
    for (flags, complaint) in [
        ("--input payment=bad.csv", "\"payment\", which is no input of the job; it has \"limits\", \"payments\""),
        ("--input payments=lake/*.parquet", "there is no file at lake/*.parquet"),
        ("--input payments=./payments.jsonl", "is given twice"),
        ("--input payments=bad.csv", "bad.csv, row 3, field `at_ms`: \"soon\" is not"),
        ("--input limits=empty.csv", "empty.csv is empty"),
        ("--input limits=limits.csv", "--key STREAM=COLUMN"),
        ("--output score=elsewhere", "\"score\", which is no output"),
        ("--output scores=mine", "mine/part-00000.jsonl exists already"),
        ("--output scores=mine/part-00000.jsonl/", "mine/part-00000.jsonl"),
        ("--save mine", "mine/part-00000.jsonl exists already"),
        ("--save out/warm", "a folder of its own"),
        ("--stub risk=high", "--stub risk=high is no answer"),
        ("--stub danger=1", "\"danger\", which is no lookup"),
        ("--save warm --until 2200-01-01T00:00:00Z", "--until is in the future"),
        ("--save warm --id payments=number", "--id names the field `number`"),
        ("--save warm --id limits=key", "only fills a table"),
        ("--save warm --id payments=id --no-overlap payments", "has --no-overlap too"),
        ("--no-overlap payment", "\"payment\", which is no input"),
        ("--time-zone Mars", "Mars is no time zone"),
    ] {
        assert_refused(
            &mut site.backfill(&format!("--input payments=payments.jsonl --output counts=out {flags}")),
            complaint,
        );
        assert_eq!(["tmp", "out"].map(|folder| site.files(folder)).concat(), Vec::<PathBuf>::new());
    }
    assert_eq!(site.rows("mine"), [7]);
}

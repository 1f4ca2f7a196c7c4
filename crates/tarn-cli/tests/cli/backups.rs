//! A store that is restored from a backup is noticed, whatever version of the job meets it, and there is a way on.

use crate::rows::{Database, job, lines_of};
use crate::*;
use servers::{Broker, Servers, run, script};
use std::ops::Range;
use tarn_connectors::Message;
use tarn_connectors::local::{Admission, Limits, Store, packed};

const LOST: &str = "has lost";

impl Launcher {
    /// Waits until the stream `out` has as many numbers as are `expected`, which must then be those.
    #[track_caller]
    pub fn assert_output(&self, expected: impl IntoIterator<Item = u64>) {
        let expected = Vec::from_iter(expected);
        let read = || Vec::from_iter(self.values_in("out").iter().map(|value| value["n"].as_u64().unwrap()));
        let mut found = eventually("the output is there", || Some(read()).filter(|it| it.len() >= expected.len()));
        found.sort_unstable();
        assert_eq!(found, expected);
    }

    #[track_caller]
    fn give_up(&self, loss: &str) {
        let said = outcome(&mut self.tarn("recover --yes"), "").unwrap();
        assert!(said.contains(loss) && said.contains("has gone on from"), "{said}");
    }
}

/// A job on the embedded log, whose record and checkpoints are elsewhere.
struct Site {
    etcd: Servers,
    checkpoints: TempDir,
}

impl Site {
    fn new() -> Site {
        Site { etcd: Servers::start("etcd", &[]), checkpoints: TempDir::new().unwrap() }
    }

    fn start(&self, dir: &TempDir, arguments: &str) -> Launcher {
        let flags = format!("--etcd {} --checkpoints {}", self.etcd.endpoints, self.checkpoints.path().display());
        Launcher::start_as(dir, &mut job(dir, &flags, arguments))
    }

    fn run_and_stop(&self, dir: &TempDir, numbers: Range<u64>) {
        let launcher = self.start(dir, "");
        launcher.send_numbers(numbers.clone());
        launcher.assert_output(0..numbers.end);
        launcher.end("stop");
    }
}

/// As a launcher does that takes input before its job has looked at the log.
fn append_to_log(dir: &TempDir, numbers: Range<u64>) {
    let limits = Limits { partitions: 2, backlog_messages: u64::MAX, disk_reserve_bytes: 0, queue_bytes: 1 << 20 };
    let (store, mut messages) = (Store::open(&dir.path().join("log"), limits).unwrap(), Vec::new());
    for number in numbers.map(|number| number.to_string()) {
        packed::append(&mut messages, Message::new(Some(number.as_bytes()), number.as_bytes()));
    }
    let append = async { store.append(store.stream("in").await?, &messages, None, Admission::default()).await };
    tokio::runtime::Runtime::new().unwrap().block_on(append).unwrap();
}

/// The job has stopped after 40 numbers. Gives a folder that has the first 20 of them, and then 100 others.
fn restored_and_grown(site: &Site) -> TempDir {
    let (dir, backup) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    site.run_and_stop(&dir, 0..20);
    run(Command::new("cp").arg("-a").arg(dir.path().join(".")).arg(backup.path()));
    site.run_and_stop(&dir, 20..40);
    append_to_log(&backup, 100..200);
    backup
}

fn restore_the_log_and_let_it_grow(arguments: &str) {
    let site = Site::new();
    let backup = restored_and_grown(&site);

    let restored = site.start(&backup, arguments);
    restored.await_error("cut back");
    let headers = ["Content-Type: application/x-ndjson"];
    assert_eq!(restored.request("POST /streams/in/messages", &headers, lines_of([7]).as_bytes()).0, 503);
    restored.give_up("cut back");
    restored.send_numbers(200..210);
    restored.assert_output((0..20).chain(100..210));
    restored.kill();

    let again = site.start(&backup, arguments);
    again.send_numbers(210..220);
    again.assert_output((0..20).chain(100..220));
}

#[test]
fn a_restored_log_that_has_grown_again_stops_the_job_and_none_of_its_input_is_skipped() {
    restore_the_log_and_let_it_grow("");
}

#[test]
fn so_it_does_under_a_new_version() {
    restore_the_log_and_let_it_grow("--release 2");
}

#[test]
fn a_new_version_that_reads_afresh_does_not_hide_a_restored_log_from_the_old() {
    let site = Site::new();
    let dir = restored_and_grown(&site);
    site.start(&dir, "--release 2 --discard").await_error(LOST);
    let old = site.start(&dir, "");
    old.await_error(LOST);
    old.give_up("cut back");
    old.assert_output((0..20).chain(100..200));
}

/// A restored log that has grown again, under a stopping point that lacks the first source's part. A new version has
/// given up what the log has lost, and then failed for want of that part. Gives the folder, and where the part was.
fn waive_a_restored_log_while_a_part_is_away(site: &Site) -> (TempDir, PathBuf) {
    let backup = restored_and_grown(site);
    let parts = run(Command::new("find").arg(site.checkpoints.path()).args(["-path", "*/parts/*_0"]));
    let part = PathBuf::from(parts.lines().max().unwrap());
    std::fs::rename(&part, backup.path().join("part")).unwrap();

    let second = site.start(&backup, "--release 2");
    second.await_error(LOST);
    assert_refused(&mut second.tarn("recover --yes"), "has failed again: cannot restore the state of task 0");
    (backup, part)
}

#[test]
fn a_source_whose_part_is_put_back_after_a_waiver_is_still_checked_against_the_log() {
    let site = Site::new();
    let (dir, part) = waive_a_restored_log_while_a_part_is_away(&site);
    std::fs::rename(dir.path().join("part"), part).unwrap();
    let third = site.start(&dir, "--release 2");
    third.await_error("cut back");
    third.give_up("cut back");
    third.assert_output((0..20).chain(100..200));
}

#[test]
fn the_old_code_that_gives_up_a_part_keeps_the_repairs_that_the_new_was_given() {
    let site = Site::new();
    let (dir, _) = waive_a_restored_log_while_a_part_is_away(&site);
    let old = site.start(&dir, "");
    old.await_state("failed");
    old.give_up("task 0 (");
    let read = || Vec::from_iter(old.values_in("out").iter().map(|value| value["n"].as_u64().unwrap()));
    let new = || Vec::from_iter(read().into_iter().filter(|number| *number >= 100));
    let mut found = eventually("the new input is there", || Some(new()).filter(|it| it.len() >= 100));
    found.sort_unstable();
    assert_eq!(found, Vec::from_iter(100..200));
}

#[test]
fn nothing_is_given_up_on_the_word_of_a_log_that_never_had_the_job() {
    let (site, dir, other) = (Site::new(), TempDir::new().unwrap(), TempDir::new().unwrap());
    site.run_and_stop(&dir, 0..20);
    let astray = site.start(&other, "");
    astray.await_state("failed");
    assert_refused(&mut astray.tarn("recover --yes"), "has no record of the job");
    assert_eq!(astray.status()["waivers"], serde_json::json!([]));
}

impl Database {
    fn back_up(&self, name: &str) {
        for table in ["numbers", "tarn_sinks", "tarn_claims"] {
            self.query(&format!("CREATE TABLE {name}_{table} AS TABLE {table}"));
        }
    }

    fn restore(&self, name: &str) {
        let restore = |table| format!("DELETE FROM {table}; INSERT INTO {table} TABLE {name}_{table};");
        self.query(&["numbers", "tarn_sinks", "tarn_claims"].map(restore).concat());
    }

    /// Leaves a stopped job that has written 20 numbers, with the backups `half` and `whole`.
    fn with_backups(dir: &TempDir) -> Database {
        let database = Database::start();
        let launcher = database.launch(dir, "", "--table");
        launcher.send_numbers(0..10);
        database.assert_numbers(0..10);
        database.back_up("half");
        launcher.send_numbers(10..20);
        database.assert_numbers(0..20);
        launcher.end("stop");
        database.back_up("whole");
        database
    }
}

#[test]
fn lost_rows_stop_a_new_version_or_parallelism_until_they_are_back() {
    let dir = TempDir::new().unwrap();
    let database = Database::with_backups(&dir);
    database.restore("half");
    database.launch(&dir, "--parallelism 3", "--table").await_error(LOST);
    let second = database.launch(&dir, "", "--table --release 2");
    second.await_error("table numbers");
    drop(second);

    database.restore("whole");
    let third = database.launch(&dir, "", "--table --release 2");
    third.send_numbers(20..30);
    database.assert_numbers(0..30);
}

#[test]
fn rows_that_are_lost_after_the_upgrade_stop_the_job_too_until_they_are_given_up() {
    let dir = TempDir::new().unwrap();
    let database = Database::with_backups(&dir);
    let second = database.launch(&dir, "", "--table --release 2");
    second.await_state("running");
    second.end("stop");

    database.restore("half");
    let restored = database.launch(&dir, "", "--table --release 2");
    restored.await_error(LOST);
    restored.give_up("table numbers: the store has lost output");
    restored.send_numbers(20..30);
    database.assert_numbers((0..10).chain(20..30));
    restored.end("stop");
    database.launch(&dir, "", "--table --release 3").await_state("running");
}

#[test]
fn a_backup_from_before_a_waiver_is_noticed() {
    let dir = TempDir::new().unwrap();
    let database = Database::with_backups(&dir);
    database.query("ALTER TABLE numbers RENAME TO away");
    let launcher = database.launch(&dir, "", "--table");
    launcher.await_state("failed");
    database.query("ALTER TABLE away RENAME TO numbers");
    launcher.give_up("no output is repeated");
    launcher.end("stop");
    database.restore("half");
    database.launch(&dir, "", "--table").await_error(LOST);
}

#[test]
fn so_is_one_from_before_a_savepoint() {
    let dir = TempDir::new().unwrap();
    let (database, moved) = (Database::with_backups(&dir), TempDir::new().unwrap());
    let launcher = database.launch(&dir, "", "--table");
    launcher.await_state("running");
    let flags = format!("--yes --from {}", savepoints::save(&launcher, &dir, "savepoint"));
    launcher.end("stop");
    database.restore("half");
    for dir in [&dir, &moved] {
        let mut command = job(dir, &flags, "--table");
        histories::assert_turned_away(command.env("TARN_POSTGRES", database.url()), "table numbers has lost rows");
    }
    database.restore("whole");
    let launcher = database.launch(&dir, &flags, "--table");
    launcher.send_numbers(20..30);
    database.assert_numbers(0..30);
}

#[test]
fn a_tables_loss_is_shown_though_kafka_has_lost_its_positions_too() {
    let (kafka, database, dir) = (Broker::with_topic("in", 1), Database::start(), TempDir::new().unwrap());
    let flags = format!("--kafka {}", kafka.0.endpoints);
    let first = database.launch(&dir, &flags, "--table");
    first.await_state("running");
    database.back_up("empty");
    kafka.send("in", &lines_of(0..10));
    database.assert_numbers(0..10);
    first.end("stop");
    database.restore("empty");
    let topics = "tarn-.*-(positions|bookmarks)";
    script(&["tool", "TopicCommand", "--bootstrap-server", &kafka.0.endpoints, "--delete", "--topic", topics]);

    let second = database.launch(&dir, &flags, "--table");
    second.await_state("failed");
    second.give_up("table numbers: the store has lost output");
}

#[test]
fn a_new_version_notices_that_kafka_has_lost_what_the_sinks_had_committed() {
    let (kafka, dir) = (Broker::with_topic("in", 1), TempDir::new().unwrap());
    let flags = format!("--kafka {}", kafka.0.endpoints);
    let start = |arguments| Launcher::start_as(&dir, &mut job(&dir, &flags, arguments));
    let first = start("");
    first.await_state("running");
    kafka.send("in", &lines_of(0..10));
    eventually("the output is there", || (kafka.read("out").len() == 10).then_some(()));
    first.end("stop");

    let tool =
        |tool, words: &[&str]| script(&[&["tool", tool, "--bootstrap-server", &kafka.0.endpoints], words].concat());
    let listing: Value =
        serde_json::from_str(&run(Command::new("kcat").args(["-b", &kafka.0.endpoints, "-LJ"]))).unwrap();
    let is_bookmarks = |topic: &&Value| topic["topic"].as_str().unwrap().ends_with("-bookmarks");
    let bookmarks = listing["topics"].as_array().unwrap().iter().find(is_bookmarks).unwrap();
    let (topic, partitions) = (bookmarks["topic"].as_str().unwrap(), bookmarks["partitions"].as_array().unwrap());
    tool("ConfigCommand", &["--alter", "--topic", topic, "--add-config", "cleanup.policy=[compact,delete]"]);
    let all = |it: &Value| serde_json::json!({"topic": topic, "partition": it["partition"], "offset": -1});
    let offsets = dir.path().join("offsets.json");
    let wanted = serde_json::json!({"partitions": Vec::from_iter(partitions.iter().map(all))});
    std::fs::write(&offsets, wanted.to_string()).unwrap();
    tool("DeleteRecordsCommand", &["--offset-json-file", offsets.to_str().unwrap()]);

    let second = start("--release 2");
    second.await_error(LOST);
    second.give_up("output \"out\": the store has lost output");
    kafka.send("in", &lines_of(10..20));
    eventually("the output is there", || (kafka.read("out").len() == 20).then_some(()));
}

#[test]
fn a_new_version_whose_input_kafka_has_deleted_can_be_recovered() {
    let (kafka, dir) = (Broker::with_topic("in", 1), TempDir::new().unwrap());
    let flags = format!("--kafka {}", kafka.0.endpoints);
    let start = |arguments| Launcher::start_as(&dir, &mut job(&dir, &flags, arguments));
    let first = start("");
    first.await_state("running");
    kafka.send("in", &lines_of(0..10));
    eventually("the output is there", || (kafka.read("out").len() == 10).then_some(()));
    first.end("stop");

    kafka.send("in", &lines_of(10..30));
    let offsets = dir.path().join("offsets.json");
    std::fs::write(&offsets, r#"{"partitions": [{"topic": "in", "partition": 0, "offset": 20}]}"#).unwrap();
    let (server, offsets) = (&kafka.0.endpoints, offsets.to_str().unwrap());
    script(&["tool", "DeleteRecordsCommand", "--bootstrap-server", server, "--offset-json-file", offsets]);

    let second = start("--release 2");
    second.await_error("retention has deleted");
    second.give_up("offsets 10 to 19 are gone");
    eventually("the rest is read", || (kafka.read("out").len() == 20).then_some(()));
}

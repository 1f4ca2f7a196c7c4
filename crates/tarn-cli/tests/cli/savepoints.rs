//! `tarn savepoint`, and starting from one. `saved/savepoints.rs` has every kind of state.

use crate::operations::tally;
use crate::servers::{Broker, Servers};
use crate::upgrades::{ByHand, having_tallied};
use crate::*;
use serde_json::json;
use std::fs;
use std::ops::Range;

const KEYS: u64 = 50;

/// Gives the savepoint's path.
pub fn save(launcher: &Launcher, dir: &TempDir, name: &str) -> String {
    let path = dir.path().join(name).display().to_string();
    let said = outcome(&mut launcher.tarn(&format!("savepoint {path}")), "").unwrap();
    assert!(said.contains(&format!("savepoint {path} is complete")), "{said}");
    path
}

/// Each message in the output of `tally`, with its count, in order.
fn counts(output: &[Value]) -> Vec<(u64, u64)> {
    let mut counts = Vec::from_iter(output.iter().filter_map(|value| value[1].as_u64().zip(value[2].as_u64())));
    counts.sort_unstable();
    counts
}

fn right_counts(messages: impl IntoIterator<Item = u64>) -> Vec<(u64, u64)> {
    counts(&Vec::from_iter(messages.into_iter().map(|number| json!([0, number, number / KEYS + 1]))))
}

#[track_caller]
pub fn assert_counts(launcher: &Launcher, messages: impl IntoIterator<Item = u64>) {
    let expected = right_counts(messages);
    assert_eq!(counts(&launcher.await_output("out", |output| counts(output).len() >= expected.len())), expected);
}

pub fn start(dir: &TempDir, flags: &str, arguments: &str) -> Launcher {
    Launcher::start_as(dir, &mut tally(dir, flags, arguments))
}

pub fn saved_tally(dir: &TempDir) -> (Launcher, String) {
    let launcher = having_tallied(dir, 500);
    assert_counts(&launcher, 0..500);
    let savepoint = save(&launcher, dir, "savepoint");
    (launcher, savepoint)
}

#[test]
fn values_that_await_their_migration_go_through_a_savepoint() {
    let dirs = [(); 3].map(|()| TempDir::new().unwrap());
    let original = having_tallied(&dirs[0], 500);
    // A timer that fired under the new code would migrate its key's value.
    original.assert_tallied(500);
    let first = save(&original, &dirs[0], "savepoint");
    drop(original);
    let from_first = format!("--from {first} --parallelism 3");
    assert_refused(&mut tally(&dirs[1], &from_first, "--release 2 --careless"), "was u32, and is u64");
    let launcher = start(&dirs[1], &from_first, "--release 2");
    launcher.send(500..520);
    assert_counts(&launcher, 500..520);
    let second = save(&launcher, &dirs[1], "savepoint");
    assert!(["values", "values-of-version-1"].iter().all(|it| Path::new(&second).join("count").join(it).is_dir()));

    let launcher = start(&dirs[2], &format!("--from {second} --parallelism 5"), "--release 2");
    launcher.send(520..600);
    assert_counts(&launcher, 520..600);
}

#[test]
fn going_back_asks_first_and_happens_only_once() {
    let dir = TempDir::new().unwrap();
    let (launcher, savepoint) = saved_tally(&dir);
    launcher.send(500..600);
    assert_counts(&launcher, 0..600);
    launcher.kill();

    let flags = format!("--from {savepoint} --parallelism 3");
    let refusal = outcome(&mut tally(&dir, &flags, ""), "no\n").unwrap_err();
    assert!(refusal.contains("REPEATED in \"out\"") && refusal.contains("Type yes"), "{refusal}");
    let flags = format!("{flags} --go-back {}", &refusal.split_once("--go-back ").unwrap().1[..16]);
    let launcher = start(&dir, &flags, "");
    assert_counts(&launcher, (0..600).chain(500..600));
    launcher.kill();

    let launcher = start(&dir, &format!("{flags} --yes"), "");
    wait_for_text(&dir.path().join("said"), "before, and resumes");
    launcher.send(600..700);
    assert_counts(&launcher, (0..700).chain(500..600));
}

#[test]
fn records_that_wait_for_answers_go_on_in_order() {
    let (dir, next) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let asks = |dir: &TempDir, flags: &str, arguments| tarn_run_job(dir.path(), flags, &example("asks"), arguments);
    let launcher = Launcher::start_as(&dir, &mut asks(&dir, "--parallelism 3", "--silent"));
    launcher.send(0..300);
    launcher.await_output("arrived", |output| output.len() == 300);
    let flags = format!("--from {} --parallelism 2", save(&launcher, &dir, "savepoint"));
    let mut output = launcher.await_output("out", |_| true);
    assert_eq!(output.len() as u64, KEYS.div_ceil(3));

    assert_refused(&mut asks(&next, &flags, "--lookup other"), "records wait for answers in stage \"ask\"");
    let launcher = Launcher::start_as(&next, &mut asks(&next, &flags, ""));
    launcher.send(300..400);
    output.extend(launcher.await_output("out", |more| output.len() + more.len() >= 400));
    output.sort_by_key(|value| value[1].as_u64());
    assert_eq!(output, Vec::from_iter((0..400).map(|it| json!([it % KEYS, it, it % 3 > 0, it / KEYS + 1]))));
}

#[test]
fn what_is_damaged_unfinished_or_wrong_is_refused_by_name_and_changes_nothing() {
    let (dir, next) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let (launcher, savepoint) = saved_tally(&dir);
    assert_refused(&mut launcher.tarn(&format!("savepoint {savepoint}")), "Tarn replaces no savepoint");
    drop(launcher);
    let refuse = |flags: &str, expected: &str| assert_refused(&mut tally(&next, flags, ""), expected);
    let (from, values) = (format!("--from {savepoint}"), "count/values/00002-00000.parquet");
    let with_damage = |name: &str, spoil: fn(Vec<u8>) -> Option<Vec<u8>>, expected: &str| {
        let path = Path::new(&savepoint).join(name);
        let sound = fs::read(&path).unwrap();
        spoil(sound.clone()).map_or_else(|| fs::remove_file(&path), |bytes| fs::write(&path, bytes)).unwrap();
        refuse(&from, &format!("{savepoint} is {}", expected.replace("FILE", name)));
        fs::write(path, sound).unwrap();
    };
    with_damage(values, |_| None, "damaged: its file FILE is missing");
    with_damage(values, |bytes| Some(bytes[..9].into()), "damaged: its file FILE has 9 bytes");
    with_damage(values, |bytes| Some(bytes.into_iter().rev().collect()), "damaged: its file FILE does not match");
    with_damage("manifest.json", |_| None, "an unfinished savepoint");
    with_damage("manifest.json", |bytes| Some(bytes[..99].into()), "damaged: its FILE cannot be read");
    let move_offsets = |bytes| Some(String::from_utf8(bytes).unwrap().replace("\"offset\": ", "\"offset\": 1").into());
    with_damage("manifest.json", move_offsets, "damaged: its FILE does not match");
    refuse(&format!("{from}-of-tuesday"), "there is no savepoint at");

    let import = format!("--import count={savepoint}/count/values");
    refuse(
        &format!("{import} --import count={savepoint}/{values}"),
        &format!("{values}, row 1, field `key`: an earlier"),
    );
    refuse(&import.replace("count=", "count/timers="), &format!("{values}, row 1, field `due_us`: the file lacks it"));
    refuse(
        &import.replace("count=", "counts="),
        "it names no stage that keeps a value for each key; those are [\"count\"]",
    );
    refuse(&format!("--import count={savepoint}/manifest.json"), "manifest.json is no sound Parquet file");
    refuse(&format!("{import}/*.csv"), "there is no Parquet file at");
    refuse(&format!("{from} --stream output=other"), "--stream names \"output\"");

    let launcher = start(&next, &format!("{import}/*.parquet --parallelism 3"), "");
    launcher.send(500..600);
    assert_counts(&launcher, 500..600);
}

pub fn send(kafka: &Broker, topic: &str, messages: Range<u64>) {
    kafka.send(
        topic,
        &String::from_iter(messages.map(|it| format!("{}\n", json!({"key": it % KEYS, "value": [it % KEYS, it]})))),
    );
}

#[track_caller]
pub fn assert_counts_in(kafka: &Broker, topic: &str, messages: impl IntoIterator<Item = u64>) {
    let expected = right_counts(messages);
    let read = || Some(counts(&kafka.read(topic))).filter(|counts| counts.len() >= expected.len());
    assert_eq!(eventually("the output is there", read), expected);
}

#[test]
fn a_shadow_on_a_cluster_starts_from_a_bucket_and_leaves_the_original_alone() {
    let (kafka, etcd, s3) = (Broker::with_topic("in", 3), Servers::start("etcd", &[]), Servers::start("s3", &[]));
    std::thread::scope(|scope| ["copy", "shadow"].map(|topic| scope.spawn(|| kafka.create_topic(topic, 1))).map(drop));
    leaders::call(&s3, "PUT /bucket");
    let endpoint = format!("http://{}", s3.endpoints);
    let keys = [("AWS_ACCESS_KEY_ID", "a"), ("AWS_SECRET_ACCESS_KEY", "b"), ("AWS_ENDPOINT", &endpoint)];
    let ([dir, shared, moved], on_kafka) =
        ([(); 3].map(|()| TempDir::new().unwrap()), format!("--kafka {}", kafka.0.endpoints));
    let original = start(&dir, &on_kafka, "");
    send(&kafka, "in", 0..500);
    original.await_state("running");
    assert_counts_in(&kafka, "out", 0..500);
    outcome(original.tarn("savepoint s3://bucket/monday").envs(keys), "").unwrap();
    send(&kafka, "in", 500..600);

    let from = format!("{on_kafka} --from s3://bucket/monday --parallelism 3");
    assert_refused(tally(&moved, &format!("{from} --yes"), "").envs(keys), "is still running on these outputs");
    assert_refused(tally(&moved, &format!("{from} --job-name shadow"), "").envs(keys), "--stream out=shadow-out");
    let process = |(kind, name): (&str, &str)| {
        let flags = format!(
            "{kind} {from} --job-name shadow --stream out=shadow --etcd {} --name {name} --host {name}",
            etcd.endpoints
        );
        let mut command = Command::new(example("tally"));
        command.args(flags.split(' ')).args(["--checkpoints", "checkpoints", "--dir", name]).current_dir(&shared);
        let path = Path::new(env!("CARGO_BIN_EXE_tarn")).parent().unwrap();
        ByHand(command.envs(keys).env("PATH", path).env("TARN_LOG", "warn").spawn().unwrap())
    };
    let mut shadow = [("coordinator", "a"), ("coordinator", "b"), ("worker", "c"), ("worker", "d")].map(process);
    send(&kafka, "in", 600..700);
    assert_counts_in(&kafka, "shadow", 500..700);
    assert_counts_in(&kafka, "out", 0..700);
    assert!(shadow.iter_mut().all(|process| process.0.try_wait().unwrap().is_none()));
    drop(shadow);

    // Another topic has other offsets, as one on another cluster would.
    send(&kafka, "copy", 500..550);
    let flags = format!("{from} --job-name moved --stream out=moved --stream in=copy");
    assert_refused(tally(&moved, &flags, "").envs(keys), "--start-at copy=earliest");
    let launcher = Launcher::start_as(&moved, tally(&moved, &format!("{flags} --start-at earliest"), "").envs(keys));
    launcher.await_state("running");
    assert_counts_in(&kafka, "moved", 500..550);

    original.kill();
    let _original = Launcher::start_as(&dir, tally(&dir, &format!("{from} --yes"), "").envs(keys));
    assert_counts_in(&kafka, "out", (0..700).chain(500..700));
}

#[test]
fn an_offset_whose_message_retention_has_removed_holds_only_in_the_same_topic() {
    let (kafka, dirs) = (Broker::with_topic("in", 1), [(); 3].map(|()| TempDir::new().unwrap()));
    kafka.create_topic("other", 1);
    let on_kafka = format!("--kafka {}", kafka.0.endpoints);
    let original = start(&dirs[0], &on_kafka, "");
    send(&kafka, "in", 0..100);
    send(&kafka, "other", 100..250);
    original.await_state("running");
    assert_counts_in(&kafka, "out", 0..100);
    let from = format!("{on_kafka} --from {}", save(&original, &dirs[0], "savepoint"));
    ["in", "other"].iter().for_each(|topic| kafka.0.delete_records(topic, &[100]));

    let moved = format!("{from} --job-name moved --stream out=moved --stream in=other");
    assert_refused(&mut tally(&dirs[1], &moved, ""), "it may be another topic");
    let shadow = start(&dirs[2], &format!("{from} --job-name shadow --stream out=shadow"), "");
    shadow.await_state("running");
    send(&kafka, "in", 100..150);
    assert_counts_in(&kafka, "shadow", 100..150);
}

#[test]
fn machines_import_a_share_each_and_the_job_starts_once_all_have() {
    let (kafka, etcd) = (Broker::with_topic("in", 3), Servers::start("etcd", &[]));
    kafka.create_topic("shadow", 1);
    let (dir, on_kafka) = (TempDir::new().unwrap(), format!("--kafka {}", kafka.0.endpoints));
    let original = start(&dir, &on_kafka, "");
    send(&kafka, "in", 0..500);
    original.await_state("running");
    assert_counts_in(&kafka, "out", 0..500);
    let (savepoint, shared) = (save(&original, &dir, "savepoint"), TempDir::new().unwrap());
    let command = |words: &str, name: &str| {
        let flags = format!(
            "{words} {on_kafka} --etcd {} --from {savepoint} --import-shares 2 --parallelism 3 --job-name shadow \
             --stream out=shadow --checkpoints checkpoints --name {name} --host {name} --dir {name} --tarn-command",
            etcd.endpoints
        );
        let mut command = Command::new(example("tally"));
        command.args(flags.split(' ')).arg(env!("CARGO_BIN_EXE_tarn")).current_dir(&shared);
        command
    };
    let import = |share| outcome(&mut command(&format!("import-share --share {share}"), "importer"), "");
    assert!(import(2).unwrap_err().contains("give --share 0 to 1"));
    // A share may be repeated, as after a failure.
    (0..2).for_each(|_| assert!(import(0).unwrap().contains("share 0 is imported")));
    let _processes = [("coordinator", "a"), ("worker", "b"), ("worker", "c")].map(|(kind, name)| {
        let log = fs::File::create(shared.path().join(format!("{name}.log"))).unwrap();
        ByHand(command(kind, name).stderr(log).spawn().unwrap())
    });
    wait_for_text(&shared.path().join("a.log"), "waiting for `import-share --share 1`");
    // A repeat that fails may have replaced some of the share's tasks, so the share is awaited again.
    fs::create_dir(shared.path().join("broken")).unwrap();
    fs::write(shared.path().join("broken/import-0"), "").unwrap();
    assert!(outcome(&mut command("import-share --share 0", "broken"), "").unwrap_err().contains("temporary folder"));
    assert!(import(1).unwrap().contains("share 1 is imported"));
    wait_for_text(&shared.path().join("a.log"), "waiting for `import-share --share 0`");
    assert!(import(0).unwrap().contains("share 0 is imported"));
    send(&kafka, "in", 500..600);
    assert_counts_in(&kafka, "shadow", 500..600);
    assert!(import(0).unwrap().contains("there is nothing to import"));
}

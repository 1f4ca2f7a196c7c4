//! Whole messages, starting offsets and OAuth, each through a takeover and a rollback.

use crate::servers::{PORT, Servers, run, script};
use crate::tokens::{Issuer, TOKEN_LIFE};
use crate::*;
use serde_json::json;
use std::collections::BTreeSet;
use std::fs;
use std::io::Seek;
use std::sync::LazyLock;
use std::time::UNIX_EPOCH;

/// So that every rollback goes back to the job's very start.
const NO_CHECKPOINTS: &str = "--workers 3 --parallelism 3 --checkpoint-interval 1h";

/// It closes a connection when its token expires.
static KAFKA: LazyLock<Servers> = LazyLock::new(|| {
    script(&["install", "kcat"]);
    let options = ["--heap", "512m", "--secure", "--set", "connections.max.reauth.ms=3600000"];
    Servers::start("kafka", &[&options[..], &["--set", "num.partitions=1"], &tokens::BROKER_OPTIONS].concat())
});

/// The job `envelopes`, with its folder and its topics.
struct Copier {
    name: &'static str,
    dir: TempDir,
    /// Its `kafka-option`s, or `None` on the launcher's own log.
    options: Option<Vec<String>>,
}

impl Copier {
    fn on_kafka(name: &'static str, partitions: u32) -> Copier {
        tool("TopicCommand", &format!("--create --topic {name}-in --partitions {partitions}"));
        Copier { name, dir: TempDir::new().unwrap(), options: Some(Vec::new()) }
    }

    fn command(&self, arguments: &str) -> Command {
        let arguments = format!("--prefix {} {arguments}", self.name);
        let mut command = tarn_run_job(self.dir.path(), NO_CHECKPOINTS, &example("envelopes"), &arguments);
        match self.options.as_deref() {
            None => command.env("TARN_PARTITIONS", "1"),
            Some([]) => command.env("TARN_KAFKA", &KAFKA.endpoints),
            Some(options) => {
                let is_secure = options.iter().any(|option| option.starts_with("security."));
                let brokers = format!("{}:{}", KAFKA.address, if is_secure { PORT + 6 } else { PORT });
                command.env("TARN_KAFKA", brokers).env("TARN_KAFKA_OPTION", options.join("\n"))
            }
        };
        command
    }

    fn start(&self, arguments: &str) -> Launcher {
        Launcher::start_as(&self.dir, &mut self.command(arguments))
    }

    /// Writes `KEY:VALUE` words.
    fn produce(&self, partition: u32, words: &str, flags: &str) {
        let mut lines = tempfile::tempfile().unwrap();
        words.split(' ').for_each(|word| writeln!(lines, "{word}").unwrap());
        lines.rewind().unwrap();
        run(kcat(&format!("-P -t {}-in -p {partition} -K: -Xmax.in.flight=1 {flags}", self.name)).stdin(lines));
    }

    /// Adds partitions to its input. The broker tells clients of them only some time after it has agreed.
    fn grow_to(&self, partitions: u32) {
        tool("TopicCommand", &format!("--alter --topic {}-in --partitions {partitions}", self.name));
        let listing = || outcome(&mut kcat(&format!("-L -t {}-in", self.name)), "").ok();
        eventually("they are listed", || listing().filter(|it| it.contains(&format!("with {partitions} partitions"))));
    }

    /// Deletes its input before these offsets, one for each partition.
    fn delete_before(&self, offsets: &[u64]) {
        self.delete_from("in", offsets);
    }

    fn delete_from(&self, topic: &str, offsets: &[u64]) {
        KAFKA.delete_records(&format!("{}-{topic}", self.name), offsets);
    }

    /// The committed messages of one of its topics, each in kcat's `format`.
    fn consume(&self, topic: &str, format: &str) -> Vec<String> {
        let mut kcat = kcat(&format!("-C -eqZ -t {}-{topic} -Xisolation.level=read_committed -f", self.name));
        // The output may not exist yet.
        outcome(kcat.arg(format!("{format}\n")), "").unwrap_or_default().lines().map(str::to_owned).collect()
    }

    /// The output has these values, each as often as it is named, and no other.
    #[track_caller]
    fn assert_copied(&self, values: &str) {
        let mut expected = Vec::from_iter(values.split(' '));
        let has_all = |found: &Vec<String>| {
            found.len() >= expected.len() && expected.iter().all(|value| found.iter().any(|it| it == value))
        };
        let mut found = eventually(&format!("{values} are out"), || Some(self.consume("out", "%s")).filter(has_all));
        found.sort();
        expected.sort_unstable();
        assert_eq!(found, expected);
    }

    fn logs(&self) -> String {
        let logs = fs::read_dir(self.dir.path()).unwrap().map(|entry| entry.unwrap().path());
        logs.filter(|path| path.extension().is_some_and(|it| it == "log"))
            .filter_map(|log| fs::read_to_string(log).ok())
            .collect()
    }

    #[track_caller]
    fn await_log(&self, words: &str) {
        eventually(&format!("a log says {words:?}"), || self.logs().contains(words).then_some(()));
    }

    fn with_oauth(mut self, options: &[&str]) -> Copier {
        let authority = format!("ssl.ca.location={}", KAFKA.dir.join("kafka-tls/ca.pem").display());
        let common = ["security.protocol=SASL_SSL", "sasl.mechanism=OAUTHBEARER", &authority];
        self.options = Some(common.iter().chain(options).map(|option| option.to_string()).collect());
        self
    }
}

impl Drop for Copier {
    fn drop(&mut self) {
        if std::thread::panicking() {
            println!("{}", self.logs());
        }
    }
}

fn kcat(words: &str) -> Command {
    let mut kcat = Command::new("kcat");
    kcat.args(["-b", &KAFKA.endpoints]).args(words.split_whitespace());
    kcat
}

fn tool(class: &str, words: &str) {
    script(&Vec::from_iter(format!("tool {class} --bootstrap-server {} {words}", KAFKA.endpoints).split(' ')));
}

/// Kills a worker that has a primary, once a standby can take over from it.
fn force_takeover(launcher: &Launcher) {
    let status = eventually("it is protected", || Some(launcher.status()).filter(|it| it["protected"] == true));
    let has_primary = |worker: &&Value| worker["tasks"].as_array().unwrap().iter().any(|it| it["role"] == "primary");
    let victim = status["workers"].as_array().unwrap().iter().find(has_primary).unwrap();
    signal(victim["pid"].as_u64().unwrap() as u32, Signal::KILL);
    eventually("a standby takes over", || (launcher.status()["takeovers"] != status["takeovers"]).then_some(()));
}

/// A time after every message so far, and before any later one.
fn mark_time() -> String {
    std::thread::sleep(Duration::from_millis(5));
    let now = UNIX_EPOCH + UNIX_EPOCH.elapsed().unwrap();
    std::thread::sleep(Duration::from_millis(5));
    humantime::format_rfc3339_millis(now).to_string()
}

/// Null and empty keys and values, and headers that repeat, are null, are empty or have Tarn's own name.
fn assert_copies_whole_messages(copier: &Copier, arguments: &str) {
    let produce = || {
        copier.produce(0, "key:value key: :value", "-Z -Ha=1 -Ha=2 -Hnull -Hempty= -Htarn=forged");
        copier.produce(0, ":value key:", "-zzstd");
    };
    let await_count = |count| eventually("all is out", || (copier.consume("out", "").len() >= count).then_some(()));
    let launcher = copier.start(arguments);
    produce();
    await_count(5);
    force_takeover(&launcher);
    produce();
    await_count(10);
    produce();
    drop(launcher);
    let _rolled_back = copier.start(arguments);
    produce();
    await_count(20);

    let is_own = |header: &&str| header.is_empty() || header.starts_with("tarn=");
    let without_own = |line: &String| Vec::from_iter(line.split(',').filter(|it| !is_own(it))).join(",");
    let seen = |(count, line): (u32, String)| without_own(&format!("{line}/{count}"));
    let expected = Vec::from_iter((1..).zip(copier.consume("in", "%K:%k:%S:%s,%h,seen=%p/%o/%T")).map(seen));
    assert!(expected[1].starts_with("3:key:-1:NULL,a=1,a=2,null=NULL,empty=,seen=0/1/"), "{expected:?}");
    assert!(expected[2].starts_with("-1:") && expected[3].starts_with("0:") && expected[4].starts_with("3:key:0:"));
    // The value of Tarn's own header may be any bytes, which only JSON keeps on one line.
    let found = kcat(&format!("-C -eqJ -t {}-out -Xisolation.level=read_committed", copier.name)).output().unwrap();
    let found = String::from_utf8_lossy(&found.stdout);
    assert!(!found.contains("forged"));
    assert_eq!(Vec::from_iter(found.lines().map(line_of)), expected);
}

fn line_of(json: &str) -> String {
    let message: Value = serde_json::from_str(json).unwrap();
    let sized = |field: &Value| match field.as_str() {
        None => "-1:NULL".to_owned(),
        Some("") => "0:NULL".to_owned(),
        Some(text) => format!("{}:{text}", text.len()),
    };
    let headers = message["headers"].as_array().unwrap().chunks(2).filter(|header| header[0] != "tarn");
    let headers = headers.map(|it| format!(",{}={}", it[0].as_str().unwrap(), it[1].as_str().unwrap_or("NULL")));
    format!("{}:{}{}", sized(&message["key"]), sized(&message["payload"]), String::from_iter(headers))
}

#[test]
fn whole_messages_are_copied_once() {
    assert_copies_whole_messages(&Copier::on_kafka("whole", 1), "");
}

#[test]
fn timestamps_are_copied_too_by_the_transactional_sink_and_refused_by_the_other() {
    let mut copier = Copier::on_kafka("timed", 1);
    assert_refused(&mut copier.command("--timed"), "--kafka-option sink=transactional");
    copier.options = Some(vec!["sink=transactional".into()]);
    assert_copies_whole_messages(&copier, "--timed");
    assert_eq!(copier.consume("out", "%T"), copier.consume("in", "%T"));
}

#[test]
fn the_launchers_own_log_keeps_whole_messages_and_starts_a_source_at_a_time() {
    let copier = Copier { name: "own", dir: TempDir::new().unwrap(), options: None };
    let headers = json!([{"name": "a", "value": "one"}, {"name": "a", "value": null}]);
    let lines = [
        json!({"key": "", "value": null, "headers": headers, "timestamp_ms": 1000}),
        json!({"value": "", "timestamp_ms": 2000}),
        json!({"key": "key", "value": "value", "timestamp_ms": 3000}),
    ];
    let send =
        |launcher: &Launcher, line: &Value| outcome(&mut launcher.tarn("send own-in"), &line.to_string()).unwrap();
    let assert_copied = |launcher: &Launcher, offsets: &[usize]| {
        let found = eventually("all is out", || {
            let printed = outcome(&mut launcher.tarn("tail own-out --no-follow --timestamps"), "").unwrap();
            let found = Vec::from_iter(printed.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
            (found.len() >= offsets.len()).then_some(found)
        });
        let copy = |(place, offset): (usize, &usize)| {
            let mut line = lines[*offset].clone();
            let seen = json!({"name": "seen", "value": format!("0/{offset}/{}/{}", line["timestamp_ms"], place + 1)});
            line["headers"] = line["headers"].as_array().into_iter().flatten().cloned().chain([seen]).collect();
            (line["partition"], line["offset"]) = (0.into(), place.into());
            line
        };
        assert_eq!(found, Vec::from_iter(offsets.iter().enumerate().map(copy)));
    };
    let launcher = copier.start("--timed --start latest");
    copier.await_log("starts at latest");
    send(&launcher, &lines[0]);
    force_takeover(&launcher);
    send(&launcher, &lines[1]);
    drop(launcher);
    let launcher = copier.start("--timed --start latest");
    send(&launcher, &lines[2]);
    assert_copied(&launcher, &[0, 1, 2]);
    launcher.end("stop");
    assert_copied(&copier.start("--timed --start-again --start 1970-01-01T00:00:01.5Z"), &[0, 1, 2, 1, 2]);
}

#[test]
fn the_latest_offsets_are_looked_up_once_and_later_partitions_are_read_whole() {
    let copier = Copier::on_kafka("latest", 2);
    (0..2).for_each(|partition| copier.produce(partition, ":old :old", ""));
    // Nothing has been committed, so the rollback replays no step, and the sources are as new as they ever were.
    let launcher = copier.start("--start latest");
    copier.await_log("starts at latest: offsets [2, 2]");
    drop(launcher);
    copier.grow_to(3);
    [":a", ":b", ":c"].iter().zip(0..).for_each(|(word, partition)| copier.produce(partition, word, ""));
    let launcher = copier.start("--start latest");
    copier.assert_copied("a b c");

    force_takeover(&launcher);
    let time = mark_time();
    copier.produce(0, ":d", "");
    copier.assert_copied("a b c d");
    drop(launcher);
    let launcher = copier.start("--start earliest");
    copier.produce(1, ":e", "");
    copier.assert_copied("a b c d e");

    // Only a source that discards its place is new again. Partition 2 has nothing as late as that time.
    launcher.end("stop");
    copier.produce(0, ":f", "");
    let _upgraded = copier.start(&format!("--start-again --start {time}"));
    copier.await_log("offsets [3, 3, 1]");
    copier.assert_copied("a b c d e d e f");
}

#[test]
fn a_record_that_is_recovered_brings_the_starting_offsets_with_it() {
    let (mut copier, checkpoints) = (Copier::on_kafka("recovered", 2), TempDir::new().unwrap());
    (0..2).for_each(|partition| copier.produce(partition, ":old", ""));
    let command = |copier: &Copier| {
        let mut command = copier.command("--start latest");
        command.env("TARN_CHECKPOINTS", checkpoints.path());
        command
    };
    let launcher = Launcher::start_as(&copier.dir, &mut command(&copier));
    copier.await_log("starts at latest");
    launcher.await_state("running");
    launcher.end("stop");

    copier.dir = TempDir::new().unwrap();
    [":a", ":b"].iter().zip(0..).for_each(|(word, partition)| copier.produce(partition, word, ""));
    let id = crate::record_recovery::offered_id(&mut command(&copier));
    let _recovered = Launcher::start_as(&copier.dir, command(&copier).env("TARN_RECOVER_RECORD", id));
    copier.assert_copied("a b");
}

/// The snapshot is of the moment between the job's first start and its source's first look at the input.
#[test]
fn so_does_one_that_is_recovered_from_a_snapshot_before_any_checkpoint() {
    let (copier, etcd) = (Copier::on_kafka("snapshot", 1), Servers::start("etcd", &[]));
    let command = || {
        let mut command = copier.command("--start latest");
        command.env("TARN_ETCD", &etcd.endpoints);
        command
    };
    let shell = |line: &str| run(Command::new("sh").args(["-ec", line]).current_dir(copier.dir.path()));
    let order = |verb| script(&[verb, "etcd", "--dir", etcd.dir.to_str().unwrap()]);
    let (data, etcd_url) = (etcd.dir.join("etcd-1/data").display().to_string(), &etcd.endpoints);
    copier.produce(0, ":old", "");
    let first = Launcher::start_as(&copier.dir, &mut command());
    copier.await_log("starts at latest");
    first.end("cancel");
    order("kill");
    shell(&format!("cp -a {data} snapshot"));
    order("start");
    let second = Launcher::start_as(&copier.dir, &mut command());
    second.await_state("running");
    second.end("cancel");

    order("kill");
    shell(&format!("rm -r {data}; mv snapshot {data}; find checkpoints -name 'record-*' -delete"));
    order("start");
    let [from, to] = ["/", "0"].map(|end| shell(&format!("printf /tarn/snapshot/starts{end} | base64")));
    let range = json!({"key": from.trim(), "range_end": to.trim()});
    assert!(shell(&format!("curl -s --noproxy '*' -d '{range}' {etcd_url}/v3/kv/deleterange")).contains("deleted"));
    copier.produce(0, ":a", "");
    let id = crate::record_recovery::offered_id(&mut command());
    let recovered = Launcher::start_as(&copier.dir, command().env("TARN_RECOVER_RECORD", id));
    recovered.await_state("running");
    copier.assert_copied("a");
}

#[test]
fn a_source_reads_nothing_until_its_starting_offsets_are_backed_up() {
    let (copier, elsewhere) = (Copier::on_kafka("unbacked", 1), TempDir::new().unwrap());
    let obstacle = elsewhere.path().join("unbacked");
    fs::write(&obstacle, "no folder can be made here").unwrap();
    let launcher =
        Launcher::start_as(&copier.dir, copier.command("--start latest").env("TARN_CHECKPOINTS", elsewhere.path()));
    copier.await_log("starts at latest");
    copier.produce(0, ":a", "");
    let has_read = || !copier.consume("out", "%s").is_empty();
    let is_waiting = || launcher.status()["warnings"].to_string().contains("find where an input starts");
    eventually("the source waits or reads", || (has_read() || is_waiting()).then_some(()));
    assert!(!has_read());
    fs::remove_file(obstacle).unwrap();
    copier.assert_copied("a");
}

#[test]
fn a_restart_with_the_latest_offsets_skips_nothing_of_a_partition_added_meanwhile() {
    let copier = Copier::on_kafka("grown", 1);
    copier.produce(0, ":a", "");
    let launcher = copier.start("");
    copier.assert_copied("a");
    launcher.end("stop");
    copier.grow_to(2);
    copier.produce(0, ":b", "");
    copier.produce(1, ":c", "");
    let _restarted = copier.start("--start latest");
    copier.assert_copied("a b c");
}

#[test]
fn what_retention_takes_from_a_partition_that_was_added_meanwhile_is_missed() {
    let copier = Copier::on_kafka("young", 1);
    copier.produce(0, ":a", "");
    let launcher = copier.start("");
    copier.assert_copied("a");
    launcher.end("stop");
    copier.grow_to(2);
    copier.produce(1, ":gone :gone :b", "");
    copier.delete_before(&[0, 2]);

    let launcher = copier.start("");
    let error = launcher.await_state("failed")["error"].take();
    assert!(error.as_str().unwrap().contains("needs offset 0 of partition 1"), "{error}");
    let said = outcome(&mut launcher.tarn("recover --yes"), "").unwrap();
    assert!(said.contains("partition 1: offsets 0 to 1 are gone"), "{said}");
    copier.assert_copied("a b");
}

#[test]
fn a_source_that_starts_at_the_latest_skips_nothing_that_its_launcher_has_confirmed() {
    let copier = Copier { name: "prompt", dir: TempDir::new().unwrap(), options: None };
    let launcher = copier.start("--start latest");
    outcome(&mut launcher.tarn("send prompt-in"), r#"{"value": "first"}"#).unwrap();
    assert_eq!(launcher.await_output("prompt-out", |values| !values.is_empty()), ["first"]);
}

#[test]
fn an_upgrade_to_the_same_code_takes_up_the_partitions_that_an_output_has_gained() {
    let copier = Copier::on_kafka("wider", 1);
    copier.produce(0, ":a", "");
    let launcher = copier.start("");
    copier.assert_copied("a");
    tool("TopicCommand", "--alter --topic wider-out --partitions 7");
    eventually("it warns", || launcher.status()["warnings"].to_string().contains("run `tarn upgrade`").then_some(()));
    let mut upgrade = launcher.tarn(&format!("upgrade --dir {}", copier.dir.path().display()));
    outcome(upgrade.arg("--").arg(example("envelopes")).args(["--prefix", "wider"]), "").unwrap();
    copier.produce(0, &Vec::from_iter((0..100).map(|key| format!("{key}:b"))).join(" "), "");
    eventually("it writes the last partition", || copier.consume("out", "%p").contains(&"6".into()).then_some(()));
}

#[test]
fn a_job_takes_over_from_a_consumer_group_even_one_of_its_own_name() {
    let copier = Copier::on_kafka("heir", 2);
    copier.produce(0, ":old :old :a", "");
    copier.produce(1, ":b", "");
    tool(
        "consumer.group.ConsumerGroupCommand",
        "--reset-offsets --group heir --topic heir-in:0 --to-offset 2 --execute",
    );
    let launcher = copier.start("--start group:heir");
    let error = launcher.await_state("failed")["error"].take();
    assert!(error.as_str().unwrap().contains("has no offset for partition 1"), "{error}");
    drop(launcher);

    let launcher = copier.start("--start group:heir,earliest");
    copier.assert_copied("a b");
    force_takeover(&launcher);
    copier.produce(0, ":c", "");
    drop(launcher);
    let _rolled_back = copier.start("--start group:heir,earliest");
    copier.produce(1, ":d", "");
    copier.assert_copied("a b c d");
}

#[test]
fn a_starting_offset_that_retention_has_taken_fails_the_job_until_it_is_given_up() {
    let copier = Copier::on_kafka("late", 2);
    copier.produce(0, ":old :gone :gone :a", "");
    copier.produce(1, ":old :b", "");
    tool(
        "consumer.group.ConsumerGroupCommand",
        "--reset-offsets --group old --topic late-in:0 --to-offset 1 --execute",
    );
    copier.delete_before(&[3, 1]);

    let launcher = copier.start("--start group:old,earliest");
    let error = launcher.await_state("failed")["error"].take();
    assert!(error.as_str().unwrap().contains("needs offset 1 of partition 0"), "{error}");
    let said = outcome(&mut launcher.tarn("recover --yes"), "").unwrap();
    assert!(said.contains("partition 0: offsets 1 to 2 are gone"), "{said}");
    eventually("it reads on", || copier.consume("out", "%s").contains(&"a".to_owned()).then_some(()));
}

#[test]
fn so_does_a_starting_time_before_which_retention_has_left_nothing() {
    let copier = Copier::on_kafka("dated", 3);
    (0..2).for_each(|partition| copier.produce(partition, ":old :old", ""));
    let newest_ms = copier.consume("in", "%T").iter().map(|time| time.parse::<u64>().unwrap()).max().unwrap();
    let start = tarn::StartingOffsets::Timestamp(newest_ms + 1);
    copier.produce(0, ":gone :a", "");
    copier.produce(1, ":b", "");
    copier.produce(2, ":c", "");
    copier.delete_before(&[3, 1, 0]);

    let launcher = copier.start(&format!("--start {start}"));
    let error = launcher.await_state("failed")["error"].take();
    assert!(error.as_str().unwrap().contains("retention has deleted everything before 3"), "{error}");
    let said = outcome(&mut launcher.tarn("recover --yes"), "").unwrap();
    assert!(said.contains("partition 0: offsets 0 to 2 are gone") && said.matches("are gone").count() == 1, "{said}");
    let copied = || BTreeSet::from_iter(copier.consume("out", "%s"));
    assert_eq!(
        eventually("it reads on", || Some(copied()).filter(|it| it.len() >= 3)),
        ["a", "b", "c"].map(String::from).into()
    );
}

#[test]
fn a_source_that_waits_for_a_load_starts_at_what_is_oldest_when_its_turn_comes() {
    let copier = Copier::on_kafka("waits", 1);
    // It is more than a source reads ahead.
    copier.produce(0, &vec![format!(":{}", "x".repeat(500_000)); 40].join(" "), "");
    copier.produce(0, ":a", "");
    let launcher = copier.start("--loads");
    let has_partition = |vertex: &Value| vertex["source"] == "waits-in" && vertex["partitions"][0].is_object();
    eventually("it waits", || launcher.status()["vertices"].as_array()?.iter().any(has_partition).then_some(()));
    copier.delete_before(&[40]);
    tool("TopicCommand", "--create --topic waits-first");
    copier.assert_copied("a");
}

#[test]
fn a_rollback_does_not_need_the_messages_of_a_finished_load_again() {
    let copier = Copier::on_kafka("table", 1);
    tool("TopicCommand", "--create --topic table-first");
    outcome(&mut kcat("-P -t table-first"), "old\nnew\n").unwrap();
    copier.produce(0, ":a", "");
    let launcher = copier.start("--loads");
    copier.assert_copied("a");
    drop(launcher);

    // As compaction would, but at once.
    copier.delete_from("first", &[1]);
    let launcher = copier.start("--loads");
    copier.produce(0, ":b", "");
    eventually("it goes on", || {
        assert_eq!(launcher.status()["error"], Value::Null);
        (copier.consume("out", "%s").len() > 1).then_some(())
    });
    copier.assert_copied("a b");
}

fn assert_outlives_its_tokens(copier: &Copier, issuer: &Issuer, arguments: &str) {
    let launcher = copier.start(arguments);
    copier.produce(0, ":a", "");
    copier.assert_copied("a");
    std::thread::sleep(TOKEN_LIFE);
    force_takeover(&launcher);
    copier.produce(1, ":b", "");
    copier.assert_copied("a b");

    // For longer than a wrong password would take to fail the job.
    issuer.set_away(true);
    std::thread::sleep(TOKEN_LIFE + Duration::from_secs(1));
    copier.produce(0, ":c", "");
    std::thread::sleep(TOKEN_LIFE);
    copier.assert_copied("a b");
    issuer.set_away(false);
    copier.assert_copied("a b c");

    drop(launcher);
    let _rolled_back = copier.start(arguments);
    copier.produce(1, ":d", "");
    copier.assert_copied("a b c d");
    // Every token begins with those letters.
    assert!(!copier.logs().contains("hunter2") && !copier.logs().contains("eyJ"));
}

#[test]
fn tokens_from_an_identity_provider_are_renewed_and_its_outage_only_delays_the_job() {
    let issuer = Issuer::start();
    let copier = Copier::on_kafka("oidc", 2).with_oauth(&[
        "sasl.oauthbearer.method=oidc",
        &format!("sasl.oauthbearer.token.endpoint.url={}", issuer.url),
        "sasl.oauthbearer.client.id=tarn",
        "sasl.oauthbearer.client.secret=hunter2",
        "sasl.oauthbearer.scope=kafka write",
        "sasl.oauthbearer.extensions=logicalCluster=one,identityPoolId=two",
    ]);
    assert_outlives_its_tokens(&copier, &issuer, "");
    copier.await_log("temporarily_unavailable");
}

#[test]
fn so_are_tokens_from_the_jobs_own_code() {
    let (issuer, copier) = (Issuer::start(), Copier::on_kafka("hook", 2).with_oauth(&[]));
    assert_refused(&mut copier.command(""), "one source of tokens");
    assert_outlives_its_tokens(&copier, &issuer, &format!("--tokens {}", issuer.file.display()));
}

//! Takeovers and rollbacks after Kafka has compacted away input that the job had read.

use crate::servers::{PORT, Servers, script};
use crate::*;
use std::ops::Range;
use std::sync::LazyLock;

/// Nothing that a job has read gets into a cut or a checkpoint, unless the job itself asks for one.
const FLAGS: &str = "--workers 3 --parallelism 1 --cut-interval 1h --checkpoint-interval 1h";
/// The broker leaves a partition's messages alone until one that is a second younger starts a new segment.
const EAGER: [&str; 3] = ["cleanup.policy=compact", "segment.ms=1000", "min.cleanable.dirty.ratio=0"];
const KEYS: u64 = 20;

static KAFKA: LazyLock<Servers> = LazyLock::new(|| {
    script(&["install", "kcat"]);
    let settings = ["--set", "log.cleaner.backoff.ms=200", "--set", "num.partitions=1"];
    Servers::start("kafka", &[&["--heap", "512m", "--secure"], &settings[..]].concat())
});

/// The job `envelopes`, and one of its inputs, whose messages are numbered from zero.
struct Case {
    name: &'static str,
    dir: TempDir,
    input: String,
    /// The topic to which the job copies that input.
    output: String,
    sent: u64,
}

impl Case {
    fn new(name: &'static str, [input, output]: [&str; 2], settings: &[&str]) -> Case {
        let (input, output) = (format!("{name}-{input}"), format!("{name}-{output}"));
        let settings: String = settings.iter().map(|setting| format!(" --config {setting}")).collect();
        tool("TopicCommand", &format!("--create --topic {input}{settings}"));
        Case { name, dir: TempDir::new().unwrap(), input, output, sent: 0 }
    }

    fn command(&self, arguments: &str) -> Command {
        let arguments = format!("--prefix {} {arguments}", self.name);
        let mut command = tarn_run_job(self.dir.path(), FLAGS, &example("envelopes"), &arguments);
        command.env("TARN_KAFKA", &KAFKA.endpoints);
        command
    }

    fn start(&self, arguments: &str) -> Launcher {
        Launcher::start_as(&self.dir, &mut self.command(arguments))
    }

    fn producer(&self, flags: &str) -> Command {
        kcat(&format!("-P -Z -K: -Hcolour=blue -Xmax.in.flight=1 -t {} {flags}", self.input))
    }

    fn send(&mut self, count: u64) {
        outcome(&mut self.producer(""), &lines(self.sent..self.sent + count)).unwrap();
        self.sent += count;
    }

    /// Sends messages until the broker has removed the one with this number.
    fn compact_away(&mut self, number: u64) {
        eventually("the input is compacted", || {
            std::thread::sleep(Duration::from_millis(1100));
            self.send(1);
            consume(&self.input).lines().all(|line| line != lines(number..number + 1).trim_end()).then_some(())
        });
    }

    /// The output has every message that was sent, once and in order.
    #[track_caller]
    fn assert_copied(&self, launcher: &Launcher) {
        let copied = eventually("all is copied", || {
            assert_eq!(launcher.status()["error"], Value::Null);
            Some(consume(&self.output)).filter(|copied| copied.lines().count() as u64 >= self.sent)
        });
        assert_eq!(copied, lines(0..self.sent));
    }

    /// Has the broker compact the input, kills every process, and starts the job again.
    #[track_caller]
    fn assert_rolls_back(&mut self, launcher: Launcher, removed: u64, start: impl Fn(&Case) -> Launcher) {
        self.compact_away(removed);
        self.assert_copied(&launcher);
        drop(launcher);
        let launcher = start(self);
        self.send(1);
        self.assert_copied(&launcher);
        assert_ne!(launcher.status()["rollbacks"], 0);
    }
}

/// A `KEY:VALUE` line for each number. Every seventh is a tombstone.
fn lines(numbers: Range<u64>) -> String {
    let value = |number: u64| if number % 7 == 6 { String::new() } else { number.to_string() };
    numbers.map(|number| format!("{}:{}\n", number % KEYS, value(number))).collect()
}

fn kcat(words: &str) -> Command {
    let mut kcat = Command::new("kcat");
    kcat.args(["-b", &KAFKA.endpoints]).args(words.split_whitespace());
    kcat
}

/// The topic may not exist yet.
fn consume(topic: &str) -> String {
    outcome(&mut kcat(&format!("-C -eq -K: -Xisolation.level=read_committed -t {topic}")), "").unwrap_or_default()
}

fn tool(class: &str, words: &str) {
    script(&Vec::from_iter(format!("tool {class} --bootstrap-server {} {words}", KAFKA.endpoints).split(' ')));
}

#[test]
fn a_rollback_replays_a_backlog_that_has_been_compacted_since() {
    let mut case = Case::new("backlog", ["in", "out"], &EAGER);
    case.send(200);
    let launcher = case.start("");
    case.assert_copied(&launcher);
    case.assert_rolls_back(launcher, 0, |case| case.start(""));
}

#[test]
fn a_takeover_replays_messages_that_have_been_compacted_since() {
    let mut case = Case::new("takeover", ["in", "out"], &EAGER);
    let launcher = case.start("");
    eventually("it is protected", || (launcher.status()["protected"] == true).then_some(()));
    case.send(200);
    case.assert_copied(&launcher);
    case.compact_away(0);

    let reads = |task: &Value| task["role"] == "primary" && task["stages"][0] == "read";
    let status = launcher.status();
    let source =
        status["workers"].as_array().unwrap().iter().find(|it| it["tasks"].as_array().unwrap().iter().any(reads));
    signal(source.unwrap()["pid"].as_u64().unwrap() as u32, Signal::KILL);
    case.send(1);
    case.assert_copied(&launcher);
    let status = launcher.status();
    assert!(status["takeovers"] != 0 && status["rollbacks"] == 0, "{status}");
}

#[test]
fn a_job_that_is_killed_during_a_load_goes_on_though_what_it_had_loaded_has_been_compacted() {
    let mut case = Case::new("load", ["first", "loaded"], &[EAGER[0], EAGER[2]]);
    tool("TopicCommand", "--create --topic load-in");
    outcome(&mut kcat("-P -K: -t load-in"), "after:load\n").unwrap();
    case.send(200);
    // A load does not end before an open transaction does. kcat sends nothing until it has read a few kilobytes.
    let mut transaction = case.producer("-Xtransactional.id=load").stdin(Stdio::piped()).spawn().unwrap();
    let uncommitted = lines(200..2000);
    transaction.stdin.as_ref().unwrap().write_all(uncommitted.as_bytes()).unwrap();
    let mut peek = kcat("-C -eq -o 200 -c 1 -Xisolation.level=read_uncommitted -t load-first");
    eventually("the transaction is open", || outcome(&mut peek, "").ok().filter(|seen| !seen.is_empty()));
    let launcher = case.start("--loads");
    case.assert_copied(&launcher);
    assert_eq!((consume("load-out").as_str(), &launcher.status()["checkpoints"]), ("", &0.into()));
    drop(launcher);

    assert!(transaction.wait().unwrap().success());
    tool("ConfigCommand", &format!("--alter --topic load-first --add-config {}", EAGER[1]));
    case.sent = 2000;
    case.compact_away(0);
    let left = consume("load-first");
    let launcher = case.start("--loads");
    eventually("the stream has begun", || {
        assert_eq!(launcher.status()["error"], Value::Null);
        (consume("load-out") == "after:load\n").then_some(())
    });
    // The broker may go on compacting what the job has yet to read, but it leaves each key's last message.
    let last_of_each_key = lines(case.sent - KEYS..case.sent);
    let loaded =
        eventually("all is loaded", || Some(consume("load-loaded")).filter(|it| it.ends_with(&last_of_each_key)));
    let rest = loaded.strip_prefix(&lines(0..200)).expect("what was committed before the kill stands");
    assert!(left.ends_with(rest), "{rest} is not what was left of the input: {left}");
}

#[test]
fn messages_are_logged_only_from_when_their_topic_becomes_compacted() {
    let mut case = Case::new("altered", ["in", "out"], &[]);
    let launcher = case.start("");
    case.send(20_000);
    case.assert_copied(&launcher);
    let total = |name: &str| -> u64 {
        let status = launcher.status();
        status["workers"].as_array().unwrap().iter().filter_map(|worker| worker["counters"][name].as_u64()).sum()
    };
    eventually("the status has counted them", || (total("records") >= 2 * case.sent).then_some(()));
    assert_eq!(total("logged_input_bytes"), 0);

    tool("ConfigCommand", &format!("--alter --topic altered-in --add-config {}", EAGER.join(",")));
    eventually("what was read before is saved", || (launcher.status()["checkpoints"] != 0).then_some(()));
    case.send(200);
    case.assert_copied(&launcher);
    eventually("the status shows the cost", || (total("logged_input_bytes") > 0).then_some(()));
    case.assert_rolls_back(launcher, 20_000, |case| case.start(""));
}

#[test]
fn a_job_that_may_not_read_the_settings_of_its_input_takes_it_for_compacted_and_says_so() {
    let mut case = Case::new("guest", ["in", "out"], &EAGER);
    let own = "--resource-pattern-type prefixed --topic tarn-guest- --transactional-id tarn-guest- --topic guest-out";
    for grant in [&format!("{own} --operation All"), "--topic guest-in --group guest --operation Read"] {
        tool("AclCommand", &format!("--add --allow-principal User:guest {grant}"));
    }
    let start = |case: &Case| {
        let authority = KAFKA.dir.join("kafka-tls/ca.pem");
        let login = "security.protocol=SASL_SSL\nsasl.mechanism=PLAIN\nsasl.username=guest\nsasl.password=guest-secret";
        let mut command = case.command("");
        command.env("TARN_KAFKA", format!("{}:{}", KAFKA.address, PORT + 6));
        command.env("TARN_KAFKA_OPTION", format!("{login}\nssl.ca.location={}", authority.display()));
        Launcher::start_as(&case.dir, &mut command)
    };
    case.send(200);
    let launcher = start(&case);
    case.assert_copied(&launcher);
    let is_warning = |it: &Value| ["guest-in", "DescribeConfigs"].iter().all(|word| it.to_string().contains(word));
    eventually("it warns", || launcher.status()["warnings"].as_array()?.iter().any(is_warning).then_some(()));
    case.assert_rolls_back(launcher, 0, start);
}

//! Real servers for tests, installed and run by `scripts/servers`.

// Each test binary uses only part of this.
#![allow(dead_code)]

pub mod registry;

use std::io::Write;
use std::net::Ipv4Addr;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicU32, Ordering};
use tarn_connectors::{Error, Result};

const SCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/servers");
/// Every set of servers has a loopback address to itself, and so they can all use the same ports.
pub const PORT: u16 = 24900;

/// Members of one kind of server. They end when this is dropped, or when the test process ends, however it does.
pub struct Servers {
    pub dir: PathBuf,
    pub address: Ipv4Addr,
    /// Where clients connect, with commas between.
    pub endpoints: String,
    janitor: Child,
}

impl Servers {
    /// Has Kafka delete a topic's messages before these offsets, one for each partition.
    pub fn delete_records(&self, topic: &str, offsets: &[u64]) {
        let entry = |(partition, offset)| serde_json::json!({"topic": topic, "partition": partition, "offset": offset});
        let (file, entries) =
            (tempfile::NamedTempFile::new().unwrap(), Vec::from_iter(offsets.iter().enumerate().map(entry)));
        std::fs::write(&file, serde_json::json!({"partitions": entries}).to_string()).unwrap();
        let path = file.path().to_str().unwrap();
        script(&["tool", "DeleteRecordsCommand", "--bootstrap-server", &self.endpoints, "--offset-json-file", path]);
    }

    /// An address has room for three members.
    pub fn start_six(kind: &str, options: &[&str]) -> Servers {
        let addresses = [unused_address(), unused_address()].map(|address| format!("{address},{address},{address}"));
        Servers::start(kind, &[&["--address", &addresses.join(",")], options].concat())
    }

    pub fn start(kind: &str, options: &[&str]) -> Servers {
        Servers::start_after(kind, options, |_| ())
    }

    /// `prepare` is given their empty folder, in which it may put the data of earlier servers.
    pub fn start_after(kind: &str, options: &[&str], prepare: impl FnOnce(&std::path::Path)) -> Servers {
        let address = unused_address();
        let dir = tempfile::Builder::new().prefix("tarn-servers-").tempdir().unwrap().keep();
        prepare(&dir);
        let janitor = Command::new("sh")
            .args(["-c", r#"trap '' INT; read -r _; "$0" kill "$1" --dir "$2"; rm -rf "$2""#, SCRIPT, kind])
            .arg(&dir)
            .stdin(Stdio::piped())
            .spawn()
            .unwrap();
        let mut servers = Servers { dir, address, endpoints: String::new(), janitor };
        let place = ["--address", &address.to_string(), "--port", &PORT.to_string()];
        servers.endpoints = run(servers.command("start", kind).args(place).args(options));
        servers
    }

    /// Does something, such as `kill`, to a server, such as `kafka-2`.
    pub async fn order(&self, verb: &str, server: &str) {
        let mut command = self.command(verb, server);
        tokio::task::spawn_blocking(move || run(&mut command)).await.unwrap();
    }

    /// The size of partition 0 of a small topic on a lone broker.
    pub fn size_of_log(&self, topic: &str) -> u64 {
        self.segment(topic).metadata().unwrap().len()
    }

    /// Has a lone broker come back with only so many bytes in partition 0 of each topic, as after a power cut.
    pub fn cut_logs(&self, kept_bytes: &[(&str, u64)]) {
        run(&mut self.command("kill", "kafka"));
        for (topic, size_bytes) in kept_bytes {
            std::fs::File::options().write(true).open(self.segment(topic)).unwrap().set_len(*size_bytes).unwrap();
        }
        run(&mut self.command("start", "kafka"));
    }

    /// Changes the last byte of partition 0 of a small topic on a lone broker, as a failing disk might.
    pub fn spoil_last_batch(&self, topic: &str) {
        let file = std::fs::File::options().write(true).open(self.segment(topic)).unwrap();
        file.write_all_at(&[0xff], self.size_of_log(topic) - 1).unwrap();
    }

    fn segment(&self, topic: &str) -> PathBuf {
        self.dir.join(format!("kafka-1/data/{topic}-0/{:020}.log", 0))
    }

    fn command(&self, verb: &str, server: &str) -> Command {
        let mut command = Command::new(SCRIPT);
        command.args([verb, server, "--dir"]).arg(&self.dir);
        command
    }
}

fn unused_address() -> Ipv4Addr {
    static USED: AtomicU32 = AtomicU32::new(0);
    let host = (std::process::id() % 0xff00 + 0x100) << 8 | (USED.fetch_add(1, Ordering::Relaxed) + 1);
    Ipv4Addr::from(127 << 24 | host)
}

impl Drop for Servers {
    fn drop(&mut self) {
        // Waiting closes its standard input, which is its cue.
        let _ = self.janitor.wait();
    }
}

/// A Kafka broker, as a job's neighbours see it: through kcat, which shares no code with Tarn.
pub struct Broker(pub Servers);

impl Broker {
    pub fn with_topic(topic: &str, partitions: u32) -> Broker {
        Broker::with_heap(topic, partitions, "512m")
    }

    pub fn with_heap(topic: &str, partitions: u32, heap: &str) -> Broker {
        script(&["install", "kcat"]);
        let kafka = Broker(Servers::start("kafka", &["--heap", heap]));
        kafka.create_topic(topic, partitions);
        kafka
    }

    pub fn create_topic(&self, topic: &str, partitions: u32) {
        let shape = ["--create", "--topic", topic, "--partitions", &partitions.to_string()];
        script(&[&["tool", "TopicCommand", "--bootstrap-server", &self.0.endpoints], &shape[..]].concat());
    }

    /// Takes JSON lines as `tarn send` would, and returns once Kafka has them.
    pub fn send(&self, topic: &str, lines: &str) {
        self.send_with(topic, lines, &[]);
    }

    /// A reader then fetches them all or none. They wait until kcat has read the last.
    pub fn send_as_one_batch(&self, topic: &str, lines: &str) {
        self.send_with(topic, lines, &["-Xlinger.ms=30000"]);
    }

    fn send_with(&self, topic: &str, lines: &str, flags: &[&str]) {
        let text = |json: &serde_json::Value| json.as_str().map_or_else(|| json.to_string(), str::to_owned);
        let mut kcat = self
            .kcat(topic)
            .args(["-P", "-K\t", "-Xmax.in.flight=1"])
            .args(flags)
            .stdin(Stdio::piped())
            .spawn()
            .unwrap();
        for line in lines.lines() {
            let message: serde_json::Value = serde_json::from_str(line).unwrap();
            writeln!(kcat.stdin.as_ref().unwrap(), "{}\t{}", text(&message["key"]), text(&message["value"])).unwrap();
        }
        assert!(kcat.wait().unwrap().success(), "kcat could not write to {topic}");
    }

    /// The committed values, which must be JSON.
    pub fn read(&self, topic: &str) -> Vec<serde_json::Value> {
        let values = run(self.kcat(topic).args(["-C", "-eq", "-Xisolation.level=read_committed"]));
        values.lines().map(|value| serde_json::from_str(value).unwrap()).collect()
    }

    fn kcat(&self, topic: &str) -> Command {
        let mut kcat = Command::new("kcat");
        kcat.args(["-b", &self.0.endpoints, "-t", topic]);
        kcat
    }
}

/// Runs `scripts/servers`.
pub fn script(arguments: &[&str]) -> String {
    run(Command::new(SCRIPT).args(arguments))
}

/// Runs a command that must succeed, and gives what it printed.
pub fn run(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().trim_end().to_owned()
}

/// A name that no other test in this process has.
pub fn unique(prefix: &str) -> String {
    static NAMED: AtomicU32 = AtomicU32::new(0);
    format!("{prefix}{}", NAMED.fetch_add(1, Ordering::Relaxed))
}

/// Tries until `attempt` gives something, for a minute at most.
pub async fn eventually<T>(what: &str, mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let deadline = std::time::Instant::now() + std::time::Duration::from_secs(60);
    loop {
        if let Some(value) = attempt().await {
            return value;
        }
        assert!(std::time::Instant::now() < deadline, "waited in vain until {what}");
        tokio::time::sleep(std::time::Duration::from_millis(20)).await;
    }
}

/// The first outcome that another try would not change.
pub async fn settled<T>(mut attempt: impl AsyncFnMut() -> Result<T>) -> Result<T> {
    let is_settled = |outcome: &Result<T>| !matches!(outcome, Err(Error::Unavailable(_)));
    eventually("Kafka answers", async || Some(attempt().await).filter(is_settled)).await
}

/// Checks that a call failed for good, with a message that has these words in it.
#[track_caller]
pub fn assert_fatal<T>(outcome: Result<T>, words: &str) {
    match outcome.err() {
        Some(Error::Fatal(text)) => assert!(text.message.contains(words), "{text:?} lacks {words:?}"),
        other => panic!("expected a fatal error with {words:?}, but got {other:?}"),
    }
}

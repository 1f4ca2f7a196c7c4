//! One run of the job `saved`: its folder, its stores, and the build of Tarn that runs it.

use super::model;
use crate::servers::{Broker, Servers, run};
use crate::*;
use std::collections::BTreeMap;

/// No worker is replaced just because the machine is busy.
const FLAGS: &str = "--silence 2s --detection constant";
/// Enough for the state to outgrow the least memory that a worker may have.
const PADDING_BYTES: usize = 200_000;

/// The `tarn` command and the job's binary, of one build.
pub struct Build {
    pub tarn: PathBuf,
    pub job: PathBuf,
}

impl Build {
    pub fn this() -> Build {
        Build { tarn: env!("CARGO_BIN_EXE_tarn").into(), job: example("saved") }
    }

    /// The one that `scripts/save-jobs` has made of another commit.
    pub fn other() -> Build {
        let dir = PathBuf::from(std::env::var_os("TARN_OTHER_BUILD").expect("run scripts/save-jobs"));
        Build { tarn: dir.join("tarn"), job: dir.join("examples/saved") }
    }
}

/// The servers that the fixtures `kafka` and `transactional` share.
pub struct Stores {
    pub kafka: Broker,
    pub etcd: Servers,
    pub postgres: Servers,
}

impl Stores {
    /// `prepare` is given each kind of server, and its folder.
    pub fn start(prepare: impl Fn(&str, &Path) + Sync) -> Stores {
        let start = |kind, options| Servers::start_after(kind, options, |dir| prepare(kind, dir));
        std::thread::scope(|scope| {
            // The fixtures' messages are soon older than Kafka keeps them by default.
            let kafka = scope.spawn(|| start("kafka", &["--heap", "512m", "--set", "log.retention.ms=-1"]));
            let (etcd, postgres) = (start("etcd", &[]), start("postgres", &[]));
            Stores { kafka: Broker(kafka.join().unwrap()), etcd, postgres }
        })
    }

    pub fn database(&self) -> String {
        format!("postgres://tarn:tarn-secret@{}/tarn", self.postgres.endpoints)
    }

    pub fn psql(&self) -> Command {
        let mut psql = Command::new("psql");
        psql.args([&self.database(), "--no-psqlrc", "-qAtF,", "-vON_ERROR_STOP=1"]);
        psql
    }
}

/// Where the job keeps its state and its streams.
#[derive(Clone, Copy)]
pub enum Layout<'a> {
    /// State in memory, and all else in the launcher's folder.
    Memory,
    /// State in RocksDB, and checkpoints in a store of their own.
    Disk,
    /// Kafka with the default sink, etcd, and two tables.
    Kafka(&'a Stores),
    /// Kafka with the transactional sink. The record is in the launcher's folder.
    Transactional(&'a Stores),
}

pub struct Site<'a> {
    pub dir: TempDir,
    pub layout: Layout<'a>,
}

impl<'a> Site<'a> {
    pub fn new(layout: Layout<'a>) -> Site<'a> {
        Site { dir: TempDir::new().unwrap(), layout }
    }

    pub fn command(&self, build: &Build, flags: &str) -> Command {
        let (own_flags, arguments) = match self.layout {
            Layout::Memory => ("--memory 128MiB".to_owned(), String::new()),
            Layout::Disk => (
                format!("--memory 16MiB --checkpoints {}", self.dir.path().join("bucket").display()),
                format!("--padding {PADDING_BYTES}"),
            ),
            Layout::Kafka(stores @ Stores { kafka: Broker(kafka), etcd, .. }) => (
                format!("--kafka {} --etcd {} --postgres {}", kafka.endpoints, etcd.endpoints, stores.database()),
                "--tables".to_owned(),
            ),
            Layout::Transactional(Stores { kafka: Broker(kafka), .. }) => (
                format!("--kafka {} --kafka-option sink=transactional", kafka.endpoints),
                format!("--prefix {}", self.stream("")),
            ),
        };
        let own = tarn_run_job(self.dir.path(), &format!("{FLAGS} {own_flags} {flags}"), &build.job, &arguments);
        let mut command = Command::new(&build.tarn);
        command.args(own.get_args()).envs(own.get_envs().filter_map(|(name, value)| Some((name, value?))));
        command
    }

    pub fn start(&self, build: &Build, flags: &str) -> Launcher {
        let launcher = Launcher::start_as(&self.dir, &mut self.command(build, flags));
        eventually("the job runs", || {
            let status = launcher.status();
            assert!(status["state"] != "failed", "{}", status["error"]);
            (status["state"] == "running").then_some(())
        });
        launcher
    }

    pub fn stream(&self, name: &str) -> String {
        format!("{}{name}", if matches!(self.layout, Layout::Transactional(_)) { "tx-" } else { "" })
    }

    fn kafka(&self) -> Option<&Broker> {
        let (Layout::Kafka(stores) | Layout::Transactional(stores)) = self.layout else { return None };
        Some(&stores.kafka)
    }

    pub fn send(&self, launcher: &Launcher, stream: &str, lines: &str) {
        match self.kafka() {
            Some(kafka) => kafka.send(&self.stream(stream), lines),
            None => drop(outcome(&mut launcher.tarn(&format!("send {stream}")), lines).unwrap()),
        }
    }

    /// Each committed message's value, and its key and partition as text.
    pub fn output(&self, launcher: &Launcher) -> Vec<(Value, String)> {
        let lines = match self.kafka() {
            Some(Broker(kafka)) => {
                let words = ["-b", &kafka.endpoints, "-t", &self.stream("out"), "-Xisolation.level=read_committed"];
                // Headers need not be text.
                String::from_utf8_lossy(&Command::new("kcat").args(words).arg("-CeqJ").output().unwrap().stdout).into()
            }
            None => outcome(&mut launcher.tarn("tail out --no-follow"), "").unwrap(),
        };
        let parse = |line| {
            let mut message: BTreeMap<String, Value> = serde_json::from_str(line).unwrap();
            let payload = message.get("payload").map(|text| serde_json::from_str(text.as_str().unwrap()).unwrap());
            let value = payload.unwrap_or_else(|| message["value"].clone());
            message.retain(|field, _| field.starts_with("key") || field == "partition");
            (value, format!("{message:?}"))
        };
        lines.lines().map(parse).collect()
    }

    /// Returns once the first `count` payments have had the answers that wait for no watermark.
    pub fn await_answers(&self, launcher: &Launcher, count: u64) {
        eventually("the payments have been answered", || {
            let output = self.output(launcher);
            let has_all = |kind: &&str| output.iter().filter(|(value, _)| value[0] == *kind).count() as u64 >= count;
            ["account", "bulk", "named"].iter().all(has_all).then_some(())
        });
    }

    /// Takes a job that has just been opened through the rest of its input and one rollback, and checks every answer.
    pub fn finish(&self, build: &Build, launcher: Launcher) {
        self.send(&launcher, "names", &model::new_name());
        let is_renamed = |shown: &String| shown.contains("renamed");
        eventually("the table has changed", || outcome(&mut launcher.tarn("state name 0"), "").ok().filter(is_renamed));
        self.send(&launcher, "payments", &model::payments(model::SAVED_AT..300));
        self.await_answers(&launcher, 300);
        launcher.kill();

        let launcher = self.start(build, "");
        self.send(&launcher, "payments", &(model::payments(300..model::PAYMENTS) + &model::closing_payments()));
        self.assert_answered(&launcher);
    }

    fn assert_answered(&self, launcher: &Launcher) {
        let expected = model::answers(if matches!(self.layout, Layout::Disk) { PADDING_BYTES } else { 0 });
        let began = Instant::now();
        let output = eventually("every answer has come", || {
            let is_overdue = began.elapsed() > Duration::from_secs(50);
            Some(self.output(launcher)).filter(|output| output.len() >= expected.len() || is_overdue)
        });
        let (mut surplus, mut places) = (BTreeMap::<String, i32>::new(), BTreeMap::new());
        expected.iter().for_each(|value| *surplus.entry(value.to_string()).or_default() -= 1);
        for (value, place) in &output {
            *surplus.entry(value.to_string()).or_default() += 1;
            let first = places.entry(format!("{} {}", value[0], value[1])).or_insert(place);
            assert_eq!(*first, place, "the message of {value} has another key or partition than the earlier ones");
        }
        surplus.retain(|_, count| *count != 0);
        assert!(surplus.is_empty(), "these answers came too often or too seldom: {surplus:#?}");
        if let Layout::Kafka(stores) = self.layout {
            assert_tables(stores);
        }
    }
}

fn assert_tables(stores: &Stores) {
    let rows = |table: &str| -> Vec<(u64, u64)> {
        let printed = run(stores.psql().arg(format!("-cSELECT card, count FROM {table} ORDER BY card, count")));
        printed.lines().map(|line| serde_json::from_str(&format!("[{line}]")).unwrap()).collect()
    };
    let counts =
        eventually("every row has come", || Some(rows("counts")).filter(|it| it.len() as u64 >= model::PAYMENTS));
    assert_eq!(counts, model::counts());
    let latest = Vec::from_iter((0..model::CARDS).map(|card| (card, model::PAYMENTS / model::CARDS)));
    eventually("the latest counts are there", || (rows("latest") == latest).then_some(()));
}

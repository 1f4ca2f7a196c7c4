//! Every setting, defined once for a job's binary and for `tarn run`.
//!
//! A setting has one name, spelled `cut-interval` in the TOML file, `TARN_CUT_INTERVAL` as a variable and
//! `--cut-interval` as a flag. Flags win over variables, and variables over the file. All three are read by the
//! parsers below, so they accept the same values and give the same errors.

mod given;
mod machine;
mod plain_stores;
mod security;
mod start;
mod values;

pub use given::Given;
pub use machine::machine_memory_bytes;
pub use security::{Secret, Security, without_passwords};
pub use start::{Start, StartAt, pair as parse_pair};
pub use values::{Advertised, KafkaOption, parse_duration, path_parser, size as parse_size};

use anyhow::{Result, ensure};
use clap::builder::NonEmptyStringValueParser;
use clap::{Parser, ValueEnum, value_parser};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;
use tarn_connectors::local::Retention;

/// The settings of one process, each within its range and all consistent. [`Given::resolve`] makes them.
#[derive(Clone, Debug, Parser)]
#[command(about = None, long_about = None)]
pub struct Settings {
    /// How many workers to wait for at the start; `tarn run` starts this many, by default to suit the machine
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=10_000), default_value = "2")]
    #[arg(default_value_ifs([("tolerate", "0", "1"), ("tolerate", "2", "3"), ("tolerate", "3", "4")]))]
    #[arg(hide_default_value = true)]
    pub workers: u32,

    /// Tasks for each run of fused stages; by default 4, and for `tarn run` the number of workers
    #[arg(long, value_name = "P", value_parser = value_parser!(u32).range(1..=4096), default_value = "4")]
    #[arg(hide_default_value = true)]
    pub parallelism: u32,

    /// How many hosts may fail together without a rollback; each task has this many standbys
    #[arg(long, value_name = "F", value_parser = value_parser!(u32).range(0..=3), default_value = "1")]
    pub tolerate: u32,

    /// Whether a large task's second and third standbys leave its rows in the checkpoint store
    #[arg(id = "kind_of_second_standby", long = "second-standby", value_name = "KIND", default_value = "whole")]
    pub second_standby: SecondStandby,

    /// The time between durable checkpoints
    #[arg(long, value_name = "TIME", value_parser = values::duration, default_value = "30s")]
    pub checkpoint_interval: Duration,

    /// The time between refreshes of the standbys; never more than the checkpoint interval
    #[arg(long, value_name = "TIME", value_parser = values::duration, default_value = "200ms")]
    pub cut_interval: Duration,

    /// How much of a task's decision log its frames may carry
    #[arg(long, value_name = "MODE", default_value = "bounded")]
    pub carry: Carry,

    // On 200 machines local finality halved the waits, and on 20 it tied. A small job on slow or crowded brokers waits longer
    // under it, since each shuffle waits for a write to the ledger (see `journal/default-finality.md`).
    /// What must be durable before output is committed; auto is local from parallelism 64. Only a stopped job can change it
    #[arg(long, value_name = "RULE", default_value = "auto")]
    pub finality: Finality,

    /// Whether frames go by way of relays, so that a worker has about 2√N links instead of N; auto is from 40 workers
    #[arg(long, value_name = "WHEN", default_value = "auto")]
    pub relays: When,

    /// Whether ticks and reports go by way of a tree instead of directly; auto is from 40 workers
    #[arg(long, value_name = "WHEN", default_value = "auto")]
    pub report_tree: When,

    /// The least time between the coordinator's ticks, and so between commits of output; by default longer above 20 workers
    #[arg(long, value_name = "TIME", value_parser = values::duration, default_value = "10ms")]
    pub tick_interval: Duration,

    /// The time for which a worker gathers records before it processes and sends them
    #[arg(long, value_name = "TIME", value_parser = values::duration, default_value = "2ms")]
    pub flush_interval: Duration,

    /// How long a process may be silent before it is taken for dead
    #[arg(long, value_name = "TIME", value_parser = values::duration, default_value = "500ms")]
    pub silence: Duration,

    /// Whether a worker is taken for dead sooner than that while heartbeats come on time
    #[arg(long, value_name = "HOW", default_value = "adaptive")]
    pub detection: Detection,

    /// For how long a worker that was evicted alive stays a standby, unless another is heavily loaded
    #[arg(id = "time_until_hand_back", long = "hand-back-after", value_name = "TIME")]
    #[arg(value_parser = values::duration, default_value = "60s")]
    pub hand_back_after: Duration,

    /// Lets this process run beside those of another binary or other arguments, if that changes no output and no state
    #[arg(long, value_name = "LOGIC-ID", value_parser = NonEmptyStringValueParser::new())]
    pub same_logic_as: Option<String>,

    /// Consents to go on from the checkpoints' backup of a control store that is lost; the job's refusal gives the id
    #[arg(long, value_name = "ID", value_parser = NonEmptyStringValueParser::new())]
    pub recover_record: Option<String>,

    /// If another version of the job is running, wait beside it, and take over when `tarn upgrade` stops it
    #[arg(long, value_name = "BOOL", action = clap::ArgAction::Set, default_value = "false")]
    #[arg(num_args = 0..=1, require_equals = true, default_missing_value = "true", hide_default_value = true)]
    #[arg(value_parser = clap::builder::BoolishValueParser::new(), hide_possible_values = true)]
    pub upgrade: bool,

    /// Like --upgrade, but take over as soon as the new processes are ready, with no `tarn upgrade`
    #[arg(id = "is_rollout", long = "rollout", value_name = "BOOL", action = clap::ArgAction::Set)]
    #[arg(num_args = 0..=1, require_equals = true, default_missing_value = "true", hide_default_value = true)]
    #[arg(value_parser = clap::builder::BoolishValueParser::new(), hide_possible_values = true, default_value = "false")]
    pub rollout: bool,

    /// A worker's memory budget; by default a share of the machine's
    #[arg(long = "memory", value_name = "SIZE", value_parser = values::size, default_value = "1GiB")]
    #[arg(hide_default_value = true)]
    pub memory_bytes: u64,

    /// How fast a worker sends state to new standbys
    #[arg(long = "rebuild-rate", value_name = "SIZE/s", value_parser = values::rate, default_value = "200MiB/s")]
    pub rebuild_bytes_per_second: u64,

    /// How many other workers may fetch and serve the files that a replica lacks after a failure
    #[arg(id = "lending_workers", long = "lenders", value_name = "N")]
    #[arg(value_parser = value_parser!(u32).range(0..=256), default_value = "64")]
    pub lenders: u32,

    /// How much disk a worker's sent log may take before the worker pushes back
    #[arg(long = "sent-log-quota", value_name = "SIZE", value_parser = values::size, default_value = "16GiB")]
    pub sent_log_quota_bytes: u64,

    /// The folder that this process keeps its files in
    #[arg(long, default_value = "./tarn-data", value_parser = path_parser())]
    pub dir: PathBuf,

    /// Where to serve HTTP; by default nowhere, and for `tarn run` 127.0.0.1:7070
    #[arg(long, value_name = "ADDR", value_parser = values::address)]
    pub http: Option<SocketAddr>,

    /// How log lines are written
    #[arg(long, value_name = "FORMAT", default_value = "text")]
    pub log_format: LogFormat,

    /// Kafka's brokers, separated by commas, for input, output and the ledger
    #[arg(long, value_name = "BROKERS", value_parser = NonEmptyStringValueParser::new())]
    pub kafka: Option<String>,

    /// An option of the Kafka client, such as for TLS or SASL; repeat the flag, or put one on each line
    #[arg(long = "kafka-option", value_name = "KEY=VALUE", value_delimiter = '\n', hide_env_values = true)]
    pub kafka_options: Vec<KafkaOption>,

    /// etcd's endpoints, separated by commas, for the control store
    #[arg(long, value_name = "ENDPOINTS", value_delimiter = ',', value_parser = NonEmptyStringValueParser::new())]
    pub etcd: Vec<String>,

    /// The PostgreSQL database that has the job's tables, as postgres://USER:PASSWORD@HOST/DATABASE
    #[arg(long, value_name = "URL", hide_env_values = true)]
    pub postgres: Option<Secret>,

    /// Where checkpoints go: a folder that every process sees, or s3://bucket/prefix
    #[arg(long, value_name = "URL", value_parser = values::places)]
    pub checkpoints: Option<String>,

    /// For `tarn run`: the partitions of each new stream, which never change; by default the parallelism
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=4096))]
    pub partitions: Option<u32>,

    /// For `tarn run`: refuse input to a stream of which the job has this many messages yet to read
    #[arg(long, value_name = "MESSAGES", value_parser = value_parser!(u64).range(1..), default_value = "50000000")]
    pub backlog_limit: u64,

    /// For `tarn run`: refuse input while the disk has less than this free
    #[arg(long = "disk-reserve", value_name = "SIZE", value_parser = values::size, default_value = "512MiB")]
    pub disk_reserve_bytes: u64,

    /// For `tarn run`: delete messages this old, but never input that the job may read again; by default none
    #[arg(long, value_name = "TIME", value_parser = values::duration)]
    pub retention: Option<Duration>,

    /// For `tarn run`: delete the oldest messages beyond this much in all streams together, on the same terms
    #[arg(long = "retention-size", value_name = "SIZE", value_parser = values::size)]
    pub retention_bytes: Option<u64>,

    /// This process's name; by default the machine's name and the process id
    #[arg(long, value_parser = NonEmptyStringValueParser::new(), default_value = default_name())]
    #[arg(hide_default_value = true)]
    pub name: String,

    /// The label shared by processes that may fail together; by default the machine's name
    #[arg(long, value_name = "LABEL", value_parser = NonEmptyStringValueParser::new(), default_value = machine_name())]
    #[arg(hide_default_value = true)]
    pub host: String,

    /// The label shared by hosts that may fail together; a task's standbys go to other zones
    #[arg(id = "host_zone", long = "zone", value_name = "LABEL")]
    pub zone: Option<String>,

    /// Where to listen for the job's other processes; port 0 picks a free one
    #[arg(long, value_name = "ADDR", value_parser = values::address, default_value = "127.0.0.1:0")]
    pub listen: SocketAddr,

    /// How the others reach this process, if not at the address that it listens on
    #[arg(long, value_name = "HOST[:PORT]")]
    pub advertise: Option<Advertised>,

    /// The address of the launcher's store, which serves whatever Kafka and etcd do not
    #[arg(long, value_name = "ADDR", value_parser = values::address)]
    pub local: Option<SocketAddr>,

    /// What the job starts from
    #[command(flatten)]
    pub start: Start,

    /// Who may connect
    #[command(flatten)]
    pub security: Security,

    /// Exit when standard input closes, as it does when the launcher dies
    #[arg(long, hide = true, action = clap::ArgAction::Set, default_value = "false")]
    pub exit_with_stdin: bool,

    /// The launcher holds the port of `http` for this process, so that no other user can take it
    #[arg(long, hide = true, action = clap::ArgAction::Set, default_value = "false")]
    pub http_is_reserved: bool,

    /// Tells the `tarn run` that started this process from any other that shares its control store
    #[arg(long, hide = true)]
    pub launcher: Option<String>,

    /// The job's own arguments, which are no setting
    #[arg(skip)]
    pub arguments: crate::Arguments,
}

/// How log lines are written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum LogFormat {
    /// For people
    Text,
    /// One JSON object on each line
    Json,
}

/// How much of a task's decision log its frames may carry (rule 2).
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Carry {
    /// What standbys have not acknowledged, within a budget; beyond it, frames wait
    Bounded,
    /// Nothing: every frame waits for the standbys
    Pessimistic,
    /// The whole log, to every consumer
    Classic,
}

/// What must be durable before output is committed (rule 4).
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Finality {
    /// Local for a wide job, and otherwise global
    Auto,
    /// The decisions of every task up to the same tick
    Global,
    /// Only the decisions that led to that output
    Local,
}

impl Finality {
    /// Whether it is local for a job whose widest vertex has this parallelism.
    pub fn is_local_at(self, parallelism: u32) -> bool {
        const LOCAL_FROM: u32 = 64;
        self == Finality::Local || self == Finality::Auto && parallelism >= LOCAL_FROM
    }
}

/// How long the leader waits for a worker's heartbeats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Detection {
    /// Five times the longest recent gap between heartbeats: at least two fifths of `silence`, and at most all of it
    Adaptive,
    /// Always `silence`
    Constant,
}

/// What a large task's standbys are, after the first. See `journal/thin-standbys.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum SecondStandby {
    /// Thin if checkpoints are in Amazon's, Google's or Azure's own buckets, and otherwise whole
    Auto,
    /// Thin; for a checkpoint store that outlasts the loss of any two workers' hosts
    Thin,
    /// A whole copy
    Whole,
}

/// When to use something that pays only in a large job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum When {
    /// If there are many workers
    Auto,
    /// However few there are
    Always,
    /// However many there are
    Never,
}

/// Below this a worker could not hold one round's buffers.
const MEMORY_BYTES_MIN: u64 = 16 << 20;

impl Settings {
    /// The `host:port` that others should dial, given the address that `listen` turned out to be.
    pub fn advertised(&self, bound: SocketAddr) -> String {
        match &self.advertise {
            Some(advertised) => format!("{}:{}", advertised.host, advertised.port.unwrap_or(bound.port())),
            None => bound.to_string(),
        }
    }

    /// What the launcher's store keeps, unless that is everything.
    pub fn retention(&self) -> Option<Retention> {
        Some(Retention { time: self.retention, size_bytes: self.retention_bytes })
            .filter(|it| *it != Retention::default())
    }

    /// Checks what no single value can show.
    fn checked(mut self) -> Result<Settings> {
        let Settings { workers, tolerate, silence, tick_interval, flush_interval, listen, .. } = self;
        ensure!(
            workers > tolerate,
            "tolerate = {tolerate} needs a task and its standbys on {} different workers, but workers = {workers}; \
             raise --workers or lower --tolerate",
            tolerate + 1
        );
        ensure!(
            silence >= 3 * tick_interval.max(flush_interval),
            "silence = {silence:?} would take healthy processes for dead; make it at least three times both \
             tick-interval ({tick_interval:?}) and flush-interval ({flush_interval:?})"
        );
        ensure!(
            self.memory_bytes >= MEMORY_BYTES_MIN,
            "memory = {} bytes is too little for a worker; give it at least {}MiB",
            self.memory_bytes,
            MEMORY_BYTES_MIN >> 20
        );
        ensure!(
            !listen.ip().is_unspecified() || self.advertise.is_some(),
            "listen = {listen} is not an address that others can dial; say which is with --advertise"
        );
        ensure!(
            self.kafka_options.is_empty() || self.kafka.is_some(),
            "kafka-option is set but kafka is not; name the brokers with --kafka"
        );
        ensure!(
            self.retention().is_none() || self.kafka.is_none(),
            "retention is for the launcher's own log; with --kafka, set retention.ms on the topics instead"
        );
        ensure!(
            self.start.start_at.is_empty() || self.start.has_state(),
            "start-at is set, but neither from nor import is; a new source starts where the job's code says"
        );
        self.check_security()?;
        self.upgrade |= self.rollout;
        // Kubernetes gives an empty variable for a label that the node lacks.
        self.zone.take_if(|zone| zone.is_empty());
        // A checkpoint is a cut too.
        self.cut_interval = self.cut_interval.min(self.checkpoint_interval);
        Ok(self)
    }

    fn check_security(&self) -> Result<()> {
        self.security.check_meeting_place("listen", self.listen)?;
        self.local.map_or(Ok(()), |local| self.security.check_meeting_place("local", local))?;
        self.security.check_http(self.http)?;
        let imports = self.start.imports.iter().map(|(_, files)| files);
        imports.chain(&self.start.from).chain(&self.checkpoints).try_for_each(|it| tarn_state::check_address(it))?;
        security::check_no_password("etcd", &self.etcd.join(","), "docs/etcd.md says how to log in")?;
        check_kafka(self.kafka.as_deref().unwrap_or_default(), &self.kafka_options)?;
        plain_stores::check(self)
    }
}

pub(crate) fn machine_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

fn default_name() -> String {
    format!("{}-{}", machine_name(), std::process::id())
}

/// Refuses brokers or options of which a later error might show a password.
pub fn check_kafka(brokers: &str, options: &[KafkaOption]) -> Result<()> {
    security::check_no_password("kafka", brokers, "give it as --kafka-option sasl.password=..")?;
    ensure!(
        options.iter().all(|option| !option.key.is_empty()),
        "a kafka-option has no name; write KEY=VALUE, such as security.protocol=SSL"
    );
    Ok(())
}

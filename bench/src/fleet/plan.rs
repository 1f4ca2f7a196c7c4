//! The plan: which machine does what, and what load they get.

use super::Role;
use crate::check::Tolerances;
use crate::check::streaming::Terms;
use crate::contract::{Parameters, Stream};
use crate::transport::Kafka;
use crate::workload::Shape;
use anyhow::{Context, Result, bail, ensure};
use clap::Parser;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

/// About this many verdicts are in the checkers' sample, which costs the judge 150 bytes for each.
const SAMPLE_VERDICTS: u64 = 4_000_000;

/// For `--quick-brokers`.
const QUICK_BROKERS: [&str; 6] = [
    "replica.lag.time.max.ms=1000",
    "replica.fetch.wait.max.ms=250",
    "replica.fetch.backoff.ms=100",
    "broker.session.timeout.ms=1500",
    "broker.heartbeat.interval.ms=250",
    "controller.socket.timeout.ms=3000",
];

/// A plan is a file of these flags. `#` starts a comment.
#[derive(Debug, Parser)]
#[command(name = "PLAN", no_binary_name = true)]
#[command(mut_arg("clock_skew", |arg| arg.default_value("100ms")))]
pub struct Plan {
    /// The brokers' hosts. Topics have three replicas, if there are as many
    #[arg(long, required = true, num_args = 1..)]
    pub kafka: Vec<String>,
    /// The hosts of Kafka's controllers [default: the first three brokers are controllers too]
    #[arg(long, num_args = 1..)]
    pub controllers: Vec<String>,
    /// The hosts of etcd's members
    #[arg(long, required = true, num_args = 1..)]
    pub etcd: Vec<String>,
    /// The hosts that share the checkpoints
    #[arg(long, required = true, num_args = 1..)]
    pub s3: Vec<String>,
    /// The hosts of the risk services
    #[arg(long, required = true, num_args = 1..)]
    pub risk: Vec<String>,
    /// The coordinators' hosts
    #[arg(long, required = true, num_args = 1..)]
    pub coordinators: Vec<String>,
    /// The workers' hosts. Each runs as many workers as it is named times
    #[arg(long, required = true, num_args = 1..)]
    pub workers: Vec<String>,
    /// The clients' hosts. Each runs as many clients as it is named times
    #[arg(long, required = true, num_args = 1..)]
    pub clients: Vec<String>,
    /// Makes the run a control: no job runs, and these hosts copy the same bytes through the same brokers
    #[arg(long, num_args = 1.., conflicts_with = "import_cards")]
    pub relays: Vec<String>,
    /// The judge's host
    #[arg(long)]
    pub judge: String,
    /// The first of the 30 ports that are used
    #[arg(long, default_value_t = 9000, value_parser = clap::value_parser!(u16).range(1..65_000))]
    pub port: u16,
    /// The load, as RATE:DURATION for each step, such as 100000:10s 200000:60s
    #[arg(long, required = true, num_args = 1..)]
    pub steps: Vec<Step>,
    /// The first step sends one payment for every card, and is quiet for the rest of its time. It lasts until all are answered
    #[arg(long)]
    pub preload: bool,
    /// Each worker's machine makes a share of the cards and imports it, before the job starts. This is the run's seed
    #[arg(long, value_name = "SEED", conflicts_with = "preload")]
    pub import_cards: Option<u64>,
    /// Skip the rest of the steps once this much of the load is unanswered
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    pub backlog_limit: Duration,
    /// A wait as long as this is an incident, whatever the status says
    #[arg(long, default_value = "500ms", value_parser = humantime::parse_duration)]
    pub long_wait: Duration,
    /// Tasks for each run of fused stages [default: one for each worker]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    parallelism: Option<u32>,
    /// Partitions of `payments` and of `verdicts` [default: the parallelism]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    partitions: Option<u32>,
    /// How long a client gathers a broker's inputs for one request
    #[arg(long, default_value = "5ms", value_parser = humantime::parse_duration)]
    pub linger: Duration,
    /// Each broker's heap
    #[arg(long, default_value = "2g")]
    pub kafka_heap: String,
    /// Lines for the brokers' properties
    #[arg(long, value_name = "KEY=VALUE", num_args = 1..)]
    pub kafka_set: Vec<String>,
    /// Have Kafka go on without a silent broker after about 1.5 s, and not after 9 s or, for a slow follower, 30 s
    #[arg(long)]
    quick_brokers: bool,
    /// Have the judge write record.jsonl among its logs, from which bench/timing/table shows where the time went
    #[arg(long)]
    pub record: bool,
    /// Leave out rule 8, for a run whose output the brokers cannot keep
    #[arg(long)]
    pub no_reread: bool,
    /// Check rule 8 only for the output from this step on, counting from 1, where the brokers can keep no more
    #[arg(long, value_name = "STEP", default_value = "1", conflicts_with = "no_reread")]
    pub reread_from: NonZeroUsize,
    /// Goes in front of the names of the job and its topics. Change it to run again on the same servers
    #[arg(long, default_value = "")]
    pub prefix: String,
    /// This run's number in a series on servers that are already up. It deletes ALL earlier topics and checkpoints
    /// there, and its commands end when its judge does
    #[arg(long, value_name = "N")]
    pub run: Option<u32>,
    /// The job's binary [default: `kestrel`, beside this program]
    #[arg(long, value_name = "PATH")]
    pub kestrel: Option<PathBuf>,
    /// Harm brokers for a while, such as freeze:5:30s:20s or kill:5:30s:20s for the fifth, 30 s into the load
    #[arg(long, value_name = "HARM:BROKER:AT:DURATION", num_args = 1.., requires = "run")]
    pub broker_faults: Vec<BrokerFault>,
    /// How long the judge waits for the machines to be started, and for the output to be read again
    #[arg(long, default_value = "20m", value_parser = humantime::parse_duration)]
    pub patience: Duration,
    #[command(flatten)]
    pub parameters: Parameters,
    #[command(flatten)]
    pub shape: Shape,
    #[command(flatten)]
    tolerances: Tolerances,
    /// Settings for every worker and coordinator
    #[arg(last = true)]
    pub settings: Vec<String>,
}

/// A stretch of even load.
#[derive(Clone, Copy, Debug)]
pub struct Step {
    /// Payments a second.
    pub rate: u64,
    pub duration: Duration,
}

impl FromStr for Step {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Step> {
        let (rate, duration) = text.split_once(':').context("write a step as RATE:DURATION, such as 100000:60s")?;
        let step = Step { rate: rate.parse()?, duration: humantime::parse_duration(duration)? };
        ensure!((1..=100_000_000).contains(&step.rate), "the rate must be from 1 to 100000000");
        ensure!((1..=86_400).contains(&step.duration.as_secs()), "the duration must be from 1s to 24h");
        Ok(step)
    }
}

/// Something that a broker's own machine does to it, and later undoes.
#[derive(Clone, Copy, Debug)]
pub struct BrokerFault {
    pub harm: Harm,
    /// In the plan's list of brokers, from 0.
    pub place: usize,
    /// From the start of the load.
    pub at: Duration,
    pub duration: Duration,
}

#[derive(Clone, Copy, Debug)]
pub enum Harm {
    /// SIGSTOP, and then SIGCONT.
    Freeze,
    /// SIGKILL, and then a start on the same data.
    Kill,
}

impl FromStr for BrokerFault {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<BrokerFault> {
        let [harm, broker, at, duration] = text.split(':').collect::<Vec<_>>()[..] else {
            bail!("write a fault as HARM:BROKER:AT:DURATION, such as freeze:5:30s:20s");
        };
        let harm = match harm {
            "freeze" => Harm::Freeze,
            "kill" => Harm::Kill,
            _ => bail!("the harm is {harm:?}, but must be freeze or kill"),
        };
        let place = broker.parse::<usize>()?.checked_sub(1).context("brokers are numbered from 1")?;
        Ok(BrokerFault {
            harm,
            place,
            at: humantime::parse_duration(at)?,
            duration: humantime::parse_duration(duration)?,
        })
    }
}

/// How far each server's ports are from the plan's first. `scripts/servers` takes nine for each kind.
#[derive(Clone, Copy)]
pub enum Port {
    Kafka = 0,
    Etcd = 9,
    S3 = 18,
    Risk = 27,
    Status = 28,
    Judge = 29,
}

impl Plan {
    pub fn read(path: &Path) -> Result<Plan> {
        let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        let words = text.lines().filter_map(|line| line.split('#').next()).flat_map(str::split_whitespace);
        let mut plan = Plan::try_parse_from(words).with_context(|| format!("in {}", path.display()))?;
        plan.prefix.extend(plan.run.map(|run| format!("run{run}-")));
        for BrokerFault { place, .. } in &plan.broker_faults {
            ensure!(*place < plan.kafka.len(), "there is no broker {}: the plan has {}", place + 1, plan.kafka.len());
        }
        let (from, steps) = (plan.reread_from.get(), plan.steps.len());
        ensure!(from <= steps, "--reread-from is {from}, but the plan has only {steps} steps");
        let (clients, partitions) = (plan.clients.len(), plan.partitions());
        ensure!(clients <= partitions as usize, "{clients} clients cannot share {partitions} partitions; name fewer");
        let relays = plan.relays.len();
        ensure!(relays <= partitions as usize, "{relays} relays cannot share {partitions} partitions; name fewer");
        let (cards, first) = (plan.shape.cards, plan.steps[0].rate * plan.steps[0].duration.as_secs());
        ensure!(!plan.preload || first >= cards, "a step of {first} payments cannot load {cards} cards; lengthen it");
        Ok(plan)
    }

    pub fn hosts(&self, role: Role) -> &[String] {
        match role {
            Role::Kafka => &self.kafka,
            Role::Controller => &self.controllers,
            Role::Relay => &self.relays,
            Role::Etcd => &self.etcd,
            Role::S3 => &self.s3,
            Role::Risk => &self.risk,
            Role::Coordinator => &self.coordinators,
            Role::Import if self.import_cards.is_none() => &[],
            // A share is one task or more.
            Role::Import => &self.workers[..self.workers.len().min(self.parallelism() as usize)],
            Role::Worker => &self.workers,
            Role::Client => &self.clients,
            Role::Judge => std::slice::from_ref(&self.judge),
        }
    }

    /// Whether relays take the job's place.
    pub fn is_control(&self) -> bool {
        !self.relays.is_empty()
    }

    /// Lines for the brokers' properties, of which the later wins.
    pub fn kafka_settings(&self) -> Vec<String> {
        // Every sink has a transaction, and each needs a coordinator.
        let spread = format!("transaction.state.log.num.partitions={}", self.kafka.len());
        let quick = QUICK_BROKERS.into_iter().filter(|_| self.quick_brokers).map(str::to_owned);
        [spread].into_iter().chain(quick).chain(self.kafka_set.clone()).collect()
    }

    /// Where `host` comes in a role's list.
    pub fn places(&self, role: Role, host: &str) -> Vec<usize> {
        self.hosts(role).iter().enumerate().filter(|(_, name)| *name == host).map(|(place, _)| place).collect()
    }

    pub fn port(&self, port: Port) -> u16 {
        self.port + port as u16
    }

    /// The addresses, with commas, at which `scripts/servers` makes these members serve their clients.
    pub fn members(&self, hosts: &[String], port: Port) -> String {
        let ports = (self.port(port)..self.port(port) + 3).cycle();
        hosts.iter().zip(ports).map(|(host, port)| format!("{host}:{port}")).collect::<Vec<_>>().join(",")
    }

    pub fn judge_address(&self) -> Result<SocketAddr> {
        Ok((address_of(&self.judge)?, self.port(Port::Judge)).into())
    }

    pub fn topics(&self) -> Kafka {
        Kafka::new(&self.members(&self.kafka, Port::Kafka), &self.prefix)
    }

    pub fn parallelism(&self) -> u32 {
        self.parallelism.unwrap_or(self.workers.len() as u32)
    }

    fn partitions(&self) -> u32 {
        self.partitions.unwrap_or(self.parallelism())
    }

    /// Flags and rejects are few, and every partition costs Kafka something.
    pub fn partitions_of(&self, stream: Stream) -> u32 {
        match stream {
            Stream::Payments | Stream::Verdicts => self.partitions(),
            Stream::Flags | Stream::Rejects => self.partitions().min(8),
        }
    }

    /// The partitions of a stream that fall to one of so many clients or relays.
    pub fn share_of(&self, stream: Stream, place: usize, sharers: usize) -> Vec<u32> {
        (place as u32..self.partitions_of(stream)).step_by(sharers).collect()
    }

    /// How many payments the steps have.
    pub fn payments(&self) -> u64 {
        self.steps.iter().map(|step| step.rate * step.duration.as_secs()).sum()
    }

    pub fn terms(&self) -> Terms {
        Terms {
            parameters: self.parameters.clone(),
            tolerances: self.tolerances.clone(),
            partitions: self.partitions(),
            sample_one_in: self.payments().div_ceil(SAMPLE_VERDICTS).max(1),
        }
    }
}

/// A host's IPv4 address.
pub fn address_of(host: &str) -> Result<IpAddr> {
    let mut addresses = (host, 0).to_socket_addrs().with_context(|| format!("cannot look up host {host:?}"))?;
    Ok(addresses.find(SocketAddr::is_ipv4).with_context(|| format!("host {host:?} has no IPv4 address"))?.ip())
}

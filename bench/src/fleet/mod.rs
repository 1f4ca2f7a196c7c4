//! A run on many machines. `bench/fleet.md` shows how to start one.
//!
//! Every machine is given the same plan, and its operator starts there the roles that the plan gives it. Clients
//! share the load and the checking. The judge tells them when to begin, and merges what they find. Only numbers pass
//! between machines: none can make another run anything.

mod acknowledgements;
mod apart;
mod cards;
mod client;
mod delays;
mod desk;
mod incidents;
mod judge;
mod kernel;
mod meter;
mod plan;
mod processes;
mod record;
mod relay;
mod report;
mod requests;
mod sender;
mod series;
mod shared;
mod storage;
mod timetable;
mod usage;
mod wire;

pub(crate) use relay::answer as answer_as_relay;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use meter::Meter;
use plan::Plan;
use processes::Machine;
use std::io::Read;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::{fs, thread};

/// One machine's part in a run.
#[derive(clap::Args)]
pub struct Fleet {
    /// A file of flags that is the same on every machine; see bench/fleet.md
    plan: PathBuf,
    /// What to run [default: every role that the plan gives this host]
    roles: Vec<Role>,
    /// This machine's name in the plan
    #[arg(long)]
    host: String,
    /// Where its processes keep their data
    #[arg(long)]
    dir: PathBuf,
    /// Where the engine's processes write their logs, and the judge its record [default: --dir]
    #[arg(long)]
    logs: Option<PathBuf>,
}

/// Something that a machine can do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Role {
    /// A Kafka broker
    Kafka,
    /// One of Kafka's controllers, where those are apart from the brokers
    Controller,
    /// A member of etcd
    Etcd,
    /// An S3 server, for its share of the checkpoints
    S3,
    /// A risk service, for its share of the workers
    Risk,
    /// A coordinator, restarted if it exits
    Coordinator,
    /// This host's workers, each restarted if it exits
    Worker,
    /// With --import-cards, makes and imports a share of the cards for each of this host's workers
    Import,
    /// With --relays, copies its share of the payments to `verdicts`, in place of the job
    Relay,
    /// This host's clients, which send and check their share of the load
    Client,
    /// Times the run, merges the clients' findings, prints the report and exits
    Judge,
}

impl Role {
    fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }
}

impl Fleet {
    /// Plays the roles until a judge among them is done, or one fails. Returns whether the run was correct.
    pub fn run(self) -> Result<bool> {
        let plan = Arc::new(Plan::read(&self.plan)?);
        let Fleet { host, dir, logs, mut roles, .. } = self;
        let has = |role: &Role| plan.hosts(*role).contains(&host);
        if roles.is_empty() {
            roles = Role::value_variants().iter().copied().filter(has).collect();
        }
        ensure!(!roles.is_empty(), "the plan has no host {host:?}; give --host as the plan spells it");
        ensure!(roles.iter().all(has), "the plan does not give {host} all of the roles {roles:?}");
        let logs = logs.unwrap_or(dir.clone());
        for folder in [&dir, &logs] {
            fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
        }

        let meter = Meter::start(&host, &dir, plan.judge_address()?);
        let machine = Arc::new(Machine { plan: plan.clone(), host, dir, logs, meter, unmended: Default::default() });
        let (end, ended) = mpsc::channel();
        if plan.run.is_some() {
            machine.clear();
        }
        if plan.run.is_some() && !roles.contains(&Role::Judge) {
            let Some(mut judge) = machine.await_turn()? else { return Ok(true) };
            let end = end.clone();
            thread::spawn(move || {
                // The judge says nothing unasked, so this returns when it has gone.
                _ = judge.read(&mut [0]);
                _ = end.send(Ok(true));
            });
        }
        for role in roles {
            for place in plan.places(role, &machine.host) {
                let (machine, end) = (machine.clone(), end.clone());
                thread::spawn(move || {
                    let outcome = play(&machine, role, place).with_context(|| format!("{role:?} {}", place + 1));
                    if let Some(outcome) = outcome.transpose() {
                        _ = end.send(outcome);
                    }
                });
            }
        }
        drop(end);
        let outcome = ended.recv().unwrap_or(Ok(true));
        drop(machine.unmended.lock());
        outcome
    }
}

/// Plays the role's member number `place`. Only the judge has an opinion of the run.
fn play(machine: &Machine, role: Role, place: usize) -> Result<Option<bool>> {
    match role {
        Role::Kafka if machine.plan.run.is_some() => machine.tend_broker(place)?,
        Role::Controller | Role::Etcd | Role::S3 if machine.plan.run.is_some() => {}
        Role::Risk | Role::Coordinator | Role::Worker | Role::Import if machine.plan.is_control() => {}
        Role::Kafka => machine.kafka(place)?,
        Role::Controller => machine.kafka(machine.plan.kafka.len() + place)?,
        Role::Etcd => machine.etcd(place)?,
        Role::S3 => machine.s3()?,
        Role::Risk => machine.risk()?,
        Role::Coordinator => machine.coordinator(place)?,
        Role::Worker => machine.worker(place)?,
        Role::Import => machine.import_cards(place)?,
        Role::Relay => {
            machine.meter.watch("relays", std::process::id());
            relay::run(&machine.plan, place)?
        }
        Role::Client => {
            machine.meter.watch("clients", std::process::id());
            client::run(&machine.plan, place)?
        }
        Role::Judge => {
            let report = judge::run(&machine.plan, &machine.logs)?;
            println!("{}", serde_json::to_string(&report)?);
            return Ok(Some(report.correct));
        }
    }
    Ok(None)
}

//! Request and reply: an open-loop load on `examples/authorise` over HTTP, under faults, with every answer checked.

mod callers;
mod gateways;
mod judge;
mod pool;

use crate::rig::{Engine, Job, Signal, Status};
use crate::run::{Options, Report, in_folder};
use anyhow::{Result, ensure};
use callers::Load;
use gateways::Gateways;
use serde_json::json;
use std::path::Path;
use std::thread::sleep;

const JOB: &str = "authorise";
/// The example's stage that counts each card's payments.
const COUNTING_STAGE: &str = "card";

/// What befalls the job.
#[derive(Clone, Debug, clap::Args)]
pub struct Script {
    /// The faults to strike in turn, each a fifth of the way into --seconds of its own [default: none]
    #[arg(long, value_delimiter = ',')]
    strike: Vec<Fault>,
    /// How many gateways to start beside the launcher's. Callers choose among all at random
    #[arg(long, default_value_t = 0)]
    gateways: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "lowercase")]
enum Fault {
    /// SIGKILL to a worker
    Worker,
    /// SIGKILL to the leading coordinator
    Coordinator,
    /// SIGKILL to a gateway, which needs --gateways
    Gateway,
    /// All workers are lost with their disks
    Rollback,
    /// An upgrade to another parallelism
    Rescale,
}

/// The case in the fault suite.
pub fn under_every_fault(name: &str, options: Options) -> Result<Report> {
    let strike = vec![Fault::Worker, Fault::Gateway, Fault::Coordinator, Fault::Rollback, Fault::Rescale];
    let options = Options { rate: Some(options.rate() / 5), seconds: options.seconds.or(Some(1)), ..options };
    run(name, &options, &Script { strike, gateways: 2 })
}

/// Makes one run. Its waits are from the moment at which a request was due until its real answer, with any retries.
pub fn run(name: &str, options: &Options, script: &Script) -> Result<Report> {
    ensure!(script.gateways > 0 || !script.strike.contains(&Fault::Gateway), "to kill a gateway, give --gateways");
    in_folder(name, options, |folder| Ok(Report { scenario: name.to_owned(), ..run_in(folder, options, script)? }))
}

fn run_in(folder: &Path, options: &Options, script: &Script) -> Result<Report> {
    let (mut engine, kafka) = (options.engine.clone(), options.kafka.clone().flatten());
    engine.extra_flags.extend(kafka.iter().flat_map(|brokers| options.kafka_flags(brokers)));
    let engine = Engine::start(&engine, &Job { binary: JOB, arguments: Vec::new() }, folder)?;
    let streams = match &kafka {
        Some(brokers) => options.kafka_flags(brokers),
        None => vec![format!("--local={}", std::fs::read_to_string(engine.place_for("local")?)?.trim())],
    };
    let mut gateways = Gateways::start(script.gateways, options.engine.invocation(JOB)?, streams, folder)?;
    let seed = options.seed.unwrap_or_else(rand::random);
    let load = Load::start([engine.url.clone()].into_iter().chain(gateways.urls()), options, seed)?;
    sleep(options.warm_up);

    let (each, began, cpu_before, mut spans) = (options.duration_or(10), load.elapsed(), engine.cpu()?, Vec::new());
    for (number, fault) in (1..).zip(&script.strike) {
        let (status, start) = (engine.await_settled_for_now()?, load.elapsed());
        sleep(each / 5);
        strike(*fault, &engine, &status, &mut gateways, options.engine.parallelism() + number)?;
        sleep((start + each).saturating_sub(load.elapsed()));
        spans.push((fault, start..load.elapsed()));
    }
    sleep((began + each).saturating_sub(load.elapsed()));
    let (measured, cpu) = (began..load.elapsed(), engine.cpu()?);
    let calls = load.finish()?;

    let Status { takeovers, rollbacks, .. } = engine.status()?;
    let (problems, waits) =
        ([engine.logged_bugs(), judge::violations(&calls)].concat(), judge::Waits::of(&calls, &measured));
    let (seconds, busy_seconds) = ((measured.end - began).as_secs_f64(), cpu.seconds() - cpu_before.seconds());
    let struck = spans.iter().map(|(fault, span)| json!({"fault": fault, "waits": judge::Waits::of(&calls, span)}));
    let figures = [("waits".to_owned(), json!(waits)), ("struck".to_owned(), struck.collect())];
    Ok(Report {
        transport: if kafka.is_some() { "kafka" } else { "http" },
        seed,
        workers: options.engine.workers(),
        parallelism: options.engine.parallelism(),
        tolerate: options.engine.tolerate,
        seconds,
        offered_rate: options.rate(),
        p50_wait_ms: waits.p50_ms,
        p99_wait_ms: waits.p99_ms,
        worst_wait_ms: waits.worst_ms,
        cores_busy: busy_seconds / seconds,
        launcher_cpu_share: (cpu.launcher_seconds - cpu_before.launcher_seconds) / busy_seconds,
        takeovers,
        rollbacks,
        verdicts_checked: calls.len() as u64,
        figures: figures.into_iter().collect(),
        correct: problems.is_empty(),
        problems,
        ..Report::default()
    })
}

/// Returns once the job has noticed the fault. A rescale is to `parallelism`.
fn strike(fault: Fault, engine: &Engine, status: &Status, gateways: &mut Gateways, parallelism: u32) -> Result<()> {
    let holders = status.holders_of(COUNTING_STAGE)?;
    match fault {
        Fault::Worker => engine.kill(&holders[..1]).and_then(|()| engine.await_dismissal(&holders[..1])).map(drop),
        Fault::Coordinator => {
            engine.signal(status.leader()?.pid, Signal::SIGKILL)?;
            engine.await_new_leader(status.leader()?).map(drop)
        }
        Fault::Gateway => gateways.replace_one(),
        Fault::Rollback => {
            engine.destroy(&Vec::from_iter(&status.workers))?;
            engine.await_status("a rollback", |now| now.rollbacks > status.rollbacks).map(drop)
        }
        Fault::Rescale => {
            engine.command(&format!("upgrade --parallelism {parallelism} --dir {}", engine.place_for("")?.display()))
        }
    }
}

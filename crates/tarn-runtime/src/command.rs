//! The commands that every job's binary has.

use crate::admission::{import, upgrade};
use crate::job::Job;
use crate::record_recovery::Recovery;
use crate::refusal::{Refusal, exit_code};
use crate::settings::{Given, Settings, Start};
use crate::{Arguments, gateway, logs, record_recovery, threads};
use anyhow::{Context, Result};
use rustix::event::{PollFd, PollFlags};
use rustix::fs::Mode;
use std::io::{self, IsTerminal, Write};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;
use tarn_connectors::StartingOffsets;
use tarn_plan::program::{Plan, Program};
use tarn_state::SpreadCheckpoints;

const CHECK_PATIENCE: Duration = Duration::from_secs(3);

/// What a job's binary is asked to be.
#[derive(Clone, Debug, clap::Subcommand)]
pub enum Command {
    /// Run one worker
    Worker(Given),
    /// Run one coordinator
    Coordinator(Given),
    /// Run one gateway, which serves the job's endpoints at --http
    Gateway(Given),
    /// Print the job's plan as JSON
    Describe(Given),
    /// Say whether the job could go on from what its control store holds, and change nothing
    Check(Given),
    /// Carry out --recover-record, --from and --import, as a coordinator would, but ask on standard input for any consent
    #[command(hide = true)]
    ImportState(Given),
    /// Run a share of the tasks for `tarn backfill`
    #[command(hide = true)]
    BackfillWorker(Given),
    /// Import this machine's share of the state, for a job that has --import-shares
    ImportShare {
        /// Which share, from 0
        #[arg(long, value_name = "NUMBER")]
        share: u32,
        /// The job's settings.
        #[command(flatten)]
        given: Given,
    },
}

/// The `main` of a worker and of a coordinator, whose crates build on this one.
pub struct Processes {
    /// Runs [`Command::Worker`].
    pub worker: fn(Settings, Arc<dyn Program>) -> Result<()>,
    /// Runs [`Command::Coordinator`].
    pub coordinator: fn(Settings, Arc<dyn Program>) -> Result<()>,
}

/// What [`Command::Describe`] prints.
#[derive(serde::Serialize, serde::Deserialize)]
pub struct Description {
    /// The job's plan.
    #[serde(flatten)]
    pub plan: Plan,
    /// What its gateways serve.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub endpoints: Vec<tarn_plan::endpoint::Served>,
    /// The sources that, if they are new, skip what their streams have by the time that they start.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub skipping_sources: Vec<String>,
}

impl Command {
    /// What the job starts from, unless its settings are wrong, which [`run`] reports.
    pub fn start(&self) -> Option<Start> {
        let (Self::Worker(given)
        | Self::Coordinator(given)
        | Self::Gateway(given)
        | Self::Describe(given)
        | Self::Check(given)
        | Self::ImportState(given)
        | Self::BackfillWorker(given)
        | Self::ImportShare { given, .. }) = self;
        given.resolve().ok().map(|settings| settings.start)
    }
}

/// Carries out `command` for `program`, which was made from `arguments`. A failure is explained on standard error.
pub fn run(command: Command, program: Arc<dyn Program>, arguments: Arguments, processes: Processes) -> ExitCode {
    let with_arguments = |settings| Settings { arguments: arguments.clone(), ..settings };
    let is_gateway = matches!(command, Command::Gateway(_));
    let prepare = |given: &Given| prepare(given, is_gateway).map(with_arguments);
    let outcome = match command {
        Command::Worker(given) => prepare(&given).and_then(|settings| (processes.worker)(settings, program)),
        Command::Coordinator(given) => prepare(&given).and_then(|settings| (processes.coordinator)(settings, program)),
        Command::Gateway(given) => prepare(&given).and_then(|settings| gateway::run(settings, program)),
        Command::Describe(given) => describe(&given, program.as_ref()),
        Command::Check(given) => given.resolve().map(with_arguments).and_then(|settings| check(settings, program)),
        Command::ImportState(given) => prepare(&given).and_then(|settings| import_state(settings, program)),
        Command::BackfillWorker(given) => prepare(&given).and_then(|_| program.serve_backfill()),
        Command::ImportShare { share, given } => {
            prepare(&given).and_then(|settings| import_share(settings, program, share))
        }
    };
    exit_code(outcome)
}

/// Sends logs to standard error, as filtered by `TARN_LOG`, lets the process open as many files as it may, and keeps
/// whatever it makes from the machine's other users.
pub fn set_up_process(settings: &Settings) {
    // Unlike a mode on one folder, this covers what libraries write, and changes no folder that others use too.
    rustix::process::umask(Mode::RWXG | Mode::RWXO);
    logs::start(settings.log_format);
    let files = rustix::process::Resource::Nofile;
    let limit = rustix::process::getrlimit(files);
    if let Err(error) = rustix::process::setrlimit(files, rustix::process::Rlimit { current: limit.maximum, ..limit }) {
        tracing::warn!("cannot raise the limit on open files: {error}");
    }
}

fn describe(given: &Given, program: &dyn Program) -> Result<()> {
    let settings = given.resolve()?;
    let plan = program.plan(settings.parallelism);
    // The launcher asks this first. It would restart for ever the processes that refuse the same URL later.
    if let Some(url) = &settings.checkpoints {
        SpreadCheckpoints::new(url, &plan.name, 0)?;
    }
    crate::stores::check(&settings, program, &plan)?;
    let sources = plan.vertices.iter().filter(|vertex| vertex.source.is_some()).map(|vertex| vertex.stages[0].clone());
    let skipping_sources = sources.filter(|it| program.starting_offsets(it) != StartingOffsets::Earliest).collect();
    let description = Description { plan, endpoints: program.endpoints(), skipping_sources };
    Ok(writeln!(io::stdout(), "{}", serde_json::to_string_pretty(&description)?)?)
}

fn check(settings: Settings, program: Arc<dyn Program>) -> Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let job = Job::new(settings, program).map_err(|error| Refusal(format!("{error:#}")))?;
        let record = tokio::time::timeout(CHECK_PATIENCE, job.preview_record()).await;
        let record = match record.context("the control store does not answer")? {
            Err(tarn_connectors::Error::Fatal(why)) => return Err(Refusal::from(why).into()),
            record => record?,
        };
        if job.settings.upgrade && record.version > 0 {
            let same = || Refusal(upgrade::SAME_AS_RUNNING.into());
            upgrade::is_other(&job, &record).then_some(()).ok_or_else(same)?;
            let vetted = tokio::time::timeout(2 * CHECK_PATIENCE, upgrade::vet(&job, &record)).await;
            vetted.context("the job's stores do not answer")??;
        } else if let Some(recovery) = Recovery::consented(&job).await {
            job.check_against(&recovery.record)?;
        } else {
            record_recovery::vet(&job, &record).await?;
            job.check_against(&record)?;
        }
        Ok(writeln!(io::stdout(), "job \"{}\" may start", job.plan.name)?)
    })
}

fn import_state(settings: Settings, program: Arc<dyn Program>) -> Result<()> {
    threads::spawn("stdout", exit_with_stdout).context("cannot start a thread")?;
    let ask = |warning: &str| {
        eprint!("{warning}\n\nThis cannot be undone. Type yes to go on: ");
        let reply = io::stdin().lines().next().and_then(Result::ok).unwrap_or_default();
        eprintln!("{}", if io::stdin().is_terminal() { "" } else { &reply });
        reply.trim() == "yes"
    };
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let news = import::carry_out(&Job::new(settings, program)?, &ask).await;
        let news = news.map_err(|error| Refusal(format!("{error:#}")))?;
        Ok(news.iter().try_for_each(|news| writeln!(io::stdout(), "{news}"))?)
    })
}

fn import_share(settings: Settings, program: Arc<dyn Program>, number: u32) -> Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let news = import::shares::write(&Job::new(settings, program)?, number).await?;
        Ok(writeln!(io::stdout(), "{news}")?)
    })
}

fn prepare(given: &Given, is_gateway: bool) -> Result<Settings> {
    let settings = given.resolve()?;
    if !is_gateway {
        settings.security.refuse_gateway_tls()?;
    }
    set_up_process(&settings);
    if settings.exit_with_stdin {
        threads::spawn("stdin", exit_with_stdin).context("cannot start a thread")?;
    }
    Ok(settings)
}

/// The launcher holds the other end of standard input, and the kernel closes it however the launcher ends.
fn exit_with_stdin() {
    let _ = io::copy(&mut io::stdin(), &mut io::sink());
    threads::die("the launcher is gone");
}

/// The same for a process whose input is the operator's. A pipe that has no reader is reported unasked. Unlike a signal at
/// the parent's death, that also reaches a job which a script has started.
fn exit_with_stdout() {
    while rustix::event::poll(&mut [PollFd::new(&io::stdout(), PollFlags::empty())], None).is_err() {}
    threads::die("the launcher is gone");
}

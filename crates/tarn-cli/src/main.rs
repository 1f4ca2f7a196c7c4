//! The `tarn` command: it runs a job on one machine, and talks to a running job over HTTP.

mod client;
mod commands;
mod http;
mod lines;
mod run;

use clap::Parser;
use std::process::ExitCode;

/// The launcher shares its machine with the workers, and more threads than this would only hand work about.
const THREADS_MAX: usize = 2;
const LOWEST_PRIORITY: i32 = 19;

/// Tarn runs stream jobs exactly once, with a standby ready for every task.
#[derive(Parser)]
#[command(name = "tarn", version)]
enum Command {
    /// Make a small project to start a job from
    New(commands::new::Options),
    /// Run a job on this machine until Ctrl-C, restarting any process that dies
    Run(run::Options),
    /// Show a running job's state, workers and recoveries
    Status(commands::status::Options),
    /// Print what a stage keeps for a key, as of the last complete cut, as JSON; or correct it, with `state set`
    State(commands::state::Options),
    /// Remove keys from a running job's state, and from its workers' disks and its checkpoints
    Erase(commands::edit::Erase),
    /// Replace a running job's model, with `model set`
    #[command(subcommand)]
    Model(commands::model::Command),
    /// Append JSON lines from standard input to a stream
    Send(commands::send::Options),
    /// Print a stream's committed messages as JSON lines
    Tail(commands::tail::Options),
    /// Write a running job's state to a folder or bucket as Parquet; `tarn run --from` starts from that
    Savepoint(commands::savepoint::Options),
    /// Run a job over files in the order of their times, and write its output as files, its state as a savepoint, or both
    Backfill(commands::backfill::Options),
    /// Read a savepoint for a job that starts from it. The job runs this, and gives its request on standard input
    #[command(hide = true)]
    ImportState,
    /// Remove a folder once standard input has closed. `tarn savepoint` runs this for its temporary folder
    #[command(hide = true)]
    RemoveAfterInput { dir: std::path::PathBuf },
    /// Look at a job in SQL without running it
    #[command(subcommand)]
    Sql(commands::sql::Command),
    /// Make certificates and tokens for trying a job on several machines
    Certs(commands::certs::Options),
    /// Build a job in Rust with a profile of its own work, which makes it faster
    Optimize(commands::optimize::Options),
    #[command(flatten)]
    Admin(commands::admin::Command),
}

fn main() -> ExitCode {
    let command = Command::try_parse().unwrap_or_else(|error| tarn_runtime::settings::without_passwords(error).exit());
    match execute(command) {
        // Whoever read our output has seen enough, as in `tarn tail verdicts | head`.
        Err(error) if error.downcast_ref().is_some_and(is_broken_pipe) => ExitCode::SUCCESS,
        outcome => tarn_runtime::exit_code(outcome),
    }
}

fn execute(command: Command) -> anyhow::Result<()> {
    if let Command::Savepoint(_) = command {
        // Before there are other threads, which inherit it. The job may be on this machine.
        rustix::process::setpriority_process(None, LOWEST_PRIORITY)?;
    }
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(THREADS_MAX).enable_all().build()?;
    runtime.block_on(async {
        match command {
            Command::New(options) => commands::new::run(options),
            Command::Admin(command) => commands::admin::run(command).await,
            Command::Run(options) => run::run(options).await,
            Command::Status(options) => commands::status::run(options).await,
            Command::State(options) => commands::state::run(options).await,
            Command::Erase(options) => commands::edit::erase(options).await,
            Command::Model(command) => commands::model::run(command).await,
            Command::Send(options) => commands::send::run(options).await,
            Command::Tail(options) => commands::tail::run(options).await,
            Command::Savepoint(options) => commands::savepoint::run(options).await,
            Command::Backfill(options) => commands::backfill::run(options),
            Command::ImportState => commands::import::run().await,
            Command::RemoveAfterInput { dir } => commands::scratch::remove_after_input(&dir),
            Command::Sql(command) => commands::sql::run(command),
            Command::Certs(options) => commands::certs::run(options),
            Command::Optimize(options) => commands::optimize::run(options),
        }
    })
}

fn is_broken_pipe(error: &std::io::Error) -> bool {
    error.kind() == std::io::ErrorKind::BrokenPipe
}

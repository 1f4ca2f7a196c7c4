//! The `tarn-bench` command.

use anyhow::Result;
use clap::Parser;
use std::process::ExitCode;
use tarn_bench::faults::Suite;
use tarn_bench::fleet::Fleet;
use tarn_bench::risk;
use tarn_bench::scenarios::Scenario;

/// Loads, injures and judges Kestrel on Tarn from outside. A scenario prints its numbers as one line of JSON, last, and
/// fails if any answer was wrong.
#[derive(Parser)]
#[command(version)]
enum Command {
    #[command(flatten)]
    Scenario(Box<Scenario>),
    /// Run the fault suite
    Faults(Box<Suite>),
    /// Play one machine's part in a run on many machines
    Fleet(Fleet),
    /// Serve as Kestrel's risk service
    Risk(risk::Options),
}

fn main() -> ExitCode {
    match run(Command::parse()) {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

/// Returns whether all was well.
fn run(command: Command) -> Result<bool> {
    match command {
        Command::Scenario(scenario) => scenario.run(),
        Command::Faults(suite) => {
            let summary = suite.run()?;
            println!("{}", serde_json::to_string(&summary)?);
            Ok(summary.failed.is_empty())
        }
        Command::Fleet(fleet) => fleet.run(),
        Command::Risk(options) => risk::serve(options).map(|()| true),
    }
}

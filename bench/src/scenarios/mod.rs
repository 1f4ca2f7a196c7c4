//! The scenarios. Each turns options into a report, nearly always by giving [`Run::conduct`] a short script.

mod crash;
mod demo;
mod peak;

use crate::run::{Options, Report, Run};
use anyhow::Result;

/// A named way to run Kestrel, and to judge it.
#[derive(clap::Subcommand)]
pub enum Scenario {
    /// A steady load for 60 s, with no faults
    Steady(Options),
    /// Ten or more SIGKILLs, with victims of every role, at moments spread over the checkpoint interval
    Crash(Options),
    /// Three times the rate for a third of the time, and then the usual rate again
    Burst(Options),
    /// Search for the highest rate that holds for 60 s, starting from --rate
    Peak(Options),
    /// Watch a worker get killed under load, and the output carry on
    Demo(Options),
}

impl Scenario {
    /// Runs it.
    pub fn run(self) -> Result<Report> {
        match self {
            Scenario::Steady(options) => steady(&options),
            Scenario::Crash(options) => crash::run(&options),
            Scenario::Burst(options) => burst(&options),
            Scenario::Peak(options) => peak::run(&options),
            Scenario::Demo(options) => demo::run(options),
        }
    }
}

fn steady(options: &Options) -> Result<Report> {
    Run::conduct("steady", options, |run| run.hold(options.duration_or(60)))
}

fn burst(options: &Options) -> Result<Report> {
    let third = options.duration_or(60) / 3;
    Run::conduct("burst", options, |run| {
        run.hold(third)?;
        run.burst(3 * options.rate(), third)?;
        run.hold(third)
    })
}

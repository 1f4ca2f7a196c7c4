//! The scenarios. Each turns its flags into a report, nearly always by giving [`Run::conduct`] a short script. A
//! `series` makes many such runs, to compare them.

mod brokers;
mod campaign;
mod cramped;
mod demo;
mod large_state;
mod long_log;
mod peak;
mod peers;
mod quiet;
mod recovery;
mod scaling;
mod series;
mod setup;
mod silence;
mod stalls;
mod sweep;
mod upgrade;
mod wide;

use crate::run::{Report, Run};
use anyhow::Result;
use setup::Setup;

/// A named way to run Kestrel, and to judge it.
#[derive(clap::Subcommand)]
pub enum Scenario {
    /// A steady load for 60 s, with no faults
    Steady(Setup),
    /// Three times the rate for a third of the time, and then the usual rate again
    Burst(Setup),
    /// Search for the highest rate that holds for 60 s
    Peak(Setup),
    /// Keep a backlog waiting for 60 s, and see how fast it is worked off
    Saturate(Setup),
    /// Ten minutes of load and one of overload, in which nothing may be taken for a failure
    Calm(Setup),
    /// What a worker costs when there is no input
    Idle(Setup),
    /// Ten or more SIGKILLs, with victims of every role, at moments spread over the checkpoint interval
    Crash(Setup),
    /// Workers that are paused, cut off, half cut off or far too slow
    Silence(silence::Flags),
    /// One of six brokers frozen or stuttering, or a worker's connections to them reset, beside a control with no engine
    Brokers(brokers::Flags),
    /// The share of payments that wait while one worker is paused
    Stalls(Setup),
    /// The leading coordinator killed and paused, by turns
    Coordinator(Setup),
    /// Two workers killed at once, where two failures are tolerated
    Neighbours(Setup),
    /// Every worker killed in turn, each once the job is protected again
    Rolling(Setup),
    /// A primary and its standby lost with their disks
    Rollback(Setup),
    /// Ten or more SIGKILLs, with three times more state than memory
    LargeState(large_state::Flags),
    /// New versions in a row, each with a migration, and the gap that each leaves in the output
    Upgrade(upgrade::Flags),
    /// A kill with 75 million records in the sent logs on disk
    LongLog(long_log::Flags),
    /// Worst wait as the checkpoint interval and the state grow, for several engines
    Sweep(sweep::Flags),
    /// Tarn and Flink in turn, on the same cores, broker and load
    Peers(peers::Flags),
    /// Tarn and Flink in turn, with ten times more state than the memory that both are allowed
    Cramped(cramped::Flags),
    /// The peak rate with 0, 1 and 2 standbys
    Standbys(Setup),
    /// The peak rate on 2, 4, 8 and 16 cores
    Cores(scaling::Flags),
    /// Recovery bytes and waits at parallelism 8 to 512, for each way of carrying decisions
    Wide(wide::Flags),
    /// 600 workers at parallelism 512: their start, a calm minute and some kills
    Crowd(Setup),
    /// Requests to the example `authorise` over HTTP, with retries and any faults
    Serve {
        /// The faults.
        #[command(flatten)]
        script: crate::serving::Script,
        /// The load and the engine.
        #[command(flatten)]
        setup: Setup,
    },
    /// Watch a worker get killed under load, and the output carry on
    Demo(Setup),
}

impl Scenario {
    /// Runs it, and prints its figures. Returns whether all was correct.
    pub fn run(self) -> Result<bool> {
        match self {
            Scenario::Steady(setup) => setup.perform(steady),
            Scenario::Burst(setup) => setup.perform(burst),
            Scenario::Peak(setup) => setup.perform(|setup| peak::search("peak", &setup.options)),
            Scenario::Saturate(setup) => setup.through_kafka().perform(|it| peak::saturate("saturate", &it.options)),
            Scenario::Calm(setup) => setup.at_full_size().perform(quiet::calm),
            Scenario::Idle(setup) => setup.at_full_size().perform(quiet::idle),
            Scenario::Crash(setup) => setup.at_full_size().perform(recovery::crash),
            Scenario::Silence(flags) => silence::run(flags),
            Scenario::Brokers(flags) => brokers::run(flags),
            Scenario::Stalls(setup) => stalls::run(setup),
            Scenario::Coordinator(setup) => setup.at_full_size().perform(recovery::coordinator),
            Scenario::Neighbours(setup) => setup.at_full_size().tolerating(2).perform(recovery::neighbours),
            Scenario::Rolling(setup) => setup.at_full_size().perform(recovery::rolling),
            Scenario::Rollback(setup) => setup.at_full_size().perform(recovery::rollback),
            Scenario::LargeState(flags) => large_state::run(flags),
            Scenario::Upgrade(flags) => upgrade::run(flags),
            Scenario::LongLog(flags) => long_log::run(flags),
            Scenario::Sweep(flags) => sweep::run(flags),
            Scenario::Peers(flags) => peers::run(flags),
            Scenario::Cramped(flags) => cramped::run(flags),
            Scenario::Standbys(setup) => scaling::standbys(setup),
            Scenario::Cores(flags) => scaling::cores(flags),
            Scenario::Wide(flags) => wide::run(flags),
            Scenario::Crowd(setup) => wide::crowd(setup),
            Scenario::Serve { script, setup } => setup.perform(|it| crate::serving::run("serve", &it.options, &script)),
            Scenario::Demo(setup) => setup.perform(|setup| demo::run(setup.options.clone())),
        }
    }
}

fn steady(Setup { options, .. }: &Setup) -> Result<Report> {
    Run::conduct("steady", options, |run| run.hold(options.duration_or(60)))
}

fn burst(Setup { options, .. }: &Setup) -> Result<Report> {
    let third = options.duration_or(60) / 3;
    Run::conduct("burst", options, |run| {
        run.hold(third)?;
        run.burst(3 * options.rate(), third)?;
        run.hold(third)
    })
}

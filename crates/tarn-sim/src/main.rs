//! The simulator's command line.

use clap::{Args, Parser};
use std::collections::BTreeMap;
use std::io::Write;
use std::ops::Range;
use std::process::ExitCode;
use strum::VariantArray;
use tarn_protocol::Safeguard;
use tarn_sim::{Failure, FailureKind, Moment, Operation, Trial};

const FAILURES_SHOWN: usize = 8;

/// Attacks Tarn's protocol with seeded faults on a virtual clock.
#[derive(Parser)]
#[command(name = "tarn-sim")]
enum Command {
    /// Runs seeds on every core, and counts the rare paths that they reach.
    Run {
        #[command(flatten)]
        seeds: Seeds,
        #[command(flatten)]
        flavour: Flavour,
    },
    /// Tells the story of one seed.
    Trace {
        seed: u64,
        /// Takes this safeguard away.
        #[arg(long, value_parser = parse_safeguard)]
        without: Option<Safeguard>,
        #[command(flatten)]
        flavour: Flavour,
        /// Once adds marks and commits; twice adds every packet.
        #[arg(short, long, action = clap::ArgAction::Count)]
        verbose: u8,
    },
    /// Takes a safeguard away, or each in turn, and succeeds only if some seed then fails.
    Without {
        #[arg(value_parser = parse_safeguard)]
        safeguard: Option<Safeguard>,
        #[command(flatten)]
        seeds: Seeds,
    },
}

#[derive(Args)]
struct Flavour {
    /// Has the job go by event time.
    #[arg(long)]
    event_time: bool,
    /// Has the job make calls that write.
    #[arg(long)]
    calling: bool,
    /// Has an operator drain workers, and stop, cancel and upgrade the job.
    #[arg(long)]
    operated: bool,
    /// Drills the leader in telling a late worker from a failed one.
    #[arg(long)]
    drilled: bool,
    /// Has every seed run under local finality. Otherwise only the odd seeds from 1000000000 on do.
    #[arg(long)]
    local: bool,
    /// Puts the hosts in zones, and takes whole zones away.
    #[arg(long)]
    zoned: bool,
    /// Gives large tasks thin standbys.
    #[arg(long)]
    thin: bool,
    /// Has sinks stand in for their predecessors. Otherwise only two in five seeds from 2000000000 on do.
    #[arg(long)]
    stand_ins: bool,
}

#[derive(Args)]
struct Seeds {
    /// How many seeds to run.
    #[arg(long, default_value_t = 10_000)]
    seeds: u64,
    /// The first of them.
    #[arg(long, default_value_t = 0)]
    first: u64,
}

impl Seeds {
    fn range(&self) -> Range<u64> {
        self.first..self.first.saturating_add(self.seeds)
    }
}

fn main() -> ExitCode {
    let command = Command::parse();
    if !matches!(command, Command::Trace { .. }) {
        // A panic is one more way for a seed to fail, and its trace shows where.
        std::panic::set_hook(Box::new(|_| {}));
    }
    let passed = match command {
        Command::Run { seeds, flavour } => run(&seeds, flavour),
        Command::Trace {
            seed,
            without,
            flavour: Flavour { event_time, calling, operated, drilled, local, zoned, thin, stand_ins },
            verbose,
        } => {
            let failure = Trial {
                without,
                event_time,
                calling,
                operated,
                drilled,
                local,
                zoned,
                thin,
                stand_ins,
                verbosity: verbose.saturating_add(1),
            }
            .run(seed)
            .failure;
            // A long story is often piped to something that stops reading.
            _ = writeln!(
                std::io::stdout(),
                "seed {seed}: {}",
                failure.as_ref().map_or("passed".to_owned(), ToString::to_string)
            );
            failure.is_none()
        }
        Command::Without { safeguard, seeds } => {
            take_away(&safeguard.map_or(Safeguard::VARIANTS.to_vec(), |safeguard| vec![safeguard]), &seeds)
        }
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run(
    seeds: &Seeds,
    Flavour { event_time, calling, operated, drilled, local, zoned, thin, stand_ins }: Flavour,
) -> bool {
    let summary = Trial { event_time, calling, operated, drilled, local, zoned, thin, stand_ins, ..Trial::default() }
        .run_all(seeds.range());
    for moment in Moment::all().chain(Operation::all().filter(|_| operated)) {
        println!("{moment:24}{:>12}", summary.counts.get(&moment).unwrap_or(&0));
    }
    let flags = [
        (event_time, " --event-time"),
        (calling, " --calling"),
        (operated, " --operated"),
        (drilled, " --drilled"),
        (local, " --local"),
        (zoned, " --zoned"),
        (thin, " --thin"),
        (stand_ins, " --stand-ins"),
    ];
    show(&summary.failures, &flags.map(|(is_set, flag)| if is_set { flag } else { "" }).concat());
    println!("{} of {} seeds failed", summary.failures.len(), seeds.seeds);
    summary.failures.is_empty()
}

/// Prints the commands that replay the first few failures of each kind.
fn show(failures: &BTreeMap<u64, Failure>, flags: &str) {
    for kind in FailureKind::VARIANTS {
        for (seed, failure) in failures.iter().filter(|(_, failure)| failure.kind == *kind).take(FAILURES_SHOWN) {
            println!("make sim ARGS='trace {seed}{flags}'    # {failure}");
        }
    }
}

fn take_away(safeguards: &[Safeguard], seeds: &Seeds) -> bool {
    let kinds: String = FailureKind::VARIANTS.iter().map(|kind| format!(" {kind:?} |")).collect();
    println!("| without | seeds |{kinds} first seed |\n|{}", " --- |".repeat(FailureKind::VARIANTS.len() + 3));
    let mut all_caught = true;
    for &safeguard in safeguards {
        let failures = Trial { without: Some(safeguard), ..Trial::default() }.run_all(seeds.range()).failures;
        let count = |kind: &FailureKind| failures.values().filter(|failure| failure.kind == *kind).count();
        let counts: String = FailureKind::VARIANTS.iter().map(|kind| format!(" {} |", count(kind))).collect();
        let first = failures.keys().next().map_or("none".to_owned(), u64::to_string);
        println!("| {safeguard:?} | {} |{counts} {first} |", seeds.seeds);
        if safeguards.len() == 1 {
            show(&failures, &format!(" --without {safeguard:?}"));
        }
        all_caught &= !failures.is_empty();
    }
    all_caught
}

fn parse_safeguard(name: &str) -> Result<Safeguard, String> {
    let is_named = |safeguard: &Safeguard| format!("{safeguard:?}").eq_ignore_ascii_case(&name.replace('-', ""));
    Safeguard::VARIANTS
        .iter()
        .copied()
        .find(is_named)
        .ok_or_else(|| format!("the safeguards are {:?}", Safeguard::VARIANTS))
}

//! Kestrel scores card payments through twelve stages, from an acknowledged payment to a committed verdict.
//!
//! Each stage folds its choices (clock readings, random words, answers, arrival order, timers) into state that later
//! verdicts expose. A recovery that differs in a single choice breaks a chain, which a checker can see from outside.

mod hash;
mod records;
mod risk;
mod stages;
#[cfg(test)]
mod tests;
mod words;

use risk::RiskService;
use std::process::ExitCode;
use std::time::Duration;
use tarn::format::Raw;
use tarn::{Job, KeyEncoding, Lookup};
use words::Words;

/// Scores card payments through twelve stages
#[derive(clap::Parser)]
struct Arguments {
    /// The risk service's address
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:7171", value_parser = risk::parse_address)]
    risk: String,
    /// Goes in front of the names of the job and its streams
    #[arg(long, value_name = "TOPIC-PREFIX", default_value = "")]
    prefix: String,
    /// The size of each card's profile, which holds an 8-byte word for each recent payment
    #[arg(long, value_name = "BYTES", default_value_t = 256, value_parser = clap::value_parser!(u32).range(8..=1 << 24))]
    profile_bytes: u32,
    /// How many payments in a thousand the risk service is asked about
    #[arg(long, value_name = "N", default_value_t = 100, value_parser = clap::value_parser!(u64).range(0..=1000))]
    sample_permille: u64,
    /// How long to wait for the risk service
    #[arg(long, value_name = "DURATION", default_value = "1s", value_parser = humantime::parse_duration)]
    lookup_timeout: Duration,
    /// For trying upgrades: the job's version. Each one migrates every card's state, and changes no verdict
    #[arg(long, value_name = "N", default_value_t = 0)]
    job_version: u32,
}

fn kestrel(arguments: Arguments) -> Job {
    let Arguments { risk, prefix, profile_bytes, sample_permille, lookup_timeout, job_version } = arguments;
    let named = |name| format!("{prefix}{name}");
    let profile_words = u64::from(profile_bytes / 8);
    let risk_service = Lookup::new(RiskService::new(risk))
        .timeout(lookup_timeout)
        .concurrency(8192)
        .backoff(Duration::from_millis(2), Duration::from_millis(20));

    let job = Job::new(named("kestrel"));
    job.per_process_argument("--risk");
    job.key_encoding(KeyEncoding::LittleEndian);
    job.version(job_version);
    (1..=job_version).for_each(|since| job.migrate("velocity", since, |card: stages::Card| card));
    let (payments, bad_payments) = job.source_with_rejects("decode", &named("payments"), Words);
    let (flags, bad_flags) = job.source_with_rejects("decode-flags", &named("flags"), Words);
    bad_payments.sink(&named("rejects"), Raw);
    bad_flags.sink(&named("rejects"), Raw);

    payments
        .map("stamp", stages::stamp)
        .key_by(|payment| payment.card)
        .map_with_state("velocity", move |payment, card, _| stages::velocity(payment, card, profile_words))
        .map("sample", stages::sample)
        .lookup("lookup", risk_service, move |case| stages::ask_risk(case, sample_permille), stages::note_risk)
        .map_with_state("history", stages::history)
        .key_by(|(payment, ..)| payment.merchant)
        .merge(flags.key_by(|flag: &records::Flag| flag.merchant))
        .process("merge", stages::merge)
        .map_with_state("merchant", stages::merchant)
        .key_by(|(payment, ..)| payment.terminal)
        .process_with_timers("terminal", stages::terminal, stages::end_burst)
        .key_by(|(payment, ..)| payment.card)
        .reorder("reorder", 1, |(_, card, ..)| card.n)
        .map_with_state("score", stages::score)
        .map("decide", stages::decide)
        .sink(&named("verdicts"), Words);
    job
}

fn main() -> ExitCode {
    tarn::main(kestrel)
}

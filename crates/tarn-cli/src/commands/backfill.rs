//! `tarn backfill`: its flags, its progress bar and its report.

use super::counted;
use crate::run::Job;
use anyhow::Result;
use clap::builder::NonEmptyStringValueParser;
use indicatif::{ProgressBar, ProgressStyle};
use std::ffi::OsString;
use std::io::{self, Write};
use std::num::NonZero;
use std::time::{Duration, Instant};
use tarn_backfill::{FileFormat, Order, Progress, Report};
use tarn_connectors::StartingOffsets;
use tarn_runtime::settings::{Given, parse_duration, parse_pair, parse_size};
use tokio::task::block_in_place;

/// All records pass through this command, which cannot keep many more processes busy.
const DEFAULT_PARALLELISM_MAX: usize = 8;
const PROCESS_MEMORY_BYTES_MIN: u64 = 8 << 20;

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("result").args(["outputs", "save"]).required(true).multiple(true)))]
pub struct Options {
    /// Read this stream from Parquet, CSV or JSON lines: a file, a folder or a pattern, on disk or in s3://
    #[arg(long = "input", value_name = "STREAM=FILES", value_parser = parse_pair, required = true)]
    inputs: Vec<(String, String)>,
    /// Write this stream or table to a folder that is new or empty, or to s3://bucket/prefix
    #[arg(long = "output", value_name = "STREAM=FOLDER", value_parser = parse_pair)]
    outputs: Vec<(String, String)>,
    /// Write a savepoint for `tarn run --from`. Open windows and timers are then left for the live job
    #[arg(long, value_name = "URL", value_parser = NonEmptyStringValueParser::new())]
    save: Option<String>,
    /// Give each call of this lookup the same answer, as JSON, or `timeout`, and do not call its service
    #[arg(long = "stub", value_name = "LOOKUP=ANSWER", value_parser = parse_pair)]
    stubs: Vec<(String, String)>,
    /// Let this lookup make calls that may write. Each run of a backfill makes them anew, with idempotency keys of its own
    #[arg(long = "allow-writes", value_name = "LOOKUP")]
    writers: Vec<String>,
    /// The column that has the times of a stream whose source is not timed
    #[arg(long = "time", value_name = "STREAM=COLUMN", value_parser = parse_pair)]
    times: Vec<(String, String)>,
    /// The column that has the keys of a table, if that is not `key`; several, with commas, make a tuple
    #[arg(long = "key", value_name = "STREAM=COLUMN", value_parser = parse_pair)]
    keys: Vec<(String, String)>,
    /// The zone of the files' times that name none, such as UTC or Europe/Copenhagen
    #[arg(long, value_name = "ZONE", allow_hyphen_values = true)]
    time_zone: Option<String>,
    /// What CSV files have for a null, such as '\N', NULL or ''. It is needed only where a cell could be read in two ways
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    null: Option<String>,
    /// Take only the rows before this time, and have the live job take only the records from then on
    #[arg(long, value_name = "TIME", value_parser = parse_time_us)]
    until: Option<u64>,
    /// With --save, the field that tells a stream's records apart, if that is not `id`
    #[arg(long = "id", value_name = "STREAM=FIELD", value_parser = parse_pair)]
    ids: Vec<(String, String)>,
    /// With --save, says that the live job will read no record of this stream that the files have
    #[arg(long = "no-overlap", value_name = "STREAM")]
    without_overlap: Vec<String>,
    /// Let records meet this table's rows of other times than their own, where they would otherwise be refused
    #[arg(long = "inexact-join", value_name = "STREAM")]
    inexact_joins: Vec<String>,
    /// How outputs are written
    #[arg(long, value_name = "FORMAT", default_value = "parquet", value_parser = ["parquet", "jsonl"])]
    format: String,
    /// How many processes run the job; by default one for each core, up to 8
    #[arg(long, value_name = "N")]
    parallelism: Option<NonZero<u8>>,
    /// How much state and input to hold in memory; the rest is in TMPDIR meanwhile
    #[arg(long, value_name = "SIZE", default_value = "1GiB", value_parser = parse_size)]
    memory: u64,
    /// Take the records of this much time in one batch, which is quicker; by default each time has its own
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    clock_step: Option<Duration>,
    /// Move the watermark at least this often, by the records' times
    #[arg(long, value_name = "DURATION", default_value = "1h", value_parser = parse_duration)]
    watermark_step: Duration,
    #[command(flatten)]
    sql: crate::run::sql::Argument,
    /// The job's binary, or `python SCRIPT`, and its own arguments
    #[arg(last = true, required_unless_present = "sql", value_name = "JOB")]
    job: Vec<OsString>,
}

/// A bar on a terminal, and a few lines anywhere else.
struct Display {
    bar: ProgressBar,
    started: Instant,
}

pub fn run(options: Options) -> Result<()> {
    // Records and state are as private here as in the job's own folder.
    rustix::process::umask(rustix::fs::Mode::RWXG | rustix::fs::Mode::RWXO);
    let cores = std::thread::available_parallelism()?.get().min(DEFAULT_PARALLELISM_MAX) as u32;
    let parallelism = options.parallelism.map_or(cores, |count| count.get().into());
    let least_mib = (PROCESS_MEMORY_BYTES_MIN * u64::from(parallelism)) >> 20;
    anyhow::ensure!(
        options.memory >> 20 >= least_mib,
        "at a parallelism of {parallelism}, --memory must be {least_mib}MiB or more"
    );
    let order = Order {
        inputs: options.inputs,
        outputs: options.outputs,
        format: if options.format == "parquet" { FileFormat::Parquet } else { FileFormat::JsonLines },
        save: options.save,
        times: options.times,
        keys: options.keys,
        ids: options.ids,
        without_overlap: options.without_overlap,
        inexact_joins: options.inexact_joins,
        stubs: options.stubs,
        writers: options.writers,
        zone: options.time_zone,
        null: options.null,
        until_us: options.until,
        clock_step_us: options.clock_step.unwrap_or_default().as_micros() as u64,
        watermark_step_us: options.watermark_step.as_micros() as u64,
        parallelism,
        memory_bytes: options.memory,
    };
    let job = Job::new(options.sql.or(options.job))?;
    // Its workers reach none of the live job's stores, which the environment may name.
    let mut given = Given::default();
    given.set_default("encrypted-network", "true");
    let command = || job.command("backfill-worker", &given).into_std();
    let style = ProgressStyle::with_template("{msg:24} {wide_bar} {percent:>3}%  {eta:>3} left")?;
    let display = Display { bar: ProgressBar::no_length().with_style(style), started: Instant::now() };
    let scratch = super::scratch::Scratch::new(&std::env::temp_dir(), "tarn-backfill-")?;
    tempfile::env::override_temp_dir(scratch.dir()).expect("a process runs one command");
    let outcome = block_in_place(|| tarn_backfill::run(&order, &command, &display));
    display.bar.finish_and_clear();
    report(&order, outcome?, display.started.elapsed())
}

fn report(order: &Order, Report { read, written, watermark_us }: Report, elapsed: Duration) -> Result<()> {
    let mut out = io::stdout();
    for (stream, rows) in read {
        writeln!(out, "{stream}: read {}", counted(rows, "row"))?;
    }
    for (name, rows, place) in written {
        match place {
            Some(url) => writeln!(out, "{name}: wrote {} to {url}", counted(rows, "row"))?,
            None if rows > 0 => writeln!(out, "{name}: dropped {}, since it has no --output", counted(rows, "row"))?,
            None => {}
        }
    }
    if let Some(time_us) = watermark_us {
        let time = StartingOffsets::Timestamp(time_us / 1000);
        writeln!(out, "the watermark is at {time}; what waits for a later one will come out of the live job")?;
    }
    let next = order.save.as_ref().map(|url| format!("; start the live job with `tarn run --from {url}`"));
    Ok(writeln!(out, "the backfill is complete, after {:.1} s{}", elapsed.as_secs_f32(), next.unwrap_or_default())?)
}

fn parse_time_us(text: &str) -> Result<u64, &'static str> {
    match text.parse() {
        Ok(StartingOffsets::Timestamp(time_ms)) => Ok(time_ms * 1000),
        _ => Err("give a time with its zone, such as 2030-01-31T00:00:00Z"),
    }
}

impl Progress for Display {
    fn begin(&self, phase: &str, total: u64) {
        self.bar.reset();
        self.bar.set_length(total.max(1));
        self.bar.set_message(phase.to_owned());
    }

    fn advance(&self, done: u64) {
        let mut percents = [0; 2];
        self.bar.update(|bar| {
            percents = [0, done].map(|more| (bar.pos() + more) * 4 / bar.len().unwrap_or(1) * 25);
            bar.set_pos(bar.pos() + done);
        });
        if self.bar.is_hidden() && percents[1] > percents[0] {
            self.note(&format!("{}: {}%", self.bar.message(), percents[1]));
        }
    }

    fn note(&self, news: &str) {
        // Progress is only a courtesy, so the command goes on if nobody can be told.
        let _ = self.bar.suspend(|| writeln!(io::stderr(), "{:6.1} s  {news}", self.started.elapsed().as_secs_f32()));
    }
}

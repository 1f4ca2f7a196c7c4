//! The binary of every SQL job: `tarn-sql FILE worker|coordinator|describe [settings]`. The `tarn` command runs it.

use anyhow::{Context, Result, anyhow};
use clap::{Parser, Subcommand};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use tarn_runtime::{Arguments, Command};
use tarn_sql::Compiled;

/// A Tarn job in SQL. To run it on this machine: tarn run FILE
#[derive(Parser)]
#[command(name = "tarn-sql", version)]
struct CommandLine {
    /// The job's statements
    file: PathBuf,
    /// Read them from this copy instead. The launcher keeps one, since the file may be edited while the job runs
    #[arg(long, hide = true)]
    kept: Option<PathBuf>,
    #[command(subcommand)]
    order: Order,
}

#[derive(Subcommand)]
enum Order {
    /// Show the stages, and how long each keeps state
    Stages,
    #[command(flatten)]
    Process(Box<Command>),
}

fn main() -> ExitCode {
    let line = CommandLine::try_parse().unwrap_or_else(|error| tarn_runtime::settings::without_passwords(error).exit());
    run(line).unwrap_or_else(|error| tarn_runtime::exit_code(Err(error)))
}

fn run(CommandLine { file, kept, order }: CommandLine) -> Result<ExitCode> {
    let compiled = compile(&file, kept.as_deref().unwrap_or(&file))?;
    let Order::Process(command) = order else { return show(compiled).map(|()| ExitCode::SUCCESS) };
    let mut arguments = Arguments::default();
    arguments.add("the SQL".to_owned(), [format!("{:016x}", compiled.digest).as_ref()]);
    compiled.job.follow(&command);
    Ok(tarn::interpreter::run_process(*command, compiled.job.build()?, arguments))
}

fn compile(file: &Path, contents: &Path) -> Result<Compiled> {
    let bytes = std::fs::read(contents).with_context(|| format!("cannot read {}", file.display()))?;
    let text = str::from_utf8(tarn::format::without_byte_order_mark(&bytes)).ok().filter(|text| !text.contains('\0'));
    let text = text.with_context(|| format!("{} is not in UTF-8; save it so", file.display()))?;
    // The parser ends a comment only at a line feed.
    let text = &if text.trim_end().contains('\n') { text.to_owned() } else { text.replace('\r', "\n") };
    let name = file.file_stem().unwrap_or_default().to_string_lossy();
    tarn_sql::compile(&name, text).map_err(|refusal| anyhow!(refusal.show(&file.to_string_lossy(), text)))
}

fn show(Compiled { job, kept, .. }: Compiled) -> Result<()> {
    let (plan, mut out) = (job.build()?.plan(1), io::stdout());
    let width = plan.vertices.iter().flat_map(|it| &it.stages).map(|it| it.chars().count()).max().unwrap_or(0);
    writeln!(out, "{:width$}  keeps", "stage")?;
    for stage in plan.vertices.iter().flat_map(|it| &it.stages) {
        writeln!(out, "{stage:width$}  {}", kept.iter().find(|it| it.0 == *stage).map_or("nothing", |it| &it.1))?;
    }
    let written = Vec::from_iter(plan.outputs.iter().chain(plan.tables().map(|(_, table)| &table.name)).cloned());
    Ok(writeln!(out, "job {} can run, and writes {}", plan.name, written.join(", "))?)
}

//! A job in several versions, for the tests of upgrades. It numbers each key's messages, and echoes each one later.

use std::process::ExitCode;
use std::time::Duration;
use tarn::collections::ListState;
use tarn::format::Json;
use tarn::{Data, Job, Table};

const ECHO_DELAY: Duration = Duration::from_secs(3);

/// Counts messages.
#[derive(clap::Parser)]
struct Arguments {
    /// Version 2 counts in a wider type, and adds a stage.
    #[arg(long, default_value = "1")]
    release: u32,
    /// Leaves out the migration that version 2 needs.
    #[arg(long)]
    careless: bool,
    /// Has a migration that fails, which no plan can show.
    #[arg(long)]
    broken: bool,
    /// Adds no stage in version 2.
    #[arg(long)]
    same_stages: bool,
    /// Has dead letters, and sends there each message whose number is a multiple of this.
    #[arg(long)]
    fails_every: Option<u64>,
    /// Changes nothing but the id of the job's logic.
    #[arg(long)]
    note: Option<String>,
    /// The name of the stage that counts.
    #[arg(long, default_value = "count")]
    stage: String,
    /// The streams that it writes, each with all its output.
    #[arg(long, default_value = "out")]
    output: Vec<String>,
    /// A table that it also writes, with a row for each message.
    #[arg(long)]
    table: Option<String>,
    /// Also keeps a list for each key, whose numbers have this many bits.
    #[arg(long)]
    list_bits: Option<u32>,
}

#[derive(Clone, serde::Serialize, serde::Deserialize)]
struct Row {
    message: u64,
}

/// Writes `[key, message, count]` for each `[key, message]`, and later `[key]`.
fn describe<Count: Data + Default + Copy + Into<u64> + From<u8> + std::ops::AddAssign>(
    job: &Job,
    arguments: &Arguments,
) {
    let keyed = job.source("read", "in", Json).key_by(|(key, _): &(u64, u64)| *key);
    // The new stage comes first and has a key_by of its own, so every slot and task is numbered anew.
    let keyed = match arguments.release {
        _ if arguments.release == 1 || arguments.same_stages => keyed,
        _ => {
            let remember = |message: (u64, u64), last: &mut u64, _: &mut tarn::Context<u64>| {
                *last = message.1;
                message
            };
            keyed.map_with_state("new", remember).key_by(|(key, _)| *key).map_with_state("newer", remember)
        }
    };
    let fails_every = arguments.fails_every.inspect(|_| job.dead_letters("dead"));
    let list_bits = arguments.list_bits;
    let counted = keyed.process_with_timers(
        &arguments.stage,
        move |(key, message), count: &mut Count, cx| {
            assert!(fails_every.is_none_or(|every| message % every > 0), "the model is bad");
            *count += 1.into();
            match list_bits {
                Some(32) => cx.list(ListState::new("list")).push(&0u32),
                Some(_) => cx.list(ListState::new("list")).push(&0u64),
                None => {}
            }
            cx.set_timer(ECHO_DELAY);
            Some(vec![key, message, (*count).into()])
        },
        |_, cx| Some(vec![cx.key()]),
    );
    arguments.output.iter().for_each(|stream| counted.clone().sink(stream, Json));
    if let Some(table) = &arguments.table {
        let row = |values: Vec<u64>, _: &mut tarn::Context<u64>| values.get(1).map(|&message| Row { message });
        counted.flat_map("row", row).sink_to_table(Table::insert(table));
    }
}

/// It is also the end of the `main` of `tally_later`.
pub fn main() -> ExitCode {
    tarn::main(|arguments: Arguments| {
        let job = Job::new("tally");
        job.version(arguments.release);
        if arguments.release == 1 {
            describe::<u32>(&job, &arguments);
        } else {
            describe::<u64>(&job, &arguments);
            if arguments.broken {
                job.migrate(&arguments.stage, 2, |_: u32| -> u64 { panic!("the migration is broken") });
            } else if !arguments.careless {
                job.migrate(&arguments.stage, 2, |count: u32| u64::from(count));
            }
        }
        job
    })
}

//! A job whose stages misbehave when a message tells them to. Each message is `[key, order, number]`.

use std::collections::HashSet;
use std::hint::black_box;
use std::process::ExitCode;
use std::time::{Duration, SystemTime};
use tarn::Job;
use tarn::collections::ListState;
use tarn::format::Json;

const SEEN: ListState<u64> = ListState::new("seen");

/// Obeys its messages.
#[derive(clap::Parser)]
struct Arguments {
    /// Sets records that fail aside, in the stream `failed`.
    #[arg(long)]
    dead_letters: bool,
    /// Treats every order as one to do nothing.
    #[arg(long)]
    fixed: bool,
    /// Puts a key_by between the stage that obeys and the sink.
    #[arg(long)]
    shuffle: bool,
}

type Order = (u64, String, u64);

fn recurse(depth: u64) -> u64 {
    if black_box(depth) == u64::MAX { 0 } else { black_box(recurse(depth + 1)) + 1 }
}

/// Gives `[number, text]` once, or for an order to multiply, once for each lower number.
fn obey(order: &str, number: u64) -> impl Iterator<Item = (u64, String)> + use<> {
    let (mut numbers, mut text) = (number..number + 1, String::new());
    match order {
        "loop" => while black_box(true) {},
        "recurse" => _ = recurse(0),
        "abort" => std::process::abort(),
        "dawdle" => std::thread::sleep(Duration::from_millis(number)),
        "multiply" => numbers = 0..number,
        "multiply widely" => (numbers, text) = (0..number, "x".repeat(64)),
        "swell" => text = "x".repeat(number as usize),
        "hash" => text = format!("{:?}", (0..20).collect::<HashSet<u8>>()),
        _ => {}
    }
    numbers.map(move |number| (number, text.clone()))
}

fn main() -> ExitCode {
    tarn::main(|Arguments { dead_letters, fixed, shuffle }| {
        let job = Job::new("unruly");
        if dead_letters {
            job.dead_letters("failed");
        }
        let obeyed = job
            .source("read", "in", Json)
            .key_by(|(key, ..): &Order| *key)
            .process("remember", |(_, order, number): Order, stamp: &mut u64, cx| {
                if order == "stamp" {
                    *stamp = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
                }
                let draw = cx.random();
                let mut seen = cx.list(SEEN);
                seen.push(&draw);
                let number = if order == "count" { seen.len() as u64 } else { number };
                Some((order, number))
            })
            .flat_map("obey", move |(order, number): (String, u64), _| obey(if fixed { "" } else { &order }, number));
        match shuffle {
            true => obeyed.key_by(|(number, _)| *number).map("pass", |record, _| record).sink("out", Json),
            false => obeyed.sink("out", Json),
        }
        job
    })
}

//! A job whose stages misbehave when a message tells them to. Each message is `[key, order, number]`.

use rustix::process::{Signal, getpid, kill_process};
use std::collections::HashSet;
use std::hint::black_box;
use std::path::Path;
use std::process::ExitCode;
use std::time::{Duration, SystemTime};
use tarn::collections::ListState;
use tarn::format::Json;
use tarn::{CallId, Job, Lookup, Service};

const SEEN: ListState<u64> = ListState::new("seen");
const HOARD: ListState<String> = ListState::new("hoard");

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
    /// Has a lookup's service obey, in place of the stage.
    #[arg(long)]
    service: bool,
    /// Has the source's own task obey, with no key_by.
    #[arg(long)]
    at_source: bool,
}

type Order = (u64, String, u64);

fn recurse(depth: u64) -> u64 {
    if black_box(depth) == u64::MAX { 0 } else { black_box(recurse(depth + 1)) + 1 }
}

/// Sleeps, and then waits for a file to appear.
fn dawdle(millis: u64, release: &Path) {
    std::thread::sleep(Duration::from_millis(millis));
    while !release.exists() {
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// Gives `[number, text]` once, or for an order to multiply, once for each lower number.
fn obey(order: &str, number: u64) -> impl Iterator<Item = (u64, String)> + use<> {
    let (mut numbers, mut text) = (number..number + 1, String::new());
    match order {
        "loop" => while black_box(true) {},
        "recurse" => _ = recurse(0),
        "abort" => std::process::abort(),
        // SAFETY: none. It does what a bug in a C library would.
        #[expect(unsafe_code)]
        "stray" => unsafe { black_box(std::ptr::dangling_mut::<u8>()).write_volatile(1) },
        "stray in a pool" => _ = stray_apart("pool").join(),
        "sleep beside a stray" => {
            let _unawaited = stray_apart("bystander");
            std::thread::sleep(Duration::MAX)
        }
        // As the kernel would, for its memory.
        "vanish" => kill_process(getpid(), Signal::KILL).unwrap(),
        "stall one process" if std::process::id() == number as u32 => std::thread::sleep(Duration::MAX),
        "multiply" => numbers = 0..number,
        "multiply widely" => (numbers, text) = (0..number, "x".repeat(64)),
        "swell" => text = "x".repeat(number as usize),
        "hash" => text = format!("{:?}", (0..20).collect::<HashSet<u8>>()),
        _ if order.strip_prefix("abort for ").is_some_and(|path| std::fs::remove_file(path).is_ok()) => {
            std::process::abort()
        }
        _ if let Some((fuse, orders)) = order.strip_prefix("once for ").and_then(|rest| rest.split_once(": "))
            && std::fs::remove_file(fuse).is_ok() =>
        {
            orders.split("; ").flat_map(|order| obey(order, number)).for_each(drop)
        }
        _ if let Some(thread) = order.strip_prefix("stray as ") => _ = stray_apart(thread).join(),
        _ if let Some(path) = order.strip_prefix("dawdle until ") => dawdle(number, Path::new(path)),
        _ if let Some(path) = order.strip_prefix("knock and dawdle until ") => {
            std::fs::write(Path::new(path).with_file_name("knock"), "").unwrap();
            dawdle(number, Path::new(path))
        }
        _ => {}
    }
    numbers.map(move |number| (number, text.clone()))
}

fn stray_apart(thread: &str) -> std::thread::JoinHandle<()> {
    std::thread::Builder::new().name(thread.into()).spawn(|| obey("stray", 0).for_each(drop)).unwrap()
}

struct Obedient;

impl Service for Obedient {
    type Request = Order;
    type Answer = ();

    async fn call(&self, (_, order, number): &Order, _: CallId) -> Result<(), tarn::Error> {
        if order == "loop apart" {
            tokio::spawn(async { obey("loop", 0).for_each(drop) }).await?;
        }
        obey(order, *number).for_each(drop);
        Ok(())
    }

    fn only_reads(&self, _: &Self::Request) -> bool {
        true
    }
}

fn main() -> ExitCode {
    tarn::main(|Arguments { dead_letters, fixed, shuffle, service, at_source }| {
        let job = Job::new("unruly");
        if dead_letters {
            job.dead_letters("failed");
        }
        let orders = job.source("read", "in", Json);
        if at_source {
            orders.flat_map("obey", |(_, order, number): Order, _| obey(&order, number)).sink("out", Json);
            return job;
        }
        let orders = orders.key_by(|(key, ..): &Order| *key);
        if service {
            let ask = move |order: &Order| Some(if fixed { Order::default() } else { order.clone() });
            orders.lookup("obey", Lookup::new(Obedient), ask, |(.., number), _| (number, ())).sink("out", Json);
            return job;
        }
        let obeyed = orders
            .process("remember", move |(_, order, number): Order, stamp: &mut u64, cx| {
                match &order[..] {
                    "stamp" if !fixed => *stamp = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs(),
                    "sign" if !fixed => *stamp = std::process::id().into(),
                    "hoard" => (0..number).for_each(|_| cx.list(HOARD).push(&"x".repeat(1 << 20))),
                    _ => {}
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

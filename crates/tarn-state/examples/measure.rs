//! Measures a primary and its standby under a skewed load: what each call costs for a row, and the longest that it took.
//!
//! `cargo run --release -p tarn-state --example measure -- --help`

use clap::Parser;
use futures::FutureExt;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use tarn_state::{PendingSnapshot, Pool, Result, Snapshot, State};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Each update changes one word of a profile and two small counters, in three slots of one row.
#[derive(Parser)]
struct Load {
    #[arg(long, default_value_t = 10_000_000)]
    keys: u64,
    /// Zipf's exponent, below 1.
    #[arg(long, default_value_t = 0.8)]
    skew: f64,
    #[arg(long, default_value_t = 256)]
    profile_bytes: usize,
    /// For the primary, and as much again for the standby.
    #[arg(long, default_value_t = 8192)]
    memory_mib: usize,
    #[arg(long, default_value_t = 30_000_000)]
    updates: u64,
    #[arg(long, default_value_t = 500)]
    updates_in_step: u64,
    #[arg(long, default_value_t = 100)]
    steps_in_cut: u64,
    #[arg(long, default_value_t = 150)]
    cuts_in_snapshot: u64,
}

/// For each call: how long each one took.
#[derive(Default)]
struct Timings(BTreeMap<&'static str, Vec<Duration>>);

impl Timings {
    fn time<T>(&mut self, call: &'static str, work: impl FnOnce() -> T) -> T {
        let (started, outcome) = (Instant::now(), work());
        self.0.entry(call).or_default().push(started.elapsed());
        outcome
    }

    fn print(self, updates: u64) {
        println!("{:18} {:>10} {:>10} {:>11}", "call", "ns/update", "p99.9 ms", "longest ms");
        for (call, mut times) in self.0 {
            times.sort();
            let each_ns = times.iter().sum::<Duration>().as_nanos() as f64 / updates as f64;
            let [p999, longest] = [times.len() * 999 / 1000, times.len() - 1].map(|at| times[at].as_secs_f64() * 1e3);
            println!("{call:18} {each_ns:10.1} {p999:10.2} {longest:11.2}");
        }
    }
}

struct Run {
    load: Load,
    primary: State,
    standby: State,
    timings: Timings,
    random: u64,
}

impl Run {
    /// Draws from the continuous power law that approximates Zipf's, and scrambles the rank.
    fn draw_key(&mut self) -> [u8; 8] {
        self.random = self.random.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        let (share, power) = ((self.random >> 11) as f64 / (1u64 << 53) as f64, 1.0 - self.load.skew);
        let rank = (share * ((self.load.keys as f64).powf(power) - 1.0) + 1.0).powf(1.0 / power) as u64;
        rank.wrapping_mul(0x9E37_79B9_7F4A_7C15).to_le_bytes()
    }

    fn step(&mut self) -> Result<()> {
        let keys: Vec<_> = (0..self.load.updates_in_step).map(|_| self.draw_key()).collect();
        let (keys, mut rows): (Vec<_>, _) = (keys.iter().map(|key| &key[..]).collect(), Vec::new());
        let (state, mut profile) = (&mut self.primary, vec![0; self.load.profile_bytes]);
        self.timings.time("resolve", || state.resolve(&keys, &mut rows))?;
        self.timings.time("get and set", || {
            for row in rows {
                let count = state.get(row, 1).map_or(0, |count| u64::from_le_bytes(count.try_into().unwrap()));
                let word = (count + 1).wrapping_mul(0x94D0_49BB_1331_11EB).to_le_bytes();
                if let Some(old) = state.get(row, 0) {
                    profile.copy_from_slice(old);
                }
                let words = profile.as_chunks_mut().0;
                words[count as usize % words.len()] = word;
                state.set(row, 0, &profile);
                state.set(row, 1, &(count + 1).to_le_bytes());
                std::hint::black_box(state.get(row, 2));
                state.set(row, 2, &word);
            }
        });
        self.timings.time("end_step", || state.end_step());
        self.maintain()
    }

    fn maintain(&mut self) -> Result<()> {
        loop {
            let has_more = self.timings.time("maintain primary", || self.primary.maintain())?
                | self.timings.time("maintain standby", || self.standby.maintain())?;
            if !self.primary.is_congested() && !self.standby.is_congested() {
                return Ok(());
            } else if !has_more {
                self.timings.time("congested", || std::thread::sleep(Duration::from_millis(1)));
            }
        }
    }

    fn cut(&mut self) -> Result<()> {
        for chunk in self.timings.time("cut", || self.primary.cut(true)) {
            self.timings.time("apply", || self.standby.apply(&chunk))?;
            self.maintain()?;
        }
        Ok(())
    }

    fn finish(&mut self, pending: PendingSnapshot) -> Result<Snapshot> {
        let mut ready = Box::pin(pending.ready());
        loop {
            if let Some(snapshot) = ready.as_mut().now_or_never() {
                return snapshot;
            } else if !self.timings.time("maintain primary", || self.primary.maintain())? {
                std::thread::sleep(Duration::from_millis(1));
            }
        }
    }
}

/// The CPU time of this process or this thread, from its `stat` file.
fn cpu_seconds(of: &str) -> f64 {
    let stat = std::fs::read_to_string(format!("/proc/{of}/stat")).unwrap_or_default();
    let fields = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
    fields.skip(11).take(2).filter_map(|ticks| ticks.parse::<f64>().ok()).sum::<f64>() / 100.0
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let (load, disk) = (Load::parse(), tempfile::tempdir()?);
    let new_pool = {
        let memory_bytes = load.memory_mib << 20;
        move || Pool::new(memory_bytes)
    };
    let primary = State::create(&new_pool()?, disk.path().into());
    let standby = State::create(&new_pool()?, disk.path().into());
    let mut run = Run { load, primary, standby, timings: Timings::default(), random: 1 };

    let cuts = run.load.updates / run.load.updates_in_step / run.load.steps_in_cut;
    let mut checkpoint = None;
    for cut in 1..=cuts {
        (0..run.load.steps_in_cut).try_for_each(|_| run.step())?;
        run.cut()?;
        if cut % run.load.cuts_in_snapshot == 0 && cut < cuts {
            // The standby follows one snapshot behind, so that the primary has had time to write it.
            let next = (run.timings.time("snapshot", || run.primary.snapshot()), run.standby.mark());
            if let Some((pending, mark)) = checkpoint.replace(next) {
                let snapshot = run.finish(pending)?;
                run.standby.follow(mark, snapshot);
            }
        }
    }
    let pending = run.primary.snapshot();
    let snapshot = run.finish(pending)?;
    let updates = run.load.updates;
    run.timings.print(updates);
    let background_ns = (cpu_seconds("self") - cpu_seconds("thread-self")) * 1e9 / updates as f64;
    println!(
        "{:18} {background_ns:10.1}\nprimary {:?}\nstandby {:?}",
        "background CPU",
        run.primary.stats(),
        run.standby.stats()
    );

    let size_mib = snapshot.size_bytes() >> 20;
    let (started, opened) = (Instant::now(), State::open(&new_pool()?, &snapshot)?);
    println!("opened {size_mib} MiB with {} rows cached in {:.2?}", opened.stats().cached_rows, started.elapsed());
    Ok(())
}

//! Measures what one large state takes of a disk, and what its checkpoints would upload, under a skewed load.
//!
//! `cargo run --release -p tarn-state --example footprint -- --help`

use clap::Parser;
use futures::FutureExt;
use std::collections::VecDeque;
use std::path::Path;
use std::time::{Duration, Instant};
use tarn_state::{Pool, Result, Snapshot, State};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const STEP_ROWS: u64 = 200;
/// The last complete checkpoint, and the one that is being uploaded.
const SNAPSHOTS_HELD: usize = 2;

/// Loads every key, and then overwrites rows as fast as the state lets it. Files go in `TMPDIR`.
#[derive(Parser)]
struct Load {
    #[arg(long, default_value_t = 500_000)]
    keys: u64,
    #[arg(long, default_value_t = 2048)]
    row_bytes: usize,
    /// How much of a row an update changes [default: all]
    #[arg(long)]
    changed_bytes: Option<usize>,
    /// The exponent of Zipf's law, below 1.
    #[arg(long, default_value_t = 0.8)]
    skew: f64,
    /// How many times larger than its memory the state is.
    #[arg(long, default_value_t = 6)]
    times_memory: usize,
    /// Updates between checkpoints, for each thousand keys. 50 is 4,200 a second for 30 s, on 5 GB.
    #[arg(long, default_value_t = 50)]
    interval_permille: u64,
    #[arg(long, default_value_t = 60)]
    checkpoints: usize,
    /// The least time between checkpoints.
    #[arg(long, default_value_t = 0)]
    interval_ms: u64,
}

fn write(state: &mut State, ranks: impl Iterator<Item = u64>, load: &Load) -> Result<()> {
    let keys = Vec::from_iter(ranks.map(|rank| rank.wrapping_mul(0x9E37_79B9_7F4A_7C15).to_be_bytes()));
    let mut rows = Vec::new();
    state.resolve(&Vec::from_iter(keys.iter().map(|key| &key[..])), &mut rows)?;
    for row in rows {
        let mut value = state.get(row, 0).map_or(vec![0; load.row_bytes], <[u8]>::to_vec);
        // As in a ring buffer, each update changes the next stretch.
        let (count, changed_bytes) = (value[0].wrapping_add(1), load.changed_bytes.unwrap_or(load.row_bytes));
        value[usize::from(count) % (load.row_bytes / changed_bytes) * changed_bytes..][..changed_bytes].fill(count);
        value[0] = count;
        state.set(row, 0, &value);
    }
    state.cut(false);
    while state.maintain()? || state.is_congested() {
        if state.is_congested() && !state.maintain()? {
            std::thread::sleep(Duration::from_millis(1));
        }
    }
    Ok(())
}

fn snapshot(state: &mut State) -> Result<Snapshot> {
    let mut ready = Box::pin(state.snapshot().ready());
    loop {
        if let Some(snapshot) = ready.as_mut().now_or_never() {
            return snapshot;
        } else if !state.maintain()? {
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}

/// The length of the files in `dir`.
fn disk_bytes(dir: &Path) -> u64 {
    std::fs::read_dir(dir).into_iter().flatten().flatten().filter_map(|entry| Some(entry.metadata().ok()?.len())).sum()
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let (load, disk) = (Load::parse(), tempfile::tempdir()?);
    let size_bytes = load.keys as usize * load.row_bytes;
    let mut state = State::create(&Pool::new(size_bytes / load.times_memory)?, disk.path().into());
    let began = Instant::now();
    for first in (1..=load.keys).step_by(STEP_ROWS as usize) {
        write(&mut state, first..first + STEP_ROWS, &load)?;
    }
    let loaded_per_second = load.keys as f64 / began.elapsed().as_secs_f64();

    // The continuous power law that approximates Zipf's.
    let (mut random, power) = (1u64, 1.0 - load.skew);
    let mut ranks = std::iter::repeat_with(|| {
        random = random.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        ((random >> 11) as f64 / (1u64 << 53) as f64 * ((load.keys as f64).powf(power) - 1.0) + 1.0).powf(1.0 / power)
            as u64
    });
    let mut held = VecDeque::from([snapshot(&mut state)?]);
    let (mut used, mut uploaded, mut times) = (Vec::new(), Vec::new(), Vec::new());
    let steps = load.keys * load.interval_permille / 1000 / STEP_ROWS;
    for _ in 0..load.checkpoints {
        let began = Instant::now();
        for step in 0..steps {
            write(&mut state, ranks.by_ref().take(STEP_ROWS as usize), &load)?;
            let due = Duration::from_millis(load.interval_ms * (step + 1) / steps);
            std::thread::sleep(due.saturating_sub(began.elapsed()));
        }
        held.push_back(snapshot(&mut state)?);
        times.push(began.elapsed().as_secs_f64());
        used.push(disk_bytes(disk.path()) as f64 / size_bytes as f64);
        let [before, now] = [2, 1].map(|age| held[held.len() - age].list());
        let new = now.files().into_iter().filter(|file| !before.files().contains(file));
        uploaded.push(new.map(|file| file.size_bytes).sum::<u64>() as f64 / size_bytes as f64);
        held.drain(..=held.len() - SNAPSHOTS_HELD);
    }
    let updates = (steps * STEP_ROWS) as f64;
    let later = &uploaded[uploaded.len() / 2..];
    let later_share = later.iter().sum::<f64>() / later.len() as f64;
    let [(used, most_used), (uploaded, most_uploaded), (time, longest)] = [used, uploaded, times]
        .map(|all| (all.iter().sum::<f64>() / all.len() as f64, all.into_iter().fold(0.0, f64::max)));
    println!(
        "loaded {loaded_per_second:.0}/s, updated {:.0}/s (least {:.0}); as shares of the state: disk {used:.2} (most \
         {most_used:.2}), new in a checkpoint {uploaded:.3} (most {most_uploaded:.3})",
        updates / time,
        updates / longest
    );
    println!("new bytes for each update, in the second half: {:.0}", later_share * size_bytes as f64 / updates);
    Ok(())
}

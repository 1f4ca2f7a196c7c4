//! Runs one load on one store, and prints a line of JSON.
//!
//! A store is filled, aged until its merging is steady, and then measured: at full speed, at a set rate, and in a scan.
//! A sweep and a checkpoint come each time that a fiftieth of the keys could have changed. Unless it is `--cached`, the
//! store's pages are dropped from the page cache five times between sweeps, as on a worker that has no memory to spare.
//! The CPU time for dropping them is not counted.

mod engines;
mod loads;

use clap::Parser;
use engines::Engine;
use loads::{Kind, Load};
use rustix::time::{ClockId, clock_gettime};
use serde_json::{Value, json};
use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Flags {
    /// segments, threads (segments without io_uring), patched (RocksDB with merge operands) or whole (the release's).
    /// `dumps` compares the files of a state that fits in memory.
    engine: String,
    load: Kind,
    /// Lets the page cache hold the whole store.
    #[arg(long)]
    cached: bool,
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    /// How many sweeps to run at 4,200 operations a second.
    #[arg(long, default_value_t = 0)]
    paced: u64,
    #[arg(long, default_value = "target")]
    dir: PathBuf,
}

fn cpu_us(clock: ClockId) -> f64 {
    let time = clock_gettime(clock);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

/// CPU time, bytes read, bytes written and wall time.
fn measure(work: impl FnOnce()) -> [f64; 4] {
    let began = Instant::now();
    let usage = || {
        let io = std::fs::read_to_string("/proc/self/io").unwrap_or_default();
        let field = |name| io.lines().find_map(|line| line.strip_prefix(name)?.parse().ok()).unwrap_or(0.0);
        let wall_us = began.elapsed().as_secs_f64() * 1e6;
        [cpu_us(ClockId::ProcessCPUTime), field("read_bytes: "), field("write_bytes: "), wall_us]
    };
    let (before, (), after) = (usage(), work(), usage());
    std::array::from_fn(|place| after[place] - before[place])
}

struct Bench<'a> {
    flags: &'a Flags,
    dir: &'a Path,
    engine: Box<dyn Engine>,
    load: Load,
}

impl Bench<'_> {
    fn settle(&self) {
        while !self.engine.is_settled() {
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    /// Returns the length of the files, and the CPU time that this took.
    fn drop_pages(&self) -> (u64, f64) {
        let (began, mut size_bytes) = (cpu_us(ClockId::ThreadCPUTime), 0);
        for file in
            std::fs::read_dir(self.dir).unwrap().filter_map(|entry| std::fs::File::open(entry.ok()?.path()).ok())
        {
            size_bytes += file.metadata().unwrap().len();
            if !self.flags.cached {
                rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
            }
        }
        (size_bytes, cpu_us(ClockId::ThreadCPUTime) - began)
    }

    fn run(&mut self, sweeps: u64, reads: bool, rate: Option<f64>) -> Value {
        let step = if self.flags.load == Kind::Timers { 1 } else { rate.map_or(256, |rate| rate as u64 / 100) };
        let steps = (self.load.keys / 50 / 5).div_ceil(step);
        let (mut uploaded, began) = (HashSet::<_>::from_iter(self.engine.files()), Instant::now());
        let (mut count, mut uploaded_bytes, mut disk_bytes, mut memory_bytes, mut dropping_us) = (0.0, 0, 0, 0, 0.0);
        let [cpu, read, written, wall] = measure(|| {
            for _ in 0..sweeps {
                for _ in 0..5 {
                    let (size_bytes, took_us) = self.drop_pages();
                    (disk_bytes, dropping_us) = (disk_bytes.max(size_bytes), dropping_us + took_us);
                    for _ in 0..steps {
                        self.load.step(step, reads.then_some(&*self.engine));
                        count += step as f64;
                        let due = Duration::from_secs_f64(rate.map_or(0.0, |rate| count / rate));
                        std::thread::sleep(due.saturating_sub(began.elapsed()));
                    }
                }
                // Merging keeps up, as it does at a job's real pace. A store that lagged would write less.
                self.settle();
                self.load.sweep(&*self.engine);
                let new = self.engine.files().into_iter().filter(|file| uploaded.insert(file.clone()));
                uploaded_bytes += new.map(|(_, size_bytes)| size_bytes).sum::<u64>();
                memory_bytes = memory_bytes.max(self.engine.memory_bytes());
            }
        });
        let state_bytes = self.load.state_bytes() as f64;
        json!({
            "cpu_us": (cpu - dropping_us) / count, "read": read / count, "written": written / count,
            "uploaded": uploaded_bytes as f64 / count, "per_second": count / wall * 1e6,
            "disk": disk_bytes as f64 / state_bytes, "memory": memory_bytes as f64 / state_bytes,
        })
    }

    fn scan(&self) -> Value {
        self.settle();
        self.drop_pages();
        let mut rows = 0;
        let [cpu, _, _, wall] = measure(|| self.engine.scan(&mut |_, body| rows += u64::from(!body.is_empty())));
        assert_eq!(rows, self.load.rows());
        json!({"cpu_ns": cpu * 1e3 / rows as f64, "mb_per_second": self.load.state_bytes() as f64 / wall})
    }
}

/// Nanoseconds of CPU for each row, to write and to read back batches of 8 MB: as they are, and as segments.
fn dumps(mut load: Load, dir: &Path) -> Value {
    let (store, mut paths) = (tarn_segments::Store::new(&tarn_segments::Folder::new(dir.into())), Vec::new());
    let (mut dump_us, mut append_us, mut rows) = (0.0, 0.0, 0);
    let write = |batch: &[u8]| {
        paths.push(dir.join(paths.len().to_string()));
        dump_us += measure(|| {
            std::fs::write(paths.last().unwrap(), batch).unwrap();
            std::hint::black_box(crc_fast::crc32_iscsi(batch));
        })[0];
        append_us += measure(|| store.append(batch).unwrap())[0];
    };
    load.fill(write, 8 << 20);
    let mut count =
        |mut records: &[u8]| rows += std::iter::from_fn(|| tarn_segments::Record::take(&mut records)).count();
    let read_us = measure(|| {
        for dump in paths.iter().map(|path| std::fs::read(path).unwrap()) {
            std::hint::black_box(crc_fast::crc32_iscsi(&dump));
            count(&dump);
        }
    })[0];
    let mut scan = store.view().scan();
    let pages = std::iter::from_fn(|| Some(scan.page(1 << 20).unwrap()).filter(|page| !page.is_empty()));
    let scan_us = measure(|| pages.for_each(|page| count(&page)))[0];
    assert_eq!(rows as u64, 2 * load.rows());
    let each = |us: f64| us * 1e3 / load.rows() as f64;
    json!({"dump_ns": each(dump_us), "append_ns": each(append_us), "read_ns": each(read_us), "scan_ns": each(scan_us)})
}

fn main() {
    let flags = Flags::parse();
    let files = rustix::process::getrlimit(rustix::process::Resource::Nofile);
    rustix::process::setrlimit(
        rustix::process::Resource::Nofile,
        rustix::process::Rlimit { current: files.maximum, ..files },
    )
    .unwrap();
    let (dir, mut load) =
        (tempfile::tempdir_in(&flags.dir).unwrap(), Load::new(flags.load, flags.scale, flags.engine != "whole"));
    let mut line = json!({"engine": flags.engine, "load": format!("{:?}", flags.load), "cached": flags.cached});
    if flags.engine == "dumps" {
        line["dumps"] = dumps(load, dir.path());
    } else {
        let has_patches = flags.load == Kind::Patches && flags.engine != "whole";
        let engine = engines::open(&flags, dir.path(), load.state_bytes(), has_patches);
        load.fill(|batch| engine.append(batch), 32 << 20);
        engine.compact();
        let mut bench = Bench { flags: &flags, dir: dir.path(), engine, load };
        // About as long as it takes for every image to be rewritten once.
        let sweeps = if has_patches {
            300
        } else if flags.load == Kind::Timers {
            150
        } else {
            40
        };
        bench.run(sweeps, false, None);
        line["full"] = bench.run(sweeps, true, None);
        line["paced"] = if flags.paced > 0 { bench.run(flags.paced, true, Some(4200.0)) } else { Value::Null };
        line["scan"] = bench.scan();
    }
    println!("{line}");
}

//! Each machine measures itself, and sends the judge a datagram every second. One that is lost costs only precision.

use super::kernel::{Threads, Totals, threads_of, ticks_as_us};
use crate::clock::{micros, now_us};
use anyhow::Result;
use parking_lot::Mutex;
use procfs::process::Process;
use procfs::{CurrentSI, KernelStats};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashMap};
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

const INTERVAL: Duration = Duration::from_secs(1);
const NAP: Duration = Duration::from_millis(10);
const ECHO_PATIENCE: Duration = Duration::from_millis(100);

/// A machine's running totals.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Reading {
    pub host: String,
    /// The machine's own clock.
    pub at_us: u64,
    pub cores: usize,
    /// Of all that runs on it, the kernel included.
    pub cpu_us: u64,
    /// For which a virtual machine's cores were ready to run, and its host ran something else.
    pub stolen_us: u64,
    pub totals: Totals,
    /// Since the last reading: the longest by which the meter overslept. A machine that stands still shows here.
    pub stall_us: u64,
    /// The last reading's, if the judge answered in time.
    pub echo: Option<Echo>,
    /// Sent on its busiest interface, which spares counting twice what goes through a tunnel.
    pub packets: u64,
    pub bytes: u64,
    pub processes: BTreeMap<String, ProcessReading>,
    /// On the disk of its `--dir`.
    pub free_disk_bytes: u64,
    /// What each worker's folder takes of it.
    pub folders: BTreeMap<String, u64>,
}

/// The judge answers each reading with its clock.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Echo {
    pub round_trip_us: u64,
    /// Added to this machine's clock, it gives the judge's, to within half of the round trip.
    pub offset_us: i64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ProcessReading {
    pub pid: u32,
    pub cpu_us: u64,
    pub resident_bytes: u64,
    pub threads: BTreeMap<String, Threads>,
}

/// The processes and the folders to measure, by name.
pub struct Meter {
    dir: PathBuf,
    pids: Mutex<BTreeMap<String, u32>>,
    folders: Mutex<BTreeMap<String, PathBuf>>,
}

impl Meter {
    pub fn start(host: &str, dir: &Path, judge: SocketAddr) -> Arc<Meter> {
        let meter = Meter { dir: dir.to_owned(), pids: Mutex::default(), folders: Mutex::default() };
        let meter = Arc::new(meter);
        let (host, shared) = (host.to_owned(), meter.clone());
        thread::spawn(move || {
            let (mut stall_us, mut echo) = (0, None);
            loop {
                echo = shared.read(&host).and_then(|it| exchange(judge, &Reading { stall_us, echo, ..it })).ok();
                stall_us = nap_through(INTERVAL);
            }
        });
        meter
    }

    pub fn watch(&self, name: &str, pid: u32) {
        self.pids.lock().insert(name.to_owned(), pid);
    }

    pub fn watch_folder(&self, name: &str, path: PathBuf) {
        self.folders.lock().insert(name.to_owned(), path);
    }

    fn read(&self, host: &str) -> Result<Reading> {
        let KernelStats { total, cpu_time, .. } = KernelStats::current()?;
        let totals = Totals::read(&total);
        let sent = procfs::net::dev_status()?.into_values().map(|it| (it.sent_packets, it.sent_bytes));
        let (packets, bytes) = sent.max().unwrap_or_default();
        let disk = nix::sys::statvfs::statvfs(&self.dir)?;
        Ok(Reading {
            host: host.to_owned(),
            at_us: now_us(),
            cores: cpu_time.len(),
            cpu_us: totals.user_us + totals.system_us + totals.interrupt_us,
            totals,
            stall_us: 0,
            echo: None,
            stolen_us: ticks_as_us(total.steal.unwrap_or(0)),
            packets,
            bytes,
            free_disk_bytes: disk.blocks_available() * disk.fragment_size(),
            folders: self.folders.lock().iter().map(|(name, path)| (name.clone(), disk_bytes(path))).collect(),
            processes: self.pids.lock().iter().filter_map(|(name, &pid)| Some((name.clone(), read(pid)?))).collect(),
        })
    }
}

/// Each has a socket of its own, so that a late answer is not taken for the next.
fn exchange(judge: SocketAddr, reading: &Reading) -> Result<Echo> {
    let (socket, datagram) = (UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?, postcard::to_stdvec(reading)?);
    socket.set_read_timeout(Some(ECHO_PATIENCE))?;
    let (sent_us, mut clock) = (now_us(), [0; 8]);
    socket.send_to(&datagram, judge)?;
    socket.recv(&mut clock)?;
    let round_trip_us = now_us().saturating_sub(sent_us);
    Ok(Echo { round_trip_us, offset_us: u64::from_le_bytes(clock).wrapping_sub(sent_us + round_trip_us / 2) as i64 })
}

/// Sleeps in short naps, and gives the longest by which one was overslept.
fn nap_through(time: Duration) -> u64 {
    let (began, mut longest) = (Instant::now(), Duration::ZERO);
    while began.elapsed() < time {
        let lay_down = Instant::now();
        thread::sleep(NAP);
        longest = longest.max(lay_down.elapsed().saturating_sub(NAP));
    }
    micros(longest)
}

fn read(pid: u32) -> Option<ProcessReading> {
    let process = Process::new(pid as i32).ok()?;
    let stat = process.stat().ok()?;
    let (cpu_us, resident_bytes) = (ticks_as_us(stat.utime + stat.stime), stat.rss * procfs::page_size());
    Some(ProcessReading { pid, cpu_us, resident_bytes, threads: threads_of(&process) })
}

/// As `du` counts, with each file once however many links it has. Whatever vanishes meanwhile is passed over.
fn disk_bytes(folder: &Path) -> u64 {
    let (mut folders, mut blocks) = (vec![folder.to_owned()], HashMap::new());
    while let Some(folder) = folders.pop() {
        for entry in std::fs::read_dir(folder).into_iter().flatten().flatten() {
            let Ok(metadata) = entry.metadata() else { continue };
            blocks.insert(metadata.ino(), metadata.blocks());
            folders.extend(metadata.is_dir().then(|| entry.path()));
        }
    }
    blocks.values().sum::<u64>() * 512
}

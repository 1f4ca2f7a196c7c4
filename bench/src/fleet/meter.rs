//! Each machine measures itself, and sends the judge a datagram every second. One that is lost costs only precision.

use crate::clock::now_us;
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
use std::time::Duration;

const INTERVAL: Duration = Duration::from_secs(1);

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
    /// Sent on its busiest interface, which spares counting twice what goes through a tunnel.
    pub packets: u64,
    pub bytes: u64,
    pub processes: BTreeMap<String, ProcessReading>,
    /// On the disk of its `--dir`.
    pub free_disk_bytes: u64,
    /// What each worker's folder takes of it.
    pub folders: BTreeMap<String, u64>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ProcessReading {
    pub pid: u32,
    pub cpu_us: u64,
    pub resident_bytes: u64,
}

/// The processes and the folders to measure, by name.
pub struct Meter {
    dir: PathBuf,
    pids: Mutex<BTreeMap<String, u32>>,
    folders: Mutex<BTreeMap<String, PathBuf>>,
}

impl Meter {
    pub fn start(host: &str, dir: &Path, judge: SocketAddr) -> Result<Arc<Meter>> {
        let meter = Meter { dir: dir.to_owned(), pids: Mutex::default(), folders: Mutex::default() };
        let (meter, socket) = (Arc::new(meter), UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?);
        let (host, shared) = (host.to_owned(), meter.clone());
        thread::spawn(move || {
            loop {
                if let Ok(datagram) = shared.read(&host).and_then(|reading| Ok(postcard::to_stdvec(&reading)?)) {
                    _ = socket.send_to(&datagram, judge);
                }
                thread::sleep(INTERVAL);
            }
        });
        Ok(meter)
    }

    pub fn watch(&self, name: &str, pid: u32) {
        self.pids.lock().insert(name.to_owned(), pid);
    }

    pub fn watch_folder(&self, name: &str, path: PathBuf) {
        self.folders.lock().insert(name.to_owned(), path);
    }

    fn read(&self, host: &str) -> Result<Reading> {
        let KernelStats { total, cpu_time, .. } = KernelStats::current()?;
        let interrupts = total.irq.unwrap_or(0) + total.softirq.unwrap_or(0);
        let sent = procfs::net::dev_status()?.into_values().map(|it| (it.sent_packets, it.sent_bytes));
        let (packets, bytes) = sent.max().unwrap_or_default();
        let disk = nix::sys::statvfs::statvfs(&self.dir)?;
        Ok(Reading {
            host: host.to_owned(),
            at_us: now_us(),
            cores: cpu_time.len(),
            cpu_us: ticks_as_us(total.user + total.nice + total.system + interrupts),
            stolen_us: ticks_as_us(total.steal.unwrap_or(0)),
            packets,
            bytes,
            free_disk_bytes: disk.blocks_available() * disk.fragment_size(),
            folders: self.folders.lock().iter().map(|(name, path)| (name.clone(), disk_bytes(path))).collect(),
            processes: self.pids.lock().iter().filter_map(|(name, &pid)| Some((name.clone(), read(pid)?))).collect(),
        })
    }
}

fn read(pid: u32) -> Option<ProcessReading> {
    let stat = Process::new(pid as i32).ok()?.stat().ok()?;
    let (cpu_us, resident_bytes) = (ticks_as_us(stat.utime + stat.stime), stat.rss * procfs::page_size());
    Some(ProcessReading { pid, cpu_us, resident_bytes })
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

fn ticks_as_us(ticks: u64) -> u64 {
    ticks * 1_000_000 / procfs::ticks_per_second()
}

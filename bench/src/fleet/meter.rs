//! Each machine measures itself, and sends the judge a datagram every second. One that is lost costs only precision.

use crate::clock::now_us;
use anyhow::Result;
use parking_lot::Mutex;
use procfs::process::Process;
use procfs::{CurrentSI, KernelStats};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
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
    /// Sent on its busiest interface, which spares counting twice what goes through a tunnel.
    pub packets: u64,
    pub bytes: u64,
    pub processes: BTreeMap<String, ProcessReading>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ProcessReading {
    pub pid: u32,
    pub cpu_us: u64,
    pub resident_bytes: u64,
}

/// The processes to measure, by name.
#[derive(Default)]
pub struct Meter(Mutex<BTreeMap<String, u32>>);

impl Meter {
    pub fn start(host: &str, judge: SocketAddr) -> Result<Arc<Meter>> {
        let (meter, socket) = (Arc::new(Meter::default()), UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?);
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
        self.0.lock().insert(name.to_owned(), pid);
    }

    fn read(&self, host: &str) -> Result<Reading> {
        let KernelStats { total, cpu_time, .. } = KernelStats::current()?;
        let interrupts = total.irq.unwrap_or(0) + total.softirq.unwrap_or(0);
        let sent = procfs::net::dev_status()?.into_values().map(|it| (it.sent_packets, it.sent_bytes));
        let (packets, bytes) = sent.max().unwrap_or_default();
        Ok(Reading {
            host: host.to_owned(),
            at_us: now_us(),
            cores: cpu_time.len(),
            cpu_us: ticks_as_us(total.user + total.nice + total.system + interrupts),
            packets,
            bytes,
            processes: self.0.lock().iter().filter_map(|(name, &pid)| Some((name.clone(), read(pid)?))).collect(),
        })
    }
}

fn read(pid: u32) -> Option<ProcessReading> {
    let stat = Process::new(pid as i32).ok()?.stat().ok()?;
    let (cpu_us, resident_bytes) = (ticks_as_us(stat.utime + stat.stime), stat.rss * procfs::page_size());
    Some(ProcessReading { pid, cpu_us, resident_bytes })
}

fn ticks_as_us(ticks: u64) -> u64 {
    ticks * 1_000_000 / procfs::ticks_per_second()
}

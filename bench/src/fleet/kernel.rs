//! What the kernel has counted, for a machine and for a process's threads. Whatever it does not count is 0.

use procfs::process::Process;
use procfs::{CpuPressure, CpuTime, Current, IoPressure, MemoryPressure};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

const SECTOR_BYTES: u64 = 512;

/// A machine's running totals.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Totals {
    pub user_us: u64,
    pub system_us: u64,
    /// Mostly the network's.
    pub interrupt_us: u64,
    /// For which a core was idle while a thread waited for the disk.
    pub disk_wait_us: u64,
    /// For which some thread waited for a core, for the disk, or for memory.
    pub cpu_pressure_us: u64,
    pub disk_pressure_us: u64,
    pub memory_pressure_us: u64,
    /// For which the busiest disk had a request to serve, and what was written to it.
    pub disk_busy_us: u64,
    pub disk_written_bytes: u64,
    pub tcp_segments: u64,
    pub tcp_retransmissions: u64,
}

/// The running totals of a process's threads of one name. They fall when a thread ends.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Threads {
    pub user_us: u64,
    pub system_us: u64,
    /// For which they were ready, and waited for a core.
    pub queued_us: u64,
}

impl Totals {
    pub fn read(cpu: &CpuTime) -> Totals {
        let disks = procfs::diskstats().unwrap_or_default();
        let (disk_busy_ms, sectors) =
            disks.iter().map(|it| (it.time_in_progress, it.sectors_written)).max().unwrap_or_default();
        let (tcp_segments, tcp_retransmissions) =
            procfs::net::snmp().map_or((0, 0), |it| (it.tcp_out_segs, it.tcp_retrans_segs));
        Totals {
            user_us: ticks_as_us(cpu.user + cpu.nice),
            system_us: ticks_as_us(cpu.system),
            interrupt_us: ticks_as_us(cpu.irq.unwrap_or(0) + cpu.softirq.unwrap_or(0)),
            disk_wait_us: ticks_as_us(cpu.iowait.unwrap_or(0)),
            cpu_pressure_us: CpuPressure::current().map_or(0, |it| it.some.total),
            disk_pressure_us: IoPressure::current().map_or(0, |it| it.some.total),
            memory_pressure_us: MemoryPressure::current().map_or(0, |it| it.some.total),
            disk_busy_us: disk_busy_ms * 1000,
            disk_written_bytes: sectors * SECTOR_BYTES,
            tcp_segments,
            tcp_retransmissions,
        }
    }
}

/// By name without its digits. The first thread is `main`.
pub fn threads_of(process: &Process) -> BTreeMap<String, Threads> {
    let mut sums = BTreeMap::<String, Threads>::new();
    for task in process.tasks().into_iter().flatten().flatten() {
        let Ok(stat) = task.stat() else { continue };
        let name = if task.tid == task.pid { "main".to_owned() } else { stat.comm.replace(char::is_numeric, "") };
        let sum = sums.entry(name).or_default();
        sum.user_us += ticks_as_us(stat.utime);
        sum.system_us += ticks_as_us(stat.stime);
        sum.queued_us += task.schedstat().map_or(0, |it| it.run_delay / 1000);
    }
    sums.retain(|_, sum| sum.user_us + sum.system_us > 0);
    sums
}

pub fn ticks_as_us(ticks: u64) -> u64 {
    ticks * 1_000_000 / procfs::ticks_per_second()
}

//! What the engine's processes use, read from `/proc`.

use anyhow::Result;
use procfs::CurrentSI;
use procfs::net::TcpState;
use procfs::process::{FDTarget, Process, Stat, all_processes};
use std::collections::HashSet;
use std::net::SocketAddr;
use std::ops::{Add, Sub};

/// CPU time, user and system together.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cpu {
    /// Of the launcher, which serves the embedded log.
    pub launcher_seconds: f64,
    /// Of every worker and coordinator, living or dead.
    pub others_seconds: f64,
}

impl Cpu {
    /// Of all processes.
    pub fn seconds(self) -> f64 {
        self.launcher_seconds + self.others_seconds
    }

    /// What a launcher and its children have used since it started.
    pub(super) fn of_launcher(pid: u32) -> Result<Cpu> {
        let launcher = Process::new(pid as i32)?;
        let reaped_ticks = |stat: &Stat| (stat.cutime + stat.cstime) as u64;
        let seconds = |ticks: u64| ticks as f64 / procfs::ticks_per_second() as f64;
        loop {
            let before = launcher.stat()?;
            let children = children(pid);
            let living_ticks: u64 = children.iter().map(|child| child.utime + child.stime + reaped_ticks(child)).sum();
            // The kernel adds a child's time to its parent's as it is reaped. Meanwhile it would count twice, or not at all.
            if reaped_ticks(&launcher.stat()?) == reaped_ticks(&before) {
                let others_seconds = seconds(living_ticks + reaped_ticks(&before));
                return Ok(Cpu { launcher_seconds: seconds(before.utime + before.stime), others_seconds });
            }
        }
    }
}

impl Add for Cpu {
    type Output = Cpu;

    fn add(self, other: Cpu) -> Cpu {
        let launcher_seconds = self.launcher_seconds + other.launcher_seconds;
        Cpu { launcher_seconds, others_seconds: self.others_seconds + other.others_seconds }
    }
}

impl Sub for Cpu {
    type Output = Cpu;

    fn sub(self, other: Cpu) -> Cpu {
        let launcher_seconds = self.launcher_seconds - other.launcher_seconds;
        Cpu { launcher_seconds, others_seconds: self.others_seconds - other.others_seconds }
    }
}

/// The time for which a hypervisor has kept these cores, or else all, from running since the machine started.
pub fn stolen_seconds_per_core(cpus: Option<&[u32]>) -> Result<f64> {
    let mut cores = procfs::KernelStats::current()?.cpu_time;
    if let Some(cpus) = cpus {
        cores = cpus.iter().filter_map(|cpu| cores.get(*cpu as usize).cloned()).collect();
    }
    let ticks: u64 = cores.iter().filter_map(|core| core.steal).sum();
    Ok(ticks as f64 / procfs::ticks_per_second() as f64 / cores.len().max(1) as f64)
}

/// The processes whose parent is `pid`.
pub fn children(pid: u32) -> Vec<Stat> {
    let processes = all_processes().into_iter().flatten().flatten();
    processes.filter_map(|process| process.stat().ok()).filter(|stat| stat.ppid == pid as i32).collect()
}

/// The parent of a process that exists.
pub fn parent(pid: u32) -> Option<u32> {
    Some(Process::new(pid as i32).ok()?.stat().ok()?.ppid as u32)
}

/// How much memory a process has resident, or 0 if it is gone.
pub fn resident_bytes(pid: u32) -> u64 {
    Process::new(pid as i32).and_then(|process| process.statm()).map_or(0, |it| it.resident * procfs::page_size())
}

/// How many files, sockets and the like a process has open, or 0 if it is gone.
pub fn open_files(pid: u32) -> u64 {
    Process::new(pid as i32).and_then(|process| process.fd_count()).map_or(0, |count| count as u64)
}

/// How many threads a process has, or 0 if it is gone.
pub fn threads(pid: u32) -> u64 {
    Process::new(pid as i32).and_then(|process| process.stat()).map_or(0, |stat| stat.num_threads as u64)
}

/// The CPU time of one process, or 0 if it is gone.
pub fn cpu_seconds(pid: u32) -> f64 {
    let ticks = Process::new(pid as i32).and_then(|process| process.stat()).map_or(0, |stat| stat.utime + stat.stime);
    ticks as f64 / procfs::ticks_per_second() as f64
}

/// Whether a process has let go of its files and ports, which it does with its last thread.
pub fn has_ended(pid: u32) -> bool {
    let stat = Process::new(pid as i32).and_then(|process| process.stat());
    stat.map_or(true, |stat| stat.state == 'Z' && stat.num_threads == 1)
}

/// Every TCP address on which any of these processes listens.
pub fn listening_addresses(pids: &[u32]) -> Result<Vec<SocketAddr>> {
    let mut inodes = HashSet::new();
    for &pid in pids {
        for file in Process::new(pid as i32)?.fd()?.flatten() {
            if let FDTarget::Socket(inode) = file.target {
                inodes.insert(inode);
            }
        }
    }
    let sockets = procfs::net::tcp()?.into_iter().chain(procfs::net::tcp6().unwrap_or_default());
    let listening = sockets.filter(|socket| socket.state == TcpState::Listen && inodes.contains(&socket.inode));
    Ok(listening.map(|socket| socket.local_address).collect())
}

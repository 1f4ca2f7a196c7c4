//! The settings that the launcher chooses to suit this machine and the job's folder.

use super::folder;
use anyhow::{Result, bail};
use clap::Arg;
use std::time::Duration;
use tarn_runtime::settings::{Given, machine_memory_bytes};

/// These differ between the job's processes, so only the launcher can set them.
const OURS: [&str; 11] = [
    "name",
    "host",
    "zone",
    "listen",
    "advertise",
    "local",
    "exit-with-stdin",
    "http-is-reserved",
    "launcher",
    "upgrade",
    "rollout",
];

const WORKERS_MAX: u32 = 8;
const MEMORY_MIB_MIN: u64 = 64;

pub fn hide_if_ours(flag: Arg) -> Arg {
    if flag.get_long().is_some_and(|name| OURS.contains(&name)) { flag.hide(true) } else { flag }
}

/// Adds a value for each setting that was not given and whose usual default would not suit.
pub fn fill_in(given: Given) -> Result<Given> {
    let mut given = given.with_file()?;
    if let Some(name) = OURS.iter().find(|name| given.has(name)) {
        bail!("`tarn run` sets {name} for each process itself; leave it out, or start the processes by hand");
    }
    let asked = given.resolve()?;
    // The other half of the cores is for the launcher's store, and for the workers' disks and connectors.
    let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32);
    let suitable = (cores / 2).clamp(asked.tolerate + 1, WORKERS_MAX);
    let workers = if given.has("workers") { asked.workers } else { suitable };
    let parallelism = folder::recall(&asked.dir)?.map_or(workers, |earlier| earlier.parallelism);
    let memory_mib = ((machine_memory_bytes() >> 20) / 2 / u64::from(workers)).max(MEMORY_MIB_MIN);

    given.set_default("workers", workers.to_string());
    given.set_default("parallelism", parallelism.to_string());
    given.set_default("memory", format!("{memory_mib}MiB"));
    // With several workers to a core, rounds and ticks must be fewer or they would use it all up.
    if let crowding @ 3.. = workers / cores {
        let within_silence = |each: Duration| humantime::format_duration((each * crowding).min(asked.silence / 8));
        given.set_default("flush-interval", within_silence(Duration::from_micros(1500)).to_string());
        given.set_default("tick-interval", within_silence(Duration::from_micros(3500)).to_string());
    }
    // Any other control store is inside this launcher, which then needs an id only for an upgrade to differ in.
    if !asked.etcd.is_empty() {
        given.set("launcher", uuid::Uuid::new_v4().to_string());
    } else if asked.kafka.is_some() {
        given.set("launcher", uuid::Uuid::nil().to_string());
    }
    given.set_default("http", "127.0.0.1:7070");
    Ok(given)
}

//! What the machines and the engine's processes used, from their meters' readings.

use super::Role;
use super::meter::Reading;
use super::plan::Plan;
use super::record::{Entry, Record};
use crate::clock::{SECOND_US, Span, now_us};
use clap::ValueEnum;
use parking_lot::Mutex;
use serde::Serialize;
use std::collections::BTreeMap;
use std::net::UdpSocket;

/// Every host's readings, with the time at which each reached the judge.
#[derive(Default)]
pub struct Readings(Mutex<BTreeMap<String, Vec<(u64, Reading)>>>);

/// One figure, over several machines or processes.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Spread {
    pub mean: f64,
    pub most: f64,
}

/// What was used during some time.
#[derive(Serialize)]
pub struct Usage {
    /// The cores that all workers and coordinators kept busy.
    pub engine_cores: f64,
    pub worker_cores: Spread,
    pub worker_resident_mib: Spread,
    /// What a worker's machine sent, over the number of its workers.
    pub worker_packets_per_second: Spread,
    pub worker_mib_per_second: Spread,
    /// The leader's is the most.
    pub coordinator_cores: Spread,
    pub coordinator_resident_mib: Spread,
    /// Each broker's process. `busy` has its whole machine, with the kernel's share of the network.
    pub broker_cores: Spread,
    /// The process that runs a machine's clients.
    pub client_cores: Spread,
    pub client_resident_mib: Spread,
    /// How busy the machines of each role were, from 0 to 1. This shows where the limit lies.
    pub busy: BTreeMap<String, Spread>,
    /// The share of their time that their hosts took from them. A run with much of that measures the hosts.
    pub stolen: BTreeMap<String, Spread>,
    /// The TCP segments that each machine sent again in a second. Each may have cost its connection 200 ms.
    pub retransmissions: BTreeMap<String, Spread>,
    /// The least room that any machine of each role had on its disk.
    pub least_free_disk_mib: BTreeMap<String, Option<u64>>,
}

impl Readings {
    /// Takes in the readings of the plan's hosts, for good.
    pub fn gather(&self, plan: &Plan, socket: &UdpSocket, record: &Record) {
        let mut datagram = vec![0; 1 << 16];
        while let Ok((length, meter)) = socket.recv_from(&mut datagram) {
            if let Ok(reading) = postcard::from_bytes::<Reading>(&datagram[..length])
                && Role::value_variants().iter().any(|&role| plan.hosts(role).contains(&reading.host))
            {
                _ = socket.send_to(&now_us().to_le_bytes(), meter);
                record.add(&Entry::Reading(&reading));
                self.0.lock().entry(reading.host.clone()).or_default().push((now_us(), reading));
            }
        }
    }

    /// How far the furthest machine's clock is from the judge's. A reading's quickest trip stands in for none.
    pub fn clock_offset_us(&self) -> u64 {
        let delay_us = |(arrived_us, reading): &(u64, Reading)| arrived_us.wrapping_sub(reading.at_us) as i64;
        let hosts = self.0.lock();
        hosts.values().filter_map(|it| it.iter().map(delay_us).min()).map(i64::unsigned_abs).max().unwrap_or(0)
    }

    /// The most that each worker's folder took.
    pub fn most_disk_bytes(&self, span: Span) -> BTreeMap<String, u64> {
        let (hosts, mut most) = (self.0.lock(), BTreeMap::<String, u64>::new());
        let readings = hosts.values().flatten().filter(|(arrived_us, _)| span.contains(*arrived_us));
        for (worker, &size_bytes) in readings.flat_map(|(_, reading)| &reading.folders) {
            most.entry(worker.clone()).and_modify(|most| *most = size_bytes.max(*most)).or_insert(size_bytes);
        }
        most
    }

    pub fn usage(&self, plan: &Plan, span: Span) -> Usage {
        let hosts = self.0.lock();
        let during = |host: &String| -> Vec<&Reading> {
            let readings = hosts.get(host).into_iter().flatten();
            readings.filter(|(arrived_us, _)| span.contains(*arrived_us)).map(|(_, reading)| reading).collect()
        };
        let of_hosts = |role, figure: &dyn Fn(usize, &String, &[&Reading]) -> f64| {
            Spread::of((1..).zip(plan.hosts(role)).map(|(number, host)| figure(number, host, &during(host))))
        };
        let cores = |role, kind: &str| {
            of_hosts(role, &|number, _, readings| {
                let name = format!("{kind}-{number}");
                per_second(readings, |it| Some(it.processes.get(&name)?.cpu_us)) / SECOND_US as f64
            })
        };
        let resident_mib = |role, kind: &str| {
            of_hosts(role, &|number, _, readings| {
                let sizes = readings.iter().filter_map(|it| it.processes.get(&format!("{kind}-{number}")));
                sizes.map(|it| it.resident_bytes >> 20).max().unwrap_or(0) as f64
            })
        };
        let sent = |total: fn(&Reading) -> u64, unit: f64| {
            of_hosts(Role::Worker, &|_, host, readings| {
                per_second(readings, |it| Some(total(it))) / unit / plan.places(Role::Worker, host).len() as f64
            })
        };
        let by_role = |figure: &dyn Fn(&[&Reading]) -> f64| {
            let of_role = |&role: &Role| (role.name(), of_hosts(role, &|_, _, readings| figure(readings)));
            Role::value_variants().iter().map(of_role).collect()
        };
        let shares_of_time = |total_us: fn(&Reading) -> u64| {
            by_role(&|readings| per_second(readings, |it| total_us(it).checked_div(it.cores as u64)) / SECOND_US as f64)
        };
        let least_free = |&role: &Role| {
            let free_mib = plan.hosts(role).iter().flat_map(during).map(|reading| reading.free_disk_bytes >> 20);
            (role.name(), free_mib.min())
        };
        let (worker_cores, coordinator_cores) =
            (cores(Role::Worker, "worker"), cores(Role::Coordinator, "coordinator"));
        let engine_cores =
            worker_cores.mean * plan.workers.len() as f64 + coordinator_cores.mean * plan.coordinators.len() as f64;
        Usage {
            engine_cores: round(engine_cores),
            worker_cores,
            worker_resident_mib: resident_mib(Role::Worker, "worker"),
            worker_packets_per_second: sent(|it| it.packets, 1.0),
            worker_mib_per_second: sent(|it| it.bytes, f64::from(1 << 20)),
            coordinator_cores,
            coordinator_resident_mib: resident_mib(Role::Coordinator, "coordinator"),
            broker_cores: cores(Role::Kafka, "kafka"),
            client_cores: of_hosts(Role::Client, &|_, _, readings| {
                per_second(readings, |it| Some(it.processes.get("clients")?.cpu_us)) / SECOND_US as f64
            }),
            client_resident_mib: of_hosts(Role::Client, &|_, _, readings| {
                let sizes = readings.iter().filter_map(|it| it.processes.get("clients"));
                sizes.map(|it| it.resident_bytes >> 20).max().unwrap_or(0) as f64
            }),
            busy: shares_of_time(|it| it.cpu_us),
            stolen: shares_of_time(|it| it.stolen_us),
            retransmissions: by_role(&|readings| per_second(readings, |it| Some(it.totals.tcp_retransmissions))),
            least_free_disk_mib: Role::value_variants().iter().map(least_free).collect(),
        }
    }
}

/// How fast a running total grew. Where it fell, the process or the machine was new, and that interval is left out.
fn per_second(readings: &[&Reading], total: impl Fn(&Reading) -> Option<u64>) -> f64 {
    // A machine whose roles were started by several commands has a meter for each, and only one knows a given process.
    let totals: Vec<(u64, u64)> = readings.iter().filter_map(|it| Some((total(it)?, it.at_us))).collect();
    let growths = totals
        .array_windows()
        .filter_map(|[before, after]| Some((after.0.checked_sub(before.0)?, after.1.checked_sub(before.1)?)));
    let (growth, time_us) = growths.fold((0, 0), |sum, more| (sum.0 + more.0, sum.1 + more.1));
    growth as f64 * SECOND_US as f64 / time_us.max(1) as f64
}

impl Spread {
    pub fn of(figures: impl Iterator<Item = f64>) -> Spread {
        let (count, sum, most) =
            figures.fold((0.0, 0.0, 0.0), |(count, sum, most), it| (count + 1.0, sum + it, it.max(most)));
        Spread { mean: round(sum / f64::max(count, 1.0)), most: round(most) }
    }
}

fn round(figure: f64) -> f64 {
    (figure * 1000.0).round() / 1000.0
}

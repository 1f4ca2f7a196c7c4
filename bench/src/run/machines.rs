//! The common faults that only a cluster can have.

use super::injuries::{CRAWL_MAX, describe};
use super::{Aftermath, Run};
use crate::rig::{Cut, Status, Worker};
use anyhow::Result;
use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

/// One beat of a stutter: how long the victim is held, and then for how long it runs.
const STUTTER: [Duration; 2] = [Duration::from_millis(400), Duration::from_millis(100)];

/// Which of a victim's packets are lost.
#[derive(Clone, Copy, Debug)]
pub enum Direction {
    /// All.
    Both,
    /// Those that it sends.
    Outward,
    /// Those that are sent to it.
    Inward,
}

impl Direction {
    /// Every kind.
    pub const ALL: [Direction; 3] = [Direction::Both, Direction::Outward, Direction::Inward];

    /// Cuts `victim` from `others`.
    pub fn cut(self, victim: Ipv4Addr, others: &[Ipv4Addr]) -> Result<Cut> {
        match self {
            Direction::Both => Cut::between(&[victim], others),
            Direction::Outward => Cut::one_way(&[victim], others),
            Direction::Inward => Cut::one_way(others, &[victim]),
        }
    }
}

impl Run {
    /// Cuts a worker off from `others`, until the job is running without it and has caught up.
    pub fn cut_off(&mut self, victim: &Worker, direction: Direction, others: &[Ipv4Addr]) -> Result<Aftermath> {
        let address = self.engine.cluster()?.machine(&victim.name)?.address;
        self.strike(&format!("{} is cut off ({direction:?})", describe(&[victim])), |run| {
            let _cut = direction.cut(address, others)?;
            let noticed = run.engine.await_dismissal(&[victim])?;
            run.catch_up()?;
            Ok(noticed)
        })
    }

    /// Cuts two workers from each other alone, until the job is running without one of them and has caught up.
    pub fn cut_between(&mut self, victims: [&Worker; 2], direction: Direction) -> Result<Aftermath> {
        let cluster = self.engine.cluster()?;
        let (first, second) = (cluster.machine(&victims[0].name)?, cluster.machine(&victims[1].name)?);
        self.strike(&format!("a cut ({direction:?}) between {}", describe(&victims)), |run| {
            let _cut = direction.cut(first.address, &[second.address])?;
            let is_either_out = |status: &Status| victims.iter().any(|victim| status.worker(&victim.name).is_err());
            let noticed = run.engine.await_status("one of them to be evicted", is_either_out)?;
            run.catch_up()?;
            Ok(noticed)
        })
    }

    /// Cuts the leading coordinator off from `others`, until a spare leads and the job has caught up.
    pub fn cut_off_leader(&mut self, direction: Direction, others: &[Ipv4Addr]) -> Result<Aftermath> {
        let leader = self.engine.status()?.leader()?.clone();
        let address = self.engine.cluster()?.machine(&leader.name)?.address;
        self.strike(&format!("the leader, {}, is cut off ({direction:?})", leader.name), |run| {
            let _cut = direction.cut(address, others)?;
            let noticed = run.engine.await_new_leader(&leader)?;
            run.catch_up()?;
            Ok(noticed)
        })
    }

    /// Cuts some workers' power at once, and restores it when they have been missed.
    pub fn cut_power(&mut self, victims: &[&Worker]) -> Result<Aftermath> {
        self.switch_off("a power cut to", victims, false)
    }

    /// Cuts some workers' power at once, and puts machines with empty disks in their place.
    pub fn replace(&mut self, victims: &[&Worker]) -> Result<Aftermath> {
        self.switch_off("an empty machine for", victims, true)
    }

    fn switch_off(&mut self, how: &str, victims: &[&Worker], is_replaced: bool) -> Result<Aftermath> {
        let cluster = self.engine.cluster()?;
        let machines = victims.iter().map(|victim| cluster.machine(&victim.name)).collect::<Result<Vec<_>>>()?;
        self.strike(&format!("{how} {}", describe(victims)), |run| {
            cluster.power_off(&machines)?;
            machines.iter().filter(|_| is_replaced).try_for_each(|machine| machine.disk.replace())?;
            let noticed = run.engine.await_dismissal(victims)?;
            cluster.power_on()?;
            Ok(noticed)
        })
    }

    /// Cuts the leading coordinator's power, until a spare leads.
    pub fn cut_leaders_power(&mut self) -> Result<Aftermath> {
        let (leader, cluster) = (self.engine.status()?.leader()?.clone(), self.engine.cluster()?);
        self.strike(&format!("a power cut to the leader, {}", leader.name), |run| {
            cluster.power_off(&[cluster.machine(&leader.name)?])?;
            let noticed = run.engine.await_new_leader(&leader)?;
            cluster.power_on()?;
            Ok(noticed)
        })
    }

    /// Strikes a fault that lasts for `duration`, and ends when what `injure` returns is dropped.
    pub fn endure<T>(
        &mut self,
        what: &str,
        duration: Duration,
        injure: impl FnOnce() -> Result<T>,
    ) -> Result<Aftermath> {
        self.strike(&format!("{what}, for {duration:?}"), |run| {
            let injury = injure()?;
            run.hold(duration)?;
            drop(injury);
            run.engine.status()
        })
    }

    /// Makes something slow for `duration`, by letting it run for a tenth of a second in every half.
    pub fn stutter<T>(&mut self, what: &str, duration: Duration, hold_up: impl Fn() -> Result<T>) -> Result<Aftermath> {
        self.strike(&format!("{what}, for {duration:?}"), |run| run.stutter_while(duration, || true, hold_up))
    }

    /// Makes a worker's disk [stutter](Run::stutter) until others have its tasks. If it is never evicted the fault ends by
    /// itself, and shows in the waits.
    pub fn slow_disk_down(&mut self, victim: &Worker) -> Result<Aftermath> {
        let cluster = self.engine.cluster()?;
        let disk = &cluster.machine(&victim.name)?.disk;
        self.strike(&format!("a slow disk to {}", describe(&[victim])), |run| {
            run.stutter_while(CRAWL_MAX, || run.engine.watch().status.worker(&victim.name).is_ok(), || disk.stall())
        })
    }

    fn stutter_while<T>(
        &self,
        longest: Duration,
        goes_on: impl Fn() -> bool,
        hold_up: impl Fn() -> Result<T>,
    ) -> Result<Status> {
        let began = Instant::now();
        while began.elapsed() < longest && goes_on() {
            let held = hold_up()?;
            self.hold(STUTTER[0])?;
            drop(held);
            self.hold(STUTTER[1])?;
        }
        self.engine.status()
    }
}

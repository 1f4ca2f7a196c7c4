//! Half an hour of random faults.
//!
//! A process that is restarted forgets its leaks. So one worker and one coordinator, the *elders*, are paused and cut
//! off like the rest, but never killed.

use super::growth::{Growth, judge_bookmarks};
use super::{Kind, Site, conduct, expect_no_rollback};
use crate::rig::sandbox::{ETCD, KAFKA, S3};
use crate::rig::{Cut, Status, Worker};
use crate::run::{Direction, Options, Report, Run};
use anyhow::{Context, Result};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use std::time::{Duration, Instant};

const SECONDS: u64 = 1800;
/// The run goes on until it has had this many for each of its `SECONDS`.
const FAULTS_MIN: u64 = 100;
const ELDERS: [&str; 2] = ["worker-1", "coordinator-1"];

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    Pause,
    CutOff,
    CutBetween,
    PowerCut,
    Replace,
    KillTwo,
    SlowDisk,
    PauseLeader,
    CutLeader,
    KillLeader,
    StoreAway,
    KillBroker,
}

#[rustfmt::skip]
const MIX: [(Fault, u32); 13] = [
    (Fault::Kill, 6), (Fault::Pause, 4), (Fault::CutOff, 4), (Fault::CutBetween, 2), (Fault::PowerCut, 3),
    (Fault::Replace, 2), (Fault::KillTwo, 3), (Fault::SlowDisk, 1), (Fault::PauseLeader, 2), (Fault::CutLeader, 2),
    (Fault::KillLeader, 2), (Fault::StoreAway, 3), (Fault::KillBroker, 1),
];

pub fn run(name: &str, mut options: Options) -> Result<Report> {
    options.engine.workers.get_or_insert(5);
    // Kafka keeps three copies of every payment and verdict.
    options.rate = Some(options.rate().min(2000));
    let duration = options.duration_or(SECONDS);
    conduct(name, options, &[Kind::Kafka], |run, site| {
        let pid = |name| anyhow::Ok((name, site.cluster.machine(name)?.pid().context("an elder is down")?));
        let elders = [pid(ELDERS[0])?, pid(ELDERS[1])?];
        let (began, mut random) = (Instant::now(), SmallRng::seed_from_u64(run.seed));
        let (mut growth, mut count) = (Growth::default(), 0);
        while began.elapsed() < duration || count < FAULTS_MIN * duration.as_secs() / SECONDS {
            let status = run.engine.await_settled_for_now()?;
            growth.sample(run, &site, &elders)?;
            run.hold(Duration::from_millis(random.random_range(0..2000)))?;
            let fault = MIX.choose_weighted(&mut random, |(_, weight)| *weight)?.0;
            count += 1;
            strike(run, &site, &status, fault, &mut random).with_context(|| format!("fault {count}, {fault:?}"))?;
        }
        run.note(format!("{count} faults, from seed {}", run.seed));
        judge_bookmarks(run, began.elapsed())?;
        growth.judge(run)
    })
}

fn strike(run: &mut Run, site: &Site<'_>, status: &Status, fault: Fault, random: &mut SmallRng) -> Result<()> {
    let any: Vec<&Worker> = status.workers.choose_multiple(random, 2).collect();
    let mut mortal = status.workers.iter().filter(|worker| worker.name != ELDERS[0]).choose_multiple(random, 2);
    mortal.rotate_left(random.random_range(0..2));
    let direction = Direction::ALL[random.random_range(0..Direction::ALL.len())];
    let others = if random.random() { site.cluster.world() } else { site.cluster.addresses() };
    let duration = Duration::from_millis(random.random_range(100..5000));
    let aftermath = match fault {
        Fault::Kill => run.kill(&mortal[..1])?,
        Fault::Pause => run.pause(any[0])?,
        Fault::CutOff => run.cut_off(any[0], direction, &others)?,
        Fault::CutBetween => run.cut_between([any[0], any[1]], direction)?,
        Fault::PowerCut => run.cut_power(&mortal[..1])?,
        Fault::Replace => run.replace(&mortal[..1])?,
        // This is more than the job tolerates, so it may roll back.
        Fault::KillTwo => return run.kill(&mortal).map(drop),
        Fault::SlowDisk => {
            let disk = &site.cluster.machine(&any[0].name)?.disk;
            run.endure(&format!("the disk of {} stands still", any[0].name), duration, || disk.stall())?
        }
        Fault::KillLeader if status.leader()?.name != ELDERS[1] => run.kill_leader()?,
        Fault::KillLeader | Fault::PauseLeader => run.pause_leader()?,
        Fault::CutLeader => run.cut_off_leader(direction, &others)?,
        Fault::StoreAway => {
            let (store, address) = [("Kafka", KAFKA), ("etcd", ETCD), ("S3", S3)][random.random_range(0..3)];
            let cut = || Cut::between(&site.cluster.addresses(), &[address]);
            run.endure(&format!("{store} is out of reach"), duration, cut)?
        }
        Fault::KillBroker => {
            let (kafka, member) = (&site.stores.kafka, format!("kafka-{}", random.random_range(1..=3)));
            run.strike(&format!("SIGKILL to {member}"), |run| {
                kafka.kill(&member).and_then(|()| kafka.revive("kafka")).and_then(|()| run.engine.status())
            })?
        }
    };
    expect_no_rollback(&aftermath)
}

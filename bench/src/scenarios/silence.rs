//! `silence`: workers that fail without closing their connections.

use super::campaign::{Victims, expect_no_rollback, spread, wage};
use super::setup::Setup;
use crate::rig::{Folder, Server, Status, Worker, sandbox};
use crate::run::{Aftermath, Direction, Run};
use anyhow::{Context, Result};

#[derive(clap::Args)]
#[group(skip)]
pub struct Flags {
    /// Only pause and slow workers down, which needs neither root nor network namespaces
    #[arg(long)]
    signals_only: bool,
    /// Only make this part of each victim slow. A slow disk matters only if the state outgrows --memory
    #[arg(long, value_name = "PART", conflicts_with = "signals_only")]
    slow: Option<Part>,
    #[command(flatten)]
    setup: Setup,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Part {
    /// It runs for a tenth of the time
    Processor,
    /// It takes writes for a tenth of a second in every half
    Disk,
}

#[derive(Clone, Copy)]
enum Kind {
    Paused,
    Crawling,
    SlowDisk,
    CutOff(Direction),
    /// From one other worker alone, so that the coordinator still hears both.
    CutFromPeer,
}

const KINDS: [Kind; 6] = [
    Kind::Paused,
    Kind::Crawling,
    Kind::CutOff(Direction::Both),
    Kind::CutOff(Direction::Outward),
    Kind::CutOff(Direction::Inward),
    Kind::CutFromPeer,
];

pub fn run(Flags { signals_only, slow, setup }: Flags) -> Result<bool> {
    let mut setup = setup.at_full_size();
    let (kinds, needs_cluster) = match slow {
        Some(Part::Processor) => (&[Kind::Crawling][..], false),
        Some(Part::Disk) => (&[Kind::SlowDisk][..], true),
        None if signals_only => (&KINDS[..2], false),
        None => (&KINDS[..], true),
    };
    let _stores = needs_cluster.then(|| move_to_cluster(&mut setup)).transpose()?;
    setup.perform(|setup| {
        Run::conduct("silence", &setup.options, |run| {
            let mut victims = Victims::of(run)?;
            wage(run, spread(run, setup.faults_for(2 * kinds.len())), |run, status, turn| {
                let aftermath = strike(run, kinds[turn % kinds.len()], status, victims.next(status)?)?;
                expect_no_rollback(run, &aftermath)
            })
        })
    })
}

/// Gives each process a network of its own. The stores are those of other scenarios: one broker, and a folder.
fn move_to_cluster(Setup { options, .. }: &mut Setup) -> Result<(Server, Server, Folder)> {
    sandbox::check().context("no cables can be cut here; --signals-only does without")?;
    sandbox::enter()?;
    let kafka = Server::start("kafka", 1, sandbox::KAFKA, &options.dir)?;
    let etcd = Server::start("etcd", 1, sandbox::ETCD, &options.dir)?;
    let checkpoints = Folder::create(&options.dir)?;
    (options.kafka, options.engine.is_cluster) = (Some(Some(kafka.endpoints.clone())), true);
    let flags = [format!("--etcd={}", etcd.endpoints), format!("--checkpoints={}", checkpoints.path().display())];
    options.engine.extra_flags.extend(flags);
    Ok((kafka, etcd, checkpoints))
}

fn strike(run: &mut Run, kind: Kind, status: &Status, victim: &Worker) -> Result<Aftermath> {
    match kind {
        Kind::Paused => run.pause(victim),
        Kind::Crawling => run.slow_down(victim),
        Kind::SlowDisk => run.slow_disk_down(victim),
        Kind::CutOff(direction) => run.cut_off(victim, direction, &run.engine.cluster()?.world()),
        Kind::CutFromPeer => {
            let peer = status.primaries().map(|(worker, _)| worker).find(|worker| worker.pid != victim.pid);
            run.cut_between([victim, peer.context("only one worker runs tasks")?], Direction::Both)
        }
    }
}

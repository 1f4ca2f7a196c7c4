//! The job, the cluster and the settings of one run.

use fastrand::Rng;
use std::time::Duration;
use tarn_protocol::{Carry, Config, Finality, Limits, TaskId, Topology, Vertex, VertexId};

/// Everything about a run except its faults.
#[derive(Clone, Debug)]
pub struct Setup {
    /// Starts the run's one source of randomness.
    pub seed: u64,
    /// The job's shape.
    pub topology: Topology,
    /// The host of each worker.
    pub hosts: Vec<usize>,
    /// How many zones the hosts are dealt into, in turn. With 0, workers name no zone.
    pub zones: usize,
    /// How many coordinators there are.
    pub coordinators: usize,
    /// Whether they are on the first workers' hosts, one on each.
    pub coordinators_share_hosts: bool,
    /// The protocol's settings.
    pub config: Config,
    /// A version of the job's code that runs under global finality, whatever the settings say.
    pub global_version: Option<u64>,
    /// How the output store fences.
    pub fencing: Fencing,
    /// The longest that a sound link takes. Each link has a latency of its own.
    pub link_latency: Duration,
    /// The longest that a sound store takes to get a call, and to answer it.
    pub store_latency: Duration,
    /// The longest that a worker takes over a part of a checkpoint, before that call.
    pub upload_time: Duration,
    /// The longest that a worker takes over a task's restore, besides its calls.
    pub restore_time: Duration,
    /// How many frames a worker's archive holds before it says that it is full.
    pub archive_frames: usize,
    /// How long each request occupies the broker that the ledger and the output share. Others queue meanwhile.
    pub request_cost: Duration,
    /// The longest that a worker lets things pile up before a round.
    pub flush_interval: Duration,
    /// How far off a worker says that its next steps are, which need not be true.
    pub step_interval: Duration,
    /// The mean time between inputs, over all sources.
    pub input_interval: Duration,
    /// How often, in a thousand, a task's driver is not ready for a step.
    pub balk_permille: u32,
    /// Whether a worker that dies leaves its files for the next on its host.
    pub leaves_files: bool,
    /// The thousandths of a core that each task is said to cost. Empty if workers say nothing of that.
    pub costs_permille: Vec<u16>,
    /// The same for the size of its rows.
    pub sizes_bytes: Vec<u64>,
    /// A task whose code reads a random source behind Tarn's back.
    pub nondeterministic: Option<TaskId>,
    /// Whether the job goes by event time.
    pub event_time: bool,
    /// Whether it makes calls that write.
    pub makes_calls: bool,
    /// Whether each task gets through only one of those in a heartbeat.
    pub is_service_slow: bool,
    /// Whether workers can tell that packets are lost, which they cannot behind a proxy. If so, a seed draws such faults too.
    pub sees_losses: bool,
    /// How often, in a thousand, a sink that opens finds its transaction coordinator slow, and tries to stand in for its
    /// predecessor. If it ever does, batches also stall inside the store, past the check of their wires.
    pub stand_in_permille: u32,
    /// Whether workers' ids are chosen so that, given enough workers, each role starts on one of its own.
    pub roles_apart: bool,
    /// What work takes of each worker's one core. Without this it takes no time.
    pub processor: Option<Costs>,
}

/// Times on a worker's core.
#[derive(Clone, Copy, Debug)]
pub struct Costs {
    /// One record in one task.
    pub record: Duration,
    /// Either end of the copying of a task's state.
    pub copy: Duration,
    /// A task's part of a checkpoint.
    pub upload: Duration,
    /// Whether background work takes all that it can get, which shows what the shares are for.
    pub ignores_shares: bool,
}

/// The kinds of output store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fencing {
    /// An incarnation older than one that it has seen is refused.
    RefusesOlder,
    /// Whoever fences last wins, as with Kafka's transactions.
    LastWins,
    /// The same, but there are no transactions: each partition is fenced, and advances, alone.
    EachPartition,
}

/// For each vertex of a shape, its upstreams.
const SHAPES: [&[&[usize]]; 8] = [
    &[&[]],
    &[&[], &[0]],
    &[&[], &[0], &[1]],
    &[&[], &[0], &[1], &[2]],
    &[&[], &[0], &[0]],
    &[&[], &[0], &[0, 1]],
    &[&[], &[0], &[0], &[1, 2]],
    &[&[], &[], &[0, 1], &[2]],
];

const MILLI: Duration = Duration::from_millis(1);

impl Setup {
    /// For scripts: a chain of vertices that ends in a sink, with a host for every role and two to spare for each task.
    pub fn chain(parallelisms: &[u32], tolerate: usize) -> Setup {
        let vertex = |(id, &parallelism): (usize, &u32)| Vertex {
            parallelism,
            upstreams: id.checked_sub(1).map(VertexId).into_iter().collect(),
            sink: id + 1 == parallelisms.len(),
        };
        Setup::roomy(Topology::new(parallelisms.iter().enumerate().map(vertex).collect()), tolerate)
    }

    /// For scripts: any job, with a host for every role and two to spare for each task.
    pub fn roomy(topology: Topology, tolerate: usize) -> Setup {
        let workers = topology.task_count() * (tolerate + 3);
        Setup {
            seed: 0,
            topology,
            hosts: (0..workers).collect(),
            zones: 0,
            coordinators: 2,
            coordinators_share_hosts: false,
            config: Config {
                tolerate,
                workers,
                carry: Carry::Bounded { percent: 1000 },
                checkpoint_interval: Duration::from_secs(2),
                ..Config::default()
            },
            global_version: None,
            fencing: Fencing::LastWins,
            link_latency: MILLI / 2,
            store_latency: MILLI,
            upload_time: Duration::ZERO,
            restore_time: Duration::ZERO,
            archive_frames: usize::MAX,
            request_cost: Duration::ZERO,
            flush_interval: MILLI,
            input_interval: MILLI * 5,
            step_interval: Duration::ZERO,
            balk_permille: 0,
            leaves_files: false,
            costs_permille: Vec::new(),
            sizes_bytes: Vec::new(),
            nondeterministic: None,
            event_time: false,
            makes_calls: false,
            is_service_slow: false,
            sees_losses: true,
            stand_in_permille: 0,
            roles_apart: true,
            processor: None,
        }
    }

    pub(crate) fn draw(rng: &mut Rng) -> Setup {
        let tolerate = pick(rng, &[0, 1, 1, 1, 1, 2, 2, 3]);
        let mut hosts: Vec<usize> = (0..tolerate + pick(rng, &[1, 2, 2, 3, 3, 4])).collect();
        let sharers = pick(rng, &[0, 0, 0, 1, 2]);
        hosts.extend((0..sharers).map(|_| rng.usize(..hosts.len())).collect::<Vec<_>>());
        let topology = draw_topology(rng);
        // Moves for the sake of measured work wait a long time, so few runs can afford them.
        let measured = if rng.u8(..40) == 0 { topology.task_count() } else { 0 };
        let seed = rng.u64(..);
        Setup {
            seed,
            coordinators_share_hosts: seed.is_multiple_of(4),
            topology,
            sizes_bytes: (0..measured as u64).map(|task| (task % 3) << 30).collect(),
            costs_permille: (0..measured).map(|_| pick(rng, &[10, 100, 300, 600, 900])).collect(),
            config: draw_config(rng, tolerate, hosts.len()),
            global_version: Some(2),
            hosts,
            zones: 0,
            coordinators: pick(rng, &[1, 2, 2, 2, 3]),
            fencing: pick(
                rng,
                &[Fencing::RefusesOlder, Fencing::EachPartition, Fencing::EachPartition, Fencing::LastWins],
            ),
            link_latency: MILLI * pick(rng, &[1, 1, 3, 6]),
            store_latency: MILLI * pick(rng, &[1, 3, 10]),
            request_cost: Duration::ZERO,
            flush_interval: MILLI * pick(rng, &[1, 3]),
            input_interval: MILLI * pick(rng, &[8, 20, 20, 60]),
            balk_permille: pick(rng, &[0, 0, 50, 300]),
            leaves_files: rng.bool(),
            nondeterministic: None,
            event_time: false,
            makes_calls: false,
            is_service_slow: false,
            sees_losses: false,
            stand_in_permille: 0,
            roles_apart: false,
            processor: None,
            upload_time: MILLI * pick(rng, &[0, 30, 300]),
            restore_time: MILLI * [0, 0, 100, 500][(seed >> 8) as usize % 4],
            step_interval: MILLI * [0, 0, 5, 20][(seed >> 2) as usize % 4],
            archive_frames: if seed.is_multiple_of(3) { 4 } else { usize::MAX },
        }
    }

    /// Adds a few hosts, and deals all into two or three zones.
    pub(crate) fn draw_zones(&mut self, rng: &mut Rng) {
        let first = self.host_count();
        self.hosts.extend(first..first + rng.usize(2..=3));
        (self.zones, self.config.workers) = (rng.usize(2..=3), self.hosts.len());
    }

    /// Gives it two or three standbys for each task, and makes two tasks in three so large that all but one are thin.
    pub(crate) fn draw_thin(&mut self, rng: &mut Rng) {
        let (first, tolerate) = (self.host_count(), self.config.tolerate.max(2));
        self.hosts.extend(first..first + tolerate - self.config.tolerate);
        (self.config.tolerate, self.config.workers) = (tolerate, self.hosts.len());
        self.sizes_bytes = self.topology.tasks().map(|_| pick(rng, &[1 << 10, 2 << 20, 2 << 20])).collect();
        self.config.thin_from_bytes = Some(1 << 20);
    }

    /// The zone of the worker in `slot`.
    pub(crate) fn zone_of(&self, slot: usize) -> Option<usize> {
        self.hosts[slot].checked_rem(self.zones)
    }

    pub(crate) fn config_of(&self, version: u64) -> Config {
        let finality = if self.global_version == Some(version) { Finality::Global } else { self.config.finality };
        Config { finality, ..self.config.clone() }
    }

    pub(crate) fn host_count(&self) -> usize {
        self.hosts.iter().max().map_or(0, |last| last + 1)
    }

    pub(crate) fn sources(&self) -> Vec<TaskId> {
        self.topology.tasks().filter(|task| self.topology.input_count(*task) == 0).collect()
    }
}

fn draw_topology(rng: &mut Rng) -> Topology {
    let (shape, widest) = (pick(rng, &SHAPES), pick(rng, &[1, 2, 2, 3]));
    let vertex = |(id, upstreams): (usize, &&[usize])| Vertex {
        parallelism: rng.u32(1..=widest),
        upstreams: upstreams.iter().copied().map(VertexId).collect(),
        sink: rng.u8(..4) == 0 || !shape.iter().any(|upstreams| upstreams.contains(&id)),
    };
    Topology::new(shape.iter().enumerate().map(vertex).collect())
}

/// Timeouts are only a few ticks long, so that a run spends its time on recoveries and not on waiting for them.
fn draw_config(rng: &mut Rng, tolerate: usize, workers: usize) -> Config {
    let checkpoint_interval = MILLI * pick(rng, &[100, 300, 600]);
    let carries = [Carry::Pessimistic, Carry::Classic, Carry::Bounded { percent: 50 }, Carry::Bounded { percent: 900 }];
    Config {
        tolerate,
        workers,
        carry: pick(rng, &carries),
        finality: Finality::Global,
        relays_from: pick(rng, &[0, 5, usize::MAX]),
        tree_from: pick(rng, &[0, 5, usize::MAX]),
        tick_interval: MILLI * pick(rng, &[10, 20]),
        cut_interval: pick(rng, &[MILLI * 30, MILLI * 80, MILLI * 80, checkpoint_interval]),
        checkpoint_interval,
        silence: MILLI * pick(rng, &[100, 140]),
        adapts_silence: true,
        discovery_interval: MILLI * 400,
        // So that most runs see it end, and many have faults before then.
        hand_back_after: checkpoint_interval * 2,
        limits: if rng.bool() { Limits::default() } else { draw_limits(rng) },
        thin_from_bytes: None,
        without: None,
    }
}

/// Each limit is a few frames' worth, or else as shipped.
fn draw_limits(rng: &mut Rng) -> Limits {
    let usual = Limits::default();
    let limits = Limits {
        input_bytes: pick(rng, &[200, 1000, usual.input_bytes]),
        unsent_bytes: pick(rng, &[100, 1000, usual.unsent_bytes]),
        unconsumed_bytes: pick(rng, &[800, 3000, usual.unconsumed_bytes]),
        kept_bytes: pick(rng, &[0, 500, usual.kept_bytes]),
        unconfirmed_steps: pick(rng, &[3, 10, usual.unconfirmed_steps]),
        unheld_bytes: pick(rng, &[100, 1000, usual.unheld_bytes]),
        message_bytes: pick(rng, &[40, 300, usual.message_bytes]),
        commit_bytes: pick(rng, &[100, 1000, usual.commit_bytes]),
        ..usual
    };
    Limits { probes: if limits.commit_bytes == 100 { 0 } else { usual.probes }, ..limits }
}

pub(crate) fn pick<T: Copy>(rng: &mut Rng, choices: &[T]) -> T {
    choices[rng.usize(..choices.len())]
}

/// Any duration from nothing to `longest`.
pub(crate) fn up_to(rng: &mut Rng, longest: Duration) -> Duration {
    Duration::from_micros(rng.u64(..=longest.as_micros() as u64))
}

//! The end of every run: everything is healed, and the job must finish its input and come to rest.

use crate::nodes::{Life, Replica, node_of};
use crate::world::Transaction;
use crate::world::{Node, Weather};
use crate::{Failure, FailureKind, Setup, Sim};
use tarn_protocol::worker::Backlog;
use tarn_protocol::{JobPhase, Placement, TaskId, Time, VertexId};

/// In silences. The longest that the coordinator waits on purpose is 120, before it lets a spare fence the sinks.
const DEADLINE: u32 = 400;
/// A sink whose commits are no larger than this needs a round trip to its store for each frame. How many frames it has
/// left shows only how long the faults lasted, so those round trips do not count, up to a second deadline.
const ONE_FRAME_BYTES: usize = 100;
/// In silences: longer than the coordinator waits before it moves anything, by counts or by measured work.
const QUIET: u32 = 3;
const QUIET_IF_MEASURED: u32 = 42;

impl Sim {
    /// Ends every fault, and restarts every process that is dead.
    pub fn heal(&mut self) {
        self.world.trace(1, format_args!("everything heals"));
        (self.world.weather, self.world.output.has_healed) = (Weather::default(), true);
        self.world.lift(None);
        for node in self.nodes() {
            self.resume(node);
            self.process_mut(node).is_starved = false;
            if self.process(node).life == Life::Dead {
                self.restart(node);
            }
        }
    }

    /// Heals, gives each source one last input, and checks that the job comes to rest or has rightly stopped.
    pub(crate) fn heal_and_check(&mut self) -> Result<(), Failure> {
        self.heal();
        self.sources.iter().for_each(|source| self.world.feed(*source));
        let rested = self.come_to_rest();
        self.world.failure.clone().map_or(Ok(()), Err)?;
        self.world.output.audit.check_order().map_err(|detail| FailureKind::Wrong.because(detail))?;
        rested
    }

    fn come_to_rest(&mut self) -> Result<(), Failure> {
        let (silence, checkpoints) = (self.world.setup.config.silence, self.record().progress.checkpoints);
        let (deadline, committed) = (self.world.now + silence * DEADLINE, self.world.output.transactions.len());
        let enough = silence * if self.world.setup.costs_permille.is_empty() { QUIET } else { QUIET_IF_MEASURED };
        let (mut epoch, mut epoch_began_at) = (self.record().assignment.epoch, self.world.now);
        loop {
            self.tend();
            // A sink can only find out that the store has lost something when it has more to commit.
            self.is_fed = self.world.output.has_unseen_loss();
            // Cuts never stop, and the one moment at which none is on its way is just as one completes.
            let (version, next_look_at) = (self.record().version, self.world.now + silence / 2);
            while self.record().version == version && self.step(next_look_at) {}
            if self.record().assignment.epoch != epoch {
                (epoch, epoch_began_at) = (self.record().assignment.epoch, self.world.now);
            }
            let quiet: Time = self.world.now - epoch_began_at;
            if self.world.failure.is_some() || self.record().progress.halt.is_some() && quiet >= silence * QUIET {
                return Ok(());
            }
            let rest = self.check_progress(checkpoints).map_err(|detail| FailureKind::Stuck.because(detail));
            let rest = rest.and_then(|()| match quiet >= enough {
                true => self.check_tidiness().map_err(|detail| FailureKind::Untidy.because(detail)),
                false => Err(FailureKind::Stuck.because("the epoch keeps changing")),
            });
            let excused = || self.round_trips_since(committed).min(silence * DEADLINE);
            if rest.is_ok() || self.world.now >= deadline && self.world.now >= deadline + excused() {
                return rest;
            }
        }
    }

    /// The least time that the busiest sink needed for what it has committed since there were so many `transactions`.
    fn round_trips_since(&self, transactions: usize) -> Time {
        let (setup, all) = (&self.world.setup, &self.world.output.transactions);
        let (before, _) = all.split_at(transactions.min(all.len()));
        let count =
            |sink, of: &[Transaction]| of.iter().filter(|it| it.sink == sink).map(|it| it.count).max().unwrap_or(0);
        let frames = setup.topology.tasks().map(|sink| count(sink, all) - count(sink, before)).max().unwrap_or(0);
        // Each way takes half of `store_latency` on average.
        if setup.config.limits.commit_bytes <= ONE_FRAME_BYTES {
            setup.store_latency * frames as u32
        } else {
            Time::ZERO
        }
    }

    fn check_progress(&self, checkpoints_before: u64) -> Result<(), String> {
        let (record, setup) = (self.record(), &self.world.setup);
        if let Some(missing) = self.world.output.audit.missing() {
            return Err(format!("the output lacks {missing:?}"));
        }
        let standbys = setup.config.tolerate.min(setup.host_count() - 1);
        let is_still = |task: &Placement| task.moving.is_none() && task.standbys.len() == standbys;
        require(record.progress.phase == JobPhase::Running && !record.progress.cancelled, "it never runs on")?;
        require(record.assignment.leaving.is_empty(), "a worker never leaves")?;
        require(self.watermarks_have_arrived(), "a watermark never arrives")?;
        require(self.members_are_sound(), "a dead worker is still a member")?;
        let has_waiting_calls = |task| self.held_for(task).any(Replica::has_waiting_calls);
        require(!setup.topology.tasks().any(has_waiting_calls), "a call is never made")?;
        require(record.assignment.members.len() == setup.hosts.len(), "a worker has not been let in")?;
        require(record.is_protected(standbys), "the job is not protected")?;
        require(standbys == 0 || record.indispensable_zones().is_empty(), "some task's copies stay in one zone")?;
        require(record.assignment.tasks.iter().all(is_still), "a move never ends")?;
        let wholes =
            |task: TaskId| record.assignment.tasks[task.index()].standbys.iter().filter(|it| !it.is_thin).count();
        let is_large =
            |task: TaskId| setup.config.thin_from_bytes.is_some_and(|it| setup.sizes_bytes[task.index()] >= it);
        let wanted = |task| if is_large(task) { standbys.min(1) } else { standbys };
        require(setup.topology.tasks().all(|task| wholes(task) == wanted(task)), "the wrong standbys are thin")?;
        require(record.progress.checkpoints > checkpoints_before, "no checkpoint completes")?;
        require(self.coordinators.iter().any(|node| node.machine.all_are_live()), "no leader sees every task live")
    }

    /// Whether each task's watermark is the lowest of its producers'.
    fn watermarks_have_arrived(&self) -> bool {
        let watermark_us = |task| self.held_for(task).find_map(|it| Some(it.event_time.as_ref()?.watermark_us));
        let Setup { topology, event_time, .. } = &self.world.setup;
        let lowest_before = |task| topology.producers(task).into_iter().map(watermark_us).min();
        let has_arrived = |task| lowest_before(task).is_none_or(|lowest| lowest == watermark_us(task));
        !event_time || self.members_are_sound() && topology.tasks().all(has_arrived)
    }

    /// What the worker of a task's primary holds for that task.
    fn held_for(&self, task: TaskId) -> impl Iterator<Item = &Replica> {
        let Node::Worker(primary) = self.primary(task) else { unreachable!("only workers run tasks") };
        self.workers[primary].replicas.iter().filter(move |(role, _)| role.task == task).map(|(_, replica)| replica)
    }

    /// Whether the job has started, and every member is running.
    pub(crate) fn members_are_sound(&self) -> bool {
        let assignment = &self.record().assignment;
        !assignment.tasks.is_empty()
            && assignment.members.iter().all(|member| self.process(node_of(member.id)).life == Life::Running)
    }

    fn check_tidiness(&self) -> Result<(), String> {
        let (record, stores) = (self.record(), &self.world.stores);
        for worker in self.workers.iter().filter(|worker| worker.process.life != Life::Dead) {
            let roles =
                record.assignment.tasks.iter().flat_map(Placement::workers).filter(|id| *id == worker.member.id);
            require(worker.replicas.len() == roles.count(), "a role was never retired")?;
            let tasks = std::collections::BTreeSet::from_iter(worker.local.keys().map(|(_, task)| task));
            require(worker.local.len() <= 2 * tasks.len(), "an old local copy was never removed")?;
            if let Some((role, backlog)) = worker.machine.backlogs().find(|(_, backlog)| *backlog != Backlog::default())
            {
                return Err(format!("{role:?} never let go of {backlog:?}"));
            }
            for (role, replica) in &worker.replicas {
                require(replica.snapshots.is_empty(), "a snapshot was never released")?;
                require(replica.archive.is_empty(), "an archive was never trimmed")?;
                let rows = self.held_for(role.task).find_map(|it| it.stages.as_ref()).map(|stages| &stages.rows);
                require(replica.stages.is_some() || replica.rows.as_ref() == rows, "a standby's state differs")?;
            }
        }
        let oldest = stores.checkpoints.keys().next().map(|(checkpoint, _)| *checkpoint);
        require(oldest == Some(record.progress.checkpoint), "an old checkpoint was never pruned")?;
        require(stores.ledger.is_empty(), "the ledger was never trimmed")?;
        self.check_spread()
    }

    /// A task cannot move between two workers of one host, so only a cluster with one on each is held to this, and
    /// only if it has no zones and its tasks are not known to cost different amounts.
    fn check_spread(&self) -> Result<(), String> {
        let (assignment, setup) = (&self.record().assignment, &self.world.setup);
        let has_room = setup.host_count() == setup.hosts.len() && setup.host_count() > setup.config.tolerate;
        if !has_room || setup.zones > 0 || !setup.costs_permille.is_empty() {
            return Ok(());
        }
        let spread = |workers: Vec<_>| {
            let counts = assignment.members.iter().map(|member| workers.iter().filter(|id| **id == member.id).count());
            counts.clone().max().unwrap_or(0) - counts.min().unwrap_or(0)
        };
        for vertex in (0..setup.topology.vertices().len()).map(VertexId) {
            let primaries = setup.topology.tasks_of(vertex).map(|task| assignment.tasks[task.index()].primary);
            require(spread(primaries.collect()) <= 1, "a vertex's primaries are unevenly spread")?;
        }
        require(spread(assignment.tasks.iter().map(|task| task.primary).collect()) <= 1, "primaries are uneven")?;
        let standbys = assignment.tasks.iter().flat_map(|task| &task.standbys).map(|seat| seat.worker);
        require(spread(standbys.collect()) <= 3, "standbys are unevenly spread")
    }
}

fn require(holds: bool, otherwise: &str) -> Result<(), String> {
    if holds { Ok(()) } else { Err(otherwise.to_owned()) }
}

//! Decides which faults strike, and when. What a run must show depends on how hard it is hit.

mod faults;
mod operations;
mod plots;

use crate::setup::{pick, up_to};
use crate::world::Weather;
use crate::{Failure, FailureKind, Moment, Node, Setup, Sim};
use fastrand::Rng;
use faults::{AVOIDABLE, Fault, HOST_LOSSES, Remedy};
use std::time::Duration;
use strum::VariantArray;
use tarn_protocol::{Mark, TaskId, Time};

/// How hard a run is hit.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Regime {
    /// No faults, so nobody may be replaced.
    Calm,
    /// A protected job loses at most f hosts at a time, so it may not roll back.
    Tolerable,
    /// One fault never ends, and the job must get round it.
    Lasting,
    /// Anything goes, but the job may not stop.
    Chaos,
    /// Each worker in turn is asked to leave, and nothing else happens.
    RollingRestart,
    /// An operator drains, stops, cancels and upgrades, and anything may go wrong meanwhile.
    Operated,
    /// In the last three, the job may stop, and must rather than commit wrong output.
    NondeterministicStage,
    ForgetfulLedger,
    ForgetfulOutput,
}

/// The middles of things, at which faults are aimed.
const AMBUSHES: [Moment; 11] = [
    Moment::Takeover,
    Moment::Worker(Mark::Promoted),
    Moment::Worker(Mark::Settled),
    Moment::Worker(Mark::WentLive),
    Moment::StandbyJoining,
    Moment::StandbyListed,
    Moment::MovePlanned,
    Moment::Handover,
    Moment::Rollback,
    Moment::TargetStored,
    Moment::Checkpoint,
];

pub(crate) struct Nemesis<'a> {
    sim: &'a mut Sim,
    rng: Rng,
    silence: Duration,
    /// The remedies that are due, the soonest last.
    remedies: Vec<(Time, Remedy)>,
}

impl Regime {
    pub fn draw_operated(rng: &mut Rng) -> Regime {
        if rng.u8(..8) == 0 { Regime::RollingRestart } else { Regime::Operated }
    }

    pub fn draw(rng: &mut Rng, setup: &mut Setup) -> Regime {
        let regime = match rng.u8(..100) {
            0..3 => Regime::Calm,
            3..30 if setup.config.tolerate > 0 => Regime::Tolerable,
            30..33 => Regime::NondeterministicStage,
            33..37 => Regime::ForgetfulLedger,
            37..40 => Regime::ForgetfulOutput,
            40..46 if setup.hosts.len() > 1 && setup.coordinators > 1 => Regime::Lasting,
            _ => Regime::Chaos,
        };
        if regime == Regime::NondeterministicStage {
            setup.nondeterministic = Some(TaskId(rng.u32(..setup.topology.task_count() as u32)));
        }
        regime
    }
}

impl Nemesis<'_> {
    /// Runs the part of a run that has faults.
    pub fn attack(sim: &mut Sim, regime: Regime, rng: Rng) {
        let silence = sim.world.setup.config.silence;
        let mut nemesis = Nemesis { sim, rng, silence, remedies: Vec::new() };
        match regime {
            Regime::Calm => nemesis.wait(silence * 10),
            Regime::Tolerable => nemesis.take_tolerable_hosts(),
            Regime::Lasting => nemesis.strike_for_good(),
            Regime::RollingRestart => nemesis.restart_in_turn(),
            Regime::Operated => nemesis.operate_under_fire(),
            _ => nemesis.wreak_havoc(regime),
        }
    }

    fn take_tolerable_hosts(&mut self) {
        let (rng, lateness) = (&mut self.rng, self.silence / 8);
        let (loss_permille, repeat_permille, late_permille) =
            (pick(rng, &[0, 20]), pick(rng, &[0, 20]), pick(rng, &[0, 100]));
        self.sim.world.weather =
            Weather { loss_permille, repeat_permille, late_permille, lateness, ..Weather::default() };
        self.wait_until_protected();
        for _ in 0..self.rng.u8(1..=3) {
            let task = self.lie_in_wait(&[Moment::MovePlanned, Moment::StandbyListed, Moment::Handover]);
            self.wait_until_protected();
            let mut near = task.unwrap_or_else(|| self.any_task());
            for _ in 0..self.sim.world.setup.config.tolerate {
                let victim = self.sim.worker_near(near);
                self.take_host(victim);
                if self.rng.bool() {
                    near = self.lie_in_wait(&AMBUSHES[..6]).unwrap_or(near);
                }
            }
            if self.rng.u8(..5) == 0 {
                self.strike(Fault::LeaderCrash, self.sim.leader());
            }
            // Until a fault has been over for a while, the coordinator may yet act on it.
            let last_remedy_at = self.remedies.first().map_or(Time::ZERO, |(at, _)| *at);
            self.wait(last_remedy_at.saturating_sub(self.sim.world.now) + self.silence);
            self.wait_until_protected();
            self.sim.world.note(Moment::Tolerated, None);
        }
    }

    fn take_host(&mut self, victim: Node) {
        let host_of = |node: Node| self.sim.world.setup.hosts[self.sim.process(node).slot];
        let on_host =
            self.sim.living().into_iter().filter(|node| node.is_worker() && host_of(*node) == host_of(victim));
        let (victims, fault): (Vec<Node>, _) = (on_host.collect(), pick(&mut self.rng, &HOST_LOSSES));
        // The stall ends first. A host that came back with some links still stalled would be a fault of another kind.
        let mut remedies = self.perhaps_stall(victim, self.silence / 4);
        remedies.extend(victims.into_iter().flat_map(|victim| self.sim.inflict(fault, victim)));
        self.plan(remedies);
    }

    fn strike_for_good(&mut self) {
        self.wait_for(self.silence * 400, |sim| !sim.record().assignment.tasks.is_empty());
        self.wait_up_to(self.silence * 6);
        let (task, fault) = (self.any_task(), pick(&mut self.rng, &AVOIDABLE));
        let victim = self.sim.worker_near(task);
        self.sim.inflict(fault, victim);
        self.wait(self.silence);
        self.sim.set_input_flowing(false);
        let cut = self.sim.record().progress.cut;
        let goes_on = |sim: &Sim| sim.record().progress.cut > cut && sim.world.output.audit.missing().is_none();
        if !self.wait_for(self.silence * 400, goes_on) {
            self.sim.world.fail(FailureKind::Stuck.because(format!("the job never gets round {fault:?}")));
        }
    }

    fn wreak_havoc(&mut self, regime: Regime) {
        self.draw_weather();
        // A run that has only a few kinds of fault goes deeper into each than one that has them all.
        let share = pick(&mut self.rng, &[0.1, 0.3, 1.0]);
        let mut faults: Vec<Fault> = Fault::VARIANTS.iter().copied().filter(|_| self.rng.f64() < share).collect();
        faults.extend([pick(&mut self.rng, &HOST_LOSSES); 2]);
        if self.rng.u8(..8) > 0 {
            self.wait_for(self.silence * 10, Sim::is_protected);
        }
        for _ in 0..self.rng.u8(1..=8) {
            match self.rng.u8(..8) {
                0 | 1 if self.has_started() => self.plot(),
                2 => _ = self.wait_for(self.silence * 8, Sim::is_protected),
                // An idle task has corners of its own.
                3 => self.sim.set_input_flowing(self.rng.bool()),
                _ => {}
            }
            let task = self.lie_in_wait(&AMBUSHES).unwrap_or_else(|| self.any_task());
            let victim = if self.has_started() { self.sim.worker_near(task) } else { self.sim.any_worker() };
            let stall = self.perhaps_stall(victim, self.silence);
            self.plan(stall);
            let fault = pick(&mut self.rng, &faults);
            self.strike(fault, victim);
            self.sabotage(regime, task, victim);
        }
        self.wait_up_to(self.silence * 6);
    }

    fn draw_weather(&mut self) {
        let rng = &mut self.rng;
        self.sim.world.weather = Weather {
            loss_permille: pick(rng, &[0, 0, 10, 100]),
            control_loss_permille: pick(rng, &[0, 0, 10, 200]),
            repeat_permille: pick(rng, &[0, 0, 30]),
            late_permille: pick(rng, &[0, 10, 100]),
            lateness: self.silence * pick(rng, &[1, 4, 16]) / 8,
            store_error_permille: pick(rng, &[0, 0, 20, 200]),
        };
        self.sim.world.trace(1, format_args!("{:?}", self.sim.world.weather));
    }

    fn sabotage(&mut self, regime: Regime, task: TaskId, victim: Node) {
        let count = self.rng.usize(1..6);
        match regime {
            Regime::ForgetfulLedger if self.rng.bool() => {
                self.sim.world.trace(1, format_args!("the ledger loses {count} entries of task {task}"));
                let entries = self.sim.world.stores.ledger.iter().rev().filter(|(_, of, _)| *of == task);
                let first_lost = entries.take(count).last().map_or(u64::MAX, |(number, ..)| *number);
                self.sim.lose_ledger_from(task, first_lost);
                self.strike(Fault::CrashWithStandbys, victim);
            }
            Regime::ForgetfulOutput if self.rng.bool() => {
                self.sim.world.trace(1, format_args!("the output store loses {count} transactions"));
                self.sim.lose_transactions(count);
            }
            _ => {}
        }
    }

    fn perhaps_stall(&mut self, victim: Node, longest: Duration) -> Vec<Remedy> {
        if self.rng.bool() {
            return Vec::new();
        }
        let remedies = self.sim.stall_some_links(victim);
        self.wait_up_to(longest);
        remedies
    }

    fn strike(&mut self, fault: Fault, victim: Node) {
        let remedies = self.sim.inflict(fault, victim);
        self.plan(remedies);
    }

    /// Some faults end before anyone notices, some just as they do, and some long after.
    fn plan(&mut self, remedies: Vec<Remedy>) {
        let longest = self.silence * pick(&mut self.rng, &[1, 2, 2, 7]);
        let mut delays: Vec<Duration> = remedies.iter().map(|_| up_to(&mut self.rng, longest)).collect();
        delays.sort();
        self.remedies.extend(delays.into_iter().map(|delay| self.sim.world.now + delay).zip(remedies));
        self.remedies.sort_by_key(|(at, _)| std::cmp::Reverse(*at));
    }

    /// Waits a random time, or until just after one of `moments`. Gives the task that the moment concerned.
    fn lie_in_wait(&mut self, moments: &[Moment]) -> Option<TaskId> {
        let wanted: Vec<Moment> = (0..self.rng.u8(..4)).map(|_| pick(&mut self.rng, moments)).collect();
        let longest = up_to(&mut self.rng, self.silence * if wanted.is_empty() { 2 } else { 5 });
        let task = self.wait_for_any(longest, &wanted);
        let reflex = self.silence * pick(&mut self.rng, &[0, 1, 4]) / 16;
        self.wait_up_to(reflex);
        task
    }

    fn wait_for_any(&mut self, longest: Duration, wanted: &[Moment]) -> Option<TaskId> {
        let (mut seen, mut found) = (self.sim.world.moments.len(), None);
        self.wait_for(longest, |sim| {
            found = sim.world.moments[seen..].iter().find(|(moment, _)| wanted.contains(moment)).copied();
            seen = sim.world.moments.len();
            found.is_some()
        });
        found?.1
    }

    fn wait_until_protected(&mut self) {
        if !self.wait_for(self.silence * 400, Sim::is_protected) {
            self.sim.world.fail(FailureKind::Stuck.because("the job does not become protected"));
        }
    }

    fn wait_up_to(&mut self, longest: Duration) {
        let duration = up_to(&mut self.rng, longest);
        self.wait(duration);
    }

    fn wait(&mut self, duration: Duration) {
        self.wait_for(duration, |_| false);
    }

    /// Runs, ending faults as they fall due, until `condition` holds or time is up. Returns whether it holds.
    fn wait_for(&mut self, longest: Duration, mut condition: impl FnMut(&Sim) -> bool) -> bool {
        let deadline = self.sim.world.now + longest;
        while !condition(self.sim) {
            if self.sim.step(self.remedies.last().map_or(deadline, |(at, _)| deadline.min(*at))) {
                continue;
            }
            match self.remedies.pop_if(|(at, _)| *at <= deadline) {
                Some((_, remedy)) => self.sim.apply(remedy),
                None => return false,
            }
        }
        true
    }

    fn has_started(&self) -> bool {
        !self.sim.record().assignment.tasks.is_empty()
    }

    fn any_task(&mut self) -> TaskId {
        TaskId(self.rng.u32(..self.sim.world.setup.topology.task_count() as u32))
    }
}

/// Checks what a regime promises beyond the usual, once the run is over.
pub(crate) fn check_regime(sim: &Sim, regime: Regime) -> Result<(), Failure> {
    let alarms = [Moment::Alarm, Moment::NewLeader];
    match regime {
        Regime::Calm if alarms.iter().any(|alarm| sim.count(*alarm) > 0) => {
            Err(FailureKind::FalseAlarm.because("a sound process was replaced"))
        }
        Regime::Tolerable if sim.count(Moment::Rollback) > 0 => {
            Err(FailureKind::RolledBack.because("a protected job lost no more hosts than it tolerates"))
        }
        _ => Ok(()),
    }
}

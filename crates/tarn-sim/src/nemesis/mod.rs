//! Decides which faults strike a run, under each [`Regime`].

mod faults;
mod flapping;
mod ledger_races;
mod operations;
mod plots;
mod regime;
mod timing;

pub(crate) use regime::Regime;

use crate::setup::pick;
use crate::world::Weather;
use crate::{FailureKind, Moment, Node, Sim};
use fastrand::Rng;
use faults::{AVOIDABLE, Fault, HOST_LOSSES, Remedy};
use std::time::Duration;
use strum::VariantArray;
use tarn_protocol::{Finality, Progress, TaskId, Time, TraceEvent};
use timing::PATIENCE;

/// The middles of things, at which faults are aimed.
const AMBUSHES: [Moment; 13] = [
    Moment::Takeover,
    Moment::Worker(TraceEvent::Promoted),
    Moment::Worker(TraceEvent::Settled),
    Moment::Worker(TraceEvent::WentLive),
    Moment::StandbyJoining,
    Moment::StandbyListed,
    Moment::MovePlanned,
    Moment::Handover,
    Moment::Rollback,
    Moment::TargetStored,
    Moment::Worker(TraceEvent::ReplaysLedger),
    Moment::RestoredAgain,
    Moment::Checkpoint,
];
/// So many of those, from the first, come between a takeover and the return of protection.
const IN_TAKEOVER: usize = 6;

pub(crate) struct Nemesis<'a> {
    sim: &'a mut Sim,
    rng: Rng,
    silence: Duration,
    /// The remedies that are due, the soonest last.
    remedies: Vec<(Time, Remedy)>,
}

impl Nemesis<'_> {
    /// Runs the part of a run that has faults.
    pub fn attack(sim: &mut Sim, regime: Regime, rng: Rng) {
        let silence = sim.world.setup.config.silence;
        let mut nemesis = Nemesis { sim, rng, silence, remedies: Vec::new() };
        match regime {
            Regime::Calm => nemesis.wait(silence * 10),
            Regime::Tolerable => nemesis.take_tolerable_hosts(),
            Regime::ZoneLosses => nemesis.take_zones(),
            Regime::Lasting => nemesis.strike_for_good(),
            Regime::Flapping => nemesis.flap_through_a_restore(),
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
                    near = self.lie_in_wait(&AMBUSHES[..IN_TAKEOVER]).unwrap_or(near);
                }
            }
            self.see_losses_through();
        }
    }

    fn take_zones(&mut self) {
        for _ in 0..self.rng.u8(1..=3) {
            let can_lose_any = |sim: &Sim| sim.is_protected() && sim.record().indispensable_zones().is_empty();
            if !self.wait_for(self.silence * PATIENCE, can_lose_any) {
                return self.sim.world.fail(FailureKind::Stuck.because("some task's copies stay in one zone"));
            }
            // No later move may undo that, even for a moment.
            self.lie_in_wait(&[Moment::MovePlanned, Moment::StandbyListed, Moment::Handover]);
            let (zone, fault) = (self.rng.usize(..self.sim.world.setup.zones), pick(&mut self.rng, &HOST_LOSSES));
            let mut victims = self.sim.living();
            victims
                .retain(|it| it.is_worker() && self.sim.world.setup.zone_of(self.sim.process(*it).slot) == Some(zone));
            let remedies = victims.into_iter().flat_map(|victim| self.sim.inflict(fault, victim)).collect();
            self.plan(remedies);
            self.see_losses_through();
        }
    }

    fn see_losses_through(&mut self) {
        if self.rng.u8(..5) == 0 {
            self.strike(Fault::LeaderCrash, self.sim.leader());
        }
        // Until a fault has been over for a while, the coordinator may yet act on it.
        let last_remedy_at = self.remedies.first().map_or(Time::ZERO, |(at, _)| *at);
        self.wait(last_remedy_at.saturating_sub(self.sim.world.now) + self.silence);
        self.wait_until_protected();
        self.sim.world.note(Moment::Tolerated, None);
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
        self.wait_for(self.silence * PATIENCE, |sim| !sim.record().assignment.tasks.is_empty());
        self.wait_up_to(self.silence * 6);
        let (task, fault) = (self.any_task(), pick(&mut self.rng, &AVOIDABLE));
        let victim = self.sim.worker_near(task);
        self.sim.inflict(fault, victim);
        self.wait(self.silence);
        self.sim.set_input_flowing(false);
        let Progress { cut, checkpoints, .. } = self.sim.record().progress;
        let goes_on = |sim: &Sim| {
            let progress = &sim.record().progress;
            progress.cut > cut && progress.checkpoints > checkpoints && sim.has_committed_all_input()
        };
        if !self.wait_for(self.silence * PATIENCE, goes_on) {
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
                0 | 1 if self.has_started() => self.plot(regime),
                4 | 5 if self.has_started() && self.sim.world.setup.config.finality == Finality::Local => {
                    self.race_for_the_ledger(regime)
                }
                2 => _ = self.wait_for(self.silence * 8, Sim::is_protected),
                // An idle task has corners of its own.
                3 => self.sim.set_input_flowing(self.rng.bool()),
                _ => {}
            }
            let task = self.lie_in_wait(&AMBUSHES).unwrap_or_else(|| self.any_task());
            let victim = if self.has_started() { self.sim.worker_near(task) } else { self.sim.any_worker() };
            let stall = self.perhaps_stall(victim, self.silence);
            self.plan(stall);
            if self.sim.world.setup.sees_losses && self.rng.bool() {
                let remedies = self.sim.thin_some_links(victim);
                self.plan(remedies);
                self.wait_up_to(self.silence * 3);
            }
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

    fn has_started(&self) -> bool {
        !self.sim.record().assignment.tasks.is_empty()
    }

    fn any_task(&mut self) -> TaskId {
        TaskId(self.rng.u32(..self.sim.world.setup.topology.task_count() as u32))
    }
}

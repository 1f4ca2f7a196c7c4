//! Runs that judge the leader's verdicts: nobody who is only late is evicted, and whoever has failed soon is.
//!
//! The other seeds allow any eviction once something has gone wrong. Each drill is one kind of trouble, at the shipped
//! timings. A seed draws the drill, its victims, and the lengths and phases of its faults.

use crate::{BarrierId, Failure, FailureKind, Moment, Node, Packet, Setup, Sim, Store};
use fastrand::Rng;
use std::ops::Range;
use std::time::Duration;
use tarn_protocol::{Safeguard, TaskId};

/// Long enough for the leader to trust what it has seen of heartbeats.
const WARM_MILLIS: Range<u64> = 10_500..11_500;
const FIRST: TaskId = TaskId(0);

type Outcome = Result<(), Failure>;

pub(crate) struct Drill {
    /// The safeguards that it would miss.
    needs: &'static [Safeguard],
    pub setup: fn() -> Setup,
    pub run: fn(&mut Sim, &mut Rng) -> Outcome,
}

const DRILLS: [Drill; 13] = [
    Drill { needs: &[Safeguard::Price], setup: || Setup::chain(&[1], 1), run: one_complaint },
    Drill { needs: &[], setup: || Setup::chain(&[1], 1), run: late_answers_again_and_again },
    Drill { needs: &[Safeguard::Ration], setup: || Setup::chain(&[3], 1), run: many_late_links },
    Drill { needs: &[Safeguard::LastCopy], setup: || packed(&[1, 1, 1], 0, 4), run: last_copy_cut_from_peers },
    Drill { needs: &[Safeguard::FirstContact], setup: || Setup::chain(&[1], 2), run: slow_dialling },
    Drill { needs: &[Safeguard::Starting], setup: || Setup::chain(&[1, 1], 1), run: slow_start },
    Drill { needs: &[Safeguard::MedianWorker], setup: || Setup::chain(&[1, 1, 1], 1), run: crowded_cores },
    Drill { needs: &[Safeguard::FollowDelays], setup: || Setup::chain(&[1], 1), run: ever_later_heartbeats },
    Drill { needs: &[Safeguard::SeparateSilences], setup: || Setup::chain(&[1, 1], 1), run: one_returns_as_one_fails },
    Drill { needs: &[Safeguard::AnyWitness], setup: || packed(&[3], 2, 3), run: most_lose_a_broker },
    Drill {
        needs: &[Safeguard::StoreWitness, Safeguard::QuickElection],
        setup: || packed(&[2, 2], 1, 2),
        run: deaf_leader,
    },
    Drill {
        needs: &[Safeguard::Probation],
        setup: || without_rest(packed(&[3, 3], 1, 3)),
        run: one_host_keeps_pausing,
    },
    Drill { needs: &[], setup: in_a_grid, run: hosts_pause_in_turn },
];

impl Drill {
    pub fn draw(rng: &mut Rng) -> &'static Drill {
        &DRILLS[rng.usize(..DRILLS.len())]
    }
}

/// Whether it takes drills to show that a safeguard is needed.
pub fn is_drilled(safeguard: Safeguard) -> bool {
    DRILLS.iter().any(|drill| drill.needs.contains(&safeguard))
}

fn packed(parallelisms: &[u32], tolerate: usize, workers: usize) -> Setup {
    let mut setup = Setup { hosts: (0..workers).collect(), roles_apart: false, ..Setup::chain(parallelisms, tolerate) };
    (setup.config.workers, setup.input_interval) = (workers, Duration::from_millis(10));
    setup
}

/// So that only probation keeps primaries from a worker that returns.
fn without_rest(mut setup: Setup) -> Setup {
    setup.config.hand_back_after = Duration::ZERO;
    setup
}

fn in_a_grid() -> Setup {
    let mut setup = packed(&[3, 3, 3], 1, 9);
    (setup.config.relays_from, setup.config.tree_from) = (0, 0);
    setup
}

fn one_complaint(sim: &mut Sim, rng: &mut Rng) -> Outcome {
    sim.settle(rng, 0..500);
    let stall = sim.stall_standby(FIRST);
    sim.lift_after(rng, 300..650, [stall]);
    sim.expect_alarms(0)?;
    let stall = sim.stall_standby(FIRST);
    sim.lift_after(rng, 950..1200, [stall]);
    sim.expect_alarms(1)
}

/// A debt is paid off between one stall and the next.
fn late_answers_again_and_again(sim: &mut Sim, rng: &mut Rng) -> Outcome {
    sim.settle(rng, 0..500);
    for _ in 0..6 {
        let stall = sim.stall_standby(FIRST);
        sim.lift_after(rng, 500..650, [stall]);
    }
    sim.expect_alarms(0)
}

fn many_late_links(sim: &mut Sim, rng: &mut Rng) -> Outcome {
    sim.settle(rng, 0..500);
    let stalls = [0, 1, 2].map(|task| sim.stall_standby(TaskId(task)));
    sim.lift_after(rng, 2000..4000, stalls);
    sim.expect_alarms(0)
}

fn last_copy_cut_from_peers(sim: &mut Sim, rng: &mut Rng) -> Outcome {
    sim.settle(rng, 0..500);
    let victim = sim.primary(TaskId(1));
    sim.hold(move |&Packet { from, to, .. }| from.is_worker() && to.is_worker() && [from, to].contains(&victim));
    sim.run_for_millis(rng.u64(2000..20_000));
    sim.expect_alarms(0)?;
    sim.expect_within(35_000, "a rollback gets round the broken links", |sim| sim.count(Moment::Rollback) > 0)
}

/// A standby dies, and the link to its replacement is slow to open.
fn slow_dialling(sim: &mut Sim, rng: &mut Rng) -> Outcome {
    sim.settle(rng, 0..500);
    let (primary, standbys) = (sim.primary(FIRST), sim.standbys(FIRST));
    sim.crash(standbys[0]);
    let dialling = sim.hold(move |it| it.from == primary && it.to.is_worker() && !standbys.contains(&it.to));
    sim.lift_after(rng, 2000..4000, [dialling]);
    sim.expect_alarms(1)
}

/// One worker loses most of its time as it starts, or waits for its first answer from a broker.
fn slow_start(sim: &mut Sim, rng: &mut Rng) -> Outcome {
    let (victim, is_starved) = (sim.any_worker(), rng.bool());
    sim.process_mut(victim).is_starved = is_starved;
    let cold = sim.hold(move |packet| !is_starved && packet.from == victim && packet.to == Node::Store(Store::Output));
    sim.run_for_millis(rng.u64(2000..3500));
    sim.process_mut(victim).is_starved = false;
    sim.lift_after(rng, 0..1, [cold]);
    sim.expect_alarms(0)
}

/// A backlog leaves every worker short of time, and then holds up the event loop of one.
fn crowded_cores(sim: &mut Sim, rng: &mut Rng) -> Outcome {
    sim.settle(rng, 0..500);
    sim.overload();
    sim.members().into_iter().for_each(|worker| sim.set_starved(worker, true));
    sim.run_for_millis(rng.u64(1000..9000));
    let late = sim.primary(TaskId(1));
    sim.set_hung(late, true);
    sim.run_for_millis(rng.u64(2000..4000));
    sim.set_hung(late, false);
    sim.run_for_millis(1000);
    sim.expect_alarms(0)
}

/// Crowded cores delay every worker's heartbeats, and then one worker's by more.
fn ever_later_heartbeats(sim: &mut Sim, rng: &mut Rng) -> Outcome {
    sim.settle(rng, WARM_MILLIS);
    for (all_millis, one_millis) in [(110..140, 220..270), (220..270, 380..440)] {
        let delay = sim.hold(move |packet| packet.from.is_worker() && packet.to.is_coordinator());
        sim.lift_after(rng, all_millis, [delay]);
        let late = sim.any_worker();
        let delay = sim.hold(move |packet| packet.from == late && packet.to.is_coordinator());
        sim.lift_after(rng, one_millis, [delay]);
    }
    sim.expect_alarms(0)
}

fn one_returns_as_one_fails(sim: &mut Sim, rng: &mut Rng) -> Outcome {
    sim.settle(rng, 0..500);
    let (sleeper, victim) = (sim.standbys(TaskId(1))[0], sim.primary(FIRST));
    sim.pause(sleeper);
    sim.run_for_millis(rng.u64(600..1000));
    sim.vanish(victim);
    sim.run_for_millis(400);
    sim.resume(sleeper);
    sim.expect_within(200, "the silent worker is replaced", |sim| sim.primary(FIRST) != victim)
}

/// Two hosts of three, where two failures are tolerated.
fn most_lose_a_broker(sim: &mut Sim, rng: &mut Rng) -> Outcome {
    sim.settle(rng, 0..500);
    let spared = sim.any_worker();
    sim.lose(move |packet| packet.from.is_worker() && packet.from != spared && packet.to == Node::Store(Store::Output));
    let has_all = |sim: &Sim| (0..3).all(|task| sim.primary(TaskId(task)) == spared);
    sim.expect_within(1200, "the host that hears the broker takes over", has_all)
}

/// The leader's host, one of two, hears nothing more. As over TCP, what it sends gets through for a while.
fn deaf_leader(sim: &mut Sim, rng: &mut Rng) -> Outcome {
    sim.settle(rng, WARM_MILLIS);
    let inside = [sim.leader(), sim.primary(FIRST)];
    sim.hold(move |packet| inside.contains(&packet.to) && !inside.contains(&packet.from));
    sim.run_for_millis(rng.u64(250..450));
    sim.hold(move |packet| inside.contains(&packet.from) && !inside.contains(&packet.to));
    let is_replaced = |sim: &Sim| !inside.contains(&sim.leader()) && !inside.contains(&sim.primary(FIRST));
    sim.expect_within(350, "the other host takes the lead and the tasks", is_replaced)?;
    // It was heard less than a whole silence ago, which must not get it let in again.
    sim.run_for_millis(1000);
    sim.expect_alarms(1)
}

fn one_host_keeps_pausing(sim: &mut Sim, rng: &mut Rng) -> Outcome {
    sim.settle(rng, 0..500);
    let victim = sim.any_worker();
    let is_primary = move |sim: &Sim| (0..6).any(|task| sim.primary(TaskId(task)) == victim);
    for wait_millis in [0, 4000, 8000] {
        sim.pause(victim);
        sim.run_for_millis(rng.u64(700..1500));
        sim.resume(victim);
        sim.expect_within(400, "the worker is a member again", |sim| sim.members().contains(&victim))?;
        if sim.runs_until(wait_millis, is_primary) {
            return Err(FailureKind::Untidy.because("a host that keeps failing was given a primary too soon"));
        }
        sim.expect_within(3000, "the worker is given a primary", is_primary)?;
        sim.settle(rng, 0..500);
    }
    sim.expect_alarms(3)
}

fn hosts_pause_in_turn(sim: &mut Sim, rng: &mut Rng) -> Outcome {
    sim.settle(rng, WARM_MILLIS);
    for _ in 0..4 {
        let (victim, pause) = (sim.any_worker(), rng.u64(300..1500));
        // Two of the hosts have a coordinator as well.
        let Node::Worker(index) = victim else { unreachable!("it is a worker") };
        let host = Vec::from_iter([victim].into_iter().chain((index < 2).then_some(Node::Coordinator(index))));
        let has_lost_another = |sim: &Sim| sim.members().iter().filter(|it| **it != victim).count() < 8;
        host.iter().for_each(|node| sim.pause(*node));
        let mut is_wrong = sim.runs_until(pause, has_lost_another);
        host.iter().for_each(|node| sim.resume(*node));
        is_wrong |= sim.runs_until(3000 - pause, has_lost_another);
        if is_wrong || sim.count(Moment::Rollback) > 0 {
            return Err(FailureKind::FalseAlarm.because("one host's pause cost another its place, or a rollback"));
        }
    }
    Ok(())
}

impl Sim {
    fn settle(&mut self, rng: &mut Rng, millis: Range<u64>) {
        self.run_until_protected();
        self.run_for_millis(rng.u64(millis));
    }

    /// The workers that the control store names as members.
    pub fn members(&self) -> Vec<Node> {
        self.record().assignment.members.iter().map(|member| crate::nodes::node_of(member.id)).collect()
    }

    fn stall_standby(&mut self, task: TaskId) -> BarrierId {
        let ends = [self.primary(task), self.standbys(task)[0]];
        self.hold(move |packet| ends.contains(&packet.from) && ends.contains(&packet.to))
    }

    /// Lifts the barriers after a while, and leaves time for any verdict that they have set going.
    fn lift_after(&mut self, rng: &mut Rng, millis: Range<u64>, barriers: impl IntoIterator<Item = BarrierId>) {
        self.run_for_millis(rng.u64(millis));
        barriers.into_iter().for_each(|barrier| self.lift(barrier));
        self.run_for_millis(1000);
    }

    /// Returns whether `condition` came to hold in time.
    fn runs_until(&mut self, millis: u64, condition: impl Fn(&Sim) -> bool) -> bool {
        let deadline = self.world.now + Duration::from_millis(millis);
        while !condition(self) && self.step(deadline) {}
        condition(self)
    }

    fn expect_within(&mut self, millis: u64, what: &str, condition: impl Fn(&Sim) -> bool) -> Outcome {
        let failure = FailureKind::Slow.because(format!("it takes over {millis} ms until {what}"));
        self.runs_until(millis, condition).then_some(()).ok_or(failure)
    }

    fn expect_alarms(&self, count: usize) -> Outcome {
        let failure = FailureKind::FalseAlarm.because("a worker that was only late was evicted");
        (self.count(Moment::Alarm) == count).then_some(()).ok_or(failure)
    }
}

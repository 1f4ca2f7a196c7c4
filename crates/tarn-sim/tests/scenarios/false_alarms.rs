//! Faults that end by themselves may cost evictions, but few, and never a rollback.

use super::*;
use Fault::*;
use tarn_protocol::Finality;

/// The others have just ended a write, and begin their next up to a second later. The held worker's is the last to end.
#[test]
fn writes_from_before_a_shared_disk_stopped_get_nobody_replaced() {
    let lasting = [2000, 5000, 15_000, 40_000].map(|millis| (1000, millis));
    for (idle_millis, millis) in [290, 380, 470, 650].map(|it| (it, 2000)).into_iter().chain(lasting) {
        for count in [3, 4] {
            let (mut sim, workers) = with_sound_disks(count);
            sim.set_disk_stopped(workers[0], true);
            sim.set_congested(workers[0], true);
            workers[1..].iter().for_each(|worker| sim.leave_disk_idle(*worker));
            sim.run_for_millis(idle_millis);
            for (is_stopped, millis) in [(true, millis), (false, 5000)] {
                workers[1..].iter().for_each(|worker| sim.set_disk_stopped(*worker, is_stopped));
                sim.run_for_millis(millis);
            }
            sim.set_congested(workers[0], false);
            sim.set_disk_stopped(workers[0], false);
            sim.finish();
            assert_eq!(sim.count(Moment::Alarm), 0, "{count} workers, after {idle_millis} ms, for {millis} ms");
        }
    }
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Hang,
    Starvation,
    StoppedDisk,
    Pause,
    LateHeartbeats,
    LateTicks,
    LateFromPeers,
    LateToOnePeer,
}

const FAULTS: [Fault; 8] =
    [Hang, Starvation, StoppedDisk, Pause, LateHeartbeats, LateTicks, LateFromPeers, LateToOnePeer];

/// Starts a fault, and gives what ends it.
fn strike(sim: &mut Sim, fault: Fault, victim: Node, peer: Node) -> Box<dyn Fn(&mut Sim)> {
    let set: fn(&mut Sim, Node, bool) = match fault {
        Hang => Sim::set_hung,
        Starvation => Sim::set_starved,
        StoppedDisk => |sim, victim, is_on| {
            sim.set_disk_stopped(victim, is_on);
            sim.set_congested(victim, is_on);
        },
        Pause => |sim, victim, is_on| if is_on { sim.pause(victim) } else { sim.resume(victim) },
        LateHeartbeats | LateTicks | LateFromPeers | LateToOnePeer => {
            let barrier = sim.hold(move |&Packet { from, to, .. }| match fault {
                LateHeartbeats => from == victim && to.is_coordinator(),
                LateTicks => to == victim && from.is_coordinator(),
                LateFromPeers => to == victim && from.is_worker(),
                _ => (from, to) == (victim, peer),
            });
            return Box::new(move |sim| sim.lift(barrier));
        }
    };
    set(sim, victim, true);
    Box::new(move |sim| set(sim, victim, false))
}

/// The finished job, after a task's primary has had a fault of each length.
fn after_faults(mut sim: Sim, task: TaskId, fault: Fault, lengths_millis: &[u64]) -> Sim {
    for millis in lengths_millis {
        let (victim, peer) = (sim.primary(task), sim.standbys(task)[0]);
        let end = strike(&mut sim, fault, victim, peer);
        sim.run_for_millis(*millis);
        end(&mut sim);
        sim.run_for_millis(1000);
    }
    sim.finish();
    sim
}

#[test]
fn a_fault_that_ends_just_after_it_has_cost_a_takeover_costs_no_second() {
    let cases: [(Fault, &[u64], usize); 4] = [
        (Hang, &[1100], 1),
        (LateHeartbeats, &[140, 270, 440], 2),
        (LateToOnePeer, &[1000, 1450], 2),
        (Starvation, &[400], 1),
    ];
    for (fault, lengths_millis, evictions_max) in cases {
        let sim = after_faults(settled(chain(1)), SOURCE, fault, lengths_millis);
        assert!(sim.count(Moment::Alarm) <= evictions_max && sim.count(Moment::Rollback) == 0, "{fault:?}");
    }
}

/// Two workers at a time have a fault, and no fault lasts as long as a silent last copy is waited for.
#[test]
fn overlapping_faults_of_every_kind_never_roll_a_small_job_back() {
    let sizes = [(2, 1), (3, 1), (3, 2), (4, 1), (6, 1), (6, 2)];
    for (seed, (count, tolerate)) in (0..24).zip(sizes.into_iter().cycle()) {
        let (mut rng, mut setup) = (fastrand::Rng::with_seed(seed), Setup { seed, ..packed(&[2, 3], tolerate, count) });
        setup.config.finality = if rng.bool() { Finality::Local } else { Finality::Global };
        let mut sim = settled(setup);
        let mut all = workers(&sim);
        for _ in 0..6 {
            rng.shuffle(&mut all);
            let ends = [0, 1].map(|index| {
                let end = strike(&mut sim, FAULTS[usize::from(rng.u8(..8))], all[index], all[(index + 1) % count]);
                sim.run_for_millis(rng.u64(..800));
                end
            });
            for end in ends {
                end(&mut sim);
                sim.run_for_millis(rng.u64(60..700));
            }
        }
        sim.finish();
        assert!(sim.count(Moment::Alarm) <= 12 && sim.count(Moment::Rollback) == 0, "seed {seed}");
    }
}

/// known-133. None of these cost an eviction at 72ae7e51.
mod known_issues {
    use super::*;

    fn assert_no_eviction(sim: Sim, task: TaskId, fault: Fault, lengths_millis: &[u64]) {
        assert_eq!(
            after_faults(sim, task, fault, lengths_millis).count(Moment::Alarm),
            0,
            "a sound worker was evicted"
        );
    }

    #[test]
    #[should_panic(expected = "a sound worker was evicted")]
    fn a_worker_that_hangs_for_a_second_keeps_its_place() {
        assert_no_eviction(settled(chain(1)), SOURCE, Hang, &[1100]);
    }

    #[test]
    #[should_panic(expected = "a sound worker was evicted")]
    fn a_worker_that_is_complained_of_but_makes_no_complaint_is_given_longer() {
        assert_no_eviction(Sim::protected(chain(1)), SINK, LateToOnePeer, &[840]);
    }

    /// The longest stall that the drill `one_complaint` drew.
    #[test]
    #[should_panic(expected = "a sound worker was evicted")]
    fn one_complaint_costs_no_eviction() {
        assert_no_eviction(Sim::protected(Setup::chain(&[1], 1)), SOURCE, LateToOnePeer, &[1200]);
    }

    #[test]
    #[should_panic(expected = "a sound worker was evicted")]
    fn ever_later_answers_cost_no_eviction() {
        assert_no_eviction(Sim::protected(Setup::chain(&[1], 1)), SOURCE, LateToOnePeer, &[1000, 1450]);
    }

    #[test]
    #[should_panic(expected = "a sound worker was evicted")]
    fn nor_do_one_workers_ever_later_heartbeats() {
        assert_no_eviction(settled(Setup::chain(&[1], 1)), SOURCE, LateHeartbeats, &[110, 270, 440]);
    }
}

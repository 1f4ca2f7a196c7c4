//! Machines that lose time in bursts. An eviction that would not shorten the wait is a mistake, and there must be few.

use super::*;
use std::ops::Range;
use tarn_protocol::Finality;

const MS: Duration = Duration::from_millis(1);
const HOSTS: usize = 12;
const WORKERS_PER_HOST: usize = 2;

#[derive(Clone, Copy, Debug)]
enum Burst {
    /// The whole machine stands still.
    Pause,
    /// Its traffic with other workers does, while its heartbeats get through.
    LateLinks,
    /// Its workers' event loops do.
    Hang,
}

/// A job with relays and a tree. If it `is_distant`, a takeover costs about half a second, as among 600 workers.
fn fleet(seed: u64, is_distant: bool) -> Sim {
    fleet_of(HOSTS * WORKERS_PER_HOST, seed, is_distant)
}

fn fleet_of(count: usize, seed: u64, is_distant: bool) -> Sim {
    let hosts = (0..count).map(|index| index / WORKERS_PER_HOST).collect();
    let mut setup = Setup { seed, hosts, ..packed(&[count as u32 / 2; 2], 1, count) };
    (setup.config.relays_from, setup.config.tree_from) = (0, 0);
    (setup.config.tick_interval, setup.config.checkpoint_interval) = (MS * 30, MS * 30_000);
    setup.config.finality = if seed.is_multiple_of(2) { Finality::Global } else { Finality::Local };
    if is_distant {
        (setup.link_latency, setup.store_latency, setup.flush_interval) = (MS * 10, MS * 70, MS * 25);
    }
    settled(setup)
}

fn workers_of(host: usize) -> [Node; WORKERS_PER_HOST] {
    std::array::from_fn(|index| Node::Worker(host * WORKERS_PER_HOST + index))
}

fn strike(sim: &mut Sim, burst: Burst, host: usize, millis: u64) {
    let victims = workers_of(host);
    let set = |sim: &mut Sim, is_on| {
        victims.into_iter().for_each(|victim| match burst {
            Burst::Pause if is_on => sim.pause(victim),
            Burst::Pause => sim.resume(victim),
            Burst::Hang => sim.set_hung(victim, is_on),
            Burst::LateLinks => {}
        })
    };
    let links = sim.hold(move |Packet { from, to, .. }| {
        let crosses = from.is_worker() && to.is_worker() && victims.contains(from) != victims.contains(to);
        crosses && matches!(burst, Burst::LateLinks)
    });
    set(sim, true);
    sim.run_for_millis(millis);
    set(sim, false);
    sim.lift(links);
}

/// Strikes so many of the hosts at random for half a minute. Short bursts are commoner than long ones.
fn make_noise(sim: &mut Sim, seed: u64, burst: Burst, hosts: usize, millis: Range<u64>) {
    let (mut rng, mut elapsed) = (fastrand::Rng::with_seed(seed), 0);
    while elapsed < 30_000 {
        let length = rng.u64(millis.clone()).min(rng.u64(millis.clone()));
        let calm = rng.u64(..6000 / hosts as u64) + 200;
        strike(sim, burst, rng.usize(..hosts), length);
        sim.run_for_millis(calm);
        elapsed += length + calm;
    }
}

#[test]
fn bursts_on_every_host_soon_cease_to_cost_evictions() {
    for (burst, millis) in [(Burst::LateLinks, 650..700), (Burst::Hang, 200..1400), (Burst::Pause, 500..700)] {
        for seed in 0..2 {
            let mut sim = fleet(seed, true);
            make_noise(&mut sim, seed, burst, HOSTS, millis.clone());
            sim.finish();
            let evictions = sim.count(Moment::Alarm);
            assert!(evictions <= 4 && sim.count(Moment::Rollback) == 0, "{burst:?} cost {evictions} with seed {seed}");
        }
    }
}

/// Fails a host for good, and gives the time until its workers are evicted.
fn millis_until_evicted(sim: &mut Sim, host: usize, fail: fn(&mut Sim, Node)) -> u64 {
    workers_of(host).into_iter().for_each(|victim| fail(sim, victim));
    (10..).step_by(10).find(|_| count_within(sim, Moment::Alarm, 10) > 0).unwrap()
}

#[test]
fn among_noisy_hosts_a_silent_one_goes_as_soon_as_ever_and_one_that_is_cut_off_within_a_second_and_a_half() {
    let mut sim = fleet(0, false);
    make_noise(&mut sim, 0, Burst::LateLinks, HOSTS, 100..900);
    sim.run_until_protected();
    assert!(millis_until_evicted(&mut sim, 0, Sim::vanish) <= 300);
    sim.run_for_millis(3000);
    assert!(millis_until_evicted(&mut sim, 5, cut_from_workers) <= 1500);
    sim.finish();
}

#[test]
fn a_host_that_keeps_pausing_briefly_is_evicted_once_and_lengthens_no_other_hosts_wait() {
    let mut sim = fleet(0, false);
    make_noise(&mut sim, 0, Burst::Pause, 1, 300..400);
    assert_eq!(sim.count(Moment::Alarm), 1);
    assert!(millis_until_evicted(&mut sim, 5, Sim::vanish) <= 300);
    sim.finish();
}

/// Whether a worker is evicted for a hang of a second, which is worth a takeover at the least price.
fn is_hang_evicted(sim: &mut Sim) -> bool {
    let victim = sim.primary(MIDDLE);
    sim.set_hung(victim, true);
    let evictions = count_within(sim, Moment::Alarm, 1000);
    sim.set_hung(victim, false);
    sim.run_for_millis(5000);
    evictions > 0
}

#[test]
fn a_stall_is_weighed_against_what_the_last_takeovers_cost() {
    let mut sim = settled(chain(1));
    for (answer_millis, is_evicted) in [(600, false), (0, true)] {
        let answers = sim.hold(is_answer);
        sim.crash(sim.primary(SOURCE));
        sim.run_for_millis(answer_millis);
        sim.lift(answers);
        sim.run_for_millis(5000);
        assert_eq!(is_hang_evicted(&mut sim), is_evicted);
    }
    sim.finish();
}

#[test]
fn and_against_the_backlog_that_an_heir_would_have_to_replay() {
    let mut sim = settled(chain(1));
    let outage = sim.hold(|packet| is_for(packet, Store::Ledger));
    sim.run_for_millis(3500);
    assert!(!is_hang_evicted(&mut sim));
    sim.lift(outage);
    sim.run_for_millis(5000);
    assert!(is_hang_evicted(&mut sim));
    sim.finish();
}

#[test]
fn a_worker_that_comes_straight_back_waits_for_primaries_and_longer_if_it_was_heard_all_along() {
    for (burst, probation_millis) in [(Burst::Pause, 2000), (Burst::Hang, 21_000)] {
        let mut sim = fleet(0, false);
        let has_primary = |sim: &Sim| (0..24).any(|task| workers_of(0).contains(&sim.primary(TaskId(task))));
        strike(&mut sim, burst, 0, 1000);
        sim.run_for_millis(probation_millis);
        assert!(!has_primary(&sim), "{burst:?}");
        sim.run_until(has_primary);
        sim.finish();
    }
}

/// Each host loses its peers a moment before it falls silent, as when a cut spreads.
#[test]
fn real_faults_are_not_taken_for_noise() {
    let mut sim = fleet(0, false);
    for host in [0, 2, 4, 6] {
        workers_of(host).into_iter().for_each(|victim| cut_from_workers(&mut sim, victim));
        sim.run_for_millis(350);
        workers_of(host).into_iter().for_each(|victim| sim.vanish(victim));
        sim.run_for_millis(9000);
    }
    assert!(millis_until_evicted(&mut sim, 8, |sim, victim| sim.set_hung(victim, true)) <= 850);
    workers_of(8).into_iter().for_each(|victim| sim.set_hung(victim, false));
    sim.finish();
}

mod known_issues {
    use super::*;

    /// known-133. The job has gone on without the paused host, so its copies are of no use until they have been made again.
    #[test]
    #[should_panic(expected = "one real failure rolled the job back")]
    fn an_eviction_of_a_worker_that_still_answers_leaves_the_jobs_tolerance() {
        let mut sim = fleet_of(60, 0, false);
        for (host, burst) in [Burst::Pause, Burst::LateLinks].into_iter().enumerate() {
            strike(&mut sim, burst, host, 150);
        }
        sim.run_until_protected();
        let (Node::Worker(paused), heir) = (sim.primary(SOURCE), sim.standbys(SOURCE)[0]) else { unreachable!() };
        strike(&mut sim, Burst::Pause, paused / WORKERS_PER_HOST, 600);
        sim.run_for_millis(20);
        sim.crash(heir);
        sim.finish();
        assert_eq!(sim.count(Moment::Rollback), 0, "one real failure rolled the job back");
    }
}

use super::*;
use std::cell::Cell;

const NOON_US: u64 = 1_800_000_000_000_000;
const SECOND_US: u64 = 1_000_000;
const HOUR_US: u64 = 3600 * SECOND_US;

thread_local! {
    /// The true time since noon, which only a test moves.
    static ELAPSED_US: Cell<u64> = const { Cell::new(0) };
    /// How long [`PAUSED`] has stood still.
    static LOST_US: Cell<u64> = const { Cell::new(0) };
}

const RIGHT: Machine = Machine { uptime_us: || ELAPSED_US.get(), system_us: true_us };
const AHEAD: Machine = Machine { system_us: || true_us() + HOUR_US, ..RIGHT };
const BEHIND: Machine = Machine { system_us: || true_us() - HOUR_US, ..RIGHT };
const PAUSED: Machine = Machine { uptime_us: || ELAPSED_US.get() - LOST_US.get(), ..RIGHT };

fn true_us() -> u64 {
    NOON_US + ELAPSED_US.get()
}

fn pass(time_us: u64) {
    ELAPSED_US.set(ELAPSED_US.get() + time_us);
}

/// A process of a job that began just now.
fn running(machine: Machine) -> Clock {
    let clock = Clock::on(machine);
    clock.choose("only", std::iter::empty()).unwrap();
    clock
}

/// Gives what the `coordinator` has seen.
fn connect(worker: &Clock, coordinator: &Clock) -> Sighting {
    let (mut near, mut far) = tokio::io::duplex(1024);
    let both =
        async { tokio::join!(worker.exchange(&mut near, End::Dialed), coordinator.exchange(&mut far, End::Accepted)) };
    let (dialed, accepted) = futures::executor::block_on(both);
    dialed.and(accepted).unwrap()
}

/// What a worker does with a reading that comes with its orders.
fn tell(worker: &Clock, coordinator: &Clock) {
    if worker.glance(coordinator.reading()) {
        connect(worker, coordinator);
    }
}

/// The dial's error after ten seconds with the system clock off by `offset_us`.
fn follow(offset_us: i64) -> i64 {
    let mut dial = Dial { origin_us: NOON_US, chosen_at_us: Some(NOON_US), ..Dial::default() };
    for age_us in (0..10_000_000).step_by(2000) {
        dial.read(age_us, || (NOON_US + age_us).wrapping_add_signed(offset_us));
    }
    dial.origin_us as i64 - NOON_US as i64
}

#[test]
fn a_small_correction_is_followed() {
    assert_eq!((follow(40_000), follow(-40_000)), (40_000, -40_000));
}

#[test]
fn a_jump_of_an_hour_is_ignored() {
    assert_eq!((follow(3_600_000_000), follow(-3_600_000_000)), (0, 0));
}

#[test]
fn a_job_that_starts_afresh_takes_the_time_of_most_hosts_and_not_of_its_first_process() {
    for machines in [[AHEAD, RIGHT, RIGHT], [BEHIND, RIGHT, RIGHT], [RIGHT, AHEAD, RIGHT], [RIGHT, RIGHT, BEHIND]] {
        let leader = Clock::on(machines[0]);
        pass(HOUR_US);
        // A host with many workers has one vote.
        let workers = [0, 0, 0, 1, 2].map(|host| (["a", "b", "c"][host], Clock::on(machines[host])));
        let sightings = Vec::from_iter(workers.iter().map(|(host, worker)| (*host, connect(worker, &leader))));
        pass(SECOND_US * 30);
        leader.choose("a", sightings.into_iter()).unwrap();
        for (_, worker) in &workers {
            tell(worker, &leader);
            assert_eq!((worker.unix_us(), worker.chosen_at_us()), (true_us(), leader.chosen_at_us()));
        }
    }
}

#[test]
fn hosts_that_are_evenly_split_choose_no_time() {
    let leader = Clock::on(RIGHT);
    let refusal = leader.choose("a", [("b", connect(&Clock::on(AHEAD), &leader))].into_iter()).unwrap_err();
    assert!(refusal.contains(r#"host "b" is 3600 s ahead of that of "a""#) && leader.chosen_at_us().is_none());
}

#[test]
fn the_time_that_was_chosen_first_stands_whoever_meets_whom_first() {
    for (machine, has_chosen) in [(AHEAD, false), (AHEAD, true), (BEHIND, false), (BEHIND, true)] {
        let elder = running(RIGHT);
        pass(SECOND_US);
        let (coordinator, neighbour) =
            (if has_chosen { running(machine) } else { Clock::on(machine) }, Clock::on(machine));
        connect(&neighbour, &coordinator);
        pass(SECOND_US);
        connect(&elder, &coordinator);
        tell(&neighbour, &coordinator);
        assert_eq!([&elder, &coordinator, &neighbour].map(Clock::unix_us), [true_us(); 3]);
    }
}

#[test]
fn a_successor_keeps_the_job_s_time_after_its_wait() {
    let successor = Clock::on(AHEAD);
    connect(&successor, &running(RIGHT));
    pass(HOUR_US);
    let successor = successor.restarted();
    successor.choose("only", std::iter::empty()).unwrap();
    assert_eq!(successor.unix_us(), true_us());
}

#[test]
fn a_clock_that_stood_still_catches_up_at_either_end() {
    let uncorrected = Machine { system_us: || true_us() - LOST_US.get(), ..PAUSED };
    for (machine, is_worker, is_evicted) in [(PAUSED, true, false), (PAUSED, false, false), (uncorrected, true, true)] {
        LOST_US.set(0);
        let (paused, other) = (Clock::on(machine), running(RIGHT));
        connect(&paused, &other);
        pass(20 * SECOND_US);
        LOST_US.set(20 * SECOND_US);
        if is_evicted {
            paused.note_absence();
        }
        if is_worker {
            tell(&paused, &other)
        } else {
            tell(&other, &paused)
        }
        assert_eq!([&paused, &other].map(Clock::unix_us), [true_us(); 2]);
    }
}

#[test]
fn a_time_that_the_leader_has_moved_reaches_even_a_process_whose_own_clock_is_still_behind() {
    let (leader, worker, spare) = (running(RIGHT), Clock::on(RIGHT), Clock::on(RIGHT));
    connect(&worker, &leader);
    connect(&worker, &spare);
    leader.advance_to(true_us() - HOUR_US);
    assert_eq!(leader.unix_us(), true_us());
    leader.advance_to(true_us() + HOUR_US);
    tell(&worker, &leader);
    tell(&worker, &spare);
    assert_eq!([&leader, &worker, &spare].map(Clock::unix_us), [true_us() + HOUR_US; 3]);
}

#[test]
fn a_clock_that_runs_fast_takes_no_other_with_it() {
    let fast = Machine { uptime_us: || ELAPSED_US.get() * 2, system_us: || true_us() + ELAPSED_US.get() };
    let (worker, leader) = (Clock::on(RIGHT), running(fast));
    connect(&worker, &leader);
    pass(HOUR_US);
    connect(&worker, &leader);
    assert_eq!(worker.unix_us(), true_us());
}

#[test]
fn a_newcomer_takes_the_time_from_its_quickest_exchange() {
    let (newcomer, elder, (mut near, mut far)) = (Clock::on(AHEAD), running(RIGHT), tokio::io::duplex(1024));
    let answer = async {
        for round in 0..EXCHANGES {
            net::read::<Reading>(&mut far, net::GREETING_BYTES_MAX).await.unwrap();
            pass(50);
            let reading = elder.reading();
            pass(if round == 5 { 50 } else { 200_000 });
            net::write(&mut far, &reading).await.unwrap();
        }
    };
    futures::executor::block_on(async { tokio::join!(newcomer.exchange(&mut near, End::Dialed), answer) }).0.unwrap();
    assert_eq!(newcomer.unix_us(), true_us());
}

#[test]
fn a_process_goes_only_by_the_moves_of_the_time_that_it_has() {
    let (leader, worker) = (running(RIGHT), Clock::on(RIGHT));
    pass(SECOND_US);
    let stranger = running(AHEAD);
    assert!(!leader.owes_to_moves(SECOND_US));
    (1..=2).for_each(|hours| leader.advance_to(true_us() + hours * HOUR_US));
    [&worker, &stranger].into_iter().for_each(|clock| clock.hear_of(leader.moved().unwrap()));
    connect(&worker, &leader);
    assert_eq!([1, 2, 3].map(|hours| worker.owes_to_moves(hours * HOUR_US)), [true, true, false]);
    assert!(stranger.moved().is_none());
}

mod known_issues {
    use super::*;

    /// core-506
    #[test]
    #[should_panic(expected = "it has kept its own error")]
    fn a_process_that_starts_a_little_ahead_takes_the_job_s_time_at_once() {
        let worker = Clock::on(Machine { system_us: || true_us() + 800_000, ..RIGHT });
        connect(&worker, &running(RIGHT));
        assert_eq!(worker.unix_us(), true_us(), "it has kept its own error");
    }
}

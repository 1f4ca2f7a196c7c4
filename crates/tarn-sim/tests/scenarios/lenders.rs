//! A replica that lacks files finds lenders, and a lender that fails costs only time. All times are virtual.

use fastrand::Rng;
use rayon::prelude::*;
use std::time::Duration;
use tarn_protocol::lending::{OVERLAP_BYTES, PIECE_BYTES};
use tarn_protocol::{Epoch, StandbySlot, WorkerId};
use tarn_sim::{Loans, SimLender};

const LINK_BYTES_PER_SECOND: u64 = 200_000_000;
/// 13.3 GB, which one link takes 67 s over.
const FILES: [u64; 100] = [133_000_000; 100];
const STATE_BYTES: u64 = 13_300_000_000;

fn fleet(workers: usize) -> Loans {
    Loans::new(0, vec![SimLender::with_speed(LINK_BYTES_PER_SECOND); workers], 1, &FILES, 64)
}

/// In seconds.
fn time_to_lend_all(loans: &mut Loans) -> f64 {
    let seconds = loans.run_until_lent(0, Duration::from_secs(100)).expect("some piece is never lent").as_secs_f64();
    println!("lent in {seconds} s, by {} lenders, after {} calls", loans.lenders().len(), loans.calls);
    seconds
}

fn fetched_percent(loans: &Loans) -> u64 {
    100 * loans.workers.iter().map(|worker| worker.fetched_bytes).sum::<u64>() / STATE_BYTES
}

#[test]
fn sixty_four_of_six_hundred_workers_each_fetch_a_share_once() {
    let mut loans = fleet(600);
    assert!(time_to_lend_all(&mut loans) <= 1.2);
    loans.run_for(Duration::from_secs(60));
    assert_eq!((loans.lenders().len(), loans.calls, fetched_percent(&loans)), (64, 64, 101));
}

#[test]
fn a_slow_lender_holds_up_no_piece_for_long() {
    let mut loans = fleet(66);
    loans.workers[2..10].iter_mut().for_each(|worker| worker.bytes_per_second = 100_000);
    assert!(time_to_lend_all(&mut loans) <= 1.5);
}

#[test]
fn the_share_of_a_lender_that_is_dead_silent_or_wrong_goes_to_the_others() {
    type Fault = fn(&mut SimLender);
    let faults: [(Fault, u64); 3] = [
        (|lender| lender.is_dead = true, 300),
        (|lender| lender.paused_until = Duration::MAX / 2, 2800),
        (|lender| lender.is_wrong = true, 2000),
    ];
    for (fault, millis) in faults {
        let mut loans = fleet(600);
        time_to_lend_all(&mut loans);
        let victim = loans.lenders()[0];
        fault(&mut loans.workers[victim]);
        loans.run_for(Duration::from_millis(millis));
        assert!(!loans.lenders().contains(&victim));
        assert_eq!((loans.coverage().unlent_bytes, fetched_percent(&loans)), (0, 103));
    }
}

#[test]
fn a_lender_that_is_late_for_a_moment_keeps_its_share() {
    let mut loans = fleet(10);
    time_to_lend_all(&mut loans);
    let (before, victim) = (fetched_percent(&loans), loans.lenders()[0]);
    loans.workers[victim].paused_until = loans.now + Duration::from_secs(1);
    loans.run_for(Duration::from_secs(5));
    assert_eq!((loans.lenders().len(), fetched_percent(&loans)), (8, before));
}

#[test]
fn a_fellow_standby_serves_what_it_has_until_it_becomes_the_primary() {
    let mut loans = fleet(600);
    loans.workers[599].whole.extend(0..FILES.len());
    loans.assignment.tasks[0].standbys.push(StandbySlot {
        worker: WorkerId(599),
        since: Epoch(1),
        listed: None,
        is_thin: false,
    });
    loans.run_for(Duration::from_secs(5));
    assert!(loans.is_served(0, &(0..4096)) && fetched_percent(&loans) < 10);

    // The standby must then be ready for the loss of that very worker.
    loans.assignment.tasks[0].primary = WorkerId(599);
    assert!(time_to_lend_all(&mut loans) <= 1.5);
    assert!(!loans.lenders().contains(&599) && fetched_percent(&loans) >= 100);
}

#[test]
fn when_every_worker_declines_it_calls_ten_a_second_and_finds_those_that_recover() {
    let mut loans = fleet(600);
    loans.workers.iter_mut().for_each(|worker| worker.room_bytes = 0);
    loans.run_for(Duration::from_secs(60));
    assert!(loans.calls <= 64 + 600 && loans.lenders().len() <= 1);
    loans.workers.iter_mut().for_each(|worker| worker.room_bytes = u64::MAX);
    assert!(time_to_lend_all(&mut loans) <= 4.0);
}

#[test]
fn a_file_that_cannot_be_fetched_holds_up_no_other() {
    let mut loans = fleet(66);
    loans.lost_files.insert(FILES.len() - 1);
    assert!(loans.run_until_lent(FILES[0], Duration::from_secs(4)).is_some());
}

#[test]
fn nothing_is_fetched_that_the_borrower_has_by_then() {
    let mut loans = fleet(66);
    (0..50).for_each(|file| loans.deliver(file));
    time_to_lend_all(&mut loans);
    assert_eq!((loans.coverage().lent_bytes, fetched_percent(&loans)), (STATE_BYTES / 2, 50));
}

/// Thirty-two stores that could together serve the files in two seconds, but for the first, which is so many times slower.
fn with_small_stores(slowness: u64) -> Loans {
    let mut speeds = [LINK_BYTES_PER_SECOND; 32];
    speeds[0] /= slowness;
    let mut loans = fleet(100).spread_over(&speeds);
    loans.assignment.tasks[0].primary = WorkerId(0);
    loans
}

/// In seconds, at Kestrel's rate.
fn worst_wait(loans: &mut Loans) -> f64 {
    let seconds = loans.serve_task(3400, 3000, Duration::from_secs(10)).as_secs_f64();
    println!("{seconds} s, {}% fetched, queues of {:?}", fetched_percent(loans), loans.longest_queues.iter().max());
    seconds
}

#[test]
fn a_task_hardly_waits_for_small_stores_since_all_serve_at_once_and_its_rows_come_first() {
    assert!(worst_wait(&mut with_small_stores(1)) <= 1.2);
}

#[test]
fn lenders_do_not_all_fall_upon_a_slow_store() {
    let mut loans = with_small_stores(3);
    // That store takes 8.1 s over its four files.
    assert!(worst_wait(&mut loans) <= 6.0);
    assert!(loans.longest_queues[0] <= 24 && fetched_percent(&loans) <= 102);
}

#[test]
fn a_standby_leaves_most_of_each_store_to_its_primary() {
    let mut loans = with_small_stores(1);
    loans.assignment.tasks[0].primary = WorkerId(1);
    assert!(time_to_lend_all(&mut loans) <= 4.0);
    assert_eq!(loans.longest_queues.iter().max(), Some(&2));
}

#[test]
fn slow_lenders_keep_no_stores_turns() {
    let mut loans = with_small_stores(1);
    loans.workers[2..30].iter_mut().for_each(|worker| worker.bytes_per_second = 100_000);
    assert!(time_to_lend_all(&mut loans) <= 5.0);
}

/// Strikes workers at random, heals them, and requires that every block be served.
fn try_seed(seed: u64, may_have_stores: bool) {
    let rng = &mut Rng::with_seed(seed);
    let sizes_bytes = Vec::from_iter((0..rng.usize(1..8)).map(|_| rng.u64(1..5 * PIECE_BYTES)));
    let workers = Vec::from_iter((0..rng.usize(3..24)).map(|_| SimLender {
        room_bytes: rng.u64(..20 * PIECE_BYTES),
        whole: (0..sizes_bytes.len()).filter(|_| rng.u8(..20) == 0).collect(),
        ..SimLender::with_speed(1 << rng.u32(20..28))
    }));
    let mut loans = Loans::new(seed, workers, rng.u64(1..4), &sizes_bytes, rng.usize(1..12));
    if may_have_stores && rng.bool() {
        loans = loans.spread_over(&Vec::from_iter((0..rng.usize(1..5)).map(|_| 1 << rng.u32(21..28))));
    }
    for _ in 0..rng.usize(..20) {
        let (victim, now) = (rng.usize(1..loans.workers.len()), loans.now);
        // A worker that has been wrong is never asked again, so one stays right.
        let may_be_wrong = victim > 2;
        match (rng.u8(..6), &mut loans.workers[victim]) {
            (0, worker) => worker.is_dead ^= true,
            (1, worker) => worker.paused_until = now + Duration::from_millis(rng.u64(..5000)),
            (2, worker) => worker.is_wrong = may_be_wrong,
            (3, worker) => worker.whole.clear(),
            (4, _) => loans.lost_files = (0..sizes_bytes.len()).filter(|_| rng.bool()).collect(),
            _ => loans.assignment.tasks[0].primary = WorkerId(victim as u64),
        }
        loans.run_for(Duration::from_millis(rng.u64(..1500)));
    }
    loans.lost_files.clear();
    loans.assignment.tasks[0].primary = WorkerId(0);
    for worker in &mut loans.workers {
        (worker.is_dead, worker.is_wrong, worker.room_bytes) = (false, false, u64::MAX);
    }
    let blocks = sizes_bytes.iter().enumerate().flat_map(|(file, &size_bytes)| {
        let starts = (0..size_bytes).step_by(PIECE_BYTES as usize).flat_map(|start| [start.saturating_sub(1), start]);
        starts.map(move |start| (file, start..size_bytes.min(start + OVERLAP_BYTES)))
    });
    let blocks = Vec::from_iter(blocks);
    while !blocks.iter().all(|(file, range)| loans.is_served(*file, range)) {
        assert!(loans.now < Duration::from_secs(600), "seed {seed}: some block is never served");
        loans.run_for(Duration::from_secs(1));
    }
}

#[test]
fn after_any_faults_every_block_is_served_again() {
    let count = std::env::var("LOAN_SEEDS").map_or(1000, |count| count.parse().expect("LOAN_SEEDS is a number"));
    (0..count).into_par_iter().for_each(|seed| [false, true].into_iter().for_each(|it| try_seed(seed, it)));
}

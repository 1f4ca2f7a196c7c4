//! Windows of which many overlap, with and without a merge function, through faults and new versions of the job.

use crate::{Outcome, send, take};
use proptest::prelude::*;
use serde::{Deserialize, Serialize};
use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;
use tarn::format::Json;
use tarn::testing::TestRun;
use tarn::{DeadLetter, Job, Timed, Watermarks, Window, Windows};

/// A key, a time, and whether the fold fails on it in any window that is not empty.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Event(u8, u64, bool);

impl Timed for Event {
    fn event_time_us(&self) -> u64 {
        self.1
    }
}

const LAG: u64 = 40;

thread_local!(static CALLS: Cell<u64> = const { Cell::new(0) });

fn job(length: u64, step: u64, has_merge: bool) -> Job {
    let (job, us) = (Job::new("test"), Duration::from_micros);
    job.dead_letters("dead");
    let events = job.timed_source("read", "in", Json, Watermarks::lagging(us(LAG))).parallelism(1);
    let (events, windows) = (events.key_by(|event: &Event| event.0), Windows::sliding(us(length), us(step)));
    let fold = |times: &mut Vec<u64>, event: &Event| {
        CALLS.set(CALLS.get() + 1);
        times.push(event.1);
        assert!(!event.2 || times.len() == 1);
    };
    let merge = |times: &mut Vec<u64>, later| {
        CALLS.set(CALLS.get() + 1);
        times.extend(later);
    };
    let (results, _) = match has_merge {
        true => events.window_with_merge("gather", windows, fold, merge),
        false => events.window("gather", windows, fold),
    };
    results.sink("out", Json);
    job
}

/// Each key's windows, in the order in which they closed.
fn take_windows(run: &mut TestRun) -> Vec<((u8, u64), Vec<u64>)> {
    let mut windows = take::<Window<u8, Vec<u64>>>(run, "out");
    windows.sort_by_key(|window| window.key);
    windows.into_iter().map(|window| ((window.key, window.end_us), window.value)).collect()
}

/// The job is rescaled halfway, and has a merge function before and after that as `merges` says.
fn check(seed: u64, batches: &[Vec<(u8, u64)>], [length, step]: [u64; 2], merges: [bool; 2]) -> Outcome {
    let mut run = TestRun::with_faults(job(length, step, merges[0]), 2, seed)?;
    let (mut expected, mut watermark) = (BTreeMap::<_, Vec<u64>>::new(), 0);
    let ends_around = |time: u64| (time + 1..=time + length).filter(move |end| end % step == length % step);
    for (batch, index) in batches.iter().zip(0..) {
        if index == batches.len() as u64 / 2 {
            run = run.restart_as(job(length, step, merges[1]), 1 + seed as u32 % 3)?;
        }
        let events = Vec::from_iter(batch.iter().map(|(key, at)| Event(*key, index * 25 + at, false)));
        send(&mut run, "in", &events);
        run.step()?;
        for Event(key, time, _) in events.iter().filter(|event| ends_around(event.1).all(|end| end > watermark)) {
            ends_around(*time).for_each(|end| expected.entry((*key, end)).or_default().push(*time));
        }
        watermark = events.iter().map(|event| event.1.saturating_sub(LAG)).fold(watermark, u64::max);
    }
    run.end_input();
    run.step()?;
    let (mut found, mut expected) = (take_windows(&mut run), Vec::from_iter(expected));
    if merges[1] {
        found.iter_mut().chain(&mut expected).for_each(|(_, times)| times.sort());
    }
    assert_eq!(found, expected);
    assert_eq!(run.rows()?, 0);
    Ok(())
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn they_match_a_batch(
        seed: u64,
        batches in prop::collection::vec(prop::collection::vec((0..2u8, 0..90u64), 0..8), 0..12),
        step in 1..6u64,
        more in prop_oneof![0..20u64, 0..300u64],
        merges in prop::sample::select(&[[false, false], [false, true], [true, true]][..]),
    ) {
        check(seed, &batches, [3 * step + more, step], merges).unwrap();
    }
}

#[test]
fn panes_are_merged_in_the_order_of_time_and_a_few_times_for_each_window() -> Outcome {
    for length in [7, 120, 121, 300] {
        let mut run = TestRun::new(job(length, 2, true), 1)?;
        CALLS.set(0);
        for start in [0, 250, 500, 750] {
            send(&mut run, "in", (start..start + 250).map(|time| Event(0, time, false)));
            run.step()?;
        }
        run.end_input();
        run.step()?;
        let ends = (1..1000 + length).filter(|end| end % 2 == length % 2);
        let expected = ends.map(|end| ((0, end), Vec::from_iter(end.saturating_sub(length)..end.min(1000))));
        assert_eq!(take_windows(&mut run), Vec::from_iter(expected));
        assert!(CALLS.get() < 8 * 1000, "{}", CALLS.get());
    }
    Ok(())
}

#[test]
fn a_merge_function_that_is_added_keeps_the_order_of_what_open_windows_have() -> Outcome {
    for middle in 20..28 {
        let mut run = TestRun::new(job(8, 2, false), 1)?;
        send(&mut run, "in", (0..middle).map(|time| Event(0, time, false)));
        run.step()?;
        let mut run = run.restart_as(job(8, 2, true), 1)?;
        send(&mut run, "in", (middle..60).map(|time| Event(0, time, false)));
        run.end_input();
        run.step()?;
        let expected = (2..68u64).step_by(2).map(|end| ((0, end), Vec::from_iter(end.saturating_sub(8)..end.min(60))));
        assert_eq!(take_windows(&mut run), Vec::from_iter(expected));
    }
    Ok(())
}

#[test]
fn windows_that_end_together_as_the_clocks_go_forward_come_in_the_order_of_their_starts() -> Outcome {
    /// In Copenhagen, on 30 March 2025.
    const JUMP_US: u64 = 1_743_296_400_000_000;
    const MINUTE_US: u64 = 60_000_000;
    for length in [70, 80, 90] {
        let job = Job::new("test");
        let windows = Windows::sliding(Duration::from_mins(length), Duration::from_mins(10));
        let (counts, _) = job
            .timed_source::<Event>("read", "in", Json, Watermarks::lagging(Duration::ZERO))
            .key_by(|event| event.0)
            .window("count", windows.time_zone("Europe/Copenhagen"), |count: &mut u64, _| *count += 1);
        counts.map("start", |window, _| window.start_us).sink("out", Json);
        let mut run = TestRun::new(job, 1)?;
        send(&mut run, "in", [Event(0, JUMP_US - 1, false)]);
        run.end_input();
        run.step()?;
        let starts_us = (1..=length / 10).rev().map(|steps| JUMP_US - steps * 10 * MINUTE_US);
        assert_eq!(take::<u64>(&mut run, "out"), Vec::from_iter(starts_us));
        assert_eq!(run.rows()?, 0);
    }
    Ok(())
}

#[test]
fn a_record_that_fails_in_its_last_window_counts_in_none_and_spares_the_others_of_its_key() -> Outcome {
    let mut run = TestRun::with_faults(job(4, 1, false), 1, 0)?;
    send(&mut run, "in", [Event(0, 8, false), Event(0, 5, true), Event(0, 9, false)]);
    run.end_input();
    run.step()?;
    let expected = [(9, vec![8]), (10, vec![8, 9]), (11, vec![8, 9]), (12, vec![8, 9]), (13, vec![9])];
    assert_eq!(take_windows(&mut run), expected.map(|(end, times)| ((0, end), times)));
    assert_eq!(Vec::from_iter(take::<DeadLetter>(&mut run, "dead").iter().map(|letter| letter.record[1].clone())), [5]);
    assert_eq!(run.rows()?, 0);
    Ok(())
}

#[test]
fn a_new_version_may_not_take_the_merge_function_away() -> Outcome {
    let refusal = TestRun::new(job(4, 1, true), 1)?.restart_as(job(4, 1, false), 1).err().ok_or("it went on")?;
    assert!(refusal.to_string().contains("as panes to be merged"), "{refusal}");
    Ok(())
}

//! Event times that count seconds or milliseconds, and made-up ones that only look so.

use crate::sorted::{Payment, at};
use crate::{Outcome, send, take};
use std::time::Duration;
use tarn::format::{Json, RawMessage};
use tarn::testing::TestRun;
use tarn::{DeadLetter, Job, Watermarks};

const LAGGING: fn() -> Watermarks = || Watermarks::lagging(Duration::from_secs(7200));

fn job(watermarks: Watermarks) -> Job {
    let job = Job::new("test");
    job.dead_letters("failed");
    job.timed_source::<Payment>("read", "in", Json, watermarks).sink("out", Json);
    job
}

/// A minute ago, in milliseconds and in seconds.
fn in_other_units(run: &TestRun) -> [Payment; 2] {
    [1000, 1_000_000].map(|unit_us| at((run.now_us() - 60_000_000) / unit_us))
}

#[test]
fn a_time_that_is_the_present_in_another_unit_is_a_dead_letter_that_names_the_unit() -> Outcome {
    let mut run = TestRun::with_faults(job(LAGGING()), 1, 0)?;
    let ([millis, seconds], right) = (in_other_units(&run), at(run.now_us()));
    send(&mut run, "in", [at(0), millis, right, seconds]);
    let old_ms = 1_500_000_000_123;
    let value = serde_json::to_vec(&at(old_ms))?;
    run.send_message("in", &RawMessage { value, timestamp_ms: Some(old_ms + 5), ..RawMessage::default() });
    run.step()?;
    assert_eq!(take::<Payment>(&mut run, "out"), [at(0), right]);
    let letters = take::<DeadLetter>(&mut run, "failed");
    assert_eq!(letters.len(), 3);
    for (letter, unit) in letters.iter().zip(["count milliseconds", "count seconds", "count milliseconds"]) {
        assert!(letter.reason.contains(unit), "{}", letter.reason);
    }
    Ok(())
}

#[test]
fn made_up_times_that_began_near_zero_may_reach_any_value_even_after_a_crash_and_a_restart() -> Outcome {
    let mut run = TestRun::new(job(LAGGING()), 1)?;
    let times = in_other_units(&run);
    send(&mut run, "in", [at(5), at(6), at(times[0].at / 4 * 3)]);
    run.step()?;
    run.cut()?;
    run.crash()?;
    send(&mut run, "in", times);
    run.step()?;
    let mut run = run.restart_as(job(LAGGING()), 2)?;
    send(&mut run, "in", times);
    run.step()?;
    assert_eq!((run.written("out"), run.written("failed")), (7, 0));
    Ok(())
}

#[test]
fn one_time_that_stands_for_a_missing_one_ends_no_check_even_after_a_crash_and_a_restart() -> Outcome {
    for sentinel in [1, 946_684_800].map(at) {
        let mut run = TestRun::new(job(LAGGING()), 1)?;
        let [millis, seconds] = in_other_units(&run);
        send(&mut run, "in", [sentinel, millis]);
        run.step()?;
        run.cut()?;
        run.crash()?;
        let mut run = run.restart_as(job(LAGGING()), 2)?;
        send(&mut run, "in", [sentinel, seconds, sentinel, millis]);
        run.step()?;
        assert_eq!((run.written("out"), run.written("failed")), (3, 3));
    }
    Ok(())
}

#[test]
fn round_times_and_those_that_are_declared_made_up_pass() -> Outcome {
    let mut run = TestRun::new(job(LAGGING()), 1)?;
    let times = in_other_units(&run);
    let round = [times[0].at / 3_600_000_000 * 3_600_000_000, times[1].at / 1_000_000 * 1_000_000];
    send(&mut run, "in", round.map(at));
    let mut declared = TestRun::new(job(LAGGING().ahead_at_most(Duration::MAX)), 1)?;
    send(&mut declared, "in", times);
    for mut run in [run, declared] {
        run.step()?;
        assert_eq!((run.written("out"), run.written("failed")), (2, 0));
    }
    Ok(())
}

#[test]
fn a_history_in_another_unit_is_dead_letters_whenever_it_is_sent() -> Outcome {
    let mut run = TestRun::with_faults(job(LAGGING()), 1, 0)?;
    send(&mut run, "in", [1_500_000_000_123, 1_700_000_000_000, 1_500_000_123, 1_104_537_600].map(at));
    run.step()?;
    assert_eq!((run.written("out"), run.written("failed")), (0, 4));
    Ok(())
}

#[test]
fn made_up_times_may_start_at_a_power_of_ten_or_beside_a_windows_bound() -> Outcome {
    let (power, bound) = (10u64.pow(12), 30 * 60_000_000);
    for times in [[power + 7, power + 9, power + 86_400_000_123], [bound - 1, bound, bound + 1]] {
        let mut run = TestRun::new(job(LAGGING()), 1)?;
        send(&mut run, "in", times.map(at));
        run.step()?;
        assert_eq!((run.written("out"), run.written("failed")), (3, 0));
    }
    Ok(())
}

#[test]
fn neither_old_dates_nor_a_clock_that_was_not_set_end_the_check() -> Outcome {
    for (first, failed) in [([315_964_800_000, 946_684_800_000], 3), ([315_964_800, 946_684_800], 3), ([5, 6], 2)] {
        let mut run = TestRun::with_faults(job(LAGGING()), 1, 0)?;
        let present = in_other_units(&run);
        send(&mut run, "in", first.map(at));
        let mut run = run.restart_as(job(LAGGING()), 1)?;
        send(&mut run, "in", present.into_iter().chain([at(1_500_000_000_123)]));
        run.step()?;
        assert_eq!(run.written("failed"), failed, "{first:?}");
    }
    Ok(())
}

/// A simulation could send the very same records, so Tarn cannot refuse them.
mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "a time in the wrong unit passes")]
    fn dates_before_2002_in_milliseconds_are_dead_letters() {
        let mut run = TestRun::new(job(LAGGING()), 1).unwrap();
        send(&mut run, "in", [at(315_964_800_000), at(946_684_800_000)]);
        run.step().unwrap();
        assert_eq!(run.written("failed"), 2, "a time in the wrong unit passes");
    }
}

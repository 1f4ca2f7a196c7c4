//! Event times that count seconds or milliseconds, and made-up ones that look the same.

use crate::sorted::{Payment, at};
use crate::{Outcome, send, take};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use std::time::Duration;
use tarn::features::{Feature, Features};
use tarn::format::Json;
use tarn::testing::TestRun;
use tarn::{DeadLetter, Job, Watermarks};

const DAY_S: u64 = 86_400;
/// The days from 1974 to 2099, as counted from 1970.
const DAYS: std::ops::Range<u64> = 1461..47_482;
/// Among them are the start of 1970 in New York, and the times on either side of those that are refused.
const OTHER_TIMES: [u64; 9] =
    [0, 1, 5, 99_999_999, 4_102_444_800, 18_000_000_000, 99_999_999_999, 4_102_444_800_000, 1_500_000_000_000_000];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Reader {
    Source,
    Features,
    Both,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Says {
    Nothing,
    MadeUp,
    AheadWithoutBound,
}

/// Each record has a key of its own, unless `keys` is small.
fn job(reader: Reader, says: Says, keys: u64) -> Job {
    let (job, lagging) = (Job::new("test"), Watermarks::lagging(Duration::from_secs(7200)));
    job.dead_letters("failed");
    let watermarks = if says == Says::AheadWithoutBound { lagging.ahead_at_most(Duration::MAX) } else { lagging };
    let payments = match reader {
        Reader::Features => job.source::<Payment>("read", "in", Json),
        _ => job.timed_source("read", "in", Json, watermarks),
    };
    let features = Features::over(["1h"]).time(|it: &Payment| it.at).with("n", Feature::count());
    let by_time = payments.key_by(move |it| it.at % keys);
    match reader {
        Reader::Source => by_time.sink("out", Json),
        _ => by_time.features("features", features).map("record", |it, _| it.record).sink("out", Json),
    }
    if says == Says::MadeUp {
        job.made_up_times();
    }
    job
}

/// A minute ago, in milliseconds and in seconds.
fn in_other_units(run: &TestRun) -> [Payment; 2] {
    [1000, 1_000_000].map(|unit_us| at((run.now_us() - 60_000_000) / unit_us))
}

#[test]
fn every_day_in_another_unit_is_refused_whatever_came_before_unless_times_are_made_up() -> Outcome {
    let mut random = SmallRng::seed_from_u64(2);
    let mut dates = Vec::new();
    for (unit, per_second) in [("count seconds", 1), ("count milliseconds", 1000)] {
        let mut date =
            |day| day * DAY_S * per_second + random.random_range(0..2) * random.random_range(0..DAY_S * per_second);
        dates.extend(DAYS.map(|day| (date(day), unit)));
        dates.extend([100_000_000 * per_second, 4_102_444_800 * per_second - 1].map(|edge| (edge, unit)));
    }
    dates.shuffle(&mut random);
    let cases = [
        (Reader::Source, Says::Nothing),
        (Reader::Features, Says::Nothing),
        (Reader::Features, Says::MadeUp),
        (Reader::Both, Says::MadeUp),
        (Reader::Both, Says::AheadWithoutBound),
    ];
    for (reader, says) in cases {
        let mut run = TestRun::new(job(reader, says, u64::MAX), 2)?;
        let dates = &dates[..if reader == Reader::Source { dates.len() } else { 4000 }];
        for (round, dates) in (0..).zip(dates.chunks(dates.len() / 4)) {
            let others = Vec::from_iter(OTHER_TIMES.sample(&mut random, 5).copied());
            send(&mut run, "in", others.iter().copied().chain(dates.iter().map(|it| it.0)).map(at));
            run.step()?;
            let mut passed = Vec::from_iter(take::<Payment>(&mut run, "out").iter().map(|it| it.at));
            let refused = if says == Says::Nothing { dates } else { &[] };
            let mut expected = Vec::from_iter(others.into_iter().chain(dates[refused.len()..].iter().map(|it| it.0)));
            [&mut passed, &mut expected].into_iter().for_each(|times| times.sort());
            assert!(passed == expected, "{reader:?} with {says:?} passed {} of {}", passed.len(), expected.len());
            let letters = take::<DeadLetter>(&mut run, "failed");
            assert!(letters.iter().all(|it| it.reason.ends_with("add job.made_up_times()")));
            for unit in ["count seconds", "count milliseconds"] {
                let count = letters.iter().filter(|it| it.reason.contains(unit)).count();
                assert_eq!(count, refused.iter().filter(|it| it.1 == unit).count());
            }
            match round % 2 {
                0 => run.crash()?,
                _ => run = run.restart_as(job(reader, says, u64::MAX), 1 + round % 3)?,
            }
        }
    }
    Ok(())
}

#[test]
fn made_up_times_that_began_near_zero_may_reach_any_value_even_after_a_crash_and_a_restart() -> Outcome {
    let mut run = TestRun::new(job(Reader::Source, Says::MadeUp, 1), 1)?;
    let times = in_other_units(&run);
    send(&mut run, "in", [at(5), at(6)]);
    run.step()?;
    run.cut()?;
    run.crash()?;
    send(&mut run, "in", times);
    run.step()?;
    let mut run = run.restart_as(job(Reader::Source, Says::MadeUp, 1), 2)?;
    send(&mut run, "in", times);
    run.step()?;
    assert_eq!((run.written("out"), run.written("failed")), (6, 0));
    Ok(())
}

#[test]
fn features_stop_the_job_at_a_key_with_an_early_history_but_not_after_a_stand_in() -> Outcome {
    let real = 1_500_000_000_000_000;
    for (history, stops) in [(&[5, 6][..], true), (&[200_000_000], true), (&[0, 1, 1], false), (&[5, 6, real], false)] {
        let mut run = TestRun::new(job(Reader::Features, Says::MadeUp, 1), 1)?;
        send(&mut run, "in", history.iter().copied().map(at));
        run.step()?;
        let mut run = run.restart_as(job(Reader::Features, Says::Nothing, 1), 1)?;
        send(&mut run, "in", [at(300_000_000)]);
        match run.step() {
            Err(error) => assert!(stops && error.to_string().contains("add job.made_up_times()"), "{error}"),
            Ok(()) => assert!(!stops && run.written("failed") == 1, "{history:?}"),
        }
    }
    Ok(())
}

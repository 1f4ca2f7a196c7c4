//! Joins as of a record's time, left interval joins, and the lag of a stream that is idle.

use super::{Outcome, send, take};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tarn::format::{Json, Raw, RawMessage, TimedChangelog};
use tarn::testing::TestRun;
use tarn::{Change, Job, Stream, Timed, Watermarks};

const LAG_US: u64 = 40;
const BEFORE_US: u64 = 15;
const AFTER_US: u64 = 60;

/// A key, a time and an id. Its padding fills pages soon.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Event(u8, u64, u32, String);

impl Timed for Event {
    fn event_time_us(&self) -> u64 {
        self.1
    }
}

fn event(key: u8, time_us: u64, id: u32) -> Event {
    Event(key, time_us, id, "-".repeat(100))
}

fn lagging(lag_us: u64) -> Watermarks {
    Watermarks::lagging(Duration::from_micros(lag_us))
}

fn read(job: &Job, stream: &str, watermarks: Watermarks) -> Stream<Event, u8> {
    job.timed_source::<Event>(stream, stream, Json, watermarks).key_by(|it| it.0)
}

/// Every fifth id deletes its key.
fn as_of(version: u32, lag_us: u64, history_us: u64) -> Job {
    let job = Job::new("as-of");
    job.version(version);
    let changes = job.timed_source::<Event>("right", "right", Json, lagging(lag_us)).map("change", |it, _| Change {
        key: it.0,
        time_us: it.1,
        value: (it.2 % 5 > 0).then_some(it),
    });
    let history = Duration::from_micros(history_us);
    let join = |it: Event, value: Option<&Event>| (it.2, value.map(|value| value.2));
    let (joined, late) = read(&job, "left", lagging(lag_us)).join_as_of("join", changes, history, join);
    joined.sink("out", Json);
    late.map("late", |it, _| it.2).sink("late", Json);
    job
}

fn left_join(left: Watermarks, right: Watermarks) -> Job {
    let (job, [before, after]) = (Job::new("left"), [BEFORE_US, AFTER_US].map(Duration::from_micros));
    let (joined, late) = read(&job, "left", left).left_interval_join("join", read(&job, "right", right), before, after);
    joined.clone().map("ids", |it, _| (it.left.2, it.right.map(|right| right.2))).sink("out", Json);
    late.map("late", |it, _| it.into_inner().2).sink("late", Json);
    // A later stage that goes by the results' times finds none of them late.
    joined.sort_by_time("sort", |_| ()).1.map("late-result", |it, _| it.left.2).sink("late", Json);
    job
}

type Pairs = Vec<(u32, Option<u32>)>;

/// Sends two random streams, each out of order within its lag, while the job crashes, rolls back and is rescaled. Gives those
/// in the order of their sending, the output, and how many rows are left at the end.
fn run_randomly(seed: u64, job: impl Fn() -> Job) -> Result<([Vec<Event>; 2], Pairs, u64), tarn::Error> {
    let mut random = fastrand::Rng::with_seed(seed);
    let (mut run, mut sent, mut out) = (TestRun::with_faults(job(), 2, seed)?, [Vec::new(), Vec::new()], Vec::new());
    // Either stream may be far ahead of the other, as in a backlog.
    let (mut now_us, left_share, keys) = ([LAG_US; 2], random.f32(), random.u8(1..12));
    for id in 0..600 {
        let side = usize::from(random.f32() > left_share.clamp(0.1, 0.9));
        now_us[side] += random.u64(..3);
        let new = event(random.u8(..keys), now_us[side] - random.u64(..=LAG_US), id);
        run.send(["left", "right"][side], Some(&[new.0]), &serde_json::to_vec(&new)?);
        sent[side].push(new);
        if random.u8(..10) == 0 {
            run.step()?;
        }
        if random.u8(..200) == 0 {
            run.step()?;
            out.extend(take::<(u32, Option<u32>)>(&mut run, "out"));
            assert_eq!(run.take_text("late"), [""; 0]);
            run = run.restart_as(job(), random.u32(1..5))?;
        }
    }
    run.end_input();
    run.step()?;
    out.extend(take::<(u32, Option<u32>)>(&mut run, "out"));
    assert_eq!(run.take_text("late"), [""; 0]);
    out.sort();
    Ok((sent, out, run.rows_but_timers()?))
}

#[test]
fn each_record_meets_the_version_of_its_time_and_only_the_last_is_kept() -> Outcome {
    for seed in 0..12 {
        let ([records, changes], out, rows) = run_randomly(seed, || as_of(0, LAG_US, seed % 3 * 20))?;
        let version = |key: u8, time_us: u64| {
            let earlier = changes.iter().filter(|it| it.0 == key && it.1 <= time_us);
            earlier.max_by_key(|it| it.1).map(|it| it.2).filter(|id| id % 5 > 0)
        };
        assert_eq!(out, Vec::from_iter(records.iter().map(|it| (it.2, version(it.0, it.1)))), "seed {seed}");
        assert_eq!(rows as usize, (0..12).filter_map(|key| version(key, u64::MAX)).count(), "seed {seed}");
    }
    Ok(())
}

#[test]
fn each_left_record_comes_with_each_match_or_once_alone_and_nothing_is_kept() -> Outcome {
    for seed in 0..12 {
        let ([lefts, rights], out, rows) = run_randomly(seed, || left_join(lagging(LAG_US), lagging(LAG_US)))?;
        let results = |left: &Event| {
            let within = left.1.saturating_sub(BEFORE_US)..=left.1 + AFTER_US;
            let matches = rights.iter().filter(|it| it.0 == left.0 && within.contains(&it.1));
            let pairs = Vec::from_iter(matches.map(|it| (left.2, Some(it.2))));
            if pairs.is_empty() { vec![(left.2, None)] } else { pairs }
        };
        assert_eq!((out, rows), (lefts.iter().flat_map(results).collect(), 0), "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_record_behind_the_watermark_is_joined_only_within_the_history_that_was_kept() -> Outcome {
    let mut run = TestRun::new(as_of(0, 0, 100), 1)?;
    send(&mut run, "right", [event(0, 10, 1), event(0, 850, 2), event(0, 950, 3), event(1, 1000, 4)]);
    send(&mut run, "left", [event(0, 1000, 0)]);
    run.step()?;
    send(&mut run, "left", [event(0, 900, 1), event(0, 899, 2)]);
    run.step()?;
    assert_eq!((take::<(u32, u32)>(&mut run, "out"), take::<u32>(&mut run, "late")), (vec![(1, 2)], vec![2]));

    // The version from before 850 has gone, however long the history is now.
    let mut run = run.restart_as(as_of(1, 0, 1000), 2)?;
    send(&mut run, "left", [event(0, 20, 3), event(0, 960, 4)]);
    run.end_input();
    run.step()?;
    assert_eq!((take::<(u32, u32)>(&mut run, "out"), take::<u32>(&mut run, "late")), (vec![(4, 3), (0, 3)], vec![3]));
    Ok(())
}

#[test]
fn a_late_change_holds_for_the_records_that_have_not_left() -> Outcome {
    let mut run = TestRun::new(as_of(0, 0, 0), 1)?;
    send(&mut run, "right", [event(0, 10, 1), event(1, 1000, 2)]);
    send(&mut run, "left", [event(0, 500, 0), event(0, 1000, 1)]);
    run.step()?;
    send(&mut run, "right", [event(0, 20, 3), event(0, 5, 4)]);
    run.end_input();
    run.step()?;
    assert_eq!(take::<(u32, u32)>(&mut run, "out"), [(0, 1), (1, 3)]);
    Ok(())
}

#[test]
fn no_late_change_brings_back_a_key_that_was_deleted_after_it() -> Outcome {
    const DAY_US: u64 = 86_400_000_000;
    let job = || {
        let job = as_of(0, 0, 0);
        job.dead_letters("dead");
        job.made_up_times();
        job
    };
    let mut run = TestRun::new(job(), 1)?;
    send(&mut run, "right", [event(0, 100, 5), event(1, 1, 1)]);
    for (now_us, letters) in [(DAY_US, 0), (2 * DAY_US, 1)] {
        send(&mut run, "right", [event(9, now_us, 1)]);
        send(&mut run, "left", [event(9, now_us, 0)]);
        run.step()?;
        run = run.restart_as(job(), 1)?;
        // Only the first is in doubt once the deletion has gone. The second key has a version, and the third is too recent.
        send(&mut run, "right", [event(0, 50, 2), event(1, 50, 3), event(2, 200, 4)]);
        send(&mut run, "left", (0..3).map(|key| event(key, now_us + 1, 10 + u32::from(key))));
        send(&mut run, "left", [event(9, now_us + 2, 0)]);
        send(&mut run, "right", [event(9, now_us + 2, 1)]);
        run.step()?;
        let mut out = take::<(u32, Option<u32>)>(&mut run, "out");
        out.retain(|(id, _)| *id > 0);
        out.sort();
        assert_eq!((out, run.take_text("dead").len()), (vec![(10, None), (11, Some(3)), (12, Some(4))], letters));
    }
    Ok(())
}

#[test]
fn a_stream_that_is_idle_keeps_its_lag_and_no_more() -> Outcome {
    let quiet = Duration::from_secs(1);
    let mut run = TestRun::new(left_join(lagging(10), lagging(1000).idle_after(quiet)), 1)?;
    run.advance(quiet);
    send(&mut run, "left", [event(0, 3939, 0), event(1, 3940, 1), event(2, 5000, 2)]);
    run.step()?;
    assert_eq!(take::<(u32, Option<u32>)>(&mut run, "out"), [(0, None)]);
    send(&mut run, "right", [event(1, 4000, 3), event(1, 3999, 4)]);
    run.step()?;
    assert_eq!((take::<(u32, u32)>(&mut run, "out"), take::<u32>(&mut run, "late")), (vec![(1, 3)], vec![4]));
    Ok(())
}

#[test]
fn a_tombstone_deletes_from_its_timestamp_on() -> Outcome {
    let job = Job::new("limits");
    let limits = job.timed_source::<Change<String, u32>>("limits", "limits", TimedChangelog(Raw, Json), lagging(0));
    let payments = read(&job, "payments", lagging(0)).key_by(|it| it.0.to_string());
    payments.join_as_of("limit", limits, Duration::ZERO, |_, limit| limit.copied()).0.sink("out", Json);
    let mut run = TestRun::new(job, 1)?;
    for (timestamp_ms, value) in [(1, "50"), (2, "")] {
        let (key, timestamp_ms, is_tombstone) = (Some(b"7".into()), Some(timestamp_ms), value.is_empty());
        run.send_message(
            "limits",
            &RawMessage { key, value: value.into(), is_tombstone, timestamp_ms, ..RawMessage::default() },
        );
    }
    send(&mut run, "payments", [999, 1000, 1999, 2000].map(|time_us| event(7, time_us, 0)));
    run.end_input();
    run.step()?;
    assert_eq!(run.take_text("out"), ["null", "50", "50", "null"]);
    Ok(())
}

#[test]
fn a_side_that_has_no_watermark_is_refused() {
    let job = Job::new("untimed");
    let untimed = job.source::<Event>("untimed", "untimed", Json).key_by(|it| it.0);
    let joined = read(&job, "timed", lagging(0)).left_interval_join("join", untimed, Duration::ZERO, Duration::ZERO);
    joined.0.sink("out", Json);
    let refusal = job.build().err().expect("it is refused").to_string();
    assert!(refusal.contains("nothing would wait for the records of source \"untimed\""), "{refusal}");
}

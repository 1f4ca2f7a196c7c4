//! Windows and joins against batch computations, and watermarks, all under injected faults.

use crate::{Outcome, send, take};
use proptest::prelude::*;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;
use tarn::format::Json;
use tarn::testing::TestRun;
use tarn::{CallId, Either, Job, Joined, Lookup, Service, Stream, Timed, Watermarks, Window, Windows};
use tokio::sync::watch;

/// A key and a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Event(u8, u64);

impl Timed for Event {
    fn event_time_us(&self) -> u64 {
        self.1
    }
}

const fn us(count: u64) -> Duration {
    Duration::from_micros(count)
}

fn keyed(job: &Job, stream: &str, watermarks: Watermarks) -> Stream<Event, u8> {
    job.timed_source(&format!("read-{stream}"), stream, Json, watermarks).key_by(|event: &Event| event.0)
}

fn count_in_tens(events: Stream<Event, u8>) {
    let (counts, late) = events.window("count", Windows::tumbling(us(10)), |count: &mut u32, _| *count += 1);
    counts.map("shorten", |window, _| (window.end_us, window.value)).sink("out", Json);
    late.sink("late", Json);
}

fn sorted<T: Ord>(items: impl IntoIterator<Item = T>) -> Vec<T> {
    let mut items = Vec::from_iter(items);
    items.sort();
    items
}

/// Batches of events that drift forwards and are out of order by more than the lag that the jobs allow.
fn batches() -> impl Strategy<Value = Vec<Vec<Event>>> {
    let batches = prop::collection::vec(prop::collection::vec((0..3u8, 0..30u64), 0..6), 0..16);
    let drift =
        |(batch, index): (Vec<(u8, u64)>, u64)| batch.into_iter().map(|(key, at)| Event(key, index * 6 + at)).collect();
    batches.prop_map(move |batches| batches.into_iter().zip(0..).map(drift).collect())
}

const LAG: u64 = 12;

/// Runs a job over `batches` in one partition, and gives each event with the watermark that it met.
fn feed(run: &mut TestRun, batches: &[Vec<Event>]) -> Result<Vec<(Event, u64)>, tarn::Error> {
    let (mut met, mut watermark) = (Vec::new(), 0);
    for batch in batches {
        send(run, "in", batch);
        run.step()?;
        met.extend(batch.iter().map(|event| (*event, watermark)));
        watermark = batch.iter().map(|event| event.1.saturating_sub(LAG)).fold(watermark, u64::max);
    }
    run.end_input();
    run.step()?;
    Ok(met)
}

fn start(seed: u64, describe: impl FnOnce(Stream<Event, u8>)) -> Result<TestRun, tarn::Error> {
    let job = Job::new("test");
    let events = job.timed_source("read", "in", Json, Watermarks::lagging(us(LAG))).parallelism(1);
    describe(events.key_by(|event: &Event| event.0));
    TestRun::with_faults(job, 2, seed)
}

fn take_windows(run: &mut TestRun) -> Vec<(u8, u64, u64, Vec<u64>)> {
    let windows = take::<Window<u8, Vec<u64>>>(run, "out").into_iter();
    sorted(windows.map(|window| (window.key, window.start_us, window.end_us, sorted(window.value))))
}

fn check_sliding(seed: u64, batches: &[Vec<Event>], length: u64, step: u64) -> Outcome {
    let mut run = start(seed, |events| {
        let windows = Windows::sliding(us(length), us(step));
        let (windows, late) = events.window("gather", windows, |times: &mut Vec<u64>, event| times.push(event.1));
        windows.sink("out", Json);
        late.sink("late", Json);
    })?;
    let (mut windows, mut late) = (BTreeMap::<_, Vec<u64>>::new(), Vec::new());
    for (event, watermark) in feed(&mut run, batches)? {
        let ends = (event.1 + 1..=event.1 + length).filter(|end| end % step == length % step);
        match ends.clone().any(|end| end <= watermark) {
            true => late.push(event),
            false => ends.for_each(|end| windows.entry((event.0, end)).or_default().push(event.1)),
        }
    }
    let windows = windows.into_iter().map(|((key, end), times)| (key, end.saturating_sub(length), end, sorted(times)));
    assert_eq!(take_windows(&mut run), sorted(windows));
    assert_eq!(sorted(take::<Event>(&mut run, "late")), sorted(late));
    Ok(())
}

fn check_sessions(seed: u64, batches: &[Vec<Event>], gap: u64) -> Outcome {
    let mut run = start(seed, |events| {
        let fold = |times: &mut Vec<u64>, event: &Event| times.push(event.1);
        let (sessions, late) = events.session_window("gather", us(gap), fold, |times, later| times.extend(later));
        sessions.sink("out", Json);
        late.sink("late", Json);
    })?;
    let (timely, late): (Vec<_>, Vec<_>) = feed(&mut run, batches)?.into_iter().partition(|(event, at)| event.1 >= *at);
    let timely = sorted(timely.into_iter().map(|(event, _)| event));
    let sessions = timely.chunk_by(|one, next| one.0 == next.0 && next.1 < one.1 + gap).map(|events| {
        (events[0].0, events[0].1, events[events.len() - 1].1 + gap, events.iter().map(|event| event.1).collect())
    });
    assert_eq!(take_windows(&mut run), sorted(sessions));
    assert_eq!(sorted(take::<Event>(&mut run, "late")), sorted(late.into_iter().map(|(event, _)| event)));
    Ok(())
}

/// Joins the events at even times with those at odd ones.
fn check_join(seed: u64, batches: &[Vec<Event>], before: u64, after: u64) -> Outcome {
    let mut run = start(seed, |events| {
        let (even, odd) =
            events.split("part", |event, _| if event.1 % 2 == 0 { Either::Left(event) } else { Either::Right(event) });
        let (pairs, late) = even.interval_join("join", odd, us(before), us(after));
        pairs.sink("out", Json);
        late.map("either", |event, _| event.into_inner()).sink("late", Json);
    })?;
    let (timely, late): (Vec<_>, Vec<_>) = feed(&mut run, batches)?.into_iter().partition(|(event, at)| event.1 >= *at);
    let pairs = timely.iter().flat_map(|(left, _)| timely.iter().map(move |(right, _)| (*left, *right)));
    let pairs = pairs.filter(|(left, right)| left.0 == right.0 && (left.1 % 2, right.1 % 2) == (0, 1));
    let pairs = pairs.filter(|(left, right)| left.1 <= right.1 + before && right.1 <= left.1 + after);
    let joined = take::<Joined<Event, Event>>(&mut run, "out").into_iter().map(|pair| (pair.left, pair.right));
    assert_eq!(sorted(joined), sorted(pairs));
    assert_eq!(sorted(take::<Event>(&mut run, "late")), sorted(late.into_iter().map(|(event, _)| event)));
    assert_eq!(run.rows()?, 0, "every record has been let go");
    Ok(())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn tumbling_and_sliding_windows_match_a_batch(seed: u64, batches in batches(), step in 1..12u64, more in 0..15u64) {
        check_sliding(seed, &batches, step + more.saturating_sub(4), step).unwrap();
    }

    #[test]
    fn sessions_match_a_batch(seed: u64, batches in batches(), gap in 1..12u64) {
        check_sessions(seed, &batches, gap).unwrap();
    }

    #[test]
    fn an_interval_join_matches_a_batch(seed: u64, batches in batches(), before in 0..15u64, after in 0..15u64) {
        check_join(seed, &batches, before, after).unwrap();
    }
}

#[test]
fn an_interval_join_matches_a_batch_when_its_buckets_have_many_pages() -> Outcome {
    let batch = |index: u64| (0..200).map(|number| Event(0, index * 100 + number * 37 % 110)).collect();
    check_join(0, &Vec::from_iter((0..5).map(batch)), 150, 40)
}

#[test]
fn a_quiet_source_holds_windows_open_until_it_is_idle_and_again_once_it_wakes() -> Outcome {
    let (job, watermarks) = (Job::new("test"), Watermarks::lagging(us(0)).idle_after(Duration::from_secs(5)));
    let relayed = keyed(&job, "quiet", watermarks).map("relay", |event, _| event).key_by(|event| event.0);
    count_in_tens(keyed(&job, "busy", watermarks).union(relayed));
    let mut run = TestRun::with_faults(job, 1, 1)?;
    let mut step = |pause_s, busy: &[u64], quiet: &[u64]| -> Result<_, tarn::Error> {
        run.advance(Duration::from_secs(pause_s));
        send(&mut run, "busy", busy.iter().map(|at| Event(0, *at)));
        send(&mut run, "quiet", quiet.iter().map(|at| Event(0, *at)));
        run.step()?;
        Ok((take::<(u64, u32)>(&mut run, "out"), take::<Event>(&mut run, "late")))
    };
    assert_eq!(step(0, &[1, 15], &[2])?, (vec![], vec![]));
    assert_eq!(step(4, &[16], &[])?, (vec![], vec![]));
    assert_eq!(step(1, &[], &[])?, (vec![(10, 2)], vec![]));
    assert_eq!(step(1, &[35], &[3, 17])?, (vec![], vec![Event(0, 3)]));
    assert_eq!(step(9, &[], &[])?, (vec![(20, 3)], vec![]));
    Ok(())
}

struct Stalls(watch::Sender<bool>);

impl Service for Stalls {
    type Request = ();
    type Answer = ();

    async fn call(&self, (): &(), _: CallId) -> Result<(), tarn::Error> {
        Ok(self.0.subscribe().wait_for(|is_open| *is_open).await.map(drop)?)
    }

    fn only_reads(&self, _: &Self::Request) -> bool {
        true
    }
}

#[test]
fn a_record_that_waits_for_a_lookup_keeps_its_window_open() -> Outcome {
    let (job, gate) = (Job::new("test"), watch::Sender::new(false));
    let lookup = Lookup::new(Stalls(gate.clone())).timeout(Duration::from_secs(600));
    let ask = |event: &Event| (event.0 == 1).then_some(());
    let asked = keyed(&job, "in", Watermarks::lagging(us(0))).lookup("ask", lookup, ask, |event, _| Event(0, event.1));
    count_in_tens(asked.key_by(|event| event.0));
    let mut run = TestRun::with_faults(job, 1, 2)?;
    for event in [Event(0, 5), Event(0, 12), Event(1, 15), Event(0, 25), Event(0, 35)] {
        send(&mut run, "in", [event]);
        run.step()?;
        run.cut()?;
        run.crash()?;
    }
    assert_eq!(take::<(u64, u32)>(&mut run, "out"), [(10, 1)]);
    gate.send_replace(true);
    run.step_until(|run| run.written("out") + run.written("late") >= 2)?;
    assert_eq!(take::<(u64, u32)>(&mut run, "out"), [(20, 2), (30, 1)]);
    Ok(())
}

#[test]
fn a_crowd_of_windows_that_closes_over_several_steps_is_not_late_for_the_next_stage() -> Outcome {
    let job = Job::new("test");
    let events = job.timed_source("read", "in", Json, Watermarks::lagging(us(100_000))).key_by(|event: &Event| event.0);
    let (small, _) = events.window("small", Windows::tumbling(us(1)), |(): &mut (), _| ());
    let (large, late) =
        small.key_by(|_| ()).window("large", Windows::tumbling(us(40_000)), |count: &mut u32, _| *count += 1);
    large.map("value", |window, _| window.value).sink("out", Json);
    late.sink("late", Json);
    let mut run = TestRun::with_faults(job, 1, 3)?;
    send(&mut run, "in", (0..40_000).map(|at| Event(0, at)));
    run.step()?;
    run.end_input();
    run.step()?;
    assert_eq!(run.written("out"), 0);
    run.step_until(|run| run.written("out") > 0)?;
    assert_eq!((take::<u32>(&mut run, "out"), run.written("late")), (vec![40_000], 0));
    Ok(())
}

#[test]
fn a_window_with_no_watermark_or_no_length_is_refused() {
    let job = Job::new("test");
    let events = job.source("read", "in", Json).key_by(|event: &Event| event.0);
    events.window("count", Windows::tumbling(us(0)), |(): &mut (), _| ()).0.sink("out", Json);
    let error = job.build().err().unwrap().to_string();
    assert!(
        error.contains("stage \"count\"") && error.contains("timed_source") && error.contains("above 0"),
        "{error}"
    );
}

#[test]
fn a_joins_great_bucket_goes_over_many_steps_and_matches_nothing_meanwhile() -> Outcome {
    let (job, watermarks) = (Job::new("test"), Watermarks::lagging(us(0)));
    // Each of these fills a page, and so has a row of its own.
    let enlarge = |Event(key, time_us), _: &mut tarn::Context<u8>| Window {
        key,
        start_us: 0,
        end_us: time_us + 1,
        value: " ".repeat(1024),
    };
    let large = keyed(&job, "left", watermarks).map("enlarge", enlarge);
    let (pairs, _) = large.interval_join("join", keyed(&job, "right", watermarks), us(5), us(5));
    pairs.sink("out", Json);
    let mut run = TestRun::with_faults(job, 1, 0)?;
    send(&mut run, "left", [Event(0, 1); 10_000]);
    run.step()?;
    for time_us in [100, 200] {
        send(&mut run, "left", [Event(1, time_us)]);
        send(&mut run, "right", [Event(0, time_us)]);
        run.step()?;
    }
    assert!((7000..10_000).contains(&run.rows()?));
    run.end_input();
    (0..12).try_for_each(|_| run.step())?;
    assert_eq!((run.rows()?, run.written("out")), (0, 0));
    Ok(())
}

//! Every operator that keeps rows, with one key, at a size and at ten times that size.

use crate::{Event, HOUR, HOUR_US, SECOND_US, events, new_job, send};
use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;
use tarn::format::Json;
use tarn::testing::TestRun;
use tarn::{Change, Job, Totals, Watermarks, Windows};

/// More than one slice of a sort.
const RECORDS: u64 = 5000;
const STEP_RECORDS: usize = 250;
const STEP_TIMERS: u32 = 256;

#[derive(Clone, Copy, Debug)]
enum Shape {
    EqualTimes,
    /// Evenly over an hour.
    RisingTimes,
    /// Within a second. Then comes a record every 40 minutes.
    Burst,
    /// The record with the number 0.
    FirstComesLast,
}

impl Shape {
    fn events(self, count: u64) -> impl Iterator<Item = Event> {
        let event = move |index: u64| {
            let after_us = match self {
                _ if index >= count => {
                    (index - count + 1) * 2400 * SECOND_US + 1200 * SECOND_US * u64::from(self.is_spread())
                }
                Shape::EqualTimes => 0,
                Shape::RisingTimes | Shape::FirstComesLast => index * HOUR_US / count,
                Shape::Burst => index * SECOND_US / count,
            };
            let is_turned = matches!(self, Shape::FirstComesLast) && index < count;
            Event { key: 0, time_us: HOUR_US + after_us, number: if is_turned { (index + 1) % count } else { index } }
        };
        (0..count + 5).map(event)
    }

    fn is_spread(self) -> bool {
        matches!(self, Shape::RisingTimes | Shape::FirstComesLast)
    }
}

/// The most that one step has cost, and what all have.
#[derive(Debug, Default)]
struct Costs {
    rows: usize,
    cut_bytes: usize,
    written: usize,
    all_cut_bytes: usize,
}

impl Costs {
    /// Gives whether the step did anything.
    fn step(&mut self, run: &mut TestRun) -> bool {
        run.step_once().unwrap();
        let (is_busy, written) = (run.take_busy().iter().any(|time| !time.is_zero()), run.take("out").len());
        let cut_bytes = run.cut().unwrap();
        self.rows = self.rows.max(run.rows_in_last_step());
        self.cut_bytes = self.cut_bytes.max(cut_bytes);
        self.written = self.written.max(written);
        self.all_cut_bytes += cut_bytes;
        is_busy
    }
}

fn measure(build: fn(&Job), shape: Shape, count: u64, timers: u32) -> Costs {
    let job = new_job();
    build(&job);
    let (mut run, mut costs) = (TestRun::new(job, 1).unwrap(), Costs::default());
    run.limit_timers(Some(timers));
    let has_other = run.plan().inputs().any(|stream| stream == "other");
    for batch in Vec::from_iter(shape.events(count)).chunks(STEP_RECORDS) {
        batch.iter().for_each(|event| send(&mut run, "in", event.clone()));
        if has_other {
            send(&mut run, "other", Event { key: 1, ..batch[batch.len() - 1].clone() });
        }
        while costs.step(&mut run) {}
    }
    run.end_input();
    while costs.step(&mut run) {}
    costs
}

/// What has grown by more than the bound allows.
fn growth(build: fn(&Job), shape: Shape) -> Vec<String> {
    let (small, large) =
        (measure(build, shape, RECORDS, STEP_TIMERS), measure(build, shape, 10 * RECORDS, STEP_TIMERS));
    assert!(small.written > 0, "the job gives nothing");
    // The slack is what a step may use at any size, though the smaller run may be too short to show it.
    let figures = [
        ("rows in a step", small.rows, large.rows, 2 * STEP_RECORDS + 2048),
        ("bytes of a cut", small.cut_bytes, large.cut_bytes, 128 << 10),
        ("output of a step", small.written, large.written, 2 * STEP_RECORDS),
        ("bytes for a record", small.all_cut_bytes / RECORDS as usize, large.all_cut_bytes / 10 / RECORDS as usize, 0),
    ];
    let grown = figures.into_iter().filter(|(_, small, large, slack)| *large > 2 * small + slack);
    grown.map(|(what, small, large, _)| format!("{what}: {small}, then {large}")).collect()
}

fn count(count: &mut u64, _: &Event) {
    *count += 1;
}

fn add(count: &mut u64, more: u64) {
    *count += more;
}

fn each_minute() -> Windows {
    Windows::sliding(HOUR, Duration::from_secs(60))
}

fn changes(job: &Job) -> tarn::Stream<(u8, Option<u64>)> {
    job.source::<Event>("read-in", "in", Json).map("change", |event, _| (event.key, Some(event.number)))
}

fn others(job: &Job) -> tarn::Stream<Event, u8> {
    job.source::<Event>("read-other", "other", Json).key_by(|_| 0)
}

/// Makes a module for each row, with a test for each of its shapes.
macro_rules! rows {
    ($($operator:literal $name:ident [$($(#[$note:meta])* $test:ident: $shape:ident),*] $build:expr;)*) => {
        const OPERATORS: &[&str] = &[$($operator),*];
        $(mod $name {
            use super::*;
            $(#[test] $(#[$note])* fn $test() {
                let grown = growth($build, Shape::$shape);
                assert!(grown.is_empty(), "it grows: {grown:?}");
            })*
        })*
    };
}

rows! {
    "Sort" sort [equal: EqualTimes, rising: RisingTimes]
        |job| events(job, "in").sort_by_time("sort", |event| event.number % 7).0.sink("out", Json);
    "RollingAggregates" rolling [equal: EqualTimes, burst: Burst]
        |job| events(job, "in").rolling("sum", [HOUR], |_| 1).0.map("n", |it, _| it.aggregates[0].count).sink("out", Json);
    "RollingAggregates" over [equal: EqualTimes, burst: Burst] |job| {
        let sorted = events(job, "in").sort_by_time("sort", |_| ()).0;
        let summed = sorted.rolling_of_sorted::<Totals, i64>("sum", HOUR, |_| 1).0;
        summed.map("n", |it, _| it.aggregates[0].count).sink("out", Json);
    };
    "JoinAsOf" as_of [equal: EqualTimes] |job| {
        let table = job.timed_source::<Event>("read-other", "other", Json, Watermarks::lagging(Duration::ZERO));
        let table = table.map("change", |it, _| Change { key: 0, value: Some(it.number), time_us: it.time_us });
        events(job, "in").join_as_of("join", table, HOUR, |_, value| value.copied()).0.sink("out", Json);
    };
    "JoinAsOf" versions [rising: RisingTimes] |job| {
        let table = job.timed_source::<Event>("read-in", "in", Json, Watermarks::lagging(Duration::ZERO));
        let table = table.map("change", |it, _| Change { key: 1, value: Some([it.number; 32]), time_us: it.time_us });
        events(job, "other").join_as_of("join", table, HOUR, |_, value| value.is_some()).0.sink("out", Json);
    };
    "LeftJoin" left_join [rising: RisingTimes] |job| {
        let joined = events(job, "in").left_interval_join("join", events(job, "other"), HOUR, HOUR).0;
        joined.map("n", |it, _| it.left.number).sink("out", Json);
    };
    "IntervalJoin" inner_join [rising: RisingTimes] |job| {
        let (events, others) = (events(job, "in"), events(job, "other"));
        events.clone().map("n", |it, _| it.number).sink("out", Json);
        events.interval_join("join", others, HOUR, HOUR).0.map("m", |it, _| it.left.number).sink("out", Json);
    };
    "FixedWindows" tumbling [equal: EqualTimes]
        |job| events(job, "in").window("count", Windows::tumbling(HOUR), count).0.sink("out", Json);
    "SlidingWindows" sliding [rising: RisingTimes]
        |job| events(job, "in").window_with_merge("count", each_minute(), count, add).0.sink("out", Json);
    "Sessions" sessions [rising: RisingTimes]
        |job| events(job, "in").session_window("count", HOUR, count, add).0.sink("out", Json);
    "Stateful" process [rising: RisingTimes] |job| {
        let remind = |event: Event, _: &mut (), cx: &mut tarn::TimerContext<u8>| {
            cx.set_event_timer_at_us(event.time_us + HOUR_US);
            None
        };
        events(job, "in").process_with_timers("remind", remind, |(), _| Some(1)).sink("out", Json);
    };
    "Reorder" reorder [in_order: RisingTimes, first_comes_last: FirstComesLast]
        |job| job.source::<Event>("read-in", "in", Json).key_by(|it| it.key).reorder("line", 0, |it| it.number).sink("out", Json);
    "JoinTable" table [rising: RisingTimes]
        |job| others(job).join_table("join", changes(job), |_, value| value.copied()).sink("out", Json);
    "BroadcastState" broadcast [rising: RisingTimes] |job| {
        let rules = changes(job).broadcast("rules");
        others(job).process_with_broadcast("apply", rules, |_, (): &mut (), rules, _| rules.get(&0).copied()).sink("out", Json);
    };
}

/// A value that grows is the job's own, but no row may hold it many times over.
#[test]
fn a_sliding_window_of_sets_takes_about_the_room_of_a_tumbling_one() {
    fn distinct(job: &Job, windows: Windows) {
        let fold = |set: &mut BTreeSet<u64>, event: &Event| _ = set.insert(event.number);
        let sets = events(job, "in").window_with_merge("distinct", windows, fold, |set, more| set.extend(more)).0;
        sets.map("count", |window, _| window.value.len()).sink("out", Json);
    }
    let tumbling = measure(|job| distinct(job, Windows::tumbling(HOUR)), Shape::RisingTimes, RECORDS, 1);
    let sliding = measure(|job| distinct(job, each_minute()), Shape::RisingTimes, RECORDS, 1);
    assert!(sliding.cut_bytes < 4 * tumbling.cut_bytes, "{sliding:?} against {tumbling:?}");
}

fn operators_with_rows(dir: &Path, found: &mut BTreeSet<String>) {
    for path in dir.read_dir().unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            operators_with_rows(&path, found);
            continue;
        }
        let text = String::from_utf8_lossy(&std::fs::read(path).unwrap()).replace("Operator\n    for", "Operator for");
        for block in text.split(" Operator for ").skip(1).filter_map(|rest| rest.split("\n}").next()) {
            let name = block.split(|it: char| !it.is_alphanumeric()).next().unwrap();
            found.extend(block.contains("fn erase(").then(|| name.to_owned()));
        }
    }
}

#[test]
fn every_operator_that_keeps_rows_is_here() {
    let mut found = BTreeSet::new();
    operators_with_rows(&Path::new(env!("CARGO_MANIFEST_DIR")).join("src"), &mut found);
    assert_eq!(found, BTreeSet::from_iter(OPERATORS.iter().map(|it| (*it).to_owned())));
}

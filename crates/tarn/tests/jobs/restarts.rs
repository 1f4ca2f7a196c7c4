//! Going on from a stopping point, at another parallelism or with other code.

use crate::*;
use serde::Deserialize;
use std::time::Duration;
use tarn::collections::ListState;
use tarn::format::Json;
use tarn::{Job, Timed, Watermarks, Windows};

const SECOND: Duration = Duration::from_secs(1);
const RECENT: ListState<u64> = ListState::new("recent").time_to_live(Duration::from_secs(5));

#[derive(Clone, Serialize, Deserialize)]
struct Event {
    key: u64,
    second: u64,
}

impl Timed for Event {
    fn event_time_us(&self) -> u64 {
        self.second * 1_000_000
    }
}

/// A stage of every kind that keeps something. With `is_shifted`, one more comes first and takes the first slot.
fn every_kind(is_shifted: bool) -> Job {
    let job = Job::new("kinds");
    let read = |name, stream| job.timed_source(name, stream, Json, Watermarks::lagging(2 * SECOND).idle_after(SECOND));
    let mut events = read("read", "in").key_by(|event: &Event| event.key);
    if is_shifted {
        events = events.map_with_state("extra", |event, count: &mut u8, _| {
            *count += 1;
            event
        });
    }
    let count = |count: &mut u64, _: &Event| *count += 1;
    events.clone().window("sliding", Windows::sliding(4 * SECOND, 2 * SECOND), count).0.sink("out", Json);
    events.clone().session_window("sessions", 2 * SECOND, count, |one, other| *one += other).0.sink("out", Json);
    let others = read("read-others", "others").key_by(|event: &Event| event.key);
    events.clone().interval_join("join", others, 3 * SECOND, 3 * SECOND).0.sink("out", Json);
    events.clone().reorder("reorder", 1, |event| event.second + 1).sink("out", Json);
    let remember = |event: Event, count: &mut u64, cx: &mut tarn::TimerContext<u64>| {
        *count += 1;
        cx.set_timer(3 * SECOND);
        cx.list(RECENT).push(&event.second);
        Some((event.key, cx.list(RECENT).iter().collect::<Vec<_>>()))
    };
    events.process_with_timers("remember", remember, |count, cx| Some((cx.key(), vec![*count]))).sink("out", Json);
    job
}

/// All the output, sorted, and how many rows are left at the end.
fn story(
    is_shifted: bool,
    mut restart: impl FnMut(u64, TestRun) -> Result<TestRun, tarn::Error>,
) -> Result<(Vec<String>, u64), tarn::Error> {
    let mut run = TestRun::with_faults(every_kind(is_shifted), 2, 7)?;
    for second in 0..24 {
        for key in (0..20u64).filter(|key| (key * 7 + second) % 9 > 2) {
            let stream = if (key + second) % 4 == 0 { "others" } else { "in" };
            run.send(stream, Some(&key.to_le_bytes()), &serde_json::to_vec(&Event { key, second })?);
        }
        run.step()?;
        run = restart(second, run)?;
        run.advance(SECOND);
    }
    run.end_input();
    for _ in 0..3 {
        run.advance(10 * SECOND);
        run.step()?;
    }
    let mut output = run.take_text("out");
    output.sort();
    Ok((output, run.rows()?))
}

#[test]
fn rescaling_and_adding_a_stage_change_no_output_and_leave_no_row_behind() -> Outcome {
    let undisturbed = story(true, |_, run| Ok(run))?;
    let restarted = story(false, |second, run| match second {
        3 | 8 | 9 | 14 | 20 => run.restart_as(every_kind(second >= 8), [3, 1, 5, 4, 6][second as usize % 5]),
        _ => Ok(run),
    })?;
    assert!(undisturbed.0.len() > 500);
    assert_eq!(restarted, undisturbed);
    Ok(())
}

fn counter<S: tarn::Data + Default>(version: u32, stage: &str, add: fn(&mut S)) -> Job {
    let job = Job::new("count");
    job.version(version);
    let count = move |_, state: &mut S, _: &mut tarn::Context<u64>| {
        add(state);
        state.clone()
    };
    job.source("read", "in", Json).key_by(|key: &u64| *key).map_with_state(stage, count).sink("out", Json);
    job
}

fn having_counted_one() -> TestRun {
    let mut run = TestRun::new(counter::<u8>(1, "count", |count| *count += 1), 2).unwrap();
    send(&mut run, "in", [5]);
    run
}

fn next_count(job: Job) -> Result<String, String> {
    let mut run = having_counted_one().restart_as(job, 3).map_err(|error| error.to_string())?;
    send(&mut run, "in", [5]);
    run.step().unwrap();
    Ok(run.take_text("out").pop().unwrap())
}

#[test]
fn only_the_migrations_since_the_saved_version_apply_and_in_order() {
    let job = counter::<String>(3, "count", |marks| marks.push('!'));
    job.migrate("count", 3, |count: u64| format!("{count}"));
    job.migrate("count", 2, |count: u8| u64::from(count) * 10);
    job.migrate("count", 1, |_: bool| 0u8);
    assert_eq!(next_count(job), Ok("\"10!\"".into()));
}

#[test]
fn state_is_lost_only_on_purpose() {
    let renamed = || counter::<u8>(2, "tally", |count| *count += 1);
    assert!(next_count(renamed()).unwrap_err().contains("job.discard(\"count\", 2)"));
    let job = renamed();
    job.discard("count", 2);
    assert_eq!(next_count(job), Ok("1".into()));
}

#[test]
fn an_older_version_and_an_unmigrated_type_are_refused() {
    assert!(next_count(counter::<u8>(0, "count", |_| ())).unwrap_err().contains("its version is 1"));
    assert!(next_count(counter::<u64>(2, "count", |_| ())).unwrap_err().contains("Job::migrate"));
}

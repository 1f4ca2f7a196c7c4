//! Records that were dated ahead when they were written spoil no other answer, though a backlog shows them in the past.

use crate::pipelines::{Event, SECOND_US};
use std::time::Duration;
use tarn::features::{Feature, Features};
use tarn::format::Json;
use tarn::testing::TestRun;
use tarn::{Job, Timed, Watermarks};

const COUNT: u64 = 2000;
const PER_SECOND: u64 = 50;

#[test]
fn a_fast_clock_does_not_age_a_busy_key_in_a_backlog() -> Result<(), tarn::Error> {
    let job = Job::new("fast");
    job.timed_source::<Event>("read", "in", Json, Watermarks::lagging(Duration::from_secs(2)))
        .key_by(|it| it.key)
        .features("count", Features::over(["10s"]).time(Event::event_time_us).with("n", Feature::count()))
        .map("show", |it, _| (it.record.id, it.features.integer("n_10s")))
        .sink("out", Json);
    let (mut run, is_fast) = (TestRun::new(job, 1)?, |id: u64| id % PER_SECOND == 25);
    for id in 0..COUNT {
        let at_us = run.now_us() + id * SECOND_US / PER_SECOND + u64::from(is_fast(id)) * 300 * SECOND_US;
        run.send("in", None, &serde_json::to_vec(&Event { at_us, key: 0, id })?);
    }
    run.advance(Duration::from_secs(600));
    let mut answers = Vec::new();
    while answers.len() < COUNT as usize {
        run.step_unevenly()?;
        answers.extend(run.take_text("out"));
    }
    for answer in answers {
        let (id, count): (u64, usize) = serde_json::from_str(&answer)?;
        let exact = (id.saturating_sub(10 * PER_SECOND)..=id).filter(|it| !is_fast(*it)).count();
        assert!(is_fast(id) || count.abs_diff(exact) <= exact / 10, "record {id} has {count} for {exact}");
    }
    Ok(())
}

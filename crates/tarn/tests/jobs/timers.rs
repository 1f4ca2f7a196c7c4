//! Timers fire once each, in order, however cuts and crashes fall.

use crate::{Outcome, send, take};
use proptest::prelude::*;
use std::time::Duration;
use tarn::Job;
use tarn::format::Json;
use tarn::testing::TestRun;

/// Takes `(key, delay_ms)`, and writes the key when the delay is over.
fn alarms() -> Result<TestRun, tarn::Error> {
    let job = Job::new("test");
    job.source("read", "in", Json)
        .key_by(|(key, _): &(u64, u64)| *key)
        .process_with_timers(
            "alarm",
            |(_, delay_ms), _: &mut (), cx| {
                cx.set_timer(Duration::from_millis(delay_ms));
                None
            },
            |_, cx| Some(cx.key()),
        )
        .sink("out", Json);
    TestRun::new(job, 1)
}

#[derive(Clone, Debug)]
enum Event {
    /// Some milliseconds pass, and then a step sets timers with these delays.
    Step(u64, Vec<u64>),
    Cut,
    Crash,
}

fn event() -> impl Strategy<Value = Event> {
    let delays = prop_oneof![8 => prop::collection::vec(0..40u64, 0..8), 1 => Just(vec![25; 2000])];
    let step = (0..10u64, delays).prop_map(|(pause_ms, delays)| Event::Step(pause_ms, delays));
    prop_oneof![4 => step, 2 => Just(Event::Cut), 1 => Just(Event::Crash)]
}

fn compare_with_a_sorted_list(events: Vec<Event>) -> Outcome {
    let (mut run, mut model, mut next_key) = (alarms()?, Vec::new(), 0);
    for event in events.into_iter().chain([Event::Step(100, vec![])]) {
        match event {
            Event::Cut => drop(run.cut()?),
            Event::Crash => run.crash()?,
            Event::Step(pause_ms, delays) => {
                run.advance(Duration::from_millis(pause_ms));
                model.sort();
                let due = model.partition_point(|(due_us, _)| *due_us <= run.now_us());
                let expected: Vec<u64> = model.drain(..due).map(|(_, key)| key).collect();
                for delay_ms in delays {
                    send(&mut run, "in", [(next_key, delay_ms)]);
                    model.push((run.now_us() + delay_ms * 1000, next_key));
                    next_key += 1;
                }
                run.step()?;
                assert_eq!(take::<u64>(&mut run, "out"), expected);
            }
        }
    }
    Ok(())
}

proptest! {
    #[test]
    fn timers_fire_as_a_sorted_list_would_have_them(events in prop::collection::vec(event(), 0..60)) {
        compare_with_a_sorted_list(events).unwrap();
    }
}

#[test]
fn a_timer_crosses_to_the_standby_once() -> Outcome {
    let mut run = alarms()?;
    send(&mut run, "in", (0..100_000).map(|key| (key, 1000 + key)));
    run.step()?;
    assert!(run.cut()? > 100_000 * 8);
    run.advance(Duration::from_millis(1099));
    run.step()?;
    assert_eq!(run.written("out"), 100);
    assert!(run.cut()? < 500);
    Ok(())
}

#[test]
fn a_crowd_of_timers_is_spread_over_steps_in_the_same_way_in_a_replay() -> Outcome {
    let mut run = alarms()?;
    send(&mut run, "in", (0..40_000).map(|key| (key, 5)));
    run.step()?;
    run.cut()?;
    run.advance(Duration::from_millis(5));
    run.step()?;
    assert!((1..40_000).contains(&run.written("out")));
    run.crash()?;
    run.step_until(|run| run.written("out") >= 40_000)?;
    assert_eq!(take::<u64>(&mut run, "out"), Vec::from_iter(0..40_000));
    Ok(())
}

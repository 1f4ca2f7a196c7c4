//! Stages that call one another for each record still fail, draw and keep order each by itself.

use crate::{Outcome, send, take};
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::cell::Cell;
use std::time::Duration;
use tarn::format::Json;
use tarn::testing::TestRun;
use tarn::{DeadLetter, Job, Stream, Timed, Watermarks};

#[derive(Serialize, Deserialize)]
struct Number(u64);

thread_local!(static CLONES: Cell<u64> = const { Cell::new(0) });

impl Clone for Number {
    fn clone(&self) -> Number {
        CLONES.set(CLONES.get() + 1);
        Number(self.0)
    }
}

impl Timed for Number {
    fn event_time_us(&self) -> u64 {
        self.0
    }
}

/// Gives running sums. Its filter fails on 13, its sum on 14, and its last stage on a sum of 3.
fn sums(has_dead_letters: bool) -> Result<TestRun, tarn::Error> {
    let job = Job::new("test");
    if has_dead_letters {
        job.dead_letters("dead");
    }
    job.source::<Number>("read", "in", Json)
        .map("first", |number, _| number)
        .filter("filter", |number, _| 1 / number.0.abs_diff(13) < 2)
        .key_by(|_| ())
        .map_with_state("sum", |number, sum: &mut u64, _| {
            *sum += number.0;
            assert_ne!(number.0, 14);
            *sum
        })
        .try_map("last", |sum, _| if sum == 3 { Err("it is 3".into()) } else { Ok(sum) })
        .sink("out", Json);
    TestRun::new(job, 1)
}

#[test]
fn a_failure_undoes_only_what_its_own_stage_has_done() -> Outcome {
    let mut run = sums(true)?;
    send(&mut run, "in", [1, 2, 13, 14, 4]);
    run.step()?;
    run.crash()?;
    assert_eq!(take::<u64>(&mut run, "out"), [1, 7]);
    let letters = take::<DeadLetter>(&mut run, "dead").into_iter().map(|letter| json!([letter.stage, letter.record]));
    assert_eq!(json!(Vec::from_iter(letters)), json!([["filter", 13], ["last", 3], ["sum", 14]]));
    Ok(())
}

#[test]
fn a_failure_stops_the_job_in_the_name_of_its_own_stage() -> Outcome {
    for (number, stage) in [(13, "filter"), (14, "sum"), (3, "last")] {
        let mut run = sums(false)?;
        send(&mut run, "in", [number]);
        let error = run.step().unwrap_err().to_string();
        assert!(error.starts_with(&format!("stage \"{stage}\" failed")), "{error}");
        assert_eq!(error.matches("Job::dead_letters").count(), 1, "{error}");
    }
    Ok(())
}

#[test]
fn dead_letters_need_no_copy_of_a_record_that_is_lent_or_has_just_been_decoded() -> Outcome {
    let mut run = sums(true)?;
    send(&mut run, "in", 100..10_100);
    run.step()?;
    assert_eq!(run.written("out"), 10_000);
    assert!(CLONES.get() < 5000, "only the checks for hidden nondeterminism make copies");
    Ok(())
}

#[test]
fn a_stages_random_words_do_not_depend_on_the_other_stages() -> Outcome {
    let words = |is_forked: bool| -> Result<Vec<(u64, u64)>, tarn::Error> {
        let job = Job::new("test");
        let drawn = job.source::<u64>("read", "in", Json).map("one", |_, cx| cx.random());
        drawn.clone().map("other", |word, cx| (word, cx.random())).sink("out", Json);
        if is_forked {
            drawn.map("added", |_, cx| cx.random()).sink("added", Json);
        }
        let mut run = TestRun::new(job, 1)?;
        send(&mut run, "in", 0..5);
        run.step()?;
        Ok(take(&mut run, "out"))
    };
    let fused = words(false)?;
    assert!(fused.len() == 5 && fused.iter().all(|(one, other)| one != other));
    assert_eq!(words(true)?, fused);
    Ok(())
}

/// Passes each number on, and gives a zero two microseconds after it.
fn with_timers(numbers: Stream<Number, ()>) -> Stream<u64, ()> {
    numbers.process_with_timers(
        "timed",
        |number, (): &mut (), cx| {
            cx.set_event_timer_at_us(number.0 + 2);
            Some(number.0)
        },
        |(), _| Some(0),
    )
}

#[test]
fn what_a_timer_gives_at_a_steps_end_stays_behind_its_records_across_two_edges() -> Outcome {
    let job = Job::new("test");
    let numbers = job.timed_source::<Number>("read", "in", Json, Watermarks::lagging(Duration::ZERO)).key_by(|_| ());
    let timed = with_timers(numbers.clone());
    timed.union(numbers.flat_map("none", |_, _| None)).key_by(|_| ()).sink("out", Json);
    let mut run = TestRun::new(job, 1)?;
    send(&mut run, "in", [1, 2, 3]);
    run.step()?;
    assert_eq!(take::<u64>(&mut run, "out"), [1, 2, 3, 0]);
    Ok(())
}

#[test]
fn what_a_timer_gives_stays_behind_the_record_that_set_it_though_a_filter_drops_that() -> Outcome {
    let job = Job::new("test");
    let numbers = job.timed_source::<Number>("read", "in", Json, Watermarks::lagging(Duration::ZERO)).key_by(|_| ());
    let zeros = with_timers(numbers.clone()).filter("zeros", |number, _| *number == 0);
    numbers.map("plain", |number, _| number.0).union(zeros).sink("out", Json);
    let mut run = TestRun::new(job, 1)?;
    send(&mut run, "in", [1, 2, 3]);
    run.step()?;
    assert_eq!(take::<u64>(&mut run, "out"), [1, 2, 3, 0]);
    Ok(())
}

/// Neighbours in a frame are taken together while they are laid out alike. Here some differ only in where their key ends,
/// and some in the second byte of their length.
#[test]
fn records_cross_a_key_by_whole_whatever_the_sizes_of_their_neighbours() -> Outcome {
    let job = Job::new("test");
    job.source::<(usize, usize)>("read", "in", Json)
        .map("pad", |(key_bytes, padding), _| (key_bytes, vec![8u8; padding]))
        .key_by(|(key_bytes, _)| vec![8u8; *key_bytes])
        .map("measure", |(_, padding), cx| (cx.key().len(), padding.len()))
        .sink("out", Json);
    let mut run = TestRun::new(job, 1)?;
    let paddings = [0, 1, 110, 111, 112, 113, 240, 16_367, 16_368, 16_369];
    let sizes = Vec::from_iter([0, 7, 8, 9, 127, 128].into_iter().flat_map(|key| paddings.map(|it| (key, it))));
    let pairs = sizes.iter().flat_map(|one| sizes.iter().map(|other| [*one, *one, *other]));
    let records = Vec::from_iter(pairs.filter(|[one, _, other]| one.1 + other.1 < 400 || one.0 == 8).flatten());
    send(&mut run, "in", records.clone());
    run.step()?;
    assert!(take::<(usize, usize)>(&mut run, "out") == records);
    Ok(())
}

#[test]
fn small_and_growing_values_share_rows_whether_their_keys_come_once_in_a_step_or_often() -> Outcome {
    let job = Job::new("test");
    job.source::<u64>("read", "in", Json)
        .key_by(|key| *key)
        .map_with_state("count", |key, count: &mut u64, _| {
            *count = (*count + 1) % 3;
            (key, *count)
        })
        .map_with_state("list", |(key, count), counts: &mut Vec<u64>, _| {
            counts.push(count);
            (key, counts.iter().sum::<u64>())
        })
        .sink("out", Json);
    let mut run = TestRun::new(job, 1)?;
    let keys = Vec::from_iter((0..3000u64).map(|index| index.pow(3) % (1 + index % 977)));
    let mut seen = std::collections::BTreeMap::<u64, u64>::new();
    let sums = Vec::from_iter(keys.iter().map(|key| {
        let count = *seen.entry(*key).and_modify(|count| *count += 1).or_insert(1);
        (*key, (1..=count).map(|count| count % 3).sum::<u64>())
    }));
    for keys in keys.chunks(1000) {
        send(&mut run, "in", keys.iter().copied());
        run.step()?;
        run.crash()?;
    }
    assert!(take::<(u64, u64)>(&mut run, "out") == sums);
    Ok(())
}

//! Mistakes in a job or in its input end in errors that name the stage.

use crate::{Outcome, send};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use tarn::format::Json;
use tarn::testing::TestRun;
use tarn::{Job, Stream};
use tarn_plan::program::{StepInput, StepOutput, TaskSetting};
use tarn_protocol::VertexId;
use tarn_state::{Pool, State};

/// The first error in planning a job, giving it `input`, and crashing it.
fn error_of(input: &[u8], describe: impl FnOnce(Stream<u64>)) -> String {
    let job = Job::new("test");
    describe(job.source("read", "in", Json));
    let outcome = TestRun::new(job, 2).and_then(|mut run| {
        send(&mut run, "in", [1]);
        run.send("in", None, input);
        run.step()?;
        run.crash()
    });
    outcome.unwrap_err().to_string()
}

#[track_caller]
fn assert_mentions(error: String, phrases: &[&str]) {
    assert!(phrases.iter().all(|phrase| error.contains(phrase)), "{error}");
}

#[test]
fn a_plan_is_refused_with_all_of_its_mistakes() {
    let error = error_of(b"1", |numbers| drop(numbers.map("read", |number, _| number).parallelism(0)));
    assert_mentions(error, &["two stages are named \"read\"", "parallelism after stage \"read\" is 0", "sink"]);
}

#[test]
fn an_undecodable_message_stops_the_job_and_names_the_remedy() {
    let error = error_of(b"seven", |numbers| numbers.sink("out", Json));
    assert_mentions(error, &["stage \"read\"", "stream \"in\"", "`seven`", "dead_letters"]);
}

#[test]
fn a_panic_names_its_stage() {
    let error = error_of(b"0", |numbers| {
        numbers.map("keep", |number, _| number).map("divide", |number, _| 1 / number).sink("out", Json);
    });
    assert_mentions(error, &["stage \"divide\"", "divide by zero"]);
}

#[test]
fn a_type_that_needs_field_names_is_refused_at_a_shuffle() {
    let error = error_of(b"1", |numbers| {
        let values = numbers.map("wrap", |number, _| serde_json::json!(number));
        values.key_by(|_| ()).map("unwrap", |value, _| value).sink("out", Json);
    });
    assert_mentions(error, &["serde_json", "tarn::SelfDescribing"]);
}

#[test]
fn a_stage_that_goes_behind_tarns_back_is_named_in_the_replay() {
    let hidden = AtomicU64::new(0);
    let error = error_of(b"1", |numbers| {
        numbers
            .map("honest", |number, cx| number ^ cx.random() ^ cx.now_us())
            .map("sly", move |number, _| number ^ hidden.fetch_add(1, Ordering::Relaxed))
            .map("innocent", |number, _| number)
            .sink("out", Json);
    });
    assert_mentions(error, &["stage \"sly\" gave other output"]);
}

#[test]
fn a_frame_that_is_cut_short_is_an_error_and_no_panic() -> Outcome {
    let job = Job::new("test");
    job.source::<u64>("read", "in", Json).key_by(|number| *number as u8).sink("out", Json);
    let (program, dir) = (job.build()?, tempfile::tempdir()?);
    let (plan, runtime) = (Arc::new(program.plan(1)), tokio::runtime::Builder::new_current_thread().build()?);
    let setting = TaskSetting {
        plan,
        instance: 0,
        calls: Default::default(),
        vertex: VertexId(1),
        index: 0,
        memory_bytes: usize::MAX,
        runtime: runtime.handle().clone(),
        wake: Arc::new(|| ()),
    };
    let mut state = State::create(&Pool::new(1 << 26)?, dir.path().join("state"));

    let frame = [1, 7, 8, 7, 0, 0, 0, 0, 0, 0, 0];
    for length in 1..=frame.len() {
        let input = StepInput { frames: &[(VertexId(0), &frame[..length])], ..StepInput::default() };
        match program.instantiate(setting.clone()).run(input, &mut state, &mut StepOutput::default()) {
            Ok(()) => assert_eq!(length, frame.len()),
            Err(error) => assert_mentions(error.to_string(), &["a frame that it cannot read"]),
        }
    }
    Ok(())
}

#[test]
fn with_faults_a_stage_is_named_even_if_only_its_state_differs_for_one_record() -> Outcome {
    let (job, hidden) = (Job::new("test"), AtomicU64::new(0));
    job.source("read", "in", Json)
        .key_by(|number: &u64| *number)
        .map_with_state("sly", move |number, kept: &mut u64, _| {
            *kept = if number == 2 { hidden.fetch_add(1, Ordering::Relaxed) } else { 0 };
        })
        .map("innocent", |(), _| ())
        .sink("out", Json);
    let mut run = TestRun::with_faults(job, 1, 0)?;
    send(&mut run, "in", [1, 2, 3]);
    assert_mentions(run.step().unwrap_err().to_string(), &["stage \"sly\" gave"]);
    Ok(())
}

//! A record on which the job's code fails is set aside once, and leaves no other trace, whatever faults are injected.

use crate::{Outcome, send, take};
use serde_json::{Value, json};
use std::time::Duration;
use tarn::collections::ListState;
use tarn::format::{Draft, Encode, Json};
use tarn::testing::TestRun;
use tarn::{CallId, DeadLetter, Job, Lookup, Service, Stream, Timed, Watermarks, Windows};

fn start(seed: u64, describe: impl FnOnce(&Job)) -> Result<TestRun, tarn::Error> {
    let job = Job::new("test");
    job.dead_letters("dead");
    describe(&job);
    TestRun::with_faults(job, 1, seed)
}

fn numbers(job: &Job) -> Stream<u64> {
    job.source("read", "in", Json)
}

fn letters(run: &mut TestRun) -> Vec<(String, Value)> {
    take::<DeadLetter>(run, "dead").into_iter().map(|letter| (letter.stage, letter.record)).collect()
}

fn unless(bad: u64, number: u64) -> u64 {
    assert_ne!(number, bad);
    number
}

struct Picky;

impl Service for Picky {
    type Request = u64;
    type Answer = u64;

    async fn call(&self, number: &u64, _: CallId) -> Result<u64, tarn::Error> {
        Ok(unless(6, *number))
    }

    fn only_reads(&self, _: &Self::Request) -> bool {
        true
    }
}

impl Encode<u64> for Picky {
    fn encode(&self, number: &u64, draft: &mut Draft) -> Result<(), tarn::Error> {
        Json.encode(number, draft)?;
        if *number == 8 { Err("not eight".into()) } else { Ok(()) }
    }
}

#[test]
fn wherever_the_jobs_code_fails_the_record_is_set_aside_once() -> Outcome {
    for seed in 0..8 {
        let mut run = start(seed, |job| {
            numbers(job)
                .try_map("try", |number, _| if number == 1 { Err("not one".into()) } else { Ok(number) })
                .flat_map("lazy", |number, _| {
                    (0..2).filter(move |pass| *pass == 0 || unless(2, number) > 99).map(move |_| number)
                })
                .key_by(|number| unless(3, *number) / 100)
                .reorder("sort", 99, |number| unless(4, *number))
                .lookup("ask", Lookup::new(Picky), |number| Some(unless(5, *number)), |number, _| unless(7, number))
                .sink("out", Picky);
        })?;
        run.send("in", Some(b"\xff"), b"zero");
        for number in 1..=9 {
            send(&mut run, "in", [number]);
            run.step()?;
        }
        run.step_until(|run| run.written("out") > 0)?;
        run.roll_back()?;
        run.step()?;

        let mut letters = letters(&mut run);
        let message = json!({"stream": "in", "partition": 0, "offset": 0, "key": [255], "value": "zero"});
        assert_eq!(letters.remove(0), ("read".to_owned(), message));
        letters.sort_by_key(|(_, number)| number.as_u64());
        let stages = ["try", "lazy", "lazy", "sort", "ask", "ask", "ask", "ask"];
        assert_eq!(letters, Vec::from_iter(stages.into_iter().zip(1..).map(|(stage, n)| (stage.to_owned(), json!(n)))));
        assert_eq!(take::<u64>(&mut run, "out"), [9]);
    }
    Ok(())
}

#[test]
fn a_failed_record_leaves_its_keys_value_collections_and_timers_as_they_were() -> Outcome {
    const SEEN: ListState<u64> = ListState::new("seen");
    for seed in 0..8 {
        let mut run = start(seed, |job| {
            let keep = |number, sum: &mut u64, cx: &mut tarn::TimerContext<String>| {
                *sum += number;
                cx.list(SEEN).push(&number);
                cx.set_timer(Duration::from_secs(1));
                unless(20, number);
                None
            };
            let tell =
                |sum: &mut u64, cx: &mut tarn::TimerContext<String>| Some((*sum, Vec::from_iter(cx.list(SEEN).iter())));
            numbers(job).key_by(|_| "key".to_owned()).process_with_timers("keep", keep, tell).sink("out", Json);
        })?;
        send(&mut run, "in", [1, 20, 300]);
        run.step()?;
        run.advance(Duration::from_secs(1));
        run.step()?;
        assert_eq!(run.take_text("out"), ["[301,[1,300]]"; 2]);
        let [letter] = &run.take("dead")[..] else { panic!("there is not one dead letter") };
        assert_eq!(letter.key.as_deref(), Some(&b"key"[..]));
    }
    Ok(())
}

#[test]
fn an_error_is_the_reason_and_undoes_the_state() -> Outcome {
    let mut run = start(0, |job| {
        let spend = |cents, spent: &mut u64, _: &mut tarn::StateContext<()>| {
            *spent += cents;
            if *spent > 10 { Err(format!("{spent} is over the limit").into()) } else { Ok([*spent]) }
        };
        numbers(job).key_by(|_| ()).try_process("spend", spend).sink("out", Json);
    })?;
    send(&mut run, "in", [6, 7, 4]);
    run.step()?;
    assert_eq!(take::<u64>(&mut run, "out"), [6, 10]);
    assert_eq!(run.take_text("dead"), [r#"{"stage":"spend","reason":"13 is over the limit","record":7}"#]);
    Ok(())
}

/// A 3 panics when it is read back.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
#[serde(from = "u64")]
struct Touchy(u64);

impl From<u64> for Touchy {
    fn from(number: u64) -> Touchy {
        Touchy(unless(3, number))
    }
}

#[test]
fn a_record_that_cannot_be_kept_waiting_takes_none_of_its_line_with_it() -> Outcome {
    let mut run = start(0, |job| {
        let touchy = numbers(job).key_by(|_| ()).map("wrap", |number, _| Touchy(number));
        touchy.reorder("sort", 1, |number| number.0).sink("out", Json);
    })?;
    send(&mut run, "in", [2, 3, 1]);
    run.step()?;
    assert_eq!(take::<u64>(&mut run, "out"), [1, 2]);
    assert_eq!(letters(&mut run), [("sort".to_owned(), json!(3))]);
    Ok(())
}

#[test]
fn a_waiting_record_is_not_numbered_again_so_no_panic_can_drop_its_line() -> Outcome {
    /// Its second field is lost when it waits.
    #[derive(Clone, serde::Serialize, serde::Deserialize)]
    struct Fading(u64, #[serde(skip)] Option<()>);

    let mut run = start(0, |job| {
        let fading = numbers(job).key_by(|_| ()).map("wrap", |number, _| Fading(number, Some(())));
        fading.reorder("sort", 1, |Fading(number, fresh)| fresh.map(|()| *number).unwrap()).sink("out", Json);
    })?;
    send(&mut run, "in", [2, 1]);
    run.step()?;
    assert_eq!(run.take_text("out"), ["[1]", "[2]"]);
    Ok(())
}

#[derive(Clone, serde::Serialize, serde::Deserialize)]
struct At(u64);

impl Timed for At {
    fn event_time_us(&self) -> u64 {
        self.0
    }
}

#[test]
fn a_record_that_fails_in_one_window_counts_in_none() -> Outcome {
    let mut run = start(0, |job| {
        let times = job.timed_source::<At>("read", "in", Json, Watermarks::lagging(Duration::from_secs(1)));
        let windows = Windows::sliding(Duration::from_micros(20), Duration::from_micros(10));
        let (counts, _) =
            times.key_by(|_| ()).window("count", windows, |count: &mut u64, _| *count = unless(2, *count + 1));
        counts.map("shorten", |window, _| (window.end_us, window.value)).sink("out", Json);
    })?;
    send(&mut run, "in", [25, 15]);
    run.end_input();
    run.step()?;
    assert_eq!(take::<(u64, u64)>(&mut run, "out"), [(30, 1), (40, 1)]);
    assert_eq!(letters(&mut run), [("count".to_owned(), json!(15))]);
    Ok(())
}

//! Values for each key, and reordering, which is built on them.

use crate::{Outcome, send, take};
use std::sync::Arc;
use tarn::Job;
use tarn::format::Json;
use tarn::testing::TestRun;
use tarn_plan::program::{Fetched, StepInput, StepOutput, TaskSetting};
use tarn_protocol::VertexId;
use tarn_state::{Pool, State};

/// Collects each key's items, and gives them all up at an item of 0.
fn baskets() -> Job {
    let job = Job::new("test");
    job.source("read", "in", Json)
        .key_by(|(key, _): &(u64, u64)| *key)
        .process("collect", |(key, item), basket: &mut Vec<u64>, _| match item {
            0 => Some((key, std::mem::take(basket))),
            _ => {
                basket.push(item);
                None
            }
        })
        .sink("out", Json);
    job
}

#[test]
fn hot_and_cold_keys_never_see_each_others_values() -> Outcome {
    let mut run = TestRun::new(baskets(), 1)?;
    send(&mut run, "in", [(1, 10), (2, 20), (1, 11), (3, 30), (4, 40), (4, 41)]);
    run.step()?;
    run.cut()?;
    send(&mut run, "in", [(5, 50), (5, 51), (2, 21), (1, 12)]);
    run.step()?;
    run.crash()?;
    send(&mut run, "in", [1, 1, 2, 3, 4, 5, 6].map(|key| (key, 0)));
    run.step()?;
    let baskets: Vec<_> = take::<(u64, Vec<u64>)>(&mut run, "out").into_iter().map(|(_, basket)| basket).collect();
    assert_eq!(baskets, [&[10, 11, 12][..], &[], &[20, 21], &[30], &[40, 41], &[50, 51], &[]]);
    Ok(())
}

#[test]
fn a_value_that_was_put_back_to_its_default_stays_so_on_the_standby() -> Outcome {
    let mut run = TestRun::new(baskets(), 1)?;
    for record in [(1, 10), (1, 0)] {
        send(&mut run, "in", [record]);
        run.step()?;
        run.cut()?;
    }
    run.crash()?;
    send(&mut run, "in", [(1, 0)]);
    run.step()?;
    assert_eq!(take::<(u64, Vec<u64>)>(&mut run, "out"), [(1, vec![10]), (1, vec![])]);
    Ok(())
}

#[test]
fn records_that_wait_for_their_turn_survive_a_crash_and_repeats_are_not_dropped() -> Outcome {
    let job = Job::new("test");
    let records = job.source("read", "in", Json).key_by(|(key, _): &(char, u64)| *key);
    records.reorder("sort", 1, |(_, number)| *number).sink("out", Json);

    let mut run = TestRun::new(job, 1)?;
    send(&mut run, "in", [('a', 0), ('a', 3), ('b', 1), ('a', 2), ('a', 3), ('a', 5)]);
    run.step()?;
    run.cut()?;
    run.crash()?;
    send(&mut run, "in", [('a', 1), ('b', 1), ('b', 2)]);
    run.step()?;
    let expected = [('a', 0), ('b', 1), ('a', 1), ('a', 2), ('a', 3), ('a', 3), ('b', 1), ('b', 2)];
    assert_eq!(take::<(char, u64)>(&mut run, "out"), expected);
    Ok(())
}

#[test]
fn a_line_too_long_to_stay_decoded_replays_alike_wherever_the_cut_fell() -> Outcome {
    for cut_after in 1..=5 {
        let job = Job::new("test");
        let numbers = job.source("read", "in", Json).key_by(|_: &u64| ());
        let padded = numbers.map("pad", |number, _| (number, "-".repeat(1_500_000)));
        padded.reorder("sort", 0, |(number, _)| *number).map("strip", |(number, _), _| number).sink("out", Json);

        let mut run = TestRun::with_faults(job, 1, cut_after)?;
        for number in (0..=5).rev() {
            send(&mut run, "in", [number]);
            run.step()?;
            if number == cut_after {
                run.cut()?;
            }
        }
        run.crash()?;
        run.step_until(|run| run.written("out") == 6)?;
        assert_eq!(take::<u64>(&mut run, "out"), [0, 1, 2, 3, 4, 5]);
    }
    Ok(())
}

#[test]
fn long_lines_with_repeats_leave_in_order_of_number_and_then_of_arrival_wherever_cuts_and_crashes_fall() -> Outcome {
    for seed in 0..40u64 {
        let job = Job::new("test");
        let records = job.source("read", "in", Json).key_by(|_: &(u64, u64)| ());
        records.reorder("sort", 0, |(number, _)| *number).sink("out", Json);
        // Each of 1 to 60 comes twice, in an order that the seed picks. 0 and 30 come last.
        let mut sent: Vec<(u64, u64)> =
            (1..=60).filter(|number| *number != 30).flat_map(|it| [(it, 0), (it, 1)]).collect();
        sent.sort_by_key(|(number, copy)| {
            (2 * number + copy + 131 * seed).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(32)
        });
        sent.insert(100, (0, 0));
        sent.push((30, 0));

        let (mut run, mut model, mut next, mut expected) =
            (TestRun::with_faults(job, 1, seed)?, Vec::new(), 0, Vec::new());
        for (index, batch) in sent.chunks(7).enumerate() {
            send(&mut run, "in", batch.iter().copied());
            run.step()?;
            if (seed + index as u64).is_multiple_of(3) {
                run.cut()?;
            }
            for record in batch {
                model.push(*record);
                model.sort_by_key(|(number, _)| *number);
                while model.first().is_some_and(|(number, _)| *number <= next) {
                    next = next.max(model[0].0 + 1);
                    expected.push(model.remove(0));
                }
            }
        }
        run.step_until(|run| run.written("out") == sent.len())?;
        assert_eq!(take::<(u64, u64)>(&mut run, "out"), expected);
    }
    Ok(())
}

#[test]
fn state_is_found_by_name_when_new_code_puts_a_stage_in_front() -> Outcome {
    let (dir, runtime) = (tempfile::tempdir()?, tokio::runtime::Builder::new_current_thread().build()?);
    let mut state = State::create(&Pool::new(1 << 26)?, dir.path().join("state"));
    let mut memo = Vec::new();
    let mut counts_after_one_record = |counters: &[&str]| -> Result<String, tarn::Error> {
        let job = Job::new("test");
        let keyed = job.source::<Vec<u64>>("read", "in", Json).key_by(|_| ());
        let counted = counters.iter().fold(keyed, |stream, name| {
            stream.map_with_state(name, |counts, count: &mut u64, _| {
                *count += 1;
                [counts, vec![*count]].concat()
            })
        });
        counted.sink("out", Json);
        let program = job.build()?;
        let (plan, runtime) = (Arc::new(program.plan(1)), runtime.handle().clone());
        let setting = TaskSetting {
            plan,
            instance: 0,
            calls: Default::default(),
            vertex: VertexId(0),
            index: 0,
            memory_bytes: usize::MAX,
            runtime,
            wake: Arc::new(|| ()),
        };
        let mut source = program.instantiate(setting.clone());
        let mut task = program.instantiate(TaskSetting { vertex: VertexId(1), ..setting });
        source.restore(&[], &mut state)?;
        task.restore(&memo, &mut state)?;

        let (mut sent, mut written) = (StepOutput { channels: vec![vec![]], ..<_>::default() }, StepOutput::default());
        let messages = &[tarn_connectors::Message::new(None, b"[]")];
        source.run(
            StepInput {
                messages: &messages.map(|message| Fetched {
                    partition: 0,
                    offset: 0,
                    message,
                    is_truncated: false,
                    gap_end: None,
                }),
                ..<_>::default()
            },
            &mut state,
            &mut sent,
        )?;
        task.run(
            StepInput { frames: &[(VertexId(0), &sent.channels[0])], ..<_>::default() },
            &mut state,
            &mut written,
        )?;
        memo = task.cut(&mut state)?;
        state.end_step();
        let written = tarn_connectors::Written::take(&mut &written.sink[..]).ok_or("no message")?;
        Ok(String::from_utf8(written.message.value.to_vec())?)
    };
    assert_eq!(counts_after_one_record(&["old"])?, "[1]");
    assert_eq!(counts_after_one_record(&["new", "old"])?, "[1,2]");
    Ok(())
}

#[test]
fn a_replay_that_changes_any_other_word_of_a_large_value_stops_the_job() -> Outcome {
    // What the original and the replay write, and where. The value is all ones before.
    for [original, replay] in [[(9, 2), (9, 3)], [(9, 2), (13, 2)], [(9, 1), (9, 2)], [(255, 2), (255, 1)]] {
        let (job, write) = (Job::new("test"), Arc::new(std::sync::Mutex::new((0, 1))));
        let hidden = write.clone();
        job.source("read", "in", Json)
            .key_by(|key: &u64| *key)
            .map_with_state("note", move |key, profile: &mut Vec<u64>, _| {
                let (place, word): (usize, u64) = *hidden.lock().unwrap();
                profile.resize(256, 1);
                profile[place] = word;
                key
            })
            .sink("out", Json);
        let mut run = TestRun::new(job, 1)?;
        send(&mut run, "in", [1]);
        run.step()?;
        run.cut()?;
        *write.lock().unwrap() = original;
        send(&mut run, "in", [1]);
        run.step()?;
        run.crash()?;
        *write.lock().unwrap() = replay;
        let error = run.crash().expect_err("the replay keeps another value").to_string();
        assert!(error.contains("note"), "{error}");
    }
    Ok(())
}

#[test]
fn a_map_that_stays_decoded_forgets_what_a_dead_letter_did_to_it() -> Outcome {
    let job = Job::new("test");
    job.dead_letters("failed");
    job.source("read", "in", Json)
        .key_by(|_: &u64| ())
        .map_with_state("collect", |item, seen: &mut std::collections::BTreeSet<u64>, _| {
            seen.insert(item);
            assert!(item < 100, "it is too large");
            seen.iter().sum::<u64>()
        })
        .sink("out", Json);
    let mut run = TestRun::new(job, 1)?;
    for items in [&[1][..], &[2], &[3], &[100], &[4], &[5, 101, 6], &[7, 102], &[8]] {
        send(&mut run, "in", items.iter().copied());
        run.step()?;
    }
    run.crash()?;
    send(&mut run, "in", [9]);
    run.step()?;
    assert_eq!(take::<u64>(&mut run, "out"), [1, 3, 6, 10, 15, 21, 28, 36, 45]);
    Ok(())
}

//! Branches, joins, and the order of records through them.

use crate::{Outcome, send, shape, take};
use tarn::format::Json;
use tarn::testing::TestRun;
use tarn::{Either, Job, Stream};

fn numbers(job: &Job, stream: &str) -> Stream<u64> {
    job.source(&format!("read-{stream}"), stream, Json)
}

fn by_parity<K: 'static>(numbers: Stream<u64, K>) -> (Stream<u64, K>, Stream<u64, K>) {
    numbers.split("parity", |number, _| if number % 2 == 0 { Either::Left(number) } else { Either::Right(number) })
}

#[test]
fn a_diamond_inside_one_task_keeps_the_order_of_its_input() -> Outcome {
    let job = Job::new("test");
    let keyed = numbers(&job, "in").key_by(|_| ());
    let tens = keyed.clone().flat_map("tens", |number, _| [number * 10, number * 10 + 1]);
    tens.union(keyed.filter("odd", |number, _| number % 2 == 1)).sink("out", Json);

    let mut run = TestRun::new(job, 3)?;
    assert_eq!(shape(&run), ["read-in", "tens odd"]);
    send(&mut run, "in", [1, 2, 3]);
    run.step()?;
    assert_eq!(take::<u64>(&mut run, "out"), [10, 1, 11, 20, 21, 30, 3, 31]);
    run.crash()
}

#[test]
fn records_that_one_stage_releases_together_keep_their_order_through_a_diamond() -> Outcome {
    let job = Job::new("test");
    let (even, odd) = by_parity(numbers(&job, "in").key_by(|_| ()).reorder("sort", 0, |number| *number));
    odd.union(even).sink("out", Json);

    let mut run = TestRun::new(job, 1)?;
    send(&mut run, "in", [4, 3, 2, 1, 0]);
    run.step()?;
    assert_eq!(take::<u64>(&mut run, "out"), [0, 1, 2, 3, 4]);
    Ok(())
}

#[test]
fn two_edges_between_the_same_vertices_keep_their_order() -> Outcome {
    let job = Job::new("test");
    let (even, odd) = by_parity(numbers(&job, "in"));
    let words = odd.map("spell", |number, _| number.to_string());
    let merged = even.key_by(|_| 0u8).merge(words.key_by(|_| 0u8));
    merged.map("show", |either, _| either.either(|number| format!("#{number}"), |word| word)).sink("out", Json);

    let mut run = TestRun::new(job, 2)?;
    assert_eq!(shape(&run), ["read-in parity spell", "show"]);
    send(&mut run, "in", [1, 2, 4, 5, 6]);
    run.step()?;
    assert_eq!(take::<String>(&mut run, "out"), ["1", "#2", "#4", "5", "#6"]);
    run.crash()
}

#[test]
fn a_keyed_stream_that_has_state_meets_another_under_the_same_key() -> Outcome {
    let job = Job::new("test");
    let sum = |number, sum: &mut u64, _: &mut tarn::Context<u64>| {
        *sum += number;
        *sum
    };
    let left = numbers(&job, "left").key_by(|number| number % 10).map_with_state("sum-left", sum);
    let right = numbers(&job, "right").key_by(|number| number % 10);
    left.union(right).map_with_state("sum-all", sum).map("label", |sum, cx| (cx.key(), sum)).sink("out", Json);

    let mut run = TestRun::new(job, 5)?;
    send(&mut run, "left", [13, 23]);
    run.step()?;
    send(&mut run, "right", [103]);
    run.step()?;
    assert_eq!(take::<(u64, u64)>(&mut run, "out"), [(3, 13), (3, 49), (3, 152)]);
    run.crash()
}

#[test]
fn one_stream_feeds_vertices_of_different_widths_and_a_sink() -> Outcome {
    let job = Job::new("test");
    let input = numbers(&job, "in").parallelism(2);
    input.clone().key_by(|number| *number).parallelism(7).map("wide", |number, _| number).sink("wide", Json);
    input.clone().sink("copy", Json);
    input.union(numbers(&job, "other")).sink("both", Json);

    let mut run = TestRun::new(job, 3)?;
    let widths: Vec<_> = run.plan().vertices.iter().map(|vertex| vertex.shape.parallelism).collect();
    assert_eq!(widths, [2, 7, 3, 3]);
    send(&mut run, "in", 0..50);
    send(&mut run, "other", 50..60);
    run.step()?;
    for (stream, count) in [("wide", 50), ("copy", 50), ("both", 60)] {
        let mut written = take::<u64>(&mut run, stream);
        written.sort();
        assert_eq!(written, Vec::from_iter(0..count), "{stream}");
    }
    run.crash()
}

#[test]
fn a_sink_writes_the_streams_key_as_it_is() -> Outcome {
    let job = Job::new("test");
    let input = numbers(&job, "in");
    input.clone().key_by(|number| format!("n{number}")).sink("keyed", Json);
    input.sink("unkeyed", Json);

    let mut run = TestRun::new(job, 2)?;
    send(&mut run, "in", [7]);
    run.step()?;
    assert_eq!(run.take("keyed")[0].key.as_deref(), Some(&b"n7"[..]));
    assert_eq!(run.take("unkeyed")[0].key, None);
    Ok(())
}

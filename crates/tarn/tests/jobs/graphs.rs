//! Branches, joins, and the order of records through them.

use crate::{Outcome, send, shape, take};
use proptest::prelude::*;
use tarn::format::Json;
use tarn::testing::TestRun;
use tarn::{CallId, Either, Job, Lookup, Service, Stream};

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

/// Gives each record `count` digits more, so that the records' order is that of the lists.
fn multiply(lists: Stream<Vec<u64>, ()>, name: &str, count: u64) -> Stream<Vec<u64>, ()> {
    lists.flat_map(name, move |list, _| Vec::from_iter((0..count).map(|digit| [&list[..], &[digit]].concat())))
}

fn by_last(lists: Stream<Vec<u64>, ()>, name: &str) -> (Stream<Vec<u64>, ()>, Stream<Vec<u64>, ()>) {
    lists.split(name, |list, _| if list[list.len() - 1] % 2 == 0 { Either::Left(list) } else { Either::Right(list) })
}

fn check_nested_branches(counts: [u64; 4], joins_inner_first: bool, is_shuffled: bool) -> Outcome {
    let job = Job::new("test");
    let released =
        numbers(&job, "in").key_by(|_| ()).reorder("sort", 0, |number| *number).map("list", |it, _| vec![it]);
    let (even, odd) = by_last(multiply(released, "all", counts[0]), "outer");
    let (one, other) = by_last(multiply(even, "even", counts[1]), "inner");
    let branches = [multiply(one, "one", counts[2]), other, multiply(odd, "odd", counts[3])];
    let [one, other, odd] = branches.map(|branch| if is_shuffled { branch.key_by(|_| ()) } else { branch });
    let (first, last) = if joins_inner_first { (other, odd) } else { (odd, other) };
    let two = if is_shuffled { one.union(first) } else { multiply(one.union(first), "two", 3) };
    last.union(two).sink("out", Json);

    let mut run = TestRun::new(job, 1)?;
    send(&mut run, "in", [4, 3, 2, 1, 0, 5]);
    run.step()?;
    let out = take::<Vec<u64>>(&mut run, "out");
    assert!(!out.is_empty() && out.is_sorted(), "{out:?}");
    run.crash()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn branches_keep_their_order_however_many_records_each_stage_makes_of_one(
        counts in [1..6u64, 1..6u64, 1..6u64, 1..6u64],
        joins_inner_first: bool,
        is_shuffled: bool,
    ) {
        check_nested_branches(counts, joins_inner_first, is_shuffled).unwrap();
    }
}

fn table(job: &Job, stream: &str) -> Stream<((), Option<u8>)> {
    job.source(&format!("read-{stream}"), stream, Json)
}

#[test]
fn a_branch_keeps_its_order_beside_one_that_meets_other_streams() -> Outcome {
    let job = Job::new("test");
    let (even, odd) = by_parity(numbers(&job, "in").key_by(|_| ()));
    let joined = even.join_table("join", table(&job, "table"), |number, _| number);
    let rules = table(&job, "rules").broadcast("all");
    let checked = joined.process_with_broadcast("check", rules, |number, (): &mut (), _, _| Some(number));
    let merged = checked.merge(numbers(&job, "other").key_by(|_| ())).map("either", |it, _| it.into_inner());
    merged.union(odd.join_table("join-odd", table(&job, "more"), |number, _| number)).sink("out", Json);

    let mut run = TestRun::with_faults(job, 2, 0)?;
    send(&mut run, "in", 0..8);
    run.step()?;
    assert_eq!(take::<u64>(&mut run, "out"), Vec::from_iter(0..8));
    Ok(())
}

struct Nobody;

impl Service for Nobody {
    type Request = ();
    type Answer = ();

    async fn call(&self, (): &(), _: CallId) -> Result<(), tarn::Error> {
        Ok(())
    }

    fn only_reads(&self, _: &Self::Request) -> bool {
        true
    }
}

#[test]
fn branches_that_cannot_keep_their_order_are_refused_unless_they_are_keyed_anew() {
    type Branch = Stream<u64, ()>;
    let refusal = |join: &dyn Fn(&Job, Branch, Branch) -> Branch| {
        let job = Job::new("test");
        let (even, odd) = by_parity(numbers(&job, "in").key_by(|_| ()));
        join(&job, even, odd).sink("out", Json);
        job.build().err().map_or(String::new(), |error| error.to_string())
    };
    let ask = |branch: Branch| branch.lookup("ask", Lookup::new(Nobody), |_| Some(()), |number, _| number);
    assert!(refusal(&|_, even, odd| ask(even).union(odd)).contains(r#"only one waits for lookup "ask""#));
    assert_eq!(refusal(&|_, even, odd| ask(even).key_by(|_| ()).union(odd)), "");
    assert_eq!(refusal(&|_, even, odd| ask(even.union(odd))), "");

    let join = |job: &Job, branch: Branch, name: &str| {
        branch.merge(numbers(job, name).key_by(|_| ())).map(name, |either, _| either.into_inner())
    };
    assert!(
        refusal(&|job, even, odd| join(job, even, "one").union(join(job, odd, "other"))).contains("different tasks")
    );
}

/// Gives 0 to 7 by two branches, after stages that halve a record's rank so often. It takes three more to count.
fn count_after_halvings(halvings: u32, is_shuffled: bool, odd_too: bool) -> Result<Vec<u64>, String> {
    let job = Job::new("test");
    let mut seeds = numbers(&job, "in").key_by(|_| ());
    for index in 0..halvings {
        let doubled = seeds.flat_map(&format!("double-{index}"), |_, _| [0u64, 1]);
        // Only a stage that forks uses ranks up. A filter would be fused, and leave them as they are.
        let halve =
            |number, _: &mut tarn::Context<()>| if number == 0 { Either::Left(number) } else { Either::Right(()) };
        seeds = doubled.split(&format!("halve-{index}"), halve).0;
    }
    let counted = seeds.flat_map("count", move |_, _| (0..8u64).map(move |it| if odd_too { it } else { 2 * it }));
    let (even, odd) = by_parity(counted);
    match is_shuffled {
        true => even.union(odd).key_by(|_| 0u8).map("relay", |number, _| number).sink("out", Json),
        false => even.union(odd).sink("out", Json),
    };
    let mut run = TestRun::new(job, 1).unwrap();
    send(&mut run, "in", [0]);
    let outcome = run.step().map_err(|error| error.to_string());
    assert!(outcome.is_ok() || run.written("out") == 0);
    outcome.map(|()| take(&mut run, "out"))
}

#[test]
fn branches_keep_their_order_or_fail_the_job_after_any_number_of_stages_that_multiply_records() {
    for is_shuffled in [false, true] {
        assert_eq!(count_after_halvings(32, is_shuffled, true), Ok(Vec::from_iter(0..8)));
        assert_eq!(count_after_halvings(40, is_shuffled, false), Ok(Vec::from_iter((0..16).step_by(2))));
        for halvings in [34, 36, 40] {
            let error = count_after_halvings(halvings, is_shuffled, true).unwrap_err();
            assert!(error.contains("cannot keep their order") && error.contains("call key_by"), "{error}");
        }
    }
}

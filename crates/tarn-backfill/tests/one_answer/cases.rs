//! Cases that the random pipelines reach seldom or never.

use crate::pipelines::{Event, SECOND_US};
use std::time::Duration;
use tarn::features::{Feature, Features};
use tarn::format::{Json, Message, RawMessage};
use tarn::testing::TestRun;
use tarn::{CallId, Either, Job, Lookup, Service, Stream, Watermarks};
use tarn_connectors::partition_of;

type Outcome = Result<(), tarn::Error>;

const HOUR: Duration = Duration::from_secs(3600);

fn read(job: &Job, stream: &str) -> Stream<Event> {
    job.timed_source(stream, stream, Json, Watermarks::lagging(Duration::ZERO))
}

/// Writes each record's id and count to "out".
fn count<T: tarn::Data>(stream: Stream<T, u8>, lag: Duration, event_of: fn(&T) -> Event) {
    let counting = Features::over(["1h"]).time(move |it| event_of(it).at_us).lag(lag).with("n", Feature::count());
    let counted = stream.features("count", counting);
    counted.map("show", move |it, _| (event_of(&it.record).id, it.features.integer("n_1h"))).sink("out", Json);
}

fn counts(run: &mut TestRun) -> Vec<(u64, Option<u64>)> {
    run.take("out").iter().map(|it| serde_json::from_slice(&it.value).unwrap()).collect()
}

fn send(run: &mut TestRun, stream: &str, event: Event) {
    run.send(stream, None, &serde_json::to_vec(&event).unwrap());
}

fn step(run: &mut TestRun, count: usize) -> Outcome {
    (0..count).try_for_each(|_| run.step_unevenly())
}

fn sorting() -> Result<TestRun, tarn::Error> {
    let job = Job::new("sorting");
    let (sorted, late) = read(&job, "in").key_by(|it| it.key).sort_by_time("sort", |it| it.id);
    sorted.sink("out", Json);
    late.sink("late", Json);
    TestRun::with_faults(job, 1, 0)
}

#[test]
fn a_date_that_was_from_the_future_when_it_was_written_moves_no_watermark_when_it_is_read() -> Outcome {
    let mut run = sorting()?;
    let start_us = run.now_us();
    send(&mut run, "in", Event { at_us: start_us + 7200 * SECOND_US, ..Event::default() });
    run.advance(3 * HOUR);
    run.step()?;
    send(&mut run, "in", Event { at_us: start_us + SECOND_US, ..Event::default() });
    run.step()?;
    assert_eq!(run.written("late"), 0);
    Ok(())
}

#[test]
fn a_timestamp_that_is_too_old_does_not_hold_the_watermark_of_a_message_that_is_known_to_be_new() -> Outcome {
    for wait in [Duration::ZERO, HOUR] {
        let mut run = sorting()?;
        for id in 0..2 {
            let value = serde_json::to_vec(&Event { at_us: run.now_us() + id, key: 0, id })?;
            let timestamp_ms = Some(run.now_us() / 2000);
            run.send_message("in", &RawMessage { timestamp_ms, ..Message::new(None, &value).into() });
        }
        run.advance(wait);
        run.step()?;
        assert_eq!(run.written("out"), 1);
    }
    Ok(())
}

#[test]
fn features_remember_a_key_whose_records_wait_in_a_left_join() -> Outcome {
    let job = Job::new("labels");
    let [payments, chargebacks] = ["in", "in-too"].map(|stream| read(&job, stream).key_by(|it| it.id));
    let (labels, _) = payments.left_interval_join("label", chargebacks, Duration::ZERO, Duration::from_secs(5));
    count(labels.key_by(|it| it.left.key), Duration::from_secs(2), |it| it.left);
    let mut run = TestRun::with_faults(job, 1, 0)?;
    let start_us = run.now_us();
    let both = |run: &mut TestRun, second| {
        for (stream, id) in [("in", 100 + second), ("in-too", 200 + second)] {
            send(run, stream, Event { at_us: start_us + second * SECOND_US, key: 9, id });
        }
        run.step()
    };
    (0..4).for_each(|id| send(&mut run, "in", Event { at_us: start_us + id * SECOND_US, key: 1, id }));
    both(&mut run, 7)?;
    for _ in 0..6 {
        run.advance(2 * HOUR);
        run.step()?;
    }
    both(&mut run, 10)?;
    assert_eq!(counts(&mut run), [1, 2, 3, 4].map(|count| (count - 1, Some(count))));
    Ok(())
}

/// One partition's 160 MB are all later than the other's records, which take many steps to read.
#[test]
fn a_merge_lets_no_record_go_early_however_much_it_holds() -> Outcome {
    let job = Job::new("baskets");
    let baskets = read(&job, "in").map("fill", |it, _| (it, "x".repeat(if it.id == 0 { 0 } else { 1 << 20 })));
    count(baskets.key_by(|it| it.0.key).parallelism(1), 24 * HOUR, |it| it.0);
    let mut run = TestRun::new(job, 2)?;
    let keys = [0, 1].map(|partition| (0..).map(|it| [it]).find(|it| partition_of(it, 2) == partition).unwrap());
    for number in 0..1160 {
        let (key, id) = if number < 1000 { (number % 200, 0) } else { (number - 1000, 1) };
        let event = Event { at_us: run.now_us() - 3000 * SECOND_US + number * SECOND_US, key: key as u8, id };
        run.send("in", Some(&keys[id as usize]), &serde_json::to_vec(&event)?);
    }
    run.advance(Duration::from_secs(2));
    step(&mut run, 40)?;
    run.cut()?;
    step(&mut run, 2)?;
    run.crash()?;
    step(&mut run, 400)?;
    let large = Vec::from_iter(counts(&mut run).into_iter().filter(|(id, _)| *id == 1));
    assert_eq!(large, [(1, Some(6)); 160]);
    Ok(())
}

#[test]
fn a_live_record_passes_the_history_in_its_partition_unless_that_has_its_key() -> Outcome {
    let job = Job::new("payments");
    let payments = job.source::<Event>("in", "in", Json).key_by(|it| it.key);
    count(payments, 24 * HOUR, |it| *it);
    let mut run = TestRun::new(job, 1)?;
    let now_us = run.now_us();
    for id in 0..600 {
        send(&mut run, "in", Event { at_us: now_us - (600 - id) * 10 * SECOND_US, key: (id % 100) as u8, id });
    }
    step(&mut run, 150)?;
    let held = (counts(&mut run).len() as u64)..600;
    assert!(!held.is_empty(), "the clock stands still, so more history may be about to come");
    send(&mut run, "in", Event { at_us: now_us, key: 99, id: 1000 });
    send(&mut run, "in", Event { at_us: now_us, key: 200, id: 1001 });
    step(&mut run, 20)?;
    assert_eq!(counts(&mut run), [(1001, Some(1))]);
    run.advance(Duration::from_secs(2));
    step(&mut run, 40)?;
    assert!(counts(&mut run).iter().map(|(id, _)| *id).eq(held.chain([1000])));
    Ok(())
}

/// Its calls never end.
struct Silent;

impl Service for Silent {
    type Request = ();
    type Answer = ();

    async fn call(&self, (): &(), _: CallId) -> Outcome {
        std::future::pending().await
    }

    fn only_reads(&self, (): &()) -> bool {
        true
    }
}

#[test]
fn features_behind_a_sort_do_not_wait_for_a_lookup_on_another_branch() -> Outcome {
    for shuffles in 1..4 {
        let job = Job::new("beside");
        let (mut sorted, _) = read(&job, "in").key_by(|it| it.id as u8).sort_by_time("sort", |it| it.id);
        let asked = sorted.clone().lookup("ask", Lookup::new(Silent).timeout(HOUR), |_| Some(()), |it, _| it);
        asked.key_by(|it| it.key).sort_by_time("again", |it| it.id).0.sink("asked", Json);
        for shuffle in 1..shuffles {
            sorted = sorted.key_by(|it| it.id as u8 / 3).map(&format!("pass-{shuffle}"), |it, _| it);
        }
        count(sorted.key_by(|it| it.key), HOUR, |it| *it);
        let mut run = TestRun::new(job, 3)?;
        let keys = [0, 1, 2].map(|partition| (0..).map(|it| [it]).find(|it| partition_of(it, 3) == partition).unwrap());
        for id in 0..23 {
            let at_us = run.now_us() + id.min(20);
            run.send("in", Some(&keys[id as usize % 3]), &serde_json::to_vec(&Event { at_us, key: 0, id })?);
            step(&mut run, id as usize % 2)?;
        }
        step(&mut run, 60)?;
        assert_eq!(counts(&mut run), Vec::from_iter((0..20).map(|id| (id, Some(id + 1)))), "{shuffles} shuffles");
    }
    Ok(())
}

/// One key's payments each second, of which every other has a match. Gives the ids that each output has had.
fn left_joined(job: Job, outputs: &[&str]) -> Result<Vec<Vec<u64>>, tarn::Error> {
    let mut run = TestRun::new(job, 1)?;
    for id in 0..120 {
        let event = Event { at_us: run.now_us() + id, key: 0, id };
        send(&mut run, "in", event);
        send(&mut run, "in-too", Event { key: id as u8 % 2, ..event });
        step(&mut run, 1)?;
    }
    step(&mut run, 60)?;
    let ids = |it: &&str| run.take_text(it).iter().map(|id| id.parse().unwrap()).collect();
    Ok(outputs.iter().map(ids).collect())
}

fn labels(job: &Job) -> Stream<Event, u8> {
    let [payments, chargebacks] = ["in", "in-too"].map(|stream| read(job, stream).key_by(|it| it.key));
    let (labels, _) = payments.left_interval_join("label", chargebacks, Duration::ZERO, Duration::ZERO);
    labels.map("payment", |it, _| it.left)
}

fn through_features(labels: Stream<Event, u8>) -> Stream<u64, u8> {
    let counting = Features::over(["1h"]).time(|it: &Event| it.at_us).with("n", Feature::count());
    labels.features("count", counting).map("counted", |it, _| it.record.id)
}

#[test]
fn a_left_joins_pair_does_not_pass_its_keys_unmatched_record_on_the_way_to_features() -> Outcome {
    let job = Job::new("labels");
    let labels = labels(&job);
    labels.clone().map("id", |it, _| it.id).sink("plain", Json);
    through_features(labels).sink("out", Json);
    let outputs = left_joined(job, &["plain", "out"])?;
    assert_eq!((outputs[0].len(), &outputs[0]), (119, &outputs[1]));
    Ok(())
}

#[test]
fn the_branches_of_a_left_join_write_one_stream_in_order_though_only_one_has_features() -> Outcome {
    for is_plain_first in [true, false] {
        let job = Job::new("labels");
        let labels = labels(&job);
        labels.clone().map("id", |it, _| it.id).sink("plain", Json);
        let (small, large) =
            labels.split("size", |it, _| if it.id % 3 == 0 { Either::Left(it.id) } else { Either::Right(it) });
        if is_plain_first {
            small.clone().sink("out", Json);
        }
        through_features(large).sink("out", Json);
        if !is_plain_first {
            small.sink("out", Json);
        }
        let outputs = left_joined(job, &["plain", "out"])?;
        assert_eq!((outputs[0].len(), &outputs[0]), (119, &outputs[1]));
    }
    Ok(())
}

//! Tables, broadcast state and sources that are loaded first, under injected faults and restarts.

use crate::sorted::{Payment, assert_rolled, at, roll_twice, us};
use crate::{Outcome, send, shape, take};
use proptest::prelude::*;
use std::collections::BTreeMap;
use std::time::Duration;
use tarn::format::{Changelog, Json, RawMessage};
use tarn::testing::TestRun;
use tarn::{CallId, Job, Lookup, Service, Stream, Watermarks};
use tarn_connectors::partition_of;
use tokio::sync::watch;

type Change = (u8, Option<u32>);

const KEYS: u8 = 8;

fn changes(job: &Job, stream: &str) -> Stream<Change> {
    job.source(&format!("read-{stream}"), stream, Changelog(Json, Json))
}

fn keys(job: &Job) -> Stream<u8, u8> {
    job.source("read", "in", Json).key_by(|key: &u8| *key)
}

fn send_changes(run: &mut TestRun, stream: &str, changes: &[Change]) {
    for (key, value) in changes {
        let (key, is_tombstone) = (Some(key.to_string().into()), value.is_none());
        let value = value.map_or(Vec::new(), |value| value.to_string().into());
        run.send_message(stream, &RawMessage { key, value, is_tombstone, ..RawMessage::default() });
    }
}

/// Each key comes out with its value in the table, and with all of the broadcast state.
fn both_job() -> Job {
    let job = Job::new("test");
    let (payments, table) = (keys(&job), changes(&job, "changes"));
    // The table has further to go than the stream.
    let detour = table.clone().key_by(|change| change.0 % 2).map("detour", |change, _| change);
    payments
        .join_table("join", detour, |key, value| (key, value.copied()))
        .process_with_broadcast("show", table.broadcast("all"), |(key, value), (): &mut (), all, _| {
            Some((key, value, all.clone()))
        })
        .sink("out", Json);
    job
}

fn check_changes(seed: u64, rounds: &[Vec<Change>]) -> Outcome {
    let (mut run, mut model) = (TestRun::with_faults(both_job(), 2, seed)?, BTreeMap::new());
    let mut parallelism = 2;
    for (index, round) in rounds.iter().enumerate() {
        if index % 3 == 2 {
            parallelism = [3, 4, 1][index / 3 % 3];
            run = run.restart_as(both_job(), parallelism)?;
        }
        send_changes(&mut run, "changes", round);
        for (key, value) in round {
            _ = value.map_or(model.remove(key), |value| model.insert(*key, value));
        }
        // The first round's changes race the stream, and must win.
        if index > 0 {
            run.step()?;
        }
        send(&mut run, "in", 0..KEYS);
        run.step()?;
        let mut out = take::<(u8, Option<u32>, BTreeMap<u8, u32>)>(&mut run, "out");
        out.sort();
        assert_eq!(out, Vec::from_iter((0..KEYS).map(|key| (key, model.get(&key).copied(), model.clone()))));
    }
    send_changes(&mut run, "changes", &Vec::from_iter((0..KEYS).map(|key| (key, None))));
    run.step()?;
    assert_only_stamps_are_left(run, parallelism, both_job)
}

/// In one task, the table and the broadcast state each have a stamp for each deleted key, and one or two runs of timers.
fn assert_only_stamps_are_left(mut run: TestRun, parallelism: u32, job: fn() -> Job) -> Outcome {
    assert_eq!(run.rows_but_timers()?, u64::from(KEYS) * u64::from(1 + parallelism));
    let mut run = run.restart_as(job(), 2)?.restart_as(job(), 1)?;
    run.advance(Duration::from_secs(3600));
    run.step()?;
    assert_eq!(run.rows_but_timers()?, 2 * u64::from(KEYS));
    assert!((2..=4).contains(&(run.rows()? - 2 * u64::from(KEYS))));
    Ok(())
}

/// Sends a deletion to one partition of two, or a value that is older to the other.
fn send_change(run: &mut TestRun, change: (u32, Option<u8>)) {
    let partition = u32::from(change.1.is_some());
    let key = (0..u8::MAX).find(|key| partition_of(&[*key], 2) == partition).map(|key| vec![key]);
    let (value, timestamp_ms) = (serde_json::to_vec(&change).unwrap(), Some(2000 - u64::from(partition)));
    run.send_message("changes", &RawMessage { key, value, timestamp_ms, ..RawMessage::default() });
}

/// Deletes the keys below `count`, and gives how many rows are left after an hour. Then an older value of each of `keys`
/// comes in another partition, and it gives what those keys have.
fn after_deletions(count: u32, keys: [u32; 2]) -> Result<(u64, Vec<Option<u8>>), tarn::Error> {
    let job = || {
        let job = Job::new("test");
        let table = job.source::<(u32, Option<u8>)>("read-changes", "changes", Json).parallelism(2);
        let keys = job.source("read", "in", Json).key_by(|key: &u32| *key);
        keys.join_table("join", table.clone(), |key, value| (key, value.copied()))
            .process_with_broadcast("show", table.broadcast("all"), |(key, value), (): &mut (), all, _| {
                assert_eq!(all.get(&key).copied(), value);
                Some(value)
            })
            .sink("out", Json);
        job
    };
    let mut run = TestRun::new(job(), 1)?;
    (0..count).for_each(|key| send_change(&mut run, (key, None)));
    let mut run = run.restart_as(job(), 1)?;
    run.advance(Duration::from_secs(3601));
    (0..3).try_for_each(|_| run.step())?;
    let rows = run.rows()?;
    keys.into_iter().for_each(|key| send_change(&mut run, (key, Some(1))));
    run.step()?;
    send(&mut run, "in", keys);
    run.step()?;
    Ok((rows, take(&mut run, "out")))
}

#[test]
fn the_last_deletions_are_remembered_however_old_they_are_and_no_others() -> Outcome {
    assert_eq!(after_deletions(1, [0, 1])?.1, [None, Some(1)]);
    let (rows, values) = after_deletions(110_000, [10_000, 109_999])?;
    assert!((200_000..200_400).contains(&rows), "{rows}");
    assert_eq!(values, [None, None]);
    Ok(())
}

#[test]
fn no_deletion_is_forgotten_while_an_older_value_is_on_its_way() -> Outcome {
    const COUNT: u32 = 100_500;
    let (job, (opener, gate)) = (Job::new("test"), watch::channel(false));
    let gate = Lookup::new(Gate(gate)).timeout(Duration::from_secs(86_400));
    let changes = job.source::<(u32, Option<u8>)>("read-changes", "changes", Json).parallelism(2);
    let table = changes.key_by(|change| change.1).lookup("gate", gate, |it| it.1.map(drop), |change, _| change);
    let keys = job.source("read", "in", Json).key_by(|key: &u32| *key);
    keys.join_table("join", table.clone(), |key, value| (key, value.copied()))
        .process_with_broadcast("show", table.broadcast("all"), |(key, value), (): &mut (), all, _| {
            Some((value, all.get(&key).copied()))
        })
        .sink("out", Json);
    let mut run = TestRun::new(job, 1)?;
    run.step()?;
    let (mut random, mut shown) = (fastrand::Rng::with_seed(110), Vec::from_iter((0..20).map(|key| key * 25)));
    shown.extend((0..20).map(|_| random.u32(..COUNT)));
    (0..COUNT).for_each(|key| send_change(&mut run, (key, None)));
    run.step()?;
    // The older values are written within the hour, and are held up for much longer.
    run.advance(Duration::from_secs(3000));
    shown.iter().for_each(|key| send_change(&mut run, (*key, Some(1))));
    run.step()?;
    run.advance(Duration::from_secs(9000));
    send(&mut run, "in", [COUNT]);
    (0..3).try_for_each(|_| run.step())?;
    let rows = run.rows()?;
    opener.send(true)?;
    // Once they have been dropped, the deletions beyond the last 100,000 are forgotten, in the table and the broadcast state.
    let began = std::time::Instant::now();
    while run.step().and_then(|()| run.rows())? + 900 > rows {
        assert!(began.elapsed() < Duration::from_secs(60), "deletions were forgotten too soon, or never");
    }
    send(&mut run, "in", &shown);
    run.step()?;
    assert_eq!(take::<(Option<u8>, Option<u8>)>(&mut run, "out"), [(None, None); 41]);
    Ok(())
}

mod known_issues {
    /// known-110: the older value is written over an hour after the deletion was read.
    #[test]
    #[should_panic(expected = "a deleted key has come back")]
    fn a_deletion_is_remembered_after_any_number_of_others() {
        assert_eq!(super::after_deletions(100_001, [0, 1]).unwrap().1, [None, None], "a deleted key has come back");
    }
}

/// A change, the message key that decides its partition, and its timestamp.
type Written = (Change, u8, u64);

/// The source has three partitions whatever the job's parallelism is.
fn scattered_job() -> Job {
    let job = Job::new("test");
    let table = job.source::<Change>("read-changes", "changes", Json).parallelism(3);
    let detour = table.clone().key_by(|change| change.0 % 2).flat_map("detour", |change, _| [change, change]);
    keys(&job)
        .join_table("join", detour, |key, value| (key, value.copied()))
        .process_with_broadcast("show", table.broadcast("all"), |(key, value), (): &mut (), all, _| {
            Some((key, value, all.get(&key).copied()))
        })
        .sink("out", Json);
    job
}

fn send_written(run: &mut TestRun, (change, message_key, timestamp_ms): Written) {
    let (key, value) = (Some(vec![message_key]), serde_json::to_vec(&change).unwrap());
    run.send_message("changes", &RawMessage { key, value, timestamp_ms: Some(timestamp_ms), ..RawMessage::default() });
}

fn check_scattered(seed: u64, rounds: &[Vec<Written>]) -> Outcome {
    let mut run = TestRun::with_faults(scattered_job(), 2, seed)?;
    // For each key and partition: the highest timestamp, and the last value.
    let mut model = BTreeMap::<(u8, u32), (u64, Option<u32>)>::new();
    let (mut serial, mut parallelism) = (0, 2);
    for (index, round) in rounds.iter().enumerate() {
        for &((key, value), message_key, timestamp_ms) in round {
            // No two are equal.
            serial += 1;
            let timestamp_ms = 100 * timestamp_ms + serial;
            send_written(&mut run, ((key, value), message_key, timestamp_ms));
            let entry = model.entry((key, partition_of(&[message_key], 3))).or_default();
            *entry = (entry.0.max(timestamp_ms), value);
        }
        run.step()?;
        send(&mut run, "in", 0..KEYS);
        run.step()?;
        let newest = |key| {
            let partitions = model.range((key, 0)..(key + 1, 0));
            partitions.max_by_key(|(_, (timestamp_ms, _))| *timestamp_ms).and_then(|(_, it)| it.1)
        };
        let mut out = take::<(u8, Option<u32>, Option<u32>)>(&mut run, "out");
        out.sort();
        assert_eq!(out, Vec::from_iter((0..KEYS).map(|key| (key, newest(key), newest(key)))));
        run.advance(Duration::from_secs(60));
        if index % 2 == 1 {
            parallelism = [3, 3, 1][index / 2 % 3];
            run = run.restart_as(scattered_job(), parallelism)?;
        }
    }
    (0..KEYS).for_each(|key| send_written(&mut run, ((key, None), 0, 10_000)));
    run.step()?;
    assert_only_stamps_are_left(run, parallelism, scattered_job)
}

#[test]
fn timestamps_do_not_decide_between_what_a_stateful_stage_gives() -> Outcome {
    let job = Job::new("test");
    let changes = job.source::<Change>("read-changes", "changes", Json).key_by(|change| change.0);
    let counts = changes.map_with_state("count", |(key, _), count: &mut u32, _| {
        *count += 1;
        (key, Some(*count))
    });
    keys(&job).join_table("join", counts, |_, count| count.copied()).sink("out", Json);
    let mut run = TestRun::with_faults(job, 3, 0)?;
    for message_key in 0..9 {
        send_written(&mut run, ((1, None), message_key, 100 - u64::from(message_key)));
        run.step()?;
    }
    send(&mut run, "in", [1]);
    run.step()?;
    assert_eq!(run.take_text("out"), ["9"]);
    Ok(())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn tables_and_broadcast_state_are_loaded_first_and_follow_their_changelog(
        seed: u64,
        rounds in prop::collection::vec(prop::collection::vec((0..KEYS, any::<Option<u32>>()), 0..12), 1..10),
    ) {
        check_changes(seed, &rounds).unwrap();
    }

    #[test]
    fn of_a_keys_partitions_the_one_with_its_newest_entry_wins_and_there_the_last_entry(
        seed: u64,
        rounds in prop::collection::vec(
            prop::collection::vec(((0..KEYS / 2, any::<Option<u32>>()), 0..8u8, 1..20u64), 0..8),
            1..8,
        ),
    ) {
        check_scattered(seed, &rounds).unwrap();
    }
}

/// Answers once it is opened.
pub struct Gate(pub watch::Receiver<bool>);

impl Service for Gate {
    type Request = ();
    type Answer = ();

    async fn call(&self, (): &(), _: CallId) -> Result<(), tarn::Error> {
        Ok(self.0.clone().wait_for(|is_open| *is_open).await.map(drop)?)
    }

    fn only_reads(&self, _: &Self::Request) -> bool {
        true
    }
}

#[test]
fn the_newest_entry_wins_though_entries_wait_in_a_lookup() -> Outcome {
    let (job, (opener, gate)) = (Job::new("test"), watch::channel(false));
    let gate = Lookup::new(Gate(gate)).timeout(Duration::from_secs(600));
    let changes = job.source::<Change>("read-changes", "changes", Json).key_by(|change| change.0);
    let table = changes.lookup("gate", gate, |_| Some(()), |change, _| change);
    keys(&job).join_table("join", table, |_, value| value.copied()).sink("out", Json);
    let mut run = TestRun::new(job, 3)?;
    let elsewhere = (1..u8::MAX).find(|key| partition_of(&[*key], 3) != partition_of(&[0], 3)).unwrap();
    send_written(&mut run, ((1, Some(2)), 0, 20));
    send(&mut run, "in", [1]);
    run.step()?;
    run.cut().and_then(|_| run.crash())?;
    send_written(&mut run, ((1, Some(1)), elsewhere, 10));
    run.step()?;
    opener.send(true)?;
    run.step_until(|run| run.written("out") > 0)?;
    // A stop waits for the second answer.
    let job = Job::new("test");
    let changes = job.source::<Change>("read-changes", "changes", Json);
    keys(&job).join_table("join", changes, |_, value| value.copied()).sink("out", Json);
    run = run.restart_as(job, 3)?;
    send(&mut run, "in", [1]);
    run.step()?;
    assert_eq!(run.take_text("out"), ["2", "2"]);
    Ok(())
}

#[test]
fn a_table_that_has_been_read_is_not_loaded_until_its_records_have_been_applied() -> Outcome {
    let (job, (opener, gate)) = (Job::new("test"), watch::channel(false));
    let gate = Lookup::new(Gate(gate)).timeout(Duration::from_secs(600));
    let table = changes(&job, "changes").key_by(|_| ()).lookup("gate", gate, |_| Some(()), |change, _| change);
    keys(&job).join_table("join", table, |_, value| value.copied()).sink("out", Json);
    let mut run = TestRun::with_faults(job, 2, 1)?;
    send_changes(&mut run, "changes", &[(1, Some(7))]);
    send(&mut run, "in", [1]);
    (0..10).try_for_each(|_| run.step())?;
    assert_eq!(run.written("out"), 0);
    opener.send(true)?;
    run.step_until(|run| run.written("out") > 0)?;
    assert_eq!(run.take_text("out"), ["7"]);
    Ok(())
}

#[test]
fn history_is_joined_with_the_table_and_then_hands_event_time_on() -> Outcome {
    let job = || {
        let (job, watermarks) = (Job::new("test"), Watermarks::lagging(us(5)));
        let history = job.timed_source("read-history", "history", Json, watermarks).load_first();
        let live = job.timed_source("read", "in", Json, watermarks).parallelism(1);
        let payments = history.union(live).key_by(|payment: &Payment| payment.card);
        let priced = payments.join_table("price", changes(&job, "prices"), |payment, price| Payment {
            cents: price.map_or(0, |price| (*price).into()),
            ..payment
        });
        roll_twice(priced);
        job
    };
    for seed in 0..8 {
        let mut run = TestRun::with_faults(job(), 3, seed)?;
        let payments = |times: std::ops::Range<u64>| times.map(|time| Payment { cents: 7, ..at(time) });
        send(&mut run, "history", (0..50).map(at));
        send_changes(&mut run, "prices", &[(0, Some(7))]);
        run.step()?;
        // The stream has not begun, and holds up none of the history. Nor do the history's empty partitions.
        assert_eq!(run.written("out"), 44);
        send(&mut run, "in", (44..70).map(at));
        run = run.restart_as(job(), 2)?;
        send(&mut run, "in", (70..100).map(at));
        run.step()?;
        assert_eq!(run.written("out"), 50 + 50);
        run.end_input();
        run.step()?;
        assert_rolled(&mut run, payments(0..50).chain(payments(44..100)).collect());
    }
    Ok(())
}

#[test]
fn a_table_that_new_code_adds_is_loaded_before_the_stream_goes_on() -> Outcome {
    let (before, after) = (Job::new("test"), Job::new("test"));
    keys(&before).sink("out", Json);
    keys(&after).join_table("join", changes(&after, "changes"), |_, value| value.copied()).sink("out", Json);
    let mut run = TestRun::with_faults(before, 2, 0)?;
    send(&mut run, "in", [1]);
    let mut run = run.restart_as(after, 2)?;
    send(&mut run, "in", [1]);
    send_changes(&mut run, "changes", &[(1, Some(7))]);
    run.step()?;
    assert_eq!(run.take_text("out"), ["1", "7"]);
    Ok(())
}

#[test]
fn a_table_and_broadcast_state_add_no_shuffle_to_the_stream() -> Outcome {
    let job = Job::new("test");
    let (table, all) = (changes(&job, "table"), changes(&job, "rules").broadcast("all"));
    let joined = keys(&job).map("first", |key, _| key).join_table("join", table, |key, _| key);
    joined.process_with_broadcast("last", all, |key, (): &mut (), _, _| Some(key)).sink("out", Json);
    assert_eq!(shape(&TestRun::new(job, 1)?), ["read-table", "read-rules", "read", "first join all last"]);
    Ok(())
}

#[test]
fn tables_that_wait_for_each_other_are_refused() {
    let job = Job::new("test");
    let (one, other) = (changes(&job, "one"), changes(&job, "other"));
    one.clone().key_by(|change| change.0).join_table("there", other.clone(), |_, _| ()).sink("out", Json);
    other.key_by(|change| change.0).join_table("back", one, |_, _| ()).sink("out", Json);
    assert!(job.build().err().unwrap().to_string().contains("goes in a circle"));
}

fn gated(changes: Stream<Change>, gate: watch::Receiver<bool>) -> Stream<Change, ()> {
    let gate = Lookup::new(Gate(gate)).timeout(Duration::from_secs(600));
    changes.key_by(|_| ()).lookup("gate", gate, |_| Some(()), |change, _| change)
}

#[test]
fn the_timed_sources_of_one_history_are_read_together_though_only_one_waits_for_a_table() -> Outcome {
    let (job, watermarks) = (Job::new("test"), Watermarks::lagging(us(0)));
    let read = |stream: &str| {
        let payments = job.timed_source::<Payment>(&format!("read-{stream}"), stream, Json, watermarks);
        payments.key_by(|payment| payment.card)
    };
    let (opener, gate) = watch::channel(false);
    let sales = read("sales").join_table("price", gated(changes(&job, "prices"), gate), |payment, _| payment);
    let (sorted, late) = sales.union(read("refunds")).load_first().union(read("in")).sort_by_time("sort", |_| ());
    sorted.sink("out", Json);
    late.sink("late", Json);
    let mut run = TestRun::with_faults(job, 1, 0)?;
    ["sales", "refunds"].into_iter().for_each(|stream| send(&mut run, stream, (0..50).map(at)));
    send_changes(&mut run, "prices", &[(0, Some(7))]);
    (0..4).try_for_each(|_| run.step())?;
    opener.send(true)?;
    run.end_input();
    run.step_until(|run| run.written("out") + run.written("late") == 100)?;
    assert_eq!((run.written("out"), run.written("late")), (100, 0));
    Ok(())
}

#[test]
fn what_timers_and_sorts_held_through_an_upgrade_waits_for_a_table_that_it_adds() -> Outcome {
    let (opener, gate) = watch::channel(false);
    let job = |has_table: bool| {
        let job = Job::new("test");
        let payments = job.timed_source::<Payment>("read", "in", Json, Watermarks::lagging(us(100_000)));
        let payments = payments.parallelism(1).key_by(|payment| payment.card);
        let delay = |_, (): &mut (), cx: &mut tarn::TimerContext<u8>| {
            cx.set_timer(Duration::from_secs(1));
            None
        };
        let delayed = payments.clone().filter("first", |payment, _| payment.at == 0);
        let delayed = delayed.process_with_timers("delay", delay, |(), _| Some(at(0)));
        let held = delayed.union(payments.sort_by_time("sort", |_| ()).0);
        if has_table {
            let table = gated(changes(&job, "changes"), gate.clone());
            held.join_table("join", table, |_, value| value.copied()).sink("joined", Json);
        } else {
            held.sink("out", Json);
        }
        job
    };
    let mut run = TestRun::new(job(false), 2)?;
    send(&mut run, "in", (0..40_000).map(at));
    run.step()?;
    // The stop comes while the sort is releasing them.
    send(&mut run, "in", [at(200_000)]);
    let mut run = run.restart_as(job(true), 3)?;
    send_changes(&mut run, "changes", &[(0, Some(7))]);
    run.advance(Duration::from_secs(2));
    (0..4).try_for_each(|_| run.step().and_then(|()| run.cut()).and_then(|_| run.crash()))?;
    assert_eq!(run.written("joined"), 0);
    opener.send(true)?;
    run.step_until(|run| run.written("out") + run.written("joined") == 40_001)?;
    assert!(take::<Option<u32>>(&mut run, "joined").iter().all(|value| *value == Some(7)));
    Ok(())
}

#[test]
fn the_watermark_does_not_wait_for_the_lookup_of_a_stream_that_has_no_event_time() -> Outcome {
    let (job, (_opener, gate)) = (Job::new("test"), watch::channel(false));
    let table = gated(changes(&job, "changes"), gate);
    let payments = job.timed_source::<Payment>("read", "in", Json, Watermarks::lagging(us(0)));
    let joined = payments.key_by(|payment| payment.card).join_table("join", table, |payment, _| payment);
    joined.sort_by_time("sort", |_| ()).0.sink("out", Json);
    let mut run = TestRun::with_faults(job, 1, 0)?;
    run.step()?;
    send_changes(&mut run, "changes", &[(0, Some(7))]);
    send(&mut run, "in", (0..10).map(at));
    run.step()?;
    assert_eq!(run.written("out"), 9);
    Ok(())
}

#[test]
fn changes_between_the_records_of_one_step_do_not_copy_the_broadcast_state() -> Outcome {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    static COPIES: AtomicUsize = AtomicUsize::new(0);

    #[derive(serde::Serialize, serde::Deserialize)]
    struct Counted;

    impl Clone for Counted {
        fn clone(&self) -> Counted {
            COPIES.fetch_add(1, Relaxed);
            Counted
        }
    }

    let job = Job::new("test");
    let (records, changes) = job.source::<u32>("read", "in", Json).split("part", |number, _| match number % 2 {
        0 => tarn::Either::Right((number, Some(Counted))),
        _ => tarn::Either::Left(number),
    });
    records
        .key_by(|_| ())
        .process_with_broadcast("count", changes.broadcast("all"), |_, (): &mut (), all, _| Some(all.len()))
        .sink("out", Json);
    let mut run = TestRun::new(job, 1)?;
    send(&mut run, "in", 0..2000);
    run.step()?;
    assert_eq!(take::<usize>(&mut run, "out"), Vec::from_iter(1..=1000));
    assert!(COPIES.load(Relaxed) <= 2000, "{COPIES:?} entries were copied");
    Ok(())
}

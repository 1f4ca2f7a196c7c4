//! Features from a backlog, against a plain query. Each seed has its own parallelism, skew, mistaken times and crashes.

use crate::{Outcome, take};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use tarn::features::{Feature, Featured, Features};
use tarn::format::Json;
use tarn::testing::TestRun;
use tarn::{CallId, Job, Lookup, Service, Timed, Watermarks, Windows};

const COUNT: u64 = 1500;
const MINUTE_US: u64 = 60_000_000;
const RANGE_US: u64 = 1440 * MINUTE_US;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Payment {
    id: u64,
    /// The key of its message.
    till: u8,
    card: u8,
    shop: u8,
    at_us: u64,
}

impl Timed for Payment {
    fn event_time_us(&self) -> u64 {
        self.at_us
    }
}

fn counted<T: 'static>(time_us_of: fn(&T) -> u64) -> Features<T> {
    Features::over(["1d"]).time(time_us_of).lag(Duration::from_secs(86_400 * 9999)).with("n", Feature::count())
}

/// Its answers overtake one another.
struct Uneven;

impl Service for Uneven {
    type Request = u64;
    type Answer = ();

    async fn call(&self, id: &u64, _: CallId) -> Result<(), tarn::Error> {
        for _ in 0..id * 7919 % 64 {
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    fn only_reads(&self, _: &u64) -> bool {
        true
    }
}

/// What happens to a payment before its first features.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    Straight,
    /// A `map`, before which no time is known.
    Parsed,
    /// The same after a `key_by`.
    ParsedLate,
    Lookup,
    /// The job stops and goes on while a part of the backlog is unread.
    Stopped,
    ParsedAndStopped,
    /// It is sent to a job that is running, and so has not waited.
    Fresh,
}

/// Neither key is the input's, and few enough records have each that its answers are exact.
fn job(is_timed: bool, way: Way) -> Job {
    let job = Job::new("payments");
    let read = |name: &str| match (is_timed, way) {
        (true, _) => job.timed_source::<Payment>(name, name, Json, Watermarks::lagging(Duration::ZERO)),
        (false, Way::Parsed | Way::ParsedAndStopped) => job
            .source::<serde_json::Value>(name, name, Json)
            .map(&format!("parse-{name}"), |it, _| serde_json::from_value(it).unwrap()),
        (false, _) => job.source(name, name, Json),
    };
    let mut cards = read("here").union(read("abroad")).key_by(|it| it.card);
    if way == Way::ParsedLate {
        cards = cards.map("parse", |it, _| it);
    } else if way == Way::Lookup {
        let service = Lookup::new(Uneven).timeout(Duration::from_secs(600));
        cards = cards.lookup("ask", service, |it| (it.id % 3 == 0).then_some(it.id), |it, _| it);
    }
    if is_timed {
        cards
            .clone()
            .window("days", Windows::tumbling(Duration::from_secs(86_400)), |n: &mut u8, _| *n += 1)
            .1
            .sink("late", Json);
    }
    let shops = cards.features("card", counted(|it: &Payment| it.at_us)).key_by(|it| it.record.shop);
    let answers = shops.features("shop", counted(|it: &Featured<Payment>| it.record.at_us));
    answers
        .map("show", |it, _| (it.record.record, [it.record.features, it.features].map(|it| it.integer("n_1d"))))
        .sink("out", Json);
    job
}

#[test]
fn a_backlog_gets_the_features_that_it_would_have_had_live() -> Outcome {
    (0..12).try_for_each(|seed| catch_up(seed, seed % 3 > 0, Way::Straight))
}

#[test]
fn so_does_one_whose_times_only_a_map_finds() -> Outcome {
    (0..4).try_for_each(|seed| catch_up(seed, false, Way::Parsed))
}

#[test]
fn so_does_one_that_passes_a_lookup() -> Outcome {
    (0..4).try_for_each(|seed| catch_up(seed, true, Way::Lookup))
}

#[test]
fn a_backlog_is_merged_through_a_stop() -> Outcome {
    (0..8).try_for_each(|seed| catch_up(seed, seed % 3 > 0, Way::Stopped))
}

mod known_issues {
    /// A source with no time: all of a test's messages have the same timestamp.
    #[test]
    #[should_panic(expected = "features lack earlier records")]
    fn a_backlog_is_merged_by_times_that_are_found_after_a_shuffle() {
        super::catch_up(0, false, super::Way::ParsedLate).unwrap();
    }

    /// A stop in a merge. The same seed passes if the source has a time.
    #[test]
    #[should_panic(expected = "features lack earlier records")]
    fn a_backlog_whose_times_only_a_map_finds_is_merged_through_a_stop() {
        super::catch_up(2, false, super::Way::ParsedAndStopped).unwrap();
    }

    /// The edges of a merge. The same seed passes if the history has waited for two seconds.
    #[test]
    #[should_panic(expected = "features lack earlier records")]
    fn history_that_is_sent_to_a_running_job_is_merged_from_its_first_record() {
        super::catch_up(2, true, super::Way::Fresh).unwrap();
    }

    /// After a reorder.
    #[test]
    #[should_panic(expected = "the later payment has a count of [1]")]
    fn features_count_a_backlogs_earlier_record_that_waits_for_a_dead_letters_number() {
        let counts = super::counts_after_a_reorder(true).unwrap();
        assert_eq!(counts, [2], "the later payment has a count of {counts:?}");
    }
}

#[test]
fn features_count_a_backlogs_earlier_record_that_has_passed_a_reorder() -> Outcome {
    assert_eq!(counts_after_a_reorder(false)?, [2]);
    Ok(())
}

/// Card 1 pays at two shops, and hours later card 2 pays at the second. Gives that shop's count for card 2's payment.
/// Live it would be 2 even if card 1's first payment fails, since a `reorder` waits only for seconds.
fn counts_after_a_reorder(first_fails: bool) -> Result<Vec<i128>, tarn::Error> {
    let job = Job::new("payments");
    job.dead_letters("failed");
    let read = job.timed_source::<Payment>("read", "in", Json, Watermarks::lagging(Duration::ZERO));
    let checked =
        read.try_map("check", move |it, _| if first_fails && it.shop == 0 { Err("it failed")? } else { Ok(it) });
    let shops = checked.key_by(|it| it.card).reorder("reorder", 0, |it| it.id).key_by(|it| it.shop);
    let answers = shops.features("shop", counted(|it: &Payment| it.at_us));
    answers.map("show", |it, _| (it.record.card, it.features.integer("n_1d").unwrap())).sink("out", Json);
    let mut run = TestRun::with_faults(job, 1, 0)?;
    for (id, card, shop, minutes_ago) in [(0, 1, 0, 600), (1, 1, 1, 400), (0, 2, 1, 200)] {
        let payment = Payment { id, till: 0, card, shop, at_us: run.now_us() - minutes_ago * MINUTE_US };
        run.send("in", None, &serde_json::to_vec(&payment)?);
    }
    run.advance(Duration::from_secs(2));
    for _ in 0..200 {
        run.step_unevenly()?;
        run.advance(Duration::from_millis(250));
    }
    let answers = take::<(u8, i128)>(&mut run, "out");
    assert_eq!(answers.len(), 3 - usize::from(first_fails), "a payment still waits");
    Ok(answers.into_iter().filter(|(card, _)| *card == 2).map(|(_, count)| count).collect())
}

fn catch_up(seed: u64, is_timed: bool, way: Way) -> Outcome {
    let mut rng = fastrand::Rng::with_seed(seed);
    let parallelism = rng.u32(1..6);
    let mut run = TestRun::with_faults(job(is_timed, way), parallelism, seed)?;
    let (now_us, tills, mut payments) = (run.now_us(), rng.u8(1..9), Vec::new());
    for id in 0..COUNT {
        let till = rng.u8(..tills).min(rng.u8(..tills)).min(rng.u8(..tills));
        let mut it = Payment {
            id,
            till,
            card: rng.u8(..100),
            shop: rng.u8(..100),
            at_us: now_us - (COUNT - id) * 19 * MINUTE_US,
        };
        // A record with a mistaken time has keys of its own.
        if seed % 2 == 1 && rng.u8(..50) == 0 {
            (it.card, it.shop, it.at_us) = (200, 200, [now_us * 2, now_us / 2 + id][rng.usize(..2)]);
        }
        run.send(if till % 4 == 3 { "abroad" } else { "here" }, Some(&[till]), &serde_json::to_vec(&it)?);
        payments.push(it);
    }
    if way != Way::Fresh {
        run.advance(Duration::from_secs(2));
    }
    let (mut steps, began, mut is_to_stop) = (0, Instant::now(), matches!(way, Way::Stopped | Way::ParsedAndStopped));
    while run.written("out") < payments.len() {
        if is_to_stop && run.written("out") >= payments.len() / 5 {
            (run, is_to_stop) = (run.restart_with_unread_input(job(is_timed, way), parallelism)?, false);
            assert!(
                way != Way::Stopped || run.written("out") < payments.len() / 2,
                "seed {seed}: the stop has waited for the backlog"
            );
        }
        run.step_unevenly()?;
        match rng.u8(..30) {
            0 => run.crash()?,
            1..4 => drop(run.cut()?),
            _ => run.advance(Duration::from_millis(10)),
        }
        steps += 1;
        // A service takes real time.
        let is_patient = steps < 2000 || way == Way::Lookup && began.elapsed() < Duration::from_secs(120);
        assert!(is_patient, "seed {seed}: the merge has stalled");
    }

    let (mut last_ids, mut wrong) = (BTreeMap::new(), 0);
    for (it, counts) in take::<(Payment, [Option<usize>; 2])>(&mut run, "out") {
        assert!(
            last_ids.insert((it.till, it.card, it.shop), it.id) < Some(it.id),
            "seed {seed}: a key has lost its order"
        );
        let within = || payments.iter().filter(|other| (it.at_us - RANGE_US..=it.at_us).contains(&other.at_us));
        let queried = [
            within().filter(|other| other.card == it.card).count(),
            within().filter(|other| other.shop == it.shop).count(),
        ];
        wrong += usize::from(it.card < 200 && counts != queried.map(Some));
    }
    assert_eq!(wrong, 0, "seed {seed}: features lack earlier records");
    let late = if is_timed { take::<Payment>(&mut run, "late") } else { Vec::new() };
    assert!(late.iter().all(|it| it.card == 200), "seed {seed}: the watermark has passed a record that was held");
    Ok(())
}

#[test]
fn a_live_record_waits_for_no_other_partition_and_a_merge_leaves_no_rows() -> Outcome {
    let mut run = TestRun::new(job(true, Way::Straight), 4)?;
    let pay = |run: &mut TestRun, till: u8| {
        let payment = Payment { id: 0, till, card: 1, shop: 1, at_us: run.now_us() };
        run.send("here", Some(&[till]), &serde_json::to_vec(&payment).unwrap());
    };
    pay(&mut run, 0);
    run.step()?;
    let rows = run.rows()?;
    (0..20).for_each(|till| pay(&mut run, till));
    run.advance(Duration::from_secs(2));
    for _ in 0..300 {
        run.step_unevenly()?;
        run.cut()?;
        run.advance(Duration::from_millis(10));
    }
    assert_eq!(run.written("out"), 21);
    assert!(run.rows()? <= rows, "{} rows for {rows}", run.rows()?);
    pay(&mut run, 0);
    run.step()?;
    assert_eq!(run.written("out"), 22);
    Ok(())
}

#[test]
fn a_record_that_is_not_sorted_does_not_wait_for_the_watermark_of_a_sort() -> Outcome {
    for seed in 0..8 {
        let (job, feeds_features) = (Job::new("payments"), seed % 2 == 1);
        let read = |name| job.timed_source::<Payment>(name, name, Json, Watermarks::lagging(Duration::from_secs(3600)));
        let cards = read("here").key_by(|it| it.card);
        let (sorted, _) = cards.clone().sort_by_time("sort", |it| it.id);
        let mut shops = cards.key_by(|it| it.shop);
        match feeds_features {
            true => shops = shops.union(sorted.filter("none", |_, _| false).key_by(|it| it.shop)),
            false => sorted.sink("sorted", Json),
        }
        shops.features("shop", counted(|it: &Payment| it.at_us)).map("show", |it, _| it.record).sink("out", Json);
        let mut run = TestRun::with_faults(job, 3, seed)?;
        for id in 0..200 {
            let at_us = run.now_us() - u64::from(200 - id) * MINUTE_US;
            let payment = Payment { id: id.into(), till: id % 7, card: id % 11, shop: id % 13, at_us };
            run.send("here", Some(&[payment.till]), &serde_json::to_vec(&payment)?);
        }
        run.advance(Duration::from_secs(2));
        for _ in 0..300 {
            run.step_unevenly()?;
            run.advance(Duration::from_millis(10));
        }
        assert_eq!(run.written("out"), 200, "seed {seed}");
    }
    Ok(())
}

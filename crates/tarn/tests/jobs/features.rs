//! The `features` stage in a job. Its error on busy keys is tested beside its code, and on real processes from Python.

use crate::{Outcome, send, take};
use serde_json::{Value, json};
use std::time::Duration;
use tarn::features::{Feature, FeatureValues, Features};
use tarn::format::Json;
use tarn::testing::TestRun;
use tarn::{DeadLetter, Job};

const HOUR: Duration = Duration::from_secs(3600);

/// A card and an amount.
type Payment = (u8, Option<i64>);

/// Its answers cross to another task, as they would on their way to a second key's features.
fn job(features: Features<Payment>) -> Job {
    let job = Job::new("cards");
    job.dead_letters("failed");
    let answers = job.source("read", "in", Json).key_by(|it: &Payment| it.0).features("card", features);
    answers.key_by(|_| ()).map("show", |it, _| it.features).sink("out", Json);
    job
}

fn amount(payment: &Payment) -> Option<i64> {
    payment.1
}

/// Gives the last payment's answer.
fn pay(run: &mut TestRun, amounts: impl IntoIterator<Item = i64>) -> Value {
    send(run, "in", amounts.into_iter().map(|cents| (7, cents)));
    run.step().unwrap();
    take(run, "out").pop().unwrap()
}

#[test]
fn a_range_has_both_its_ends_and_an_idle_key_is_forgotten() -> Outcome {
    let features = Features::over([HOUR]).with("n", Feature::count()).with("shops", Feature::distinct(amount));
    let mut run = TestRun::with_faults(job(features), 2, 1)?;
    pay(&mut run, [1]);
    run.advance(HOUR);
    assert_eq!(pay(&mut run, [1]), json!({"n_1h": 2, "shops_1h": 1}));
    run.advance(Duration::from_micros(1));
    assert_eq!(pay(&mut run, 0..100), json!({"n_1h": 101, "shops_1h": 100}));
    assert!(run.rows()? > 2);
    run.advance(2 * HOUR);
    run.step()?;
    run.cut()?;
    assert_eq!(run.rows()?, 0);
    Ok(())
}

#[test]
fn a_job_that_was_down_for_longer_than_its_ranges_reads_its_backlog_with_the_history() -> Outcome {
    let features = Features::over(["1m"]).time(|it: &Payment| it.1.unwrap() as u64).with("n", Feature::count());
    let mut run = TestRun::with_faults(job(features), 2, 2)?;
    let then_us = run.now_us() as i64;
    pay(&mut run, [then_us]);
    run.advance(1000 * HOUR);
    run.step()?;
    assert_eq!(pay(&mut run, [then_us + 1]), json!({"n_1m": 2}));
    for _ in 0..2 {
        run.advance(24 * HOUR);
        run.step()?;
    }
    run.cut()?;
    assert_eq!(run.rows()?, 0);

    send(&mut run, "in", [(7, then_us / 1000 - 12_345)]);
    run.step()?;
    assert!(take::<DeadLetter>(&mut run, "failed")[0].reason.contains("seems to count milliseconds"));
    Ok(())
}

#[test]
fn a_time_in_milliseconds_is_a_dead_letter_for_a_key_that_has_history_too() -> Outcome {
    let features = Features::over(["1h"]).time(|it: &Payment| it.1.unwrap() as u64).with("n", Feature::count());
    let mut run = TestRun::new(job(features), 1)?;
    let now_us = run.now_us() as i64;
    assert_eq!(pay(&mut run, [now_us, now_us, now_us / 1000 - 12_345]), json!({"n_1h": 2}));
    assert!(take::<DeadLetter>(&mut run, "failed")[0].reason.contains("seems to count milliseconds"));
    Ok(())
}

#[test]
fn a_shorter_range_that_an_upgrade_adds_has_its_history() -> Outcome {
    let counting = |ranges: &[&str]| job(Features::over(ranges.iter().copied()).with("n", Feature::count()));
    let mut run = TestRun::new(counting(&["30d"]), 1)?;
    for _ in 0..720 {
        pay(&mut run, [1]);
        run.advance(HOUR / 6);
    }
    let answer = pay(&mut run.restart_as(counting(&["1d", "30d"]), 1)?, [1]);
    assert!(answer["n_30d"] == 721 && answer["n_1d"].as_u64().unwrap().abs_diff(145) <= 7, "{answer}");
    Ok(())
}

#[test]
fn sums_of_integers_are_exact_and_missing_values_are_left_out() -> Outcome {
    let features = Features::over(["1h"])
        .with("sum", Feature::sum(amount))
        .with("mean", Feature::mean(amount))
        .with("nan", Feature::max(|_: &Payment| f64::NAN))
        .with("huge", Feature::sum(|_: &Payment| i128::MAX))
        .with("kinds", Feature::distinct(amount))
        .with("none", Feature::count().when(|_| false));
    let mut run = TestRun::with_faults(job(features), 1, 3)?;
    send(&mut run, "in", [None, Some(i64::MAX), Some(i64::MAX), Some(i64::MAX)].map(|cents| (7, cents)));
    run.step()?;
    let lines = run.take_text("out");
    assert!(lines[0].starts_with(r#"{"sum_1h":0,"mean_1h":null,"nan_1h":null,"huge_1h":1701411834"#), "{}", lines[0]);
    assert!(lines[3].starts_with(&format!(r#"{{"sum_1h":{},"#, 3 * i128::from(i64::MAX))), "{}", lines[3]);
    let last: FeatureValues = serde_json::from_str(&lines[3])?;
    assert_eq!([last.float("mean_1h"), last.float("huge_1h")], [i64::MAX as f64, 4.0 * i128::MAX as f64].map(Some));
    assert_eq!([last.integer("kinds_1h"), last.integer("none_1h")], [Some(1), Some(0)]);
    Ok(())
}

#[test]
fn a_dead_letter_counts_in_no_feature() -> Outcome {
    let share = Feature::sum(|it: &Payment| 100 / it.1.unwrap());
    let mut run = TestRun::with_faults(job(Features::over(["1h"]).with("n", Feature::count()).with("s", share)), 2, 4)?;
    assert_eq!(pay(&mut run, [10, 0, 50]), json!({"n_1h": 2, "s_1h": 12}));
    assert_eq!(run.take("failed").len(), 1);
    Ok(())
}

#[test]
fn an_upgrade_keeps_the_features_that_remain_and_refuses_another_meaning() -> Outcome {
    let shops = || Feature::distinct(amount).meaning("shop");
    let first = Features::over(["1d"]).with("gone", Feature::quantile(amount, 0.5)).with("shops", shops());
    let mut run = TestRun::with_faults(job(first), 2, 5)?;
    pay(&mut run, 0..100);
    send(&mut run, "in", [(8, 1000)]);
    run.step()?;
    run.advance(2 * HOUR);
    pay(&mut run, [100]);

    let second = || Features::over(["1h", "1d"]).with("shops", shops()).with("new", Feature::count().over(["1d"]));
    let mut run = run.restart_as(job(second()), 3)?;
    assert_eq!(pay(&mut run, [101]), json!({"shops_1h": 2, "shops_1d": 102, "new_1d": 1}));

    // This key has not come since the first version, so it still has that version's feature of the same name.
    let mut run = run.restart_as(job(second().with("gone", Feature::sum(amount))), 1)?;
    send(&mut run, "in", [(8, 1)]);
    run.step()?;
    let answer: Value = take(&mut run, "out").remove(0);
    assert_eq!([&answer["gone_1d"], &answer["shops_1d"]], [1, 2]);

    for changed in [Feature::sum(amount).meaning("shop"), shops().meaning("town"), shops().when(|_| true)] {
        let changed = job(Features::over(["1d"]).with("shops", changed));
        let refusal = TestRun::new(job(second()), 1)?.restart_as(changed, 1).err().unwrap().to_string();
        assert!(refusal.contains(r#"feature "shops" has changed: it was a distinct count (shop)"#), "{refusal}");
    }
    Ok(())
}

#[test]
fn a_higher_version_must_vouch_for_functions_that_have_no_meaning() -> Outcome {
    let upgrade = |feature: fn() -> Feature<Payment>, name: &str, unchanged_in| {
        let later = job(Features::over(["1h"]).with(name, feature()).unchanged_in(unchanged_in));
        later.version(2);
        TestRun::new(job(Features::over(["1h"]).with("it", feature())), 1)?.restart_as(later, 1).map(drop)
    };
    for feature in [|| Feature::sum(amount), || Feature::count().when(|_| true)] {
        assert!(upgrade(feature, "it", 1).unwrap_err().to_string().contains("say Features::unchanged_in(2)"));
        upgrade(feature, "it", 2)?;
        upgrade(feature, "new", 0)?;
    }
    upgrade(Feature::count, "it", 0)?;
    upgrade(|| Feature::sum(amount).meaning("cents"), "it", 0)
}

#[test]
fn a_cut_carries_little_of_a_long_history() -> Outcome {
    let features = Features::over(["1m", "30d"]).with("n", Feature::count()).with("sum", Feature::sum(amount));
    let mut run = TestRun::new(job(features), 1)?;
    let mut pay_and_cut = || {
        run.advance(HOUR);
        pay(&mut run, [5]);
        run.cut().unwrap()
    };
    let mut sizes = Vec::from_iter(std::iter::repeat_with(&mut pay_and_cut).take(800)).split_off(768);
    sizes.sort_unstable();
    assert!(sizes[27] < 400, "{sizes:?}");
    Ok(())
}

#[test]
fn mistakes_are_refused_with_their_remedies() {
    let counted = |ranges: &[&str]| Features::over(ranges.iter().copied()).with("n", Feature::count());
    for (features, expected) in [
        (Features::over(["1h"]), "there is no feature"),
        (counted(&[]), r#"feature "n" has no range"#),
        (counted(&["1h", "soon"]), r#"the range of "n_soon" is no length of time"#),
        (counted(&["1h", "1h"]), r#"two features are called "n_1h""#),
        (counted(&["1h"]).with("n", Feature::count().over(["1d"])), r#"two features are called "n""#),
        (counted(&["1h"]).with("p", Feature::quantile(amount, 95.0)), "is the quantile 95"),
        (counted(&["1h"]).precision(f64::NAN), "the precision is NaN"),
    ] {
        let refusal = job(features).build().err().unwrap().to_string();
        assert!(refusal.contains(expected), "{refusal}");
    }
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "it was answered without its history")]
    fn a_record_that_is_later_than_the_lag_is_answered_rightly_or_set_aside() {
        let features = Features::over(["1h"]).time(|it: &Payment| it.1.unwrap() as u64).with("n", Feature::count());
        let mut run = TestRun::new(job(features), 1).unwrap();
        let now_us = run.now_us() as i64;
        let then_us = now_us - (30 * HOUR).as_micros() as i64;
        let answer = pay(&mut run, [then_us].into_iter().chain([now_us; 100]).chain([then_us]));
        assert!(answer["n_1h"] == 2 || run.written("failed") == 1, "it was answered without its history");
    }
}

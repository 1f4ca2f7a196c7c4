//! The `features` stage in a job. Its error on busy keys is tested beside its code, and on real processes from Python.

use crate::{Outcome, send, take};
use serde_json::{Value, json};
use std::time::Duration;
use tarn::features::{Feature, FeatureValues, Features, WhileFilling};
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

    let partial = || Features::over(["1h", "1d"]).while_filling(WhileFilling::Partial);
    let second = || partial().with("shops", shops()).with("new", Feature::count().over(["1d"]));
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
        let later = job(Features::over(["1h"])
            .with(name, feature())
            .unchanged_in(unchanged_in)
            .while_filling(WhileFilling::Partial));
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

#[test]
fn a_record_that_is_later_than_the_lag_gets_no_value_that_lacks_history() {
    let features = Features::over(["1h"]).time(|it: &Payment| it.1.unwrap() as u64).with("n", Feature::count());
    let mut run = TestRun::new(job(features), 1).unwrap();
    let now_us = run.now_us() as i64;
    let then_us = now_us - (30 * HOUR).as_micros() as i64;
    let answer = pay(&mut run, [then_us].into_iter().chain([now_us; 100]).chain([then_us]));
    assert_eq!(answer, json!({"n_1h": null}));
    assert_eq!(pay(&mut run, [then_us + (2 * HOUR).as_micros() as i64])["n_1h"], 1, "this one lacks nothing");
}

#[test]
fn a_late_record_gets_every_feature_of_which_nothing_was_dropped() -> Outcome {
    let is_odd = |it: &Payment| it.1.unwrap() % 2 == 1;
    let features = Features::over(["1h"])
        .time(|it: &Payment| it.1.unwrap() as u64)
        .with("odd", Feature::count().when(is_odd))
        .with("even", Feature::distinct(amount).when(move |it| !is_odd(it)))
        .with("n", Feature::count().over(["30d"]));
    let mut run = TestRun::new(job(features), 1)?;
    let now_us = run.now_us() as i64 & !1;
    let then_us = now_us - (30 * HOUR).as_micros() as i64;
    let answer = pay(&mut run, [then_us].into_iter().chain([now_us; 100]).chain([then_us + 1]));
    assert_eq!(answer, json!({"odd_1h": 1, "even_1h": null, "n_30d": 2}));
    Ok(())
}

#[test]
fn what_was_dropped_stays_known_when_the_lag_is_raised_but_a_longer_range_just_fills() -> Outcome {
    let counting = |range, lag| {
        let features = Features::over([range]).time(|it: &Payment| it.1.unwrap() as u64).lag(lag);
        job(features.while_filling(WhileFilling::Partial).with("n", Feature::count()))
    };
    let mut run = TestRun::new(counting("1h", HOUR), 1)?;
    let now_us = run.now_us() as i64;
    let then_us = now_us - (5 * HOUR).as_micros() as i64;
    pay(&mut run, [then_us; 6].into_iter().chain([now_us; 100]));
    let mut run = run.restart_as(counting("1h", 24 * HOUR), 1)?;
    assert_eq!(pay(&mut run, [now_us; 100].into_iter().chain([then_us])), json!({"n_1h": null}));
    let mut run = run.restart_as(counting("30d", 24 * HOUR), 1)?;
    assert_eq!(pay(&mut run, [now_us - 1]), json!({"n_30d": 2}));
    Ok(())
}

/// The key is quiet, so its answers must be exact.
#[test]
fn answers_to_late_and_future_records_are_those_of_a_plain_query() -> Outcome {
    const HOUR_US: i64 = HOUR.as_micros() as i64;
    let described = || {
        let features = Features::over(["1h", "6h"]).time(|it: &Payment| it.1.unwrap() as u64).lag(2 * HOUR);
        job(features.with("n", Feature::count()).with("sum", Feature::sum(amount).over(["3h"])))
    };
    let (mut withheld, mut answered_late) = (0, 0);
    for seed in 0..8 {
        let (mut rng, mut run, mut counted) = (fastrand::Rng::with_seed(seed), TestRun::new(described(), 2)?, vec![]);
        for _ in 0..150 {
            run.advance(HOUR);
            if rng.u8(..40) == 0 {
                run = run.restart_as(described(), rng.u32(1..4))?;
            }
            let late_us = [0, 0, rng.i64(0..20 * HOUR_US), rng.i64(-5 * HOUR_US..HOUR_US)][rng.usize(..4)];
            let time_us = run.now_us() as i64 - late_us;
            send(&mut run, "in", [(7, time_us)]);
            run.step()?;
            let answer = take::<Value>(&mut run, "out").remove(0);
            counted.push(time_us);
            let within =
                |hours: i64| counted.iter().filter(move |it| (time_us - hours * HOUR_US..=time_us).contains(it));
            let queried =
                json!({"n_1h": within(1).count(), "n_6h": within(6).count(), "sum_3h": within(3).sum::<i64>()});
            for (name, value) in queried.as_object().unwrap() {
                let is_past_lag = late_us > 2 * HOUR_US;
                assert!(
                    answer[name] == *value || is_past_lag && answer[name].is_null(),
                    "seed {seed}: {answer} for {queried}"
                );
                withheld += i32::from(answer[name].is_null());
                answered_late += i32::from(is_past_lag && answer[name] == *value);
            }
        }
    }
    assert!(withheld > 0 && answered_late > 0);
    Ok(())
}

#[test]
fn a_key_is_kept_while_its_punctual_record_waits_in_a_window() -> Outcome {
    #[derive(Clone, serde::Serialize, serde::Deserialize)]
    struct Sale(u64);
    impl tarn::Timed for Sale {
        fn event_time_us(&self) -> u64 {
            self.0
        }
    }
    let job = Job::new("shop");
    let sales = job.timed_source::<Sale>("read", "in", Json, tarn::Watermarks::lagging(Duration::ZERO)).key_by(|_| ());
    let (hours, _) = sales.window("hours", tarn::Windows::tumbling(HOUR), |count: &mut u32, _| *count += 1);
    let features = Features::over(["6h"]).time(|start_us: &u64| *start_us).with("n", Feature::count());
    hours
        .map("start", |it, _| it.start_us)
        .features("shop", features)
        .map("show", |it, _| it.features)
        .sink("out", Json);
    let mut run = TestRun::new(job, 1)?;
    for hours in [1, 100, 0] {
        let now_us = run.now_us();
        send(&mut run, "in", [now_us]);
        run.step()?;
        for _ in 0..hours {
            run.advance(HOUR);
            run.step()?;
        }
    }
    assert_eq!(run.take_text("out"), [r#"{"n_6h":1}"#, r#"{"n_6h":2}"#]);
    Ok(())
}

/// Keys come and go, records are up to 200 hours late, and the job is rescaled. No key has enough records to be merged.
#[test]
fn a_record_that_comes_after_its_key_was_removed_as_idle_gets_no_value_that_lacks_history() -> Outcome {
    const HOUR_US: i64 = HOUR.as_micros() as i64;
    let described = || {
        job(Features::over(["1h", "9h"])
            .time(|it: &Payment| it.1.unwrap() as u64)
            .lag(2 * HOUR)
            .with("n", Feature::count()))
    };
    let (mut withheld, mut answered_late) = (0, 0);
    for seed in 0..6 {
        let (mut rng, mut counted) = (fastrand::Rng::with_seed(seed), Vec::<(u8, i64)>::new());
        let mut run = TestRun::with_faults(described(), 2, seed)?;
        for _ in 0..150 {
            run.advance(2 * HOUR);
            run.step()?;
            if rng.u8(..30) == 0 {
                run = run.restart_as(described(), rng.u32(1..4))?;
            }
            let punctual = (rng.u8(..40), run.now_us() as i64 - rng.i64(0..2 * HOUR_US));
            let old =
                rng.choice(&counted).map(|(card, at_us)| (card + 100 * u8::from(card < &40 && rng.bool()), *at_us));
            let (card, at_us) = old.filter(|_| rng.u8(..3) == 0).unwrap_or(punctual);
            send(&mut run, "in", [(card, at_us)]);
            run.step()?;
            counted.push((card, at_us));
            let (answer, is_late) = (take::<Value>(&mut run, "out").remove(0), (card, at_us) != punctual);
            for hours in [1, 9] {
                let within =
                    counted.iter().filter(|it| it.0 == card && (at_us - hours * HOUR_US..=at_us).contains(&it.1));
                let (count, value) = (within.count(), &answer[format!("n_{hours}h")]);
                assert!(*value == count || is_late && value.is_null(), "seed {seed}: {value} for {count}");
                withheld += i32::from(value.is_null());
                answered_late += i32::from(card >= 100 && *value == count);
            }
        }
    }
    assert!(withheld > 0 && answered_late > 0);
    Ok(())
}

#[test]
fn what_was_removed_as_idle_costs_a_longer_range_no_punctual_answer() -> Outcome {
    let counting = |range| {
        let features = Features::over([range]).time(|it: &Payment| it.1.unwrap() as u64);
        job(features.while_filling(WhileFilling::Partial).with("n", Feature::count()))
    };
    let mut run = TestRun::new(counting("1h"), 1)?;
    let then_us = run.now_us() as i64;
    pay(&mut run, [then_us]);
    for _ in 0..3 {
        run.advance(30 * HOUR);
        run.step()?;
    }
    let mut run = run.restart_as(counting("30d"), 2)?;
    let now_us = run.now_us() as i64;
    assert_eq!(pay(&mut run, [now_us]), json!({"n_30d": 1}));
    assert_eq!(pay(&mut run, [then_us]), json!({"n_30d": null}));
    Ok(())
}

#[test]
fn an_upgrade_must_choose_what_a_feature_gives_while_it_fills() -> Outcome {
    let counting = |name, range| job(Features::over([range]).with(name, Feature::count()));
    let bare = |source| {
        let job = Job::new("cards");
        job.source::<Payment>(source, "in", Json).sink("out", Json);
        job
    };
    for (old, new) in [
        (counting("n", "1h"), counting("m", "1h")),
        (counting("n", "1h"), counting("n", "2h")),
        (bare("read"), counting("n", "1h")),
    ] {
        let refusal = TestRun::new(old, 1)?.restart_as(new, 1).err().unwrap().to_string();
        assert!(refusal.contains("is new or has a longer range") && refusal.contains("while_filling"), "{refusal}");
    }
    // Its source is new too, and so gives it all that a new job would get.
    let afresh = counting("n", "1h");
    afresh.version(1);
    afresh.discard("other", 1);
    assert_eq!(pay(&mut TestRun::new(bare("other"), 1)?.restart_as(afresh, 1)?, [1]), json!({"n_1h": 1}));
    Ok(())
}

/// Each key is quiet, so a value is either exact or withheld.
#[test]
fn a_feature_is_unknown_just_until_its_range_is_full_through_failures_and_rescales() -> Outcome {
    const HOUR_US: u64 = HOUR.as_micros() as u64;
    let mut withheld = 0;
    for seed in 0..30 {
        let (mut rng, lag_h) = (fastrand::Rng::with_seed(seed), seed % 3);
        let described = |hours: &[u64]| {
            let features = Features::over([HOUR]).while_filling(WhileFilling::Unknown).lag(HOUR * lag_h as u32);
            let features = if lag_h > 0 { features.time(|it: &Payment| it.1.unwrap() as u64) } else { features };
            let count = |hours: u64| Feature::count().over([HOUR, HOUR * hours as u32]);
            job(hours.iter().enumerate().fold(features, |all, (it, hours)| all.with(&format!("f{it}"), count(*hours))))
        };
        // For each feature, its longest range and the time from which it has every record.
        let (mut hours, mut whole_from_us, mut sent) = (vec![2], vec![0], Vec::new());
        let mut run = TestRun::with_faults(described(&hours), 2, seed)?;
        for _ in 0..30 {
            if rng.u8(0..5) == 0 {
                let (index, more_h) = (rng.usize(0..=hours.len()), rng.u64(0..6));
                if index == hours.len() {
                    hours.push(2 + more_h);
                    whole_from_us.push(run.now_us());
                } else {
                    if more_h > lag_h {
                        let kept_from_us = run.now_us() - (hours[index] + lag_h) * HOUR_US;
                        whole_from_us[index] = kept_from_us.max(whole_from_us[index]);
                    }
                    hours[index] += more_h;
                }
                run = run.restart_as(described(&hours), rng.u32(1..4))?;
                run.step()?;
            }
            run.advance(Duration::from_secs(rng.u64(1..7200)));
            let (card, now_us) = (rng.u8(0..3), run.now_us());
            sent.push((card, now_us));
            send(&mut run, "in", [(card, now_us)]);
            run.step()?;
            let answer: Value = take(&mut run, "out").remove(0);
            for (index, range_h) in hours.iter().enumerate().flat_map(|(index, hours)| [(index, 1), (index, *hours)]) {
                let start_us = now_us - range_h * HOUR_US;
                let count = sent.iter().filter(|it| it.0 == card && it.1 >= start_us).count();
                let expected = (start_us >= whole_from_us[index]).then_some(count);
                withheld += usize::from(expected.is_none());
                let name = if range_h % 24 == 0 { format!("{}d", range_h / 24) } else { format!("{range_h}h") };
                assert_eq!(answer[format!("f{index}_{name}")], json!(expected), "seed {seed}: {answer}");
            }
        }
    }
    assert!(withheld > 100);
    Ok(())
}

//! One key's history against a list of all its records, and the bytes that it is stored as.

use super::sketches::Encoded;
use super::*;
use crate::encoding::{decode, encode, is_doubtful};
use proptest::prelude::*;
use std::collections::BTreeSet;
use xxhash_rust::xxh3::xxh3_64;

const SECOND_US: u64 = 1_000_000;
const START_US: u64 = 1_800_000_000 * SECOND_US;
const RANGES: [(&str, u64); 3] = [("1m", 60), ("1h", 3600), ("1d", 86_400)];

/// A time and a value.
type Event = (u64, Option<i64>);

struct Key {
    features: Features<Event>,
    schema: Schema,
    history: History,
    rows: BTreeMap<u64, Encoded>,
}

impl Key {
    fn new() -> Key {
        let value = |event: &Event| event.1;
        let features = Features::over(RANGES.map(|(name, _)| name))
            .time(|event: &Event| event.0)
            .with("count", Feature::count())
            .with("sum", Feature::sum(value))
            .with("mean", Feature::mean(value))
            .with("min", Feature::min(value))
            .with("max", Feature::max(value))
            .with("distinct", Feature::distinct(value))
            .with("p90", Feature::quantile(value, 0.9))
            .with("recent", Feature::distinct(value).over(["1m"]));
        let mut history = History::default();
        history.seen_us = 2 * START_US;
        Key { schema: features.schema().0, features, history, rows: BTreeMap::new() }
    }

    fn counting_days(precision: f64) -> Key {
        let features =
            Features::over(["1d"]).time(|event: &Event| event.0).precision(precision).with("n", Feature::count());
        let mut key = Key { schema: features.schema().0, features, ..Key::new() };
        key.history.seen_us = START_US;
        key
    }

    fn try_add(&mut self, event: Event) -> Result<FeatureValues> {
        self.history.add(
            &self.schema,
            event.0,
            self.features.extract(&event).1,
            Caution::LateRecords,
            &mut self.rows,
        )?;
        self.history.answer(&self.schema, event.0, Caution::LateRecords, &mut self.rows)
    }

    fn add(&mut self, event: Event) -> FeatureValues {
        self.try_add(event).ok().expect("a sketch is missing")
    }

    fn stored(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        assert!(encode(&(&self.history, &self.rows), &mut bytes).is_ok());
        bytes
    }
}

/// The answer for the last of `events` must lie between those of the narrowest and the widest range that is allowed.
fn assert_within_error(events: &[Event], answer: &FeatureValues) {
    let time_us = events.last().unwrap().0;
    let late_us = events.iter().map(|it| it.0).max().unwrap() - time_us;
    let early_us = if late_us == 0 { 0 } else { late_us.max(20 * SECOND_US) / 10 };
    for (range, seconds) in RANGES {
        let (range_us, get) = (seconds * SECOND_US, |name: &str| answer.float(&format!("{name}_{range}")));
        let slack_us = if late_us == 0 { range_us / 20 } else { (range_us + late_us) / 10 } + 1;
        let within = |from_us, to_us| {
            let chosen = events.iter().filter(move |it| (from_us..=to_us).contains(&it.0));
            (chosen.clone().count() as f64, Vec::from_iter(chosen.filter_map(|it| it.1)))
        };
        let (mut least, mut inner) = within(time_us - range_us + slack_us, time_us - early_us);
        if early_us > 0 {
            least += 1.0;
            inner.extend(events.last().unwrap().1);
        }
        let (most, outer) = within(time_us - range_us - slack_us, time_us);
        let between = |name: &str, none: f64, low: f64, high: f64| {
            let value = get(name).unwrap_or(none);
            assert!((low..=high).contains(&value), "{name}_{range} is {value}, and not from {low} to {high}");
        };
        let sum = |values: &[i64]| values.iter().sum::<i64>() as f64;
        let min = |values: &[i64]| values.iter().min().map_or(f64::INFINITY, |it| *it as f64);
        let max = |values: &[i64]| values.iter().max().map_or(-1.0, |it| *it as f64);
        let distinct = |values: &[i64]| BTreeSet::from_iter(values).len() as f64;
        between("count", f64::NAN, least.max(1.0), most);
        between("sum", f64::NAN, sum(&inner), sum(&outer));
        between("min", f64::INFINITY, min(&outer), min(&inner));
        between("max", -1.0, max(&inner), max(&outer));
        between("distinct", f64::NAN, 0.9 * distinct(&inner), 1.1 * distinct(&outer));
        if !inner.is_empty() {
            between("mean", f64::NAN, sum(&inner) / outer.len() as f64, sum(&outer) / inner.len() as f64);
            let p90 = get("p90").unwrap();
            let below = |values: &[i64], bound: f64| values.iter().filter(|it| (**it as f64) < bound).count();
            let rank = |values: &[i64]| (0.9 * (values.len() - 1) as f64) as usize;
            assert!(below(&inner, p90 / 1.0101) <= rank(&outer) && below(&outer, p90 / 0.9899 + 1e-6) > rank(&inner));
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 24, rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn answers_are_within_the_stated_error_and_no_sketch_is_left_behind(
        seed: u64,
        gap_us in prop::sample::select(vec![2, 50_000, 3 * SECOND_US, 300 * SECOND_US]),
        late_us in prop::sample::select(vec![1, 5 * SECOND_US, 7200 * SECOND_US]),
        spread in prop::sample::select(vec![5, 1_000_000]),
    ) {
        let (mut rng, mut key, mut events, mut now_us) = (fastrand::Rng::with_seed(seed), Key::new(), vec![], START_US);
        for _ in 0..2000 {
            now_us += rng.u64(..gap_us) * if rng.u8(..) == 0 { 100 } else { 1 };
            let time_us = now_us - if rng.u8(..4) == 0 { rng.u64(..late_us) } else { 0 };
            events.push((time_us, (rng.u8(..10) > 0).then(|| rng.i64(0..spread))));
            let answer = key.add(events[events.len() - 1]);
            if rng.u8(..16) == 0 {
                assert_within_error(&events, &answer);
            }
        }
        (0..32).for_each(|number| drop(key.add((now_us + (1_000_000 + number) * SECOND_US, None))));
        prop_assert!(key.rows.is_empty());
    }
}

#[test]
fn state_does_not_grow_with_traffic() {
    let stored_bytes = |count: u64| {
        let (mut rng, mut key) = (fastrand::Rng::with_seed(1), Key::new());
        for number in 0..count {
            let event = (START_US + number * 120 * SECOND_US / count - rng.u64(..SECOND_US), Some(rng.i64(..)));
            assert!(
                key.history
                    .add(&key.schema, event.0, key.features.extract(&event).1, Caution::LateRecords, &mut key.rows)
                    .is_ok()
            );
        }
        key.stored().len()
    };
    let (busy, busier) = (stored_bytes(20_000), stored_bytes(80_000));
    assert!(busier < busy * 3 / 2, "{busy} bytes became {busier}");
}

#[test]
fn records_from_the_future_neither_wipe_the_history_nor_pile_up() {
    // Seven that are ahead of the data but not of the clock, as in a backfill, or any number that are ahead of the clock.
    for (future_us, count) in [(START_US * 3 / 2, 7), (START_US * 3, 1000)] {
        let mut key = Key::new();
        for number in 0..1000 {
            if number < count {
                assert_eq!(key.add((future_us + number * 90_000 * SECOND_US, None)).integer("count_1d"), Some(1));
            }
            let answer = key.add((START_US + number * SECOND_US, None));
            assert_eq!(answer.integer("count_1h"), Some(i128::from(number) + 1));
            assert!(answer.integer("count_1m").unwrap().abs_diff(number.min(60) as i128 + 1) <= 3);
        }
        assert!(key.stored().len() < 8000, "{} bytes", key.stored().len());
    }
}

#[test]
fn records_that_are_a_little_ahead_count_when_their_time_comes_whatever_is_further_ahead() {
    let mut key = Key::new();
    key.history.seen_us = START_US;
    (0..8).for_each(|number| drop(key.add((3 * START_US + number, None))));
    (0..400).for_each(|number| drop(key.add((START_US + (100 + number) * SECOND_US, None))));
    key.history.seen_us += 500 * SECOND_US;
    assert_eq!(key.add((key.history.seen_us, None)).integer("count_1h"), Some(401));
}

#[test]
fn records_that_are_ahead_by_less_than_the_shortest_range_do_not_pile_up() {
    let mut key = Key::counting_days(0.05);
    (0..5000).for_each(|number| drop(key.add((START_US + number * SECOND_US / 8, None))));
    assert!(key.stored().len() < 12_000, "{} bytes", key.stored().len());
}

/// Of the 601 records, 571 are dated no later than the last.
fn late_count_in_coarse_buckets() -> i128 {
    let mut key = Key::counting_days(1000.0);
    (1..=600).rev().for_each(|number| drop(key.add((START_US - 10 * number * SECOND_US, None))));
    key.schema.precision = 0.05;
    key.add((START_US - 305 * SECOND_US, None)).integer("n_1d").unwrap()
}

#[test]
fn a_late_record_counts_a_bucket_that_was_merged_by_a_coarser_rule() {
    let count = late_count_in_coarse_buckets();
    assert!((540..=601).contains(&count), "{count}");
}

/// A bucket cannot be split again. So the end of a range is off, either way, by no more than the precision that the job had
/// when the bucket was merged allowed: that share of the shortest range.
#[test]
fn the_end_of_a_range_in_such_a_bucket_is_within_the_precision_that_it_was_merged_by() {
    const GAP_US: u64 = 10 * SECOND_US;
    const ERROR_US: u64 = 86_400 * SECOND_US / 20;
    let (mut too_high, mut too_low) = (0, 0);
    for late in (5..3000).step_by(37) {
        // Stored format 23 merged buckets of up to twice that error, right up to the present.
        let mut key = Key::counting_days(0.05);
        key.history = History::of_even_counts(START_US, 3 * 864, GAP_US, 2 * ERROR_US / GAP_US);
        let count = key.add((START_US - late * GAP_US / 2, None)).integer("n_1d").unwrap();
        let error = count - 1 - i128::from(3 * 864 - late.div_ceil(2) + 1);
        assert!(error.unsigned_abs() <= u128::from(ERROR_US / GAP_US) + 1, "{error} records at {late}");
        (too_high, too_low) = (too_high + i32::from(error > 0), too_low + i32::from(error < 0));
    }
    assert!(too_high > 0 && too_low > 0);
}

#[test]
fn an_imported_cell_that_counts_nothing_costs_no_feature_its_history() {
    let mut key = Key::new();
    for number in 0..100 {
        let (time_us, mut cells) = (START_US + number * 600 * SECOND_US, key.features.extract(&(0, Some(1))).1);
        cells[2] = Cell::Integers { count: 0, total: 0 };
        assert!(key.history.add(&key.schema, time_us, cells, Caution::LateRecords, &mut key.rows).is_ok());
    }
    assert_eq!(key.add((START_US + 60_000 * SECOND_US, Some(1))).integer("sum_1d"), Some(101));
}

#[test]
fn no_answer_depends_on_a_record_that_is_dated_later() {
    for seed in 0..6 {
        let (mut rng, mut key, mut events) = (fastrand::Rng::with_seed(seed), Key::new(), Vec::new());
        key.history.seen_us = START_US;
        for _ in 0..600 {
            key.history.seen_us += rng.u64(..10u64.pow(3 + seed as u32));
            let time_us = match rng.u8(..4) {
                0 => key.history.seen_us - rng.u64(..600 * SECOND_US),
                1 => key.history.seen_us + 3000 * SECOND_US,
                _ => key.history.seen_us,
            };
            // Each value is its record's time, so a later record would show in the answer.
            let value = time_us as i64 - START_US as i64;
            let answer = key.add((time_us, Some(value)));
            events.push(time_us);
            let earlier = events.iter().filter(|other_us| **other_us <= time_us).count();
            assert_eq!(answer.integer("max_1d"), Some(value.into()), "seed {seed}");
            assert!(answer.float("p90_1d").unwrap() <= value as f64 + value.abs() as f64 / 90.0, "seed {seed}");
            assert!(answer.integer("count_1d").unwrap() <= earlier as i128, "seed {seed}");
        }
        key.history.seen_us += 3000 * SECOND_US;
        assert_eq!(key.add((key.history.seen_us, None)).integer("count_1d"), Some(601), "seed {seed}");
    }
}

fn with_every_kind_of_cell_and_sketch() -> Key {
    let mut key = Key::new();
    for number in 0..640u64 {
        let value = if number == 7 { i64::MAX } else { (number * number) as i64 - 900 };
        key.add((START_US + number.min(65) / 30 * 10 * SECOND_US, Some(value)));
    }
    key
}

/// A replay on another host, or by a build with a later release of the sketches' library, must write the same.
#[test]
fn the_same_records_always_give_the_same_bytes() {
    assert_eq!(xxh3_64(&with_every_kind_of_cell_and_sketch().stored()), 4039042863109710411);
}

/// What the first release with this stage stored for that key. Never make it again.
fn saved() -> Vec<u8> {
    std::fs::read(concat!(env!("CARGO_MANIFEST_DIR"), "/golden/features.bin")).unwrap()
}

#[test]
fn a_saved_history_opens_and_knows_its_values_again() {
    let mut key = Key::new();
    (key.history, key.rows) = decode(&saved()).ok().unwrap();
    let answers = (100..600).map(|number| key.add((START_US + 30 * SECOND_US, Some(number * number - 900))));
    let answer = Vec::from_iter(answers).pop().unwrap();
    assert_eq!(answer.integer("count_1d"), Some(1140));
    assert!((620..660).contains(&answer.integer("distinct_1d").unwrap()), "{answer:?}");
    assert!((answer.float("p90_1d").unwrap() / f64::from(562 * 562 - 900) - 1.0).abs() < 0.01, "{answer:?}");
}

#[test]
fn a_history_is_spared_the_reading_back() {
    assert!(!is_doubtful::<History>() && !is_doubtful::<Encoded>());
}

#[test]
fn fuzz_histories() {
    let mut key = Key::new();
    tarn_fuzz::Fuzz::new("features' histories").examples([saved()]).allowing(4 << 20).slower_by(10).run(|bytes| {
        let Ok(stored) = decode(bytes) else { return false };
        (key.history, key.rows) = stored;
        (0..16).all(|number| key.try_add((START_US + 4 * number * SECOND_US, Some(5))).is_ok())
    });
}

tarn_fuzz::golden!(Stored, golden_features: Cell, History, Encoded, Number);

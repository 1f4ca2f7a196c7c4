//! A stage's features without the job's functions: all that a key's history needs to know of them.

use super::values::NAME_END;
use crate::api::time::micros;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use xxhash_rust::xxh3::xxh3_64;

/// Buckets are fine enough for a range as short as this, since an upgrade may add one.
const ADDED_RANGE_MIN_US: u64 = 1_000_000;
/// The same in a stage with sketches, where each bucket may take kilobytes.
const SKETCHED_RANGE_MIN_US: u64 = 20_000_000;

/// A length of time, and its name in the names of features. It is made from text such as `"90s"`, `"5m"`, `"24h"` or
/// `"30d"`, or from a `Duration`, which is named by the largest of those units that divides it.
#[derive(Clone, Debug)]
pub struct Range {
    name: String,
    /// Zero if the text is no duration.
    length_us: u64,
}

impl From<&str> for Range {
    fn from(text: &str) -> Range {
        // The parser takes "5M" for months, though its writer may well mean minutes.
        let length = humantime::parse_duration(text).ok().filter(|_| !text.contains('M'));
        Range { name: text.to_owned(), length_us: length.map_or(0, micros) }
    }
}

impl From<Duration> for Range {
    fn from(length: Duration) -> Range {
        const UNITS: [(&str, u64); 5] =
            [("d", 86_400_000_000), ("h", 3_600_000_000), ("m", 60_000_000), ("s", 1_000_000), ("ms", 1000)];
        let length_us = micros(length);
        let (unit, unit_us) = UNITS.into_iter().find(|(_, it)| length_us.is_multiple_of(*it)).unwrap_or(("us", 1));
        Range { name: format!("{}{unit}", length_us / unit_us), length_us }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Aggregate {
    /// A count is a sum of ones.
    Sum,
    Mean,
    Min,
    Max,
    Distinct,
    Quantile(f64),
}

/// What a key's history has of a feature's meaning.
pub(super) fn checksum_of(meaning: &str) -> u32 {
    xxh3_64(meaning.as_bytes()) as u32
}

/// One feature.
pub(super) struct Column {
    pub name: String,
    pub aggregate: Aggregate,
    /// Of what is known of what it takes from a record, in words.
    pub checksum: u32,
    /// Each range's length, and the place of its value among all the stage's. The shortest is first.
    pub ranges: Vec<(u64, usize)>,
}

impl Column {
    pub fn longest_us(&self) -> u64 {
        self.ranges.last().map_or(0, |(length_us, _)| *length_us)
    }
}

pub(super) struct Schema {
    pub columns: Vec<Column>,
    /// See [`FeatureValues::names`](super::FeatureValues::names).
    pub names: Arc<str>,
    pub value_count: usize,
    pub precision: f64,
    pub lag_us: u64,
    pub shortest_us: u64,
    pub longest_us: u64,
}

impl Schema {
    pub fn new(precision: f64, lag: Duration) -> Schema {
        let (columns, names, value_count, longest_us) = Default::default();
        Schema { columns, names, value_count, precision, lag_us: micros(lag), shortest_us: u64::MAX, longest_us }
    }

    pub fn add(&mut self, name: &str, aggregate: Aggregate, meaning: &str, given: &[Range]) {
        let mut ranges = Vec::from_iter(given.iter().map(|range| range.length_us).zip(self.value_count..));
        ranges.sort_unstable();
        for range in given {
            self.names = format!("{}{name}_{}{NAME_END}", self.names, range.name).into();
            self.value_count += 1;
            self.shortest_us = self.shortest_us.min(range.length_us);
            self.longest_us = self.longest_us.max(range.length_us);
        }
        let checksum = checksum_of(meaning);
        self.columns.push(Column { name: name.to_owned(), aggregate, checksum, ranges });
    }

    pub fn mistakes(&self) -> Vec<String> {
        let (mut mistakes, names) = (Vec::new(), Vec::from_iter(self.names.split_terminator(NAME_END)));
        if self.columns.is_empty() {
            mistakes.push("there is no feature, so add one".to_owned());
        }
        if !(0.001..=0.25).contains(&self.precision) {
            mistakes.push(format!("the precision is {}, so give one from 0.001 to 0.25", self.precision));
        }
        let (mut features, mut values) = (BTreeSet::new(), BTreeSet::new());
        let repeated = self.columns.iter().map(|it| it.name.as_str()).find(|name| !features.insert(*name));
        if let Some(name) = repeated.or_else(|| names.iter().copied().find(|name| !values.insert(*name))) {
            mistakes.push(format!("two features are called {name:?}, so rename or remove one"));
        }
        for Column { name, aggregate, ranges, .. } in &self.columns {
            if name.is_empty() || name.contains(NAME_END) {
                mistakes.push(format!("a feature is called {name:?}, so give it a printable name"));
            }
            match ranges.first() {
                None => mistakes.push(format!("feature {name:?} has no range, so give one such as \"1h\"")),
                Some((0, place)) => mistakes.push(format!(
                    "the range of {:?} is no length of time, so write it like \"90s\", \"5m\", \"1h\" or \"30d\"",
                    names[*place]
                )),
                Some(_) => {}
            }
            if let Aggregate::Quantile(rank) = aggregate
                && !(0.0..=1.0).contains(rank)
            {
                mistakes.push(format!("feature {name:?} is the quantile {rank}, so give one from 0 to 1"));
            }
        }
        mistakes
    }

    /// How much time a bucket may span once its last record is this old.
    ///
    /// A bucket counts for a range if its middle is in the range, so at most half of this is on the wrong side.
    pub fn width_us(&self, age_us: u64) -> u64 {
        (2.0 * self.precision * age_us.max(self.grain_us()) as f64) as u64
    }

    /// The shortest range that buckets are fine enough for.
    pub fn grain_us(&self) -> u64 {
        let has_sketches = self.columns.iter().any(|column| column.aggregate.needs_sample());
        self.shortest_us.min(if has_sketches { SKETCHED_RANGE_MIN_US } else { ADDED_RANGE_MIN_US })
    }

    /// After this long without a record, none of a key's records is in any range.
    pub fn idle_us(&self) -> u64 {
        self.longest_us + 1
    }
}

//! What one task has counted, in the form that its cuts and its worker's reports hold.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// How many counters of its own a stage may have, and how long their names may be.
pub const COUNTERS_MAX: usize = 64;
/// See [`COUNTERS_MAX`].
pub const COUNTER_NAME_BYTES_MAX: usize = 100;
/// The counter that takes whatever is counted under a name beyond those limits.
pub const OTHER_COUNTERS: &str = "(other)";

/// Something that a task counts. All but the first are for a stage, which comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Figure<'a> {
    /// The records that the task has taken in.
    Records,
    /// The records that the stage has set aside.
    DeadLetters(&'a str),
    /// The records that came too late for the stage.
    LateRecords(&'a str),
    /// A counter of the stage's own, with its name.
    Counter(&'a str, &'a str),
}

impl<'a> Figure<'a> {
    fn name(self) -> String {
        match self {
            // Every cut of every task has this one.
            Figure::Records => String::new(),
            Figure::DeadLetters(stage) => format!("dead {stage}"),
            Figure::LateRecords(stage) => format!("late {stage}"),
            Figure::Counter(stage, name) => format!("own {stage}\0{name}"),
        }
    }

    fn named(name: &'a str) -> Option<Figure<'a>> {
        match name.split_once(' ').unwrap_or((name, "")) {
            ("", "") => Some(Figure::Records),
            ("dead", stage) => Some(Figure::DeadLetters(stage)),
            ("late", stage) => Some(Figure::LateRecords(stage)),
            ("own", rest) => rest.split_once('\0').map(|(stage, name)| Figure::Counter(stage, name)),
            _ => None,
        }
    }
}

/// The count of each figure that is not zero.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Figures(BTreeMap<String, u64>);

impl Figures {
    /// The count of one figure.
    pub fn get(&self, figure: Figure<'_>) -> u64 {
        self.0.get(&figure.name()).copied().unwrap_or(0)
    }

    /// Each figure with its count.
    pub fn iter(&self) -> impl Iterator<Item = (Figure<'_>, u64)> {
        self.0.iter().filter_map(|(name, count)| Some((Figure::named(name)?, *count)))
    }

    /// What has been counted since the figures were `earlier`.
    pub fn since(&self, earlier: &Figures) -> Figures {
        self.iter().map(|(figure, count)| (figure, count.saturating_sub(earlier.get(figure)))).collect()
    }
}

/// Adds up the counts of each figure.
impl<'a> FromIterator<(Figure<'a>, u64)> for Figures {
    fn from_iter<I: IntoIterator<Item = (Figure<'a>, u64)>>(counts: I) -> Figures {
        let mut figures = Figures::default();
        for (figure, count) in counts.into_iter().filter(|(_, count)| *count > 0) {
            let sum = figures.0.entry(figure.name()).or_default();
            *sum = sum.saturating_add(count);
        }
        figures
    }
}

/// A key that many of one task's records have.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FrequentKey {
    /// As it is stored, unless it is too long to report.
    pub key: Option<Vec<u8>>,
    /// Its share of the task's records, from 0 to 1.
    pub share: f32,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_name_makes_one_figure_look_like_another() {
        let all = [
            Figure::Records,
            Figure::DeadLetters(""),
            Figure::DeadLetters("late a"),
            Figure::LateRecords("records"),
            Figure::Counter("a", "b\0c d"),
            Figure::Counter("a b", ""),
        ];
        let counts = Vec::from_iter(all.into_iter().zip(1..));
        assert_eq!(Vec::from_iter(Figures::from_iter(counts.clone()).iter()), counts);
    }
}

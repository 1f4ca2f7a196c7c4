//! What one bucket holds for one feature.

use super::amount::Amount;
use super::number::ToNumber;
use super::schema::Aggregate;
use super::sketches::SketchRef;
use serde::{Deserialize, Serialize};

/// One record's value, or the aggregate of several. The small variants are the common ones.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Cell {
    #[default]
    Empty,
    Integer(i64),
    Float(f64),
    /// With a count of zero, it belongs to a [trace](Cell::of_trace).
    Integers {
        count: u64,
        total: i128,
    },
    Floats {
        count: u64,
        total: f64,
    },
    Sample(Box<Sample>),
    Decimals {
        count: u64,
        digits: i128,
        scale: u8,
    },
}

/// The values of a quantile, or the hashes of a distinct count. A few are kept as they are, and more in a sketch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Sample {
    pub values: Vec<f64>,
    /// There are several only while buckets are being merged.
    pub sketches: Vec<SketchRef>,
}

/// A sum or an extreme. Only a mean's `count` is ever more than one.
#[derive(Clone, Copy)]
pub(super) struct Total {
    count: u64,
    value: Amount,
}

impl Total {
    pub const EMPTY: Total = Total { count: 0, value: Amount::Integer(0) };

    #[inline(always)]
    pub fn and(self, other: Total, aggregate: Aggregate) -> Total {
        match aggregate {
            _ if other.count == 0 => self,
            _ if self.count == 0 => other,
            Aggregate::Sum => Total { count: 1, value: self.value.plus(other.value) },
            Aggregate::Mean => {
                Total { count: self.count.saturating_add(other.count), value: self.value.plus(other.value) }
            }
            Aggregate::Min if other.value.is_less_than(self.value) => other,
            Aggregate::Max if self.value.is_less_than(other.value) => other,
            _ => self,
        }
    }

    #[inline]
    pub fn and_all<'a>(self, cells: impl Iterator<Item = &'a Cell>, aggregate: Aggregate) -> Total {
        // Each aggregate gets a loop of its own, with no choice left in it.
        macro_rules! fold {
            ($aggregate:expr) => {{
                let mut total = self;
                for cell in cells {
                    total = total.and(cell.total(), $aggregate);
                }
                total
            }};
        }
        match aggregate {
            Aggregate::Sum => fold!(Aggregate::Sum),
            Aggregate::Mean => fold!(Aggregate::Mean),
            Aggregate::Min => fold!(Aggregate::Min),
            _ => fold!(Aggregate::Max),
        }
    }

    pub fn answer(self, aggregate: Aggregate) -> Option<Amount> {
        match aggregate {
            Aggregate::Sum => self.value.to_amount(),
            _ if self.count == 0 => None,
            Aggregate::Mean => (self.value.to_f64() / self.count as f64).to_amount(),
            _ => Some(self.value),
        }
    }
}

impl From<Total> for Cell {
    fn from(Total { count, value }: Total) -> Cell {
        match (count, value) {
            (0, _) => Cell::Empty,
            (1, Amount::Integer(wide)) if let Ok(integer) = wide.try_into() => Cell::Integer(integer),
            (1, Amount::Float(float)) => Cell::Float(float),
            (_, Amount::Integer(total)) => Cell::Integers { count, total },
            (_, Amount::Float(total)) => Cell::Floats { count, total },
            (_, Amount::Decimal(digits, scale)) => Cell::Decimals { count, digits, scale },
        }
    }
}

impl From<Option<Amount>> for Cell {
    fn from(number: Option<Amount>) -> Cell {
        number.map_or(Cell::Empty, |value| Total { count: 1, value }.into())
    }
}

impl Cell {
    /// Says that its bucket is the feature's [trace](super::trace::Trace). It adds nothing to any aggregate.
    pub fn of_trace(lacking_until_us: u64) -> Cell {
        Cell::Integers { count: 0, total: lacking_until_us.into() }
    }

    #[inline]
    pub fn lacking_until_us(&self) -> Option<u64> {
        if let Cell::Integers { count: 0, total } = *self { total.try_into().ok() } else { None }
    }

    #[inline(always)]
    pub fn total(&self) -> Total {
        match *self {
            Cell::Empty | Cell::Sample(_) => Total::EMPTY,
            Cell::Integer(integer) => Total { count: 1, value: Amount::Integer(integer.into()) },
            Cell::Float(float) => Total { count: 1, value: Amount::Float(float) },
            Cell::Integers { count, total } => Total { count, value: Amount::Integer(total) },
            Cell::Floats { count, total } => Total { count, value: Amount::Float(total) },
            Cell::Decimals { count, digits, scale } => Total { count, value: Amount::Decimal(digits, scale) },
        }
    }

    pub fn merge(&mut self, other: &Cell, aggregate: Aggregate) {
        *self = match (std::mem::take(self), other) {
            (own, Cell::Empty) => own,
            (Cell::Empty, _) => other.clone(),
            (own, _) if !aggregate.needs_sample() => own.total().and(other.total(), aggregate).into(),
            (own, _) => {
                let mut sample = Box::<Sample>::default();
                sample.add(&own);
                sample.add(other);
                if aggregate == Aggregate::Distinct {
                    sample.remove_repeats();
                }
                Cell::Sample(sample)
            }
        }
    }

    pub fn sketches(&self) -> &[SketchRef] {
        if let Cell::Sample(sample) = self { &sample.sketches } else { &[] }
    }
}

impl Aggregate {
    pub fn needs_sample(self) -> bool {
        matches!(self, Aggregate::Distinct | Aggregate::Quantile(_))
    }
}

impl Sample {
    #[inline(always)]
    pub fn add(&mut self, cell: &Cell) {
        match cell {
            Cell::Empty | Cell::Integers { count: 0, .. } => {}
            Cell::Integer(integer) => self.values.push(*integer as f64),
            Cell::Sample(other) => {
                self.values.extend(&other.values);
                self.sketches.extend(&other.sketches);
            }
            _ => self.values.push(cell.total().value.to_f64()),
        }
    }

    fn remove_repeats(&mut self) {
        self.values.sort_unstable_by_key(|hash| hash.to_bits());
        self.values.dedup();
    }

    /// The exact answer, for a sample that has no sketch.
    pub fn answer(&mut self, aggregate: Aggregate) -> Option<Amount> {
        if let Aggregate::Quantile(rank) = aggregate {
            let index = (rank * self.values.len().checked_sub(1)? as f64) as usize;
            return self.values.select_nth_unstable_by(index, f64::total_cmp).1.to_amount();
        }
        self.remove_repeats();
        self.values.len().to_amount()
    }
}

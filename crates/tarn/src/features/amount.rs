//! What features compute with: a [`Number`], or a decimal of another language's.

use super::number::{Number, ToNumber};
use serde::{Deserialize, Serialize};

/// It is stored as a [`Number`] is, with one more variant.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename = "Number")]
#[doc(hidden)]
pub enum Amount {
    Integer(i128),
    Float(f64),
    /// Its digits, and how many of them follow the point.
    Decimal(i128, u8),
}

impl Amount {
    /// A decimal becomes the nearest float.
    #[inline]
    pub fn rounded(self) -> Number {
        match self {
            Amount::Integer(integer) => Number::Integer(integer),
            Amount::Float(float) => Number::Float(float),
            Amount::Decimal(digits, scale) => Number::Float(digits as f64 / 10f64.powi(scale.into())),
        }
    }

    #[inline]
    pub fn to_f64(self) -> f64 {
        self.rounded().to_f64()
    }

    /// Integers of 64 bits cannot overflow this. Wider ones, and decimals, go on as a float if they do.
    #[inline]
    pub(super) fn plus(self, other: Amount) -> Amount {
        match (self, other) {
            (Amount::Integer(a), Amount::Integer(b)) if let Some(sum) = a.checked_add(b) => Amount::Integer(sum),
            (Amount::Decimal(..), _) | (_, Amount::Decimal(..))
                if let Some((a, b, scale)) = self.aligned(other)
                    && let Some(sum) = a.checked_add(b) =>
            {
                Amount::Decimal(sum, scale)
            }
            // Processors differ in the bits of the NaN that opposite infinities make.
            _ => Amount::Float(Some(self.to_f64() + other.to_f64()).filter(|sum| !sum.is_nan()).unwrap_or(f64::NAN)),
        }
    }

    #[inline]
    pub(super) fn is_less_than(self, other: Amount) -> bool {
        match (self, other) {
            (Amount::Integer(a), Amount::Integer(b)) => a < b,
            (Amount::Decimal(..), _) | (_, Amount::Decimal(..)) if let Some((a, b, _)) = self.aligned(other) => a < b,
            _ => self.to_f64() < other.to_f64(),
        }
    }

    /// The digits of both at one scale, if they are exact and fit.
    #[inline(never)]
    fn aligned(self, other: Amount) -> Option<(i128, i128, u8)> {
        let exact = |amount| match amount {
            Amount::Integer(integer) => Some((integer, 0)),
            Amount::Float(_) => None,
            Amount::Decimal(digits, scale) => Some((digits, scale)),
        };
        let (one, other) = (exact(self)?, exact(other)?);
        let scale = one.1.max(other.1);
        let widened = |(digits, own): (i128, u8)| digits.checked_mul(10i128.checked_pow((scale - own).into())?);
        Some((widened(one)?, widened(other)?, scale))
    }
}

impl From<Number> for Amount {
    #[inline]
    fn from(number: Number) -> Amount {
        match number {
            Number::Integer(integer) => Amount::Integer(integer),
            Number::Float(float) => Amount::Float(float),
        }
    }
}

impl ToNumber for Amount {
    fn to_number(self) -> Option<Number> {
        self.rounded().to_number()
    }

    #[inline]
    fn to_amount(self) -> Option<Amount> {
        Some(self).filter(|amount| !matches!(amount, Amount::Float(float) if float.is_nan()))
    }
}

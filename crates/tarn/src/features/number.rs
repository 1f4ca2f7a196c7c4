//! Numbers that stay exact for as long as they are integers.

use super::amount::Amount;
use serde::{Deserialize, Serialize};

/// What a feature takes from a record, and what it gives.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Number {
    /// A count, or a sum or an extreme of integers.
    Integer(i128),
    /// Anything else.
    Float(f64),
}

impl Number {
    /// The nearest float.
    #[inline]
    pub fn to_f64(self) -> f64 {
        match self {
            Number::Integer(integer) => integer as f64,
            Number::Float(float) => float,
        }
    }
}

/// Any integer, float or `bool`, or an `Option` of one.
pub trait ToNumber {
    /// `None` for a missing value or a NaN, which features leave out, as SQL leaves out a null.
    fn to_number(self) -> Option<Number>;

    #[doc(hidden)]
    #[inline]
    fn to_amount(self) -> Option<Amount>
    where
        Self: Sized,
    {
        self.to_number().map(Amount::from)
    }
}

impl ToNumber for Number {
    fn to_number(self) -> Option<Number> {
        Some(self).filter(|number| !matches!(number, Number::Float(float) if float.is_nan()))
    }
}

impl<N: ToNumber> ToNumber for Option<N> {
    fn to_number(self) -> Option<Number> {
        self?.to_number()
    }

    #[inline]
    fn to_amount(self) -> Option<Amount> {
        self?.to_amount()
    }
}

impl ToNumber for u128 {
    fn to_number(self) -> Option<Number> {
        Some(self.try_into().map_or(Number::Float(self as f64), Number::Integer))
    }
}

macro_rules! to_number {
    ($variant:ident: $($type:ty),+) => {$(
        impl ToNumber for $type {
            fn to_number(self) -> Option<Number> {
                Number::$variant(self as _).to_number()
            }
        }
    )+};
}

to_number!(Integer: bool, i8, i16, i32, i64, i128, isize, u8, u16, u32, u64, usize);
to_number!(Float: f32, f64);

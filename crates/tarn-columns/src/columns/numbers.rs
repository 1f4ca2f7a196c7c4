//! Reading numbers from columns of whatever type a tool has chosen.
//!
//! pandas makes floats of integers that may be null, and DuckDB makes them of sums. Such a number is taken if it is exact.

use super::read::in_words;
use super::{Builder, Reader};
use crate::misfit::Misfit;
use crate::types::Type;
use arrow_array::cast::AsArray;
use arrow_array::{Array, ArrayRef};
use arrow_buffer::{ArrowNativeType, Buffer, ScalarBuffer};
use arrow_schema::{DataType, TimeUnit};
use std::fmt;

#[derive(Clone, Copy)]
enum Number {
    /// So many digits of it are behind the point.
    Decimal(i128, u32),
    /// With the magnitude from which not all whole numbers can be told apart.
    Float(f64, f64),
}

type Numbers = Box<dyn Fn(usize) -> Number>;

/// The array's values and the size of each, if they are laid out as `plain` is.
pub(super) fn as_stored(plain: &Type, array: &ArrayRef) -> Option<(Buffer, usize)> {
    let size_bytes = plain.fixed_bytes().filter(|_| array.data_type().is_primitive())?;
    let (data, is_same) = (array.to_data(), Builder::new(plain).field("").data_type() == array.data_type());
    is_same.then(|| (data.buffers()[0].slice(data.offset() * size_bytes), size_bytes))
}

/// A timestamp is a number only for a field whose `name` says that it holds microseconds.
pub(super) fn reader(plain: &Type, name: &str, array: &ArrayRef) -> Option<Reader> {
    let (size_bytes, plain) = (plain.fixed_bytes()?, plain.clone());
    if let Some((bytes, _)) = as_stored(&plain, array) {
        return Some(Box::new(move |row, out| {
            out.extend_from_slice(&bytes[row * size_bytes..][..size_bytes]);
            Ok(())
        }));
    }
    if let Some(texts) = array.as_string_opt::<i32>().filter(|_| size_bytes == size_of::<u128>()).cloned() {
        return Some(Box::new(move |row, out| {
            let text = texts.value(row);
            let number = if let Type::Signed(_) = plain { text.parse().map(i128::cast_unsigned) } else { text.parse() };
            out.extend(number.map_err(|_| Misfit::new(format!("{text:?} is not {}", in_words(&plain))))?.to_le_bytes());
            Ok(())
        }));
    }
    let numbers = match (array.data_type(), &plain) {
        (DataType::Timestamp(unit, _), _) if plain == Type::Timestamp || name.ends_with("_us") => {
            microseconds(array, *unit)
        }
        (_, Type::Timestamp) => return None,
        _ => numbers(array)?,
    };
    Some(Box::new(move |row, out| {
        let number = numbers(row);
        let bytes = number.encoded_as(&plain).ok_or_else(|| Misfit::new(number.objection(&plain)))?;
        out.extend_from_slice(&bytes.to_le_bytes()[..size_bytes]);
        Ok(())
    }))
}

fn numbers(array: &ArrayRef) -> Option<Numbers> {
    fn whole<T: ArrowNativeType + Into<i128>>(array: &ArrayRef) -> Numbers {
        each(array, |number: T| Number::Decimal(number.into(), 0))
    }
    Some(match *array.data_type() {
        DataType::Int8 => whole::<i8>(array),
        DataType::Int16 => whole::<i16>(array),
        DataType::Int32 => whole::<i32>(array),
        DataType::Int64 => whole::<i64>(array),
        DataType::UInt8 => whole::<u8>(array),
        DataType::UInt16 => whole::<u16>(array),
        DataType::UInt32 => whole::<u32>(array),
        DataType::UInt64 => whole::<u64>(array),
        DataType::Float32 => each(array, |it: f32| Number::Float(widened(it), 2f64.powi(f32::MANTISSA_DIGITS as i32))),
        DataType::Float64 => each(array, |it: f64| Number::Float(it, 2f64.powi(f64::MANTISSA_DIGITS as i32))),
        DataType::Decimal128(_, scale @ 0..=38) => each(array, move |it: i128| Number::Decimal(it, scale as u32)),
        _ => return None,
    })
}

/// The shortest decimal that gives this float, as CSV or JSON would have it: 12.34, and not 12.34000015258789.
pub fn widened(narrow: f32) -> f64 {
    let exact = f64::from(narrow);
    if exact.fract() == 0.0 { exact } else { narrow.to_string().parse().unwrap_or(exact) }
}

fn microseconds(array: &ArrayRef, unit: TimeUnit) -> Numbers {
    let (factor, scale) = match unit {
        TimeUnit::Second => (1_000_000, 0),
        TimeUnit::Millisecond => (1000, 0),
        TimeUnit::Microsecond => (1, 0),
        TimeUnit::Nanosecond => (1, 3),
    };
    each(array, move |count: i64| Number::Decimal(i128::from(count) * factor, scale))
}

fn each<T: ArrowNativeType>(array: &ArrayRef, convert: impl Fn(T) -> Number + 'static) -> Numbers {
    let data = array.to_data();
    let values = ScalarBuffer::<T>::new(data.buffers()[0].clone(), data.offset(), data.len());
    Box::new(move |row| convert(values[row]))
}

impl Number {
    /// The low bytes of the result are its encoding.
    fn encoded_as(self, plain: &Type) -> Option<i128> {
        let fits = |number: &i128, bits: usize| matches!(number.unbounded_shr(bits as u32), 0 | -1);
        match *plain {
            Type::Float(4) => {
                let narrow = self.as_float() as f32;
                (narrow.is_finite() == self.as_float().is_finite()).then(|| narrow.to_bits().into())
            }
            Type::Float(_) => Some(self.as_float().to_bits().into()),
            Type::Unsigned(size_bytes) => self.as_whole().filter(|it| *it >= 0 && fits(it, size_bytes * 8)),
            _ => {
                self.as_whole().filter(|it| plain.fixed_bytes().is_some_and(|size_bytes| fits(it, size_bytes * 8 - 1)))
            }
        }
    }

    fn as_whole(self) -> Option<i128> {
        match self {
            Number::Decimal(digits, 0) => Some(digits),
            Number::Decimal(digits, scale) => (digits % 10i128.pow(scale) == 0).then(|| digits / 10i128.pow(scale)),
            Number::Float(number, limit) => (number.fract() == 0.0 && number.abs() < limit).then_some(number as i128),
        }
    }

    fn as_float(self) -> f64 {
        match self {
            Number::Decimal(digits, 0) => digits as f64,
            // A division would round twice.
            Number::Decimal(digits, scale) => format!("{digits}e-{scale}").parse().expect("that is a number"),
            Number::Float(number, _) => number,
        }
    }

    fn objection(self, plain: &Type) -> String {
        match self {
            Number::Float(number, limit)
                if number.is_finite() && number.abs() >= limit && !matches!(plain, Type::Float(_)) =>
            {
                format!("{self} is a float so large that it may have been rounded; write the column as integers")
            }
            _ => format!("{self} is not {}", in_words(plain)),
        }
    }
}

impl fmt::Display for Number {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Number::Decimal(digits, 0) = self { digits.fmt(f) } else { self.as_float().fmt(f) }
    }
}

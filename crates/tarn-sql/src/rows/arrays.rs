//! Between rows and Arrow's arrays. Only the columns that an expression reads or makes ever take this way.

use super::{Row, Slot, Value, double_of};
use crate::types::{DIGITS_MAX, Type};
use arrow::array::{Array, ArrayRef, AsArray, BinaryBuilder, BooleanArray, NullArray, PrimitiveArray, StringArray};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{
    ArrowPrimitiveType, Date32Type, Decimal128Type, Float64Type, Int64Type, TimestampMicrosecondType,
};
use arrow::error::ArrowError;
use std::sync::Arc;

pub fn array_of(rows: &[&Row], slot: &Slot) -> Result<ArrayRef, ArrowError> {
    let values = rows.iter().map(|row| row.get(slot.tag));
    let words = values.clone().map(|value| if let Some(Value::Word(word)) = value { Some(word) } else { None });
    Ok(match slot.kind {
        Type::Null | Type::Interval => Arc::new(NullArray::new(rows.len())),
        Type::Boolean => Arc::new(BooleanArray::from_iter(words.map(|word| word.map(|word| word != 0)))),
        Type::Integer { .. } => Arc::new(primitive::<Int64Type>(words)),
        Type::Double => Arc::new(primitive::<Float64Type>(words.map(|word| word.map(double_of)))),
        Type::Timestamp => Arc::new(primitive::<TimestampMicrosecondType>(words)),
        Type::Date => Arc::new(primitive::<Date32Type>(words.map(|word| word.map(|days| days as i32)))),
        Type::Decimal { .. } => {
            let digits = values.map(|value| if let Some(Value::Wide(wide)) = value { Some(wide) } else { None });
            Arc::new(primitive::<Decimal128Type>(digits).with_data_type(slot.kind.arrow()))
        }
        Type::Text => {
            let mut texts = BinaryBuilder::with_capacity(rows.len(), 16 * rows.len());
            values
                .for_each(|value| texts.append_option(if let Some(Value::Text(it)) = value { Some(it) } else { None }));
            Arc::new(StringArray::try_from_binary(texts.finish())?)
        }
    })
}

fn primitive<T: ArrowPrimitiveType>(values: impl Iterator<Item = Option<T::Native>>) -> PrimitiveArray<T> {
    values.collect()
}

/// An array whose type has been looked at once.
pub struct Cells<'a> {
    nulls: Option<NullBuffer>,
    values: Values<'a>,
}

enum Values<'a> {
    Nulls,
    Booleans(&'a BooleanArray),
    Words(&'a [i64]),
    Days(&'a [i32]),
    Doubles(&'a [f64]),
    Decimals(&'a [i128]),
    Texts(&'a StringArray),
}

impl<'a> Cells<'a> {
    pub fn of(array: &'a dyn Array, kind: Type) -> Result<Cells<'a>, ArrowError> {
        let values = match kind {
            Type::Null | Type::Interval => Values::Nulls,
            Type::Boolean => Values::Booleans(array.as_boolean()),
            Type::Integer { .. } => Values::Words(array.as_primitive::<Int64Type>().values()),
            Type::Timestamp => Values::Words(array.as_primitive::<TimestampMicrosecondType>().values()),
            Type::Date => Values::Days(array.as_primitive::<Date32Type>().values()),
            Type::Double => Values::Doubles(array.as_primitive::<Float64Type>().values()),
            Type::Decimal { .. } => {
                // Arrow's arithmetic checks only that a result fits in 128 bits.
                let decimals = array.as_primitive::<Decimal128Type>();
                decimals.validate_decimal_precision(DIGITS_MAX)?;
                Values::Decimals(decimals.values())
            }
            Type::Text => Values::Texts(array.as_string()),
        };
        Ok(Cells { nulls: array.logical_nulls(), values })
    }

    #[inline]
    pub fn get(&self, index: usize) -> Option<Value<'a>> {
        if self.nulls.as_ref().is_some_and(|nulls| nulls.is_null(index)) {
            return None;
        }
        Some(match self.values {
            Values::Nulls => return None,
            Values::Booleans(array) => Value::Word(array.value(index).into()),
            Values::Words(words) => Value::Word(words[index]),
            Values::Days(days) => Value::Word(days[index].into()),
            Values::Doubles(numbers) => Value::double(numbers[index]),
            Values::Decimals(digits) => Value::Wide(digits[index]),
            Values::Texts(array) => Value::Text(array.value(index).as_bytes()),
        })
    }
}

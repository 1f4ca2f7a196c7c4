//! The types of columns and expressions, and which of them mix.

use crate::refusal::{Result, refuse};
use arrow::datatypes::{DataType, IntervalUnit, TimeUnit};
use datafusion_sql::sqlparser::ast::{self, ExactNumberInfo, TimezoneInfo};
use std::fmt;

pub const DIGITS_MAX: u8 = 38;

/// An integer is always computed in 64 bits, and a decimal in 38 digits. A narrower type only checks its range.
///
/// A `Double` is always finite and never -0, so that its bits order and group it as its value does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Type {
    /// Of a bare `NULL`.
    Null,
    Boolean,
    Integer {
        bits: u8,
    },
    Decimal {
        digits: u8,
        scale: u8,
    },
    Double,
    Text,
    /// Microseconds since 1970, in UTC.
    Timestamp,
    Date,
    /// Only a literal has it.
    Interval,
}

pub const BIGINT: Type = Type::Integer { bits: 64 };

impl Type {
    pub fn decimal(scale: u8) -> Type {
        Type::Decimal { digits: DIGITS_MAX, scale }
    }

    pub fn parse(written: &ast::DataType) -> Result<Type> {
        use ast::DataType as Sql;
        Ok(match written {
            Sql::Boolean | Sql::Bool => Type::Boolean,
            Sql::TinyInt(None) => Type::Integer { bits: 8 },
            Sql::SmallInt(None) => Type::Integer { bits: 16 },
            Sql::Int(None) | Sql::Integer(None) => Type::Integer { bits: 32 },
            Sql::BigInt(None) => BIGINT,
            Sql::Decimal(size) | Sql::Numeric(size) => match *size {
                ExactNumberInfo::Precision(digits @ 1..=38) => Type::Decimal { digits: digits as u8, scale: 0 },
                ExactNumberInfo::PrecisionAndScale(digits @ 1..=38, scale) if (0..=digits as i64).contains(&scale) => {
                    Type::Decimal { digits: digits as u8, scale: scale as u8 }
                }
                _ => refuse!(
                    "{written} needs 1 to 38 digits, and how many of them follow the point, as in DECIMAL(18, 2)"
                ),
            },
            Sql::Double(ExactNumberInfo::None) | Sql::DoublePrecision => Type::Double,
            Sql::Text | Sql::Varchar(_) | Sql::String(None) => Type::Text,
            Sql::Timestamp(None | Some(3 | 6), TimezoneInfo::None) => Type::Timestamp,
            Sql::Date => Type::Date,
            _ => refuse!(
                "the type {written} is not supported; use BOOLEAN, INT, BIGINT, DECIMAL, DOUBLE, TEXT, TIMESTAMP or DATE"
            ),
        })
    }

    /// The type that the planner calls `planned`, if Tarn has it.
    pub fn of(planned: &DataType) -> Option<Type> {
        Some(match *planned {
            DataType::Null => Type::Null,
            DataType::Boolean => Type::Boolean,
            DataType::Int8 => Type::Integer { bits: 8 },
            DataType::Int16 => Type::Integer { bits: 16 },
            DataType::Int32 => Type::Integer { bits: 32 },
            DataType::Int64 => BIGINT,
            DataType::UInt64 => Type::decimal(0),
            DataType::Decimal128(digits, scale) => Type::Decimal { digits, scale: scale.try_into().ok()? },
            DataType::Float64 => Type::Double,
            DataType::Utf8 | DataType::Utf8View => Type::Text,
            DataType::Timestamp(_, None) => Type::Timestamp,
            DataType::Date32 => Type::Date,
            DataType::Interval(IntervalUnit::MonthDayNano) => Type::Interval,
            _ => return None,
        })
    }

    /// What it is computed as.
    pub fn arrow(self) -> DataType {
        match self {
            Type::Null => DataType::Null,
            Type::Boolean => DataType::Boolean,
            Type::Integer { .. } => DataType::Int64,
            Type::Decimal { scale, .. } => DataType::Decimal128(DIGITS_MAX, scale as i8),
            Type::Double => DataType::Float64,
            Type::Text => DataType::Utf8,
            Type::Timestamp => DataType::Timestamp(TimeUnit::Microsecond, None),
            Type::Date => DataType::Date32,
            Type::Interval => DataType::Interval(IntervalUnit::MonthDayNano),
        }
    }

    /// The type that has just its range.
    pub fn narrow_arrow(self) -> DataType {
        match self {
            Type::Integer { bits: 8 } => DataType::Int8,
            Type::Integer { bits: 16 } => DataType::Int16,
            Type::Integer { bits: 32 } => DataType::Int32,
            Type::Decimal { digits, scale } => DataType::Decimal128(digits, scale as i8),
            _ => self.arrow(),
        }
    }

    /// The widest type whose values are stored as its own are.
    pub fn widened(self) -> Type {
        match self {
            Type::Integer { .. } => BIGINT,
            Type::Decimal { scale, .. } => Type::decimal(scale),
            _ => self,
        }
    }

    pub fn is_number(self) -> bool {
        matches!(self, Type::Integer { .. } | Type::Decimal { .. } | Type::Double)
    }

    /// How many digits follow the point of an exact number.
    pub fn scale(self) -> u8 {
        if let Type::Decimal { scale, .. } = self { scale } else { 0 }
    }

    /// The type that both can be compared as.
    pub fn common(self, other: Type) -> Option<Type> {
        match (self.widened(), other.widened()) {
            (one, other) if one == other => Some(one),
            (Type::Null, it) | (it, Type::Null) => Some(it),
            (Type::Double, it) | (it, Type::Double) => it.is_number().then_some(Type::Double),
            (one, other) if one.is_number() && other.is_number() => Some(Type::decimal(one.scale().max(other.scale()))),
            (Type::Date, Type::Timestamp) | (Type::Timestamp, Type::Date) => Some(Type::Timestamp),
            _ => None,
        }
    }
}

/// Stored state goes by these words, so they must never change.
impl fmt::Display for Type {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(match *self {
            Type::Null => "NULL",
            Type::Boolean => "BOOLEAN",
            Type::Integer { bits: 8 } => "TINYINT",
            Type::Integer { bits: 16 } => "SMALLINT",
            Type::Integer { bits: 32 } => "INT",
            Type::Integer { .. } => "BIGINT",
            Type::Decimal { digits, scale } => return write!(out, "DECIMAL({digits}, {scale})"),
            Type::Double => "DOUBLE",
            Type::Text => "TEXT",
            Type::Timestamp => "TIMESTAMP",
            Type::Date => "DATE",
            Type::Interval => "INTERVAL",
        })
    }
}

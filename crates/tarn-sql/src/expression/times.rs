//! Functions of times, for any year. DataFusion's go through nanoseconds, which end in 2262.

use super::DAY_US;
use crate::types::Type;
use arrow::array::AsArray;
use arrow::datatypes::TimestampMicrosecondType;
use datafusion_expr::{ColumnarValue, Expr, Volatility, create_udf};
use datafusion_functions::utils::make_scalar_function;
use jiff::SignedDuration;
use jiff::civil::{Date, date};
use std::sync::Arc;

const EPOCH: Date = date(1970, 1, 1);
/// Dates and weekdays repeat after 400 years.
const CYCLE_DAYS: i64 = 146_097;

fn apply(name: &str, operand: Expr, function: impl Fn(i64) -> i64 + Send + Sync + 'static) -> Expr {
    let function = make_scalar_function(
        move |arrays| {
            let times = arrays[0].as_primitive::<TimestampMicrosecondType>();
            Ok(Arc::new(times.unary::<_, TimestampMicrosecondType>(&function)))
        },
        Vec::new(),
    );
    let (function, kind) = (Arc::new(move |operands: &[ColumnarValue]| function(operands)), Type::Timestamp.arrow());
    create_udf(name, vec![kind.clone()], kind, Volatility::Immutable, function).call(vec![operand])
}

/// The start of the time's week, month, quarter or year, if `unit` is one of those.
pub fn truncated_by_calendar(time: Expr, unit: &str) -> Option<Expr> {
    let days_into: fn(Date) -> i16 = match unit {
        "week" => |day| day.weekday().to_monday_zero_offset().into(),
        "month" => |day| i16::from(day.day()) - 1,
        "quarter" => |day| day.day_of_year() - date(day.year(), (day.month() - 1) / 3 * 3 + 1, 1).day_of_year(),
        "year" => |day| day.day_of_year() - 1,
        _ => return None,
    };
    Some(apply(&format!("start of {unit}"), time, move |us| {
        let days = us.div_euclid(DAY_US);
        let twin = EPOCH + SignedDuration::from_hours(24 * days.rem_euclid(CYCLE_DAYS));
        (days - i64::from(days_into(twin))).saturating_mul(DAY_US)
    }))
}

/// Halves go away from 1970.
pub fn rounded_to_milliseconds(time: Expr) -> Expr {
    apply("rounded to milliseconds", time, |us| us.saturating_add(500 * us.signum()) / 1000 * 1000)
}

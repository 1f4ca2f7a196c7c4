//! Keeps every `DOUBLE` finite and never -0. JSON has no infinity, and Arrow orders NaN and -0 by their bits.

use arrow::array::{AsArray, Float64Array};
use arrow::datatypes::{DataType, Float64Type};
use datafusion_common::{DataFusionError, Result};
use datafusion_expr::{ColumnarValue, Expr, Volatility, create_udf};
use datafusion_functions::utils::make_scalar_function;
use std::sync::Arc;

/// No double so large has a fraction.
const WHOLE_FROM: f64 = (1u64 << 52) as f64;

fn apply(
    name: &str,
    operand: Expr,
    function: impl Fn(&Float64Array) -> Result<Float64Array> + Send + Sync + 'static,
) -> Expr {
    let function = make_scalar_function(move |arrays| Ok(Arc::new(function(arrays[0].as_primitive())?)), Vec::new());
    let function = Arc::new(move |operands: &[ColumnarValue]| function(operands));
    create_udf(name, vec![DataType::Float64], DataType::Float64, Volatility::Immutable, function).call(vec![operand])
}

pub fn finite(operand: Expr) -> Expr {
    apply("finite", operand, |numbers| {
        numbers.try_unary::<_, Float64Type, _>(|number| match number.is_finite() {
            true => Ok(number + 0.0),
            false => Err(DataFusionError::Execution(format!(
                "a result is {number}, as of a division by zero or an overflow"
            ))),
        })
    })
}

pub fn finite_or_null(operand: Expr) -> Expr {
    apply("finite_or_null", operand, |numbers| {
        Ok(numbers.unary_opt(|number| number.is_finite().then_some(number + 0.0)))
    })
}

/// Halves go away from zero. DataFusion would take 2.675 for one, though the nearest double is below that.
pub fn rounded(operand: Expr, scale: u8) -> Expr {
    let factor = 10f64.powi(scale.into());
    let round = move |number: f64| {
        let scaled = number * factor;
        let is_short_of_half = scaled.fract().abs() == 0.5 && number.mul_add(factor, -scaled) * number < 0.0;
        match scaled.abs() < WHOLE_FROM {
            true => (if is_short_of_half { scaled.trunc() } else { scaled.round() }) / factor + 0.0,
            false => number,
        }
    };
    apply(&format!("rounded_to_{scale}"), operand, move |numbers| Ok(numbers.unary(round)))
}

pub fn rounded_to_even(operand: Expr) -> Expr {
    apply("rounded_to_even", operand, |numbers| Ok(numbers.unary(f64::round_ties_even)))
}

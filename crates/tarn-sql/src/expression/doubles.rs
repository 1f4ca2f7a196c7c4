//! Keeps every `DOUBLE` finite and never -0. JSON has no infinity, and Arrow orders NaN and -0 by their bits.

use arrow::array::{AsArray, Float64Array};
use arrow::datatypes::{DataType, Float64Type};
use datafusion_common::{DataFusionError, Result};
use datafusion_expr::{ColumnarValue, Expr, Volatility, create_udf};
use datafusion_functions::utils::make_scalar_function;
use std::sync::Arc;

fn apply(name: &str, operand: Expr, function: fn(&Float64Array) -> Result<Float64Array>) -> Expr {
    let function = make_scalar_function(move |arrays| Ok(Arc::new(function(arrays[0].as_primitive())?)), Vec::new());
    let function = Arc::new(move |operands: &[ColumnarValue]| function(operands));
    create_udf(name, vec![DataType::Float64], DataType::Float64, Volatility::Immutable, function).call(vec![operand])
}

pub fn finite(operand: Expr) -> Expr {
    apply("finite", operand, |numbers| {
        numbers.try_unary::<_, Float64Type, _>(|number| match number.is_finite() {
            true => Ok(number + 0.0),
            false => Err(DataFusionError::Execution(format!("a result is {number}, as of a division by zero or an overflow"))),
        })
    })
}

pub fn finite_or_null(operand: Expr) -> Expr {
    apply("finite_or_null", operand, |numbers| Ok(numbers.unary_opt(|number| number.is_finite().then_some(number + 0.0))))
}

pub fn rounded_to_even(operand: Expr) -> Expr {
    apply("rounded_to_even", operand, |numbers| Ok(numbers.unary(f64::round_ties_even)))
}

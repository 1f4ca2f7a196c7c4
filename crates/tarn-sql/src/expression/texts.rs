//! Functions of text whose rules in Arrow are not DuckDB's.

use crate::types::Type;
use arrow::array::{AsArray, StringArray};
use arrow::datatypes::DataType;
use datafusion_common::{DataFusionError, Result};
use datafusion_expr::{ColumnarValue, Expr, Volatility, create_udf, lit};
use datafusion_functions::utils::make_scalar_function;
use regex::Regex;
use std::borrow::Cow;
use std::sync::{Arc, LazyLock};

/// Unicode's separators of words.
const SPACES: &str = " \u{a0}\u{1680}\u{2000}\u{2001}\u{2002}\u{2003}\u{2004}\u{2005}\u{2006}\u{2007}\u{2008}\u{2009}\u{200a}\
                      \u{202f}\u{205f}\u{3000}";

/// Of the spellings that Arrow takes, those that DuckDB takes too.
static BOOLEAN: LazyLock<Regex> = LazyLock::new(|| valid("(?i-u)^(t|true|y|yes|1|f|false|n|no|0)$"));
static TIME: LazyLock<Regex> = LazyLock::new(|| {
    valid(r"(?-u)^\s*\d+-\d\d?-\d\d?([T ]\d\d:\d\d(Z|:[0-5]\d(\.\d+)?(Z| ?[+-][\d:]+| [\w/+-]+)?)?)?\s*$")
});

fn valid(pattern: &str) -> Regex {
    Regex::new(pattern).expect("it is valid")
}

pub fn apply(
    name: &str,
    operand: Expr,
    function: impl Fn(&StringArray) -> Result<StringArray> + Send + Sync + 'static,
) -> Expr {
    let function = make_scalar_function(move |arrays| Ok(Arc::new(function(arrays[0].as_string())?)), Vec::new());
    let function = Arc::new(move |operands: &[ColumnarValue]| function(operands));
    create_udf(name, vec![DataType::Utf8], DataType::Utf8, Volatility::Immutable, function).call(vec![operand])
}

/// The arguments of a `trim`, with the characters that it takes by default.
pub fn or_spaces(mut arguments: Vec<Expr>) -> Vec<Expr> {
    arguments.resize(2, lit(SPACES));
    arguments
}

/// Each letter by itself, so `İ` becomes `i`.
pub fn lowered(operand: Expr) -> Expr {
    fn lower(text: &str) -> Cow<'_, str> {
        match text.is_ascii() {
            true if !text.bytes().any(|it| it.is_ascii_uppercase()) => text.into(),
            true => text.to_ascii_lowercase().into(),
            false => text.chars().filter_map(|letter| letter.to_lowercase().next()).collect(),
        }
    }
    apply("lowered", operand, |texts| Ok(texts.iter().map(|text| text.map(lower)).collect()))
}

/// Lets only such texts through to a cast as may spell a boolean, a date or a time. Arrow would take `fa` for false.
pub fn spelling(operand: Expr, kind: Type, is_lenient: bool) -> Expr {
    let form = if kind == Type::Boolean { &BOOLEAN } else { &TIME };
    apply(&format!("spelling of {kind} {is_lenient}"), operand, move |texts| {
        let checked = texts.iter().map(|text| match text {
            Some(text) if !form.is_match(text) && is_lenient => Ok(None),
            Some(text) if !form.is_match(text) => Err(DataFusionError::Execution(format!("'{text}' is no {kind}"))),
            _ => Ok(text),
        });
        checked.collect()
    })
}

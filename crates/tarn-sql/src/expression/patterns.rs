//! `regexp_extract`. DataFusion's own gives a list, which leaves out the groups that have not matched.

use crate::refusal::{Refusal, Result};
use arrow::array::{AsArray, StringArray};
use arrow::datatypes::DataType;
use datafusion_expr::{ColumnarValue, Expr, Volatility, create_udf};
use datafusion_functions::utils::make_scalar_function;
use regex::Regex;
use std::sync::Arc;

/// The text of this group in the first match, which is empty if there is none.
pub fn extracted(subject: Expr, pattern: &str, group: usize) -> Result<Expr> {
    let regex = Regex::new(pattern).map_err(Refusal::new)?;
    let extract = move |texts: &StringArray| {
        let mut groups = regex.capture_locations();
        let mut find = |text| regex.captures_read(&mut groups, text).and_then(|_| groups.get(group));
        StringArray::from_iter(
            texts.iter().map(|text| text.map(|it| find(it).map_or("", |(start, end)| &it[start..end]))),
        )
    };
    let function = make_scalar_function(move |arrays| Ok(Arc::new(extract(arrays[0].as_string()))), Vec::new());
    let function = Arc::new(move |operands: &[ColumnarValue]| function(operands));
    let name = format!("group {group} of {pattern}");
    Ok(create_udf(&name, vec![DataType::Utf8], DataType::Utf8, Volatility::Immutable, function).call(vec![subject]))
}

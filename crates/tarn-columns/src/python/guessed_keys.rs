//! Imported keys for which the job's code has no hint. One of a wrong type would be stored, and never be found.

use super::{Hint, Hints, split};
use crate::misfit::Misfit;
use arrow_schema::DataType;
use tarn_plan::python_values::*;

const REMEDY: &str = "and the job's code does not say which its keys are; give key_by a field's name or a function with a \
                      return type, and a MapState its types";

impl Hints {
    /// The fields of the job's classes that are no plain values, but that a file has as text: enums, UUIDs and decimals.
    pub(crate) fn lookalikes(&self) -> Vec<Hint> {
        let fields =
            self.classes.iter().flat_map(|class| if let Hint::Object(_, fields) = class { &fields[..] } else { &[] });
        fields
            .filter_map(
                |(_, it)| if let Hint::Wrapper(_, inner) = it.required() { Some((**inner).clone()) } else { None },
            )
            .collect()
    }
}

/// Refuses a column that stands for several of Python's types.
pub fn check_key_column(column: &DataType) -> Result<(), Misfit> {
    match (column, Hint::of_column(column)) {
        (DataType::Struct(fields), Hint::Tuple(_)) => fields.iter().try_for_each(|it| check_key_column(it.data_type())),
        (DataType::Utf8 | DataType::Binary | DataType::Float64, _) | (_, Hint::Int | Hint::Bool) => Ok(()),
        _ => Err(Misfit::new(format!("its type, {column}, could stand for several of Python's, {REMEDY}"))),
    }
}

/// Refuses a stored key with text or bytes in it that could stand for one of the [`lookalikes`](Hints::lookalikes).
pub fn check_key(key: &[u8], is_bare_text: bool, lookalikes: &[Hint]) -> Result<(), Misfit> {
    let (tag, bytes, parts) = match split(key).filter(|_| !is_bare_text) {
        Some((head, parts)) => (head.tag, head.bytes, parts),
        None => (TEXT, key, Vec::new()),
    };
    let text = if tag == TEXT { str::from_utf8(bytes).unwrap_or_default() } else { "" };
    let is_uuid = tag == BYTES && bytes.len() == 16 || text.split('-').map(str::len).eq([8, 4, 4, 4, 12]);
    for lookalike in lookalikes {
        let kind = match lookalike {
            Hint::OneOf(names) if names.iter().any(|name| name.eq_ignore_ascii_case(text)) => "an Enum",
            Hint::Bytes if is_uuid => "a UUID",
            Hint::Decimal if tag == FLOAT || text.contains('.') && text.parse::<f64>().is_ok() => "a Decimal",
            _ => continue,
        };
        return Err(Misfit::new(format!("it could be a plain value or {kind}, {REMEDY}")));
    }
    parts.into_iter().try_for_each(|part| check_key(part, false, lookalikes))
}

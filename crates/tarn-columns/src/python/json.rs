//! JSON for the Python values of which no hint says anything.

use super::restore::{put_dict, put_float, put_integer};
use super::split;
use rmpv::Value;
use tarn_plan::python_values::*;

/// An object is shown as the list of its parts.
pub(super) fn of_value(value: &[u8]) -> Option<Value> {
    let (head, parts) = split(value)?;
    Some(match head.tag {
        NONE => Value::Nil,
        FALSE | TRUE => (head.tag == TRUE).into(),
        NATURAL => head.number.into(),
        NEGATIVE => (!head.number.cast_signed()).into(),
        FLOAT => f64::from_le_bytes(*head.bytes.first_chunk()?).into(),
        TEXT | HUGE => str::from_utf8(head.bytes).ok()?.into(),
        BYTES => head.bytes.into(),
        DICT => {
            let name = |key: Value| if key.is_str() { key } else { key.to_string().into() };
            let entries = parts.chunks(2).map(|entry| Some((name(of_value(entry[0])?), of_value(entry[1])?)));
            Value::Map(entries.collect::<Option<_>>()?)
        }
        _ => Value::Array(parts.into_iter().map(of_value).collect::<Option<_>>()?),
    })
}

/// In a key, an array is a tuple.
pub(super) fn put_value(json: &Value, is_key: bool, out: &mut Vec<u8>) {
    match json {
        Value::Boolean(truth) => out.push(if *truth { TRUE } else { FALSE }),
        _ if let Some(number) = json.as_u64() => put_head(NATURAL, number, out),
        _ if let Some(number) = json.as_i64() => put_integer(number, out),
        _ if let Some(number) = json.as_f64() => put_float(number, is_key, out),
        Value::String(text) => put_field(TEXT, text.as_bytes(), out),
        Value::Array(items) => {
            put_head(if is_key { TUPLE } else { LIST }, items.len() as u64, out);
            items.iter().for_each(|item| put_value(item, is_key, out));
        }
        Value::Map(entries) => {
            let encode = |(key, value): &(Value, Value)| {
                let mut entry = Vec::new();
                [key, value].into_iter().for_each(|part| put_value(part, is_key, &mut entry));
                entry
            };
            put_dict(entries.iter().map(encode).collect(), is_key, out);
        }
        _ => out.push(NONE),
    }
}

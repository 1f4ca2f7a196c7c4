//! The values that the server would change without a word, if it were given them as they are.
//!
//! It fills a `bytea` with the text of whatever JSON it gets, drops the fields that a composite type lacks, takes each list
//! in a list for a dimension, cuts a `name` short, and guesses at [times](super::times). And it would refuse 250.0 as an
//! integer, though its own `INSERT` rounds that.

use super::{integers, times};
use serde_json::value::{RawValue, to_raw_value};
use std::collections::BTreeMap;
use std::fmt::Write;
use tokio_postgres::types::{Field, Kind, Type};

const NAME_BYTES_MAX: usize = 63;
/// Those of 32 bits, around which the server wraps any other number.
const UNSIGNED: [Type; 3] = [Type::OID, Type::XID, Type::CID];

/// A JSON array of these `records`, fit for a table with these `columns`, or why one of them cannot be made so.
/// `are_respelt` says that some of their fields are not spelt as their columns are.
pub(super) fn array_of(records: &[&str], columns: &[Field], are_respelt: bool) -> Result<String, String> {
    let all_need_care = are_respelt || columns.iter().any(|column| needs_care(column.type_()));
    let has_integers = columns.iter().any(|column| integers::TYPES.contains(without_domains(column.type_())));
    let mut array = String::from("[");
    for (index, record) in records.iter().enumerate() {
        array.extend((index > 0).then_some(','));
        match all_need_care || has_integers && integers::may_need_rounding(record) {
            true => array.push_str(fit_object(record, columns)?.get()),
            false => array.push_str(record),
        }
    }
    Ok(array + "]")
}

/// The column for one of a record's `fields`. The server has lowered the name of one that was declared without quotes.
pub(super) fn column_for<'a, 'c>(
    field: &str,
    fields: impl Iterator<Item = &'a String>,
    columns: &'c [Field],
) -> Option<&'c Field> {
    let named = |name: &str| columns.iter().find(|column| column.name() == name);
    let is_alone = || fields.filter(|it| it.eq_ignore_ascii_case(field)).count() == 1;
    named(field).or_else(|| named(&field.to_ascii_lowercase()).filter(|_| is_alone()))
}

/// Which of a record's `fields` fills this `column`.
pub(super) fn field_for<'a>(
    column: &str,
    fields: impl Iterator<Item = &'a String> + Clone,
    columns: &[Field],
) -> Option<&'a String> {
    let fills = |field: &&String| column_for(field, fields.clone(), columns).is_some_and(|it| it.name() == column);
    fields.clone().filter(|field| field.eq_ignore_ascii_case(column)).find(fills)
}

fn needs_care(wanted: &Type) -> bool {
    match wanted.kind() {
        Kind::Domain(inner) | Kind::Range(inner) | Kind::Multirange(inner) => needs_care(inner),
        Kind::Array(_) | Kind::Composite(_) => true,
        _ => {
            [Type::BYTEA, Type::INTERVAL, Type::NAME, Type::CHAR, Type::MONEY].contains(wanted)
                || UNSIGNED.contains(wanted)
                || times::TYPES.contains(wanted)
        }
    }
}

pub(super) fn without_domains(wanted: &Type) -> &Type {
    if let Kind::Domain(inner) = wanted.kind() { without_domains(inner) } else { wanted }
}

fn fit_object(object: &str, columns: &[Field]) -> Result<Box<RawValue>, String> {
    let fields: BTreeMap<String, &RawValue> = serde_json::from_str(object).map_err(|error| error.to_string())?;
    let mut fitted = BTreeMap::new();
    for (name, value) in &fields {
        let column = column_for(name, fields.keys(), columns);
        let column = column.ok_or_else(|| format!("its type has no place for the field {name:?}"))?;
        fitted.insert(column.name(), fit(value, column.type_()).map_err(|why| format!("field {name:?}: {why}"))?);
    }
    Ok(raw(&fitted))
}

fn fit(value: &RawValue, wanted: &Type) -> Result<Box<RawValue>, String> {
    let (json, wanted) = (value.get(), without_domains(wanted));
    match wanted.kind() {
        _ if integers::TYPES.contains(wanted) => {
            Ok(integers::rounded(json).map_or_else(|| value.to_owned(), |it| raw(&it)))
        }
        _ if json == "null" || !needs_care(wanted) => Ok(value.to_owned()),
        Kind::Composite(fields) if json.starts_with('{') => fit_object(json, fields),
        Kind::Array(inner) if json.starts_with('[') => fit_list(json, without_domains(inner)),
        Kind::Range(_) if json.starts_with('[') => check_text(json, wanted).map(|()| value.to_owned()),
        _ if *wanted == Type::BYTEA => fit_bytes(value),
        _ if (*wanted == Type::MONEY || UNSIGNED.contains(wanted)) && !json.starts_with('"') => {
            check_text(json, wanted).map(|()| value.to_owned())
        }
        _ => {
            let text: String = serde_json::from_str(json).map_err(|_| format!("it is no {wanted}; give it as text"))?;
            check_text(&text, wanted)?;
            let signed = times::with_inner_signs(&text).filter(|_| *wanted == Type::INTERVAL);
            Ok(signed.map_or_else(|| value.to_owned(), |signed| raw(&signed)))
        }
    }
}

fn fit_list(list: &str, element: &Type) -> Result<Box<RawValue>, String> {
    let items: Vec<&RawValue> = serde_json::from_str(list).map_err(|error| error.to_string())?;
    if [Type::JSON, Type::JSONB].contains(element) {
        // Only an array's own syntax can say that a list is an element.
        let quoted = |item: &RawValue| match item.get() {
            "null" => "NULL".to_owned(),
            json => format!("\"{}\"", json.replace('\\', r"\\").replace('"', "\\\"")),
        };
        return Ok(raw(&format!("{{{}}}", Vec::from_iter(items.into_iter().map(quoted)).join(","))));
    }
    let fit_item = |item: &RawValue| {
        let Some(inside) = item.get().strip_prefix('[') else { return fit(item, element) };
        match fit(item, element) {
            Ok(fitted) if needs_care(element) => Ok(fitted),
            // A list that is no element is a further dimension.
            _ if inside.trim_ascii_start() == "]" => Err("an array cannot hold an empty list".to_owned()),
            _ => fit_list(item.get(), element),
        }
    };
    Ok(raw(&items.into_iter().map(fit_item).collect::<Result<Vec<_>, _>>()?))
}

/// Checks a value that is in the server's own syntax.
fn check_text(text: &str, wanted: &Type) -> Result<(), String> {
    let wanted = without_domains(wanted);
    let check_part = |part: &str, wanted: &Type| match part.trim_ascii() {
        absent if absent.is_empty() || ["null", "empty"].iter().any(|it| absent.eq_ignore_ascii_case(it)) => Ok(()),
        _ => check_text(part, wanted),
    };
    match wanted.kind() {
        Kind::Array(inner) | Kind::Range(inner) | Kind::Multirange(inner) => {
            // An array may begin with its bounds.
            let start = text.find('{').filter(|_| matches!(wanted.kind(), Kind::Array(_))).unwrap_or(0);
            let marks = if matches!(wanted.kind(), Kind::Array(_)) { "{,}" } else { "{[(,)]}" };
            split(&text[start..], marks).iter().try_for_each(|part| check_part(part, inner))
        }
        Kind::Composite(fields) => {
            let parts = split(text, "(,)");
            parts.iter().skip(1).zip(fields).try_for_each(|(part, field)| check_part(part, field.type_()))
        }
        _ if times::TYPES.contains(wanted) => times::check(text, wanted),
        _ if UNSIGNED.contains(wanted) && text.trim_ascii().parse::<u32>().is_err() => {
            Err(format!("{text} is beyond the range of an {wanted}"))
        }
        _ if *wanted == Type::MONEY && has_stray_comma(text) => {
            Err(format!("money would drop the comma of {text:?}; write a number"))
        }
        _ if *wanted == Type::NAME && text.len() > NAME_BYTES_MAX || *wanted == Type::CHAR && text.len() > 1 => {
            Err(format!("a {wanted} would cut it short"))
        }
        _ => Ok(()),
    }
}

/// Whether it has a comma that does not set off thousands.
fn has_stray_comma(amount: &str) -> bool {
    let is_thousands = |rest: &str| rest.bytes().take_while(u8::is_ascii_digit).count() == 3;
    !amount.split(',').skip(1).all(is_thousands) || amount.split_once('.').is_some_and(|(_, cents)| cents.contains(','))
}

/// The parts of an array, a range or a composite value that lie between `marks`, without their quotes.
fn split(text: &str, marks: &str) -> Vec<String> {
    let (mut parts, mut part, mut is_quoted) = (Vec::new(), String::new(), false);
    let mut letters = text.chars().peekable();
    while let Some(letter) = letters.next() {
        match letter {
            '\\' => part.extend(letters.next()),
            '"' if is_quoted && letters.next_if_eq(&'"').is_some() => part.push('"'),
            '"' => is_quoted = !is_quoted,
            _ if !is_quoted && marks.contains(letter) => parts.push(std::mem::take(&mut part)),
            _ => part.push(letter),
        }
    }
    parts.push(part);
    parts
}

/// Takes a list of bytes, `\x` and their hex digits, or any other text as its UTF-8.
fn fit_bytes(value: &RawValue) -> Result<Box<RawValue>, String> {
    let bytes = match serde_json::from_str::<String>(value.get()) {
        Ok(text) if text.starts_with(r"\x") => return Ok(value.to_owned()),
        Ok(text) => text.into_bytes(),
        Err(_) => serde_json::from_str(value.get()).map_err(|_| "it is neither text nor a list of bytes")?,
    };
    let mut hex = String::from(r"\x");
    bytes.iter().for_each(|byte| write!(hex, "{byte:02x}").expect("a string takes any text"));
    Ok(raw(&hex))
}

fn raw(value: &impl serde::Serialize) -> Box<RawValue> {
    to_raw_value(value).expect("it is made of JSON and text")
}

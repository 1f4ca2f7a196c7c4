//! The hash by which a live job knows a record that its backfill has counted.
//!
//! It is taken of the record's JSON, and leaves out what a trip through a file may change: the order of fields, nulls, the
//! offset that a time is written with, and the difference between 1 and 1.0. Savepoints have it, so it must never change.

use super::wire::Examined;
use crate::Error;
use crate::encoding::{Data, fingerprint};
use crate::format::Decode;
use crate::format::row::{Cell, Conventions, Misfit, Row};
use jiff::tz::Offset;
use xxhash_rust::xxh3::xxh3_64_with_seed as hash;

const ENVELOPE: [&str; 6] = ["key", "value", "headers", "timestamp_ms", "partition", "offset"];

/// Gives the record's identity, and the time in its `time_field` if one is named.
pub(crate) fn examine<T: Data>(
    format: &impl Decode<T>,
    record: &T,
    time_field: Option<&str>,
    conventions: &Conventions,
) -> Result<Examined, Error> {
    if let Some(json) = format.json_of(record) {
        return examine_json(&json, time_field, conventions);
    }
    let print = fingerprint::of_json(record);
    match serde_json::to_vec(record) {
        // In JSON, a hash set looks like a list.
        Ok(json) if print.has_unordered => {
            Ok(Examined { identity: print.hash, ..examine_json(&json, time_field, conventions)? })
        }
        Ok(json) => examine_json(&json, time_field, conventions),
        Err(_) if time_field.is_none() => Ok(Examined { time_us: 0, identity: fingerprint::of_value(record) }),
        Err(error) => Err(error.into()),
    }
}

fn examine_json(json: &[u8], time_field: Option<&str>, conventions: &Conventions) -> Result<Examined, Error> {
    let cell = Cell::of_json(str::from_utf8(json)?)?;
    let whole = Row::new(&cell, conventions);
    // A file does not have the place of a message.
    let record = whole.fields().map(Row::name).eq(ENVELOPE).then(|| whole.column("value")).flatten().unwrap_or(whole);
    let time_us = time_field.map(|name| {
        let lacking = "the job's records lack it, so the live job could not tell which ones the backfill has counted; give \
                       --time one of their fields";
        record.column(name).ok_or_else(|| Misfit::new(lacking)).and_then(Row::any_time_us).map_err(|it| it.within(name))
    });
    Ok(Examined { time_us: time_us.transpose()?.unwrap_or(0), identity: identity_of(record) })
}

fn identity_of(value: Row<'_>) -> u64 {
    match value.cell {
        Cell::Boolean(truth) => 1 + u64::from(*truth),
        Cell::Number(_) if let Some(number) = value.whole_number() => hash(&number.to_le_bytes(), 1),
        Cell::Number(digits) => hash(digits.as_bytes(), 2),
        Cell::Text(text) => match value.time().and_then(|(time, at)| at.unwrap_or(Offset::UTC).to_timestamp(time).ok())
        {
            Some(instant) => hash(&instant.as_microsecond().to_le_bytes(), 3),
            // A column of decimals has one scale for all its rows.
            None if text.contains('.') && text.parse::<f64>().is_ok() => {
                hash(text.trim_end_matches('0').trim_end_matches('.').as_bytes(), 4)
            }
            None => hash(text.as_bytes(), 4),
        },
        Cell::List(items) => {
            items.iter().fold(5, |all, item| hash(&identity_of(value.at("", item)).to_le_bytes(), all))
        }
        Cell::Fields(_) => {
            let fields = value.fields().filter(|field| !field.is_empty());
            fields.map(|field| hash(field.name().as_bytes(), identity_of(field))).fold(6, u64::wrapping_add)
        }
        _ => 0,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn identity(json: &str) -> u64 {
        examine_json(json.as_bytes(), None, &Conventions::default()).unwrap().identity
    }

    #[test]
    fn a_trip_through_a_file_changes_no_identity_and_no_release_does() {
        let sent = identity(r#"{"id":1,"at":"2030-01-01T02:00:00+02:00","price":"1.5","tags":["a","b"]}"#);
        let saved = identity(r#"{"tags":["a","b"],"price":"1.50","note":null,"at":"2030-01-01T00:00:00Z","id":1.0}"#);
        assert_eq!([sent, saved], [15_105_925_373_016_333_093; 2]);
    }

    #[test]
    fn values_that_change_places_make_another_identity() {
        assert_ne!(identity(r#"{"from":1,"to":2}"#), identity(r#"{"from":2,"to":1}"#));
        assert_ne!(identity("[1,2]"), identity("[2,1]"));
    }
}

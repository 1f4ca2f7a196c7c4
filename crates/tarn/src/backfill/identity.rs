//! The hashes by which a live job knows a record that its backfill has counted. Savepoints have them, so they must never change.
//!
//! A record's *identity* is taken of its JSON, and leaves out what a trip through a file changes as a rule: the order of
//! fields, nulls and empty text, the offset that a time is written with, and the difference between 1 and 1.0.
//! Its *likeness* is taken only of what even a careless export keeps: its id, or else its text.

use super::wire::Matching;
use crate::encoding::{Data, fingerprint};
use crate::format::Decode;
use crate::format::row::{Cell, Conventions, Misfit, Row};
use jiff::tz::Offset;
use std::collections::BTreeSet;
use xxhash_rust::xxh3::xxh3_64_with_seed as hash;

const ENVELOPE: [&str; 6] = ["key", "value", "headers", "timestamp_ms", "partition", "offset"];

/// A record as JSON.
pub(crate) struct Shown {
    json: Vec<u8>,
    /// If it has a map or a set, whose order must not count, or has no JSON.
    fingerprint: Option<u64>,
    /// If its source is timed.
    pub event_us: Option<u64>,
}

pub(crate) struct Hashed {
    pub identity: u64,
    /// It is 0 if the record has nothing of the kind.
    pub likeness: u64,
    /// The hashes of its own fields' names, null or not.
    pub names: Vec<u64>,
    /// The hashes of the paths to the fields that its identity is taken of, at any depth.
    pub paths: Vec<u64>,
}

impl Shown {
    pub fn of<T: Data>(format: &impl Decode<T>, record: &T, event_us: Option<u64>) -> Shown {
        if let Some(json) = format.json_of(record) {
            return Shown { json, fingerprint: None, event_us };
        }
        let print = fingerprint::of_row(record);
        match serde_json::to_vec(record) {
            // In JSON, a hash set looks like a list.
            Ok(json) => Shown { json, fingerprint: print.has_unordered.then_some(print.hash), event_us },
            Err(_) => Shown { json: Vec::new(), fingerprint: Some(fingerprint::of_value(record)), event_us },
        }
    }

    fn read_in<T>(&self, conventions: &Conventions, read: impl FnOnce(Row<'_>) -> T) -> T {
        let text = String::from_utf8_lossy(&self.json);
        // JSON that is nested too deeply is hashed as it is.
        let cell = Cell::of_json(&text).unwrap_or(Cell::Text(text.as_ref().into()));
        let whole = Row::new(&cell, conventions);
        // A file does not have the place of a message.
        read(whole.fields().map(Row::name).eq(ENVELOPE).then(|| whole.column("value")).flatten().unwrap_or(whole))
    }

    fn read<T>(&self, read: impl FnOnce(Row<'_>) -> T) -> T {
        self.read_in(&Conventions::default(), read)
    }

    pub fn time_in(&self, field: &str, conventions: &Conventions) -> Result<u64, Misfit> {
        let lacking = "the job's records lack it, so the live job could not tell which ones the backfill has counted; give \
                       --time one of their fields";
        let time_us = |record: Row<'_>| record.column(field).ok_or_else(|| Misfit::new(lacking))?.any_time_us();
        self.read_in(conventions, time_us).map_err(|misfit| misfit.within(field))
    }

    /// Whether it has fields, but not this one.
    pub fn lacks(&self, field: &str) -> bool {
        self.read(|record| matches!(record.cell, Cell::Fields(_)) && record.column(field).is_none())
    }

    /// For a row of the files.
    pub fn hashed(&self, id_field: Option<&str>) -> Hashed {
        self.hash(id_field, None)
    }

    /// For a live record. A field that no row had is left out, since the files or the backfill's code may have lacked it.
    pub fn hashed_as(&self, matching: &Matching) -> Hashed {
        self.hash(matching.id_field.as_deref(), matching.fields.in_any())
    }

    fn hash(&self, id_field: Option<&str>, known: Option<&BTreeSet<u64>>) -> Hashed {
        self.read(|record| {
            let (mut paths, mut of_text) = (Vec::new(), 0u64);
            let identity = identity_of(record, 0, self.fingerprint.is_none(), &mut |path, field| {
                if is_blank(field) || known.is_some_and(|known| !known.contains(&path)) {
                    return false;
                }
                paths.push(path);
                if id_field.is_none() && is_label(field) {
                    of_text = of_text.wrapping_add(hash(&whole_identity_of(field).to_le_bytes(), path));
                }
                true
            });
            let id = |name| record.column(name).filter(|id| !is_blank(*id)).map_or(0, whole_identity_of);
            Hashed {
                identity: self.fingerprint.filter(|_| self.json.is_empty()).unwrap_or(identity),
                likeness: id_field.map_or(of_text, id),
                names: record.fields().map(|field| hash(field.name().as_bytes(), 0)).collect(),
                paths,
            }
        })
    }

    /// That was taken of every field that is not null.
    pub fn identity_in_format_23(&self) -> u64 {
        self.fingerprint.unwrap_or_else(|| self.read(whole_identity_of))
    }
}

fn is_named_like_id(name: &str) -> bool {
    let last_word = name.rsplit(['_', '-', ' ']).next().unwrap_or(name);
    ["id", "uuid"].iter().any(|word| last_word.eq_ignore_ascii_case(word))
        || name.ends_with("Id")
        || name.ends_with("ID")
}

fn is_blank(value: Row<'_>) -> bool {
    matches!(value.cell, Cell::Text(text) if text.is_empty())
}

fn is_decimal(text: &str) -> bool {
    text.contains('.') && text.parse::<f64>().is_ok()
}

/// A column of decimals has one scale for all its rows.
fn without_scale(text: &str) -> &str {
    if is_decimal(text) { text.trim_end_matches('0').trim_end_matches('.') } else { text }
}

/// Whether it names something, and is no amount or time. That must be the same for values of one identity.
fn is_label(value: Row<'_>) -> bool {
    const AMOUNT_DIGITS_MAX: usize = 10;
    match value.cell {
        Cell::Text(_) | Cell::Number(_) if is_named_like_id(value.name()) => true,
        Cell::Text(text) if value.time().is_none() => {
            let text = without_scale(text);
            let is_code = text.len() > AMOUNT_DIGITS_MAX || text.len() > 1 && text.starts_with('0');
            text.parse::<f64>().is_err() || is_code && !text.contains('.')
        }
        _ => false,
    }
}

fn whole_identity_of(value: Row<'_>) -> u64 {
    identity_of(value, 0, true, &mut |_, _| true)
}

/// `counts` is asked about each field that is not null, with the hash of its path.
fn identity_of(value: Row<'_>, path: u64, is_ordered: bool, counts: &mut dyn FnMut(u64, Row<'_>) -> bool) -> u64 {
    match value.cell {
        Cell::Boolean(truth) => 1 + u64::from(*truth),
        Cell::Number(_) if let Some(number) = value.whole_number() => hash(&number.to_le_bytes(), 1),
        Cell::Number(digits) => hash(digits.as_bytes(), 2),
        Cell::Text(text) => match value.time().and_then(|(time, at)| at.unwrap_or(Offset::UTC).to_timestamp(time).ok())
        {
            Some(instant) => hash(&instant.as_microsecond().to_le_bytes(), 3),
            None => hash(without_scale(text).as_bytes(), 4),
        },
        Cell::List(items) => items.iter().fold(5, |all: u64, item| {
            let item = identity_of(value.at("", item), path, is_ordered, counts).to_le_bytes();
            if is_ordered { hash(&item, all) } else { all.wrapping_add(hash(&item, 5)) }
        }),
        Cell::Fields(_) => value.fields().filter(|field| !field.is_empty()).fold(6, |all: u64, field| {
            let (name, path) = (field.name().as_bytes(), hash(field.name().as_bytes(), path));
            if counts(path, field) {
                all.wrapping_add(hash(name, identity_of(field, path, is_ordered, counts)))
            } else {
                all
            }
        }),
        _ => 0,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shown(json: &str) -> Shown {
        Shown { json: json.into(), fingerprint: None, event_us: None }
    }

    fn identity(json: &str) -> u64 {
        shown(json).hashed(None).identity
    }

    #[test]
    fn a_trip_through_a_file_changes_no_identity_and_no_release_does() {
        let sent = r#"{"id":1,"at":"2030-01-01T02:00:00+02:00","price":"1.5","tags":["a","b"]}"#;
        let saved = r#"{"tags":["a","b"],"price":"1.50","note":null,"at":"2030-01-01T00:00:00Z","id":1.0}"#;
        let all = [identity(sent), identity(saved), shown(sent).identity_in_format_23()];
        assert_eq!(all, [15_105_925_373_016_333_093; 3]);
    }

    #[test]
    fn no_release_changes_a_likeness_or_a_path() {
        let record = shown(r#"{"id":1,"shop":{"name":"a"},"cents":2}"#);
        let (by_text, by_id) = (record.hashed(None), record.hashed(Some("id")));
        assert_eq!(
            [by_text.likeness, by_id.likeness, by_id.paths[2], by_id.names[1]],
            [
                16_956_877_564_038_801_333,
                10_442_381_219_642_578_288,
                9_119_430_777_928_879_803,
                17_580_852_520_372_243_673
            ]
        );
    }

    #[test]
    fn no_amount_changes_a_likeness_however_it_is_written() {
        let likeness = |card, price| shown(&format!(r#"{{"card":"{card}","price":"{price}"}}"#)).hashed(None).likeness;
        assert_eq!(["3.00", "3.04", "0"].map(|price| likeness("007", price)), [likeness("007", "3"); 3]);
        assert_ne!(likeness("007", "3"), likeness("008", "3"));
    }

    #[test]
    fn values_that_change_places_make_another_identity() {
        assert_ne!(identity(r#"{"from":1,"to":2}"#), identity(r#"{"from":2,"to":1}"#));
        assert_ne!(identity("[1,2]"), identity("[2,1]"));
    }

    #[test]
    fn the_order_of_a_hash_set_makes_no_difference() {
        let identity = || {
            Shown::of(&crate::format::Json, &std::collections::HashSet::<u8>::from_iter(0..50), None)
                .hashed(None)
                .identity
        };
        assert_eq!(identity(), identity());
    }
}

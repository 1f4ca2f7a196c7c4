//! Writes a sink's record as a datum of the job's schema, for both languages, or says where it does not fit.
//!
//! The library's writers go by a variant's position, read defaults as UTF-8, and give a map's entries in any order.

use super::branches::{Candidate, candidates, claimed_name};
use super::datum::Datum;
use super::defaults::default_of;
use super::place::{Place, short};
use super::resolution::names_of;
use super::scalars::{self, misfit, put_counted, put_long, put_text};
use super::value::{AvroShape, AvroValue as V};
use super::{NESTING_MAX, too_deep};
use apache_avro::Schema;
use apache_avro::schema::{RecordField, RecordSchema};
use smallvec::{SmallVec, smallvec};
use std::borrow::Cow;
use std::collections::BTreeMap;

/// Marks a record that the library has derived from a variant, whose one field is that variant's content.
const DERIVED_FROM_VARIANT: &str = "org.apache.avro.rust.union_of_records";

type Outcome = Result<(), String>;
type Fields = [(Cow<'static, str>, V)];

/// A field that was written as its default, although it may have another value, which serde has skipped.
pub(super) struct Assumed {
    pub field: String,
    /// Whether that default is what is skipped by custom: `None`, or else what is empty.
    pub is_empty: bool,
}

pub(super) fn write(value: &V, own: Place<'_>, out: &mut Vec<u8>) -> Result<Vec<Assumed>, String> {
    let mut writer = Writer { out, assumed: Vec::new(), depth: 0, tried: BTreeMap::new() };
    writer.write(value, own).map(|()| writer.assumed)
}

struct Writer<'o> {
    out: &'o mut Vec<u8>,
    assumed: Vec<Assumed>,
    depth: usize,
    /// What each value gave in each branch that it was tried in, or unions within unions would take exponential time.
    tried: BTreeMap<(*const V, *const Schema), Result<Vec<u8>, String>>,
}

impl Writer<'_> {
    fn write(&mut self, value: &V, own: Place<'_>) -> Outcome {
        let is_called = |name: &str| own.short_name() == Some(short(name));
        match (value, own.schema) {
            (V::Tag(content), _) => self.write(content, own),
            (_, Schema::Union(_)) => self.union(value, own),
            (V::Fields(shape, fields), Schema::Record(record)) => {
                self.nested(|it| it.record(*shape, fields, record, own))
            }
            (V::Fields(_, entries), Schema::Map(map)) => self.map(entries, own.at(&map.types)),
            (V::Items(items) | V::Tuple(items), Schema::Array(array)) => self.array(items.iter(), own.at(&array.items)),
            (V::Pair(items), Schema::Array(array)) => self.array(items.iter(), own.at(&array.items)),
            (V::Fields(AvroShape::NamedTuple, fields), Schema::Array(array)) => {
                self.array(fields.iter().map(|(_, item)| item), own.at(&array.items))
            }
            (V::Tuple(items), _) if items.len() == 1 => self.write(&items[0], own),
            (V::Tuple(items), Schema::Record(record)) if items.len() == record.fields.len() => {
                self.by_position(items, record, own)
            }
            (V::Newtype(name, content), Schema::Record(record)) if record.fields.len() == 1 && is_called(name) => {
                self.by_position(std::slice::from_ref(content), record, own)
            }
            (V::Some(content) | V::Named(_, content) | V::Newtype(_, content), _) => self.write(content, own),
            (V::Variant { name, content: None, .. }, Schema::Enum(_)) => {
                put_text(name, own, self.out).ok_or_else(|| misfit(value, own))
            }
            (V::Variant { name, content, .. }, schema) if is_called(name) => match (content, schema) {
                (None, Schema::Record(record)) if record.fields.is_empty() => Ok(()),
                (None, _) => Err(misfit(value, own)),
                (Some(content), Schema::Record(record))
                    if record.fields.len() == 1 && record.attributes.contains_key(DERIVED_FROM_VARIANT) =>
                {
                    match &**content {
                        V::Fields(_, fields) if fields.iter().any(|it| it.0 == record.fields[0].name) => {
                            self.write(content, own)
                        }
                        content => self.by_position(std::slice::from_ref(content), record, own),
                    }
                }
                (Some(content), _) => self.write(content, own),
            },
            _ => scalars::write(value, own, self.out),
        }
    }

    fn nested(&mut self, write: impl FnOnce(&mut Self) -> Outcome) -> Outcome {
        self.depth += 1;
        let outcome = if self.depth > NESTING_MAX { Err(too_deep()) } else { write(self) };
        self.depth -= 1;
        outcome
    }

    /// All the items of an array or a map go in one block.
    fn block(&mut self, count: usize, write: impl FnOnce(&mut Self) -> Outcome) -> Outcome {
        if count > 0 {
            put_long(count as i64, self.out);
        }
        self.nested(write).map(|()| put_long(0, self.out))
    }

    fn array<'v>(&mut self, mut items: impl ExactSizeIterator<Item = &'v V>, own: Place<'_>) -> Outcome {
        self.block(items.len(), |it| items.try_for_each(|item| it.write(item, own)))
    }

    fn map(&mut self, entries: &Fields, own: Place<'_>) -> Outcome {
        let mut entries = entries.iter().filter(|(_, value)| !matches!(value, V::Tag(_) | V::Skipped));
        self.block(entries.clone().count(), |it| {
            entries.try_for_each(|(key, value)| {
                put_counted(key.as_bytes(), it.out);
                it.write(value, own)
            })
        })
    }

    fn by_position(&mut self, items: &[V], record: &RecordSchema, own: Place<'_>) -> Outcome {
        let mut fields = items.iter().zip(&record.fields);
        self.nested(|it| fields.try_for_each(|(item, field)| within(field, it.write(item, own.at(&field.schema)))))
    }

    fn record(&mut self, shape: AvroShape, given: &Fields, record: &RecordSchema, own: Place<'_>) -> Outcome {
        let mut is_used: SmallVec<[bool; 32]> = smallvec![false; given.len()];
        if let Some((at, name)) = claimed_name(shape, given) {
            if own.short_name() != Some(short(name)) {
                return Err(format!("it says that it is a {name}, and no {own}"));
            }
            is_used[at] = true;
        }
        let sources = SmallVec::<[_; 16]>::from_iter(record.fields.iter().enumerate().map(|(index, field)| {
            let in_place = given.get(index).filter(|it| it.0 == field.name).map(|_| index);
            let named = |name| given.iter().position(|it| it.0 == name);
            let at = in_place.or_else(|| names_of(field, record).find_map(named))?;
            (!std::mem::replace(&mut is_used[at], true)).then_some(&given[at].1)
        }));
        if let Some(((name, _), _)) = given.iter().zip(is_used).find(|(it, used)| !used && !matches!(it.1, V::Tag(_))) {
            return Err(format!("it has a field {name}, which {own} lacks; leave it out, or add it there"));
        }
        record.fields.iter().zip(sources).try_for_each(|(field, source)| match source {
            Some(value) if !matches!(value, V::Skipped) => within(field, self.write(value, own.at(&field.schema))),
            _ => {
                let is_empty = self.default(field, own)?;
                let may_differ = source.is_some() || (shape == AvroShape::Flattened && !is_empty);
                self.assumed.extend(may_differ.then(|| Assumed { field: field.name.clone(), is_empty }));
                Ok(())
            }
        })
    }

    /// Gives whether what it has written [is empty](Assumed::is_empty).
    fn default(&mut self, field: &RecordField, record: Place<'_>) -> Result<bool, String> {
        let own = record.at(&field.schema);
        let (is_empty, value) = match within(field, default_of(field, record).transpose())? {
            Some(default) => (is_empty(&default), V::of_default(default, own)),
            None if own.is_null() || own.branches().any(Place::is_null) => (true, V::Null),
            None => return Err(format!("it has no field {:?}", field.name)),
        };
        // This value's address will be used again, so it must not get into `tried`.
        let mut writer = Writer { out: self.out, assumed: Vec::new(), depth: self.depth, tried: BTreeMap::new() };
        within(field, writer.write(&value, own)).map(|()| is_empty)
    }

    fn union(&mut self, value: &V, union: Place<'_>) -> Outcome {
        let mut candidates = candidates(value, union, false)?;
        if let [Candidate { index, branch, value, .. }] = candidates[..] {
            put_long(index as i64, self.out);
            return self.write(value, branch);
        }
        candidates.sort_by_key(|candidate| candidate.rank);
        let (mut best, mut reason) = (None::<(Candidate<'_>, Vec<u8>)>, None);
        for candidate in candidates {
            // Of two plain types that are as good, either gives the reader the same value. A name has a meaning too.
            let is_rival = |best: &Candidate<'_>| {
                best.rank == candidate.rank && best.branch.name().and(candidate.branch.name()).is_some()
            };
            match &best {
                None => match self.attempt(candidate) {
                    Ok(bytes) => best = Some((candidate, bytes)),
                    Err(error) => reason = reason.or(Some(error)),
                },
                Some((best, _)) if is_rival(best) && self.attempt(candidate).is_ok() => {
                    return Err(format!(
                        "it could be {} or {}; use a type of that name, or in Python a pair of the name and the value",
                        best.branch, candidate.branch
                    ));
                }
                Some(_) => {}
            }
        }
        let (best, bytes) = best.ok_or_else(|| reason.expect("there was a candidate, and it failed"))?;
        put_long(best.index as i64, self.out);
        self.out.extend(bytes);
        Ok(())
    }

    fn attempt(&mut self, Candidate { value, branch, .. }: Candidate<'_>) -> Result<Vec<u8>, String> {
        let (key, start) = ((std::ptr::from_ref(value), std::ptr::from_ref(branch.schema)), self.out.len());
        if !self.tried.contains_key(&key) {
            let outcome = self.write(value, branch);
            let bytes = self.out.split_off(start);
            self.tried.insert(key, outcome.map(|()| bytes));
        }
        self.tried[&key].clone()
    }
}

fn within<T>(field: &RecordField, outcome: Result<T, String>) -> Result<T, String> {
    outcome.map_err(|error| format!("field {:?}: {error}", field.name))
}

fn is_empty(default: &Datum<'_>) -> bool {
    match default {
        Datum::Null | Datum::Boolean(false) | Datum::Integer(0) | Datum::Float(0.0) | Datum::Double(0.0) => true,
        Datum::Text(text) => text.is_empty(),
        Datum::Bytes(bytes, _) => bytes.is_empty(),
        Datum::Array(items) => items.is_empty(),
        Datum::Fields(fields) => fields.is_empty(),
        // Where there is a null, that is what `None` is.
        Datum::Branch { union, value, .. } if union.branches().any(Place::is_null) => matches!(**value, Datum::Null),
        _ => false,
    }
}

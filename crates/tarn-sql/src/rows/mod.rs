//! The record that every stage of a SQL job passes on.
//!
//! A row is one run of bytes, so that keeping it or sending it is a copy. Each field in it bears a tag, which is a hash of
//! its column's name and type, and a null is left out. So the rows that wait in state stay readable when a new version of
//! the job adds, drops or reorders columns.

pub mod arrays;
pub mod avro;
pub mod debezium;
pub mod json;
pub mod message_key;
mod scan;
pub mod text;

use crate::meaning::Meaning;
use crate::types::Type;
use bytes::Bytes;
use parking_lot::RwLock;
use serde::ser::{SerializeMap, SerializeStruct};
use serde::{Deserialize, Serialize, Serializer};
use serde_json::value::RawValue;
use std::collections::BTreeMap;
use std::sync::Arc;

/// The lowest bits of a tag say how long the field is.
const FORM_MASK: u32 = 3;
const WORD: u32 = 0;
const WIDE: u32 = 1;
const TEXT: u32 = 2;

/// Each tag's name and type, by which a dead letter shows a row.
static SHOWN: RwLock<BTreeMap<u32, (Arc<str>, Type)>> = RwLock::new(BTreeMap::new());

#[derive(Clone, Default, Deserialize)]
pub struct Row {
    /// Its event time, or 0.
    pub time_us: u64,
    pub fields: Bytes,
}

/// One field. Those of one type are ordered as SQL orders them.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Value<'a> {
    /// A boolean, an integer, a time, a date, or a [double](Self::double).
    Word(i64),
    /// A decimal's digits.
    Wide(i128),
    /// UTF-8.
    Text(&'a [u8]),
}

/// A column of the rows in one stream.
#[derive(Clone, Debug)]
pub struct Slot {
    pub tag: u32,
    /// Unique among the stream's columns, and the same in the next version of the job.
    pub id: Arc<str>,
    pub name: Arc<str>,
    pub kind: Type,
    pub meaning: Meaning,
}

/// The side of a join that a column came from.
#[derive(Clone, Copy, Debug)]
pub enum Side {
    Left,
    Right,
}

impl Value<'_> {
    pub fn double(number: f64) -> Value<'static> {
        Value::Word(flip((number + 0.0).to_bits() as i64))
    }
}

/// The inverse of [`Value::double`].
pub fn double_of(word: i64) -> f64 {
    f64::from_bits(flip(word) as u64)
}

/// The bits of negative doubles run backwards.
fn flip(bits: i64) -> i64 {
    if bits < 0 { bits ^ i64::MAX } else { bits }
}

impl Slot {
    pub fn new(id: &str, name: &str, kind: Type, meaning: Meaning) -> Slot {
        let form = match kind {
            Type::Decimal { .. } => WIDE,
            Type::Text => TEXT,
            _ => WORD,
        };
        let tag = Meaning::of(format_args!("{id} {}", kind.widened()), []).stored as u32 & !FORM_MASK | form;
        Slot { tag, id: id.into(), name: name.into(), kind, meaning }.registered()
    }

    /// The same column in the rows that a join makes, where it is shown with the `qualifier` of its side.
    pub fn joined(&self, side: Side, qualifier: &str) -> Slot {
        Slot {
            tag: side.tag(self.tag),
            id: side.id(&self.id).into(),
            name: format!("{qualifier}.{}", self.name).into(),
            kind: self.kind,
            meaning: side.meaning(self.meaning),
        }
        .registered()
    }

    fn registered(self) -> Slot {
        SHOWN.write().insert(self.tag, (self.name.clone(), self.kind));
        self
    }
}

impl Side {
    fn word(self) -> &'static str {
        ["left", "right"][self as usize]
    }

    pub fn id(self, id: &str) -> String {
        format!("{} {id}", self.word())
    }

    pub fn meaning(self, meaning: Meaning) -> Meaning {
        Meaning::of(self.word(), [meaning])
    }

    /// Both sides may be of one table, so each maps its tags one to one in its own way.
    fn tag(self, tag: u32) -> u32 {
        let factor = [0x9e37_79b1, 0x85eb_ca6b][self as usize];
        (tag & !FORM_MASK).wrapping_mul(factor) ^ (factor << 2) | (tag & FORM_MASK)
    }

    /// Appends the fields of `row` as those of this side.
    pub fn append(self, row: &Row, fields: &mut Vec<u8>) {
        row.iter().for_each(|(tag, value)| put(self.tag(tag), value, fields));
    }
}

#[inline]
pub fn put(tag: u32, value: Value<'_>, fields: &mut Vec<u8>) {
    fields.extend_from_slice(&tag.to_le_bytes());
    match value {
        Value::Word(word) => fields.extend_from_slice(&word.to_le_bytes()),
        Value::Wide(wide) => fields.extend_from_slice(&wide.to_le_bytes()),
        Value::Text(text) => {
            fields.extend_from_slice(&(text.len() as u32).to_le_bytes());
            fields.extend_from_slice(text);
        }
    }
}

/// The fields of a row, each with its tag.
pub struct Fields<'a>(&'a [u8]);

impl<'a> Iterator for Fields<'a> {
    type Item = (u32, Value<'a>);

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        let (tag, rest) = self.0.split_first_chunk()?;
        let tag = u32::from_le_bytes(*tag);
        let (value, rest) = match tag & FORM_MASK {
            WORD => rest.split_first_chunk().map(|(word, rest)| (Value::Word(i64::from_le_bytes(*word)), rest))?,
            WIDE => rest.split_first_chunk().map(|(wide, rest)| (Value::Wide(i128::from_le_bytes(*wide)), rest))?,
            _ => {
                let (length, rest) = rest.split_first_chunk()?;
                let (text, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
                (Value::Text(text), rest)
            }
        };
        self.0 = rest;
        Some((tag, value))
    }
}

impl Row {
    /// Makes a row with one allocation, of what `write` appends.
    #[inline]
    pub fn build<E>(write: impl FnOnce(&mut Vec<u8>) -> Result<u64, E>) -> Result<Row, E> {
        thread_local!(static BUFFER: std::cell::RefCell<Vec<u8>> = const { std::cell::RefCell::new(Vec::new()) });
        BUFFER.with_borrow_mut(|buffer| {
            buffer.clear();
            Ok(Row { time_us: write(buffer)?, fields: Bytes::copy_from_slice(buffer) })
        })
    }

    #[inline]
    pub fn iter(&self) -> Fields<'_> {
        Fields(&self.fields)
    }

    #[inline]
    pub fn get(&self, tag: u32) -> Option<Value<'_>> {
        self.iter().find(|(own, _)| *own == tag).map(|(_, value)| value)
    }

    /// Appends those of its fields that have one of `tags`.
    #[inline]
    pub fn copy(&self, tags: &[u32], fields: &mut Vec<u8>) {
        self.iter().filter(|(tag, _)| tags.contains(tag)).for_each(|(tag, value)| put(tag, value, fields));
    }

    /// The row with one more field.
    pub fn with(self, tag: u32, value: Option<Value<'_>>) -> Row {
        let Some(value) = value else { return self };
        let Ok(row) = Row::build::<std::convert::Infallible>(|fields| {
            fields.extend_from_slice(&self.fields);
            put(tag, value, fields);
            Ok(self.time_us)
        });
        row
    }
}

impl tarn::Timed for Row {
    #[inline]
    fn event_time_us(&self) -> u64 {
        self.time_us
    }
}

impl Serialize for Row {
    /// A dead letter gets an object, with the columns' names.
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return self.show(serializer);
        }
        let mut row = serializer.serialize_struct("Row", 2)?;
        row.serialize_field("time_us", &self.time_us)?;
        row.serialize_field("fields", &self.fields)?;
        row.end()
    }
}

impl Row {
    #[cold]
    fn show<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (shown, mut object) = (SHOWN.read(), serializer.serialize_map(None)?);
        for (tag, value) in self.iter() {
            let Some((name, kind)) = shown.get(&tag).filter(|(name, _)| !name.starts_with('#')) else { continue };
            let mut json = Vec::new();
            if text::write_json(Some(value), *kind, &mut json).is_ok()
                && let Ok(json) = serde_json::from_slice::<&RawValue>(&json)
            {
                object.serialize_entry(&**name, json)?;
            }
        }
        object.end()
    }
}

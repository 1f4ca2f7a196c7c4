//! Columns for the values of Python jobs, which have no shapes. Type hints stand in for those, or else the first value seen.

mod guessed_keys;
mod json;
mod mend;
mod project;
mod restore;
mod zones;

pub(crate) use zones::NamedZones;

pub use guessed_keys::{check_key, check_key_column};

use crate::types::{PythonForm, Type, numbered, take_length, take_sized};
use arrow_schema::DataType;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tarn_plan::python_values::*;
use tarn_plan::savepoint::Role;

/// Hashes of a class's fields, name and module.
type ClassId = [u32; 3];

/// What a value is expected to be. `python/tarn/_columns.py` makes these.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Hint {
    /// Like `Json`, until it has been [learned](Hints::learn) or [taken from a file](Hint::of_column).
    Unknown,
    /// Anything, as a JSON text.
    Json,
    /// Text that may look like a number, or else a number, as JSON.
    Id,
    /// See [`Type::UsersId`].
    #[serde(skip)]
    UsersId,
    Bool,
    Int,
    Float,
    Text,
    /// Text that is a number.
    Decimal,
    /// Text that is one of these.
    OneOf(Vec<String>),
    Bytes,
    Optional(Box<Hint>),
    List(Box<Hint>),
    TupleOf(Box<Hint>),
    Tuple(Vec<Hint>),
    Dict(Box<Hint>, Box<Hint>),
    /// A dictionary with these keys.
    Fields(Vec<(String, Hint)>),
    Object(ClassId, Vec<(String, Hint)>),
    /// An object that is shown as its one part.
    Wrapper(ClassId, Box<Hint>),
    /// With the classes `datetime`, `timezone` and `timedelta`.
    Timestamp([ClassId; 3]),
    /// The same as an earlier stored format exported it.
    #[serde(skip)]
    FormerTimestamp([ClassId; 3], NamedZones),
}

/// All that a job's code says of its types.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Hints {
    /// By stage.
    keys: BTreeMap<String, Hint>,
    values: BTreeMap<String, Hint>,
    /// By the name of a collection's table: the hint of its values, after that of its keys if it has any.
    collections: BTreeMap<String, Vec<Hint>>,
    classes: Vec<Hint>,
}

impl Hints {
    /// Whether the job declares the collection whose table has this name.
    pub fn has_collection(&self, table: &str) -> bool {
        self.collections.contains_key(table)
    }

    /// Makes Python values of the byte strings in the type of one of a table's cells.
    pub(crate) fn apply(&self, stored: &mut Type, stage: &str, table: &str, role: Role) {
        let declared = self.collections.get(table);
        let (form, hint) = match (role, table) {
            (Role::Engine, _) => return,
            (Role::Key, _) => (PythonForm::Key, self.keys.get(stage)),
            (Role::MapKey, _) => (PythonForm::MapKey, declared.and_then(|hints| hints.first())),
            (_, "values" | "windows" | "sessions") => (PythonForm::Value, self.values.get(stage)),
            _ => (PythonForm::Value, declared.and_then(|hints| hints.last())),
        };
        match stored {
            Type::Bytes => *stored = Type::Python(form, hint.cloned().unwrap_or(Hint::Unknown)),
            Type::Option(part) | Type::List(part) => self.apply(part, stage, table, role),
            Type::Struct(fields) => fields
                .iter_mut()
                .for_each(|(name, it)| self.apply(it, stage, table, if name == "key" { Role::Key } else { role })),
            _ => {}
        }
    }

    /// Replaces each unknown hint in a type by what a `sample` of it has there.
    pub(crate) fn learn(&self, stored: &mut Type, sample: &mut &[u8]) -> Option<()> {
        match stored {
            Type::Python(form, hint @ Hint::Unknown) => {
                *hint = match (form, take_sized(sample)?) {
                    (PythonForm::Key, [NOT_TEXT, value @ ..]) => self.of_value(value)?,
                    (PythonForm::Key, _) => Hint::Text,
                    (_, value) => self.of_value(value)?,
                };
                Some(())
            }
            Type::List(item) => (0..take_length(sample)?).try_for_each(|_| self.learn(item, sample)),
            Type::Struct(fields) => fields.iter_mut().try_for_each(|(_, field)| self.learn(field, sample)),
            other => other.project(sample, &mut Vec::new()),
        }
    }

    fn of_value(&self, value: &[u8]) -> Option<Hint> {
        let (head, parts) = split(value)?;
        Some(match head.tag {
            FALSE | TRUE => Hint::Bool,
            NATURAL | NEGATIVE => Hint::Int,
            FLOAT => Hint::Float,
            TEXT => Hint::Text,
            BYTES => Hint::Bytes,
            LIST if !parts.is_empty() => Hint::List(self.of_value(parts[0])?.into()),
            TUPLE if !parts.is_empty() => Hint::Tuple(parts.iter().map(|it| self.of_value(it)).collect::<Option<_>>()?),
            OBJECT | OBJECT_IN_KEY => self.of_class(head.bytes).unwrap_or(Hint::Json),
            _ => Hint::Json,
        })
    }

    /// The class of a value that awaits its migration has been kept under another name, so its fields alone may tell it.
    fn of_class(&self, stored_id: &[u8]) -> Option<Hint> {
        let sharing = |size_bytes| {
            self.classes.iter().find(|hint| match hint {
                Hint::Object(id, _) | Hint::Wrapper(id, _) | Hint::Timestamp([id, ..]) => {
                    is_class(id, &stored_id[..size_bytes])
                }
                _ => false,
            })
        };
        let mut hint = sharing(KEY_ID_BYTES).or_else(|| sharing(size_of::<u32>()))?.clone();
        if let Hint::Object(id, _) | Hint::Wrapper(id, _) = &mut hint {
            id.iter_mut().zip(stored_id.as_chunks().0).for_each(|(hash, bytes)| *hash = u32::from_le_bytes(*bytes));
        }
        Some(hint)
    }
}

impl Hint {
    /// For a user's column, where the job's code says nothing.
    pub fn of_column(column: &DataType) -> Hint {
        let part = |column| Hint::Optional(Hint::of_column(column).into());
        match column {
            DataType::Boolean => Hint::Bool,
            DataType::Decimal128(_, 0) => Hint::Int,
            _ if column.is_integer() => Hint::Int,
            _ if column.is_numeric() => Hint::Float,
            DataType::Binary | DataType::FixedSizeBinary(_) => Hint::Bytes,
            DataType::List(item) => Hint::List(part(item.data_type()).into()),
            DataType::Map(entry, _) if let DataType::Struct(both) = entry.data_type() => {
                Hint::Dict(Hint::of_column(both[0].data_type()).into(), part(both[1].data_type()).into())
            }
            DataType::Struct(fields) if numbered(fields).iter().all(|(name, field)| name == field.name()) => {
                Hint::Tuple(fields.iter().map(|field| part(field.data_type())).collect())
            }
            DataType::Struct(fields) => {
                Hint::Fields(fields.iter().map(|it| (it.name().clone(), part(it.data_type()))).collect())
            }
            _ => Hint::Text,
        }
    }

    /// Gives `change` each of its parts that has no parts.
    pub(crate) fn change_leaves(&mut self, change: impl Fn(&mut Hint) + Copy) {
        match self {
            Hint::Optional(part) | Hint::List(part) | Hint::TupleOf(part) | Hint::Wrapper(_, part) => {
                part.change_leaves(change)
            }
            Hint::Dict(key, value) => [key, value].into_iter().for_each(|part| part.change_leaves(change)),
            Hint::Tuple(parts) => parts.iter_mut().for_each(|part| part.change_leaves(change)),
            Hint::Fields(fields) | Hint::Object(_, fields) => {
                fields.iter_mut().for_each(|it| it.1.change_leaves(change))
            }
            leaf => change(leaf),
        }
    }

    /// See [`Type::plain`].
    pub fn plain(&self) -> Type {
        match self {
            Hint::Unknown | Hint::Json | Hint::Text | Hint::OneOf(_) => Type::Text,
            Hint::Id => Type::Id,
            Hint::UsersId => Type::UsersId,
            Hint::Decimal => Type::Decimal,
            Hint::Bool => Type::Bool,
            Hint::Int => Type::Signed(size_of::<i64>()),
            Hint::Float => Type::Float(size_of::<f64>()),
            Hint::Bytes => Type::Bytes,
            Hint::Timestamp(_) | Hint::FormerTimestamp(..) => Type::Timestamp,
            Hint::Optional(inner) => inner.plain().optional(),
            Hint::List(item) | Hint::TupleOf(item) => Type::List(item.plain().into()),
            Hint::Tuple(parts) => Type::Struct(numbered(parts.iter().map(Hint::plain))),
            Hint::Dict(key, value) => Type::plain_map(Type::entry(key.plain(), value.plain())),
            Hint::Wrapper(_, inner) => inner.plain(),
            // Any field may be null, so that one which does not fit its hint leaves the others readable.
            Hint::Fields(fields) | Hint::Object(_, fields) => {
                Type::Struct(fields.iter().map(|(name, it)| (name.clone(), it.required().plain().optional())).collect())
            }
        }
    }

    fn required(&self) -> &Hint {
        if let Hint::Optional(inner) = self { inner } else { self }
    }
}

fn id_bytes(id: &ClassId) -> impl Iterator<Item = u8> {
    id.iter().flat_map(|hash| hash.to_le_bytes())
}

/// The module does not count, since a class may have moved.
fn is_class(id: &ClassId, stored: &[u8]) -> bool {
    id_bytes(id).zip(stored).take(KEY_ID_BYTES).all(|(own, other)| own == *other)
}

/// The first part of the id of each of NumPy's scalars; see `_layouts.py`.
const SCALAR_FIELDS_HASH: u32 = 0xa47f_9f97;

/// A value's head, and each of its parts. A dictionary's keys and values alternate. A scalar of NumPy stands for its number.
fn split(mut value: &[u8]) -> Option<(Head<'_>, Vec<&[u8]>)> {
    let head = take_head(&mut value)?;
    if head.tag == OBJECT && head.bytes.starts_with(&SCALAR_FIELDS_HASH.to_le_bytes()) {
        return Some((take_head(&mut value)?, Vec::new()));
    }
    let parts = (0..count_parts(&head)?).map(|_| take_value(&mut value, 1)).collect::<Option<_>>()?;
    Some((head, parts))
}

fn take_value<'a>(bytes: &mut &'a [u8], depth: usize) -> Option<&'a [u8]> {
    let (start, head) = (*bytes, take_head(bytes).filter(|_| depth <= DEPTH_MAX)?);
    (0..count_parts(&head)?).try_for_each(|_| take_value(bytes, depth + 1).map(drop))?;
    Some(&start[..start.len() - bytes.len()])
}

fn count_parts(head: &Head<'_>) -> Option<u64> {
    head.part_count.checked_mul(if head.tag == DICT { 2 } else { 1 })
}

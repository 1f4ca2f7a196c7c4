//! The types of stored cells, and the *plain* types that stand for them in columns.
//!
//! Both are encoded as bincode is: numbers at their full width, and a `u64` length or a byte for `Some` in front.

use crate::python::Hint;
use serde::{Deserialize, Serialize};
use tarn_plan::shape::{Kind, Node, Shape};

/// The field that names an enum's variant.
pub const VARIANT: &str = "_variant";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Type {
    Bool,
    /// Each number has so many bytes.
    Signed(usize),
    Unsigned(usize),
    Float(usize),
    /// Microseconds since 1970, in eight bytes.
    Timestamp,
    Text,
    /// A number of any precision, as text.
    Decimal,
    /// The JSON of a `tarn::Id`, as text.
    Id,
    /// The same in a file that no export has made, where text may be meant as it is.
    #[serde(skip)]
    UsersId,
    Bytes,
    Option(Box<Type>),
    List(Box<Type>),
    /// Of entries that are structs of a key and a value.
    Map(Box<Type>),
    Struct(Vec<(String, Type)>),
    // The rest are not plain.
    Unit,
    Char,
    Array(usize, Box<Type>),
    Enum(Vec<(String, Type)>),
    MessagePack,
    Python(PythonForm, Hint),
}

/// How a Python value is encoded.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PythonForm {
    Value,
    MapKey,
    Key,
}

impl Type {
    /// There is none for a type that contains itself, or has a hidden part.
    pub fn of_shape(shape: &Shape) -> Option<Type> {
        Type::of_node(shape, 0, &mut Vec::new())
    }

    fn of_node(shape: &Shape, number: usize, within: &mut Vec<usize>) -> Option<Type> {
        let Node { kind, names, parts } = shape.0.get(number).filter(|_| !within.contains(&number))?;
        within.push(number);
        let mut parts: Vec<Type> =
            parts.iter().map(|part| Type::of_node(shape, *part, within)).collect::<Option<_>>()?;
        within.pop();
        // Aliases are among the names, and nothing says whose they are.
        let named = |parts: Vec<Type>| match names.len() == parts.len() {
            true => names.iter().cloned().zip(parts).collect(),
            false => numbered(parts),
        };
        Some(match kind {
            Kind::Hidden(_) => return None,
            Kind::SelfDescribing => Type::MessagePack,
            Kind::Unit => Type::Unit,
            Kind::Tuple | Kind::Struct if parts.is_empty() => Type::Unit,
            Kind::Scalar(name) => match name.as_str() {
                "bool" => Type::Bool,
                "char" => Type::Char,
                "String" if names == &["tarn::Id"] => Type::Id,
                "String" | "a bare String" => Type::Text,
                "a bare Vec<u8>" => Type::Bytes,
                number => match (number.get(..1)?, number[1..].parse::<usize>().ok()? / 8) {
                    ("i", size_bytes) => Type::Signed(size_bytes),
                    ("u", size_bytes) => Type::Unsigned(size_bytes),
                    (_, size_bytes) => Type::Float(size_bytes),
                },
            },
            Kind::Option => Type::Option(parts.pop()?.into()),
            Kind::List if parts == [Type::Unsigned(1)] => Type::Bytes,
            Kind::List => Type::List(parts.pop()?.into()),
            Kind::Array(length) => Type::Array(*length, parts.pop()?.into()),
            Kind::Map => {
                let [key, value] = parts.try_into().ok()?;
                Type::Map(Type::entry(key, value).into())
            }
            Kind::Tuple | Kind::Struct => Type::Struct(named(parts)),
            Kind::Enum => Type::Enum(named(parts)),
        })
    }

    /// Makes each id in it a [`Type::UsersId`].
    pub fn expect_users_ids(&mut self) {
        match self {
            Type::Id => *self = Type::UsersId,
            Type::Python(_, hint) => hint.change_leaves(|leaf| {
                if *leaf == Hint::Id {
                    *leaf = Hint::UsersId;
                }
            }),
            Type::Option(part) | Type::List(part) | Type::Map(part) | Type::Array(_, part) => part.expect_users_ids(),
            Type::Struct(parts) | Type::Enum(parts) => parts.iter_mut().for_each(|(_, part)| part.expect_users_ids()),
            _ => {}
        }
    }

    pub fn entry(key: Type, value: Type) -> Type {
        Type::Struct(vec![("key".into(), key), ("value".into(), value)])
    }

    /// The type of its columns.
    pub fn plain(&self) -> Type {
        match self {
            Type::Option(inner) => inner.plain().optional(),
            Type::List(item) | Type::Array(_, item) => Type::List(item.plain().into()),
            Type::Map(entry) => Type::plain_map(entry.plain()),
            Type::Struct(fields) => Type::Struct(fields.iter().map(|(name, it)| (name.clone(), it.plain())).collect()),
            Type::Unit => Type::Bool,
            Type::Char | Type::MessagePack => Type::Text,
            Type::Enum(variants) if variants.iter().all(|(_, it)| *it == Type::Unit) => Type::Text,
            Type::Enum(variants) => {
                let filled = variants.iter().filter(|(_, it)| *it != Type::Unit);
                let fields = filled.map(|(name, it)| (name.clone(), it.plain().optional()));
                Type::Struct([(VARIANT.to_owned(), Type::Text)].into_iter().chain(fields).collect())
            }
            Type::Python(_, hint) => hint.plain(),
            scalar => scalar.clone(),
        }
    }

    /// Not all readers take a map whose keys have parts, so that is a list of its entries.
    pub fn plain_map(entry: Type) -> Type {
        let is_simple = |key: &Type| {
            matches!(key, Type::Text | Type::Id | Type::UsersId | Type::Bytes | Type::Signed(_) | Type::Unsigned(_))
        };
        let has_simple_key =
            matches!(&entry, Type::Struct(fields) if fields.first().is_some_and(|it| is_simple(&it.1)));
        if has_simple_key { Type::Map(entry.into()) } else { Type::List(entry.into()) }
    }

    /// A column has only one null, so a struct comes between two options. It takes no bytes.
    pub fn optional(self) -> Type {
        Type::Option(if let Type::Option(_) = self { Type::Struct(vec![("some".into(), self)]) } else { self }.into())
    }

    /// Its size, if any bytes of that size are a value of it.
    pub fn fixed_bytes(&self) -> Option<usize> {
        match self {
            Type::Signed(size_bytes) | Type::Unsigned(size_bytes) | Type::Float(size_bytes) => Some(*size_bytes),
            Type::Timestamp => Some(size_of::<i64>()),
            _ => None,
        }
    }
}

/// The fields of a tuple.
pub fn numbered<T>(parts: impl IntoIterator<Item = T>) -> Vec<(String, T)> {
    parts.into_iter().enumerate().map(|(index, part)| (format!("_{index}"), part)).collect()
}

/// Takes what [`put_length`] appended.
#[inline]
pub fn take_length(bytes: &mut &[u8]) -> Option<usize> {
    u64::from_le_bytes(take_array(bytes)?).try_into().ok()
}

#[inline]
pub fn take_array<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.first_chunk().copied()
}

/// Takes what [`put_sized`] appended.
#[inline]
pub fn take_sized<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = take_length(bytes)?;
    bytes.split_off(..length)
}

/// Appends a length or a count.
#[inline]
pub fn put_length(length: usize, out: &mut Vec<u8>) {
    out.extend((length as u64).to_le_bytes());
}

/// Appends text or bytes, after their length.
#[inline]
pub fn put_sized(bytes: &[u8], out: &mut Vec<u8>) {
    put_length(bytes.len(), out);
    out.extend_from_slice(bytes);
}

/// Appends what `write` does, after its length.
pub fn with_length<T>(out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>) -> T) -> T {
    put_length(0, out);
    let (start, result) = (out.len(), write(out));
    let length = (out.len() - start) as u64;
    out[start - size_of::<u64>()..start].copy_from_slice(&length.to_le_bytes());
    result
}

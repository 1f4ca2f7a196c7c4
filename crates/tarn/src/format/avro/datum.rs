//! A value of the job's schema, and how it becomes one of the job's type.

use super::place::Place;
use apache_avro::Schema;
use apache_avro::schema::SchemaKind;
use num_bigint::BigInt;
use serde::de::value::{Error, MapAccessDeserializer, MapDeserializer, SeqDeserializer};
use serde::de::{Error as _, IntoDeserializer, Visitor};
use serde::{Deserializer, forward_to_deserialize_any};
use std::borrow::Cow;
use uuid::Uuid;

/// Has a `fixed` of little-endian bytes for each of `u64`, `u128` and `i128`, under that name.
pub(super) const WIDE_NAMESPACE: &str = "org.apache.avro.rust.";

pub(super) enum Datum<'a> {
    Null,
    Boolean(bool),
    Integer(i64),
    Float(f32),
    Double(f64),
    /// A string or a symbol.
    Text(String),
    /// With the type that says what they mean.
    Bytes(Vec<u8>, Place<'a>),
    /// A UUID or a big decimal, in both of the forms that a type may ask for.
    TextOrBytes(String, Vec<u8>),
    Array(Vec<Datum<'a>>),
    /// A record or a map.
    Fields(Vec<(Cow<'a, str>, Datum<'a>)>),
    Branch {
        union: Place<'a>,
        index: usize,
        value: Box<Datum<'a>>,
        /// See [`Place::choices`].
        is_in_option: bool,
    },
}

/// Floats are compared by their bits, so that a NaN equals itself.
impl PartialEq for Datum<'_> {
    fn eq(&self, other: &Self) -> bool {
        use Datum::*;
        match (self, other) {
            (Null, Null) => true,
            (Boolean(a), Boolean(b)) => a == b,
            (Integer(a), Integer(b)) => a == b,
            (Float(a), Float(b)) => a.to_bits() == b.to_bits(),
            (Double(a), Double(b)) => a.to_bits() == b.to_bits(),
            (Text(a), Text(b)) | (TextOrBytes(a, _), TextOrBytes(b, _)) => a == b,
            (Bytes(a, of_a), Bytes(b, of_b)) => (a, of_a) == (b, of_b),
            (Array(a), Array(b)) => a == b,
            (Fields(a), Fields(b)) => a == b,
            (Branch { index: i, value: a, .. }, Branch { index: j, value: b, .. }) => (i, a) == (j, b),
            _ => false,
        }
    }
}

impl<'a> Datum<'a> {
    /// For any type of number, if that holds it exactly.
    pub fn of_integer(number: i64, own: Place<'a>) -> Result<Self, String> {
        match own.underlying() {
            SchemaKind::Long => Ok(Datum::Integer(number)),
            SchemaKind::Int if i32::try_from(number).is_ok() => Ok(Datum::Integer(number)),
            SchemaKind::Int => Err(format!("{number} is too large for an int")),
            SchemaKind::Float if number as f32 as i128 == i128::from(number) => Ok(Datum::Float(number as f32)),
            SchemaKind::Double if number as f64 as i128 == i128::from(number) => Ok(Datum::Double(number as f64)),
            _ => Err(format!("a {own} cannot hold {number} exactly")),
        }
    }

    pub fn of_text(text: String, own: Place<'a>) -> Result<Self, String> {
        match own.schema {
            Schema::Uuid(_) => Ok(Datum::of_uuid(text.parse().map_err(|_| "its text is no UUID")?)),
            _ => Ok(Datum::Text(text)),
        }
    }

    pub fn of_bytes(bytes: Vec<u8>, own: Place<'a>) -> Result<Self, String> {
        match (own.schema, own.fixed()) {
            (Schema::Uuid(_), _) => Ok(Datum::of_uuid(Uuid::from_slice(&bytes).map_err(|_| "its bytes are no UUID")?)),
            // It is the same number at any length.
            (Schema::Decimal(_), _) => Ok(Datum::Bytes(bytes, own)),
            (_, Some(fixed)) if fixed.size != bytes.len() => {
                Err(format!("the type {own} has {} bytes, and not {}", fixed.size, bytes.len()))
            }
            _ => Ok(Datum::Bytes(bytes, own)),
        }
    }

    pub fn of_uuid(uuid: Uuid) -> Self {
        Datum::TextOrBytes(uuid.to_string(), uuid.as_bytes().to_vec())
    }

    /// Without the union that it may be in.
    fn bare(self) -> Self {
        if let Datum::Branch { value, .. } = self { *value } else { self }
    }
}

impl<'de> IntoDeserializer<'de, Error> for Datum<'_> {
    type Deserializer = Self;

    fn into_deserializer(self) -> Self {
        self
    }
}

/// The number that bytes stand for, if their type says that they are one. For a decimal it is unscaled.
fn wide_integer(bytes: &[u8], own: Place<'_>) -> Option<BigInt> {
    match (own.schema, own.name().and_then(|name| name.strip_prefix(WIDE_NAMESPACE))) {
        (Schema::Decimal(_), _) => Some(BigInt::from_signed_bytes_be(bytes)),
        (_, Some("i128")) => Some(BigInt::from_signed_bytes_le(bytes)),
        (_, Some("u64" | "u128")) => Some(BigInt::from_bytes_le(num_bigint::Sign::Plus, bytes)),
        _ => None,
    }
}

macro_rules! wide_integers {
    ($($method:ident $visit:ident $type:ty),*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            match self.bare() {
                Datum::Bytes(bytes, own) if let Some(number) = wide_integer(&bytes, own) => {
                    let misfit = |_| Error::custom(concat!("its number is out of the range of ", stringify!($type)));
                    visitor.$visit(<$type>::try_from(number).map_err(misfit)?)
                }
                datum => datum.deserialize_any(visitor),
            }
        }
    )*};
}

impl<'de> Deserializer<'de> for Datum<'_> {
    type Error = Error;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        match self {
            Datum::Null => visitor.visit_unit(),
            Datum::Boolean(truth) => visitor.visit_bool(truth),
            Datum::Integer(number) => visitor.visit_i64(number),
            Datum::Float(number) => visitor.visit_f32(number),
            Datum::Double(number) => visitor.visit_f64(number),
            Datum::Text(text) | Datum::TextOrBytes(text, _) => visitor.visit_string(text),
            Datum::Bytes(bytes, _) => visitor.visit_byte_buf(bytes),
            Datum::Array(items) => SeqDeserializer::new(items.into_iter()).deserialize_any(visitor),
            Datum::Fields(fields) => MapDeserializer::new(fields.into_iter()).deserialize_any(visitor),
            Datum::Branch { value, .. } => value.deserialize_any(visitor),
        }
    }

    forward_to_deserialize_any! {
        bool i8 i16 i32 i64 u8 u16 u32 f32 f64 char unit unit_struct tuple tuple_struct map identifier
        ignored_any
    }

    wide_integers!(deserialize_u64 visit_u64 u64, deserialize_u128 visit_u128 u128, deserialize_i128 visit_i128 i128);

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        match self.bare() {
            // Serde would take any bytes for text that happen to be UTF-8.
            Datum::Bytes(_, own) if own.is_logical() => Err(Error::custom(format!("an Avro {own} is no text"))),
            datum => datum.deserialize_any(visitor),
        }
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        match self.bare() {
            Datum::TextOrBytes(_, bytes) => visitor.visit_byte_buf(bytes),
            Datum::Text(text) => visitor.visit_byte_buf(text.into_bytes()),
            datum => datum.deserialize_any(visitor),
        }
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        match self {
            Datum::Null => visitor.visit_none(),
            Datum::Branch { value, .. } if matches!(*value, Datum::Null) => visitor.visit_none(),
            Datum::Branch { union, index, value, .. } => {
                visitor.visit_some(Datum::Branch { union, index, value, is_in_option: true })
            }
            datum => visitor.visit_some(datum),
        }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &'static str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        match self.bare() {
            Datum::Null => Datum::Array(Vec::new()).deserialize_any(visitor),
            datum => datum.deserialize_any(visitor),
        }
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        _: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        match self.bare() {
            Datum::Null => Datum::Fields(Vec::new()).deserialize_any(visitor),
            // Serde would fill the fields by position.
            Datum::Array(_) => Err(Error::invalid_type(serde::de::Unexpected::Seq, &visitor)),
            datum => datum.deserialize_any(visitor),
        }
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let (variant, content) = match self {
            Datum::Text(symbol) => (Datum::Text(symbol), Datum::Null),
            // Serde's adjacent tagging: the variant's name, and then what it holds.
            Datum::Fields(fields) if fields.first().is_some_and(|(name, _)| name == "type") => {
                let mut values = fields.into_iter().map(|(_, value)| value).chain([Datum::Null]);
                (values.next().unwrap_or(Datum::Null), values.next().unwrap_or(Datum::Null))
            }
            Datum::Branch { union, index, value, is_in_option } => {
                let named = variants.iter().find(|variant| union.branch_named(variant) == Some(index));
                let has_symbols = |branch: Place<'_>| variants.iter().any(|variant| branch.has_symbol(variant));
                let is_alone = is_in_option && union.choices(true).count() == 1;
                let variant = match named.filter(|_| !(is_alone && union.branches().any(has_symbols))) {
                    Some(variant) => variant,
                    // The enum stands for one branch, and not for the union.
                    None if is_alone || union.branches().any(has_symbols) => {
                        return value.deserialize_enum(name, variants, visitor);
                    }
                    None => by_position(union, is_in_option, index, name, variants).map_err(Error::custom)?,
                };
                (Datum::Text((*variant).to_owned()), *value)
            }
            datum => return datum.deserialize_any(visitor),
        };
        visitor.visit_enum(MapAccessDeserializer::new(MapDeserializer::new([(variant, content)].into_iter())))
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

fn by_position<'v>(
    union: Place<'_>,
    is_in_option: bool,
    index: usize,
    name: &str,
    variants: &'v [&str],
) -> Result<&'v &'v str, String> {
    union.allow_by_position(index)?;
    // An alias is listed as a variant, which puts the later ones out of place.
    let is_aligned = variants.len() == union.choices(is_in_option).count();
    let variant = union.choices(is_in_option).zip(variants).find(|((it, _), _)| *it == index).map(|(_, it)| it);
    let variant = variant.filter(|variant| is_aligned && union.branch_named(variant).is_none());
    variant.ok_or_else(|| format!("the enum {name} needs one variant for each branch of its union, in the same order"))
}

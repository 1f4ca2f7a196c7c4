//! Reading a row as a Rust type.

use super::{Cell, Misfit, Row, Wanted, fills_nothing, is_spelling_of};
use crate::Error;
use serde::de::value::SeqDeserializer;
use serde::de::{DeserializeOwned, DeserializeSeed, EnumAccess, IntoDeserializer, MapAccess, VariantAccess, Visitor};
use serde::{Deserializer, forward_to_deserialize_any};
use std::any::type_name;

pub(super) struct Reader<'a>(pub Row<'a>);

struct Fields<'a, I> {
    rest: I,
    current: Option<Row<'a>>,
}

impl Row<'_> {
    /// Like [`parse`](Self::parse), and refuses a row that has only fields which the record lacks, unless it is a table's.
    pub(crate) fn parse_record<T: DeserializeOwned>(self) -> Result<T, Error> {
        let (record, mut wanted) = (self.parse()?, &[][..]);
        let _ = T::deserialize(FieldNames(&mut wanted));
        let given = self.fields().map(Row::name);
        let is_sound = |name: &str| name == "key" || wanted.iter().any(|it| is_spelling_of(it, name));
        let is_whole_row = self.name.is_empty() && self.key_columns().is_empty() && !wanted.is_empty();
        if is_whole_row && !given.clone().any(is_sound) && !given.clone().all(|name| self.is_metadata(name)) {
            return Err(fills_nothing(wanted, &Vec::from_iter(given)).into());
        }
        Ok(record)
    }
}

/// It only notes which fields a struct has.
struct FieldNames<'a>(&'a mut &'static [&'static str]);

impl<'de> Deserializer<'de> for FieldNames<'_> {
    type Error = Misfit;

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Misfit> {
        Err(Misfit::new(""))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Misfit> {
        *self.0 = names;
        self.deserialize_any(visitor)
    }

    forward_to_deserialize_any! {
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf option unit unit_struct
        newtype_struct seq tuple tuple_struct map enum identifier ignored_any
    }
}

macro_rules! integers {
    ($($method:ident)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Misfit> {
            self.0.scalar(|row| visit_integer(row.integer()?, visitor))
        }
    )*};
}

fn visit_integer<'de, V: Visitor<'de>>(number: i128, visitor: V) -> Result<V::Value, Misfit> {
    match (u64::try_from(number), i64::try_from(number)) {
        (Ok(number), _) => visitor.visit_u64(number),
        (_, Ok(number)) => visitor.visit_i64(number),
        _ => visitor.visit_i128(number),
    }
}

impl<'de> Deserializer<'de> for Reader<'_> {
    type Error = Misfit;

    /// Serde asks so for the fields of a flattened struct or a tagged enum. A backfill refuses a guess that could be wrong
    /// before the job runs, by trying the cell as text too.
    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Misfit> {
        let row = self.0;
        // A JSON value, and so an `Id`, would take a wrong guess without a word. `TypeId` is only for static types.
        if matches!(row.cell, Cell::Untyped(_)) && type_name::<V::Value>() == type_name::<serde_json::Value>() {
            row.to_json(&Wanted::Any).map_err(Misfit::new)?;
        }
        match row.cell {
            _ if row.is_empty() => visitor.visit_unit(),
            Cell::Boolean(truth) => visitor.visit_bool(*truth),
            Cell::Integer(number) => visit_integer(*number, visitor),
            Cell::Number(digits) if let Ok(number) = digits.parse() => visit_integer(number, visitor),
            Cell::Decimal(digits) if let Ok(number) = digits.parse() => visit_integer(number, visitor),
            Cell::Float(_) | Cell::Number(_) | Cell::Decimal(_) => visitor.visit_f64(row.float()?),
            Cell::Untyped(text) if let Ok(typed @ (Cell::Number(_) | Cell::Boolean(_))) = Cell::of_json(text) => {
                Reader(row.at(row.name, &typed)).deserialize_any(visitor)
            }
            Cell::Json(text) => row.with_json(text, |row| Reader(row).deserialize_any(visitor)),
            Cell::Bytes(bytes) => visitor.visit_bytes(bytes),
            Cell::List(_) => self.deserialize_seq(visitor),
            Cell::Fields(_) => self.deserialize_map(visitor),
            _ => visitor.visit_str(&row.text()?),
        }
    }

    integers!(deserialize_i8 deserialize_i16 deserialize_i32 deserialize_i64 deserialize_i128);
    integers!(deserialize_u8 deserialize_u16 deserialize_u32 deserialize_u64 deserialize_u128);

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Misfit> {
        visitor.visit_bool(self.0.scalar(Row::boolean)?)
    }

    fn deserialize_f32<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Misfit> {
        self.deserialize_f64(visitor)
    }

    fn deserialize_f64<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Misfit> {
        visitor.visit_f64(self.0.scalar(Row::float)?)
    }

    fn deserialize_char<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Misfit> {
        self.deserialize_str(visitor)
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Misfit> {
        visitor.visit_str(&self.0.scalar(Row::text)?)
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Misfit> {
        self.deserialize_str(visitor)
    }

    fn deserialize_identifier<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Misfit> {
        self.deserialize_str(visitor)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Misfit> {
        match self.0.cell {
            Cell::List(_) => self.deserialize_seq(visitor),
            _ => visitor.visit_bytes(self.0.scalar(Row::bytes)?),
        }
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Misfit> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Misfit> {
        if self.0.is_empty() { visitor.visit_none() } else { visitor.visit_some(self) }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, name: &'static str, visitor: V) -> Result<V::Value, Misfit> {
        // Only its own library can make a `RawValue`.
        if name.starts_with("$serde_json") {
            let json = self.0.to_json(&Wanted::Any).map_err(Misfit::new)?;
            let mut parser = serde_json::Deserializer::from_reader(&json[..]);
            return parser.deserialize_newtype_struct(name, visitor).map_err(Misfit::new);
        }
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Misfit> {
        let visit = |row: Row<'_>| match row.cell {
            Cell::Bytes(_) | Cell::Uuid(_) => {
                SeqDeserializer::new(row.bytes()?.iter().copied()).deserialize_any(visitor)
            }
            _ => SeqDeserializer::new(row.items()?.map(Reader)).deserialize_any(visitor),
        };
        self.0.scalar(|row| row.with_parts(visit))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Misfit> {
        match self.0.fields().count() == length {
            true => SeqDeserializer::new(self.0.fields().map(Reader)).deserialize_any(visitor),
            false => self.deserialize_seq(visitor),
        }
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(self, _: &str, length: usize, visitor: V) -> Result<V::Value, Misfit> {
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Misfit> {
        self.0.with_parts(|row| match row.cell {
            Cell::Fields(_) => visitor.visit_map(Fields { rest: row.fields(), current: None }),
            _ => Err(row.is_not("an object")),
        })
    }

    /// A file's other columns are left out, even for a type that denies unknown fields.
    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Misfit> {
        self.0.with_parts(|row| match row.cell {
            Cell::Fields(_) => {
                let rest = row.fields_named(names.iter().copied()).filter(|field| names.contains(&field.name));
                visitor.visit_map(Fields { rest, current: None })
            }
            Cell::List(_) => Reader(row).deserialize_seq(visitor),
            _ => Err(row.is_not("an object")),
        })
    }

    fn deserialize_enum<V: Visitor<'de>>(self, _: &str, _: &[&str], visitor: V) -> Result<V::Value, Misfit> {
        self.0.with_parts(|row| match row.cell {
            // Parquet has a column for each variant.
            Cell::Fields(_) => {
                let rest = row.fields().filter(|field| !field.is_empty());
                visitor.visit_enum(Fields { rest, current: None })
            }
            _ => visitor.visit_enum(row.text()?.as_ref().into_deserializer()),
        })
    }

    fn deserialize_ignored_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Misfit> {
        visitor.visit_unit()
    }

    forward_to_deserialize_any!(unit unit_struct);
}

impl<'de> IntoDeserializer<'de, Misfit> for Reader<'_> {
    type Deserializer = Self;

    fn into_deserializer(self) -> Self {
        self
    }
}

impl<'a, 'de, I: Iterator<Item = Row<'a>>> MapAccess<'de> for Fields<'a, I> {
    type Error = Misfit;

    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> Result<Option<K::Value>, Misfit> {
        self.current = self.rest.next();
        let read = |field: Row<'_>| seed.deserialize(Reader(field.at("key", &Cell::Untyped(field.name.into()))));
        self.current.map(read).transpose()
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value, Misfit> {
        self.read_value(|reader| seed.deserialize(reader))
    }
}

impl<'a, I> Fields<'a, I> {
    fn read_value<T>(&self, read: impl FnOnce(Reader<'a>) -> Result<T, Misfit>) -> Result<T, Misfit> {
        let field = self.current.expect("serde asks for a key first");
        read(Reader(field)).map_err(|misfit| {
            // A type that is parsed from text, such as a UUID, refuses an empty cell in its own words.
            let empty_cell = misfit.empty_cell.or(field.may_be_null().then(|| field.address()));
            Misfit { empty_cell, ..misfit.within(field.name) }
        })
    }
}

impl<'a, 'de, I: Iterator<Item = Row<'a>>> EnumAccess<'de> for Fields<'a, I> {
    type Error = Misfit;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(mut self, seed: S) -> Result<(S::Value, Self), Misfit> {
        Ok((self.next_key_seed(seed)?.ok_or_else(|| Misfit::new("it names no variant"))?, self))
    }
}

/// Serde's own would read a variant's fields as a map, and so only by their exact names.
impl<'a, 'de, I: Iterator<Item = Row<'a>>> VariantAccess<'de> for Fields<'a, I> {
    type Error = Misfit;

    fn unit_variant(mut self) -> Result<(), Misfit> {
        self.next_value()
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(mut self, seed: S) -> Result<S::Value, Misfit> {
        self.next_value_seed(seed)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Misfit> {
        self.read_value(|reader| reader.deserialize_tuple(length, visitor))
    }

    fn struct_variant<V: Visitor<'de>>(self, names: &'static [&'static str], visitor: V) -> Result<V::Value, Misfit> {
        self.read_value(|reader| reader.deserialize_struct("", names, visitor))
    }
}

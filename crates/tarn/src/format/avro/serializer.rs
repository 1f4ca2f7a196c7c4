//! Makes an [`AvroValue`] of a serde type.

use super::place::Place;
use super::value::{AvroShape, AvroValue as V};
use super::writer::{self, Assumed};
use crate::encoding::in_format;
use serde::de::value::Error;
use serde::ser::{self, Error as _};
use serde::{Serialize, Serializer};
use std::borrow::Cow;

type Name = &'static str;

pub(super) fn write(record: &impl Serialize, own: Place<'_>, out: &mut Vec<u8>) -> Result<Vec<Assumed>, String> {
    writer::write(&in_format(|| value_of(record)).map_err(|error| error.to_string())?, own, out)
}

fn value_of<T: Serialize + ?Sized>(value: &T) -> Result<V, Error> {
    value.serialize(Values)
}

struct Values;

/// The items or fields of a value, so far.
#[derive(Default)]
struct Parts {
    name: Name,
    /// If it is a variant: its enum, and its position there.
    variant: Option<(Name, u32)>,
    is_flattened: bool,
    items: Vec<V>,
    fields: Vec<(Cow<'static, str>, V)>,
}

impl Parts {
    fn whole(variant: Option<(Name, u32)>, name: Name, content: V) -> V {
        match variant {
            Some((of, position)) => V::Variant { of, position, name, content: Some(content.into()) },
            None => content,
        }
    }
}

macro_rules! scalars {
    ($($method:ident $type:ty => $variant:ident),*) => {$(
        fn $method(self, value: $type) -> Result<V, Error> {
            Ok(V::$variant(value.into()))
        }
    )*};
}

macro_rules! wide_integers {
    ($($method:ident $type:ty),*) => {$(
        fn $method(self, value: $type) -> Result<V, Error> {
            Ok(V::Wide(stringify!($type), value.to_le_bytes().into()))
        }
    )*};
}

impl Serializer for Values {
    type Ok = V;
    type Error = Error;
    type SerializeSeq = Parts;
    type SerializeTuple = Parts;
    type SerializeTupleStruct = Parts;
    type SerializeTupleVariant = Parts;
    type SerializeMap = Parts;
    type SerializeStruct = Parts;
    type SerializeStructVariant = Parts;

    scalars!(serialize_bool bool => Boolean, serialize_f32 f32 => Float, serialize_f64 f64 => Double);
    scalars!(serialize_i8 i8 => Int, serialize_i16 i16 => Int, serialize_i32 i32 => Int, serialize_i64 i64 => Long);
    scalars!(serialize_u8 u8 => Int, serialize_u16 u16 => Int, serialize_u32 u32 => Long);
    scalars!(serialize_char char => Text, serialize_str &str => Text, serialize_bytes &[u8] => Bytes);
    wide_integers!(serialize_u64 u64, serialize_u128 u128, serialize_i128 i128);

    fn serialize_unit(self) -> Result<V, Error> {
        Ok(V::Null)
    }

    fn serialize_none(self) -> Result<V, Error> {
        Ok(V::Null)
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<V, Error> {
        Ok(V::Some(value_of(value)?.into()))
    }

    fn serialize_unit_struct(self, name: Name) -> Result<V, Error> {
        Ok(V::Fields(AvroShape::Struct(name), Vec::new()))
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, name: Name, value: &T) -> Result<V, Error> {
        Ok(V::Newtype(name, value_of(value)?.into()))
    }

    fn serialize_unit_variant(self, of: Name, position: u32, name: Name) -> Result<V, Error> {
        Ok(V::Variant { of, position, name, content: None })
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        of: Name,
        position: u32,
        name: Name,
        value: &T,
    ) -> Result<V, Error> {
        Ok(Parts::whole(Some((of, position)), name, value_of(value)?))
    }

    fn serialize_seq(self, len: Option<usize>) -> Result<Parts, Error> {
        self.serialize_tuple(len.unwrap_or(0))
    }

    fn serialize_tuple(self, len: usize) -> Result<Parts, Error> {
        Ok(Parts { items: Vec::with_capacity(len), ..Parts::default() })
    }

    fn serialize_tuple_struct(self, name: Name, len: usize) -> Result<Parts, Error> {
        Ok(Parts { name, ..self.serialize_tuple(len)? })
    }

    fn serialize_tuple_variant(self, of: Name, position: u32, name: Name, len: usize) -> Result<Parts, Error> {
        Ok(Parts { variant: Some((of, position)), ..self.serialize_tuple_struct(name, len)? })
    }

    fn serialize_map(self, len: Option<usize>) -> Result<Parts, Error> {
        Ok(Parts { is_flattened: len.is_none(), ..self.serialize_struct("", len.unwrap_or(0))? })
    }

    fn serialize_struct(self, name: Name, len: usize) -> Result<Parts, Error> {
        Ok(Parts { name, fields: Vec::with_capacity(len), ..Parts::default() })
    }

    fn serialize_struct_variant(self, of: Name, position: u32, name: Name, len: usize) -> Result<Parts, Error> {
        Ok(Parts { variant: Some((of, position)), ..self.serialize_struct(name, len)? })
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

macro_rules! items {
    ($($trait:ident $method:ident |$parts:ident| $whole:expr;)*) => {$(
        impl ser::$trait for Parts {
            type Ok = V;
            type Error = Error;

            fn $method<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), Error> {
                value_of(value).map(|value| self.items.push(value))
            }

            fn end(self) -> Result<V, Error> {
                let $parts = self;
                Ok($whole)
            }
        }
    )*};
}

items! {
    SerializeSeq serialize_element |it| V::Items(it.items);
    SerializeTuple serialize_element |it| V::Tuple(it.items);
    SerializeTupleStruct serialize_field |it| V::Named(it.name.into(), V::Tuple(it.items).into());
    SerializeTupleVariant serialize_field |it| Parts::whole(it.variant, it.name, V::Tuple(it.items));
}

macro_rules! fields {
    ($($trait:ident),*) => {$(
        impl ser::$trait for Parts {
            type Ok = V;
            type Error = Error;

            fn serialize_field<T: Serialize + ?Sized>(&mut self, name: Name, value: &T) -> Result<(), Error> {
                value_of(value).map(|value| self.fields.push((name.into(), value)))
            }

            fn skip_field(&mut self, name: Name) -> Result<(), Error> {
                self.fields.push((name.into(), V::Skipped));
                Ok(())
            }

            fn end(self) -> Result<V, Error> {
                Ok(Parts::whole(self.variant, self.name, V::Fields(AvroShape::Struct(self.name), self.fields)))
            }
        }
    )*};
}

fields!(SerializeStruct, SerializeStructVariant);

impl ser::SerializeMap for Parts {
    type Ok = V;
    type Error = Error;

    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result<(), Error> {
        fn text_of(key: V) -> Result<Cow<'static, str>, Error> {
            match key {
                V::Text(text) => Ok(text.into()),
                V::Variant { name, content: None, .. } => Ok(name.into()),
                V::Newtype(_, key) => text_of(*key),
                other => Err(Error::custom(format!("a map's key is {other}; Avro's keys are text"))),
            }
        }
        text_of(value_of(key)?).map(|key| self.fields.push((key, V::Null)))
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), Error> {
        self.fields.last_mut().ok_or_else(|| Error::custom("a map's value has no key"))?.1 = value_of(value)?;
        Ok(())
    }

    fn end(self) -> Result<V, Error> {
        Ok(V::Fields(if self.is_flattened { AvroShape::Flattened } else { AvroShape::Map }, self.fields))
    }
}

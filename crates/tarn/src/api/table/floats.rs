//! NaN and the infinities, by the names that PostgreSQL reads. JSON has no numbers for them, and would give `null`.

use serde::ser::{self, Serialize, Serializer};

/// Around a value, writes it so. Around a serializer or a part of one, does that to all that passes through.
pub(crate) struct NamedFloats<T>(pub T);

impl<T: Serialize + ?Sized> Serialize for NamedFloats<&T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.serialize(NamedFloats(serializer))
    }
}

fn name_of(number: f64) -> &'static str {
    match number {
        f64::INFINITY => "Infinity",
        f64::NEG_INFINITY => "-Infinity",
        _ => "NaN",
    }
}

/// Methods that pass their arguments on as they are, and what each makes of the outcome.
macro_rules! forward {
    ($wrap:expr; $($method:ident($($name:ident: $kind:ty),*) -> $made:ty;)*) => {$(
        fn $method(self, $($name: $kind),*) -> Result<$made, S::Error> {
            self.0.$method($($name),*).map($wrap)
        }
    )*};
}

type Name = &'static str;

impl<S: Serializer> Serializer for NamedFloats<S> {
    type Ok = S::Ok;
    type Error = S::Error;
    type SerializeSeq = NamedFloats<S::SerializeSeq>;
    type SerializeTuple = NamedFloats<S::SerializeTuple>;
    type SerializeTupleStruct = NamedFloats<S::SerializeTupleStruct>;
    type SerializeTupleVariant = NamedFloats<S::SerializeTupleVariant>;
    type SerializeMap = NamedFloats<S::SerializeMap>;
    type SerializeStruct = NamedFloats<S::SerializeStruct>;
    type SerializeStructVariant = NamedFloats<S::SerializeStructVariant>;

    fn serialize_f32(self, number: f32) -> Result<S::Ok, S::Error> {
        if number.is_finite() { self.0.serialize_f32(number) } else { self.0.serialize_str(name_of(number.into())) }
    }

    fn serialize_f64(self, number: f64) -> Result<S::Ok, S::Error> {
        if number.is_finite() { self.0.serialize_f64(number) } else { self.0.serialize_str(name_of(number)) }
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<S::Ok, S::Error> {
        self.0.serialize_some(&NamedFloats(value))
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, name: Name, value: &T) -> Result<S::Ok, S::Error> {
        self.0.serialize_newtype_struct(name, &NamedFloats(value))
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        name: Name,
        index: u32,
        variant: Name,
        value: &T,
    ) -> Result<S::Ok, S::Error> {
        self.0.serialize_newtype_variant(name, index, variant, &NamedFloats(value))
    }

    forward! {
        std::convert::identity;
        serialize_bool(value: bool) -> S::Ok;
        serialize_i8(value: i8) -> S::Ok;
        serialize_i16(value: i16) -> S::Ok;
        serialize_i32(value: i32) -> S::Ok;
        serialize_i64(value: i64) -> S::Ok;
        serialize_i128(value: i128) -> S::Ok;
        serialize_u8(value: u8) -> S::Ok;
        serialize_u16(value: u16) -> S::Ok;
        serialize_u32(value: u32) -> S::Ok;
        serialize_u64(value: u64) -> S::Ok;
        serialize_u128(value: u128) -> S::Ok;
        serialize_char(value: char) -> S::Ok;
        serialize_str(value: &str) -> S::Ok;
        serialize_bytes(value: &[u8]) -> S::Ok;
        serialize_none() -> S::Ok;
        serialize_unit() -> S::Ok;
        serialize_unit_struct(name: Name) -> S::Ok;
        serialize_unit_variant(name: Name, index: u32, variant: Name) -> S::Ok;
    }

    forward! {
        NamedFloats;
        serialize_seq(len: Option<usize>) -> Self::SerializeSeq;
        serialize_tuple(len: usize) -> Self::SerializeTuple;
        serialize_tuple_struct(name: Name, len: usize) -> Self::SerializeTupleStruct;
        serialize_tuple_variant(name: Name, index: u32, variant: Name, len: usize) -> Self::SerializeTupleVariant;
        serialize_map(len: Option<usize>) -> Self::SerializeMap;
        serialize_struct(name: Name, len: usize) -> Self::SerializeStruct;
        serialize_struct_variant(name: Name, index: u32, variant: Name, len: usize) -> Self::SerializeStructVariant;
    }
}

/// One kind of compound value, and the methods that add to it.
macro_rules! compound {
    ($kind:ident: $($method:ident($($key:ident)?)),*) => {
        impl<S: ser::$kind> ser::$kind for NamedFloats<S> {
            type Ok = S::Ok;
            type Error = S::Error;

            $(fn $method<T: Serialize + ?Sized>(&mut self, $($key: Name,)? value: &T) -> Result<(), S::Error> {
                self.0.$method($($key,)? &NamedFloats(value))
            })*

            fn end(self) -> Result<S::Ok, S::Error> {
                self.0.end()
            }
        }
    };
}

compound!(SerializeSeq: serialize_element());
compound!(SerializeTuple: serialize_element());
compound!(SerializeTupleStruct: serialize_field());
compound!(SerializeTupleVariant: serialize_field());
compound!(SerializeMap: serialize_key(), serialize_value());
compound!(SerializeStruct: serialize_field(key));
compound!(SerializeStructVariant: serialize_field(key));

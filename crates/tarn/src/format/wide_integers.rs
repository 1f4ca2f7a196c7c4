//! Reads JSON, and refuses to round an integer beyond 64 bits where the type has not asked for a float.
//!
//! serde_json makes a float of such a number for a type that takes anything, such as its `Value`. Two ids become one.

use serde::de::{self, DeserializeOwned, DeserializeSeed, Deserializer, Visitor};
use std::fmt;

/// Every integer with fewer digits fits in an `i64`.
const DIGITS_MIN: usize = 19;

#[inline]
pub(crate) fn from_json<T: DeserializeOwned>(json: &[u8]) -> serde_json::Result<T> {
    let rounded = rounded_integers(json);
    if rounded.is_empty() { serde_json::from_slice(json) } else { watching(json, &rounded) }
}

#[cold]
fn watching<T: DeserializeOwned>(json: &[u8], rounded: &[f64]) -> serde_json::Result<T> {
    let mut reader = serde_json::Deserializer::from_slice(json);
    let value = T::deserialize(Watched { inner: &mut reader, rounded, takes_anything: false })?;
    reader.end().map(|()| value)
}

/// What each integer would become that would not be written back as it was, in order. Digits in a text do no harm here.
fn rounded_integers(json: &[u8]) -> Vec<f64> {
    let (mut rounded, mut at) = (Vec::new(), DIGITS_MIN - 1);
    let is_digit = |byte: &&u8| byte.is_ascii_digit();
    // No run that is long enough lies between two of the places that are looked at.
    while let Some(byte) = json.get(at) {
        if byte.is_ascii_digit() {
            let start = at - json[..at].iter().rev().take_while(is_digit).count();
            at += json[at..].iter().take_while(is_digit).count();
            let is_whole = !json[..start].ends_with(b".") && !matches!(json.get(at), Some(b'.' | b'e' | b'E'));
            if at - start >= DIGITS_MIN && is_whole {
                let start = start - usize::from(json[..start].ends_with(b"-"));
                let digits = str::from_utf8(&json[start..at]).expect("it is ASCII");
                let is_wide = digits.parse::<u64>().is_err() && digits.parse::<i64>().is_err();
                let float = is_wide.then(|| digits.parse::<f64>().expect("it is a number"));
                rounded.extend(float.filter(|float| float.to_string() != digits));
            }
        }
        at += DIGITS_MIN;
    }
    rounded.sort_by(f64::total_cmp);
    rounded
}

/// A deserializer, a visitor, or anything else that serde passes between the two.
struct Watched<'r, T> {
    inner: T,
    rounded: &'r [f64],
    /// Whether it is a visitor that was given to `deserialize_any`.
    takes_anything: bool,
}

impl<'r, T> Watched<'r, T> {
    fn watch<U>(&self, inner: U) -> Watched<'r, U> {
        Watched { inner, rounded: self.rounded, takes_anything: false }
    }
}

/// Methods that take a visitor last.
macro_rules! pass_visitors {
    ($($method:ident($($argument:ident: $type:ty),*))*) => {$(
        fn $method<V: Visitor<'de>>(self, $($argument: $type,)* visitor: V) -> Result<V::Value, Self::Error> {
            let visitor = self.watch(visitor);
            self.inner.$method($($argument,)* visitor)
        }
    )*};
}

macro_rules! pass_scalars {
    ($($method:ident($($value:ident: $type:ty)?))*) => {$(
        fn $method<E: de::Error>(self, $($value: $type)?) -> Result<Self::Value, E> {
            self.inner.$method($($value)?)
        }
    )*};
}

macro_rules! pass_parts {
    ($($method:ident($access:ident))*) => {$(
        fn $method<A: de::$access<'de>>(self, parts: A) -> Result<Self::Value, A::Error> {
            let parts = self.watch(parts);
            self.inner.$method(parts)
        }
    )*};
}

macro_rules! pass_seeds {
    ($($method:ident -> $value:ty),*) => {$(
        fn $method<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<$value, Self::Error> {
            let seed = self.watch(seed);
            self.inner.$method(seed)
        }
    )*};
}

type Name = &'static str;

impl<'de, D: Deserializer<'de>> Deserializer<'de> for Watched<'_, D> {
    type Error = D::Error;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, D::Error> {
        let visitor = Watched { takes_anything: true, ..self.watch(visitor) };
        self.inner.deserialize_any(visitor)
    }

    pass_visitors! {
        deserialize_i8() deserialize_i16() deserialize_i32() deserialize_i64() deserialize_i128() deserialize_f32()
        deserialize_u8() deserialize_u16() deserialize_u32() deserialize_u64() deserialize_u128() deserialize_f64()
        deserialize_bool() deserialize_char() deserialize_str() deserialize_string() deserialize_bytes()
        deserialize_byte_buf() deserialize_option() deserialize_unit() deserialize_seq() deserialize_map()
        deserialize_identifier() deserialize_ignored_any() deserialize_tuple(len: usize)
        deserialize_unit_struct(name: Name) deserialize_newtype_struct(name: Name)
        deserialize_tuple_struct(name: Name, len: usize) deserialize_struct(name: Name, fields: &'static [Name])
        deserialize_enum(name: Name, variants: &'static [Name])
    }
}

impl<'de, V: Visitor<'de>> Visitor<'de> for Watched<'_, V> {
    type Value = V::Value;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inner.expecting(f)
    }

    fn visit_f64<E: de::Error>(self, number: f64) -> Result<V::Value, E> {
        if self.takes_anything && self.rounded.binary_search_by(|it| it.total_cmp(&number)).is_ok() {
            return Err(E::custom(
                "an integer beyond 64 bits would be rounded; send it as text, or read it into an i128 or a u128 that is \
                 not under flatten, tag or untagged",
            ));
        }
        self.inner.visit_f64(number)
    }

    pass_scalars! {
        visit_bool(it: bool) visit_i64(it: i64) visit_u64(it: u64) visit_i128(it: i128) visit_u128(it: u128)
        visit_f32(it: f32) visit_char(it: char) visit_str(it: &str) visit_borrowed_str(it: &'de str)
        visit_string(it: String) visit_bytes(it: &[u8]) visit_borrowed_bytes(it: &'de [u8]) visit_none() visit_unit()
    }

    pass_parts! {
        visit_some(Deserializer) visit_newtype_struct(Deserializer) visit_seq(SeqAccess) visit_map(MapAccess)
        visit_enum(EnumAccess)
    }
}

impl<'de, S: DeserializeSeed<'de>> DeserializeSeed<'de> for Watched<'_, S> {
    type Value = S::Value;

    pass_parts!(deserialize(Deserializer));
}

impl<'de, A: de::SeqAccess<'de>> de::SeqAccess<'de> for Watched<'_, A> {
    type Error = A::Error;

    pass_seeds!(next_element_seed -> Option<S::Value>);
}

impl<'de, A: de::MapAccess<'de>> de::MapAccess<'de> for Watched<'_, A> {
    type Error = A::Error;

    pass_seeds!(next_key_seed -> Option<S::Value>, next_value_seed -> S::Value);
}

impl<'de, 'r, A: de::EnumAccess<'de>> de::EnumAccess<'de> for Watched<'r, A> {
    type Error = A::Error;
    type Variant = Watched<'r, A::Variant>;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self::Variant), A::Error> {
        let (name, inner) = self.inner.variant_seed(seed)?;
        Ok((name, Watched { inner, rounded: self.rounded, takes_anything: false }))
    }
}

impl<'de, A: de::VariantAccess<'de>> de::VariantAccess<'de> for Watched<'_, A> {
    type Error = A::Error;

    fn unit_variant(self) -> Result<(), A::Error> {
        self.inner.unit_variant()
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, A::Error> {
        let seed = self.watch(seed);
        self.inner.newtype_variant_seed(seed)
    }

    pass_visitors!(tuple_variant(len: usize) struct_variant(fields: &'static [Name]));
}

#[cfg(test)]
mod tests {
    use crate::format::{Decode, Json, Message};
    use serde::Deserialize;
    use serde::de::{DeserializeOwned, IgnoredAny};
    use serde_json::Value;
    use serde_json::value::RawValue;

    fn read<T: DeserializeOwned>(json: &str) -> Option<T> {
        Json.decode(Message::new(None, json.as_bytes())).ok()
    }

    #[test]
    fn an_integer_is_rounded_only_for_a_float() {
        #[derive(Debug, PartialEq, Deserialize)]
        enum Event {
            Visit { users: Vec<Option<Value>> },
        }
        let mut random = fastrand::Rng::with_seed(1);
        let edges = [i128::from(u64::MAX), i64::MIN.into()].into_iter().flat_map(|it| [it - 1, it, it + 1]);
        for (index, number) in edges.chain((0..2000).map(|_| random.i128(..) >> random.u32(..80) | 1)).enumerate() {
            let json = format!("{}{number}", " ".repeat(index % 40));
            let exact = serde_json::to_value(number).ok().map(|it| Event::Visit { users: vec![Some(it)] });
            assert_eq!(read(&format!(r#"{{"Visit": {{"users": [{json}]}}}}"#)), exact, "{number}");
            assert_eq!(read::<Value>(&json).is_some(), exact.is_some());

            let (whole, float, _, raw, text): (i128, f64, IgnoredAny, Box<RawValue>, Value) =
                read(&format!(r#"[{json},{json},{json},{json},"{json}"]"#)).unwrap();
            assert_eq!((whole, float, raw.get(), text.as_str()), (number, number as f64, json.trim(), Some(&*json)));
        }
        // JavaScript writes its floats so.
        assert_eq!(read::<Value>("100000000000000000000"), Some(1e20.into()));
    }
}

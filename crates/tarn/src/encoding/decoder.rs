//! Reads what [`encode`](super::encode) writes.
//!
//! It accepts the same bytes as bincode's decoder, which has no hook for the two things that make this one quicker. A list
//! of numbers is copied whole, where serde would push one element at a time. And bytes that end too soon can
//! [escape](crate::step::fault::Fault::escape), so that no field has an error to pass up and a whole record's decoding is inlined.

use super::readers::is_standard;
use serde::de::{self, DeserializeSeed, IntoDeserializer, Visitor};
use std::fmt::Display;
use std::marker::PhantomData;

/// Why bytes are no value of a type. It is boxed, so that a result fits in a register.
#[derive(Debug, thiserror::Error)]
#[error("{}", .0.0)]
pub(super) struct Unreadable(Box<(String,)>);

impl de::Error for Unreadable {
    #[cold]
    #[inline(never)]
    fn custom<T: Display>(reason: T) -> Unreadable {
        Unreadable(Box::new((reason.to_string(),)))
    }
}

type Result<T> = std::result::Result<T, Unreadable>;

fn refuse<T>(reason: &str) -> Result<T> {
    Err(de::Error::custom(reason))
}

const TOO_SHORT: &str = "its bytes end too soon";

/// What a decoder does when its bytes end too soon.
pub(super) trait Shortage {
    fn report() -> Unreadable;
}

/// It returns an error.
pub(super) struct Refusing;

impl Shortage for Refusing {
    fn report() -> Unreadable {
        de::Error::custom(TOO_SHORT)
    }
}

/// It unwinds to the nearest [`catch`](crate::step::fault::catch).
///
/// Each `T` thereby has a decoder of its own. So the code for each of its parts has one caller, and is inlined there.
pub(super) struct Escaping<T>(PhantomData<T>);

impl<T> Shortage for Escaping<T> {
    #[inline(always)]
    fn report() -> Unreadable {
        super::undecodable::<T>(&TOO_SHORT).escape()
    }
}

pub(super) struct Decoder<'de, E> {
    pub rest: &'de [u8],
    shortage: PhantomData<E>,
}

impl<'de, E: Shortage> Decoder<'de, E> {
    #[inline(always)]
    pub fn new(bytes: &'de [u8]) -> Self {
        Decoder { rest: bytes, shortage: PhantomData }
    }

    #[inline(always)]
    fn take(&mut self, length: usize) -> Result<&'de [u8]> {
        self.rest.split_off(..length).ok_or_else(E::report)
    }

    #[inline(always)]
    fn take_array<const N: usize>(&mut self) -> Result<[u8; N]> {
        Ok(self.take(N)?.as_chunks().0[0])
    }

    #[inline(always)]
    fn take_length(&mut self) -> Result<usize> {
        Ok(usize::try_from(u64::from_le_bytes(self.take_array()?)).unwrap_or(usize::MAX))
    }

    /// Takes a length, and then that many elements of one size. So a length that lies allocates nothing.
    #[inline(always)]
    fn take_elements(&mut self, element_bytes: usize) -> Result<&'de [u8]> {
        let length = self.take_length()?;
        self.take(length.saturating_mul(element_bytes))
    }

    #[inline(always)]
    fn take_flag(&mut self) -> Result<bool> {
        match self.take_array()? {
            [byte @ (0 | 1)] => Ok(byte == 1),
            _ => refuse("a bool or the tag of an Option is neither 0 nor 1"),
        }
    }

    #[inline(never)]
    fn take_numbers<N, const SIZE: usize>(&mut self, from_bytes: impl Fn([u8; SIZE]) -> N) -> Result<Vec<N>> {
        Ok(self.take_elements(SIZE)?.as_chunks().0.iter().copied().map(from_bytes).collect())
    }
}

macro_rules! numbers {
    ($($number:ty: $method:ident $visit:ident,)*) => {$(
        #[inline(always)]
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
            visitor.$visit(<$number>::from_le_bytes(self.take_array()?))
        }
    )*};
}

/// Returns the list that `$visitor` would make, if that is serde's own visitor for a `Vec` of one of these numbers.
macro_rules! return_numbers {
    ($decoder:ident, $visitor:ident: $($number:ty)*) => {$(
        let mut list = None::<$visitor::Value>;
        if let Ok(numbers) = castaway::cast!(&mut list, &mut Option<Vec<$number>>)
            && is_standard::<$visitor>()
        {
            *numbers = Some($decoder.take_numbers(<$number>::from_le_bytes)?);
        }
        if let Some(list) = list {
            return Ok(list);
        }
    )*};
}

impl<'de, E: Shortage> de::Deserializer<'de> for &mut Decoder<'de, E> {
    type Error = Unreadable;

    numbers! {
        u8: deserialize_u8 visit_u8,
        u16: deserialize_u16 visit_u16,
        u32: deserialize_u32 visit_u32,
        u64: deserialize_u64 visit_u64,
        u128: deserialize_u128 visit_u128,
        i8: deserialize_i8 visit_i8,
        i16: deserialize_i16 visit_i16,
        i32: deserialize_i32 visit_i32,
        i64: deserialize_i64 visit_i64,
        i128: deserialize_i128 visit_i128,
        f32: deserialize_f32 visit_f32,
        f64: deserialize_f64 visit_f64,
    }

    serde::forward_to_deserialize_any!(identifier ignored_any);

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value> {
        refuse("its type asks what comes next, as with deserialize_any")
    }

    #[inline]
    fn is_human_readable(&self) -> bool {
        false
    }

    #[inline(always)]
    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_bool(self.take_flag()?)
    }

    fn deserialize_char<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let width = self.rest.first().map_or(1, |first| first.leading_ones().max(1));
        let text = str::from_utf8(self.take(width as usize)?).map_err(de::Error::custom)?;
        visitor.visit_char(text.parse().map_err(de::Error::custom)?)
    }

    #[inline]
    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_borrowed_str(str::from_utf8(self.take_elements(1)?).map_err(de::Error::custom)?)
    }

    #[inline]
    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_string(str::from_utf8(self.take_elements(1)?).map_err(de::Error::custom)?.to_owned())
    }

    #[inline]
    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_borrowed_bytes(self.take_elements(1)?)
    }

    #[inline]
    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_byte_buf(self.take_elements(1)?.to_vec())
    }

    #[inline]
    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        if self.take_flag()? { visitor.visit_some(self) } else { visitor.visit_none() }
    }

    #[inline]
    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_unit()
    }

    #[inline]
    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value> {
        visitor.visit_unit()
    }

    #[inline]
    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value> {
        visitor.visit_newtype_struct(self)
    }

    #[inline]
    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        if const { size_of::<V::Value>() == size_of::<Vec<u8>>() } {
            return_numbers!(self, V: u8 u32 u64 i32 i64 f32 f64);
        }
        // A copy stays in registers throughout the list.
        let (left, mut decoder) = (self.take_length()?, Decoder::<E>::new(self.rest));
        let list = visitor.visit_seq(Parts { decoder: &mut decoder, left });
        self.rest = decoder.rest;
        list
    }

    #[inline]
    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_map(Parts { left: self.take_length()?, decoder: self })
    }

    #[inline(always)]
    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value> {
        visitor.visit_seq(Parts { decoder: self, left: length })
    }

    #[inline(always)]
    fn deserialize_tuple_struct<V: Visitor<'de>>(self, _: &str, length: usize, visitor: V) -> Result<V::Value> {
        self.deserialize_tuple(length, visitor)
    }

    #[inline(always)]
    fn deserialize_struct<V: Visitor<'de>>(self, _: &str, fields: &[&str], visitor: V) -> Result<V::Value> {
        self.deserialize_tuple(fields.len(), visitor)
    }

    #[inline]
    fn deserialize_enum<V: Visitor<'de>>(self, _: &str, _: &[&str], visitor: V) -> Result<V::Value> {
        visitor.visit_enum(self)
    }
}

/// The elements, entries or fields that are left of a value.
struct Parts<'a, 'de, E: Shortage> {
    decoder: &'a mut Decoder<'de, E>,
    left: usize,
}

impl<'de, E: Shortage> de::SeqAccess<'de> for Parts<'_, 'de, E> {
    type Error = Unreadable;

    #[inline(always)]
    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        seed.deserialize(&mut *self.decoder).map(Some)
    }

    #[inline]
    fn size_hint(&self) -> Option<usize> {
        Some(self.left)
    }
}

impl<'de, E: Shortage> de::MapAccess<'de> for Parts<'_, 'de, E> {
    type Error = Unreadable;

    #[inline]
    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    #[inline]
    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        seed.deserialize(&mut *self.decoder)
    }

    #[inline]
    fn size_hint(&self) -> Option<usize> {
        Some(self.left)
    }
}

impl<'de, E: Shortage> de::EnumAccess<'de> for &mut Decoder<'de, E> {
    type Error = Unreadable;
    type Variant = Self;

    #[inline]
    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self)> {
        let index = IntoDeserializer::<Unreadable>::into_deserializer(u32::from_le_bytes(self.take_array()?));
        Ok((seed.deserialize(index)?, self))
    }
}

impl<'de, E: Shortage> de::VariantAccess<'de> for &mut Decoder<'de, E> {
    type Error = Unreadable;

    #[inline]
    fn unit_variant(self) -> Result<()> {
        Ok(())
    }

    #[inline]
    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value> {
        seed.deserialize(self)
    }

    #[inline]
    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value> {
        de::Deserializer::deserialize_tuple(self, length, visitor)
    }

    #[inline]
    fn struct_variant<V: Visitor<'de>>(self, fields: &[&str], visitor: V) -> Result<V::Value> {
        self.tuple_variant(fields.len(), visitor)
    }
}

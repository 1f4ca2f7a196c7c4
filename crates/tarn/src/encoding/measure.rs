//! Measures a value's encoding, and refuses one that leaves a field out.
//!
//! bincode would pass over a field that serde skips in silence, and write bytes that no code can read. Every value is
//! measured before it is written, so this is the place to stop that.

use super::fingerprint::hash_of_name;
use super::order::{is_from_hashed, is_heap};
use super::parts::serializes_parts_itself;
use super::self_describing::MARKER;
use serde::ser::{self, Serialize};
use std::fmt::Display;

/// Why a value has no encoding. It is boxed, so that a result fits in a register.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct Unfit(Box<Reason>);

#[derive(Debug, thiserror::Error)]
enum Reason {
    #[error("its field `{0}` is left out by skip_serializing_if")]
    Skipped(&'static str),
    #[error("{0}")]
    Other(String),
}

impl Unfit {
    pub(super) fn skipped(field: &'static str) -> Unfit {
        Unfit(Box::new(Reason::Skipped(field)))
    }

    pub fn skips_field(&self) -> bool {
        matches!(*self.0, Reason::Skipped(_))
    }
}

impl ser::Error for Unfit {
    #[cold]
    fn custom<T: Display>(reason: T) -> Unfit {
        Unfit(Box::new(Reason::Other(reason.to_string())))
    }
}

#[inline]
pub(super) fn size_of_encoding<T: Serialize>(value: &T) -> Result<Measure, Unfit> {
    let mut measure = Measure::default();
    value.serialize(&mut measure).map(|()| measure)
}

const LENGTH_BYTES: usize = size_of::<u64>();
const VARIANT_BYTES: usize = size_of::<u32>();

#[derive(Clone, Copy, Default)]
pub(crate) struct Measure {
    pub size_bytes: usize,
    /// Whether it may have a part whose order its [fingerprint](super::fingerprint) leaves out. If not, its bytes will do.
    pub may_have_unordered: bool,
    /// Of all its lists and maps.
    pub(super) element_count: usize,
    pub(super) has_float: bool,
    /// A Bloom filter of the variants that it has.
    pub(super) variants: u128,
}

type Name = &'static str;
type Done = Result<(), Unfit>;

impl Measure {
    #[inline(always)]
    fn add(&mut self, bytes: usize) -> Result<&mut Self, Unfit> {
        self.size_bytes += bytes;
        Ok(self)
    }

    /// The compiler knows the bits.
    #[inline(always)]
    fn add_variant(&mut self, name: Name, index: u32, variant: Name) -> Result<&mut Self, Unfit> {
        let [of_enum, own] = [hash_of_name(name) as u32, hash_of_name(variant) as u32];
        self.variants |=
            1u128.rotate_left(of_enum.wrapping_add(index)) | 1u128.rotate_left(own) | 1u128.rotate_left(own >> 7);
        self.add(VARIANT_BYTES)
    }

    #[inline(always)]
    fn add_length(&mut self, length: Option<usize>) -> Result<&mut Self, Unfit> {
        self.element_count +=
            length.ok_or_else(|| <Unfit as ser::Error>::custom("it has a list or a map of unknown length"))?;
        self.add(LENGTH_BYTES)
    }

    #[inline(always)]
    fn add_collection<C: IntoIterator>(&mut self, collection: C, add: impl Fn(C::Item, &mut Self) -> Done) -> Done {
        self.may_have_unordered |= is_from_hashed::<C>() || is_heap::<C>();
        let mut items = collection.into_iter();
        let (least, most) = items.size_hint();
        self.add_length(most.filter(|most| *most == least))?;
        items.try_for_each(|item| add(item, self))
    }
}

/// Methods that add some bytes, whatever their arguments are, and give nothing or else the serializer of their parts.
macro_rules! adding {
    ($($method:ident($($argument:ty),*) -> $gives:ty = $bytes:expr;)*) => {$(
        #[inline(always)]
        fn $method(self, $(_: $argument),*) -> Result<$gives, Unfit> {
            self.add($bytes).map(Into::into)
        }
    )*};
}

impl From<&mut Measure> for () {
    #[inline(always)]
    fn from(_: &mut Measure) {}
}

impl ser::Serializer for &mut Measure {
    type Ok = ();
    type Error = Unfit;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    adding! {
        serialize_bool(bool) -> () = 1;
        serialize_i8(i8) -> () = 1;
        serialize_i16(i16) -> () = 2;
        serialize_i32(i32) -> () = 4;
        serialize_i64(i64) -> () = 8;
        serialize_i128(i128) -> () = 16;
        serialize_u8(u8) -> () = 1;
        serialize_u16(u16) -> () = 2;
        serialize_u32(u32) -> () = 4;
        serialize_u64(u64) -> () = 8;
        serialize_u128(u128) -> () = 16;
        serialize_none() -> () = 1;
        serialize_unit() -> () = 0;
        serialize_unit_struct(&str) -> () = 0;
        serialize_tuple(usize) -> Self = 0;
        serialize_tuple_struct(&str, usize) -> Self = 0;
        serialize_struct(&str, usize) -> Self = 0;
    }

    #[inline]
    fn is_human_readable(&self) -> bool {
        false
    }

    #[inline(always)]
    fn serialize_f32(self, _: f32) -> Done {
        self.add(size_of::<f32>()).map(|it| it.has_float = true)
    }

    #[inline(always)]
    fn serialize_f64(self, _: f64) -> Done {
        self.add(size_of::<f64>()).map(|it| it.has_float = true)
    }

    #[inline(always)]
    fn serialize_unit_variant(self, name: Name, index: u32, variant: Name) -> Done {
        self.add_variant(name, index, variant).map(drop)
    }

    #[inline(always)]
    fn serialize_tuple_variant(self, name: Name, index: u32, variant: Name, _: usize) -> Result<Self, Unfit> {
        self.add_variant(name, index, variant)
    }

    #[inline(always)]
    fn serialize_struct_variant(self, name: Name, index: u32, variant: Name, _: usize) -> Result<Self, Unfit> {
        self.add_variant(name, index, variant)
    }

    #[inline]
    fn serialize_char(self, letter: char) -> Done {
        self.add(letter.len_utf8()).map(drop)
    }

    #[inline]
    fn serialize_str(self, text: &str) -> Done {
        self.serialize_bytes(text.as_bytes())
    }

    #[inline]
    fn serialize_bytes(self, bytes: &[u8]) -> Done {
        self.add(LENGTH_BYTES + bytes.len()).map(drop)
    }

    #[inline]
    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Done {
        value.serialize(self.add(1)?)
    }

    #[inline]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, name: &str, value: &T) -> Done {
        self.may_have_unordered |= name == MARKER;
        value.serialize(self)
    }

    #[inline(always)]
    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        name: Name,
        index: u32,
        variant: Name,
        value: &T,
    ) -> Done {
        value.serialize(self.add_variant(name, index, variant)?)
    }

    #[inline]
    fn serialize_seq(self, length: Option<usize>) -> Result<Self, Unfit> {
        self.add_length(length)
    }

    #[inline]
    fn serialize_map(self, length: Option<usize>) -> Result<Self, Unfit> {
        self.may_have_unordered = true;
        self.add_length(length)
    }

    #[inline]
    fn collect_seq<I: IntoIterator<Item: Serialize>>(self, elements: I) -> Done {
        self.add_collection(elements, |element, measure| element.serialize(measure))
    }

    #[inline]
    fn collect_map<K: Serialize, V: Serialize, I: IntoIterator<Item = (K, V)>>(self, entries: I) -> Done {
        self.add_collection(entries, |entry, measure| entry.serialize(measure))
    }
}

serializes_parts_itself!(impl[] &mut Measure, Unfit::skipped);

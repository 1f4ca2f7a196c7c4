//! Hashes by which a replay is compared with the original, where bytes will not do.
//!
//! Tarn writes a value in the order that serde gives, so a hash map has other bytes in each process. A fingerprint
//! leaves out the order of whole maps and sets. Every other order counts, whatever made it.

use super::in_format;
use super::order::{is_buffered, is_from_hashed, is_hashed, is_heap};
use super::self_describing::MARKER;
use serde::ser::{self, Serialize, Serializer};
use std::any::type_name;
use std::fmt::Error;
use xxhash_rust::xxh3::xxh3_64;

/// Which orders a fingerprint leaves out. Each level includes those before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Tolerance {
    None,
    /// Hash maps and sets that are known by their types. Values that differ only there are certainly equal.
    HashTables,
    /// Also maps that are handed over entry by entry, which is all that serde shows of a hash map under `flatten` or `tag`.
    Entries,
    /// For frames and output: also the lists of a flattened variant, since serde turns a hash set there into one.
    Sent,
    /// For state: also heaps and Python's dictionaries. Their order is checked as soon as it reaches anything that is sent.
    Kept,
}

#[derive(Clone, Copy)]
pub(crate) struct Fingerprint {
    pub hash: u64,
    /// Whether it left out an order, so that equal values may have other bytes.
    pub has_unordered: bool,
    /// Whether the value has NaN or an infinity. Hashing visits every number, so it can tell that too.
    pub has_non_finite: bool,
    /// A sum over the names of its structs and the types of its numbers, which is all that shows an untagged variant.
    kinds: u64,
}

/// For what a stage keeps.
#[inline]
pub(crate) fn of_value<T: Serialize + ?Sized>(value: &T) -> u64 {
    of(value, Tolerance::Kept).hash
}

/// For telling whether a value has come back as it was.
pub(super) fn with_kinds<T: Serialize + ?Sized>(value: &T) -> (u64, u64) {
    let Fingerprint { hash, kinds, .. } = of(value, Tolerance::Kept);
    (hash, kinds)
}

#[inline]
pub(crate) fn of<T: Serialize + ?Sized>(value: &T, tolerance: Tolerance) -> Fingerprint {
    in_format(|| take(value, tolerance, false))
}

/// Of what JSON would be given.
#[inline]
pub(crate) fn of_json<T: Serialize + ?Sized>(value: &T) -> Fingerprint {
    take(value, Tolerance::Sent, true)
}

/// The same for a backfill, whose savepoints keep the result.
pub(crate) fn of_row<T: Serialize + ?Sized>(value: &T) -> Fingerprint {
    take(value, Tolerance::Entries, true)
}

/// A value that fails to write itself is hashed as far as it came.
#[inline(never)]
fn take<T: Serialize + ?Sized>(value: &T, tolerance: Tolerance, is_readable: bool) -> Fingerprint {
    let print = Fingerprint { hash: 0, has_unordered: false, has_non_finite: false, kinds: 0 };
    let mut hasher = Hasher { print, tolerance, is_readable };
    let _ = value.serialize(&mut hasher);
    hasher.print
}

/// Whether an `S` takes the fingerprint by which a replay is compared with the original.
pub fn is_fingerprinter<S: Serializer>() -> bool {
    type_name::<S>() == type_name::<&mut Hasher>()
}

/// Shows the [fingerprinter](is_fingerprinter) encoded `bytes` that have dictionaries in them. `hash` must leave out
/// the order of those. It stands for the bytes in state and in a lookup's request.
pub fn fingerprint_dictionaries<S: Serializer>(bytes: &[u8], hash: u64, serializer: S) -> Result<S::Ok, S::Error> {
    StandIn { bytes, hash, tolerance: Tolerance::Kept }.serialize(serializer)
}

/// For the fingerprinter alone: bytes that count only by their `hash`, from this tolerance on.
pub(super) struct StandIn<'a> {
    pub bytes: &'a [u8],
    pub hash: u64,
    pub tolerance: Tolerance,
}

const STAND_IN: &str = "tarn::StandIn";

impl Serialize for StandIn<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut parts = serializer.serialize_tuple_variant(STAND_IN, self.tolerance as u32, "", 2)?;
        ser::SerializeTupleVariant::serialize_field(&mut parts, &self.hash)?;
        ser::SerializeTupleVariant::serialize_field(&mut parts, &xxh3_64(self.bytes))?;
        ser::SerializeTupleVariant::end(parts)
    }
}

/// Whether two encodings have the same bytes, in any order.
pub(super) fn is_permutation(one: &[u8], other: &[u8]) -> bool {
    let sum =
        |bytes: &[u8]| bytes.iter().fold(0, |sum: u64, byte| sum.wrapping_add(scramble(scramble((*byte).into()))));
    one.len() == other.len() && sum(one) == sum(other)
}

#[inline]
const fn scramble(word: u64) -> u64 {
    let product = (word ^ 0x243f_6a88_85a3_08d3) as u128 * 0x9e37_79b9_7f4a_7c15;
    product as u64 ^ (product >> 64) as u64
}

type Name = &'static str;
type Done = Result<(), Error>;

struct Hasher {
    print: Fingerprint,
    tolerance: Tolerance,
    is_readable: bool,
}

impl Hasher {
    #[inline]
    fn add(&mut self, word: u64) -> &mut Self {
        self.print.hash = scramble(self.print.hash.wrapping_add(word));
        self
    }

    #[inline(always)]
    fn add_kind(&mut self, name_hash: u64) -> &mut Self {
        self.print.kinds = self.print.kinds.wrapping_add(scramble(name_hash));
        self
    }

    /// Their order counts unless the fingerprint has at least the tolerance `free_from`.
    #[inline]
    fn elements(&mut self, free_from: Option<Tolerance>) -> Elements<'_> {
        let is_ordered = free_from.is_none_or(|least| self.tolerance < least);
        let before = if is_ordered { 0 } else { std::mem::take(&mut self.print.hash) };
        Elements { whole: self, is_ordered, sum: before, count: 0 }
    }
}

/// The elements of a sequence, or the entries of a map.
struct Elements<'a> {
    whole: &'a mut Hasher,
    is_ordered: bool,
    /// If they have no order: of each one's own hash, and of the hash of what came before them.
    sum: u64,
    count: u64,
}

impl Elements<'_> {
    #[inline]
    fn end_element(&mut self) {
        self.count += 1;
        if !self.is_ordered {
            // After one multiplication alone, small numbers with the same sum could have hashes with the same sum.
            self.sum = self.sum.wrapping_add(scramble(std::mem::take(&mut self.whole.print.hash)));
        }
    }

    #[inline]
    fn finish(self) -> Done {
        self.whole.print.has_unordered |= !self.is_ordered && self.count > 1;
        self.whole.add(self.sum).add(self.count);
        Ok(())
    }
}

/// The fields of a tuple variant. Only so many of them count.
struct Fields<'a>(&'a mut Hasher, usize);

/// Methods that add one word, and give nothing or else the serializer of their parts.
macro_rules! adding {
    ($($method:ident($($argument:tt: $type:ty),*) -> $gives:ty = $word:expr $(, $name:ident)?;)*) => {$(
        #[inline]
        fn $method(self, $($argument: $type),*) -> Result<$gives, Error> {
            Ok(self.add_kind(const { hash_of_name(stringify!($method)) })$(.add_kind(hash_of_name($name)))?.add($word as u64).into())
        }
    )*};
}

impl From<&mut Hasher> for () {
    #[inline]
    fn from(_: &mut Hasher) {}
}

impl<'a> Serializer for &'a mut Hasher {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Elements<'a>;
    type SerializeMap = Elements<'a>;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Fields<'a>;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    adding! {
        serialize_bool(it: bool) -> () = it;
        serialize_char(it: char) -> () = it;
        serialize_i8(it: i8) -> () = it;
        serialize_i16(it: i16) -> () = it;
        serialize_i32(it: i32) -> () = it;
        serialize_i64(it: i64) -> () = it;
        serialize_u8(it: u8) -> () = it;
        serialize_u16(it: u16) -> () = it;
        serialize_u32(it: u32) -> () = it;
        serialize_u64(it: u64) -> () = it;
        serialize_str(it: &str) -> () = xxh3_64(it.as_bytes());
        serialize_bytes(it: &[u8]) -> () = xxh3_64(it);
        serialize_none() -> () = 0;
        serialize_unit() -> () = 0;
        serialize_unit_struct(name: Name) -> () = 0, name;
        serialize_unit_variant(name: Name, index: u32, _: Name) -> () = index, name;
        serialize_tuple(length: usize) -> Self = length;
        serialize_tuple_struct(name: Name, length: usize) -> Self = length, name;
        serialize_struct(name: Name, length: usize) -> Self = length, name;
        serialize_struct_variant(name: Name, index: u32, _: Name, _: usize) -> Self = index, name;
    }

    fn serialize_i128(self, value: i128) -> Done {
        self.serialize_u128(value as u128)
    }

    fn serialize_u128(self, value: u128) -> Done {
        self.add(value as u64).serialize_u64((value >> 64) as u64)
    }

    #[inline]
    fn serialize_f32(self, value: f32) -> Done {
        self.serialize_f64(value.into())
    }

    /// Processors differ in the bits that they give a NaN.
    #[inline]
    fn serialize_f64(self, value: f64) -> Done {
        self.print.has_non_finite |= !value.is_finite();
        self.serialize_u64(if value.is_nan() { u64::MAX } else { value.to_bits() })
    }

    #[inline]
    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Done {
        value.serialize(self.add(1))
    }

    #[inline]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, name: Name, value: &T) -> Done {
        value.serialize(self.add_kind(hash_of_name(name)))
    }

    #[inline]
    fn serialize_newtype_variant<T: Serialize + ?Sized>(self, name: Name, index: u32, _: Name, value: &T) -> Done {
        if name == MARKER {
            self.print.kinds = self.print.kinds.wrapping_add(index.into());
            return value.serialize(self);
        }
        value.serialize(self.add_kind(hash_of_name(name)).add(index.into()))
    }

    #[inline]
    fn serialize_tuple_variant(self, name: Name, index: u32, _: Name, length: usize) -> Result<Fields<'a>, Error> {
        let stands_in = name == STAND_IN && self.tolerance as u32 >= index;
        self.print.has_unordered |= stands_in;
        Ok(Fields(self.add(index.into()), if stands_in { 1 } else { length }))
    }

    #[inline]
    fn serialize_seq(self, _: Option<usize>) -> Result<Elements<'a>, Error> {
        Ok(self.elements(None))
    }

    #[inline]
    fn serialize_map(self, _: Option<usize>) -> Result<Elements<'a>, Error> {
        Ok(self.elements(Some(Tolerance::Sent)))
    }

    #[inline]
    fn collect_seq<I: IntoIterator<Item: Serialize>>(self, all: I) -> Done {
        let hashed = is_hashed::<I>().then_some(Tolerance::HashTables);
        let hashed = hashed.or(is_buffered::<I>().then_some(Tolerance::Sent));
        let mut elements = self.elements(hashed.or(is_heap::<I>().then_some(Tolerance::Kept)));
        for element in all {
            ser::SerializeSeq::serialize_element(&mut elements, &element)?;
        }
        elements.finish()
    }

    #[inline]
    fn collect_map<K: Serialize, V: Serialize, I: IntoIterator<Item = (K, V)>>(self, all: I) -> Done {
        let mut entries = self.elements(is_from_hashed::<I>().then_some(Tolerance::HashTables));
        for (key, value) in all {
            ser::SerializeMap::serialize_entry(&mut entries, &key, &value)?;
        }
        entries.finish()
    }

    #[inline]
    fn is_human_readable(&self) -> bool {
        self.is_readable
    }
}

/// A field's name counts, since a format with names may leave fields out. The compiler knows its hash.
#[inline(always)]
pub(super) const fn hash_of_name(name: Name) -> u64 {
    let (mut hash, mut rest) = (0u64, name.as_bytes());
    while let [byte, later @ ..] = rest {
        (hash, rest) = (hash.wrapping_mul(131).wrapping_add(*byte as u64), later);
    }
    hash
}

macro_rules! in_order {
    ($($trait:ident $method:ident($($name:ident)?)),*) => {$(
        impl ser::$trait for &mut Hasher {
            type Ok = ();
            type Error = Error;

            #[inline]
            fn $method<T: Serialize + ?Sized>(&mut self, $($name: Name,)? value: &T) -> Done {
                $(self.print.hash ^= hash_of_name($name).rotate_left(29);)?
                value.serialize(&mut **self)
            }

            #[inline]
            fn end(self) -> Done {
                Ok(())
            }
        }
    )*};
}

in_order!(SerializeTuple serialize_element(), SerializeTupleStruct serialize_field());
in_order!(SerializeStruct serialize_field(name), SerializeStructVariant serialize_field(name));

impl ser::SerializeTupleVariant for Fields<'_> {
    type Ok = ();
    type Error = Error;

    #[inline]
    fn serialize_field<T: Serialize + ?Sized>(&mut self, value: &T) -> Done {
        let Some(left) = self.1.checked_sub(1) else { return Ok(()) };
        self.1 = left;
        value.serialize(&mut *self.0)
    }

    #[inline]
    fn end(self) -> Done {
        Ok(())
    }
}

impl ser::SerializeSeq for Elements<'_> {
    type Ok = ();
    type Error = Error;

    #[inline]
    fn serialize_element<T: Serialize + ?Sized>(&mut self, element: &T) -> Done {
        element.serialize(&mut *self.whole).map(|()| self.end_element())
    }

    #[inline]
    fn end(self) -> Done {
        self.finish()
    }
}

impl ser::SerializeMap for Elements<'_> {
    type Ok = ();
    type Error = Error;

    #[inline]
    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Done {
        key.serialize(&mut *self.whole)
    }

    #[inline]
    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Done {
        ser::SerializeSeq::serialize_element(self, value)
    }

    #[inline]
    fn end(self) -> Done {
        self.finish()
    }
}

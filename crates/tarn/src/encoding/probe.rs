//! Finds out, before a job starts, whether a type can do without field names.
//!
//! Serde's attributes cannot be inspected, so this makes sample values by playing a decoder that has no input. A type
//! that asks such a decoder what comes next needs field names. So does one whose samples do not survive being encoded
//! and decoded. A type that accepts no sample, because it checks its input, passes.

use super::{Data, options};
use crate::fault::catch;
use bincode::Options;
use serde::de::value::{Error, U32Deserializer};
use serde::de::{self, DeserializeSeed, Error as _, Visitor};
use std::any::type_name;
use std::collections::BTreeMap;

const SAMPLES: usize = 256;
/// Below this depth samples have empty options and collections, so that those of a recursive type end.
const FULL_DEPTH_MAX: usize = 8;
const DEPTH_MAX: usize = 32;
const SAMPLE_BYTES_MAX: u64 = 16 << 20;
/// For the types that parse text, such as those of times and decimals. Each tries these until one suits it.
const TEXTS: &[&str] = &["", "1", "2000-01-01T00:00:00Z", "2000-01-01T00:00:00", "2000-01-01", "00:00:00", "http://a"];
/// The same for bytes, of which a UUID has 16.
const BYTES: &[&[u8]] = &[&[], &[1; 16]];

/// Why a `T` cannot be stored or sent between tasks, if it cannot.
pub(crate) fn find_flaw<T: Data>() -> Option<String> {
    let (random, refusals) = (fastrand::Rng::with_seed(0), BTreeMap::new());
    let mut sampler = Sampler { random, depth: 0, refusals, variants_made: BTreeMap::new(), field: None, flaw: None };
    for _ in 0..SAMPLES {
        (sampler.depth, sampler.field) = (0, None);
        let is_lost = catch(|| Ok(T::deserialize(&mut sampler).is_ok_and(|sample| is_lost_in_encoding(&sample))));
        if sampler.flaw.is_some() {
            return sampler.flaw;
        }
        if is_lost.is_ok_and(|is_lost| is_lost) {
            return Some("it writes other fields than it reads, as with serde's skip_serializing_if".to_owned());
        }
    }
    None
}

fn is_lost_in_encoding<T: Data>(sample: &T) -> bool {
    // With a limit these are other functions than a task's, which keep their single callers and so are inlined as before.
    let options = || options().with_limit(SAMPLE_BYTES_MAX);
    options().serialize(sample).is_ok_and(|bytes| options().deserialize::<T>(&bytes).is_err())
}

struct Sampler {
    random: fastrand::Rng,
    depth: usize,
    /// By the type of a visitor, how many texts or byte strings it has refused.
    refusals: BTreeMap<&'static str, usize>,
    /// By the type of an enum's visitor, since each variant should have its turn.
    variants_made: BTreeMap<&'static str, u32>,
    /// The innermost named field that is being made.
    field: Option<&'static str>,
    flaw: Option<String>,
}

impl Sampler {
    fn is_full(&mut self) -> bool {
        self.depth < FULL_DEPTH_MAX && self.random.u8(..3) > 0
    }

    fn descend<T>(&mut self, make: impl FnOnce(&mut Self) -> Result<T, Error>) -> Result<T, Error> {
        if self.depth == DEPTH_MAX {
            return Err(Error::custom("the sample is too deep"));
        }
        self.depth += 1;
        let made = make(self);
        self.depth -= 1;
        made
    }

    fn parts<'de, V: Visitor<'de>>(&mut self, left: usize, names: &'static [&'static str], visitor: V) -> Made<'de, V> {
        self.descend(|sampler| visitor.visit_seq(Parts { sampler, left, names }))
    }

    fn offer<V, C: Copy, T>(&mut self, choices: &[C], visit: impl FnOnce(C) -> Result<T, Error>) -> Result<T, Error> {
        let refusals = self.refusals.entry(type_name::<V>()).or_default();
        visit(choices[*refusals % choices.len()]).inspect_err(|_| *refusals += 1)
    }

    fn needs_names<T>(&mut self) -> Result<T, Error> {
        let subject = self.field.map_or("it".to_owned(), |field| format!("its field `{field}`"));
        self.flaw = Some(format!("{subject} is or has a serde_json::Value, or uses serde's flatten, tag or untagged"));
        Err(Error::custom("it needs field names"))
    }
}

type Made<'de, V> = Result<<V as Visitor<'de>>::Value, Error>;

macro_rules! numbers {
    ($($deserialize:ident $visit:ident,)*) => {$(
        fn $deserialize<V: Visitor<'de>>(self, visitor: V) -> Made<'de, V> {
            // Zero, since fields are often skipped then, unless the type has refused it.
            let number = self.random.bool();
            self.offer::<V, _, _>(&[number, true], |number| visitor.$visit(number.into()))
        }
    )*};
}

impl<'de> de::Deserializer<'de> for &mut Sampler {
    type Error = Error;

    numbers! {
        deserialize_bool visit_bool, deserialize_f32 visit_f32, deserialize_f64 visit_f64,
        deserialize_i8 visit_i8, deserialize_i16 visit_i16, deserialize_i32 visit_i32, deserialize_i64 visit_i64,
        deserialize_u8 visit_u8, deserialize_u16 visit_u16, deserialize_u32 visit_u32, deserialize_u64 visit_u64,
        deserialize_i128 visit_i128, deserialize_u128 visit_u128,
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Made<'de, V> {
        self.needs_names()
    }

    serde::forward_to_deserialize_any!(identifier ignored_any);

    fn deserialize_char<V: Visitor<'de>>(self, visitor: V) -> Made<'de, V> {
        visitor.visit_char('a')
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Made<'de, V> {
        self.offer::<V, _, _>(TEXTS, |text| visitor.visit_str(text))
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Made<'de, V> {
        self.deserialize_str(visitor)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Made<'de, V> {
        self.offer::<V, _, _>(BYTES, |bytes| visitor.visit_bytes(bytes))
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Made<'de, V> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Made<'de, V> {
        if self.is_full() { self.descend(|sampler| visitor.visit_some(sampler)) } else { visitor.visit_none() }
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Made<'de, V> {
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Made<'de, V> {
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Made<'de, V> {
        self.descend(|sampler| visitor.visit_newtype_struct(sampler))
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Made<'de, V> {
        let length = self.is_full().into();
        self.parts(length, &[], visitor)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, visitor: V) -> Made<'de, V> {
        self.parts(length, &[], visitor)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(self, _: &str, length: usize, visitor: V) -> Made<'de, V> {
        self.parts(length, &[], visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Made<'de, V> {
        let left = self.is_full().into();
        self.descend(|sampler| visitor.visit_map(Parts { sampler, left, names: &[] }))
    }

    fn deserialize_struct<V: Visitor<'de>>(self, _: &str, names: &'static [&'static str], visitor: V) -> Made<'de, V> {
        self.parts(names.len(), names, visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(self, _: &str, variants: &[&str], visitor: V) -> Made<'de, V> {
        let made = self.variants_made.entry(type_name::<V>()).or_default();
        *made += 1;
        let index = *made % variants.len().max(1) as u32;
        self.descend(|sampler| visitor.visit_enum(Variant { sampler, index }))
    }
}

/// The elements of a sequence, the fields of a struct, or the entries of a map.
struct Parts<'a> {
    sampler: &'a mut Sampler,
    left: usize,
    names: &'static [&'static str],
}

impl<'de> de::SeqAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        let outer = self.sampler.field;
        (self.left, self.sampler.field) = (left, self.names.split_off_first().copied().or(outer));
        let element = seed.deserialize(&mut *self.sampler);
        self.sampler.field = outer;
        element.map(Some)
    }
}

impl<'de> de::MapAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(&mut *self.sampler)
    }
}

struct Variant<'a> {
    sampler: &'a mut Sampler,
    index: u32,
}

impl<'de> de::EnumAccess<'de> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        Ok((seed.deserialize(U32Deserializer::new(self.index))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.sampler)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Made<'de, V> {
        self.sampler.parts(length, &[], visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, names: &'static [&'static str], visitor: V) -> Made<'de, V> {
        self.sampler.parts(names.len(), names, visitor)
    }
}

//! Sorts the entries of whole hash maps and sets, for keys and for comparing defaults. Nothing else is ever reordered.
//! It also gives a key one zero and one NaN.

use super::order::{is_hashed, is_heap};
use super::{options, unfit};
use crate::step::fault;
use bincode::Options;
use serde::ser::{self, Serialize, Serializer};
use std::cell::Cell;
use std::fmt::Display;

/// How many elements [repeating](Sorting::repeating) may add to a value, however deeply its lists are nested.
const REPEATED_MAX: usize = 512;

/// How a value is being sorted.
#[derive(Clone, Copy)]
pub(super) struct Sorting {
    includes_heaps: bool,
    has_exact_floats: bool,
    repeats: usize,
    repeated_left: usize,
}

impl Sorting {
    /// A stored heap must keep its order, which breaks ties.
    pub const KEY: Sorting = Sorting::repeating(1);
    pub const WITH_HEAPS: Sorting = Sorting { includes_heaps: true, ..Sorting::WITH_EXACT_FLOATS };
    pub const WITH_EXACT_FLOATS: Sorting = Sorting { has_exact_floats: true, ..Sorting::KEY };

    /// Writes the elements of each collection so many times over.
    pub const fn repeating(repeats: usize) -> Sorting {
        Sorting { includes_heaps: false, has_exact_floats: false, repeats, repeated_left: REPEATED_MAX }
    }
}

thread_local!(static SORTING: Cell<Option<Sorting>> = const { Cell::new(None) });

/// Whether [`write_sorted`] is under way. A part that encodes itself must then be [`Sorted`] too.
pub(super) fn is_sorting() -> bool {
    SORTING.get().is_some()
}

fn is_in_key() -> bool {
    SORTING.get().is_some_and(|it| !it.has_exact_floats)
}

/// Appends the encoding of `value`, with its hash maps and sets sorted.
#[inline(never)]
pub(super) fn write_sorted<T: Serialize>(value: &T, sorting: Sorting, bytes: &mut Vec<u8>) -> fault::Result<()> {
    struct Restore(Option<Sorting>);
    impl Drop for Restore {
        fn drop(&mut self) {
            SORTING.set(self.0);
        }
    }
    let _restore = Restore(SORTING.replace(Some(sorting)));
    options().serialize_into(bytes, &Sorted(value)).map_err(|error| unfit::<T>("encode", &error))
}

/// A value whose hash maps and sets, at any depth, are sorted as it is written. It leaves no other trace.
pub(crate) struct Sorted<T>(pub T);

impl<T: Serialize> Serialize for Sorted<T> {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.serialize(Sorter(serializer))
    }
}

/// The places of a collection's `entries`, in the order in which they are to be written.
///
/// Keys need not be `Ord`, so they go by their MessagePack, which every type has.
fn places<E, K: Serialize>(entries: &[E], is_sorted: bool, key_of: fn(&E) -> &K) -> Vec<usize> {
    let packed = |place: usize, keys: &mut Vec<u8>| {
        // A key that cannot be written fails again when it is written in earnest.
        let _ = rmp_serde::encode::write_named(keys, &Sorted(key_of(&entries[place])));
    };
    arrange(entries.len(), is_sorted.then_some(&packed))
}

/// Appends the key of the entry at some place.
type Pack<'a> = &'a dyn Fn(usize, &mut Vec<u8>);

/// The part of [`places`] that is compiled once.
fn arrange(count: usize, pack: Option<Pack<'_>>) -> Vec<usize> {
    let mut places = Vec::from_iter(0..count);
    if let Some(pack) = pack {
        let (mut keys, mut starts) = (Vec::new(), vec![0]);
        for place in 0..count {
            pack(place, &mut keys);
            starts.push(keys.len());
        }
        places.sort_unstable_by_key(|place| &keys[starts[*place]..starts[place + 1]]);
    }
    let Some(sorting @ Sorting { repeats: 2.., .. }) = SORTING.get() else { return places };
    let Some(repeated_left) = sorting.repeated_left.checked_sub(count * (sorting.repeats - 1)) else { return places };
    SORTING.set(Some(Sorting { repeated_left, ..sorting }));
    places.repeat(sorting.repeats)
}

/// Wraps a serializer, or that of a value's parts.
struct Sorter<S>(S);

type Name = &'static str;

/// Methods that are passed on as they are, and give what is written or else the serializer of its parts.
macro_rules! passing {
    ($($method:ident($($argument:ident: $type:ty),*) $(-> $parts:ident)?;)*) => {$(
        passing!(@ $method($($argument: $type),*) $($parts)?);
    )*};
    (@ $method:ident($($argument:ident: $type:ty),*)) => {
        #[inline]
        fn $method(self, $($argument: $type),*) -> Result<S::Ok, S::Error> {
            self.0.$method($($argument),*)
        }
    };
    (@ $method:ident($($argument:ident: $type:ty),*) $parts:ident) => {
        type $parts = Sorter<S::$parts>;

        #[inline]
        fn $method(self, $($argument: $type),*) -> Result<Self::$parts, S::Error> {
            self.0.$method($($argument),*).map(Sorter)
        }
    };
}

impl<S: Serializer> Serializer for Sorter<S> {
    type Ok = S::Ok;
    type Error = S::Error;

    passing! {
        serialize_i8(it: i8); serialize_i16(it: i16); serialize_i32(it: i32); serialize_i64(it: i64);
        serialize_u8(it: u8); serialize_u16(it: u16); serialize_u32(it: u32); serialize_u64(it: u64);
        serialize_i128(it: i128); serialize_u128(it: u128);
        serialize_bool(it: bool); serialize_char(it: char); serialize_str(it: &str); serialize_bytes(it: &[u8]);
        serialize_none(); serialize_unit(); serialize_unit_struct(name: Name);
        serialize_unit_variant(name: Name, index: u32, variant: Name);
        serialize_seq(length: Option<usize>) -> SerializeSeq;
        serialize_map(length: Option<usize>) -> SerializeMap;
        serialize_tuple(length: usize) -> SerializeTuple;
        serialize_tuple_struct(name: Name, length: usize) -> SerializeTupleStruct;
        serialize_tuple_variant(name: Name, index: u32, variant: Name, length: usize) -> SerializeTupleVariant;
        serialize_struct(name: Name, length: usize) -> SerializeStruct;
        serialize_struct_variant(name: Name, index: u32, variant: Name, length: usize) -> SerializeStructVariant;
    }

    #[inline]
    fn serialize_f32(self, it: f32) -> Result<S::Ok, S::Error> {
        self.0.serialize_f32(if is_in_key() { if it.is_nan() { f32::NAN } else { it + 0.0 } } else { it })
    }

    #[inline]
    fn serialize_f64(self, it: f64) -> Result<S::Ok, S::Error> {
        self.0.serialize_f64(if is_in_key() { if it.is_nan() { f64::NAN } else { it + 0.0 } } else { it })
    }

    #[inline]
    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<S::Ok, S::Error> {
        self.0.serialize_some(&Sorted(value))
    }

    #[inline]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, name: Name, value: &T) -> Result<S::Ok, S::Error> {
        self.0.serialize_newtype_struct(name, &Sorted(value))
    }

    #[inline]
    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        name: Name,
        index: u32,
        variant: Name,
        value: &T,
    ) -> Result<S::Ok, S::Error> {
        self.0.serialize_newtype_variant(name, index, variant, &Sorted(value))
    }

    #[inline]
    fn collect_seq<I: IntoIterator<Item: Serialize>>(self, elements: I) -> Result<S::Ok, S::Error> {
        let is_sorted = is_hashed::<I>() || is_heap::<I>() && SORTING.get().is_some_and(|it| it.includes_heaps);
        let elements = Vec::from_iter(elements);
        self.0.collect_seq(places(&elements, is_sorted, |it| it).into_iter().map(|place| Sorted(&elements[place])))
    }

    #[inline]
    fn collect_map<K: Serialize, V: Serialize, I: IntoIterator<Item = (K, V)>>(
        self,
        entries: I,
    ) -> Result<S::Ok, S::Error> {
        let entries = Vec::from_iter(entries);
        let places = places(&entries, is_hashed::<I>(), |(key, _)| key).into_iter();
        self.0.collect_map(places.map(|place| (Sorted(&entries[place].0), Sorted(&entries[place].1))))
    }

    #[inline]
    fn collect_str<T: Display + ?Sized>(self, value: &T) -> Result<S::Ok, S::Error> {
        self.0.collect_str(value)
    }

    #[inline]
    fn is_human_readable(&self) -> bool {
        self.0.is_human_readable()
    }
}

macro_rules! parts {
    ($($serializer:ident { $($method:ident($($name:ident)?))* } $($skip:ident)?,)*) => {$(
        impl<S: ser::$serializer> ser::$serializer for Sorter<S> {
            type Ok = S::Ok;
            type Error = S::Error;

            $(
                #[inline]
                fn $method<T: Serialize + ?Sized>(&mut self, $($name: Name,)? part: &T) -> Result<(), S::Error> {
                    self.0.$method($($name,)? &Sorted(part))
                }
            )*

            $(
                #[inline]
                fn $skip(&mut self, field: Name) -> Result<(), S::Error> {
                    self.0.$skip(field)
                }
            )?

            #[inline]
            fn end(self) -> Result<S::Ok, S::Error> {
                self.0.end()
            }
        }
    )*};
}

parts! {
    SerializeSeq { serialize_element() },
    SerializeTuple { serialize_element() },
    SerializeTupleStruct { serialize_field() },
    SerializeTupleVariant { serialize_field() },
    SerializeMap { serialize_key() serialize_value() },
    SerializeStruct { serialize_field(field) } skip_field,
    SerializeStructVariant { serialize_field(field) } skip_field,
}

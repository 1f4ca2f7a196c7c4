//! Writes the entries of hash maps and sets in an order that is the same in every process, so that a replay can repeat it.

use super::order::{is_hashed, is_heap};
use serde::ser::{self, Serialize, Serializer};
use std::any::type_name;
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fmt::Display;
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64;

/// A value whose hash maps and sets, at any depth, are sorted as it is written. It leaves no other trace.
///
/// What is stored or output must also pass [a check](super::copies).
pub(crate) struct Sorted<T>(pub T);

impl<T: Serialize> Serialize for Sorted<T> {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.serialize(Sorting(serializer))
    }
}

/// For each hash map or set with several keys, by a hash of those: a hash of the order that they had.
pub(super) type Orders = BTreeMap<u64, u64>;

thread_local!(static ORDERS: RefCell<Option<Orders>> = const { RefCell::new(None) });

/// Also gives the orders that `write`, which must not panic, has sorted away.
pub(super) fn with_orders<T>(write: impl FnOnce() -> T) -> (T, Orders) {
    ORDERS.set(Some(Orders::new()));
    (write(), ORDERS.take().unwrap_or_default())
}

thread_local!(static SORTS_HEAPS: Cell<bool> = const { Cell::new(false) });

/// Has heaps sorted too during `write`, which must not panic. What is stored must keep their order, which breaks ties.
pub(super) fn with_heaps<T>(write: impl FnOnce() -> T) -> T {
    SORTS_HEAPS.set(true);
    let written = write();
    SORTS_HEAPS.set(false);
    written
}

/// How many entries a writing has met.
#[derive(Clone, Copy)]
pub(super) struct Met {
    /// In hash maps and sets that have several.
    pub sorted: usize,
    /// In maps of unknown length, which is what serde's `flatten` writes.
    pub flattened: usize,
    /// Whether two of those in a row were a collection's, and not fields, which serde names by bare texts.
    pub has_flattened_map: bool,
}

const NOTHING: Met = Met { sorted: 0, flattened: 0, has_flattened_map: false };

thread_local!(static MET: Cell<Met> = const { Cell::new(NOTHING) });

#[inline(always)]
pub(super) fn noting<T>(write: impl FnOnce() -> T) -> (T, Met) {
    MET.set(NOTHING);
    (write(), MET.get())
}

thread_local!(static SORTS: Cell<bool> = const { Cell::new(true) });

/// Has `write` leave everything in its own order.
pub(super) fn unsorted<T>(write: impl FnOnce() -> T) -> T {
    struct Restore;
    impl Drop for Restore {
        fn drop(&mut self) {
            SORTS.set(true);
        }
    }
    let _restore = Restore;
    SORTS.set(false);
    write()
}

/// How many entries of a hash map or set are written, given how many it has.
pub(super) type Length = fn(usize) -> usize;

thread_local!(static LENGTH: Cell<Option<Length>> = const { Cell::new(None) });

/// Has `write`, which must not panic, cut each hash map and set short or repeat its entries.
pub(super) fn with_length<T>(length: Length, write: impl FnOnce() -> T) -> T {
    LENGTH.set(Some(length));
    let written = write();
    LENGTH.set(None);
    written
}

/// The entries to write, of those that are [`sorted`].
fn each<E>(entries: &[(Range<usize>, E)]) -> impl Iterator<Item = &E> {
    let length = LENGTH.get().map_or(entries.len(), |length| length(entries.len()));
    (0..length).map(|place| &entries[place % entries.len()].1)
}

/// Keys need not be `Ord`, so they go by their MessagePack, which every type has.
fn sorted<E, K: Serialize>(entries: impl Iterator<Item = E>, key_of: impl Fn(&E) -> &K) -> Vec<(Range<usize>, E)> {
    let mut keys = Vec::new();
    let mut entries = Vec::from_iter(entries.map(|entry| {
        let start = keys.len();
        // A key that cannot be written fails again when it is written in earnest.
        let _ = rmp_serde::encode::write_named(&mut keys, &Sorted(key_of(&entry)));
        (start..keys.len(), entry)
    }));
    entries.sort_unstable_by_key(|(place, _)| &keys[place.clone()]);
    if entries.len() > 1 {
        MET.set(Met { sorted: MET.get().sorted + entries.len(), ..MET.get() });
    }
    ORDERS.with_borrow_mut(|orders| {
        if let Some(orders) = orders.as_mut().filter(|_| entries.len() > 1) {
            let set = Vec::from_iter(entries.iter().flat_map(|(place, _)| &keys[place.clone()]).copied());
            let order = orders.entry(xxh3_64(&set)).or_default();
            *order = order.wrapping_add(xxh3_64(&keys));
        }
    });
    entries
}

/// Wraps a serializer, or that of a value's parts.
struct Sorting<S>(S);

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
        type $parts = Sorting<S::$parts>;

        #[inline]
        fn $method(self, $($argument: $type),*) -> Result<Self::$parts, S::Error> {
            self.0.$method($($argument),*).map(Sorting)
        }
    };
}

impl<S: Serializer> Serializer for Sorting<S> {
    type Ok = S::Ok;
    type Error = S::Error;
    type SerializeMap = Entries<S::SerializeMap>;

    passing! {
        serialize_i8(it: i8); serialize_i16(it: i16); serialize_i32(it: i32); serialize_i64(it: i64);
        serialize_u8(it: u8); serialize_u16(it: u16); serialize_u32(it: u32); serialize_u64(it: u64);
        serialize_i128(it: i128); serialize_u128(it: u128); serialize_f32(it: f32); serialize_f64(it: f64);
        serialize_bool(it: bool); serialize_char(it: char); serialize_str(it: &str); serialize_bytes(it: &[u8]);
        serialize_none(); serialize_unit(); serialize_unit_struct(name: Name);
        serialize_unit_variant(name: Name, index: u32, variant: Name);
        serialize_seq(length: Option<usize>) -> SerializeSeq;
        serialize_tuple(length: usize) -> SerializeTuple;
        serialize_tuple_struct(name: Name, length: usize) -> SerializeTupleStruct;
        serialize_tuple_variant(name: Name, index: u32, variant: Name, length: usize) -> SerializeTupleVariant;
        serialize_struct(name: Name, length: usize) -> SerializeStruct;
        serialize_struct_variant(name: Name, index: u32, variant: Name, length: usize) -> SerializeStructVariant;
    }

    #[inline]
    fn serialize_map(self, length: Option<usize>) -> Result<Self::SerializeMap, S::Error> {
        self.0.serialize_map(length).map(|map| Entries { map, is_flattened: length.is_none(), was_entry: false })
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
        match is_hashed::<I>() && SORTS.get() || is_heap::<I>() && SORTS_HEAPS.get() {
            true => self.0.collect_seq(each(&sorted(elements.into_iter(), |element| element)).map(Sorted)),
            false => self.0.collect_seq(elements.into_iter().map(Sorted)),
        }
    }

    #[inline]
    fn collect_map<K: Serialize, V: Serialize, I: IntoIterator<Item = (K, V)>>(
        self,
        entries: I,
    ) -> Result<S::Ok, S::Error> {
        if !(is_hashed::<I>() && SORTS.get()) {
            return self.0.collect_map(entries.into_iter().map(|(key, value)| (Sorted(key), Sorted(value))));
        }
        let entries = sorted(entries.into_iter(), |(key, _)| key);
        self.0.collect_map(each(&entries).map(|(key, value)| (Sorted(key), Sorted(value))))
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

/// Wraps the serializer of a map that is handed over entry by entry, and so cannot be sorted.
struct Entries<S> {
    map: S,
    is_flattened: bool,
    /// Whether the last key was a collection's.
    was_entry: bool,
}

impl<S: ser::SerializeMap> ser::SerializeMap for Entries<S> {
    type Ok = S::Ok;
    type Error = S::Error;

    #[inline]
    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result<(), S::Error> {
        if self.is_flattened {
            let (met, is_entry) = (MET.get(), type_name::<T>() != "str");
            let has_flattened_map = met.has_flattened_map || self.was_entry && is_entry;
            MET.set(Met { flattened: met.flattened + 1, has_flattened_map, ..met });
            self.was_entry = is_entry;
        }
        self.map.serialize_key(&Sorted(key))
    }

    #[inline]
    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), S::Error> {
        self.map.serialize_value(&Sorted(value))
    }

    #[inline]
    fn end(self) -> Result<S::Ok, S::Error> {
        self.map.end()
    }
}

macro_rules! parts {
    ($($serializer:ident { $($method:ident($($name:ident)?))* } $($skip:ident)?,)*) => {$(
        impl<S: ser::$serializer> ser::$serializer for Sorting<S> {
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
    SerializeStruct { serialize_field(field) } skip_field,
    SerializeStructVariant { serialize_field(field) } skip_field,
}

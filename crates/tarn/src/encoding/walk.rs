//! Finds a type's [`Shape`] by playing a decoder, and noting what the type asks it for.
//!
//! One decoding can follow only one variant of an enum. So each goes down one *route*, to a part that has not been seen
//! yet, and gives up there. What lies before it on the way is filled with samples.

use super::keys::is_plain_key;
use super::named::{self, TUPLE_MAX};
use super::sampler::{Made, Sampler};
use super::self_describing::MARKER;
use super::{Data, Samples, readers};
use crate::step::fault::catch;
use serde::de::value::{Error, U32Deserializer, U64Deserializer};
use serde::de::{self, DeserializeSeed, Deserializer, Error as _, Visitor};
use std::any::{TypeId, type_name};
use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::marker::PhantomData;
use tarn_plan::shape::{Kind, Node, Shape};

/// A route is tried again, with other samples, if the type refuses those on the way.
const ATTEMPTS: usize = 128;

pub(crate) fn shape_of<T: Data>() -> Shape {
    shape_with::<T>(&Samples::default())
}

/// With the job's own samples, fewer parts may be hidden.
pub(crate) fn shape_with<T: Data>(samples: &Samples) -> Shape {
    walk::<T>(samples).shape
}

/// Whether any part of a `T` is a map whose order differs from one process to the next.
pub(crate) fn has_hash_map<T: Data>() -> bool {
    let is_hashed = |part: &Part| part.kind == Kind::Map && part.visitor.is_some_and(|it| it.contains("RandomState"));
    walk::<T>(&Samples::default()).parts.iter().any(is_hashed)
}

/// What reading a type shows of its parts.
pub(super) struct Makeup {
    /// Whether every part is [read as it was written](readers::is_plain), whatever its value.
    pub is_plain: bool,
    /// Whether any that is in no [`SelfDescribing`](super::SelfDescribing) may not be.
    pub has_own_reader: bool,
    /// Whether any is read as a hash map or set.
    pub has_hash_table: bool,
    pub has_heap: bool,
}

pub(super) fn makeup_of<T: Data>() -> Makeup {
    let Walk { shape, is_plain, parts } = walk::<T>(&Samples::default());
    let has = |name: &str| parts.iter().any(|part| part.visitor.is_some_and(|visitor| visitor.contains(name)));
    let (has_hash_table, has_heap) = (has("HashSet<") || has("HashMap<"), has("BinaryHeap<"));
    Makeup { is_plain: is_plain && !shape.is_opaque(), has_own_reader: !is_plain, has_hash_table, has_heap }
}

/// A plain key has no length in front, unlike the same text inside a struct of one field.
pub(crate) fn shape_of_key<K: Data>(samples: &Samples) -> Shape {
    let mut shape = shape_with::<K>(samples);
    if is_plain_key::<K>() {
        let name = if shape.0[0].kind == Kind::List { "a bare Vec<u8>" } else { "a bare String" };
        shape.0 = vec![Node { kind: Kind::Scalar(name.to_owned()), names: Vec::new(), parts: Vec::new() }];
    }
    shape
}

struct Walk {
    shape: Shape,
    /// The types that it met.
    parts: Vec<Part>,
    is_plain: bool,
}

#[inline(never)]
fn walk<T: Data>(samples: &Samples) -> Walk {
    walk_with(TypeId::of::<T>(), samples, |walker| drop(walker.read(PhantomData::<T>)))
}

fn walk_with(stored_type: TypeId, samples: &Samples, decode: fn(Walker<'_>)) -> Walk {
    let is_plain = &Cell::new(true);
    let mut sampler = Sampler::new().with_codes().with_habits().with_given(samples.clone());
    let (mut nodes, mut numbers) = (Vec::<Node>::new(), BTreeMap::new());
    let mut routes = VecDeque::from([(None, Vec::new(), "")]);
    while let Some((holder, route, name)) = routes.pop_front() {
        let attempt = |count| {
            let mut found = None;
            let (route, sampler, is_retry) = (&route[..], &mut sampler, count > 0);
            let walker = Walker { route, sampler, found: &mut found, is_retry, wanted: "", is_plain };
            let _ = catch(|| {
                decode(walker);
                Ok(())
            });
            found.filter(|found| !matches!(found, Found::Refusal))
        };
        let found = (0..ATTEMPTS).find_map(attempt);
        let mut add = |part: &Part| {
            let elements = named::elements_of(part.made);
            let name_of = |index| elements.get(index).copied().unwrap_or_default();
            let onward = |index| (Some(nodes.len()), [&route[..], &[index]].concat(), name_of(index));
            routes.extend((0..part.count).map(onward));
            let names = part.names.iter().map(|name| (*name).to_owned()).collect();
            nodes.push(Node { kind: part.kind.clone(), names, parts: Vec::new() });
            nodes.len() - 1
        };
        let number = match found {
            Some(Found::Nothing) => continue,
            Some(Found::Part(part)) if part.visitor.is_none() => add(&part),
            Some(Found::Part(part)) => *numbers.entry(part).or_insert_with_key(add),
            Some(Found::NeedOfNames | Found::Refusal) | None => {
                is_plain.set(false);
                named::add_nodes(name, stored_type, &mut nodes)
            }
        };
        holder.into_iter().for_each(|holder: usize| nodes[holder].parts.push(number));
    }
    Walk { shape: Shape(nodes), parts: numbers.into_keys().collect(), is_plain: is_plain.get() }
}

/// What is at the end of a route.
enum Found {
    Part(Part),
    /// Serde lists aliases among the names, so there may be fewer fields or variants than names.
    Nothing,
    /// It asks what comes next, which stored bytes do not say.
    NeedOfNames,
    /// A sample on the way was refused. A type that swallows the error goes on, but no longer along the route.
    Refusal,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Part {
    kind: Kind,
    names: &'static [&'static str],
    /// How many parts it may have.
    count: usize,
    /// Tells a type that has been seen before, and so ends the walk of a recursive one. The fields of a variant have none,
    /// since the visitors of all an enum's variants have one name.
    visitor: Option<&'static str>,
    /// The name of the type that its visitor makes, if that is a tuple or an array.
    made: &'static str,
}

impl Part {
    fn leaf(kind: Kind) -> Part {
        Part { kind, names: &[], count: 0, visitor: Some(""), made: "" }
    }

    fn of<V>(kind: Kind, count: usize) -> Part {
        Part { kind, names: &[], count, visitor: Some(type_name::<V>()), made: "" }
    }
}

struct Walker<'a> {
    /// The number of the part to go into, at each level from here.
    route: &'a [usize],
    sampler: &'a mut Sampler,
    found: &'a mut Option<Found>,
    is_retry: bool,
    /// The name of the type that is being read here.
    wanted: &'static str,
    is_plain: &'a Cell<bool>,
}

impl<'a> Walker<'a> {
    fn reborrow(&mut self) -> Walker<'_> {
        Walker { route: self.route, sampler: self.sampler, found: self.found, ..*self }
    }

    fn read<'de, S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(Walker { wanted: type_name::<S::Value>(), ..self })
    }

    /// Notes that the wanted type is read by a `V`.
    fn by<'de, V: Visitor<'de>>(self) -> Self {
        self.is_plain.set(self.is_plain.get() && readers::is_plain::<V>(self.wanted));
        self
    }

    fn stop<T>(self, found: Found) -> Result<T, Error> {
        self.found.get_or_insert(found);
        Err(Error::custom("the walk ends here"))
    }

    fn leaf<T>(self, kind: Kind) -> Result<T, Error> {
        self.stop(Found::Part(Part::leaf(kind)))
    }

    /// Stops at `part` if the route ends there. Otherwise `visit` goes on, into the part whose number it is given.
    fn enter<T>(mut self, part: Part, visit: impl FnOnce(Toward<'_>) -> Result<T, Error>) -> Result<T, Error> {
        let Some(&index) = self.route.split_off_first() else { return self.stop(Found::Part(part)) };
        visit(Toward { index, walker: self.reborrow() })?;
        self.stop(Found::Nothing)
    }

    fn fields<'de, V: Visitor<'de>>(self, part: Part, visitor: V) -> Made<'de, V> {
        // A struct can also be asked for one field alone, which gets past those that accept no sample.
        let is_by_key = part.kind == Kind::Struct && self.is_retry && !self.sampler.one_in(4);
        self.enter(part, |toward| if is_by_key { visitor.visit_map(toward) } else { visitor.visit_seq(toward) })
    }
}

macro_rules! scalars {
    ($($deserialize:ident $name:literal,)*) => {$(
        fn $deserialize<V: Visitor<'de>>(self, _: V) -> Made<'de, V> {
            self.by::<V>().leaf(Kind::Scalar($name.to_owned()))
        }
    )*};
}

impl<'de> Deserializer<'de> for Walker<'_> {
    type Error = Error;

    scalars! {
        deserialize_i8 "i8", deserialize_i16 "i16", deserialize_i32 "i32", deserialize_i64 "i64", deserialize_i128 "i128",
        deserialize_u8 "u8", deserialize_u16 "u16", deserialize_u32 "u32", deserialize_u64 "u64", deserialize_u128 "u128",
        deserialize_f32 "f32", deserialize_f64 "f64", deserialize_bool "bool", deserialize_char "char",
        deserialize_str "String",
    }

    /// An id is laid out as a string is. Its name is for imports, and makes no difference to an upgrade.
    fn deserialize_string<V: Visitor<'de>>(self, _: V) -> Made<'de, V> {
        let names: &[_] = if type_name::<V::Value>() == type_name::<crate::Id>() { &["tarn::Id"] } else { &[] };
        self.by::<V>().stop(Found::Part(Part { names, ..Part::leaf(Kind::Scalar("String".to_owned())) }))
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Made<'de, V> {
        self.stop(Found::NeedOfNames)
    }

    serde::forward_to_deserialize_any!(identifier);

    /// This is how a struct takes a key that it has no field for.
    fn deserialize_ignored_any<V: Visitor<'de>>(self, _: V) -> Made<'de, V> {
        self.stop(Found::Nothing)
    }

    /// Bytes are laid out as a list of them is.
    fn deserialize_bytes<V: Visitor<'de>>(self, _: V) -> Made<'de, V> {
        self.by::<V>()
            .enter(Part::of::<&[u8]>(Kind::List, 1), |toward| toward.walker.leaf(Kind::Scalar("u8".to_owned())))
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Made<'de, V> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Made<'de, V> {
        let wanted = readers::held_by_option::<V>();
        self.by::<V>()
            .enter(Part::of::<V>(Kind::Option, 1), |toward| visitor.visit_some(Walker { wanted, ..toward.walker }))
    }

    fn deserialize_unit<V: Visitor<'de>>(self, _: V) -> Made<'de, V> {
        self.by::<V>().leaf(Kind::Unit)
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, _: V) -> Made<'de, V> {
        self.by::<V>().leaf(Kind::Unit)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, name: &str, visitor: V) -> Made<'de, V> {
        match name {
            MARKER => {
                self.is_plain.set(self.is_plain.get() && readers::is_wanted::<V>(self.wanted));
                self.leaf(Kind::SelfDescribing)
            }
            // As a sequence of one, it says what type it reads its field as.
            _ if readers::is_derived::<V>() => visitor.visit_seq(Toward { index: 0, walker: self.by::<V>() }),
            _ => visitor.visit_newtype_struct(self.by::<V>()),
        }
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Made<'de, V> {
        self.by::<V>().fields(Part::of::<V>(Kind::List, 1), visitor)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, visitor: V) -> Made<'de, V> {
        let (kind, count) = if length > TUPLE_MAX { (Kind::Array(length), 1) } else { (Kind::Tuple, length) };
        // A handwritten visitor may make its tuple of other types than it reads.
        let made = if readers::is_standard::<V>() { type_name::<V::Value>() } else { "" };
        self.by::<V>().fields(Part { made, ..Part::of::<V>(kind, count) }, visitor)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(self, _: &str, length: usize, visitor: V) -> Made<'de, V> {
        self.by::<V>().fields(Part::of::<V>(Kind::Tuple, length), visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Made<'de, V> {
        self.by::<V>().enter(Part::of::<V>(Kind::Map, 2), |toward| visitor.visit_map(Entry(toward)))
    }

    fn deserialize_struct<V: Visitor<'de>>(self, _: &str, names: &'static [&'static str], visitor: V) -> Made<'de, V> {
        self.by::<V>().fields(Part { names, ..Part::of::<V>(Kind::Struct, names.len()) }, visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(self, _: &str, names: &'static [&'static str], visitor: V) -> Made<'de, V> {
        self.by::<V>()
            .enter(Part { names, ..Part::of::<V>(Kind::Enum, names.len()) }, |toward| visitor.visit_enum(toward))
    }
}

/// The way to one field, element or variant.
struct Toward<'a> {
    index: usize,
    walker: Walker<'a>,
}

impl<'de> de::SeqAccess<'de> for Toward<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        let Some(before) = self.index.checked_sub(1) else { return self.walker.reborrow().read(seed).map(Some) };
        self.index = before;
        self.walker.sampler.make(seed).map(Some).or_else(|_| self.walker.reborrow().stop(Found::Refusal))
    }
}

impl<'de> de::MapAccess<'de> for Toward<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        // A field that swallows errors would otherwise be offered for ever.
        let key = self.walker.found.is_none().then(|| seed.deserialize(U64Deserializer::new(self.index as u64)));
        key.transpose()
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        self.walker.reborrow().read(seed)
    }
}

impl<'de, 'a> de::EnumAccess<'de> for Toward<'a> {
    type Error = Error;
    type Variant = Walker<'a>;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Walker<'a>), Error> {
        match seed.deserialize(U32Deserializer::<Error>::new(self.index as u32)) {
            Ok(variant) => Ok((variant, self.walker)),
            Err(_) => self.walker.stop(Found::Nothing),
        }
    }
}

impl<'de> de::VariantAccess<'de> for Walker<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        self.leaf(Kind::Unit)
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        self.read(seed)
    }

    fn tuple_variant<V: Visitor<'de>>(self, count: usize, visitor: V) -> Made<'de, V> {
        self.fields(Part { count, visitor: None, ..Part::leaf(Kind::Tuple) }, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, names: &'static [&'static str], visitor: V) -> Made<'de, V> {
        self.fields(Part { names, count: names.len(), visitor: None, ..Part::leaf(Kind::Struct) }, visitor)
    }
}

/// The way to a map's key, or to its value.
struct Entry<'a>(Toward<'a>);

impl<'de> de::MapAccess<'de> for Entry<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        if self.0.walker.found.is_some() { Ok(None) } else { de::SeqAccess::next_element_seed(&mut self.0, seed) }
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        self.0.walker.reborrow().read(seed)
    }

    /// Most maps ask so, and then the value can be reached without a sample of the key.
    fn next_entry_seed<K: DeserializeSeed<'de>, V: DeserializeSeed<'de>>(
        &mut self,
        key: K,
        value: V,
    ) -> Result<Option<(K::Value, V::Value)>, Error> {
        let walker = self.0.walker.reborrow();
        if self.0.index == 0 { walker.read(key).map(|_| None) } else { walker.read(value).map(|_| None) }
    }
}

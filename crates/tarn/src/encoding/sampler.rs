//! Makes sample values of any type, by playing a decoder that has no input.

use super::Samples;
use super::readers;
use super::self_describing::MARKER;
use super::twins::{self, Twinning};
use serde::de::value::{Error, U32Deserializer};
use serde::de::{self, DeserializeSeed, Error as _, Visitor};
use std::any::type_name;
use std::collections::BTreeMap;
use std::sync::LazyLock;

/// Below this depth samples have empty options and collections, so that those of a recursive type end.
const FULL_DEPTH_MAX: usize = 8;
const DEPTH_MAX: usize = 32;
/// Fields are often skipped at zero, and a change of scale shows only in a large number.
const NUMBERS: &[u32] = &[0, 1, 100, 123_456];
/// The second shows trimming and a change of case. The rest are for types that parse text, such as times and decimals.
const TEXTS: &[&str] = &[
    "",
    " Aa",
    "1",
    "2000-01-01T00:00:00Z",
    "2000-01-01T00:00:00",
    "2000-01-01",
    "00:00:00",
    "http://a/",
    "1.1.1.1",
    "01010101-0101-0101-0101-010101010101",
];
/// For types that check a code, such as a country's, an address or, by its length, a card's number.
const CODES: &[&str] = &["US", "USD", "a@example.com"];
const DIGITS: &str = "0000000000000000000000000000000000000000";
/// As [`TEXTS`], for bytes, of which a UUID has 16.
const BYTES: &[&[u8]] = &[&[], &[1; 16]];

/// A place in a type: the visitor of what holds it, its variant, and its number there.
type Site = (&'static str, u32, usize);

#[derive(Clone)]
pub(super) struct Sampler {
    random: fastrand::Rng,
    texts: &'static [&'static str],
    given: Samples,
    depth: usize,
    site: Site,
    /// That of the last number or text, which gets the blame if the sample is refused.
    last_offer: Option<Site>,
    /// How many offers each site has refused. It tries them in turn until one suits it.
    refusals: BTreeMap<Site, usize>,
    /// By the type of an enum's visitor, since each variant should have its turn.
    variants_made: BTreeMap<&'static str, u32>,
    /// Likewise, a variant that could be made, if the sampler [keeps to those](Sampler::with_habits).
    habits: Option<BTreeMap<&'static str, u32>>,
    /// The innermost named field that is being made.
    field: Option<&'static str>,
    /// Whether that is inside a [`SelfDescribing`](super::SelfDescribing).
    has_names: bool,
    /// The depth just inside the last `Some`.
    some_depth: Option<usize>,
    pub notes: Notes,
    pub twinning: Option<Twinning>,
}

/// What came to light while one sample was made.
#[derive(Clone, Default)]
pub(super) struct Notes {
    /// The encoding of what the type was offered.
    pub offered: Vec<u8>,
    /// Why it needs field names, if it asked what comes next.
    pub need_of_names: Option<String>,
    pub is_self_describing: bool,
    pub is_too_deep: bool,
}

impl Sampler {
    /// It is seeded, so every thread and process finds the same.
    pub fn new() -> Sampler {
        let (given, depth, site, last_offer, refusals, variants_made, field, has_names, some_depth, notes) =
            Default::default();
        let (random, texts) = (fastrand::Rng::with_seed(0), TEXTS);
        Sampler {
            random,
            texts,
            given,
            depth,
            site,
            last_offer,
            refusals,
            variants_made,
            habits: None,
            field,
            has_names,
            some_depth,
            notes,
            twinning: None,
        }
    }

    /// Also offers codes. That takes more tries, which pays where a refusal hides the rest of a tuple.
    pub fn with_codes(self) -> Sampler {
        static ALL: LazyLock<Vec<&str>> = LazyLock::new(|| {
            let numbers = Vec::from_iter((2..=DIGITS.len()).map(|length| &DIGITS[..length]));
            [TEXTS, CODES, &numbers].concat()
        });
        Sampler { texts: &ALL, ..self }
    }

    /// Mostly makes a variant that it has made before. If each had its turn, a recursive enum might never end.
    pub fn with_habits(self) -> Sampler {
        Sampler { habits: Some(BTreeMap::new()), ..self }
    }

    /// Which of `count` variants to make, of the enum with this visitor.
    fn choose_variant(&mut self, visitor: &'static str, count: u32) -> u32 {
        let Some(habits) = &self.habits else {
            let made = self.variants_made.entry(visitor).or_default();
            *made += 1;
            return *made % count;
        };
        // What holds the enum may refuse the usual one.
        habits.get(visitor).copied().filter(|_| !self.one_in(4)).unwrap_or_else(|| self.random.u32(..count))
    }

    /// Prefers the job's own samples, which are not [noted](Notes).
    pub fn with_given(self, given: Samples) -> Sampler {
        Sampler { given, ..self }
    }

    fn fill<'de, S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        let (site, wanted) = (self.site, type_name::<S::Value>());
        let outer = self.twinning.as_ref().map(|it| it.position);
        self.twinning.iter_mut().for_each(|it| it.position = it.position.onward(site, wanted));
        let made = self.given.offer(seed).unwrap_or_else(|seed| seed.deserialize(&mut *self));
        self.twinning.iter_mut().zip(outer).for_each(|(it, outer)| it.position = outer);
        made
    }

    /// Notes that what is wanted here is read by a `V`.
    fn by<'de, V: Visitor<'de>>(&mut self) -> &mut Self {
        self.twinning.iter_mut().for_each(Twinning::read_by::<V>);
        self
    }

    /// Notes what a wrapper holds, where serde does not say.
    fn want(&mut self, wanted: &'static str) {
        self.twinning.iter_mut().for_each(|it| it.position.wanted = wanted);
    }

    /// Which of a twin's values to offer a `V` in place of the usual one.
    fn twin<'de, V: Visitor<'de>>(&mut self) -> Option<usize> {
        let field = self.field;
        self.by::<V>().twinning.as_mut()?.leaf(field)
    }

    /// Makes one sample, and learns from a refusal.
    pub fn make<'de, S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        (self.depth, self.site, self.last_offer, self.field) = (0, (type_name::<S>(), 0, 0), None, None);
        (self.has_names, self.some_depth, self.notes) = (false, None, Notes::default());
        let sample = self.fill(seed);
        if let Some(site) = self.last_offer.filter(|_| sample.is_err() && !self.notes.is_too_deep) {
            *self.refusals.entry(site).or_default() += 1;
        }
        sample
    }

    pub fn one_in(&mut self, odds: u8) -> bool {
        self.random.u8(..odds) == 0
    }

    fn is_full(&mut self) -> bool {
        self.depth < FULL_DEPTH_MAX && !self.one_in(3)
    }

    fn descend<T>(&mut self, make: impl FnOnce(&mut Self) -> Result<T, Error>) -> Result<T, Error> {
        if self.depth == DEPTH_MAX {
            self.notes.is_too_deep = true;
            return Err(Error::custom("the sample is too deep"));
        }
        (self.depth, self.some_depth) = (self.depth + 1, None);
        let made = make(self);
        (self.depth, self.some_depth) = (self.depth - 1, None);
        made
    }

    fn parts<'de, V: Visitor<'de>>(&mut self, left: usize, names: &'static [&'static str], visitor: V) -> Made<'de, V> {
        let holder = (type_name::<V>(), self.site.1);
        self.descend(|sampler| visitor.visit_seq(Parts { sampler, holder, left, names }))
    }

    /// Makes a list or a map.
    fn collection<T>(
        &mut self,
        holder: (&'static str, u32),
        visit: impl FnOnce(Parts<'_>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let left = usize::from(self.is_full());
        self.notes.offered.extend((left as u64).to_le_bytes());
        self.descend(|sampler| visit(Parts { sampler, holder, left, names: &[] }))
    }

    /// Any of the first `usual` choices, unless the site has refused one.
    fn offer<C: Copy>(&mut self, choices: &[C], usual: usize) -> C {
        self.last_offer = Some(self.site);
        choices[self.refusals.get(&self.site).map_or_else(|| self.random.usize(..usual), |count| count % choices.len())]
    }

    fn note_field(&mut self, field: &[u8]) {
        self.notes.offered.extend((field.len() as u64).to_le_bytes());
        self.notes.offered.extend(field);
    }
}

pub(super) type Made<'de, V> = Result<<V as Visitor<'de>>::Value, Error>;

macro_rules! numbers {
    ($twins:expr; $($deserialize:ident $visit:ident $type:ty,)*) => {$(
        fn $deserialize<V: Visitor<'de>>(self, visitor: V) -> Made<'de, V> {
            let number = self.offer(NUMBERS, NUMBERS.len()) as $type;
            let number = self.twin::<V>().map_or(number, |choice| $twins[choice] as $type);
            self.notes.offered.extend(number.to_le_bytes());
            visitor.$visit(number)
        }
    )*};
}

impl<'de> de::Deserializer<'de> for &mut Sampler {
    type Error = Error;

    numbers!(twins::FLOATS; deserialize_f32 visit_f32 f32, deserialize_f64 visit_f64 f64,);
    numbers! {
        twins::INTEGERS;
        deserialize_i8 visit_i8 i8, deserialize_i16 visit_i16 i16, deserialize_i32 visit_i32 i32,
        deserialize_i64 visit_i64 i64, deserialize_i128 visit_i128 i128,
        deserialize_u8 visit_u8 u8, deserialize_u16 visit_u16 u16, deserialize_u32 visit_u32 u32,
        deserialize_u64 visit_u64 u64, deserialize_u128 visit_u128 u128,
    }

    fn is_human_readable(&self) -> bool {
        self.has_names
    }

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Made<'de, V> {
        if self.has_names {
            return self.deserialize_u64(visitor);
        }
        let subject = self.field.map_or("it".to_owned(), |field| format!("its field `{field}`"));
        let need = format!("{subject} is or has a serde_json::Value, or uses serde's flatten, tag or untagged");
        self.notes.need_of_names = Some(need);
        Err(Error::custom("it needs field names"))
    }

    serde::forward_to_deserialize_any!(identifier ignored_any);

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Made<'de, V> {
        let truth = self.offer(&[false, true], 2);
        let truth = self.twin::<V>().map_or(truth, |choice| choice > 0);
        self.notes.offered.push(truth.into());
        visitor.visit_bool(truth)
    }

    fn deserialize_char<V: Visitor<'de>>(self, visitor: V) -> Made<'de, V> {
        self.notes.offered.push(b'a');
        visitor.visit_char('a')
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Made<'de, V> {
        let text = self.offer(self.texts, 2);
        let text = self.twin::<V>().map_or(text, |choice| &twins::TEXTS[choice]);
        self.note_field(text.as_bytes());
        visitor.visit_borrowed_str(text)
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Made<'de, V> {
        self.deserialize_str(visitor)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Made<'de, V> {
        let bytes = self.offer(BYTES, 1);
        self.note_field(bytes);
        visitor.visit_borrowed_bytes(bytes)
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Made<'de, V> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Made<'de, V> {
        // With names `Some(None)` is stopped as it is written. That is no reason to refuse a job that never makes one.
        let is_some = self.has_names && self.some_depth == Some(self.depth) || self.is_full();
        self.notes.offered.push(is_some.into());
        if !is_some {
            return visitor.visit_none();
        }
        self.by::<V>().want(readers::held_by_option::<V>());
        self.descend(|sampler| {
            sampler.some_depth = Some(sampler.depth);
            visitor.visit_some(sampler)
        })
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Made<'de, V> {
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Made<'de, V> {
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, name: &str, visitor: V) -> Made<'de, V> {
        if name == MARKER {
            self.twinning.iter_mut().for_each(Twinning::unwrap::<V::Value>);
        } else if self.by::<V>().twinning.is_some() && readers::is_derived::<V>() {
            // As a sequence of one, it says what type it reads its field as.
            return self.parts(1, &[], visitor);
        }
        let had_names = self.has_names;
        self.has_names |= name == MARKER;
        self.notes.is_self_describing |= self.has_names;
        let made = self.descend(|sampler| visitor.visit_newtype_struct(sampler));
        self.has_names = had_names;
        made
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Made<'de, V> {
        let holder = (type_name::<V>(), self.site.1);
        // A set would make one element of many.
        let is_list = ["alloc::vec::Vec<", "alloc::collections::vec_deque::VecDeque<"]
            .iter()
            .any(|it| type_name::<V::Value>().starts_with(it));
        let choice = if is_list { self.twin::<V>() } else { None };
        let Some(choice) = choice.filter(|_| self.twinning.as_ref().is_some_and(|it| it.may_be_long)) else {
            return self.by::<V>().collection(holder, |elements| visitor.visit_seq(elements));
        };
        // What follows the list must be the same in both twins.
        let (left, before) = (twins::LENGTHS[choice], (self.random.clone(), self.variants_made.clone()));
        self.notes.offered.extend((left as u64).to_le_bytes());
        let list = self.descend(|sampler| visitor.visit_seq(Parts { sampler, holder, left, names: &[] }));
        (self.random, self.variants_made) = before;
        list
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, visitor: V) -> Made<'de, V> {
        self.by::<V>().parts(length, &[], visitor)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(self, _: &str, length: usize, visitor: V) -> Made<'de, V> {
        self.by::<V>().parts(length, &[], visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Made<'de, V> {
        self.by::<V>().collection((type_name::<V>(), 0), |entries| visitor.visit_map(entries))
    }

    fn deserialize_struct<V: Visitor<'de>>(self, _: &str, names: &'static [&'static str], visitor: V) -> Made<'de, V> {
        self.by::<V>().parts(names.len(), names, visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(self, _: &str, variants: &[&str], visitor: V) -> Made<'de, V> {
        let index = self.by::<V>().choose_variant(type_name::<V>(), variants.len().max(1) as u32);
        // Aliases are among the names, so the index may be refused, and no offer is to blame for that.
        (self.site, self.last_offer) = ((type_name::<V>(), index, 0), None);
        self.notes.offered.extend(index.to_le_bytes());
        let made = self.descend(|sampler| visitor.visit_enum(Variant { sampler, index }))?;
        self.habits.iter_mut().for_each(|habits| _ = habits.entry(type_name::<V>()).or_insert(index));
        Ok(made)
    }
}

/// The elements of a sequence, the fields of a struct, or the entries of a map.
struct Parts<'a> {
    sampler: &'a mut Sampler,
    /// The start of each one's [`Site`].
    holder: (&'static str, u32),
    left: usize,
    names: &'static [&'static str],
}

impl<'de> de::SeqAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        let outer = self.sampler.field;
        (self.left, self.sampler.field) = (left, self.names.split_off_first().copied().or(outer));
        self.sampler.site = (self.holder.0, self.holder.1, left);
        let element = self.sampler.fill(seed);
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
        self.sampler.site = (self.holder.0, self.holder.1, 1);
        self.sampler.fill(seed)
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
        self.sampler.fill(seed)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Made<'de, V> {
        self.sampler.parts(length, &[], visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, names: &'static [&'static str], visitor: V) -> Made<'de, V> {
        self.sampler.parts(names.len(), names, visitor)
    }
}

//! Reads JSON into a Rust type, and steps in where serde alone would misread it without a word.
//!
//! serde_json makes a float of an integer beyond 64 bits for a type that takes anything, such as its `Value`, so two ids become
//! one. And serde ignores a field whose name is spelt in another way, which a backfill's reader takes.

use super::row::{JsonText, fills_nothing, is_spelling_of, meant_by, names_in};
use serde::de::value::{BorrowedStrDeserializer, StrDeserializer};
use serde::de::{self, Deserialize, DeserializeOwned, DeserializeSeed, Deserializer, Visitor};
use serde_json::value::RawValue;
use std::borrow::Cow;
use std::cell::Cell;
use std::fmt;

/// Every integer with fewer digits fits in an `i64`.
const DIGITS_MIN: usize = 19;
/// As deep as `serde_json` reads.
const DEPTH_MAX: u8 = 128;

/// For a document that no backfill reads, such as a service's answer.
#[inline]
pub(crate) fn from_json<T: DeserializeOwned>(json: &[u8]) -> serde_json::Result<T> {
    let watch = Watch::of(json, Names::Exact);
    if watch.rounded.is_empty() { serde_json::from_slice(json) } else { watch.read(json) }
}

/// For a source's message. If it `must_fill` a field, one that has only others is refused.
#[inline]
pub(super) fn from_message<T: DeserializeOwned>(json: &[u8], must_fill: bool) -> serde_json::Result<T> {
    let watch = Watch::of(json, Names::AsWritten);
    let mut record = watch.read(json);
    if watch.names.get() == Names::Respelt {
        record = watch.read(json);
    }
    match watch.unfilled.get().filter(|_| must_fill && record.is_ok()) {
        Some(wanted) => Err(refuse_unfilled(json, wanted)),
        None => record,
    }
}

#[cold]
fn refuse_unfilled(json: &[u8], wanted: &[Name]) -> serde_json::Error {
    let given = str::from_utf8(json).ok().and_then(names_in).unwrap_or_default();
    de::Error::custom(fills_nothing(wanted, &Vec::from_iter(given.iter().map(|it| &**it))))
}

/// What all parts of one reading share.
struct Watch {
    rounded: Vec<f64>,
    names: Cell<Names>,
    /// How many objects are being [respelt](Names::Respelt).
    depth: Cell<u8>,
    /// The record's fields, if the message has some fields and none of those.
    unfilled: Cell<Option<&'static [Name]>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Names {
    Exact,
    /// Until one is another spelling of a field's. A later one may be nearer to that, so the reading then starts again.
    AsWritten,
    /// Each object's names are all read before any fills a field.
    Respelt,
}

impl Watch {
    #[inline]
    fn of(json: &[u8], names: Names) -> Watch {
        Watch { rounded: rounded_integers(json), names: names.into(), depth: 0.into(), unfilled: None.into() }
    }

    #[inline]
    fn read<T: DeserializeOwned>(&self, json: &[u8]) -> serde_json::Result<T> {
        let mut reader = serde_json::Deserializer::from_slice(json);
        let value = T::deserialize(Watched { inner: &mut reader, watch: self, takes_anything: false, is_top: true })?;
        reader.end().map(|()| value)
    }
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
    watch: &'r Watch,
    /// Whether it is a visitor that was given to `deserialize_any`.
    takes_anything: bool,
    /// Whether it is the deserializer of the whole document.
    is_top: bool,
}

impl<'r, T> Watched<'r, T> {
    fn watch<U>(&self, inner: U) -> Watched<'r, U> {
        Watched { inner, watch: self.watch, takes_anything: false, is_top: false }
    }
}

/// Methods that take a visitor last.
macro_rules! pass_visitors {
    ($($method:ident($($argument:ident: $type:ty),*))*) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, $($argument: $type,)* visitor: V) -> Result<V::Value, Self::Error> {
            let visitor = self.watch(visitor);
            self.inner.$method($($argument,)* visitor)
        }
    )*};
}

macro_rules! pass_scalars {
    ($($method:ident($($value:ident: $type:ty)?))*) => {$(
        #[inline]
        fn $method<E: de::Error>(self, $($value: $type)?) -> Result<Self::Value, E> {
            self.inner.$method($($value)?)
        }
    )*};
}

macro_rules! pass_parts {
    ($($method:ident($access:ident))*) => {$(
        #[inline]
        fn $method<A: de::$access<'de>>(self, parts: A) -> Result<Self::Value, A::Error> {
            let parts = self.watch(parts);
            self.inner.$method(parts)
        }
    )*};
}

macro_rules! pass_seeds {
    ($($method:ident -> $value:ty),*) => {$(
        #[inline]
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

    #[inline]
    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: Name,
        fields: &'static [Name],
        visitor: V,
    ) -> Result<V::Value, D::Error> {
        let record = Record { visitor: Watched { is_top: self.is_top, ..self.watch(visitor) }, fields, given: &[] };
        match self.watch.names.get() {
            Names::Respelt => record.read_respelt(<&RawValue>::deserialize(self.inner)?.get()),
            _ => self.inner.deserialize_struct(name, fields, record),
        }
    }

    pass_visitors! {
        deserialize_i8() deserialize_i16() deserialize_i32() deserialize_i64() deserialize_i128() deserialize_f32()
        deserialize_u8() deserialize_u16() deserialize_u32() deserialize_u64() deserialize_u128() deserialize_f64()
        deserialize_bool() deserialize_char() deserialize_str() deserialize_string() deserialize_bytes()
        deserialize_byte_buf() deserialize_option() deserialize_unit() deserialize_seq() deserialize_map()
        deserialize_identifier() deserialize_ignored_any() deserialize_tuple(len: usize)
        deserialize_unit_struct(name: Name) deserialize_newtype_struct(name: Name)
        deserialize_tuple_struct(name: Name, len: usize)
        deserialize_enum(name: Name, variants: &'static [Name])
    }
}

impl<'de, V: Visitor<'de>> Visitor<'de> for Watched<'_, V> {
    type Value = V::Value;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inner.expecting(f)
    }

    fn visit_f64<E: de::Error>(self, number: f64) -> Result<V::Value, E> {
        if self.takes_anything && self.watch.rounded.binary_search_by(|it| it.total_cmp(&number)).is_ok() {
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
        Ok((name, Watched { inner, watch: self.watch, takes_anything: false, is_top: false }))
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

    fn struct_variant<V: Visitor<'de>>(self, fields: &'static [Name], visitor: V) -> Result<V::Value, A::Error> {
        let record = Record { visitor: self.watch(visitor), fields, given: &[] };
        match self.watch.names.get() {
            Names::Respelt => record.read_respelt(self.inner.newtype_variant::<&RawValue>()?.get()),
            _ => self.inner.struct_variant(fields, record),
        }
    }

    pass_visitors!(tuple_variant(len: usize));
}

/// The visitor of a struct.
struct Record<'r, V> {
    visitor: Watched<'r, V>,
    fields: &'static [Name],
    /// The names of the object's entries, if they are [respelt](Names::Respelt).
    given: &'r [Cow<'r, str>],
}

impl<'de, V: Visitor<'de>> Record<'_, V> {
    #[cold]
    fn read_respelt<E: de::Error>(self, json: &'de str) -> Result<V::Value, E> {
        // Each level has a parser of its own, so none of those sees how deep the document is.
        let depth = self.visitor.watch.depth.get();
        if depth >= DEPTH_MAX {
            return Err(E::custom("recursion limit exceeded"));
        }
        let (given, watch) = (names_in(json).unwrap_or_default(), self.visitor.watch);
        watch.depth.set(depth + 1);
        let record = Record { given: &given, ..self };
        let read = serde_json::Deserializer::from_str(json).deserialize_struct("", record.fields, record);
        watch.depth.set(depth);
        // Its line and column are those within this object.
        read.map_err(|error| {
            let (text, place) = (error.to_string(), format!(" at line {} column {}", error.line(), error.column()));
            E::custom(text.strip_suffix(&place).unwrap_or(&text))
        })
    }
}

impl<'de, V: Visitor<'de>> Visitor<'de> for Record<'_, V> {
    type Value = V::Value;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.visitor.expecting(f)
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, items: A) -> Result<V::Value, A::Error> {
        self.visitor.visit_seq(items)
    }

    #[inline]
    fn visit_map<A: de::MapAccess<'de>>(self, entries: A) -> Result<V::Value, A::Error> {
        let (Record { visitor, fields, given }, mut tally) = (self, Tally::default());
        let (entries, Watched { inner, watch, is_top, .. }) = (visitor.watch(entries), visitor);
        let record = inner.visit_map(Entries { entries, fields, given, tally: &mut tally })?;
        if is_top && tally.filled == 0 && tally.has_others && !fields.is_empty() {
            watch.unfilled.set(Some(fields));
        }
        Ok(record)
    }
}

/// Those of an object that is read as a struct.
struct Entries<'r, A> {
    entries: Watched<'r, A>,
    fields: &'static [Name],
    given: &'r [Cow<'r, str>],
    tally: &'r mut Tally,
}

#[derive(Default)]
struct Tally {
    filled: usize,
    has_others: bool,
}

impl Tally {
    /// The field that `name` fills, or else that name. There is neither if the reading must start again.
    #[inline]
    fn field_of<'a>(
        &mut self,
        name: &'a str,
        fields: &[Name],
        given: &[Cow<'_, str>],
        watch: &Watch,
    ) -> Option<&'a str> {
        let meant = match watch.names.get() {
            // Fields mostly come in the type's order.
            _ if fields.get(self.filled) == Some(&name) || fields.contains(&name) => Some(name),
            Names::Respelt => meant_by(name, fields.iter().copied(), given.iter().map(|it| &**it)),
            Names::AsWritten if fields.iter().any(|it| is_spelling_of(it, name)) => {
                watch.names.set(Names::Respelt);
                return None;
            }
            _ => None,
        };
        self.filled += usize::from(meant.is_some());
        self.has_others |= meant.is_none();
        Some(meant.unwrap_or(name))
    }
}

impl<'de, A: de::MapAccess<'de>> de::MapAccess<'de> for Entries<'_, A> {
    type Error = A::Error;

    #[inline]
    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, A::Error> {
        let Some(JsonText(name)) = self.entries.inner.next_key()? else { return Ok(None) };
        let (fields, given, watch) = (self.fields, self.given, self.entries.watch);
        let again = || de::Error::custom("it must be read again");
        // A visitor that was written by hand may ask for a `&str`.
        let key = match name {
            Cow::Borrowed(name) => {
                let field = self.tally.field_of(name, fields, given, watch).ok_or_else(again)?;
                seed.deserialize(BorrowedStrDeserializer::new(field))
            }
            Cow::Owned(name) => {
                let field = self.tally.field_of(&name, fields, given, watch).ok_or_else(again)?;
                seed.deserialize(StrDeserializer::new(field))
            }
        };
        key.map(Some)
    }

    #[inline]
    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, A::Error> {
        self.entries.next_value_seed(seed)
    }
}

#[cfg(test)]
mod tests {
    use crate::format::row::{Cell, Conventions};
    use crate::format::{Changelog, Decode, Json, Message, Row};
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

    #[derive(Debug, Default, PartialEq, Deserialize)]
    #[serde(default)]
    struct Payment {
        card_country: Option<String>,
        cents: u32,
        paid_by: Option<Means>,
        earlier_ones: Vec<Payment>,
    }

    #[derive(Debug, PartialEq, Deserialize)]
    enum Means {
        Card { last_digits: Option<u32> },
    }

    fn object(random: &mut fastrand::Rng, depth: u8) -> String {
        let mut names =
            ["card_country", "cardCountry", "CARD_COUNTRY", "cents", "Cents", "paidBy", "earlier-ones", "other"];
        random.shuffle(&mut names);
        let entries = names[..random.usize(..5)].iter().map(|name| {
            let value = match name.to_ascii_lowercase().as_bytes() {
                [b'c', b'a', ..] => format!("\"c{}\"", random.u8(..)),
                [b'p', ..] => {
                    format!(r#"{{"Card": {{"{}": 7}}}}"#, random.choice(["last_digits", "lastDigits"]).unwrap())
                }
                [b'e', ..] if depth < 3 => format!("[{}]", object(random, depth + 1)),
                [b'e', ..] => "[]".to_owned(),
                _ => random.u8(..).to_string(),
            };
            format!("\"{name}\": {value}")
        });
        format!("{{{}}}", Vec::from_iter(entries).join(", "))
    }

    #[test]
    fn a_live_source_and_a_backfill_give_the_same_record_or_both_refuse() {
        let (random, conventions) = (&mut fastrand::Rng::with_seed(1), Conventions::default());
        for _ in 0..5000 {
            let json = object(random, 0);
            let of_row = Json.decode_row(Row::new(&Cell::of_json(&json).unwrap(), &conventions)).ok();
            assert_eq!(read::<Payment>(&json), of_row, "{json}");
        }
        assert_eq!(read::<Payment>(r#"{"cardCountry": "DK"}"#).unwrap().card_country.unwrap(), "DK");
        assert_eq!(read::<Payment>(r#"{"Cents": 1, "cents": 2}"#).unwrap().cents, 2);
        assert_eq!((read::<Payment>(r#"{"other": 1}"#), read("{}")), (None, Some(Payment::default())));
    }

    #[test]
    fn a_tables_value_need_fill_no_field() {
        let change: (u8, Option<Payment>) =
            Changelog(Json, Json).decode(Message::new(Some(b"7"), br#"{"id": 7}"#)).unwrap();
        assert_eq!(change, (7, Some(Payment::default())));
    }

    #[test]
    fn a_respelt_message_is_read_no_deeper_than_another() {
        let nested = |depth| r#"{"earlierOnes": ["#.repeat(depth) + &"]}".repeat(depth);
        assert!(read::<Payment>(&nested(20)).is_some() && read::<Payment>(&nested(2000)).is_none());
    }
}

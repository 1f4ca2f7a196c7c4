//! The narrowest type of column that holds all of an output's JSON.

use serde::Deserialize;
use serde::de::{DeserializeSeed, Deserializer, Error, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde_json::value::RawValue;
use std::borrow::Cow;
use std::fmt;
use tarn::backfill::wire::DecimalField;
use tarn_connectors::Message;

/// An object with more names than this is taken for a map, and is kept as JSON.
const FIELDS_MAX: usize = 4096;
/// No double needs more digits to be told from the others.
const FLOAT_DIGITS_MAX: usize = 17;

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) enum Kind {
    /// It has had only nulls.
    #[default]
    Unknown,
    Boolean,
    /// Whether any is below zero, too large for an `i64`, or one that a float would round.
    Integer {
        has_negative: bool,
        has_huge: bool,
        has_long: bool,
    },
    Float,
    /// Only if the job has declared it.
    Decimal {
        digits: u8,
        scale: u8,
    },
    Text,
    List(Box<Kind>),
    Fields(Vec<(String, Kind)>),
    /// Values of several kinds.
    Json,
    /// Messages that are not all JSON.
    Bytes,
}

#[derive(Deserialize)]
pub(super) struct Name<'a>(#[serde(borrow)] pub Cow<'a, str>);

/// Fields mostly come in the same order, so the place after the last one is tried first.
pub(super) fn place_of<T>(fields: &[(String, T)], name: &str, guess: usize) -> Option<usize> {
    let is_it = |field: &(String, T)| field.0 == name;
    if fields.get(guess).is_some_and(is_it) { Some(guess) } else { fields.iter().position(is_it) }
}

impl Kind {
    pub fn of_all<'a>(messages: impl Iterator<Item = Message<'a>>) -> Kind {
        let mut kind = Kind::Unknown;
        for value in messages.filter_map(|message| message.nullable_value()) {
            let Ok(mut parser) = str::from_utf8(value).map(serde_json::Deserializer::from_str) else {
                return Kind::Bytes;
            };
            if kind.deserialize(&mut parser).and_then(|()| parser.end()).is_err() {
                return Kind::Bytes;
            }
        }
        kind
    }

    fn of_integer(number: i128) -> Kind {
        let has_long = number.unsigned_abs() > 1 << f64::MANTISSA_DIGITS;
        Kind::Integer { has_negative: number < 0, has_huge: i64::try_from(number).is_err(), has_long }
    }

    /// A number that no column of numbers would hold is kept as JSON.
    fn of_number(json: &str) -> Kind {
        if !json.contains(['.', 'e', 'E']) {
            let fitting = json.parse().ok().filter(|it| (i128::from(i64::MIN)..=u64::MAX.into()).contains(it));
            return fitting.map_or(Kind::Json, Kind::of_integer);
        }
        let digits = json.split(['e', 'E']).next().unwrap_or(json).trim_matches(['-', '0', '.']);
        let is_short = digits.len() - usize::from(digits.contains('.')) <= FLOAT_DIGITS_MAX;
        if is_short && json.parse().is_ok_and(f64::is_finite) { Kind::Float } else { Kind::Json }
    }

    /// The same, with the fields that the job has declared as decimals.
    pub fn with_decimals(mut self, decimals: &[DecimalField]) -> Kind {
        if let Kind::Fields(fields) = &mut self {
            for DecimalField { name, digits, scale } in decimals {
                let own = fields.iter_mut().filter(|field| field.0 == *name);
                own.for_each(|field| field.1 = Kind::Decimal { digits: *digits, scale: *scale });
            }
        }
        self
    }

    pub fn and(self, other: Kind) -> Kind {
        match (self, other) {
            (Kind::Unknown, only) | (only, Kind::Unknown) => only,
            (Kind::Bytes, _) | (_, Kind::Bytes) => Kind::Bytes,
            (
                Kind::Integer { has_negative, has_huge, has_long },
                Kind::Integer { has_negative: negative, has_huge: huge, has_long: long },
            ) => Kind::Integer {
                has_negative: has_negative || negative,
                has_huge: has_huge || huge,
                has_long: has_long || long,
            },
            (Kind::Integer { has_long: false, .. }, Kind::Float)
            | (Kind::Float, Kind::Integer { has_long: false, .. }) => Kind::Float,
            (Kind::List(one), Kind::List(other)) => Kind::List(one.and(*other).into()),
            (Kind::Fields(mut fields), Kind::Fields(others)) => {
                for (guess, (name, other)) in others.into_iter().enumerate() {
                    match place_of(&fields, &name, guess) {
                        Some(place) => fields[place].1.add(other),
                        None => fields.push((name, other)),
                    }
                }
                if fields.len() > FIELDS_MAX { Kind::Json } else { Kind::Fields(fields) }
            }
            (one, other) if one == other => one,
            _ => Kind::Json,
        }
    }

    #[inline]
    fn add(&mut self, other: Kind) {
        if *self != other {
            *self = std::mem::take(self).and(other);
        }
    }

    #[inline]
    fn visit<E>(&mut self, other: Kind) -> Result<(), E> {
        self.add(other);
        Ok(())
    }
}

impl<'de> DeserializeSeed<'de> for &mut Kind {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, json: D) -> Result<(), D::Error> {
        match self {
            Kind::Json => IgnoredAny::deserialize(json).map(drop),
            // Only its text tells a number's digits.
            Kind::Unknown | Kind::Integer { .. } | Kind::Float => match <&RawValue>::deserialize(json)?.get() {
                "null" => Ok(()),
                number if number.starts_with(|it: char| it == '-' || it.is_ascii_digit()) => {
                    self.visit(Kind::of_number(number))
                }
                // A new parser would forget the depth, so that is checked first.
                other => serde_json::from_str::<serde_json::Value>(other)
                    .and_then(|_| serde_json::Deserializer::from_str(other).deserialize_any(self))
                    .map_err(D::Error::custom),
            },
            _ => json.deserialize_any(self),
        }
    }
}

impl<'de> Visitor<'de> for &mut Kind {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("any JSON")
    }

    fn visit_unit<E>(self) -> Result<(), E> {
        Ok(())
    }

    fn visit_bool<E>(self, _: bool) -> Result<(), E> {
        self.visit(Kind::Boolean)
    }

    fn visit_i64<E>(self, number: i64) -> Result<(), E> {
        self.visit(Kind::of_integer(number.into()))
    }

    fn visit_u64<E>(self, number: u64) -> Result<(), E> {
        self.visit(Kind::of_integer(number.into()))
    }

    fn visit_f64<E>(self, _: f64) -> Result<(), E> {
        self.visit(Kind::Float)
    }

    fn visit_str<E>(self, _: &str) -> Result<(), E> {
        self.visit(Kind::Text)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<(), A::Error> {
        if !matches!(self, Kind::List(_)) {
            self.add(Kind::List(Box::default()));
        }
        let Kind::List(item) = self else { return IgnoredAny.visit_seq(items).map(drop) };
        while items.next_element_seed(&mut **item)?.is_some() {}
        Ok(())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<(), A::Error> {
        if !matches!(self, Kind::Fields(fields) if fields.len() <= FIELDS_MAX) {
            self.add(Kind::Fields(Vec::new()));
        }
        let Kind::Fields(fields) = self else { return IgnoredAny.visit_map(entries).map(drop) };
        let mut guess = 0;
        while let Some(Name(name)) = entries.next_key()? {
            let place = place_of(fields, &name, guess).unwrap_or_else(|| {
                fields.push((name.into(), Kind::Unknown));
                fields.len() - 1
            });
            entries.next_value_seed(&mut fields[place].1)?;
            guess = place + 1;
        }
        Ok(())
    }
}

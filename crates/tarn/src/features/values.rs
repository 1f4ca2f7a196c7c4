//! What the stage gives for each record.

use super::amount::Amount;
use super::number::Number;
use crate::api::time::Timed;
use serde::de::{MapAccess, Visitor};
use serde::ser::SerializeMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::fmt;
use std::sync::Arc;

/// What follows each name in [`FeatureValues::names`].
pub(super) const NAME_END: char = '\0';

/// A record with its key's features.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Featured<T> {
    /// The record as it came.
    pub record: T,
    /// They include this record.
    pub features: FeatureValues,
}

impl<T: Timed> Timed for Featured<T> {
    fn event_time_us(&self) -> u64 {
        self.record.event_time_us()
    }
}

/// The value of each feature over each of its ranges, under names such as `count_1h`. In JSON it is an object.
///
/// A count, a sum or a distinct count of no records is 0. A mean, an extreme or a quantile of none is `None`.
/// So is any value that cannot be known, since its record is later than [the lag](super::Features::lag).
#[derive(Clone, Default, PartialEq)]
pub struct FeatureValues {
    /// In one string, so that a copy costs no allocation for them, and a decoding one.
    pub(super) names: Arc<str>,
    pub(super) values: Vec<Option<Amount>>,
}

impl FeatureValues {
    /// The names and values, in the order in which the features, and then their ranges, were declared.
    pub fn iter(&self) -> impl Iterator<Item = (&str, Option<Number>)> {
        self.amounts().map(|(name, value)| (name, value.map(Amount::rounded)))
    }

    /// The same, for a language that has decimals.
    #[doc(hidden)]
    pub fn amounts(&self) -> impl Iterator<Item = (&str, Option<Amount>)> {
        self.names.split_terminator(NAME_END).zip(self.values.iter().copied())
    }

    /// The value with this name.
    ///
    /// # Panics
    /// If there is no such feature, since a mistyped name must not pass for a missing value.
    pub fn get(&self, name: &str) -> Option<Number> {
        let names = || Vec::from_iter(self.iter().map(|(name, _)| name));
        let found = self.iter().find(|(other, _)| *other == name);
        found.unwrap_or_else(|| panic!("there is no feature {name:?}; there are {:?}", names())).1
    }

    /// Like [`get`](Self::get), as a float.
    pub fn float(&self, name: &str) -> Option<f64> {
        self.get(name).map(Number::to_f64)
    }

    /// Like [`get`](Self::get), as an integer. A float is rounded.
    pub fn integer(&self, name: &str) -> Option<i128> {
        self.get(name).map(|number| match number {
            Number::Integer(integer) => integer,
            Number::Float(float) => float.round() as i128,
        })
    }
}

impl fmt::Debug for FeatureValues {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_map().entries(self.iter()).finish()
    }
}

impl Serialize for FeatureValues {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if !serializer.is_human_readable() {
            return (&self.names, &self.values).serialize(serializer);
        }
        let mut object = serializer.serialize_map(Some(self.iter().count()))?;
        for (name, value) in self.iter() {
            match value {
                // Not every format has integers of 128 bits.
                Some(Number::Integer(it)) if let Ok(narrow) = i64::try_from(it) => {
                    object.serialize_entry(name, &narrow)
                }
                Some(Number::Integer(wide)) => object.serialize_entry(name, &wide),
                _ => object.serialize_entry(name, &value.map(Number::to_f64)),
            }?;
        }
        object.end()
    }
}

impl<'de> Deserialize<'de> for FeatureValues {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match deserializer.is_human_readable() {
            true => deserializer.deserialize_map(ObjectVisitor),
            false => Deserialize::deserialize(deserializer).map(|(names, values)| FeatureValues { names, values }),
        }
    }
}

struct ObjectVisitor;

impl<'de> Visitor<'de> for ObjectVisitor {
    type Value = FeatureValues;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object of numbers")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut object: A) -> Result<FeatureValues, A::Error> {
        let (mut names, mut values) = (String::new(), Vec::new());
        while let Some((name, value)) = object.next_entry::<String, Option<serde_json::Number>>()? {
            names.extend(name.chars().filter(|letter| *letter != NAME_END).chain([NAME_END]));
            values.push(value.and_then(|it| it.as_i128().map(Amount::Integer).or(it.as_f64().map(Amount::Float))));
        }
        Ok(FeatureValues { names: names.into(), values })
    }
}

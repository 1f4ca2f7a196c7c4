//! An id that callers may give as a string or as a number.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};
use serde_json::Value;
use std::fmt;
use tarn_plan::endpoint::messages::id_json;

/// A JSON string or number that names something, such as a request. It is written back as it came, and can be a key.
///
/// `7` and `"7"` are different ids.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Id(String);

impl From<&str> for Id {
    fn from(text: &str) -> Id {
        Id(Value::from(text).to_string())
    }
}

impl From<u64> for Id {
    fn from(number: u64) -> Id {
        Id(number.to_string())
    }
}

/// As JSON, so a string has its quotes.
impl fmt::Display for Id {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

/// State and frames have its JSON as a string, since their encoding cannot say which type comes next.
impl Serialize for Id {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => self.0.parse::<Value>().map_err(ser::Error::custom)?.serialize(serializer),
            false => serializer.serialize_str(&self.0),
        }
    }
}

impl<'de> Deserialize<'de> for Id {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Id, D::Error> {
        match deserializer.is_human_readable() {
            true => id_json(&Value::deserialize(deserializer)?).map(Id).map_err(de::Error::custom),
            false => deserializer.deserialize_string(Stored),
        }
    }
}

/// By this visitor, a shape tells an id from any other string.
struct Stored;

impl de::Visitor<'_> for Stored {
    type Value = Id;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a string")
    }

    fn visit_str<E>(self, json: &str) -> Result<Id, E> {
        Ok(Id(json.into()))
    }

    fn visit_string<E>(self, json: String) -> Result<Id, E> {
        Ok(Id(json))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::shape_of;

    #[test]
    fn its_shape_names_it_for_imports_but_is_that_of_a_string_for_upgrades() {
        let (own, former) = (shape_of::<(String, Option<Id>)>(), shape_of::<(String, Option<String>)>());
        assert_eq!(Vec::from_iter(own.0.iter().flat_map(|node| &node.names)), ["tarn::Id"]);
        assert_eq!(own.check_reads(&former).and(former.check_reads(&own)), Ok(()));
    }
}

//! An id that callers may give as a string or as a number.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};
use serde_json::Value;
use std::fmt;
use tarn_runtime::gateway::messages::id_json;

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
            false => String::deserialize(deserializer).map(Id),
        }
    }
}

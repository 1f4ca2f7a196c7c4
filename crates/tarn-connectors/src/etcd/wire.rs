//! etcd's answers in JSON: bytes are in base 64, 64-bit numbers are strings, and zero values are left out.

use base64::Engine;
use base64::prelude::BASE64_STANDARD as BASE64;
use bytes::Bytes;
use serde::de::Error;
use serde::{Deserialize, Deserializer};

/// The fields that Tarn reads, of any of the answers that it gets.
#[derive(Clone, Default, Deserialize)]
#[serde(default)]
pub struct Response {
    pub succeeded: bool,
    pub responses: Vec<Operation>,
    pub kvs: Vec<KeyValue>,
    pub prev_kv: Option<KeyValue>,
    pub token: String,
}

/// The outcome of one of a transaction's operations.
#[derive(Clone, Default, Deserialize)]
#[serde(default)]
pub struct Operation {
    pub response_range: Response,
}

/// The default is what etcd takes a missing key for.
#[derive(Clone, Default, Deserialize)]
#[serde(default)]
pub struct KeyValue {
    #[serde(deserialize_with = "number")]
    pub version: u64,
    #[serde(deserialize_with = "number")]
    pub create_revision: u64,
    #[serde(deserialize_with = "number")]
    pub mod_revision: u64,
    #[serde(deserialize_with = "bytes")]
    pub value: Bytes,
}

/// The body of an answer that is not a success.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Refusal {
    /// A gRPC status code.
    pub code: u32,
    pub message: String,
}

pub fn encode(bytes: impl AsRef<[u8]>) -> String {
    BASE64.encode(bytes)
}

fn number<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    String::deserialize(deserializer)?.parse().map_err(D::Error::custom)
}

fn bytes<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    BASE64.decode(String::deserialize(deserializer)?).map(Bytes::from).map_err(D::Error::custom)
}

#[cfg(test)]
mod fuzz {
    use super::*;
    use tarn_fuzz::Fuzz;

    #[test]
    fn answers() {
        let pair = r#"{"version":"1","mod_revision":"2","value":"YQ=="}"#;
        let answer = format!(r#"{{"succeeded":true,"responses":[{{"response_range":{{"kvs":[{pair}]}}}}],"code":3}}"#);
        Fuzz::new("etcd's answers").examples([answer]).run(|body| {
            serde_json::from_slice::<Response>(body).is_ok() & serde_json::from_slice::<Refusal>(body).is_ok()
        });
    }
}

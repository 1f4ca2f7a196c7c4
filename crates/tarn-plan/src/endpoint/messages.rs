//! Requests and replies as they are in a job's streams. The gateway and the job's stages both read them with this.
//!
//! A request's message has the body as the caller sent it. A reply's has the body for the caller, and one header that says
//! which request it is for, how that ended, and which job says so.

use aws_lc_rs::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use serde_json::value::RawValue;
use std::borrow::Cow;
use std::collections::BTreeMap;
use tarn_connectors::without_byte_order_mark;

/// The header of a reply. Its value is a [`Label`].
pub const REPLY_HEADER: &str = "tarn-reply";
/// A header that some requests have. Its value is a [`Missed`].
pub const MISSED_HEADER: &str = "tarn-missed";
/// A request's header that says when it came to its gateway, in microseconds since 1970. A broker may replace its timestamp.
/// A refusal repeats that of the try that it is for.
pub const SENT_HEADER: &str = "tarn-sent";
/// A reply's header that says when the job made it, in microseconds since 1970.
pub const MADE_HEADER: &str = "tarn-made";

const ID_BYTES_MAX: usize = 1024;
/// The key of the requests that no field tells apart.
const SHARED_KEY: &str = "all";
const DEPTH_MAX: usize = 64;
/// From here on, a float stands for several whole numbers.
const EXACT_FLOAT_MAX: f64 = (1u64 << 53) as f64;

/// Half the SHA-256 of a request's JSON. Spaces, the order of fields and the escapes in strings make no difference to it.
///
/// Jobs keep it in their state, so the way that it is computed must never change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(pub u64, pub u64);

impl From<u128> for Digest {
    fn from(bits: u128) -> Digest {
        Digest((bits >> 64) as u64, bits as u64)
    }
}

impl From<Digest> for u128 {
    fn from(Digest(high, low): Digest) -> u128 {
        u128::from(high) << 64 | u128::from(low)
    }
}

/// Which of an endpoint's requests reach the job's stages in the order in which they were stored.
///
/// Those that do have one [key](Identity::key), and so one partition.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Order {
    /// No two.
    #[default]
    None,
    /// Those that have the same value in this field, however they spell its name.
    By(String),
    /// All.
    Whole,
}

impl Order {
    /// Requests that share a key without need only keep an order that nobody has asked for. So the spellings that a type may
    /// read as one value have one key, as do `7` and `7.0`, or a UUID in either case and with or without its dashes.
    fn key_among(&self, fields: &Fields<'_>, id: &str) -> String {
        let value = match self {
            Order::None => return id.to_owned(),
            Order::By(field) => crate::spelling::nearest(field, fields.keys().map(|name| &*name.0))
                .and_then(|name| serde_json::from_str(field_among(fields, name)?).ok()),
            Order::Whole => None,
        };
        let mut key = match value {
            Some(Value::String(text)) => text,
            Some(Value::Number(number)) => number.as_f64().unwrap_or_default().to_string(),
            _ => SHARED_KEY.to_owned(),
        };
        key.make_ascii_lowercase();
        key.retain(|letter| letter != '-');
        key.truncate(key.floor_char_boundary(ID_BYTES_MAX));
        if key.is_empty() { SHARED_KEY.to_owned() } else { key }
    }
}

/// What tells a request from all others.
#[derive(Debug, PartialEq)]
pub struct Identity {
    /// The JSON of its id.
    pub id: String,
    /// Of its whole body.
    pub digest: Digest,
    /// What it shares with the requests among which it keeps its [order](Order).
    pub key: String,
}

impl Identity {
    /// Reads a request's body, or tells its sender what is wrong with it.
    pub fn of(body: &[u8], id_field: &str, order: &Order) -> Result<Identity, String> {
        let fields = fields_of(without_byte_order_mark(body))?;
        let (id, mut canonical) = (id_among(&fields, id_field)?, Vec::with_capacity(2 * body.len()));
        put_fields(&fields, DEPTH_MAX, &mut canonical).map_err(|error| format!("the body cannot be read: {error}"))?;
        let hash = digest(&SHA256, &canonical);
        let half = hash.as_ref().first_chunk().expect("SHA-256 has 32 bytes");
        Ok(Identity { key: order.key_among(&fields, &id), id, digest: u128::from_be_bytes(*half).into() })
    }
}

/// The JSON of the id in a JSON object.
pub fn id_in(object: &[u8], id_field: &str) -> Result<String, String> {
    id_among(&fields_of(object)?, id_field)
}

/// The same, and the object's [key](Identity::key).
pub fn id_and_key_in(object: &[u8], id_field: &str, order: &Order) -> Result<(String, String), String> {
    let fields = fields_of(object)?;
    let id = id_among(&fields, id_field)?;
    let key = order.key_among(&fields, &id);
    Ok((id, key))
}

/// The JSON of an id, in one form for all ways to write it.
pub fn id_json(id: &Value) -> Result<String, String> {
    match id {
        Value::String(text) if (1..=ID_BYTES_MAX).contains(&text.len()) => Ok(id.to_string()),
        Value::String(text) => Err(format!("an id must have 1 to {ID_BYTES_MAX} bytes, and this has {}", text.len())),
        Value::Number(number) if !number.is_f64() || number.as_f64().is_some_and(|it| it.abs() < EXACT_FLOAT_MAX) => {
            Ok(id.to_string())
        }
        Value::Number(_) => Err("the number is too large for an id; send it as a string".to_owned()),
        _ => Err("an id must be a string or a number".to_owned()),
    }
}

/// A string that is copied only if it has escapes.
#[derive(PartialEq, Eq, PartialOrd, Ord, Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

/// Values stay text, since a `Value` would make two large numbers equal.
type Fields<'a> = BTreeMap<Text<'a>, &'a RawValue>;

fn fields_of(json: &[u8]) -> Result<Fields<'_>, String> {
    serde_json::from_slice(json).map_err(|error| match error.is_data() {
        true => "the body must be a JSON object".to_owned(),
        false => format!("the body is not valid JSON: {error}"),
    })
}

fn field_among<'a>(fields: &Fields<'a>, field: &str) -> Option<&'a str> {
    fields.iter().find(|(name, _)| name.0 == field).map(|(_, value)| value.get())
}

fn id_among(fields: &Fields<'_>, id_field: &str) -> Result<String, String> {
    let missing = || format!("missing field `{id_field}`, which must have the request's id, as a string or a number");
    let id =
        serde_json::from_str(field_among(fields, id_field).ok_or_else(missing)?).map_err(|error| error.to_string());
    id.and_then(|id| id_json(&id)).map_err(|why| format!("field `{id_field}`: {why}"))
}

fn put_fields(fields: &Fields<'_>, depth_left: usize, canonical: &mut Vec<u8>) -> serde_json::Result<()> {
    put_head(b'{', fields.len(), canonical);
    fields.iter().try_for_each(|(name, value)| {
        put_text(b'"', &name.0, canonical);
        put_value(value.get(), depth_left - 1, canonical)
    })
}

fn put_value(json: &str, depth_left: usize, canonical: &mut Vec<u8>) -> serde_json::Result<()> {
    match json.as_bytes().first() {
        Some(b'{' | b'[') if depth_left == 0 => {
            return Err(serde::de::Error::custom(format!("it is nested more than {DEPTH_MAX} deep")));
        }
        Some(b'{') => put_fields(&serde_json::from_str(json)?, depth_left, canonical)?,
        Some(b'[') => {
            let items: Vec<&RawValue> = serde_json::from_str(json)?;
            put_head(b'[', items.len(), canonical);
            items.iter().try_for_each(|item| put_value(item.get(), depth_left - 1, canonical))?;
        }
        // Half of a surrogate pair is no text, but JavaScript sends such strings, and the job may not read this one.
        Some(b'"') if let Ok(Text(text)) = serde_json::from_str(json) => put_text(b'"', &text, canonical),
        _ => put_text(b'=', json, canonical),
    }
    Ok(())
}

fn put_text(kind: u8, text: &str, canonical: &mut Vec<u8>) {
    put_head(kind, text.len(), canonical);
    canonical.extend_from_slice(text.as_bytes());
}

fn put_head(kind: u8, length: usize, canonical: &mut Vec<u8>) {
    canonical.push(kind);
    canonical.extend_from_slice(&(length as u32).to_le_bytes());
}

/// What the job says to a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::EnumString, strum::IntoStaticStr)]
#[strum(serialize_all = "lowercase")]
pub enum Verdict {
    /// The job's stages have just answered it.
    Answered,
    /// It is a retry, and this is the answer that it was given before.
    Repeated,
    /// It does not fit the job's type. Its id is still free.
    Invalid,
    /// Its id belongs to a request with another body.
    Conflict,
    /// It is so old that the job may have scored it and forgotten that.
    Stale,
}

/// Why a request is [stale](Verdict::Stale), for the caller and the dead letter.
pub const STALE_REASON: &str = "this try of the request is not scored, since it seems to have taken over two minutes to \
    reach the job's input, and an earlier try may have been scored and forgotten. Its gateway was cut off or frozen, or \
    that one's clock is behind";

impl Verdict {
    /// The HTTP status that the caller gets.
    pub fn status(self) -> u16 {
        match self {
            Verdict::Answered | Verdict::Repeated => 200,
            Verdict::Invalid => 400,
            Verdict::Conflict => 409,
            Verdict::Stale => 429,
        }
    }
}

/// The callers who have gone without the job's answer since their gateway last said so.
///
/// The gateway says it in a [header](MISSED_HEADER) of its next request, as the two numbers with a space between.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Missed {
    /// Those who got the fallback.
    pub fallbacks: u64,
    /// Those who were refused for overload.
    pub overloaded: u64,
}

impl Missed {
    /// The names under which the job counts the two.
    pub const COUNTERS: [&str; 2] = ["fallbacks", "overloaded"];

    /// Reads a header's value.
    pub fn parse(value: &[u8]) -> Option<Missed> {
        let (fallbacks, overloaded) = str::from_utf8(value).ok()?.split_once(' ')?;
        Some(Missed { fallbacks: fallbacks.parse().ok()?, overloaded: overloaded.parse().ok()? })
    }
}

impl std::fmt::Display for Missed {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} {}", self.fallbacks, self.overloaded)
    }
}

/// The value of a reply's [header](REPLY_HEADER): the digest in hexadecimal, the verdict and the job, with spaces between.
#[derive(Debug, PartialEq)]
pub struct Label<'a> {
    /// Of the request.
    pub digest: Digest,
    /// How the request ended.
    pub verdict: Verdict,
    /// The job's name, so that a shadow could answer nobody even if it wrote to the original's stream.
    pub job: &'a str,
}

impl Label<'_> {
    /// Gives `None` for what no job has written.
    pub fn parse(header: &[u8]) -> Option<Label<'_>> {
        let mut words = str::from_utf8(header).ok()?.splitn(3, ' ');
        let digest = u128::from_str_radix(words.next()?, 16).ok()?.into();
        Some(Label { digest, verdict: words.next()?.parse().ok()?, job: words.next()? })
    }
}

impl std::fmt::Display for Label<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Label { digest: Digest(high, low), verdict, job } = self;
        write!(formatter, "{high:016x}{low:016x} {} {job}", <&str>::from(verdict))
    }
}

/// The body of a refusal.
pub fn error_json(error: &str) -> String {
    serde_json::json!({ "error": error }).to_string()
}

#[cfg(test)]
mod tests {
    use super::*;
    use tarn_fuzz::Fuzz;

    fn identity(body: &str) -> Result<Identity, String> {
        Identity::of(body.as_bytes(), "id", &Order::By("card".into()))
    }

    #[test]
    fn the_spellings_of_one_value_have_one_key() {
        let groups = [
            &[r#""ab-cd""#, r#""ABCD""#, r#""\u0061bcd""#][..],
            &["7", "7.0", "7e0", r#""7""#],
            &["8"],
            &["null", r#""""#, "[1]", r#"{"a":1}"#, r#""\ud800""#],
        ];
        let key_of = |value: &&str| identity(&format!(r#"{{"id":1,"card":{value}}}"#)).unwrap().key;
        let keys = groups.map(|values| Vec::from_iter(values.iter().map(key_of)));
        assert!(keys.iter().zip(["abcd", "7", "8", SHARED_KEY]).all(|(keys, key)| keys.iter().all(|it| it == key)));
        assert_eq!(identity(r#"{"id":1}"#).unwrap().key, SHARED_KEY);
    }

    #[test]
    fn a_digest_ignores_how_the_json_is_written_and_nothing_else() {
        let plain = identity(r#"{"id":"é","a":[1,{"x":null,"y":"z"}]}"#).unwrap();
        let pretty = "\u{feff}{\r\n \"a\": [ 1, {\"y\": \"\\u007a\", \"x\": null} ],\n \"\\u0069d\": \"\\u00e9\"\n}\n";
        assert_eq!(identity(pretty).unwrap(), plain);

        let values =
            ["1", "\"1\"", "[1]", "[[1]]", "[[],1]", "{}", "[]", "1e400", "1e401", r#""\ud800""#, r#""\"\\ud800\"""#];
        let digests = values.map(|value| identity(&format!(r#"{{"id":1,"a":{value}}}"#)).unwrap().digest);
        assert_eq!(std::collections::BTreeSet::from(digests).len(), values.len());
    }

    /// The expected value is from Python's `hashlib`.
    #[test]
    fn digests_are_as_jobs_have_stored_them() {
        let label = Label { digest: identity(r#"{"id":7}"#).unwrap().digest, verdict: Verdict::Repeated, job: "a b" };
        assert_eq!(label.to_string(), "19b24cd7fc6bc744dd3c7edd49745390 repeated a b");
        assert_eq!(Label::parse(label.to_string().as_bytes()), Some(label));
    }

    #[test]
    fn a_bad_body_is_told_what_is_wrong() {
        let deep = format!(r#"{{"id":1,"a":{}{}}}"#, "[".repeat(5000), "]".repeat(5000));
        for (body, words) in [
            ("", "not valid JSON"),
            (r#"{"id":1} x"#, "trailing characters"),
            ("[1]", "must be a JSON object"),
            ("{}", "missing field `id`"),
            (r#"{"id":null}"#, "string or a number"),
            (r#"{"id":""}"#, "1 to 1024 bytes"),
            (r#"{"id":18446744073709551616}"#, "send it as a string"),
            (&deep, "nested more than"),
        ] {
            let error = identity(body).unwrap_err();
            assert!(error.contains(words), "{error}");
        }
    }

    #[test]
    fn fuzz_requests_and_labels() {
        Fuzz::new("requests")
            .examples([r#"{"id":"a\n","b":[1.5,{"c":null}]}"#])
            .run(|it| Identity::of(it, "id", &Order::By("b".into())).is_ok());
        Fuzz::new("labels of replies").examples(["0123abcd answered job"]).run(|it| Label::parse(it).is_some());
        Fuzz::new("what gateways have missed").examples(["12 0"]).run(|it| Missed::parse(it).is_some());
    }
}

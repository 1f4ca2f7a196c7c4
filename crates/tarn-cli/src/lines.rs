//! Messages as JSON lines, for people. Whatever [`write`] prints, [`parse`] turns back into the same bytes.
//!
//! A key or a value has three forms. Under `value`, a string stands for its text and any other JSON for itself,
//! as written. `value_words` is a list of little-endian `u64`, and `value_base64` is any bytes at all.
//! `"value": null` is a tombstone. Each of `headers` has a `name`, and a `value` or a `value_base64`.

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::de::IgnoredAny;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::value::RawValue;
use std::collections::BTreeMap;
use std::time::UNIX_EPOCH;
use tarn_connectors::local::packed;
use tarn_connectors::{Headers, Message, RESERVED_HEADER, without_byte_order_mark};

/// The media type of JSON lines.
pub const MEDIA_TYPE: &str = "application/x-ndjson";

pub const EXAMPLE: &str = r#"{"key": "alice", "value": {"amount": 5}}"#;
/// How much of a line an error shows, from its flaw on.
const EXCERPT_CHARACTERS: usize = 20;

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object")]
struct Line<'a> {
    #[serde(borrow)]
    key: Option<&'a RawValue>,
    key_words: Option<Vec<u64>>,
    key_base64: Option<String>,
    #[serde(borrow, default, deserialize_with = "even_if_null")]
    value: Option<&'a RawValue>,
    value_words: Option<Vec<u64>>,
    value_base64: Option<String>,
    #[serde(borrow, default)]
    headers: Vec<Header<'a>>,
    timestamp_ms: Option<i64>,
    // Allowed, so that what one stream's tail prints can be sent to another.
    #[serde(rename = "partition")]
    _partition: Option<IgnoredAny>,
    #[serde(rename = "offset")]
    _offset: Option<IgnoredAny>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object with a name and a value")]
struct Header<'a> {
    name: String,
    #[serde(borrow)]
    value: Option<&'a RawValue>,
    value_base64: Option<String>,
}

fn even_if_null<'de, D: Deserializer<'de>>(field: D) -> Result<Option<&'de RawValue>, D::Error> {
    Deserialize::deserialize(field).map(Some)
}

/// What a message that is sent without a timestamp gets, as it would from a Kafka producer.
pub fn now_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// Adds the message on `line`, unless it is blank, to the packed `messages`. An error names the line by `number`.
pub fn parse(line: &[u8], number: usize, messages: &mut Vec<u8>) -> Result<(), String> {
    let explain = |reason: String| format!("line {number}: {reason}; a line looks like {EXAMPLE}");
    let not_text = |error: std::str::Utf8Error| {
        format!("line {number}: byte {} is not UTF-8; save the text in that encoding", error.valid_up_to() + 1)
    };
    // Any line may have been the first of a file.
    let line = str::from_utf8(without_byte_order_mark(line)).map_err(not_text)?;
    match line.trim_ascii_start().chars().next() {
        None => return Ok(()),
        Some('{') => {}
        Some(_) => return Err(explain("it is not a JSON object".into())),
    }
    let line: Line = serde_json::from_str(line).map_err(|error| match serde_json::from_str::<IgnoredAny>(line) {
        // A wrong field may come before the flaw, and is no mistake in a line that is meant as a value.
        Err(flaw) => {
            // Only a full parse calls a trailing comma by its name.
            let flaw = serde_json::from_str::<serde_json::Value>(line).err().unwrap_or(flaw);
            format!("line {number}: {}; correct its JSON", locate(&flaw, line))
        }
        Ok(_) => explain(locate(&error, line)),
    })?;
    let key = bytes_of("key", line.key, line.key_words, line.key_base64).map_err(explain)?;
    let value = bytes_of("value", line.value, line.value_words, line.value_base64).map_err(explain)?;
    let value = value.ok_or_else(|| explain("it has no value".into()))?;
    let is_tombstone = line.value.is_some_and(|json| json.get() == "null");
    let mut headers = Vec::new();
    for Header { name, value, value_base64 } in line.headers {
        if name == RESERVED_HEADER {
            return Err(format!("line {number}: the header name {name:?} is reserved; choose another"));
        }
        Headers::append(&mut headers, &name, bytes_of("value", value, None, value_base64).map_err(explain)?.as_deref());
    }
    let timestamp_ms = line.timestamp_ms.map_or(Ok(now_ms()), u64::try_from);
    let timestamp_ms = Some(timestamp_ms.map_err(|_| explain("timestamp_ms is negative".into()))?);
    let (key, headers) = (key.as_deref(), Headers::from_encoded(&headers));
    packed::append(messages, Message { key, value: &value, is_tombstone, headers, timestamp_ms });
    Ok(())
}

/// The error with its column, in characters as an editor counts them, and what the line has there.
fn locate(error: &serde_json::Error, line: &str) -> String {
    let text = error.to_string();
    let reason = text.rsplit_once(" at line ").map_or(&*text, |(reason, _)| reason);
    let (before, rest) = line.split_at(line.floor_char_boundary(error.column().saturating_sub(1)));
    let column = before.chars().count() + 1;
    match error.is_syntax() {
        true => format!(
            "{reason} at column {column}, which has `{}`",
            String::from_iter(rest.trim_end().chars().take(EXCERPT_CHARACTERS))
        ),
        false => format!("{reason} at column {column}"),
    }
}

/// The JSON on the line, if it is an object with no field for a key or a value, and so can only be meant as a value itself.
pub fn bare_value(line: &[u8]) -> Option<&[u8]> {
    let is_ours = |name: &String| {
        let form = name.strip_prefix("key").or(name.strip_prefix("value"));
        matches!(form, Some("" | "_words" | "_base64"))
    };
    let line = str::from_utf8(without_byte_order_mark(line)).ok()?;
    let fields: BTreeMap<String, IgnoredAny> = serde_json::from_str(line).ok()?;
    (!fields.keys().any(is_ours)).then_some(line.as_bytes())
}

fn bytes_of(
    field: &str,
    json: Option<&RawValue>,
    words: Option<Vec<u64>>,
    base64: Option<String>,
) -> Result<Option<Vec<u8>>, String> {
    let bytes = match (json.map(RawValue::get), words, base64) {
        (None, None, None) => return Ok(None),
        (Some(text), None, None) if text.starts_with('"') => {
            serde_json::from_str::<String>(text).map_err(|error| format!("{field} is not text: {error}"))?.into()
        }
        (Some(json), None, None) => json.into(),
        (None, Some(words), None) => words.into_iter().flat_map(u64::to_le_bytes).collect(),
        (None, None, Some(base64)) => {
            BASE64_STANDARD.decode(base64).map_err(|error| format!("{field}_base64 is not base64: {error}"))?
        }
        _ => return Err(format!("it has more than one of {field}, {field}_words and {field}_base64")),
    };
    Ok(Some(bytes))
}

/// Adds a message's line to `out`. With `words`, whatever is a whole number of words is shown so.
pub fn write(out: &mut Vec<u8>, partition: u32, offset: u64, message: Message<'_>, words: bool) {
    out.extend_from_slice(format!(r#"{{"partition":{partition},"offset":{offset}"#).as_bytes());
    if let Some(key) = message.key {
        write_bytes(out, "key", key, words);
    }
    write_value(out, message.nullable_value(), words);
    let mut headers = message.headers.iter().peekable();
    let mut before = r#","headers":[{"name":"#;
    while let Some((name, value)) = headers.next() {
        out.extend_from_slice(format!("{before}{}", serde_json::Value::from(name)).as_bytes());
        write_value(out, value, false);
        out.extend_from_slice(if headers.peek().is_some() { b"}," } else { b"}]" });
        before = r#"{"name":"#;
    }
    if let Some(timestamp_ms) = message.timestamp_ms {
        write_field(out, "timestamp_ms", "", timestamp_ms);
    }
    out.extend_from_slice(b"}\n");
}

fn write_value(out: &mut Vec<u8>, value: Option<&[u8]>, as_words: bool) {
    match value {
        Some(value) => write_bytes(out, "value", value, as_words),
        None => write_field(out, "value", "", ()),
    }
}

fn write_bytes(out: &mut Vec<u8>, field: &str, bytes: &[u8], as_words: bool) {
    if as_words && let (words, []) = bytes.as_chunks() {
        let words: Vec<u64> = words.iter().copied().map(u64::from_le_bytes).collect();
        return write_field(out, field, "_words", words);
    }
    let is_unprintable = |character: char| character.is_control() && !character.is_ascii_whitespace();
    match str::from_utf8(bytes).ok().filter(|text| !text.contains(is_unprintable)) {
        Some(text) => match as_json(text) {
            Some(json) => write_field(out, field, "", json),
            None => write_field(out, field, "", text),
        },
        None => write_field(out, field, "_base64", BASE64_STANDARD.encode(bytes)),
    }
}

/// The text as JSON, if it can stand in a line as it is and be read back the same.
fn as_json(text: &str) -> Option<&RawValue> {
    let means_something_else = text.starts_with('"') || text == "null";
    let json: &RawValue = serde_json::from_str(text).ok()?;
    (json.get() == text && !means_something_else && !text.contains(['\n', '\r'])).then_some(json)
}

fn write_field(out: &mut Vec<u8>, field: &str, suffix: &str, content: impl Serialize) {
    for part in [",\"", field, suffix, "\":"] {
        out.extend_from_slice(part.as_bytes());
    }
    serde_json::to_writer(out, &content).expect("text and numbers can always be written to memory");
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::option;
    use proptest::prelude::*;

    fn line_of(value: &[u8], words: bool) -> String {
        let mut line = Vec::new();
        write(&mut line, 1, 2, Message::new(None, value), words);
        String::from_utf8(line).unwrap().replace(r#"{"partition":1,"offset":2,"#, "").replace("}\n", "")
    }

    #[test]
    fn each_value_takes_its_most_readable_form() {
        assert_eq!(line_of(br#"{"a": [1.50]}"#, false), r#""value":{"a": [1.50]}"#);
        assert_eq!(line_of(b"two\nlines", false), r#""value":"two\nlines""#);
        assert_eq!(line_of(&7u64.to_le_bytes(), false), r#""value_base64":"BwAAAAAAAAA=""#);
        assert_eq!(line_of(&7u64.to_le_bytes(), true), r#""value_words":[7]"#);
        assert_eq!(line_of(b"odd", true), r#""value":"odd""#);
    }

    #[test]
    fn a_byte_order_mark_is_skipped() {
        assert_eq!(bare_value("\u{feff}{\"a\": 1}".as_bytes()), Some(&br#"{"a": 1}"#[..]));
        let mut messages = Vec::new();
        for line in ["\u{feff}", "\u{feff}{\"value\": 1}\r"] {
            parse(line.as_bytes(), 1, &mut messages).unwrap();
        }
        assert_eq!(Vec::from_iter(packed::messages(&messages).map(|it| it.value)), [b"1"]);
    }

    #[test]
    fn a_line_that_is_no_json_is_refused_for_its_flaw() {
        let lines: [(&[u8], &str); 6] = [
            (br#"{"shop": "quay", "cents": NaN}"#, "expected value at column 27, which has `NaN}`"),
            (r#"{"größe": 1,}"#.as_bytes(), "trailing comma at column 13, which has `}`"),
            (br#"{"a": 1} {"a": 2}"#, "trailing characters at column 10"),
            (br#"{"shop": "quay""#, "EOF while parsing an object at column 15"),
            (b"{\"shop\": \"caf\xe9\"}", "byte 14 is not UTF-8"),
            (b"\xff\xfe{\0", "byte 1 is not UTF-8"),
        ];
        for (line, expected) in lines {
            let reason = parse(line, 1, &mut Vec::new()).unwrap_err();
            assert!(bare_value(line).is_none() && reason.contains(expected), "{reason}");
        }
    }

    fn bytes() -> impl Strategy<Value = Vec<u8>> {
        let nearly_json = r#"( |\n|null|true|"a"|"|\\|\[|\]|\{\}|,|-?[0-9]{1,25}|\.0|e9|é){0,4}"#;
        prop_oneof![any::<Vec<u8>>(), nearly_json.prop_map(String::into_bytes), ".*".prop_map(String::into_bytes)]
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        #[test]
        fn what_is_written_is_read_back_the_same(
            key in option::of(bytes()),
            value in option::of(bytes()),
            named in proptest::collection::vec((".{0,3}", option::of(bytes())), 0..3),
            words: bool,
        ) {
            let (mut headers, mut line, mut messages) = (vec![], vec![], vec![]);
            named.iter().for_each(|(name, value)| Headers::append(&mut headers, name, value.as_deref()));
            let message = Message {
                is_tombstone: value.is_none(),
                headers: Headers::from_encoded(&headers),
                timestamp_ms: Some(7),
                ..Message::new(key.as_deref(), value.as_deref().unwrap_or_default())
            };
            write(&mut line, 0, 0, message, words);
            prop_assert_eq!(line.iter().filter(|byte| **byte == b'\n').count(), 1);
            parse(&line, 1, &mut messages).unwrap();
            prop_assert_eq!(packed::messages(&messages).collect::<Vec<_>>(), [message]);
        }
    }
}

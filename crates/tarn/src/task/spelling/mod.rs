//! Keys as people read and type them.
//!
//! A shell or a form has only text, and `4000` may be a number or four letters. So text has *readings*: each key of the stage's
//! type that it may stand for. Nothing here chooses among them. The leader does, by which have state. A key is spelt as text that has
//! that key among its readings, which is checked, so whatever is shown can be looked up.

use crate::encoding::{Data, decode_key, encode_key, is_plain_key};
use crate::interpreter::Interpreter;
use crate::task::queryable::{Json, json};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use std::any::{TypeId, type_name};
use std::sync::Arc;
use tarn_plan::query::{GivenKey, Reading};

/// Some readings, the usual one first, or why there are none.
pub(crate) type Readings = Result<Vec<Reading>, String>;

/// Gives a stored key as `tarn state` takes it.
pub(crate) type SpellKey = fn(&[u8]) -> Option<String>;

/// Turns a reading into the key that the job would have made of it, or says why the job makes none like it.
pub(crate) type Respell = Arc<dyn Fn(Reading) -> Result<Reading, String> + Send + Sync>;

pub(crate) fn respelling<K: Data>(respell: impl Fn(K) -> Result<K, String> + Send + Sync + 'static) -> Respell {
    Arc::new(move |reading| {
        let (key, mut bytes) = (respell(decode_key(&reading.key).map_err(|_| "it cannot be decoded")?)?, Vec::new());
        encode_key(&key, &mut bytes).map_err(|_| "it cannot be encoded")?;
        Ok(Reading { json: json_of(&key, &bytes), key: bytes, ..reading })
    })
}

/// The type of text whose quotes are a part of it.
const VERBATIM: &str = "verbatim";
const STORED: &str = "stored";

/// How a key is written whose JSON would be another key's, or that has none.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Stored {
    stored_base64: String,
}

/// How one Rust type is read as a key.
#[derive(Clone, Copy)]
pub(crate) struct KeyReader {
    type_name: &'static str,
    read: fn(&RawValue) -> Readings,
}

impl KeyReader {
    pub fn of<K: Data>() -> KeyReader {
        KeyReader { type_name: type_name::<K>(), read: |given| readings(given, is_plain_key::<K>(), &from_json::<K>) }
    }

    /// For an endpoint's memory, whose key is a request's id as JSON.
    pub fn of_ids() -> KeyReader {
        let read = |given: &RawValue| {
            let mut ids = (KeyReader::of::<crate::Id>().read)(given)?;
            ids.iter_mut().for_each(|id| id.key = id.json.get().into());
            Ok(ids)
        };
        KeyReader { type_name: "an id", read }
    }

    /// The keys of `stage` that an operator may mean. An interpreter's stages have one Rust type, so it reads theirs.
    pub fn read(
        self,
        interpreter: Option<&dyn Interpreter>,
        stage: &str,
        GivenKey { key, key_type }: GivenKey<'_>,
    ) -> Readings {
        let mut all = match interpreter {
            Some(it) => interpreted(it, stage, key)
                .map_err(|reason| format!("{key} is no key of stage {stage:?} ({reason}); give the key as JSON"))?,
            None => (self.read)(key).map_err(|reason| {
                format!(
                    "stage {stage:?} is keyed by {}, which this key is not ({key}: {reason}); give the key as JSON",
                    self.type_name
                )
            })?,
        };
        let Some(wanted) = key_type else { return Ok(all) };
        let types = Vec::from_iter(all.iter().map(|it| &it.key_type[..])).join(" or ");
        all.retain(|it| it.key_type == wanted);
        all.iter_mut().for_each(|it| it.is_plain = wanted != STORED);
        if all.is_empty() {
            Err(format!("in stage {stage:?}, {key} is of type {types}, and not {wanted}"))
        } else {
            Ok(all)
        }
    }
}

fn interpreted(interpreter: &dyn Interpreter, stage: &str, given: &RawValue) -> Readings {
    readings(given, interpreter.has_text_keys(stage), &|json| interpreter.read_key(stage, json))
}

/// A string is text, or else holds JSON. Its own quotes are taken for JSON's, except where `all_are_text`.
fn readings(given: &RawValue, all_are_text: bool, from_json: &dyn Fn(&str) -> Readings) -> Readings {
    let from_json = |json: &str| as_stored(json).map_or_else(|| from_json(json), |stored| Ok(vec![stored]));
    let held = serde_json::from_str::<String>(given.get()).ok().filter(|text| is_json(text));
    let Some(held) = held else { return from_json(given.get()) };
    let (mut as_json, mut as_text) = match (from_json(&held), from_json(given.get())) {
        (Err(reason), Err(_)) => return Err(reason),
        (as_json, as_text) => (as_json.unwrap_or_default(), as_text.unwrap_or_default()),
    };
    if held.trim_start().starts_with('"') {
        as_text.iter_mut().take(1).for_each(|it| it.key_type = VERBATIM.into());
        if all_are_text {
            std::mem::swap(&mut as_json, &mut as_text);
        }
        as_text.iter_mut().for_each(|it| it.is_plain = false);
    } else if !as_json.iter().any(|it| it.is_plain) {
        std::mem::swap(&mut as_json, &mut as_text);
    }
    let mut all: Vec<Reading> = Vec::new();
    for reading in as_json.into_iter().chain(as_text) {
        match all.iter_mut().find(|it| it.key == reading.key) {
            Some(same) => same.is_plain |= reading.is_plain,
            None => all.push(reading),
        }
    }
    Ok(all)
}

fn is_json(text: &str) -> bool {
    serde_json::from_str::<IgnoredAny>(text).is_ok()
}

fn as_stored(text: &str) -> Option<Reading> {
    // Serde would take a list for a struct too.
    let stored: Stored = serde_json::from_str(text).ok().filter(|_| text.trim_start().starts_with('{'))?;
    let key = BASE64_STANDARD.decode(&stored.stored_base64).ok()?;
    Some(Reading { key, json: json(&stored), key_type: STORED.into(), is_plain: false })
}

fn is<K: 'static, T: 'static>() -> bool {
    TypeId::of::<K>() == TypeId::of::<T>()
}

fn from_json<K: Data>(given: &str) -> Readings {
    let key: K = serde_json::from_str(given).or_else(|error| from_text(given).ok_or(error.to_string()))?;
    let mut bytes = Vec::new();
    encode_key(&key, &mut bytes).map_err(|_| "it cannot be encoded")?;
    let key_type = match given.trim_start().as_bytes().first() {
        Some(b'"') => "text",
        Some(b'-' | b'0'..=b'9') => "number",
        _ => "json",
    };
    Ok(vec![Reading { json: json_of(&key, &bytes), key: bytes, key_type: key_type.into(), is_plain: true }])
}

/// Bytes, and the floats that JSON lacks, may be written as a string.
fn from_text<K: Data>(given: &str) -> Option<K> {
    let text: String = serde_json::from_str(given).ok()?;
    let unwritable = text.parse::<f64>().ok().filter(|number| !number.is_finite());
    let stored = match () {
        () if is::<K, Vec<u8>>() => text.into_bytes(),
        () if is::<K, f64>() => unwritable?.to_le_bytes().into(),
        () if is::<K, f32>() => (unwritable? as f32).to_le_bytes().into(),
        () => return None,
    };
    decode_key(&stored).ok()
}

/// The opposite of [`from_json`], if there is one.
fn json_of<K: Data>(key: &K, stored: &[u8]) -> Json {
    let number = match () {
        () if is::<K, f64>() => stored.try_into().ok().map(f64::from_le_bytes),
        () if is::<K, f32>() => stored.try_into().ok().map(f32::from_le_bytes).map(f64::from),
        () => None,
    };
    let of_bytes = str::from_utf8(stored).ok().filter(|text| is::<K, Vec<u8>>() && !text.contains(char::is_control));
    let text = of_bytes.map(str::to_owned).or(number.filter(|it| !it.is_finite()).map(|it| it.to_string()));
    text.map_or_else(|| json(key), |text| json(&text))
}

pub(crate) fn spell_key<K: Data>(stored: &[u8]) -> Option<String> {
    Some(spell(stored, Some(json_of(&decode_key::<K>(stored).ok()?, stored)), &KeyReader::of::<K>().read))
}

/// The same for an interpreter's key. Unless it has a `stage` with state, there is nothing that it could be taken for.
pub(crate) fn spell_interpreted(interpreter: &dyn Interpreter, stage: Option<&str>, stored: &[u8]) -> String {
    let itself = || Ok(vec![Reading { key: stored.into(), json: json(&()), key_type: String::new(), is_plain: true }]);
    let read = |given: &RawValue| stage.map_or_else(itself, |stage| interpreted(interpreter, stage, given));
    spell(stored, interpreter.show_key(stored), &read)
}

/// Text has no quotes, unless it would be taken for another key's JSON without them, or has characters that cannot be seen.
fn spell(stored: &[u8], as_json: Option<Json>, read: &dyn Fn(&RawValue) -> Readings) -> String {
    let place_in = |text: &str| read(&json(&text)).ok()?.iter().position(|it| it.key == stored);
    let is_visible = |text: &str| !text.is_empty() && text.trim() == text && !text.contains(char::is_control);
    let is_clear = |text: &String| is_visible(text) && place_in(text).is_some_and(|place| place == 0 || !is_json(text));
    let bare = as_json.as_ref().and_then(|it| serde_json::from_str(it.get()).ok()).filter(is_clear);
    let quoted = || as_json.map(|it| it.get().to_owned()).filter(|text| place_in(text).is_some());
    bare.or_else(quoted).unwrap_or_else(|| json(&Stored { stored_base64: BASE64_STANDARD.encode(stored) }).to_string())
}

#[cfg(test)]
mod tests;

//! Showing what a stage keeps for a key, for `tarn state`.
//!
//! A keyed stage says how with [`Stream::show_state`], when the job is described. Its function is given an
//! [`Inspection`], reads the key's rows through that, and adds fields to a JSON object. No operator is made for this.

use crate::collections::chain;
use crate::encoding::{Data, decode, decode_key, encode, encode_key};
use crate::fault::{Fault, Result, blame};
use crate::graph::Graph;
use crate::migration::Migration;
use crate::stream::Stream;
use serde::Serialize;
use serde_json::value::{RawValue, to_raw_value};
use std::any::{TypeId, type_name};
use std::collections::BTreeMap;
use tarn_protocol::VertexId;
use tarn_runtime::program::Failure;
use tarn_runtime::query::{LocateError, Located, Query, RowReader, Shown};

/// State cannot list its rows, so a stage that has one for each stretch of time looks for this many at most.
const PROBES_MAX: usize = 4096;

/// One value as JSON. Unlike a `serde_json::Value`, it keeps the order of fields, and integers of any width.
pub(crate) type Json = Box<RawValue>;

/// A key as tasks encode it and as JSON, or why it is none.
pub(crate) type ParsedKey = Result<(Vec<u8>, Json), String>;

type Show = Box<dyn Fn(&mut Inspection<'_>) -> Result<()> + Send + Sync>;

/// How one stage's state is shown.
pub(crate) struct View {
    key_type: &'static str,
    parse_key: fn(&RawValue) -> ParsedKey,
    parts: Vec<Show>,
}

/// One key's state in one stage, as it is being shown.
pub(crate) struct Inspection<'a> {
    /// The encoded key.
    pub key: &'a [u8],
    /// The stage's slot in each row.
    pub slot: u8,
    /// What the operator's `cut` gave.
    pub memo: &'a [u8],
    /// How many elements of any one list to show.
    pub limit: usize,
    /// Set it if there may be more than is shown.
    pub is_truncated: bool,
    rows: &'a mut dyn RowReader,
    migration: Migration,
    fields: BTreeMap<&'static str, Json>,
    /// Fields that hold an object, to which several parts of a view may add.
    groups: BTreeMap<&'static str, BTreeMap<&'static str, Json>>,
}

impl Inspection<'_> {
    /// What the stage's slot holds in the row with this key, which is mostly the [`key`](Self::key) itself.
    pub fn value<S: Data>(&mut self, row_key: &[u8]) -> Result<Option<S>> {
        self.bytes(row_key)?.as_deref().map(decode).transpose()
    }

    /// The same, not decoded.
    pub fn bytes(&mut self, row_key: &[u8]) -> Result<Option<Vec<u8>>> {
        self.migration.read(self.rows, row_key)
    }

    /// One of the engine's own rows.
    pub fn engine_row(&mut self, row_key: &[u8]) -> Result<Option<Vec<u8>>> {
        Ok(self.rows.get(row_key, crate::operators::ENGINE_SLOT)?)
    }

    /// The length of a chain, and what `read` makes of the ids and values of its first `limit` entries.
    pub fn chain<E>(
        &mut self,
        name: &[u8],
        limit: usize,
        read: impl Fn(&[u8], &[u8]) -> Result<E>,
    ) -> Result<(u64, Vec<E>)> {
        let (length, entries) = chain::read(self.rows, name, limit, read)?;
        self.is_truncated |= length > entries.len() as u64;
        Ok((length, entries))
    }

    /// The first of `candidates`, as many as it may look for.
    pub fn probes(&mut self, mut candidates: impl Iterator<Item = u64>) -> Vec<u64> {
        let probes = candidates.by_ref().take(PROBES_MAX).collect();
        self.is_truncated |= candidates.next().is_some();
        probes
    }

    /// Adds a field to the answer.
    pub fn add(&mut self, field: &'static str, value: &impl Serialize) {
        self.add_json(field, json(value));
    }

    #[inline(never)]
    fn add_json(&mut self, field: &'static str, value: Json) {
        self.fields.insert(field, value);
    }

    /// Adds a field that holds the first of `items`, up to the limit.
    pub fn add_list(&mut self, field: &'static str, items: impl IntoIterator<Item: Serialize>) {
        let mut items = items.into_iter();
        let shown: Vec<Json> = items.by_ref().take(self.limit).map(|item| json(&item)).collect();
        self.is_truncated |= items.next().is_some();
        self.add(field, &shown);
    }

    /// Adds a field to the object that is the answer's field `group`.
    pub fn add_to(&mut self, group: &'static str, field: &'static str, value: &impl Serialize) {
        self.groups.entry(group).or_default().insert(field, json(value));
    }
}

/// A value that JSON cannot hold, such as a map whose keys are tuples, is shown as it is stored.
#[inline(never)]
pub(crate) fn json(value: &impl Serialize) -> Json {
    to_raw_value(value).unwrap_or_else(|error| {
        let mut bytes = Vec::new();
        let _ = encode(value, &mut bytes);
        not_json(&error, &bytes)
    })
}

#[inline(never)]
fn not_json(error: &serde_json::Error, encoded: &[u8]) -> Json {
    let hex: String = encoded.iter().map(|byte| format!("{byte:02x}")).collect();
    json(&serde_json::json!({ "not_json": error.to_string(), "bincode_hex": hex }))
}

impl<T: Data, K: Data> Stream<T, K> {
    /// Makes `stage` queryable by this stream's keys, or adds to what it shows.
    #[inline(never)]
    pub(crate) fn show_state(
        &self,
        stage: &str,
        show: impl Fn(&mut Inspection<'_>) -> Result<()> + Send + Sync + 'static,
    ) {
        let new = || View { key_type: type_name::<K>(), parse_key: parse_key::<K>, parts: Vec::new() };
        self.graph.borrow_mut().views.entry(stage.to_owned()).or_insert_with(new).parts.push(Box::new(show));
    }
}

/// A shell has only text. So a string that is no key itself is read as JSON, or for a key of bytes as those bytes.
pub(crate) fn parse_key<K: Data>(given: &RawValue) -> ParsedKey {
    let from_text = |text: String| match serde_json::from_str(&text) {
        Err(_) if TypeId::of::<K>() == TypeId::of::<Vec<u8>>() => serde_json::from_value(text.into_bytes().into()),
        parsed => parsed,
    };
    let key: K = serde_json::from_str(given.get())
        .or_else(|error| serde_json::from_str(given.get()).map_or(Err(error), from_text))
        .map_err(|error| error.to_string())?;
    let mut bytes = Vec::new();
    encode_key(&key, &mut bytes).map_err(|_| "it cannot be encoded")?;
    Ok((bytes, json(&key)))
}

/// Gives a stored key as `tarn state` takes it.
pub(crate) type SpellKey = fn(&[u8]) -> Option<String>;

/// Text, and bytes that are text, are as they are. Any other key is JSON.
pub(crate) fn spell_key<K: Data>(stored: &[u8]) -> Option<String> {
    if let Some(text) = str::from_utf8(stored).ok().filter(|_| crate::encoding::is_plain_key::<K>()) {
        return Some(text.to_owned());
    }
    let json = json(&decode_key::<K>(stored).ok()?);
    Some(serde_json::from_str(json.get()).unwrap_or_else(|_| json.get().to_owned()))
}

impl Graph {
    fn find_view(&self, stage: &str) -> Result<(VertexId, &View), LocateError> {
        let vertex = self.vertices.iter().position(|vertex| vertex.stages().any(|name| name == stage));
        let unknown = || LocateError::Stage { stage: stage.to_owned(), known: self.views.keys().cloned().collect() };
        vertex.map(VertexId).zip(self.views.get(stage)).ok_or_else(unknown)
    }

    pub(crate) fn locate_key(&self, stage: &str, key: &RawValue) -> Result<Located, LocateError> {
        let (vertex, &View { key_type, parse_key, .. }) = self.find_view(stage)?;
        let parsed = self.interpreter.as_ref().map_or_else(|| parse_key(key), |it| it.parse_key(stage, key));
        let (key, json) = parsed.map_err(|reason| LocateError::Key { stage: stage.into(), key_type, reason })?;
        Ok(Located { vertex, key, json })
    }

    pub(crate) fn show_key(&self, query: &Query, memo: &[u8], rows: &mut dyn RowReader) -> Result<Shown, Failure> {
        let Query { stage, key, limit } = query;
        blame(stage, || {
            let (slots, memo) = crate::task::part_of_memo(memo, stage)?;
            let slot = slots.find(stage).ok_or_else(|| Fault::new("it has no slot in its task's state"))?;
            let migration = Migration::of(stage, &slots, &self.succession);
            let (limit, (fields, groups)) = (*limit as usize, Default::default());
            let mut it =
                Inspection { key, slot, memo: &memo, limit, is_truncated: false, rows, migration, fields, groups };
            self.views.get(stage).iter().flat_map(|view| &view.parts).try_for_each(|show| show(&mut it))?;
            it.fields.extend(it.groups.iter().map(|(group, fields)| (*group, json(fields))));
            Ok(Shown { json: json(&it.fields).get().to_owned(), is_truncated: it.is_truncated })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn understood<K: Data>(given: &str) -> Option<String> {
        parse_key::<K>(&RawValue::from_string(given.into()).unwrap()).ok().map(|(_, json)| json.get().to_owned())
    }

    #[test]
    fn a_key_is_json_or_a_string_that_holds_it() {
        assert_eq!([understood::<u64>("7"), understood::<u64>(r#""7""#)], [Some("7".into()), Some("7".into())]);
        assert_eq!(understood::<String>(r#""7""#).unwrap(), r#""7""#);
        assert_eq!(understood::<(String, u8)>(r#""[\"a\", 1]""#).unwrap(), r#"["a",1]"#);
        assert_eq!(understood::<Vec<u8>>(r#""ab""#).unwrap(), "[97,98]");
        assert_eq!(understood::<u128>(&u128::MAX.to_string()).unwrap(), u128::MAX.to_string());
        assert_eq!(understood::<()>(r#""null""#).unwrap(), "null");
        assert_eq!(understood::<u64>(r#""seven""#), None);
    }

    #[test]
    fn what_json_cannot_hold_is_shown_as_it_is_stored() {
        let shown = json(&BTreeMap::from([((1u8, 2u8), 3u8)]));
        assert!(shown.get().contains("0100000000000000010203"), "{shown}");
    }
}

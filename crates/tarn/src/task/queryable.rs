//! Showing what a stage keeps for a key, for `tarn state`.
//!
//! A keyed stage says how with [`Stream::show_state`], when the job is described. Its function is given an
//! [`Inspection`], reads the key's rows through that, and adds fields to a JSON object. No operator is made for this.

use crate::api::stream::Stream;
use crate::collections::chain;
use crate::encoding::{Data, decode, encode};
use crate::plan::graph::Graph;
use crate::step::fault::{Fault, Result, blame};
use crate::task::spelling::{KeyReader, spell_interpreted};
use crate::upgrade::migration::Migration;
use serde::Serialize;
use serde_json::value::{RawValue, to_raw_value};
use std::any::Any;
use std::collections::BTreeMap;
use tarn_plan::program::Failure;
use tarn_plan::query::{GivenKey, LocateError, Located, Query, RowReader, Shown};
use tarn_protocol::VertexId;

/// State cannot list its rows, so a stage that has one for each stretch of time looks for this many at most.
const PROBES_MAX: usize = 4096;

/// One value as JSON. Unlike a `serde_json::Value`, it keeps the order of fields, and integers of any width.
pub(crate) type Json = Box<RawValue>;

type Show = Box<dyn Fn(&mut Inspection<'_>) -> Result<()> + Send + Sync>;

/// Gives a value of the stage's in the form that users know, if it is of a type that has another.
pub(crate) type Present = Box<dyn Fn(&dyn Any) -> Option<Json> + Send + Sync>;

/// How one stage's state is shown.
pub(crate) struct View {
    keys: KeyReader,
    parts: Vec<Show>,
    pub presenters: Vec<Present>,
}

/// One key's state in one stage, as it is being shown.
pub(crate) struct Inspection<'a> {
    /// The encoded key.
    pub key: &'a [u8],
    /// The stage's slot in each row.
    pub slot: u8,
    /// What the operator's `cut` gave.
    pub meta: &'a [u8],
    /// How many elements of any one list to show.
    pub limit: usize,
    /// Set it if there may be more than is shown.
    pub is_truncated: bool,
    pub presenters: &'a [Present],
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

/// One of a stage's own values, as its `presenters` or else its type would have it.
pub(crate) fn presented(value: &impl Data, presenters: &[Present]) -> Json {
    presenters.iter().find_map(|present| present(value)).unwrap_or_else(|| json(value))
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
        let new = || View { keys: KeyReader::of::<K>(), parts: Vec::new(), presenters: Vec::new() };
        self.graph.borrow_mut().views.entry(stage.to_owned()).or_insert_with(new).parts.push(Box::new(show));
    }
}

impl Graph {
    fn find_view(&self, stage: &str) -> Result<(VertexId, &View), LocateError> {
        let vertex = self.vertices.iter().position(|vertex| vertex.stages().any(|name| name == stage));
        let unknown = || LocateError::Stage { stage: stage.to_owned(), known: self.views.keys().cloned().collect() };
        vertex.map(VertexId).zip(self.views.get(stage)).ok_or_else(unknown)
    }

    pub(crate) fn locate_key(&self, stage: &str, key: GivenKey<'_>) -> Result<Located, LocateError> {
        let (vertex, view) = self.find_view(stage)?;
        let readings = view.keys.read(self.interpreter.as_deref(), stage, key).and_then(|it| self.respell(stage, it));
        Ok(Located { vertex, readings: readings.map_err(LocateError::Key)? })
    }

    pub(crate) fn spell_key_of(&self, vertex: VertexId, key: &[u8]) -> Option<String> {
        let vertex = &self.vertices[vertex.0];
        let spell = vertex.spell_key?;
        let Some(interpreter) = &self.interpreter else { return spell(key) };
        Some(spell_interpreted(&**interpreter, vertex.stages().find(|stage| self.views.contains_key(*stage)), key))
    }

    pub(crate) fn show_key(&self, query: &Query, meta: &[u8], rows: &mut dyn RowReader) -> Result<Shown, Failure> {
        let Query { stage, key, limit } = query;
        blame(stage, || {
            let (slots, meta) = crate::task::part_of_meta(meta, stage)?;
            let slot = slots.find(stage).ok_or_else(|| Fault::new("it has no slot in its task's state"))?;
            let migration = Migration::of(stage, &slots, &self.succession);
            let (limit, (fields, groups)) = (*limit as usize, Default::default());
            let presenters = self.views.get(stage).map_or(&[][..], |view| &view.presenters);
            let mut it = Inspection {
                key,
                slot,
                meta: &meta,
                limit,
                is_truncated: false,
                presenters,
                rows,
                migration,
                fields,
                groups,
            };
            self.views.get(stage).iter().flat_map(|view| &view.parts).try_for_each(|show| show(&mut it))?;
            it.fields.extend(it.groups.iter().map(|(group, fields)| (*group, json(fields))));
            Ok(Shown { json: json(&it.fields).get().to_owned(), is_truncated: it.is_truncated })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_json_cannot_hold_is_shown_as_it_is_stored() {
        let shown = json(&BTreeMap::from([((1u8, 2u8), 3u8)]));
        assert!(shown.get().contains("0100000000000000010203"), "{shown}");
    }
}

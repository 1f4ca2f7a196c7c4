//! The job's side of `tarn backfill`. The command reads, sorts and writes the files, so that no job is built with Arrow.
//!
//! The command starts several workers, each with a share of the tasks, and drives them through [`wire`].
//! `docs/backfills.md` says what a backfill does, and `journal/backfills.md` why.

pub(crate) mod boundary;
mod examiner;
mod formats;
mod identity;
pub(crate) mod joins;
mod order;
mod pace;
mod tables;
mod task;
pub mod wire;
mod worker;

pub use crate::format::row::{Cell, Field, NULL_MARKERS, Wanted, fills_nothing, is_spelling_of, meant_by};
pub(crate) use formats::{SinkFormat, SourceFormat};
pub(crate) use worker::serve;

use crate::api::wall_clock::Zone;
use crate::encoding::Data;
use crate::format::row::{Conventions, Row};
use crate::{Error, Stream};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;
use tarn_protocol::VertexId;
use wire::Setup;

/// The watermark of a backfill that has no live job after it, once its files have ended.
pub const END_US: u64 = u64::MAX - 1;

/// Why `holder` may not have this event time, if it counts seconds or milliseconds.
pub fn refusal_of_time(holder: &str, time: u64) -> Option<String> {
    use crate::operators::time_unit::{is_in_another_unit, refusal};
    is_in_another_unit(time).then(|| refusal(holder, time))
}

/// What gives the offset of the zone with this name, in seconds, at an instant in nanoseconds.
pub fn offsets_in(zone: &str) -> Option<impl Fn(i128) -> Option<i32> + Send + use<>> {
    let rules = Zone::named(zone).rules?;
    let instant = |time_ns: i128| jiff::Timestamp::from_second(time_ns.div_euclid(1_000_000_000).try_into().ok()?).ok();
    Some(move |time_ns| Some(rules.to_offset(instant(time_ns)?).seconds()))
}

/// Decodes one of a source's rows.
type Examine = Box<dyn Fn(Row<'_>) -> Result<identity::Shown, Error> + Send + Sync>;
/// Says whether this JSON is an answer that a lookup could get.
type VetStub = Box<dyn Fn(&str) -> Result<(), Error> + Send + Sync>;

/// What the description of a job has noted for a backfill. Each part goes by the names of stages.
#[derive(Default)]
pub(crate) struct Notes {
    /// Set if this process is a backfill's worker.
    pub setup: OnceLock<Setup>,
    /// Set with it. Why the backfill must stop if an event-time timer of a stage gives a record.
    pub at_timers: OnceLock<BTreeMap<String, String>>,
    pub sources: BTreeMap<String, Examine>,
    pub lookups: BTreeMap<String, VetStub>,
    /// The sources that only fill a table or broadcast state.
    pub tables: BTreeSet<String>,
    /// For each source that leads to a stage which finds a time in its records, that stage.
    pub time_readers: BTreeMap<String, String>,
    /// Not by stage, but by stream or table.
    pub decimals: BTreeMap<String, Vec<wire::DecimalField>>,
    /// The output of each `features` that go by the records' times, with its vertex as that was numbered at first.
    pub timed_features: BTreeMap<String, (usize, VertexId)>,
}

impl Notes {
    /// How to read the rows of a source, if this is a backfill.
    pub fn conventions(&self, source: &str) -> Option<Conventions> {
        let setup = self.setup.get()?;
        let zone = setup.zone.as_ref().and_then(|name| Zone::named(name).rules);
        Some(Conventions { zone, key_columns: setup.key_columns.get(source).cloned().unwrap_or_default() })
    }

    pub fn stub(&self, lookup: &str) -> Option<wire::Stub> {
        self.setup.get()?.stubs.get(lookup).cloned()
    }
}

impl<T: Data, K: 'static> Stream<T, K> {
    /// For a language that declares its outputs' types: notes the decimals of a stream or a table. In JSON they look like
    /// floats.
    #[doc(hidden)]
    pub fn note_decimals(&self, output: &str, fields: Vec<wire::DecimalField>) {
        // Several tables may write one stream.
        let keep_common = |earlier: &mut Vec<_>| earlier.retain(|it| fields.contains(it));
        let graph = &mut *self.graph.borrow_mut();
        graph.backfill.decimals.entry(output.to_owned()).and_modify(keep_common).or_insert(fields);
    }

    /// Notes that `stage` finds a time in these records, so that a backfill must not take them in the order of their files.
    pub(crate) fn note_time_reader(&self, stage: &str) {
        let (sources, graph) = (self.sources(), &mut *self.graph.borrow_mut());
        let names = sources.iter().filter_map(|source| graph.vertices[source.0].stages().next());
        graph.backfill.time_readers.extend(names.map(|name| (name.to_owned(), stage.to_owned())));
    }
}

//! The formats of sources and sinks, which in a backfill read and write the rows of files and ask no schema registry.

use super::Examine;
use super::identity::Shown;
use crate::Error;
use crate::encoding::Data;
use crate::format::row::{Conventions, Row};
use crate::format::{Decode, Draft, Encode, Message};
use crate::operators::source::TimeOf;
use crate::plan::graph::Wiring;
use std::sync::Arc;

/// One task's copy of a source's format.
pub(crate) struct SourceFormat<F> {
    format: Arc<F>,
    /// In a backfill, where each message's value is an encoded row.
    conventions: Option<Conventions>,
}

/// One task's copy of a sink's format.
pub(crate) struct SinkFormat<F> {
    format: Arc<F>,
    is_backfill: bool,
}

impl<F> SourceFormat<F> {
    pub fn new<T>(format: &Arc<F>, source: &str, wiring: &mut Wiring<'_>) -> Arc<Self>
    where
        F: Decode<T>,
    {
        let conventions = wiring.graph.backfill.conventions(source);
        let own = if conventions.is_some() { None } else { format.for_task(&mut wiring.schemas) };
        Arc::new(SourceFormat { format: own.map_or_else(|| format.clone(), Arc::new), conventions })
    }

    pub fn examiner<T: Data>(format: Arc<F>, time_of: Option<TimeOf<T>>) -> Examine
    where
        F: Decode<T>,
    {
        Box::new(move |row| {
            let record = format.decode_row(row)?;
            Ok(Shown::of(&*format, &record, time_of.as_ref().map(|time_of| time_of(&record))))
        })
    }
}

impl<T, F: Decode<T>> Decode<T> for SourceFormat<F> {
    #[inline(always)]
    fn decode(&self, message: Message<'_>) -> Result<T, Error> {
        match &self.conventions {
            None => self.format.decode(message),
            Some(conventions) => decode_row(&*self.format, message.value, conventions),
        }
    }

    fn is_changelog(&self) -> bool {
        self.format.is_changelog()
    }

    fn as_counted(&self, record: T) -> Option<T> {
        self.format.as_counted(record)
    }

    fn json_of(&self, record: &T) -> Option<Vec<u8>> {
        self.format.json_of(record)
    }
}

#[inline(never)]
fn decode_row<T>(format: &impl Decode<T>, encoded: &[u8], conventions: &Conventions) -> Result<T, Error> {
    format.decode_row(Row::new(&super::wire::cell_of(encoded)?, conventions))
}

impl<F> SinkFormat<F> {
    pub fn new<T>(format: &Arc<F>, stream: &str, wiring: &mut Wiring<'_>) -> Arc<Self>
    where
        F: Encode<T>,
    {
        let is_backfill = wiring.graph.backfill.setup.get().is_some();
        let own = if is_backfill { None } else { format.for_task(wiring.graph.real_name(stream), &mut wiring.schemas) };
        Arc::new(SinkFormat { format: own.map_or_else(|| format.clone(), Arc::new), is_backfill })
    }
}

impl<T, F: Encode<T>> Encode<T> for SinkFormat<F> {
    #[inline(always)]
    fn encode(&self, record: &T, draft: &mut Draft) -> Result<(), Error> {
        if self.is_backfill { self.format.encode_row(record, draft) } else { self.format.encode(record, draft) }
    }
}

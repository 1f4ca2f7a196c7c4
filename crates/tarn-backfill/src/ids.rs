//! The field by which a live job tells the records that it has from those that it lacks, and whether the rows bear that out.
//!
//! `--until` divides the two by itself. An id then only settles what is sent late, so the rows need not all have one.

use crate::Order;
use crate::counted::KNOWN_ROWS_MAX;
use crate::order::find;
use anyhow::{Result, ensure};
use parking_lot::Mutex;
use std::collections::HashMap;
use tarn::backfill::wire::{Examined, Source, SourceKind};

/// An endpoint's format gives each request's id this name too.
const DEFAULT_FIELD: &str = "id";

/// The ids of one stream's rows.
pub(crate) struct Ids {
    pub field: String,
    stream: String,
    /// If each row must have an id of its own: the identities of the first rows, by the hashes of their ids.
    seen: Option<Mutex<HashMap<u64, u64>>>,
}

impl Ids {
    /// `first_row_has` says whether the first row gives its record a field, unless there is no such row or it is no record.
    pub fn declared(
        source: &Source,
        order: &Order,
        first_row_has: impl FnOnce(&str) -> Result<Option<bool>>,
    ) -> Result<Option<Ids>> {
        let (stream, named) = (source.stream.clone(), find(&order.ids, &source.stream));
        let field = named.unwrap_or(DEFAULT_FIELD).to_owned();
        // A request may come again with its id and another body.
        let must_differ = order.until_us.is_none() && source.kind != SourceKind::Requests;
        if first_row_has(&field)? == Some(false) {
            ensure!(
                named.is_none(),
                "--id names the field `{field}`, but the first record of stream {stream:?} has none, or does not get it \
                 from its row; name a field that both the job's type and the files have"
            );
            ensure!(
                !must_differ,
                "the rows of stream {stream:?} give their records no field `id`, so the live job could not tell which \
                 ones the backfill has counted. {}",
                remedies(&stream)
            );
            return Ok(None);
        }
        Ok(Some(Ids { field, stream, seen: must_differ.then(Mutex::default) }))
    }

    /// An error has the index of the first of these rows that the id does not tell from every other.
    ///
    /// Equal rows may share one, since a producer may send a record twice.
    pub fn check(&self, rows: &[Examined]) -> Result<(), (usize, String)> {
        let Ids { field, stream, seen: Some(seen) } = self else { return Ok(()) };
        let seen = &mut *seen.lock();
        for (index, &Examined { identity, likeness, .. }) in rows.iter().enumerate() {
            let flaw = match seen.get(&likeness) {
                _ if likeness == 0 => "it is empty, so it is no id",
                Some(other) if *other != identity => "a different row has the same value, so it is no id",
                None if (seen.len() as u64) < KNOWN_ROWS_MAX => {
                    seen.insert(likeness, identity);
                    continue;
                }
                _ => continue,
            };
            return Err((index, format!("field `{field}`: {flaw}. {}", remedies(stream))));
        }
        Ok(())
    }
}

fn remedies(stream: &str) -> String {
    format!(
        "Give --id {stream}=FIELD if a field tells every record from the others, or --until TIME if the files have every \
         record before that time, or --no-overlap {stream} if the live job will read none of these records"
    )
}

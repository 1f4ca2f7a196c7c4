//! Checks one source's rows against the job's type before the job runs, and finds their times and hashes.

use super::identity::{Hashed, Shown};
use super::wire::{self, Columns, Examined, Fields, TimeIn, Trial};
use crate::Error;
use crate::format::row::{Cell, Conventions, Field, Misfit, NULL_MARKERS, Row};
use crate::step::fault::{Fault, catch};
use std::collections::BTreeSet;

/// Bounds the memory of [`Examiner::tried`].
const TRIED_MAX: usize = 1 << 16;

pub(super) struct Examiner<'a> {
    decode: &'a dyn Fn(Row<'_>) -> Result<Shown, Error>,
    conventions: Conventions,
    /// Hashes of the columns whose other reading has been tried, each with the kind of cell and the record's fields.
    tried: BTreeSet<u64>,
}

impl<'a> Examiner<'a> {
    pub fn new(decode: &'a dyn Fn(Row<'_>) -> Result<Shown, Error>, conventions: Conventions) -> Examiner<'a> {
        Examiner { decode, conventions, tried: BTreeSet::new() }
    }

    /// See [`Row::bind`]. `first` is a file's first row.
    pub fn bind(&self, first: &[u8], columns: Columns, time: Option<&TimeIn>) -> Result<Option<String>, String> {
        let cell = wire::cell_of(first).map_err(|error| error.to_string())?;
        Row::new(&cell, &self.conventions).bind(columns, |row| drop(self.read(row, time)))
    }

    pub fn try_row(&self, row: &[u8], time: Option<&TimeIn>) -> anyhow::Result<Trial> {
        let cell = wire::cell_of(row)?;
        let (is_record, seeks_value, takes_value) =
            Row::new(&cell, &self.conventions).noting_value(|row| self.read(row, time).is_ok());
        Ok(Trial { is_record, seeks_value, takes_value })
    }

    /// Whether the row gives its record this field. A default that differs each time, such as a new UUID, is no id.
    pub fn has_id(&self, row: &[u8], time: Option<&TimeIn>, field: &str) -> Option<bool> {
        let cell = wire::cell_of(row).ok()?;
        let id = || Some(self.read(Row::new(&cell, &self.conventions), time).ok()?.0.hashed(Some(field)).likeness);
        Some(id()? != 0 && id() == id())
    }

    /// An error has the index of the first row that does not fit.
    pub fn examine(
        &mut self,
        rows: &[u8],
        time: Option<&TimeIn>,
        id_field: Option<&str>,
    ) -> Result<(Vec<Examined>, Fields), (usize, String)> {
        let mut fields = Fields::default();
        let mut examine = |encoded| {
            let cell = wire::cell_of(encoded).map_err(|error| error.to_string())?;
            let row = Row::new(&cell, &self.conventions);
            let (shown, time_us) = self.read(row, time).map_err(|reason| with_empty_cell(reason, row))?;
            let hashed = shown.hashed(id_field);
            self.refuse_guesses(&cell, &hashed)?;
            fields.add_paths(&hashed.paths);
            Ok(Examined { time_us, identity: hashed.identity, likeness: hashed.likeness })
        };
        let all = wire::entries(rows).enumerate().map(|(index, (_, row))| examine(row).map_err(|why| (index, why)));
        Ok((all.collect::<Result<_, _>>()?, fields))
    }

    /// The row's record and its time.
    fn read(&self, row: Row<'_>, time: Option<&TimeIn>) -> Result<(Shown, u64), String> {
        let read = || -> Result<_, Error> {
            let in_column = |name: &str| {
                let column = row.column(name).ok_or_else(|| Misfit::new("--time names it, and the row lacks it"));
                column.and_then(Row::any_time_us).map_err(|misfit| misfit.within(name))
            };
            let shown = (self.decode)(row)?;
            let time_us = match time {
                None => shown.event_us.unwrap_or(0),
                Some(TimeIn::Field(name)) => shown.time_in(name, &self.conventions)?,
                Some(TimeIn::Column(name)) => in_column(name)?,
            };
            Ok((shown, time_us))
        };
        let reason = |fault: Fault| fault.blame_record().record_reason().unwrap_or_default().to_owned();
        catch(|| read().map_err(Fault::of_record)).map_err(reason)
    }

    /// Refuses a CSV cell that can be read in two ways, if the job's type takes both and makes different records of them.
    ///
    /// Only a trial shows that: no type tells its defaults, and under serde's `flatten` none tells its fields.
    fn refuse_guesses(&mut self, row: &Cell<'_>, hashed: &Hashed) -> Result<(), String> {
        let Cell::Fields(columns) = row else { return Ok(()) };
        let shape = hashed.names.iter().copied().fold(0, u64::wrapping_add);
        for (index, Field(name, cell)) in columns.iter().enumerate() {
            let Cell::Untyped(text) = cell else { continue };
            let marker = NULL_MARKERS.iter().position(|marker| marker == text);
            let (is_marker, kind) = (marker.is_some(), marker.unwrap_or(NULL_MARKERS.len()));
            let trial = xxhash_rust::xxh3::xxh3_64_with_seed(name.as_bytes(), shape ^ kind as u64);
            let looks_typed = || {
                text.starts_with(|first: char| first.is_ascii_digit() || "-tf".contains(first))
                    && (text.parse::<f64>().is_ok() || text.parse::<bool>().is_ok())
            };
            if self.tried.contains(&trial) || !(is_marker || looks_typed()) {
                continue;
            }
            let identity_with = |cell| {
                let mut columns = columns.clone();
                columns[index].1 = cell;
                let (shown, _) = self.read(Row::new(&Cell::Fields(columns), &self.conventions), None).ok()?;
                Some(shown.hashed(None).identity)
            };
            let other = identity_with(if is_marker { Cell::Null } else { Cell::Text(text.clone()) });
            // A type may make another record each time, as with a default that is a new UUID.
            if other.is_some_and(|it| it != hashed.identity) && identity_with(cell.clone()) == Some(hashed.identity) {
                return Err(match &**text {
                    "" => format!(
                        "field `{name}`: an empty cell could be empty text, or stand for the field's default; give --null \
                         '' for the default, or else the files' own mark for a null, as in --null '\\N'"
                    ),
                    _ if is_marker => format!(
                        "field `{name}`: {text} could be text, or stand for a null; give --null '{text}' if it is a null, \
                         or else --null ''"
                    ),
                    _ => format!(
                        "field `{name}`: {cell} could be text or a number or boolean, and the job's type takes either; \
                         use Parquet or JSON lines"
                    ),
                });
            }
            if self.tried.len() == TRIED_MAX {
                self.tried.clear();
            }
            self.tried.insert(trial);
        }
        Ok(())
    }
}

/// An empty cell is left out, in case its field has a default. So a type of another language says that the field is missing.
fn with_empty_cell(reason: String, row: Row<'_>) -> String {
    let missing =
        reason.split_once("missing required field `").and_then(|(_, name)| row.column(name.strip_suffix('`')?));
    if missing.is_some_and(Row::may_be_null) { format!("{reason}, since its cell is empty") } else { reason }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Id;
    use crate::encoding::Data;
    use crate::format::Json;
    use serde::{Deserialize, Serialize};
    use std::collections::BTreeMap;

    /// Examines rows of CSV that are written as `name=cell;name=cell`, and gives the complaint.
    fn refusal<T: Data>(rows: &[&str]) -> Option<String> {
        let mut entries = Vec::new();
        for row in rows {
            let cells = row.split(';').flat_map(|it| it.split_once('='));
            let row = Cell::Fields(cells.map(|(name, text)| Field(name.into(), Cell::Untyped(text.into()))).collect());
            wire::put_entry(wire::Moment::default(), &postcard::to_stdvec(&row).unwrap(), &mut entries);
        }
        let decode = |row: Row<'_>| Ok(Shown::of(&Json, &row.parse::<T>()?, None));
        Examiner::new(&decode, Conventions::default()).examine(&entries, None, None).err().map(|(_, why)| why)
    }

    #[test]
    fn a_flattened_or_tagged_id_that_could_be_text_or_a_number_is_refused() {
        #[derive(Clone, Serialize, Deserialize)]
        struct Flat<T> {
            #[serde(flatten)]
            all: BTreeMap<String, T>,
        }
        #[derive(Clone, Serialize, Deserialize)]
        #[serde(tag = "kind")]
        enum Event {
            Count { card: u64, count: u64 },
            Sale { card: Id },
        }
        assert_eq!([refusal::<Flat<u64>>(&["card=4000"]), refusal::<Flat<Id>>(&["card=a1"])], [None, None]);
        let events = ["kind=Count;card=1;count=1", "kind=Sale;card=4000;count=1"];
        for complaint in [refusal::<Flat<Id>>(&["card=a1", "card=4000"]), refusal::<Event>(&events)] {
            assert!(complaint.unwrap().starts_with("field `card`: \"4000\" could be text or a number"));
        }
    }

    #[test]
    fn a_cell_that_could_be_text_or_a_null_is_refused_only_where_that_matters() {
        #[derive(Clone, Serialize, Deserialize)]
        struct Sale {
            name: String,
            device: Option<String>,
            #[serde(default = "shop")]
            channel: String,
        }
        fn shop() -> String {
            "shop".into()
        }
        assert_eq!(refusal::<Sale>(&["name=;device=;more=\\N", "name=NULL"]), None);
        assert!(refusal::<Sale>(&["name=a;channel="]).unwrap().starts_with("field `channel`: an empty cell"));
        assert!(refusal::<Sale>(&["name=a;device=", "name=a;device=\\N"]).unwrap().starts_with("field `device`: \\N"));
    }
}

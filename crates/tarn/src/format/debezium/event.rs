//! What one message says, or one row of an export.

use super::converter::{Converter, Part};
use super::types::{Type, integer_of, is_placeholder};
use super::{Debezium, DebeziumRows};
use crate::format::row::{Cell, Conventions, Field, Misfit, is_spelling_of};
use crate::format::{Decode, Message, Row, Schemas};
use crate::interpreter::fail_job;
use crate::{Change, Error, Timed};
use bumpalo::Bump;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;

/// The type of an unreadable cell that stands for a placeholder.
pub(super) const UNCHANGED: &str = "that Debezium has left out";

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Event<K> {
    pub action: Action<K>,
    pub position: Position,
    pub offset: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Action<K> {
    /// With the columns that the job wants, as an encoded list of fields.
    Write(K, Bytes),
    Delete(K),
    /// It follows a deletion, and outlasts that in a compacted topic.
    Tombstone(K),
    /// With the reason.
    Unreadable(K, String),
    Truncate,
    Skip,
}

/// Where a change is among its table's.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Position {
    /// That of its commit. A tombstone, and a message that cannot be read, have only that of their message.
    pub time_us: u64,
    /// Its place in PostgreSQL's log. For one row, and for a truncation, that has the order of the commits.
    pub lsn: Option<u64>,
    /// Such a row has its snapshot's place, which is after the start of some transactions that it does not show.
    pub is_snapshot: bool,
    pub partition: u32,
}

impl Position {
    /// Whether it is surely no later. A clock can be set back, and a restored database starts its log anew, so both must agree.
    pub fn is_through(self, other: Position) -> bool {
        self.lsn.zip(other.lsn).is_some_and(|(own, others)| own <= others) && self.time_us <= other.time_us
    }
}

impl<K> Timed for Event<K> {
    /// A message's own time is after commits that Debezium has yet to send, so it must not move the watermark.
    fn event_time_us(&self) -> u64 {
        if matches!(self.action, Action::Write(..) | Action::Delete(_) | Action::Truncate) {
            self.position.time_us
        } else {
            0
        }
    }
}

pub(super) struct Events<R> {
    stream: String,
    format: Debezium,
    /// For the keys. The format's own is for the values.
    keys: Converter,
    rows: Arc<R>,
    /// The fields of the job's type. It is empty if that takes any column.
    wanted: BTreeSet<String>,
    is_timed: bool,
}

/// For a message that cannot be a dead letter, since some row would stay as it was.
pub(super) fn stop(stream: &str, partition: u32, offset: u64, reason: &str) -> ! {
    fail_job(format!(
        "the table in stream \"{stream}\" cannot follow the message at offset {offset} of partition {partition}: {reason}. \
         To go on without that message, give the format its place, as in Debezium::skip({partition}, {offset})"
    ))
}

fn take<'a>(fields: &mut [Field<'a>], name: &str) -> Cell<'a> {
    fields.iter_mut().find(|it| it.0 == name).map_or(Cell::Null, |it| std::mem::replace(&mut it.1, Cell::Null))
}

impl<R: DebeziumRows> Events<R> {
    pub fn new(stream: &str, format: Debezium, rows: Arc<R>, wanted: BTreeSet<String>, is_timed: bool) -> Self {
        Events { stream: stream.to_owned(), keys: format.converter.clone(), format, rows, wanted, is_timed }
    }

    fn halt(&self, message: Message<'_>, reason: &str) -> ! {
        stop(&self.stream, message.partition, message.offset, reason)
    }

    fn key_of(&self, message: Message<'_>, arena: &Bump) -> Result<R::Key, Error> {
        let key = message.key.ok_or("it has none, so give the table a primary key, or set message.key.columns")?;
        let (cell, kind) = self.keys.read(Message { value: key, is_tombstone: false, ..message }, Part::Key, arena)?;
        self.key_in(&kind.read(cell, arena))
    }

    fn key_in(&self, columns: &Cell<'_>) -> Result<R::Key, Error> {
        let (conventions, mut key) = (Conventions::default(), None);
        let row = Row::new(columns, &conventions);
        let asked = row.fields_asked(|row| key = Some(self.rows.key(row)));
        let key = key.expect("it has been read")?;
        match row.fields().find(|it| !asked.is_empty() && !asked.iter().any(|name| is_spelling_of(name, it.name()))) {
            Some(left) => Err(format!("it has the column `{}` too, which the job's key lacks", left.name()).into()),
            None => Ok(key),
        }
    }

    fn is_wanted(&self, column: &str) -> bool {
        self.wanted.is_empty()
            || self.wanted.contains(column)
            || self.wanted.iter().any(|it| is_spelling_of(it, column))
    }

    /// A listed column that nothing has, which would leave the one that was meant in base64. One that the job wants may
    /// have been added to the table later.
    fn misspelt<'a>(&self, kind: &'a Type, row: &[Field<'_>]) -> Option<&'a String> {
        let is_listed = matches!(self.format.converter, Converter::Json { declared: Some(_), .. });
        let is_known = |name: &str| {
            row.iter().any(|it| it.0.eq_ignore_ascii_case(name))
                || self.wanted.iter().any(|it| it.eq_ignore_ascii_case(name))
        };
        kind.field_names().find(|name| is_listed && !is_known(name))
    }

    fn columns(&self, mut row: Vec<Field<'_>>, kind: &Type, arena: &Bump) -> Result<Bytes, Error> {
        row.retain(|it| self.is_wanted(&it.0));
        let read = |Field(name, cell)| {
            let cell = match is_placeholder(&cell) {
                true => Cell::Unreadable(UNCHANGED.to_owned()),
                false => kind.field(&name).read(cell, arena),
            };
            Field(name, cell)
        };
        Ok(postcard::to_stdvec(&Vec::from_iter(row.into_iter().map(read)))?.into())
    }

    /// Sets `position` as soon as that is known.
    fn action_of(&self, message: Message<'_>, position: &mut Position) -> Result<Action<R::Key>, Error> {
        let arena = &Bump::new();
        let key =
            || self.key_of(message, arena).unwrap_or_else(|error| self.halt(message, &format!("in its key: {error}")));
        let mut change = || -> Result<Action<R::Key>, Error> {
            let read = (!message.is_tombstone).then(|| self.format.converter.read(message, Part::Value, arena));
            let (mut envelope, kind) = match read.transpose()? {
                None | Some((Cell::Null, _)) => return Ok(Action::Tombstone(key())),
                Some((Cell::Fields(envelope), kind)) => (envelope, kind),
                Some((other, _)) => return Err(format!("{other} is no change").into()),
            };
            let (Cell::Text(op), Cell::Fields(mut source)) = (take(&mut envelope, "op"), take(&mut envelope, "source"))
            else {
                return Err("it lacks Debezium's `op` or `source`; take out the transform that unwraps the row".into());
            };
            let mut number = |name| integer_of(&take(&mut source, name)).and_then(|it| u64::try_from(it).ok());
            let time_us = number("ts_us").or(number("ts_ms").and_then(|it| it.checked_mul(1000)));
            let time_us = time_us.filter(|it| *it < crate::api::time::MICROS_MAX).ok_or("it has no time of commit")?;
            *position = Position { time_us, lsn: number("lsn"), is_snapshot: op == "r", ..*position };
            Ok(match (&*op, take(&mut envelope, "after")) {
                ("r" | "c" | "u", Cell::Fields(row)) => {
                    if let Some(name) = self.misspelt(kind.field("after"), &row) {
                        self.halt(
                            message,
                            &format!(
                                "neither its row nor the job's type has the listed column `{name}`; correct that name"
                            ),
                        );
                    }
                    Action::Write(key(), self.columns(row, kind.field("after"), arena)?)
                }
                ("d", _) => Action::Delete(key()),
                ("t", _) if position.lsn.is_some() => Action::Truncate,
                ("t", _) => {
                    self.halt(message, "it is a truncation with no `lsn`, and only PostgreSQL's can be put in order")
                }
                (op, after) => return Err(format!("its `op` is {op:?}, and its `after` is {after}").into()),
            })
        };
        change().or_else(|error| match message.key {
            Some(_) => Ok(Action::Unreadable(key(), error.to_string())),
            None => self.halt(message, &format!("it may be a truncation, but {error}")),
        })
    }
}

impl<R: DebeziumRows> Decode<Event<R::Key>> for Events<R> {
    fn decode(&self, message: Message<'_>) -> Result<Event<R::Key>, Error> {
        let Message { partition, offset, timestamp_ms, .. } = message;
        let time_us = timestamp_ms.unwrap_or(0).saturating_mul(1000);
        let mut position = Position { time_us, partition, ..Position::default() };
        let is_skipped = self.format.skipped.contains(&(partition, offset));
        let action = if is_skipped { Action::Skip } else { self.action_of(message, &mut position)? };
        Ok(Event { action, position, offset })
    }

    fn decode_row(&self, row: Row<'_>) -> Result<Event<R::Key>, Error> {
        let names = [row.key_columns(), &self.format.export_key].into_iter().find(|it| !it.is_empty());
        let names = names.ok_or("say which columns have the table's primary key, with --key STREAM=COLUMN")?;
        let key_column = |name: &String| {
            row.column(name).map(|it| Field(name.clone().into(), it.cell.clone())).ok_or_else(|| Misfit::missing(name))
        };
        let key = self.key_in(&Cell::Fields(names.iter().map(key_column).collect::<Result<_, _>>()?))?;
        let mut position = Position::default();
        if self.is_timed {
            let name = &self.format.export_time;
            let time = row.column(name).ok_or_else(|| {
                format!(
                    "it has no column `{name}`, for the time from which it holds; add one, or name another with \
                     Debezium::export_time"
                )
            })?;
            position.time_us = time.any_time_us().map_err(|misfit| misfit.within(name))?;
        }
        // Every row is checked before the job runs. The command's time zone does not apply, since no live row has one.
        row.expect_fields(self.wanted.iter().map(String::as_str));
        self.rows.value(Row::new(row.cell, &Conventions::default()))?;
        let columns = Vec::from_iter(row.fields().map(|it| Field(it.name().into(), it.cell.clone())));
        let action = Action::Write(key, self.columns(columns, &Type::Plain, &Bump::new())?);
        Ok(Event { action, position, offset: 0 })
    }

    fn is_changelog(&self) -> bool {
        true
    }

    /// A backfill compares what the job makes of two rows, and not how their files spell them.
    fn json_of(&self, event: &Event<R::Key>) -> Option<Vec<u8>> {
        let Action::Write(key, columns) = &event.action else { return None };
        let columns = Cell::Fields(postcard::from_bytes(columns).ok()?);
        let value = self.rows.value(Row::new(&columns, &Conventions::default())).ok();
        serde_json::to_vec(&Change { key, value, time_us: event.position.time_us }).ok()
    }

    fn for_task(&self, schemas: &mut Schemas) -> Option<Self> {
        let format = Debezium { converter: self.format.converter.for_task(schemas), ..self.format.clone() };
        let events = Events::new(&self.stream, format, self.rows.clone(), self.wanted.clone(), self.is_timed);
        Some(Events { keys: schemas.of_keys(|schemas| self.keys.for_task(schemas)), ..events })
    }
}

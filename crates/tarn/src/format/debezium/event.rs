//! What one message says, or one row of an export.

use super::columns::{Columns, Earlier, Omissions};
use super::commit::{Commit, Database, Place, Rank, is_own_topic};
use super::converter::{Converter, Part};
use super::shape::Shape;
use super::types::{Type, integer_of};
use super::{Debezium, DebeziumRows};
use crate::format::row::{Asked, Cell, Conventions, Field, Misfit, is_spelling_of};
use crate::format::{Decode, Message, Row, Schemas};
use crate::interpreter::fail_job;
use crate::operators::stamps::{Spelling, Stamp};
use crate::{Change, Error, Timed};
use bumpalo::Bump;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Event<K> {
    pub action: Action<K>,
    /// That of its commit. A tombstone, and a message that cannot be read, have only that of their message.
    pub time_us: u64,
    /// Whether no commit that is still to come is earlier than that, within the source's lag.
    pub moves_watermark: bool,
    pub is_time_coarse: bool,
    /// Only a change from the database's log has one.
    pub place: Option<Place>,
    /// See [`Commit::table`].
    pub table: Option<u64>,
    pub arrival: Arrival,
    /// Whether a backfill's export has it already.
    pub is_counted: bool,
    pub shape: Option<Shape>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Action<K> {
    /// With its encoded [`Columns`].
    Write(K, Operation, Bytes),
    Delete(K),
    /// It follows a deletion, and outlasts that in a compacted topic.
    Tombstone(K),
    /// With the reason.
    Unreadable(K, String),
    Truncate {
        /// See [`is_own_topic`].
        is_in_own_topic: bool,
    },
    /// It changes no row.
    None,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Operation {
    Export,
    Snapshot,
    Insert,
    Update,
}

/// Where a message is in its topic. An export's row has the default.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Arrival {
    pub partition: u32,
    pub offset: u64,
    timestamp_ms: u64,
    /// When the connector made it, which gives the order between partitions more finely than a timestamp.
    pub written_us: u64,
    pub spelling: Spelling,
    /// See [`Fetched::gap_end`](tarn_plan::program::Fetched::gap_end).
    pub gap_end: Option<u64>,
}

impl Arrival {
    pub fn stamp(self) -> Stamp {
        Stamp::in_one_stream(self.timestamp_ms, self.partition, self.offset)
    }
}

impl<K> Action<K> {
    pub fn key(&self) -> Option<&K> {
        match self {
            Action::Write(key, ..) | Action::Delete(key) | Action::Tombstone(key) | Action::Unreadable(key, _) => {
                Some(key)
            }
            Action::Truncate { .. } | Action::None => None,
        }
    }
}

impl<K> Event<K> {
    fn new(time_us: u64, arrival: Arrival) -> Event<K> {
        Event {
            action: Action::None,
            time_us,
            moves_watermark: false,
            is_time_coarse: false,
            place: None,
            table: None,
            arrival,
            is_counted: false,
            shape: None,
        }
    }

    /// Takes out its shape, as an event of its own.
    pub fn take_shape(&mut self) -> Option<Event<K>> {
        self.shape.take().map(|shape| Event { shape: Some(shape), ..Event::new(self.time_us, self.arrival) })
    }
}

impl<K> Timed for Event<K> {
    fn event_time_us(&self) -> u64 {
        if self.moves_watermark { self.time_us } else { 0 }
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

/// A message's value.
struct Envelope<'a> {
    op: std::borrow::Cow<'a, str>,
    source: Vec<Field<'a>>,
    commit: Commit,
    written_us: Option<u64>,
    before: Cell<'a>,
    after: Cell<'a>,
    kind: Arc<Type>,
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

fn fields_of<'a, 'b>(cell: &'b Cell<'a>) -> &'b [Field<'a>] {
    if let Cell::Fields(fields) = cell { fields } else { &[] }
}

impl<R: DebeziumRows> Events<R> {
    pub fn new(stream: &str, format: Debezium, rows: Arc<R>, wanted: BTreeSet<String>, is_timed: bool) -> Self {
        Events { stream: stream.to_owned(), keys: format.converter.clone(), format, rows, wanted, is_timed }
    }

    fn halt(&self, message: Message<'_>, reason: &str) -> ! {
        stop(&self.stream, message.partition, message.offset, reason)
    }

    /// Gives the key, and the names of its columns.
    fn key_of(&self, message: Message<'_>, database: Database, arena: &Bump) -> (R::Key, String) {
        let read = || -> Result<_, Error> {
            let key = message.key.ok_or("it has none, so give the table a primary key, or set message.key.columns")?;
            let (cell, kind) =
                self.keys.read(Message { value: key, is_tombstone: false, ..message }, Part::Key, arena)?;
            let names = Vec::from_iter(fields_of(&cell).iter().map(|it| &*it.0));
            // A tombstone does not name its database, and must have the same key as its deletion.
            if let Some(name) = names.iter().find(|it| kind.column(it, database) != kind.field(it)) {
                return Err(format!(
                    "the listed type of `{name}` is ambiguous in {database}, so write keys with schemas"
                )
                .into());
            }
            let names = names.join(", ");
            Ok((self.key_in(&kind.read(cell, arena))?, names))
        };
        read().unwrap_or_else(|error| self.halt(message, &format!("in its key: {error}")))
    }

    fn key_in(&self, columns: &Cell<'_>) -> Result<R::Key, Error> {
        let (conventions, mut key) = (Conventions::default(), None);
        let row = Row::new(columns, &conventions);
        let ((), Asked { fields: asked, seeks_value, .. }) = row.noting_names(|row| key = Some(self.rows.key(row)));
        let key = key.expect("it has been read")?;
        // A file's column `value` may stand for its whole row, and `key` and `timestamp` are no part of that.
        if asked.is_empty() && seeks_value && row.fields().nth(1).is_some() {
            return Err("it has several columns, but the job's key is a single value; make that a tuple".into());
        }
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

    /// Why the job's list of columns would misread this row, if it would.
    fn find_wrong_listing(&self, kind: &Type, row: &[Field<'_>], database: Database) -> Option<String> {
        if !matches!(self.format.converter, Converter::Json { declared: Some(_), .. }) {
            return None;
        }
        // The column that was meant would stay in base64. One that the job wants may have been added to the table later.
        let is_known = |name: &str| {
            row.iter().any(|it| is_spelling_of(&it.0, name)) || self.wanted.iter().any(|it| is_spelling_of(it, name))
        };
        if let Some(name) = kind.lasting_names().find(|name| !is_known(name)) {
            return Some(format!(
                "neither its row nor the job's type has the listed column `{name}`; correct that name, or if \
                 older rows lack the column, list it with the word `added` after its type"
            ));
        }
        let has_no_unit = |Field(name, cell): &&Field<'_>| {
            *kind.column(name, database) == Type::UnknownUnit && integer_of(cell).is_some() && self.is_wanted(name)
        };
        row.iter().find(has_no_unit).map(|Field(name, _)| {
            format!(
                "{database} has no `timestamp` that is written as a number; list `{name}` as the database declares it"
            )
        })
    }

    /// A tombstone has none.
    fn envelope_of<'a>(&self, message: Message<'a>, arena: &'a Bump) -> Result<Option<Envelope<'a>>, Error> {
        let read = (!message.is_tombstone).then(|| self.format.converter.read(message, Part::Value, arena));
        let (mut fields, kind) = match read.transpose()? {
            None | Some((Cell::Null, _)) => return Ok(None),
            Some((Cell::Fields(fields), kind)) => (fields, kind),
            Some((other, _)) => return Err(format!("{other} is no change").into()),
        };
        let mut field = |name| take(&mut fields, name);
        let (Cell::Text(op), Cell::Fields(source)) = (field("op"), field("source")) else {
            return Err("it lacks Debezium's `op` or `source`; take out the transform that unwraps the row".into());
        };
        let commit = Commit::of(&source, if matches!(&*op, "d" | "t") { Rank::Removal } else { Rank::Write })?;
        let mut number = |name| u64::try_from(integer_of(&field(name))?).ok();
        let written_us = number("ts_us").or(number("ts_ms").map(|it| it.saturating_mul(1000)));
        Ok(Some(Envelope { op, source, commit, written_us, before: field("before"), after: field("after"), kind }))
    }

    /// Sets the event's time and place as soon as those are known.
    fn action_of(&self, message: Message<'_>, event: &mut Event<R::Key>) -> Result<Action<R::Key>, Error> {
        let arena = &Bump::new();
        let Some(Envelope { op, source, commit, written_us, before, after, kind }) =
            self.envelope_of(message, arena)?
        else {
            return Ok(Action::Tombstone(self.key_of(message, Database::Other, arena).0));
        };
        let Commit { database, table, .. } = commit;
        (event.time_us, event.is_time_coarse, event.table) = (commit.time_us, commit.is_time_coarse, Some(table));
        // A snapshot's row has its snapshot's place, which is after the start of some transactions that it does not show.
        event.place = commit.place.filter(|_| op != "r");
        event.arrival.written_us = written_us.unwrap_or(event.arrival.written_us);
        let mut keyed = |has_column| {
            let (key, names) = self.key_of(message, database, arena);
            event.shape = Some(Shape::Of { table, key: names, has_column });
            key
        };
        let action = match (&*op, after) {
            ("r" | "c" | "u", Cell::Fields(row)) => {
                let kind = kind.field("after");
                self.find_wrong_listing(kind, &row, database).inspect(|reason| self.halt(message, reason));
                let is_postgres = database == Database::Postgres;
                let (operation, omissions) = match &*op {
                    "r" => (Operation::Snapshot, Omissions::None),
                    // An update comes as an insert if it changes the key, or brings its row into a publication's filter.
                    "c" => (Operation::Insert, Omissions::Placeholders),
                    _ if is_postgres => (Operation::Update, Omissions::PlaceholdersAndNulls),
                    _ => (Operation::Update, Omissions::Placeholders),
                };
                let omissions = if database == Database::MySql { Omissions::None } else { omissions };
                let has = |name: &String| {
                    row.iter().any(|it| it.0 == **name) || row.iter().any(|it| is_spelling_of(&it.0, name))
                };
                let key = keyed(self.wanted.iter().map(has).collect());
                let type_of = |name: &str| self.is_wanted(name).then(|| kind.column(name, database));
                let columns = Columns::read(row, fields_of(&before), type_of, omissions, arena);
                Action::Write(key, operation, postcard::to_stdvec(&columns)?.into())
            }
            ("d", _) => Action::Delete(keyed(Vec::new())),
            ("t", _) => Action::Truncate { is_in_own_topic: is_own_topic(&self.stream, &source, database) },
            (op, after) => return Err(format!("its `op` is {op:?}, and its `after` is {after}").into()),
        };
        event.moves_watermark = !(op == "r" && commit.is_incremental);
        Ok(action)
    }
}

impl<R: DebeziumRows> Decode<Event<R::Key>> for Events<R> {
    fn decode(&self, message: Message<'_>) -> Result<Event<R::Key>, Error> {
        let Message { partition, offset, gap_end, .. } = message;
        let (timestamp_ms, spelling) = (message.timestamp_ms.unwrap_or(0), Spelling::of(message.key));
        let written_us = timestamp_ms.saturating_mul(1000);
        let mut event =
            Event::new(written_us, Arrival { partition, offset, timestamp_ms, written_us, spelling, gap_end });
        if self.format.skipped.contains(&(partition, offset)) {
            if let Ok(Some(Envelope { commit, .. })) = self.envelope_of(message, &Bump::new()) {
                (event.time_us, event.shape) = (commit.time_us, Some(Shape::Any));
            }
            return Ok(event);
        }
        event.action = self.action_of(message, &mut event).unwrap_or_else(|error| match message.key {
            Some(_) => Action::Unreadable(self.key_of(message, Database::Other, &Bump::new()).0, error.to_string()),
            None => self.halt(message, &format!("it may be a truncation, but {error}")),
        });
        Ok(event)
    }

    fn decode_row(&self, row: Row<'_>) -> Result<Event<R::Key>, Error> {
        let names = [row.key_columns(), &self.format.export_key].into_iter().find(|it| !it.is_empty());
        let names = names.ok_or("say which columns have the table's primary key, with --key STREAM=COLUMN")?;
        let key_column = |name: &String| {
            row.column(name).map(|it| Field(name.clone().into(), it.cell.clone())).ok_or_else(|| Misfit::missing(name))
        };
        let key = self.key_in(&Cell::Fields(names.iter().map(key_column).collect::<Result<_, _>>()?))?;
        let mut time_us = 0;
        if self.is_timed {
            let name = &self.format.export_time;
            let time = row.column(name).ok_or_else(|| {
                format!(
                    "it has no column `{name}`, for the time from which it holds; add one, or name another with \
                     Debezium::export_time"
                )
            })?;
            time_us = time.any_time_us().map_err(|misfit| misfit.within(name))?;
        }
        // Every row is checked before the job runs. The command's time zone does not apply, since no live row has one.
        row.expect_fields(self.wanted.iter().map(String::as_str));
        self.rows.value(Row::new(row.cell, &Conventions::default()))?;
        let fields = Vec::from_iter(row.fields().map(|it| Field(it.name().into(), it.cell.clone())));
        let (type_of, arena) = (|name: &str| self.is_wanted(name).then_some(&Type::Plain), Bump::new());
        let columns = postcard::to_stdvec(&Columns::read(fields, &[], type_of, Omissions::None, &arena))?;
        let action = Action::Write(key, Operation::Export, columns.into());
        Ok(Event { action, moves_watermark: true, ..Event::new(time_us, Arrival::default()) })
    }

    fn is_changelog(&self) -> bool {
        true
    }

    /// The table must still hear of it: the tombstone of a counted deletion may come too late to be counted itself.
    fn as_counted(&self, event: Event<R::Key>) -> Option<Event<R::Key>> {
        Some(Event { is_counted: true, shape: None, ..event })
    }

    /// A backfill compares what the job makes of two rows, and not how their files spell them.
    fn json_of(&self, event: &Event<R::Key>) -> Option<Vec<u8>> {
        let Action::Write(key, _, columns) = &event.action else { return None };
        let filled = postcard::from_bytes::<Columns<'_>>(columns).ok()?.fill(Earlier::Unknown).ok()?;
        let value = self.rows.value(Row::new(&filled.row, &Conventions::default())).ok();
        serde_json::to_vec(&Change { key, value, time_us: event.time_us }).ok()
    }

    fn for_task(&self, schemas: &mut Schemas) -> Option<Self> {
        let format = Debezium { converter: self.format.converter.for_task(schemas), ..self.format.clone() };
        let events = Events::new(&self.stream, format, self.rows.clone(), self.wanted.clone(), self.is_timed);
        Some(Events { keys: schemas.of_keys(|schemas| self.keys.for_task(schemas)), ..events })
    }
}

//! A database's table, from the changes that Debezium writes. `docs/debezium.md` is the manual, and `journal/debezium.md`
//! says why it is more than a format.
//!
//! | module | job |
//! | --- | --- |
//! | `converter` | Takes a key or a value out of JSON or Avro, with the types that its schema gives |
//! | `types` | Turns Kafka Connect's numbers and bytes into decimals, dates and times |
//! | `commit` | Reads a change's time and its place in its database's log |
//! | `event` | Finds what a message or a row of an export says, which needs no state |
//! | `stages` | Sends each event to the shard that has its key |
//! | `table` | Drops repeats, and turns a truncation into deletions |
//! | `columns` | Fills in the columns that Debezium has left out as unchanged |
//! | `shape` | Stops the job if the table's key changes, or a column goes missing |
//! | `kept` | Is what a shard stores |

mod columns;
mod commit;
mod converter;
mod event;
mod kept;
mod shape;
mod stages;
mod table;
mod types;

use super::Row;
use super::row::{Cell, Conventions};
use crate::encoding::Data;
use crate::{Change, Error, Job, Stream, Watermarks};
use converter::Converter;
use event::Events;
pub(crate) use kept::{OBSTACLES, is_own_collection};
use std::collections::BTreeSet;
use std::marker::PhantomData;
use std::sync::Arc;
use table::Table;
use types::Type;

/// How Debezium writes one table's changes. See [`Job::debezium_source`].
#[derive(Clone)]
pub struct Debezium {
    converter: Converter,
    export_time: String,
    /// The columns of an export that have its keys, unless the command line names others.
    export_key: Vec<String>,
    /// Each is a partition and an offset.
    skipped: BTreeSet<(u32, u64)>,
    tables: Tables,
}

/// How many tables the job says that its topic has. A renamed table's messages look just like those of a second one.
#[derive(Clone, Copy, PartialEq)]
enum Tables {
    Unsaid,
    One,
    Several,
}

/// Makes a job's keys and values of a table's columns. A language that has no serde has its own.
#[doc(hidden)]
pub trait DebeziumRows: Send + Sync + 'static {
    type Key: Data;
    type Value: Data;
    /// What the stages that join the table are keyed by, and so what `tarn erase` is given.
    type JoinKey: Data;

    /// `row` has the columns of the primary key.
    fn key(&self, row: Row<'_>) -> Result<Self::Key, Error>;

    fn value(&self, row: Row<'_>) -> Result<Self::Value, Error>;

    /// The key of the row that those stages keep under `joined`, if a row could have it.
    fn key_of_joined(&self, joined: Self::JoinKey) -> Option<Self::Key>;
}

struct WithSerde<K, V>(PhantomData<fn() -> (K, V)>);

impl<K: Data, V: Data> DebeziumRows for WithSerde<K, V> {
    type Key = K;
    type Value = V;
    type JoinKey = K;

    fn key(&self, row: Row<'_>) -> Result<K, Error> {
        row.as_key(|row| row.parse())
    }

    fn value(&self, row: Row<'_>) -> Result<V, Error> {
        row.parse()
    }

    fn key_of_joined(&self, joined: K) -> Option<K> {
        Some(joined)
    }
}

impl Row<'_> {
    /// Gives `read` the only column, or else all of them, for a tuple or a record.
    #[doc(hidden)]
    pub fn as_key<K>(self, read: impl Fn(Row<'_>) -> Result<K, Error>) -> Result<K, Error> {
        match self.cell {
            Cell::Fields(fields) if let [only] = &fields[..] => {
                read(self.at(&only.0, &only.1)).or_else(|error| read(self).map_err(|_| error))
            }
            _ => read(self),
        }
    }
}

impl Debezium {
    /// As Kafka Connect's `JsonConverter` writes them by default, each with its schema.
    pub fn json() -> Debezium {
        Debezium::with(Converter::json(None))
    }

    /// The same with `schemas.enable=false`. Nothing in such a message tells a date from a number, or a decimal from text.
    /// So `columns` lists those that Debezium encodes, with their types in the database, as in
    /// `"credit numeric(12, 2), born date"`. It may be empty. A column that older rows lack ends with `added`, as in
    /// `"born date added"`, unless the job's type has a field for it.
    pub fn json_without_schemas(columns: &str) -> Result<Debezium, Error> {
        Ok(Debezium::with(Converter::json(Some(Type::of_declared(columns)?))))
    }

    /// As an Avro converter writes them, keys too, in Confluent's wire format.
    #[cfg(feature = "avro")]
    pub fn avro(registry: &super::SchemaRegistry) -> Debezium {
        Debezium::with(Converter::Avro { registry: registry.clone(), decoders: None })
    }

    fn with(converter: Converter) -> Debezium {
        let (export_key, skipped) = Default::default();
        Debezium { converter, export_time: "timestamp".to_owned(), export_key, skipped, tables: Tables::Unsaid }
    }

    /// Says that the topic has one table, whatever names that has had. A truncation then deletes every earlier row.
    ///
    /// Without this or [`several_tables`](Self::several_tables), a truncation stops the job if it is in doubt which is so.
    #[must_use]
    pub fn one_table(self) -> Debezium {
        Debezium { tables: Tables::One, ..self }
    }

    /// Says that several tables are routed to the topic. A truncation then deletes only the rows that have its table's name.
    #[must_use]
    pub fn several_tables(self) -> Debezium {
        Debezium { tables: Tables::Several, ..self }
    }

    /// The same for a language that has the word `one` or `several`.
    #[doc(hidden)]
    pub fn tables(self, word: Option<&str>) -> Result<Debezium, Error> {
        match word {
            None => Ok(self),
            Some("one") => Ok(self.one_table()),
            Some("several") => Ok(self.several_tables()),
            Some(other) => Err(format!("a topic's tables are `one` or `several`, and not `{other}`").into()),
        }
    }

    /// Names the column of an export from whose time each row holds, if that is not `timestamp`. Only a backfill of a
    /// [timed source](Job::timed_debezium_source) reads it.
    #[must_use]
    pub fn export_time(self, column: &str) -> Debezium {
        Debezium { export_time: column.to_owned(), ..self }
    }

    /// For a language that declares the primary key, so that a backfill needs no `--key`.
    #[doc(hidden)]
    #[must_use]
    pub fn export_key(self, columns: Vec<String>) -> Debezium {
        Debezium { export_key: columns, ..self }
    }

    /// Passes over the message at this place, which has stopped the job. Whatever it would have changed stays as it is.
    #[must_use]
    pub fn skip(mut self, partition: u32, offset: u64) -> Debezium {
        self.skipped.insert((partition, offset));
        self
    }
}

impl Job {
    /// Reads the changes that Debezium writes of one table, as each key and its new row, or `None` if the row is gone. That
    /// is what [`join_table`](Stream::join_table) and [`broadcast`](Stream::broadcast) take.
    ///
    /// `K` is the type of the primary key's column, or a tuple or a struct for several. `V` takes columns by name, as it
    /// would [from a file](Row::parse), so a backfill reads a plain export of the table. Each row is whole, even if
    /// Debezium has left out a large column that did not change, and a truncation deletes every key.
    ///
    /// A row that does not fit `V` stops the job. If the job has dead letters, it becomes one, and its key is deleted.
    ///
    /// ```
    /// # use tarn::{Job, format::{Debezium, Json}, testing::TestRun};
    /// #[derive(Clone, serde::Serialize, serde::Deserialize)]
    /// struct Customer {
    ///     credit: String,
    /// }
    ///
    /// let job = Job::new("credit");
    /// let format = Debezium::json_without_schemas("credit numeric(12, 2)")?;
    /// job.debezium_source::<i64, Customer>("customers", "pg.public.customers", format).sink("out", Json);
    ///
    /// let mut run = TestRun::new(job, 1)?;
    /// let change = br#"{"op": "c", "after": {"id": 7, "credit": "AeJA"}, "source": {"ts_ms": 1800000000000}}"#;
    /// run.send("pg.public.customers", Some(br#"{"id": 7}"#), change);
    /// run.step()?;
    /// assert_eq!(run.take_text("out"), [r#"[7,{"credit":"1234.56"}]"#]);
    /// # Ok::<(), tarn::Error>(())
    /// ```
    pub fn debezium_source<K: Data, V: Data>(
        &self,
        name: &str,
        stream: &str,
        format: Debezium,
    ) -> Stream<(K, Option<V>)> {
        self.debezium_rows(name, stream, format, WithSerde(PhantomData), None).convert(|it| (it.key, it.value))
    }

    /// Like [`debezium_source`](Self::debezium_source), and gives each change the time of its commit. That is what
    /// [`join_as_of`](Stream::join_as_of) takes.
    pub fn timed_debezium_source<K: Data, V: Data>(
        &self,
        name: &str,
        stream: &str,
        format: Debezium,
        watermarks: Watermarks,
    ) -> Stream<Change<K, V>> {
        self.debezium_rows(name, stream, format, WithSerde(PhantomData), Some(watermarks))
    }

    #[doc(hidden)]
    pub fn debezium_rows<R: DebeziumRows>(
        &self,
        name: &str,
        stream: &str,
        format: Debezium,
        rows: R,
        watermarks: Option<Watermarks>,
    ) -> Stream<Change<R::Key, R::Value>> {
        let (rows, is_timed, tables) = (Arc::new(rows), watermarks.is_some(), format.tables);
        let wanted =
            Row::new(&Cell::Fields(Vec::new()), &Conventions::default()).fields_asked(|row| drop(rows.value(row)));
        let events = Events::new(stream, format, rows.clone(), wanted.clone(), is_timed);
        let events = match watermarks {
            Some(watermarks) => self.timed_source(name, stream, events, watermarks),
            None => self.source(name, stream, events),
        };
        stages::follow(events, name, Table { stream: stream.to_owned(), rows, is_timed, tables }, wanted)
    }
}

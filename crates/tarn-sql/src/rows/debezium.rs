//! A table whose rows change, as Debezium writes it. Each change is a row, and a deletion is one that has only its key.

use super::text::{Key, key_of, respell};
use super::{Row, Slot, Value, json, put};
use crate::meaning::Meaning;
use crate::refusal::{Refusal, Result, refuse};
use crate::syntax::UNNAMED;
use crate::syntax::table::{Column, Table};
use crate::types::Type;
use bytes::Bytes;
use serde_json::value::{RawValue, to_raw_value};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, OnceLock};
use tarn::format::{self, Debezium, DebeziumRows, Decode, SchemaRegistry};
use tarn::{Change, Error, Job, Stream, Watermarks};

#[derive(Clone)]
pub struct Changes {
    format: Debezium,
    /// Those of the primary key, in the order of their names.
    pub key: Vec<Column>,
    /// The same in the order of the table's first join, in which an operator gives them.
    pub join_key: Arc<OnceLock<Vec<Slot>>>,
    /// Every row has it but a deletion.
    pub exists: Slot,
}

/// What `CREATE TABLE` says beside the format.
#[derive(Default)]
pub struct Options {
    pub key: Vec<Column>,
    /// The place of the column that has the time of each commit.
    pub commit_time: Option<usize>,
    pub columns: Option<String>,
    pub skipped: Option<String>,
    pub tables: Option<String>,
}

struct Rows {
    keys: json::Reader,
    values: json::Reader,
    join_key: Arc<OnceLock<Vec<Slot>>>,
}

impl Changes {
    pub fn new(table: &Table, is_avro: bool, options: Options) -> Result<Changes> {
        let Options { mut key, commit_time, columns, skipped, tables } = options;
        if key.is_empty() {
            refuse!("a table from Debezium needs its PRIMARY KEY");
        }
        let Some(time) = commit_time.filter(|time| table.watermark.as_ref().is_some_and(|it| it.column == *time))
        else {
            refuse!(
                "a table from Debezium needs a column such as changed_at TIMESTAMP METADATA FROM 'source.timestamp', and a \
                 WATERMARK for that"
            )
        };
        let format = match columns {
            Some(_) if is_avro => refuse!("Avro has the types of all columns, so leave out debezium_columns"),
            None if is_avro => Debezium::avro(&SchemaRegistry::from_env().map_err(Refusal::new)?),
            _ => {
                columns.as_deref().map_or(Ok(Debezium::json()), Debezium::json_without_schemas).map_err(Refusal::new)?
            }
        };
        let format = format.tables(tables.as_deref()).map_err(Refusal::new)?;
        let mut places = skipped.iter().flat_map(|it| it.split(','));
        let format = places.try_fold(format, |format, place| {
            let (partition, offset) = place.trim().split_once(':')?;
            Some(format.skip(partition.parse().ok()?, offset.parse().ok()?))
        });
        let Some(format) = format else { refuse!("skip_messages must list partitions and offsets, like '0:17, 3:5'") };
        key.sort_by(|one, other| one.slot.id.cmp(&other.slot.id));
        let format = format.export_key(key.iter().map(|it| it.slot.name.to_string()).collect());
        let id = format!("{UNNAMED}exists");
        let exists = Slot::new(&id, &id, Type::Boolean, Meaning::of(&id, []));
        Ok(Changes {
            format: format.export_time(&table.columns[time].slot.name),
            key,
            join_key: Arc::default(),
            exists,
        })
    }

    pub fn source(&self, job: &Job, table: &Table, watermarks: Watermarks) -> Stream<Row> {
        let reader = |columns| json::Reader::new(Table { columns, ..Table::default() }.into());
        let mut columns = table.columns.clone();
        let time = columns.remove(table.watermark.as_ref().expect("it has been checked").column).slot.tag;
        let rows = Rows { keys: reader(self.key.clone()), values: reader(columns), join_key: self.join_key.clone() };
        let exists = self.exists.tag;
        let changes = job.debezium_rows(&table.name, &table.stream, self.format.clone(), rows, Some(watermarks));
        changes.convert(move |Change { key, value, time_us }| {
            let Ok(row) = Row::build::<Infallible>(|fields| {
                fields.extend_from_slice(value.as_ref().unwrap_or(&key));
                value.iter().for_each(|_| put(exists, Value::Word(1), fields));
                put(time, Value::Word(time_us as i64), fields);
                Ok(time_us)
            });
            row
        })
    }
}

impl DebeziumRows for Rows {
    type Key = Bytes;
    type Value = Bytes;
    type JoinKey = Key;

    fn key(&self, row: format::Row<'_>) -> Result<Bytes, Error> {
        Ok(self.keys.decode_row(row)?.fields)
    }

    fn value(&self, row: format::Row<'_>) -> Result<Bytes, Error> {
        Ok(self.values.decode_row(row)?.fields)
    }

    fn key_of_joined(&self, joined: Key) -> Option<Bytes> {
        let slots = self.join_key.get()?;
        let joined = respell(joined, slots).ok()?;
        let text = joined.as_deref()?;
        let values: Vec<Box<RawValue>> =
            if slots.len() == 1 { vec![to_raw_value(text).ok()?] } else { serde_json::from_str(text).ok()? };
        let fields = BTreeMap::from_iter(slots.iter().map(|it| &*it.name).zip(values));
        let row = self.keys.read(&serde_json::to_vec(&fields).ok()?).ok()?;
        // `07` would be read as 7, which the join does not take it for.
        (key_of(&row, slots) == joined).then_some(row.fields)
    }
}

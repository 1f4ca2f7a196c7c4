//! Parquet files, by way of Arrow's arrays.

use super::{Reader, Rows};
use anyhow::{Context, Result};
use arrow_array::cast::AsArray;
use arrow_array::types::*;
use arrow_array::{Array, StructArray};
use arrow_schema::{DataType, TimeUnit};
use parquet::arrow::arrow_reader::ParquetRecordBatchReader;
use std::borrow::Cow;
use std::fs::File;
use tarn::backfill::{Cell, Field};

struct ParquetFile {
    batches: ParquetRecordBatchReader,
    rows_read: u64,
    row_count: u64,
    /// Spark's timestamps are instants, but their type does not say so.
    has_int96: bool,
}

pub(super) fn open(file: File) -> Result<Box<dyn Reader>> {
    let metadata = tarn_savepoint::metadata_of(&file)?;
    let has_int96 =
        metadata.parquet_schema().columns().iter().any(|it| it.physical_type() == parquet::basic::Type::INT96);
    let (row_count, groups) =
        (metadata.metadata().file_metadata().num_rows() as u64, metadata.metadata().num_row_groups());
    let batches = tarn_savepoint::batches(file, metadata, (0..groups).collect())?;
    Ok(Box::new(ParquetFile { batches, rows_read: 0, row_count, has_int96 }))
}

impl Reader for ParquetFile {
    fn read(&mut self, rows: &mut Rows<'_>) -> Result<bool> {
        let Some(batch) = self.batches.next() else { return Ok(false) };
        let batch = batch.with_context(|| format!("it is damaged at or after row {}", self.rows_read + 1))?;
        let batch = StructArray::from(batch);
        for index in 0..batch.len() {
            self.rows_read += 1;
            rows.push(self.rows_read, self.cell_of(&batch, index))?;
        }
        Ok(true)
    }

    fn share_read(&self) -> f64 {
        self.rows_read as f64 / self.row_count.max(1) as f64
    }

    fn unit(&self) -> &'static str {
        "row"
    }
}

impl ParquetFile {
    fn cell_of<'a>(&self, array: &'a dyn Array, index: usize) -> Cell<'a> {
        macro_rules! value {
            ($type:ty) => {
                array.as_primitive::<$type>().value(index).into()
            };
        }
        macro_rules! time_of_day {
            ($type:ty) => {
                array
                    .as_primitive::<$type>()
                    .value_as_time(index)
                    .map_or(Cell::Null, |it| Cell::Text(it.to_string().into()))
            };
        }
        match array.data_type() {
            _ if array.is_null(index) => Cell::Null,
            DataType::Null => Cell::Null,
            DataType::Boolean => Cell::Boolean(array.as_boolean().value(index)),
            DataType::Int8 => Cell::Integer(value!(Int8Type)),
            DataType::Int16 => Cell::Integer(value!(Int16Type)),
            DataType::Int32 => Cell::Integer(value!(Int32Type)),
            DataType::Int64 => Cell::Integer(value!(Int64Type)),
            DataType::UInt8 => Cell::Integer(value!(UInt8Type)),
            DataType::UInt16 => Cell::Integer(value!(UInt16Type)),
            DataType::UInt32 => Cell::Integer(value!(UInt32Type)),
            DataType::UInt64 => Cell::Integer(value!(UInt64Type)),
            DataType::Float16 => Cell::Float(value!(Float16Type)),
            DataType::Float32 => Cell::Float(value!(Float32Type)),
            DataType::Float64 => Cell::Float(array.as_primitive::<Float64Type>().value(index)),
            DataType::Decimal32(..) => Cell::Decimal(array.as_primitive::<Decimal32Type>().value_as_string(index)),
            DataType::Decimal64(..) => Cell::Decimal(array.as_primitive::<Decimal64Type>().value_as_string(index)),
            DataType::Decimal128(..) => Cell::Decimal(array.as_primitive::<Decimal128Type>().value_as_string(index)),
            DataType::Decimal256(..) => Cell::Decimal(array.as_primitive::<Decimal256Type>().value_as_string(index)),
            DataType::Utf8 => Cell::Text(array.as_string::<i32>().value(index).into()),
            DataType::Binary => Cell::Bytes(array.as_binary::<i32>().value(index)),
            DataType::FixedSizeBinary(_) => {
                let bytes = array.as_fixed_size_binary().value(index);
                bytes.try_into().map_or(Cell::Bytes(bytes), Cell::Uuid)
            }
            DataType::Date32 => Cell::Date(array.as_primitive::<Date32Type>().value(index)),
            DataType::Time32(TimeUnit::Millisecond) => time_of_day!(Time32MillisecondType),
            DataType::Time64(TimeUnit::Microsecond) => time_of_day!(Time64MicrosecondType),
            DataType::Time64(TimeUnit::Nanosecond) => time_of_day!(Time64NanosecondType),
            DataType::Timestamp(unit, zone) => {
                let (count, unit_ns): (i128, i128) = match unit {
                    TimeUnit::Second => (value!(TimestampSecondType), 1_000_000_000),
                    TimeUnit::Millisecond => (value!(TimestampMillisecondType), 1_000_000),
                    TimeUnit::Microsecond => (value!(TimestampMicrosecondType), 1000),
                    TimeUnit::Nanosecond => (value!(TimestampNanosecondType), 1),
                };
                let is_instant = zone.is_some() || self.has_int96 && unit_ns == 1;
                if is_instant { Cell::Instant(count * unit_ns) } else { Cell::LocalTime(count * unit_ns) }
            }
            DataType::List(_) => {
                let list = array.as_list::<i32>();
                let items = list.value_offsets()[index]..list.value_offsets()[index + 1];
                Cell::List(items.map(|item| self.cell_of(list.values(), item as usize)).collect())
            }
            DataType::Struct(fields) => {
                let columns = fields.iter().zip(array.as_struct().columns());
                Cell::Fields(columns.map(|(field, it)| Field(field.name().into(), self.cell_of(it, index))).collect())
            }
            DataType::Map(..) => {
                let map = array.as_map();
                let entry = |at: i32| {
                    let key = name_of(self.cell_of(map.keys(), at as usize))?;
                    Some(Field(key, self.cell_of(map.values(), at as usize)))
                };
                let entries: Option<_> =
                    (map.value_offsets()[index]..map.value_offsets()[index + 1]).map(entry).collect();
                entries.map_or_else(|| Cell::Unreadable(array.data_type().to_string()), Cell::Fields)
            }
            other => Cell::Unreadable(other.to_string()),
        }
    }
}

/// A map's key as JSON would have it.
fn name_of(key: Cell<'_>) -> Option<Cow<'_, str>> {
    match key {
        Cell::Text(text) => Some(text),
        Cell::Integer(number) => Some(number.to_string().into()),
        _ => None,
    }
}

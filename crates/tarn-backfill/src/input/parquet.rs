//! Parquet files, by way of Arrow's arrays.

use super::{Reader, Rows};
use anyhow::{Context, Result, ensure};
use arrow_array::cast::AsArray;
use arrow_array::types::*;
use arrow_array::{Array, StructArray};
use arrow_schema::{DataType, FieldRef, Schema, TimeUnit};
use base64::prelude::{BASE64_STANDARD, Engine};
use parquet::arrow::ARROW_SCHEMA_META_KEY;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::basic::{Compression, ConvertedType, LogicalType, Type};
use parquet::file::metadata::FileMetaData;
use parquet::schema::types::ColumnDescPtr;
use std::borrow::Cow;
use std::fs::File;
use std::sync::Arc;
use tarn::backfill::wire::Columns;
use tarn::backfill::{Cell, Field};
use tarn_savepoint::{Batches, Calendar};

struct ParquetFile {
    batches: Batches,
    rows_read: u64,
    row_count: u64,
    notes: Notes,
}

/// What a file says of a column, or of a part of one, that its plain Arrow type does not.
#[derive(Default)]
struct Notes {
    is_uuid: bool,
    is_json: bool,
    /// Spark's timestamps are instants, but their type does not say so.
    is_instant: bool,
    has_old_calendar: bool,
    /// For integers that are durations.
    unit: Option<TimeUnit>,
    /// For timestamps whose writer has noted a zone.
    offset_at: Option<Box<dyn Fn(i128) -> Option<i32> + Send>>,
    parts: Vec<Notes>,
}

pub(super) fn open(file: File) -> Result<Box<dyn Reader>> {
    let mut metadata = tarn_savepoint::metadata_of(&file).context("it is no sound Parquet file")?;
    let footer = metadata.metadata().clone();
    let mut chunks = footer.row_groups().iter().flat_map(|group| group.columns());
    ensure!(chunks.all(|it| it.compression() != Compression::LZO), "it is compressed with LZO; use any other codec");

    let whole = |metadata: &ArrowReaderMetadata| DataType::Struct(metadata.schema().fields().clone());
    let (mut plain, written) = (whole(&metadata), written_type(footer.file_metadata()));
    let mut leaves = footer.file_metadata().schema_descr().columns().iter().enumerate();
    let notes = Notes::of(&mut plain, written.as_ref(), &mut leaves, &file, Calendar::of(footer.file_metadata()))?;
    if let Some(DataType::Struct(fields)) = Some(plain).filter(|plain| *plain != whole(&metadata)) {
        let options = ArrowReaderOptions::new().with_schema(Schema::new(fields).into());
        metadata = ArrowReaderMetadata::try_new(footer.clone(), options)?;
    }
    let batches = tarn_savepoint::batches(file, metadata, (0..footer.num_row_groups()).collect())?;
    Ok(Box::new(ParquetFile { batches, rows_read: 0, row_count: footer.file_metadata().num_rows() as u64, notes }))
}

/// The rows' type as their writer had it. The Parquet library's own reading drops a zone if the unit has been changed.
fn written_type(footer: &FileMetaData) -> Option<DataType> {
    let note = footer.key_value_metadata()?.iter().find(|note| note.key == ARROW_SCHEMA_META_KEY)?;
    let encoded = BASE64_STANDARD.decode(note.value.as_ref()?).ok()?;
    Some(DataType::Struct(arrow_ipc::convert::try_schema_from_ipc_buffer(&encoded).ok()?.fields))
}

fn nanoseconds_in(unit: TimeUnit) -> i128 {
    match unit {
        TimeUnit::Second => 1_000_000_000,
        TimeUnit::Millisecond => 1_000_000,
        TimeUnit::Microsecond => 1000,
        TimeUnit::Nanosecond => 1,
    }
}

impl Notes {
    /// Takes the next of the file's `leaves` for each of this type's. It gives `plain` a coarser unit where a time needs one.
    fn of(
        plain: &mut DataType,
        written: Option<&DataType>,
        leaves: &mut dyn Iterator<Item = (usize, &ColumnDescPtr)>,
        file: &File,
        calendar: Calendar,
    ) -> Result<Notes> {
        let (mut notes, mut parts) = (Notes::default(), parts_of(plain).to_vec());
        for (index, part) in parts.iter_mut().enumerate() {
            let (mut kind, written) = (part.data_type().clone(), written.and_then(|it| parts_of(it).get(index)));
            notes.parts.push(Notes::of(&mut kind, written.map(|it| it.data_type()), leaves, file, calendar)?);
            Arc::make_mut(part).set_data_type(kind);
        }
        match plain {
            DataType::Struct(fields) => *fields = parts.into(),
            DataType::List(item) | DataType::Map(item, _) => *item = parts.remove(0),
            _ => {
                let (index, leaf) = leaves.next().context("its schema has too few columns")?;
                let written = written.map(|it| if let DataType::Dictionary(_, values) = it { &**values } else { it });
                notes.is_uuid = leaf.logical_type_ref() == Some(&LogicalType::Uuid);
                notes.is_json = leaf.converted_type() == ConvertedType::JSON;
                notes.unit = if let Some(DataType::Duration(unit)) = written { Some(*unit) } else { None };
                let is_int96 = leaf.physical_type() == Type::INT96;
                notes.has_old_calendar = calendar.is_old(is_int96);
                notes.is_instant = is_int96 && !matches!(written, Some(DataType::Timestamp(_, None)));
                if is_int96 && exceeds_nanoseconds(file, index).context("it is damaged")? {
                    *plain = DataType::Timestamp(TimeUnit::Microsecond, None);
                }
                if let Some(DataType::Timestamp(_, Some(zone))) = written {
                    let unknown = || format!("its column {} is in the zone {zone:?}, which is unknown", leaf.path());
                    notes.offset_at = Some(Box::new(tarn::backfill::offsets_in(zone).with_context(unknown)?));
                }
            }
        }
        Ok(notes)
    }
}

fn parts_of(kind: &DataType) -> &[FieldRef] {
    match kind {
        DataType::Struct(fields) => fields,
        DataType::List(item)
        | DataType::LargeList(item)
        | DataType::FixedSizeList(item, _)
        | DataType::Map(item, _) => std::slice::from_ref(item),
        _ => &[],
    }
}

/// Whether this INT96 column has a time that 64 bits of nanoseconds cannot hold. Arrow would wrap that around.
fn exceeds_nanoseconds(file: &File, column: usize) -> Result<bool> {
    use parquet::file::reader::{FileReader, SerializedFileReader};
    let reader = SerializedFileReader::new(file.try_clone()?)?;
    for group in 0..reader.num_row_groups() {
        let column = reader.get_row_group(group)?.get_column_reader(column)?;
        let mut column = parquet::column::reader::get_typed_column_reader::<parquet::data_type::Int96Type>(column);
        loop {
            let (mut times, mut depths, mut repeats) = (Vec::new(), Vec::new(), Vec::new());
            if column.read_records(8192, Some(&mut depths), Some(&mut repeats), &mut times)?.0 == 0 {
                break;
            }
            if times.iter().any(|time| time.to_seconds().abs() >= i64::MAX / 1_000_000_000) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

impl Reader for ParquetFile {
    fn read(&mut self, rows: &mut Rows<'_>) -> Result<bool> {
        let Some(batch) = self.batches.next() else { return Ok(false) };
        let batch = batch.with_context(|| format!("it is damaged at or after row {}", self.rows_read + 1))?;
        let batch = StructArray::from(batch);
        for index in 0..batch.len() {
            self.rows_read += 1;
            rows.push(self.rows_read, self.notes.cell_of(&batch, index))?;
        }
        Ok(true)
    }

    fn share_read(&self) -> f64 {
        self.rows_read as f64 / self.row_count.max(1) as f64
    }

    fn unit(&self) -> &'static str {
        "row"
    }

    fn columns(&self) -> Columns {
        Columns::InSchema
    }
}

impl Notes {
    fn cell_of<'a>(&self, array: &'a dyn Array, index: usize) -> Cell<'a> {
        macro_rules! value {
            ($type:ty) => {
                array.as_primitive::<$type>().value(index).into()
            };
        }
        macro_rules! time_of_day {
            ($type:ty) => {
                array.as_primitive::<$type>().value_as_time(index).map_or_else(
                    || Cell::Unreadable("Time, beyond the day,".into()),
                    |it| Cell::Text(it.to_string().into()),
                )
            };
        }
        match array.data_type() {
            _ if array.is_null(index) => Cell::Null,
            _ if self.has_old_calendar && Calendar::doubts(array, index) => {
                Cell::Unreadable(format!("{}, {},", array.data_type(), Calendar::DOUBT))
            }
            DataType::Null => Cell::Null,
            DataType::Boolean => Cell::Boolean(array.as_boolean().value(index)),
            DataType::Int8 => Cell::Integer(value!(Int8Type)),
            DataType::Int16 => Cell::Integer(value!(Int16Type)),
            DataType::Int32 => Cell::Integer(value!(Int32Type)),
            DataType::Int64 if let Some(unit) = self.unit => {
                Cell::Duration(i128::from(array.as_primitive::<Int64Type>().value(index)) * nanoseconds_in(unit))
            }
            DataType::Int64 => Cell::Integer(value!(Int64Type)),
            DataType::UInt8 => Cell::Integer(value!(UInt8Type)),
            DataType::UInt16 => Cell::Integer(value!(UInt16Type)),
            DataType::UInt32 => Cell::Integer(value!(UInt32Type)),
            DataType::UInt64 => Cell::Integer(value!(UInt64Type)),
            DataType::Float16 => Cell::Float(value!(Float16Type)),
            DataType::Float32 => Cell::Float(tarn_columns::widened(array.as_primitive::<Float32Type>().value(index))),
            DataType::Float64 => Cell::Float(array.as_primitive::<Float64Type>().value(index)),
            DataType::Decimal32(..) => Cell::Decimal(array.as_primitive::<Decimal32Type>().value_as_string(index)),
            DataType::Decimal64(..) => Cell::Decimal(array.as_primitive::<Decimal64Type>().value_as_string(index)),
            DataType::Decimal128(..) => Cell::Decimal(array.as_primitive::<Decimal128Type>().value_as_string(index)),
            DataType::Decimal256(..) => Cell::Decimal(array.as_primitive::<Decimal256Type>().value_as_string(index)),
            DataType::Utf8 if self.is_json => Cell::Json(array.as_string::<i32>().value(index).into()),
            DataType::Utf8 => Cell::Text(array.as_string::<i32>().value(index).into()),
            DataType::Binary => Cell::Bytes(array.as_binary::<i32>().value(index)),
            DataType::FixedSizeBinary(_) => {
                let bytes = array.as_fixed_size_binary().value(index);
                bytes.try_into().ok().filter(|_| self.is_uuid).map_or(Cell::Bytes(bytes), Cell::Uuid)
            }
            DataType::Date32 => Cell::Date(array.as_primitive::<Date32Type>().value(index)),
            DataType::Time32(TimeUnit::Millisecond) => time_of_day!(Time32MillisecondType),
            DataType::Time64(TimeUnit::Microsecond) => time_of_day!(Time64MicrosecondType),
            DataType::Time64(TimeUnit::Nanosecond) => time_of_day!(Time64NanosecondType),
            DataType::Timestamp(unit, zone) => {
                let count: i128 = match unit {
                    TimeUnit::Second => value!(TimestampSecondType),
                    TimeUnit::Millisecond => value!(TimestampMillisecondType),
                    TimeUnit::Microsecond => value!(TimestampMicrosecondType),
                    TimeUnit::Nanosecond => value!(TimestampNanosecondType),
                };
                let time_ns = count * nanoseconds_in(*unit);
                match self.offset_at.as_ref().and_then(|offset_at| offset_at(time_ns)) {
                    Some(offset_s) => Cell::Zoned(time_ns, offset_s),
                    None if zone.is_some() || self.is_instant => Cell::Instant(time_ns),
                    None => Cell::LocalTime(time_ns),
                }
            }
            DataType::List(_) => {
                let list = array.as_list::<i32>();
                let items = list.value_offsets()[index]..list.value_offsets()[index + 1];
                Cell::List(items.map(|item| self.parts[0].cell_of(list.values(), item as usize)).collect())
            }
            DataType::Struct(fields) => {
                let cells = self.parts.iter().zip(array.as_struct().columns()).map(|(its, it)| its.cell_of(it, index));
                Cell::Fields(fields.iter().zip(cells).map(|(field, cell)| Field(field.name().into(), cell)).collect())
            }
            DataType::Map(..) => {
                let (map, pair) = (array.as_map(), &self.parts[0].parts);
                let entry = |at: i32| {
                    let key = name_of(pair[0].cell_of(map.keys(), at as usize))?;
                    Some(Field(key, pair[1].cell_of(map.values(), at as usize)))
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

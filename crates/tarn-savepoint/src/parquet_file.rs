//! Reads all the rows of a Parquet file, or fails. The library checks pages' checksums, and none of the counts of rows.

use anyhow::{Result, anyhow, ensure};
use arrow_array::RecordBatch;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder,
};
use parquet::file::metadata::{FileMetaData, ParquetMetaData, ParquetMetaDataReader, RowGroupMetaData};
use parquet::file::reader::ChunkReader;

/// About how much of a file is decoded at a time.
const BATCH_BYTES: i64 = 512 << 10;
/// A dictionary may make rows far larger than they are in the file.
const BATCH_ROWS_MAX: i64 = 4096;

/// The rows of some row groups. It ends with an error unless they are as many as the groups say.
pub struct Batches {
    reader: Option<ParquetRecordBatchReader>,
    rows_read: i64,
    row_count: i64,
}

fn rows_in<'a>(groups: impl IntoIterator<Item = &'a RowGroupMetaData>) -> i64 {
    groups.into_iter().map(RowGroupMetaData::num_rows).fold(0, i64::saturating_add)
}

/// A file's footer, with the total of its row groups. Some writers leave their own total at 0.
pub fn metadata_of(file: &impl ChunkReader) -> Result<ArrowReaderMetadata> {
    let written = ParquetMetaDataReader::new().parse_and_finish(file)?;
    let (head, row_count) = (written.file_metadata(), rows_in(written.row_groups()));
    let total = head.num_rows();
    ensure!(total <= row_count, "its footer counts {total} rows, and its row groups have only {row_count}");
    for group in written.row_groups() {
        let is_empty = group.num_rows() == 0 && group.columns().iter().all(|it| it.num_values() == 0);
        ensure!(group.num_rows() > 0 || is_empty, "a row group that has values counts {} rows", group.num_rows());
    }
    let head = FileMetaData::new(
        head.version(),
        row_count,
        head.created_by().map(str::to_owned),
        head.key_value_metadata().cloned(),
        head.schema_descr_ptr(),
        head.column_orders().cloned(),
    );
    let footer = ParquetMetaData::new(head, written.into_builder().take_row_groups());
    // Without the writer's own notes on Arrow types, each of Parquet's types is read in one way only.
    Ok(ArrowReaderMetadata::try_new(footer.into(), ArrowReaderOptions::new().with_skip_arrow_metadata(true))?)
}

/// Reads these row groups of a Parquet file, in batches of a bounded size.
pub fn batches(file: impl ChunkReader + 'static, metadata: ArrowReaderMetadata, groups: Vec<usize>) -> Result<Batches> {
    let sizes = groups.iter().map(|group| metadata.metadata().row_group(*group));
    let row_count = rows_in(sizes.clone());
    let row_bytes = sizes.map(|group| group.total_byte_size() / group.num_rows().max(1)).fold(1, i64::max);
    let rows = (BATCH_BYTES / row_bytes).clamp(1, BATCH_ROWS_MAX) as usize;
    let builder = ParquetRecordBatchReaderBuilder::new_with_metadata(file, metadata);
    let reader = builder.with_row_groups(groups).with_batch_size(rows).build()?;
    Ok(Batches { reader: Some(reader), rows_read: 0, row_count })
}

impl Iterator for Batches {
    type Item = Result<RecordBatch>;

    fn next(&mut self) -> Option<Result<RecordBatch>> {
        let Some(batch) = self.reader.as_mut()?.next() else {
            self.reader = None;
            let miscount =
                || anyhow!("its footer counts {} rows, and its pages have {}", self.row_count, self.rows_read);
            return (self.rows_read != self.row_count).then(|| Err(miscount()));
        };
        Some(batch.inspect(|it| self.rows_read += it.num_rows() as i64).map_err(Into::into))
    }
}

//! One task's Parquet files of one table.

use crate::manifest::{SavedFile, checksum};
use anyhow::Result;
use object_store::path::Path;
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use tarn::stored::Table;
use tarn_columns::{Layout, RowWriter};
use tarn_protocol::TaskId;

/// In bytes of stored cells. A batch stays in the processor's cache.
const BATCH_BYTES: usize = 512 << 10;
/// A file is written, and read back, whole and in memory.
const FILE_BYTES: usize = 32 << 20;

pub(super) struct Files {
    /// The start of their paths.
    stem: String,
    count: usize,
    rows: RowWriter,
    batch_bytes: usize,
    open: Option<ArrowWriter<Vec<u8>>>,
    file_bytes: usize,
    file_rows: u64,
}

impl Files {
    pub fn new(table: &Table, task: TaskId, layout: &Layout) -> Files {
        let folder = Path::from_iter([table.stage.clone(), table.contents.to_string()]);
        let (stem, rows) = (format!("{folder}/{:05}", task.0), RowWriter::new(layout));
        Files { stem, count: 0, rows, batch_bytes: 0, open: None, file_bytes: 0, file_rows: 0 }
    }

    /// Gives the file that this row has filled, if it has.
    pub fn push(&mut self, row: &[&[u8]]) -> Result<Option<(SavedFile, Vec<u8>)>> {
        self.rows.push(row);
        self.batch_bytes += row.iter().map(|cell| cell.len() + 1).sum::<usize>();
        if self.batch_bytes >= BATCH_BYTES {
            self.write_batch()?;
        }
        if self.file_bytes >= FILE_BYTES { self.close_file() } else { Ok(None) }
    }

    /// Gives the last file, if any rows are left.
    pub fn finish(mut self) -> Result<Option<(SavedFile, Vec<u8>)>> {
        if self.batch_bytes > 0 {
            self.write_batch()?;
        }
        self.close_file()
    }

    fn write_batch(&mut self) -> Result<()> {
        let batch = self.rows.take_batch()?;
        // Rows are in no order, so statistics would let no reader skip any. Keys are all different, and values mostly.
        let properties = WriterProperties::builder()
            .set_compression(Compression::SNAPPY)
            .set_statistics_enabled(EnabledStatistics::None)
            .set_dictionary_enabled(false);
        let start = || ArrowWriter::try_new(Vec::new(), self.rows.schema.clone(), Some(properties.build()));
        let writer = self.open.take().map_or_else(start, Ok)?;
        self.open.insert(writer).write(&batch)?;
        self.file_bytes += std::mem::take(&mut self.batch_bytes);
        self.file_rows += batch.num_rows() as u64;
        Ok(())
    }

    fn close_file(&mut self) -> Result<Option<(SavedFile, Vec<u8>)>> {
        let Some(bytes) = self.open.take().map(ArrowWriter::into_inner).transpose()? else { return Ok(None) };
        let (path, rows) = (format!("{}-{:05}.parquet", self.stem, self.count), std::mem::take(&mut self.file_rows));
        (self.count, self.file_bytes) = (self.count + 1, 0);
        Ok(Some((SavedFile { path, rows, size_bytes: bytes.len() as u64, checksum: checksum(&bytes) }, bytes)))
    }
}

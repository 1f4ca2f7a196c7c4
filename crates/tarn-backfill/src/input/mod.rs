//! Reads users' files as rows of [cells](Cell). What those are to be is for the job's types to say.

mod csv;
mod dialect;
mod listing;
mod parquet;
mod text;

pub(crate) use listing::find;

use crate::Progress;
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use std::collections::BTreeSet;
use std::fs::File;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::Read;
use std::mem::discriminant;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use tarn::backfill::wire::{Columns, Moment, Trial, entries, put_entry};
use tarn::backfill::{Cell, Field, is_spelling_of};

const CHUNK_BYTES: usize = 256 << 10;

/// Shows the source's format an encoded row.
pub(crate) type Try<'a> = &'a dyn Fn(&[u8]) -> Result<Trial>;

type Names = BTreeSet<String>;

pub(crate) struct InputFile {
    /// What people call it.
    name: String,
    path: PathBuf,
    pub size_bytes: u64,
    /// The columns that are in its path, as in `day=2030-01-31/part-0.parquet`.
    partition: Vec<Field<'static>>,
    /// See [`Order::null`](crate::Order::null).
    null: Option<String>,
}

/// Some rows of one file.
pub(crate) struct Chunk<'a> {
    file: &'a InputFile,
    /// What its places count.
    unit: &'static str,
    /// Of all the source's files.
    pub rows_before: u64,
    /// As [entries], whose serial numbers are their places in the file.
    pub rows: Bytes,
    /// If it starts its file, a row that has the file's columns.
    pub first: Option<(Columns, Bytes)>,
}

/// All of one source's rows.
pub(crate) struct Chunks<'a> {
    files: &'a [InputFile],
    /// That of the first file, and how many of its bytes have been reported as read.
    open: Option<(Box<dyn Reader>, u64)>,
    row_count: u64,
    /// See [`message_columns`].
    message_columns: &'a Names,
    progress: Option<&'a dyn Progress>,
}

trait Reader: Send {
    /// Adds some rows, and gives false if there were none left.
    fn read(&mut self, rows: &mut Rows<'_>) -> Result<bool>;

    /// From 0 to 1.
    fn share_read(&self) -> f64;

    /// What the places of its rows count.
    fn unit(&self) -> &'static str;

    fn columns(&self) -> Columns;

    /// The line that it has taken for a header, if any.
    fn header(&self) -> &[String] {
        &[]
    }
}

/// A chunk that is being read.
#[derive(Default)]
struct Rows<'a> {
    partition: &'a [Field<'static>],
    /// A row that has only these columns, and not `value`, has a null there.
    message_columns: Option<&'a Names>,
    try_row: Option<Try<'a>>,
    entries: Vec<u8>,
    count: u64,
    encoded: Vec<u8>,
}

impl InputFile {
    fn open(&self) -> Result<Box<dyn Reader>> {
        ensure!(!self.name.contains(crate::output::UNFINISHED), "it marks the output of a backfill that has not ended");
        let file = File::open(&self.path)?;
        match magic_of(&file)? == *b"PAR1" || self.name.ends_with(".parquet") {
            true => parquet::open(file),
            false => text::open(file, &self.name, self.null.as_deref()),
        }
    }

    /// Any error is left for the reader to report.
    fn is_empty(&self) -> bool {
        let read = || anyhow::Ok(text::decompressed(File::open(&self.path)?)?.read(&mut [0])?);
        read().is_ok_and(|count| count == 0)
    }
}

fn magic_of(file: &File) -> Result<[u8; 4]> {
    let mut magic = [0; 4];
    file.read_at(&mut magic, 0)?;
    Ok(magic)
}

/// The columns of the lines of JSON that have their message's value in a column `value`. Many writers of JSON leave a null
/// out, so a deletion has no such column, and only those lines show that it is one: it has no column that they lack.
///
/// A mistake in the files is left for the reading of all rows to report.
pub(crate) fn message_columns(files: &[InputFile], try_row: Try<'_>) -> Result<Names> {
    let (none, mut found, mut tried) = (Names::new(), Names::new(), BTreeSet::new());
    for file in files.chunks(1) {
        let mut chunks = Chunks::new(file, &none, None);
        while let Ok(Some(chunk)) = chunks.next(try_row) {
            if let Some((columns, row)) = &chunk.first {
                if *columns != Columns::InEachRow {
                    break;
                }
                if !try_row(row)?.seeks_value {
                    return Ok(Names::new());
                }
            }
            for (_, row) in entries(&chunk.rows) {
                let Cell::Fields(fields) = postcard::from_bytes(row)? else { continue };
                let Some(Field(_, value)) = fields.iter().find(|field| is_spelling_of(&field.0, "value")) else {
                    continue;
                };
                let names = Vec::from_iter(fields.iter().map(|field| &*field.0));
                // Lines of one form are read alike, so the job is asked once for each.
                let form = BuildHasherDefault::<DefaultHasher>::new().hash_one((&names, discriminant(value)));
                if names.iter().any(|name| !found.contains(*name)) && tried.insert(form) && try_row(row)?.takes_value {
                    found.extend(names.into_iter().chain(["timestamp"]).map(str::to_owned));
                }
            }
        }
    }
    Ok(found)
}

fn has_column(fields: &[Field<'_>], name: &str) -> bool {
    fields.iter().any(|field| is_spelling_of(&field.0, name))
}

impl<'a> Chunks<'a> {
    pub fn new(files: &'a [InputFile], message_columns: &'a Names, progress: Option<&'a dyn Progress>) -> Chunks<'a> {
        Chunks { files, open: None, row_count: 0, message_columns, progress }
    }

    pub fn next(&mut self, try_row: Try<'_>) -> Result<Option<Chunk<'a>>> {
        let Some(file) = self.files.first() else { return Ok(None) };
        let chunk = self.read(file, try_row).inspect_err(|_| self.end());
        chunk.map(Some).with_context(|| format!("cannot read {}", file.name))
    }

    fn read(&mut self, file: &'a InputFile, try_row: Try<'_>) -> Result<Chunk<'a>> {
        let starts_file = self.open.is_none();
        let (mut reader, reported_bytes) = self.open.take().map_or_else(|| file.open().map(|it| (it, 0)), Ok)?;
        let message_columns =
            Some(self.message_columns).filter(|it| !it.is_empty() && reader.columns() == Columns::InEachRow);
        let mut rows = Rows { partition: &file.partition, message_columns, try_row: Some(try_row), ..Rows::default() };
        let mut has_more = true;
        while has_more && rows.entries.len() < CHUNK_BYTES {
            has_more = reader.read(&mut rows)?;
        }
        let read_bytes = if has_more { (reader.share_read() * file.size_bytes as f64) as u64 } else { file.size_bytes };
        self.progress.inspect(|progress| progress.advance(read_bytes.saturating_sub(reported_bytes)));
        let first = match (entries(&rows.entries).next(), reader.header()) {
            _ if !starts_file => None,
            (Some((_, row)), _) => Some((reader.columns(), Bytes::copy_from_slice(row))),
            (None, []) => None,
            (None, header) => {
                let row = Cell::Fields(header.iter().map(|name| Field(name.into(), Cell::Null)).collect());
                Some((Columns::InOnlyLine, postcard::to_stdvec(&row)?.into()))
            }
        };
        let chunk = Chunk { file, unit: reader.unit(), rows_before: self.row_count, rows: rows.entries.into(), first };
        self.row_count += rows.count;
        (self.open, self.files) = (has_more.then_some((reader, read_bytes)), &self.files[usize::from(!has_more)..]);
        Ok(chunk)
    }

    /// Gives no more.
    pub fn end(&mut self) {
        self.files = &[];
    }
}

impl Chunk<'_> {
    pub fn file_name(&self) -> &str {
        &self.file.name
    }

    pub fn place_of(&self, index: usize) -> String {
        let place = entries(&self.rows).nth(index).map_or(0, |(moment, _)| moment.serial);
        format!("{}, {} {place}", self.file.name, self.unit)
    }
}

impl Rows<'_> {
    /// Adds the columns that the row only implies.
    fn encode(&mut self, mut row: Cell<'_>) -> Result<()> {
        if let Cell::Fields(fields) = &mut row {
            let is_message = |columns: &Names| fields.iter().all(|field| columns.contains(&*field.0));
            let value = self.message_columns.is_some_and(is_message).then(|| Field("value".into(), Cell::Null));
            for column in self.partition.iter().chain(&value) {
                if !has_column(fields, &column.0) {
                    fields.push(column.clone());
                }
            }
        }
        self.encoded.clear();
        Ok(postcard::to_io(&row, &mut self.encoded).map(drop)?)
    }

    /// Whether the job could make a record of this row.
    fn takes(&mut self, row: Cell<'_>) -> Result<bool> {
        self.encode(row)?;
        self.try_row.map_or(Ok(false), |try_row| Ok(try_row(&self.encoded)?.is_record))
    }

    fn push(&mut self, place: u64, row: Cell<'_>) -> Result<()> {
        self.encode(row)?;
        put_entry(Moment { serial: place, ..Moment::default() }, &self.encoded, &mut self.entries);
        self.count += 1;
        Ok(())
    }
}

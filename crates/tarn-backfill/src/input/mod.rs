//! Reads users' files as rows of [cells](Cell). What those are to be is for the job's types to say.

mod parquet;
mod text;

use crate::{Order, Progress};
use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use percent_encoding::percent_decode_str;
use std::collections::BTreeSet;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use tarn::backfill::wire::{Moment, Source, entries, put_entry};
use tarn::backfill::{Cell, Field};

const CHUNK_BYTES: usize = 256 << 10;
/// Spark and its kin keep their own notes in files whose names start with `_` or `.`.
const IN_FOLDER: &str = "**/[!_]*";

pub(crate) struct InputFile {
    /// What people call it.
    name: String,
    path: PathBuf,
    pub size_bytes: u64,
    /// The columns that are in its path, as in `day=2030-01-31/part-0.parquet`.
    partition: Vec<Field<'static>>,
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
}

/// All of one source's rows.
pub(crate) struct Chunks<'a> {
    files: &'a [InputFile],
    /// That of the first file, and how many of its bytes have been reported as read.
    open: Option<(Box<dyn Reader>, u64)>,
    row_count: u64,
    progress: &'a dyn Progress,
}

trait Reader: Send {
    /// Adds some rows, and gives false if there were none left.
    fn read(&mut self, rows: &mut Rows<'_>) -> Result<bool>;

    /// From 0 to 1.
    fn share_read(&self) -> f64;

    /// What the places of its rows count.
    fn unit(&self) -> &'static str;
}

/// A chunk that is being read.
#[derive(Default)]
struct Rows<'a> {
    partition: &'a [Field<'static>],
    entries: Vec<u8>,
    count: u64,
    encoded: Vec<u8>,
}

/// The source's files, in the order of their flags and then of their names. Those in a bucket are downloaded to `dir`.
pub(crate) fn find(order: &Order, source: &Source, dir: &Path) -> Result<Vec<InputFile>> {
    let (mut files, mut seen) = (Vec::new(), BTreeSet::new());
    for (number, (_, url)) in order.inputs.iter().enumerate().filter(|(_, (stream, _))| *stream == source.stream) {
        let found = tarn_savepoint::find_files(url, IN_FOLDER, &dir.join(format!("download-{number}")))?;
        for (name, path) in found {
            if let Some(folder) =
                name.split('/').find(|it| ["_temporary", "_delta_log"].contains(it) && !url.contains(it))
            {
                bail!(
                    "{url} has a folder {folder}, so some of its files are unfinished or out of date; export it afresh"
                );
            }
            let identity = if path.starts_with(dir) { name.clone().into() } else { path.canonicalize()? };
            ensure!(
                seen.insert(identity),
                "{name} is given twice for stream {:?}, and would count twice",
                source.stream
            );
            files.push(InputFile { size_bytes: path.metadata()?.len(), partition: partition_of(&name), name, path });
        }
    }
    // Spark writes some empty files among the others.
    if let Some(file) = files.first().filter(|_| files.iter().all(|file| file.size_bytes == 0)) {
        bail!("{} is empty, as after an export that has failed; a stream with no rows needs no --input", file.name);
    }
    Ok(files)
}

fn partition_of(name: &str) -> Vec<Field<'static>> {
    let decoded = |text| percent_decode_str(text).decode_utf8_lossy().into_owned().into();
    let cell = |text| {
        if ["__HIVE_DEFAULT_PARTITION__", "NULL"].contains(&text) { Cell::Null } else { Cell::Untyped(decoded(text)) }
    };
    let pairs = name.rsplit('/').skip(1).filter_map(|folder| folder.split_once('='));
    pairs.map(|(column, value)| Field(decoded(column), cell(value))).collect()
}

impl InputFile {
    fn open(&self) -> Result<Box<dyn Reader>> {
        ensure!(!self.name.contains(crate::output::UNFINISHED), "it marks the output of a backfill that has not ended");
        let (file, mut magic) = (File::open(&self.path)?, [0; 4]);
        file.read_at(&mut magic, 0)?;
        match magic == *b"PAR1" || self.name.ends_with(".parquet") {
            true => parquet::open(file).context("it is no sound Parquet file"),
            false => text::open(file, magic, &self.name),
        }
    }
}

impl<'a> Chunks<'a> {
    pub fn new(files: &'a [InputFile], progress: &'a dyn Progress) -> Chunks<'a> {
        Chunks { files, open: None, row_count: 0, progress }
    }

    pub fn next(&mut self) -> Result<Option<Chunk<'a>>> {
        let Some(file) = self.files.first() else { return Ok(None) };
        self.read(file).map(Some).inspect_err(|_| self.end()).with_context(|| format!("cannot read {}", file.name))
    }

    fn read(&mut self, file: &'a InputFile) -> Result<Chunk<'a>> {
        let (mut reader, reported_bytes) = self.open.take().map_or_else(|| file.open().map(|it| (it, 0)), Ok)?;
        let mut rows = Rows { partition: &file.partition, ..Rows::default() };
        let mut has_more = true;
        while has_more && rows.entries.len() < CHUNK_BYTES {
            has_more = reader.read(&mut rows)?;
        }
        let read_bytes = if has_more { (reader.share_read() * file.size_bytes as f64) as u64 } else { file.size_bytes };
        self.progress.advance(read_bytes.saturating_sub(reported_bytes));
        let chunk = Chunk { file, unit: reader.unit(), rows_before: self.row_count, rows: rows.entries.into() };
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
    pub fn place_of(&self, index: usize) -> String {
        let place = entries(&self.rows).nth(index).map_or(0, |(moment, _)| moment.serial);
        format!("{}, {} {place}", self.file.name, self.unit)
    }
}

impl Rows<'_> {
    fn push(&mut self, place: u64, mut row: Cell<'_>) -> Result<()> {
        if let Cell::Fields(fields) = &mut row {
            for column in self.partition {
                if fields.iter().all(|field| field.0 != column.0) {
                    fields.push(column.clone());
                }
            }
        }
        self.encoded.clear();
        postcard::to_io(&row, &mut self.encoded)?;
        put_entry(Moment { clock_us: 0, serial: place }, &self.encoded, &mut self.entries);
        self.count += 1;
        Ok(())
    }
}

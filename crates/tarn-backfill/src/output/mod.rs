//! What the job's sinks write. It waits in temporary files until the job has ended, and only then goes to users' folders.

mod columns;
mod kinds;

use crate::order::{check_names, find};
use crate::spool::{Block, Spool};
use crate::workers::Workers;
use crate::{FileFormat, Order, Progress};
use anyhow::{Result, bail, ensure};
use kinds::Kind;
use parking_lot::Mutex;
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use tarn::backfill::wire::DecimalField;
use tarn_connectors::local::packed;
use tarn_connectors::{Message, Written};
use tarn_plan::program::Plan;
use tarn_savepoint::Place;

/// The name of a file that is among the others until all are written. It has their ending, and no reader can parse it.
pub(crate) const UNFINISHED: &str = "UNFINISHED-BACKFILL";
/// Tools that wait for Spark's output look for this.
const FINISHED: &str = "_SUCCESS";
const BLOCK_BYTES: usize = 1 << 20;
/// A file is put together in memory.
const FILE_BLOCKS: usize = 64;

pub(crate) struct Outputs {
    plan: Plan,
    format: FileFormat,
    threads: usize,
    dead_letters: Option<String>,
    spool: Spool,
    /// By stream or table.
    all: BTreeMap<String, Output>,
}

#[derive(Default)]
struct Output {
    /// Unless its messages are only counted.
    place: Option<Place>,
    decimals: Vec<DecimalField>,
    row_count: u64,
    /// Of packed messages.
    blocks: Vec<Block>,
    open_block: Vec<u8>,
    /// The files that it has made in its place.
    made: Mutex<Vec<String>>,
}

impl FileFormat {
    fn name(self, stem: &str) -> String {
        format!("{stem}.{}", if self == FileFormat::Parquet { "parquet" } else { "jsonl" })
    }
}

impl Outputs {
    /// Checks that each place is free and can be written.
    pub fn new(order: &Order, Workers { plan, profile, .. }: &Workers) -> Result<Outputs> {
        let names = plan.outputs.iter().chain(plan.tables().map(|(_, table)| &table.name));
        let (names, mut all) = (Vec::from_iter(names.map(String::as_str)), BTreeMap::new());
        check_names("--output", &order.outputs, "output", &names)?;
        for name in names {
            let url = find(&order.outputs, name);
            if let Some(url) = url.filter(|url| [".csv", ".json", ".jsonl"].iter().any(|ending| url.ends_with(ending)))
            {
                bail!("--output takes a folder, and {url} looks like a file; --format chooses what is written there");
            }
            let decimals = profile.decimals.get(name).cloned().unwrap_or_default();
            let output = Output { place: url.map(Place::new).transpose()?, decimals, ..Output::default() };
            output.claim(order.format).map(|()| output.abandon())?;
            all.insert(name.to_owned(), output);
        }
        let (threads, dead_letters) = (order.parallelism as usize, profile.dead_letters.clone());
        Ok(Outputs { plan: plan.clone(), format: order.format, threads, dead_letters, spool: Spool::new()?, all })
    }

    /// Takes the messages of a task's sinks.
    pub fn add(&mut self, mut messages: &[u8]) -> Result<()> {
        while let Some(Written { stream, message }) = Written::take(&mut messages) {
            let name = self.plan.destination(stream).expect("the plan has every output");
            let output = self.all.get_mut(name).expect("the plan has every output");
            output.row_count += 1;
            if output.place.is_some() {
                packed::append(&mut output.open_block, message);
                output.spill(BLOCK_BYTES, &self.spool)?;
            } else if self.dead_letters.as_deref() == Some(name) {
                bail!(
                    "a record has failed, and would be missing from the result: {}. To go on without such records, give \
                     them a place with --output {name}=FOLDER",
                    String::from_utf8_lossy(message.value)
                );
            }
        }
        Ok(())
    }

    /// Writes all the files, and leaves each place marked as unfinished.
    pub fn write(&mut self, progress: &dyn Progress) -> Result<()> {
        let threads = rayon::ThreadPoolBuilder::new().num_threads(self.threads).build()?;
        // After a kill, an empty folder would pass for an output with no rows.
        self.all.values().try_for_each(|output| output.claim(self.format))?;
        for (name, output) in self.all.iter_mut().filter(|(_, output)| output.place.is_some()) {
            output.spill(1, &self.spool)?;
            progress.begin(&format!("writing {name}"), 2 * output.blocks.len() as u64);
            threads.install(|| output.write(self.format, &self.spool, progress))?;
        }
        Ok(())
    }

    pub fn abandon(&self) {
        self.all.values().for_each(Output::abandon);
    }

    /// Gives each output's name, its rows and its place.
    pub fn finish(self) -> Result<Vec<(String, u64, Option<String>)>> {
        for place in self.all.values().flat_map(|output| &output.place) {
            place.remove(&self.format.name(UNFINISHED))?;
            place.write(FINISHED, Vec::new())?;
        }
        Ok(self.all.into_iter().map(|(name, it)| (name, it.row_count, it.place.map(|place| place.url))).collect())
    }
}

impl Output {
    fn spill(&mut self, least_bytes: usize, spool: &Spool) -> Result<()> {
        if self.open_block.len() >= least_bytes {
            self.blocks.push(spool.write(&self.open_block)?);
            self.open_block.clear();
        }
        Ok(())
    }

    fn claim(&self, format: FileFormat) -> Result<()> {
        let Some(place) = &self.place else { return Ok(()) };
        if let Some(name) = place.list(1)?.first() {
            bail!(
                "{} exists already, and Tarn replaces no file; give --output a new or empty folder",
                place.address(name)
            );
        }
        let marker =
            format!("Backfill {:016x} is writing this folder, or was cut short.\n", RandomState::new().hash_one(()));
        self.create(format.name(UNFINISHED), marker.into())
    }

    fn create(&self, name: String, bytes: Vec<u8>) -> Result<()> {
        self.place.as_ref().expect("it has been claimed").create(&name, bytes)?;
        self.made.lock().push(name);
        Ok(())
    }

    /// The mark goes last, and stays if any other file does.
    fn abandon(&self) {
        let made = std::mem::take(&mut *self.made.lock());
        let _ = self.place.iter().try_for_each(|place| made.iter().rev().try_for_each(|name| place.remove(name)));
    }

    fn write(&self, format: FileFormat, spool: &Spool, progress: &dyn Progress) -> Result<()> {
        let read = |block: &Block| spool.read(*block).inspect(|_| progress.advance(1));
        // All files have the same columns, so every row has its say first.
        let kinds = self.blocks.par_iter().map(|block| anyhow::Ok(Kind::of_all(messages_in(&read(block)?))));
        let kind = kinds.try_reduce(|| Kind::Unknown, |one, other| Ok(one.and(other)))?.with_decimals(&self.decimals);
        ensure!(
            format == FileFormat::Parquet || kind != Kind::Bytes,
            "an output is not JSON, so it needs --format parquet"
        );
        self.blocks.par_chunks(FILE_BLOCKS).enumerate().try_for_each(|(number, blocks)| {
            let bytes = match format {
                FileFormat::Parquet => parquet_of(&kind, blocks.iter().map(read))?,
                FileFormat::JsonLines => lines_of(blocks.iter().map(read))?,
            };
            self.create(format.name(&format!("part-{number:05}")), bytes)
        })
    }
}

fn messages_in(mut block: &[u8]) -> impl Iterator<Item = Message<'_>> {
    std::iter::from_fn(move || packed::take(&mut block))
}

fn parquet_of(kind: &Kind, blocks: impl Iterator<Item = Result<Vec<u8>>>) -> Result<Vec<u8>> {
    // Features are mostly numbers that all differ, and their dictionaries would take longer than the rest of the writing.
    let properties =
        WriterProperties::builder().set_compression(Compression::SNAPPY).set_dictionary_enabled(false).build();
    let mut writer = ArrowWriter::try_new(Vec::new(), columns::batch_of(kind, &[])?.schema(), Some(properties))?;
    for block in blocks {
        writer.write(&columns::batch_of(kind, &Vec::from_iter(messages_in(&block?)))?)?;
    }
    Ok(writer.into_inner()?)
}

fn lines_of(blocks: impl Iterator<Item = Result<Vec<u8>>>) -> Result<Vec<u8>> {
    let mut lines = Vec::new();
    for block in blocks {
        for message in messages_in(&block?) {
            lines.extend(message.nullable_value().unwrap_or(b"null").iter().filter(|byte| **byte != b'\n'));
            lines.push(b'\n');
        }
    }
    Ok(lines)
}

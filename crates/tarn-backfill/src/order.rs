//! What the user has asked for, and whether that suits the job.

use crate::Progress;
use anyhow::{Result, bail, ensure};
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use tarn::backfill::wire::{Profile, Source, SourceKind, Stub, TimeIn, inexact_join};
use tarn_protocol::VertexId;

/// One backfill. Each pair is the two sides of a flag's `=`.
pub struct Order {
    /// Streams and their files.
    pub inputs: Vec<(String, String)>,
    /// Streams or tables, and their folders.
    pub outputs: Vec<(String, String)>,
    /// That of the outputs.
    pub format: FileFormat,
    /// Where the savepoint goes.
    pub save: Option<String>,
    /// Streams that are not timed, and the columns with their times.
    pub times: Vec<(String, String)>,
    /// Streams, and the columns with their keys.
    pub keys: Vec<(String, String)>,
    /// Streams, and the fields that tell their records apart.
    pub ids: Vec<(String, String)>,
    /// The streams in which the live job will read no record that the files have.
    pub without_overlap: Vec<String>,
    /// The tables whose rows may meet records of other times.
    pub inexact_joins: Vec<String>,
    /// Lookups and their answers.
    pub stubs: Vec<(String, String)>,
    /// The lookups that may make calls that write.
    pub writers: Vec<String>,
    /// That of the times that name none.
    pub zone: Option<String>,
    /// What CSV files have for a null.
    pub null: Option<String>,
    /// Rows from this time on are left to the live job.
    pub until_us: Option<u64>,
    /// The job's clock shows whole multiples of this.
    pub clock_step_us: u64,
    /// The watermark moves at least this often, by the records' times.
    pub watermark_step_us: u64,
    /// How many processes run the job.
    pub parallelism: u32,
    /// For state and sorting together.
    pub memory_bytes: u64,
}

/// How outputs are written.
#[derive(Clone, Copy, PartialEq)]
pub enum FileFormat {
    /// With a column for each field.
    Parquet,
    /// Each message's value on a line.
    JsonLines,
}

impl Order {
    /// Refuses two results in one folder, since a reader of either would take the other's files too.
    pub(crate) fn check_places(&self) -> Result<()> {
        let urls = Vec::from_iter(self.outputs.iter().map(|(_, url)| url).chain(&self.save));
        let paths = urls.iter().map(std::path::absolute).collect::<Result<Vec<PathBuf>, _>>()?;
        for (index, outer) in paths.iter().enumerate() {
            if let Some(inner) = (0..paths.len()).find(|other| *other != index && paths[*other].starts_with(outer)) {
                bail!("{} is within {}; give each --output and --save a folder of its own", urls[inner], urls[index]);
            }
        }
        Ok(())
    }

    pub(crate) fn check_against(&self, job: &Profile, progress: &dyn Progress) -> Result<()> {
        let streams = Vec::from_iter(job.sources.iter().map(|source| source.stream.as_str()));
        self.inputs
            .iter()
            .try_for_each(|input| check_names("--input", std::slice::from_ref(input), "input", &streams))?;
        check_names("--time", &self.times, "input", &streams)?;
        check_names("--key", &self.keys, "input", &streams)?;
        check_names("--id", &self.ids, "input", &streams)?;
        let alone = |names: &[String]| Vec::from_iter(names.iter().map(|it| (it.clone(), String::new())));
        check_names("--no-overlap", &alone(&self.without_overlap), "input", &streams)?;
        check_names("--inexact-join", &alone(&self.inexact_joins), "input", &streams)?;
        let lookups = Vec::from_iter(job.lookups.iter().map(String::as_str));
        check_names("--stub", &self.stubs, "lookup", &lookups)?;
        check_names("--allow-writes", &alone(&self.writers), "lookup", &lookups)?;
        if let Some(lookup) = self.writers.iter().find(|lookup| find(&self.stubs, lookup).is_some()) {
            bail!("lookup {lookup:?} has both --stub and --allow-writes; leave one of those out");
        }
        for source @ Source { stream, .. } in &job.sources {
            let has_column = find(&self.times, stream).is_some();
            ensure!(
                !has_column || source.timing.is_none(),
                "the job's code gives the times of stream {stream:?}, so leave out --time for it"
            );
            self.check_id(source)?;
            if !self.reads(source) {
                progress.note(&format!("stream {stream:?} has no --input, and counts as empty"));
            } else if source.timing.is_none() && !has_column && source.kind != SourceKind::Table {
                let remedy = format!("say which column has them, with --time {stream}=COLUMN");
                if let Some(stage) = &source.time_reader {
                    bail!("stage {stage:?} goes by times that the source of stream {stream:?} does not know; {remedy}");
                }
                ensure!(self.until_us.is_none(), "--until needs the times of stream {stream:?}; {remedy}");
                progress
                    .note(&format!("stream {stream:?} is read in the order of its files; if it has times, {remedy}"));
            }
        }
        for lookup in job.lookups.iter().filter(|lookup| find(&self.stubs, lookup).is_none()) {
            progress
                .note(&format!("lookup {lookup:?} calls its real service; --stub {lookup}=JSON would replace that"));
        }
        Ok(())
    }

    /// Refuses an `--id` that the live job would not go by.
    fn check_id(&self, source @ Source { stream, .. }: &Source) -> Result<()> {
        let why = match source.kind {
            _ if find(&self.ids, stream).is_none() => return Ok(()),
            SourceKind::Table => "only fills a table; its keys are given by --key".into(),
            SourceKind::Requests => "is an endpoint's, and goes by the id in the job's code; leave out --id".into(),
            _ if self.without_overlap.contains(stream) => "has --no-overlap too; leave one of those out".into(),
            _ if self.save.is_some() && !self.has_boundary(source) => {
                format!("has no times, which the live job needs too; give --time {stream}=FIELD")
            }
            _ => return Ok(()),
        };
        bail!("--id names stream {stream:?}, which {why}")
    }

    fn has_times(&self, source: &Source) -> bool {
        source.timing.is_some() || find(&self.times, &source.stream).is_some()
    }

    /// Whether the job's clock follows its rows. A table's times can be held against its records' only if those have any.
    pub(crate) fn replays_by_time(&self, source: &Source, job: &Profile) -> Result<bool> {
        if source.kind != SourceKind::Table || !self.has_times(source) {
            return Ok(self.has_times(source));
        }
        let meets = |it: &&Source| source.awaited_by.contains(&it.vertex) && it.kind != SourceKind::Table;
        let Some(untimed) = job.sources.iter().filter(meets).find(|it| self.reads(it) && !self.has_times(it)) else {
            return Ok(true);
        };
        let (table, untimed) = (&source.stream, &untimed.stream);
        ensure!(
            self.inexact_joins.contains(table),
            "stream {untimed:?} has no times, so table {table:?} would be loaded first, and every record would meet its last \
             rows. Give --time {untimed}=COLUMN. {}",
            inexact_join(table)
        );
        Ok(false)
    }

    /// See [`Setup::changing`](tarn::backfill::wire::Setup::changing).
    pub(crate) fn changing(&self, job: &Profile) -> Result<BTreeSet<VertexId>> {
        let mut changing = BTreeSet::new();
        for source in job.sources.iter().filter(|it| self.reads(it) && !self.inexact_joins.contains(&it.stream)) {
            changing.extend(self.replays_by_time(source, job)?.then_some(source.vertex));
        }
        Ok(changing)
    }

    pub(crate) fn untimed(&self, job: &Profile) -> BTreeSet<VertexId> {
        job.sources.iter().filter(|it| self.reads(it) && !self.has_times(it)).map(|it| it.vertex).collect()
    }

    /// Whether the live job is to skip the records of `source` that the backfill has counted.
    pub(crate) fn has_boundary(&self, source: &Source) -> bool {
        self.save.is_some()
            && self.has_times(source)
            && source.kind != SourceKind::Table
            && !self.without_overlap.contains(&source.stream)
    }

    pub(crate) fn reads(&self, source: &Source) -> bool {
        find(&self.inputs, &source.stream).is_some()
    }

    pub(crate) fn time_of(&self, source: &Source) -> Option<TimeIn> {
        let needs_boundary = self.has_boundary(source) && source.kind == SourceKind::Events;
        find(&self.times, &source.stream).map(str::to_owned).map(if needs_boundary {
            TimeIn::Field
        } else {
            TimeIn::Column
        })
    }

    pub(crate) fn key_columns(&self, job: &Profile) -> BTreeMap<String, Vec<String>> {
        let columns =
            |it: &Source| Some((it.stage.clone(), find(&self.keys, &it.stream)?.split(',').map(Into::into).collect()));
        job.sources.iter().filter_map(columns).collect()
    }

    pub(crate) fn stubs(&self, job: &Profile) -> BTreeMap<String, Stub> {
        let stub = |answer: &str| if answer == "timeout" { Stub::TimedOut } else { Stub::Answer(answer.into()) };
        let limited = job.lookups.iter().filter(|lookup| !self.writers.contains(lookup));
        limited.map(|lookup| (lookup.clone(), find(&self.stubs, lookup).map_or(Stub::ReadsOnly, stub))).collect()
    }
}

pub(crate) fn find<'a>(pairs: &'a [(String, String)], name: &str) -> Option<&'a str> {
    pairs.iter().find(|(it, _)| it == name).map(|(_, value)| value.as_str())
}

/// Checks that each pair names one of the `known`, and no two the same.
pub(crate) fn check_names(flag: &str, pairs: &[(String, String)], kind: &str, known: &[&str]) -> Result<()> {
    for (index, (name, _)) in pairs.iter().enumerate() {
        let all = if known.is_empty() { "none".into() } else { format!("\"{}\"", known.join("\", \"")) };
        ensure!(known.contains(&name.as_str()), "{flag} names {name:?}, which is no {kind} of the job; it has {all}");
        ensure!(find(&pairs[..index], name).is_none(), "{flag} names {name:?} twice; leave one out");
    }
    Ok(())
}

//! What `tarn backfill` and its workers tell each other, over a socket that is the worker's standard input.
//!
//! A worker first sends its [`Release`](tarn_plan::release::Release) as JSON, and a [`Profile`]. It then answers each [`Request`]
//! with a `Result` whose error is text.

pub use crate::format::row::Columns;

use crate::format::row::Cell;
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use tarn_protocol::{TaskId, Tick, VertexId, Watermark};

/// Records with more fields than this have a map in them.
const PATHS_MAX: usize = 1024;

/// What a backfill must know of a job.
#[derive(Serialize, Deserialize)]
pub struct Profile {
    pub sources: Vec<Source>,
    /// The names of its lookups.
    pub lookups: Vec<String>,
    /// The stream for them.
    pub dead_letters: Option<String>,
    /// By stream or table.
    pub decimals: BTreeMap<String, Vec<DecimalField>>,
}

/// A field of an output that is declared as a decimal.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct DecimalField {
    pub name: String,
    pub digits: u8,
    pub scale: u8,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Source {
    pub vertex: VertexId,
    pub stage: String,
    pub stream: String,
    pub kind: SourceKind,
    /// Sources of lower turns are loaded first.
    pub turn: u8,
    /// If it is timed.
    pub timing: Option<Timing>,
    /// A later stage that finds a time in its records.
    pub time_reader: Option<String>,
    /// Whether a later stage goes by the [read mark](Watermark::read_us).
    pub has_read_mark: bool,
    /// Whether its rows are only changes to a table or to broadcast state. They may be timed, unlike a [`SourceKind::Table`]'s.
    pub has_changes: bool,
    /// The sources that a live job starts only once it has loaded this one. For a table, those whose records meet it.
    pub awaited_by: BTreeSet<VertexId>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum SourceKind {
    Events,
    /// It only fills a table or broadcast state, so to read a row again does no harm.
    Table,
    /// An endpoint's. Each live request must be answered.
    Requests,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Timing {
    pub lag_us: u64,
    pub ahead_max_us: u64,
    pub is_made_up: bool,
    /// Whether a source of a later turn carries event time on from it.
    pub hands_over: bool,
}

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// Comes first. The answer is the JSON of the plan and of the description of the state, as a pair.
    Start(Setup),
    /// To check a file's columns, by its first row. The answer is perhaps a warning, or else why they do not fit.
    Bind { source: String, time: Option<TimeIn>, columns: Columns, row: Bytes },
    /// The answer is a [`Trial`].
    Try { source: String, time: Option<TimeIn>, row: Bytes },
    /// The answer is whether the row gives its record this field, or `None` if it is no record.
    HasId { source: String, time: Option<TimeIn>, row: Bytes, field: String },
    /// The answer is each row's [`Examined`] and their [`Fields`], or else the index of the first that does not fit and the reason.
    Examine { source: String, time: Option<TimeIn>, id_field: Option<String>, rows: Bytes },
    /// The answer is a [`Made`] for each.
    Run(Vec<Work>),
    /// To write the tasks' parts of the checkpoint `tick`. The boundaries go by the sources' vertices.
    Save { checkpoints: String, tick: Tick, boundaries: BTreeMap<VertexId, (Edge, Matching, Vec<KnownRow>)> },
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Setup {
    /// How many workers there are. Each has the tasks whose index leaves its number as the remainder.
    pub parallelism: u32,
    pub number: u32,
    pub instance: u64,
    pub memory_bytes: u64,
    /// When the backfill began, by the real clock.
    pub now_us: u64,
    /// The time of each row's moment is rounded up to a multiple of this, which is at least 1.
    pub clock_step_us: u64,
    /// The backfill's temporary folder. A worker removes it if the command dies.
    pub dir: PathBuf,
    /// That of the times that name none.
    pub zone: Option<String>,
    /// By the names of stages.
    pub key_columns: BTreeMap<String, Vec<String>>,
    pub stubs: BTreeMap<String, Stub>,
    /// The sources whose rows go by their times, and which a record must meet as they were at its own.
    pub changing: BTreeSet<VertexId>,
    /// Those that have rows with no times.
    pub untimed: BTreeSet<VertexId>,
}

/// How each refusal of a join ends.
pub fn inexact_join(stream: &str) -> String {
    format!("If records may meet its rows of other times, give --inexact-join {stream}")
}

/// What a lookup gets in place of a call.
#[derive(Clone, Serialize, Deserialize)]
pub enum Stub {
    /// As JSON.
    Answer(String),
    TimedOut,
    /// The service's answer if the call only reads, and otherwise the end of the backfill.
    ReadsOnly,
}

/// Where a source that is not timed has its times.
#[derive(Clone, Serialize, Deserialize)]
pub enum TimeIn {
    Column(String),
    /// Of the record, which a live job can see too.
    Field(String),
}

/// What a source's format makes of one row, which need not be in any file.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Trial {
    pub is_record: bool,
    /// Whether a column `value` could stand for the whole of a message's value.
    pub seeks_value: bool,
    /// Whether this row's does.
    pub takes_value: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Examined {
    pub time_us: u64,
    pub identity: u64,
    /// With an id field it is the hash of that, or 0 if the record has none.
    pub likeness: u64,
}

/// Where one source's files end. It is stored in that source's meta.
#[derive(Clone, Serialize, Deserialize)]
pub struct Edge {
    /// All rows from this time on are known.
    pub known_from_us: u64,
    /// The user says that the files have every record before this time.
    pub until_us: u64,
    /// The time of the latest row that is not from the far future.
    pub end_us: u64,
    /// That of the latest row of all.
    pub last_us: u64,
    /// When the backfill began, by the real clock.
    pub made_us: u64,
    /// Unless the source is timed.
    pub time_field: Option<String>,
    pub zone: Option<String>,
}

/// How a live record is compared with one source's rows. It is stored in that source's meta.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Matching {
    /// The time of the earliest row.
    pub first_us: u64,
    /// From this time on, the files may lack records that were not even late. It is stored, but no longer read.
    pub ragged_from_us: u64,
    /// Every row's time is a multiple of this, so an export may have rounded it. See also [`Self::FOR_REQUESTS`].
    pub unit_us: u64,
    /// Without one, only [`Edge::until_us`] lets a record be skipped.
    pub id_field: Option<String>,
    /// Whether a record resembles the row with its id whatever their times.
    pub ignores_time: bool,
    pub fields: Fields,
    /// It is stored, but no longer read.
    pub twins: Twins,
}

/// Whether two records of a stream could be equal, as stored formats 24 and 25 judged it.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub enum Twins {
    #[default]
    Unlikely,
    Possible,
    Seen,
}

/// The fields of some rows' records, as hashes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Fields {
    /// The paths at which any has a value.
    paths: BTreeSet<u64>,
    /// Stored formats 24 and 25 had the names that all have. They are no longer read.
    in_all: Option<Vec<u64>>,
}

/// A row that has been counted: eight bytes for its likeness and its time, and four for its identity.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KnownRow(pub(super) [u8; 12]);

impl Matching {
    /// The unit for an endpoint's requests. They go by their ids alone, since a row's time is not its message's.
    pub const FOR_REQUESTS: u64 = u64::MAX;

    pub fn is_for_requests(&self) -> bool {
        self.unit_us == Matching::FOR_REQUESTS
    }

    /// What a source keeps of `rows`, in order. Each is a time, an identity and a likeness.
    pub fn known_rows(&self, until_us: u64, rows: impl Iterator<Item = (u64, u64, u64)>) -> Vec<KnownRow> {
        let last_unit_us = self.last_unit_us(until_us);
        let mut known = Vec::from_iter(last_unit_us.map(|_| KnownRow::in_last_unit(0)));
        for (time_us, identity, likeness) in rows {
            known.push(self.known_row(time_us, identity, likeness));
            known.extend((Some(time_us) == last_unit_us).then(|| KnownRow::in_last_unit(likeness)));
        }
        known.sort_unstable();
        known
    }

    /// The latest time that a row can have, if rows go by their ids alone and an export may have rounded others up to `--until`.
    pub(super) fn last_unit_us(&self, until_us: u64) -> Option<u64> {
        let before_us =
            until_us.checked_sub(1).filter(|_| self.ignores_time && self.unit_us > 1 && !self.is_for_requests())?;
        Some(before_us - before_us % self.unit_us)
    }

    pub(super) fn known_row(&self, time_us: u64, identity: u64, likeness: u64) -> KnownRow {
        let words = [likeness, if self.ignores_time { 0 } else { time_us / self.unit_us }].map(u64::to_le_bytes);
        KnownRow::new(xxhash_rust::xxh3::xxh3_64(words.as_flattened()), identity as u32)
    }
}

impl Fields {
    pub fn add(&mut self, more: Fields) {
        self.add_paths(&more.paths);
    }

    pub(super) fn add_paths<'a>(&mut self, paths: impl IntoIterator<Item = &'a u64>) {
        for path in paths {
            if self.paths.len() <= PATHS_MAX {
                self.paths.insert(*path);
            }
        }
    }

    /// The paths at which any has a value, unless those are too many to keep.
    pub(super) fn in_any(&self) -> Option<&BTreeSet<u64>> {
        Some(&self.paths).filter(|paths| paths.len() <= PATHS_MAX)
    }
}

impl KnownRow {
    /// Says that a row with this id has the [last time](Matching::last_unit_us). The id 0 says that a boundary has such notes.
    pub(super) fn in_last_unit(likeness: u64) -> KnownRow {
        KnownRow::new(xxhash_rust::xxh3::xxh3_64(&likeness.to_le_bytes()), 0)
    }

    fn new(likeness: u64, identity: u32) -> KnownRow {
        let bytes = (u128::from(likeness) | u128::from(identity) << 64).to_le_bytes();
        KnownRow(*bytes.first_chunk().expect("it has 16"))
    }

    pub(super) fn of_format_23(identity: u64) -> KnownRow {
        KnownRow::new(identity, 0)
    }

    pub(super) fn likeness(&self) -> &[u8] {
        &self.0[..size_of::<u64>()]
    }
}

/// A place in the order of one round. All that a task gets for one moment goes into one step.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Moment {
    /// When a live job with no delays would be here. It starts again with each turn, and is 0 for rows that have no times.
    pub time_us: u64,
    /// Keeps the rows of one time apart. Timers have 0, and so come before those.
    pub serial: u64,
    /// For what the watermark has released, its event time. Otherwise it is 0.
    pub event_us: u64,
    /// It is the time, unless an earlier turn has taken the clock past that, or the real clock has yet to get there.
    pub clock_us: u64,
}

/// One task's share of a round.
#[derive(Serialize, Deserialize)]
pub struct Work {
    pub task: TaskId,
    /// For a source, its rows. For any other task, the frames of each producer, with that producer's vertex. Either are
    /// [entries](put_entry) in the order of their moments.
    pub inputs: Vec<(VertexId, Bytes)>,
    /// The round's last moment, and the watermark of the task's inputs after it.
    pub end: Moment,
    pub watermark: Watermark,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Made {
    /// For each consumer, its [entries](put_entry).
    pub frames: Vec<(TaskId, Bytes)>,
    /// As [`Written`](tarn_connectors::Written) lays it out.
    pub sink: Bytes,
    pub watermark: Option<Watermark>,
}

pub fn put_entry(moment: Moment, bytes: &[u8], entries: &mut Vec<u8>) {
    entries.extend_from_slice(
        [moment.time_us, moment.serial, moment.event_us, moment.clock_us, bytes.len() as u64]
            .map(u64::to_le_bytes)
            .as_flattened(),
    );
    entries.extend_from_slice(bytes);
}

pub fn entries(mut rest: &[u8]) -> impl Iterator<Item = (Moment, &[u8])> {
    std::iter::from_fn(move || {
        let mut word = || Some(u64::from_le_bytes(rest.split_off(..size_of::<u64>())?.try_into().ok()?));
        let (moment, length) =
            (Moment { time_us: word()?, serial: word()?, event_us: word()?, clock_us: word()? }, word()?);
        Some((moment, rest.split_off(..length as usize)?))
    })
}

pub(super) fn cell_of(encoded: &[u8]) -> postcard::Result<Cell<'_>> {
    postcard::from_bytes(encoded)
}

/// One end of the socket.
pub struct Link(pub UnixStream);

impl Link {
    pub fn send(&self, message: &impl Serialize) -> io::Result<()> {
        let mut bytes = postcard::to_io(message, vec![0; size_of::<usize>()]).map_err(io::Error::other)?;
        let (length, body) = bytes.split_at_mut(size_of::<usize>());
        length.copy_from_slice(&body.len().to_le_bytes());
        (&self.0).write_all(&bytes)
    }

    pub fn receive<T: DeserializeOwned>(&self) -> io::Result<T> {
        let mut length = [0; size_of::<usize>()];
        (&self.0).read_exact(&mut length)?;
        let mut bytes = Vec::new();
        bytes.try_reserve_exact(usize::from_le_bytes(length))?;
        (&self.0).take(usize::from_le_bytes(length) as u64).read_to_end(&mut bytes)?;
        postcard::from_bytes(&bytes).map_err(io::Error::other)
    }
}

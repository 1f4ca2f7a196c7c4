//! The simulated job, built so that any mistake shows in its output.
//!
//! Every task keeps a hash chain for each key, and stamps each record with the chain's next link, into which goes a
//! random draw. A record goes to every downstream vertex with all its stamps, so every link reaches some sink. A step
//! that is lost, repeated, or replayed differently forks a chain.

use crate::calls::Calls;
use bytes::Bytes;
use fastrand::Rng;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::collections::{BTreeMap, BTreeSet};
use tarn_protocol::worker::{Changed, Offer, StepResult};
use tarn_protocol::{TaskId, Time, Topology};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const KEYS_PER_TASK: u32 = 2;
/// Rows that come and go at random. They change seldom, so a copy that has one wrong is not put right by the next step.
const FIRST_COLD_KEY: u32 = 1 << 20;
const COLD_KEYS: u32 = 16;
const TIMER_DELAY_MAX_MILLIS: u32 = 60;
const INPUTS_PER_STEP_MAX: u32 = 3;

/// Names one link of one chain. Links are counted from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Link {
    pub task: TaskId,
    pub key: u32,
    pub count: u32,
}

/// What a task was answering when it made a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Cause {
    /// The input at this offset of a source task's partition.
    Input(TaskId, u32),
    /// The timer that this link set.
    Timer(Link),
    /// The record that this link sent.
    Record(Link),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub link: Link,
    pub cause: Cause,
    /// The chain's hash before and after this link.
    pub previous: u32,
    pub hash: u32,
}

/// A record: its stamps, oldest first. A frame is a list of these.
pub(crate) type Trail = Vec<Stamp>;

/// One task's keyed state.
pub(crate) type Rows = BTreeMap<u32, Row>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Row {
    count: u32,
    hash: u32,
    /// When each is due, in milliseconds, and the count of the link that set it.
    timers: Vec<(u32, u32)>,
}

#[derive(Serialize, Deserialize)]
struct Decisions {
    clock_millis: u32,
    seed: u32,
    inputs: u32,
    /// Whether it reads only one record of its frame.
    leaves_frame: bool,
}

/// One running task.
pub(crate) struct Stages {
    task: TaskId,
    pub rows: Rows,
    changed: BTreeSet<u32>,
    /// The next offset of its partition, if it is a source.
    pub offset: u32,
    /// How many records its last step dealt with.
    pub last_records: u32,
    /// How many records it has read of each producer's next frame, where that is any.
    begun: BTreeMap<TaskId, usize>,
    /// If the job makes any.
    pub calls: Option<Calls>,
    parallelism: u32,
    downstream_parallelisms: Vec<u32>,
    is_sink: bool,
}

impl Stamp {
    pub fn sets_timer(&self) -> bool {
        self.hash.is_multiple_of(7) && !matches!(self.cause, Cause::Timer(_))
    }
}

impl Stages {
    pub fn start(topology: &Topology, task: TaskId, rows: Rows, meta: &[u8]) -> Stages {
        let (vertex, vertices) = (topology.locate(task).0, topology.vertices());
        let (offset, begun) =
            if meta.is_empty() { (0, meta) } else { postcard::take_from_bytes(meta).expect("it is a meta") };
        Stages {
            task,
            rows,
            changed: BTreeSet::new(),
            offset,
            last_records: 0,
            begun: if begun.is_empty() { BTreeMap::new() } else { decode(begun) },
            calls: None,
            parallelism: vertices[vertex.0].parallelism,
            downstream_parallelisms: topology.downstreams(vertex).map(|next| vertices[next.0].parallelism).collect(),
            is_sink: topology.is_sink(task),
        }
    }

    /// Makes a live step's decisions, given how long the task's partition is now.
    pub fn choose(&self, now: Time, rng: &mut Rng, input_end: u32, offer: Offer) -> Option<Bytes> {
        let (clock_millis, inputs) = (now.as_millis() as u32, (input_end - self.offset).min(INPUTS_PER_STEP_MAX));
        let timer_is_due = self.rows.values().flat_map(|row| &row.timers).any(|(due, _)| *due <= clock_millis);
        let (inputs, timer_is_due) = if offer.is_stopping { (0, false) } else { (inputs, timer_is_due) };
        let seed = (offer.has_frames || inputs > 0 || timer_is_due).then(|| rng.u32(..))?;
        let has_several = |(producer, frame): (TaskId, &Bytes)| {
            decode::<Vec<Trail>>(frame).len() > self.begun.get(&producer).unwrap_or(&0) + 1
        };
        let leaves_frame = seed.is_multiple_of(2) && offer.lone_frame.is_some_and(has_several);
        Some(encode(&Decisions { clock_millis, seed, inputs, leaves_frame }))
    }

    /// Runs a step. `noise` stands for whatever the code reads behind Tarn's back, and is 0 if it reads nothing.
    pub fn run(&mut self, decisions: &[u8], frames: &[(TaskId, Bytes)], noise: u64) -> StepResult {
        let Decisions { clock_millis, seed, inputs, leaves_frame } = decode(decisions);
        let mut work: Vec<(u32, Cause, Trail)> = Vec::new();
        for (&key, row) in &mut self.rows {
            let due = row.timers.extract_if(.., |(due, _)| *due <= clock_millis);
            work.extend(due.map(|(_, count)| (key, Cause::Timer(Link { task: self.task, key, count }), Trail::new())));
        }
        for offset in self.offset..self.offset + inputs {
            work.push((offset % KEYS_PER_TASK, Cause::Input(self.task, offset), Trail::new()));
        }
        self.offset += inputs;
        let unread = |(producer, frame): &(TaskId, Bytes)| {
            let read = self.begun.remove(producer).unwrap_or(0);
            self.begun.extend(leaves_frame.then_some((*producer, read + 1)));
            decode::<Vec<Trail>>(frame).into_iter().skip(read).take(if leaves_frame { 1 } else { usize::MAX })
        };
        for trail in frames.iter().flat_map(unread) {
            let last = trail.last().expect("a record has its sender's stamp");
            work.push((last.hash % (KEYS_PER_TASK * self.parallelism), Cause::Record(last.link), trail));
        }
        self.last_records = work.len() as u32;
        let mut draws = Rng::with_seed(u64::from(seed) ^ noise);
        for (key, cause, trail) in &mut work {
            let draw = draws.u64(..) ^ trail.last().map_or(0, |last| u64::from(last.hash));
            trail.push(self.stamp(*key, *cause, draw, clock_millis));
            self.calls.iter_mut().for_each(|calls| calls.note(trail));
        }
        StepResult { leaves_frame, ..self.route(work.iter().map(|(_, _, trail)| trail).collect()) }
    }

    fn stamp(&mut self, key: u32, cause: Cause, draw: u64, clock_millis: u32) -> Stamp {
        let row = self.rows.entry(key).or_default();
        let (previous, hash) = (row.hash, xxh3_64_with_seed(&row.hash.to_le_bytes(), draw) as u32);
        (row.count, row.hash) = (row.count + 1, hash);
        let stamp = Stamp { link: Link { task: self.task, key, count: row.count }, cause, previous, hash };
        if stamp.sets_timer() {
            row.timers.push((clock_millis + hash % TIMER_DELAY_MAX_MILLIS, row.count));
        }
        self.changed.insert(key);
        if hash.is_multiple_of(4) {
            self.toggle(FIRST_COLD_KEY + hash / 4 % COLD_KEYS);
        }
        stamp
    }

    fn toggle(&mut self, key: u32) {
        if self.rows.remove(&key).is_none() {
            self.rows.insert(key, Row::default());
        }
        self.changed.insert(key);
    }

    fn route(&self, trails: Vec<&Trail>) -> StepResult {
        let mut channels: BTreeMap<usize, Vec<&Trail>> = BTreeMap::new();
        for trail in &trails {
            let (hash, mut first_channel) = (trail[trail.len() - 1].hash, 0);
            for parallelism in &self.downstream_parallelisms {
                channels.entry((first_channel + hash % parallelism) as usize).or_default().push(trail);
                first_channel += parallelism;
            }
        }
        StepResult {
            frames: channels.into_iter().map(|(channel, trails)| (channel, encode(&trails))).collect(),
            sink: if self.is_sink { encode(&trails) } else { Bytes::new() },
            ..StepResult::default()
        }
    }

    /// The rows that changed since the last cut, one to a chunk.
    pub fn cut(&mut self, wanted: bool) -> Changed {
        let meta = if self.begun.is_empty() { encode(&self.offset) } else { encode(&(self.offset, &self.begun)) };
        Changed { chunks: self.take_changes(wanted), meta }
    }

    pub fn take_changes(&mut self, wanted: bool) -> Vec<Bytes> {
        let changed = std::mem::take(&mut self.changed).into_iter().filter(|_| wanted);
        changed.map(|key| encode(&(key, self.rows.get(&key)))).collect()
    }
}

/// Applies one of a cut's chunks to a standby's rows.
pub(crate) fn apply(rows: &mut Rows, chunk: &[u8]) {
    let (key, row) = decode(chunk);
    match row {
        Some(row) => rows.insert(key, row),
        None => rows.remove(&key),
    };
}

pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_extend(value, Vec::with_capacity(128)).expect("the job's types can be encoded").into()
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> T {
    postcard::from_bytes(bytes).expect("the protocol hands back the bytes that it was given")
}

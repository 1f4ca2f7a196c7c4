//! How far a job has come in its input and in event time, and which partition holds it back.

use super::VertexStatus;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tarn_plan::program::EventProgress;
use tarn_protocol::Watermark;

/// A partition is quiet once its store has said for this long that it has nothing more.
pub const QUIET_AFTER: Duration = Duration::from_secs(5);
/// Partitions never end at quite the same time, so a quiet one is worth a warning only this far behind another.
const STALLED_BEHIND_US: u64 = 60_000_000;
const PARTITIONS_NAMED_MAX: usize = 8;

/// What a worker says of one live primary.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TaskPosition {
    /// Those that it reads, if it is a source.
    pub partitions: BTreeMap<u32, PartitionPosition>,
    /// How far it has come in event time.
    pub event_time: EventProgress,
}

/// How far a source has come in one partition.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct PartitionPosition {
    /// The next that it will read.
    pub offset: u64,
    /// Whether it has had no message for a while.
    pub is_quiet: bool,
    /// See [`PartitionStatus::held_by_transaction`].
    pub is_held: bool,
}

/// One partition of a source's stream.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PartitionStatus {
    /// Its number.
    pub partition: u32,
    /// The index of the task that reads it.
    pub task: u32,
    /// The next offset that the task will take.
    pub offset: u64,
    /// How many offsets that it had a second ago are still unread, if its store answers.
    pub lag: Option<u64>,
    /// Whether it has been read to its end, and has had nothing new for five seconds.
    pub quiet: bool,
    /// Whether it has messages that cannot be read until an open transaction ends. It is then neither quiet nor idle.
    #[serde(default)]
    pub held_by_transaction: bool,
    /// For a timed source, its watermark in microseconds since 1970, which is 0 until it has had a record.
    pub watermark_us: Option<u64>,
    /// Whether the watermark has stopped waiting for it.
    pub idle: bool,
}

/// One stage in event time, over all its tasks.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StageTime {
    /// Its name.
    pub stage: String,
    /// The watermark of its output in microseconds since 1970, if it has one yet. It never goes back.
    pub watermark_us: Option<u64>,
    /// Whether all its input is idle.
    pub idle: bool,
    /// How many records have come too late for it since the job was last reshaped. A replay counts none twice.
    pub late_records: u64,
}

/// Says which partition.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PartitionName {
    /// Its stream.
    pub stream: String,
    /// Its number.
    pub partition: u32,
}

impl VertexStatus {
    /// Takes what its live tasks have said, each with its index, and where its stream's partitions end.
    pub fn add_positions(&mut self, tasks: &[(u32, &TaskPosition)], ends: &[u64]) {
        for (task, TaskPosition { partitions, event_time }) in tasks {
            self.partitions.extend(partitions.iter().map(
                |(&partition, &PartitionPosition { offset, is_quiet, is_held })| {
                    let lag = ends.get(partition as usize).map(|end| end.saturating_sub(offset));
                    let watermark = event_time.partitions.get(&partition);
                    let (watermark_us, idle) = (watermark.map(|it| it.time_us), watermark.is_some_and(|it| it.is_idle));
                    PartitionStatus {
                        partition,
                        task: *task,
                        offset,
                        lag,
                        quiet: is_quiet && lag == Some(0),
                        held_by_transaction: is_held,
                        watermark_us,
                        idle,
                    }
                },
            ));
        }
        self.partitions.sort_by_key(|it| it.partition);
        // A sum over some of them would be wrong, and a counter that dipped would seem to have started again.
        if tasks.len() < self.parallelism as usize {
            return;
        }
        if !ends.is_empty() && self.partitions.len() == ends.len() {
            self.lag = self.partitions.iter().map(|it| it.lag).try_fold(0u64, |sum, lag| sum.checked_add(lag?));
        }
        let combine = |(one, late): (Watermark, u64), (other, more): (Watermark, u64)| {
            let lower =
                Watermark { time_us: one.time_us.min(other.time_us), is_idle: one.is_idle && other.is_idle, ..one };
            (if self.source.is_some() { one.beside(other) } else { lower }, late.saturating_add(more))
        };
        let describe = |(place, stage): (usize, &String)| {
            let of_tasks = tasks.iter().filter_map(|(_, task)| task.event_time.stages.get(place).copied());
            let (Watermark { time_us, is_idle, .. }, late_records) = of_tasks.reduce(combine)?;
            let watermark_us = (time_us > 0).then_some(time_us);
            Some(StageTime { stage: stage.clone(), watermark_us, idle: is_idle, late_records })
        };
        self.event_time = self.stages.iter().enumerate().filter_map(describe).collect();
    }
}

/// A partition that counts in a watermark.
struct Feeder<'a> {
    source: &'a VertexStatus,
    stream: &'a str,
    partition: &'a PartitionStatus,
    watermark_us: u64,
}

/// The partitions of timed sources whose records may reach a vertex. There are none while any source is recovering.
fn feeders(vertices: &[VertexStatus], vertex: usize) -> Vec<Feeder<'_>> {
    let mut reaching = BTreeSet::from([vertex]);
    for id in (0..=vertex).rev() {
        if reaching.contains(&id) {
            reaching.extend(&vertices[id].upstreams);
        }
    }
    let mut feeders = Vec::new();
    for source in reaching.into_iter().map(|id| &vertices[id]) {
        let Some(stream) = &source.source else { continue };
        if source.event_time.is_empty() {
            return Vec::new();
        }
        let timed = source.partitions.iter().filter_map(|it| Some((it, it.watermark_us?)));
        feeders.extend(timed.map(|(partition, watermark_us)| Feeder { source, stream, partition, watermark_us }));
    }
    feeders
}

fn slowest<'a, 'b>(feeders: &'a [Feeder<'b>]) -> Option<&'a Feeder<'b>> {
    feeders.iter().filter(|it| !it.partition.idle).min_by_key(|it| it.watermark_us)
}

/// A partition that wakes from idleness takes its source's watermark back, but not that of the stages which have gone on
/// meanwhile. Only those keep theirs through a restart. So each stage has come as far as any that it feeds, unless none of its
/// own partitions has. And while one of those is recovering, that is not known.
pub fn keep_watermarks_up(vertices: &mut [VertexStatus]) {
    let (mut fed_us, mut unknown) = (BTreeMap::<String, u64>::new(), BTreeSet::new());
    for id in (0..vertices.len()).rev() {
        if unknown.contains(&id) || vertices[id].outline.awaits_watermark && vertices[id].event_time.is_empty() {
            vertices[id].event_time.clear();
            unknown.extend(vertices[id].upstreams.iter().copied());
        }
        let highest_us = feeders(vertices, id).iter().map(|it| it.watermark_us).max().unwrap_or(0);
        let VertexStatus { event_time, outline, .. } = &mut vertices[id];
        for StageTime { stage, watermark_us, .. } in event_time.iter_mut().rev() {
            let passed_us = fed_us.get(stage).map(|time_us| highest_us.min(*time_us)).filter(|time_us| *time_us > 0);
            *watermark_us = passed_us.max(*watermark_us);
            for input in outline.stage_inputs.get(stage).into_iter().flatten() {
                let of_input = fed_us.entry(input.clone()).or_default();
                *of_input = watermark_us.unwrap_or(0).max(*of_input);
            }
        }
    }
}

/// Sets each vertex's [`held_back_by`](VertexStatus::held_back_by).
pub fn find_slowest_partitions(vertices: &mut [VertexStatus]) {
    for id in 0..vertices.len() {
        let name = |it: &Feeder| PartitionName { stream: it.stream.to_owned(), partition: it.partition.partition };
        vertices[id].held_back_by = slowest(&feeders(vertices, id)).map(name);
    }
}

/// A warning for each source whose partitions keep stages waiting because they are quiet or a transaction holds them, though
/// other partitions have gone far ahead.
///
/// The words hold no figure that changes as the job runs, so that `tarn run` prints each once.
pub fn stalled_watermarks(vertices: &[VertexStatus]) -> Vec<String> {
    let mut stalls = BTreeMap::<(&str, &str, bool), BTreeSet<u32>>::new();
    for id in (0..vertices.len()).filter(|id| vertices[*id].outline.awaits_watermark) {
        let feeders = feeders(vertices, id);
        let highest_us = feeders.iter().map(|it| it.watermark_us).max().unwrap_or(0);
        let is_stalled = |it: &&Feeder| {
            let is_behind = highest_us - it.watermark_us >= STALLED_BEHIND_US || it.watermark_us == 0 && highest_us > 0;
            let stays_quiet = it.partition.quiet && !it.source.outline.has_idle_timeout;
            is_behind && !it.partition.idle && (stays_quiet || it.partition.held_by_transaction)
        };
        if slowest(&feeders).filter(is_stalled).is_some() {
            for Feeder { source, stream, partition, .. } in feeders.iter().filter(is_stalled) {
                stalls
                    .entry((&source.stages[0], stream, partition.held_by_transaction))
                    .or_default()
                    .insert(partition.partition);
            }
        }
    }
    let describe = |((source, stream, is_held), partitions): (_, BTreeSet<u32>)| {
        let mut numbers = Vec::from_iter(partitions.iter().take(PARTITIONS_NAMED_MAX).map(u32::to_string));
        numbers.extend((partitions.len() > PARTITIONS_NAMED_MAX).then(|| "and more".to_owned()));
        let (noun, has, holds) =
            if partitions.len() == 1 { ("partition", "has", "holds") } else { ("partitions", "have", "hold") };
        let numbers = numbers.join(", ");
        if is_held {
            return format!(
                "{noun} {numbers} of \"{stream}\" {has} an open transaction and {holds} back the watermark, so windows \
                 and sorts wait. Have its producer commit more often, or abort the transaction if that producer is gone"
            );
        }
        format!(
            "{noun} {numbers} of \"{stream}\" {has} no new messages and {holds} back the watermark, so windows and sorts wait. \
             Write to every partition, or give source \"{source}\" an idle timeout with Watermarks::idle_after"
        )
    };
    stalls.into_iter().map(describe).collect()
}

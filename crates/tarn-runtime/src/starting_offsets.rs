//! Where a source begins in a partition that it has never read.
//!
//! "The latest offset" moves, and a source's first step may be lost to a takeover or a rollback. Asking again would skip
//! what had arrived in between. So the first task to ask puts the offsets of all partitions in the control store, before
//! any task reads, and that record stands for good. A partition that it lacks is younger, and is read from offset 0, so
//! that its reader notices what retention has taken. An import looks the offsets up itself, and they become the tasks' positions.

use crate::backup::{Backups, Subrecord, name_of_starts};
use crate::job::{Instance, Job};
use bytes::Bytes;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::{Duration, UNIX_EPOCH};
use tarn_connectors::{ControlStore, Error, Input, InputPosition, Landmark, Result, StartingOffsets, Stored};
use tarn_plan::program::PlannedVertex;
use tarn_plan::savepoint::FixedStart;
use tarn_plan::task_meta::{Began, TaskMeta};
use tarn_protocol::{Epoch, VertexId};

/// The version of a record that is not known to be backed up. Once it is, it is stored again as it was.
const FIRST_VERSION: u64 = 1;

/// Tasks take turns to make the record, by their partitions, so that most find it made. Otherwise each task of a wide source
/// would look up every partition, and write to the control store.
const TURN_PER_PARTITION: Duration = Duration::from_millis(2);
const TURN_MAX: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct Record {
    /// What the job asked for, in words.
    setting: String,
    /// By partition. `None` stands for the oldest message, whichever that is by the time it is read.
    offsets: Vec<Option<u64>>,
    /// What lay before each of those. A source may wait long for its turn, and its stream lose its end meanwhile.
    landmarks: Vec<Landmark>,
}

impl Record {
    /// Up to stored format 23, a record ended before its landmarks.
    fn decode(bytes: &[u8]) -> postcard::Result<Record> {
        postcard::from_bytes(&[bytes, &[0]].concat())
    }

    fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("a record is plain data").into()
    }

    /// Up to stored format 23, a record of `Earliest` listed no partitions.
    fn into_starts(self) -> Starts {
        let landmarks = self.landmarks.into_iter().chain(std::iter::repeat(Landmark::default()));
        let position = |(offset, landmark): (Option<u64>, _)| Some(InputPosition { offset: offset?, landmark });
        Starts(Some(Vec::from_iter(self.offsets.into_iter().zip(landmarks).map(position))).filter(|it| !it.is_empty()))
    }
}

/// The offsets of the partitions that the stream had when the source began, as in a [`Record`], if those are known.
struct Starts(Option<Vec<Option<InputPosition>>>);

impl Starts {
    fn of(&self, partition: u32) -> Option<InputPosition> {
        self.0.as_ref()?.get(partition as usize).copied().unwrap_or(Some(InputPosition::starting_at(0)))
    }
}

/// No task reads this record, since an import gives them their positions.
fn imported(job: &Job, instance: &Instance, stage: &str, origin: u32) -> Box<dyn ControlStore> {
    job.control.subrecord(&format!("imported-{}", name_of_starts(instance.id, Epoch(origin), stage)))
}

/// One source's starting offsets.
pub struct Starting {
    stage: String,
    setting: StartingOffsets,
    began: Began,
    store: Option<Box<dyn ControlStore>>,
    /// Where that is backed up, and under which name.
    backup: Option<(Backups, String)>,
}

impl Starting {
    pub fn new(job: &Job, instance: &Instance, source: VertexId, began: Began) -> Starting {
        Starting::of_stage(job, instance, job.plan.vertices[source.0].stages[0].clone(), began)
    }

    /// Where task `index` of `source` stands by its `meta`. That includes each partition that it has yet to begin, unless
    /// it is to begin at the oldest offset, or that has not been decided.
    pub async fn positions(
        job: &Job,
        instance: &Instance,
        source: &PlannedVertex,
        index: u32,
        meta: TaskMeta,
    ) -> Result<BTreeMap<u32, InputPosition>> {
        let starts = Starting::of_stage(job, instance, source.stages[0].clone(), meta.began).decided().await?;
        let count = count_partitions(instance, source.source.as_ref().expect("it is a source")).await?;
        let own = (index..count).step_by(source.shape.parallelism as usize);
        let own = own.filter_map(|partition| Some((partition, starts.of(partition)?)));
        Ok(own.chain(meta.positions).collect())
    }

    /// How many partitions the stream of `source` had when that `began`, if it is known.
    pub async fn first_partitions(
        job: &Job,
        instance: &Instance,
        source: &PlannedVertex,
        began: Began,
    ) -> Result<Option<u32>> {
        let Starts(offsets) = Starting::of_stage(job, instance, source.stages[0].clone(), began).decided().await?;
        Ok(offsets.map(|offsets| offsets.len() as u32))
    }

    /// Where the source called `stage` first began to read under this `origin`, as [`fix`](Starting::fix) gives that.
    /// It is not known if another control store has the record, or an import of stored format 28 or earlier chose the origin.
    pub async fn first_offsets(
        job: &Job,
        instance: &Instance,
        stage: &str,
        origin: u32,
    ) -> Result<Option<Vec<Option<u64>>>> {
        for began in [Began::In(Epoch(origin)), Began::Replaced(Epoch(origin))] {
            if let Starts(Some(starts)) = Starting::of_stage(job, instance, stage.to_owned(), began).decided().await? {
                return Ok(Some(starts.into_iter().map(|start| Some(start?.offset)).collect()));
            }
        }
        let stored = imported(job, instance, stage, origin).read().await?;
        let starting = Starting::of_stage(job, instance, stage.to_owned(), Began::default());
        Ok(starting.decode(&stored)?.map(|record| record.offsets))
    }

    /// Records where an import has the source called `stage` begin, unless that has begun before under the same origin.
    pub async fn note_import(job: &Job, instance: &Instance, stage: &str, start: &FixedStart) -> Result<()> {
        let record = Record { setting: String::new(), offsets: start.offsets.clone(), landmarks: Vec::new() };
        imported(job, instance, stage, start.origin).swap(0, None, record.encode()).await.map(drop)
    }

    /// Where `setting` is now for the source called `stage`, by partition, as a [`FixedStart`] has it.
    pub async fn fix(
        instance: &Instance,
        stage: &str,
        stream: &str,
        setting: &StartingOffsets,
    ) -> Result<Vec<Option<u64>>> {
        if count_partitions(instance, stream).await? == 0 {
            return Ok(Vec::new());
        }
        let (stage, setting) = (stage.to_owned(), setting.clone());
        let starting = Starting { stage, setting, began: Began::default(), store: None, backup: None };
        starting.resolve(&*instance.stores.input, stream).await
    }

    fn of_stage(job: &Job, instance: &Instance, stage: String, began: Began) -> Starting {
        let name_in = |generation| name_of_starts(instance.id, generation, &stage);
        let (name, setting) = match began {
            Began::In(generation) => (Some(name_in(generation)), job.program.starting_offsets(&stage)),
            Began::Replaced(generation) => (Some(format!("re{}", name_in(generation))), StartingOffsets::Earliest),
            Began::Given { .. } => (None, StartingOffsets::Earliest),
        };
        let (store, backup) = (name.as_ref().map(|name| job.control.subrecord(name)), Backups::of(instance).zip(name));
        Starting { setting, stage, began, store, backup }
    }

    /// Each of `partitions`, with the first offset to read in it.
    pub async fn offsets(&self, input: &dyn Input, stream: &str, partitions: &[u32]) -> Result<Vec<(u32, u64)>> {
        if partitions.is_empty() {
            return Ok(Vec::new());
        }
        let (recorded, mut offsets) = (self.recorded(input, stream, partitions[0]).await?, Vec::new());
        for &partition in partitions {
            // If retention has taken a recorded offset its reader says so, unless the task has already passed it.
            let offset = match recorded.of(partition) {
                Some(start) => start.offset,
                None => input.first_offset(stream, partition).await?,
            };
            offsets.push((partition, offset));
        }
        Ok(offsets)
    }

    /// What lay before `offset` when it was chosen as the partition's start, or else what lies there now.
    pub async fn landmark_before(
        &self,
        input: &dyn Input,
        stream: &str,
        partition: u32,
        offset: u64,
    ) -> Result<Landmark> {
        let start = if offset > 0 { self.decided().await?.of(partition) } else { None };
        match start.filter(|start| start.offset == offset && start.landmark != Landmark::default()) {
            Some(start) => Ok(start.landmark),
            None => input.landmark_before(stream, partition, offset).await,
        }
    }

    /// Records that `source` began with `count` partitions at most, unless their number is known.
    pub async fn bound_first_partitions(
        job: &Job,
        instance: &Instance,
        source: &PlannedVertex,
        began: Began,
        count: u32,
    ) -> Result<()> {
        let starting = Starting::of_stage(job, instance, source.stages[0].clone(), began);
        let Some(store) = &starting.store else { return Ok(()) };
        let stored = store.read().await?;
        if starting.decode(&stored)?.is_none_or(|record| record.offsets.is_empty()) {
            let (setting, offsets) = (StartingOffsets::Earliest.to_string(), vec![None; count as usize]);
            store.swap(stored.version, None, Record { setting, offsets, landmarks: Vec::new() }.encode()).await?;
        }
        Ok(())
    }

    /// What has been decided so far. It looks nothing up.
    async fn decided(&self) -> Result<Starts> {
        Ok(match (&self.store, self.began) {
            (Some(store), _) => self.decode(&store.read().await?)?.map_or(Starts(None), Record::into_starts),
            (None, Began::Given { partitions, .. }) => Starts(Some(vec![None; partitions as usize])),
            (None, _) => Starts(None),
        })
    }

    fn decode(&self, stored: &Stored) -> Result<Option<Record>> {
        let damaged = |why| Error::fatal(format!("the starting offsets of source {:?} are damaged: {why}", self.stage));
        (stored.version > 0).then(|| Record::decode(&stored.progress).map_err(damaged)).transpose()
    }

    /// Even `Earliest` is recorded, or a restart with `Latest` would skip the start of a partition that had been added.
    async fn recorded(&self, input: &dyn Input, stream: &str, partition: u32) -> Result<Starts> {
        let Some(store) = &self.store else { return self.decided().await };
        let (stage, setting) = (&self.stage, self.setting.to_string());
        let mut turn = Some((TURN_PER_PARTITION * partition).min(TURN_MAX)).filter(|wait| !wait.is_zero());
        loop {
            let stored = store.read().await?;
            if let Some(record) = self.decode(&stored)? {
                if record.setting != setting {
                    tracing::info!("source {stage:?} has started at {}, so {setting} is ignored", record.setting);
                }
                if stored.version == FIRST_VERSION && record.setting != StartingOffsets::Earliest.to_string() {
                    self.back_up(&**store, stored.progress).await?;
                }
                return Ok(record.into_starts());
            }
            if let Some(wait) = turn.take() {
                tokio::time::sleep(wait).await;
                continue;
            }
            // A source that waits for a table reads only much later. An import has no claim yet, and cannot pin.
            if self.setting != StartingOffsets::Earliest {
                input.pin(stream).await?;
            }
            let offsets = self.resolve(input, stream).await?;
            let before = |(partition, offset): (u32, &Option<u64>)| {
                input.landmark_before(stream, partition, offset.unwrap_or(0))
            };
            let landmarks = try_join_all(Vec::from_iter((0..).zip(&offsets).map(before))).await?;
            let record = Record { setting: setting.clone(), offsets, landmarks };
            if store.swap(0, None, record.encode()).await? && self.setting != StartingOffsets::Earliest {
                let in_words = |offset: &Option<u64>| offset.map_or("earliest".into(), |offset| offset.to_string());
                let offsets = Vec::from_iter(record.offsets.iter().map(in_words)).join(", ");
                tracing::info!("source {stage:?} starts at {setting}: offsets [{offsets}] of {stream:?}");
            }
        }
    }

    /// No task reads until this is done, or a job whose control store was then lost would look the offsets up again.
    async fn back_up(&self, store: &dyn ControlStore, value: Bytes) -> Result<()> {
        let Some((backups, name)) = &self.backup else { return Ok(()) };
        backups.write_subrecord(&Subrecord { name: name.clone(), value: value.clone() }).await?;
        store.swap(FIRST_VERSION, None, value).await.map(drop)
    }

    async fn resolve(&self, input: &dyn Input, stream: &str) -> Result<Vec<Option<u64>>> {
        if self.setting == StartingOffsets::Earliest {
            return Ok(vec![None; input.partitions(stream).await? as usize]);
        }
        let (mut setting, mut offsets) = (&self.setting, self.look_up(input, stream, &self.setting).await?);
        while let Some(lacking) = offsets.iter().position(Option::is_none) {
            let StartingOffsets::Group { fallback: Some(fallback), .. } = setting else {
                return Err(Error::fatal(format!(
                    "source {:?} is to start at {setting}, which has no offset for partition {lacking} of {stream:?}; \
                     check the group's name, or give a fallback with StartingOffsets::group_or",
                    self.stage
                )));
            };
            setting = fallback;
            if *setting == StartingOffsets::Earliest {
                break;
            }
            let others = self.look_up(input, stream, setting).await?;
            offsets.iter_mut().zip(others).for_each(|(offset, other)| *offset = offset.or(other));
        }
        Ok(offsets)
    }

    /// A time is known to start where it should only if an earlier message is left, or none has been deleted. Otherwise
    /// it may lie anywhere in what is gone, so the source asks for all of that, and its reader fails the job.
    /// An empty partition is taken for a quiet one, if the time is too recent for retention.
    async fn look_up(&self, input: &dyn Input, stream: &str, start: &StartingOffsets) -> Result<Vec<Option<u64>>> {
        let mut offsets = input.starting_offsets(stream, start).await?;
        let StartingOffsets::Timestamp(time_ms) = start else { return Ok(offsets) };
        let age = UNIX_EPOCH.elapsed().ok().and_then(|now| now.checked_sub(Duration::from_millis(*time_ms)));
        let Some(age) = age else { return Ok(offsets) };
        let oldest = input.starting_offsets(stream, &StartingOffsets::Timestamp(0)).await?;
        let ends = if age < input.retention(stream).await? { input.end_offsets(stream).await? } else { Vec::new() };
        for (partition, (offset, oldest)) in (0..).zip(offsets.iter_mut().zip(oldest)) {
            let first = if *offset <= oldest { input.first_offset(stream, partition).await? } else { 0 };
            if first > 0 && ends.get(partition as usize) == Some(&first) {
                tracing::warn!(
                    "partition {partition} of {stream:?} has been emptied, and is taken to have had nothing since {start}"
                );
            } else if first > 0 {
                tracing::warn!(
                    "source {:?} is to start at {start}, but partition {partition} of {stream:?} has no earlier message \
                     left, so some of those that have been deleted may be needed",
                    self.stage
                );
                *offset = Some(0);
            }
        }
        Ok(offsets)
    }
}

/// A topic that has yet to be created has none.
async fn count_partitions(instance: &Instance, stream: &str) -> Result<u32> {
    let input = &instance.stores.input;
    if instance.stores.kafka.is_some() && input.identity(stream).await?.is_none() {
        return Ok(0);
    }
    input.partitions(stream).await
}

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_starting_offsets: tarn_connectors::StoredLandmark, Record);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_of_format_23_has_no_landmarks() {
        let bytes = postcard::to_stdvec(&("latest", vec![Some(7u64), None])).unwrap();
        let starts = Record::decode(&bytes).unwrap().into_starts();
        assert_eq!(
            [0, 1, 2].map(|it| starts.of(it)),
            [Some(7), None, Some(0)].map(|it| it.map(InputPosition::starting_at))
        );
    }
}

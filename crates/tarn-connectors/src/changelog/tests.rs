//! A table that is filled from a model of a compacted partition, by a job that stops and starts.

use super::*;
use crate::input::Entry;
use crate::{Continuity, Extent, StartingOffsets};
use futures::FutureExt;
use std::collections::{BTreeMap, VecDeque};

const RETENTION_MS: u64 = 100 * LOAD_GRACE_MS;

#[derive(Default)]
struct Log {
    /// By offset: a key, and for a tombstone the time after which it may be dropped.
    messages: BTreeMap<u64, (u8, Option<u64>)>,
    end: u64,
    now_ms: u64,
    leader_epoch: i32,
    /// How many of the latest epochs began only because a follower was removed.
    removals: i32,
    /// How far the retention has been raised, since tombstones were last dropped.
    raised_ms: u64,
}

impl Log {
    fn compact(&mut self) {
        let last = BTreeMap::from_iter(self.messages.iter().map(|(offset, (key, _))| (*key, *offset)));
        self.messages.retain(|offset, (key, horizon_ms)| {
            // As in Kafka, a tombstone ages from the first cleaning that meets it, which also removes its key's values.
            *horizon_ms = horizon_ms.map(|it| it.min(self.now_ms + RETENTION_MS + LOAD_GRACE_MS));
            last[key] == *offset && horizon_ms.is_none_or(|it| self.now_ms <= it)
        });
    }

    /// Each key with the offset of its value.
    fn table(&self) -> BTreeMap<u8, u64> {
        let last = self.messages.iter().map(|(offset, (key, deleted))| (*key, deleted.is_none().then_some(*offset)));
        BTreeMap::from_iter(last).into_iter().filter_map(|(key, offset)| Some((key, offset?))).collect()
    }
}

#[derive(Clone, Default)]
struct Model {
    log: Arc<Mutex<Log>>,
    offset: u64,
    is_behind: bool,
}

#[async_trait]
impl Reader for Model {
    async fn poll(&mut self) -> Result<Option<Batch>> {
        let (log, mut batch) = (self.log.lock(), Batch::new((0..=u8::MAX).collect()));
        for (&offset, &(key, deleted_ms)) in log.messages.range(self.offset..).take(2) {
            let (key, is_tombstone) = (Some(key.into()..u32::from(key) + 1), deleted_ms.is_some());
            batch.push(Entry {
                offset,
                timestamp_ms: 0,
                key,
                value: 0..0,
                headers: 0..0,
                is_tombstone,
                is_truncated: false,
            });
        }
        batch.skip_to(if batch.len() < 2 { log.end } else { 0 });
        let passed = batch.end() - std::mem::replace(&mut self.offset, batch.end());
        (batch.has_gap, self.is_behind) = (passed > batch.len() as u64, batch.end() < log.end);
        Ok((passed > 0).then_some(batch))
    }

    fn is_behind(&self) -> bool {
        self.is_behind
    }
}

#[async_trait]
impl Input for Model {
    fn read(&self, _: &str, _: u32, offset: u64) -> Box<dyn Reader> {
        Box::new(Model { offset, ..self.clone() })
    }

    async fn tombstone_retention(&self, _: &str) -> Result<Duration> {
        Ok(Duration::from_millis(RETENTION_MS + self.log.lock().raised_ms))
    }

    async fn compaction(&self, _: &str) -> Result<Compaction> {
        Ok(Compaction::On)
    }

    async fn tenure(&self, _: &str, _: u32) -> Result<std::ops::RangeInclusive<i32>> {
        let log = self.log.lock();
        Ok(log.leader_epoch - log.removals..=log.leader_epoch)
    }

    async fn partitions(&self, _: &str) -> Result<u32> {
        unreachable!()
    }

    async fn first_offset(&self, _: &str, _: u32) -> Result<u64> {
        Ok(0)
    }

    async fn starting_offsets(&self, _: &str, _: &StartingOffsets) -> Result<Vec<Option<u64>>> {
        unreachable!()
    }

    async fn end_offsets(&self, _: &str) -> Result<Vec<u64>> {
        unreachable!()
    }

    async fn extent(&self, _: &str) -> Result<Extent> {
        unreachable!()
    }

    async fn landmark_before(&self, _: &str, _: u32, _: u64) -> Result<Landmark> {
        unreachable!()
    }

    async fn continuity(&self, _: &str, _: u32, _: InputPosition) -> Result<Continuity> {
        unreachable!()
    }
}

/// Whether the job was refused.
fn run(seed: u64) -> bool {
    let (mut random, model) = (fastrand::Rng::with_seed(seed), Model::default());
    let start = |from: InputPosition| {
        let (used, log) = (Arc::new(Mutex::new(from.landmark)), model.log.clone());
        let reader =
            ChangelogReader::new(Arc::new(model.clone()), ("in", 0), from, used.clone(), move || log.lock().now_ms);
        (reader, used, VecDeque::<Batch>::new())
    };
    let (mut reader, mut used, mut ahead) = start(InputPosition::starting_at(0));
    let (mut table, mut offset, mut current_at_ms) = (BTreeMap::new(), 0, 0);
    for _ in 0..300 {
        let mut log = model.log.lock();
        match random.u8(..20) {
            0 => log.now_ms += random.u64(..RETENTION_MS * 3 / 4),
            1 | 2 => log.compact(),
            3 => {
                let stored = postcard::to_stdvec(&InputPosition { offset, landmark: *used.lock() }).unwrap();
                (reader, used, ahead) = start(postcard::from_bytes(&stored).unwrap());
            }
            4..9 => {
                let (at, message) = (log.end, (random.u8(..5), random.bool().then_some(u64::MAX)));
                log.messages.insert(at, message);
                log.end += 1;
            }
            9..14 => {
                let Some(batch) = ahead.pop_front() else { continue };
                for (at, message) in (0..batch.len()).map(|index| (batch.offset(index), batch.message(index))) {
                    let key = message.key.unwrap()[0];
                    _ = if message.is_tombstone { table.remove(&key) } else { table.insert(key, at) };
                }
                used.lock().pass(&batch, batch.len());
                offset = batch.end();
            }
            _ => {
                drop(log);
                let (answer, log) = (reader.poll().now_or_never().unwrap(), model.log.lock());
                match answer {
                    Ok(None) if ahead.is_empty() => {
                        assert_eq!(table, log.table(), "seed {seed}");
                        current_at_ms = log.now_ms;
                    }
                    Ok(batch) => ahead.extend(batch),
                    Err(error) => {
                        let has_gap = (offset..log.end).any(|offset| !log.messages.contains_key(&offset));
                        assert!(has_gap && log.now_ms - current_at_ms > RETENTION_MS, "seed {seed}: {error}");
                        return true;
                    }
                }
            }
        }
    }
    false
}

#[test]
fn a_table_equals_its_topic_unless_the_job_is_refused_and_that_takes_a_gap_and_a_long_absence() {
    let refused = (0..2000).filter(|seed| run(*seed)).count();
    assert!((100..1900).contains(&refused), "{refused} runs were refused");
}

/// Reads the values of two of five keys. The first is then deleted, and after a `change` another reader goes on.
fn is_refused_after(change: impl FnOnce(&mut Log)) -> bool {
    let messages = (0..5).map(|key| (key.into(), (key, None))).chain([(5, (0, Some(0)))]).collect();
    let model =
        Model { log: Arc::new(Mutex::new(Log { messages, end: 6, now_ms: 1, ..Log::default() })), ..Model::default() };
    let start = |from, used| {
        let log = model.log.clone();
        ChangelogReader::new(Arc::new(model.clone()), ("in", 0), from, used, move || log.lock().now_ms)
    };
    let used = Arc::<Mutex<Landmark>>::default();
    let batch = start(InputPosition::starting_at(0), used.clone()).next().now_or_never().unwrap().unwrap();
    (1..=2).for_each(|index| used.lock().pass(&batch, index));
    change(&mut model.log.lock());
    let landmark = postcard::from_bytes(&postcard::to_stdvec(&*used.lock()).unwrap()).unwrap();
    let mut reader = start(InputPosition { offset: 2, landmark }, used);
    (0..3).any(|_| reader.poll().now_or_never().unwrap().is_err())
}

#[test]
fn a_retention_that_is_raised_afterwards_excuses_no_gap() {
    assert!(is_refused_after(|log| {
        log.compact();
        (log.now_ms, log.raised_ms) = (2 * RETENTION_MS, 7 * RETENTION_MS);
    }));
}

#[test]
fn a_first_load_goes_on_under_another_leader_only_if_that_has_all_which_was_read() {
    assert!(!is_refused_after(|log| log.leader_epoch += 1));
    assert!(is_refused_after(|log| {
        log.compact();
        log.leader_epoch += 1;
    }));
}

#[test]
fn a_first_load_goes_on_when_a_follower_is_removed_though_its_leader_has_compacted() {
    assert!(!is_refused_after(|log| {
        log.compact();
        (log.leader_epoch, log.removals) = (1, 1);
    }));
}

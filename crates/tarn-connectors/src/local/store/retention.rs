//! Deleting old messages.
//!
//! Messages carry no time, so now and then the store notes where every partition ends, and later deletes up to such a
//! *mark*. All streams share their marks because they share their files: one quiet stream would otherwise keep them all.

use super::committer::Group;
use super::database::Database;
use super::table::Table;
use super::{Store, Stream, blocking};
use crate::Result;
use crate::local::Retention;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

/// So the store keeps up to a thirty-second more than it is asked to.
const MARKS_PER_LIMIT: u32 = 32;
/// How many marks may take the place of one that is too coarse.
const PIECES_MAX: u64 = 1024;

/// Offsets of each partition, by stream number.
type Offsets = BTreeMap<u32, Vec<u64>>;

#[derive(Clone, Serialize, Deserialize)]
struct Mark {
    ends: Offsets,
    /// Of the messages since the mark before. Those that came before a restart are left out, until they are measured.
    size_bytes: u64,
}

pub(super) struct Marks {
    /// By the time since 1970 at which each was made.
    marks: Table<Duration, Mark>,
    /// The oldest offset that each partition keeps, by stream number.
    starts: Table<u32, Vec<u64>>,
    pub unmarked_bytes: u64,
}

impl Marks {
    pub fn load(database: &Database) -> Result<Marks> {
        Ok(Marks {
            marks: Table::load(database, "marks")?,
            starts: Table::load(database, "starts")?,
            unmarked_bytes: 0,
        })
    }

    pub fn starts(&self, stream: u32) -> &[u64] {
        self.starts.get(&stream).map_or(&[], Vec::as_slice)
    }

    fn add_if_due(&mut self, group: &mut Group<'_>, retention: Retention, now: Duration, ends: &Offsets) {
        let last_at = self.marks.rows().last().map_or(Duration::ZERO, |(at, _)| *at);
        if retention.time.is_some_and(|time| now >= last_at + time / MARKS_PER_LIMIT)
            || retention.size_bytes.is_some_and(|limit| self.unmarked_bytes >= limit / u64::from(MARKS_PER_LIMIT))
        {
            self.add(group, now, ends);
        }
    }

    fn add(&mut self, group: &mut Group<'_>, now: Duration, ends: &Offsets) {
        let last = self.marks.rows().last();
        let last_at = last.map_or(Duration::ZERO, |(at, _)| *at);
        if last.is_none_or(|(_, mark)| mark.ends != *ends) {
            let mark = Mark { ends: ends.clone(), size_bytes: std::mem::take(&mut self.unmarked_bytes) };
            // Marks stay in order even if the clock goes back, and leave room for their pieces.
            self.marks.put(&mut group.batch, now.max(last_at + Duration::from_nanos(PIECES_MAX)), mark);
        }
    }

    /// The latest mark that is beyond a limit. It stays, as the job may still need some of what is before it.
    fn latest_expired(&mut self, group: &mut Group<'_>, retention: Retention, now: Duration) -> Option<Offsets> {
        let mut later_bytes = self.unmarked_bytes + self.marks.rows().map(|(_, mark)| mark.size_bytes).sum::<u64>();
        let expired = self.marks.rows().take_while(|(at, mark)| {
            later_bytes -= mark.size_bytes;
            retention.time.is_some_and(|time| now >= **at + time)
                || retention.size_bytes.is_some_and(|limit| later_bytes >= limit)
        });
        let (at, ends) = expired.last().map(|(at, mark)| (*at, mark.ends.clone()))?;
        self.marks.remove_before(&mut group.batch, &at);
        Some(ends)
    }
}

impl Store {
    /// Deletes what is beyond `retention` at `now`, and gives its room back to the disk. Call it every second or so.
    ///
    /// Each of the job's `inputs` keeps all that the job has not [released](crate::Input::release) since the store was opened
    /// and the job last [resumed](crate::Input::resume). So does a stream that is not among its `outputs` either, for as long as
    /// the present version has completed no checkpoint.
    pub async fn expire(
        &self,
        retention: Retention,
        now: SystemTime,
        inputs: &[&str],
        outputs: &[String],
    ) -> Result<()> {
        let now = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        if let Some(limit_bytes) = retention.size_bytes {
            self.0.measured.get_or_try_init(|| self.mark_what_was_found(limit_bytes, now)).await?;
        }
        let with_uses = |(name, stream): (String, _)| (stream, inputs.contains(&&*name), outputs.contains(&name));
        let streams = Vec::from_iter(self.0.streams.read().clone().into_iter().map(with_uses));
        let deletion = self.0.committer.write(move |tables, group| {
            let (marks, mut deleted) = (&mut tables.marks, Vec::new());
            marks.add_if_due(group, retention, now, &tables.ends);
            let expired = marks.latest_expired(group, retention, now).unwrap_or_default();
            for (stream, is_input, is_output) in streams {
                let is_unread = !is_input && (is_output || tables.resumptions.is_established());
                let Some(ends) = expired.get(&stream.number()) else { continue };
                let keys = stream.forget_before(ends, is_unread && !tables.resumptions.is_read(stream.number()));
                if !keys.is_empty() {
                    marks.starts.put(&mut group.batch, stream.number(), stream.starts());
                }
                keys.iter()
                    .for_each(|keys| group.batch.delete_range_cf(group.database.messages(), &keys.start, &keys.end));
                deleted.extend(keys);
            }
            deleted
        });
        let (deleted, database) = (deletion.await?, self.0.database.clone());
        // Left to itself, RocksDB would free the room only after more writes, which a full disk refuses.
        blocking(move || {
            let compact = |from, to| database.rocks.compact_range_cf(database.messages(), Some(from), Some(to));
            deleted.into_iter().for_each(|keys| compact(keys.start, keys.end));
            Ok(())
        })
        .await
    }

    /// Makes the marks true of what the store held when it was opened, and fine enough for `limit_bytes`. It may have had
    /// another retention or none, and a restart forgets the size of what has no mark yet.
    async fn mark_what_was_found(&self, limit_bytes: u64, now: Duration) -> Result<()> {
        let step_bytes = (limit_bytes / u64::from(MARKS_PER_LIMIT)).max(1);
        let marking = self.0.committer.write(move |tables, group| {
            tables.marks.add(group, now, &tables.ends);
            Vec::from_iter(tables.marks.marks.rows().map(|(at, mark)| (*at, mark.clone())))
        });
        let (marks, mut before) = (marking.await?, (Duration::ZERO, Offsets::new()));
        let last_at = marks.last().map(|(at, _)| *at);
        for (at, mark) in marks {
            let (earlier_at, starts) = std::mem::replace(&mut before, (at, mark.ends.clone()));
            if !starts.is_empty() && Some(at) != last_at && mark.size_bytes <= 4 * step_bytes {
                continue;
            }
            let streams = Vec::from_iter(self.0.streams.read().values().cloned());
            // They take the last nanoseconds before the mark that they replace, so that none makes a message seem older.
            let count_max = (at - earlier_at).as_nanos().clamp(1, PIECES_MAX.into()) as u64;
            let pieces = blocking(move || divide(&streams, &starts, &mark.ends, step_bytes, count_max)).await?;
            let replacing = self.0.committer.write(move |tables, group| {
                for (nanoseconds, piece) in (0..).zip(pieces.into_iter().rev()) {
                    tables.marks.marks.put(&mut group.batch, at - Duration::from_nanos(nanoseconds), piece);
                }
            });
            replacing.await?;
        }
        Ok(())
    }
}

/// Marks that are about `step_bytes` apart, of which the last is at `ends`. It reads all those messages, and blocks.
///
/// Nothing says which stream's messages came last, so each stream is taken to be the newest: a mark is as far from the end of
/// every stream, and counts only the largest's bytes. The partitions of one stream are taken to have filled together.
fn divide(
    streams: &[Arc<Stream>],
    starts: &Offsets,
    ends: &Offsets,
    step_bytes: u64,
    count_max: u64,
) -> Result<Vec<Mark>> {
    let mut partitions = Vec::new();
    for stream in streams {
        for (partition, end) in (0..).zip(ends.get(&stream.number()).into_iter().flatten()) {
            let start = starts.get(&stream.number()).map_or(0, |starts| starts[partition as usize]);
            partitions.push((stream.number(), start, stream.measure(partition, start..*end)?));
        }
    }
    let total_of = |sizes: &[(u64, u64)]| sizes.last().map_or(0, |(_, size_bytes)| *size_bytes);
    let mut totals = BTreeMap::<u32, u64>::new();
    partitions.iter().for_each(|(stream, _, sizes)| *totals.entry(*stream).or_default() += total_of(sizes));
    let largest_bytes = totals.values().copied().max().unwrap_or(0);
    let (count, mut unmarked_bytes) = ((largest_bytes / step_bytes).clamp(1, count_max), largest_bytes);
    let mark = |number| {
        let (mut ends, mut later) = (Offsets::new(), totals.clone());
        let distance_bytes = largest_bytes - largest_bytes * number / count;
        for (stream, start, sizes) in &partitions {
            let earlier_bytes = u128::from(totals[stream].saturating_sub(distance_bytes));
            let share_bytes = u128::from(total_of(sizes)) * earlier_bytes / u128::from(totals[stream].max(1));
            let within = sizes.partition_point(|(_, size_bytes)| u128::from(*size_bytes) <= share_bytes);
            let (end, size_bytes) = sizes[..within].last().copied().unwrap_or((*start, 0));
            ends.entry(*stream).or_default().push(end);
            later.entry(*stream).and_modify(|later_bytes| *later_bytes -= size_bytes);
        }
        let later_bytes = later.into_values().max().unwrap_or(0);
        Mark { ends, size_bytes: std::mem::replace(&mut unmarked_bytes, later_bytes) - later_bytes }
    };
    Ok((1..=count).map(mark).collect())
}

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_log_retention: Mark);

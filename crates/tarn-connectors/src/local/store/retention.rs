//! Deleting old messages.
//!
//! Messages carry no time, so now and then the store notes where every partition ends, and later deletes up to such a
//! *mark*. All streams share their marks because they share their files: one quiet stream would otherwise keep them all.

use super::committer::Group;
use super::database::Database;
use super::table::Table;
use super::{Store, blocking};
use crate::Result;
use crate::local::Retention;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

/// So the store keeps up to a thirty-second more than it is asked to.
const MARKS_PER_LIMIT: u32 = 32;

/// Offsets of each partition, by stream number.
type Offsets = BTreeMap<u32, Vec<u64>>;

#[derive(Clone, Serialize, Deserialize)]
struct Mark {
    ends: Offsets,
    /// Of the messages since the mark before. Those that came before a restart are left out, which only keeps more.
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
        let last = self.marks.rows().last();
        let last_at = last.map_or(Duration::ZERO, |(at, _)| *at);
        let is_due = retention.time.is_some_and(|time| now >= last_at + time / MARKS_PER_LIMIT)
            || retention.size_bytes.is_some_and(|limit| self.unmarked_bytes >= limit / u64::from(MARKS_PER_LIMIT));
        if is_due && last.is_none_or(|(_, mark)| mark.ends != *ends) {
            let mark = Mark { ends: ends.clone(), size_bytes: std::mem::take(&mut self.unmarked_bytes) };
            // Marks stay in order even if the clock goes back.
            self.marks.put(&mut group.batch, now.max(last_at + Duration::from_nanos(1)), mark);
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
    /// Any stream but the `unread` ones keeps all that the job has not [released](crate::Input::release) since the store
    /// was opened and the job last [resumed](crate::Input::resume).
    pub async fn expire(&self, retention: Retention, now: SystemTime, unread: &[String]) -> Result<()> {
        let now = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let streams = self.0.streams.read().clone().into_iter().map(|(name, stream)| (stream, unread.contains(&name)));
        let streams: Vec<_> = streams.collect();
        let deletion = self.0.committer.write(move |tables, group| {
            let (marks, mut deleted) = (&mut tables.marks, Vec::new());
            marks.add_if_due(group, retention, now, &tables.ends);
            let expired = marks.latest_expired(group, retention, now).unwrap_or_default();
            for (stream, is_unread) in streams {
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
}

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_log_retention: Mark);

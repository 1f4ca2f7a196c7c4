//! The boundary between a backfill's files and the stream that the live job reads.
//!
//! The stream may repeat any part of the files, or none, and files end raggedly: amid the records of one time, or before
//! some late ones had come. So no single time divides the two. A source keeps the [identities](super::identity) of the files'
//! latest rows, and skips each of those once. A record that is older than all of them counts as history, unless it came too late for that.
//!
//! Every task of the source has all the identities, since a file does not say which partition a row was in.

use super::identity;
use super::wire::{Edge, Examined};
use crate::encoding::Data;
use crate::fault::Result;
use crate::format::Decode;
use crate::format::row::Conventions;
use crate::operators::ENGINE_SLOT;
use crate::wall_clock::Zone;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tarn_runtime::program::Fetched;
use tarn_state::State;

/// Identities are stored in this many rows, so that a cut writes only those that have changed.
const BUCKETS: u16 = 4096;
/// How long after a backfill a copy of its rows may yet be sent to the stream, as in a trial, and be looked for.
const COPYING_US: u64 = 24 * 3600 * 1_000_000;
/// Some are to be expected at a ragged end.
const UNMATCHED_WARNED_AT: u64 = 100;

pub(crate) struct Boundary {
    memo: Memo,
    conventions: Conventions,
    /// The identities that have not been skipped yet, by bucket. There are none until it is loaded.
    buckets: Vec<Vec<u64>>,
    changed: BTreeSet<u16>,
    /// How many records this primary has looked for in vain.
    unmatched_count: u64,
}

#[derive(Serialize, Deserialize)]
struct Memo {
    edge: Edge,
    /// The partitions that have had a record, and whether any was from after the files' end.
    passed: BTreeMap<u32, bool>,
}

fn bucket_of(identity: u64) -> u16 {
    (identity % u64::from(BUCKETS)) as u16
}

fn row_key(bucket: u16) -> Vec<u8> {
    [&b"\xffcounted"[..], &bucket.to_be_bytes()].concat()
}

impl Boundary {
    pub fn new(edge: Edge, identities: &[u64]) -> Boundary {
        let mut buckets = vec![Vec::new(); BUCKETS.into()];
        identities.iter().for_each(|identity| buckets[usize::from(bucket_of(*identity))].push(*identity));
        buckets.iter_mut().for_each(|bucket| bucket.sort_unstable());
        Boundary { buckets, changed: (0..BUCKETS).collect(), ..Boundary::of(Memo { edge, passed: BTreeMap::new() }) }
    }

    fn of(memo: Memo) -> Boundary {
        let zone = memo.edge.zone.as_ref().and_then(|name| Zone::named(name).rules);
        let conventions = Conventions { zone, key_columns: Vec::new() };
        Boundary { memo, conventions, buckets: Vec::new(), changed: BTreeSet::new(), unmatched_count: 0 }
    }

    /// `memo` is what [`cut`](Self::cut) gave, or is empty if the source has no boundary.
    pub fn restore(memo: &[u8]) -> Result<Option<Boundary>> {
        Ok(if memo.is_empty() { None } else { Some(Boundary::of(postcard::from_bytes(memo)?)) })
    }

    pub fn load(&mut self, state: &mut State) -> Result<()> {
        for bucket in self.buckets.len() as u16..BUCKETS {
            let row = state.resolve_one(&row_key(bucket))?;
            let (words, _) = state.get(row, ENGINE_SLOT).unwrap_or_default().as_chunks();
            self.buckets.push(words.iter().copied().map(u64::from_le_bytes).collect());
        }
        Ok(())
    }

    /// Takes on a former task's boundary. If it is one of several, what any of them has skipped stays skipped.
    pub fn inherit(mut self, state: &mut State, earlier: Option<Boundary>) -> Result<Boundary> {
        self.load(state)?;
        self.changed.extend(0..BUCKETS);
        let Some(Boundary { memo, buckets, .. }) = earlier else { return Ok(self) };
        memo.passed.into_iter().for_each(|(partition, has)| *self.memo.passed.entry(partition).or_default() |= has);
        for (own, mut other) in self.buckets.iter_mut().zip(buckets) {
            own.retain(|identity| other.binary_search(identity).map(|place| other.remove(place)).is_ok());
        }
        Ok(self)
    }

    /// Whether the backfill has counted this record. `event_us` is its time, if the source is timed.
    #[inline(never)]
    pub fn skips<T: Data>(
        &mut self,
        format: &impl Decode<T>,
        record: &T,
        event_us: Option<u64>,
        fetched: &Fetched<'_>,
    ) -> bool {
        let Memo { edge, passed } = &mut self.memo;
        let is_first = !passed.contains_key(&fetched.partition);
        let has_passed = passed.entry(fetched.partition).or_default();
        let sent_us = fetched.message.timestamp_ms.unwrap_or(0).saturating_mul(1000);
        // Finding a field by its name costs too much to go on for good.
        if event_us.is_none() && *has_passed && sent_us > edge.made_us + COPYING_US {
            return false;
        }
        let examine = || identity::examine(format, record, edge.time_field.as_deref(), &self.conventions).ok();
        let examined = event_us.is_none().then(examine).flatten();
        let Some(time_us) = event_us.or(examined.map(|it| it.time_us)) else { return false };
        let is_news = *has_passed && sent_us > edge.made_us;
        if time_us < edge.known_from_us.max(edge.until_us) && !is_news {
            return true;
        }
        if (edge.known_from_us..=edge.last_us).contains(&time_us)
            && let Some(Examined { identity, .. }) = examined.or_else(examine)
            && let bucket = &mut self.buckets[usize::from(bucket_of(identity))]
            && let Ok(place) = bucket.binary_search(&identity)
        {
            bucket.remove(place);
            self.changed.insert(bucket_of(identity));
            return true;
        }
        let Fetched { partition, offset, .. } = *fetched;
        if time_us <= edge.end_us {
            self.unmatched_count += 1;
            if self.unmatched_count == UNMATCHED_WARNED_AT {
                tracing::warn!(
                    "{UNMATCHED_WARNED_AT} records from before the end of the backfill's files were not in those files, and \
                     have been counted. If the files do have them, with other values, run the backfill again with --until"
                );
            }
        } else if is_first && offset > 0 {
            tracing::warn!(
                "partition {partition} is read from offset {offset}, which is after the end of the backfill's files. Any \
                 record between the two is missing"
            );
        }
        *has_passed |= time_us > edge.end_us;
        false
    }

    pub fn cut(&mut self, state: &mut State) -> Result<Vec<u8>> {
        for bucket in std::mem::take(&mut self.changed) {
            let row = state.resolve_one(&row_key(bucket))?;
            match Vec::from_iter(self.buckets[usize::from(bucket)].iter().flat_map(|identity| identity.to_le_bytes())) {
                bytes if bytes.is_empty() => state.clear(row, ENGINE_SLOT),
                bytes => state.set(row, ENGINE_SLOT, &bytes),
            }
        }
        Ok(postcard::to_stdvec(&self.memo)?)
    }
}

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_boundary: Memo);

#[cfg(test)]
mod known_issues {
    use super::*;
    use crate::format::Json;
    use tarn_connectors::Message;

    /// Its time, and its cents.
    type Payment = (u64, u64);

    const BEFORE_MS: u64 = 1;
    const AFTER_MS: u64 = 3;

    /// A task's boundary, for files that have the payments `(10, 1)` and `(100, 1)`. Only the last is known by its identity.
    fn boundary() -> Boundary {
        let edge = Edge {
            known_from_us: 50,
            until_us: 0,
            end_us: 100,
            last_us: 100,
            made_us: 2000,
            time_field: None,
            zone: None,
        };
        Boundary::new(
            edge,
            &[identity::examine(&Json, &(100u64, 1u64), None, &Conventions::default()).unwrap().identity],
        )
    }

    fn counts(task: &mut Boundary, partition: u32, payment: Payment, sent_ms: u64) -> bool {
        let message = Message { timestamp_ms: Some(sent_ms), ..Message::new(None, b"") };
        !task.skips(&Json, &payment, Some(payment.0), &Fetched { partition, offset: 0, message, is_truncated: false })
    }

    #[test]
    #[should_panic(expected = "it counts twice")]
    fn a_record_whose_row_was_rounded_is_skipped() {
        assert!(!counts(&mut boundary(), 0, (100, 2), BEFORE_MS), "it counts twice");
    }

    #[test]
    #[should_panic(expected = "it is lost")]
    fn an_old_record_that_no_file_has_is_counted() {
        assert!(counts(&mut boundary(), 0, (20, 1), BEFORE_MS), "it is lost");
    }

    #[test]
    #[should_panic(expected = "it is lost")]
    fn an_old_record_that_is_the_first_to_be_sent_after_the_backfill_is_counted() {
        assert!(counts(&mut boundary(), 0, (20, 1), AFTER_MS), "it is lost");
    }

    #[test]
    #[should_panic(expected = "it counts twice")]
    fn an_old_row_that_is_sent_after_the_backfill_and_after_a_new_record_is_skipped() {
        let mut task = boundary();
        assert!(counts(&mut task, 0, (101, 1), AFTER_MS));
        assert!(!counts(&mut task, 0, (10, 1), AFTER_MS), "it counts twice");
    }

    #[test]
    #[should_panic(expected = "it is lost")]
    fn one_row_stands_for_only_one_of_two_equal_records_that_different_tasks_read() {
        assert!(!counts(&mut boundary(), 0, (100, 1), BEFORE_MS));
        assert!(counts(&mut boundary(), 1, (100, 1), BEFORE_MS), "it is lost");
    }
}

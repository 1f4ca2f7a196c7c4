//! The boundary between a backfill's files and the stream that the live job reads.
//!
//! The stream may repeat any part of the files, or none, and files end raggedly: amid the records of one time, or before
//! some late ones had come. So no single time divides the two. A source keeps the [hashes](super::identity) of the files'
//! rows. It skips a record that equals a row, counts one that resembles none, and fails on any other, since either guess
//! could be wrong.
//!
//! Every task of the source has all the hashes, since a file does not say which partition a row was in.

mod known_rows;
#[cfg(test)]
mod tests;

use super::identity::{Hashed, Shown};
use super::wire::{Edge, KnownRow, Matching, Twins};
use crate::encoding::Data;
use crate::fault::{Fault, Result};
use crate::format::Decode;
use crate::format::row::Conventions;
use crate::wall_clock::Zone;
use known_rows::{Found, KnownRows};
use serde::{Deserialize, Serialize};
use std::cell::LazyCell;
use std::collections::BTreeMap;
use tarn_connectors::StartingOffsets;
use tarn_runtime::program::Fetched;
use tarn_state::State;

/// How long after a backfill a copy of its rows may yet be sent to the stream, as in a trial, and be looked for.
const COPYING_US: u64 = 24 * 3600 * 1_000_000;
/// Some are to be expected at a ragged end.
const UNMATCHED_WARNED_AT: u64 = 100;

pub(crate) struct Boundary {
    memo: Memo,
    /// A backfill of stored format 23 has none, and knows only its rows' identities.
    matching: Option<Matching>,
    /// Whether the source has other tasks.
    is_shared: bool,
    conventions: Conventions,
    rows: KnownRows,
    /// How many records this primary has looked for in vain.
    unmatched_count: u64,
}

#[derive(Serialize, Deserialize)]
struct Memo {
    edge: Edge,
    /// The partitions that have had a record, and whether any was from after the files' end.
    passed: BTreeMap<u32, bool>,
}

/// What follows the [`Memo`] since stored format 24: the matching, whether the source is shared, and the count of rows.
type Sequel = (Option<Matching>, bool, u64);

impl Boundary {
    pub fn new(edge: Edge, matching: Matching, rows: &[KnownRow]) -> Boundary {
        Boundary::of(Memo { edge, passed: BTreeMap::new() }, Some(matching), false, KnownRows::new(rows))
    }

    fn of(memo: Memo, matching: Option<Matching>, is_shared: bool, rows: KnownRows) -> Boundary {
        let zone = memo.edge.zone.as_ref().and_then(|name| Zone::named(name).rules);
        let conventions = Conventions { zone, key_columns: Vec::new() };
        Boundary { memo, matching, is_shared, conventions, rows, unmatched_count: 0 }
    }

    /// `memo` is what [`cut`](Self::cut) gave, or is empty if the source has no boundary.
    pub fn restore(memo: &[u8]) -> Result<Option<Boundary>> {
        if memo.is_empty() {
            return Ok(None);
        }
        let (memo, rest) = postcard::take_from_bytes(memo)?;
        if rest.is_empty() {
            return Ok(Some(Boundary::of(memo, None, false, KnownRows::of_format_23())));
        }
        let (matching, is_shared, count): Sequel = postcard::from_bytes(rest)?;
        Ok(Some(Boundary::of(memo, matching, is_shared, KnownRows::stored(count as usize))))
    }

    /// Gives true once all is loaded.
    pub fn load_slice(&mut self, state: &mut State) -> Result<bool> {
        self.rows.load_slice(state)
    }

    /// Takes on a former task's boundary. If it is one of several, what any of them has skipped stays skipped.
    pub fn inherit(mut self, state: &mut State, earlier: Option<Boundary>, parallelism: u32) -> Result<Boundary> {
        let (passed, rows) = earlier.map(|it| (it.memo.passed, it.rows)).unzip();
        for (partition, has_passed) in passed.into_iter().flatten() {
            *self.memo.passed.entry(partition).or_default() |= has_passed;
        }
        Ok(Boundary { rows: self.rows.inherit(state, rows)?, is_shared: parallelism > 1, ..self })
    }

    /// Whether the backfill has counted this record, or else a fault of the record if that cannot be known.
    /// `event_us` is its time, if the source is timed.
    #[inline(never)]
    pub fn skips<T: Data>(
        &mut self,
        format: &impl Decode<T>,
        record: &T,
        event_us: Option<u64>,
        fetched: &Fetched<'_>,
    ) -> Result<bool> {
        self.judge(&|| Shown::of(format, record, event_us), event_us, fetched).map_err(|why| {
            Fault::of_record(format!(
                "Tarn cannot tell whether the backfill has counted offset {} of partition {}, since {why}. Run the \
                 backfill again, and give --until a time before which the files have every record",
                fetched.offset, fetched.partition
            ))
        })
    }

    fn judge(
        &mut self,
        show: &dyn Fn() -> Shown,
        event_us: Option<u64>,
        fetched: &Fetched<'_>,
    ) -> Result<bool, String> {
        let (Memo { edge, passed }, matching, shown) = (&mut self.memo, self.matching.as_ref(), LazyCell::new(show));
        let is_first = !passed.contains_key(&fetched.partition);
        let has_passed = *passed.entry(fetched.partition).or_default();
        let sent_us = fetched.message.timestamp_ms.unwrap_or(0).saturating_mul(1000);
        let (is_backlog, may_be_copy) = (sent_us <= edge.made_us, sent_us <= edge.made_us + COPYING_US);
        let is_request = matching.is_some_and(Matching::is_for_requests);
        let time_us = match (event_us, &edge.time_field) {
            // Its caller waits for an answer.
            _ if is_request && !is_backlog => return Ok(false),
            (Some(event_us), _) => event_us,
            (None, None) => sent_us,
            // Finding a field by its name costs too much to go on for good.
            (None, Some(_)) if has_passed && !may_be_copy => return Ok(false),
            (None, Some(name)) => match shown.time_in(name, &self.conventions) {
                Ok(time_us) => time_us,
                Err(_) if !has_passed && may_be_copy && shown.lacks(name) => {
                    return Err(format!("it lacks the field `{name}`, which had the rows' times"));
                }
                Err(_) => return Ok(false),
            },
        };

        // A backfill of stored format 23 promised the same for the rows that it had not hashed.
        let is_vouched_for = time_us < edge.until_us || matching.is_none() && time_us < edge.known_from_us;
        if is_vouched_for && is_backlog {
            return Ok(true);
        }
        let (first_us, unit_us) = matching.map_or((0, 1), |it| (it.first_us, it.unit_us));
        let is_near = |from_us: u64, to_us: u64| {
            time_us.saturating_add(unit_us) > from_us && time_us < to_us.saturating_add(unit_us)
        };
        if is_near(edge.known_from_us.max(first_us), edge.last_us) {
            let (found, has_all_fields) = match matching {
                Some(matching) => find(&self.rows, &shown.hashed_as(matching), time_us, matching),
                None => (self.rows.find(KnownRow::of_format_23(shown.identity_in_format_23())), true),
            };
            match found {
                // Its row stands for all its retries too.
                Found::Equal(_) if is_request => return Ok(true),
                Found::Equal(place) => {
                    self.rows.spend(place);
                    // Whatever its time, since the files may lack one that came late.
                    let may_have_twin = matching.is_some_and(|it| it.twins >= Twins::Possible);
                    let is_keyed = || fetched.message.key.is_some_and(|key| shown.has_value(key));
                    if may_have_twin && self.is_shared && !is_vouched_for && !is_keyed() {
                        return Err("it equals a row, but has no id, and an equal record that another task reads \
                                    could be that row"
                            .into());
                    }
                    return Ok(true);
                }
                Found::Alike if is_vouched_for => return Ok(true),
                Found::Alike => {
                    let id = matching.and_then(|it| it.id_field.as_ref());
                    let same = id.map_or("time and text".into(), |name| format!("`{name}`"));
                    return Err(format!("a row has the same {same}, but other values, as if one had been rounded"));
                }
                Found::Nothing if !has_all_fields && is_near(first_us, edge.end_us) => {
                    return Err("it lacks a field that every row had, as if that had been dropped or renamed".into());
                }
                Found::Spent | Found::Nothing => {}
            }
        }
        if (first_us..edge.known_from_us).contains(&time_us) {
            let from = StartingOffsets::Timestamp(edge.known_from_us.div_ceil(1000));
            return Err(format!("the savepoint knows only the rows from {from} on"));
        }
        if is_vouched_for && !has_passed && matching.is_none_or(|it| it.id_field.is_none()) {
            return Err("it is from before --until, but resembles no row, and was sent after the backfill".into());
        }
        self.count(time_us, fetched, is_first);
        Ok(false)
    }

    /// Notes a record that the backfill has not counted.
    fn count(&mut self, time_us: u64, &Fetched { partition, offset, .. }: &Fetched<'_>, is_first: bool) {
        if time_us <= self.memo.edge.end_us {
            self.unmatched_count += 1;
            if self.unmatched_count == UNMATCHED_WARNED_AT {
                tracing::warn!(
                    "{UNMATCHED_WARNED_AT} records from before the end of the backfill's files were not in those files, and \
                     have been counted. If the files do have them, with other values, run the backfill again with --until"
                );
            }
            return;
        }
        if is_first && offset > 0 {
            tracing::warn!(
                "partition {partition} is read from offset {offset}, which is after the end of the backfill's files. Any \
                 record between the two is missing"
            );
        }
        self.memo.passed.insert(partition, true);
    }

    pub fn cut(&mut self, state: &mut State) -> Result<Vec<u8>> {
        let count = self.rows.cut(state)? as u64;
        Ok(postcard::to_stdvec(&(&self.memo, &self.matching, self.is_shared, count))?)
    }
}

/// Looks for the record's row, and tells whether the record has each field that every row had.
fn find(rows: &KnownRows, hashed: &Hashed, time_us: u64, matching: &Matching) -> (Found, bool) {
    let [below, above] = [time_us, time_us.saturating_add(matching.unit_us - 1)]
        .map(|time_us| matching.known_row(time_us, hashed.identity, hashed.likeness));
    let found = match rows.find(below) {
        // An export may have rounded the time up.
        Found::Nothing if above != below => rows.find(above),
        found => found,
    };
    let has_id = matching.id_field.is_some() && hashed.likeness != 0;
    (found, has_id || matching.fields.in_all.iter().flatten().all(|name| hashed.names.contains(name)))
}

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_boundary: Twins, Memo, Sequel);

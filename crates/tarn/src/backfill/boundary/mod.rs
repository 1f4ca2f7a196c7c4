//! The boundary between a backfill's files and the stream that the live job reads.
//!
//! The stream may repeat any part of the files, or none, and files end raggedly: amid the records of one time, or before
//! some late ones had come. So the user declares what divides the two: an id, or a time before which the files have every
//! record. A source keeps the [hashes](super::identity) of the files' rows. It skips a record that either declaration shows
//! to have a row, counts one that is shown to have none, and fails on any other, since either guess could be wrong.
//!
//! Every task of the source has all the hashes, since a file does not say which partition a row was in.

mod known_rows;
#[cfg(test)]
mod tests;

use super::identity::{Hashed, Shown};
use super::wire::{Edge, KnownRow, Matching};
use crate::api::wall_clock::Zone;
use crate::encoding::Data;
use crate::format::Decode;
use crate::format::row::Conventions;
use crate::step::fault::{Fault, Result};
use known_rows::{Found, KnownRows};
use serde::{Deserialize, Serialize};
use std::cell::LazyCell;
use std::collections::BTreeMap;
use tarn_connectors::StartingOffsets;
use tarn_plan::program::Fetched;
use tarn_state::State;

/// How long after a backfill a copy of its rows may yet be sent to the stream, as in a trial, and be looked for.
const COPYING_US: u64 = 24 * 3600 * 1_000_000;
/// Some are to be expected at a ragged end.
const UNMATCHED_WARNED_AT: u64 = 100;
const NO_ID: &str = "it has no id, and its time is among the files'";
const REMEDY: &str = "Run the backfill again, and give --until a time before which the files have every record";
const JUST_BEFORE_UNTIL: &str = "it has no id of its own, and is from so shortly before --until that its row may have been \
    rounded up to that time and left out. Run the backfill again, with --id or with files that have the times unrounded";
const MAY_BE_UPDATE: &str = "it has the id of a row, but is from so shortly before --until that it may be an update \
    whose own row was rounded up to that time and left out. Run the backfill again with this release";
const SENT_LATE: &str = "it is from before --until, but equals no row, and was sent after the backfill began. Run the \
    backfill again. If the record is a copy, send it with the timestamp of its first message";

pub(crate) struct Boundary {
    meta: Meta,
    /// A backfill of stored format 23 has none, and knows only its rows' identities.
    matching: Option<Matching>,
    conventions: Conventions,
    rows: KnownRows,
    /// How many records this primary has looked for in vain.
    unmatched_count: u64,
}

#[derive(Serialize, Deserialize)]
struct Meta {
    edge: Edge,
    /// The partitions that have had a record, and whether any was from after the files' end.
    passed: BTreeMap<u32, bool>,
}

/// What follows the [`Meta`] since stored format 24: the matching, a flag that is no longer read, and the count of rows.
type Sequel = (Option<Matching>, bool, u64);

impl Boundary {
    pub fn new(edge: Edge, matching: Matching, rows: &[KnownRow]) -> Boundary {
        Boundary::of(Meta { edge, passed: BTreeMap::new() }, Some(matching), KnownRows::new(rows))
    }

    fn of(meta: Meta, matching: Option<Matching>, rows: KnownRows) -> Boundary {
        let zone = meta.edge.zone.as_ref().and_then(|name| Zone::named(name).rules);
        let conventions = Conventions { zone, key_columns: Vec::new() };
        Boundary { meta, matching, conventions, rows, unmatched_count: 0 }
    }

    /// `meta` is what [`cut`](Self::cut) gave, or is empty if the source has no boundary.
    pub fn restore(meta: &[u8]) -> Result<Option<Boundary>> {
        if meta.is_empty() {
            return Ok(None);
        }
        let (meta, rest) = postcard::take_from_bytes(meta)?;
        if rest.is_empty() {
            return Ok(Some(Boundary::of(meta, None, KnownRows::of_format_23())));
        }
        let (matching, _, count): Sequel = postcard::from_bytes(rest)?;
        Ok(Some(Boundary::of(meta, matching, KnownRows::stored(count as usize))))
    }

    /// See [`Edge::end_us`].
    pub fn end_us(&self) -> u64 {
        self.meta.edge.end_us
    }

    /// Gives true once all is loaded.
    pub fn load_slice(&mut self, state: &mut State) -> Result<bool> {
        self.rows.load_slice(state)
    }

    /// Takes on a former task's boundary. If it is one of several, what any of them has skipped stays skipped.
    pub fn inherit(mut self, state: &mut State, earlier: Option<Boundary>) -> Result<Boundary> {
        let (passed, rows) = earlier.map(|it| (it.meta.passed, it.rows)).unzip();
        for (partition, has_passed) in passed.into_iter().flatten() {
            *self.meta.passed.entry(partition).or_default() |= has_passed;
        }
        Ok(Boundary { rows: self.rows.inherit(state, rows)?, ..self })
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
        // Debezium's tombstone has no commit, and no row could stand for it. It was sent after its deletion.
        if event_us == Some(0) && format.is_changelog() {
            return Ok(fetched.message.timestamp_ms.unwrap_or(0).saturating_mul(1000) < self.meta.edge.until_us);
        }
        self.judge(&|| Shown::of(format, record, event_us), event_us, fetched).map_err(|why| {
            Fault::of_record(format!(
                "Tarn cannot tell whether the backfill has counted offset {} of partition {}, since {why}",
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
        let (Meta { edge, passed }, matching, shown) = (&mut self.meta, self.matching.as_ref(), LazyCell::new(show));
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
                    return Err(format!("it lacks the field `{name}`, which had the rows' times. {REMEDY}"));
                }
                Err(_) => return Ok(false),
            },
        };

        // A backfill of stored format 23 promised the same for the rows that it had not hashed.
        let is_vouched_for = time_us < edge.until_us || matching.is_none() && time_us < edge.known_from_us;
        let (first_us, unit_us) = matching.map_or((0, 1), |it| (it.first_us, it.unit_us));
        // An export may have rounded its time up to `--until`, and the backfill has then left its row out.
        let may_be_left_out = !is_request
            && time_us >= edge.known_from_us
            && time_us.checked_next_multiple_of(unit_us).is_none_or(|rounded_us| rounded_us >= edge.until_us);
        let hashed = LazyCell::new(|| matching.map(|it| shown.hashed_as(it)));
        let last_unit_us = matching.and_then(|it| it.last_unit_us(edge.until_us));
        let take_last_row = |rows: &mut KnownRows| {
            let id = hashed.as_ref().map(|it| it.likeness).filter(|id| *id != 0);
            let Some(Found::Equal(place)) = id.map(|id| rows.find(KnownRow::in_last_unit(id))) else { return false };
            rows.spend(place);
            true
        };
        if is_vouched_for && is_backlog && !may_be_left_out {
            // Its row may have been rounded up to the last time, and must then stand for no later record with its id.
            if last_unit_us.is_some_and(|last_us| time_us.saturating_add(unit_us) > last_us) {
                take_last_row(&mut self.rows);
            }
            return Ok(true);
        }
        let is_near = |from_us: u64, to_us: u64| {
            time_us.saturating_add(unit_us) > from_us && time_us < to_us.saturating_add(unit_us)
        };
        let lacks_id =
            || matching.is_some_and(|it| it.id_field.is_none() || hashed.as_ref().is_some_and(|it| it.likeness == 0));
        // Only `--until` lets rows share an id, and that may then be a mere default.
        let has_own_id = || !(is_vouched_for && matching.is_some_and(|it| !it.ignores_time) || lacks_id());
        let doubt = || match (is_vouched_for, is_backlog) {
            (false, _) => format!("{NO_ID}. {REMEDY}"),
            (true, false) => SENT_LATE.into(),
            (true, true) => JUST_BEFORE_UNTIL.into(),
        };
        if is_near(edge.known_from_us.max(first_us), edge.last_us) {
            let found = match matching.zip(hashed.as_ref()) {
                Some((matching, hashed)) => find(&self.rows, hashed, time_us, matching),
                None => self.rows.find(KnownRow::of_format_23(shown.identity_in_format_23())),
            };
            match found {
                // Its row stands for all its retries too.
                Found::Equal(_) if is_request => return Ok(true),
                // The row may be another record's, and `--until` does not show that the backfill had this one's too.
                Found::Equal(_) | Found::Alike if (may_be_left_out || !is_vouched_for) && !has_own_id() => {
                    return Err(doubt());
                }
                // The id's row is this record's only if it has the last time. Otherwise this is an update that was left out.
                Found::Equal(_) | Found::Alike if is_vouched_for && is_backlog && knows_last_rows(&self.rows) => {
                    if take_last_row(&mut self.rows) {
                        return Ok(true);
                    }
                }
                Found::Equal(place) => {
                    self.rows.spend(place);
                    return Ok(true);
                }
                Found::Alike if is_vouched_for && is_backlog => return Err(MAY_BE_UPDATE.into()),
                // It may be an update, or another record, that no file could have had.
                Found::Alike if is_vouched_for => return Err(doubt()),
                Found::Alike => {
                    let id = matching.and_then(|it| it.id_field.as_deref()).unwrap_or("id");
                    return Err(format!(
                        "a row has the same `{id}`, but other values, as if one had been rounded. {REMEDY}"
                    ));
                }
                Found::Spent | Found::Nothing => {}
            }
        }
        if (first_us..edge.known_from_us).contains(&time_us) {
            let from = StartingOffsets::Timestamp(edge.known_from_us.div_ceil(1000));
            return Err(format!("the savepoint knows only the rows from {from} on. {REMEDY}"));
        }
        // Without an id, a row whose text was changed on its way to the file looks like another record's.
        let may_have_row = is_near(first_us, edge.end_us) || is_vouched_for && time_us >= first_us;
        if may_have_row && !has_own_id() || matching.is_none() && is_vouched_for && !has_passed {
            return Err(doubt());
        }
        self.count(time_us, fetched, is_first);
        Ok(false)
    }

    /// Notes a record that the backfill has not counted.
    fn count(&mut self, time_us: u64, &Fetched { partition, offset, .. }: &Fetched<'_>, is_first: bool) {
        if time_us <= self.meta.edge.end_us {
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
        self.meta.passed.insert(partition, true);
    }

    pub fn cut(&mut self, state: &mut State) -> Result<Vec<u8>> {
        let count = self.rows.cut(state)? as u64;
        Ok(postcard::to_stdvec(&(&self.meta, &self.matching, false, count))?)
    }
}

fn knows_last_rows(rows: &KnownRows) -> bool {
    matches!(rows.find(KnownRow::in_last_unit(0)), Found::Equal(_))
}

/// Looks for the record's row.
fn find(rows: &KnownRows, hashed: &Hashed, time_us: u64, matching: &Matching) -> Found {
    let [below, above] = [time_us, time_us.saturating_add(matching.unit_us - 1)]
        .map(|time_us| matching.known_row(time_us, hashed.identity, hashed.likeness));
    match rows.find(below) {
        // An export may have rounded the time up.
        Found::Nothing if above != below => rows.find(above),
        found => found,
    }
}

#[cfg(test)]
use super::wire::Twins;
#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_boundary: Twins, Meta, Sequel);

//! Follows a table's events, and gives whole rows and deletions.
//!
//! A key's last message decides its row, unless one real change proves it a repeat. To apply a repeat is wrong for a moment,
//! since the later changes are repeated after it. To drop a change is wrong for good. So a message that is in doubt is applied.

use super::columns::{Columns, Earlier};
use super::commit::Place;
use super::event::{Action, Arrival, Event, Operation, stop};
use super::kept::{Applied, Dropped, KeptRow, Keys, Known, Obstacle, Origin, Truncation};
use super::{DebeziumRows, Tables};
use crate::format::Row;
use crate::format::row::Conventions;
use crate::{Change, Error};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64;

const PASSED_TRUNCATION: &str = "a truncation and a change in another partition have passed each other, which leaves their \
                                 versions in doubt. A table that is truncated and joined as it was needs a topic with one partition";
const PASSED_COLUMN: &str = "its key has moved to another partition, where a later change has left out a large column that \
                             this one may have written; give the table REPLICA IDENTITY FULL";
const TWO_ROWS: &str = "it deletes a key that its transaction has given to a second row, so a table by key cannot tell which \
                        row is left. Either the primary key is DEFERRABLE, or a truncation in another partition has yet to \
                        arrive. If the newer row is left, skip the tombstone after this message too";
const WHICH_TABLES: &str = "a truncation has met a row that has another table's name, or none, and the messages do not show \
                            whether that is the same table. If the topic has one table, whatever its names, give the format \
                            one_table() in Rust, tables=\"one\" in Python or debezium_tables = 'one' in SQL. If several are \
                            routed to it, say several in place of one";
const UNNAMED_ROW: &str = "it truncates one of the topic's tables, and a row from an export or from an earlier release does not \
                           say which table it is of. Have Debezium write a snapshot to a new topic, and discard the source \
                           and its tables";

/// A change, or the dead letter of one. The two are apart, since a record that fails leaves no trace.
#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Outcome<K, V> {
    Change(Change<K, V>),
    Unreadable { stream: String, partition: u32, offset: u64, reason: String },
}

pub(super) struct Table<R> {
    pub stream: String,
    pub rows: Arc<R>,
    pub is_timed: bool,
    pub tables: Tables,
}

type Outcomes<R> = Vec<Outcome<<R as DebeziumRows>::Key, <R as DebeziumRows>::Value>>;

/// A key's new row, or why it has none.
type Value<R> = Result<Option<<R as DebeziumRows>::Value>, String>;

impl Known {
    /// Whether its last message is at or after this one, which shows that the source has been sent back.
    fn has_read(&self, arrival: Arrival) -> bool {
        self.last.is_some_and(|last| last.partition == arrival.partition && last.offset >= Some(arrival.offset))
            || self.dropped.is_some_and(|it| it.partition == arrival.partition && it.offset >= arrival.offset)
    }

    /// For a message that is read again: whether it needs the row before it, in whose place the key has a later one or none.
    /// The message that gave the key that is still to come, so the key can stay as it is.
    fn is_too_late_to_fill<K>(&self, event: &Event<K>) -> Result<bool, Error> {
        let Action::Write(_, Operation::Update, columns) = &event.action else { return Ok(false) };
        // Its offset is no proof of that, since the source may have been given another topic.
        if !event.place.zip(self.place).is_some_and(|(own, last)| own != last && own.is_through(last)) {
            return Ok(false);
        }
        let filled = postcard::from_bytes::<Columns<'_>>(columns)?.fill(self.row_before(event))?;
        Ok(filled.is_borrowed || filled.doubt.is_some())
    }

    /// By the time that the topic is read again, compaction may have left only this message.
    fn note_dropped(&mut self, Arrival { partition, offset, .. }: Arrival, is_deletion: bool) {
        self.dropped = Some(Dropped { partition, offset, is_deletion });
        if let Some(last) = self.last.as_mut().filter(|it| it.partition == partition && it.origin != Origin::Export) {
            last.offset = Some(offset);
        }
    }

    /// Whether it has had a message that makes this one old.
    fn outdates<K>(&self, event: &Event<K>) -> bool {
        let Arrival { partition, offset, gap_end, .. } = event.arrival;
        let origin = self.last.map(|last| last.origin);
        if event.is_counted && origin.is_none_or(|it| it == Origin::Export) {
            return true;
        }
        let places = event.place.zip(self.place);
        // An insert that has waited for a deletion is logged before it, and may be committed within the same millisecond.
        let is_tied =
            event.is_time_coarse && places.is_some_and(|(own, last)| own.time_us == last.time_us && own.has_lsn());
        let is_surely_later =
            origin == Some(Origin::Log) && !is_tied && places.is_some_and(|(own, last)| last.is_through(own));
        let has_been_passed = event.arrival.stamp().after(self.stamp).is_none() && !is_surely_later;
        has_been_passed
            || match &event.action {
                // Across a gap, it may be that of a later deletion.
                Action::Tombstone(_) => self.dropped.is_some_and(|it| {
                    let is_next = it.offset + 1 == offset || gap_end.is_none_or(|end| end <= it.offset);
                    it.is_deletion && it.partition == partition && is_next
                }),
                Action::Write(_, Operation::Insert, _) if is_tied && self.row.is_none() => false,
                // A batch that is written twice repeats a snapshot's row too, and only the changes after it put that right.
                _ if self.row.as_ref().is_some_and(|row| row.may_be_stale)
                    && self.last.is_some_and(|last| last.partition == partition) =>
                {
                    false
                }
                _ => places.is_some_and(|(own, last)| own.is_through(last)),
            }
    }

    /// Its row, as the one before `event`.
    fn row_before<K>(&self, event: &Event<K>) -> Earlier<'_> {
        let Some((row, last)) = self.row.as_ref().zip(self.last) else { return Earlier::Unknown };
        let is_after_gap = |end| match last.origin {
            Origin::Export => self.time_us >= event.time_us,
            _ => last.partition == event.arrival.partition && last.offset >= Some(end),
        };
        if event.arrival.gap_end.is_none_or(is_after_gap) { Earlier::Last(row) } else { Earlier::BeforeGap(row) }
    }

    /// Whether PostgreSQL surely still had its row when it made this insert.
    fn is_doubled_by<K>(&self, insert: &Event<K>) -> bool {
        let Some(last) = self.last.filter(|last| last.partition == insert.arrival.partition) else { return false };
        let is_later = match last.origin {
            Origin::Snapshot => self.time_us <= insert.time_us,
            Origin::Log => self.place.zip(insert.place).is_some_and(|(own, new)| own.is_through(new)),
            Origin::Export | Origin::Other => false,
        };
        is_later && insert.place.is_some_and(Place::has_lsn) && matches!(self.row_before(insert), Earlier::Last(_))
    }
}

impl Truncation {
    /// Whether a message in another partition came before it, unless their places say.
    fn is_written_after(self, partition: u32, written_us: u64, time_us: u64) -> bool {
        partition != self.partition && (written_us, time_us) < (self.written_us, self.time_us)
    }

    /// Whether it has already done away with what this later arrival writes.
    fn outdates<K>(self, event: &Event<K>) -> bool {
        match event.place.zip(self.place) {
            Some((own, place)) if own.is_through(place) => true,
            Some((own, place)) if place.is_through(own) => false,
            _ => self.is_written_after(event.arrival.partition, event.arrival.written_us, event.time_us),
        }
    }

    /// Whether it leaves a row of its own table. Rows that were written after it may have come before it: as the first of
    /// two copies, or through other partitions.
    fn spares(self, known: &Known, is_counted: bool) -> bool {
        let (Some(_), Some(last)) = (&known.row, known.last) else { return true };
        let places = self.place.zip(known.place);
        places.is_some_and(|(own, rows)| own.is_through(rows))
            || match last.origin {
                Origin::Export => is_counted || known.time_us > self.time_us,
                Origin::Log if places.is_some_and(|(own, rows)| rows.is_through(own)) => false,
                _ => {
                    last.partition != self.partition
                        && !self.is_written_after(last.partition, last.written_us, known.time_us)
                }
            }
    }
}

impl<R: DebeziumRows> Table<R> {
    pub fn apply(&self, event: &Event<R::Key>, keys: &mut Keys<'_, '_, R::Key>) -> Result<Outcomes<R>, Error> {
        let Some(key) = event.action.key() else { return Ok(self.truncate(event, keys)) };
        let (home, known) = keys.get(key).unzip();
        let (mut known, arrival) = (known.unwrap_or_default(), event.arrival);
        let is_export = matches!(event.action, Action::Write(_, Operation::Export, _));
        if !is_export && known.has_read(arrival) {
            if known.is_too_late_to_fill(event)? {
                return Ok(Vec::new());
            }
            let last = known.last.map(|last| Applied { origin: Origin::Other, ..last });
            known = Known { row: known.row.map(|row| KeptRow { digest: None, ..row }), last, ..Known::default() };
        }
        let is_elsewhere =
            |last: Applied| last.partition != arrival.partition || last.spelling.differs(arrival.spelling);
        if !is_export && known.last.is_some_and(|last| last.offset.is_some() && is_elsewhere(last)) {
            keys.note_obstacle(Obstacle::SplitKey);
        }

        let value = if is_export || !self.is_old(event, &known, keys) {
            self.take_in(event, &mut known, keys)?
        } else if Self::shows_wrong_loan(event, &known) {
            known.row = None;
            Some(Err(PASSED_COLUMN.to_owned()))
        } else if home.is_some() || matches!(event.action, Action::Delete(_)) {
            known.note_dropped(arrival, matches!(event.action, Action::Delete(_)));
            None
        } else {
            return Ok(Vec::new());
        };
        keys.put(key, home, &known);
        let Some(value) = value else { return Ok(Vec::new()) };
        let (value, reason) = value.map_or_else(|reason| (None, Some(reason)), |value| (value, None));
        let Arrival { partition, offset, .. } = arrival;
        let letter =
            reason.map(|reason| Outcome::Unreadable { stream: self.stream.clone(), partition, offset, reason });
        Ok(self.versions(key.clone(), value, &known).chain(letter).collect())
    }

    /// A commit that a snapshot has passed holds from its own time. It takes the place of the snapshot's row too, which may have
    /// been read before that commit.
    fn versions(
        &self,
        key: R::Key,
        value: Option<R::Value>,
        known: &Known,
    ) -> impl Iterator<Item = Outcome<R::Key, R::Value>> + use<R> {
        let is_passed = self.is_timed
            && known.commit_us < known.time_us
            && known.last.is_some_and(|it| it.origin != Origin::Snapshot);
        let own = is_passed.then(|| Change { key: key.clone(), value: value.clone(), time_us: known.commit_us });
        own.into_iter().chain([Change { key, value, time_us: known.time_us }]).map(Outcome::Change)
    }

    fn is_old(&self, event: &Event<R::Key>, known: &Known, keys: &mut Keys<'_, '_, R::Key>) -> bool {
        if known.outdates(event) {
            return true;
        }
        let mut later = keys.truncations().into_iter().filter(|it| event.table.is_some() && it.outdates(event));
        // Format 28 kept no name with its truncation, and applied that to every table.
        let truncation = later.find(|it| it.table.is_none() || self.is_one_table(it.table, event.table, event));
        truncation.inspect(|it| self.expect_order(event, it.partition)).is_some()
    }

    /// Whether two names are those of one table. It stops the job at `event` if nothing shows that.
    fn is_one_table(&self, one: Option<u64>, other: Option<u64>, event: &Event<R::Key>) -> bool {
        let is_in_own_topic = matches!(event.action, Action::Truncate { is_in_own_topic: true });
        let reason = match (self.tables, one.zip(other)) {
            (Tables::One, _) => return true,
            (_, Some((one, other))) if one == other => return true,
            (Tables::Several, Some(_)) => return false,
            (Tables::Unsaid, None) if is_in_own_topic => return true,
            (Tables::Unsaid, _) => WHICH_TABLES,
            (Tables::Several, None) => UNNAMED_ROW,
        };
        stop(&self.stream, event.arrival.partition, event.arrival.offset, reason)
    }

    /// Versions that have overtaken one another cannot be put right afterwards, as a table's last rows can.
    fn expect_order(&self, event: &Event<R::Key>, partition_of_later: u32) {
        if self.is_timed && !event.is_counted && partition_of_later != event.arrival.partition {
            stop(&self.stream, event.arrival.partition, event.arrival.offset, PASSED_TRUNCATION);
        }
    }

    /// Whether this old message came after the row from which the key's was filled in.
    fn shows_wrong_loan(event: &Event<R::Key>, known: &Known) -> bool {
        let Some((partition, place)) = known.row.as_ref().and_then(|row| row.lender) else { return false };
        let is_repeat = event.place.zip(place).is_some_and(|(own, lenders)| own.is_through(lenders));
        matches!(event.action, Action::Write(..)) && event.arrival.partition == partition && !is_repeat
    }

    /// Makes it the key's last message. Gives the key's new value, unless it has no new version.
    fn take_in(
        &self,
        event: &Event<R::Key>,
        known: &mut Known,
        keys: &mut Keys<'_, '_, R::Key>,
    ) -> Result<Option<Value<R>>, Error> {
        let Arrival { partition, offset, written_us, spelling, .. } = event.arrival;
        let (row, value) = match &event.action {
            Action::Write(_, operation, columns) => {
                let (mut row, value) = self.write(event, *operation, postcard::from_bytes(columns)?, known, keys)?;
                let same = known.row.as_ref().filter(|it| it.digest.is_some() && it.digest == row.digest);
                row.may_be_stale = *operation == Operation::Snapshot && same.is_none_or(|it| it.may_be_stale);
                // An incremental snapshot's time is after commits that are still to come, which must not seem to be later.
                let is_version = !self.is_timed || event.moves_watermark || same.is_none();
                (Some(row), is_version.then_some(value))
            }
            Action::Unreadable(_, reason) => (None, Some(Err(reason.clone()))),
            Action::Delete(_) if known.row.as_ref().is_some_and(|row| row.doubled_us == Some(event.time_us)) => {
                stop(&self.stream, partition, offset, TWO_ROWS)
            }
            // The job's tables may have a row that this stage has never seen, from an import.
            Action::Tombstone(_) if known.row.is_none() && known.last.is_some() => (None, None),
            _ => (None, Some(Ok(None))),
        };
        let origin = match event.action {
            Action::Write(_, Operation::Export, _) => Origin::Export,
            Action::Write(_, Operation::Snapshot, _) => Origin::Snapshot,
            _ if event.place.is_some() => Origin::Log,
            _ => Origin::Other,
        };
        if origin == Origin::Log || origin == Origin::Other && value.is_some() {
            known.place = event.place;
        }
        if value.is_some() {
            known.time_us = known.time_us.max(event.time_us);
            if origin != Origin::Snapshot {
                known.commit_us = known.commit_us.max(event.time_us);
            }
        }
        let offset = (origin != Origin::Export).then_some(offset);
        known.dropped = known.dropped.map(|it| Dropped { is_deletion: false, ..it });
        known.stamp = event.arrival.stamp().after(known.stamp).unwrap_or(known.stamp);
        (known.row, known.last) = (row, Some(Applied { origin, partition, offset, written_us, spelling }));
        Ok(value)
    }

    fn write(
        &self,
        event: &Event<R::Key>,
        operation: Operation,
        columns: Columns<'_>,
        known: &Known,
        keys: &mut Keys<'_, '_, R::Key>,
    ) -> Result<(KeptRow, Value<R>), Error> {
        let filled =
            columns.fill(if operation == Operation::Update { known.row_before(event) } else { Earlier::Unknown })?;
        let mut row = KeptRow {
            large: filled.large,
            least_moved_bytes: filled.least_moved_bytes,
            table: event.table,
            ..KeptRow::default()
        };
        if operation == Operation::Insert && known.is_doubled_by(event) {
            row.doubled_us = Some(event.time_us);
        }
        if let Some((former, last)) = known.row.as_ref().zip(known.last).filter(|_| operation == Operation::Update) {
            row.doubled_us = former.doubled_us.filter(|it| *it == event.time_us);
            if filled.is_borrowed {
                let has_moved = last.origin != Origin::Export && last.partition != event.arrival.partition;
                row.lender = if has_moved { Some((last.partition, known.place)) } else { former.lender };
                keys.note_obstacle(Obstacle::BorrowedColumn);
            }
        }
        let value = self.rows.value(Row::new(&filled.row, &Conventions::default()));
        if value.is_ok() {
            row.digest = Some(xxh3_64(&postcard::to_stdvec(&filled.row)?));
        }
        let explain = |error: Error| {
            let plainly = "read it as a time with none";
            filled
                .doubt
                .unwrap_or_else(|| error.to_string().replace("say which it is in, as with --time-zone UTC", plainly))
        };
        Ok((row, value.map(Some).map_err(explain)))
    }

    /// Even a repeat is applied, since a row that it wrongly deletes is written again after it.
    fn truncate(&self, event: &Event<R::Key>, keys: &mut Keys<'_, '_, R::Key>) -> Outcomes<R> {
        let Arrival { partition, written_us, .. } = event.arrival;
        let truncation =
            Truncation { table: event.table, place: event.place, time_us: event.time_us, partition, written_us };
        let is_own = |table: Option<u64>| self.tables == Tables::One || table.is_none() || table == event.table;
        let last = keys.truncations().into_iter().find(|it| is_own(it.table));
        let is_first_copy = last.is_none_or(|last| last.place.is_none() || last.place != event.place);
        match last {
            Some(later) if is_first_copy && later.outdates(event) => self.expect_order(event, later.partition),
            // The changes that were repeated between the two copies are older than the second.
            Some(copy) if !is_first_copy && copy.written_us > written_us => {}
            _ => keys.note_truncation(truncation),
        }

        let expect_order = |known: &Known| {
            let is_later = event.place.zip(known.place).is_some_and(|(own, keys)| own.is_through(keys));
            let is_own = known.row.as_ref().is_none_or(|row| is_own(row.table));
            if let Some(last) = known.last.filter(|_| is_first_copy && is_later && is_own) {
                self.expect_order(event, last.partition);
            }
        };
        if self.is_timed {
            keys.each_deletion(|known| expect_order(&known));
        }
        let mut gone = Vec::new();
        keys.each_row(|key, home, known| {
            expect_order(&known);
            let table = known.row.as_ref().and_then(|row| row.table);
            if !truncation.spares(&known, event.is_counted) && self.is_one_table(table, event.table, event) {
                gone.push((key, home, [known.time_us, known.commit_us]));
            }
        });
        let delete = |(key, home, times_us): (R::Key, _, [u64; 2])| {
            let [time_us, commit_us] = times_us.map(|it| it.max(truncation.time_us));
            let last =
                Applied { origin: Origin::Other, partition, offset: None, written_us, spelling: Default::default() };
            let known = Known { time_us, commit_us, last: Some(last), ..Known::default() };
            // The key's next version must not seem to be earlier than this deletion, nor be taken for the export's.
            if time_us > truncation.time_us || event.is_counted {
                keys.put(&key, Some(home), &known);
            } else {
                keys.remove(&key, home);
            }
            self.versions(key, None, &known)
        };
        gone.into_iter().flat_map(delete).collect()
    }
}

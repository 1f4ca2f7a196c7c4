//! Follows a table's events, and gives whole rows and deletions.
//!
//! A truncation names no key, so the keys are kept in shards, each of which is told of it and can list its own.

use super::DebeziumRows;
use super::event::{Action, Event, Position, UNCHANGED, stop};
use crate::collections::catalog::Layout;
use crate::collections::{Map, MapState};
use crate::encoding::{Data, decode_key, encode_element_key, encode_key};
use crate::format::Row;
use crate::format::row::{Cell, Conventions, Field};
use crate::operators::shuffle::Route;
use crate::plan::flow::Feed;
use crate::step::fault::Fault;
use crate::task::editing::{Editor, Entries, address};
use crate::{Change, Error, StateContext, Stream};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;
use xxhash_rust::xxh3::xxh3_64;

/// Stored state goes by it, so it must never change.
const SHARD_COUNT: u64 = 1024;
pub(crate) const MAP_NAMES: [&str; 2] = ["tarn-debezium-rows", "tarn-debezium-deleted"];
/// For so long a deleted key is known, in case Debezium repeats its changes. Kafka keeps messages as long by default.
const DELETION_STAYS: Duration = Duration::from_secs(7 * 86_400);

#[derive(Clone, Default, Serialize, Deserialize)]
struct Shard {
    truncation: Option<Position>,
    /// That of the latest change by the database's log.
    latest: Option<Position>,
}

/// What is kept of a key that has a row.
#[derive(Clone, Serialize, Deserialize)]
struct Kept {
    position: Position,
    /// Those of its columns that Debezium might leave out of the next change, as an encoded list of fields.
    large: Bytes,
    /// Its last event was a deletion that had been applied before, so the tombstone that follows is as old.
    expects_tombstone: bool,
}

/// A change, or the dead letter of one. The two are apart, since a record that fails leaves no trace.
#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Outcome<K, V> {
    Change(Change<K, V>),
    Unreadable { stream: String, partition: u32, offset: u64, reason: String },
}

struct Table<R> {
    stream: String,
    rows: Arc<R>,
    is_timed: bool,
}

type Outcomes<R> = Vec<Outcome<<R as DebeziumRows>::Key, <R as DebeziumRows>::Value>>;

pub(super) fn follow<R: DebeziumRows>(
    events: Stream<Event<R::Key>>,
    name: &str,
    stream: &str,
    rows: Arc<R>,
    is_timed: bool,
) -> Stream<Change<R::Key, R::Value>> {
    let editor = editor_of(rows.clone());
    let (table, stage) = (Table { stream: stream.to_owned(), rows, is_timed }, format!("{name}-rows"));
    events.graph.borrow_mut().succession.discard_together(name, &stage);
    let changes = events
        .flat_map(&format!("{name}-shard"), |event, _| shards_of(&event).map(move |shard| (shard, event.clone())))
        .key_by(|(shard, _)| name_of(*shard))
        .try_process(&stage, move |(_, event), shard, cx| table.apply(event, shard, cx))
        .try_map(&format!("{name}-check"), |outcome, _| match outcome {
            Outcome::Change(change) => Ok(change),
            Outcome::Unreadable { stream, partition, offset, reason } => Err(format!(
                "the change at offset {offset} of partition {partition} of stream \"{stream}\" cannot be read ({reason}), \
                 so its key would have no row"
            )
            .into()),
        });
    changes.graph.borrow_mut().editors.insert(stage, editor);
    // A shard is no key of the job's, and must not become that of a sink's messages.
    let feeds = changes.flow.feeds().into_iter().map(|feed| Feed { route: Route::Forward, ..feed });
    Stream::new(&changes.graph, feeds.collect())
}

/// An erasure names a row's key, and never a shard's.
fn editor_of<R: DebeziumRows>(rows: Arc<R>) -> Editor {
    let locate = move |joined: &[u8]| {
        let Some(key) = rows.key_of_joined(decode_key(joined)?) else { return Ok(None) };
        let (mut owner, mut id) = (Vec::new(), Vec::new());
        encode_key(&name_of(shard_of(&key)?), &mut owner)?;
        encode_element_key(&key, &mut id)?;
        Ok(Some(address(&owner, &id)))
    };
    let labels = MAP_NAMES.map(|name| [<Map<(), ()>>::KIND, name].concat()).into();
    Editor::of_entries::<R::JoinKey>(Entries { labels, locate: Box::new(locate) })
}

fn name_of(shard: u64) -> String {
    format!("tarn-shard-{shard}")
}

fn shard_of<K: Data>(key: &K) -> Result<u64, Fault> {
    let mut bytes = Vec::new();
    encode_key(key, &mut bytes).map(|()| xxh3_64(&bytes) % SHARD_COUNT)
}

fn shards_of<K: Data>(event: &Event<K>) -> std::ops::Range<u64> {
    match &event.action {
        Action::Write(key, _) | Action::Delete(key) | Action::Tombstone(key) | Action::Unreadable(key, _) => {
            let shard = shard_of(key).unwrap_or_else(|fault| fault.escape());
            shard..shard + 1
        }
        Action::Truncate => 0..SHARD_COUNT,
        Action::Skip => 0..0,
    }
}

impl<R: DebeziumRows> Table<R> {
    const ROWS: MapState<R::Key, Kept> = MapState::new(MAP_NAMES[0]);
    const DELETED: MapState<R::Key, Position> = MapState::new(MAP_NAMES[1]).time_to_live(DELETION_STAYS);

    fn apply(
        &self,
        event: Event<R::Key>,
        shard: &mut Shard,
        cx: &mut StateContext<String>,
    ) -> Result<Outcomes<R>, Error> {
        let Event { action, position, offset } = event;
        // Versions that have overtaken one another cannot be put right afterwards, as a table's last rows can.
        let expect_order = |other: Position| {
            if self.is_timed && other.partition != position.partition {
                let reason = "a truncation and a change in another partition have passed each other, which leaves their \
                              versions in doubt. A table that is truncated and joined as it was needs a topic with one partition";
                stop(&self.stream, position.partition, offset, reason);
            }
        };
        let key = match &action {
            Action::Write(key, _) | Action::Delete(key) | Action::Tombstone(key) | Action::Unreadable(key, _) => {
                key.clone()
            }
            Action::Skip => return Ok(Vec::new()),
            Action::Truncate
                if shard.truncation.is_some_and(|last| last.is_through(position) && position.is_through(last)) =>
            {
                return Ok(Vec::new());
            }
            Action::Truncate => {
                let later =
                    [shard.truncation, shard.latest].into_iter().flatten().filter(|it| position.is_through(*it));
                later.for_each(expect_order);
                return Ok(Self::truncate(position, shard, cx));
            }
        };
        let kept = cx.map(Self::ROWS).get(&key);
        let last = kept.as_ref().map(|it| it.position).or_else(|| cx.map(Self::DELETED).get(&key));
        let is_repeat = last.is_some_and(|last| !last.is_snapshot && position.is_through(last));
        let truncation = shard.truncation.filter(|it| position.is_through(*it));
        truncation.filter(|_| !is_repeat).into_iter().for_each(expect_order);
        let is_tombstone = matches!(action, Action::Tombstone(_));
        if is_repeat || truncation.is_some() || (is_tombstone && kept.as_ref().is_none_or(|it| it.expects_tombstone)) {
            let expects_tombstone = matches!(action, Action::Delete(_));
            if let Some(kept) = kept.filter(|it| it.expects_tombstone != expects_tombstone) {
                cx.map(Self::ROWS).insert(&key, &Kept { expects_tombstone, ..kept });
            }
            return Ok(Vec::new());
        }
        if position.lsn.is_some() && !shard.latest.is_some_and(|latest| position.is_through(latest)) {
            shard.latest = Some(position);
        }

        // Of a key's versions, the later must not seem to be the earlier.
        let time_us = position.time_us.max(last.map_or(0, |it| it.time_us));
        let (large, value) = match action {
            Action::Write(_, columns) => {
                self.fill(&columns, kept.as_ref()).map(|(large, value)| (Some(large), value))?
            }
            Action::Unreadable(_, reason) => (None, Err(reason)),
            _ => (None, Ok(None)),
        };
        let (has_place, partition) = (large.is_some() || position.lsn.is_some(), position.partition);
        let position = Position { time_us, ..last.filter(|_| !has_place).unwrap_or(position) };
        if let Some(large) = large {
            cx.map(Self::ROWS).insert(&key, &Kept { position, large, expects_tombstone: false });
        } else {
            cx.map(Self::ROWS).remove(&key);
            cx.map(Self::DELETED).insert(&key, &position);
        }
        let change = |value| Outcome::Change(Change { key, value, time_us });
        Ok(match value {
            Ok(value) => vec![change(value)],
            Err(reason) => {
                vec![change(None), Outcome::Unreadable { stream: self.stream.clone(), partition, offset, reason }]
            }
        })
    }

    /// Gives what to keep of the row, and its value or why it has none.
    #[expect(clippy::type_complexity)]
    fn fill(&self, columns: &[u8], kept: Option<&Kept>) -> Result<(Bytes, Result<Option<R::Value>, String>), Error> {
        let (mut columns, mut lacking) = (postcard::from_bytes::<Vec<Field<'_>>>(columns)?, None);
        for Field(name, cell) in &mut columns {
            if matches!(cell, Cell::Unreadable(kind) if kind == UNCHANGED) {
                let earlier: Vec<Field<'_>> =
                    kept.map(|it| postcard::from_bytes(&it.large)).transpose()?.unwrap_or_default();
                match earlier.into_iter().find(|it| crate::format::row::is_spelling_of(&it.0, name)) {
                    Some(Field(_, earlier)) => *cell = earlier,
                    None => lacking = Some(name.to_string()),
                }
            }
        }
        let may_be_large = |it: &&Field<'_>| {
            matches!(
                it.1,
                Cell::Text(_) | Cell::Untyped(_) | Cell::Json(_) | Cell::Bytes(_) | Cell::List(_) | Cell::Fields(_)
            )
        };
        let large = postcard::to_stdvec(&Vec::from_iter(columns.iter().filter(may_be_large)))?;
        let value = self.rows.value(Row::new(&Cell::Fields(columns), &Conventions::default()));
        let explain = |error: Error| match lacking {
            Some(name) => format!(
                "Debezium has left out the large column `{name}` as unchanged, and the job has no earlier row with this key; \
                 give the table REPLICA IDENTITY FULL"
            ),
            None => {
                error.to_string().replace("say which it is in, as with --time-zone UTC", "read it as a time with none")
            }
        };
        Ok((large.into(), value.map(Some).map_err(explain)))
    }

    /// Rows that were written after it may have come before it, through other partitions.
    fn truncate(truncation: Position, shard: &mut Shard, cx: &mut StateContext<String>) -> Outcomes<R> {
        if shard.truncation.is_some_and(|last| truncation.is_through(last)) {
            return Vec::new();
        }
        shard.truncation = Some(truncation);
        // An export's row has only a time, and may be newer than a truncation that the topic still has.
        let is_later =
            |row: Position| truncation.is_through(row) || row.lsn.is_none() && row.time_us > truncation.time_us;
        let gone =
            Vec::from_iter(cx.map(Self::ROWS).iter().map(|(key, it)| (key, it.position)).filter(|it| !is_later(it.1)));
        let delete = |(key, last): (R::Key, Position)| {
            let time_us = last.time_us.max(truncation.time_us);
            cx.map(Self::ROWS).remove(&key);
            // The key's next version must not seem to be earlier than this deletion.
            if time_us > truncation.time_us {
                cx.map(Self::DELETED).insert(&key, &last);
            }
            Outcome::Change(Change { key, value: None, time_us })
        };
        gone.into_iter().map(delete).collect()
    }
}

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_debezium_rows: Shard, Kept);

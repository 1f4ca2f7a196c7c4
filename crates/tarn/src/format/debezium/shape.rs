//! Notices that a table's key has moved to other columns, or that its changes have lost a column.
//!
//! Neither shows in the changes of one key. So each step of a source sends the shapes that it has seen to one shard.

use super::event::{Arrival, Event, stop};
use crate::StateContext;
use crate::collections::ValueState;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

pub(super) const SHAPES_NAME: &str = "tarn-debezium-shapes";
const SHAPES: ValueState<Shapes> = ValueState::new(SHAPES_NAME);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) enum Shape {
    Of {
        table: u64,
        /// The names of the key's columns.
        key: String,
        /// For each column that the job wants, whether the row has it. A deletion has no row.
        has_column: Vec<bool>,
    },
    /// The message is skipped, and the table may have any shape from its commit on.
    Any,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Shapes {
    /// Earlier commits do not count.
    since_us: u64,
    tables: BTreeMap<u64, Seen>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Seen {
    key: String,
    /// The first commit that has had each column.
    had_us: BTreeMap<String, u64>,
    /// The last that has lacked it, with its partition and offset. Partitions pass each other, so either may come first.
    lacked: BTreeMap<String, (u64, u32, u64)>,
}

/// Leaves the shape only on the first and the last of the events in a row that share it.
pub(super) fn thin_out<K: Clone>(events: &[Event<K>]) -> Vec<Event<K>> {
    let mut events = events.to_vec();
    let mut shaped = Vec::from_iter(events.iter_mut().map(|it| &mut it.shape).filter(|it| it.is_some()));
    for run in shaped.chunk_by_mut(|one, next| one == next) {
        if let [_, between @ .., _] = run {
            between.iter_mut().for_each(|shape| **shape = None);
        }
    }
    events
}

/// Stops the job if a message's shape contradicts another's.
pub(super) fn check(
    shape: Shape,
    (time_us, Arrival { partition, offset, .. }): (u64, Arrival),
    (stream, wanted): (&str, &BTreeSet<String>),
    cx: &mut StateContext<String>,
) {
    let mut shapes = cx.value(SHAPES).get().unwrap_or_default();
    if time_us < shapes.since_us {
        return;
    }
    let Shape::Of { table, key, has_column } = shape else {
        return cx.value(SHAPES).set(&Shapes { since_us: time_us, tables: BTreeMap::new() });
    };
    let former = shapes.tables.get(&table).cloned();
    let first = || Seen { key: key.clone(), had_us: BTreeMap::new(), lacked: BTreeMap::new() };
    let seen = shapes.tables.entry(table).or_insert_with(first);
    if seen.key != key {
        let reason = format!(
            "its key is `{key}`, but that of other messages is `{}`. If the primary key has moved, have Debezium write a \
             snapshot to a new topic, and discard the source and its tables",
            seen.key
        );
        stop(stream, partition, offset, &reason);
    }
    for (name, has) in wanted.iter().zip(has_column) {
        if has {
            seen.had_us.entry(name.clone()).and_modify(|it| *it = time_us.min(*it)).or_insert(time_us);
        } else if seen.lacked.get(name).is_none_or(|(last_us, ..)| *last_us < time_us) {
            seen.lacked.insert(name.clone(), (time_us, partition, offset));
        }
        if let Some((had_us, &(lacked_us, partition, offset))) = seen.had_us.get(name).zip(seen.lacked.get(name))
            && *had_us < lacked_us
        {
            let reason = format!(
                "it lacks the column `{name}`, which an earlier row had. If that column is generated, or has been dropped or \
                 renamed, take it out of the job's type"
            );
            stop(stream, partition, offset, &reason);
        }
    }
    if former.as_ref() != Some(seen) {
        cx.value(SHAPES).set(&shapes);
    }
}

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_debezium_shapes: Shapes);

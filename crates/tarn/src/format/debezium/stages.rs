//! The stages that come with a Debezium source.
//!
//! A truncation names no key, so the keys are kept in shards, each of which is told of it and can list its own.

use super::event::{Action, Event};
use super::kept::{Keys, MAP_NAMES, Shard};
use super::table::{Outcome, Table};
use super::{DebeziumRows, shape};
use crate::collections::Map;
use crate::collections::catalog::Layout;
use crate::encoding::{Data, decode_key, encode_element_key, encode_key};
use crate::operators::shuffle::Route;
use crate::plan::flow::Feed;
use crate::step::fault::Fault;
use crate::task::editing::{Editor, Entries, address};
use crate::{BatchSize, Change, Stream};
use std::collections::BTreeSet;
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64;

/// Stored state goes by it, so it must never change.
const SHARD_COUNT: u64 = 1024;
const SHARD_OF_SHAPES: u64 = 0;

/// `wanted` has the fields of the job's type.
pub(super) fn follow<R: DebeziumRows>(
    events: Stream<Event<R::Key>>,
    name: &str,
    table: Table<R>,
    wanted: BTreeSet<String>,
) -> Stream<Change<R::Key, R::Value>> {
    let editor = editor_of(table.rows.clone());
    let stages = ["shape", "shard", "rows", "check"].map(|job| format!("{name}-{job}"));
    let [thinning, sharding, keeping, checking] = &stages;
    events.graph.borrow_mut().succession.discard_together(name, keeping);
    let outcomes = events
        .map_batch(thinning, BatchSize::Step, |events, _| Ok(shape::thin_out(events)))
        .flat_map(sharding, |mut event, _| {
            let shape = event.take_shape().map(|it| (SHARD_OF_SHAPES, it));
            shape.into_iter().chain(shards_of(&event).map(move |shard| (shard, event.clone())))
        })
        .key_by(|(shard, _)| name_of(*shard))
        .try_process(keeping, move |(_, mut event), shard: &mut Shard, cx| match event.shape.take() {
            Some(shape) => {
                shape::check(shape, (event.time_us, event.arrival), (&table.stream, &wanted), cx);
                Ok(Vec::new())
            }
            None => table.apply(&event, &mut Keys::new(shard, cx)),
        });
    let port = outcomes.flow.feeds()[0].port.number;
    let changes = outcomes.try_map(checking, |outcome, _| match outcome {
        Outcome::Change(change) => Ok(change),
        Outcome::Unreadable { stream, partition, offset, reason } => Err(format!(
            "the change at offset {offset} of partition {partition} of stream \"{stream}\" cannot be read ({reason}), so its \
             key would have no row"
        )
        .into()),
    });
    let mut graph = changes.graph.borrow_mut();
    graph.editors.insert(keeping.clone(), editor);
    graph.ports.kept_by_sources.insert(port);
    graph.ports.own_stages.insert(name.to_owned(), stages.into());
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
    match (&event.action, event.action.key()) {
        (_, Some(key)) => {
            let shard = shard_of(key).unwrap_or_else(|fault| fault.escape());
            shard..shard + 1
        }
        (Action::Truncate { .. }, _) => 0..SHARD_COUNT,
        _ => 0..0,
    }
}

//! Finds writers that race for a row.
//!
//! Records go to a writer by their stream's key. If one primary key comes under two of those, two writers have it, and
//! the row ends as whichever commits last. No plan shows that, since a key is any function of a record. So each writer holds
//! advisory locks for a sample of the rows that it has lately written. All sample the lowest hashes, and so the same rows.

use super::rows::{Target, malformed};
use super::server::in_time;
use crate::{Error, Result, Table, Written};
use bytes::Bytes;
use serde_json::value::RawValue;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::{Duration, Instant};
use tarn_protocol::Epoch;
use tokio_postgres::Client;

/// Half the locks that a server provides for each connection by default.
const SAMPLE_ROWS: usize = 32;
/// Writers that are further apart are not racing.
const SAMPLE_TIME: Duration = Duration::from_secs(30);

const UNLOCK: &str = "SELECT pg_advisory_unlock(id) FROM unnest($1::bigint[]) id";
const LOCK: &str = "SELECT id FROM unnest($1::bigint[]) id WHERE NOT pg_try_advisory_lock(id)";
/// A writer's own predecessor has the same name.
const HELD_BY_RIVAL: &str = "
    SELECT id FROM unnest($1::bigint[]) id, pg_locks JOIN pg_stat_activity USING (pid)
    WHERE locktype = 'advisory' AND (classid::bigint << 32 | objid::bigint) = id
        AND application_name <> current_setting('application_name')
        AND (state_change IS NULL OR state_change > now() - make_interval(secs => $2))
    LIMIT 1";

#[derive(Default)]
pub(super) struct Sample {
    held: BTreeSet<i64>,
    began: Option<Instant>,
}

impl Sample {
    /// Takes in rows that are about to be committed, and fails if another writer has lately had one of them. Keys may move
    /// between writers from one `epoch` to the next.
    pub async fn add(&mut self, client: &Client, target: &Target, frames: &[Bytes], run: (i64, Epoch)) -> Result<()> {
        let Some(key) = &target.upsert_key else { return Ok(()) };
        let is_over = self.began.is_none_or(|began| began.elapsed() > SAMPLE_TIME);
        let mut lowest = BTreeMap::from_iter(self.held.iter().filter(|_| !is_over).map(|id| (*id, Vec::new())));
        for mut rest in frames.iter().map(|frame| &frame[..]) {
            let rows = std::iter::from_fn(|| Written::take(&mut rest));
            for Written { stream, message } in rows.filter(|row| row.message.headers == Table::KEYED) {
                let row: BTreeMap<String, &RawValue> =
                    serde_json::from_slice(message.value).map_err(|_| malformed())?;
                let values = key.iter().map(|column| row.get(column).map(|it| it.get()).filter(|it| *it != "null"));
                let Some(values) = values.collect::<Option<Vec<_>>>() else { continue };
                let mut hasher = DefaultHasher::new();
                (run, stream, &values).hash(&mut hasher);
                lowest.insert(hasher.finish().cast_signed(), values);
                if lowest.len() > SAMPLE_ROWS {
                    lowest.pop_last();
                }
            }
        }
        let former = std::mem::replace(&mut self.held, lowest.keys().copied().collect());
        let (dropped, added) = (Vec::from_iter(&former - &self.held), Vec::from_iter(&self.held - &former));
        if is_over {
            self.began = Some(Instant::now());
        }
        let Some(id) = in_time(exchange(client, &dropped, &added)).await? else { return Ok(()) };
        Err(Error::Fatal(format!(
            "two writers race for the row of table {} whose ({}) is ({}), so it could end with the older record: its \
             records have different keys in the stream; key the stream by the primary key or a part of it, start the \
             job, and run `tarn recover`. The same code may go on and write the older records",
            target.name,
            key.join(", "),
            lowest[&id].join(", "),
        )))
    }
}

/// Gives one of the `added` locks that a rival holds.
async fn exchange(client: &Client, dropped: &[i64], added: &[i64]) -> Result<Option<i64>> {
    if !dropped.is_empty() {
        client.execute(UNLOCK, &[&dropped]).await?;
    }
    let taken = if added.is_empty() { Vec::new() } else { client.query(LOCK, &[&added]).await? };
    if taken.is_empty() {
        return Ok(None);
    }
    let taken = Vec::from_iter(taken.iter().map(|row| row.get::<_, i64>(0)));
    Ok(client.query_opt(HELD_BY_RIVAL, &[&taken, &SAMPLE_TIME.as_secs_f64()]).await?.map(|row| row.get(0)))
}

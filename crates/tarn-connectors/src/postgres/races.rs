//! Refuses writers that race for a row.
//!
//! Records go to a writer by their stream's key, and only those of one key keep their order. So a row that comes under two
//! keys would end as whichever is committed last. No plan shows that, since a key is any function of a record.
//!
//! Each transaction therefore notes in `tarn_rows` under which key each of its rows came, and when. A record under another
//! key is taken only if its read mark shows that it comes of later input. A note is dropped once every writer's mark has
//! passed it.

use super::failure::Failure;
use super::row_keys::RowKeys;
use super::rows::{Record, Target};
use super::server::statement;
use crate::{Error, Keyed, Result};
use aws_lc_rs::digest::{SHA256, digest};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use tarn_protocol::{Epoch, TaskId};
use tokio_postgres::types::ToSql;
use tokio_postgres::{Statement, Transaction};

const SWEEP_INTERVAL: Duration = Duration::from_secs(10);
/// The most notes that one statement looks at, and that one writes. Each then ends in time, however many there are.
const SWEPT_MAX: i64 = 100_000;
const NOTED_MAX: usize = 8192;
/// A writer that gets no records tells no mark. It is taken to be no further than this behind the others.
const WRITER_LAG_MAX: Duration = Duration::from_hours(24);
/// After an outage it may be, so it first has this long to write what it has.
const CATCHING_UP: Duration = Duration::from_mins(10);

/// Sweeps leave the table small while the job is quiet. A plan for that size would scan it for each row of a burst.
const USE_INDEX: &str = "SET LOCAL enable_seqscan = off";
/// The rows themselves are locked by now, so this sees the notes of any writer that had them first.
const NOTE: &str = "
    WITH given AS (
        SELECT * FROM unnest($4::bytea[], $5::bigint[], $6::bigint[], $7::bigint[], $8::bigint[])
            AS given (id, first_key, read_us, key, at_us)
    ), noted AS (
        INSERT INTO tarn_rows SELECT $1, $2, $3, id, key, at_us FROM given
        ON CONFLICT (instance, generation, sink, id) DO UPDATE SET key = excluded.key, at_us = excluded.at_us
    )
    SELECT id FROM given WHERE (
        SELECT note.key <> first_key AND note.at_us >= read_us FROM tarn_rows note
        WHERE (instance, generation, sink, note.id) = ($1, $2, $3, given.id)
    ) LIMIT 1";
/// A writer's mark is a note whose id is its task's number, and so is shorter than a row's.
const TELL_MARK: &str = "
    INSERT INTO tarn_rows AS note VALUES ($1, $2, $3, $4, 0, $5)
    ON CONFLICT (instance, generation, sink, id) DO UPDATE SET at_us = greatest(note.at_us, $5) RETURNING at_us";
/// Looks at so many notes after an id. Gives how many it has dropped, and the last id unless it has reached the end.
const SWEEP: &str = r"
    WITH own AS NOT MATERIALIZED (
        SELECT id, at_us FROM tarn_rows WHERE (instance, generation, sink) = ($1, $2, $3)
    ), last AS (
        SELECT id FROM own WHERE id > $7 ORDER BY id OFFSET $6::bigint - 1 LIMIT 1
    ), dropped AS (
        DELETE FROM tarn_rows WHERE ctid = ANY(ARRAY(
            SELECT ctid FROM tarn_rows
            WHERE (instance, generation, sink) = ($1, $2, $3) AND length(id) > 4
                AND id > $7 AND id <= coalesce((TABLE last), '\xffffffffffffffffffffffffffffffff') AND at_us < (
                    SELECT greatest($4, min(coalesce((SELECT at_us FROM own WHERE id = mark), 0)))
                    FROM unnest($5::bytea[]) mark
                )
            FOR UPDATE SKIP LOCKED
        )) RETURNING 1
    )
    SELECT count(*), (TABLE last) FROM dropped";
const DROP_FORMER: &str = "
    DELETE FROM tarn_rows WHERE ctid = ANY(ARRAY(
        SELECT ctid FROM tarn_rows WHERE instance = $1 AND generation < $2 LIMIT $3 FOR UPDATE SKIP LOCKED
    ))";

/// One writer's part in keeping the notes of its sink.
pub(super) struct Notes {
    /// The instance, the generation and the sink's first task. Another generation may key the stream in another way.
    scope: [i64; 3],
    task: TaskId,
    /// The ids of all the writers' marks.
    marks: Vec<Vec<u8>>,
    /// The highest mark that this task is known to have had.
    read_us: u64,
    opened_at: Instant,
    next_sweep_at: Instant,
    /// The id after which the next sweep goes on.
    swept_to: Vec<u8>,
    row_keys: RowKeys,
    note: Option<Statement>,
}

/// The records of one row in one transaction.
struct Visit {
    values: Vec<String>,
    first: Keyed,
    last: Keyed,
}

impl Notes {
    pub fn new(instance: i64, generation: Epoch, task: TaskId, writers: &[TaskId]) -> Notes {
        let scope = [instance, generation.0.into(), writers[0].0.into()];
        let (marks, now) = (writers.iter().copied().map(id_of_mark).collect(), Instant::now());
        let (swept_to, row_keys) = Default::default();
        Notes { scope, task, marks, read_us: 0, opened_at: now, next_sweep_at: now, swept_to, row_keys, note: None }
    }

    /// Notes the records that a transaction has written, and fails if any may have overtaken another, or been overtaken.
    pub async fn add(&mut self, within: &Transaction<'_>, target: &Target, records: &[Record<'_>]) -> Result<()> {
        let (Some(key), Some(first)) = (&target.upsert_key, records.iter().find_map(|it| it.keyed)) else {
            return Ok(());
        };
        self.read_us = self.read_us.max(first.read_us);
        statement(within.batch_execute(USE_INDEX)).await?;
        if Instant::now() >= self.next_sweep_at {
            self.sweep(within).await?;
        }
        let mut visits = BTreeMap::<Vec<u8>, Visit>::new();
        for (record, values) in records.iter().zip(self.row_keys.of(within, target, key, records).await?) {
            let Some(keyed) = record.keyed else { continue };
            self.read_us = self.read_us.max(keyed.read_us);
            let keyed = Keyed { read_us: self.read_us, ..keyed };
            let Some(values) = values else { continue };
            let id = digest(&SHA256, values.join(",").as_bytes()).as_ref()[..16].to_vec();
            let visit = visits.entry(id).or_insert(Visit { values, first: keyed, last: keyed });
            if visit.last.key != keyed.key && visit.last.arrived_us >= keyed.read_us {
                return Err(race(target, key, visit));
            }
            visit.last = keyed;
        }
        for some in Vec::from_iter(&visits).chunks(NOTED_MAX) {
            if let Some(id) = self.note(within, some).await? {
                return Err(race(target, key, &visits[&id]));
            }
        }
        Ok(())
    }

    /// Gives a row whose former note forbids its visit.
    async fn note(
        &mut self,
        within: &Transaction<'_>,
        visits: &[(&Vec<u8>, &Visit)],
    ) -> Result<Option<Vec<u8>>, Failure> {
        let note = match &self.note {
            Some(note) => note,
            None => self.note.insert(statement(within.prepare(NOTE)).await?),
        };
        let column = |of: fn(&Visit) -> u64| Vec::from_iter(visits.iter().map(|(_, visit)| of(visit).cast_signed()));
        let (first_keys, marks) = (column(|it| it.first.key), column(|it| it.first.read_us));
        let (keys, times) = (column(|it| it.last.key), column(|it| it.last.arrived_us));
        let ([instance, generation, sink], ids) = (&self.scope, Vec::from_iter(visits.iter().map(|(id, _)| id)));
        let parameters: [&(dyn ToSql + Sync); 8] =
            [instance, generation, sink, &ids, &first_keys, &marks, &keys, &times];
        Ok(statement(within.query_opt(note, &parameters)).await?.map(|row| row.get(0)))
    }

    /// Tells its mark, and drops the notes that can forbid nothing any more.
    async fn sweep(&mut self, within: &Transaction<'_>) -> Result<(), Failure> {
        let ([instance, generation, sink], id) = (&self.scope, id_of_mark(self.task));
        let own_us = self.read_us.cast_signed();
        let told = statement(within.query_one(TELL_MARK, &[instance, generation, sink, &id, &own_us])).await?;
        let read_us: i64 = told.get(0);
        let oldest_us = lowest_mark_us(read_us, self.opened_at.elapsed());
        let former = statement(within.execute(DROP_FORMER, &[instance, generation, &SWEPT_MAX])).await?;
        let parameters: [&(dyn ToSql + Sync); 7] =
            [instance, generation, sink, &oldest_us, &self.marks, &SWEPT_MAX, &self.swept_to];
        let swept = statement(within.query_one(SWEEP, &parameters)).await?;
        (self.read_us, self.swept_to) = (read_us.cast_unsigned(), swept.get::<_, Option<_>>(1).unwrap_or_default());
        if former.cast_signed().max(swept.get(0)) < SWEPT_MAX / 2 {
            self.next_sweep_at = Instant::now() + SWEEP_INTERVAL;
        }
        Ok(())
    }
}

fn id_of_mark(writer: TaskId) -> Vec<u8> {
    writer.0.to_be_bytes().to_vec()
}

/// The mark that a writer takes all others to have reached, whatever they have told.
fn lowest_mark_us(own_us: i64, open_for: Duration) -> i64 {
    if open_for < CATCHING_UP { 0 } else { own_us - WRITER_LAG_MAX.as_micros() as i64 }
}

fn race(target: &Target, key: &[String], visit: &Visit) -> Error {
    Error::fatal(format!(
        "two writers race for the row of table {} whose ({}) is ({}), so it could end with the older record: its records \
         have different keys in the stream; key the stream by the primary key or a part of it, start the job, and run \
         `tarn recover`",
        target.name,
        key.join(", "),
        visit.values.join(", "),
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn notes_are_kept_for_a_writer_that_stays_up_to_a_day_behind() {
        let (day_us, long) = (86_400_000_000, Duration::from_hours(48));
        assert_eq!([1, 2].map(|days| lowest_mark_us(days * day_us, long)), [0, day_us]);
        assert_eq!(lowest_mark_us(2 * day_us, Duration::from_mins(9)), 0);
    }
}

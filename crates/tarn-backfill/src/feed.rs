//! One source's rows: checked by the job, sorted, and then given out in order.

use crate::counted::{Counted, KNOWN_ROWS_MAX};
use crate::ids::Ids;
use crate::input::{Chunk, Chunks, InputFile, message_columns};
use crate::sort::{Merge, Run, SortKey, Unsorted};
use crate::spool::Spool;
use crate::workers::{Worker, Workers};
use crate::{Order, Progress};
use anyhow::{Result, anyhow, bail, ensure};
use bytes::Bytes;
use parking_lot::Mutex;
use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use tarn::backfill::refusal_of_time;
use tarn::backfill::wire::{
    Edge, Examined, Fields, KnownRow, Matching, Request, Source, SourceKind, TimeIn, Trial, entries,
};

/// For a source that is not timed, as a timed one has it by default.
const AHEAD_MAX_US: u64 = 3600 * 1_000_000;
/// So many of the latest rows may have wrong dates, and do no harm.
pub(crate) const MISTAKEN_ROWS_MAX: usize = 7;

pub(crate) struct Feed {
    pub source: Source,
    pub row_count: u64,
    /// The latest time of a row that is not from the far future.
    pub latest_us: u64,
    /// The same, but before the last few rows if those lie so far beyond the rest that a live source would not have believed them.
    pub end_us: u64,
    /// Whether its rows have times that the job's clock follows.
    pub has_times: bool,
    spool: Spool,
    rows: Merge,
    /// If the live job needs a boundary.
    counted: Option<Counted>,
}

/// What the threads that load one source share.
struct Loading<'a> {
    source: &'a Source,
    order: &'a Order,
    chunks: Mutex<Chunks<'a>>,
    spool: &'a Spool,
    has_times: bool,
    future_us: u64,
    ids: Option<Ids>,
    progress: &'a dyn Progress,
    found: Mutex<Found>,
}

#[derive(Default)]
struct Found {
    runs: Vec<Run>,
    row_count: u64,
    latest: Latest,
    fields: Fields,
    /// Many files may have the same columns.
    warnings: BTreeSet<String>,
}

/// The times of the latest rows that are not from the far future.
#[derive(Default)]
struct Latest(BinaryHeap<Reverse<u64>>);

impl Latest {
    fn add(&mut self, time_us: u64) {
        self.0.push(Reverse(time_us));
        if self.0.len() > MISTAKEN_ROWS_MAX + 1 {
            self.0.pop();
        }
    }

    /// The last before any gap of over `gap_us`.
    fn before_gap_us(&self, gap_us: u64) -> u64 {
        let rising_us = self.0.clone().into_sorted_vec().into_iter().rev().map(|Reverse(time_us)| time_us);
        rising_us.reduce(|end_us, next_us| if next_us - end_us <= gap_us { next_us } else { end_us }).unwrap_or(0)
    }
}

impl Feed {
    pub fn load(
        source: &Source,
        files: &[InputFile],
        order: &Order,
        workers: &Workers,
        now_us: u64,
        progress: &dyn Progress,
    ) -> Result<Feed> {
        let (spool, time) = (Spool::new()?, order.time_of(source));
        let has_times = order.replays_by_time(source, &workers.profile)?;
        let ahead_max_us = source.timing.map_or(AHEAD_MAX_US, |timing| timing.ahead_max_us);
        let future_us = now_us + ahead_max_us;
        let may_run_ahead = source.timing.is_some_and(|timing| timing.ahead_max_us > now_us);
        let has_boundary = order.has_boundary(source);
        ensure!(
            !has_boundary || may_run_ahead || order.until_us.is_none_or(|until_us| until_us <= now_us),
            "--until is in the future, so the live job would skip every record until then; give a time before which the \
             files have every record"
        );
        if !files.is_empty() {
            progress.begin(&format!("reading {}", source.stream), files.iter().map(|file| file.size_bytes).sum());
        }
        let first = &workers.all[0];
        let message_columns = message_columns(files, &|row| try_row(source, order, first, row))?;
        let first_row_has =
            |field: &str| has_id(source, Chunks::new(files, &message_columns, None), order, first, field);
        let ids = if has_boundary { Ids::declared(source, order, first_row_has)? } else { None };
        let id_field = ids.as_ref().map(|ids| ids.field.clone());
        let loading = Loading {
            source,
            order,
            chunks: Mutex::new(Chunks::new(files, &message_columns, Some(progress))),
            spool: &spool,
            has_times,
            future_us,
            ids,
            progress,
            found: Mutex::default(),
        };
        let Found { runs, row_count, latest, fields, .. } = loading.run(workers)?;
        let (latest_us, end_us) = (latest.before_gap_us(u64::MAX), latest.before_gap_us(ahead_max_us));
        if has_boundary && row_count > KNOWN_ROWS_MAX && order.until_us.is_none() {
            progress.note(&format!(
                "the live job will know only the last {KNOWN_ROWS_MAX} rows of stream {:?}, and cannot take a record from \
                 before those. If the stream has any, give --until a time before which the files have every record",
                source.stream
            ));
        }
        let rows = Merge::new(runs, &spool)?;
        let counted = has_boundary.then(|| {
            let edge = Edge {
                known_from_us: 0,
                until_us: order.until_us.unwrap_or(0),
                end_us: latest_us,
                last_us: 0,
                made_us: now_us,
                time_field: if let Some(TimeIn::Field(name)) = time { Some(name) } else { None },
                zone: order.zone.clone(),
            };
            let matching = Matching {
                first_us: rows.next_key().map_or(u64::MAX, |(time_us, _)| time_us),
                ragged_from_us: latest_us.saturating_sub(source.timing.map_or(0, |timing| timing.lag_us)),
                unit_us: if source.kind == SourceKind::Requests { Matching::FOR_REQUESTS } else { 1 },
                id_field,
                fields,
                ..Matching::default()
            };
            Counted::new(edge, matching, row_count)
        });
        let feed = Feed { source: source.clone(), row_count, latest_us, end_us, has_times, spool, rows, counted };
        feed.check_times(now_us).map(|()| feed)
    }

    /// A live source finds these mistakes by its clock, which in a backfill follows the very times that are wrong.
    fn check_times(&self, now_us: u64) -> Result<()> {
        let is_unbounded = self.source.timing.is_none_or(|timing| timing.ahead_max_us > now_us);
        let Some((first_us, _)) = self.next_key().filter(|_| !is_unbounded) else { return Ok(()) };
        let stream = &self.source.stream;
        // A stray row among real ones is left to the source, which refuses it as a live one does.
        if self.source.timing.is_some_and(|timing| !timing.is_made_up)
            && let Some(refusal) = refusal_of_time(&format!("the latest row of stream {stream:?}"), self.latest_us)
        {
            bail!(refusal);
        }
        ensure!(
            first_us <= self.latest_us,
            "every time of stream {stream:?} is in the far future, from {first_us} on; the job must give microseconds"
        );
        let lacks_times = self.row_count > 1 && first_us.max(self.latest_us) == 0;
        ensure!(!lacks_times, "every row of stream {stream:?} has the time 0; do its files lack the column for that?");
        Ok(())
    }

    pub fn next_key(&self) -> Option<SortKey> {
        self.rows.next_key()
    }

    pub fn pop(&mut self) -> Result<Bytes> {
        let ((time_us, [_, identity, likeness]), row) = self.rows.pop(&self.spool)?.expect("it has a next key");
        self.counted.iter_mut().for_each(|counted| counted.push(Examined { time_us, identity, likeness }));
        Ok(row)
    }

    /// Once all rows have been given out, what the live job needs in order to skip them.
    pub fn boundary(&self) -> Option<(Edge, Matching, Vec<KnownRow>)> {
        self.counted.as_ref().map(Counted::boundary)
    }
}

fn try_row(source: &Source, order: &Order, worker: &Worker, row: &[u8]) -> Result<Trial> {
    let (time, row) = (order.time_of(source), Bytes::copy_from_slice(row));
    worker.ask(&Request::Try { source: source.stage.clone(), time, row })
}

/// Whether the first row gives its record this field. A mistake in that row is left for the reading of all rows to report.
fn has_id(
    source: &Source,
    mut chunks: Chunks<'_>,
    order: &Order,
    worker: &Worker,
    field: &str,
) -> Result<Option<bool>> {
    while let Ok(Some(chunk)) = chunks.next(&|row| try_row(source, order, worker, row)) {
        if let Some((_, row)) = entries(&chunk.rows).next() {
            let (time, row) = (order.time_of(source), Bytes::copy_from_slice(row));
            return worker.ask(&Request::HasId { source: source.stage.clone(), time, row, field: field.into() });
        }
    }
    Ok(None)
}

impl Loading<'_> {
    fn run(self, workers: &Workers) -> Result<Found> {
        let failures = std::thread::scope(|scope| {
            let load = |worker| {
                let mut place = 0;
                let failure = self.load_with(worker, &mut place).err()?;
                self.chunks.lock().end();
                Some((place, failure))
            };
            let threads = Vec::from_iter(workers.all.iter().map(|worker| scope.spawn(move || load(worker))));
            Vec::from_iter(threads.into_iter().filter_map(|thread| thread.join().expect("no thread panics")))
        });
        // The first mistake in the order of the files is the one to show.
        failures
            .into_iter()
            .min_by_key(|(place, _)| *place)
            .map_or(Ok(self.found.into_inner()), |(_, error)| Err(error))
    }

    /// Takes chunks until there are no more. `place` is the number of the first row of the chunk that it is at.
    fn load_with(&self, worker: &Worker, place: &mut u64) -> Result<()> {
        let share_bytes = (self.order.memory_bytes / 8 / u64::from(self.order.parallelism)) as usize;
        let mut unsorted = Unsorted::default();
        loop {
            *place = u64::MAX;
            let chunk = self.chunks.lock().next(&|row| try_row(self.source, self.order, worker, row))?;
            if let Some(chunk) = &chunk {
                *place = chunk.rows_before;
                self.bind(chunk, worker)?;
                self.examine(chunk, worker, &mut unsorted)?;
            }
            if chunk.is_none() || unsorted.size_bytes() >= share_bytes {
                let run = unsorted.spill(self.spool)?;
                self.found.lock().runs.push(run);
            }
            if chunk.is_none() {
                return Ok(());
            }
        }
    }

    fn bind(&self, chunk: &Chunk<'_>, worker: &Worker) -> Result<()> {
        let Some((columns, row)) = chunk.first.clone() else { return Ok(()) };
        let (source, time, file) = (self.source.stage.clone(), self.order.time_of(self.source), chunk.file_name());
        let answer: Result<Option<String>, String> = worker.ask(&Request::Bind { source, time, columns, row })?;
        let warning = answer.map_err(|reason| anyhow!("cannot read {file}: {reason}"))?;
        if let Some(warning) = warning.filter(|warning| self.found.lock().warnings.insert(warning.clone())) {
            self.progress.note(&format!("in {file} {warning}"));
        }
        Ok(())
    }

    fn examine(&self, chunk: &Chunk<'_>, worker: &Worker, unsorted: &mut Unsorted) -> Result<()> {
        let (source, time) = (self.source.stage.clone(), self.order.time_of(self.source));
        let id_field = self.ids.as_ref().map(|ids| ids.field.clone());
        let answer: Result<(Vec<Examined>, Fields), (usize, String)> =
            worker.ask(&Request::Examine { source, time, id_field, rows: chunk.rows.clone() })?;
        let check = |found: (Vec<Examined>, _)| self.ids.iter().try_for_each(|ids| ids.check(&found.0)).map(|()| found);
        let (examined, fields) = answer.and_then(check).map_err(|(index, reason)| {
            anyhow!("{}{} {reason}", chunk.place_of(index), if reason.starts_with("field ") { "," } else { ":" })
        })?;
        let (mut row_count, mut latest) = (0, Latest::default());
        for ((number, (place, row)), Examined { time_us, identity, likeness }) in
            (chunk.rows_before..).zip(entries(&chunk.rows)).zip(examined)
        {
            if self.has_times && self.order.until_us.is_some_and(|until_us| time_us >= until_us) {
                continue;
            }
            // Between files, records of one time go by their contents, so that the files' order makes no difference.
            unsorted.push((time_us, [if self.has_times { place.serial } else { number }, identity, likeness]), row);
            row_count += 1;
            if time_us <= self.future_us {
                latest.add(time_us);
            }
        }
        let found = &mut *self.found.lock();
        found.fields.add(fields);
        found.row_count += row_count;
        latest.0.into_iter().for_each(|Reverse(time_us)| found.latest.add(time_us));
        Ok(())
    }
}

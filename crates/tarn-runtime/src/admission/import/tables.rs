//! The tables that a job takes from their topics alone, and not from a backfill.
//!
//! A compacted topic holds its whole table, but soon shows no trace of a key that has been deleted. Read over the rows of an
//! older export, it would leave that key in the table for good.

use super::starts::{Afresh, is_named};
use crate::continuity::deletions;
use crate::job::{Instance, Job};
use crate::refusal::Refusal;
use crate::settings::StartAt;
use std::collections::BTreeSet;
use std::time::{Duration, UNIX_EPOCH};
use tarn_connectors::retry::persist;
use tarn_connectors::{Compaction, Input, StartingOffsets};
use tarn_plan::program::{Plan, VERSIONS};
use tarn_plan::savepoint::Origin;
use tarn_protocol::Halt;

/// Takes those tables out of the `former` job's state, and gives what to tell the operator.
pub(super) async fn drop_backfilled(
    job: &Job,
    instance: &Instance,
    origin: Option<&Origin>,
    former: &mut Plan,
) -> Result<Vec<String>, Refusal> {
    let (start, mut news) = (&job.settings.start, Vec::new());
    if origin.is_none_or(|origin| origin.inputs.values().any(|input| input.backfill.is_none())) {
        return Ok(news);
    }
    for (stage, sources) in job.program.table_sources() {
        let is_imported = start.imports.iter().any(|(table, _)| table.split('/').next() == Some(&stage));
        let streams =
            sources.iter().map(|source| read_whole(job, source).filter(|_| !former.state.contains_key(source)));
        let Some(streams) = streams.collect::<Option<Vec<_>>>().filter(|_| !is_imported) else { continue };
        let look = || hold_a_table(&*instance.stores.input, &streams);
        if former.state.contains_key(&stage) && persist("look at the job's input", look).await.map_err(Refusal::from)? {
            if former.state.remove(&stage).is_some_and(|kept| kept == VERSIONS) {
                return Err(Refusal(format!(
                    "stage {stage:?} has a backfill's rows of a table whose topic {stream:?} is compacted, and so may have \
                     lost the deletions of some. If it still has all that came after the backfill's files, give --start-at \
                     {stream}=earliest",
                    stream = streams[0]
                )));
            }
            sources
                .iter()
                .flat_map(|source| job.program.own_stages(source))
                .for_each(|own| _ = former.state.remove(&own));
            news.extend(streams.iter().map(|stream| {
                format!(
                    "stage {stage:?} is filled from the compacted topic {stream:?}, without the backfill's rows; if that \
                     topic has only changes, give --start-at {stream}=earliest"
                )
            }));
        }
    }
    Ok(news)
}

/// Refuses a saved table whose topic may have dropped tombstones from after the savepoint.
pub(super) async fn refuse_stale(
    job: &Job,
    instance: &Instance,
    origin: &Origin,
    heirs: &BTreeSet<String>,
    afresh: &[Afresh],
) -> Result<(), Refusal> {
    let Some(kafka) = &instance.stores.kafka else { return Ok(()) };
    let (input, table_sources) = (&*instance.stores.input, job.program.table_sources());
    let age = (UNIX_EPOCH + Duration::from_micros(origin.clock_us)).elapsed().unwrap_or_default();
    for vertex in &job.plan.vertices {
        let Some((stream, stage)) = vertex.source.as_ref().zip(vertex.stages.first()) else { continue };
        let tables = table_sources.iter().filter(|(table, sources)| heirs.contains(*table) && sources.contains(stage));
        let tables = Vec::from_iter(tables.map(|(table, _)| table));
        let Some(saved) = origin.inputs.get(stage).filter(|it| it.backfill.is_none() && !tables.is_empty()) else {
            continue;
        };
        let mut positions = saved.partitions.clone();
        positions.values_mut().for_each(|at| at.landmark.assume_current_at(origin.clock_us / 1000));
        let start = afresh.iter().find(|it| it.stage == *stage).map(|it| &it.start);
        let look = || async {
            match start {
                None if heirs.contains(stage) => deletions::find_missed(instance, stream, &positions).await,
                Some(StartingOffsets::Earliest) if kafka.topic_id(stream).await?.is_some() => {
                    let is_stale =
                        age > input.tombstone_retention(stream).await? && hold_a_table(input, &[stream]).await?;
                    let why = "the savepoint is older than that topic's delete.retention.ms";
                    Ok(is_stale.then(|| Halt::missed_deletions(stream, why).message))
                }
                _ => Ok(None),
            }
        };
        if let Some(why) = persist("look at the job's input", look).await.map_err(Refusal::from)? {
            let advice = deletions::advice(job, &origin.plan, [stage].into_iter().chain(tables));
            return Err(Refusal(format!("{why}. Nothing has been changed. {advice}")));
        }
    }
    Ok(())
}

/// A new source's stream, if it is read from its start. To name it in `--start-at` is to say that it goes on from the files.
fn read_whole<'a>(job: &'a Job, source: &str) -> Option<&'a str> {
    let stream = job.plan.vertices.iter().find(|vertex| vertex.stages[0] == source)?.source.as_deref()?;
    let start = match job.settings.start.start_of(stream) {
        Some(StartAt::Afresh(start)) => start.clone(),
        Some(StartAt::Previous) => StartingOffsets::Latest,
        _ => job.program.starting_offsets(source),
    };
    (start == StartingOffsets::Earliest && !is_named(job, stream)).then_some(stream)
}

async fn hold_a_table(input: &dyn Input, streams: &[&str]) -> tarn_connectors::Result<bool> {
    let mut has_messages = false;
    for stream in streams {
        if input.compaction(stream).await? == Compaction::Off {
            return Ok(false);
        }
        has_messages |= input.end_offsets(stream).await?.iter().any(|end| *end > 0);
    }
    Ok(has_messages)
}

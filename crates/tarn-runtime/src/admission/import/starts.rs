//! `--start-at`: which sources an import starts afresh, and where.
//!
//! The offsets are stored with the import. So no other process needs the setting, and it does nothing to a later version.

use super::is_unused_import;
use crate::job::{Instance, Job, plan_of};
use crate::refusal::Refusal;
use crate::settings::StartAt;
use crate::starting_offsets::Starting;
use anyhow::{Result, bail, ensure};
use std::collections::{BTreeMap, BTreeSet};
use tarn_connectors::StartingOffsets;
use tarn_connectors::retry::persist;
use tarn_plan::savepoint::{FixedStart, Origin, Rows};
use tarn_protocol::Record;

/// A source that does not go on from a savepoint's offsets.
pub(super) struct Afresh {
    pub stage: String,
    pub stream: String,
    pub start: StartingOffsets,
}

/// Whether a `--start-at` names the stream.
pub(super) fn is_named(job: &Job, stream: &str) -> bool {
    job.settings.start.start_at.iter().any(|(name, _)| name.as_deref() == Some(stream))
}

/// What the settings say of the source called `stage`, in a job whose `heirs` start with state.
///
/// A `--start-at` that names no stream says how far that state has read. So it says nothing of a source that fills a table,
/// or other state, which starts empty.
pub(super) fn wanted(job: &Job, stage: &str, stream: &str, heirs: &BTreeSet<String>) -> Result<Option<StartAt>> {
    let start = &job.settings.start;
    let said = match start.start_of(stream) {
        // It differs only in the offsets, which `fix` finds.
        Some(StartAt::Previous) => Some(StartAt::Afresh(StartingOffsets::Latest)),
        said => said.cloned(),
    };
    let of_all = match said {
        Some(of_all @ StartAt::Afresh(_)) if !is_named(job, stream) => of_all,
        wanted => return Ok(wanted),
    };
    let loaded = job.program.loaded_from(stage);
    Ok(Some(match (loaded.difference(heirs).next(), loaded.intersection(heirs).next()) {
        (None, _) => of_all,
        (Some(_), None) => StartAt::Afresh(job.program.starting_offsets(stage)),
        (Some(empty), Some(full)) => bail!(
            "stream {stream:?} is loaded into stage {full:?}, which starts with state, and into {empty:?}, which starts \
             empty. Nothing has been changed. Say where to start reading it, with --start-at {stream}=earliest, latest, a \
             time or group:NAME"
        ),
    }))
}

/// Looks up where each of the `sources` begins. `rows` are those of the import, once they have been read.
///
/// If the job in `record` has failed to take on an import, input has been accepted since. So for the same rows `latest` stays
/// where it was then. Other rows may or may not have counted that input.
pub(super) async fn fix(
    job: &Job,
    instance: &Instance,
    record: &Record,
    sources: &[Afresh],
    origin: Option<&Origin>,
    rows: Option<Rows>,
) -> Result<BTreeMap<String, FixedStart>> {
    let mut starts = BTreeMap::new();
    let has_failed = is_unused_import(record) && record.progress.halt.is_some();
    let earlier = if has_failed { plan_of(record.job_of_checkpoint())?.starts } else { BTreeMap::new() };
    for source @ Afresh { stage, stream, start } in sources {
        let latest_of = (*start == StartingOffsets::Latest).then(|| stream.clone());
        let look_up = || async {
            let offsets = Starting::fix(instance, stage, stream, start).await?;
            let (origin, rows) = (origin_of(instance, source, origin).await?, latest_of.as_ref().and(rows));
            Ok(FixedStart { origin, offsets, latest_of: latest_of.clone(), rows })
        };
        let present = persist("find where an input starts", look_up).await.map_err(Refusal::from)?;
        let wants_previous = latest_of.is_some() && job.settings.start.start_of(stream) == Some(&StartAt::Previous);
        // The mended code may call the source by another name.
        let mut candidates = earlier.get(stage).into_iter().chain(earlier.values());
        let Some(previous) = candidates.find(|it| latest_of.is_some() && it.latest_of == latest_of) else {
            ensure!(
                !wants_previous,
                "--start-at previous means where `latest` was for an import that failed, and stream {stream:?} has had \
                 none. Nothing has been changed. Give --start-at {stream}=earliest, latest, a time or group:NAME"
            );
            starts.insert(stage.clone(), present);
            continue;
        };
        ensure!(
            wants_previous || rows.is_none() || rows == previous.rows || !has_grown(previous, &present),
            "stream {stream:?} has had messages since the import that failed, and these may be other rows than that had, \
             so Tarn cannot tell whether they have counted those messages. Nothing has been changed. If they have not, \
             give --start-at {stream}=previous. Otherwise give the time at which they end, with --start-at {stream}=TIME"
        );
        starts.insert(stage.clone(), FixedStart { rows, ..previous.clone() });
    }
    Ok(starts)
}

/// A partition that has been added, or whose stream did not exist, began at 0.
fn has_grown(previous: &FixedStart, present: &FixedStart) -> bool {
    let end = |start: &FixedStart, partition: usize| start.offsets.get(partition).copied().flatten().unwrap_or(0);
    (0..present.offsets.len()).any(|partition| end(present, partition) != end(previous, partition))
}

/// A message that is read again keeps its call ids. Another stream has the same offsets for other messages, which must not.
async fn origin_of(instance: &Instance, source: &Afresh, origin: Option<&Origin>) -> tarn_connectors::Result<u32> {
    let Some((origin, saved)) = origin.and_then(|it| Some((it, it.inputs.get(&source.stage)?))) else {
        return Ok(rand::random());
    };
    let is_same_stream = match instance.stores.input.identity(&source.stream).await? {
        None => saved.stream_id.is_none() && origin.instance == instance.id,
        id => id == saved.stream_id,
    };
    Ok(if is_same_stream { saved.generation } else { rand::random() })
}

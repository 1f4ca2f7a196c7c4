//! The made-up job whose stopping point an import is, and where its sources stand.
//!
//! Its first vertices are those of the job that is to start, and hold all that belongs to keys. So each new task adopts
//! one task's files as they are. The savepoint's own vertices follow, with their watermarks, positions and other small things.

use super::starts::{self, Afresh};
use super::{IMPORT_OF, has_never_run, sources};
use crate::job::{Instance, Job, outline};
use crate::refusal::Refusal;
use crate::settings::StartAt;
use crate::stores;
use anyhow::{Result, anyhow, bail};
use std::collections::{BTreeMap, BTreeSet};
use tarn_connectors::retry::persist;
use tarn_connectors::{Continuity, Extent, StartingOffsets};
use tarn_plan::program::{IMPORTED_US, Plan, PlannedVertex};
use tarn_plan::savepoint::{Backfilled, Input, Origin};
use tarn_protocol::{Record, Vertex};

pub(super) struct Former {
    pub plan: Plan,
    pub heirs: BTreeSet<String>,
    pub afresh: Vec<Afresh>,
    /// What the operator should know of the choices that were made.
    pub news: Vec<String>,
}

pub(super) async fn make_up(
    job: &Job,
    instance: &Instance,
    record: &Record,
    origin: Option<&Origin>,
) -> Result<Former> {
    let nothing = || Plan { state: BTreeMap::new(), vertices: Vec::new(), ..(*job.plan).clone() };
    let mut plan = origin.map_or_else(nothing, |origin| origin.plan.clone());
    let bare = |vertex: &PlannedVertex| PlannedVertex {
        source: None,
        table: None,
        arrivals: Vec::new(),
        shape: Vertex { upstreams: Vec::new(), sink: false, ..vertex.shape.clone() },
        ..vertex.clone()
    };
    plan.vertices = job.plan.vertices.iter().chain(&plan.vertices).map(bare).collect();
    (plan.name, plan.outputs) = (format!("{IMPORT_OF}{}", sources(job)), job.plan.outputs.clone());
    let is_own = |origin: &Origin| job.has_own_code(origin.own_code, origin.plan.version);
    plan.keys_made_by =
        job.program.own_code().filter(|_| job.settings.start.imports.is_empty() && origin.is_some_and(is_own));

    let is_imported = |stage: &str| {
        let mut tables = job.settings.start.imports.iter().filter_map(|(table, _)| table.strip_prefix(stage));
        tables.any(|rest| rest.is_empty() || rest.starts_with('/'))
    };
    for (stage, kept) in job.plan.state.iter().filter(|(stage, _)| is_imported(stage)) {
        if let Some(histories_us) = job.plan.terms.histories_us.get(stage) {
            let imported = histories_us.keys().map(|feature| (feature.clone(), IMPORTED_US));
            plan.terms.histories_us.insert(stage.clone(), imported.collect());
        }
        if !plan.state.contains_key(stage) {
            // Its files are in this code's types, but all of a stopping point is of one version.
            let mut migrations = job.plan.changes.iter().filter(|it| it.stage == *stage && !it.is_discard);
            if let Some(migration) = migrations.find(|it| it.since > plan.version) {
                bail!(
                    "the savepoint, of version {}, lacks stage {stage:?}, so the migration of version {} would convert \
                     imported values that need none. Nothing has been changed. Leave that migration out, or start from the \
                     savepoint alone, take another, and import into that",
                    plan.version,
                    migration.since
                );
            }
            plan.state.insert(stage.clone(), kept.clone());
            plan.shapes.insert(stage.clone(), job.plan.shapes.get(stage).cloned().unwrap_or_default());
        }
    }

    let saved_input = |stage: &str| origin.and_then(|origin| origin.inputs.get(stage));
    let own_sources = job.plan.vertices.iter().filter_map(|it| Some((&it.stages[0], it.source.as_ref()?)));
    let shared =
        Vec::from_iter(own_sources.clone().filter_map(|(stage, stream)| Some((stage, stream, saved_input(stage)?))));
    // A source may have another stream now. Whether its offsets mean anything there is decided below.
    plan.state.extend(shared.iter().map(|(stage, ..)| ((*stage).clone(), job.plan.state[*stage].clone())));
    let heirs_of = |plan: &Plan| {
        let refuse = |why| anyhow!("{} cannot start from {}: {why}", outline(&job.plan), sources(job));
        job.program.heirs(plan).map_err(refuse)
    };
    // The job is moving to another control store, and keeps its folder.
    let keeps_log = match origin.filter(|_| instance.stores.kafka.is_none()) {
        Some(origin) if origin.instance != instance.id && origin.plan.name == job.plan.name => {
            let log = stores::local_client(&job.settings, job.store_identity(origin.instance))?;
            persist("look at the job's input", || log.has_job()).await.map_err(Refusal::from)?
        }
        _ => false,
    };
    let may_be_other_log = instance.stores.kafka.is_none() && !keeps_log;
    let is_log_new = may_be_other_log && has_never_run(record);
    let mut without_places = plan.clone();
    without_places.state.retain(|stage, _| own_sources.clone().all(|(source, _)| source != stage));
    let with_state = heirs_of(&without_places)?;
    let (mut news, mut afresh, mut wanted) = (Vec::new(), Vec::new(), BTreeMap::new());
    for (stage, stream) in own_sources {
        wanted.extend(starts::wanted(job, stage, stream, &with_state)?.map(|start| (stage, start)));
        if let Some(saved) = origin.and_then(|it| backfilled_under_another_name(it, job, stage, stream))
            && !wanted.contains_key(stage)
        {
            bail!(
                "the backfill read stream {stream:?} with source {saved:?}, which this job calls {stage:?}, so the records of \
                 its files would be counted again. Nothing has been changed. Give the source its old name, or run the \
                 backfill again. Or say where the files end, with --start-at {stream}=earliest, latest, a time or group:NAME"
            );
        }
        let start = match wanted.get(stage) {
            Some(StartAt::Afresh(start)) => start.clone(),
            None if is_log_new && saved_input(stage).is_some() => StartingOffsets::Earliest,
            _ => continue,
        };
        afresh.push(Afresh { stage: stage.clone(), stream: stream.clone(), start });
    }
    for (stage, stream, saved) in &shared {
        match wanted.get(stage) {
            // It stays an heir, for its boundary.
            start if saved.backfill == Some(Backfilled::WithBoundary) => {
                let start =
                    if let Some(StartAt::Afresh(start)) = start { start.to_string() } else { "its start".into() };
                news.push(format!(
                    "stream {stream:?} is read from {start}, without the records that the backfill has counted"
                ));
                continue;
            }
            Some(StartAt::Afresh(start)) => news.push(format!("stream {stream:?} is read from {start}")),
            None if is_log_new => {
                news.push(format!("stream {stream:?} is new in this folder, and is read from its start"))
            }
            _ if saved.backfill.is_some() => bail!(
                "the backfill had --no-overlap for stream {stream:?}, or knew no times of its records, so Tarn cannot tell \
                 which of its messages have been counted. Nothing has been changed. Say where the files end, with \
                 --start-at {stream}=earliest, latest, a time or group:NAME. Or run the backfill again, without that flag \
                 or with --time {stream}=FIELD"
            ),
            // Only the original's control store knows where it was to begin. The code may say `latest`, which has moved.
            _ if saved.partitions.is_empty() => bail!(
                "the savepoint was taken before the job began to read stream {stream:?}, so it has no offsets for that. \
                 Nothing has been changed. Say where to start reading, with --start-at {stream}=earliest, latest, a time \
                 or group:NAME"
            ),
            _ => continue,
        }
        plan.state.remove(*stage);
        plan.terms.moved_sources.insert((*stage).clone());
    }
    news.extend(super::tables::drop_backfilled(job, instance, origin, &mut plan).await?);
    let heirs = heirs_of(&plan)?;
    crate::continuity::loads::vet(job, &heirs, origin.map(|it| &it.plan), |stream| starts::is_named(job, stream))
        .await?;
    if let Some(origin) = origin {
        super::tables::refuse_stale(job, instance, origin, &heirs, &afresh).await?;
    }
    for (stage, stream, saved) in shared.into_iter().filter(|(stage, ..)| heirs.contains(*stage)) {
        if matches!(wanted.get(stage), Some(StartAt::Afresh(_))) {
            continue;
        }
        // Messages that are copied to another folder get new timestamps, so nothing would show that they are the same.
        let is_other_log = may_be_other_log && origin.is_some_and(|it| it.instance != instance.id);
        let is_vouched_for = wanted.contains_key(stage) || saved.backfill.is_some();
        let doubt = match is_other_log && !is_vouched_for {
            true => Some("it is in another folder than the job that the savepoint was taken of".to_owned()),
            false => persist("look at the job's input", || find_break(instance, stream, saved, is_vouched_for))
                .await
                .map_err(Refusal::from)?,
        };
        if let Some(why) = doubt {
            bail!(
                "stream {stream:?} does not go on from where the savepoint had read to, since {why}. Nothing has been \
                 changed. Say where to start reading, with --start-at {stream}=earliest, latest, a time or group:NAME"
            );
        }
        let vertex = plan.vertices.iter_mut().rfind(|vertex| vertex.stages[0] == *stage);
        vertex.ok_or_else(|| anyhow!("the savepoint has no source {stage:?}"))?.source = Some(stream.clone());
    }
    let mut with_rows = job.program.heirs_of_rows(&plan).map_err(|why| anyhow!(why))?;
    with_rows.retain(|stage| heirs.contains(stage) || !is_imported(stage));
    Ok(Former { plan, heirs: with_rows, afresh, news })
}

/// The source that has read `stream` in a backfill, if the job lacks it and reads that with a new one.
fn backfilled_under_another_name<'a>(origin: &'a Origin, job: &Job, stage: &str, stream: &str) -> Option<&'a String> {
    let readers = origin.plan.vertices.iter().filter(|it| it.source.as_deref() == Some(stream)).map(|it| &it.stages[0]);
    let is_backfilled = |saved: &&String| origin.inputs.get(*saved).is_some_and(|input| input.backfill.is_some());
    readers
        .filter(is_backfilled)
        .find(|saved| !job.plan.state.contains_key(*saved) && !origin.inputs.contains_key(stage))
}

/// Why a source could not go on in `stream` from the `saved` positions, if it could not.
///
/// In the very stream that was saved, or one that `is_vouched_for`, it goes on unless something shows a break. In any
/// other, an offset proves nothing, so each partition must show the last message that was read.
async fn find_break(
    instance: &Instance,
    stream: &str,
    saved: &Input,
    is_vouched_for: bool,
) -> tarn_connectors::Result<Option<String>> {
    let (input, is_embedded) = (&instance.stores.input, instance.stores.kafka.is_none());
    let is_trusted = is_vouched_for || is_embedded;
    let Extent { offsets: held, is_replaced } = input.extent(stream).await?;
    let is_same = !is_replaced && saved.stream_id.is_some() && input.identity(stream).await? == saved.stream_id;
    for (&partition, &at) in &saved.partitions {
        let offset = at.offset;
        return Ok(Some(match held.get(partition as usize) {
            None => format!("it has no partition {partition}"),
            Some(held) if offset > held.end => {
                format!("partition {partition} ends at {}, before offset {offset}", held.end)
            }
            Some(held) if offset < held.start => format!("partition {partition} no longer has offset {offset}"),
            _ if !is_same && !is_trusted && offset > 0 && !input.has_last_read(stream, partition, at).await? => {
                format!(
                    "it may be another topic, and nothing shows that partition {partition} has the same messages before offset \
                 {offset} (if you know that it has, give --start-at {stream}=saved)"
                )
            }
            _ => match input.continuity(stream, partition, at).await? {
                Continuity::Unbroken | Continuity::UnreadableUntil(_) => continue,
                Continuity::Overwritten if is_embedded && is_vouched_for => continue,
                _ => format!("partition {partition} has other messages before offset {offset}"),
            },
        }));
    }
    Ok(None)
}

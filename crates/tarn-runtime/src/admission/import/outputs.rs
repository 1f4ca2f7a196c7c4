//! Whose outputs a job that starts from a savepoint would write, and what it takes to make them its own.

use super::starts::Afresh;
use super::{has_never_run, is_unused_import, read_record, repeats_unused_import, sources};
use crate::admission::upgrade::list_processes;
use crate::admission::{STANDSTILL_SILENCES, find_survivor};
use crate::continuity::input_check::{offsets_in, sort, sound_part};
use crate::disks::{Disk, Disks};
use crate::job::{Instance, Job, plan_of};
use crate::refusal::Refusal;
use crate::{history, record_recovery, stores};
use anyhow::{Result, bail, ensure};
use std::collections::BTreeMap;
use tarn_connectors::retry::persist;
use tarn_connectors::{Error, Position, StartingOffsets};
use tarn_plan::program::Plan;
use tarn_plan::savepoint::{Origin, TableSink};
use tarn_protocol::{Epoch, Record, Role, VertexId};
use tokio::time::sleep;

/// In silences: how long brokers get to learn that a run has been retired.
const RETIREMENT_SILENCES: u32 = 20;

/// What starting does to an earlier run of the job.
pub(super) enum Takeover {
    None,
    /// The job in this control store gives up its state.
    GoingBack,
    /// The run that the savepoint was taken of has these outputs and another control store. It loses the outputs. With it
    /// is the epoch from which its claims say that its sinks count.
    Retiring(Box<Instance>, Epoch),
}

/// Refuses a start that would harm another job, or a run of this one that is still alive.
pub(super) async fn vet(job: &Job, instance: &Instance, record: &Record, origin: Option<&Origin>) -> Result<Takeover> {
    let standstill = || sleep(job.settings.silence * STANDSTILL_SILENCES);
    if record.version > 0 {
        let (survivor, ()) = tokio::join!(find_survivor(job, list_processes(job).await?), standstill());
        ensure!(
            survivor.is_none() && read_record(job).await?.version == record.version,
            "job {:?} is running, so it cannot start from {}; end all its processes first, or give a shadow --job-name",
            job.plan.name,
            sources(job)
        );
    }
    if record.progress.started {
        record_recovery::vet(job, record).await?;
        if let Some(kafka) = &instance.stores.kafka
            && let Err(why) = persist("look for the job's claim", || kafka.find_claim()).await
        {
            bail!(
                "{why}. Nothing has been changed. Give the job the --kafka that it had. To move it to these brokers, give it a \
                 new control store too, with another --etcd or --dir"
            );
        }
        let goes_back = !is_unused_import(record) || is_behind_unused_import(job, instance, record, origin).await?;
        return Ok(if goes_back { Takeover::GoingBack } else { Takeover::None });
    }
    let Err(rival) = persist("look at the job's outputs", || instance.stores.output.vet_new()).await else {
        return Ok(Takeover::None);
    };
    // The setting may have been left in a deployment that has since lost its control store.
    let rival = record_recovery::vet(job, record).await.err().unwrap_or(Refusal::from(rival));
    let Some(origin) = origin.filter(|origin| origin.plan.name == job.plan.name) else { bail!(rival) };
    // A run keeps the same claim through all its generations.
    let original = job.instance(origin.instance, Epoch::default())?;
    let read_claims = async || {
        let mut claims = Vec::new();
        for store in original.stores.claims.all() {
            claims.extend(store.peek_claim().await.ok().filter(|claim| claim.version > 0));
        }
        claims
    };
    let claims = read_claims().await;
    ensure!(!claims.is_empty(), rival);
    standstill().await;
    ensure!(
        read_claims().await == claims,
        "the job that the savepoint was taken of is still running on these outputs; stop it first, or start a shadow, \
         with --job-name and a --stream for each output"
    );
    let counts_from = claims.iter().filter_map(history::claim_in).map(|claim| claim.counts_from).max();
    Ok(Takeover::Retiring(original.into(), counts_from.unwrap_or_default()))
}

/// Whether the job would read input again that the import which it has yet to use has read. Nobody has consented to that.
async fn is_behind_unused_import(
    job: &Job,
    instance: &Instance,
    record: &Record,
    origin: Option<&Origin>,
) -> Result<bool> {
    let Some(origin) = origin.filter(|_| !repeats_unused_import(job, record)) else { return Ok(false) };
    let unused = plan_of(record.job_of_checkpoint())?;
    for (vertex, planned) in unused.vertices.iter().enumerate() {
        let Some(stream) = &planned.source else { continue };
        let saved = origin.inputs.get(saved_name(&origin.plan, &planned.stages[0], stream));
        let saved = |partition| saved.and_then(|it| it.partitions.get(partition)).map_or(0, |at| at.offset);
        let own = offsets_read(instance, record, &unused, VertexId(vertex)).await?;
        if own.iter().any(|(partition, offset)| saved(partition) < *offset) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// What `plan` calls the source that another calls `stage`. Its code may have renamed that.
fn saved_name<'a>(plan: &'a Plan, stage: &'a str, stream: &str) -> &'a str {
    source_in(plan, stage, stream).map_or(stage, |vertex| &plan.vertices[vertex].stages[0])
}

fn source_in(plan: &Plan, stage: &str, stream: &str) -> Option<usize> {
    let by_name = plan.vertices.iter().position(|it| it.source.is_some() && it.stages[0] == stage);
    by_name.or_else(|| plan.vertices.iter().position(|it| it.source.as_deref() == Some(stream)))
}

/// How far the last checkpoint, which `plan` has made, has read each partition of a source.
async fn offsets_read(
    instance: &Instance,
    record: &Record,
    plan: &Plan,
    source: VertexId,
) -> Result<BTreeMap<u32, u64>> {
    let mut offsets = BTreeMap::new();
    for task in plan.topology().tasks_of(source) {
        let read = || async { sound_part(instance, task, record.progress.checkpoint).await.map_err(sort) };
        if let Some(part) = persist("read the last checkpoint", read).await.map_err(Refusal::from)? {
            offsets.extend(offsets_in(&part)?);
        }
    }
    Ok(offsets)
}

/// Names one of the job's outputs that no longer has all that was committed to it before the savepoint.
pub(super) async fn find_loss(job: &Job, origin: &Origin, is_moving: bool) -> Result<Option<String>> {
    let stores = job.stores(origin.instance, Epoch::default())?;
    // A job that moves to another folder leaves its embedded log behind.
    let streams = if is_moving && stores.kafka.is_none() { &[][..] } else { &job.plan.outputs };
    for stream in streams {
        let look = || crate::continuity::ends::is_lacking(&origin.output_ends, &stores, stream);
        if persist("look at the job's outputs", look).await.map_err(Refusal::from)? {
            return Ok(Some(format!("output {stream:?} has lost messages")));
        }
    }
    for TableSink { table, task, count, since } in &origin.table_sinks {
        if job.plan.tables().all(|(_, own)| own.name != *table) {
            continue;
        }
        let look = || stores.output.former_position(Role { task: *task, since: Epoch::default() }, true);
        let is_short = |found: Position| {
            found.frontier <= origin.checkpoint && (found.frontier.epoch < *since || found.count < *count)
        };
        if persist("look at the job's tables", look).await.map_err(Refusal::from)?.is_some_and(is_short) {
            return Ok(Some(format!("table {table} has lost rows")));
        }
    }
    Ok(None)
}

/// Names some input that the savepoint has read, and for which the job in `record` may have written no output.
///
/// No job's name decides that, since nothing tells a shadow from a live job that began as one.
pub(super) async fn find_gap(job: &Job, record: &Record, origin: &Origin, afresh: &[Afresh]) -> Result<Option<String>> {
    if has_never_run(record) || wrote_all(job, record, origin).await? {
        return Ok(None);
    }
    let (instance, former) = (job.instance_of(&record.assignment)?, plan_of(record.job_of_checkpoint())?);
    for source in &job.plan.vertices {
        let Some((stream, stage)) = source.source.as_ref().zip(source.stages.first()) else { continue };
        let Some(saved) = origin.inputs.get(stage).filter(|_| afresh.iter().all(|it| it.stage != *stage)) else {
            continue;
        };
        // The savepoint's code may have renamed the source.
        let Some(vertex) = source_in(&former, stage, stream) else { continue };
        let own = offsets_read(&instance, record, &former, VertexId(vertex)).await?;
        let own = |partition: &u32| own.get(partition).copied().unwrap_or(0);
        let (reader, offsets) = if saved.backfill.is_some() {
            // Files have no offsets, so it may have counted whatever the stream had then.
            let end = saved.backfill_began_ms.map_or(StartingOffsets::Latest, StartingOffsets::Timestamp);
            let look = || instance.stores.input.starting_offsets(stream, &end);
            let ends = persist("look at the job's input", look).await.map_err(Refusal::from)?;
            ("the backfill may have counted".into(), Vec::from_iter((0..).zip(ends.into_iter().flatten())))
        } else {
            let offsets = saved.partitions.iter().map(|(partition, at)| (*partition, at.offset));
            (format!("job {:?} had read", origin.plan.name), offsets.collect())
        };
        if let Some((partition, offset)) = offsets.iter().find(|(partition, offset)| *offset > own(partition)) {
            return Ok(Some(format!(
                "{reader} partition {partition} of stream {stream:?} up to offset {offset}, and this job's last \
                 checkpoint has read only up to {}",
                own(partition)
            )));
        }
    }
    Ok(None)
}

/// Whether the run that the savepoint was taken of is known to have written each of this job's streams and tables.
async fn wrote_all(job: &Job, record: &Record, origin: &Origin) -> Result<bool> {
    if origin.instance == record.assignment.instance {
        return Ok(job.plan.outputs.iter().all(|stream| origin.plan.outputs.contains(stream))
            && job.plan.tables().all(|(_, own)| origin.plan.tables().any(|(_, table)| table.name == own.name)));
    }
    // Another run may have had the same names in another folder, or on other servers. Only a topic has an id.
    let stores = job.stores(record.assignment.instance, Epoch::default())?;
    for stream in &job.plan.outputs {
        let look = || crate::continuity::ends::has_topic(&origin.output_ends, &stores, stream);
        if !persist("look at the job's outputs", look).await.map_err(Refusal::from)? {
            return Ok(false);
        }
    }
    Ok(job.plan.tables().next().is_none())
}

impl Takeover {
    /// What the operator must consent to, if anything.
    pub fn warning(&self, job: &Job) -> Option<String> {
        let loss = match self {
            Takeover::None => return None,
            Takeover::GoingBack => "gives up the state that it has now",
            Takeover::Retiring(..) => {
                "takes its outputs from the run that has another control store, which can never go on"
            }
        };
        let outputs = job.plan.outputs.iter().chain(job.plan.tables().map(|(_, table)| &table.name));
        Some(format!(
            "To start from {}, job {:?} {loss}. Whatever input it has read since then is read again, so the output for \
             that is REPEATED in {}, and may differ from what readers have seen.{}",
            sources(job),
            job.plan.name,
            Vec::from_iter(outputs.map(|name| format!("{name:?}"))).join(" and "),
            job.plan.calls_made_again().map(|calls| format!(" Its {calls}.")).unwrap_or_default()
        ))
    }

    pub async fn carry_out(self, job: &Job, instance: &Instance, origin: Option<&Origin>) -> Result<()> {
        if let Some(origin) = origin.filter(|it| it.instance != instance.id && it.plan.name == job.plan.name) {
            self.note_earlier_run(job, origin.instance).await?;
        }
        let Takeover::Retiring(original, _) = self else { return Ok(()) };
        if let Some(kafka) = &original.stores.kafka {
            persist("retire the job's earlier run", || kafka.retire()).await.map_err(Refusal::from)?;
        } else {
            let log = stores::local_client(&job.settings, job.store_identity(original.id))?;
            persist("retire the job's earlier run", || log.retire()).await.map_err(Refusal::from)?;
        }
        persist("retire the job's earlier run", || stores::tables::retire(job, original.id))
            .await
            .map_err(Refusal::from)?;
        for _ in 0..RETIREMENT_SILENCES {
            if instance.stores.output.vet_new().await.is_ok() {
                break;
            }
            sleep(job.settings.silence).await;
        }
        Ok(())
    }

    /// Has erasures name the files of the savepoint's run, if that is retired or shares this one's checkpoint store.
    async fn note_earlier_run(&self, job: &Job, instance: u64) -> Result<()> {
        let checkpoints = job.checkpoints(instance)?;
        let look = || async { checkpoints.has_markers().await.map_err(|error| Error::Unavailable(error.to_string())) };
        if matches!(self, Takeover::Retiring(..))
            || persist("look for earlier checkpoints", look).await.map_err(Refusal::from)?
        {
            let (disks, left) = (Disks::new(&*job.control), Disk::of_earlier_run(&job.plan.name, instance));
            persist("reach the control store", || disks.add(&left)).await.map_err(Refusal::from)?;
        }
        Ok(())
    }
}

//! Finding out what a failed job would give up by going on from its last checkpoint without replay.
//!
//! The answer depends only on things that stand still while the job has failed, so the operator's consent can be checked
//! by asking again. That is why it never says where an input ends, unless the job has read further.

use super::damage;
use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use tarn_connectors::{Continuity, Error, Extent, InputPosition, Ledger, Position};
use tarn_plan::task_meta::TaskMeta;
use tarn_protocol::{
    Cause, CutBack, JobPhase, LedgerKey, Outline, Record, Repairs, Role, TaskId, Tick, VertexId, Waiver, meta_of_part,
    uncommitted_in_part,
};
use tarn_runtime::continuity::former_sinks::Lacking;
use tarn_runtime::continuity::{former_sinks, input_check};
use tarn_runtime::decisions::offsets_read;
use tarn_runtime::history;
use tarn_runtime::job::{Instance, Job};
use tarn_runtime::starting_offsets::Starting;
use tokio::sync::Semaphore;

const CALLS_AT_ONCE: usize = 64;
/// Each holds a few megabytes.
const LEDGER_SCANS_AT_ONCE: usize = 8;

/// The waiver that the job in `record` would need. It gives nothing up, though it fences sinks that have already ended.
pub(crate) async fn assess(job: &Job, instance: &Instance, record: &Record) -> Result<Waiver> {
    // What another store lacks says nothing of what would be repeated in the job's own.
    match &instance.stores.kafka {
        Some(kafka) => kafka.find_claim().await?,
        None => ensure!(
            tarn_runtime::stores::local_client(&job.settings, job.store_identity(instance.id))?.has_job().await?,
            "the embedded log has no record of the job; start the job with the --dir or the --kafka that it had"
        ),
    }
    // Rule 13: a copy must not fence the sinks of the history that has the output.
    for store in instance.stores.claims.all() {
        history::read_rightful_record(job, store).await?;
    }
    // Until a waiver has a checkpoint, the offsets in the last one are still those of the streams that it gave up.
    let replaced_inputs = record.pending_waiver().map(|it| it.repairs.replaced_inputs.clone()).unwrap_or_default();
    let cut_backs = input_check::find_cut_backs(job, instance, record).await?;
    let repairs = Repairs { replaced_inputs, cut_backs, ..Repairs::default() };
    let ledger_scans = Semaphore::new(LEDGER_SCANS_AT_ONCE);
    let mut assessment = Assessment { job, instance, record, repairs, losses: Vec::new(), ledger_scans };
    let is_gone = match &instance.stores.kafka {
        Some(kafka) if !record.reshapes_another() => kafka.has_lost_positions().await?,
        _ => false,
    };
    let mut lacking = former_sinks::find_lacking(job, instance, record).await?;
    // Without the positions nothing is known of any stream, and the assessment of the outputs says that instead.
    lacking.retain(|output| !(is_gone && output.is_stream()));
    // A transactional sink's position keeps its receipts, so it would never open again. An upgrade may have replaced one.
    assessment.repairs.has_lost_positions =
        (job.plan.is_transactional || record.reshapes_another()) && lacking.iter().any(Lacking::is_stream);
    let incomplete = lacking.iter().map(Lacking::to_string).collect();
    assessment.losses = damage::assess(job, instance, record, &mut assessment.repairs).await?;
    if record.reshapes_another() {
        assessment.assess_stopping_point(incomplete);
    } else {
        let target = assessment.assess_outputs(incomplete, is_gone).await?;
        for (vertex, planned) in job.plan.vertices.iter().enumerate() {
            if let Some(stream) = &planned.source {
                assessment.assess_source(VertexId(vertex), stream, target).await?;
            }
        }
        assessment.losses.extend(job.plan.calls_made_again().map(String::from));
    }
    let Assessment { repairs, losses, .. } = assessment;
    let Record { assignment, progress, .. } = record;
    let (error, checkpoint) =
        (progress.halt.as_ref().map(ToString::to_string).unwrap_or_default(), progress.checkpoint);
    let waiver = Waiver { error, checkpoint, losses, repairs, ..Waiver::default() };
    let shown = postcard::to_stdvec(&(assignment.instance, assignment.rollback, &waiver))?;
    Ok(Waiver { id: xxhash_rust::xxh3::xxh3_64(&shown), ..waiver })
}

struct Assessment<'a> {
    job: &'a Job,
    instance: &'a Instance,
    record: &'a Record,
    repairs: Repairs,
    losses: Vec<String>,
    ledger_scans: Semaphore,
}

/// How many of a sink's frames the store has all of and any of, and their frontier.
type Committed = (Range<u64>, Tick);

/// How far a source task had come in one partition.
struct Reading {
    task: TaskId,
    at_checkpoint: InputPosition,
    /// With the last step that may have led to committed output, if the ledger says.
    at_target: Option<u64>,
}

impl Assessment<'_> {
    /// Nothing has happened since a stopping point, so nothing is repeated.
    fn assess_stopping_point(&mut self, incomplete: BTreeSet<String>) {
        self.losses.extend(incomplete.into_iter().map(lacks));
        self.losses.extend(self.repairs.cut_backs.iter().map(|CutBack { stream, partition, end }| {
            format!("input {stream:?}, partition {partition}: it has been cut back, and is read from offset {end} on")
        }));
        if self.losses.is_empty() {
            self.losses
                .push("no output is repeated and no input is skipped: the job goes on from its stopping point".into());
        }
    }

    /// Gives the tick that a rollback would replay through, if that can be known. Kafka's record of positions may be gone.
    async fn assess_outputs(&mut self, mut incomplete: BTreeSet<String>, is_gone: bool) -> Result<Option<Tick>> {
        let (job, Record { assignment, progress, .. }) = (self.job, self.record);
        let sinks = Vec::from_iter(job.topology.tasks().filter(|task| job.topology.is_sink(*task)));
        let looks = Vec::from_iter(sinks.iter().map(|sink| self.look_at_sink(*sink, is_gone)));
        let found: Vec<_> = stream::iter(looks).buffered(CALLS_AT_ONCE).try_collect().await?;
        let was_lost = self.record.pending_waiver().is_some_and(|waiver| waiver.repairs.has_lost_positions);
        let is_lost =
            was_lost || self.repairs.has_lost_positions || found.iter().any(|(position, _)| position.is_none());
        let (mut repeated, mut target) = (BTreeSet::new(), Tick::ZERO);
        for (sink, (position, uncommitted)) in sinks.into_iter().zip(found) {
            let counts_from = assignment.reshaped.max(progress.recounted);
            let (found, frontier) = position.filter(|(_, frontier)| frontier.epoch >= counts_from).unwrap_or_default();
            let (count, is_partial) = (found.end, found.end > found.start.max(uncommitted.start));
            target = target.max(frontier);
            // A table has its position beside its rows, whatever the streams' store has lost.
            let is_unknown = is_lost && self.table_of(sink).is_none();
            if is_unknown || is_partial || count > uncommitted.end || frontier > progress.checkpoint {
                repeated.extend(self.outputs_of(sink));
            } else if count < uncommitted.start && progress.phase != JobPhase::Reshaping {
                incomplete.extend(self.outputs_of(sink));
            }
        }
        if is_lost {
            self.losses.push("the output store no longer says what the job has committed".into());
        }
        if repeated.is_empty() {
            self.losses.push("no output is repeated: the store shows none since the checkpoint".into());
        }
        let repeats =
            |it| format!("{it}: what was committed since the checkpoint stays, and may be repeated or differ");
        self.losses.extend(repeated.into_iter().map(repeats));
        self.losses.extend(incomplete.into_iter().map(lacks));
        self.repairs.has_lost_positions = is_lost;
        Ok((!is_lost).then_some(target))
    }

    /// The sink's position, unless that is lost, and the frames that the checkpoint holds for it.
    async fn look_at_sink(&self, task: TaskId, is_topic_gone: bool) -> Result<(Option<Committed>, Range<u64>)> {
        let part = self.part(task).await?;
        let uncommitted = part.map_or(Ok(0..0), |part| uncommitted_in_part(&self.job.topology, task, &part));
        let (uncommitted, is_table) = (uncommitted.map_err(|why| anyhow!(why))?, self.table_of(task).is_some());
        if is_topic_gone && !is_table {
            return Ok((None, uncommitted));
        }
        match self.instance.stores.output.open(Role { task, since: self.record.assignment.epoch }).await {
            Ok((writer, Position { count, frontier })) => {
                Ok((Some((writer.partial().unwrap_or(count..count), frontier)), uncommitted))
            }
            // No waiver replaces a table.
            Err(Error::Fatal(_)) if !is_table => Ok((None, uncommitted)),
            Err(error) => Err(error).context("cannot find out what the job has committed"),
        }
    }

    fn has_failed_for(&self, cause: &Cause) -> bool {
        self.record.progress.halt.as_ref().is_some_and(|halt| halt.cause == *cause)
    }

    fn table_of(&self, task: TaskId) -> Option<&str> {
        Some(&self.job.plan.vertices[self.job.topology.locate(task).0.0].table.as_ref()?.name)
    }

    /// The plan does not say which of the streams a task writes.
    fn outputs_of(&self, sink: TaskId) -> Vec<String> {
        match self.table_of(sink) {
            Some(table) => vec![format!("table {table}")],
            None => self.job.plan.outputs.iter().map(|stream| format!("output {stream:?}")).collect(),
        }
    }

    async fn assess_source(&mut self, vertex: VertexId, name: &str, target: Option<Tick>) -> Result<()> {
        let Extent { mut offsets, is_replaced } = self.instance.stores.input.extent(name).await?;
        (0..).zip(&mut offsets).for_each(|(partition, held)| held.end = self.repairs.clamp(name, partition, held.end));
        if is_replaced && !self.repairs.replaced_inputs.iter().any(|stream| stream == name) {
            self.repairs.replaced_inputs.push(name.to_owned());
        }
        let is_replaced = self.repairs.replaced_inputs.iter().any(|stream| stream == name);
        if is_replaced {
            self.losses.push(format!("input {name:?} has been created again, and the new one is read from its start"));
        }
        let looks = Vec::from_iter(self.job.topology.tasks_of(vertex).map(|task| self.look_at_source(task, target)));
        let readings: Vec<_> = stream::iter(looks).buffered(CALLS_AT_ONCE).try_collect().await?;
        let readings: BTreeMap<_, _> = readings.into_iter().flatten().collect();
        // The topic's policy is not asked for, since it may have been changed after the harm was done.
        if self.instance.stores.kafka.is_some() && !is_replaced && readings.values().any(Reading::may_have_gone_on) {
            self.losses.push(format!(
                "input {name:?}: if Kafka has compacted it, the messages that it has removed are not processed again, \
                 and have no effect on state"
            ));
        }
        let lacks_deletions = self.has_failed_for(&Cause::MissedDeletions(name.to_owned()));
        if lacks_deletions {
            self.losses.push(format!(
                "input {name:?}: a key whose tombstone Kafka has dropped stays in the job's state, until its table is loaded again"
            ));
        }
        for (partition, reading) in readings {
            let held = offsets.get(partition as usize).filter(|_| !is_replaced);
            let continuity = match held {
                Some(_) => self.instance.stores.input.continuity(name, partition, reading.at_checkpoint).await?,
                None => Continuity::Unbroken,
            };
            let (next, fates) = reading.fates(held, continuity);
            // A seek forgets when the partition was last read to its end.
            let next = next.or(held.filter(|_| lacks_deletions).map(|_| reading.at_checkpoint.offset));
            self.repairs.seeks.extend(next.map(|offset| (reading.task, partition, offset)));
            self.losses.extend(fates.iter().map(|fate| format!("input {name:?}, partition {partition}: {fate}")));
        }
        Ok(())
    }

    async fn look_at_source(&self, task: TaskId, target: Option<Tick>) -> Result<BTreeMap<u32, Reading>> {
        if self.repairs.lost_parts.contains(&task) {
            return Ok(BTreeMap::new());
        }
        let part = self.part(task).await?;
        let meta = match &part {
            Some(part) => postcard::from_bytes(&meta_of_part(part).map_err(|why| anyhow!(why))?)?,
            None => TaskMeta::default(),
        };
        let reads = self.reads_since(task, part.as_deref(), target).await;
        let reading =
            |at: InputPosition| Reading { task, at_checkpoint: at, at_target: reads.as_ref().map(|_| at.offset) };
        let (vertex, index) = self.job.topology.locate(task);
        let source = &self.job.plan.vertices[vertex.0];
        let positions = Starting::positions(self.job, self.instance, source, index, meta).await?;
        let mut readings = BTreeMap::from_iter(positions.into_iter().map(|(number, at)| (number, reading(at))));
        for (partition, offsets) in reads.iter().flatten() {
            readings.entry(*partition).or_insert(reading(InputPosition::starting_at(offsets.start))).at_target =
                Some(offsets.end);
        }
        Ok(readings)
    }

    /// What a rollback would have a source read again in each partition, unless the ledger is lost too.
    async fn reads_since(
        &self,
        task: TaskId,
        part: Option<&[u8]>,
        target: Option<Tick>,
    ) -> Option<BTreeMap<u32, Range<u64>>> {
        let target = target?;
        if target <= self.record.progress.checkpoint || self.record.assignment.tasks.is_empty() {
            return Some(BTreeMap::new());
        }
        // A ledger that has lost steps, or that an earlier waiver has replaced, would show too few.
        let has_gaps = self.has_failed_for(&Cause::LedgerLoss);
        if has_gaps || self.record.pending_waiver().is_some() {
            return None;
        }
        let _permit = self.ledger_scans.acquire().await;
        let key = self.record.assignment.ledger_key(task);
        find_reads(&*self.instance.stores.ledger, key, Outline::after_part(part, target).ok()?).await.ok()
    }

    async fn part(&self, task: TaskId) -> Result<Option<Bytes>> {
        match self.record.progress.checkpoint {
            Tick::ZERO => Ok(None),
            _ if self.repairs.lost_parts.contains(&task) => Ok(None),
            checkpoint => Ok(Some(self.instance.checkpoints.of(task).meta(task, checkpoint).await?)),
        }
    }
}

/// The offsets that the steps in `outline` read. The ledger may be far larger than memory, so it is scanned twice.
async fn find_reads(ledger: &dyn Ledger, key: LedgerKey, mut outline: Outline) -> Result<BTreeMap<u32, Range<u64>>> {
    ledger.scan(key, &mut |entry| outline.add(&entry).map_err(Error::fatal)).await?;
    let (sieve, mut reads) = (outline.into_sieve(), BTreeMap::new());
    let mut add_reads = |entry: Bytes| -> Result<(), String> {
        for decisions in sieve(&entry)? {
            for (partition, offsets) in offsets_read(&decisions)? {
                let all = reads.entry(partition).or_insert(offsets.clone());
                *all = all.start.min(offsets.start)..all.end.max(offsets.end);
            }
        }
        Ok(())
    };
    ledger.scan(key, &mut |entry| add_reads(entry).map_err(Error::fatal)).await?;
    Ok(reads)
}

fn lacks(output: String) -> String {
    format!("{output}: the store has lost output from before the checkpoint, which is not written again")
}

impl Reading {
    fn may_have_gone_on(&self) -> bool {
        self.at_target.is_none_or(|end| end > self.at_checkpoint.offset)
    }

    /// Given the offsets that are still `held`, where to read next if not at the checkpoint's, and what becomes of each.
    fn fates(&self, held: Option<&Range<u64>>, continuity: Continuity) -> (Option<u64>, Vec<String>) {
        let from = self.at_checkpoint.offset;
        let Some(held) = held else {
            return (None, vec![format!("the old one's offsets from {from} on are gone, and have no effect on state")]);
        };
        let cut_back_to = match continuity {
            Continuity::CutBackTo(end) => Some(end.max(held.start)),
            _ => (from > held.end).then_some(held.end),
        };
        if let Some(end) = cut_back_to {
            let fate = format!("it has been cut back from offset {from}, and is read from offset {end} on");
            return (Some(end), vec![fate]);
        }
        let (next, are) = match continuity {
            Continuity::UnreadableUntil(end) => (end, "cannot be read"),
            _ => (from.max(held.start), "are gone"),
        };
        if continuity == Continuity::Overwritten {
            let fate = format!(
                "it has been cut back, nothing tells how far, and has grown again; it is read from offset {next} on, and \
                 the new messages before that are skipped with no effect on state"
            );
            return (Some(next), vec![fate]);
        }
        let skipped = (next > from)
            .then(|| format!("offsets {from} to {} {are}, and are skipped with no effect on state", next - 1));
        let again = match self.at_target {
            Some(end) if end > next => format!("offsets {next} to {} are processed again", end - 1),
            Some(_) => format!("it is read from offset {next} on, and nothing is processed again"),
            None => format!("offsets from {next} on may be processed again"),
        };
        ((next > from).then_some(next), skipped.into_iter().chain([again]).collect())
    }
}

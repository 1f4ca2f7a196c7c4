//! The leader's part in `tarn savepoint`: a checkpoint with no frame in flight, which stays while the command reads it.
//!
//! Safety rests on neither. The command checks the checkpoint for frames, and starts again if a file has gone.

use super::admin::{Outcome, under_way};
use crate::{CoordinatorLoop, Process};
use anyhow::{Result, anyhow};
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::time::{Duration, Instant};
use tarn_plan::program::Plan;
use tarn_plan::savepoint::{Input, Origin, OutputEnds, Pinned};
use tarn_plan::task_meta::TaskMeta;
use tarn_protocol::{JobPhase, Record, Tick, meta_of_part};
use tarn_runtime::admission::own_code_of;
use tarn_runtime::continuity::former_sinks;
use tarn_runtime::continuity::input_check::sound_part;
use tarn_runtime::job::plan_of;
use tarn_runtime::net::InputHold;
use tarn_runtime::starting_offsets::Starting;
use tarn_runtime::status::{Answer, SavepointStatus};
use tarn_threads::CeilingMutex;

/// How long no checkpoint is removed after the command was last heard of.
const PIN_TIME: Duration = Duration::from_secs(10);
const CALLS_AT_ONCE: usize = 64;

/// What a coordinator keeps for the savepoints that are being taken.
#[derive(Default)]
pub(crate) struct Savepoints {
    pinned_at: CeilingMutex<Option<Instant>>,
    state: OnceLock<serde_json::Value>,
    /// The last answer of [`unread_starts`], with its checkpoint. The command pins several times a second.
    starts: tokio::sync::Mutex<(Tick, BTreeMap<String, Input>)>,
    /// The same for [`output_ends`].
    ends: tokio::sync::Mutex<(Tick, OutputEnds)>,
}

impl Savepoints {
    pub fn are_being_read(&self) -> bool {
        self.pinned_at.get().is_some_and(|at| at.elapsed() < PIN_TIME)
    }

    pub fn status(&self) -> Option<SavepointStatus> {
        let age = self.pinned_at.get().map(|at| at.elapsed())?;
        Some(SavepointStatus { read_ms_ago: age.as_millis() as u64, pinned: age < PIN_TIME })
    }
}

/// Keeps the last checkpoint of `record`, and all later ones, for a while.
pub(crate) async fn pin(process: &Process, record: &Record) -> Result<Pinned> {
    let (job, Record { assignment, progress, .. }) = (&process.job, record);
    process.savepoints.pinned_at.replace(Some(Instant::now()));
    // The command may have another working directory.
    let absolute = |url: &str| match url.contains("://") {
        true => Ok(url.to_owned()),
        false => std::path::absolute(url).map(|path| path.display().to_string()),
    };
    let urls = job.settings.checkpoints.iter().flat_map(|urls| urls.split(',')).map(absolute);
    let stored_format = job.identity.release.stored_format;
    let plan = plan_of(record.job_of_checkpoint())?;
    let origin = Origin {
        stored_format,
        first_format: assignment.first_format.unwrap_or(stored_format),
        instance: assignment.instance,
        checkpoint: progress.checkpoint,
        clock_us: 0,
        inputs: unread_starts(process, record, &plan).await?,
        output_ends: output_ends(process, record, &plan).await?,
        plan,
        state: process.savepoints.state.get_or_init(|| job.program.describe_state()).clone(),
        own_code: job.program.own_code().and(assignment.maker_of(progress.checkpoint)).map(own_code_of),
        provenance: assignment.provenance.clone(),
        table_sinks: former_sinks::of_tables(job, &job.instance_of(assignment)?).await?,
        models: tarn_runtime::models::in_force(job).await?,
    };
    Ok(Pinned {
        checkpoints: urls.collect::<Result<Vec<_>, _>>()?.join(","),
        is_stopping: progress.is_stopping() && !progress.has_ended(),
        has_stopped: progress.phase == JobPhase::Stopped,
        generation: assignment.generation(),
        origin,
    })
}

async fn output_ends(process: &Process, record: &Record, plan: &Plan) -> Result<OutputEnds> {
    let (mut known, checkpoint) = (process.savepoints.ends.lock().await, record.progress.checkpoint);
    if known.0 != checkpoint {
        let instance = process.job.instance_of(&record.assignment)?;
        *known = (checkpoint, tarn_runtime::continuity::ends::find(&instance.stores, &plan.outputs).await?);
    }
    Ok(known.1.clone())
}

/// Where the tasks of sources that had read nothing by the last checkpoint are to begin. Only the control store knows that.
/// Every source also gets the identity of its stream.
async fn unread_starts(process: &Process, record: &Record, plan: &Plan) -> Result<BTreeMap<String, Input>> {
    let (mut known, checkpoint) = (process.savepoints.starts.lock().await, record.progress.checkpoint);
    if known.0 != checkpoint {
        let mut inputs = look_up_starts(process, record, plan).await?;
        // A source's record may have been written between two of its tasks' looks. It never changes after that.
        loop {
            let again = look_up_starts(process, record, plan).await?;
            if std::mem::replace(&mut inputs, again) == inputs {
                break;
            }
        }
        let instance = process.job.instance_of(&record.assignment)?;
        for (stage, stream) in plan.vertices.iter().filter_map(|it| Some((&it.stages[0], it.source.as_ref()?))) {
            inputs.entry(stage.clone()).or_default().stream_id = instance.stores.input.identity(stream).await?;
        }
        *known = (checkpoint, inputs);
    }
    Ok(known.1.clone())
}

async fn look_up_starts(process: &Process, record: &Record, plan: &Plan) -> Result<BTreeMap<String, Input>> {
    let checkpoint = record.progress.checkpoint;
    let (instance, topology) = (&process.job.instance_of(&record.assignment)?, plan.topology());
    let looks = Vec::from_iter(topology.tasks().filter_map(|task| {
        let (vertex, index) = topology.locate(task);
        let source = &plan.vertices[vertex.0];
        source.source.is_some().then_some(async move {
            // The command reports a part that is damaged.
            let Some(part) = sound_part(instance, task, checkpoint).await? else { return Ok(None) };
            let meta: TaskMeta = postcard::from_bytes(&meta_of_part(&part).map_err(|why| anyhow!(why))?)?;
            let first_partitions = match index {
                0 => Starting::first_partitions(&process.job, instance, source, meta.began).await?,
                _ => None,
            };
            let starts = match meta.positions.is_empty() {
                true => Starting::positions(&process.job, instance, source, index, meta).await?,
                false => BTreeMap::new(),
            };
            anyhow::Ok(Some((source, starts, first_partitions)))
        })
    }));
    let found: Vec<_> = stream::iter(looks).buffered(CALLS_AT_ONCE).try_collect().await?;
    let mut inputs = BTreeMap::<String, Input>::new();
    for (source, starts, first_partitions) in found.into_iter().flatten() {
        let input = inputs.entry(source.stages[0].clone()).or_default();
        input.partitions.extend(starts);
        input.first_partitions = input.first_partitions.or(first_partitions);
    }
    Ok(inputs)
}

impl CoordinatorLoop {
    /// Has tasks start nothing new, once a checkpoint could open at any moment. The answer is done when they have been told.
    pub(crate) fn hold_input(&mut self, time: Duration, takes_answers: bool) -> Outcome {
        if self.coordinator.record().progress.phase != JobPhase::Running {
            return under_way("waiting for the job to run");
        }
        if !self.coordinator.make_way_for_checkpoint(self.process.clock.now()) {
            return under_way("waiting for the checkpoint or the recovery that is under way");
        }
        self.tell_hold(InputHold { last: Tick::MAX, time: time + self.process.job.settings.silence, takes_answers });
        Ok(Answer { done: true, ..Answer::default() })
    }

    /// Asks for a checkpoint, and lets each task go on as soon as it has recorded the cut.
    pub(crate) fn end_hold(&mut self, takes_answers: bool) -> Outcome {
        let after = self.coordinator.want_checkpoint(None);
        let (last, time) = (Tick { beat: u32::MAX, ..after }, self.process.job.settings.silence * 2);
        self.tell_hold(InputHold { last, time, takes_answers });
        self.checkpoint(Some(after))
    }

    fn tell_hold(&self, hold: InputHold) {
        self.lines.values().for_each(|line| line.tell_hold(hold));
    }
}

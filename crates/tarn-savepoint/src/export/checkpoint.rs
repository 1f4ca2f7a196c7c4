//! What a checkpoint's parts say: whether it can become a savepoint, and how far the job had read and written.

use crate::store::Store;
use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use std::ops::Range;
use tarn_plan::release::Release;
use tarn_plan::savepoint::{Origin, Pinned, SavedTask, TableSink};
use tarn_protocol::{Epoch, frames_in_flight, uncommitted_in_part};

/// One of a job's checkpoints, without its rows.
pub struct Checkpoint {
    /// The job, and where it was.
    pub origin: Origin,
    /// Whether any record was between two tasks. No savepoint can be made of it then.
    pub has_frames_in_flight: bool,
    /// Whether any record waited for the answer to a lookup.
    pub awaits_answers: bool,
    pub(super) store: Store,
    /// By task.
    pub(super) metas: Vec<Bytes>,
    /// By task, the frames that its sink did not know to be committed. They are counted afresh in each generation.
    uncommitted: Vec<Range<u64>>,
    generation: Epoch,
}

impl Checkpoint {
    /// Reads every task's part.
    pub fn read(Pinned { checkpoints, generation, mut origin, .. }: Pinned) -> Result<Checkpoint> {
        let (format, own) = (origin.stored_format, Release::this().stored_format);
        ensure!(
            format == own,
            "the job has stored format {format}, and this command {own}; use the `tarn` of the job's release"
        );
        let store = Store::new(&checkpoints, &origin.plan.name, origin.instance, origin.checkpoint)?;
        let topology = origin.plan.topology();
        let parts = store.parts(topology.tasks()).with_context(|| {
            format!(
                "cannot read the job's checkpoints at {checkpoints}; if they have another URL here, give --checkpoints"
            )
        })?;
        let mut has_frames_in_flight = frames_in_flight(&topology, &parts).map_err(|why| anyhow!(why))? > 0;
        let (mut metas, mut uncommitted, mut awaits_answers) = (Vec::new(), Vec::new(), false);
        for (task, part) in topology.tasks().zip(&parts) {
            let SavedTask { input, clock_us, meta } = SavedTask::of_part(part)?;
            let vertex = &origin.plan.vertices[topology.locate(task).0.0];
            if vertex.source.is_some() {
                let all = origin.inputs.entry(vertex.stages[0].clone()).or_default();
                all.generation = all.generation.max(input.generation);
                all.partitions.extend(input.partitions);
            }
            origin.clock_us = origin.clock_us.max(clock_us);
            has_frames_in_flight |= tarn::stored::holds_backlog(&meta)?;
            awaits_answers |= tarn::stored::note_waiting_lookups(&mut origin.plan, &meta)?;
            let frames = uncommitted_in_part(&topology, task, part).map_err(|why| anyhow!(why))?;
            let table = origin.plan.vertices[topology.locate(task).0.0].table.as_ref().filter(|_| frames.end > 0);
            // The database keeps one position for each task number, so its forebear's is gone.
            origin.table_sinks.retain(|former| former.task != task || table.is_none());
            origin.table_sinks.extend(table.map(|it| TableSink {
                table: it.name.clone(),
                task,
                count: frames.end,
                since: generation,
            }));
            uncommitted.push(frames);
            metas.push(meta);
        }
        Ok(Checkpoint { origin, has_frames_in_flight, awaits_answers, store, metas, uncommitted, generation })
    }

    /// Whether `later`, which may be this checkpoint, shows that all output from before this one has been committed.
    pub fn is_committed_by(&self, later: &Checkpoint) -> bool {
        // A generation ends at a stopping point, or with the operator's consent to what is lost.
        later.generation != self.generation
            || self.uncommitted.iter().zip(&later.uncommitted).all(|(own, later)| own.end <= later.start)
    }
}

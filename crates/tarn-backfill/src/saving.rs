//! The savepoint at the end of a backfill. The workers write a checkpoint, which is exported as a running job's would be.

use crate::feed::Feed;
use crate::workers::Workers;
use crate::{Order, Progress};
use anyhow::Result;
use std::collections::BTreeMap;
use std::path::Path;
use tarn::backfill::wire::{Request, SourceKind};
use tarn_plan::release::Release;
use tarn_plan::savepoint::{Backfilled, Input, Origin, Pinned};
use tarn_protocol::{Epoch, Tick};
use tarn_savepoint::{Checkpoint, Draft, Resources};

const TICK: Tick = Tick { epoch: Epoch(1), span: 1, beat: 0 };

pub(crate) fn save(
    url: &str,
    feeds: &[Feed],
    order: &Order,
    workers: &Workers,
    dir: &Path,
    began_us: u64,
    progress: &dyn Progress,
) -> Result<()> {
    progress.begin("saving the state", workers.plan.topology().task_count() as u64);
    let is_continued = |feed: &&Feed| feed.source.kind != SourceKind::Table && order.reads(&feed.source);
    let boundaries = feeds.iter().filter(is_continued).filter_map(|feed| Some((feed.source.vertex, feed.boundary()?)));
    let boundaries = BTreeMap::from_iter(boundaries);
    let checkpoints = std::path::absolute(dir)?.join("checkpoint").display().to_string();
    let request = || Request::Save { checkpoints: checkpoints.clone(), tick: TICK, boundaries: boundaries.clone() };
    workers.ask_each::<()>(std::iter::repeat_with(request))?;

    let origin = Origin {
        stored_format: Release::this().stored_format,
        first_format: Release::this().stored_format,
        instance: workers.instance,
        checkpoint: TICK,
        clock_us: 0,
        inputs: BTreeMap::new(),
        plan: workers.plan.clone(),
        state: workers.state.clone(),
        own_code: workers.own_code,
        provenance: Default::default(),
        table_sinks: Vec::new(),
        models: Vec::new(),
        output_ends: Default::default(),
    };
    let pinned = Pinned { checkpoints, is_stopping: false, has_stopped: true, generation: TICK.epoch, origin };
    let mut checkpoint = Checkpoint::read(pinned)?;
    assert!(!checkpoint.has_frames_in_flight && !checkpoint.awaits_answers, "the last round left nothing under way");
    let Origin { inputs, plan, .. } = &mut checkpoint.origin;
    for feed @ Feed { source, .. } in feeds {
        if is_continued(&feed) {
            let backfill =
                Some(if order.has_boundary(source) { Backfilled::WithBoundary } else { Backfilled::WithoutBoundary });
            inputs.insert(
                source.stage.clone(),
                Input { backfill, backfill_began_ms: Some(began_us / 1000), ..Input::default() },
            );
        } else {
            // To the live job this is a new source, which starts where the job's code says.
            inputs.remove(&source.stage);
            plan.state.remove(&source.stage);
        }
    }

    let resources = Resources { threads: workers.all.len(), memory_bytes: order.memory_bytes / 4, dir: dir.into() };
    let draft = Draft::new(url)?;
    draft.begin()?;
    draft.export(&checkpoint, &resources, &|| progress.advance(1)).inspect_err(|_| drop(draft.abandon()))?;
    draft.finish(checkpoint).map(drop)
}

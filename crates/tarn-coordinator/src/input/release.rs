//! Telling the input which of its messages the job will never read again.
//!
//! The offsets are read back from a complete checkpoint, as a rollback would read them, so no failure can need an earlier one.

use anyhow::Result;
use std::collections::{BTreeMap, BTreeSet};
use tarn_protocol::{Tick, VertexId};
use tarn_runtime::continuity::input_check::offsets_in;
use tarn_runtime::job::{Instance, Job};

/// `checkpoint` must be complete, and of this very job rather than of one that it is taking its state from.
pub(crate) async fn release_input(job: &Job, instance: &Instance, checkpoint: Tick) -> Result<()> {
    for stream in job.plan.inputs().collect::<BTreeSet<_>>() {
        let mut lowest: Option<BTreeMap<u32, u64>> = None;
        let sources = job.plan.vertices.iter().enumerate().filter(|(_, it)| it.source.as_deref() == Some(stream));
        for (vertex, _) in sources {
            let mut own = positions(job, instance, VertexId(vertex), checkpoint).await?;
            if let Some(others) = lowest {
                // A source that has yet to find a partition will want all of it.
                own.retain(|partition, _| others.contains_key(partition));
                own.iter_mut().for_each(|(partition, offset)| *offset = others[partition].min(*offset));
            }
            lowest = Some(own);
        }
        instance.stores.input.release(stream, &Vec::from_iter(lowest.unwrap_or_default())).await?;
    }
    Ok(())
}

async fn positions(job: &Job, instance: &Instance, source: VertexId, checkpoint: Tick) -> Result<BTreeMap<u32, u64>> {
    let mut positions = BTreeMap::new();
    for task in job.topology.tasks_of(source) {
        positions.extend(offsets_in(&instance.checkpoints.of(task).meta(task, checkpoint).await?)?);
    }
    Ok(positions)
}

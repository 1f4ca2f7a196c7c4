//! Writing a stopping point from a savepoint and from users' files.
//!
//! Each file is read once, and its rows are [dealt](deal) to the tasks that are to have them, on the local disk. Then
//! each task's state is put together and uploaded by itself.

mod deal;
mod pieces;

use crate::manifest::Manifest;
use crate::models;
use crate::place::Place;
use crate::store::{Store, Workspace};
use anyhow::Result;
use deal::Dealt;
use pieces::Piece;
use rayon::prelude::*;
use tarn::features::ImportedFeatures;
use tarn::stored::{Assembly, Conflict, Contents, Description, Table};
use tarn_columns::Misfit;
use tarn_plan::savepoint::{Import, Origin, Rows, SavedTask};
use tarn_protocol::TaskId;

/// The job that the savepoint at `url` was taken of.
pub fn describe(url: &str) -> Result<Origin> {
    Ok(Manifest::read(&Place::new(url)?)?.job)
}

/// Whether `error` is a store's failure to answer, which may pass.
pub fn is_outage(error: &anyhow::Error) -> bool {
    let is_bucket = |store| store != "LocalFileSystem";
    matches!(error.downcast_ref(), Some(tarn_state::Error::Unavailable(_)))
        || matches!(error.downcast_ref(), Some(object_store::Error::Generic { store, .. }) if is_bucket(*store))
}

/// Carries out `order`, and gives the rows for each share: first those of the savepoint, and then those of each `--import`.
///
/// After a failure the stopping point may exist in part, which does no harm while no record names it.
pub fn import(order: &Import) -> Result<Vec<Rows>> {
    let workspace = Workspace::new(&order.dir, order.memory_bytes)?;
    let description: Description = serde_json::from_value(order.state.clone())?;
    let open = |url| Place::new(url).and_then(|place| Ok((Manifest::read(&place)?, place)));
    let savepoint = order.from.as_deref().map(open).transpose()?;
    let pieces = pieces::list(order, &description, savepoint.as_ref(), workspace.dir())?;

    let origin = savepoint.as_ref().map(|(manifest, _)| &manifest.job);
    let topology = order.plan.topology();
    let own_tasks = topology.task_count() as u32;
    let tasks = own_tasks + origin.map_or(0, |origin| origin.plan.topology().task_count() as u32);
    let share_of = |task| order.share.owner_of(TaskId(task), &topology);
    let is_wanted = |task| share_of(task) == order.share.number;
    let dealt = Dealt::new(&pieces, &order.plan, (0..tasks).map(is_wanted).collect(), workspace.dir())?;
    let mut rows = vec![Rows::default(); order.share.count as usize * (order.replacements.len() + 1)];
    for (part, rows) in rows.chunks_mut(order.share.count as usize).enumerate() {
        (0..tasks).for_each(|task| rows[share_of(task) as usize] += dealt.rows_found(part, TaskId(task)));
    }

    let store = Store::new(&order.checkpoints, &order.plan.name, order.instance, order.tick)?;
    if let Some((manifest, place)) = savepoint.as_ref().filter(|_| order.share.number == share_of(0)) {
        models::import(&manifest.job, place, &store)?;
    }
    (0..tasks).filter(|task| is_wanted(*task)).map(TaskId).par_bridge().try_for_each(|task| {
        let (mut assembly, saved) = match origin.zip(task.0.checked_sub(own_tasks)) {
            Some((origin, former)) => (Assembly::default(), former_task(origin, TaskId(former))),
            None => {
                let tables = pieces.iter().filter(|piece| piece.is_wanted).map(|piece| &piece.table);
                (Assembly::of_keys(&order.plan, &description, task, tables)?, SavedTask::default())
            }
        };
        let mut state = workspace.empty_state(task);
        dealt.take(task, |piece, rows| {
            let Piece { table, file, .. } = &pieces[piece];
            if matches!(table.contents, Contents::Values | Contents::Turns) {
                // Together, the looks for earlier rows of the same keys wait for the disk only once.
                state.resolve(&Vec::from_iter(rows.iter().map(|(_, cells)| cells[0])), &mut Vec::new())?;
            }
            let is_named = |name| Table::importable(name, &order.plan, &description).as_ref() == Ok(table);
            let is_replaced = order.replacements.iter().any(|(name, _)| is_named(name));
            let features = ImportedFeatures::of(table, &order.plan).filter(|_| is_replaced);
            for &(row, cells) in rows {
                if let Some(reason) = features.as_ref().and_then(|it| it.refusal(cells[1])) {
                    return Err(Misfit::new(reason).within("features").in_file(file, row));
                }
                if let Some(Conflict { cell, reason }) = assembly.add(&mut state, table, cells)? {
                    return Err(Misfit::new(reason).within(cell).in_file(file, row));
                }
            }
            Ok(state.absorb()?)
        })?;
        let meta = assembly.finish(&mut state)?.into();
        store.upload(task, state, SavedTask { meta, ..saved }.into_part(order.tick), order.has_rivals)
    })?;
    Ok(rows)
}

/// What the manifest has of one of the savepoint's tasks.
fn former_task(origin: &Origin, task: TaskId) -> SavedTask {
    let (vertex, index) = origin.plan.topology().locate(task);
    let vertex = &origin.plan.vertices[vertex.0];
    let mut input = vertex.source.as_ref().and(origin.inputs.get(&vertex.stages[0])).cloned().unwrap_or_default();
    input.partitions.retain(|partition, _| partition % vertex.shape.parallelism == index);
    SavedTask { input, clock_us: origin.clock_us, ..SavedTask::default() }
}

//! Writing a savepoint from a checkpoint, each task by itself.

mod checkpoint;
mod files;
#[cfg(test)]
pub(crate) mod races;
mod reservation;

pub use checkpoint::Checkpoint;

use crate::manifest::{Manifest, SavedFile, SavedTable};
use crate::models;
use crate::place::Place;
use crate::store::Workspace;
use anyhow::{Context, Result};
use files::Files;
use parking_lot::Mutex;
use rayon::prelude::*;
use reservation::Reservation;
use std::collections::BTreeMap;
use std::path::PathBuf;
use tarn::stored::{Description, Disassembly, Table};
use tarn_columns::{Hints, Layout};
use tarn_protocol::TaskId;

/// What an export may use of this machine.
pub struct Resources {
    /// How many tasks are exported at once.
    pub threads: usize,
    /// For the rows of them all.
    pub memory_bytes: u64,
    /// Where their checkpoints' files are kept meanwhile.
    pub dir: PathBuf,
}

/// A savepoint that has no manifest yet.
pub struct Draft {
    reservation: Reservation,
    tables: Mutex<BTreeMap<Table, SavedTable>>,
    /// The names of the models' files.
    models: Mutex<Vec<String>>,
}

impl Draft {
    /// Refuses a place that has any file. Nothing is written yet.
    pub fn new(url: &str) -> Result<Draft> {
        Ok(Draft {
            reservation: Reservation::new(Place::new(url)?)?,
            tables: Mutex::default(),
            models: Mutex::default(),
        })
    }

    /// Keeps any other savepoint from the place, or fails if another has it by now.
    pub fn begin(&self) -> Result<()> {
        self.reservation.take()
    }

    /// Removes all that it has written.
    pub fn abandon(&self) -> Result<()> {
        let (tables, models) = (std::mem::take(&mut *self.tables.lock()), std::mem::take(&mut *self.models.lock()));
        let files = tables.values().flat_map(|table| &table.files).map(|file| &file.path);
        self.reservation.abandon(files.chain(&models).map(String::as_str))
    }

    /// Writes the tables of every task, and calls `on_task` after each.
    pub fn export(&self, checkpoint: &Checkpoint, resources: &Resources, on_task: &(dyn Fn() + Sync)) -> Result<()> {
        let description: Description = serde_json::from_value(checkpoint.origin.state.clone())?;
        let hints: Option<Hints> = description.hints.clone().map(serde_json::from_value).transpose()?;
        let workspace = Workspace::new(&resources.dir, resources.memory_bytes)?;
        let export = |task| {
            self.export_task(checkpoint, task, &description, hints.as_ref(), &workspace)
                .with_context(|| format!("cannot export task {task}"))
                .inspect(|()| on_task())
        };
        let threads = rayon::ThreadPoolBuilder::new().num_threads(resources.threads).build()?;
        threads.install(|| checkpoint.origin.plan.topology().tasks().par_bridge().try_for_each(export))?;
        models::export(&checkpoint.origin, &checkpoint.store, |name, file| {
            self.reservation.add(&name, file.into()).map(|()| self.models.lock().push(name))
        })
    }

    fn export_task(
        &self,
        checkpoint: &Checkpoint,
        task: TaskId,
        description: &Description,
        hints: Option<&Hints>,
        workspace: &Workspace,
    ) -> Result<()> {
        let disassembly =
            Disassembly::new(&checkpoint.origin.plan, description, task.0, &checkpoint.metas[task.0 as usize])?;
        let tables = disassembly.tables.clone();
        let mut open: Vec<Option<Files>> = tables.iter().map(|_| None).collect();
        let mut state = checkpoint.store.download(task, workspace)?;
        disassembly.run(&mut state, tempfile::tempfile_in(workspace.dir())?, &mut |index, row| {
            let (table, cells) = &tables[index];
            let files = open[index].get_or_insert_with(|| {
                // All of a table's files have the same columns, so the first row of any task decides what no hint does.
                let mut all = self.tables.lock();
                let saved = all.entry(table.clone()).or_insert_with(|| {
                    let mut layout = Layout::new(&table.stage, &table.contents.to_string(), cells, hints);
                    hints.inspect(|hints| layout.learn(hints, row));
                    SavedTable { table: table.clone(), files: Vec::new(), cells: layout }
                });
                Files::new(table, task, &saved.cells)
            });
            files.push(row)?.map_or(Ok(()), |file| self.save(table, file))
        })?;
        for ((table, _), files) in tables.iter().zip(open) {
            files.map(Files::finish).transpose()?.flatten().map_or(Ok(()), |file| self.save(table, file))?;
        }
        Ok(())
    }

    fn save(&self, table: &Table, (file, bytes): (SavedFile, Vec<u8>)) -> Result<()> {
        self.reservation.add(&file.path, bytes)?;
        self.tables.lock().get_mut(table).expect("a table is listed with its first row").files.push(file);
        Ok(())
    }

    /// Writes the manifest. Gives the name of each stage's tables, with their rows and bytes.
    pub fn finish(self, checkpoint: Checkpoint) -> Result<Vec<(String, u64, u64)>> {
        let mut tables = Vec::from_iter(self.tables.into_inner().into_values());
        tables.iter_mut().for_each(|table| table.files.sort_by(|one, other| one.path.cmp(&other.path)));
        let manifest = Manifest::new(checkpoint.origin, tables);
        self.reservation.finish(manifest.encode()?)?;
        let sum_up = |SavedTable { table, files, .. }: &SavedTable| {
            (table.to_string(), files.iter().map(|it| it.rows).sum(), files.iter().map(|it| it.size_bytes).sum())
        };
        Ok(manifest.tables.iter().filter(|saved| !saved.table.stage.is_empty()).map(sum_up).collect())
    }
}

//! Dealing rows to tasks, by way of a temporary file for each task.

use super::pieces::Piece;
use anyhow::{Context, Result};
use parking_lot::Mutex;
use rayon::prelude::*;
use rustix::fs::{FallocateFlags, fallocate};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use tarn_columns::{RowReader, put_length, put_sized, take_length, take_sized};
use tarn_connectors::partition_of;
use tarn_plan::program::Plan;
use tarn_plan::savepoint::Rows;
use tarn_protocol::{TaskId, VertexId};

/// How much one thread gathers, for all tasks together, before it writes.
const BUFFER_BYTES: usize = 8 << 20;
/// A task takes about this much at a time, and its state gets to flush and evict in between.
const STEP_BYTES: usize = 256 << 10;

/// The rows of each task.
pub(super) struct Dealt {
    dir: PathBuf,
    /// By task, in the order of its file.
    blocks: Vec<Mutex<Vec<Block>>>,
    /// By task. The rows of the other tasks are only counted.
    are_wanted: Vec<bool>,
    /// By [part](Piece::part), and then by task.
    rows_found: Mutex<BTreeMap<usize, Vec<Rows>>>,
}

/// Rows of one piece. Each is its number in the file, and then its cells.
struct Block {
    piece: usize,
    cell_count: usize,
    start: u64,
    size_bytes: usize,
}

impl Dealt {
    /// Reads all the pieces. Of the tasks, those that `plan` does not have are the savepoint's own.
    pub fn new(pieces: &[Piece], plan: &Plan, are_wanted: Vec<bool>, dir: &Path) -> Result<Dealt> {
        let blocks = are_wanted.iter().map(|_| Mutex::default()).collect();
        let dealt = Dealt { dir: dir.to_owned(), blocks, are_wanted, rows_found: Mutex::default() };
        // The first mistake in the order of the files is the one to show.
        let mistake =
            pieces.par_iter().enumerate().find_map_first(|(number, piece)| dealt.deal(number, piece, plan).err());
        mistake.map_or(Ok(dealt), Err)
    }

    fn deal(&self, number: usize, piece: &Piece, plan: &Plan) -> Result<()> {
        let (batches, topology) = (piece.open()?, plan.topology());
        if !piece.is_wanted {
            return Ok(());
        }
        let vertex = plan.vertices.iter().position(|vertex| vertex.stages.contains(&piece.table.stage));
        let owners = vertex.map(|vertex| Vec::from_iter(topology.tasks_of(VertexId(vertex))));
        let task_of = |key: &[u8]| match &owners {
            Some(owners) => Some(owners[partition_of(key, owners.len() as u32) as usize].0 as usize),
            None => Some(topology.task_count() + u32::from_le_bytes(key.try_into().ok()?) as usize),
        };
        let (mut buffers, mut buffered_bytes) = (vec![Vec::new(); self.blocks.len()], 0);
        let (mut row, mut cell_count, mut found) = (piece.first_row, 0, vec![Rows::default(); self.blocks.len()]);
        for batch in batches {
            let batch = batch.with_context(|| format!("{} is damaged at or after row {}", piece.file, row + 1))?;
            piece.calendar().check(&batch).with_context(|| format!("cannot read {}", piece.file))?;
            let mut reader =
                RowReader::new(&piece.layout, &batch).map_err(|misfit| misfit.in_file(&piece.file, row))?;
            cell_count = reader.cells.len();
            for index in 0..batch.num_rows() {
                reader.read(index).map_err(|misfit| misfit.in_file(&piece.file, row))?;
                let task = task_of(&reader.cells[0]).filter(|task| *task < buffers.len());
                let task = task.with_context(|| format!("row {} of {} is of no task", row + 1, piece.file))?;
                if self.are_wanted[task] {
                    let (before, buffer) = (buffers[task].len(), &mut buffers[task]);
                    put_length(row as usize, buffer);
                    reader.cells.iter().for_each(|cell| put_sized(cell, buffer));
                    buffered_bytes += buffer.len() - before;
                }
                found[task] += Rows::of_cells(reader.cells.iter().map(|cell| &cell[..]));
                row += 1;
            }
            if buffered_bytes >= BUFFER_BYTES {
                self.write(number, cell_count, &mut buffers)?;
                buffered_bytes = 0;
            }
        }
        let add = |totals: &mut Vec<Rows>| totals.iter_mut().zip(&found).for_each(|(total, found)| *total += *found);
        self.rows_found.lock().entry(piece.part).and_modify(add).or_insert(found);
        self.write(number, cell_count, &mut buffers)
    }

    pub fn rows_found(&self, part: usize, task: TaskId) -> Rows {
        self.rows_found.lock().get(&part).map_or_else(Rows::default, |rows| rows[task.index()])
    }

    fn write(&self, piece: usize, cell_count: usize, buffers: &mut [Vec<u8>]) -> Result<()> {
        for (task, buffer) in buffers.iter_mut().enumerate().filter(|(_, buffer)| !buffer.is_empty()) {
            let mut blocks = self.blocks[task].lock();
            let start = blocks.last().map_or(0, |last| last.start + last.size_bytes as u64);
            blocks.push(Block { piece, cell_count, start, size_bytes: buffer.len() });
            drop(blocks);
            // A job may have more tasks than a process may have open files.
            let file = File::options().create(true).truncate(false).write(true).open(self.path(task));
            file.and_then(|file| file.write_all_at(buffer, start)).with_context(|| {
                format!("cannot write in {}, which needs room for all the state", self.dir.display())
            })?;
            buffer.clear();
        }
        Ok(())
    }

    fn path(&self, task: usize) -> PathBuf {
        self.dir.join(format!("rows-{task}"))
    }

    /// Shows `visit` a task's rows in the order of the files, some of one piece at a time. Each has its number and its cells.
    pub fn take(&self, task: TaskId, mut visit: impl FnMut(usize, &[(u64, &[&[u8]])]) -> Result<()>) -> Result<()> {
        let (mut blocks, path) =
            (std::mem::take(&mut *self.blocks[task.0 as usize].lock()), self.path(task.0 as usize));
        if blocks.is_empty() {
            return Ok(());
        }
        blocks.sort_by_key(|block| block.piece);
        let (file, mut bytes) = (File::options().read(true).write(true).open(&path)?, Vec::new());
        fs::remove_file(path)?;
        for Block { piece, cell_count, start, size_bytes } in blocks {
            bytes.resize(size_bytes, 0);
            file.read_exact_at(&mut bytes, start)?;
            // The task's own files take this block's room. A file system that refuses frees it once all blocks are read.
            let _ = fallocate(&file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, start, size_bytes as u64);
            let mut rest = &bytes[..];
            while !rest.is_empty() {
                let (left_bytes, mut numbers, mut cells) =
                    (rest.len().saturating_sub(STEP_BYTES), Vec::new(), Vec::new());
                while rest.len() > left_bytes {
                    numbers.push(take_length(&mut rest).context("a temporary file of the import is damaged")? as u64);
                    cells.extend((0..cell_count).map_while(|_| take_sized(&mut rest)));
                }
                visit(piece, &Vec::from_iter(numbers.into_iter().zip(cells.chunks(cell_count))))?;
            }
        }
        Ok(())
    }
}

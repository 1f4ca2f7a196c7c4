//! Dealing rows to tasks, by way of a temporary file for each task.

use super::pieces::Piece;
use anyhow::{Context, Result};
use parking_lot::Mutex;
use rayon::prelude::*;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use tarn_columns::RowReader;
use tarn_columns::{put_length, put_sized, take_length, take_sized};
use tarn_connectors::partition_of;
use tarn_protocol::{TaskId, VertexId};
use tarn_runtime::program::Plan;

/// How much one thread gathers, for all tasks together, before it writes.
const BUFFER_BYTES: usize = 8 << 20;

/// The rows of each task.
pub(super) struct Dealt {
    dir: PathBuf,
    /// By task, in the order of its file.
    blocks: Vec<Mutex<Vec<Block>>>,
}

/// Rows of one piece. Each is its number in the file, and then its cells.
struct Block {
    piece: usize,
    cell_count: usize,
    start: u64,
    size_bytes: usize,
}

impl Dealt {
    /// Reads all the pieces. Of `tasks`, those that `plan` does not have are the savepoint's own.
    pub fn new(pieces: &[Piece], plan: &Plan, tasks: u32, dir: &Path) -> Result<Dealt> {
        let dealt = Dealt { dir: dir.to_owned(), blocks: (0..tasks).map(|_| Mutex::default()).collect() };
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
        let (mut row, mut cell_count) = (piece.first_row, 0);
        for batch in batches {
            let batch = batch.with_context(|| format!("{} is damaged at or after row {}", piece.file, row + 1))?;
            let mut reader =
                RowReader::new(&piece.layout, &batch).map_err(|misfit| misfit.in_file(&piece.file, row))?;
            cell_count = reader.cells.len();
            for index in 0..batch.num_rows() {
                reader.read(index).map_err(|misfit| misfit.in_file(&piece.file, row))?;
                let buffer = task_of(&reader.cells[0]).and_then(|task| buffers.get_mut(task));
                let buffer = buffer.with_context(|| format!("row {} of {} is of no task", row + 1, piece.file))?;
                let before = buffer.len();
                put_length(row as usize, buffer);
                reader.cells.iter().for_each(|cell| put_sized(cell, buffer));
                (row, buffered_bytes) = (row + 1, buffered_bytes + buffer.len() - before);
            }
            if buffered_bytes >= BUFFER_BYTES {
                self.write(number, cell_count, &mut buffers)?;
                buffered_bytes = 0;
            }
        }
        self.write(number, cell_count, &mut buffers)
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

    /// Shows `visit` the piece, the number and the cells of each of a task's rows, in the order of the files.
    pub fn take(&self, task: TaskId, mut visit: impl FnMut(usize, u64, &[&[u8]]) -> Result<()>) -> Result<()> {
        let (mut blocks, path) =
            (std::mem::take(&mut *self.blocks[task.0 as usize].lock()), self.path(task.0 as usize));
        if blocks.is_empty() {
            return Ok(());
        }
        blocks.sort_by_key(|block| block.piece);
        let (file, mut bytes) = (File::open(&path)?, Vec::new());
        fs::remove_file(path)?;
        for Block { piece, cell_count, start, size_bytes } in blocks {
            bytes.resize(size_bytes, 0);
            file.read_exact_at(&mut bytes, start)?;
            let (mut rest, mut cells) = (&bytes[..], Vec::new());
            while let Some(row) = take_length(&mut rest) {
                cells.clear();
                cells.extend((0..cell_count).map_while(|_| take_sized(&mut rest)));
                visit(piece, row as u64, &cells)?;
            }
        }
        Ok(())
    }
}

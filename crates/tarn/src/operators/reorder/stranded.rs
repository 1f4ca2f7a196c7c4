//! The records that still wait when a backfill ends for good. They would be in no output and in no savepoint.

use super::line::Line;
use crate::plan::graph::Graph;
use crate::step::fault::{Fault, Result};
use std::collections::BTreeMap;

/// In a backfill, which starts with no state: each key for which records wait, with the number whose turn it is.
pub(super) struct Stranded(Option<BTreeMap<Vec<u8>, u64>>);

impl Stranded {
    pub fn new(graph: &Graph) -> Stranded {
        Stranded(graph.backfill.setup.get().map(|_| BTreeMap::new()))
    }

    /// Takes a line that may have changed.
    #[inline]
    pub fn note(&mut self, key: &[u8], line: &Line) {
        let Some(turns) = &mut self.0 else { return };
        if !line.is_waiting() {
            turns.remove(key);
        } else if let Some(turn) = turns.get_mut(key) {
            *turn = line.next;
        } else {
            turns.insert(key.to_vec(), line.next);
        }
    }

    pub fn check(&self, name_of: impl FnOnce(&[u8]) -> String) -> Result<()> {
        let Some((key, turn)) = self.0.iter().flatten().next() else { return Ok(()) };
        Err(Fault::new(format!(
            "the input has ended without number {turn} of {}, so that key's later records would be missing from the \
             output. Add what the files lack, start the stage at another number, or give --save, which keeps such \
             records for the live job",
            name_of(key)
        )))
    }
}

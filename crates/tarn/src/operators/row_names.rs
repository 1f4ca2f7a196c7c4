//! The names of many rows, which are then found together so that their cache misses and their reads of the disk overlap.

use crate::fault::Result;
use crate::rows::Rows;
use tarn_state::Row;

#[derive(Default)]
pub(super) struct RowNames {
    bytes: Vec<u8>,
    ends: Vec<usize>,
}

impl RowNames {
    /// Adds the name that `write` appends.
    #[inline]
    pub fn add(&mut self, write: impl FnOnce(&mut Vec<u8>)) {
        write(&mut self.bytes);
        self.ends.push(self.bytes.len());
    }

    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        let mut start = 0;
        self.ends.iter().map(move |end| &self.bytes[std::mem::replace(&mut start, *end)..*end])
    }

    pub fn resolve(&self, rows: &mut Rows<'_>) -> Result<Vec<Row>> {
        rows.resolve_all(&Vec::from_iter(self.iter())).map(<[Row]>::to_vec)
    }
}

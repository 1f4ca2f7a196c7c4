//! The ends of a timeline's older pages, in order, in rows of a bounded size.
//!
//! The newest ends are in the *head*, and most directories have no other row. Each older *part* is named by its last end,
//! and those ends are listed in the same way, by the directory of the next level.

use super::{DIRECTORY, TIME_BYTES, Timeline};
use crate::collections::chain::chain_name;
use crate::operators::ENGINE_SLOT;
use crate::operators::sort::damaged;
use crate::step::fault::Result;
use crate::step::rows::Rows;
use tarn_state::Row;

/// The size of a new part. A row is copied for each change to it, and is parted at twice this.
const PART_BYTES: usize = if cfg!(test) { 2 } else { 128 } * TIME_BYTES;

/// A time, big-endian.
type End = [u8; TIME_BYTES];

/// Gives the engine's value in the row of this name.
type Read<'a> = dyn FnMut(&[u8]) -> Result<Option<Vec<u8>>> + 'a;

#[derive(Clone, Copy)]
pub(super) struct Directory<'a> {
    timeline: Timeline<'a>,
    level: u8,
}

fn ends<'a>(rows: &'a Rows<'_>, row: Row) -> &'a [End] {
    rows.get(row, ENGINE_SLOT).unwrap_or_default().as_chunks().0
}

impl<'a> Directory<'a> {
    pub fn of(timeline: Timeline<'a>) -> Self {
        Directory { timeline, level: 0 }
    }

    fn above(self) -> Self {
        Directory { level: self.level + 1, ..self }
    }

    /// That of the part with this last end, or else of the head.
    fn name(self, last: Option<&End>) -> Vec<u8> {
        let (Timeline { slot, key, side }, last) = (self.timeline, last.map_or(&[][..], |end| end));
        let level = if self.level == 0 && last.is_empty() { &[][..] } else { &[self.level] };
        chain_name(slot, key, &[&[side, DIRECTORY], level, last])
    }

    /// The row that has the first end after `time`, or else the head. Also gives whether it is the head.
    fn row_after(self, rows: &mut Rows<'_>, time: End) -> Result<(Row, bool)> {
        let head = rows.resolve(&self.name(None))?;
        let may_be_older = ends(rows, head).first().is_some_and(|first| time < *first);
        match if may_be_older { self.above().after(rows, time)? } else { None } {
            Some(last) => Ok((rows.resolve(&self.name(Some(&last)))?, false)),
            None => Ok((head, true)),
        }
    }

    /// The first end after `time`.
    pub fn after(self, rows: &mut Rows<'_>, time: End) -> Result<Option<End>> {
        let (row, _) = self.row_after(rows, time)?;
        let ends = ends(rows, row);
        Ok(ends.get(ends.partition_point(|end| *end <= time)).copied())
    }

    pub fn insert(self, rows: &mut Rows<'_>, end: End) -> Result<()> {
        let (row, _) = self.row_after(rows, end)?;
        let (earlier, later) = ends(rows, row).split_at(ends(rows, row).partition_point(|other| *other < end));
        let new = [earlier.as_flattened(), &end, later.as_flattened()].concat();
        let mut rest = &new[..];
        // Up to stored format 28 a head had any size, so it may make many parts.
        while rest.len() >= 2 * PART_BYTES {
            let part;
            (part, rest) = rest.split_at(PART_BYTES);
            let last = *part.last_chunk().expect("a part is not empty");
            let part_row = rows.resolve(&self.name(Some(&last)))?;
            rows.put(part_row, ENGINE_SLOT, Some(part));
            self.above().insert(rows, last)?;
        }
        rows.put(row, ENGINE_SLOT, Some(rest));
        Ok(())
    }

    pub fn remove_first(self, rows: &mut Rows<'_>) -> Result<()> {
        // No page ends at 0.
        let (row, is_head) = self.row_after(rows, [0; TIME_BYTES])?;
        let rest = ends(rows, row).get(1..).ok_or_else(damaged)?.as_flattened().to_vec();
        rows.put(row, ENGINE_SLOT, (!rest.is_empty()).then_some(&rest));
        if rest.is_empty() && !is_head { self.above().remove_first(rows) } else { Ok(()) }
    }

    /// All its ends. It reads each of its rows once.
    pub fn all(self, read: &mut Read<'_>) -> Result<Vec<End>> {
        let Some(head) = read(&self.name(None))? else { return Ok(Vec::new()) };
        let mut all = Vec::new();
        for last in self.above().all(read)? {
            all.extend_from_slice(read(&self.name(Some(&last)))?.ok_or_else(damaged)?.as_chunks().0);
        }
        all.extend_from_slice(head.as_chunks().0);
        Ok(all)
    }
}

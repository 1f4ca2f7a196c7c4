//! The rows and timers of one stage's blocks.

use super::block::{Block, damaged};
use super::layout::{self, Layout};
use crate::encoding::{Data, append};
use crate::operators::deadlines::Deadlines;
use crate::operators::windows::key_of_row;
use crate::operators::{Bequest, Restore, older_rows};
use crate::step::fault::Result;
use crate::step::packed::Packed;
use crate::step::rows::Rows;
use crate::task::editing::Editing;
use tarn_state::{Row, State};

pub(super) struct Store {
    pub layout: Layout,
    /// A timer is named like the single row of its window.
    pub deadlines: Deadlines,
    slot: u8,
    /// No window that ends later than this has a single row.
    singles_until_us: u64,
    buffer: Vec<u8>,
}

impl Store {
    pub fn new(layout: Layout) -> Store {
        Store { layout, deadlines: Deadlines::default(), slot: 0, singles_until_us: 0, buffer: Vec::new() }
    }

    /// Reads a block, and takes in its single rows if it has any. Gives its first open window if that is sure to have a timer.
    #[inline]
    pub fn read<A: Data + Default>(
        &self,
        rows: &mut Rows<'_>,
        key: &[u8],
        block_us: u64,
        row: Row,
        block: &mut Block<A>,
    ) -> Result<Option<u8>> {
        block.read(rows.get(row, self.slot).unwrap_or_default())?;
        let first_open = block.first_open();
        if first_open.is_none() && self.layout.may_have_singles(block_us, self.singles_until_us) {
            self.take_singles(rows, key, block_us, &mut |window, value| block.push(window, value))?;
        }
        Ok(first_open)
    }

    #[cold]
    fn take_singles(
        &self,
        rows: &mut Rows<'_>,
        key: &[u8],
        block_us: u64,
        take: &mut dyn FnMut(u8, &[u8]),
    ) -> Result<()> {
        let singles = Vec::from_iter(self.layout.singles(key, block_us));
        let found = rows.resolve_all(&Vec::from_iter(singles.iter().map(|(_, name)| &name[..])))?.to_vec();
        for ((window, _), row) in singles.iter().zip(found) {
            if let Some(single) = rows.get(row, self.slot) {
                take(*window, layout::single_value(single)?);
                rows.put(row, self.slot, None);
            }
        }
        Ok(())
    }

    #[inline]
    pub fn write<A: Data + Default>(&mut self, rows: &mut Rows<'_>, row: Row, block: &mut Block<A>) -> Result<()> {
        rows.note_kept_in(row, block.write(&mut self.buffer)?);
        rows.put(row, self.slot, Some(&self.buffer[..]).filter(|bytes| !bytes.is_empty()));
        Ok(())
    }

    #[inline]
    pub fn set_timer(&mut self, key: &[u8], end_us: u64) {
        self.buffer.clear();
        append(key, &mut self.buffer);
        self.buffer.extend(end_us.to_be_bytes());
        self.deadlines.timers.set(self.layout.windows.clock().time_of(end_us), &self.buffer);
    }

    /// Many windows with this end are closing, and most will set a timer for the next.
    pub fn expect_timers_after(&mut self, end_us: u64) {
        self.deadlines.timers.expect_many(self.layout.windows.clock().time_of(self.layout.end_us(end_us, 1)));
    }

    /// Fires up to `most` timers, and gives the block and the end of each one's window.
    pub fn fire(&mut self, rows: &mut Rows<'_>, due_us: u64, most: usize) -> Result<(Packed, Vec<u64>)> {
        let (mut names, mut ends_us, mut is_damaged) = (Packed::default(), Vec::new(), false);
        self.deadlines.timers.fire(rows.unwatched(), due_us, most, |timer| {
            let Some((key, end_us)) = timer.split_last_chunk() else { return is_damaged = true };
            ends_us.push(u64::from_be_bytes(*end_us));
            names.push([key, &layout::suffix(self.layout.locate(u64::from_be_bytes(*end_us)).0)]);
        })?;
        if is_damaged { Err(damaged()) } else { Ok((names, ends_us)) }
    }

    pub fn erase(&mut self, it: &mut Editing<'_>) -> Result<()> {
        let keys = it.keys;
        for timer in self.deadlines.timers.remove(it, &|timer| keys.contains(key_of_row(timer)))? {
            let (key, end_us) = timer.split_last_chunk().ok_or_else(damaged)?;
            let (block_us, _) = self.layout.locate(u64::from_be_bytes(*end_us));
            it.put_value(&[key, &layout::suffix(block_us)].concat(), None)?;
            if self.layout.may_have_singles(block_us, self.singles_until_us) {
                self.layout.singles(key, block_us).try_for_each(|(_, single)| it.put_value(&single, None))?;
            }
        }
        Ok(())
    }

    pub fn restore(&mut self, from: Restore<'_>) -> Result<()> {
        let meta;
        (self.singles_until_us, meta) = older_rows::read_meta(from.meta)?;
        (self.deadlines, self.slot) = Deadlines::restore(Restore { meta, ..from })?;
        Ok(())
    }

    pub fn inherit(&mut self, from: Bequest<'_>) -> Result<()> {
        let ((singles_until_us, meta), portion) = (older_rows::read_meta(from.meta)?, from.portion);
        self.singles_until_us = self.singles_until_us.max(singles_until_us);
        let adopt = |timer: &[u8]| portion.has_key(key_of_row(timer)).then(|| timer.to_vec());
        self.deadlines.inherit(Bequest { meta, ..from }, adopt)
    }

    pub fn cut(&mut self, state: &mut State) -> Result<Vec<u8>> {
        Ok(older_rows::write_meta(self.singles_until_us, &self.deadlines.cut(state)?))
    }
}

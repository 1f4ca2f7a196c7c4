//! Where a key's sliding windows are stored.
//!
//! Savepoints, and stored formats up to 21, have a row and a timer for each window, as [tumbling windows](super::super::windows)
//! do. Such *single* rows stay as they are until their block is first used, and then all move into it.

use super::block::{BLOCK_WINDOWS_MAX, TURN_OF_BLOCK, Turn, damaged, has_panes, take_span};
use crate::api::windowed::Windows;
use crate::step::fault::Result;
use std::ops::RangeInclusive;

/// A block's row is named by the key, and then by the end of its first window with this bit. No end has the bit itself.
const BLOCK_BIT: u64 = 1 << 63;

/// How windows fall into blocks. A window goes by its end, and a block by that of its first window.
#[derive(Clone, Copy)]
pub(crate) struct Layout {
    pub windows: Windows,
    /// The number of a block's last window. A record is in no fewer windows than a block has, so in each of its blocks it
    /// is in the first window or the last.
    pub last: u8,
}

impl Layout {
    /// Unless so few windows overlap that blocks would save no rows.
    pub fn of(windows: Windows) -> Option<Layout> {
        let count = windows.length_us.checked_div(windows.step_us)?.min(BLOCK_WINDOWS_MAX);
        (count > 2).then(|| Layout { windows, last: count as u8 - 1 })
    }

    /// The block of the window with this end, and the window's number there.
    #[inline]
    pub fn locate(self, end_us: u64) -> (u64, u8) {
        let window = end_us / self.windows.step_us % (u64::from(self.last) + 1);
        (end_us - window * self.windows.step_us, window as u8)
    }

    #[inline]
    pub fn end_us(self, block_us: u64, window: u8) -> u64 {
        block_us.saturating_add(u64::from(window) * self.windows.step_us)
    }

    /// The end of the last window before a block, if a time zone's clock jumps from there to `end_us`. Then both windows
    /// close at one instant, and their timers may fire in either order.
    #[inline]
    pub fn simultaneous_end_before(self, block_us: u64, end_us: u64) -> Option<u64> {
        let clock = self.windows.clock();
        block_us.checked_sub(self.windows.step_us).filter(|last_us| clock.time_of(*last_us) == clock.time_of(end_us))
    }

    /// The blocks of the windows with these ends, each with the numbers of those windows.
    #[inline]
    pub fn blocks(self, ends_us: RangeInclusive<u64>) -> impl Iterator<Item = (u64, RangeInclusive<u8>)> {
        let (last_block_us, last) = self.locate(*ends_us.end());
        let next = move |&(block_us, _): &(u64, u8)| {
            (block_us < last_block_us).then(|| (self.end_us(block_us, self.last + 1), 0))
        };
        std::iter::successors(Some(self.locate(*ends_us.start())), next)
            .map(move |(block_us, first)| (block_us, first..=if block_us < last_block_us { self.last } else { last }))
    }

    /// Whether several panes may be in the same windows of a block.
    #[inline]
    pub(super) fn has_turns(self) -> bool {
        self.windows.length_us > (u64::from(self.last) + 1) * self.windows.step_us
    }

    /// The turn in a block of the pane whose windows have these ends, if it needs one.
    #[inline]
    pub(super) fn turn(self, block_us: u64, ends_us: &RangeInclusive<u64>) -> Option<Turn> {
        // If windows end in the middle of a step, two steps have the same first window.
        let may_share_first =
            *ends_us.start() <= block_us || !self.windows.length_us.is_multiple_of(self.windows.step_us);
        let is_shared = self.has_turns() && may_share_first && self.end_us(block_us, self.last) <= *ends_us.end();
        is_shared.then(|| [*ends_us.start(), *ends_us.end()].map(|end_us| self.turn_of(block_us, end_us)))
    }

    /// The number that a block's turns have for the window with this end.
    pub(super) fn turn_of(self, block_us: u64, end_us: u64) -> u16 {
        let [block, window] = [block_us, end_us].map(|time_us| time_us / self.windows.step_us);
        (window + u64::from(TURN_OF_BLOCK)).saturating_sub(block).try_into().unwrap_or(u16::MAX)
    }

    #[inline]
    pub fn may_have_singles(self, block_us: u64, singles_until_us: u64) -> bool {
        singles_until_us > 0 && self.windows.clock().time_of(block_us) <= singles_until_us
    }

    /// Each window of a block, with the name of the single row that it may have.
    pub fn singles(self, key: &[u8], block_us: u64) -> impl Iterator<Item = (u8, Vec<u8>)> {
        (0..=self.last).map(move |window| (window, [key, &self.end_us(block_us, window).to_be_bytes()].concat()))
    }
}

/// What the name of a block's row has behind the key.
#[inline]
pub(super) fn suffix(block_us: u64) -> [u8; 8] {
    (block_us | BLOCK_BIT).to_be_bytes()
}

/// The block that a row's name ends with, unless it is a single row.
pub(super) fn block_in(suffix: [u8; 8]) -> Option<u64> {
    u64::from_be_bytes(suffix).checked_sub(BLOCK_BIT)
}

/// The value in a single row, which is an `Option`.
pub(super) fn single_value(row: &[u8]) -> Result<&[u8]> {
    row.strip_prefix(&[1]).ok_or_else(damaged)
}

/// The end of each window in a row, and what its single row would hold. There are none such if panes have yet to be merged.
pub(crate) fn as_singles(step_us: u64, suffix: [u8; 8], mut row: &[u8]) -> Result<Option<Vec<Single>>> {
    let Some(block_us) = block_in(suffix) else { return Ok(Some(vec![(u64::from_be_bytes(suffix), row.to_vec())])) };
    if has_panes(row) {
        return Ok(None);
    }
    let mut singles = Vec::new();
    while !row.is_empty() {
        let (windows, value, _) = take_span(&mut row)?;
        singles.extend(windows.map(|window| (block_us + u64::from(window) * step_us, [&[1], value].concat())));
    }
    Ok(Some(singles))
}

type Single = (u64, Vec<u8>);

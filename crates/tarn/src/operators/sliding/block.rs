//! The open windows of one key within one *block* of consecutive windows, as one row holds them.
//!
//! A row is a list of *spans*, each of which is a range of the block's windows and a value. Without a merge function spans do
//! not overlap, and the windows of one have had the same records. With one they are *panes*, and a window's value is the
//! merge of those that it is in, in their order.
//!
//! A block that was begun without a merge function never gets panes, since nothing says where its values would come among them.
//!
//! Each value lies in the row after its length, and is decoded only if it is needed.

use crate::encoding::{Data, Keeper, append, decode, put_field, take_field};
use crate::fault::{Fault, Result};
use std::ops::{Range, RangeInclusive};

/// A row is written whole, so this bounds what one record costs when many windows overlap.
pub(super) const BLOCK_WINDOWS_MAX: u64 = 64;

/// In a row, it is set in the number of a pane's first window.
const PANE_BIT: u8 = 1 << 7;

pub(crate) type Merge<A> = dyn Fn(&mut A, A) + Send + Sync;

pub(super) struct Block<A> {
    /// In the order of their last windows.
    spans: Vec<Span<A>>,
    has_panes: bool,
    /// The encoded values.
    bytes: Vec<u8>,
    keeper: Keeper<A>,
    /// Of the values that have been encoded since it was last written.
    fingerprint: u64,
}

struct Span<A> {
    first: u8,
    last: u8,
    value: Value<A>,
}

enum Value<A> {
    /// Where it is in [`Block::bytes`].
    Encoded(Range<usize>),
    Decoded(A),
}

/// Takes the next span off a row.
#[inline]
pub(crate) fn take_span<'a>(row: &mut &'a [u8]) -> Result<(RangeInclusive<u8>, &'a [u8])> {
    match (row.split_off(..2), take_field(row)) {
        (Some(&[first, last]), Some(value)) if first & !PANE_BIT <= last && u64::from(last) < BLOCK_WINDOWS_MAX => {
            Ok((first & !PANE_BIT..=last, value))
        }
        _ => Err(damaged()),
    }
}

#[inline]
pub(super) fn has_panes(row: &[u8]) -> bool {
    row.first().is_some_and(|first| first & PANE_BIT != 0)
}

pub(super) fn damaged() -> Fault {
    Fault::new("its stored windows are damaged")
}

impl<A: Data + Default> Block<A> {
    pub fn new() -> Self {
        Block { spans: Vec::new(), has_panes: false, bytes: Vec::new(), keeper: Keeper::new(), fingerprint: 0 }
    }

    /// Becomes the block that `row` holds.
    pub fn read(&mut self, row: &[u8]) -> Result<()> {
        self.spans.clear();
        self.bytes.clear();
        append(row, &mut self.bytes);
        (self.has_panes, self.fingerprint) = (has_panes(row), 0);
        let mut rest = row;
        while !rest.is_empty() {
            let (windows, value) = take_span(&mut rest)?;
            let (end, (first, last)) = (row.len() - rest.len(), windows.into_inner());
            self.spans.push(Span { first, last, value: Value::Encoded(end - value.len()..end) });
        }
        Ok(())
    }

    /// Adds a window that comes after all that it has.
    pub fn push(&mut self, window: u8, value: &[u8]) {
        let place = self.bytes.len()..self.bytes.len() + value.len();
        self.bytes.extend_from_slice(value);
        self.spans.push(Span { first: window, last: window, value: Value::Encoded(place) });
    }

    /// Replaces `row` with its own, and gives a fingerprint of the values that have changed.
    pub fn write(&mut self, row: &mut Vec<u8>) -> Result<u64> {
        row.clear();
        let pane_bit = if self.has_panes { PANE_BIT } else { 0 };
        for index in 0..self.spans.len() {
            let place = self.encode(index)?;
            row.extend([self.spans[index].first | pane_bit, self.spans[index].last]);
            put_field(&self.bytes[place], row);
        }
        Ok(std::mem::take(&mut self.fingerprint))
    }

    pub fn first_open(&self) -> Option<u8> {
        self.spans.iter().map(|span| span.first).min()
    }

    pub fn has(&self, window: u8) -> bool {
        self.spans.iter().any(|span| (span.first..=span.last).contains(&window))
    }

    /// Has `fold` change the value of each of `windows`, once for all that share one.
    #[inline]
    pub fn fold_into_each(&mut self, windows: RangeInclusive<u8>, mut fold: impl FnMut(&mut A)) -> Result<()> {
        let (mut first, last) = windows.into_inner();
        let mut index = self.spans.partition_point(|span| span.last < first);
        while first <= last {
            if self.spans.get(index).is_none_or(|span| span.first != first || span.last > last) {
                index = self.make_span(index, first, last)?;
            }
            fold(self.decode(index)?);
            (first, index) = (self.spans[index].last + 1, index + 1);
        }
        Ok(())
    }

    /// Makes a span that starts at `first` and ends by `last`, and gives its place. Those before `index` end before `first`.
    fn make_span(&mut self, mut index: usize, first: u8, last: u8) -> Result<usize> {
        let next_first = self.spans.get(index).map_or(u8::MAX, |span| span.first);
        if first < next_first {
            let value = Value::Decoded(A::default());
            self.spans.insert(index, Span { first, last: last.min(next_first - 1), value });
            return Ok(index);
        }
        if next_first < first {
            self.split(index, first)?;
            index += 1;
        }
        if last < self.spans[index].last {
            self.split(index, last + 1)?;
        }
        Ok(index)
    }

    /// Gives the windows from `first` on a copy of their span's value. A clone would share whatever is behind an `Rc`.
    fn split(&mut self, index: usize, first: u8) -> Result<()> {
        let last = Some(std::mem::replace(&mut self.spans[index].last, first - 1)).filter(|last| first <= *last);
        let later = Span { first, last: last.ok_or_else(damaged)?, value: Value::Encoded(self.encode(index)?) };
        self.spans.insert(index + 1, later);
        Ok(())
    }

    #[inline]
    pub fn takes_panes(&self) -> bool {
        self.has_panes || self.spans.is_empty()
    }

    /// The value of the pane for the records that are in just these `windows`.
    #[inline]
    pub fn pane(&mut self, windows: RangeInclusive<u8>) -> Result<&mut A> {
        let (first, last) = windows.into_inner();
        self.has_panes = true;
        let after = self.spans.iter().rposition(|span| (span.last, span.first) <= (last, first));
        let own = after.filter(|index| (self.spans[*index].first, self.spans[*index].last) == (first, last));
        let index = own.unwrap_or_else(|| {
            let index = after.map_or(0, |index| index + 1);
            self.spans.insert(index, Span { first, last, value: Value::Decoded(A::default()) });
            index
        });
        self.decode(index)
    }

    /// Takes out the [first open](Self::first_open) window. `block_last` is the last that the block can have.
    pub fn close(&mut self, window: u8, block_last: u8, merge: Option<&Merge<A>>) -> Result<A> {
        if let Some(merge) = merge {
            self.merge_closed_panes(window, block_last, merge)?;
        }
        let mut total = None;
        for index in 0..self.spans.len() {
            if self.spans[index].first == window {
                self.spans[index].first += 1;
                match (&mut total, self.copy(index)?) {
                    (None, value) => total = Some(value),
                    (Some(total), value) => merge.ok_or_else(damaged)?(total, value),
                }
            }
        }
        self.spans.retain(|span| span.first <= span.last);
        total.ok_or_else(damaged)
    }

    /// The panes of a window that closes get no more records. So they are merged for good, until each window is in two of
    /// them at most. A window then takes three merges on average, however many panes it has.
    ///
    /// The panes that reach the block's end become one. Each of the others takes in all that end later, and stands for them
    /// in its own windows.
    fn merge_closed_panes(&mut self, window: u8, block_last: u8, merge: &Merge<A>) -> Result<()> {
        let mut later = None;
        for index in (0..self.spans.len()).rev() {
            let Span { first, last, .. } = self.spans[index];
            let Some(later) = (first == window).then(|| later.replace(index)).flatten() else { continue };
            let later_last = self.spans[later].last;
            if last == later_last || last < later_last && later_last < block_last {
                let value = self.copy(later)?;
                merge(self.decode(index)?, value);
                self.spans[later].first = last + 1;
            }
        }
        Ok(())
    }

    fn copy(&mut self, index: usize) -> Result<A> {
        let place = self.encode(index)?;
        decode(&self.bytes[place])
    }

    #[inline]
    fn decode(&mut self, index: usize) -> Result<&mut A> {
        let value = &mut self.spans[index].value;
        if let Value::Encoded(place) = value {
            *value = Value::Decoded(decode(&self.bytes[place.clone()])?);
        }
        let Value::Decoded(value) = value else { unreachable!("it has just been decoded") };
        Ok(value)
    }

    #[inline]
    fn encode(&mut self, index: usize) -> Result<Range<usize>> {
        let (Span { last, value, .. }, start) = (&mut self.spans[index], self.bytes.len());
        let fingerprint = match value {
            Value::Encoded(place) => return Ok(place.clone()),
            Value::Decoded(value) => self.keeper.encode(value, &mut self.bytes)?,
        };
        self.fingerprint = self.fingerprint.wrapping_add(fingerprint.wrapping_mul(2 * u64::from(*last) + 1));
        *value = Value::Encoded(start..self.bytes.len());
        Ok(start..self.bytes.len())
    }
}

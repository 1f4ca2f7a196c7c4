//! The open windows of one key within one *block* of consecutive windows, as one row holds them.
//!
//! A row is a list of *spans*, each of which is a range of the block's windows and a value. Without a merge function spans do
//! not overlap, and the windows of one have had the same records. With one they are *panes*, and a window's value is the
//! merge of those that it is in, in their order.
//!
//! Several panes may be in the same windows of a block. Each of those has a *turn*, until no more records can come between them.
//!
//! A block that was begun without a merge function never gets panes, since nothing says where its values would come among them.
//!
//! Each value lies in the row after its length, and is decoded only if it is needed.

use crate::encoding::{Data, Keeper, append, decode, put_field, take_field};
use crate::step::fault::{Fault, Result, catch};
use std::ops::{Range, RangeInclusive};

/// A row is written whole, so this bounds what one record costs when many windows overlap.
pub(super) const BLOCK_WINDOWS_MAX: u64 = 64;

/// So many bytes of a value may be there for the sake of later panes, whatever the pane's own records take.
const AHEAD_BYTES_FREE: usize = 1024;

/// In a row, it is set in the number of a pane's first window.
const PANE_BIT: u8 = 1 << 7;

/// It is set in the number of a pane's last window, if the pane's turn follows.
const TURN_BIT: u8 = 1 << 7;

/// A pane's first and last window, among all that it is in. They are numbered from [`TURN_OF_BLOCK`].
pub(super) type Turn = [u16; 2];

/// The number that a turn has for its block's first window.
pub(super) const TURN_OF_BLOCK: u16 = 1 << 15;

/// A window whose panes the job's code has failed to merge.
pub(super) struct Unmerged<A> {
    pub fault: Fault,
    pub values: Vec<A>,
}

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
    turn: Option<Turn>,
    value: Value<A>,
}

enum Value<A> {
    /// Where it is in [`Block::bytes`].
    Encoded(Range<usize>),
    Decoded(A),
}

/// Takes the next span off a row.
#[inline]
pub(super) fn take_span<'a>(row: &mut &'a [u8]) -> Result<(RangeInclusive<u8>, &'a [u8], Option<Turn>)> {
    let Some(&[first, last]) = row.split_off(..2) else { return Err(damaged()) };
    let mut number = || row.split_off(..2).map(|it| u16::from_le_bytes([it[0], it[1]])).ok_or_else(damaged);
    let turn = if last & TURN_BIT == 0 { None } else { Some([number()?, number()?]) };
    let (first, last) = (first & !PANE_BIT, last & !TURN_BIT);
    let value = take_field(row).filter(|_| first <= last && u64::from(last) < BLOCK_WINDOWS_MAX);
    Ok((first..=last, value.ok_or_else(damaged)?, turn))
}

#[inline]
pub(super) fn has_panes(row: &[u8]) -> bool {
    row.first().is_some_and(|first| first & PANE_BIT != 0)
}

pub(super) fn damaged() -> Fault {
    Fault::new("its stored windows are damaged")
}

fn try_merge<A>(merge: &Merge<A>, value: &mut A, later: A) -> Result<()> {
    catch(|| {
        merge(value, later);
        Ok(())
    })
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
            let (windows, value, turn) = take_span(&mut rest)?;
            let (end, (first, last)) = (row.len() - rest.len(), windows.into_inner());
            self.spans.push(Span { first, last, turn, value: Value::Encoded(end - value.len()..end) });
        }
        Ok(())
    }

    /// Adds a window that comes after all that it has.
    pub fn push(&mut self, window: u8, value: &[u8]) {
        let place = self.bytes.len()..self.bytes.len() + value.len();
        self.bytes.extend_from_slice(value);
        self.spans.push(Span { first: window, last: window, turn: None, value: Value::Encoded(place) });
    }

    /// Replaces `row` with its own, and gives a fingerprint of the values that have changed.
    pub fn write(&mut self, row: &mut Vec<u8>) -> Result<u64> {
        row.clear();
        let pane_bit = if self.has_panes { PANE_BIT } else { 0 };
        for index in 0..self.spans.len() {
            let place = self.encode(index)?;
            let Span { first, last, turn, .. } = self.spans[index];
            row.extend([first | pane_bit, if turn.is_some() { last | TURN_BIT } else { last }]);
            if let Some(turn) = turn {
                row.extend(turn.map(u16::to_le_bytes).as_flattened());
            }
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
            self.settle(index)?;
            (first, index) = (self.spans[index].last + 1, index + 1);
        }
        Ok(())
    }

    /// Makes a span that starts at `first` and ends by `last`, and gives its place. Those before `index` end before `first`.
    fn make_span(&mut self, mut index: usize, first: u8, last: u8) -> Result<usize> {
        let next_first = self.spans.get(index).map_or(u8::MAX, |span| span.first);
        if first < next_first {
            let value = Value::Decoded(A::default());
            self.spans.insert(index, Span { first, last: last.min(next_first - 1), turn: None, value });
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
        let later =
            Span { first, last: last.ok_or_else(damaged)?, turn: None, value: Value::Encoded(self.encode(index)?) };
        self.spans.insert(index + 1, later);
        Ok(())
    }

    #[inline]
    pub fn takes_panes(&self) -> bool {
        self.has_panes || self.spans.is_empty()
    }

    /// Has `fold` change the value of the pane for the records that are in just these `windows`, and have this `turn`.
    #[inline]
    pub fn fold_into_pane(
        &mut self,
        windows: RangeInclusive<u8>,
        turn: Option<Turn>,
        fold: impl FnOnce(&mut A),
    ) -> Result<()> {
        let (first, last) = windows.into_inner();
        self.has_panes = true;
        let place = |span: &Span<A>| (span.last, span.first, span.turn);
        let after = self.spans.iter().rposition(|span| place(span) <= (last, first, turn));
        let own = after.filter(|index| place(&self.spans[*index]) == (last, first, turn));
        let index = own.unwrap_or_else(|| {
            let index = after.map_or(0, |index| index + 1);
            self.spans.insert(index, Span { first, last, turn, value: Value::Decoded(A::default()) });
            index
        });
        fold(self.decode(index)?);
        self.settle(index)
    }

    #[inline(always)]
    fn settle(&mut self, index: usize) -> Result<()> {
        if self.keeper.needs_settling() { Keeper::settle(self.decode(index)?) } else { Ok(()) }
    }

    /// Makes one pane of those whose turns start before the window `open`. They get no more records, and nor can a pane
    /// come between them. So a row has only as many turns as the watermark's lag has steps.
    pub fn merge_turns_before(&mut self, open: u16, merge: &Merge<A>) -> Result<()> {
        while let Some(index) = self.spans.iter().position(|span| span.turn.is_some_and(|[first, _]| first < open)) {
            let windows = |index: usize| (self.spans[index].first, self.spans[index].last);
            if index > 0 && windows(index - 1) == windows(index) && self.absorb(index - 1, index, merge)? {
                self.spans.remove(index);
            } else {
                self.spans[index].turn = None;
            }
        }
        Ok(())
    }

    /// Adds the value of a `later` span to that at `index`, and gives whether it could. If the job's code fails, both stay
    /// as they were, and it will fail again for each window that has both.
    fn absorb(&mut self, index: usize, later: usize, merge: &Merge<A>) -> Result<bool> {
        let (mut value, later) = (self.copy(index)?, self.copy(later)?);
        match try_merge(merge, &mut value, later) {
            Ok(()) => self.spans[index].value = Value::Decoded(value),
            Err(fault) if fault.record_reason().is_some() => return Ok(false),
            Err(fault) => return Err(fault),
        }
        Ok(true)
    }

    /// The same for a `later` span that will stay. It is undone if the row would then hold most of that one's value twice.
    fn absorb_ahead(&mut self, index: usize, later: usize, merge: &Merge<A>) -> Result<bool> {
        let (own, later_bytes) = (self.encode(index)?, self.encode(later)?.len());
        if !self.absorb(index, later, merge)? {
            return Ok(false);
        }
        let is_small = self.encode(index)?.len() <= own.len() + AHEAD_BYTES_FREE.max(later_bytes / 2);
        if !is_small {
            self.spans[index].value = Value::Encoded(own);
        }
        Ok(is_small)
    }

    /// Takes out the [first open](Self::first_open) window. `block_last` is the last that the block can have.
    pub fn close(&mut self, window: u8, block_last: u8, merge: Option<&Merge<A>>) -> Result<Result<A, Unmerged<A>>> {
        if let Some(merge) = merge {
            self.merge_turns_before(TURN_OF_BLOCK + u16::from(window) + 1, merge)?;
            self.merge_closed_panes(window, block_last, merge)?;
        }
        let (mut total, mut outcome) = (None, Ok(()));
        for index in 0..self.spans.len() {
            if self.spans[index].first == window && outcome.is_ok() {
                match (&mut total, self.copy(index)?) {
                    (None, value) => total = Some(value),
                    (Some(total), value) => outcome = try_merge(merge.ok_or_else(damaged)?, total, value),
                }
            }
        }
        let outcome = match outcome {
            Ok(()) => Ok(total.ok_or_else(damaged)?),
            Err(fault) => Err(Unmerged { fault, values: self.values_in(window)? }),
        };
        self.spans.retain_mut(|span| {
            span.first += u8::from(span.first == window);
            span.first <= span.last
        });
        Ok(outcome)
    }

    #[cold]
    fn values_in(&mut self, window: u8) -> Result<Vec<A>> {
        let own = Vec::from_iter((0..self.spans.len()).filter(|index| self.spans[*index].first == window));
        own.into_iter().map(|index| self.copy(index)).collect()
    }

    /// The panes of a window that closes get no more records. So they are merged for good, until each window is in two of
    /// them at most. A window then takes three merges on average, however many panes it has.
    ///
    /// The panes that reach the block's end become one. Each of the others takes in all that end later, and stands for them
    /// in its own windows. But that stops at values that grow as they merge, as sets do, or the row would hold each many
    /// times over. A window of those costs the sum of its panes, which is about its own size.
    fn merge_closed_panes(&mut self, window: u8, block_last: u8, merge: &Merge<A>) -> Result<()> {
        let mut later = None;
        for index in (0..self.spans.len()).rev() {
            let Span { first, last, .. } = self.spans[index];
            let Some(later) = (first == window).then(|| later.replace(index)).flatten() else { continue };
            let later_last = self.spans[later].last;
            if last == later_last || last < later_last && later_last < block_last {
                let absorb = if last < later_last { Self::absorb_ahead } else { Self::absorb };
                if !absorb(self, index, later, merge)? {
                    break;
                }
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

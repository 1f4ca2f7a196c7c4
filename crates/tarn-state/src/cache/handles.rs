//! The rows that the present step has resolved.

use super::{Address, Header};

/// After a great step, it keeps room for no more handles than this.
const KEPT_HANDLES: usize = 16 << 10;

/// A handle on a row of a [`State`](crate::State), valid until the step ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Row(u32);

#[derive(Default)]
pub(crate) struct Handles {
    addresses: Vec<Address>,
    /// The number of the step's first handle. Numbers go on from step to step, and wrap, so that an old handle is refused.
    first: u32,
}

impl Handles {
    /// The row's handle, if it has one. A header is never cleaned, so its number counts only if the address agrees.
    #[inline(always)]
    fn find(&self, address: Address, header: &Header) -> Option<Row> {
        let row = Row(header.handle);
        (self.addresses.get(self.place_of(row)) == Some(&address)).then_some(row)
    }

    #[inline(always)]
    pub fn open(&mut self, address: Address, header: &mut Header) -> Row {
        self.find(address, header).unwrap_or_else(|| {
            header.handle = self.first.wrapping_add(self.addresses.len() as u32);
            self.addresses.push(address);
            Row(header.handle)
        })
    }

    #[inline(always)]
    pub fn place_of(&self, row: Row) -> usize {
        row.0.wrapping_sub(self.first) as usize
    }

    #[inline(always)]
    pub fn address_of(&self, row: Row) -> Address {
        *self.addresses.get(self.place_of(row)).expect("a row is used only in its own step")
    }

    #[inline]
    pub(super) fn note_move(&mut self, header: &Header, from: Address, to: Address) {
        if let Some(place) = self.find(from, header).map(|row| self.place_of(row)) {
            self.addresses[place] = to;
        }
    }

    pub fn count(&self) -> usize {
        self.addresses.len()
    }

    pub fn end_step(&mut self) {
        self.first = self.first.wrapping_add(self.addresses.len() as u32);
        self.addresses.clear();
        self.addresses.shrink_to(KEPT_HANDLES);
    }
}

//! A list of byte strings in one buffer, so that a batch of keys or values needs no allocation for each.

use crate::encoding::append;

#[derive(Default)]
pub(crate) struct Packed {
    bytes: Vec<u8>,
    ends: Vec<usize>,
}

impl Packed {
    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn clear(&mut self) {
        self.ends.clear();
    }

    /// Adds one string, which is all the `parts` together.
    #[inline(always)]
    pub fn push<const N: usize>(&mut self, parts: [&[u8]; N]) {
        self.bytes.truncate(self.start_of(self.len()));
        parts.into_iter().for_each(|part| append(part, &mut self.bytes));
        self.ends.push(self.bytes.len());
    }

    /// Adds the string that `write` appends.
    #[inline]
    pub fn push_with(&mut self, write: impl FnOnce(&mut Vec<u8>)) {
        let Ok(()) = self.try_push(|bytes| {
            write(bytes);
            Ok::<_, std::convert::Infallible>(())
        });
    }

    /// The same, unless `write` fails or panics.
    #[inline]
    pub fn try_push<E>(&mut self, write: impl FnOnce(&mut Vec<u8>) -> Result<(), E>) -> Result<(), E> {
        self.bytes.truncate(self.start_of(self.len()));
        write(&mut self.bytes).map(|()| self.ends.push(self.bytes.len()))
    }

    #[inline]
    fn start_of(&self, index: usize) -> usize {
        index.checked_sub(1).map_or(0, |before| self.ends[before])
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        (0..self.len()).map(|index| &self.bytes[self.start_of(index)..self.ends[index]])
    }

    pub fn slices(&self) -> Vec<&[u8]> {
        self.iter().collect()
    }
}

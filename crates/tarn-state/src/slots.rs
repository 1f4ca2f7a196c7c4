//! A row's body: `slot:u8 length:varint value` for each slot that has a value, in the order in which they were set.

use std::ops::Range;
use tarn_segments::varint;

/// Where one slot lies in a body.
pub(crate) struct Span {
    pub start: usize,
    pub value: Range<usize>,
}

#[inline(always)]
pub(crate) fn find(body: &[u8], slot: u8) -> Option<Span> {
    let mut rest = body;
    loop {
        let start = body.len() - rest.len();
        let found = *rest.split_off_first()?;
        let value_bytes = varint::take(&mut rest)?;
        rest = rest.get(value_bytes..)?;
        if found == slot {
            let end = body.len() - rest.len();
            return Some(Span { start, value: end - value_bytes..end });
        }
    }
}

/// Each slot that has a value, with that value.
pub(crate) fn all(mut body: &[u8]) -> impl Iterator<Item = (u8, &[u8])> {
    std::iter::from_fn(move || {
        let (slot, value_bytes) = (*body.split_off_first()?, varint::take(&mut body)?);
        Some((slot, body.split_off(..value_bytes)?))
    })
}

/// Takes out of a body the slots for which `keep` gives false.
pub fn retain_slots(body: &mut Vec<u8>, keep: impl Fn(u8) -> bool) {
    let mut start = 0;
    while let Some(&slot) = body.get(start)
        && let Some(Span { value, .. }) = find(&body[start..], slot)
    {
        if keep(slot) { start += value.end } else { drop(body.drain(start..start + value.end)) }
    }
}

/// The bytes that go before a value.
pub(crate) struct Label {
    bytes: [u8; 1 + varint::BYTES_MAX],
    length: usize,
}

impl Label {
    #[inline]
    pub fn new(slot: u8, value: &[u8]) -> Label {
        let mut label = Label { bytes: [slot; _], length: 1 };
        varint::write(value.len(), |byte| {
            label.bytes[label.length] = byte;
            label.length += 1;
        });
        label
    }

    #[inline]
    pub fn bytes(&self) -> &[u8] {
        &self.bytes[..self.length]
    }
}

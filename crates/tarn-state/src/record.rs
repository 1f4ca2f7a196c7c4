//! A row in transit, in a cut's chunk or a sweep's batch.
//!
//! ```text
//! key_length:varint key  2*body_length:varint    body                       whole; an empty body deletes the row
//! key_length:varint key  2*body_length+1:varint  mask:u64 marked blocks     a patch
//! ```

use crate::mask::Mask;
use crate::varint;

pub(crate) const MASK_BYTES: usize = size_of::<Mask>();

#[derive(Clone, Copy, Default)]
pub(crate) struct Record<'a> {
    pub key: &'a [u8],
    pub body_bytes: usize,
    /// `None` if `data` is the whole body.
    pub patch: Option<Mask>,
    pub data: &'a [u8],
}

#[inline]
pub(crate) fn write_whole(out: &mut Vec<u8>, key: &[u8], body: &[u8]) {
    write_head(out, key, 2 * body.len());
    out.extend_from_slice(body);
}

#[inline]
pub(crate) fn write_patch(out: &mut Vec<u8>, key: &[u8], body: &[u8], mask: Mask) {
    write_head(out, key, 2 * body.len() + 1);
    out.extend_from_slice(&mask.0.to_le_bytes());
    for stretch in mask.stretches(body.len()) {
        out.extend_from_slice(&body[stretch]);
    }
}

#[inline]
fn write_head(out: &mut Vec<u8>, key: &[u8], length_and_kind: usize) {
    varint::write(key.len(), |byte| out.push(byte));
    out.extend_from_slice(key);
    varint::write(length_and_kind, |byte| out.push(byte));
}

impl<'a> Record<'a> {
    /// Takes the first record off `bytes`. `None` if there is none, or it is cut short.
    #[inline]
    pub fn take(bytes: &mut &'a [u8]) -> Option<Record<'a>> {
        let key_bytes = varint::take(bytes)?;
        let key = bytes.split_off(..key_bytes)?;
        let length_and_kind = varint::take(bytes)?;
        let body_bytes = length_and_kind / 2;
        if length_and_kind % 2 == 0 {
            return Some(Record { key, body_bytes, patch: None, data: bytes.split_off(..body_bytes)? });
        }
        let mask = Mask(u64::from_le_bytes(bytes.split_off(..MASK_BYTES)?.try_into().ok()?));
        Some(Record { key, body_bytes, patch: Some(mask), data: bytes.split_off(..mask.marked_bytes(body_bytes))? })
    }

    /// Makes `body`, which already has its new length, what this record says.
    #[inline]
    pub fn write_into(&self, body: &mut [u8]) {
        let Some(mask) = self.patch else { return body.copy_from_slice(self.data) };
        let mut data = self.data;
        for stretch in mask.stretches(self.body_bytes) {
            let (next, rest) = data.split_at(stretch.len());
            body[stretch].copy_from_slice(next);
            data = rest;
        }
    }
}

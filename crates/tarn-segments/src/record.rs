//! A row, a deletion or a patch, as cuts carry it and as files hold it.
//!
//! ```text
//! key_length key  2*body_length    body                                 whole; an empty body deletes the row
//! key_length key  2*body_length+1  data_length (gap length bytes)*      a patch
//! ```
//!
//! All numbers are [varints](crate::varint). A patch gives the body's new length and the stretches that changed, each
//! after the gap since the previous stretch. If the body has grown, the stretches cover all its new bytes.

use crate::varint;
use std::ops::Range;

/// One change to one row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Record<'a> {
    /// The row's key.
    pub key: &'a [u8],
    /// The length of the body after the change.
    pub body_bytes: usize,
    /// Whether `data` is stretches. Otherwise it is the whole body.
    pub is_patch: bool,
    /// The body, or the encoded stretches.
    pub data: &'a [u8],
}

/// Whether a store is better off with a patch than with the whole row. Both sizes include the key.
///
/// Patches take memory, so a store folds them sooner than whole rows, and each of their bytes costs four times as much.
#[inline]
pub fn patch_pays(patch_bytes: usize, row_bytes: usize) -> bool {
    4 * patch_bytes <= row_bytes
}

/// Adds a whole row to `out`, or a deletion if the body is empty.
#[inline]
pub fn write_whole(out: &mut Vec<u8>, key: &[u8], body: &[u8]) {
    Record::whole(key, body).write(out);
}

/// Adds a patch to `out`. `changed` must be in order and must not overlap, and `body` must not be empty.
#[inline]
pub fn write_patch(out: &mut Vec<u8>, key: &[u8], body: &[u8], changed: impl IntoIterator<Item = Range<usize>>) {
    write_head(out, key, 2 * body.len() + 1);
    out.push(0);
    let (start, mut end_of_last) = (out.len(), 0);
    for stretch in changed {
        write_stretch(out, &mut end_of_last, stretch.start, &body[stretch]);
    }
    match out.len() - start {
        data_bytes @ ..0x80 => out[start - 1] = data_bytes as u8,
        data_bytes => {
            let (mut length, mut used) = ([0; varint::BYTES_MAX], 0);
            varint::write(data_bytes, |byte| (length[used], used) = (byte, used + 1));
            out.splice(start - 1..start, length[..used].iter().copied());
        }
    }
}

/// Many keys and stretches are one word, and copying a length that is known here needs no call.
#[inline(always)]
fn write_field(out: &mut Vec<u8>, bytes: &[u8]) {
    if let Ok(word) = <&[u8; 8]>::try_from(bytes) {
        let mut field = [word.len() as u8; 9];
        field[1..].copy_from_slice(word);
        out.extend_from_slice(&field);
    } else {
        varint::write(bytes.len(), |byte| out.push(byte));
        out.extend_from_slice(bytes);
    }
}

#[inline(always)]
fn write_head(out: &mut Vec<u8>, key: &[u8], length_and_kind: usize) {
    write_field(out, key);
    varint::write(length_and_kind, |byte| out.push(byte));
}

#[inline]
fn write_stretch(out: &mut Vec<u8>, end_of_last: &mut usize, start: usize, bytes: &[u8]) {
    let gap = start.checked_sub(*end_of_last).expect("a patch's stretches are in order");
    varint::write(gap, |byte| out.push(byte));
    write_field(out, bytes);
    *end_of_last = start + bytes.len();
}

impl<'a> Record<'a> {
    /// A whole row, or a deletion if the body is empty.
    #[inline]
    pub fn whole(key: &'a [u8], body: &'a [u8]) -> Record<'a> {
        Record { key, body_bytes: body.len(), is_patch: false, data: body }
    }

    /// Takes the first record off `bytes`. `None` if there is none, or it is cut short.
    #[inline]
    pub fn take(bytes: &mut &'a [u8]) -> Option<Record<'a>> {
        let key_bytes = varint::take(bytes)?;
        let key = bytes.split_off(..key_bytes)?;
        let length_and_kind = varint::take(bytes)?;
        let (body_bytes, is_patch) = (length_and_kind / 2, length_and_kind % 2 == 1);
        let data_bytes = if is_patch { varint::take(bytes)? } else { body_bytes };
        Some(Record { key, body_bytes, is_patch, data: bytes.split_off(..data_bytes)? })
    }

    /// Adds the record to `out`.
    #[inline]
    pub fn write(&self, out: &mut Vec<u8>) {
        write_head(out, self.key, 2 * self.body_bytes + usize::from(self.is_patch));
        if self.is_patch {
            varint::write(self.data.len(), |byte| out.push(byte));
        }
        out.extend_from_slice(self.data);
    }

    /// Whether the record deletes its row.
    #[inline]
    pub fn is_deletion(&self) -> bool {
        !self.is_patch && self.body_bytes == 0
    }

    /// Where each stretch of a patch starts in the body, and its bytes. It ends early at a malformed stretch.
    #[inline]
    pub fn stretches(&self) -> Stretches<'a> {
        debug_assert!(self.is_patch);
        Stretches { data: self.data, end_of_last: 0, body_bytes: self.body_bytes }
    }

    /// Whether the record is whole, or is a well-formed patch that could have been made of a body of `old_bytes`.
    #[inline]
    pub fn fits(&self, old_bytes: usize) -> bool {
        if !self.is_patch {
            return true;
        }
        let (mut stretches, mut known_bytes) = (self.stretches(), old_bytes);
        for (start, bytes) in &mut stretches {
            if start <= known_bytes {
                known_bytes = known_bytes.max(start + bytes.len());
            }
        }
        stretches.is_finished() && old_bytes > 0 && (1..=known_bytes).contains(&self.body_bytes)
    }

    /// Makes `body`, which already has its new length, what this record says. The record must [fit](Record::fits).
    #[inline]
    pub fn write_into(&self, body: &mut [u8]) {
        if !self.is_patch {
            return body.copy_from_slice(self.data);
        }
        for (start, bytes) in self.stretches() {
            body[start..][..bytes.len()].copy_from_slice(bytes);
        }
    }

    /// Makes `body` what this record says. False, with nothing changed, if the record does not [fit](Record::fits).
    #[inline]
    #[must_use]
    pub fn apply(&self, body: &mut Vec<u8>) -> bool {
        self.apply_from(0, body)
    }

    /// The same for a body that is the end of `bytes`, from `start` on.
    #[inline]
    pub(crate) fn apply_from(&self, start: usize, bytes: &mut Vec<u8>) -> bool {
        if !self.is_patch {
            bytes.truncate(start);
            bytes.extend_from_slice(self.data);
        } else if self.fits(bytes.len() - start) {
            bytes.resize(start + self.body_bytes, 0);
            self.write_into(&mut bytes[start..]);
        } else {
            return false;
        }
        true
    }

    /// Makes `data` that of one patch which does what the patch `older` and then this patch do. False if this patch does
    /// not fit the older.
    #[must_use]
    pub fn join(&self, older: &Record<'_>, data: &mut Vec<u8>) -> bool {
        data.clear();
        let (mut olds, mut end_of_last) = (older.stretches(), 0);
        let mut old = olds.next();
        // The empty stretch at the end lets through what the older patch has after the last real one.
        for (start, bytes) in self.stretches().chain([(self.body_bytes, &[][..])]) {
            while let Some((old_start, old_bytes)) = old {
                let old_end = old_start + old_bytes.len();
                let (from, to) = (old_start.max(end_of_last), old_end.min(start));
                if from < to {
                    write_stretch(data, &mut end_of_last, from, &old_bytes[from - old_start..to - old_start]);
                }
                if old_end > start {
                    break;
                }
                old = olds.next();
            }
            if !bytes.is_empty() {
                write_stretch(data, &mut end_of_last, start, bytes);
            }
        }
        older.fits(older.body_bytes) && self.fits(older.body_bytes)
    }
}

/// See [`Record::stretches`].
pub struct Stretches<'a> {
    data: &'a [u8],
    end_of_last: usize,
    body_bytes: usize,
}

impl Stretches<'_> {
    /// Whether all have been taken, so that none was malformed.
    #[inline]
    pub fn is_finished(&self) -> bool {
        self.data.is_empty()
    }
}

impl<'a> Iterator for Stretches<'a> {
    type Item = (usize, &'a [u8]);

    #[inline]
    fn next(&mut self) -> Option<(usize, &'a [u8])> {
        let mut rest = self.data;
        let (start, length) = (self.end_of_last + varint::take(&mut rest)?, varint::take(&mut rest)?);
        let bytes = rest.split_off(..length).filter(|_| start + length <= self.body_bytes)?;
        (self.data, self.end_of_last) = (rest, start + length);
        Some((start, bytes))
    }
}

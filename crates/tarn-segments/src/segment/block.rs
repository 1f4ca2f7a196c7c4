//! The unit in which rows are read and checked.
//!
//! ```text
//! record*               PLAIN        checksum:u32
//! (shared:u8 record)*   FRONT_CODED  checksum:u32     each key lacks the bytes that it shares with the previous key
//! ```

use crate::list::Name;
use crate::record::Record;

pub(super) const CHECKSUM_BYTES: usize = size_of::<u32>();
pub(super) const TRAILER_BYTES: usize = 1 + CHECKSUM_BYTES;
const PLAIN: u8 = 0;
const FRONT_CODED: u8 = 1;

/// It depends on the file and the offset too, so that a sound block in the wrong place is refused.
#[inline]
pub(super) fn checksum(name: Name, offset: u64, contents: &[u8]) -> [u8; CHECKSUM_BYTES] {
    (crc_fast::crc32_iscsi(contents) ^ name.salt() ^ offset as u32).to_le_bytes()
}

fn shared_bytes(one: &[u8], other: &[u8]) -> usize {
    one.iter().zip(other).take(u8::MAX.into()).take_while(|(one, other)| one == other).count()
}

/// Turns `records` into the block that is to be at `offset`.
pub(super) fn seal(name: Name, offset: u64, records: &mut Vec<u8>, spare: &mut Vec<u8>) {
    let mut rest = &records[..];
    // The first two records stand for all. In a collection, the keys are a third of the bytes or more.
    let first_two = Record::take(&mut rest).zip(Record::take(&mut rest));
    let pays = |(one, next): (Record<'_>, Record<'_>)| {
        shared_bytes(one.key, next.key) > 2 + (next.key.len() + next.data.len()) / 16
    };
    if first_two.is_some_and(pays) {
        std::mem::swap(records, spare);
        records.clear();
        let (mut rest, mut previous) = (&spare[..], &[][..]);
        while let Some(record) = Record::take(&mut rest) {
            let shared = shared_bytes(std::mem::replace(&mut previous, record.key), record.key);
            records.push(shared as u8);
            Record { key: &record.key[shared..], ..record }.write(records);
        }
        records.push(FRONT_CODED);
    } else {
        records.push(PLAIN);
    }
    records.extend(checksum(name, offset, records));
}

/// Where a block's records are once it has been decoded.
pub(crate) enum Records {
    /// At the start of the block, with this length.
    InPlace(usize),
    Expanded,
}

/// `contents` is a block without its checksum. `None` if it is malformed.
#[inline]
pub(super) fn decode(contents: &[u8], expanded: &mut Vec<u8>) -> Option<Records> {
    match contents.split_last()? {
        (&PLAIN, records) => Some(Records::InPlace(records.len())),
        (&FRONT_CODED, mut rest) => {
            let mut key = Vec::with_capacity(u8::MAX.into());
            expanded.clear();
            while let Some(shared) = rest.split_off_first().copied().map(usize::from) {
                let record = Record::take(&mut rest).filter(|_| shared <= key.len())?;
                key.truncate(shared);
                key.extend_from_slice(record.key);
                Record { key: &key, ..record }.write(expanded);
            }
            Some(Records::Expanded)
        }
        _ => None,
    }
}

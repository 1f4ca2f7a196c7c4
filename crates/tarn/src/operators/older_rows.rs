//! The meta of a stage that goes by event time, and may still have rows that are laid out as stored format 21 had them.
//!
//! Such rows are not converted at an upgrade. They have timers, so the stage looks for them only up to the last of those.

use super::deadlines::Deadlines;
use crate::step::fault::Result;

/// Postcard never writes a number so. Therefore this tells newer bytes from older ones that start with a number.
pub(super) const MARK: &[u8] = &[0x80, 0];

/// The stage's part of the meta: the time by which all older rows are gone, and the part of its deadlines.
pub(super) fn write_meta(older_until_us: u64, deadlines: &[u8]) -> Vec<u8> {
    [MARK, &older_until_us.to_le_bytes(), deadlines].concat()
}

/// The opposite. A meta that has only deadlines is that of a stage whose rows may all be older ones.
pub(crate) fn read_meta(meta: &[u8]) -> Result<(u64, &[u8])> {
    match meta.strip_prefix(MARK).and_then(<[u8]>::split_first_chunk) {
        Some((older_until_us, deadlines)) => Ok((u64::from_le_bytes(*older_until_us), deadlines)),
        None => Ok((Deadlines::load(0, meta)?.timers.latest_us, meta)),
    }
}

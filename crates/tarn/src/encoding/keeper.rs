//! Encodes the records and values that a stage keeps, and takes their fingerprints from the same bytes where that will do.

use super::{
    Data, ReadVariants, decode_or_escape, encode, encode_measured, fingerprint, has_own_reader, is_doubtful,
    is_foreign, measure, read_back,
};
use crate::step::fault::Result;
use std::marker::PhantomData;
use xxhash_rust::xxh3::xxh3_64;

/// What has been found out about a type, so that no value need ask again.
pub(crate) struct Keeper<T> {
    is_doubtful: bool,
    has_own_reader: bool,
    is_foreign: bool,
    variants: ReadVariants,
    kept: PhantomData<T>,
}

impl<T: Data> Keeper<T> {
    pub fn new() -> Self {
        Keeper {
            is_doubtful: is_doubtful::<T>(),
            has_own_reader: has_own_reader::<T>(),
            is_foreign: is_foreign::<T>(),
            variants: ReadVariants::default(),
            kept: PhantomData,
        }
    }

    /// Appends `value` to `bytes`, and gives a fingerprint that a replay must repeat. It fails if the value would not come
    /// back as it is.
    #[inline]
    pub fn encode(&self, value: &T, bytes: &mut Vec<u8>) -> Result<u64> {
        let (start, measure) = (bytes.len(), measure(value)?);
        encode_measured(value, measure, bytes)?;
        self.variants.check::<T>(measure, &bytes[start..])?;
        if self.is_doubtful {
            read_back::<T>(value, &bytes[start..])?;
        }
        Ok(if measure.may_have_unordered || self.is_foreign {
            fingerprint::of_value(value)
        } else {
            xxh3_64(&bytes[start..])
        })
    }

    /// Whether a value that stays decoded must be [settled](Self::settle) after each record; see [`has_own_reader`].
    #[inline(always)]
    pub fn needs_settling(&self) -> bool {
        self.has_own_reader
    }

    /// Replaces the value by what would be read back.
    pub fn settle(value: &mut T) -> Result<()> {
        let mut bytes = Vec::new();
        encode(value, &mut bytes)?;
        read_back(value, &bytes).map(|copy| *value = copy)
    }

    /// The value as a standby would have it, and its fingerprint. It lacks the fields that serde skips, for instance.
    /// Whatever waits in memory for a cut must pass through here, or only a takeover would find out.
    ///
    /// Its encoding is left in `buffer`. Call it under [`catch`](crate::step::fault::catch).
    #[inline]
    pub fn as_stored(&self, value: &T, buffer: &mut Vec<u8>) -> Result<(T, u64)> {
        buffer.clear();
        let fingerprint = self.encode(value, buffer)?;
        Ok((decode_or_escape(buffer)?, fingerprint))
    }
}

//! Names a record by where it came from, and by nothing that a task chose.
//!
//! A step that is lost with its primary, or undone by a rollback, is taken afresh with another clock reading, seed and
//! batch. Its records still have the lineages that they had, so a lookup can give the service the same [`CallId`].

use crate::service::CallId;
use serde::{Deserialize, Serialize};
use tarn_connectors::Message;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed, xxh3_128};

/// It crosses between tasks only on the way to a lookup. Elsewhere it is meaningless, so a record that
/// is stored there is [given a new one](crate::step::Step::lineage_to_store).
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Lineage(pub u64);

impl Lineage {
    /// That of a source's stream. A source that starts afresh has another `origin`, since its offsets may come again.
    pub fn of_stream(stream: &str, origin: u64) -> Lineage {
        Lineage(xxh3_64_with_seed(stream.as_bytes(), origin))
    }

    /// That of a message in this stream. Two sources' messages are told apart where their streams are merged.
    #[inline]
    pub fn message(self, partition: u32, offset: u64) -> Lineage {
        Lineage(self.0 ^ u64::from(partition).reverse_bits() ^ offset)
    }

    /// That of a message here with these contents. A log that has lost its end gives the same offsets to other messages.
    pub fn holding(self, message: Message<'_>) -> Lineage {
        let parts =
            [&message.timestamp_ms.unwrap_or_default().to_le_bytes(), message.key.unwrap_or_default(), message.value];
        parts.into_iter().fold(self, |lineage, part| lineage.pair(Lineage(xxh3_64(part))))
    }

    /// That of the pair of this record and `right`. As an index, `right` could cancel the scrambling of a [`child`](Self::child).
    pub fn pair(self, right: Lineage) -> Lineage {
        Lineage(xxh3_64([self.0, right.0].map(u64::to_le_bytes).as_flattened()))
    }

    /// That of the record at `index` among those that this one gives rise to.
    ///
    /// The scrambling can be undone, so stages that give one record for one never make two lineages equal.
    #[inline]
    pub fn child(self, index: u64) -> Lineage {
        let word = (self.0 ^ self.0 >> 31).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        Lineage((word ^ word >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9).wrapping_add(index))
    }

    /// That of the timer at `index` among those that this record sets.
    #[inline]
    pub fn timer(self, index: u64) -> Lineage {
        self.child(!index)
    }

    /// That of a window's result, which no one record gives rise to.
    pub fn of_window(key: &[u8], end_us: u64) -> Lineage {
        Lineage(xxh3_64(key)).child(end_us)
    }

    /// The key goes in too, so that only records of one key could ever share an id by chance.
    pub fn call_id(self, stage_salt: u128, key: &[u8]) -> CallId {
        let parts = [stage_salt, xxh3_128(key), u128::from(self.0)].map(u128::to_le_bytes);
        CallId(xxh3_128(parts.as_flattened()))
    }
}

//! Names a record by where it came from, and by nothing that a task chose.
//!
//! A step that is lost with its primary, or undone by a rollback, is taken afresh with another clock reading, seed and
//! batch. Its records still have the lineages that they had, so a lookup can give the service the same [`CallId`].

mod cause;

pub(crate) use cause::Cause;

use crate::service::CallId;
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use tarn_connectors::Message;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed, xxh3_128};

/// It crosses between tasks only on the way to a lookup or a reply. Elsewhere it is meaningless, so a record that
/// is stored there is [given a new one](crate::step::Step::lineage_to_store).
#[derive(Clone, Copy, Default)]
pub(crate) struct Lineage(pub u64, Cause);

/// A lineage is stored as its one word or, if it has a cause, as this, its word and its cause.
pub(crate) const HAS_CAUSE: u64 = u64::MAX;

impl From<u64> for Lineage {
    #[inline]
    fn from(word: u64) -> Lineage {
        Lineage(word, Cause::UNKNOWN)
    }
}

impl Lineage {
    /// That of a source's stream. A source that starts afresh has another `origin`, since its offsets may come again.
    pub fn of_stream(stream: &str, origin: u64) -> Lineage {
        Lineage(xxh3_64_with_seed(stream.as_bytes(), origin), Cause::STREAM)
    }

    /// That of a message in this stream. Two sources' messages are told apart where their streams are merged.
    #[inline]
    pub fn message(self, partition: u32, offset: u64) -> Lineage {
        Lineage(self.0 ^ u64::from(partition).reverse_bits() ^ offset, self.1)
    }

    /// That of a message here with these contents. A log that has lost its end gives the same offsets to other messages.
    pub fn holding(self, message: Message<'_>) -> Lineage {
        let parts =
            [&message.timestamp_ms.unwrap_or_default().to_le_bytes(), message.key.unwrap_or_default(), message.value];
        parts.into_iter().fold(self, |lineage, part| lineage.pair(Lineage::from(xxh3_64(part))))
    }

    /// That of the pair of this record and `right`. As an index, `right` could cancel the scrambling of a [`child`](Self::child).
    pub fn pair(self, right: Lineage) -> Lineage {
        Lineage(xxh3_64([self.0, right.0].map(u64::to_le_bytes).as_flattened()), self.1)
    }

    /// That of the record at `index` among those that this one gives rise to.
    ///
    /// The scrambling can be undone, so stages that give one record for one never make two lineages equal.
    #[inline]
    pub fn child(self, index: u64) -> Lineage {
        let word = (self.0 ^ self.0 >> 31).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        Lineage((word ^ word >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9).wrapping_add(index), self.1)
    }

    /// That of the timer at `index` among those that this record sets.
    #[inline]
    pub fn timer(self, index: u64) -> Lineage {
        self.child(!index)
    }

    /// That of a window's result, which no one record gives rise to.
    pub fn of_window(key: &[u8], end_us: u64) -> Lineage {
        Lineage::of_key(key, end_us).with_cause(Cause::STREAM)
    }

    /// For something of a key's that has none.
    pub fn of_key(key: &[u8], time_us: u64) -> Lineage {
        Lineage::from(xxh3_64(key)).child(time_us)
    }

    #[inline]
    pub fn cause(self) -> Cause {
        self.1
    }

    #[inline]
    pub fn with_cause(self, cause: Cause) -> Lineage {
        Lineage(self.0, cause)
    }

    /// The key goes in too, so that only records of one key could ever share an id by chance.
    pub fn call_id(self, stage_salt: u128, key: &[u8]) -> CallId {
        let parts = [stage_salt, xxh3_128(key), u128::from(self.0)].map(u128::to_le_bytes);
        CallId(xxh3_128(parts.as_flattened()))
    }
}

impl Lineage {
    #[inline]
    fn words(self) -> impl ExactSizeIterator<Item = u64> {
        let is_short = self.1 == Cause::UNKNOWN && self.0 != HAS_CAUSE;
        if is_short { [self.0, 0, 0].into_iter().take(1) } else { [HAS_CAUSE, self.0, self.1.0].into_iter().take(3) }
    }

    #[inline]
    fn of_words<E>(mut next: impl FnMut() -> Result<u64, E>) -> Result<Lineage, E> {
        Ok(match next()? {
            HAS_CAUSE => Lineage(next()?, Cause(next()?)),
            word => Lineage::from(word),
        })
    }

    /// Appends it, as frames and timers have it.
    #[inline]
    pub fn put(self, bytes: &mut Vec<u8>) {
        self.words().for_each(|word| bytes.extend_from_slice(&word.to_le_bytes()));
    }

    #[inline]
    pub fn take(bytes: &mut &[u8]) -> Option<Lineage> {
        let mut next = || bytes.split_off(..size_of::<u64>())?.first_chunk().copied().map(u64::from_le_bytes);
        Lineage::of_words(|| next().ok_or(())).ok()
    }

    /// What is stored for a timer of `key` that has this lineage.
    pub fn before(self, key: &[u8]) -> Vec<u8> {
        let mut timer = Vec::with_capacity(size_of::<[u64; 3]>() + key.len());
        self.put(&mut timer);
        timer.extend_from_slice(key);
        timer
    }

    /// With the timer's key.
    #[inline]
    pub fn of_stored_timer(mut timer: &[u8], has_lineage: bool) -> (Option<Lineage>, &[u8]) {
        (if has_lineage { Lineage::take(&mut timer) } else { None }, timer)
    }
}

/// Neither of the encodings of state stores a tuple's length.
impl Serialize for Lineage {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut tuple = serializer.serialize_tuple(self.words().len())?;
        self.words().try_for_each(|word| tuple.serialize_element(&word))?;
        tuple.end()
    }
}

impl<'de> Deserialize<'de> for Lineage {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Lineage, D::Error> {
        struct Words;

        impl<'de> de::Visitor<'de> for Words {
            type Value = Lineage;

            fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.write_str("a lineage")
            }

            fn visit_seq<A: de::SeqAccess<'de>>(self, mut words: A) -> Result<Lineage, A::Error> {
                Lineage::of_words(|| words.next_element()?.ok_or_else(|| de::Error::custom("a lineage is cut short")))
            }
        }

        deserializer.deserialize_tuple(3, Words)
    }
}

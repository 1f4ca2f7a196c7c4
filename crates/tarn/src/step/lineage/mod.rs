//! Names a record by where it came from, and by nothing that a task chose.
//!
//! A step that is lost with its primary, or undone by a rollback, is taken afresh with another clock reading, seed and
//! batch. Its records still have the lineages that they had, so a lookup can give the service the same [`CallId`].

mod cause;
mod ways;

pub(crate) use cause::Cause;
pub(crate) use ways::Ways;

use crate::api::service::CallId;
use crate::step::station::salt_of;
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use tarn_connectors::Message;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed, xxh3_128};

/// It crosses between tasks only on the way to a lookup or a reply. Elsewhere it is meaningless, so a record that
/// is stored there is [given a new one](crate::step::Step::lineage_to_store).
///
/// It is a word, a *root* and a cause. The root is 64 more bits of the hash of a message, a pair or a key, and all that comes
/// of that has the same. So only records with one root could share an id by a chance of one in 2^64.
#[derive(Clone, Copy, Default)]
pub(crate) struct Lineage(pub u64, u64, Cause);

/// A lineage is stored as its one word or, if it has a root or a cause, as this and all three.
pub(crate) const HAS_CAUSE: u64 = u64::MAX;
/// That of one which was made up, or stored by format 23 or earlier. The key that it was stored under stands in.
const NO_ROOT: u64 = 0;

impl From<u64> for Lineage {
    #[inline]
    fn from(word: u64) -> Lineage {
        Lineage(word, NO_ROOT, Cause::UNKNOWN)
    }
}

impl Lineage {
    #[inline]
    fn of_hash(bytes: &[u8], cause: Cause) -> Lineage {
        let hash = xxh3_128(bytes);
        Lineage(hash as u64, ((hash >> 64) as u64).max(NO_ROOT + 1), cause)
    }

    /// That of a source's stream. A source that starts afresh has another `origin`, since its offsets may come again.
    pub fn of_stream(stream: &str, origin: u64) -> Lineage {
        Lineage(xxh3_64_with_seed(stream.as_bytes(), origin), NO_ROOT, Cause::STREAM)
    }

    /// That of a message in this stream. If two sources read it, their records are told apart where they are merged.
    #[inline]
    pub fn message(self, partition: u32, offset: u64) -> Lineage {
        Lineage(self.0 ^ u64::from(partition).reverse_bits() ^ offset, self.1, self.2)
    }

    /// That of a message here with these contents. A log that has lost its end gives the same offsets to other messages.
    pub fn holding(self, message: Message<'_>) -> Lineage {
        let (key, value) = (xxh3_64(message.key.unwrap_or_default()), xxh3_64(message.value));
        let words = [self.0, message.timestamp_ms.unwrap_or_default(), key, value];
        Lineage::of_hash(words.map(u64::to_le_bytes).as_flattened(), self.2)
    }

    /// That of the pair of this record and `right`. As an index, `right` could cancel the scrambling of a [`child`](Self::child).
    pub fn pair(self, right: Lineage) -> Lineage {
        let words = [self.0, self.1, right.0, right.1];
        Lineage::of_hash(words.map(u64::to_le_bytes).as_flattened(), self.2.pair(right.2))
    }

    /// Another one for each `index`.
    #[inline]
    pub fn child(self, index: u64) -> Lineage {
        let word = (self.0 ^ self.0 >> 31).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        Lineage((word ^ word >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9).wrapping_add(index), self.1, self.2)
    }

    /// That of the record at `index` among those that a stage gives for this one.
    ///
    /// The first has this one's, so that adding a stage changes no call's id. The others go by the stage's name, since the
    /// next stage's results for that first record must differ from them.
    #[inline]
    pub fn result(self, stage_salt: u64, index: u64) -> Lineage {
        if index == 0 { self } else { self.child(stage_salt).child(index) }
    }

    /// That of the timer at `index` among those that this record sets in a stage.
    #[inline]
    pub fn timer(self, stage_salt: u64, index: u64) -> Lineage {
        self.result(stage_salt, !index)
    }

    /// That of a window's result, which no one record gives rise to.
    pub fn of_window(stage_salt: u64, key: &[u8], end_us: u64) -> Lineage {
        Lineage::of_key(key, end_us).child(stage_salt).with_cause(Cause::STREAM)
    }

    /// For something of a key's that has none.
    pub fn of_key(key: &[u8], time_us: u64) -> Lineage {
        Lineage::of_hash(key, Cause::UNKNOWN).child(time_us)
    }

    #[inline]
    pub fn cause(self) -> Cause {
        self.2
    }

    #[inline]
    pub fn with_cause(self, cause: Cause) -> Lineage {
        Lineage(self.0, self.1, cause)
    }

    /// For a record that leaves `key`, since its next key may be chosen by chance.
    #[inline]
    pub fn leaving<'a>(self, key: impl FnOnce() -> &'a [u8]) -> Lineage {
        if self.1 == NO_ROOT { Lineage(self.0, Lineage::of_hash(key(), self.2).1, self.2) } else { self }
    }

    /// The key counts only in place of a root: a step that is taken afresh may give the record another.
    pub fn call_id(self, stage_salt: u128, key: &[u8]) -> CallId {
        let root = if self.1 == NO_ROOT { xxh3_128(key) } else { self.1.into() };
        CallId(xxh3_128([stage_salt, root, self.0.into()].map(u128::to_le_bytes).as_flattened()))
    }

    /// Its word, its root and its cause, as a savepoint has them in a timer's row.
    pub fn to_saved(self, row: TimerRow<'_>) -> (u64, [Option<u64>; 2]) {
        let cause = Some(self.2.0).filter(|_| self.2 != Cause::UNKNOWN);
        (self.0 ^ row.mask(), [Some(self.1).filter(|root| *root != NO_ROOT), cause])
    }

    pub fn of_saved(row: TimerRow<'_>, word: u64, [root, cause]: [Option<u64>; 2]) -> Lineage {
        Lineage(word ^ row.mask(), root.unwrap_or(NO_ROOT), cause.map_or(Cause::UNKNOWN, Cause))
    }
}

/// What tells a timer in a savepoint from a copy that a user has made of it. Its word is saved mixed with all this, so the
/// original gets its lineage back, and each copy gets one of its own.
pub(crate) struct TimerRow<'a> {
    pub stage: &'a str,
    pub key: &'a [u8],
    pub due_us: u64,
}

impl TimerRow<'_> {
    fn mask(self) -> u64 {
        xxh3_64_with_seed(self.key, salt_of(self.stage) ^ self.due_us)
    }
}

/// Which lineages are written without [`HAS_CAUSE`] in front.
#[derive(Clone, Copy, PartialEq)]
enum Form {
    /// Those that are only a word.
    Stored,
    /// Those that have no cause, as their word and root.
    Sent,
}

impl Lineage {
    #[inline]
    fn words(self, form: Form) -> impl ExactSizeIterator<Item = u64> {
        let Lineage(word, root, cause) = self;
        match (cause == Cause::UNKNOWN && word != HAS_CAUSE, form, root) {
            (true, Form::Stored, NO_ROOT) => [word, 0, 0, 0].into_iter().take(1),
            (true, Form::Sent, _) => [word, root, 0, 0].into_iter().take(2),
            _ => [HAS_CAUSE, word, root, cause.0].into_iter().take(4),
        }
    }

    #[inline]
    fn of_words<E>(form: Form, mut next: impl FnMut() -> Result<u64, E>) -> Result<Lineage, E> {
        Ok(match next()? {
            HAS_CAUSE => Lineage(next()?, next()?, Cause(next()?)),
            word if form == Form::Sent => Lineage(word, next()?, Cause::UNKNOWN),
            word => Lineage::from(word),
        })
    }

    /// Appends it to a frame.
    #[inline]
    pub fn put(self, frame: &mut Vec<u8>) {
        self.put_as(Form::Sent, frame);
    }

    #[inline(always)]
    pub fn take(frame: &mut &[u8]) -> Option<Lineage> {
        Lineage::take_as(Form::Sent, frame)
    }

    #[inline]
    fn put_as(self, form: Form, bytes: &mut Vec<u8>) {
        self.words(form).for_each(|word| bytes.extend_from_slice(&word.to_le_bytes()));
    }

    #[inline]
    fn take_as(form: Form, bytes: &mut &[u8]) -> Option<Lineage> {
        let mut next = || bytes.split_off(..size_of::<u64>())?.first_chunk().copied().map(u64::from_le_bytes);
        Lineage::of_words(form, || next().ok_or(())).ok()
    }

    /// What is stored for a timer of `key` that has this lineage.
    pub fn before(self, key: &[u8]) -> Vec<u8> {
        let mut timer = Vec::with_capacity(size_of::<[u64; 4]>() + key.len());
        self.put_as(Form::Stored, &mut timer);
        timer.extend_from_slice(key);
        timer
    }

    /// With the timer's key.
    #[inline]
    pub fn of_stored_timer(mut timer: &[u8], has_lineage: bool) -> (Option<Lineage>, &[u8]) {
        (if has_lineage { Lineage::take_as(Form::Stored, &mut timer) } else { None }, timer)
    }
}

/// Neither of the encodings of state stores a tuple's length.
impl Serialize for Lineage {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut tuple = serializer.serialize_tuple(self.words(Form::Stored).len())?;
        self.words(Form::Stored).try_for_each(|word| tuple.serialize_element(&word))?;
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
                Lineage::of_words(Form::Stored, || {
                    words.next_element()?.ok_or_else(|| de::Error::custom("a lineage is cut short"))
                })
            }
        }

        deserializer.deserialize_tuple(4, Words)
    }
}

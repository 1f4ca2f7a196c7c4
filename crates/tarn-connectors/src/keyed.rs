//! What an upsert says of its place in the stream, so that a table's writers can tell whether they race for its row.

use crate::Headers;

const HEADER: &str = "k";

/// The header of an upsert whose key in the stream has chosen one of several writers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Keyed {
    /// A hash of that key.
    pub key: u64,
    /// When the record reached its writer, by the job's clock.
    pub arrived_us: u64,
    /// The writer's [read mark](tarn_protocol::Watermark::read_us) before that: the record comes of later input.
    pub read_us: u64,
}

impl Keyed {
    /// Replaces `encoded` with headers that say this. Their size never varies.
    pub fn encode(self, encoded: &mut Vec<u8>) -> Headers<'_> {
        encoded.clear();
        let words = [self.key, self.arrived_us, self.read_us].map(u64::to_le_bytes);
        Headers::append(encoded, HEADER, Some(words.as_flattened()));
        Headers::from_encoded(encoded)
    }

    /// What a message's headers say, if it has this one.
    pub fn decode(headers: Headers<'_>) -> Option<Keyed> {
        let words: [[u8; 8]; 3] = headers.get(HEADER)?.as_chunks().0.try_into().ok()?;
        let [key, arrived_us, read_us] = words.map(u64::from_le_bytes);
        Some(Keyed { key, arrived_us, read_us })
    }
}

//! Which request a record comes of, so that an endpoint can tell a request's answer from another record with its id.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A request's cause has this many bits of a hash of its admission, and the rest are of a hash of its endpoint and id.
const ADMISSION_BITS: u32 = 24;

/// What a record or a timer comes of. All that a stage gives for a record has that record's.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Cause(pub(super) u64);

impl Cause {
    /// It was stored where no cause is kept.
    pub const UNKNOWN: Cause = Cause(0);
    /// A message of a source, which is no request that has been admitted.
    pub const STREAM: Cause = Cause(1);

    /// `admission` is a hash that tells the request from all others that have had its id.
    pub fn of_request(endpoint_salt: u64, id: &str, admission: u64) -> Cause {
        Cause(
            xxh3_64_with_seed(id.as_bytes(), endpoint_salt) << ADMISSION_BITS
                | admission >> (u64::BITS - ADMISSION_BITS),
        )
    }

    /// Whether it is some request to this endpoint with this id.
    pub fn has_id(self, endpoint_salt: u64, id: &str) -> bool {
        (self.0 ^ Cause::of_request(endpoint_salt, id, 0).0) >> ADMISSION_BITS == 0
    }

    #[inline]
    pub fn is_request(self) -> bool {
        !matches!(self, Cause::UNKNOWN | Cause::STREAM)
    }

    /// What it shares with the other requests to its endpoint that have its id.
    pub fn id_hash(self) -> [u8; 8] {
        (self.0 >> ADMISSION_BITS).to_le_bytes()
    }

    /// A joined pair comes of a request if either of its records does.
    pub(super) fn pair(self, right: Cause) -> Cause {
        match (self, right) {
            (_, Cause::STREAM) => self,
            (Cause::STREAM | Cause::UNKNOWN, _) => right,
            _ => self,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Cause;
    use crate::encoding::{decode, encode};
    use crate::step::lineage::Lineage;

    /// As rows, metas and timers have it.
    fn stored(lineage: Lineage) -> [Vec<u8>; 3] {
        let mut row = Vec::new();
        assert!(encode(&(lineage, 9u8), &mut row).is_ok());
        [row, postcard::to_stdvec(&(lineage, 9u8)).unwrap(), lineage.before(&[9])]
    }

    #[test]
    fn a_lineage_without_a_cause_is_stored_as_the_one_word_that_earlier_formats_have() {
        let fixed = vec![7, 0, 0, 0, 0, 0, 0, 0, 9];
        assert_eq!(stored(7.into()), [fixed.clone(), vec![7, 9], fixed]);
    }

    #[test]
    fn a_lineage_comes_back_with_its_root_and_cause() {
        for cause in [Cause::UNKNOWN, Cause::STREAM, Cause::of_request(0, "7", u64::MAX)] {
            for (word, root) in [0, 7, u64::MAX].into_iter().flat_map(|word| [(word, 0), (word, u64::MAX)]) {
                let (lineage, mut frame) = (Lineage(word, root, cause), Vec::new());
                lineage.put(&mut frame);
                let (sent, [row, meta, timer]) = (Lineage::take(&mut &frame[..]).unwrap(), stored(lineage));
                let (of_timer, key) = Lineage::of_stored_timer(&timer, true);
                let all = [
                    decode(&row).ok().unwrap(),
                    postcard::from_bytes(&meta).unwrap(),
                    (of_timer.unwrap(), key[0]),
                    (sent, 9),
                ];
                assert!(
                    all.iter().all(|(it, after)| (it.0, it.1) == (word, root) && it.cause() == cause && *after == 9)
                );
            }
        }
    }
}

//! The checksum by which a replayed step's output is compared with the original's (rule 12).

use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Hashes that go into a step's checksum beside its output, or in place of parts of it.
///
/// A record with a hash map has other bytes in each replay, though as many. So a hash of the record stands in for those.
#[derive(Clone, Debug, Default)]
pub struct StandIns {
    /// The bytes that are left out, each with its channel, or with none for the sink.
    places: Vec<(Option<usize>, Range<usize>)>,
    hash: u64,
}

impl StandIns {
    /// Adds something that a replay must repeat and that no frame holds, such as a lookup's request.
    #[inline]
    pub fn add(&mut self, hash: u64) {
        self.hash = xxh3_64_with_seed(&hash.to_le_bytes(), self.hash);
    }

    /// Has `hash` count in place of some `bytes` of a channel's frame, or of the sink's. They must come after any that
    /// have been replaced there. Their number still counts, since frames are read and divided by their sizes.
    pub fn replace(&mut self, channel: Option<usize>, bytes: Range<usize>, hash: u64) {
        self.places.push((channel, bytes));
        self.add(hash);
    }

    /// The checksum of a step with this output. Its frames must be in ascending order of channel.
    pub fn checksum<'a>(mut self, frames: impl Iterator<Item = (usize, &'a [u8])>, sink: &'a [u8]) -> u32 {
        self.places.sort_by_key(|(channel, _)| *channel);
        let (mut places, mut sum) = (self.places.into_iter().peekable(), self.hash);
        for (channel, frame) in [(None, sink)].into_iter().chain(frames.map(|(channel, it)| (Some(channel), it))) {
            let mut start = 0;
            while let Some((_, bytes)) = places.next_if(|(other, _)| *other == channel) {
                sum = xxh3_64_with_seed(&frame[start..bytes.start], sum ^ bytes.len() as u64);
                start = bytes.end;
            }
            sum = xxh3_64_with_seed(&frame[start..], sum ^ channel.map_or(0, |channel| channel as u64 + 1));
        }
        assert!(places.next().is_none(), "a stand-in is for bytes that the step wrote");
        sum as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// All but the first and last byte of each frame is replaced.
    fn checksum(frame: &[u8], sink: &[u8], hash: u64) -> u32 {
        let mut stand_ins = StandIns::default();
        stand_ins.replace(Some(3), 1..frame.len() - 1, hash);
        stand_ins.replace(None, 1..sink.len() - 1, 0);
        stand_ins.checksum([(0, &b"plain"[..]), (3, frame)].into_iter(), sink)
    }

    #[test]
    fn only_the_bytes_that_are_stood_in_for_may_differ_and_not_in_number() {
        let original = checksum(b"[ab]", b"{cd}", 7);
        assert_eq!(checksum(b"[ba]", b"{dc}", 7), original);
        let others =
            [(&b"(ab]"[..], &b"{cd}"[..], 7), (b"[ab]", b"{cd)", 7), (b"[abc]", b"{cd}", 7), (b"[ab]", b"{cd}", 8)];
        assert!(others.into_iter().all(|(frame, sink, hash)| checksum(frame, sink, hash) != original));
    }
}

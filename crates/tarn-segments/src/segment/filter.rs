//! A split-block Bloom filter, which answers from one cache line whether a segment may have a key.
//!
//! Its blocks are in order of hash, as the segment's records are, so building it walks memory once.

use crate::hashes::Hashes;

const WORDS: usize = 8;
pub(super) const BLOCK_BYTES: usize = size_of::<Block>();

#[derive(Clone, Copy, Default)]
#[repr(align(32))]
struct Block([u32; WORDS]);

/// A filter with no blocks lets every key through.
#[derive(Default)]
pub(super) struct Filter {
    blocks: Vec<Block>,
    /// Turns a hash's prefix into the place of its block, as a fraction of 2^32.
    scale: u64,
}

/// One bit for each word of a block.
#[inline]
fn bits_of(hash: u64) -> [u32; WORDS] {
    // The keys of one block share their leading bits, so the bits are mixed first.
    let mixed = hash.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    std::array::from_fn(|word| 1 << ((mixed >> (59 - 5 * word)) & 31))
}

impl Filter {
    fn of_blocks(blocks: Vec<Block>, range: Hashes) -> Filter {
        Filter { scale: ((blocks.len() as u64) << 32) / (u64::from(range.prefix(range.last)) + 1), blocks }
    }

    pub fn build(hashes: &[u64], range: Hashes, bits_per_key: usize) -> Filter {
        let count = (hashes.len() * bits_per_key).div_ceil(8 * BLOCK_BYTES);
        let mut filter = Filter::of_blocks(vec![Block::default(); count], range);
        for &hash in hashes {
            let place = filter.place_of(range.prefix(hash));
            filter.blocks[place].0.iter_mut().zip(bits_of(hash)).for_each(|(word, bit)| *word |= bit);
        }
        filter
    }

    pub fn decode(bytes: &[u8], range: Hashes) -> Filter {
        let block = |bytes: &[u8; BLOCK_BYTES]| {
            Block(std::array::from_fn(|word| u32::from_le_bytes(bytes.as_chunks().0[word])))
        };
        Filter::of_blocks(bytes.as_chunks().0.iter().map(block).collect(), range)
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        self.blocks.iter().for_each(|block| out.extend_from_slice(block.0.map(u32::to_le_bytes).as_flattened()));
    }

    #[inline]
    fn place_of(&self, prefix: u32) -> usize {
        ((u64::from(prefix) * self.scale) >> 32) as usize
    }

    #[inline]
    pub fn may_have(&self, prefix: u32, hash: u64) -> bool {
        let Some(block) = self.blocks.get(self.place_of(prefix)) else { return true };
        block.0.iter().zip(bits_of(hash)).fold(0, |missing, (word, bit)| missing | (bit & !word)) == 0
    }

    pub fn size_bytes(&self) -> usize {
        self.blocks.len() * BLOCK_BYTES
    }
}

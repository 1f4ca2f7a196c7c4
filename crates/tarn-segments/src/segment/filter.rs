//! A split-block Bloom filter, which answers from one cache line whether a segment may have a key.

const WORDS: usize = 8;
pub(super) const BLOCK_BYTES: usize = size_of::<Block>();

#[derive(Clone, Copy, Default)]
#[repr(align(32))]
struct Block([u32; WORDS]);

/// A filter with no blocks lets every key through.
#[derive(Default)]
pub(super) struct Filter {
    blocks: Vec<Block>,
}

/// One bit for each word of a block.
#[inline]
fn bits_of(hash: u64) -> [u32; WORDS] {
    // The keys of one block share some bits, so the bits are mixed first.
    let mixed = hash.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    std::array::from_fn(|word| 1 << ((mixed >> (59 - 5 * word)) & 31))
}

impl Filter {
    pub fn build(hashes: &[u64], bits_per_key: usize) -> Filter {
        let count = (hashes.len() * bits_per_key).div_ceil(8 * BLOCK_BYTES);
        let mut filter = Filter { blocks: vec![Block::default(); count] };
        for &hash in hashes {
            let place = filter.place_of(hash);
            filter.blocks[place].0.iter_mut().zip(bits_of(hash)).for_each(|(word, bit)| *word |= bit);
        }
        filter
    }

    pub fn decode(bytes: &[u8]) -> Filter {
        let block = |bytes: &[u8; BLOCK_BYTES]| {
            Block(std::array::from_fn(|word| u32::from_le_bytes(bytes.as_chunks().0[word])))
        };
        Filter { blocks: bytes.as_chunks().0.iter().map(block).collect() }
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        self.blocks.iter().for_each(|block| out.extend_from_slice(block.0.map(u32::to_le_bytes).as_flattened()));
    }

    /// By the lower half of the hash, which differs within a family too.
    #[inline]
    fn place_of(&self, hash: u64) -> usize {
        ((u64::from((hash as u32).wrapping_mul(0x85eb_ca6b)) * self.blocks.len() as u64) >> 32) as usize
    }

    #[inline]
    pub fn may_have(&self, hash: u64) -> bool {
        let Some(block) = self.blocks.get(self.place_of(hash)) else { return true };
        block.0.iter().zip(bits_of(hash)).fold(0, |missing, (word, bit)| missing | (bit & !word)) == 0
    }

    pub fn size_bytes(&self) -> usize {
        self.blocks.len() * BLOCK_BYTES
    }
}

//! Compressing the batches of a job's output.

use serde::{Deserialize, Serialize};
use std::io::Write;

/// Java's Snappy compresses each block of this size by itself, and frames the blocks and the stream with these many bytes.
const SNAPPY_BLOCK_BYTES: usize = 32 << 10;
const SNAPPY_FRAMING_BYTES: (usize, usize) = (4, 16);

/// A codec, numbered as in a batch's attributes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "they are Kafka's names")]
pub enum Compression {
    #[default]
    None = 0,
    Gzip = 1,
    Snappy = 2,
    Lz4 = 3,
    Zstd = 4,
}

impl Compression {
    /// By the name that `compression.type` gives it.
    pub fn named(name: &str) -> Option<Compression> {
        use Compression::*;
        let all = [("none", None), ("gzip", Gzip), ("snappy", Snappy), ("lz4", Lz4), ("zstd", Zstd)];
        all.into_iter().find_map(|(known, codec)| (known == name).then_some(codec))
    }

    /// Appends `plain` to `packed`, compressed.
    pub(super) fn pack(self, plain: &[u8], packed: &mut Vec<u8>) -> std::io::Result<()> {
        match self {
            Compression::None => packed.write_all(plain),
            Compression::Gzip => {
                let mut encoder = flate2::write::GzEncoder::new(packed, flate2::Compression::fast());
                encoder.write_all(plain).and_then(|()| encoder.try_finish())
            }
            Compression::Snappy => packed.write_all(&snap::raw::Encoder::new().compress_vec(plain)?),
            Compression::Lz4 => {
                // Kafka's Java client reads only independent blocks.
                let frame = lz4_flex::frame::FrameInfo::new().block_size(lz4_flex::frame::BlockSize::Max64KB);
                let mut encoder = lz4_flex::frame::FrameEncoder::with_frame_info(frame, packed);
                encoder.write_all(plain)?;
                Ok(encoder.try_finish()?)
            }
            Compression::Zstd => packed.write_all(&zstd::bulk::compress(plain, 1)?),
        }
    }

    /// About what a broker makes of `plain` for a topic that has this codec, and perhaps a level for it.
    pub(super) fn size_at_broker(self, plain: &[u8], level: Option<i32>) -> std::io::Result<usize> {
        Ok(match self {
            Compression::Gzip => {
                // Kafka writes -1 for the default.
                let level = level.and_then(|level| u32::try_from(level).ok()).map(flate2::Compression::new);
                let mut encoder = flate2::write::GzEncoder::new(Vec::new(), level.unwrap_or_default());
                encoder.write_all(plain)?;
                encoder.finish()?.len()
            }
            Compression::Snappy => {
                let (per_block, per_stream) = SNAPPY_FRAMING_BYTES;
                let size = |block| Ok(snap::raw::Encoder::new().compress_vec(block)?.len() + per_block);
                plain.chunks(SNAPPY_BLOCK_BYTES).map(size).sum::<std::io::Result<usize>>()? + per_stream
            }
            Compression::Zstd => zstd::encode_all(plain, level.unwrap_or(zstd::DEFAULT_COMPRESSION_LEVEL))?.len(),
            Compression::None | Compression::Lz4 => {
                let mut packed = Vec::new();
                self.pack(plain, &mut packed)?;
                packed.len()
            }
        })
    }
}

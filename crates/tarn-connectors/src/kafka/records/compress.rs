//! Compressing the batches of a job's output.

use serde::{Deserialize, Serialize};
use std::io::Write;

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
}

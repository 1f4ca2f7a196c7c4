//! The checksums that RocksDB took of its tables as it wrote them.
//!
//! A table is first read for a snapshot long after that. Damage from the time between would get a checksum of its own,
//! and so pass for good in a checkpoint, until a rollback needed it. The Rust bindings cannot ask for RocksDB's
//! checksums, so they are looked for in its manifest. Were its format to change, every snapshot in the tests would fail.

use std::collections::HashSet;

/// Makes RocksDB record them.
pub(super) const OPTION: &str = "file_checksum_gen_factory=FileChecksumGenCrc32cFactory";

/// A manifest is written in blocks, and a record that crosses from one to the next gets a header there too.
const BLOCK_BYTES: usize = 32 << 10;
const HEADER_BYTES: usize = 7;
/// What follows each checksum: the tag, the length and the text of its function's name.
const TRAILER: &[u8] = b"\x08\x12FileChecksumCrc32c";

/// The CRC-32C of each table that a manifest tells of.
pub(super) fn table_checksums(manifest: &[u8]) -> HashSet<u32> {
    let blocks = manifest.chunks(BLOCK_BYTES).map(|block| block.get(HEADER_BYTES..).unwrap_or_default());
    let records = blocks.collect::<Vec<_>>().concat();
    let fields = records.windows(4 + TRAILER.len()).filter_map(|window| window.strip_suffix(TRAILER)?.try_into().ok());
    fields.map(u32::from_be_bytes).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_checksum_is_found_wherever_a_block_ends() {
        let field = [&[1, 2, 3, 4], TRAILER].concat();
        for split in 0..=field.len() {
            let manifest =
                [&vec![0; BLOCK_BYTES - split], &field[..split], &[9; HEADER_BYTES], &field[split..]].concat();
            assert_eq!(table_checksums(&manifest), HashSet::from([0x0102_0304]));
        }
    }
}

#[cfg(test)]
mod fuzz {
    use super::*;
    use tarn_fuzz::Fuzz;

    #[test]
    fn manifests() {
        let example = [&[1; 20], TRAILER].concat();
        Fuzz::new("RocksDB's manifests").examples([example]).run(|input| !table_checksums(input).is_empty());
    }
}

//! The checksums that RocksDB took of its tables as it wrote them.
//!
//! With these a snapshot reads no table, and damage from any time since is found by whoever copies one. The Rust
//! bindings cannot ask for them, so they are looked for in RocksDB's manifest. Were its format to change, every
//! snapshot in the tests would fail.

use crate::snapshot::listing::Listed;
use postcard::take_from_bytes;
use std::collections::HashMap;

/// Makes RocksDB record them.
pub(super) const OPTION: &str = "file_checksum_gen_factory=FileChecksumGenCrc32cFactory";

/// A manifest is written in blocks, and a record that crosses from one to the next gets a header there too.
const BLOCK_BYTES: usize = 32 << 10;
const HEADER_BYTES: usize = 7;
/// The tags of an entry for a new table, and of three of its fields.
const NEW_TABLE: u8 = 103;
const END: u32 = 1;
const CHECKSUM: u32 = 7;
const FUNCTION: u32 = 8;

/// Level, number, size, first and last key, and first and last sequence number. Postcard has the same varints.
type Head<'a> = (u32, u64, u64, &'a [u8], &'a [u8], u64, u64);

/// Each table that a manifest tells of, by name.
pub(super) fn tables(manifest: &[u8]) -> HashMap<String, Listed> {
    let blocks = manifest.chunks(BLOCK_BYTES).map(|block| block.get(HEADER_BYTES..).unwrap_or_default());
    let records = blocks.collect::<Vec<_>>().concat();
    let (mut rest, mut tables) = (&records[..], HashMap::new());
    while let Some(&tag) = rest.split_off_first() {
        // The keys in an entry are skipped with it, so none can pass for an entry itself.
        if tag == NEW_TABLE
            && let Some((table, after)) = take_table(rest)
        {
            tables.insert(table.name.clone(), table);
            rest = after;
        }
    }
    tables
}

fn take_table(entry: &[u8]) -> Option<(Listed, &[u8])> {
    let ((_, number, size_bytes, ..), mut rest) = take_from_bytes::<Head<'_>>(entry).ok()?;
    let (mut checksum, mut function) = (None, None);
    loop {
        let (tag, value);
        (tag, rest) = take_from_bytes::<u32>(rest).ok()?;
        if tag == END {
            let checksum = checksum.filter(|_| function == Some(&b"FileChecksumCrc32c"[..]))?;
            return Some((Listed { name: format!("{number:06}.sst"), size_bytes, checksum }, rest));
        }
        (value, rest) = take_from_bytes::<&[u8]>(rest).ok()?;
        match tag {
            CHECKSUM => checksum = Some(u32::from_be_bytes(value.try_into().ok()?)),
            FUNCTION => function = Some(value),
            _ => {}
        }
    }
}

#[cfg(test)]
fn entry(number: u64, key: &[u8]) -> Vec<u8> {
    let head: Head<'_> = (0, number, 5000, key, key, 1, 1);
    let fields = (CHECKSUM, &[1u8, 2, 3, 4][..], FUNCTION, "FileChecksumCrc32c", END);
    postcard::to_stdvec(&(NEW_TABLE, head, fields)).unwrap()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_is_found_wherever_a_block_ends_and_whatever_its_keys() {
        let entry = entry(12, &entry(13, b"forged"));
        for split in 0..=entry.len() {
            let manifest =
                [&vec![0; BLOCK_BYTES - split], &entry[..split], &[9; HEADER_BYTES], &entry[split..]].concat();
            let expected = Listed { name: "000012.sst".to_owned(), size_bytes: 5000, checksum: 0x0102_0304 };
            assert_eq!(Vec::from_iter(tables(&manifest).into_values()), [expected]);
        }
    }
}

#[cfg(test)]
mod fuzz {
    use super::*;
    use tarn_fuzz::Fuzz;

    #[test]
    fn manifests() {
        let example = [vec![1; 20], entry(12, b"key")].concat();
        Fuzz::new("RocksDB's manifests").examples([example]).run(|input| !tables(input).is_empty());
    }
}

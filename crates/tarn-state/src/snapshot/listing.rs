//! The list of a snapshot's files. It is written last, so a folder that has one is whole.

use crate::disk::{Disk, PIECE_BYTES};
use crate::error::{At, Error, Result};
use crate::sealed::{seal, unseal};
use serde::{Deserialize, Serialize};
use std::fs;
use std::io::{self, Read};
use std::path::Path;

const LISTING_FILE: &str = "LISTING";

/// What a file must be like.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Listed {
    pub name: String,
    pub size_bytes: u64,
    pub checksum: u32,
}

/// The files of a received or downloaded snapshot, each with the object that it came from, if any.
pub(crate) type Listing = Vec<(Listed, Option<String>)>;

impl Listed {
    pub fn of_bytes(name: &str, bytes: &[u8]) -> Listed {
        Listed { name: name.to_owned(), size_bytes: bytes.len() as u64, checksum: tarn_protocol::wire::checksum(bytes) }
    }

    /// Whether a name that came from elsewhere stays inside the folder that it is joined to.
    pub fn has_plain_name(&self) -> bool {
        self.name.starts_with(|first: char| first.is_ascii_alphanumeric())
            && self.name.chars().all(|letter| letter.is_ascii_alphanumeric() || "-.".contains(letter))
    }

    /// Passes the file to `sink` as bulk work, and then fails if it was not as listed.
    pub fn forward(&self, disk: &Disk, path: &Path, sink: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        let checksum = pump(&mut disk.open(path).at(path)?, self.size_bytes, |error| Error::disk(path, error), sink)?;
        if checksum == self.checksum { Ok(()) } else { Err(Error::corrupt(path)) }
    }

    /// The whole file, checked.
    pub fn read(&self, path: &Path) -> Result<Vec<u8>> {
        let bytes = fs::read(path).at(path)?;
        if Listed::of_bytes(&self.name, &bytes) == *self { Ok(bytes) } else { Err(Error::corrupt(path)) }
    }
}

pub(crate) fn write(dir: &Path, listing: &Listing) -> Result<()> {
    let path = dir.join(LISTING_FILE);
    fs::write(&path, seal(listing)).at(&path)
}

/// Reads the listing and removes it, since the files change once they are in use.
pub(crate) fn take(dir: &Path) -> Result<Listing> {
    let path = dir.join(LISTING_FILE);
    let listing = unseal(&fs::read(&path).at(&path)?).map_err(|fault| Error::disk(&path, format!("it {fault}")))?;
    fs::remove_file(&path).at(&path)?;
    Ok(listing)
}

/// Passes exactly `size_bytes` to `sink`, a piece at a time, and returns their checksum.
pub(crate) fn pump(
    from: &mut impl Read,
    size_bytes: u64,
    blame: impl Fn(io::Error) -> Error,
    mut sink: impl FnMut(&[u8]) -> Result<()>,
) -> Result<u32> {
    let mut buffer = vec![0; size_bytes.min(PIECE_BYTES as u64) as usize];
    let (mut left_bytes, mut checksum) = (size_bytes, 0);
    while left_bytes > 0 {
        crate::pace();
        let piece = &mut buffer[..left_bytes.min(PIECE_BYTES as u64) as usize];
        from.read_exact(piece).map_err(&blame)?;
        checksum = crc32c::crc32c_append(checksum, piece);
        sink(piece)?;
        left_bytes -= piece.len() as u64;
    }
    Ok(checksum)
}

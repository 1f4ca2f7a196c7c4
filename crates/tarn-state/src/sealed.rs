//! Small records that carry their own checksum: a format byte, the value, and a CRC-32C of both.

use serde::Serialize;
use serde::de::DeserializeOwned;

/// Raise this whenever the layout of rows, snapshots or checkpoints changes.
const FORMAT: u8 = 1;

pub(crate) fn seal(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = postcard::to_extend(value, vec![FORMAT]).expect("plain data encodes into memory");
    bytes.extend(crc32c::crc32c(&bytes).to_le_bytes());
    bytes
}

/// The value, or what is wrong with the record, worded to follow its name.
pub(crate) fn unseal<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, String> {
    match bytes.split_last_chunk() {
        Some((body @ [format, value @ ..], checksum)) if crc32c::crc32c(body) == u32::from_le_bytes(*checksum) => {
            if *format != FORMAT {
                return Err(format!("has format {format}, but this version of Tarn reads format {FORMAT}"));
            }
            postcard::from_bytes(value).map_err(|error| format!("cannot be decoded ({error})"))
        }
        _ => Err("does not match its checksum".to_owned()),
    }
}

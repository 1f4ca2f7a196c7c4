//! Small records that carry their own checksum: a format byte, the value, and a CRC-32C of both.

use crate::error::{self, Error};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::io::{Read, Write};

/// Raise this whenever the layout of rows, snapshots or checkpoints changes, or that of the metas and steps that go with them.
const FORMAT: u8 = 4;
/// Room for a list of a million files, or for a very large row.
const SENT_BYTES_MAX: u32 = 64 << 20;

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

/// Writes a record to a stream, after its length.
pub(crate) fn send(to: &mut impl Write, value: &impl Serialize) -> error::Result<()> {
    let record = seal(value);
    let length = u32::try_from(record.len()).map_err(Error::transfer)?;
    to.write_all(&[&length.to_le_bytes(), &record[..]].concat()).and_then(|()| to.flush()).map_err(Error::transfer)
}

/// Reads what [`send`] wrote. Memory is taken only as bytes arrive, whatever length they claim.
pub(crate) fn receive<T: DeserializeOwned>(from: &mut impl Read, what: &str) -> error::Result<T> {
    let (mut length, mut record) = ([0; 4], Vec::new());
    from.read_exact(&mut length).map_err(Error::transfer)?;
    let length = u32::from_le_bytes(length);
    if length > SENT_BYTES_MAX {
        return Err(Error::transfer(format!("{what} claims {length} bytes, over {SENT_BYTES_MAX}")));
    }
    from.take(length.into()).read_to_end(&mut record).map_err(Error::transfer)?;
    unseal(&record).map_err(|fault| Error::transfer(format!("{what} {fault}")))
}

/// Any bytes as a record, whatever they were meant to be.
#[cfg(test)]
pub(crate) fn forge(value: &[u8]) -> Vec<u8> {
    let body = [&[FORMAT], value].concat();
    [&body[..], &crc32c::crc32c(&body).to_le_bytes()].concat()
}

/// The same, as [`send`] would write it.
#[cfg(test)]
pub(crate) fn forge_sent(value: &[u8]) -> Vec<u8> {
    let record = forge(value);
    [&(record.len() as u32).to_le_bytes(), &record[..]].concat()
}

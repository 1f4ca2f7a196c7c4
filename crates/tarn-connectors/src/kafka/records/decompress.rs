//! The codecs that other producers may have used.

use std::io::{Error, ErrorKind, Read, Result};

/// Bounds the memory that one small batch can claim.
pub const PLAIN_BYTES_MAX: usize = 256 << 20;

/// Java producers cut Snappy into blocks, after a header that starts like this. Others write one bare block.
const SNAPPY_BLOCKS_MAGIC: &[u8] = b"\x82SNAPPY\0";
const SNAPPY_BLOCKS_HEADER_BYTES: usize = 16;
/// At best, three bytes stand for a copy of 64.
const SNAPPY_RATIO_MAX: usize = 22;

/// Appends what `packed` stands for to `plain`.
pub fn decompress(codec: u16, packed: &[u8], plain: &mut Vec<u8>) -> Result<()> {
    match codec {
        0 => drain(packed, plain),
        1 => drain(flate2::bufread::MultiGzDecoder::new(packed), plain),
        2 if packed.starts_with(SNAPPY_BLOCKS_MAGIC) => snappy_blocks(packed, plain),
        2 => snappy_block(packed, plain),
        3 => drain(lz4_flex::frame::FrameDecoder::new(packed), plain),
        4 => drain(zstd::Decoder::with_buffer(packed)?, plain),
        _ => Err(Error::other(format!("codec {codec} is unknown"))),
    }
}

fn drain(decoder: impl Read, plain: &mut Vec<u8>) -> Result<()> {
    decoder.take(PLAIN_BYTES_MAX as u64 + 1).read_to_end(plain)?;
    check_size(plain.len())
}

fn snappy_blocks(packed: &[u8], plain: &mut Vec<u8>) -> Result<()> {
    let mut rest = packed.get(SNAPPY_BLOCKS_HEADER_BYTES..).ok_or(ErrorKind::UnexpectedEof)?;
    while let Some((length, after)) = rest.split_first_chunk() {
        let block;
        (block, rest) = after.split_at_checked(u32::from_be_bytes(*length) as usize).ok_or(ErrorKind::UnexpectedEof)?;
        snappy_block(block, plain)?;
    }
    Ok(())
}

fn snappy_block(block: &[u8], plain: &mut Vec<u8>) -> Result<()> {
    let (start, claimed_bytes) = (plain.len(), snap::raw::decompress_len(block)?);
    if claimed_bytes > block.len() * SNAPPY_RATIO_MAX {
        return Err(Error::other(format!("{} bytes of Snappy claim to hold {claimed_bytes}", block.len())));
    }
    let end = start + claimed_bytes;
    check_size(end)?;
    plain.resize(end, 0);
    snap::raw::Decoder::new().decompress(block, &mut plain[start..])?;
    Ok(())
}

fn check_size(size_bytes: usize) -> Result<()> {
    if size_bytes > PLAIN_BYTES_MAX {
        return Err(Error::other(format!("it holds more than {} MiB", PLAIN_BYTES_MAX >> 20)));
    }
    Ok(())
}

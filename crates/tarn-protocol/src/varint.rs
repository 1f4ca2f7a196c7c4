//! Numbers as seven bits to a byte, lowest first.

/// Gives `put` each byte of a number.
#[inline]
pub fn write(mut number: u64, mut put: impl FnMut(u8)) {
    while number >= 0x80 {
        put(number as u8 | 0x80);
        number >>= 7;
    }
    put(number as u8);
}

/// Appends a number.
#[inline]
pub fn put(number: u64, bytes: &mut Vec<u8>) {
    write(number, |byte| bytes.push(byte));
}

/// Takes a number off the front of `bytes`. `None` if it is cut short or too long.
#[inline]
pub fn take(bytes: &mut &[u8]) -> Option<u64> {
    take_within(u64::BITS.div_ceil(7) as usize, bytes)
}

/// The same for a number that may have only so many bytes, which must be ten at most.
#[inline]
pub fn take_within(bytes_max: usize, bytes: &mut &[u8]) -> Option<u64> {
    let mut number = 0;
    for place in 0..bytes_max {
        let byte = *bytes.split_off_first()?;
        number |= u64::from(byte & 0x7f) << (7 * place);
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

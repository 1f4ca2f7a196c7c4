//! Lengths as seven bits a byte, lowest first.

/// Enough for 35 bits.
pub const BYTES_MAX: usize = 5;

/// Gives `put` each byte of a length.
#[inline]
pub fn write(mut value: usize, mut put: impl FnMut(u8)) {
    while value >= 0x80 {
        put(value as u8 | 0x80);
        value >>= 7;
    }
    put(value as u8);
}

/// Takes a length off the front of `bytes`. `None` if it is cut short or too long.
#[inline]
pub fn take(bytes: &mut &[u8]) -> Option<usize> {
    let mut value = 0;
    for place in 0..BYTES_MAX {
        let byte = *bytes.split_off_first()?;
        value |= usize::from(byte & 0x7f) << (7 * place);
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

//! Lengths as seven bits a byte, lowest first.

/// Enough for 35 bits.
pub(crate) const BYTES_MAX: usize = 5;

#[inline]
pub(crate) fn write(mut value: usize, mut put: impl FnMut(u8)) {
    while value >= 0x80 {
        put(value as u8 | 0x80);
        value >>= 7;
    }
    put(value as u8);
}

#[inline]
pub(crate) fn take(bytes: &mut &[u8]) -> Option<usize> {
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

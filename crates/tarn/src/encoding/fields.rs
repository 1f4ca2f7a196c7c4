//! The numbers and byte strings that frames, timers and the names of collections are made of.

pub(crate) use tarn_protocol::varint::{put as put_number, take as take_number};

/// Appends `field` after its length.
#[inline(always)]
pub(crate) fn put_field(field: &[u8], bytes: &mut Vec<u8>) {
    put_number(field.len() as u64, bytes);
    append(field, bytes);
}

/// Many keys are one word, and copying a length that is known here needs no call.
#[inline]
pub(crate) fn append(field: &[u8], bytes: &mut Vec<u8>) {
    match <&[u8; 8]>::try_from(field) {
        Ok(word) => bytes.extend_from_slice(word),
        // The C library's masked load from an empty slice's dangling pointer is slow.
        Err(_) if field.is_empty() => {}
        Err(_) => bytes.extend_from_slice(field),
    }
}

#[inline]
pub(crate) fn take_field<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = usize::try_from(take_number(bytes)?).ok()?;
    bytes.split_off(..length)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_of_every_width_come_back() {
        for number in (0..64).map(|shift| u64::MAX >> shift).chain([0, 128]) {
            let mut bytes = Vec::new();
            put_number(number, &mut bytes);
            assert_eq!(take_number(&mut &bytes[..]), Some(number));
        }
    }
}

//! Comparing and copying a few bytes. Most keys and values are so short that a call of `memcmp` or `memcpy` would cost more
//! than the work. Two pieces of a fixed length, which may overlap, cover any length up to twice that.
//!
//! An empty slice must not reach the C library at all. Its address may be unmapped, and a masked load from such an address
//! takes some processors hundreds of cycles.

#[inline(always)]
fn ends<const N: usize>(bytes: &[u8]) -> Option<([u8; N], [u8; N])> {
    Some((*bytes.first_chunk()?, *bytes.last_chunk()?))
}

/// `a == b`.
#[inline(always)]
pub fn same_bytes(a: &[u8], b: &[u8]) -> bool {
    a.len() == b.len()
        && match a.len() {
            8..=16 => ends::<8>(a) == ends(b),
            17..=32 => ends::<16>(a) == ends(b),
            0 => true,
            // Values mostly start with counts, so the first word mostly settles it.
            _ => a.first_chunk::<8>() == b.first_chunk() && a == b,
        }
}

/// `to.copy_from_slice(from)`.
#[inline(always)]
pub(crate) fn copy_bytes(to: &mut [u8], from: &[u8]) {
    assert_eq!(to.len(), from.len());
    match from.len() {
        8..=16 => copy_ends::<8>(to, from),
        17..=32 => copy_ends::<16>(to, from),
        2..=3 => copy_ends::<2>(to, from),
        4..=7 => copy_ends::<4>(to, from),
        0 => {}
        1 => to[0] = from[0],
        _ => to.copy_from_slice(from),
    }
}

#[inline(always)]
fn copy_ends<const N: usize>(to: &mut [u8], from: &[u8]) {
    let Some((first, last)) = ends::<N>(from) else { unreachable!("its length has been matched") };
    to.first_chunk_mut().into_iter().for_each(|to| *to = first);
    to.last_chunk_mut().into_iter().for_each(|to| *to = last);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_byte_of_every_length_is_copied_and_compared() {
        for length in 0..70 {
            let (from, mut to) = (Vec::from_iter(1..=length), vec![0; length.into()]);
            copy_bytes(&mut to, &from);
            assert!(to == from && same_bytes(&to, &from) && !same_bytes(&[&from[..], &[0]].concat(), &from));
            for place in 0..to.len() {
                to[place] ^= 1;
                assert!(!same_bytes(&to, &from), "byte {place} of {length}");
                to[place] ^= 1;
            }
        }
    }
}

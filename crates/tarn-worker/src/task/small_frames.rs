//! Frames of a record or two, of which a wide job makes about as many as it has records.
//!
//! A frame is cloned when it is sent. Plain [`Bytes`] would then allocate a reference count, which these have beside them.

use bytes::Bytes;

pub(super) fn copy(frame: &[u8]) -> Bytes {
    match frame.len() {
        0 => Bytes::new(),
        1..=56 => copy_into::<56>(frame),
        57..=120 => copy_into::<120>(frame),
        121..=184 => copy_into::<184>(frame),
        185..=248 => copy_into::<248>(frame),
        249..=312 => copy_into::<312>(frame),
        313..=376 => copy_into::<376>(frame),
        377..=504 => copy_into::<504>(frame),
        _ => Bytes::copy_from_slice(frame),
    }
}

/// With its count, each size fills whole cache lines.
fn copy_into<const SIZE: usize>(frame: &[u8]) -> Bytes {
    let mut block = [0; SIZE];
    block[..frame.len()].copy_from_slice(frame);
    let mut copy = Bytes::from_owner(block);
    copy.truncate(frame.len());
    copy
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_frame_of_any_size_is_copied_whole() {
        let bytes = Vec::from_iter((1..=255).cycle().take(600));
        (0..=bytes.len()).for_each(|size| assert_eq!(super::copy(&bytes[..size]), bytes[..size]));
    }
}

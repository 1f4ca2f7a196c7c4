//! A message's large payloads travel before its packet, each as an *attachment*. So they are written from where they lie, and
//! gathered in the buffers that they will keep.
//!
//! An attachment has a packet's header, with the top bit of its length set and its checksum inverted. So no flipped bit turns one
//! into the other. The message comes first in the next packet, with an empty payload in the place of each.

use bytes::Bytes;
use tarn_protocol::message::{Body, Message, Piece, TaskMessage, ToStandby};
use tarn_protocol::wire::{self, HEADER_BYTES, Malformed};

/// A smaller payload is cheaper to copy.
pub(super) const ATTACHED_BYTES_MIN: usize = 8 << 10;
const ATTACHED_BIT: u32 = 1 << 31;

fn for_each_payload(message: &mut Message, mut visit: impl FnMut(&mut Bytes)) {
    match message {
        Message::Task(TaskMessage { body: Body::Frames(frames), .. }) => frames.payloads.iter_mut().for_each(visit),
        Message::Task(TaskMessage { body: Body::ToStandby(ToStandby::Pieces { pieces, .. }), .. }) => {
            for piece in pieces {
                match piece {
                    Piece::Changes(bytes) | Piece::Cut { bytes, .. } => visit(bytes),
                    Piece::Tail { frames, .. } => frames.iter_mut().for_each(&mut visit),
                }
            }
        }
        _ => {}
    }
}

/// Takes out the message's large payloads. If it has any, those that were empty go with them.
pub(super) fn detach(message: &mut Message, mut attach: impl FnMut([u8; HEADER_BYTES], Bytes)) {
    let mut has_large = false;
    for_each_payload(message, |payload| has_large |= payload.len() >= ATTACHED_BYTES_MIN);
    if !has_large {
        return;
    }
    for_each_payload(message, |payload| {
        if !(1..ATTACHED_BYTES_MIN).contains(&payload.len()) {
            let length = u32::try_from(payload.len()).ok().filter(|it| *it < ATTACHED_BIT).expect("a frame is bounded");
            let header = u64::from(length | ATTACHED_BIT) | u64::from(!wire::checksum(payload)) << u32::BITS;
            attach(header.to_le_bytes(), std::mem::take(payload));
        }
    });
}

/// Puts them back, and leaves `attached` empty.
pub(super) fn restore(message: &mut Message, attached: &mut Vec<Bytes>) -> Result<(), Malformed> {
    let (mut attached, mut lacks_one) = (attached.drain(..), false);
    for_each_payload(message, |payload| {
        if payload.is_empty() {
            attached.next().map_or_else(|| lacks_one = true, |attachment| *payload = attachment);
        }
    });
    if lacks_one || attached.next().is_some() { Err(Malformed::Length) } else { Ok(()) }
}

/// The header of a packet or of an attachment.
#[derive(Clone, Copy)]
pub(super) struct Header {
    pub is_attachment: bool,
    /// With the header.
    pub whole_bytes: usize,
    checksum: u32,
}

impl Header {
    /// That with which `bytes` start, if all of it is there.
    pub fn of(bytes: &[u8], limit: usize) -> Result<Option<Header>, Malformed> {
        let Some(header) = bytes.first_chunk().copied().map(u64::from_le_bytes) else { return Ok(None) };
        let (is_attachment, checksum) = (header as u32 & ATTACHED_BIT != 0, (header >> u32::BITS) as u32);
        match (header as u32 & !ATTACHED_BIT) as usize {
            length if length > limit => Err(Malformed::TooLong { length, limit }),
            length => Ok(Some(Header { is_attachment, whole_bytes: HEADER_BYTES + length, checksum })),
        }
    }

    pub fn check(self, contents: &[u8]) -> Result<(), Malformed> {
        let expected = if self.is_attachment { !self.checksum } else { self.checksum };
        if wire::checksum(contents) == expected { Ok(()) } else { Err(Malformed::Checksum) }
    }
}

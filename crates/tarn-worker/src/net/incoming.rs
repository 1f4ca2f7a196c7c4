//! Turns the bytes that a link brings into messages, however those bytes are split.

use super::attachments::{self, Header};
use super::connection::PACKET_BYTES_MAX;
use bytes::Bytes;
use tarn_protocol::link_codec::LinkCodec;
use tarn_protocol::message::Message;
use tarn_protocol::wire::{self, HEADER_BYTES, Malformed};

/// A header has not been checked yet, so beyond this memory grows only as bytes really arrive.
const RESERVED_BYTES_MAX: usize = 4 << 20;

#[derive(Default)]
pub(super) struct Incoming {
    /// The start of a packet or an attachment whose end has not arrived.
    partial: Vec<u8>,
    /// Those of the next message.
    attached: Vec<Bytes>,
}

impl Incoming {
    /// Whether a part of a message has arrived.
    pub fn expects_more(&self) -> bool {
        !self.partial.is_empty() || !self.attached.is_empty()
    }

    pub fn shrink(&mut self) {
        self.partial.shrink_to_fit();
    }

    pub fn take_in(&mut self, mut bytes: &[u8], deliver: &mut impl FnMut(Message)) -> Result<(), Malformed> {
        while !bytes.is_empty() {
            if self.partial.is_empty()
                && let Some(header) = Header::of(bytes, PACKET_BYTES_MAX)?
                && let Some(whole) = bytes.split_off(..header.whole_bytes)
            {
                let contents = &whole[HEADER_BYTES..];
                header.check(contents)?;
                match header.is_attachment {
                    true => self.attached.push(Bytes::copy_from_slice(contents)),
                    false => decode(contents, &mut self.attached, deliver)?,
                }
            } else {
                self.gather(&mut bytes, deliver)?;
            }
        }
        Ok(())
    }

    /// Takes some of a packet or an attachment that straddles two reads.
    fn gather(&mut self, bytes: &mut &[u8], deliver: &mut impl FnMut(Message)) -> Result<(), Malformed> {
        let known = Header::of(&self.partial, PACKET_BYTES_MAX)?;
        let wanted_bytes = known.map_or(HEADER_BYTES, |header| header.whole_bytes) - self.partial.len();
        let more;
        (more, *bytes) = bytes.split_at(wanted_bytes.min(bytes.len()));
        self.partial.extend_from_slice(more);
        let Some(header) = Header::of(&self.partial, PACKET_BYTES_MAX)? else { return Ok(()) };
        if known.is_none() && header.is_attachment {
            let start =
                std::mem::replace(&mut self.partial, Vec::with_capacity(header.whole_bytes.min(RESERVED_BYTES_MAX)));
            self.partial.extend(start);
        }
        if self.partial.len() < header.whole_bytes {
            return Ok(());
        }
        header.check(&self.partial[HEADER_BYTES..])?;
        if header.is_attachment {
            self.partial.shrink_to_fit();
            self.attached.push(Bytes::from(std::mem::take(&mut self.partial)).slice(HEADER_BYTES..));
        } else {
            decode(&self.partial[HEADER_BYTES..], &mut self.attached, deliver)?;
            self.partial.clear();
        }
        Ok(())
    }
}

fn decode(mut contents: &[u8], attached: &mut Vec<Bytes>, deliver: &mut impl FnMut(Message)) -> Result<(), Malformed> {
    let mut codec = LinkCodec::default();
    while !contents.is_empty() {
        let Some(mut message) = codec.read(wire::take_value(&mut contents)?) else { continue };
        if !attached.is_empty() {
            attachments::restore(&mut message, attached)?;
        }
        deliver(message);
    }
    Ok(())
}

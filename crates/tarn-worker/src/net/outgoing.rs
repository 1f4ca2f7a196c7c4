//! What a link has yet to write.

use super::attachments;
use bytes::{Buf, Bytes};
use std::collections::VecDeque;
use std::io::{ErrorKind, IoSlice, Write};
use tarn_protocol::link_codec::LinkCodec;
use tarn_protocol::message::Message;
use tarn_protocol::wire::OpenPacket;

/// A packet is closed once it is this large.
pub(super) const PACKET_BYTES: usize = 64 << 10;
/// In one system call.
const WRITTEN_ATTACHMENTS_MAX: usize = 64;

#[derive(Default)]
pub(super) struct Outgoing {
    /// Packets, and the headers of attachments.
    buffer: Vec<u8>,
    written: usize,
    /// What is left of each, with the place in `buffer` before which it goes.
    attachments: VecDeque<(usize, Bytes)>,
    attached_bytes: usize,
    packet: Option<(OpenPacket, LinkCodec)>,
}

impl Outgoing {
    pub fn size_bytes(&self) -> usize {
        self.buffer.len() - self.written + self.attached_bytes
    }

    pub fn is_empty(&self) -> bool {
        self.size_bytes() == 0
    }

    pub fn shrink(&mut self) {
        self.buffer.shrink_to_fit();
    }

    pub fn push(&mut self, mut message: Message) {
        attachments::detach(&mut message, |header, payload| {
            self.close_packet();
            self.buffer.extend_from_slice(&header);
            self.attached_bytes += payload.len();
            self.attachments.extend((!payload.is_empty()).then_some((self.buffer.len(), payload)));
        });
        let (packet, codec) =
            self.packet.get_or_insert_with(|| (OpenPacket::new(&mut self.buffer), LinkCodec::default()));
        codec.write(message, |sign| packet.push(&mut self.buffer, sign));
        if packet.size_bytes(&self.buffer) >= PACKET_BYTES {
            self.close_packet();
        }
    }

    fn close_packet(&mut self) {
        self.packet.take().into_iter().for_each(|(packet, _)| packet.close(&mut self.buffer));
    }

    /// Writes as much as `stream` takes without blocking.
    pub fn write_to(&mut self, stream: &mut impl Write) -> std::io::Result<()> {
        self.close_packet();
        while !self.is_empty() {
            let outcome = match self.attachments.is_empty() {
                true => stream.write(&self.buffer[self.written..]),
                false => stream.write_vectored(&self.slices()),
            };
            match outcome {
                Ok(count) => self.advance(count),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        if self.written > self.buffer.len() / 2 {
            self.attachments.iter_mut().for_each(|(place, _)| *place -= self.written);
            self.buffer.drain(..std::mem::take(&mut self.written));
        }
        Ok(())
    }

    fn slices(&self) -> Vec<IoSlice<'_>> {
        let (mut slices, mut start) = (Vec::new(), self.written);
        for (place, attachment) in self.attachments.iter().take(WRITTEN_ATTACHMENTS_MAX) {
            slices.extend([&self.buffer[std::mem::replace(&mut start, *place)..*place], attachment].map(IoSlice::new));
        }
        let end = self.attachments.get(WRITTEN_ATTACHMENTS_MAX).map_or(self.buffer.len(), |(place, _)| *place);
        slices.push(IoSlice::new(&self.buffer[start..end]));
        slices.retain(|slice| !slice.is_empty());
        slices
    }

    fn advance(&mut self, mut count: usize) {
        while let Some((place, attachment)) = self.attachments.front_mut()
            && self.written + count > *place
        {
            count -= *place - std::mem::replace(&mut self.written, *place);
            let taken = count.min(attachment.len());
            attachment.advance(taken);
            (count, self.attached_bytes) = (count - taken, self.attached_bytes - taken);
            self.attachments.pop_front_if(|(_, attachment)| attachment.is_empty());
        }
        self.written += count;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::net::attachments::ATTACHED_BYTES_MIN;
    use crate::net::incoming::Incoming;
    use tarn_protocol::message::{Body, Frames, Piece, TaskMessage, ToStandby};
    use tarn_protocol::{Epoch, TaskId, Tick};

    /// Takes so many bytes, and is then full.
    struct Socket(Vec<u8>, usize);

    impl Write for Socket {
        fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
            self.write_vectored(&[IoSlice::new(bytes)])
        }

        fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> std::io::Result<usize> {
            let before = self.0.len();
            self.0.extend(slices.iter().flat_map(|slice| slice.iter()).take(self.1));
            self.1 -= self.0.len() - before;
            Some(self.0.len() - before).filter(|count| *count > 0).ok_or(ErrorKind::WouldBlock.into())
        }

        fn flush(&mut self) -> std::io::Result<()> {
            Ok(())
        }
    }

    fn message_of(body: Body) -> Message {
        Message::Task(TaskMessage { epoch: Epoch(1), frontier: Tick::ZERO, from: TaskId(1), to: TaskId(2), body })
    }

    fn frames(payloads: impl IntoIterator<Item = Bytes>) -> Message {
        message_of(Body::Frames(Frames { payloads: payloads.into_iter().collect(), ..Frames::default() }))
    }

    fn random_message(random: &mut fastrand::Rng) -> Message {
        let (is_piece, count) = (random.bool(), if random.u8(..20) == 0 { 150 } else { random.usize(..4) });
        let mut payload = || {
            let size_bytes = random.choice([0, 1, ATTACHED_BYTES_MIN - 1, ATTACHED_BYTES_MIN, ATTACHED_BYTES_MIN + 9]);
            let mut bytes = vec![0; size_bytes.unwrap()];
            random.fill(&mut bytes);
            Bytes::from(bytes)
        };
        if !is_piece {
            return frames((0..count).map(|_| payload()));
        }
        let tail = Piece::Tail { index: 1, frames: (0..count).map(|_| payload()).collect() };
        message_of(Body::ToStandby(ToStandby::Pieces {
            floor: 0,
            first: 3,
            pieces: vec![Piece::Changes(payload()), tail],
        }))
    }

    #[test]
    fn messages_arrive_whole_and_in_order_however_writes_and_reads_are_split() {
        let mut random = fastrand::Rng::with_seed(1);
        let sent = Vec::from_iter((0..120).map(|_| random_message(&mut random)));
        let (mut outgoing, mut incoming, mut got) = (Outgoing::default(), Incoming::default(), Vec::new());
        let mut unsent = sent.iter().cloned();
        while unsent.len() > 0 || !outgoing.is_empty() {
            unsent.by_ref().take(random.usize(..3)).for_each(|message| outgoing.push(message));
            let bits = random.u32(..22);
            let mut socket = Socket(Vec::new(), random.usize(..=1 << bits));
            outgoing.write_to(&mut socket).unwrap();
            for bytes in socket.0.chunks(1 + socket.0.len() / random.usize(1..9)) {
                incoming.take_in(bytes, &mut |message| got.push(message)).unwrap();
            }
        }
        assert!(got == sent && !incoming.expects_more());
    }

    #[test]
    fn a_message_is_never_delivered_with_a_flipped_bit_in_its_attachment() {
        let (mut outgoing, mut socket) = (Outgoing::default(), Socket(Vec::new(), usize::MAX));
        // Were it taken for a packet, its contents would be messages.
        let mut inner = Outgoing::default();
        while inner.buffer.len() < 2 * ATTACHED_BYTES_MIN {
            inner.push(frames([]));
        }
        outgoing.push(frames([Bytes::copy_from_slice(&inner.buffer[tarn_protocol::wire::HEADER_BYTES..])]));
        outgoing.write_to(&mut socket).unwrap();
        for bit in (0..200).chain(socket.0.len() * 8 - 300..socket.0.len() * 8) {
            let mut damaged = socket.0.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            let _ = Incoming::default().take_in(&damaged, &mut |_| panic!("bit {bit} was not noticed"));
        }
    }
}

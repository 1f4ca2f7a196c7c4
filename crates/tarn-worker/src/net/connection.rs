//! One socket of a link, read without blocking.

use super::incoming::Incoming;
use std::io::{ErrorKind, Read, Write};
use tarn_connectors::lost_packets::Watched;
use tarn_connectors::transport::HandedOver;
use tarn_protocol::WorkerId;
use tarn_protocol::message::{Message, Peer};
use tarn_protocol::wire::Malformed;

/// A frame is whatever one step made, so there is no natural limit. Memory grows only as bytes really arrive.
pub(crate) const PACKET_BYTES_MAX: usize = 1 << 30;

pub(crate) struct Connection {
    _watched: Watched,
    pub stream: HandedOver,
    /// Whether [awaited](super::urgency::marks_awaited_link) messages have come over it in this epoch.
    pub is_awaited: bool,
    incoming: Incoming,
}

/// Why a connection has ended.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Ended {
    #[error("it was closed")]
    Closed,
    #[error(transparent)]
    Failed(#[from] std::io::Error),
    #[error(transparent)]
    Malformed(#[from] Malformed),
}

impl Connection {
    pub fn new(stream: HandedOver, peer: WorkerId) -> Connection {
        Connection {
            _watched: Watched::new(stream.tcp(), Peer::Worker(peer)),
            stream,
            is_awaited: false,
            incoming: Incoming::default(),
        }
    }

    /// Delivers every whole message that has arrived. Unless the peer is `closing`, a short read of a plain socket
    /// shows that it is empty, which saves a system call.
    pub fn read(&mut self, scratch: &mut [u8], closing: bool, deliver: &mut impl FnMut(Message)) -> Result<(), Ended> {
        loop {
            let count = match self.stream.read(scratch) {
                Ok(0) => return Err(Ended::Closed),
                Ok(count) => count,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                Err(error) => return Err(error.into()),
            };
            self.incoming.take_in(&scratch[..count], deliver)?;
            if count < scratch.len() && !closing && !self.stream.has_buffers() {
                return Ok(());
            }
        }
    }

    /// Writes what TLS had taken but the socket had not.
    pub fn write_held_back(&mut self) -> Result<(), Ended> {
        match self.stream.flush() {
            Err(error) if error.kind() != ErrorKind::WouldBlock => Err(error.into()),
            _ => Ok(()),
        }
    }

    /// Whether the peer is in the middle of a message, as it is when the socket has been full.
    pub fn expects_more(&self) -> bool {
        self.incoming.expects_more()
    }

    pub fn shrink(&mut self) {
        self.incoming.shrink();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tarn_protocol::link_codec::LinkCodec;
    use tarn_protocol::wire;

    fn message(epoch: u32) -> Message {
        Message::ProgressReport(tarn_protocol::Epoch(epoch), Default::default())
    }

    fn packet(message: &Message) -> Vec<u8> {
        let mut bytes = Vec::new();
        LinkCodec::default().write(message.clone(), |sign| bytes.extend(wire::encode(sign)));
        bytes
    }

    fn connection() -> Connection {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        Connection::new(std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap().into(), WorkerId(1))
    }

    #[test]
    fn packets_arrive_whole_however_the_bytes_are_split() {
        let sent = [message(1), message(2), message(300)];
        let bytes: Vec<u8> = sent.iter().flat_map(packet).collect();
        for size in 1..=bytes.len() {
            let (mut connection, mut got) = (connection(), Vec::new());
            bytes
                .chunks(size)
                .for_each(|chunk| connection.incoming.take_in(chunk, &mut |message| got.push(message)).unwrap());
            assert_eq!(got, sent);
        }
    }

    #[test]
    fn a_flipped_bit_is_never_delivered() {
        let bytes = packet(&message(1));
        for bit in 0..bytes.len() * 8 {
            let mut damaged = bytes.to_vec();
            damaged[bit / 8] ^= 1 << (bit % 8);
            let _ = connection().incoming.take_in(&damaged, &mut |message| panic!("{message:?} was delivered"));
        }
    }
}

#[cfg(test)]
mod fuzz {
    use super::*;
    use tarn_fuzz::Fuzz;

    #[test]
    fn links() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut connection =
            Connection::new(std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap().into(), WorkerId(1));
        Fuzz::new("a link's bytes, split anywhere").run(|input| {
            let (size, contents) = (1 + usize::from(*input.last().unwrap_or(&0)), &input[..input.len().min(4096)]);
            let (bytes, mut delivered) = ([&tarn_protocol::wire::packet_of(contents), contents].concat(), 0);
            connection.incoming = Incoming::default();
            let _ = bytes
                .chunks(size * 7)
                .try_for_each(|chunk| connection.incoming.take_in(chunk, &mut |_| delivered += 1));
            delivered > 0
        });
    }
}

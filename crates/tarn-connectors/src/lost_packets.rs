//! Which of this process's connections are waiting for a lost packet, as the kernel knows.
//!
//! The age of a request cannot tell a lossy network from a slow peer. The kernel can, since the machine of a peer that is
//! slow, full or frozen still acknowledges what it is sent.

use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use tarn_protocol::message::Peer;

/// An acknowledgement may be put off for 40 ms.
const OVERDUE_AFTER: Duration = Duration::from_millis(60);

static WATCHED: Mutex<BTreeMap<u64, Socket>> = Mutex::new(BTreeMap::new());

struct Socket {
    descriptor: RawFd,
    peer: Peer,
    /// As of the last look.
    timeouts: u16,
}

/// Has a socket looked at by [`waiting_peers`]. Drop it no later than the socket.
pub struct Watched(u64);

impl Watched {
    /// Starts to watch a connection to `peer`.
    pub fn new(socket: &impl AsRawFd, peer: Peer) -> Watched {
        static COUNT: AtomicU64 = AtomicU64::new(0);
        let number = COUNT.fetch_add(1, Ordering::Relaxed);
        WATCHED.lock().insert(number, Socket { descriptor: socket.as_raw_fd(), peer, timeouts: 0 });
        Watched(number)
    }

    /// The same for a broker, which every worker knows by the same address.
    pub fn to_broker(socket: &impl AsRawFd, address: &str) -> Watched {
        Watched::new(socket, Peer::Broker(crc32c::crc32c(address.as_bytes()).into()))
    }
}

impl Drop for Watched {
    fn drop(&mut self) {
        WATCHED.lock().remove(&self.0);
    }
}

/// Those of the `wanted` peers to which a connection waits for a lost packet, or has since the last call.
pub fn waiting_peers(wanted: impl Fn(Peer) -> bool) -> Vec<Peer> {
    let mut watched = WATCHED.lock();
    let waiting = watched.values_mut().filter(|socket| wanted(socket.peer)).filter_map(|socket| {
        let info = TcpInfo::of(socket.descriptor);
        let has_timed_out = std::mem::replace(&mut socket.timeouts, info.timeouts()) != info.timeouts();
        (has_timed_out || info.is_waiting()).then_some(socket.peer)
    });
    waiting.collect()
}

/// Linux's `tcp_info`. What an older kernel lacks is zero.
pub(crate) struct TcpInfo([u8; 248]);

impl TcpInfo {
    #[expect(unsafe_code, reason = "no safe interface gives TCP_INFO")]
    pub fn of(socket: RawFd) -> TcpInfo {
        let mut info = TcpInfo([0; _]);
        let (bytes, mut size_bytes) = (info.0.as_mut_ptr().cast(), size_of::<TcpInfo>() as libc::socklen_t);
        // SAFETY: the kernel writes no more than `size_bytes` to `bytes`, and nothing if the call fails.
        unsafe { libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, bytes, &mut size_bytes) };
        info
    }

    /// How often in a row the kernel has tried to reach the other end. One that is only full or frozen still acknowledges.
    #[cfg(feature = "kafka")]
    pub fn retries(&self) -> u8 {
        let [_state, _congestion_state, retransmits, probes, ..] = self.0;
        retransmits.max(probes)
    }

    /// Whether it is open, and has sent something that should have been acknowledged by now.
    fn is_waiting(&self) -> bool {
        const ESTABLISHED: u8 = 1;
        let [state, _congestion_state, retransmits, ..] = self.0;
        let [unacked, last_data_sent_ms, last_ack_recv_ms, rtt_us] =
            [24, 44, 56, 68].map(|offset| u32::from_ne_bytes(self.bytes(offset)));
        let quiet = Duration::from_millis(last_data_sent_ms.min(last_ack_recv_ms).into());
        let is_overdue = quiet >= OVERDUE_AFTER + Duration::from_micros(rtt_us.into());
        state == ESTABLISHED && unacked > 0 && (retransmits > 0 || is_overdue)
    }

    /// `tcpi_total_rto`, from Linux 6.7 on. Only later kernels send a packet again so soon that a look could miss the wait.
    fn timeouts(&self) -> u16 {
        u16::from_ne_bytes(self.bytes(240))
    }

    fn bytes<const N: usize>(&self, offset: usize) -> [u8; N] {
        *self.0[offset..].first_chunk().expect("every field lies within it")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};
    use std::time::Instant;

    #[test]
    fn a_connection_waits_only_while_its_packets_are_lost_and_is_forgotten_once_it_is_closed() {
        let (listener, peer) = (TcpListener::bind("127.0.0.1:0").unwrap(), Peer::Broker(u64::MAX));
        let mut stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (far_end, watched) = (listener.accept().unwrap().0, Watched::new(&stream, peer));
        let waiting = || waiting_peers(|other| other == peer);
        let await_that = |condition: &dyn Fn() -> bool| {
            let began = Instant::now();
            while !condition() {
                assert!(began.elapsed() < Duration::from_mins(1), "it never happened");
                std::thread::sleep(Duration::from_millis(10));
            }
        };
        assert_eq!(waiting(), []);
        // A filter whose one instruction is "return 0" has the kernel drop every packet.
        let far_end = socket2::SockRef::from(&far_end);
        far_end.attach_filter(&[socket2::SockFilter::new(0x06, 0, 0, 0)]).unwrap();
        stream.write_all(b"lost").unwrap();
        await_that(&|| TcpInfo::of(stream.as_raw_fd()).is_waiting());
        assert_eq!(waiting(), [peer]);
        // Nobody reads it even now, as if that process were frozen.
        far_end.detach_filter().unwrap();
        await_that(&|| waiting().is_empty());
        drop(watched);
        assert!(WATCHED.lock().values().all(|socket| socket.peer != peer));
    }
}

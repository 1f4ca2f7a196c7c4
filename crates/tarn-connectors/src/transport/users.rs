//! Which user of this machine is at the other end of a connection. Loopback is open to them all, and only the kernel knows.

use netlink_packet_core::{NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_sock_diag::SockDiagMessage;
use netlink_packet_sock_diag::constants::{AF_INET, AF_INET6, IPPROTO_TCP, TCP_LISTEN};
use netlink_packet_sock_diag::inet::{ExtensionFlags, InetRequest, InetResponseHeader, SocketId, StateFlags};
use netlink_sys::protocols::NETLINK_SOCK_DIAG;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use tokio::net::TcpStream;

const ROOT: User = User(0);
/// It has this number in every network namespace. A search that named none would miss a socket that is bound to it.
const LOOPBACK_INTERFACE: u32 = 1;
const ANY_COOKIE: [u8; 8] = [0xff; 8];

/// A user of this machine, by id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("its other end belongs to another user of this machine, whose id is {0}")]
pub struct User(pub u32);

/// Why the kernel could not be asked.
#[derive(Debug, thiserror::Error)]
#[error(
    "the kernel does not say which user has the other end ({0}); if it lacks sock_diag and all its users are trusted, \
     give the job --insecure, and commands --job-uid any"
)]
pub struct Untold(io::Error);

/// The user who made this accepted connection, if that came over loopback from neither this user nor root.
pub fn foreign_caller(tcp: &TcpStream) -> io::Result<Option<User>> {
    let (here, there) = ends(tcp)?;
    if !here.ip().is_loopback() {
        return Ok(None);
    }
    unless_trusted(holder(there, here)?)
}

/// The user who has answered this process's connection, if that is on loopback and is neither this user nor root.
pub fn foreign_server(tcp: &TcpStream) -> io::Result<Option<User>> {
    let (here, there) = ends(tcp)?;
    if !there.ip().is_loopback() {
        return Ok(None);
    }
    // Until it is accepted, a connection is its listener's. In the other order, that could be replaced in between.
    let listener = find(there, SocketAddr::new(here.ip(), 0))?.map(|socket| User(socket.uid));
    unless_trusted(holder(there, here)?.or(listener))
}

fn ends(tcp: &TcpStream) -> io::Result<(SocketAddr, SocketAddr)> {
    let canonical = |address: SocketAddr| SocketAddr::new(address.ip().to_canonical(), address.port());
    Ok((canonical(tcp.local_addr()?), canonical(tcp.peer_addr().map_err(|_| closed())?)))
}

fn closed() -> io::Error {
    io::Error::new(ErrorKind::ConnectionReset, "the other end has been closed")
}

/// Root can read the job's files and memory in any case.
fn unless_trusted(user: Option<User>) -> io::Result<Option<User>> {
    Ok(Some(user.ok_or_else(closed)?).filter(|user| ![ROOT, User(rustix::process::geteuid().as_raw())].contains(user)))
}

/// The user who holds one end of a connection. An end that has been closed has no inode, and the kernel calls it root's.
fn holder(end: SocketAddr, other_end: SocketAddr) -> io::Result<Option<User>> {
    Ok(find(end, other_end)?.filter(|it| it.state != TCP_LISTEN && it.inode != 0).map(|it| User(it.uid)))
}

/// The socket that would get a packet for `to` from `from`, which is a listener if they have no connection.
fn find(to: SocketAddr, from: SocketAddr) -> io::Result<Option<InetResponseHeader>> {
    let mut request = NetlinkMessage::from(SockDiagMessage::InetRequest(InetRequest {
        family: if to.is_ipv4() { AF_INET } else { AF_INET6 },
        protocol: IPPROTO_TCP,
        extensions: ExtensionFlags::empty(),
        states: StateFlags::all(),
        socket_id: SocketId {
            source_port: to.port(),
            source_address: to.ip(),
            destination_port: from.port(),
            destination_address: from.ip(),
            interface_id: LOOPBACK_INTERFACE,
            cookie: ANY_COOKIE,
        },
    }));
    request.header.flags = NLM_F_REQUEST;
    request.finalize();
    ask(&request).map_err(|why| io::Error::other(Untold(why)))
}

/// The kernel has answered by the time that the request is sent, so this never waits.
fn ask(request: &NetlinkMessage<SockDiagMessage>) -> io::Result<Option<InetResponseHeader>> {
    let (kernel, mut bytes) = (netlink_sys::Socket::new(NETLINK_SOCK_DIAG)?, vec![0; request.buffer_len()]);
    request.serialize(&mut bytes);
    kernel.send(&bytes, 0)?;
    match NetlinkMessage::deserialize(&kernel.recv_from_full()?.0).map_err(io::Error::other)?.payload {
        NetlinkPayload::InnerMessage(SockDiagMessage::InetResponse(found)) => Ok(Some(found.header)),
        NetlinkPayload::Error(error) if error.to_io().kind() == ErrorKind::NotFound => Ok(None),
        NetlinkPayload::Error(error) => Err(error.to_io()),
        other => Err(io::Error::other(format!("it answers {other:?}"))),
    }
}

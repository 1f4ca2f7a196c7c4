//! A set of sockets whose events the event loop takes at the start of a round.

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Registry, Token};
use std::io::{self, ErrorKind};
use std::os::fd::RawFd;
use std::time::Duration;
use tarn_runtime::threads::die;

pub(super) fn watch(registry: &Registry, socket: RawFd, token: Token) -> io::Result<()> {
    registry.register(&mut SourceFd(&socket), token, Interest::READABLE | Interest::WRITABLE)
}

/// Replaces `events` with those that have happened since the last call. It never waits.
pub(super) fn take_events(poll: &mut Poll, events: &mut Events) {
    match poll.poll(events, Some(Duration::ZERO)) {
        Err(error) if error.kind() != ErrorKind::Interrupted => die(error),
        _ => {}
    }
}

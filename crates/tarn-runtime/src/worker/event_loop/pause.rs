//! How the event loop sleeps between rounds.

use super::EventLoop;
use crate::threads::die;
use crate::worker::pacing::Pause;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Instant;

impl EventLoop {
    /// Returns when the next round should start. `sockets` is readable if any link has news.
    pub(super) fn sit_out(&mut self, pause: Pause, sockets: BorrowedFd) {
        let EventLoop { process, driver, meter, .. } = self;
        meter.wait(pause.until.saturating_duration_since(Instant::now()), || {
            if Instant::now() < pause.quiet_until
                && await_any(&mut Vec::from_iter(driver.links.awaited_sockets().map(readable)), pause.quiet_until)
            {
                return;
            }
            if Instant::now() < pause.until {
                process.inbox.listen(pause.heeds, |bell| {
                    let mut sources = [bell.as_fd(), sockets].map(readable);
                    await_any(&mut sources, pause.until);
                    !sources[0].revents().is_empty()
                });
            }
        });
    }
}

fn readable(source: BorrowedFd) -> PollFd {
    PollFd::from_borrowed_fd(source, PollFlags::IN)
}

/// Returns whether any became ready in time. Unlike `epoll_wait`, this keeps a deadline to well within a millisecond.
fn await_any(sources: &mut [PollFd], deadline: Instant) -> bool {
    let timeout = deadline.saturating_duration_since(Instant::now()).try_into().expect("a pause is short");
    match poll(sources, Some(&timeout)) {
        Ok(ready) => ready > 0,
        Err(Errno::INTR) => true,
        Err(error) => die(error),
    }
}

//! How the event loop sleeps between rounds.

use super::EventLoop;
use crate::inbox::Call;
use crate::pacing::Pause;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Instant;
use tarn_runtime::threads::die;

impl EventLoop {
    /// Returns when the next round should start.
    pub(super) fn sit_out(&mut self, Pause { at_least_until, sockets_from, at_most_until, is_between_steps }: Pause) {
        let EventLoop { process, driver, meter, .. } = self;
        meter.wait(at_least_until.max(at_most_until).saturating_duration_since(Instant::now()), || {
            let keep_pace = || std::thread::sleep(at_least_until.saturating_duration_since(Instant::now()));
            // A wait for another thread's news mostly outlasts the pace, and to sleep first would add a wake-up.
            if sockets_from <= at_least_until {
                keep_pace();
            }
            if sockets_from > Instant::now() {
                process.inbox.listen(Call::Work, |bell| await_any(bell.as_fd(), &[], sockets_from));
            }
            if at_most_until > Instant::now() {
                let mut sockets = driver.links.sockets(is_between_steps);
                sockets.push(driver.coordinators.sockets());
                let heeds = if is_between_steps { Call::Work } else { Call::Input };
                process.inbox.listen(heeds, |bell| await_any(bell.as_fd(), &sockets, at_most_until));
            }
            keep_pace();
        });
    }
}

/// Returns whether the bell has rung. Unlike `epoll_wait`, this keeps a deadline to well within a millisecond.
fn await_any(bell: BorrowedFd, sockets: &[BorrowedFd], deadline: Instant) -> bool {
    let mut sources = Vec::from_iter([&bell].into_iter().chain(sockets).map(|fd| PollFd::new(fd, PollFlags::IN)));
    let timeout = deadline.saturating_duration_since(Instant::now()).try_into().expect("a pause is short");
    match poll(&mut sources, Some(&timeout)) {
        Ok(_) | Err(Errno::INTR) => !sources[0].revents().is_empty(),
        Err(error) => die(error),
    }
}

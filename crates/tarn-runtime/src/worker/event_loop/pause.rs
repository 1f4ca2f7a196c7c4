//! How the event loop sleeps between rounds.

use super::EventLoop;
use crate::threads::die;
use crate::worker::pacing::{Attends, Pause};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Instant;

/// With more than this, a wake-up for each would cost more than all the worker's rounds.
const AWAITED_SOCKETS_MAX: usize = 14;

impl EventLoop {
    /// Returns when the next round should start. `sockets` is readable if any link has news.
    pub(super) fn sit_out(&mut self, pause: Pause, sockets: BorrowedFd) {
        let EventLoop { process, driver, meter, .. } = self;
        let (Pause { until, heeds, attends }, now) = (pause, Instant::now());
        if now >= until {
            return;
        }
        let attend_to_all_from = |from: Instant, mut meanwhile: Vec<PollFd>| {
            let is_over = now < from && (await_any(&mut meanwhile, from.min(until)) || from >= until);
            if !is_over {
                process.inbox.listen(heeds, |bell| await_bell(&mut [bell.as_fd(), sockets].map(readable), until));
            }
        };
        meter.wait(until - now, || match attends {
            Attends::AllFrom(from) => attend_to_all_from(from, Vec::new()),
            Attends::AwaitedUntil(from) => {
                let awaited = Vec::from_iter(driver.links.awaited_sockets().map(readable));
                attend_to_all_from(from, if awaited.len() <= AWAITED_SOCKETS_MAX { awaited } else { Vec::new() })
            }
            Attends::Peers { any, all } => process.inbox.listen(heeds, |bell| {
                let any = [bell.as_fd()].into_iter().chain(driver.links.sockets_from(&any)).map(readable).collect();
                await_bell_or_all(any, driver.links.sockets_from(&all).map(readable).collect(), until)
            }),
        });
    }
}

/// Waits for `any` source, of which the bell is the first, or else for `all` the others. Returns whether the bell rang.
fn await_bell_or_all<'a>(mut any: Vec<PollFd<'a>>, mut all: Vec<PollFd<'a>>, deadline: Instant) -> bool {
    // Watching one of them at a time, it sleeps through most of their packets.
    while let Some(next) = all.pop() {
        any.push(next);
        let is_in_time = await_any(&mut any, deadline);
        any.pop();
        if !all.is_empty() {
            await_any(&mut all, Instant::now());
            all.retain(|source| !is_ready(source));
        }
        if !is_in_time || all.is_empty() || any.iter().any(is_ready) {
            return is_ready(&any[0]);
        }
    }
    await_bell(&mut any, deadline)
}

/// Waits for any source, of which the bell is the first. Returns whether it rang.
fn await_bell(sources: &mut [PollFd], deadline: Instant) -> bool {
    await_any(sources, deadline) && is_ready(&sources[0])
}

fn is_ready(source: &PollFd) -> bool {
    !source.revents().is_empty()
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

//! Judging each request by its own age.
//!
//! An answer may be overdue because the broker is slow, and then any other attempt would only queue behind the first. Or
//! the connection may be at fault, and then nothing is gained by waiting. The two are told apart like this:
//!
//! | what has happened | what shows it | what is done |
//! | --- | --- | --- |
//! | The broker has closed the connection, and word of that was lost | A [prod](Vigil::prods) is answered with a reset | The request fails |
//! | Packets were lost, and the kernel's retries are by now far apart | The socket says so, and the broker answers a later request | The request fails |
//! | Something on the way has swallowed the request | The broker answers a later one of its kind, or returns after it was lost | A read is sent again, and the first answer counts |
//! | The broker is slow or frozen | None of those | The request has its whole timeout |
//!
//! `journal/overdue-requests.md` has the reasons.

use super::peer::Peer;
use crate::lost_packets::TcpInfo;
use std::os::fd::RawFd;
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until};

const LOOK_INTERVAL: Duration = Duration::from_millis(50);
const PROD_INTERVAL_MIN: Duration = Duration::from_millis(100);
/// The kernel retries after 0.2, 0.6 and 1.4 s. Once the second has failed, a new connection is quicker than the third.
const RETRIES_IN_VAIN: u8 = 2;

/// The wait for one answer.
#[derive(Clone, Copy)]
pub struct Vigil<'a> {
    peer: &'a Peer,
    /// A sound broker has answered by then.
    due: Instant,
}

impl<'a> Vigil<'a> {
    /// For a request that is sent now, and should take no longer than this.
    pub fn new(peer: &'a Peer, time: Duration) -> Vigil<'a> {
        Vigil { peer, due: Instant::now() + time }
    }

    /// The times at which to send a byte. A connection on which nothing is sent cannot show that it is dead or cut off, and
    /// TCP's own keepalive waits for a second at least.
    pub fn prods(self) -> impl Iterator<Item = Instant> + use<> {
        let next = move |at: &Instant| Some(*at + PROD_INTERVAL_MIN.max((*at - self.due) / 4));
        std::iter::successors(Some(self.due), next)
    }

    /// Returns once this socket has been cut off for a while, and its broker can be reached again.
    pub async fn await_healed_cut(self, socket: RawFd) {
        sleep_until(self.due).await;
        // A retry that has only just been sent may yet be acknowledged.
        let mut looks_in_vain = 0;
        while looks_in_vain < 2 {
            sleep(LOOK_INTERVAL).await;
            looks_in_vain = if TcpInfo::of(socket).retries() >= RETRIES_IN_VAIN { looks_in_vain + 1 } else { 0 };
        }
        // Even if this end's bytes get through first, the broker's retries of its answer may be as far apart.
        let cut_at = Instant::now();
        while !self.peer.has_answered_since(cut_at, None) {
            sleep(LOOK_INTERVAL).await;
        }
    }

    /// Makes an attempt that does no harm if it is made twice. It is made again, beside the first, once the broker has
    /// answered a later request: one with this key, or else any.
    pub async fn hedge<T, E, F: Future<Output = Result<T, E>>>(
        self,
        key: Option<i16>,
        attempt: impl Fn() -> F,
    ) -> Result<T, E> {
        let second = async {
            sleep_until(self.due).await;
            while !self.peer.has_answered_since(self.due, key) && !self.peer.has_returned_since(self.due) {
                sleep(LOOK_INTERVAL).await;
            }
            // The first answer may be just behind.
            sleep(LOOK_INTERVAL).await;
            // Boxed because it is rare, and would double the size of every request's future.
            match Box::pin(attempt()).await {
                Ok(answer) => answer,
                Err(_) => std::future::pending().await,
            }
        };
        tokio::select! {
            biased;
            outcome = attempt() => outcome,
            answer = second => Ok(answer),
        }
    }
}

//! Calls that ask etcd the same thing share a request.
//!
//! In a start or a rollback every task reads at once, and while etcd is late each read is made again, at every member, and each
//! worker greets it too. etcd finishes the requests that have been given up, so under that load it answers none in time, for good.

use super::wire::Response;
use crate::Result;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, WeakShared};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

/// While etcd is late, all workers together repeat one question no more often than this.
const SPACING: Duration = Duration::from_millis(4);

type Answer = BoxFuture<'static, Result<Response>>;

pub struct SharedReads {
    /// The latest round of each question, and when it was sent.
    rounds: Mutex<HashMap<String, (WeakShared<Answer>, SentAt)>>,
    /// How long a round waits for the one before it, which may have been lost.
    patience: Duration,
}

type SentAt = Arc<OnceLock<Instant>>;

impl SharedReads {
    /// `tries` is how many requests it makes when each of the job's workers asks every member.
    pub fn new(tries: u32, [least, most]: [Duration; 2]) -> SharedReads {
        SharedReads { rounds: Mutex::default(), patience: (SPACING * tries).clamp(least, most) }
    }

    /// Gives the answer to a request that is sent after this call, so reads stay linearizable. Any of its callers drives a round.
    pub fn read(
        &self,
        question: String,
        ask: impl Future<Output = Result<Response>> + Send + 'static,
    ) -> Shared<Answer> {
        let mut rounds = self.rounds.lock();
        rounds.retain(|_, (round, _)| round.upgrade().is_some());
        let last = rounds.get(&question).and_then(|(round, sent_at)| Some((round.upgrade()?, sent_at.get().copied())));
        let before = match last {
            Some((unsent, None)) => return unsent,
            Some((round, Some(sent_at))) => Some((round, sent_at + self.patience)),
            None => None,
        };
        let sent_at = SentAt::default();
        let noted = sent_at.clone();
        let round = async move {
            if let Some((before, deadline)) = before {
                drop(timeout_at(deadline, before).await);
            }
            noted.get_or_init(Instant::now);
            ask.await
        };
        let round = round.boxed().shared();
        rounds.insert(question, (round.downgrade().expect("it has not been polled"), sent_at));
        round
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::poll;
    use std::future::pending;
    use tokio::sync::oneshot;

    const HOUR: Duration = Duration::from_secs(3600);

    async fn answer(token: &str) -> Result<Response> {
        Ok(Response { token: token.to_owned(), ..Response::default() })
    }

    #[tokio::test]
    async fn calls_that_come_while_a_request_is_out_share_the_next_even_if_its_maker_gives_up() {
        let (reads, (release, released)) = (SharedReads::new(1, [HOUR; 2]), oneshot::channel::<()>());
        let mut first = reads.read("q".into(), released.then(|_| answer("old")));
        assert!(poll!(&mut first).is_pending());
        let (second, mut third) = (reads.read("q".into(), answer("new")), reads.read("q".into(), answer("unasked")));
        assert!(poll!(&mut third).is_pending());
        assert_eq!(reads.read("other".into(), answer("other")).await.unwrap().token, "other");
        drop((second, release));
        assert_eq!([third.await.unwrap().token, first.await.unwrap().token], ["new", "old"]);
    }

    #[tokio::test]
    async fn a_request_that_is_lost_does_not_hold_the_next_up_for_good() {
        let reads = SharedReads::new(1, [Duration::from_millis(1); 2]);
        let mut lost = reads.read("q".into(), pending());
        assert!(poll!(&mut lost).is_pending());
        assert_eq!(reads.read("q".into(), answer("new")).await.unwrap().token, "new");
    }
}

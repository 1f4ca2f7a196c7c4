//! How long a partition has had nothing to read.
//!
//! Only its store can say so. While that does not answer, the partition may have any backlog, and its producers may be
//! held up too. If that time counted, the watermark would pass records that are in order. For the same reason no time
//! counts while an open transaction keeps messages from being read.
//!
//! An answer may have been on its way for any time, so it shows only that the partition was quiet when it was *asked*. The
//! partition is idle for a [`LEASE`] from then, and [every source's watermark waits](super::delay) for longer than that.

use std::sync::Arc;
use std::time::Duration;
use tarn_connectors::{Batch, Reader, Result};
use tarn_threads::Mutex;
use tokio::time::Instant;

/// A healthy store answers well within this, so one answer vouches for no more.
pub(super) const ANSWER_TIME_MAX: Duration = Duration::from_secs(1);
/// A store holds each question for half a second, so it takes a second from one question to the answer to the next.
pub(super) const LEASE: Duration = Duration::from_millis(1500);

/// What the store's last answers have said of a partition.
#[derive(Clone, Default)]
pub(crate) struct Quiet(Arc<Mutex<Answers>>);

#[derive(Clone, Copy, Default, PartialEq)]
enum Answers {
    /// The last had messages or was an error, or there has been none.
    #[default]
    Other,
    /// With when the last was asked for, and when it came.
    NothingMoreFor(Duration, [Instant; 2]),
    HeldByTransaction,
}

impl Quiet {
    /// Waits for the reader's next answer, and counts it.
    pub async fn poll(&self, reader: &mut dyn Reader) -> Result<Option<Batch>> {
        let asked_at = Instant::now();
        let (outcome, mut answers) = (reader.poll().await, self.0.lock());
        let (waited, times) = (asked_at.elapsed().min(ANSWER_TIME_MAX), [asked_at, Instant::now()]);
        *answers = match (&outcome, *answers) {
            (Ok(_), _) if reader.is_held_by_transaction() => Answers::HeldByTransaction,
            (Ok(None), Answers::NothingMoreFor(before, _)) => Answers::NothingMoreFor(before + waited, times),
            (Ok(None), _) => Answers::NothingMoreFor(waited, times),
            _ => Answers::Other,
        };
        outcome
    }

    /// A reader may try a silent store for long before it says so, and the partition may have woken meanwhile.
    pub fn has_lasted(&self, time: Duration) -> bool {
        matches!(*self.0.lock(), Answers::NothingMoreFor(quiet, [_, at]) if quiet >= time && at.elapsed() < ANSWER_TIME_MAX)
    }

    /// Whether it has lasted for `time`, by the answer to a question whose lease has not ended. If so, when that was asked.
    pub fn leased_at(&self, time: Duration) -> Option<std::time::Instant> {
        let Answers::NothingMoreFor(quiet, [asked_at, _]) = *self.0.lock() else { return None };
        (quiet >= time && asked_at.elapsed() < LEASE).then(|| asked_at.into_std())
    }

    pub fn is_held_by_transaction(&self) -> bool {
        *self.0.lock() == Answers::HeldByTransaction
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::pin::Pin;
    use tokio::sync::mpsc;

    struct Store(mpsc::UnboundedReceiver<Option<Batch>>);

    impl Reader for Store {
        fn poll<'a: 'b, 'b>(&'a mut self) -> Pin<Box<dyn Future<Output = Result<Option<Batch>>> + Send + 'b>> {
            Box::pin(async { Ok(self.0.recv().await.expect("the test goes on")) })
        }
    }

    /// It never has anything to read, and says whether a transaction is the reason.
    struct Empty(bool);

    impl Reader for Empty {
        fn poll<'a: 'b, 'b>(&'a mut self) -> Pin<Box<dyn Future<Output = Result<Option<Batch>>> + Send + 'b>> {
            Box::pin(async { Ok(None) })
        }

        fn is_held_by_transaction(&self) -> bool {
            self.0
        }
    }

    #[tokio::test]
    async fn a_partition_is_not_quiet_while_a_transaction_is_open_in_it() {
        let quiet = Quiet::default();
        for is_open in [false, true, true, false] {
            quiet.poll(&mut Empty(is_open)).await.unwrap();
            assert_eq!((quiet.has_lasted(Duration::ZERO), quiet.is_held_by_transaction()), (!is_open, is_open));
        }
    }

    #[tokio::test]
    async fn a_store_that_stands_still_makes_no_partition_quiet() {
        let ((store, answers), quiet, wait) = (mpsc::unbounded_channel(), Quiet::default(), ANSWER_TIME_MAX * 3 / 2);
        let mut reader = Store(answers);
        let mut next = std::pin::pin!(async {
            while quiet.poll(&mut reader).await?.is_none() {}
            Ok::<_, tarn_connectors::Error>(())
        });
        assert!(tokio::time::timeout(wait, &mut next).await.is_err() && !quiet.has_lasted(Duration::ZERO));

        store.send(None).unwrap();
        assert!(tokio::time::timeout(Duration::ZERO, &mut next).await.is_err());
        assert!(quiet.has_lasted(ANSWER_TIME_MAX) && !quiet.has_lasted(wait));
        assert_eq!(quiet.leased_at(Duration::ZERO), None, "the answer may be as old as its question");
        // Nor does it leave one quiet.
        assert!(tokio::time::timeout(wait, &mut next).await.is_err() && !quiet.has_lasted(Duration::ZERO));

        store.send(Some(Batch::default())).unwrap();
        assert!(next.await.is_ok() && !quiet.has_lasted(Duration::ZERO));
    }
}

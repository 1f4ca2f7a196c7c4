//! How long a partition has had nothing to read.
//!
//! Only its store can say so. While that does not answer, the partition may have any backlog, and its producers may be
//! held up too. If that time counted, the watermark would pass records that are in order.

use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;
use tarn_connectors::{Batch, Reader, Result};
use tokio::time::Instant;

/// A healthy store answers well within this, so one answer vouches for no more.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(1);

/// For how long the store has kept answering that it has nothing more, if that was its last answer.
#[derive(Clone, Default)]
pub(crate) struct Quiet(Arc<Mutex<Option<Duration>>>);

impl Quiet {
    /// Waits for the reader's next answer, and counts it.
    pub async fn poll(&self, reader: &mut dyn Reader) -> Result<Option<Batch>> {
        let asked_at = Instant::now();
        let (outcome, mut quiet) = (reader.poll().await, self.0.lock());
        let longer = quiet.unwrap_or_default() + asked_at.elapsed().min(ANSWER_TIME_MAX);
        *quiet = matches!(outcome, Ok(None)).then_some(longer);
        outcome
    }

    pub fn has_lasted(&self, time: Duration) -> bool {
        self.0.lock().is_some_and(|quiet| quiet >= time)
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

        store.send(Some(Batch::default())).unwrap();
        assert!(next.await.is_ok() && !quiet.has_lasted(Duration::ZERO));
    }
}

//! Keeping a replaced writer out of a partition that has been emptied, and whose restarted broker has forgotten the fence.
//!
//! That takes a fence, a deletion and a restart, one after the other. So a batch may leave within a few seconds of any
//! moment at which one of the first two had not happened yet. Each of these shows such a moment:
//!
//! - The partition has accepted the writer's last batch.
//! - The partition still has that batch. Deletion goes from the start, so it still has any fence that followed.
//! - The bookmarks, which are never emptied, have accepted the writer's bookmark.
//!
//! The clock is read last when the connection is already open, and a connection does not outlive its broker. So it does
//! not matter how long the batch is held up after that.

use super::lease::Lease;
use crate::kafka::client::{Client, Deadline, Partition};
use crate::kafka::receipts::Receipt;
use crate::kafka::usage;
use crate::{Error, Result};
use parking_lot::Mutex;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

/// Less than a takeover, a deletion and a broker's restart take together.
const CLEARED_FOR: Duration = Duration::from_secs(3);
/// An answer this quick would be in time behind twice as many fetches.
const PROMPT_WITHIN: Duration = Duration::from_secs(1);
/// As long as a batch is tried, so that Kafka has time to replace a failed broker.
const PATIENCE: Duration = Duration::from_secs(30);

/// Until when a request that is sent now clears its writer, if Kafka's answer is the right one.
pub(super) fn deadline() -> Deadline {
    Deadline::after(CLEARED_FOR)
}

/// One batch's right to be sent, and sent again.
pub(super) struct Clearance {
    pub client: Arc<Client>,
    pub lease: Lease,
    pub partition: Partition,
    /// That of the batch before it.
    pub receipt: Option<Receipt>,
    /// At first, what that batch has earned.
    pub until: Mutex<Deadline>,
    pub by_bookmark: watch::Receiver<Deadline>,
}

impl Clearance {
    /// Waits until the batch may be sent, and says until when.
    pub async fn obtain(&self) -> Result<Option<Deadline>> {
        let mut asking = pin!(self.ask());
        if let Ok(outcome) = timeout(PATIENCE, &mut asking).await {
            return outcome.map(Some);
        }
        let _warning = usage::note_late_answers(&self.partition.topic.name);
        asking.await.map(Some)
    }

    /// Late answers are no reason to give up, since opening the sink again would ask far more of the same brokers.
    async fn ask(&self) -> Result<Deadline> {
        let (mut unanswered, mut by_bookmark, mut receipt) = (Duration::ZERO, self.by_bookmark.clone(), self.receipt);
        loop {
            self.lease.timestamp_ms()?;
            let cleared_until = *self.until.lock();
            if !cleared_until.has_passed() {
                return Ok(cleared_until);
            }
            // The receipt goes first, since a new batch's would hide that the last one has been lost.
            if let Some(last) = receipt {
                let turn = self.client.await_clearing_turn(&self.partition).await;
                let (asked_at, deadline) = (Instant::now(), deadline());
                let found = last.find(&self.client, &self.partition).await;
                unanswered = if found.is_ok() { Duration::ZERO } else { unanswered + asked_at.elapsed() };
                match (turn, &found) {
                    (Some(turn), Ok(Some(_))) if deadline.has_passed() => turn.note_late_answer(),
                    (Some(turn), Ok(_)) if asked_at.elapsed() < PROMPT_WITHIN => turn.note_prompt_answer(),
                    _ => {}
                }
                match found {
                    Ok(Some(_)) if deadline.has_passed() => {}
                    Ok(Some(_)) => *self.until.lock() = deadline,
                    Ok(None) => receipt = None,
                    Err(Error::Unavailable(_)) if unanswered < PATIENCE => {}
                    Err(error) => return Err(doubt(error)),
                }
            } else if let Ok(cleared) = timeout(CLEARED_FOR, by_bookmark.wait_for(|it| !it.has_passed())).await {
                *self.until.lock() = *cleared.map_err(|_| Error::Unavailable("a sink's writer has ended".into()))?;
            }
        }
    }
}

/// Only an open can tell whether the sink still has what Kafka has lost.
fn doubt(error: Error) -> Error {
    Error::Unavailable(error.to_string())
}

/// For a check of receipts that holds nothing up if Kafka cannot answer it.
pub(super) fn doubt_if_lost(checked: Result<()>) -> Result<()> {
    match checked {
        Err(lost @ Error::Fatal(_)) => Err(doubt(lost)),
        _ => Ok(()),
    }
}

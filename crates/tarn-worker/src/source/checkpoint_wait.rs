//! A source's waits for a checkpoint, which it asks the leader for.

use std::time::{Duration, Instant};
use tarn_protocol::Tick;
use tarn_protocol::worker::Offer;

/// A request is lost if the leader is.
const ASK_INTERVAL: Duration = Duration::from_millis(250);

/// A wait for a checkpoint that holds all that had happened when the wait began.
pub(crate) struct CheckpointWait {
    after: Tick,
    asked_at: Option<Instant>,
}

impl CheckpointWait {
    pub fn begin(offer: &Offer) -> CheckpointWait {
        CheckpointWait { after: offer.tick, asked_at: None }
    }

    pub fn is_over(&self, offer: &Offer) -> bool {
        offer.checkpoint > self.after
    }

    /// The tick to ask for a checkpoint after, if it is time to ask.
    pub fn take_request(&mut self) -> Option<Tick> {
        let is_due = self.asked_at.is_none_or(|at| at.elapsed() >= ASK_INTERVAL);
        is_due.then(|| self.asked_at = Some(Instant::now())).map(|()| self.after)
    }
}

/// Keeps a source from its turn until what has been loaded before it is in a checkpoint.
///
/// A load begins with the oldest messages, which retention may remove at any moment. A rollback could then not replay the
/// load, and so could not stand by any output that was made from it.
#[derive(Default)]
pub(crate) struct LoadGuard {
    /// The [`loaded`](tarn_protocol::Watermark::loaded) that a checkpoint is known to hold.
    saved: u8,
    /// A higher one, and the wait for that.
    saving: Option<(u8, CheckpointWait)>,
}

impl LoadGuard {
    /// How much of what has been `loaded` the source may act on.
    pub fn admit(&mut self, loaded: u8, offer: &Offer) -> u8 {
        if let Some((saved, _)) = self.saving.take_if(|(_, wait)| wait.is_over(offer)) {
            self.saved = saved;
        }
        if loaded > self.saved && self.saving.is_none() {
            self.saving = Some((loaded, CheckpointWait::begin(offer)));
        }
        loaded.min(self.saved)
    }

    pub fn is_waiting(&self) -> bool {
        self.saving.is_some()
    }

    pub fn take_request(&mut self) -> Option<Tick> {
        self.saving.as_mut()?.1.take_request()
    }
}

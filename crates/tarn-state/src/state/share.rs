//! Keeping only a share of a state's rows, without reading any.

use super::State;
use crate::error::Result;
use crate::snapshot::Snapshot;
use tarn_segments::Share;

impl State {
    /// Whether every row is in memory, so that [`retain`](State::retain) would read nothing.
    pub fn is_in_memory(&self) -> bool {
        self.holds_all()
    }

    /// Hides at once all that it holds outside `share`, which its folder must have a [sieve](crate::Folder::set_sieves) for.
    /// Folds then drop those rows, but only after its next checkpoint, which so has nearly the same files as the last.
    ///
    /// It blocks, ends the step, and [forgets](State::absorb) the changes.
    pub fn keep(&mut self, share: Share) -> Result<()> {
        self.cut(false);
        let pending = self.snapshot();
        self.sweeps.hurry();
        self.maintain_until(|state| !state.is_writing())?;
        // The cache has rows as they were before the sieve, and their patches would not fit those after it.
        let kept = State::open_cold(&self.account.pool, &Snapshot::new(&pending.take()?.view().keeping(share)?))?;
        kept.store.put_off_merges();
        *self = kept;
        Ok(())
    }
}

//! The runs that a promoted standby has written since a mark which it never followed.
//!
//! The checkpoint of that mark has the same rows as its older files, but in other files. Those, with these runs on top, are a
//! snapshot of which the checkpoint store has nearly all. The runs are held as they were written, since merges mix them with older ones.

use crate::state::Mark;
use std::sync::{Arc, Weak};
use tarn_segments::View;
use tarn_threads::Mutex;

/// See [`State::graft`](crate::State::graft). Dropping it lets the runs go.
#[derive(Clone, Default)]
pub struct Graft(Arc<Runs>);

/// A view that has only those runs. `None` if they cannot be told from older ones, or must not be used.
type Runs = Mutex<Option<View>>;

/// A store's end of a [`Graft`].
#[derive(Default)]
pub(super) struct Grafting {
    runs: Weak<Runs>,
    mark: Mark,
}

impl Grafting {
    /// The last `count` runs of `view` have been written since the mark.
    pub fn begin(graft: &Graft, mark: Mark, view: &View, count: usize) -> Grafting {
        *graft.0.lock() = Some(view.folder().empty_view().with_newest_runs_of(view, count).unloaded());
        Grafting { runs: Arc::downgrade(&graft.0), mark }
    }

    /// The store has been given the last run of `view`, which may be this `piece` of the backlog.
    pub fn add_run(&self, view: &View, piece: Option<u64>) {
        let is_since_mark = piece.is_none_or(|number| number >= self.mark.pieces);
        if let Some(runs) = self.runs.upgrade().filter(|_| is_since_mark) {
            runs.lock().iter_mut().for_each(|runs| *runs = runs.with_newest_runs_of(view, 1).unloaded());
        }
    }

    pub fn runs(&self) -> Option<View> {
        self.runs.upgrade()?.lock().clone()
    }

    /// Lets the runs go, and gives them.
    pub fn end(&mut self) -> Option<View> {
        std::mem::take(self).runs.upgrade()?.lock().take()
    }
}

//! Replacing all of a primary's files. Files never change, so that is the only way to take a deleted row off the disk.

use super::State;
use crate::store::{Job, Purge};
use crate::sweep::Kind;
use crate::{Chore, Name};

impl State {
    /// Starts replacing its files, in the background, by files that have no trace of the rows that are deleted or overwritten
    /// by now. Only for a primary. Ends the step.
    pub fn purge(&mut self) -> Purge {
        self.end_step();
        self.leads = true;
        self.store.set_leads(true);
        let purge = Purge::default();
        self.start_sweep(Kind::Changed, Some(Chore::Checkpoint));
        self.sweeps.submit(&self.store, Job::Purge(purge.clone()));
        purge
    }

    /// Carries a purge on, and gives whether it is done. From then on no snapshot has an old file. Ends the step.
    pub fn poll_purge(&mut self, purge: &Purge) -> bool {
        self.end_step();
        // Only a spilled state's store folds.
        if !self.sweeps.is_spilled && !self.is_writing() && !purge.is_done() {
            self.start_sweep(Kind::Rewrite { has_news: true }, Some(Chore::Checkpoint));
        }
        purge.is_done()
    }

    /// Lets go of the files that it holds only for workers that may return. Those are then sent whole files.
    pub fn clear_trail(&self) {
        self.store.clear_trail();
    }

    /// The files that its rows are in.
    pub fn files(&self) -> Vec<Name> {
        self.store.view().0.segments().iter().map(|file| file.info().name).collect()
    }
}

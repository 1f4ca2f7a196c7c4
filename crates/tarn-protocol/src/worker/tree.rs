//! A worker's place in the tree by which ticks come down and reports go up.
//!
//! The tree only makes them quicker. Every worker still sends the coordinator its own report as a heartbeat, and is
//! sent a tick directly now and then, so a head that fails slows its row down and does nothing worse.

use super::Driver;
use crate::message::{Beat, Message, ProgressReport};
use crate::{Assignment, Epoch, Tick, WorkerId};
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct Tree {
    epoch: Epoch,
    /// The head of this worker's row, if that is another worker, and what it was last told.
    head: Option<(WorkerId, ProgressReport)>,
    /// If this worker is the head: the rest of its row, with what each has said.
    row: BTreeMap<WorkerId, ProgressReport>,
    /// The last tick and frontier that the row was told.
    passed_down: (Tick, Tick),
}

impl Tree {
    pub fn new(assignment: &Assignment, me: WorkerId) -> Tree {
        let mut tree = Tree { epoch: assignment.epoch, ..Tree::default() };
        match assignment.grid.rows().find(|row| assignment.grid.tree && row.contains(&me)).as_deref() {
            Some([head, rest @ ..]) if *head == me => {
                tree.row.extend(rest.iter().map(|id| (*id, ProgressReport::default())))
            }
            Some([head, ..]) => tree.head = Some((*head, ProgressReport::default())),
            _ => {}
        }
        tree
    }

    pub fn has_head(&self) -> bool {
        self.head.is_some()
    }

    pub fn pass_down(&mut self, driver: &mut dyn Driver, beat: &Beat) {
        if (beat.tick, beat.frontier) > self.passed_down {
            self.passed_down = (beat.tick, beat.frontier);
            self.row.keys().for_each(|worker| driver.send(*worker, Message::Beat(Box::new(beat.clone()))));
        }
    }

    pub fn pass_up(&mut self, driver: &mut dyn Driver, standing: ProgressReport) {
        if let Some((head, told)) = self.head.as_mut().filter(|(_, told)| *told != standing) {
            *told = standing.clone();
            driver.send(*head, Message::ProgressReport(self.epoch, standing));
        }
    }

    pub fn on_standing(&mut self, worker: WorkerId, epoch: Epoch, standing: ProgressReport) {
        if let Some(known) = self.row.get_mut(&worker).filter(|_| epoch == self.epoch) {
            *known = standing;
        }
    }

    /// What holds for all the rest of the row.
    pub fn row_standing(&self) -> Option<ProgressReport> {
        self.row.values().cloned().reduce(ProgressReport::lower)
    }
}

//! Rule 5: a task records a cut as its clock passes the cut's tick, with no barrier and no word from its neighbours.

use super::standbys::Standbys;
use super::{Phase, Primary};
use crate::cut::{Cut, Piece, Tail};
use crate::worker::Cx;
use crate::{Course, Mark, Safeguard, Tick, wire};
use bytes::Bytes;
use std::collections::VecDeque;

#[derive(Default)]
pub(super) struct Cuts {
    /// Those that may yet complete, oldest first.
    recorded: VecDeque<Recorded>,
    /// Where each tail ended in the last cut that the standbys were sent.
    sent_ends: Vec<u64>,
    /// Those whose snapshots the driver keeps.
    snapshots: Vec<Tick>,
    /// The latest checkpoint whose part is in the object store.
    pub uploaded: Tick,
    /// The latest cut at which the job was stopping, and the task had nothing in flight.
    pub rested: Tick,
}

/// What can go once a cut is complete, and how to tell that the standbys hold it.
struct Recorded {
    tick: Tick,
    offset: u64,
    tail_firsts: Vec<u64>,
    pieces_end: u64,
}

impl Cuts {
    pub fn none_recorded(&self) -> bool {
        self.recorded.is_empty()
    }

    /// The latest cut that is not known to be complete and that every listed standby holds.
    pub fn held_by(&self, standbys: &Standbys) -> Tick {
        self.recorded.iter().rfind(|cut| standbys.hold(cut.pieces_end)).map_or(Tick::ZERO, |cut| cut.tick)
    }
}

impl Primary {
    /// Moves the clock on to `tick`, first recording the cut that lies between, if one does.
    pub(super) fn advance(&mut self, cx: &mut Cx, tick: Tick) -> Result<(), String> {
        assert!(matches!(self.phase, Phase::Live), "a task takes no cut while it replays");
        // A cut of an earlier epoch that this task has not recorded can never complete.
        if let Some(cut) = tick.cut().filter(|cut| *cut > self.clock && cut.epoch == cx.assignment().epoch) {
            self.record_cut(cx, cut)?;
        }
        self.clock = self.clock.max(tick);
        Ok(())
    }

    /// Sends changes ahead of their cut, so that they do not pile up here when cuts are far apart. A standby that is
    /// not being fed yet will find them in its snapshot.
    pub(super) fn feed_early_changes(&mut self, cx: &mut Cx) {
        let chunks = cx.driver.early_changes(self.role);
        if self.standbys.any_fed() {
            chunks.into_iter().for_each(|chunk| self.standbys.push(Piece::Changes(chunk)));
        }
    }

    fn record_cut(&mut self, cx: &mut Cx, tick: Tick) -> Result<(), String> {
        let changed = cx.driver.cut(self.role, self.standbys.any_fed())?;
        changed.chunks.into_iter().for_each(|chunk| self.standbys.push(Piece::Changes(chunk)));
        // A new standby's snapshot has those changes in it already, but it knows no earlier tail.
        let seeds = self.standbys.start_feeding(tick);
        if seeds {
            self.cuts.sent_ends.clear();
        }
        let cut = self.describe(cx, tick, changed.memo, &self.cuts.sent_ends);
        if cx.progress().course == Course::Stopping && self.is_at_rest(cx, &cut) {
            self.cuts.rested = tick;
        }
        if cx.placement(self.role.task).is_trading() {
            self.standstill.add(self.describe(cx, tick, cut.memo.clone(), &[]));
        }
        if seeds || tick.is_checkpoint() {
            cx.driver.keep_snapshot(self.role, tick);
            self.cuts.snapshots.push(tick);
        }
        if tick.is_checkpoint() {
            // The upload need not wait for the cut to complete: the coordinator waits for both.
            cx.driver.upload(self.role, tick, wire::encode(&self.describe(cx, tick, cut.memo.clone(), &[])));
            self.release_snapshots(cx);
        }
        let tail_firsts = cut.tails.iter().map(|tail| tail.first).collect();
        if self.standbys.any_fed() {
            self.cuts.sent_ends = cut.tails.iter().map(|tail| tail.end).collect();
            cut.into_pieces(cx.config().limits.message_bytes).into_iter().for_each(|piece| self.standbys.push(piece));
        }
        let pieces_end = self.standbys.pieces_end();
        self.cuts.recorded.push_back(Recorded { tick, offset: self.offset, tail_firsts, pieces_end });
        Ok(())
    }

    /// If this holds for every task at one cut, no frame or answer is left to cause another step.
    fn is_at_rest(&self, cx: &mut Cx, cut: &Cut) -> bool {
        let is_passed_on = cut.tails.iter().all(|tail| tail.first == tail.end);
        is_passed_on && !cx.driver.awaits_answers(self.role) || !cx.config().keeps(Safeguard::RestBeforeStop)
    }

    /// The task as it is now, for a reader that has each tail up to its number in `known_ends`.
    fn describe(&self, cx: &Cx, tick: Tick, memo: Bytes, known_ends: &[u64]) -> Cut {
        let logs = self.outlets.logs().chain(self.sink.iter().map(|sink| (sink.log(), 0)));
        let tails = logs.enumerate().map(|(index, (log, consumed))| -> Tail {
            let first = if cx.config().keeps(Safeguard::InFlightTail) { consumed } else { log.end() };
            log.tail(first, known_ends.get(index).copied().unwrap_or(0))
        });
        let promised_us = self.promises.as_ref().map_or(0, |promises| promises.highest_us);
        Cut {
            tick,
            offset: self.offset,
            by: self.by,
            taken: self.inlets.taken(),
            tails: tails.collect(),
            promised_us,
            memo,
        }
    }

    /// Rule 6: once a cut is complete, drops the decisions before it and the frames before its tails.
    pub fn follow_progress(&mut self, cx: &mut Cx) {
        let complete = cx.progress().cut;
        self.standstill.drop_before(complete);
        while let Some(cut) = self.cuts.recorded.pop_front_if(|cut| cut.tick <= complete) {
            self.count_final(complete);
            self.log.drop_before(cut.offset);
            self.outlets.trim(cx, &cut.tail_firsts);
        }
        while self.cuts.recorded.pop_front_if(|cut| cut.tick.epoch < cx.assignment().epoch).is_some() {
            cx.driver.mark(self.role.task, Mark::CutAbandoned);
        }
    }

    /// Lets go of the snapshots that no joining standby needs.
    pub(super) fn release_snapshots(&mut self, cx: &mut Cx) {
        for cut in self.cuts.snapshots.extract_if(.., |cut| !self.standbys.needs_snapshot(*cut)) {
            cx.driver.release_snapshot(self.role, cut);
        }
    }
}

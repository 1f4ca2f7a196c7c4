//! Rule 5: a task records a cut as its clock passes the cut's tick, with no barrier and no word from its neighbours.

use super::standbys::Standbys;
use super::tails::Tails;
use super::{Phase, Primary};
use crate::background::Chore;
use crate::cut::{Cut, Piece, Revision, Tail};
use crate::replica::Cx;
use crate::{Halt, JobPhase, Safeguard, Tick, TraceEvent, wire};
use bytes::Bytes;
use std::collections::VecDeque;
use std::ops::Range;

#[derive(Default)]
pub(super) struct Cuts {
    /// Those that may yet complete, oldest first.
    recorded: VecDeque<Recorded>,
    /// Where each tail started and ended in the last cut. It is empty if the next must be described in full.
    sent: Vec<Range<u64>>,
    pub tails: Tails,
    /// Those whose snapshots the driver keeps.
    snapshots: Vec<Tick>,
    /// The clock when it last sent changes ahead of their cut, until a later cut is complete.
    fed_early_at: Option<Tick>,
    /// Whether the next would let a standby get on with joining, and is too far off to be waited for.
    pub is_wanted: bool,
    /// The latest cut at which the job was stopping, and the task had nothing in flight.
    pub rested: Tick,
}

/// What can go once a cut is complete, and how to tell that the standbys hold it.
struct Recorded {
    tick: Tick,
    offset: u64,
    /// For each channel whose tail it has moved.
    tail_firsts: Vec<(usize, u64)>,
    /// It is beyond all pieces until its description has joined them.
    pieces_end: u64,
}

impl Cuts {
    pub fn none_recorded(&self) -> bool {
        self.recorded.is_empty()
    }

    /// Whether the standbys keep changes that were sent ahead of a cut, and that only a complete one frees.
    pub fn has_fed_early(&self) -> bool {
        self.fed_early_at.is_some()
    }

    /// The latest cut that is not known to be complete and that every listed standby holds.
    pub fn held_by(&self, standbys: &Standbys) -> Tick {
        self.recorded.iter().rfind(|cut| standbys.hold(cut.pieces_end)).map_or(Tick::ZERO, |cut| cut.tick)
    }
}

impl Primary {
    /// Moves the clock on to `tick`, first recording the cut that lies between, if one does.
    pub(super) fn advance(&mut self, cx: &mut Cx, tick: Tick) -> Result<(), Halt> {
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
        if self.standbys.any_fed() && !chunks.is_empty() {
            self.send_held_cut(cx);
            self.cuts.fed_early_at = Some(self.clock);
            chunks.into_iter().for_each(|chunk| self.standbys.push(Piece::Changes(chunk)));
        }
    }

    /// Where cuts are frequent anyway, standbys that join one after another share them.
    pub(super) fn review_joining(&mut self, cx: &mut Cx) {
        self.cuts.is_wanted = cx.config().cut_interval > cx.config().silence && self.standbys.await_cut();
    }

    fn record_cut(&mut self, cx: &mut Cx, tick: Tick) -> Result<(), Halt> {
        self.send_held_cut(cx);
        let changed = cx.driver.cut(self.role, self.standbys.any_fed())?;
        changed.chunks.into_iter().for_each(|chunk| self.standbys.push(Piece::Changes(chunk)));
        self.cuts.is_wanted = false;
        self.standbys.start_feeding(tick);
        // A new standby's state has those changes in it already, but it knows no earlier tail.
        let seeds = self.standbys.needs_snapshot(tick);
        if seeds {
            self.cuts.sent.clear();
        }
        let cut = self.describe_changes(cx, tick, changed.meta);
        if cx.progress().phase == JobPhase::Stopping && self.is_at_rest(cx) {
            self.cuts.rested = tick;
        }
        if cx.placement(self.role.task).is_trading() {
            self.standstill.add(self.describe(cx, &cut));
        }
        if seeds || tick.is_checkpoint() {
            cx.driver.keep_snapshot(self.role, tick, if seeds { Chore::Rebuild } else { Chore::Checkpoint });
            self.cuts.snapshots.push(tick);
        }
        if tick.is_checkpoint() {
            cx.driver.upload(self.role, tick, wire::encode(&self.describe(cx, &cut)));
            cx.post.uploads.add(cx.driver, &cx.shared.config, &cx.shared.record.progress, self.role.task, tick);
            self.release_snapshots(cx);
        }
        let of_channels = cut.tails.iter().filter(|(place, _)| *place < self.outputs.len());
        let tail_firsts = of_channels.map(|(channel, tail)| (*channel, tail.first)).collect();
        self.cuts.recorded.push_back(Recorded { tick, offset: self.offset, tail_firsts, pieces_end: u64::MAX });
        self.tell_counts(cx, &cut);
        self.send_when_exact(cx, cut);
        Ok(())
    }

    /// Ends the pieces of the last cut.
    pub(super) fn send_description(&mut self, cx: &Cx, cut: Revision) {
        cut.tails.iter().for_each(|(place, tail)| self.cuts.sent[*place] = tail.first..tail.end);
        let recorded = self.cuts.recorded.back_mut().filter(|recorded| recorded.tick == cut.tick);
        if self.standbys.any_fed() {
            cut.into_pieces(cx.config().limits.message_bytes).into_iter().for_each(|piece| self.standbys.push(piece));
        }
        recorded.into_iter().for_each(|recorded| recorded.pieces_end = self.standbys.pieces_end());
    }

    /// If this holds for every task at one cut, no frame or answer is left to cause another step.
    fn is_at_rest(&self, cx: &mut Cx) -> bool {
        let mut tails = (0..self.tail_count()).map(|place| self.tail(cx, place, u64::MAX));
        let is_passed_on = tails.all(|tail| tail.first == tail.end) && self.sink.iter().all(|sink| sink.is_closed());
        is_passed_on && !cx.driver.awaits_answers(self.role) || !cx.config().keeps(Safeguard::RestBeforeStop)
    }

    /// The task as it is now, for a reader that has the last cut.
    fn describe_changes(&mut self, cx: &Cx, tick: Tick, meta: Bytes) -> Revision {
        let (in_full, tail_count) = (self.cuts.sent.is_empty(), self.tail_count());
        self.cuts.sent.resize(tail_count, 0..0);
        let places = self.outputs.take_uncut(in_full).into_iter().chain(self.outputs.len()..tail_count);
        let tail_at = |place: usize| match self.tail(cx, place, self.cuts.sent[place].end) {
            // The last cut's tail was shortened by frames that are still not known to be consumed.
            tail if tail.first < self.cuts.sent[place].start => self.tail(cx, place, 0),
            tail => tail,
        };
        let tails = places.map(|place| (place, tail_at(place))).collect();
        let promised = self.promises.as_ref().map(|promises| promises.promised).unwrap_or_default();
        Cut { tick, offset: self.offset, by: self.by, taken: self.inputs.take_uncut(in_full), tails, promised, meta }
    }

    /// The cut that has just been described, for a reader that has nothing.
    fn describe(&self, cx: &Cx, &Cut { tick, offset, by, promised, ref meta, .. }: &Revision) -> Cut {
        let tails = (0..self.tail_count()).map(|place| self.tail(cx, place, 0)).collect();
        Cut { tick, offset, by, taken: self.inputs.taken(), tails, promised, meta: meta.clone() }
    }

    fn tail_count(&self) -> usize {
        self.outputs.len() + usize::from(self.sink.is_some())
    }

    /// A channel's tail, or after those the sink's, for a reader that has it up to `known_end`.
    fn tail(&self, cx: &Cx, place: usize, known_end: u64) -> Tail {
        let of_sink = self.sink.as_ref().filter(|_| place == self.outputs.len()).map(|sink| (sink.log(), 0));
        let (log, consumed) = of_sink.unwrap_or_else(|| self.outputs.log(place));
        log.tail(if cx.config().keeps(Safeguard::InFlightTail) { consumed } else { log.end() }, known_end)
    }

    /// Rule 6: once a cut is complete, drops the decisions before it and the frames before its tails.
    pub fn follow_progress(&mut self, cx: &mut Cx) {
        let complete = cx.progress().cut;
        self.standstill.drop_before(complete);
        self.cuts.fed_early_at.take_if(|at| *at < complete);
        while let Some(cut) = self.cuts.recorded.pop_front_if(|cut| cut.tick <= complete) {
            self.count_final(complete);
            self.log.drop_before(cut.offset);
            self.outputs.trim(cx, &cut.tail_firsts);
        }
        while let Some(cut) = self.cuts.recorded.pop_front_if(|cut| cut.tick.epoch < cx.assignment().epoch) {
            self.outputs.cut_again(&cut.tail_firsts);
            cx.driver.mark(self.role.task, TraceEvent::CutAbandoned);
        }
    }

    /// Lets go of the snapshots that no joining standby needs.
    pub(super) fn release_snapshots(&mut self, cx: &mut Cx) {
        for cut in self.cuts.snapshots.extract_if(.., |cut| !self.standbys.needs_snapshot(*cut)) {
            cx.driver.release_snapshot(self.role, cut);
        }
    }
}

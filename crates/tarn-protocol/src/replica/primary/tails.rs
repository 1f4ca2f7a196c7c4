//! Rule 5: exact tails. What a consumer had taken by a cut need not be in its producer's tail of that cut.
//!
//! Acknowledgements wait for finality, so when a cut is recorded, a busy channel's tail is mostly frames that do not cross it.
//! The producer asks the consumer of each long tail for its count, and holds the cut's description back until they have
//! answered. No message is repeated: a description that can wait no longer goes as it is.
//!
//! A count is true only of that very cut, which may yet be abandoned. So it frees no frame, and the next cut describes the
//! channel again.

use super::Primary;
use crate::cut::Revision;
use crate::message::{AtCut, Body};
use crate::replica::Cx;
use crate::{TaskId, Tick, TraceEvent};
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct Tails {
    /// The description that is held back, and the consumers that have yet to answer, each with the index of its tail there.
    held: Option<Revision>,
    awaited: BTreeMap<TaskId, usize>,
    /// The last cut that this task has recorded, and how many frames it had taken from each input by then.
    recorded: Tick,
    taken: Vec<u64>,
    /// The producers that have asked about a later one.
    askers: BTreeMap<TaskId, Tick>,
}

impl Primary {
    /// Answers the producers that wait for a cut which has just been recorded.
    pub(super) fn tell_counts(&mut self, cx: &mut Cx, cut: &Revision) {
        let tails = &mut self.cuts.tails;
        tails.recorded = cut.tick;
        for &(input, count) in &cut.taken {
            tails.taken.resize(tails.taken.len().max(input + 1), 0);
            tails.taken[input] = count;
        }
        for (producer, tick) in std::mem::take(&mut tails.askers) {
            self.on_at_cut(cx, producer, tick, AtCut::Ask);
        }
    }

    /// Gives the standbys the description of that cut, now or once its tails are exact.
    pub(super) fn send_when_exact(&mut self, cx: &mut Cx, cut: Revision) {
        assert!(self.cuts.tails.held.is_none(), "a cut's description goes before the next one's changes");
        let long_bytes = cx.config().limits.message_bytes / 4;
        for (index, (place, tail)) in cut.tails.iter().enumerate() {
            if *place < self.outputs.len() && tail.size_bytes() >= long_bytes && self.standbys.any_fed() {
                let consumer = self.outputs.consumer(*place);
                self.cuts.tails.awaited.insert(consumer, index);
                cx.tell(self.role.task, consumer, Body::AtCut(cut.tick, AtCut::Ask));
            }
        }
        self.cuts.tails.held = Some(cut);
        self.review_held_cut(cx);
    }

    pub(super) fn on_at_cut(&mut self, cx: &mut Cx, from: TaskId, tick: Tick, word: AtCut) {
        let tails = &mut self.cuts.tails;
        match word {
            AtCut::Ask if tick > tails.recorded => _ = tails.askers.insert(from, tick),
            AtCut::Ask => {
                if let Some(input) = self.inputs.input_from(from).filter(|_| tick == tails.recorded) {
                    cx.tell(self.role.task, from, Body::AtCut(tick, AtCut::Taken(tails.taken[input])));
                }
            }
            AtCut::Taken(count) => {
                if let Some(cut) = tails.held.as_mut().filter(|cut| cut.tick == tick)
                    && let Some(index) = tails.awaited.remove(&from)
                    && cut.tails[index].1.drop_before(count)
                {
                    cx.driver.mark(self.role.task, TraceEvent::TailShortened);
                    self.outputs.cut_again(&[(cut.tails[index].0, count)]);
                }
            }
        }
    }

    /// Once the frontier has passed a cut, its description is all that keeps it from being complete.
    pub(super) fn review_held_cut(&mut self, cx: &mut Cx) {
        let Tails { held: Some(cut), awaited, .. } = &self.cuts.tails else { return };
        if awaited.is_empty() || cut.tick <= cx.shared.frontier || cut.tick.epoch < cx.assignment().epoch {
            self.send_held_cut(cx);
        }
    }

    pub(super) fn send_held_cut(&mut self, cx: &mut Cx) {
        self.cuts.tails.awaited.clear();
        self.cuts.tails.held.take().into_iter().for_each(|cut| self.send_description(cx, cut));
    }
}

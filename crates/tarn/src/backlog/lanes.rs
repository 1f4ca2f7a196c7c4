//! The records that one task holds back in order to merge them, still encoded, and the order in which it lets them go.
//!
//! They are in flight as much as a frame is. A cut stores them, no watermark passes them, and a job does not stop, nor
//! give a savepoint, until they have gone on. So no other code or parallelism ever sees them.
//!
//! However many there are, none goes on before its turn. What does not fit in memory waits in state.

use super::lane::{Lane, Waiting};
use super::ways::Releasers;
use super::{Moment, Place, is_beside_history};
use crate::plan::graph::Wiring;
use crate::step::Step;
use crate::step::fault::Result;
use crate::step::lineage::Lineage;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use tarn_protocol::{Backlog, VertexId, Watermark};
use tarn_state::State;

/// The name of its part of a task's meta, which no stage can have.
pub(crate) const META_PART: &str = "";
/// Once its records take one part in this many of the worker's memory, they go into state, which can put them on disk.
const MEMORY_DIVISOR: usize = 32;
/// However much memory there is, and the most that a step lets go beyond what it has taken in.
const BATCH_BYTES_MAX: usize = 16 << 20;
/// How many go on in a step that may fire no timer, and so has no measure of what it can afford.
const UNMEASURED_RECORDS: usize = 1024;

#[derive(Default)]
pub(crate) struct Lanes {
    /// None is empty.
    lanes: BTreeMap<(VertexId, u64), Lane>,
    pub releasers: Releasers,
    unstored_bytes_max: usize,
    next_page: u64,
    /// How many records the step at hand has added, and their size.
    added: (usize, usize),
    /// Whether a step would let any go.
    has_due: bool,
}

impl Lanes {
    pub fn new(wiring: &Wiring<'_>) -> Lanes {
        Lanes {
            releasers: Releasers::of(wiring.graph, wiring.setting.vertex),
            unstored_bytes_max: (wiring.setting.memory_bytes / MEMORY_DIVISOR).min(BATCH_BYTES_MAX),
            ..Lanes::default()
        }
    }

    pub fn is_empty(&self) -> bool {
        self.lanes.is_empty()
    }

    pub fn has_due(&self) -> bool {
        self.has_due
    }

    /// Whether a record that has come from a task of `from` must be [held](Self::hold).
    #[inline]
    pub fn must_hold(&self, step: &Step<'_>, (from, Place { lane, moment }): (VertexId, Place), key: &[u8]) -> bool {
        let (number, lane) = (lane, self.lanes.get(&(from, lane)));
        match moment.time_us {
            0 => lane.is_some() || self.lane_with_key(from, number, key).is_some(),
            // Every key's records follow a broadcast, which has none.
            time_us if moment.due_us == 0 && is_beside_history(step, time_us) => {
                lane.is_some_and(|lane| lane.may_have(key) || lane.may_have(&[]))
            }
            _ => true,
        }
    }

    /// A lane in which a record with this key waits, from the same task or partition as `lane`. That is `lane` itself if it can be.
    fn lane_with_key(&self, from: VertexId, lane: u64, key: &[u8]) -> Option<u64> {
        let last_way = self.lanes.range(..=(from, u64::MAX)).next_back().filter(|(it, _)| it.0 == from)?.0.1;
        let siblings = (0..=last_way >> u32::BITS).map(|way| way << u32::BITS | u64::from(lane as u32));
        std::iter::once(lane).chain(siblings).find(|it| self.lanes.get(&(from, *it)).is_some_and(|it| it.may_have(key)))
    }

    pub fn hold(
        &mut self,
        step: &Step<'_>,
        (from, Place { mut lane, mut moment }): (VertexId, Place),
        inlet: usize,
        (key, record, lineage): (&[u8], &[u8], Lineage),
    ) {
        // A live record waits for no merge, but it must not pass an earlier result of its key that came by another way.
        if moment.time_us == 0 {
            lane = self.lane_with_key(from, lane, key).unwrap_or(lane);
        }
        // A step is told a watermark only once earlier steps have taken all the frames before it.
        let Watermark { time_us, loaded, read_us, backlog, .. } = step.input.watermark;
        let watermark_us = moment.watermark_us.max(time_us).min(moment.due_us.wrapping_sub(1));
        // So one that is earlier is late. It waits only for its lane, and says nothing of its neighbours.
        let is_late = moment.time_us < backlog.unread_us && backlog.unread_us < Backlog::DELAYED_US;
        if moment.due_us == 0 && (is_late || is_beside_history(step, moment.time_us)) {
            moment = Moment::default();
        }
        let (bytes, moment) = ([key, record].concat().into(), Moment { watermark_us, ..moment });
        let waiting = Waiting { inlet, lineage, key_bytes: key.len(), bytes, moment, marks: (loaded, read_us) };
        self.added = (self.added.0 + 1, self.added.1 + waiting.size_bytes());
        self.lanes.entry((from, lane)).or_default().push(waiting);
    }

    /// Gives `go_on` the records that are due, earliest first, as the step's next inputs. Then it keeps the step's watermark
    /// behind the rest.
    pub fn release(
        &mut self,
        step: &mut Step<'_>,
        mut go_on: impl FnMut(&mut Step<'_>, Waiting) -> Result<()>,
    ) -> Result<()> {
        let (Backlog { unread_us, horizon_us, .. }, marks) = (step.input.watermark.backlog, step.input.release_marks);
        let mut lanes =
            Vec::from_iter(self.lanes.iter_mut().map(|((from, _), lane)| (lane, self.releasers.mark_us(marks, *from))));
        let head = |step: &Step<'_>, index, (lane, mark_us): &(&mut Lane, u64)| {
            let (next_us, due_us) = (lane.next_us(horizon_us)?, lane.first()?.moment.due_us);
            // Until a merge has read all, a sender counts what it has yet to release as unread.
            let is_merged = (1..Backlog::ALL_READ_US).contains(&unread_us) || due_us == 0;
            let is_due = match is_merged && !is_beside_history(step, next_us) {
                true => next_us <= unread_us,
                false => due_us <= *mark_us,
            };
            // One of its tasks may last have reported when all was read. So its mark counts all the same, and the rest wait.
            is_due.then_some(Reverse((next_us, index, due_us <= *mark_us)))
        };
        let mut heads = BinaryHeap::from_iter(lanes.iter().enumerate().filter_map(|(index, it)| head(step, index, it)));
        let ((added_count, added_bytes), mut count, mut size_bytes) = (std::mem::take(&mut self.added), 0, 0);
        let most = Some(step.timers_max(added_count)).filter(|most| *most > 0).unwrap_or(UNMEASURED_RECORDS);
        while count < most
            && size_bytes < added_bytes + BATCH_BYTES_MAX
            && let Some(&Reverse((next_us, index, true))) = heads.peek()
        {
            heads.pop();
            let waiting = lanes[index].0.pop(step.rows.unwatched())?;
            (count, size_bytes) = (count + 1, size_bytes + waiting.size_bytes());
            heads.extend(head(step, index, &lanes[index]));
            step.moments
                .set(step.output.records as usize, Moment { time_us: next_us, watermark_us: 0, ..waiting.moment });
            go_on(step, waiting)?;
        }
        step.count_timers(count);
        self.has_due = matches!(heads.peek(), Some(Reverse((.., true))));
        self.lanes.retain(|_, lane| lane.first().is_some());
        step.input.watermark = self.hold_back(step.input.watermark);
        let before_us = |it: &Waiting| it.moment.due_us.checked_sub(1).unwrap_or(it.moment.watermark_us);
        let held_us = self.lanes.values().filter_map(Lane::first).map(before_us);
        step.moments.passed_on_us = held_us.fold(step.moments.passed_on_us, u64::min);
        if self.lanes.values().map(|lane| lane.unstored_bytes).sum::<usize>() > self.unstored_bytes_max {
            self.store(step.rows.unwatched())?;
        }
        Ok(())
    }

    /// What is left of `watermark` behind the records that it holds.
    fn hold_back(&self, mut watermark: Watermark) -> Watermark {
        let told = watermark.backlog;
        for (lane, Waiting { moment, marks: (loaded, read_us), .. }) in
            self.lanes.values().filter_map(|lane| Some((lane, lane.first()?)))
        {
            let next_us = lane.next_us(told.horizon_us).unwrap_or(0);
            // A source that takes no part may have missed that another was behind, and would never say how far it has come.
            // Nor may the sources leave while it has records to let go.
            let backlog = match told.is_under_way() || next_us > 0 && moment.due_us == 0 {
                true => Backlog { unread_us: next_us.max(1), is_behind: self.has_due || told.unread_us == 0, ..told },
                false => told,
            };
            let before =
                Watermark { loaded: *loaded, read_us: *read_us, backlog, ..Watermark::at(moment.watermark_us) };
            watermark = watermark.lower(before);
        }
        watermark
    }

    fn store(&mut self, state: &mut State) -> Result<()> {
        self.lanes.values_mut().try_for_each(|lane| lane.store(&mut self.next_page, state))
    }

    /// Gives its part of the meta, which is empty if it holds nothing.
    pub fn cut(&mut self, state: &mut State) -> Result<Vec<u8>> {
        self.store(state)?;
        Ok(if self.lanes.is_empty() { Vec::new() } else { postcard::to_stdvec(&(self.next_page, &self.lanes))? })
    }

    pub fn restore(&mut self, meta: &[u8], state: &mut State) -> Result<()> {
        ((self.next_page, self.lanes), self.has_due) = (postcard::from_bytes(meta)?, true);
        self.lanes.values_mut().try_for_each(|lane| lane.load(state))
    }
}

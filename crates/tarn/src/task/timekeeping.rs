//! A task's timers and watermarks, as the runtime sees them.

use super::{Member, Task};
use crate::interpreter::repeat;
use std::collections::{BTreeMap, BTreeSet};
use tarn_connectors::Message;
use tarn_plan::program::{Ahead, Asking, EventProgress, EventTime, Limit, Pace, StageMarker, Timekeeping, Unread};
use tarn_protocol::{Backlog, Watermark, Watermarks};

impl Timekeeping for Task {
    fn event_time(&self) -> Option<EventTime> {
        self.event_time
    }

    fn watermark(&self) -> Option<Watermark> {
        self.watermark
    }

    fn event_progress(&self) -> EventProgress {
        let stages = self
            .members
            .iter()
            .zip(&self.circuit.stations)
            .filter(|(member, _)| member.is_stage() && self.event_time.is_some());
        let reached = |member: &Member| {
            let stored_us = member.operator.borrow().deadlines().map_or(0, |deadlines| deadlines.passed_us());
            Watermark { time_us: member.highest_us.max(stored_us), ..member.watermark }
        };
        EventProgress {
            stages: stages.map(|(member, station)| (reached(member), station.counters.late_records.get())).collect(),
            partitions: self.source.as_ref().map(|source| source.borrow().partition_watermarks()).unwrap_or_default(),
        }
    }

    fn dormant_partitions(&self) -> BTreeSet<u32> {
        self.source.as_ref().map(|source| source.borrow().dormant_partitions()).unwrap_or_default()
    }

    fn restrain(&self, heard: Watermark, all: &Watermarks) -> Watermark {
        self.idle_lags.restrain(heard, all)
    }

    fn release_marks(&self, all: &Watermarks, heard: Watermark, is_stop_settled: bool) -> Vec<u64> {
        // All that will be released has then come, and a mark that has gone back would never rise again.
        let is_last = is_stop_settled && heard.backlog.unread_us >= Backlog::ALL_READ_US && !heard.backlog.goes_on;
        self.lanes().filter(|_| !is_last).map(|lanes| lanes.releasers.marks(all)).unwrap_or_default()
    }

    fn needs_merge(&self, heard: Watermark) -> bool {
        heard.backlog.unread_us == 0 && self.lanes().is_some_and(|it| !it.is_empty())
    }

    fn pace(&mut self, all: &Watermarks) -> Pace {
        self.next_timer_us.take();
        self.source.as_ref().map(|source| source.borrow_mut().pace(all)).unwrap_or_default()
    }

    fn limits(
        &mut self,
        all: &Watermarks,
        (unread, ahead): (&[Unread], &mut dyn Ahead),
        clock_us: u64,
        is_stopping: bool,
    ) -> Option<BTreeMap<u32, Limit>> {
        let mut source = self.source.as_ref()?.borrow_mut();
        let horizon_us = source.horizon_us(all, unread, is_stopping)?;
        StageMarker::of(self.first_stage()).enter();
        // A schema that has just come is of no use until a step has logged it.
        let schemas = &mut self.schemas;
        let mut can_decode =
            |it: Message<'_>| schemas.as_mut().is_none_or(|schemas| schemas.can_decode(it) && !schemas.has_answers());
        let look = || source.limits(horizon_us, (unread, ahead), &mut can_decode, clock_us);
        let limits = repeat(self.interpreter.as_deref(), clock_us, look);
        StageMarker::leave();
        Some(limits)
    }

    fn backlog(&mut self, unread: &[Unread], clock_us: u64) -> Backlog {
        self.source.as_ref().map(|source| source.borrow_mut().backlog(unread, clock_us)).unwrap_or_default()
    }

    fn is_merging(&self) -> bool {
        self.is_midway
            || self.lanes().is_some_and(|it| !it.is_empty())
            || self.lookups().any(|lookup| lookup.backlog_us().is_some())
            || self.source.as_ref().is_some_and(|source| source.borrow().is_merging())
            || self.watermark.is_some_and(|it| it.backlog.is_under_way())
    }

    fn has_due_records(&self) -> bool {
        (self.is_midway || self.lanes().is_some_and(|it| it.has_due())) && self.has_room()
    }

    fn timer_bytes(&self) -> usize {
        self.operators().map(|operator| operator.timer_bytes()).sum()
    }

    fn next_timer_us(&self) -> Option<u64> {
        *self.next_timer_us.get_or_init(|| self.operators().filter_map(|operator| operator.next_timer_us()).min())
    }

    fn awaited_turn(&self) -> u8 {
        self.awaited_turn
    }
}

//! A task's timers and watermarks, as the runtime sees them.

use super::{Member, Task};
use std::collections::BTreeSet;
use tarn_plan::program::{Asking, EventProgress, EventTime, Pace, Timekeeping, Unread};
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

    fn release_marks(&self, all: &Watermarks) -> Vec<u64> {
        self.lanes().map(|lanes| lanes.releasers.marks(all)).unwrap_or_default()
    }

    fn pace(&mut self, all: &Watermarks) -> Pace {
        self.next_timer_us.take();
        self.source.as_ref().map(|source| source.borrow_mut().pace(all)).unwrap_or_default()
    }

    fn backlog(&mut self, unread: &[Unread], clock_us: u64) -> Backlog {
        self.source.as_ref().map(|source| source.borrow_mut().backlog(unread, clock_us)).unwrap_or_default()
    }

    fn is_merging(&self) -> bool {
        self.is_midway
            || self.lanes().is_some_and(|it| !it.is_empty())
            || self.lookups().any(|lookup| lookup.backlog_us().is_some())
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

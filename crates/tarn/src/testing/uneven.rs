//! Steps as a real job takes them: each task at its own pace, and with watermarks that come round with ticks.

use super::TestRun;
use super::inputs::FETCHED_MAX;
use crate::Error;
use crate::api::time::micros;
use rand_xoshiro::rand_core::RngCore;
use tarn_plan::program::{BEHIND_AFTER, Unread};
use tarn_protocol::{TaskId, Watermark, Watermarks};

impl TestRun {
    /// Has some tasks take some of their input, as the run's seed decides. Each is told the watermarks of the last call, so
    /// a watermark takes at least one call for each vertex that it crosses.
    #[doc(hidden)]
    pub fn step_unevenly(&mut self) -> Result<(), Error> {
        let (mut written, ticked) = (Vec::new(), self.watermarks.clone());
        for id in self.topology.tasks() {
            if self.seeds.next_u64().is_multiple_of(4) {
                continue;
            }
            let is_source = self.topology.input_count(id) == 0;
            let merges = is_source && self.tasks[id.index()].stages().event_time().is_some();
            let limit = merges.then(|| self.unread(id, &[])).and_then(|unread| {
                let ahead = &mut self.inboxes[id.index()];
                self.tasks[id.index()].limit(&ticked, (unread, ahead), self.clock_us, self.is_stopping)
            });
            let mut held = self.tell_time(id, &ticked);
            let (inbox, most) = (&mut self.inboxes[id.index()], 1 << (self.seeds.next_u64() % 6));
            // Only the frames of one sender keep their order.
            let draw = self.seeds.next_u64();
            inbox.frames.sort_by_key(|(from, _)| draw >> (from.0 % 64) & 1);
            let end = limit.map_or(if self.is_stopping { 0 } else { u64::MAX }, |it| it.end);
            held.extend(inbox.messages.split_off(inbox.messages.partition_point(|it| it.0 < end).min(most)));
            let frames = inbox.frames.split_off(inbox.frames.len().min(most));
            if merges {
                let unread =
                    Unread { offset: self.offset_of(id, &held), has_more: !held.is_empty(), ..self.unread(id, &held) };
                let inbox = &mut self.inboxes[id.index()];
                let reaches_us = limit.filter(|it| unread.offset >= it.end).map_or(0, |it| it.reaches_us);
                inbox.share.iter_mut().for_each(|share| share.reaches_us = reaches_us);
                inbox.watermark.backlog = self.tasks[id.index()].backlog(unread, self.clock_us);
            }
            written.extend(self.step_task(id)?);
            self.inboxes[id.index()].messages.extend(held);
            self.inboxes[id.index()].frames.extend(frames);
        }
        self.tick();
        self.keep_output(&written);
        Ok(())
    }

    /// The partition of a source task before its next step. The messages that are `held` follow those of its inbox.
    fn unread(&self, id: TaskId, held: &[(u64, Vec<u8>)]) -> Unread {
        let messages = &self.inboxes[id.index()].messages;
        let count = messages.len() + held.len();
        Unread {
            partition: self.topology.locate(id).1,
            offset: self.offset_of(id, messages),
            has_waited: count > 0 && self.clock_us >= self.partitions[id.index()].written_at_us + micros(BEHIND_AFTER),
            has_more: count > 0,
            is_all_fetched: count <= FETCHED_MAX,
            is_unknown: false,
        }
    }

    /// Where a source task is, if it has these messages left.
    fn offset_of(&self, id: TaskId, messages: &[(u64, Vec<u8>)]) -> u64 {
        messages.first().map_or(self.partitions[id.index()].next_offset, |(offset, _)| *offset)
    }

    /// Has only their timestamps show when messages came, as for a job that has just started.
    #[doc(hidden)]
    pub fn forget_when_input_came(&mut self) {
        self.knows_arrivals = false;
    }

    /// Has each stage fire only so many timers in a step, as in a backlog. The others stay overdue.
    #[doc(hidden)]
    pub fn limit_timers(&mut self, most: Option<u32>) {
        self.timers_max = most;
    }

    /// A task reports a watermark only once its frames have been consumed, but says at once that it has woken.
    fn tick(&mut self) {
        self.watermarks = Watermarks::default();
        self.reported.resize(self.tasks.len(), Watermark::default());
        for id in self.topology.tasks() {
            let Some(watermark) = self.tasks[id.index()].stages().watermark() else { continue };
            let (vertex, reported) = (self.topology.locate(id).0, &mut self.reported[id.index()]);
            match self.inboxes.iter().flat_map(|inbox| &inbox.frames).any(|(from, _)| *from == vertex) {
                true => reported.is_idle &= watermark.is_idle,
                false => *reported = watermark,
            }
            self.watermarks.add(&self.topology, id, *reported);
        }
    }
}

//! Steps as a real job takes them: each task at its own pace, and with watermarks that come round with ticks.

use super::TestRun;
use crate::Error;
use crate::api::time::micros;
use rand_xoshiro::rand_core::RngCore;
use tarn_plan::program::{BEHIND_AFTER, Unread};
use tarn_protocol::{Watermark, Watermarks};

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
            let held = self.tell_time(id, &ticked);
            let (inbox, most) = (&mut self.inboxes[id.index()], 1 << (self.seeds.next_u64() % 6));
            // Only the frames of one sender keep their order.
            let draw = self.seeds.next_u64();
            inbox.frames.sort_by_key(|(from, _)| draw >> (from.0 % 64) & 1);
            let messages = inbox.messages.split_off(inbox.messages.len().min(most));
            let frames = inbox.frames.split_off(inbox.frames.len().min(most));
            if let Some(share) = inbox.share {
                let partition = &self.partitions[id.index()];
                let has_more = !held.is_empty() || !messages.is_empty();
                let is_old = self.clock_us >= partition.written_at_us + micros(BEHIND_AFTER);
                let has_waited = is_old && (has_more || inbox.has_records());
                let unread = Unread { partition: share.partition, has_waited, has_more, is_unknown: false };
                inbox.watermark.backlog = self.tasks[id.index()].backlog(unread, self.clock_us);
            }
            written.extend(self.step_task(id)?);
            self.inboxes[id.index()].messages.extend(held.into_iter().chain(messages));
            self.inboxes[id.index()].frames.extend(frames);
        }
        self.tick();
        self.keep_output(&written);
        Ok(())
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

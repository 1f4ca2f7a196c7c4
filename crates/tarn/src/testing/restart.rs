//! Stopping a test run, and going on with other code or another parallelism.

use super::TestRun;
use crate::{Error, Job};
use tarn_plan::program::Plan;
use tarn_plan::task_meta::SourceMeta;

impl TestRun {
    /// Processes all that was sent and stops, as `tarn stop` would, and goes on from there as `job`. The clock, the
    /// faults and the output that has not been taken carry over. It fails where a real start would be refused.
    pub fn restart_as(mut self, job: Job, parallelism: u32) -> Result<TestRun, Error> {
        job.graph.borrow_mut().is_scrutinized = self.has_faults;
        let program = job.build()?;
        let mut former = Plan::clone(&self.plan);
        let (renames, heirs) = (program.rename(&mut former), program.heirs_of_rows(&former)?);
        self.is_stopping = true;
        self.step_until(|run| {
            let is_waiting = run.tasks.iter().any(|task| task.stages().awaits_answers() || task.stages().is_merging());
            !is_waiting && !run.inboxes.iter().any(|inbox| inbox.has_records())
        })?;
        self.cut()?;

        let metas = Vec::from_iter(program.sources_in(&former).iter().map(|task| SourceMeta {
            stages: self.tasks[task.index()].last_meta(),
            read_by_us: (self.partitions[task.index()].next_offset > 0).then_some(self.clock_us),
        }));
        program.vet_past(&self.plan, &metas)?;
        let gaps = program.gaps_after(&former, &renames, &metas)?;

        let mut next = TestRun::of(program, parallelism)?;
        for task in &mut next.tasks {
            task.inherit(&former, &mut self.tasks, &heirs, &renames, &gaps)?;
        }
        // Offsets go on rising, so that no two messages look alike.
        let next_offset = self.partitions.iter().map(|partition| partition.next_offset).max().unwrap_or(0);
        for partition in &mut next.partitions {
            (partition.next_offset, partition.written_at_us) = (next_offset, self.clock_us);
        }
        (next.clock_us, next.has_faults, next.seeds) = (self.clock_us, self.has_faults, self.seeds.clone());
        next.outputs.append(&mut self.outputs);
        Ok(next)
    }

    /// As [`restart_as`](Self::restart_as) at the same parallelism, but the sources read nothing more before the stop.
    #[doc(hidden)]
    pub fn restart_with_unread_input(mut self, job: Job, parallelism: u32) -> Result<TestRun, Error> {
        let unread = Vec::from_iter(self.inboxes.iter_mut().map(|inbox| std::mem::take(&mut inbox.messages)));
        let partitions = self.partitions.clone();
        let mut next = self.restart_as(job, parallelism)?;
        assert_eq!(next.inboxes.len(), unread.len(), "only the same tasks can go on from the same offsets");
        next.inboxes.iter_mut().zip(unread).for_each(|(inbox, messages)| inbox.messages = messages);
        next.partitions = partitions;
        Ok(next)
    }
}

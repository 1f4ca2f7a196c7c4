//! The stalls that a worker's own heartbeats tell of: it hears no leader, its event loop is stuck, or it waits for its disk.

use super::{Fault, Health, Stall, median};
use crate::message::{DiskWait, LoopState, Trouble};
use crate::{Member, Time};
use std::cell::LazyCell;
use std::time::Duration;

/// A disk is slow if a write takes this many times as long as on the median worker's.
const SLOW_DISK_FACTOR: u32 = 8;

impl Health {
    /// What a worker said before it went quiet is no evidence.
    pub(super) fn stalls_by_own_word(&self, now: Time) -> impl Iterator<Item = Stall> {
        let usual_write = LazyCell::new(move || self.usual_write_time(now));
        let prompt = self.assignment.members.iter().filter(move |member| self.heartbeats.is_prompt(now, member.id));
        prompt.filter_map(move |member| {
            let stall = self.stall_by_deafness(now, member).or_else(|| self.stall_by_event_loop(now, member));
            stall.or_else(|| self.stall_by_disk(now, member, || *usual_write))
        })
    }

    /// A worker that is heard and cannot hear holds the frontier back as surely as a dead one.
    fn stall_by_deafness(&self, now: Time, member: &Member) -> Option<Stall> {
        let heart = self.heartbeats.get(member.id).filter(|heart| heart.event_loop == LoopState::Turning)?;
        let since = heart.deaf_since?.max(heart.outage_ended_at);
        let evidence = format!("it has said for {} ms that it hears no leader", (now - since).as_millis());
        let (blocking_since, troubles) = (Some(since), vec![Trouble::Deaf(member.id)]);
        Some(Stall { blocking_since, troubles, ..Stall::of(member, Fault::Deaf, evidence) })
    }

    /// A worker that is starting has long rounds. And one slow record that no peer waits for is not worth a rollback: if the
    /// stage never returns, the worker's watchdog ends the process.
    fn stall_by_event_loop(&self, now: Time, member: &Member) -> Option<Stall> {
        let heart = self.heartbeats.get(member.id).filter(|heart| heart.event_loop == LoopState::Stuck)?;
        let complaints = self.complaints.of(member.id, &self.assignment);
        let blocking_since = complaints.first().map(|(since, _)| heart.outage_ended_at.max(*since));
        let evidence = format!("its event loop stands still, and {} workers wait for its answer", complaints.len());
        let troubles = complaints.into_iter().map(|(_, trouble)| trouble).collect();
        (blocking_since.is_some() || now >= self.started_by(member.id)).then(|| Stall {
            blocking_since,
            troubles,
            ..Stall::of(member, Fault::Unreachable, evidence)
        })
    }

    /// A task may wait for a sound disk too, and would then wait for its standby's as well.
    fn stall_by_disk(&self, now: Time, member: &Member, usual: impl Fn() -> Duration) -> Option<Stall> {
        let DiskWait { holds_task_up, write_time } = self.heartbeats.get(member.id)?.disk;
        let own = write_time.filter(|own| holds_task_up && *own >= self.policy.slow_write)?;
        (own / SLOW_DISK_FACTOR >= usual() && now >= self.started_by(member.id)).then(|| {
            let (own_ms, usual_ms) = (own.as_millis(), usual().as_millis());
            let evidence =
                format!("a task waits for its disk, where a write takes {own_ms} ms and the median is {usual_ms}");
            Stall::of(member, Fault::Starved, evidence)
        })
    }

    /// A disk that has not just been tried may have stopped as well. And workers that share a disk find it sound again
    /// some seconds apart, so one that has only just done so is no witness. Nor is one whose event loop stands still,
    /// since its heartbeats repeat an old report.
    fn usual_write_time(&self, now: Time) -> Duration {
        let of = |member: &Member| {
            let heart = self.heartbeats.get(member.id).filter(|heart| heart.event_loop == LoopState::Turning)?;
            heart.disk.write_time.filter(|_| heart.disk_stopped_at.is_none_or(|at| now >= at + self.policy.aftermath))
        };
        median(self.assignment.members.iter().map(|member| of(member).unwrap_or(Duration::MAX)))
    }
}

//! Rule 4: a sink commits only the frames of final steps, with their count and the frontier, in one fenced transaction.
//!
//! Some stores let whoever fences last win, even a zombie. So a sink writes only if the control store still named it
//! *after* it fenced, and one that finds itself fenced asks whether it is still the owner, and if so starts over.

use super::sent_log::SentLog;
use crate::cut::Tail;
use crate::flow::take_bytes;
use crate::worker::{Cx, Event};
use crate::{LEDGER_LOSS, Mark, Role, Safeguard, Tick, Time};
use bytes::Bytes;
use std::collections::VecDeque;

pub(super) struct Sink {
    role: Role,
    /// The frames that are not known to be committed.
    log: SentLog,
    /// The numbers of those that this incarnation made, and when it did.
    made_at: VecDeque<(u64, Time)>,
    phase: Phase,
    /// The count that this incarnation found, and the number of frames that its inherited log explains.
    found: Option<u64>,
    inherited: Option<u64>,
    has_committed: bool,
}

#[derive(Clone, Copy)]
enum Phase {
    /// Reading the control store before fencing again, so as not to fence a rightful successor.
    Doubting,
    Fencing,
    /// Reading the control store, having found this count.
    Checking(u64),
    /// This many frames are committed.
    Idle(u64),
    /// This many will be.
    Committing(u64),
}

impl Sink {
    pub fn open(cx: &mut Cx, role: Role, tail: Tail) -> Sink {
        cx.driver.open_sink(role);
        let log = SentLog::from_tail(tail);
        Sink {
            role,
            log,
            made_at: VecDeque::new(),
            phase: Phase::Fencing,
            found: None,
            inherited: None,
            has_committed: false,
        }
    }

    pub fn log(&self) -> &SentLog {
        &self.log
    }

    pub fn push(&mut self, now: Time, payload: Bytes, tick: Tick) {
        self.made_at.push_back((self.log.end(), now));
        self.log.push(payload, tick, 0);
    }

    pub fn has_found_count(&self) -> bool {
        self.found.is_some()
    }

    pub fn go_live(&mut self) {
        self.inherited = Some(self.log.end());
    }

    pub fn on_event(&mut self, cx: &mut Cx, event: Event) {
        self.phase = match (self.phase, event) {
            (Phase::Fencing, Event::SinkOpened(_, count, frontier)) => {
                let count = self.own_count(cx, count, frontier);
                if cx.config().keeps(Safeguard::OwnerCheck) {
                    cx.driver.read_owner(self.role);
                    Phase::Checking(count)
                } else {
                    self.find(count)
                }
            }
            // The worker has followed the record that was read, so this role outlived it.
            (Phase::Checking(count), Event::OwnerRead(..)) => self.find(count),
            (Phase::Committing(count), Event::Committed(_)) => {
                take_before(&mut self.made_at, count).for_each(|at| cx.driver.note_commit_delay(cx.now - at));
                if !std::mem::replace(&mut self.has_committed, true) {
                    cx.driver.mark(self.role.task, Mark::FirstCommit);
                }
                Phase::Idle(count)
            }
            (Phase::Committing(_), Event::CommitFailed(_)) => {
                cx.driver.mark(self.role.task, Mark::SinkReopened);
                cx.driver.read_owner(self.role);
                Phase::Doubting
            }
            (Phase::Doubting, Event::OwnerRead(..)) => {
                cx.driver.open_sink(self.role);
                Phase::Fencing
            }
            (phase, _) => phase,
        };
    }

    /// How many of this sink's frames are committed, given the position that the store has.
    fn own_count(&mut self, cx: &Cx, count: u64, frontier: Tick) -> u64 {
        // What a task of this number committed before the job was reshaped, or before a waiver, is no frame of this one's.
        let count = if frontier.epoch < cx.assignment().reshaped.max(cx.progress().recounted) { 0 } else { count };
        if cx.shared.record.pending_waiver().is_none() {
            return count;
        }
        // The checkpoint's frames are repeated only if they have to be. A standby that takes over has them renumbered.
        if self.role.since == cx.assignment().rollback {
            self.log.drop_before(count);
            self.log.renumber_from_zero();
        }
        0
    }

    fn find(&mut self, count: u64) -> Phase {
        self.found.get_or_insert(count);
        Phase::Idle(count)
    }

    /// Commits what is final, if no commit is under way. The driver may prepare for that as soon as there is any output.
    pub fn commit(&mut self, cx: &mut Cx) -> Result<(), String> {
        let Phase::Idle(committed) = self.phase else { return Ok(()) };
        // Until a waiver has a checkpoint, a rollback needs the store's count as it was.
        if cx.shared.record.pending_waiver().is_some() {
            return Ok(());
        }
        self.check_count(committed)?;
        self.log.drop_before(committed);
        drop(take_before(&mut self.made_at, committed));
        // Only a frontier of the rollback's own epochs shows that every task has passed rule 8's check. Until then a
        // ledger that has lost entries may have made this task replay a step that no reader's output came from.
        if cx.shared.frontier.epoch < cx.assignment().rollback {
            return Ok(());
        }
        if self.log.end() <= committed || !cx.driver.prepare_commit(self.role) {
            return Ok(());
        }
        let frontier = cx.shared.frontier;
        let ready = self.log.from(committed).take_while(|sent| sent.tick <= frontier).map(|sent| sent.payload.clone());
        let frames: Vec<Bytes> = take_bytes(ready, cx.config().limits.commit_bytes, Bytes::len).collect();
        if !frames.is_empty() {
            let count = committed + frames.len() as u64;
            self.phase = Phase::Committing(count);
            cx.driver.commit(self.role, frames, count, frontier);
        }
        Ok(())
    }

    /// Rule 12: a store that has forgotten something must stop the job, since going on would repeat or skip output.
    fn check_count(&self, committed: u64) -> Result<(), String> {
        let task = self.role.task;
        if committed < self.log.first() {
            return Err(format!(
                "the output store has lost transactions that it confirmed: task {task} had committed {} batches, and \
                 it now shows {committed}",
                self.log.first()
            ));
        }
        match self.found.zip(self.inherited) {
            Some((found, inherited)) if found > inherited => Err(format!(
                "{LEDGER_LOSS}: task {task} has committed {found} batches, and its \
                 log explains only {inherited}"
            )),
            _ => Ok(()),
        }
    }
}

fn take_before(made_at: &mut VecDeque<(u64, Time)>, count: u64) -> impl Iterator<Item = Time> {
    made_at.drain(..made_at.partition_point(|(number, _)| *number < count)).map(|(_, at)| at)
}

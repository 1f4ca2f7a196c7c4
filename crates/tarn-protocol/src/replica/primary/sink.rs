//! Rule 4: a sink commits only the frames of final steps, with their count and the frontier, through a fenced writer.
//! Under local finality it also commits those of its safe steps, and stores the last one's tick if that is higher.
//!
//! A store may take each commit whole, in a transaction. Or each of its partitions may advance alone: then it confirms
//! only the frames that all of them have, is given more meanwhile, and itself skips what a predecessor has written.
//! Such a store records its count only now and then. The sink keeps every later frame, and gives it to the next writer.
//!
//! Some stores let whoever fences last win, even a zombie. So a sink writes only if the control store still named it
//! *after* it fenced, and one that finds itself fenced asks whether it is still the owner, and if so starts over.
//! Who wins is settled when the store numbers a writer, so the driver may read the control store from then on.

use super::sent_log::{Sent, SentLog};
use crate::cut::Tail;
use crate::driver::{Commit, Event};
use crate::flow::take_bytes;
use crate::replica::Cx;
use crate::{Halt, JobPhase, Role, Safeguard, Settling, Stamp, Tick, Time, TraceEvent};
use bytes::Bytes;
use std::collections::VecDeque;
use std::ops::Range;

pub(super) struct Sink {
    role: Role,
    /// The frames that the store has not recorded as committed.
    log: SentLog,
    /// Those that this incarnation made, until they are confirmed.
    made: VecDeque<Made>,
    phase: Phase,
    /// How many frames this incarnation found any part of in the store, and how many its inherited log explains.
    found: Option<u64>,
    inherited: Option<u64>,
    /// The tick that the store had with its count when it was last opened.
    pub stored_tick: Tick,
    /// The highest tick that the store may have.
    highest_tick: Tick,
    /// Whether it commits the frontier as soon as calls wait, and the last that it has (rule 14). One such sink would do, but
    /// each vertex has its own, so that no output waits for another's store.
    pub settles: bool,
    pub settled: Tick,
    /// In any other sink: a tick that calls wait for and a commit could settle, and when that will be left to this one.
    overdue: Option<(Tick, Time)>,
    has_committed: bool,
    /// Whether the driver was still preparing for a commit when it was last asked. No event tells of the end of that.
    pub is_preparing: bool,
}

struct Made {
    number: u64,
    at: Time,
    origin: Stamp,
    /// See [`Lag::guessed`](crate::Lag::guessed).
    shown: Stamp,
}

#[derive(Clone, Copy)]
enum Phase {
    /// Reading the control store before fencing again, so as not to fence a rightful successor.
    Doubting,
    Fencing,
    /// Reading the control store, having found this.
    Checking(Counts),
    Idle(Counts),
    /// The counts once the store has been given the frames.
    Committing(Counts),
}

/// How far the store has come with a sink's frames.
#[derive(Clone, Copy)]
struct Counts {
    /// It has all of so many.
    confirmed: u64,
    /// The writer needs no more of so many.
    given: u64,
    /// It has, or may soon have, a part of so many.
    begun: u64,
    /// Whether the writer has been told `given`, which it may not have been able to find out by itself.
    is_told: bool,
    /// Whether the writer has recorded that it is done, for a stopping point.
    is_closed: bool,
}

impl Sink {
    pub fn open(cx: &mut Cx, role: Role, tail: Tail) -> Sink {
        cx.driver.open_sink(role);
        let log = SentLog::from_tail(tail);
        Sink {
            role,
            log,
            made: VecDeque::new(),
            phase: Phase::Fencing,
            found: None,
            inherited: None,
            stored_tick: Tick::ZERO,
            highest_tick: Tick::ZERO,
            settles: cx.shared.topology.settles(role.task),
            settled: Tick::ZERO,
            overdue: None,
            has_committed: false,
            is_preparing: false,
        }
    }

    pub fn log(&self) -> &SentLog {
        &self.log
    }

    pub fn push(&mut self, now: Time, payload: Bytes, tick: Tick, log_end: u64, [origin, shown]: [Stamp; 2]) {
        self.made.push_back(Made { number: self.log.end(), at: now, origin, shown });
        self.log.push(payload, tick, log_end, [origin, Stamp::NONE]);
    }

    /// The earliest origin among the first frames that the store has yet to confirm, and the one to show. An outage leaves very many.
    pub fn oldest_uncommitted(&self) -> [Stamp; 2] {
        const FRAMES_SEEN: usize = 64;
        let earliest = |[origin, shown]: [Stamp; 2], made: &Made| [origin.min(made.origin), shown.min(made.shown)];
        self.made.iter().take(FRAMES_SEEN).fold([Stamp::NONE; 2], earliest)
    }

    pub fn has_found_count(&self) -> bool {
        self.found.is_some()
    }

    /// Whether it is waiting for no store, and so [drops](Sink::commit) in each round the frames that are committed.
    pub fn is_idle(&self) -> bool {
        matches!(self.phase, Phase::Idle(_))
    }

    /// Whether the store would need no look at the output itself to tell what has been committed.
    pub fn is_closed(&self) -> bool {
        matches!(self.phase, Phase::Idle(counts) if counts.is_closed)
    }

    pub fn go_live(&mut self) {
        self.inherited = Some(self.log.end());
    }

    pub fn on_event(&mut self, cx: &mut Cx, event: Event) {
        self.phase = match (self.phase, event) {
            (Phase::Fencing, Event::SinkOpened(_, found, frontier)) => {
                (self.stored_tick, self.highest_tick) = (frontier, frontier);
                let Range { start: confirmed, end: begun } = self.own_counts(cx, found, frontier);
                let counts = Counts { confirmed, given: confirmed, begun, is_told: false, is_closed: false };
                let is_due = self.found.is_none() || cx.config().keeps(Safeguard::OwnerRecheck);
                if is_due && cx.config().keeps(Safeguard::OwnerCheck) {
                    cx.driver.read_owner(self.role);
                    Phase::Checking(counts)
                } else {
                    self.find(counts)
                }
            }
            // The worker has followed the record that was read, so this role outlived it.
            (Phase::Checking(counts), Event::OwnerRead(..)) => self.find(counts),
            (Phase::Committing(counts), Event::Committed(_, confirmed, settled)) => {
                self.settled = self.settled.max(settled);
                for made in take_before(&mut self.made, confirmed) {
                    cx.driver.note_commit(cx.now - made.at, made.shown.age_at(cx.stamp()));
                }
                if confirmed > counts.confirmed && !std::mem::replace(&mut self.has_committed, true) {
                    cx.driver.mark(self.role.task, TraceEvent::FirstCommit);
                }
                Phase::Idle(Counts { confirmed, ..counts })
            }
            (Phase::Committing(_), Event::CommitFailed(_)) => {
                cx.driver.mark(self.role.task, TraceEvent::SinkReopened);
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

    /// What the store has of this sink's frames, given what it `found`.
    fn own_counts(&mut self, cx: &Cx, found: Range<u64>, frontier: Tick) -> Range<u64> {
        // What a task of this number committed before the job was reshaped, or before a waiver, is no frame of this one's.
        let found = if frontier.epoch < cx.assignment().reshaped.max(cx.progress().recounted) { 0..0 } else { found };
        if cx.shared.record.pending_waiver().is_none() {
            return found;
        }
        // The checkpoint's frames are repeated only if they have to be. A standby that takes over has them renumbered.
        if cx.shared.record.is_restoring() {
            self.log.drop_before(found.start);
            self.log.renumber_from_zero();
        }
        0..0
    }

    fn find(&mut self, counts: Counts) -> Phase {
        self.found.get_or_insert(counts.begun);
        Phase::Idle(counts)
    }

    /// Commits what is final or was made by the log up to `safe_end`, if no commit is under way. The driver may prepare
    /// for that as soon as there is any output.
    pub fn commit(&mut self, cx: &mut Cx, safe_end: u64) -> Result<(), Halt> {
        let Phase::Idle(counts) = self.phase else { return Ok(()) };
        // Until a waiver has a checkpoint, a rollback needs the store's count as it was.
        if cx.shared.record.pending_waiver().is_some() {
            return Ok(());
        }
        self.check_count(counts.confirmed)?;
        self.log.drop_before(cx.driver.recorded_frames(self.role).unwrap_or(u64::MAX).min(counts.confirmed));
        drop(take_before(&mut self.made, counts.confirmed));
        // Only a frontier of the rollback's own epochs shows that every task has passed rule 8's check. Until then a
        // ledger that has lost entries may have made this task replay a step that no reader's output came from.
        let frontier = cx.shared.frontier;
        if frontier.epoch < cx.assignment().rollback {
            return Ok(());
        }
        let (has_more, must_settle) = (self.log.end() > counts.given, self.must_settle(cx));
        self.is_preparing = (has_more || must_settle) && !cx.driver.prepare_commit(self.role);
        if self.is_preparing {
            return Ok(());
        }
        let may_be_final = |tick: Tick| cx.progress().none_final_from.is_none_or(|epoch| tick.epoch < epoch);
        let is_ready = |sent: &&Sent| sent.tick <= frontier || sent.log_end <= safe_end && may_be_final(sent.tick);
        let ready = self.log.from(counts.given).take_while(is_ready).map(|sent| sent.payload.clone());
        let frames: Vec<Bytes> = take_bytes(ready, cx.config().limits.commit_bytes, Bytes::len).collect();
        if frames.is_empty() && !must_settle {
            self.flush(cx, counts, has_more);
            return Ok(());
        }
        let given = counts.given + frames.len() as u64;
        let begun = counts.begun.max(given);
        self.phase = Phase::Committing(Counts { given, begun, is_told: true, is_closed: false, ..counts });
        // Rule 9: by rule 1, no step that led to these frames has a higher tick than the last of them.
        let last = self.log.from(counts.given).take(frames.len()).last();
        let last_tick = last.filter(|_| cx.config().keeps(Safeguard::CommitTick)).map_or(Tick::ZERO, |last| last.tick);
        // A predecessor may have heard of a higher frontier than this worker has, and calls may have been made on that.
        self.highest_tick = self.highest_tick.max(last_tick).max(frontier);
        let settles = if cx.config().keeps(Safeguard::SettleFrontier) { frontier } else { self.highest_tick };
        let settles = if must_settle { settles } else { Tick::ZERO };
        cx.driver.commit(self.role, Commit { frames, count: given, frontier: self.highest_tick, settles });
        Ok(())
    }

    /// Whether calls wait, and a commit of the frontier would bring them nearer to being made.
    fn must_settle(&mut self, cx: &mut Cx) -> bool {
        let Settling { awaited, settled } = cx.shared.settling;
        let (settled, wanted) = (settled.max(self.settled), awaited.min(cx.shared.frontier));
        self.overdue.take_if(|(tick, _)| settled >= wanted.min(*tick));
        if self.settles || settled >= wanted {
            return settled < wanted;
        }
        // Twice as many join in after each wait, so that one slow broker does not cost a wide job hundreds of commits.
        let waits = cx.shared.topology.locate(self.role.task).1.ilog2() + 1;
        let (_, due_at) = *self.overdue.get_or_insert((wanted, cx.now + cx.config().probe_after() * waits));
        cx.now >= due_at && !cx.driver.is_stand_in(self.role)
    }

    /// Attends to a writer that has no new frames to commit.
    fn flush(&mut self, cx: &mut Cx, counts: Counts, has_more: bool) {
        let is_done = counts.confirmed == counts.begun && !has_more;
        let closes = is_done && !counts.is_closed && cx.progress().phase == JobPhase::Stopping;
        // An idle writer still keeps its position from being lost to retention, so one that has failed is opened again now.
        if closes || !counts.is_told || counts.confirmed < counts.given || cx.driver.has_writer_failed(self.role) {
            let counts = Counts { is_told: true, is_closed: closes, ..counts };
            let is_asked = cx.driver.flush_sink(self.role, counts.given, closes);
            self.phase = if is_asked { Phase::Committing(counts) } else { Phase::Idle(counts) };
        }
    }

    /// Rule 12: a store that has forgotten something must stop the job, since going on would repeat or skip output.
    fn check_count(&self, committed: u64) -> Result<(), Halt> {
        let task = self.role.task;
        if committed < self.log.first() {
            return Err(format!(
                "the output store has lost transactions that it confirmed: task {task} had committed {} batches, and \
                 it now shows {committed}",
                self.log.first()
            )
            .into());
        }
        match self.found.zip(self.inherited) {
            Some((found, inherited)) if found > inherited => Err(Halt::ledger_loss(format!(
                "task {task} has committed {found} batches, and its \
                 log explains only {inherited}"
            ))),
            _ => Ok(()),
        }
    }
}

fn take_before(made: &mut VecDeque<Made>, count: u64) -> impl Iterator<Item = Made> {
    made.drain(..made.partition_point(|made| made.number < count))
}

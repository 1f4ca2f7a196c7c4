//! Rules 9 and 10: a rollback reads a task's ledger a page at a time, since the ledger may be far larger than memory.
//!
//! The driver keeps the entries in pages, in any order, and says at which offset each page begins. They are read in that
//! order, so the steps before the next page's first are settled: nothing that is unread can overrule them. They are read
//! twice. A [`Survey`] finds what must be known before the first step, and then the replay holds the steps of two pages at a time.
//!
//! Under local finality the target only bounds the replay. The ledger has every step that committed output came from, but
//! of the other steps up to the target it has only some, and zombies may add more while it is read. So a log may end early,
//! and two rollbacks may end it at different places.

use super::{Phase, Primary};
use crate::cut::Cut;
use crate::log::{Fragments, Log, Steps};
use crate::replica::Cx;
use crate::{Epoch, Finality, Halt, JobPhase, Reliance, Role, Safeguard, TaskId, Tick, TraceEvent, wire};
use bytes::Bytes;
use std::cmp::Reverse;
use std::collections::BTreeMap;

/// So many pages are on their way, or wait for their turn. If each were asked for only after the last had come, the whole job
/// would wait for every read in turn, and that two or three times over.
const PAGES_AHEAD: usize = 16;

/// The offset of the first step in an entry of the ledger. A damaged one gives zero, and is reported when it is read.
pub fn first_offset_in(entry: &[u8]) -> u64 {
    wire::decode::<Steps>(entry).map_or(0, |steps| steps.first)
}

#[derive(Clone)]
struct Reader {
    primary: Role,
    target: Tick,
    /// The first offset and the number of each page that is left. The next comes last.
    unread: Vec<(u64, usize)>,
    /// Those of them that have been asked for, each with its entries once they have come.
    asked: BTreeMap<usize, Option<Vec<Bytes>>>,
    /// What has been read and is not settled yet.
    unsettled: Fragments,
    /// Where the settled log ends, who chose its last step, and whether it goes no further.
    end: u64,
    by: Epoch,
    has_ended: bool,
    is_contested: bool,
    /// For each seal that has been read, the incarnation that it follows.
    seals: BTreeMap<Epoch, Epoch>,
    /// The incarnations whose steps are left out.
    void: Vec<Epoch>,
}

impl Reader {
    /// Returns false if no page is left.
    fn ask(&mut self, cx: &mut Cx) -> bool {
        for (_, page) in self.unread.iter().rev().take(PAGES_AHEAD) {
            self.asked.entry(*page).or_insert_with(|| {
                cx.driver.read_ledger(self.primary, *page);
                None
            });
        }
        !self.unread.is_empty()
    }

    fn receive(&mut self, page: usize, entries: Vec<Bytes>) {
        *self.asked.get_mut(&page).expect("a page comes only if it was asked for") = Some(entries);
    }

    /// The next page's entries, if they have come.
    fn next_page(&mut self) -> Option<Vec<Bytes>> {
        let (_, page) = self.unread.pop_if(|(_, page)| self.asked.get(page).is_some_and(Option::is_some))?;
        self.asked.remove(&page).flatten()
    }

    /// Gives the steps that the next page settles, and whether a zombie's follow them.
    fn take(&mut self, entries: Vec<Bytes>) -> Result<(Log, bool), Halt> {
        for entry in entries {
            let damaged = |error| format!("task {}'s ledger is damaged: {error}", self.primary.task);
            let written: Steps = wire::decode(&entry).map_err(damaged)?;
            self.seals.extend(written.steps.iter().filter_map(|step| Some((step.by, step.follows()?))));
            self.is_contested |= self.unsettled.contradicts(&written);
            self.unsettled.add_except(written, &self.void);
        }
        let next_first = self.unread.last().map_or(u64::MAX, |(first, _)| *first);
        let complete = self.unsettled.take_before(next_first);
        if self.has_ended {
            return Ok((Log::starting_at(self.end), false));
        }
        let (log, met_zombie) = complete.settle(self.end, self.by, self.target);
        self.by = log.range(0, log.end()).last().map_or(self.by, |step| step.by);
        (self.end, self.has_ended) = (log.end(), log.end() < next_first);
        Ok((log, met_zombie))
    }

    /// Rule 10: the incarnations that the newest seal does not descend from. The seal of such a one may have landed late,
    /// in the middle of the log that a successor had inherited.
    fn passed_over(&self) -> Vec<Epoch> {
        let (mut ancestor, mut passed_over) = (Epoch(u32::MAX), Vec::new());
        for (&by, &follows) in self.seals.iter().rev() {
            if by > ancestor { passed_over.push(by) } else { ancestor = follows }
        }
        passed_over
    }
}

/// The first reading, which keeps no step.
pub(crate) struct Survey {
    cut: Cut,
    reader: Reader,
    /// The reader as it began.
    rereader: Reader,
    relied: Reliance,
}

impl Survey {
    /// Starts from a checkpoint's `part`. Each of `pages` is the first offset in the page of that number.
    pub fn new(cx: &Cx, primary: Role, part: Option<Bytes>, pages: Vec<u64>) -> Result<Survey, Halt> {
        let cut = part.map(|part| Cut::decode(&part)).transpose();
        let cut =
            cut.map_err(|error| format!("task {}'s checkpoint is damaged: {error}", primary.task))?.unwrap_or_default();
        let is_waived = cx.shared.record.pending_waiver().is_some();
        let mut unread = Vec::from_iter(pages.into_iter().zip(0..).filter(|_| !is_waived));
        unread.sort_unstable_by_key(|page| Reverse(*page));
        let reader = Reader {
            primary,
            target: cx.progress().target.expect("a restore starts only once there is a target"),
            unread,
            asked: BTreeMap::new(),
            unsettled: Fragments::default(),
            end: cut.offset,
            by: cut.by,
            has_ended: false,
            is_contested: false,
            seals: BTreeMap::new(),
            void: Vec::new(),
        };
        Ok(Survey { cut, rereader: reader.clone(), reader, relied: Reliance::default() })
    }

    pub fn role(&self) -> Role {
        self.reader.primary
    }

    /// Asks for the next pages. Returns false if the survey is over.
    pub fn ask(&mut self, cx: &mut Cx) -> bool {
        self.reader.ask(cx)
    }

    pub fn on_page(&mut self, cx: &mut Cx, page: usize, entries: Vec<Bytes>) -> Result<(), Halt> {
        self.reader.receive(page, entries);
        while let Some(entries) = self.reader.next_page() {
            self.take_page(cx, entries)?;
        }
        Ok(())
    }

    /// Rule 8, for a task that is restored again while its consumers keep its predecessor's frames. If the ledger has lost a
    /// seal since then, the steps that it hid are back, and no consumer would check their frames. Under local finality a seal
    /// that is missing need be no loss, so only a whole rollback can tell.
    fn may_differ_from_last_reading(&self, cx: &Cx) -> bool {
        let Reader { primary, target, by, is_contested, .. } = self.reader;
        let lacks_seal = cx.placement(primary.task).predecessor_in(target.epoch).is_some_and(|due| by < due);
        // A later seal may have voided the incarnation that now overrules another.
        let has_overruled = by != self.cut.by && is_contested;
        cx.config().finality == Finality::Local
            && primary.since > cx.shared.record.assignment.rollback
            && !cx.shared.topology.consumers(primary.task).is_empty()
            && (lacks_seal || has_overruled)
    }

    fn take_page(&mut self, cx: &mut Cx, entries: Vec<Bytes>) -> Result<(), Halt> {
        let (role, (log, met_zombie)) = (self.role(), self.reader.take(entries)?);
        if met_zombie {
            cx.driver.mark(role.task, TraceEvent::StoppedAtZombieStep);
        }
        let steps = log.range(0, log.end()).filter(|step| !step.is_seal());
        self.relied = steps.map(|step| cx.driver.relied(role, &step.decisions)).fold(self.relied, Reliance::max);
        if self.reader.unread.is_empty() && cx.config().keeps_local(Safeguard::SealChain) {
            // Only the last page shows which seal is the newest. If that voids any steps, the survey starts again.
            self.rereader.void = self.reader.passed_over();
            if self.rereader.void != self.reader.void {
                cx.driver.mark(role.task, TraceEvent::VoidedIncarnation);
                (self.reader, self.relied) = (self.rereader.clone(), Reliance::default());
            }
        }
        Ok(())
    }
}

/// Rule 12: whoever ran this task at `tick` had its seal in the ledger. If that is gone, the steps that it hid are back,
/// and they could replay without a fault into a history that is not the committed one.
fn check_seal(cx: &Cx, task: TaskId, last_by: Epoch, tick: Tick) -> Result<(), Halt> {
    match cx.placement(task).predecessor_in(tick.epoch) {
        Some(due) if last_by < due && cx.config().keeps(Safeguard::Seal) => {
            Err(Halt::ledger_loss(format!("task {task}'s log has nothing of incarnation {due}")))
        }
        _ => Ok(()),
    }
}

/// The tick up to which every task's log is known to have been in the ledger.
fn whole_through(cx: &Cx) -> Tick {
    match cx.config().finality {
        Finality::Global => cx.progress().target.unwrap_or_default(),
        Finality::Local => cx.progress().least_target,
    }
}

/// The second reading, until the log has all that the survey found.
pub(super) struct Rereading {
    reader: Reader,
    inherited_end: u64,
    /// The next page is taken once the replay has come this far.
    turn_at: u64,
}

impl Primary {
    /// Rule 9: starts from a checkpoint, to replay the ledger through the target. Nobody has anything to be asked for.
    pub fn roll_back(cx: &mut Cx, survey: Survey) -> Result<Primary, Halt> {
        let (role, inherited_end) = (survey.role(), survey.reader.end);
        if cx.shared.record.pending_waiver().is_some() {
            return Ok(Primary::without_log(cx, role, survey.cut));
        }
        if survey.reader.is_contested {
            cx.driver.mark(role.task, TraceEvent::OverruledInLedger);
        }
        check_seal(cx, role.task, survey.reader.by, whole_through(cx))?;
        let may_differ = survey.may_differ_from_last_reading(cx);
        let mut primary = Primary::new(cx, role, survey.cut);
        if may_differ {
            cx.driver.mark(role.task, TraceEvent::RestoreAbandoned);
            primary.phase = Phase::LostDecisions;
            return Ok(primary);
        }
        primary.inputs.relied = survey.relied;
        // These steps are final and came from the ledger, so writing them again would add nothing.
        (primary.to_ledger, primary.in_ledger) = (inherited_end, inherited_end);
        if inherited_end > primary.offset {
            cx.driver.mark(role.task, TraceEvent::ReplaysLedger);
            primary.rereading = Some(Rereading { reader: survey.rereader, inherited_end, turn_at: 0 });
        } else {
            primary.seal(cx);
        }
        primary.begin_replay(cx, inherited_end, Vec::new());
        primary.follow_assignment(cx);
        Ok(primary)
    }

    /// Rule 9: ends the log before its next step, which has this `tick` and needs a frame that will not come. No committed
    /// output came from that step, unless the ledger has lost entries, and then a sink finds that its log is too short.
    pub(super) fn drop_orphans(&mut self, cx: &mut Cx, tick: Tick) -> Result<(), Halt> {
        if tick <= whole_through(cx) {
            let task = self.role.task;
            return Err(Halt::ledger_loss(format!("task {task} consumed more than its producers' logs explain")));
        }
        self.log.drop_from(self.offset);
        (self.rereading, self.to_ledger, self.in_ledger) = (None, self.offset, self.offset);
        self.seal(cx);
        cx.driver.mark(self.role.task, TraceEvent::DroppedOrphans);
        Ok(())
    }

    /// Rule 12: under local finality a sink's commit vouches only for that sink's own seal. That is enough, since a producer
    /// that replays another history makes frames that fail their consumers' checksums.
    pub(super) fn check_sink_seal(&self, cx: &Cx) -> Result<(), Halt> {
        let record = &cx.shared.record;
        let has_read_ledger =
            record.is_restoring() && record.progress.phase != JobPhase::Reshaping && record.pending_waiver().is_none();
        match self.sink.as_ref().filter(|_| has_read_ledger && cx.config().keeps_local(Safeguard::SinkSeal)) {
            Some(sink) => check_seal(cx, self.role.task, self.seal.follows, sink.stored_tick),
            None => Ok(()),
        }
    }

    /// Lets go of the steps that have been replayed, and asks for more in time. Nobody needs them from this task: they
    /// are final and in the ledger, and every standby will begin at a later cut.
    pub(super) fn turn_ledger_page(&mut self, cx: &mut Cx) -> Result<(), Halt> {
        if self.rereading.is_some() {
            self.log.drop_before(self.final_offset);
        }
        while let Some(Rereading { reader, inherited_end, turn_at }) = &mut self.rereading
            && *turn_at <= self.offset
            && reader.ask(cx)
            && let Some(entries) = reader.next_page()
        {
            let (log, _) = reader.take(entries)?;
            let is_last = log.end() >= *inherited_end;
            assert!(is_last || !reader.unread.is_empty(), "the pages give the same log each time");
            *turn_at = log.first();
            self.inherit_steps(cx, &log);
            if is_last {
                self.rereading = None;
                self.seal(cx);
            }
        }
        Ok(())
    }

    pub fn on_ledger_page(&mut self, cx: &mut Cx, page: usize, entries: Vec<Bytes>) -> Result<(), Halt> {
        // The log may have been ended while this page was on its way.
        let Some(rereading) = &mut self.rereading else { return Ok(()) };
        rereading.reader.receive(page, entries);
        self.turn_ledger_page(cx)
    }
}

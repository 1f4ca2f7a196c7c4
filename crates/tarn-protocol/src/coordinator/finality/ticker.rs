//! The leader's steady work: ticks, the frontier, cuts and checkpoints (rules 3 and 6).
//!
//! One cut is open at a time, and the next is not begun until it is stored as complete. So no task ever skips one, and
//! when anything is slow, cuts grow rarer instead of piling up.

use super::tick_interval::Pace;
use crate::coordinator::reports::Contacts;
use crate::lag::StampClock;
use crate::message::ProgressReport;
use crate::{Assignment, Config, JobPhase, Lag, Progress, Record, Settling, Tick, Time, Watermarks, WorkerId};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// How many times in a checkpoint interval the ledger's end is noted. A rollback reads this fraction more than it must.
const LEDGER_MARKS: u32 = 8;
/// A checkpoint is put off by this fraction of its interval at most.
const PUT_OFF_DIVISOR: u32 = 4;

#[derive(Default)]
pub(crate) struct Ticker {
    /// The last tick issued, and the frontier.
    pub tick: Tick,
    pub frontier: Tick,
    /// Whether the frontier must stay where it is, because the record says that it has.
    is_held: bool,
    pub pace: Pace,
    pub clock: StampClock,
    /// The whole job's, when reports were last counted.
    pub lag: Lag,
    pub settling: Settling,
    /// When it last [was late](Lag::is_late).
    late_at: Option<Time>,
    next_beat_at: Time,
    /// When the last tick was issued, and when there was last a step or a cut to be seen through.
    beat_at: Time,
    busy_at: Time,
    /// The workers that have primaries, whose reports are the ones that count, each with the head that speaks for it.
    runners: BTreeMap<WorkerId, Option<WorkerId>>,
    /// Those before this one have reported a tick above the frontier.
    awaited: WorkerId,
    /// What they all stood at when reports were last counted.
    standing: ProgressReport,
    /// Whether a cut would hold anything new.
    has_changes: bool,
    /// Whether a worker, or a standby that joins, stands still for want of one, and so cannot wait out the interval.
    needs_cut: bool,
    /// The heads of the rows, if ticks go by tree, and when one last went to every worker directly.
    heads: Vec<WorkerId>,
    broadcast_at: Time,
    open_cut: Option<Tick>,
    cut_opened_at: Time,
    /// When the last checkpoint to complete began, and when the last one to begin did.
    pub checkpoint_began_at: Time,
    pub checkpoint_opened_at: Time,
    /// An operator waits for a checkpoint that is later than this.
    pub checkpoint_wanted_after: Option<Tick>,
    /// Ends of the ledger, each with a tick that is above everything before that end.
    marks: VecDeque<(Tick, Vec<u64>)>,
    marked_at: Time,
}

impl Ticker {
    pub fn follow(&mut self, now: Time, old: &Record, new: &Record) {
        let (assignment, progress) = (&new.assignment, &new.progress);
        if progress.checkpoint != old.progress.checkpoint || old.version == 0 {
            let was_seen = old.version > 0 && old.progress.uploading == progress.checkpoint;
            self.checkpoint_began_at = if was_seen { self.checkpoint_opened_at } else { now };
        }
        if assignment.leader != old.assignment.leader || old.version == 0 {
            self.lag = Lag::stored(progress.oldest_input);
        }
        self.is_held = progress.none_final_from.is_some();
        let is_own = self.open_cut.take_if(|cut| *cut == progress.cut).is_some();
        if !is_own && ![Tick::ZERO, old.progress.uploading].contains(&progress.uploading) {
            self.checkpoint_opened_at = now;
        }
        if assignment.epoch == old.assignment.epoch {
            return;
        }
        (self.tick, self.open_cut, self.next_beat_at) = (Tick::start_of(assignment.epoch), None, now);
        self.runners = assignment.tasks.iter().map(|placement| (placement.primary, None)).collect();
        (self.standing, self.heads, self.awaited) = Default::default();
        self.pace.on_new_epoch();
        for row in assignment.grid.rows().filter(|_| assignment.grid.tree) {
            self.heads.push(row[0]);
            row[1..].iter().for_each(|worker| _ = self.runners.entry(*worker).and_modify(|head| *head = Some(row[0])));
        }
        if assignment.rollback != old.assignment.rollback || assignment.leader != old.assignment.leader {
            self.frontier = Tick::ZERO;
            self.marks.clear();
            // A replay that is ahead of its consumers takes a step a tick.
            self.pace = Pace::default();
        }
    }

    /// Whether every task has reported a tick of this epoch, and no cut is open: a good moment for a new epoch.
    pub fn is_settled(&self) -> bool {
        self.is_flowing() && self.open_cut.is_none()
    }

    /// Whether a cut has been open for this long.
    pub fn has_awaited_cut(&self, now: Time, time: Duration) -> bool {
        self.open_cut.is_some() && now >= self.cut_opened_at + time
    }

    fn is_flowing(&self) -> bool {
        self.frontier.epoch == self.tick.epoch
    }

    pub fn next_beat_at(&self) -> Time {
        self.next_beat_at
    }

    /// Rule 3: only ticks of this epoch count.
    pub fn count_reports(&mut self, now: Time, config: &Config, contacts: &Contacts) {
        let report = |worker| contacts.report(worker, self.tick.epoch);
        let standing = |(worker, head): (&WorkerId, &Option<WorkerId>)| {
            let own = report(*worker).map(|report| report.standing.clone()).unwrap_or_default();
            own.higher(head.and_then(|head| report(head)?.row.clone()).unwrap_or_default())
        };
        self.has_changes = self.runners.keys().any(|worker| report(*worker).is_some_and(|it| it.has_changes));
        self.needs_cut = self.runners.keys().any(|worker| report(*worker).is_some_and(|it| it.needs_cut));
        self.standing = self.runners.iter().map(standing).reduce(ProgressReport::lower).unwrap_or_default();
        // A task that has not reported may still have the oldest input, and the longest queue: its worker is the slowest to report.
        self.lag = if self.have_all_reported() { self.standing.lag } else { self.standing.lag.worse(self.lag) };
        self.settling.follow(self.standing.settling);
        self.late_at = self.lag.is_late().then_some(now).or(self.late_at);
        if self.standing.tick.epoch == self.tick.epoch && self.standing.tick > self.frontier && !self.is_held {
            (self.frontier, self.awaited) = (self.standing.tick, WorkerId::default());
            self.pace.on_frontier(now, config, self.frontier, self.lag);
        }
    }

    /// Whether every task has reported a tick of this epoch, which it does only once its replay is over.
    pub fn have_all_reported(&self) -> bool {
        !self.runners.is_empty() && self.standing.tick.epoch == self.tick.epoch
    }

    /// Whether every worker that has a primary has read this epoch's assignment.
    pub fn is_followed(&self, contacts: &Contacts) -> bool {
        self.runners.keys().all(|worker| contacts.report(*worker, self.tick.epoch).is_some())
    }

    /// Whether the frontier is free to move, and every runner has reported a tick above it. It goes on from the one that it
    /// last found behind, so however many reports come, each runner is looked at about once for each move of the frontier.
    pub fn could_move_frontier(&mut self, contacts: &Contacts) -> bool {
        if self.is_held {
            return false;
        }
        let report = |worker| contacts.report(worker, self.tick.epoch);
        let is_ahead =
            |standing: &ProgressReport| standing.tick > self.frontier && standing.tick.epoch == self.tick.epoch;
        let is_behind = |(worker, head): &(&WorkerId, &Option<WorkerId>)| {
            let (own, row) = (report(**worker).map(|it| &it.standing), head.and_then(|it| report(it)?.row.as_ref()));
            !own.into_iter().chain(row).any(is_ahead)
        };
        let behind = self.runners.range(self.awaited..).find(is_behind).map(|(worker, _)| *worker);
        self.awaited = behind.unwrap_or_default();
        behind.is_none()
    }

    /// The heads of the rows that should hear at once of a new frontier. In an idle job nobody waits for one.
    pub fn heads_to_hasten(&self) -> &[WorkerId] {
        if self.has_changes { &self.heads } else { &[] }
    }

    /// Issues the next tick if it is time, and with it opens a cut if one is due and `may_open`.
    pub fn beat(&mut self, now: Time, config: &Config, record: &Record, may_open: bool) -> bool {
        let progress = &record.progress;
        if now < self.next_beat_at {
            return false;
        }
        let interval = self.pace.interval(config);
        self.next_beat_at = (self.next_beat_at + interval).max(now + interval / 2);
        // Workers that have relays step in phase with this clock, and count on a tick's end at each multiple of the interval.
        let keeps_phase = record.assignment.grid.relays && interval == config.tick_interval;
        if let Some(time) = self.clock.read_finely(now + interval / 2).filter(|_| keeps_phase) {
            let past_multiple =
                Duration::from_nanos(time.as_nanos().checked_rem(interval.as_nanos()).unwrap_or(0) as u64);
            self.next_beat_at = now + interval / 2 + interval - past_multiple;
        }
        let is_awaited =
            progress.phase.awaits_checkpoint() || self.checkpoint_wanted_after >= Some(progress.checkpoint);
        let checkpoint_due =
            progress.uploading == Tick::ZERO && (is_awaited || self.is_checkpoint_time(now, config, record));
        // Each epoch gets a cut at once: new standbys start from one, and become promotable by another.
        let is_stale = self.has_changes && now >= self.cut_opened_at + config.cut_interval;
        let seeks_rest = progress.phase == JobPhase::Stopping && now >= self.cut_opened_at + config.sweep_interval();
        let cut_due = is_stale || self.needs_cut || seeks_rest || progress.cut.epoch < self.tick.epoch;
        if self.has_changes || !self.is_settled() || cut_due || checkpoint_due {
            self.busy_at = now;
        }
        // In an idle job a tick only shows that the leader lives. The first step is reported at once, and ends that.
        if now >= self.busy_at + config.silence && now < self.beat_at + config.sweep_interval() {
            return false;
        }
        if self.is_flowing() {
            self.pace.on_ended(now, self.tick);
        }
        (self.tick.beat, self.beat_at) = (self.tick.beat + 1, now);
        if may_open && self.is_settled() && (cut_due || checkpoint_due) {
            self.tick = self.tick.next_span(checkpoint_due);
            (self.open_cut, self.cut_opened_at) = (self.tick.cut(), now);
            if checkpoint_due {
                self.checkpoint_opened_at = now;
            }
        }
        true
    }

    /// While input queues, there is not time for both, and new standbys come first.
    fn is_checkpoint_time(&self, now: Time, config: &Config, record: &Record) -> bool {
        let due_at = self.checkpoint_began_at + config.checkpoint_interval;
        let is_late = self.late_at.is_some_and(|at| now < at + config.silence);
        let may_wait = now < due_at + config.checkpoint_interval / PUT_OFF_DIVISOR;
        now >= due_at && !(may_wait && is_late && record.is_rebuilding())
    }

    /// Every vertex's watermark, once every task has reported in this epoch.
    pub fn watermarks(&self) -> Watermarks {
        if self.standing.tick.epoch == self.tick.epoch {
            self.standing.watermarks.clone()
        } else {
            Watermarks::default()
        }
    }

    /// The tick that the tasks had reported with their [`watermarks`](Self::watermarks), if they have any.
    pub fn watermarks_as_of(&self) -> Option<Tick> {
        Some(self.standing.tick).filter(|_| self.standing.watermarks != Watermarks::default())
    }

    /// Who should be sent the tick just issued, or `None` for everyone.
    pub fn audience(&mut self, now: Time, config: &Config) -> Option<&[WorkerId]> {
        if self.heads.is_empty() || now >= self.broadcast_at + config.broadcast_interval() {
            self.broadcast_at = now;
            return None;
        }
        Some(&self.heads)
    }

    /// Rule 6: notes in `progress` the cut that has become complete.
    pub fn note_complete_cut(&self, now: Time, progress: &mut Progress) {
        if let Some(cut) = self.open_cut.filter(|cut| *cut <= self.frontier.min(self.standing.cut_held)) {
            progress.cut = cut;
            progress.oldest_input = self.lag.shown().min(self.clock.read(now));
            if cut.is_checkpoint() {
                progress.uploading = cut;
            }
        }
    }

    /// The latest checkpoint of which every task's primary has seen its part stored.
    pub fn uploaded(&self) -> Tick {
        self.standing.uploaded
    }

    /// The latest cut at which every task is known to have been at rest.
    pub fn rested(&self) -> Tick {
        self.standing.rested
    }

    /// Whether every task has been live since it was appointed.
    pub fn all_are_live(&self, assignment: &Assignment) -> bool {
        let tasks = &assignment.tasks;
        !tasks.is_empty() && tasks.iter().all(|task| task.incarnation <= self.frontier.epoch)
    }

    pub fn mark_is_due(&mut self, now: Time, config: &Config) -> bool {
        let due = self.is_flowing() && now >= self.marked_at + config.checkpoint_interval / LEDGER_MARKS;
        if due {
            self.marked_at = now;
        }
        due
    }

    pub fn on_marked(&mut self, mark: Vec<u64>) {
        // While checkpoints fail, the early marks are enough.
        if self.marks.len() < 4 * LEDGER_MARKS as usize {
            self.marks.push_back((self.tick, mark));
        }
    }

    /// Rule 6: the latest mark before which the ledger holds nothing that follows a complete checkpoint.
    pub fn take_mark_before(&mut self, checkpoint: Tick) -> Option<Vec<u64>> {
        let count = self.marks.partition_point(|(tick, _)| *tick < checkpoint);
        self.marks.drain(..count).next_back().map(|(_, mark)| mark)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::Report;
    use crate::{Epoch, Member, Placement};

    #[test]
    fn no_report_has_all_workers_counted_while_the_frontier_is_held() {
        let (worker, epoch) = (Member { id: WorkerId(7), ..Member::default() }, Epoch(1));
        let tasks = vec![Placement { primary: worker.id, ..Placement::default() }];
        let assignment = Assignment { epoch, tasks, ..Assignment::default() };
        let standing = ProgressReport { tick: Tick::start_of(epoch), ..ProgressReport::default() };
        let mut contacts = Contacts::default();
        contacts.on_report(&worker, Report { epoch, standing, ..Report::default() }, &assignment);
        for none_final_from in [Some(epoch), None] {
            let progress = Progress { none_final_from, ..Progress::default() };
            let (record, mut ticker) =
                (Record { version: 1, assignment: assignment.clone().into(), progress }, Ticker::default());
            ticker.follow(Time::ZERO, &Record::default(), &record);
            assert_eq!(ticker.could_move_frontier(&contacts), none_final_from.is_none());
        }
    }
}

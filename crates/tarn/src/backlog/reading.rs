//! A source task's part in the merge: finding that it is behind, saying how far it has come, and not running ahead.
//!
//! A stop makes no new offer. Once all sources have heard that, and have read as far as any of them has, they count as read to
//! their ends. So the merge ends as any does, with nothing held.
//!
//! All that it keeps but how far it has read only guides decisions. A step goes by its messages, and the [`Backlog`] that it logs.

use super::horizon::{Glimpser, Look, Outlook};
use super::{AnyTimeOf, Moment, NEIGHBOURS, is_beside_history, median_us};
use crate::operators::pacing::{AHEAD_RECORDS_MAX, Lead};
use crate::operators::roles::Shared;
use crate::plan::graph::Wiring;
use crate::step::Step;
use crate::step::fault::catch;
use std::any::Any;
use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use tarn_plan::program::{Ahead, BEHIND_AFTER, Limit, Unread};
use tarn_protocol::{Backlog, BacklogCause, VertexId, Watermarks};

const BEHIND_AFTER_US: u64 = BEHIND_AFTER.as_micros() as u64;
/// A partition may be ahead by as many of its records as the merge takes in about this long. So the leads of busy and quiet
/// partitions end at the same time, and each lasts for several round trips of a watermark.
const LEAD_US: f64 = 1e6;
/// That is, once the merge has come up to speed.
const FIRST_LEAD_RECORDS: usize = 1024;
/// How long a stop waits for a partition that cannot be read. A savepoint's longest pause is twice that.
const STOP_PATIENCE_US: u64 = 5_000_000;

pub(crate) struct BacklogReader {
    /// The sources whose backlogs are merged with its own, itself among them. It is empty if its own is not merged.
    group: Vec<VertexId>,
    /// Those, and the vertices on their way. Any of them may ask for a merge.
    merging: Vec<VertexId>,
    /// If the source is not timed, but `features` know the times of its records.
    pub time_of: Option<AnyTimeOf>,
    /// Whether they know those only once a stage of its task has changed the records.
    is_timed_at_exits: bool,
    /// Whether all the group can tell a message's time before it reads it. If not, partitions are paused by their leads.
    has_horizons: bool,
    /// The largest of the group.
    lag_us: u64,
    /// The latest time that it has read up to a horizon, until it leaves the merge.
    pub read_to_us: u64,
    /// That of the next step, if it has one.
    horizon_us: Option<u64>,
    stop: Option<Stop>,
    partitions: BTreeMap<u32, Progress>,
    /// That of the group.
    heard: Backlog,
    /// How far all those vertices have come.
    merged_us: u64,
    /// Once nothing is behind, how far they must come before it leaves. A short branch would pass a long one otherwise.
    end_us: Option<u64>,
    takes_part: bool,
    /// It does not fall until the merge ends, since later tasks may still hold what has waited.
    cause: BacklogCause,
    clock_us: u64,
    /// Whether the next step does.
    leaves_unread: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Stop {
    ReadingOn,
    Finished,
}

#[derive(Default)]
struct Progress {
    outlook: Outlook,
    /// That of the next step, if it has a horizon.
    limit: Option<Limit>,
    /// Whether it has nothing beyond what it offers.
    offers_all: bool,
    /// The last horizon at which it was cut.
    cut_at_us: u64,
    /// In a stop, the horizon for which it is not waited for any more.
    ended_at_us: u64,
    /// In a stop, since when it has had nothing that could be read.
    starved_since_us: Option<u64>,
    times: Times,
    is_behind: bool,
    /// A time that it had come to, and the clock then.
    anchor: Option<(u64, u64)>,
    written_until_us: u64,
    lead: Lead,
    /// How many of its records the merge has passed lately.
    passed: f64,
}

impl Progress {
    /// The time before which it has no more records.
    fn reached_us(&self) -> u64 {
        self.times.reached_us().max(self.cut_at_us)
    }

    /// Whether a stop at `horizon_us` need read no more of it, if the next step leaves it so.
    fn has_ended(&mut self, unread: &Unread, horizon_us: u64, clock_us: u64) -> bool {
        let is_starved = self.limit.is_none_or(|it| unread.offset >= it.end);
        self.starved_since_us = self.starved_since_us.or(Some(clock_us)).filter(|_| is_starved);
        let has_ended = |it: &Progress| it.reached_us().max(it.ended_at_us) >= horizon_us;
        if !unread.has_more {
            self.ended_at_us = horizon_us;
        } else if !has_ended(self) && self.starved_since_us.is_some_and(|it| clock_us >= it + STOP_PATIENCE_US) {
            let partition = unread.partition;
            tracing::warn!("partition {partition} cannot be read, so features around this stop may lack its records");
            self.ended_at_us = horizon_us;
        }
        has_ended(self)
    }

    /// Whether history is still being sent to it: its messages are new, and their times outrun the clock. Then more is
    /// about to come, even if it has been read to its end.
    fn is_being_written(&mut self, has_waited: bool, clock_us: u64) -> bool {
        let reached_us = self.times.reached_us();
        let outruns = self.anchor.is_none_or(|(time_us, then_us)| {
            reached_us.saturating_sub(time_us) > clock_us.saturating_sub(then_us) + BEHIND_AFTER_US
        });
        if reached_us > 1 && (outruns || !self.is_behind && self.anchor.is_some_and(|it| it.0 != reached_us)) {
            self.anchor = Some((reached_us, clock_us));
            self.written_until_us = if self.is_behind { clock_us + BEHIND_AFTER_US } else { 0 };
        }
        self.written_until_us = if has_waited { 0 } else { self.written_until_us };
        clock_us < self.written_until_us
    }
}

/// Those of one partition's records.
#[derive(Default)]
pub(super) struct Times {
    recent_us: VecDeque<u64>,
    /// How many it has had since a break, and the latest of the first few.
    unbroken: usize,
    start_us: u64,
}

impl Times {
    fn push(&mut self, time_us: u64) {
        if self.recent_us.len() == NEIGHBOURS {
            self.recent_us.pop_front();
        }
        self.recent_us.push_back(time_us);
        self.unbroken += 1;
        if self.unbroken <= NEIGHBOURS {
            self.start_us = self.start_us.max(time_us);
        }
    }

    fn take_break(&mut self) {
        (self.unbroken, self.start_us) = (0, 0);
    }

    /// The time that it has come to. While that is unknown, any record may be later.
    fn reached_us(&self) -> u64 {
        median_us(self.recent_us.iter().copied()).filter(|_| self.recent_us.len() == NEIGHBOURS).unwrap_or(1)
    }

    /// Whether they show a backlog, however lately they were written. Times that are only out of order do not.
    fn show_backlog(&self) -> bool {
        let is_far = |time_us: &u64| time_us.saturating_sub(self.start_us) > BEHIND_AFTER_US;
        self.unbroken > NEIGHBOURS && self.recent_us.iter().all(is_far)
    }
}

impl BacklogReader {
    /// `None` if the source's records reach no `features` that go by their times.
    pub fn new(wiring: &mut Wiring<'_>) -> Option<Shared<BacklogReader>> {
        let (graph, source) = (wiring.graph, wiring.setting.vertex);
        let group = if graph.merges_backlog(source) { graph.merged_with(source) } else { Vec::new() };
        let merging = Vec::from_iter(graph.merging(&group));
        let is_timed_at_exits = graph.is_timed_at_exits(source);
        let reader = graph.leads_to_features(source).then(|| BacklogReader {
            has_horizons: !group.is_empty() && !group.iter().any(|it| graph.is_timed_at_exits(*it)),
            lag_us: group.iter().map(|it| graph.lag_us(*it)).max().unwrap_or(0),
            read_to_us: 0,
            horizon_us: None,
            stop: None,
            group,
            merging,
            time_of: graph.vertices[source.0].later_time_of.clone(),
            is_timed_at_exits,
            partitions: BTreeMap::new(),
            heard: Backlog::default(),
            merged_us: 0,
            end_us: None,
            takes_part: false,
            cause: BacklogCause::Unknown,
            clock_us: 0,
            leaves_unread: false,
        });
        let reader = reader.map(|it| Rc::new(RefCell::new(it)));
        wiring.backlog = reader.clone().filter(|_| is_timed_at_exits);
        reader
    }

    /// Gives its moment to the record of the step's message at `index`, if the step takes part in a merge.
    #[inline]
    pub fn note(&mut self, step: &mut Step<'_>, index: usize, record: &dyn Any, event_us: Option<u64>, before_us: u64) {
        if !self.is_timed_at_exits && self.wants_times(step) {
            let time_us = event_us.or_else(|| time_us_by(self.time_of.as_ref()?, record));
            self.note_time(step, index, time_us, before_us);
        }
    }

    /// The same for a record that has come of that message, as it leaves the task.
    pub fn note_leaving(&mut self, step: &mut Step<'_>, index: usize, record: &dyn Any, time_of: &AnyTimeOf) {
        if self.wants_times(step) {
            self.note_time(step, index, time_us_by(time_of, record), 0);
        }
    }

    #[inline]
    fn wants_times(&self, step: &Step<'_>) -> bool {
        !self.group.is_empty()
            && (step.input.watermark.backlog.is_under_way() || may_show_backlog(step) || self.leaves_unread)
    }

    fn note_time(&mut self, step: &mut Step<'_>, index: usize, time_us: Option<u64>, before_us: u64) {
        let (backlog, may_show_backlog) = (step.input.watermark.backlog, may_show_backlog(step));
        let fetched = &step.input.messages[index];
        let written_us = || fetched.message.timestamp_ms.map(|written_ms| written_ms.saturating_mul(1000));
        let time_us = time_us.or_else(written_us).unwrap_or(0).clamp(1, Backlog::ALL_READ_US);
        let moment = Moment { watermark_us: before_us, ..Moment::at(time_us) };
        if is_beside_history(step, time_us) {
            return step.moments.set(index, moment);
        }
        let progress = self.partitions.entry(fetched.partition).or_default();
        progress.times.push(time_us);
        // A replay must give the same moments, so only this step's records may decide that it begins a merge.
        if may_show_backlog && step.moments.of_inputs.is_empty() {
            let (partition, times) = &mut step.moments.run;
            if std::mem::replace(partition, fetched.partition) != fetched.partition {
                times.take_break();
            }
            times.push(time_us);
        }
        let begins = may_show_backlog && step.moments.run.1.show_backlog();
        progress.is_behind |= begins;
        if begins || backlog.is_under_way() {
            match backlog.horizon_us {
                0 => progress.lead.count(time_us),
                _ => progress.passed += 1.0,
            }
            self.read_to_us = self.read_to_us.max(time_us.min(backlog.horizon_us).min(step.input.clock_us));
            step.moments.set(index, moment);
        }
    }

    /// Has the step say how far the task has read, in place of how far it might have.
    pub fn end_step(&mut self, step: &mut Step<'_>) {
        let reached_us = step.input.shares.into_iter().flatten().map(|it| it.reaches_us);
        let backlog = &mut step.input.watermark.backlog;
        self.read_to_us = if backlog.is_under_way() { reached_us.fold(self.read_to_us, u64::max) } else { 0 };
        backlog.horizon_us = self.read_to_us;
    }

    /// Takes what the others have said. Gives the time up to which the next step may read, if that is limited.
    pub fn hear(&mut self, all: &Watermarks, unread: &[Unread], is_stopping: bool) -> Option<u64> {
        if let Some((sources, merging)) = all.of(&self.group).zip(all.of(&self.merging)) {
            self.heard = Backlog { is_behind: merging.backlog.is_behind, ..sources.backlog };
            self.merged_us = merging.backlog.unread_us;
        }
        if self.read_to_us > 0 && !self.takes_part {
            // It has taken over in a merge.
            (self.takes_part, self.cause) = (true, BacklogCause::Waiting);
            unread.iter().for_each(|it| self.partitions.entry(it.partition).or_default().is_behind = true);
        }
        self.stop = self.stop.or(Some(Stop::ReadingOn)).filter(|_| is_stopping);
        let cause = if self.heard.is_behind { self.cause.max(self.heard.cause) } else { self.cause };
        let horizon_us = match self.stop {
            // Records of one time may come in any order, and may be very many.
            Some(Stop::ReadingOn) => self.read_to_us.max(self.heard.horizon_us).checked_sub(1),
            None if cause == BacklogCause::Waiting || unread.iter().any(|it| it.has_waited) => {
                Some(if self.heard.is_under_way() { self.heard.offer_us.min(Backlog::ALL_READ_US) } else { 0 })
            }
            _ => None,
        };
        self.horizon_us = horizon_us.filter(|_| self.has_horizons);
        self.horizon_us
    }

    /// Makes each partition's offer, and finds `horizon_us` in it. `holds_sort` says whether a sort may pause the others for it.
    pub fn limits(
        &mut self,
        horizon_us: u64,
        (unread, ahead): (&[Unread], &mut dyn Ahead),
        (glimpser, holds_sort): (Glimpser<'_>, &dyn Fn(u32) -> bool),
        clock_us: u64,
    ) -> BTreeMap<u32, Limit> {
        let most = AHEAD_RECORDS_MAX.div_ceil(unread.len().max(1));
        let mut limits = BTreeMap::new();
        for &Unread { partition, offset, is_all_fetched, .. } in unread {
            let progress = self.partitions.entry(partition).or_default();
            let wanted =
                FIRST_LEAD_RECORDS.min(most).max(progress.passed as usize).clamp(4 * NEIGHBOURS, AHEAD_RECORDS_MAX);
            let count = ahead.count(partition, wanted + NEIGHBOURS);
            progress.offers_all = is_all_fetched && count <= wanted;
            let (outlook, came_after_us) = (&mut progress.outlook, ahead.came_after_us(partition, clock_us));
            let mut look = Look { outlook, ahead, glimpser, partition, came_after_us, count };
            let mut limit = Limit { end: u64::MAX, is_cut: false, reaches_us: 0 };
            let is_free = horizon_us == Backlog::ALL_READ_US;
            if !is_free || !progress.offers_all {
                let offered = look.offer(offset, wanted);
                limit = if is_free { limit } else { look.limit(offset, offered, horizon_us) };
            }
            if self.stop.is_some() && progress.ended_at_us >= horizon_us {
                limit = Limit { end: offset, is_cut: true, reaches_us: 0 };
            } else if self.stop.is_none() && limit.is_cut && limit.reaches_us < horizon_us && holds_sort(partition) {
                limit = Limit { end: limit.end + 1, is_cut: false, reaches_us: 0 };
            }
            progress.limit = Some(limit);
            limits.insert(partition, limit);
        }
        limits
    }

    /// Whether the horizon is what keeps a sort's watermark at `watermark_us`, or must be reached whatever does.
    pub fn holds_back(&self, watermark_us: u64) -> bool {
        self.horizon_us.is_some_and(|it| self.stop.is_some() || watermark_us.saturating_add(self.lag_us) >= it)
    }

    /// The partitions that are too far ahead of a merge that has no horizon.
    pub fn pace(&mut self) -> Vec<u32> {
        let (unread_us, mut total) = (self.heard.unread_us, 0);
        for progress in self.partitions.values_mut() {
            if !self.takes_part && !progress.is_behind {
                (progress.lead, progress.passed) = Default::default();
            }
            let before = progress.lead.len();
            let lead = progress.lead.beyond(unread_us);
            (progress.passed, total) = (progress.passed + (before - lead) as f64, total + lead);
        }
        // A pause would make live records wait too.
        if self.cause == BacklogCause::History || self.horizon_us.is_some() {
            return Vec::new();
        }
        let least = FIRST_LEAD_RECORDS.min(AHEAD_RECORDS_MAX.div_ceil(self.partitions.len().max(1)));
        let is_ahead = |it: &Progress| {
            let allowed = if total < AHEAD_RECORDS_MAX { least.max(it.passed as usize) } else { 1 };
            it.lead.len() >= allowed && it.times.reached_us() > unread_us
        };
        self.partitions.iter().filter(|(_, it)| is_ahead(it)).map(|(partition, _)| *partition).collect()
    }

    /// See [`Timekeeping::backlog`](tarn_plan::program::Timekeeping::backlog).
    pub fn backlog(&mut self, unread: &[Unread], clock_us: u64) -> Backlog {
        if self.group.is_empty() {
            return Backlog::NONE;
        }
        let decay = (-(clock_us.saturating_sub(self.clock_us) as f64) / LEAD_US).exp();
        let (cause, horizon_us) = (self.cause.max(self.heard.cause), self.horizon_us.unwrap_or(0));
        let read_all = Backlog { unread_us: Backlog::ALL_READ_US, cause, ..Backlog::default() };
        let mut own = Backlog { offer_us: Backlog::ALL_READ_US, horizon_us, goes_on: true, ..read_all };
        let (mut former, mut have_ended) = (std::mem::take(&mut self.partitions), true);
        for unread @ &Unread { partition, offset, has_waited, has_more, is_unknown, .. } in unread {
            let mut progress = former.remove(&partition).unwrap_or_default();
            progress.passed *= decay;
            if self.horizon_us.is_none() {
                (progress.outlook, progress.limit, progress.offers_all, progress.cut_at_us) = Default::default();
            }
            let is_cut = progress.limit.is_some_and(|it| it.is_cut && offset >= it.end);
            progress.cut_at_us = progress.cut_at_us.max(if is_cut { horizon_us } else { 0 });
            progress.is_behind |= has_waited || has_more && progress.times.show_backlog();
            let is_being_written = progress.is_being_written(has_waited, clock_us);
            let has_more = is_being_written || has_more;
            own.is_behind |= progress.is_behind;
            if progress.is_behind {
                own.cause = own.cause.max(if has_waited { BacklogCause::Waiting } else { BacklogCause::History });
            }
            let is_awaited = is_unknown || has_more && progress.is_behind;
            if is_awaited || has_more && self.horizon_us.is_some() && progress.limit.is_some_and(|it| it.end < u64::MAX)
            {
                own.unread_us = own.unread_us.min(progress.reached_us());
            }
            if is_awaited && !progress.offers_all {
                own.offer_us = own.offer_us.min(progress.outlook.offer_us.max(progress.reached_us()));
            }
            // A horizon always leaves a busy partition's newest messages unread.
            if !has_more || progress.offers_all && !has_waited && !is_being_written {
                progress.is_behind = false;
                progress.times.take_break();
            }
            match self.stop {
                Some(_) => have_ended &= progress.has_ended(unread, horizon_us, clock_us),
                None => (progress.ended_at_us, progress.starved_since_us) = (0, None),
            }
            self.partitions.insert(partition, progress);
        }
        (self.clock_us, self.leaves_unread) = (clock_us, unread.iter().any(|it| it.has_more));
        if self.stop.is_some() && have_ended && self.heard.is_under_way() && !self.heard.goes_on {
            self.stop = Some(Stop::Finished);
        }
        own = match self.stop {
            None => own,
            Some(Stop::ReadingOn) => {
                let is_behind = self.takes_part || self.heard.is_behind;
                Backlog { is_behind, offer_us: 0, goes_on: false, ..own }
            }
            Some(Stop::Finished) => Backlog { horizon_us, ..read_all },
        };
        let is_behind = own.is_behind || self.heard.is_behind;
        let end_us = if self.stop.is_some() { Some(Backlog::DELAYED_US) } else { self.end_us };
        self.end_us = end_us.or(Some(self.heard.horizon_us)).filter(|_| self.takes_part && !is_behind);
        self.takes_part = is_behind || self.end_us.is_some_and(|end_us| (1..=end_us).contains(&self.merged_us));
        let own = if self.takes_part { own } else { Backlog::default() };
        self.cause = own.cause;
        own
    }
}

fn may_show_backlog(step: &Step<'_>) -> bool {
    step.input.watermark.backlog.unread_us == 0 && step.input.messages.len() > 2 * NEIGHBOURS
}

/// If the function fails, it does so again in the stage that it belongs to.
fn time_us_by(time_of: &AnyTimeOf, record: &dyn Any) -> Option<u64> {
    catch(|| Ok(time_of(record))).unwrap_or(Some(0))
}

//! A source task's part in the merge: finding that it is behind, saying how far it has come, and not running ahead.
//!
//! What it keeps only guides decisions, so no meta has it. A step goes by its messages, and the [`Backlog`] that it logs.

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
use tarn_plan::program::{BEHIND_AFTER, Unread};
use tarn_protocol::{Backlog, BacklogCause, VertexId, Watermarks};

const BEHIND_AFTER_US: u64 = BEHIND_AFTER.as_micros() as u64;
/// A partition may be ahead by as many of its records as the merge takes in about this long. So the leads of busy and quiet
/// partitions end at the same time, and each lasts for several round trips of a watermark.
const LEAD_US: f64 = 1e6;
/// That is, once the merge has come up to speed.
const FIRST_LEAD_RECORDS: usize = 1024;

pub(crate) struct BacklogReader {
    /// The sources whose backlogs are merged with its own, itself among them. It is empty if its own is not merged.
    group: Vec<VertexId>,
    /// Those, and the vertices on their way. Any of them may ask for a merge.
    merging: Vec<VertexId>,
    /// If the source is not timed, but `features` know the times of its records.
    time_of: Option<AnyTimeOf>,
    /// Whether they know those only once a stage of its task has changed the records.
    is_timed_at_exits: bool,
    partitions: BTreeMap<u32, Progress>,
    /// That of the group.
    heard: Backlog,
    takes_part: bool,
    /// It does not fall until the merge ends, since later tasks may still hold what has waited.
    cause: BacklogCause,
    clock_us: u64,
    /// Whether the next step does.
    leaves_unread: bool,
}

#[derive(Default)]
struct Progress {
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
            group,
            merging,
            time_of: graph.vertices[source.0].later_time_of.clone(),
            is_timed_at_exits,
            partitions: BTreeMap::new(),
            heard: Backlog::default(),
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
            progress.lead.count(time_us);
            step.moments.set(index, moment);
        }
    }

    /// The partitions that are too far ahead of the merge.
    pub fn pace(&mut self, all: &Watermarks) -> Vec<u32> {
        if let Some((sources, merging)) = all.of(&self.group).zip(all.of(&self.merging)) {
            self.heard = Backlog { is_behind: merging.backlog.is_behind, ..sources.backlog };
        }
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
        if self.cause == BacklogCause::History {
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
        let mut own =
            Backlog { unread_us: Backlog::ALL_READ_US, is_behind: false, cause: self.cause.max(self.heard.cause) };
        let mut former = std::mem::take(&mut self.partitions);
        for &Unread { partition, has_waited, has_more, is_unknown } in unread {
            let mut progress = former.remove(&partition).unwrap_or_default();
            progress.passed *= decay;
            progress.is_behind |= has_waited || has_more && progress.times.show_backlog();
            let has_more = progress.is_being_written(has_waited, clock_us) || has_more;
            own.is_behind |= progress.is_behind;
            if progress.is_behind {
                own.cause = own.cause.max(if has_waited { BacklogCause::Waiting } else { BacklogCause::History });
            }
            if is_unknown || has_more && progress.is_behind {
                own.unread_us = own.unread_us.min(progress.times.reached_us());
            }
            if !has_more {
                progress.is_behind = false;
                progress.times.take_break();
            }
            self.partitions.insert(partition, progress);
        }
        (self.clock_us, self.leaves_unread) = (clock_us, unread.iter().any(|it| it.has_more));
        self.takes_part = own.is_behind || self.heard.is_behind;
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

//! Session windows. A key's open sessions are one value, since a record may join two of them.

use super::deadlines::Deadlines;
use super::values::Values;
use super::windows::OpenWindow;
use super::{Bequest, Operator, Order, Pipes, Restore};
use crate::api::time::{Timed, time_of};
use crate::api::windowed::Window;
use crate::encoding::{Data, afresh, decode, decode_key, encode};
use crate::step::Step;
use crate::step::fault::Result;
use crate::step::lineage::Lineage;
use crate::step::pipe::{Rank, Tag};
use crate::task::editing::{Editing, Setting};
use crate::task::queryable::{Inspection, presented};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::Arc;
use tarn_state::State;

pub(crate) struct Sessions<T, K, A, F, G> {
    pipes: Pipes<T, Window<K, A>, T>,
    gap_us: u64,
    /// To fold, and to merge.
    functions: Arc<(F, G)>,
    /// In the order of time. None overlaps another.
    open: Values<Vec<Session<A>>>,
    deadlines: Deadlines,
}

#[derive(Clone, Serialize, Deserialize)]
struct Session<A> {
    start_us: u64,
    end_us: u64,
    /// When its timer is due. A session that grows keeps its timer, and sets another only when that one fires.
    timer_us: u64,
    value: A,
}

impl<T, K, A, F, G> Sessions<T, K, A, F, G> {
    pub fn new(pipes: Pipes<T, Window<K, A>, T>, gap_us: u64, functions: Arc<(F, G)>) -> Self {
        Sessions { pipes, gap_us, functions, open: Values::default(), deadlines: Deadlines::default() }
    }
}

impl<T: Data + Timed, K: Data, A: Data + Default, F, G> Sessions<T, K, A, F, G>
where
    F: Fn(&mut A, &T) + 'static,
    G: Fn(&mut A, A) + 'static,
{
    /// Gives the number of records.
    fn fold_records(&mut self, step: &mut Step<'_>) -> Result<usize> {
        let records = self.pipes.input.read();
        let record_count = records.len();
        self.open.begin_step(step)?;
        step.attempt_each(records, &mut self.pipes.side.write(), |step, late, tag, record| {
            let start_us = time_of(&record);
            if start_us < self.deadlines.watermark_of(step, tag.key) {
                step.count_late();
                late.push(tag, record);
                return Ok(());
            }
            if step.wants_spot_check() {
                let stored = self.open.encoded(&step.rows, step.keys.resolved(tag.key))?;
                let (functions, record, gap_us) = (self.functions.clone(), record.clone(), self.gap_us);
                step.spot_check(tag.key, move |sandbox| {
                    let mut sessions = decode(&stored)?;
                    join_session(&mut sessions, start_us..start_us + gap_us, &afresh(&record), &functions, |_| ());
                    sandbox.store(&sessions);
                    Ok(())
                })?;
            }
            self.open.update(&mut step.rows, step.keys.resolved(tag.key), |sessions| {
                let set_timer = |due_us| self.deadlines.timers.set(due_us, step.keys.bytes(tag.key));
                join_session(sessions, start_us..start_us + self.gap_us, &record, &self.functions, set_timer);
                Ok(())
            })
        })?;
        self.open.end_step(&mut step.rows)?;
        Ok(record_count)
    }

    /// Gives them in the order of their ends. A session that has grown ends later than its timer is due.
    fn close_sessions(&mut self, step: &mut Step<'_>, record_count: usize) -> Result<()> {
        let (due, mut closed) = (self.deadlines.advance(step, record_count)?, Vec::new());
        // Any that ends later could pass one whose timer has yet to fire.
        let through_us = self.deadlines.overdue_us().unwrap_or(self.deadlines.watermark_us);
        let ids: Vec<_> = due.iter().map(|key| step.keys.add(key)).collect();
        self.open.begin_step(step)?;
        for (key, id) in due.iter().zip(ids) {
            self.open.update(&mut step.rows, step.keys.resolved(id), |sessions| {
                let closed_count = sessions.partition_point(|session| session.end_us <= through_us);
                closed.extend(sessions.drain(..closed_count).map(|session| (key, session)));
                if let Some(grown) = sessions.first_mut().filter(|session| session.timer_us <= through_us) {
                    grown.timer_us = grown.end_us;
                    self.deadlines.timers.set(grown.end_us, key);
                }
                Ok(())
            })?;
        }
        self.open.end_step(&mut step.rows)?;
        closed.sort_by_key(|(_, session)| session.end_us);
        let mut output = self.pipes.output.write();
        for (key, Session { start_us, end_us, value, .. }) in closed {
            let lineage = Lineage::of_window(step.station.salt, key, end_us);
            let tag = Tag { rank: Rank::FIRST, key: step.keys.add_timed(key, end_us.saturating_sub(1)), lineage };
            output.push(tag, Window { key: decode_key(key)?, start_us, end_us, value });
        }
        Ok(())
    }
}

impl<T: Data + Timed, K: Data, A: Data + Default, F, G> Operator for Sessions<T, K, A, F, G>
where
    F: Fn(&mut A, &T) + 'static,
    G: Fn(&mut A, A) + 'static,
{
    fn run(&mut self, step: &mut Step<'_>) -> Result<()> {
        let record_count = self.fold_records(step)?;
        self.close_sessions(step, record_count)
    }

    fn erase(&mut self, it: &mut Editing<'_>) -> Result<()> {
        self.deadlines.timers.remove_keys(it)?;
        it.clear_values()
    }

    fn set(&mut self, it: &mut Editing<'_>, key: &[u8], setting: &Setting) -> Result<()> {
        let ((start_us, value), row) = (setting.window(), it.state.resolve_one(key)?);
        let mut open: Vec<Session<A>> = it.state.get(row, it.slot()).map_or(Ok(Vec::new()), decode)?;
        let Some(session) = open.iter_mut().find(|session| session.start_us == start_us) else { return Ok(()) };
        session.value = decode(value)?;
        let mut bytes = Vec::new();
        encode(&open, &mut bytes)?;
        it.put_value(key, Some(&bytes))
    }

    fn restore(&mut self, from: Restore<'_>) -> Result<()> {
        let (deadlines, slot) = Deadlines::restore(from)?;
        (self.deadlines, self.open) = (deadlines, Values::new(slot)?);
        Ok(())
    }

    fn inherit(&mut self, from: Bequest<'_>) -> Result<()> {
        let portion = from.portion;
        self.deadlines.inherit(from, |key| portion.key(key))
    }

    fn check_value(&self, _: &[u8], value: &[u8]) -> Result<()> {
        self.open.check(value)
    }

    fn cut(&mut self, state: &mut State) -> Result<Vec<u8>> {
        self.deadlines.cut(state)
    }

    fn order(&self) -> Order {
        Order::Ends
    }

    fn deadlines(&self) -> Option<&Deadlines> {
        Some(&self.deadlines)
    }

    /// A key has nothing but the value in its own row.
    fn find(&self, _: &mut Editing<'_>) -> Result<()> {
        Ok(())
    }

    fn suffix_bytes(&self) -> usize {
        0
    }

    /// It has no chains.
    fn check_entry(&self, _: &[u8], _: &[u8]) -> Result<()> {
        Ok(())
    }

    fn timer_bytes(&self) -> usize {
        self.deadlines.timers.size_bytes()
    }

    fn next_event_timer_us(&self) -> Option<u64> {
        self.deadlines.timers.next_us()
    }

    fn next_timer_us(&self) -> Option<u64> {
        self.deadlines.next_timer_us()
    }
}

/// Shows the key's open sessions.
pub(crate) fn show<A: Data>(it: &mut Inspection<'_>) -> Result<()> {
    Deadlines::show(it)?;
    let open: Vec<Session<A>> = it.value(it.key)?.unwrap_or_default();
    let presenters = it.presenters;
    let describe = |it: Session<A>| OpenWindow {
        start_us: it.start_us,
        end_us: it.end_us,
        value: presented(&it.value, presenters),
    };
    it.add_list("windows", open.into_iter().map(describe));
    Ok(())
}

/// Folds a record into the session that its time and the gap after it touch, or into a new one.
fn join_session<T, A: Default>(
    sessions: &mut Vec<Session<A>>,
    Range { start: start_us, end: end_us }: Range<u64>,
    record: &T,
    (fold, merge): &(impl Fn(&mut A, &T), impl Fn(&mut A, A)),
    set_timer: impl FnOnce(u64),
) {
    let index = sessions.partition_point(|session| session.end_us <= start_us);
    if sessions.get(index).is_none_or(|session| session.start_us >= end_us) {
        sessions.insert(index, Session { start_us, end_us, timer_us: end_us, value: A::default() });
        set_timer(end_us);
    }
    let bridged = sessions.get(index + 1).is_some_and(|next| next.start_us < end_us);
    let (later, session) = (bridged.then(|| sessions.remove(index + 1)), &mut sessions[index]);
    (session.start_us, session.end_us) = (session.start_us.min(start_us), session.end_us.max(end_us));
    fold(&mut session.value, record);
    if let Some(later) = later {
        session.end_us = later.end_us;
        merge(&mut session.value, later.value);
    }
}

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_sessions: Session<u8>);

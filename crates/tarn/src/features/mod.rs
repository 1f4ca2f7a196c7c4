//! Aggregates of each key's recent records, over several ranges of time, for each record as it arrives.
//!
//! Nothing waits for a watermark, a late record still counts, and a key's state is bounded however busy the key is. The
//! price is a small error on busy keys, which [`Features::precision`] states. `docs/features.md` has the rest.
//!
//! ```
//! use tarn::features::{Feature, Features};
//! use tarn::{Job, format::Json, testing::TestRun};
//!
//! #[derive(Clone, serde::Serialize, serde::Deserialize)]
//! struct Payment {
//!     card: u64,
//!     cents: u32,
//! }
//!
//! let features = Features::over(["1h", "30d"])
//!     .with("count", Feature::count())
//!     .with("large", Feature::sum(|it: &Payment| it.cents).when(|it| it.cents > 100).over(["1d"]));
//!
//! let job = Job::new("cards");
//! job.source("read", "payments", Json)
//!     .key_by(|it: &Payment| it.card)
//!     .features("card", features)
//!     .map("show", |it, _| it.features)
//!     .sink("out", Json);
//!
//! let mut run = TestRun::new(job, 2)?;
//! run.send("payments", None, br#"{"card": 7, "cents": 250}"#);
//! run.step()?;
//! run.advance(std::time::Duration::from_secs(7200));
//! run.send("payments", None, br#"{"card": 7, "cents": 40}"#);
//! run.step()?;
//! assert_eq!(run.take_text("out")[1], r#"{"count_1h":1,"count_30d":2,"large_1d":250}"#);
//! # Ok::<(), tarn::Error>(())
//! ```

mod amount;
mod cell;
mod definition;
mod filling;
mod forgotten;
mod history;
mod imports;
mod number;
mod schema;
mod sketches;
#[cfg(test)]
mod tests;
mod trace;
mod unit_check;
mod unseen;
mod values;

#[doc(hidden)]
pub use amount::Amount;
pub use definition::{Feature, Features};
pub use filling::WhileFilling;
pub use number::{Number, ToNumber};
pub use schema::Range;
pub use values::{FeatureValues, Featured};

use crate::api::context::{Timer, TimerContext};
use crate::api::stream::Stream;
use crate::api::time::MICROS_MAX;
use crate::collections::chain::chain_name;
use crate::encoding::{Data, decode_element};
use crate::operators::stateful::TimerKind;
use crate::step::fault::Result;
use crate::task::queryable::Inspection;
use cell::Cell;
use filling::Caution;
pub(crate) use filling::{Filling, Needs};
pub(crate) use forgotten::Forgotten;
use history::History;
#[doc(hidden)]
pub use imports::ImportedFeatures;
use schema::Schema;
use sketches::SKETCHES;
pub(crate) use sketches::SKETCHES_NAME;
use std::collections::BTreeMap;
use std::sync::Arc;
use unit_check::UnitCheck;
pub(crate) use unseen::Unseen;

impl<T: Data, K: Data> Stream<T, K> {
    /// Gives each record, at once, the [`features`](crate::features) of its key up to the record's time. The record
    /// itself is counted in them.
    pub fn features(mut self, name: &str, features: Features<T>) -> Stream<Featured<T>, K> {
        let (schema, mut mistakes) = features.schema();
        if self.has_event_time() && !features.has_time() {
            mistakes.push("the input has event time, so choose with Features::time or Features::by_arrival".into());
        }
        let features = Arc::new(features);
        if features.goes_by_records() {
            let timed = features.clone();
            self.note_time_reader(name);
            self = self.merge_backlogs(move |record| timed.time_us(record));
        }
        let mut graph = self.graph.borrow_mut();
        graph.mistakes.extend(mistakes.iter().map(|mistake| format!("in stage \"{name}\" {mistake}")));
        features.note_meanings(name, &mut graph.succession);
        let histories_us = schema.columns.iter().map(|it| (it.name.clone(), it.longest_us() + schema.lag_us));
        graph.succession.histories_us.insert(name.to_owned(), histories_us.collect());
        let sources = graph.ports.sources_of(&self.flow.feeds(), |port| graph.ports.changelogs.contains(port));
        let needs = Needs {
            longest_us: schema.columns.iter().map(|it| (it.name.clone(), it.longest_us())).collect(),
            sources: sources.iter().filter_map(|it| graph.vertices[it.0].stages().next().map(String::from)).collect(),
            lag_us: schema.lag_us,
            goes_by_clock: !features.goes_by_records(),
            choice: features.while_filling,
        };
        graph.succession.needs.insert(name.to_owned(), needs);
        drop(graph);

        let schema = Arc::new(schema);
        let (for_records, for_timers) = (schema.clone(), schema.clone());
        // By the clock, a record that is still unread has no use for a history that is too old now.
        let timers = if features.goes_by_records() { TimerKind::ReadMark } else { TimerKind::Expiry };
        let is_timed = features.goes_by_records();
        let is_partial = features.while_filling == Some(WhileFilling::Partial);
        let follows_waits = is_timed && self.may_wait_for_watermark();
        let unit_check = UnitCheck::of(&self);
        let answered = self.process_with_timers_of(
            timers,
            name,
            move |record, history: &mut History, cx| {
                // All of the job's code runs before the history changes, so a dead letter leaves nothing to undo.
                let (time_us, cells) = features.extract(&record);
                unit_check.apply(time_us, history).unwrap_or_else(|fault| fault.escape());
                let answer = add_and_answer(&for_records, is_partial, history, time_us, cells, cx);
                let answer = answer.unwrap_or_else(|fault| fault.escape());
                Some(Featured { record, features: answer })
            },
            move |history, cx| {
                expire_if_idle(&for_timers, is_timed, follows_waits, history, cx);
                None
            },
        );
        answered.graph.borrow_mut().editor(name).parts.clear();
        let output = answered.flow.feeds()[0].port;
        let timed = is_timed.then(|| (name.to_owned(), (output.number, output.vertex)));
        answered.graph.borrow_mut().backfill.timed_features.extend(timed);
        SKETCHES.add_to_plan(&answered, name);
        answered.show_state(name, move |it| show(&schema, is_partial, it));
        answered
    }

    /// Whether an earlier stage may keep a record until the watermark comes.
    fn may_wait_for_watermark(&self) -> bool {
        let (graph, feeds) = (self.graph.borrow(), self.flow.feeds());
        let mut waiters = feeds.iter().flat_map(|feed| graph.ports.waiters_before(feed.port.number));
        waiters.any(|it| it.wait.may_end_by_watermark())
    }

    /// Whether a timed source leads here.
    #[doc(hidden)]
    pub fn has_event_time(&self) -> bool {
        let graph = self.graph.borrow();
        self.flow.feeds().iter().any(|feed| graph.has_timed_source(feed.port.vertex))
    }
}

fn add_and_answer<K>(
    schema: &Schema,
    is_partial: bool,
    history: &mut History,
    event_time_us: Option<u64>,
    cells: Vec<Cell>,
    cx: &mut TimerContext<K>,
) -> Result<FeatureValues> {
    // Workers' clocks differ, and a key's must not go back when its task moves.
    let now_us = cx.now_us().max(history.seen_us).max(history.disown_namesakes(&cx.forgotten.filling));
    history.seen_us = now_us;
    if history.timer_us <= now_us || history.is_idle {
        history.is_idle = false;
        set_timer(history, now_us.saturating_add(schema.idle_us()), cx);
    }
    let time_us = event_time_us.unwrap_or(now_us).min(MICROS_MAX);
    let caution = if is_partial { Caution::FormerRanges } else { cx.forgotten.filling.caution(schema, time_us) };
    // In a backlog, a time that was in the future when its record was written must not age the history either.
    history.backlog_us = Some(cx.progress.moment_us).filter(|moment_us| *moment_us > 0);
    history.add(schema, time_us, cells, caution, &mut **cx)?;
    let mut answer = history.answer(schema, time_us, caution, &mut **cx)?;
    if !is_partial {
        cx.forgotten.filling.withhold(schema, time_us, &mut answer);
    }
    if let Some(through_us) = cx.forgotten.through_us(cx.context.context.key, time_us, schema.lag_us, caution) {
        let ranges = schema.columns.iter().flat_map(|column| &column.ranges);
        let lacking = ranges.filter(|(range_us, _)| time_us.saturating_sub(*range_us) <= through_us);
        lacking.for_each(|(_, place)| answer.values[*place] = None);
    }
    Ok(answer)
}

fn set_timer<K>(history: &mut History, due_us: u64, cx: &mut TimerContext<K>) {
    history.timer_us = due_us;
    cx.set_timer_at_us(due_us);
}

/// A key is first found idle, and forgotten only the schema's lag later. After an outage or a backfill, its
/// producers may have a backlog of their own, which no read mark knows of.
fn expire_if_idle<K>(
    schema: &Schema,
    is_timed: bool,
    follows_waits: bool,
    history: &mut History,
    cx: &mut TimerContext<K>,
) {
    if cx.timer() != Some(Timer::ProcessingTime(history.timer_us)) {
        return;
    }
    let idle_at_us = history.seen_us.saturating_add(schema.idle_us());
    if idle_at_us > cx.progress.reached_us {
        history.is_idle = false;
        set_timer(history, idle_at_us, cx);
    } else if schema.lag_us > 0 && !history.is_idle {
        history.is_idle = true;
        set_timer(history, cx.now_us() + schema.lag_us, cx);
    } else if follows_waits && may_be_awaited(schema, history, cx.watermark_us()) {
        set_timer(history, cx.now_us().saturating_add(schema.idle_us()), cx);
    } else {
        if let Some(newest_us) = history.newest_us().filter(|_| is_timed) {
            // A date in the future must not withhold the answers of punctual records.
            cx.forgotten.add(cx.context.context.key, newest_us.min(history.seen_us), schema.longest_us);
        }
        cx.map(SKETCHES).clear();
        *history = History::default();
    }
}

/// Whether a punctual record could still need the history. One may wait for the watermark in an earlier stage, such as a
/// window, for however long the input is quiet.
fn may_be_awaited(schema: &Schema, history: &History, watermark_us: u64) -> bool {
    let newest_us = history.newest_us().unwrap_or(0).min(history.seen_us);
    (1..=newest_us.saturating_add(schema.longest_us + schema.lag_us)).contains(&watermark_us)
}

/// Shows the features as of the key's newest record.
fn show(schema: &Schema, is_partial: bool, it: &mut Inspection<'_>) -> Result<()> {
    let mut history: History = it.value(it.key)?.unwrap_or_default();
    let chain = chain_name(it.slot, it.key, &[b"map ", SKETCHES_NAME.as_bytes()]);
    let (_, rows) = it.chain(&chain, usize::MAX, |id, row| Ok((decode_element(id)?, decode_element(row)?)))?;
    let mut rows = BTreeMap::from_iter(rows);
    let caution = if is_partial { Caution::FormerRanges } else { Caution::AllRecords };
    history.align(schema, caution, &mut rows);
    let time_us = history.newest_us();
    it.add("features", &history.answer(schema, time_us.unwrap_or(0), caution, &mut rows)?);
    it.add("as_of_us", &time_us);
    Ok(())
}

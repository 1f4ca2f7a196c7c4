//! The stages that take each key's records in the order of their event times: a sort, and rolling aggregates.
//!
//! What they give depends only on the records, and not on how the sources raced. The price is that each record waits
//! for the watermark.

use crate::api::stream::Stream;
use crate::api::time::{Timed, micros};
use crate::api::windowed::WithLate;
use crate::encoding::Data;
use crate::operators::rolling::{self, RollingAggregates};
use crate::operators::sort::{Release, Sort};
use crate::upgrade::succession::{EXTRACTS, ROLLING, STATE, WAITING};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;

/// An aggregate that values can be taken out of again, for [`Stream::rolling_with`].
///
/// A panic in either method stops the job, since the aggregate is then wrong for the records to come.
pub trait Accumulator<V>: Data + Default {
    /// Counts a value in.
    fn add(&mut self, value: &V);

    /// Takes out the oldest of the values that are counted in.
    fn retract(&mut self, value: &V);
}

/// The count and the sum of some integers. Unlike a sum of floats, it stays exact however many come and go.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// How many there are.
    pub count: u64,
    /// What they add up to.
    pub sum: i128,
}

impl Totals {
    /// Their mean. A rolling aggregate always counts its own record, and so has one.
    pub fn mean(&self) -> f64 {
        self.sum as f64 / self.count as f64
    }
}

impl Accumulator<i64> for Totals {
    fn add(&mut self, value: &i64) {
        *self = Totals { count: self.count + 1, sum: self.sum + i128::from(*value) };
    }

    fn retract(&mut self, value: &i64) {
        *self = Totals { count: self.count - 1, sum: self.sum - i128::from(*value) };
    }
}

/// A record with its key's rolling aggregates. Its event time is the record's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rolling<T, A = Totals> {
    /// The record.
    pub record: T,
    /// One for each range, in the order in which the ranges were given.
    pub aggregates: Vec<A>,
}

impl<T: Timed, A> Timed for Rolling<T, A> {
    fn event_time_us(&self) -> u64 {
        self.record.event_time_us()
    }
}

impl<T: Data + Timed, K: Data> Stream<T, K> {
    /// Releases each key's records in the order of their event times, once the watermark has passed them. A record is
    /// late if it is behind the watermark.
    ///
    /// Records of equal time are ordered by `tie_break`, and then by their contents. So the stages after this one see
    /// each key's records in the same order from a backlog as they would live, at any parallelism.
    ///
    /// Its sources are *aligned*: a partition that is about a hundred thousand records ahead of the watermark is not
    /// read until the others catch up. So a quiet partition holds up all that the sources feed, unless it
    /// [counts as idle](crate::Watermarks::idle_after).
    ///
    /// ```
    /// # use std::time::Duration;
    /// # use tarn::{Job, Timed, Watermarks, format::Json, testing::TestRun};
    /// #[derive(Clone, serde::Serialize, serde::Deserialize)]
    /// struct Event(u64, char);
    ///
    /// impl Timed for Event {
    ///     fn event_time_us(&self) -> u64 {
    ///         self.0
    ///     }
    /// }
    ///
    /// let job = Job::new("letters");
    /// let (sorted, late) = job
    ///     .timed_source::<Event>("read", "in", Json, Watermarks::lagging(Duration::from_micros(10)))
    ///     .key_by(|_| ())
    ///     .sort_by_time("sort", |event| event.1);
    /// sorted.sink("sorted", Json);
    /// late.sink("late", Json);
    ///
    /// let mut run = TestRun::new(job, 1)?;
    /// for event in [r#"[7,"c"]"#, r#"[7,"b"]"#, r#"[3,"a"]"#, r#"[20,"d"]"#, r#"[9,"e"]"#] {
    ///     run.send("in", None, event.as_bytes());
    ///     run.step()?;
    /// }
    /// assert_eq!(run.take_text("sorted"), [r#"[3,"a"]"#, r#"[7,"b"]"#, r#"[7,"c"]"#]);
    /// assert_eq!(run.take_text("late"), [r#"[9,"e"]"#]);
    /// # Ok::<(), tarn::Error>(())
    /// ```
    pub fn sort_by_time<O: Data + Ord>(
        self,
        name: &str,
        tie_break: impl Fn(&T) -> O + Send + Sync + 'static,
    ) -> WithLate<T, T, K> {
        self.note_sort::<O>(name, "records to sort by time".to_owned());
        let tie_break = Arc::new(tie_break);
        self.add_timed_stage(name, None, move |pipes, wiring| Sort::new(pipes, tie_break.clone(), wiring))
    }

    /// Gives each record the count, sum and mean of its key's values over each of `ranges`, up to its own time.
    ///
    /// This is SQL's `OVER (PARTITION BY key ORDER BY time RANGE BETWEEN range PRECEDING AND CURRENT ROW)`. Both ends
    /// are included, so a record counts itself and all others of the same time. Records wait and are late as in
    /// [`sort_by_time`](Self::sort_by_time), and a late one counts nowhere. For a second key, key the results anew and
    /// call this again.
    ///
    /// Each value is added once and retracted once, however many a range holds. A key's state is freed when the
    /// watermark has passed its last record by the longest range. A [discard](crate::Job::discard) of the stage takes only its
    /// aggregates. The records that wait stay, if their type does.
    ///
    /// ```
    /// # use std::time::Duration;
    /// # use tarn::{Job, Timed, Watermarks, format::Json, testing::TestRun};
    /// const DAY: Duration = Duration::from_secs(24 * 60 * 60);
    ///
    /// #[derive(Clone, serde::Serialize, serde::Deserialize)]
    /// struct Payment {
    ///     card: u32,
    ///     day: u64,
    ///     cents: i64,
    /// }
    ///
    /// impl Timed for Payment {
    ///     fn event_time_us(&self) -> u64 {
    ///         self.day * DAY.as_micros() as u64
    ///     }
    /// }
    ///
    /// let job = Job::new("spending");
    /// job.made_up_times();
    /// let (spending, _late) = job
    ///     .timed_source::<Payment>("read", "payments", Json, Watermarks::lagging(DAY))
    ///     .key_by(|payment| payment.card)
    ///     .rolling("by-card", [DAY, 7 * DAY], |payment| payment.cents);
    /// spending.map("means", |it, _| (it.aggregates[0].mean(), it.aggregates[1].mean())).sink("means", Json);
    ///
    /// let mut run = TestRun::new(job, 1)?;
    /// run.send("payments", None, br#"{"card": 1, "day": 5, "cents": 300}"#);
    /// run.send("payments", None, br#"{"card": 1, "day": 2, "cents": 100}"#);
    /// run.end_input();
    /// run.step()?;
    /// assert_eq!(run.take_text("means"), ["[100.0,100.0]", "[300.0,200.0]"]);
    /// # Ok::<(), tarn::Error>(())
    /// ```
    pub fn rolling(
        self,
        name: &str,
        ranges: impl IntoIterator<Item = Duration>,
        value_of: impl Fn(&T) -> i64 + Send + Sync + 'static,
    ) -> WithLate<Rolling<T>, T, K> {
        self.rolling_with(name, ranges, value_of)
    }

    /// Like [`rolling`](Self::rolling), with an [`Accumulator`] of your own. It is read and written whole for each
    /// record, so keep it small.
    pub fn rolling_with<A: Accumulator<V>, V: Data>(
        self,
        name: &str,
        ranges: impl IntoIterator<Item = Duration>,
        value_of: impl Fn(&T) -> V + Send + Sync + 'static,
    ) -> WithLate<Rolling<T, A>, T, K> {
        self.add_rolling(name, ranges, value_of, Release::ByContents)
    }

    /// For a compiler: [`rolling_with`](Self::rolling_with) on what a sort by the same key has released. It holds no record
    /// between steps, so a later version may add, move or drop it.
    #[doc(hidden)]
    pub fn rolling_of_sorted<A: Accumulator<V>, V: Data>(
        self,
        name: &str,
        range: Duration,
        value_of: impl Fn(&T) -> V + Send + Sync + 'static,
    ) -> WithLate<Rolling<T, A>, T, K> {
        self.add_rolling(name, [range], value_of, Release::AtOnce)
    }

    fn add_rolling<A: Accumulator<V>, V: Data>(
        self,
        name: &str,
        ranges: impl IntoIterator<Item = Duration>,
        value_of: impl Fn(&T) -> V + Send + Sync + 'static,
        release: Release,
    ) -> WithLate<Rolling<T, A>, T, K> {
        let (ranges_us, value_of) = (Vec::from_iter(ranges.into_iter().map(micros)), Arc::new(value_of));
        self.graph.borrow_mut().note_type::<A>(name, STATE);
        let port = self.note_sort::<V>(name, format!("{ROLLING} {ranges_us:?} us"));
        self.graph.borrow_mut().note_outliving(name, port);
        self.show_state(name, rolling::show::<A>);
        let mistake = ranges_us.is_empty().then(|| "there are no ranges, so give it one".to_owned());
        self.add_timed_stage(name, mistake, move |pipes, wiring| {
            RollingAggregates::new(pipes, ranges_us.clone(), value_of.clone(), release, wiring)
        })
    }

    /// Each record waits with an `E`. Gives the port at which they come.
    fn note_sort<E: Data>(&self, name: &str, kept: String) -> usize {
        let mut graph = self.graph.borrow_mut();
        graph.note_type::<T>(name, WAITING);
        graph.note_type::<E>(name, EXTRACTS);
        let port = self.flow.place(&mut graph).port;
        graph.vertices[port.vertex.0].sorts = true;
        graph.note_state(name, kept);
        port.number
    }
}

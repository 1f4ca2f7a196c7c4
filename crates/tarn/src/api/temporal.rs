//! The joins that wait for the watermark before they can answer: with a table as it was, and the left outer interval join.
//!
//! What they give depends only on their input, so it is the same live, from a backlog and in a backfill.

use crate::api::stream::Stream;
use crate::api::time::{Timed, micros};
use crate::api::windowed::WithLate;
use crate::encoding::Data;
use crate::operators::as_of::{self, JoinAsOf};
use crate::operators::left_join::{self, LeftJoin};
use crate::plan::waits::Wait;
use crate::upgrade::succession::{EXTRACTS, STATE, WAITING};
use either::Either;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tarn_protocol::VertexId;

/// A change to a table, which holds from its time until the key's next. See [`Stream::join_as_of`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change<K, V> {
    /// The key that changes.
    pub key: K,
    /// Its new value, or `None` if it is deleted.
    pub value: Option<V>,
    /// The change's event time, in microseconds since 1970.
    pub time_us: u64,
}

impl<K, V> Timed for Change<K, V> {
    fn event_time_us(&self) -> u64 {
        self.time_us
    }
}

/// What a [left interval join](Stream::left_interval_join) gives: a pair, or a record that nothing has matched.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeftJoined<L, R> {
    /// From the stream that the join was called on.
    pub left: L,
    /// From the other.
    pub right: Option<R>,
    /// Its event time: the later of a pair's, or else the end of the interval in which nothing matched.
    pub time_us: u64,
}

impl<L, R> Timed for LeftJoined<L, R> {
    fn event_time_us(&self) -> u64 {
        self.time_us
    }
}

impl<T: Data + Timed, K: Data> Stream<T, K> {
    /// Has `join` combine each record with the value that `table` had for its key at the record's time, if it had one. This
    /// is SQL's `ASOF LEFT JOIN`, or Flink's `FOR SYSTEM_TIME AS OF`.
    ///
    /// A change holds from its own time on. Of a key's changes with one time, the last to arrive wins.
    /// [`TimedChangelog`](crate::format::TimedChangelog) reads them from a topic.
    ///
    /// Both streams need timed sources. Each record waits until the watermark of both has passed it, as in
    /// [`sort_by_time`](Self::sort_by_time), so a table that seldom changes needs [`idle_after`](crate::Watermarks::idle_after).
    ///
    /// A value is kept until it has been replaced for `history`, by the watermark. A record that is behind the watermark by no
    /// more than that is joined at once, and any other is late. A change that is behind the watermark is counted as late, and
    /// holds only for the records that have not left yet. A key's records of one time keep their order.
    ///
    /// A [discard](crate::Job::discard) of the stage takes only its table. The records that wait stay, if their type does.
    ///
    /// ```
    /// # use std::time::Duration;
    /// # use tarn::{Change, Job, Timed, Watermarks, format::Json, testing::TestRun};
    /// #[derive(Clone, serde::Serialize, serde::Deserialize)]
    /// struct Order(String, u64);
    ///
    /// impl Timed for Order {
    ///     fn event_time_us(&self) -> u64 {
    ///         self.1
    ///     }
    /// }
    ///
    /// let (job, watermarks) = (Job::new("prices"), Watermarks::lagging(Duration::from_secs(1)));
    /// let prices = job.timed_source::<Change<String, u32>>("read-prices", "prices", Json, watermarks);
    /// let (charges, _late) = job
    ///     .timed_source::<Order>("read-orders", "orders", Json, watermarks)
    ///     .key_by(|order| order.0.clone())
    ///     .join_as_of("price", prices, Duration::from_secs(3600), |order, price| (order.1, price.copied()));
    /// charges.sink("charges", Json);
    ///
    /// let mut run = TestRun::new(job, 1)?;
    /// for order in [r#"["tea", 5]"#, r#"["tea", 10]"#, r#"["tea", 25]"#] {
    ///     run.send("orders", None, order.as_bytes());
    /// }
    /// run.step()?;
    /// run.send("prices", None, br#"{"key": "tea", "value": 4, "time_us": 10}"#);
    /// run.send("prices", None, br#"{"key": "tea", "value": 6, "time_us": 20}"#);
    /// run.end_input();
    /// run.step()?;
    /// assert_eq!(run.take_text("charges"), ["[5,null]", "[10,4]", "[25,6]"]);
    /// # Ok::<(), tarn::Error>(())
    /// ```
    ///
    /// # Panics
    /// If the streams belong to different jobs.
    pub fn join_as_of<V: Data, U: Data, J: 'static>(
        self,
        name: &str,
        table: Stream<Change<K, V>, J>,
        history: Duration,
        join: impl Fn(T, Option<&V>) -> U + Send + Sync + 'static,
    ) -> WithLate<U, T, K> {
        let (mistake, own_sources) =
            (table.lack_of_watermark().or(self.lack_of_watermark()), table.sources_apart_from(&self));
        let shares_no_source = own_sources == table.sources();
        self.show_state(name, as_of::show::<V>);
        table.note_as_table_of(name);
        let both = self.merge(table.key_by(|change| change.key.clone()));
        let mut graph = both.graph.borrow_mut();
        graph.note_state(name, tarn_plan::program::VERSIONS);
        graph.note_type::<Option<V>>(name, STATE);
        graph.note_type::<T>(name, WAITING);
        // Savepoints know a sort's rows by this.
        graph.note_type::<()>(name, EXTRACTS);
        let names =
            Vec::from_iter(own_sources.iter().flat_map(|it| graph.vertices[it.0].stages().next().map(String::from)));
        graph.ports.table_sources.extend(shares_no_source.then(|| (name.to_owned(), names.clone())));
        graph.succession.changelogs.insert(name.to_owned(), names);
        let port = both.flow.place(&mut graph).port;
        graph.vertices[port.vertex.0].sorts = true;
        let Ok([records, changes]) =
            <[_; 2]>::try_from(Vec::from_iter(graph.ports.links_into(port.number).map(|it| it.from)))
        else {
            unreachable!("a merge has two sides")
        };
        graph.ports.versions.insert(changes);
        graph.note_outliving(name, records);
        drop(graph);
        let join = Arc::new(join);
        both.add_timed_stage(name, mistake, move |pipes, wiring| {
            JoinAsOf::new(pipes, micros(history), join.clone(), wiring)
        })
    }

    /// Like [`interval_join`](Self::interval_join), and also gives each record of this stream that nothing has matched. That
    /// leaves once the watermark has passed the end of its interval, while a pair leaves as soon as both have come.
    ///
    /// ```
    /// # use std::time::Duration;
    /// # use tarn::{Job, Timed, Watermarks, format::Json, testing::TestRun};
    /// /// A payment's id, and a time.
    /// #[derive(Clone, serde::Serialize, serde::Deserialize)]
    /// struct Event(u32, u64);
    ///
    /// impl Timed for Event {
    ///     fn event_time_us(&self) -> u64 {
    ///         self.1
    ///     }
    /// }
    ///
    /// let (job, watermarks) = (Job::new("labels"), Watermarks::lagging(Duration::ZERO));
    /// let read = |stream| job.timed_source::<Event>(stream, stream, Json, watermarks).key_by(|event| event.0);
    /// let (labels, _late) =
    ///     read("payments").left_interval_join("label", read("chargebacks"), Duration::ZERO, Duration::from_secs(60));
    /// labels.map("is-fraud", |it, _| (it.left.0, it.right.is_some())).sink("labels", Json);
    ///
    /// let mut run = TestRun::new(job, 1)?;
    /// run.send("payments", None, b"[1, 10]");
    /// run.send("payments", None, b"[2, 20]");
    /// run.send("chargebacks", None, b"[2, 30]");
    /// run.end_input();
    /// run.step()?;
    /// assert_eq!(run.take_text("labels"), ["[2,true]", "[1,false]"]);
    /// # Ok::<(), tarn::Error>(())
    /// ```
    ///
    /// # Panics
    /// If the streams belong to different jobs.
    pub fn left_interval_join<R: Data + Timed>(
        self,
        name: &str,
        other: Stream<R, K>,
        before: Duration,
        after: Duration,
    ) -> WithLate<LeftJoined<T, R>, Either<T, R>, K> {
        let (before_us, after_us) = (micros(before), micros(after));
        let kept = format!("records to join on the left, from {before_us} us before to {after_us} us after");
        self.graph.borrow_mut().note_state(name, kept);
        self.graph.borrow_mut().note_type::<Either<T, R>>(name, WAITING);
        self.show_state(name, left_join::show::<T, R>);
        let mistake = other.lack_of_watermark().or(self.lack_of_watermark());
        let (labels, late) =
            self.merge(other).add_timed_stage(name, mistake, move |pipes, _| LeftJoin::new(pipes, before_us, after_us));
        (labels.after_a_wait(name, Wait::Match), late)
    }
}

impl<T: Data, K: 'static> Stream<T, K> {
    /// A join would not wait for a side that has no watermark, and so would answer without its records.
    fn lack_of_watermark(&self) -> Option<String> {
        let graph = self.graph.borrow();
        let may_end = |port: &usize| graph.ports.changelogs.contains(port) || graph.ports.processed.contains(port);
        let (feeds, is_untimed) = (self.flow.feeds(), |it: &VertexId| graph.vertices[it.0].watermarks.is_none());
        let barred = |port: &usize| may_end(port) && !graph.timed_sources_of(&feeds).is_empty();
        let untimed: BTreeSet<VertexId> =
            graph.ports.sources_of(&feeds, barred).into_iter().filter(is_untimed).collect();
        let source = graph.vertices[untimed.first()?.0].stages().next()?;
        Some(format!(
            "nothing would wait for the records of source \"{source}\", so give that source a time and a watermark"
        ))
    }
}

//! A stage's one door to time and chance. What comes through it is logged, and is the same in a replay.

use crate::api::time::{AHEAD_MAX, micros};
use crate::collections::Store;
use crate::encoding::{Data, decode_key};
use crate::step::counters::Counters;
use crate::step::lineage::Cause;
use rand_xoshiro::Xoshiro256PlusPlus;
use rand_xoshiro::rand_core::RngCore;
use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};
use std::time::{Duration, SystemTime};

/// What a stage may know beside its record and its state. `K` is the stream's key.
pub struct Context<'a, K> {
    clock_us: u64,
    random: &'a mut Xoshiro256PlusPlus,
    pub(crate) key: &'a [u8],
    counters: &'a Counters,
    key_type: PhantomData<fn() -> K>,
}

impl<'a, K> Context<'a, K> {
    #[inline]
    pub(crate) fn new(
        clock_us: u64,
        random: &'a mut Xoshiro256PlusPlus,
        key: &'a [u8],
        counters: &'a Counters,
    ) -> Self {
        Context { clock_us, random, key, counters, key_type: PhantomData }
    }

    /// The time, in microseconds since 1970. The clock is read once for each batch of records.
    #[inline]
    pub fn now_us(&self) -> u64 {
        self.clock_us
    }

    /// The same reading as [`now_us`](Self::now_us).
    pub fn now(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_micros(self.clock_us)
    }

    /// A fresh, uniformly random word. It is not fit for secrets.
    #[inline]
    pub fn random(&mut self) -> u64 {
        self.random.next_u64()
    }

    /// Adds one to this stage's counter of that name, which the status, the metrics and the console show.
    ///
    /// A takeover or a rollback counts nothing twice. A count stands even if the call goes on to fail. A stage may have 64
    /// counters, with names of up to 100 bytes, and anything beyond that is counted as `(other)`.
    ///
    /// ```
    /// # use tarn::{Job, format::Json, testing::TestRun};
    /// let job = Job::new("limits");
    /// job.source::<u64>("read", "cents", Json)
    ///     .map("decide", |cents, cx| {
    ///         cx.count(if cents > 1000 { "declined" } else { "approved" });
    ///         cents <= 1000
    ///     })
    ///     .sink("decisions", Json);
    ///
    /// let mut run = TestRun::new(job, 1)?;
    /// run.send("cents", None, b"2500");
    /// run.step()?;
    /// run.crash()?;
    /// assert_eq!(run.counter("decide", "declined"), 1);
    /// # Ok::<(), tarn::Error>(())
    /// ```
    #[inline]
    pub fn count(&self, name: &str) {
        self.count_by(name, 1);
    }

    /// Like [`count`](Self::count), but adds `amount`.
    #[inline]
    pub fn count_by(&self, name: &str, amount: u64) {
        self.counters.add(name, amount);
    }
}

impl<K: Data> Context<'_, K> {
    /// The key of the record, or of the timer.
    ///
    /// # Panics
    /// If the key's type cannot decode what it encoded.
    pub fn key(&self) -> K {
        decode_key(self.key).ok().expect("the key's type cannot decode what it encoded")
    }
}

/// A [`Context`] that can also open the key's [collections](crate::collections), for
/// [`process`](crate::Stream::process).
pub struct StateContext<'a, K> {
    pub(crate) context: Context<'a, K>,
    pub(crate) store: Store<'a>,
    pub(crate) watermark_us: u64,
}

impl<K> StateContext<'_, K> {
    /// The stage's watermark, in microseconds since 1970: a record with an earlier event time is late. It never goes
    /// back, and stays 0 unless a [timed source](crate::Job::timed_source) leads here.
    pub fn watermark_us(&self) -> u64 {
        self.watermark_us
    }
}

/// When a timer is due, in microseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Timer {
    /// By the worker's clock.
    ProcessingTime(u64),
    /// By the watermark.
    EventTime(u64),
}

/// A [`StateContext`] that can also set timers, for [`process_with_timers`](crate::Stream::process_with_timers).
pub struct TimerContext<'a, K> {
    pub(crate) context: StateContext<'a, K>,
    pub(crate) new_timers: &'a mut Vec<Timer>,
    pub(crate) fired: Option<Timer>,
    pub(crate) progress: TimerProgress,
    pub(crate) forgotten: &'a mut crate::features::Forgotten,
    /// That of the records that this call gives.
    pub(crate) cause: Cause,
    /// Their event time, where records have none of their own. The timers that this call sets keep it.
    pub(crate) time_us: u64,
}

/// How far a stage and its timers by the clock have come.
#[derive(Clone, Copy, Default)]
pub(crate) struct TimerProgress {
    /// In the timer function: any timer that is due by this may fire now.
    pub reached_us: u64,
    /// If they wait for the read mark: when the latest was due that has ever fired, for any key.
    pub fired_us: u64,
    /// If they do, and the record at hand is part of a backlog: its [moment](crate::backlog::Moment). Otherwise it is 0.
    pub moment_us: u64,
}

impl<K> TimerContext<'_, K> {
    /// Has the stage's timer function called for this key, once, when `delay` has passed.
    ///
    /// Every timer that is set fires. To call one off, note in the key's state that it no longer matters.
    #[inline]
    pub fn set_timer(&mut self, delay: Duration) {
        let delay_us = u64::try_from(delay.as_nanos().div_ceil(1000)).unwrap_or(u64::MAX);
        self.set_timer_at_us(self.now_us().saturating_add(delay_us));
    }

    /// Like [`set_timer`](Self::set_timer), for a time in microseconds since 1970.
    #[inline]
    pub fn set_timer_at_us(&mut self, due_us: u64) {
        self.new_timers.push(Timer::ProcessingTime(due_us));
    }

    /// Has the stage's timer function called for this key, once, when the watermark reaches `due_us`. Every record with
    /// an earlier time has then come, unless it is late. Records with later times may have come too, unless
    /// they come straight from a [sort](crate::Stream::sort_by_time).
    ///
    /// What the timer gives is on time for later stages if its event time is no earlier than `due_us - 1`, nor than that of
    /// the record that set it.
    ///
    /// ```
    /// # use std::time::Duration;
    /// # use tarn::{Job, Timed, Timer, Watermarks, format::Json, testing::TestRun};
    /// #[derive(Clone, serde::Serialize, serde::Deserialize)]
    /// struct Ping(String, u64);
    ///
    /// impl Timed for Ping {
    ///     fn event_time_us(&self) -> u64 {
    ///         self.1
    ///     }
    /// }
    ///
    /// let job = Job::new("silences");
    /// job.timed_source::<Ping>("read", "pings", Json, Watermarks::lagging(Duration::ZERO))
    ///     .key_by(|ping| ping.0.clone())
    ///     .process_with_timers(
    ///         "watch",
    ///         |ping, due_us: &mut u64, cx| {
    ///             *due_us = (ping.1 + 100).max(*due_us);
    ///             cx.set_event_timer_at_us(ping.1 + 100);
    ///             None
    ///         },
    ///         |due_us, cx| (cx.timer() == Some(Timer::EventTime(*due_us))).then(|| (cx.key(), std::mem::take(due_us))),
    ///     )
    ///     .sink("silent", Json);
    ///
    /// let mut run = TestRun::new(job, 1)?;
    /// for ping in [r#"["a",10]"#, r#"["b",20]"#, r#"["a",90]"#, r#"["a",150]"#] {
    ///     run.send("pings", None, ping.as_bytes());
    ///     run.step()?;
    /// }
    /// assert_eq!(run.take_text("silent"), [r#"["b",120]"#]);
    /// # Ok::<(), tarn::Error>(())
    /// ```
    pub fn set_event_timer_at_us(&mut self, due_us: u64) {
        // A timer that is due at the very end of time would be overdue for ever.
        self.new_timers.push(Timer::EventTime(due_us.min(u64::MAX - 1)));
    }

    /// In the timer function, the timer that has fired.
    pub fn timer(&self) -> Option<Timer> {
        self.fired
    }

    /// For an [interpreter](crate::interpreter): says when this call's record happened.
    #[doc(hidden)]
    pub fn set_event_time_us(&mut self, time_us: u64) {
        // A mistaken time from the far future must not date what a timer gives of other records.
        let latest_us = self.now_us().saturating_add(micros(AHEAD_MAX));
        let is_mistaken = time_us > latest_us && (1..=latest_us).contains(&self.watermark_us());
        self.time_us = if is_mistaken { self.watermark_us() } else { time_us };
    }

    /// In its timer function: the time of what that gives. It is not late, unless the record that set the timer was.
    #[doc(hidden)]
    pub fn event_time_us(&self) -> u64 {
        self.time_us
    }
}

impl<'a, K> Deref for StateContext<'a, K> {
    type Target = Context<'a, K>;

    fn deref(&self) -> &Self::Target {
        &self.context
    }
}

impl<K> DerefMut for StateContext<'_, K> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.context
    }
}

impl<'a, K> Deref for TimerContext<'a, K> {
    type Target = StateContext<'a, K>;

    fn deref(&self) -> &Self::Target {
        &self.context
    }
}

impl<K> DerefMut for TimerContext<'_, K> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.context
    }
}

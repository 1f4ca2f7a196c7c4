//! What a seed draws: a pipeline of two to six stages with features behind them, and its input.
//!
//! No stage's output depends on the order of its input, so every mode must give the same records. Only *probes* do: each
//! writes a count, a table's row or the clock for every record, to a stream of its own.

use crate::Mode;
use fastrand::Rng;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::time::Duration;
use tarn::features::{Feature, Features};
use tarn::format::Json;
use tarn::{CallId, Change, Either, Job, Lookup, Service, Stream, Timed, Timer, Watermarks, Window, Windows, WithLate};

pub use crate::reference::Kind;

pub const SECOND_US: u64 = 1_000_000;
/// One record is written each second.
pub const RECORDS: u64 = 240;
/// No record waits for longer than this many seconds.
pub const WAIT_MAX: u64 = 150;
/// The value of a record that only moves the watermark.
pub const HEARTBEAT: u64 = u64::MAX;
/// The key of a record that is sent live beside history. It passes no stage but the features.
pub const LIVE_KEY: u8 = u8::MAX;
pub const LIVE: &str = "live";
pub const STREAMS: [&str; 2] = ["here", "there"];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Event {
    pub at_us: u64,
    pub key: u8,
    /// No other record has it.
    pub id: u64,
}

impl Timed for Event {
    fn event_time_us(&self) -> u64 {
        self.at_us
    }
}

impl Event {
    /// Its key in features. Few records share one, so that their counts are exact.
    pub fn group(&self) -> (u64, u64) {
        if self.key == LIVE_KEY { (0, self.id) } else { (self.at_us / (40 * SECOND_US), self.id % 5) }
    }

    fn salted(self, salt: u64) -> Event {
        Event { id: Rng::with_seed(self.id ^ salt.rotate_left(32)).u64(..1 << 50), ..self }
    }
}

/// What a probe writes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Answer {
    pub event: Event,
    pub clock_us: u64,
    /// A count, or the time of a table's row.
    pub value: Option<u64>,
}

/// What has happened to a stream's records.
#[derive(Clone, Debug, Default)]
pub struct Trail {
    /// The streams whose watermarks it has.
    sources: BTreeSet<usize>,
    /// For each way by which records come, the streams whose watermark has last released them. It is empty if none has.
    releasers: BTreeSet<BTreeSet<usize>>,
    /// The last waits of its records since their last shuffle, by the stages' numbers. It has `None` if some had none.
    waits: BTreeSet<Option<u64>>,
    pub has_waited: bool,
    pub has_lookup: bool,
    /// Whether records have waited in a timer or a left join, or only some for the same watermark. Only then may a backfill
    /// refuse to join them with a table.
    pub may_wait_unevenly: bool,
    /// Whether one stage has given records of several waits an order that must be kept.
    pub is_mixed_by_a_stage: bool,
}

impl Trail {
    pub fn is_released_together(&self) -> bool {
        self.releasers.iter().eq([&self.sources])
    }

    fn shuffled(self) -> Trail {
        Trail { waits: [None].into(), ..self }
    }

    fn beside(mut self, other: Trail) -> Trail {
        self.may_wait_unevenly |= other.may_wait_unevenly || self.releasers != other.releasers;
        self.sources.extend(other.sources);
        self.releasers.extend(other.releasers);
        self.waits.extend(other.waits);
        self.has_waited |= other.has_waited;
        self.has_lookup |= other.has_lookup;
        self.is_mixed_by_a_stage |= other.is_mixed_by_a_stage;
        self
    }

    fn released(self, stage: u64) -> Trail {
        let (releasers, waits) = ([self.sources.clone()].into(), [Some(stage)].into());
        Trail { releasers, waits, has_waited: true, is_mixed_by_a_stage: false, ..self }
    }

    fn through_state(self) -> Trail {
        Trail { is_mixed_by_a_stage: self.is_mixed_by_a_stage || self.waits.len() > 1, ..self }
    }
}

#[derive(Clone, Debug)]
pub struct Probe {
    pub stream: String,
    pub kind: Kind,
    pub trail: Trail,
    pub has_late_watermark: bool,
}

pub struct Case {
    pub seed: u64,
    pub parallelism: u32,
    /// Whether the watermark passes a backlog only after all of that has been read.
    pub has_late_watermark: bool,
    /// Whether a few records are dated two hours ahead.
    has_wrong_dates: bool,
    /// Whether every message's timestamp is hours before its record's time.
    pub has_old_timestamps: bool,
    has_live_records: bool,
}

/// Its answers overtake one another.
struct Uneven;

impl Service for Uneven {
    type Request = u64;
    type Answer = ();

    async fn call(&self, id: &u64, _: CallId) -> Result<(), tarn::Error> {
        for _ in 0..id % 64 {
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    fn only_reads(&self, _: &u64) -> bool {
        true
    }
}

#[derive(Clone)]
struct Branch(Stream<Event, u8>, Trail);

struct Builder {
    job: Job,
    rng: Rng,
    is_reference: bool,
    /// Each of the [`STREAMS`] that has been read, before its `key_by`.
    sources: Vec<Stream<Event>>,
    probes: Vec<(String, Kind, Trail)>,
    recipe: Vec<String>,
}

impl Case {
    pub fn new(seed: u64, mode: Mode) -> Case {
        let (mut rng, is_catch_up) = (Rng::with_seed(seed), matches!(mode, Mode::CatchUp | Mode::StoppedCatchUp));
        let (parallelism, has_late_watermark) = (rng.u32(1..5), rng.u8(..3) == 0 && is_catch_up);
        let has_wrong_dates = rng.u8(..4) == 0 && is_catch_up;
        Case {
            seed,
            parallelism,
            has_late_watermark,
            has_wrong_dates,
            has_old_timestamps: mode == Mode::OldTimestamps,
            has_live_records: mode == Mode::History,
        }
    }

    /// For each second from `start_us` on, a record and the number of its stream.
    pub fn input(&self, start_us: u64) -> Vec<(usize, Event)> {
        let mut rng = Rng::with_seed(!self.seed);
        Vec::from_iter((0..RECORDS).map(|id| {
            let ahead = if self.has_wrong_dates && id % 50 == 20 { 7200 } else { 0 };
            let event = Event { at_us: start_us + (id + ahead) * SECOND_US, key: rng.u8(..12), id };
            (usize::from(rng.u8(..3) == 0), event)
        }))
    }

    /// The reference's lookups take no time.
    pub fn job(&self, is_reference: bool) -> Job {
        self.build(is_reference).job
    }

    pub fn probes(&self) -> Vec<Probe> {
        let probe = |(stream, kind, trail)| Probe { stream, kind, trail, has_late_watermark: self.has_late_watermark };
        self.build(true).probes.into_iter().map(probe).collect()
    }

    pub fn recipe(&self) -> String {
        format!("{} tasks of {}", self.parallelism, self.build(true).recipe.join(", "))
    }

    fn build(&self, is_reference: bool) -> Builder {
        let (job, rng, (sources, probes, recipe)) = (Job::new("random"), Rng::with_seed(self.seed), Default::default());
        let mut it = Builder { job, rng, is_reference, sources, probes, recipe };
        for stream in STREAMS {
            let watermarks = Watermarks::lagging(Duration::from_secs(it.rng.choice([0, 2, 7]).unwrap()));
            let read = it.job.timed_source::<Event>(stream, stream, Json, watermarks);
            it.sources.push(read.filter(&format!("{stream}-beats"), |it, _| it.id != HEARTBEAT));
        }
        let mut branch = it.source(0);
        for number in 0..it.rng.u64(2..7) {
            branch = it.stage(branch, number);
        }
        if it.rng.u8(..4) > 0 {
            branch = it.rekey(branch, 98);
        }
        if self.has_live_records {
            let live = it.job.source::<Event>(LIVE, LIVE, Json);
            branch.0 = branch.0.key_by(|it| it.key).union(live.key_by(|it| it.key));
            it.probes.push(("counts-99".to_owned(), Kind::Delay, branch.1.clone()));
        }
        let _ = it.features(branch, 99);
        it
    }
}

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

fn timely<U: tarn::Data, T: tarn::Data>(name: &str, (results, late): WithLate<U, T, u8>) -> Stream<U, u8> {
    late.map(&format!("{name}-late"), |_, cx| cx.key()).sink("late", Json);
    results
}

fn total(Window { key, end_us, value, .. }: Window<u8, u64>) -> Event {
    Event { at_us: end_us - 1, key, id: value }.salted(end_us / SECOND_US % 86_400)
}

fn add(sum: &mut u64, event: &Event) {
    *sum ^= event.salted(1).id;
}

impl Builder {
    fn source(&mut self, number: usize) -> Branch {
        let (salt, name) = (self.rng.u64(..), format!("from-{}", self.rng.u64(..)));
        let own = self.sources[number].clone().map(&name, move |it, _| it.salted(salt));
        let (sources, releasers, waits) = ([number].into(), [[].into()].into(), [None].into());
        Branch(own.key_by(|it| it.key), Trail { sources, releasers, waits, ..Trail::default() })
    }

    fn rekey(&mut self, Branch(stream, trail): Branch, number: u64) -> Branch {
        let moved = stream.map(&format!("rekey-{number}"), |it, _| Event { key: (it.id / 7 % 12) as u8, ..it });
        Branch(moved.key_by(|it| it.key), trail.shuffled())
    }

    /// Gives the records on, with the keys that they had.
    fn features(&mut self, Branch(stream, trail): Branch, number: u64) -> Branch {
        let counting = Features::over(["1d"]).time(Event::event_time_us).with("n", Feature::count());
        let counted = stream.key_by(Event::group).features(&format!("features-{number}"), counting);
        let answers = counted.clone().map(&format!("answer-{number}"), |it, cx| Answer {
            event: it.record,
            clock_us: cx.now_us(),
            value: it.features.integer("n_1d").map(|count| count as u64),
        });
        answers.sink(&format!("counts-{number}"), Json);
        self.probes.push((format!("counts-{number}"), Kind::Count, trail.clone()));
        self.probes.push((format!("counts-{number}"), Kind::Clock, trail.clone()));
        Branch(counted.map(&format!("record-{number}"), |it, _| it.record).key_by(|it| it.key), trail.shuffled())
    }

    fn stage(&mut self, branch: Branch, number: u64) -> Branch {
        let kinds =
            ["rekey", "rekey", "features", "split", "fork", "union", "lookup", "table", "join", "left", "mixed"];
        let kind = if self.rng.u8(..3) == 0 { "wait" } else { self.rng.choice(kinds).unwrap() };
        let (name, other) = (&format!("{kind}-{number}"), self.rng.usize(..2));
        self.recipe.push(kind.to_owned());
        let Branch(stream, trail) = branch.clone();
        let is_even = |it: Event| if it.id.is_multiple_of(2) { Either::Left(it) } else { Either::Right(it) };
        match kind {
            "rekey" => self.rekey(branch, number),
            "features" => self.features(branch, number),
            "wait" => self.wait(branch, number),
            // One half waits, and meets the other again in the same task.
            "split" => {
                let (even, odd) = stream.split(name, move |it, _| is_even(it));
                let sorted = timely(name, even.sort_by_time(&format!("{name}-sort"), |it| it.id));
                let both = sorted.union(odd).map(&format!("{name}-both"), |it, _| it);
                Branch(both, trail.clone().released(number).beside(trail))
            }
            // Each half waits in a task of its own.
            "fork" => {
                let (even, odd) = stream.split(name, move |it, _| is_even(it));
                let [even, odd] = [(even, 100), (odd, 200)].map(|(half, offset)| {
                    let half = self.rekey(Branch(half, trail.clone()), number + offset);
                    self.wait(half, number + offset)
                });
                Branch(even.0.union(odd.0).key_by(|it| it.key), even.1.beside(odd.1).shuffled())
            }
            "union" => {
                let Branch(others, theirs) = self.source(other);
                Branch(stream.key_by(|it| it.key).union(others), trail.beside(theirs).shuffled())
            }
            "lookup" => {
                let service = Lookup::new(Uneven).timeout(seconds(600));
                let answered = match self.is_reference {
                    true => stream.map(name, |it, _| it),
                    false => stream.lookup(name, service, |it| (it.id % 3 == 0).then_some(it.id), |it, _| it),
                };
                Branch(answered, Trail { has_lookup: true, releasers: [[].into()].into(), ..trail.through_state() })
            }
            "table" => {
                let rows = self.sources[1].clone().map(&format!("{name}-rows"), |it, _| (it.key, Some(it.at_us)));
                let joined = stream.key_by(|it| it.key).join_table(name, rows, |it, row| (it, row.copied()));
                let answer = |(event, value), clock_us| Answer { event, clock_us, value };
                let answers = joined.clone().map(&format!("{name}-answer"), move |it, cx| answer(it, cx.now_us()));
                answers.sink(name, Json);
                self.probes.push((name.clone(), Kind::Row, trail.clone()));
                let mut trail = trail.shuffled();
                trail.sources.insert(1);
                Branch(joined.map(&format!("{name}-record"), |it, _| it.0), trail)
            }
            "join" => {
                let Branch(others, theirs) = self.source(other);
                let pairs =
                    timely(name, stream.key_by(|it| it.key).interval_join(name, others, seconds(4), seconds(4)));
                let paired = pairs.map(&format!("{name}-pair"), |it, _| Event {
                    at_us: it.event_time_us(),
                    ..it.left.salted(it.right.id)
                });
                Branch(paired, trail.beside(theirs).shuffled())
            }
            "left" => {
                let Branch(others, theirs) = self.source(other);
                let left = stream.key_by(|it| it.key).left_interval_join(name, others, seconds(0), seconds(9));
                let labelled = timely(name, left).map(&format!("{name}-label"), |it, _| Event {
                    at_us: it.time_us,
                    ..it.left.salted(it.right.map_or(0, |right| right.id))
                });
                let pairs = trail.beside(theirs).shuffled();
                Branch(labelled, pairs.clone().released(number).beside(pairs))
            }
            _ => {
                let (echoed, trail) = (echo(stream, name, true), Trail { may_wait_unevenly: true, ..trail });
                Branch(echoed, trail.clone().released(number).beside(trail).through_state())
            }
        }
    }

    /// A stage in which every record waits for the watermark.
    fn wait(&mut self, Branch(stream, mut trail): Branch, number: u64) -> Branch {
        let kind = self.rng.choice(["sort", "rolling", "as-of", "tumbling", "sliding", "sessions", "timers"]).unwrap();
        let (name, after) = (&format!("{kind}-{number}"), &format!("{kind}-{number}-result"));
        self.recipe.push(kind.to_owned());
        let merge = |sum: &mut u64, more| *sum ^= more;
        let released = match kind {
            "sort" => timely(name, stream.sort_by_time(name, |it| it.id)),
            "rolling" => timely(name, stream.rolling(name, [seconds(30)], |_| 1)).map(after, |it, _| it.record),
            "as-of" => {
                let change = |it: Event| Change { key: it.key, value: Some(it.id), time_us: it.at_us };
                let changes = self.sources[1].clone().map(after, move |it, _| change(it));
                trail.sources.insert(1);
                let join = |it: Event, row: Option<&u64>| it.salted(row.copied().unwrap_or(0));
                timely(name, stream.key_by(|it| it.key).join_as_of(name, changes, Duration::ZERO, join))
            }
            "tumbling" => {
                timely(name, stream.window(name, Windows::tumbling(seconds(5)), add)).map(after, |it, _| total(it))
            }
            "sliding" => {
                let windows = stream.window_with_merge(name, Windows::sliding(seconds(9), seconds(3)), add, merge);
                timely(name, windows).flat_map(after, |it, _| Some(total(it)).filter(|it| it.id % 3 == 0))
            }
            "sessions" => {
                timely(name, stream.session_window(name, seconds(4), add, merge)).map(after, |it, _| total(it))
            }
            _ => {
                trail.may_wait_unevenly = true;
                echo(stream, name, false)
            }
        };
        Branch(released, trail.released(number))
    }
}

/// Gives each record again from an event-time timer, three seconds later. If it `is_mixed`, it gives half of them at once.
fn echo(stream: Stream<Event, u8>, name: &str, is_mixed: bool) -> Stream<Event, u8> {
    stream.process_with_timers(
        name,
        move |it, waiting: &mut Vec<Event>, cx| {
            if is_mixed && it.id.is_multiple_of(2) {
                return Some(it);
            }
            waiting.push(Event { at_us: it.at_us + 3 * SECOND_US, ..it });
            cx.set_event_timer_at_us(it.at_us + 3 * SECOND_US);
            None
        },
        |waiting, cx| Vec::from_iter(waiting.extract_if(.., |it| cx.timer() == Some(Timer::EventTime(it.at_us)))),
    )
}

//! Random graphs of the stages that go by event time, against a model that has all the input at once.
//!
//! The input is punctual, so nothing may be late, and no output may depend on batches, ticks, stops or takeovers.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;
use tarn::format::Json;
use tarn::testing::TestRun;
use tarn::{Either, Job, Stream, Timed, Timer, Watermarks, Window, Windows, WithLate};

const SEEDS: u64 = 200;
const LAG_US: u64 = 6;
/// The time of the last record of each partition, which the job drops.
const END_US: u64 = 1_000_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Event {
    key: u8,
    at: u64,
    value: u64,
}

impl Timed for Event {
    fn event_time_us(&self) -> u64 {
        self.at
    }
}

struct Dice(u64);

impl Dice {
    fn below(&mut self, bound: u64) -> u64 {
        self.0 = xxhash_rust::xxh3::xxh3_64(&self.0.to_le_bytes());
        self.0 % bound
    }

    fn pick<T: Clone>(&mut self, all: &[T]) -> T {
        all[self.below(all.len() as u64) as usize].clone()
    }
}

/// A stream, and all the records that it must have.
#[derive(Clone)]
struct Modelled(Stream<Event, u8>, Vec<Event>);

/// The time and value of each record of a window.
type Contents = Vec<(u64, u64)>;

fn timely<U: tarn::Data, T: tarn::Data>((results, late): WithLate<U, T, u8>) -> Stream<U, u8> {
    late.sink("late", Json);
    results
}

fn add(contents: &mut Contents, event: &Event) {
    contents.push((event.at, event.value));
}

fn total(Window { key, end_us, value, .. }: Window<u8, Contents>) -> Event {
    Event { key, at: end_us - 1, value: value.iter().map(|(_, value)| value).sum() }
}

/// Gives each record a value that depends on the order of all its key's earlier ones.
fn chain(event: Event, last: &mut u64) -> Event {
    *last = (*last * 31 + event.value) % 1009;
    Event { value: *last, ..event }
}

fn chained(mut events: Vec<Event>) -> Vec<Event> {
    let mut lasts = BTreeMap::new();
    events.sort();
    events.into_iter().map(|event| chain(event, lasts.entry(event.key).or_default())).collect()
}

impl Modelled {
    fn rekey(self, name: &str) -> Modelled {
        let change = |it: Event| Event { key: (it.value % 3) as u8, ..it };
        Modelled(
            self.0.map(name, move |it, _| change(it)).key_by(|it| it.key),
            self.1.into_iter().map(change).collect(),
        )
    }

    fn filter(self, name: &str) -> Modelled {
        let keep = |it: &Event| !it.value.is_multiple_of(4);
        Modelled(self.0.filter(name, move |it, _| keep(it)), self.1.into_iter().filter(keep).collect())
    }

    fn union(self, other: Modelled) -> Modelled {
        Modelled(self.0.key_by(|it| it.key).union(other.0.key_by(|it| it.key)), [self.1, other.1].concat())
    }

    fn window(self, name: &str, length_us: u64, step_us: u64) -> Modelled {
        let windows = Windows::sliding(Duration::from_micros(length_us), Duration::from_micros(step_us));
        let stream = timely(self.0.window_with_merge(name, windows, add, Vec::extend));
        let stream = stream.flat_map(&format!("{name}-total"), move |it, _| {
            (length_us < 3 * step_us || it.value.is_sorted_by_key(|(at, _)| at / step_us)).then(|| total(it))
        });
        let mut sums = BTreeMap::new();
        for Event { key, at, value } in self.1 {
            for start in (at + 1 - length_us..=at).filter(|start| start.is_multiple_of(step_us)) {
                *sums.entry((key, start + length_us - 1)).or_default() += value;
            }
        }
        Modelled(stream, sums.into_iter().map(|((key, at), value)| Event { key, at, value }).collect())
    }

    fn sessions(mut self, name: &str, gap_us: u64) -> Modelled {
        let stream = timely(self.0.session_window(name, Duration::from_micros(gap_us), add, Vec::extend));
        let mut sessions: Vec<Event> = Vec::new();
        self.1.sort();
        for Event { key, at, value } in self.1 {
            let earlier = sessions.pop_if(|last| last.key == key && at <= last.at).unwrap_or_default();
            sessions.push(Event { key, at: at + gap_us - 1, value: earlier.value + value });
        }
        Modelled(stream.map(&format!("{name}-total"), |it, _| total(it)), sessions)
    }

    fn join(self, name: &str, other: Modelled) -> Modelled {
        let pair = |left: Event, right: Event| Event {
            at: left.at.max(right.at),
            value: left.value + 2 * right.value,
            ..left
        };
        let reach = Duration::from_micros(3);
        let stream = timely(self.0.interval_join(name, other.0.key_by(|it| it.key), reach, reach));
        let all = self.1.iter().flat_map(|left| other.1.iter().map(move |right| (*left, *right)));
        let pairs = all.filter(|(left, right)| left.key == right.key && left.at.abs_diff(right.at) <= 3);
        let stream = stream.map(&format!("{name}-pair"), move |it, _| pair(it.left, it.right));
        Modelled(stream, pairs.map(|(left, right)| pair(left, right)).collect())
    }

    /// Each record sets a timer, which gives a record of the time at which it was due.
    fn echo(self, name: &str, delay_us: u64) -> Modelled {
        let stream = self.0.process_with_timers(
            name,
            move |it, (): &mut (), cx| {
                cx.set_event_timer_at_us(it.at + delay_us);
                None
            },
            |(), cx| match cx.timer() {
                Some(Timer::EventTime(at)) => Some(Event { key: cx.key(), at, value: at }),
                _ => None,
            },
        );
        Modelled(
            stream,
            self.1.iter().map(|it| Event { at: it.at + delay_us, value: it.at + delay_us, ..*it }).collect(),
        )
    }

    /// Also writes the sorted records to a stream of their own, by two sinks.
    fn sort(self, name: &str) -> Modelled {
        let sorted = timely(self.0.sort_by_time(name, |it| it.value));
        let choose = |it: Event| if it.value.is_multiple_of(2) { Either::Left(it) } else { Either::Right(it) };
        let (even, odd) = sorted.clone().split(&format!("{name}-split"), move |it, _| choose(it));
        [even, odd].into_iter().for_each(|branch| branch.sink(&format!("sorted-{name}"), Json));
        Modelled(sorted.map_with_state(&format!("{name}-chain"), |it, last, _| chain(it, last)), chained(self.1))
    }

    /// Numbers each key's records, scatters them, loses some as dead letters, and restores the order of the rest.
    fn reorder(self, name: &str) -> Modelled {
        let is_sound = |it: &Event| !it.value.is_multiple_of(11);
        let stream = timely(self.0.sort_by_time(&format!("{name}-sort"), |it| it.value))
            .map_with_state(&format!("{name}-number"), |it, next: &mut u64, _| (std::mem::replace(next, *next + 1), it))
            .key_by(|(number, _)| *number as u8)
            .try_map(
                &format!("{name}-check"),
                move |it, _| if is_sound(&it.1) { Ok(it) } else { Err("unsound".into()) },
            )
            .key_by(|(_, it)| it.key)
            .reorder(name, 0, |(number, _)| *number)
            .map_with_state(&format!("{name}-chain"), |(_, it), last, _| chain(it, last));
        Modelled(stream, chained(self.1.into_iter().filter(is_sound).collect()))
    }
}

struct Case {
    seed: u64,
    source_count: u64,
    /// Then its one source has one partition, since otherwise the records that end an idleness might rightly be late.
    may_go_idle: bool,
    /// Each with the number of its source.
    input: Vec<(u64, Event)>,
}

impl Case {
    fn new(dice: &mut Dice) -> Case {
        let (may_go_idle, mut now_us) = (dice.below(2) == 0, 1000);
        let source_count = if may_go_idle { 1 } else { 1 + dice.below(2) };
        let input = Vec::from_iter((0..60).map(|_| {
            now_us += dice.pick(&[0, 0, 1, 2, 5, 30]);
            let event = Event { key: dice.below(3) as u8, at: now_us - dice.below(LAG_US + 1), value: dice.below(100) };
            (dice.below(source_count), event)
        }));
        Case { seed: dice.0, source_count, may_go_idle, input }
    }

    /// The job, and what each of its outputs must have.
    fn job(&self) -> (Job, Vec<(String, Vec<Event>)>) {
        let (job, mut dice, mut expected) = (Job::new("random"), Dice(!self.seed), Vec::new());
        job.dead_letters("failed");
        let mut streams = Vec::from_iter((0..self.source_count).map(|number| self.source(&job, number)));
        for index in 0..3 + dice.below(6) {
            let (one, other) = (dice.pick(&streams[streams.len().saturating_sub(2)..]), dice.pick(&streams));
            let kind = dice
                .pick(&["rekey", "filter", "union", "union", "window", "sessions", "join", "echo", "sort", "reorder"]);
            let name = format!("{kind}-{index}");
            let made = match kind {
                "rekey" => one.rekey(&name),
                "filter" => one.filter(&name),
                "union" => one.union(other),
                "window" => {
                    let (length_us, step_us) = dice.pick(&[(10, 10), (10, 5), (14, 4), (140, 1)]);
                    one.window(&name, length_us, step_us)
                }
                "sessions" => one.sessions(&name, 1 + dice.below(8)),
                "join" => one.join(&name, other),
                "echo" => one.echo(&name, dice.pick(&[0, 1, 20])),
                "sort" => one.sort(&name),
                _ => one.reorder(&name),
            };
            made.0.clone().sink(&name, Json);
            expected.push((name, made.1.clone()));
            streams.extend((made.1.len() < 400).then_some(made));
        }
        (job, expected)
    }

    fn source(&self, job: &Job, number: u64) -> Modelled {
        let (name, mut watermarks) = (format!("in-{number}"), Watermarks::lagging(Duration::from_micros(LAG_US)));
        if self.may_go_idle {
            watermarks = watermarks.idle_after(Duration::from_secs(1));
        }
        let stream =
            job.timed_source::<Event>(&name, &name, Json, watermarks).parallelism(if self.may_go_idle { 1 } else { 2 });
        let stream = stream.filter(&format!("{name}-end"), |it, _| it.at < END_US).key_by(|it| it.key);
        Modelled(stream, self.input.iter().filter(|(source, _)| *source == number).map(|(_, it)| *it).collect())
    }

    fn run(&self, dice: &mut Dice) -> Result<TestRun, tarn::Error> {
        let mut run = TestRun::new(self.job().0, 2)?;
        for (source, event) in &self.input {
            run.send(&format!("in-{source}"), Some(&[dice.below(16) as u8]), &serde_json::to_vec(event)?);
            (0..dice.pick(&[0, 0, 1, 3])).try_for_each(|_| run.step_unevenly())?;
            match dice.below(48) {
                0 => run = run.restart_as(self.job().0, 1 + dice.below(3) as u32)?,
                1 | 2 => run.crash()?,
                3..6 => drop(run.cut()?),
                6..12 => {
                    (0..dice.pick(&[0, 12])).try_for_each(|_| run.step_unevenly())?;
                    run.advance(Duration::from_secs(2));
                    (0..12).try_for_each(|_| run.step_unevenly())?;
                }
                _ => {}
            }
        }
        let end = serde_json::to_vec(&Event { at: END_US, ..Event::default() })?;
        for source in 0..self.source_count {
            (0..16).for_each(|key| run.send(&format!("in-{source}"), Some(&[key]), &end));
        }
        for _ in 0..40 {
            run.step_unevenly()?;
            run.step()?;
            run.advance(Duration::from_secs(30));
        }
        Ok(run)
    }
}

fn take(run: &mut TestRun, stream: &str) -> Vec<Event> {
    run.take(stream).iter().map(|message| serde_json::from_slice(&message.value).unwrap()).collect()
}

fn check(seed: u64) -> Result<(), tarn::Error> {
    let dice = &mut Dice(seed);
    let case = Case::new(dice);
    let (mut run, (_, expected)) = (case.run(dice)?, case.job());
    let shape = Vec::from_iter(run.plan().vertices.iter().map(|it| (it.stages.join(" "), it.shape.upstreams.clone())));
    if run.written("late") > 0 {
        return Err(format!("{} records are late in {shape:?}", run.written("late")).into());
    }
    for (stream, mut events) in expected {
        let mut written = take(&mut run, &stream);
        written.sort();
        events.sort();
        if written != events {
            return Err(format!(
                "{stream} has {} records, unlike the model's {}, in {shape:?}",
                written.len(),
                events.len()
            )
            .into());
        }
    }
    for stream in run.plan().outputs.clone().iter().filter(|stream| stream.starts_with("sorted-")) {
        let mut written = take(&mut run, stream);
        written.sort_by_key(|it| it.key);
        if !written.is_sorted() {
            return Err(format!("{stream} has a key's records out of order").into());
        }
    }
    Ok(())
}

#[test]
fn punctual_input_gives_what_the_model_gives() {
    let seeds = std::env::var("TARN_SEEDS").map_or(SEEDS, |seeds| seeds.parse().unwrap());
    let failures = Vec::from_iter((0..seeds).filter_map(|seed| Some(format!("seed {seed}: {}", check(seed).err()?))));
    assert!(failures.is_empty(), "{} of {seeds} seeds fail:\n{}", failures.len(), failures.join("\n"));
}

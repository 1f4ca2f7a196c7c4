//! The run that every mode is held against: one task, a step each second, and watermarks that are always prompt.
//!
//! So its clock shows each record's *moment*, to within a second. Two records whose moments are that close may come in either
//! order, and all others must come in the order of their moments.

use crate::pipelines::{Answer, Case, Event, HEARTBEAT, LIVE_KEY, Probe, RECORDS, SECOND_US, STREAMS, WAIT_MAX};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;
use tarn::testing::TestRun;

/// A key's counts are exact up to this many records.
const EXACT_MAX: usize = 32;

/// What is compared.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    /// Which records there are, and that none is late.
    Records,
    Count,
    /// The row of a table that a record meets.
    Row,
    /// What the clock shows when a record comes to its features.
    Clock,
    /// How long a live record waits.
    Delay,
}

#[derive(Default)]
pub struct Outputs {
    /// By stream, and by each record's time after the start and its id.
    pub answers: BTreeMap<String, BTreeMap<(u64, u64), Answer>>,
    pub late_count: usize,
    /// The time of the first record.
    pub start_us: u64,
    /// The job was refused, and so has no answers.
    pub is_refused: bool,
    /// The table's changes in order, if a record must meet it as it was at the record's own time, and not at its moment.
    pub changes: Option<Vec<Event>>,
}

pub struct Reference {
    probes: Vec<Probe>,
    outputs: Outputs,
}

pub struct Difference {
    pub kind: Kind,
    pub probe: Probe,
    detail: String,
}

impl fmt::Display for Difference {
    fn fmt(&self, to: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(to, "{:?} of {}: {}", self.kind, self.probe.stream, self.detail)
    }
}

impl Outputs {
    pub fn add(&mut self, stream: &str, line: &[u8]) {
        if stream == "late" {
            return self.late_count += 1;
        }
        let answer: Answer = serde_json::from_slice(line).unwrap();
        let place = (answer.event.at_us - self.start_us, answer.event.id);
        let earlier = self.answers.entry(stream.to_owned()).or_default().insert(place, answer);
        assert!(earlier.is_none(), "{stream} has {answer:?} twice");
    }

    pub fn collect(&mut self, run: &mut TestRun) {
        for stream in run.plan().outputs.clone() {
            run.take(&stream).iter().for_each(|message| self.add(&stream, &message.value));
        }
    }

    fn of(&self, stream: &str) -> impl Iterator<Item = (&(u64, u64), &Answer)> {
        self.answers.get(stream).into_iter().flatten().filter(|(_, it)| it.event.key != LIVE_KEY)
    }
}

pub fn send(run: &mut TestRun, stream: usize, key: Option<&[u8]>, event: Event) {
    run.send(STREAMS[stream], key, &serde_json::to_vec(&event).unwrap());
}

pub fn heartbeat(at_us: u64) -> Event {
    Event { at_us, key: 0, id: HEARTBEAT }
}

impl Reference {
    pub fn of(case: &Case) -> Result<Reference, tarn::Error> {
        let mut run = TestRun::new(case.job(true), 1)?;
        let mut outputs = Outputs { start_us: run.now_us(), ..Outputs::default() };
        let mut input = case.input(run.now_us()).into_iter();
        for _ in 0..RECORDS + WAIT_MAX {
            input.next().into_iter().for_each(|(stream, event)| send(&mut run, stream, None, event));
            let beat = heartbeat(run.now_us());
            (0..STREAMS.len()).for_each(|stream| send(&mut run, stream, None, beat));
            run.step()?;
            run.advance(Duration::from_secs(1));
        }
        outputs.collect(&mut run);
        assert_eq!(outputs.late_count, 0, "seed {}: the input is punctual", case.seed);
        Ok(Reference { probes: case.probes(), outputs })
    }

    /// Whether a mode has given as many answers as it must.
    pub fn is_matched_by(&self, outputs: &Outputs) -> bool {
        let has_all = |stream: &String| outputs.of(stream).count() >= self.outputs.of(stream).count();
        outputs.late_count > 0 || self.outputs.answers.keys().all(has_all)
    }

    pub fn differences(&self, outputs: &Outputs) -> Vec<Difference> {
        let compare = |probe: &Probe| {
            let (kind, detail) = match self.missing(probe, outputs) {
                Some(detail) => (Kind::Records, detail),
                None => (probe.kind, self.wrong(probe, outputs)?),
            };
            Some(Difference { kind, probe: probe.clone(), detail })
        };
        self.probes.iter().filter(|_| !outputs.is_refused).filter_map(compare).collect()
    }

    fn missing(&self, Probe { stream, .. }: &Probe, outputs: &Outputs) -> Option<String> {
        let [expected, got] = [&self.outputs, outputs].map(|it| BTreeSet::from_iter(it.of(stream).map(|it| it.0)));
        (expected != got || outputs.late_count > 0)
            .then(|| format!("{} records for {}, and {} are late", got.len(), expected.len(), outputs.late_count))
    }

    fn wrong(&self, Probe { stream, kind, trail, .. }: &Probe, outputs: &Outputs) -> Option<String> {
        let (empty, mut wrong) = (BTreeMap::new(), Vec::new());
        let [expected, got] = [&self.outputs, outputs].map(|it| it.answers.get(stream).unwrap_or(&empty));
        if *kind == Kind::Delay {
            let live = got.values().filter(|it| it.event.key == LIVE_KEY);
            let longest_us = live.map(|it| it.clock_us - it.event.at_us).max()?;
            return (longest_us > SECOND_US / 2).then(|| format!("a live record has waited for {longest_us} us"));
        }
        let since_start = |time_us: u64, outputs: &Outputs| time_us.saturating_sub(outputs.start_us);
        for (place, own) in expected {
            let (Answer { clock_us, value, .. }, moment_us) = (got[place], since_start(own.clock_us, &self.outputs));
            let is_right = match kind {
                Kind::Clock => since_start(clock_us, outputs).abs_diff(moment_us) <= SECOND_US,
                Kind::Row if outputs.changes.is_some() => {
                    let Event { key, at_us, .. } = got[place].event;
                    let changes = || outputs.changes.iter().flatten().filter(|it| it.key == key);
                    let row_by = |time_us| changes().rfind(|it| it.at_us <= time_us).map(|it| it.at_us);
                    // One message may be both a record and a change, and those two have no order, live either.
                    value == row_by(at_us) || !trail.has_waited && value == row_by(at_us - 1)
                }
                Kind::Row => {
                    let rows_us = [(value, outputs), (own.value, &self.outputs)];
                    let [got_us, expected_us] = rows_us.map(|(it, outputs)| it.map(|it| since_start(it, outputs)));
                    // A change from the record's very second may come before it or after it.
                    let is_tied = |row_us: &u64| row_us.abs_diff(moment_us) <= SECOND_US;
                    got_us == expected_us || got_us.iter().chain(&expected_us).any(is_tied)
                }
                _ => {
                    let group = Vec::from_iter(expected.values().filter(|it| it.event.group() == own.event.group()));
                    let earlier = || group.iter().filter(|it| it.event.at_us <= own.event.at_us);
                    let least = 1 + earlier().filter(|it| it.clock_us + SECOND_US < own.clock_us).count() as u64;
                    let most = earlier().filter(|it| it.clock_us <= own.clock_us + SECOND_US).count() as u64;
                    group.len() > EXACT_MAX || value.is_some_and(|count| (least..=most).contains(&count))
                }
            };
            wrong.extend((!is_right).then_some((got[place], own)));
        }
        let (first, own) = wrong.first()?;
        Some(format!("{} of {} are wrong, such as {first:?} for {own:?}", wrong.len(), expected.len()))
    }
}

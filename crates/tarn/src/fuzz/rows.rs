//! Any bytes at all, as a row or the meta of a task that has every kind of timer, window and collection.

use crate::collections::{ListState, MapState};
use crate::format::Json;
use crate::task::workbench::{Bench, nothing};
use crate::{Change, Job, Timed, Watermarks, Windows};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tarn_fuzz::Fuzz;
use tarn_plan::program::{Failure, Legacy, StepInput, StepOutput};
use tarn_protocol::{VertexId, Watermark};
use tarn_state::State;

const SPAN: Duration = Duration::from_micros(10);
const LIST: ListState<u8> = ListState::new("list").time_to_live(SPAN);
const MAP: MapState<u8, u8> = MapState::new("map");

#[derive(Clone, Serialize, Deserialize)]
struct Moment(u64);

impl Timed for Moment {
    fn event_time_us(&self) -> u64 {
        self.0
    }
}

fn job() -> Job {
    let job = Job::new("fuzz");
    let read = job.timed_source::<Moment>("read", "in", Json, Watermarks::lagging(SPAN));
    let (moments, deletions) = (read.clone().key_by(|_| 0u8), read.map("delete", |_, _| (0u8, None::<u8>)));
    moments.clone().join_table("table", deletions, |_, value| value.copied()).sink("values", Json);
    let count = |count: &mut u8, _: &Moment| *count = count.wrapping_add(1);
    let collected = moments.clone().process_with_timers(
        "collect",
        |moment, (): &mut (), cx| {
            cx.set_timer(SPAN);
            cx.set_event_timer_at_us(moment.0);
            cx.list(LIST).push(&1);
            cx.map(MAP).insert(&(moment.0 as u8), &2);
            None
        },
        |(), cx| Some((cx.list(LIST).iter().count(), cx.map(MAP).iter().count(), cx.map(MAP).remove(&21))),
    );
    collected.sink("collected", Json);
    moments.clone().window("window", Windows::tumbling(SPAN), count).0.sink("windows", Json);
    let sliding = Windows::sliding(SPAN, SPAN / 4);
    moments.clone().window("slide", sliding, count).0.sink("windows", Json);
    moments.clone().window_with_merge("panes", sliding, count, |_, _| ()).0.sink("windows", Json);
    moments.clone().session_window("session", SPAN, count, |_, _| ()).0.sink("sessions", Json);
    moments.clone().interval_join("join", moments.clone(), SPAN, SPAN).0.sink("pairs", Json);
    moments.clone().left_interval_join("left", moments.clone(), SPAN, SPAN).0.sink("left-pairs", Json);
    moments.clone().sort_by_time("sort", |_| ()).0.reorder("gaps", 0, |moment| moment.0).sink("sorted", Json);
    moments.clone().rolling("roll", [SPAN], |_| 1).0.sink("rolled", Json);
    moments.reorder("reorder", 19, |moment| moment.0).sink("in-order", Json);
    job
}

/// A second table would be in another task.
fn job_with_versions() -> Job {
    let job = Job::new("fuzz");
    let read = job.timed_source::<Moment>("read", "in", Json, Watermarks::lagging(SPAN));
    let changes = read.clone().map("change", |moment, _| Change { key: 0u8, value: Some(1u8), time_us: moment.0 });
    read.key_by(|_| 0u8).join_as_of("as-of", changes, SPAN, |_, value| value.copied()).0.sink("versions", Json);
    job
}

/// Restores the task, gives it `frame` at `time_us` by both the clock and the watermark, and makes a cut.
fn go_on(bench: &Bench, meta: &[u8], state: &mut State, frame: &[u8], time_us: u64) -> Result<Vec<u8>, Failure> {
    let (frames, watermark) = (&[(VertexId(0), frame)], Watermark::at(time_us));
    let outcome = bench.task(1, meta, state).and_then(|mut task| {
        task.run(StepInput { frames, clock_us: time_us, watermark, ..nothing() }, state, &mut StepOutput::default())?;
        task.cut(state)
    });
    state.end_step();
    outcome
}

/// A sound task's rows and meta, of which an input replaces one. Its first byte says which; the meta comes last.
struct Sound {
    rows: Vec<(Vec<u8>, u8, Vec<u8>)>,
    meta: Vec<u8>,
}

impl Sound {
    /// With enough records out of turn that some are shelved.
    fn new(bench: &Bench) -> Sound {
        let (mut state, mut meta, mut rows) = (bench.state(), Vec::new(), Vec::new());
        for (message, copies, time_us) in [(b"20", 8, 1), (b"21", 1, 5)] {
            meta = go_on(bench, &meta, &mut state, &bench.frame(message).repeat(copies), time_us).unwrap();
        }
        let keep = |key: &[u8], slot, value: &[u8]| {
            rows.push((key.to_vec(), slot, value.to_vec()));
            Ok::<_, tarn_state::Error>(())
        };
        state.scan(keep).unwrap();
        Sound { rows, meta }
    }

    fn examples(&self) -> impl Iterator<Item = Vec<u8>> {
        let values = self.rows.iter().map(|(.., value)| value).chain([&self.meta]);
        (0..).zip(values).map(|(index, value)| [&[index], &value[..]].concat())
    }

    /// Writes the rows, and gives the meta.
    fn forge<'a>(&'a self, input: &'a [u8], state: &mut State) -> &'a [u8] {
        let (choice, forged) = input.split_first().unwrap_or((&0, &[]));
        let (index, mut resolved) = (usize::from(*choice) % (self.rows.len() + 1), Vec::new());
        state.resolve(&Vec::from_iter(self.rows.iter().map(|(key, ..)| &key[..])), &mut resolved).unwrap();
        for (at, (row, (_, slot, value))) in resolved.into_iter().zip(&self.rows).enumerate() {
            state.set(row, *slot, if at == index { forged } else { value });
        }
        if index == self.rows.len() { forged } else { &self.meta }
    }
}

#[test]
fn rows() {
    fuzz_rows(job(), "rows of timers, windows, joins, shelves and collections");
}

#[test]
fn versions() {
    fuzz_rows(job_with_versions(), "rows of a table's versions");
}

fn fuzz_rows(job: Job, name: &'static str) {
    let bench = Bench::of(job);
    // The second record lets the shelved ones go.
    let (sound, frame) = (Sound::new(&bench), [bench.frame(b"22"), bench.frame(b"19")].concat());
    let fuzz = Fuzz::new(name).examples(sound.examples());
    bench.run(fuzz, |input, state| {
        let meta = sound.forge(input, state);
        // At the earlier time only some timers are due and some elements expired.
        go_on(&bench, meta, state, &frame, if input.len() % 2 == 0 { 12 } else { 100 }).is_ok()
    });
}

#[test]
fn stamps_and_notices() {
    let bench = Bench::of(job());
    // On the first edge, and for the first reorder: the key 0 is suspect.
    let notice = vec![0, 0, 0x80, 0, 4, 0, 1, 1, 0];
    let fuzz = Fuzz::new("frames with stamps and notices").examples([bench.frame(b"20"), notice]);
    bench.run(fuzz, |frame, state| go_on(&bench, &[], state, frame, 100).is_ok());
}

#[test]
fn legacies() {
    let bench = Bench::of(job());
    let (sound, heirs) = (
        Sound::new(&bench),
        ["collect", "window", "slide", "panes", "session", "join", "sort", "roll", "reorder", "table", "gaps"]
            .map(String::from)
            .into(),
    );
    bench.run(Fuzz::new("the same, inherited from a stopped job").examples(sound.examples()), |input, left| {
        let (meta, mut state) = (sound.forge(input, left), bench.state());
        left.end_step();
        let legacy = Legacy { is_same_code: true, version: 0, hints: &[].into(), heirs: &heirs, meta, state: left };
        bench.task(1, &[], &mut state).unwrap().inherit(legacy, &mut state).is_ok()
    });
}

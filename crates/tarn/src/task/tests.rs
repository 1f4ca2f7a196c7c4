//! What a task tells its worker, beside its output.

use super::workbench::{Bench, nothing};
use crate::format::Json;
use crate::{Job, Stream, Timed, Watermarks, Windows};
use serde::{Deserialize, Serialize};
use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;
use tarn_plan::program::{BroadcastCache, Fetched, Legacy, Stages, StepInput, StepOutput};
use tarn_protocol::{VertexId, Watermark};
use tarn_state::State;

const SPAN: Duration = Duration::from_micros(100);

/// A key and a time.
#[derive(Clone, Serialize, Deserialize)]
struct Event(u32, u64);

impl Timed for Event {
    fn event_time_us(&self) -> u64 {
        self.1
    }
}

struct Subject {
    bench: Bench,
    task: Box<dyn Stages>,
    state: State,
}

impl Subject {
    fn new(describe: impl FnOnce(Stream<Event, u32>)) -> Subject {
        let job = Job::new("test");
        describe(job.timed_source("read", "in", Json, Watermarks::lagging(SPAN)).key_by(|event: &Event| event.0));
        let bench = Bench::of(job);
        let mut state = bench.state();
        Subject { task: bench.task(1, &[], &mut state).unwrap(), bench, state }
    }

    fn windows() -> Subject {
        let count = |count: &mut u8, _: &Event| *count += 1;
        Subject::new(|events| events.window("count", Windows::sliding(SPAN, SPAN / 2), count).0.sink("out", Json))
    }

    fn frame(&self, event: Event) -> Vec<u8> {
        self.bench.frame(&serde_json::to_vec(&event).unwrap())
    }

    fn step(&mut self, frame: &[u8], watermark_us: u64) {
        let input = StepInput { frames: &[(VertexId(0), frame)], watermark: Watermark::at(watermark_us), ..nothing() };
        self.task.run(input, &mut self.state, &mut StepOutput::default()).unwrap();
        self.state.end_step();
    }

    fn rows(&mut self) -> BTreeSet<Vec<u8>> {
        let mut rows = BTreeSet::new();
        self.state.scan(|key, _, _| Ok::<_, tarn_state::Error>(_ = rows.insert(key.to_vec()))).unwrap();
        rows
    }

    /// After one key's record, how many of the rows that another's makes were named beforehand, and how many were not.
    fn foresight(mut self) -> [usize; 2] {
        self.step(&self.frame(Event(1, 1010)), 0);
        let (frame, before, mut made) = (self.frame(Event(2, 1020)), self.rows(), Vec::new());
        let named = self.task.keys_of(VertexId(0), &frame, &mut made);
        self.step(&frame, 0);
        let new = &self.rows() - &before;
        [true, false].map(|wanted| new.iter().filter(|row| named.contains(&&row[..]) == wanted).count())
    }
}

#[test]
fn the_rows_of_a_queued_records_windows_are_named_for_reading_ahead() {
    assert_eq!(Subject::windows().foresight(), [2, 0]);
}

#[test]
fn the_rows_of_a_queued_records_buckets_are_named_for_reading_ahead() {
    let join = Subject::new(|events| events.clone().interval_join("join", events, SPAN, SPAN).0.sink("out", Json));
    assert_eq!(join.foresight(), [1, 0]);
}

#[test]
fn timers_are_counted_from_when_they_are_set_until_they_fire() {
    let mut subject = Subject::windows();
    let frame: Vec<u8> = (0..5000).flat_map(|key| subject.frame(Event(key, 1010))).collect();
    subject.step(&frame, 0);
    subject.task.cut(&mut subject.state).unwrap();
    let set_bytes = subject.task.timer_bytes();
    subject.step(&[], 2000);
    assert!(set_bytes - subject.task.timer_bytes() >= 10_000 * 28);
}

#[test]
fn a_frame_of_two_edges_gives_the_same_output_in_parts_as_whole() {
    let job = Job::new("test");
    let numbers = job.source("read", "in", Json).flat_map("count", |end: u32, _| 0..end);
    let evens = numbers.clone().flat_map("evens", |number, _| (number % 2 == 0).then_some(number)).key_by(|_| 0u8);
    let odds = numbers.flat_map("odds", |number, _| (number % 2 == 1).then_some(number)).key_by(|_| 0u8);
    evens.union(odds).sink("out", Json);
    let (bench, from) = (Bench::of(job), VertexId(0));
    let (frame, mut state) = (bench.frame(b"20"), bench.state());
    let mut task = bench.task(1, &[], &mut state).unwrap();
    let (mut whole, mut in_parts) = (StepOutput::default(), StepOutput::default());
    task.run(StepInput { frames: &[(from, &frame)], ..nothing() }, &mut state, &mut whole).unwrap();
    let sorted = task.sorted(from, &frame).unwrap();
    let (mut rest, mut steps) = (&sorted[..], 0);
    while !rest.is_empty() {
        let part = rest.split_off(..task.part_bytes(from, rest, 1)).unwrap();
        task.run(StepInput { frames: &[(from, part)], ..nothing() }, &mut state, &mut in_parts).unwrap();
        steps += 1;
    }
    assert_eq!((steps, in_parts.sink), (20, whole.sink));
}

#[test]
fn a_restore_reads_no_timer_until_its_page_is_due_and_then_misses_none() {
    let mut subject = Subject::windows();
    // Each cut stores a run, so these fill several pages.
    for key in 0..1000 {
        subject.step(&subject.frame(Event(key, 1000 * u64::from(key + 1))), 0);
        subject.task.cut(&mut subject.state).unwrap();
    }
    let all_bytes = subject.task.timer_bytes();
    for watermark_us in (0..=11).map(|tenth| tenth * 100_000) {
        let meta = subject.task.cut(&mut subject.state).unwrap();
        subject.task = subject.bench.task(1, &meta, &mut subject.state).unwrap();
        assert_eq!(subject.task.timer_bytes(), 0);
        subject.step(&subject.frame(Event(0, watermark_us + 500)), watermark_us);
        assert!(subject.task.timer_bytes() < all_bytes / 2);
    }
    subject.step(&[], 2_000_000);
    subject.task.cut(&mut subject.state).unwrap();
    assert_eq!(subject.rows(), BTreeSet::new());
}

#[test]
fn a_source_that_starts_afresh_gives_the_same_offset_another_lineage() {
    struct Silent;

    impl crate::Service for Silent {
        type Request = ();
        type Answer = ();

        async fn call(&self, (): &(), _: crate::CallId) -> Result<(), crate::Error> {
            Ok(())
        }

        fn only_reads(&self, _: &Self::Request) -> bool {
            true
        }
    }

    let frame = |(stream, origin)| {
        let job = Job::new("test");
        let keyed = job.source::<u8>("read", stream, Json).key_by(|_| ());
        keyed.lookup("ask", crate::Lookup::new(Silent), |_| None, |it, _| it).sink("out", Json);
        Bench::of(job).frame_from(origin, b"7")
    };
    assert_eq!(BTreeSet::from([("old", 0), ("old", 0), ("old", 1), ("new", 0)].map(frame)).len(), 3);
}

/// Other code is not held to the original's state, so the checksum of the output must show this.
#[test]
fn a_request_counts_as_output_only_if_its_answer_has_to_wait() {
    struct Silent;

    impl crate::Service for Silent {
        type Request = u8;
        type Answer = ();

        async fn call(&self, _: &u8, _: crate::CallId) -> Result<(), crate::Error> {
            Ok(())
        }

        fn only_reads(&self, _: &Self::Request) -> bool {
            true
        }
    }

    // Of two records with one key, one is answered.
    let checksum = |request: u8, answered_call: u8| {
        let job = Job::new("test");
        let keyed = job.source::<u8>("read", "in", Json).key_by(|_| ());
        keyed.lookup("ask", crate::Lookup::new(Silent), move |_| Some(request), |it, _| it).sink("out", Json);
        let bench = Bench::of(job);
        let (frame, mut state, mut output) = (bench.frame(b"7").repeat(2), bench.state(), StepOutput::default());
        let mut task = bench.task(1, &[], &mut state).unwrap();
        task.run(StepInput { frames: &[(VertexId(0), &frame)], ..nothing() }, &mut state, &mut output).unwrap();
        state.end_step();
        task.run(StepInput { answers: &[1, answered_call, 0], ..nothing() }, &mut state, &mut output).unwrap();
        output.stand_ins.checksum(std::iter::empty(), &output.sink)
    };
    assert_eq!(checksum(1, 0), checksum(2, 0));
    assert_ne!(checksum(1, 1), checksum(2, 1));
}

#[test]
fn timers_wait_for_a_history_that_an_upgrade_added_though_the_job_is_stopped_again_before_it_is_loaded() {
    let job = Job::new("test");
    let read = |name: &str| job.timed_source::<Event>(name, name, Json, Watermarks::lagging(SPAN));
    let events = read("history").load_first().union(read("live")).key_by(|event| event.0);
    events.process_with_timers("wait", |_, (): &mut (), _| None::<()>, |(), _| None).sink("out", Json);
    let bench = Bench::of(job);
    let mut state = bench.state();
    let mut task = bench.task(2, &[], &mut state).unwrap();
    // Each job has the stages that the one before it had, and perhaps takes a step in which timers may fire.
    for (had, is_loaded, turn) in
        [("live wait", false, 1), ("history live wait", true, 1), ("history live wait", true, 0)]
    {
        let (meta, heirs) = (task.cut(&mut state).unwrap(), had.split(' ').map(str::to_owned).collect());
        task = bench.task(2, &[], &mut state).unwrap();
        task.adopt(
            Legacy { is_same_code: true, version: 0, hints: &[].into(), heirs: &heirs, meta: &meta, state: &mut state },
            false,
        )
        .unwrap();
        assert_eq!(task.awaited_turn(), turn, "after {had}");
        let input = StepInput { timers_max: (!is_loaded).then_some(0), ..nothing() };
        task.run(input, &mut state, &mut StepOutput::default()).unwrap();
        state.end_step();
    }
}

#[test]
fn large_broadcast_state_is_loaded_in_slices_and_whole() {
    const ENTRIES: u32 = 5000;
    let job = Job::new("test");
    let changes = job.source::<Vec<u32>>("read", "in", Json);
    let table = changes.flat_map("spread", |keys, _| keys.into_iter().map(|key| (key, Some(key)))).broadcast("table");
    let events = job.source::<u32>("read-events", "events", Json).key_by(|key| *key);
    events.process_with_broadcast("check", table, |_, (): &mut (), all, _| Some(all.len())).sink("out", Json);
    let bench = Bench::of(job);
    let (mut state, frame) = (bench.state(), bench.frame(&serde_json::to_vec(&Vec::from_iter(0..ENTRIES)).unwrap()));
    let mut former = bench.task(2, &[], &mut state).unwrap();
    let input = StepInput { frames: &[(VertexId(0), &frame)], ..nothing() };
    former.run(input, &mut state, &mut StepOutput::default()).unwrap();
    let meta = former.cut(&mut state).unwrap();
    state.end_step();

    let mut heir = bench.unloaded_task(2, &meta, &mut state).unwrap();
    let slices = (1..).find(|_| heir.load_slice(&mut state).unwrap());
    assert_eq!(slices, Some(5));
    assert_eq!(heir.cut(&mut state).unwrap(), meta);
}

thread_local!(static DECODED: Cell<usize> = const { Cell::new(0) });
// Has a reference for each `Counted` that there is.
thread_local!(static ALIVE: Rc<()> = Rc::new(()));

/// A value that counts how often it is decoded. Its length varies, so that rows are both patched and replaced.
#[derive(Clone, Serialize)]
#[serde(transparent)]
struct Counted {
    text: String,
    #[serde(skip)]
    _alive: Rc<()>,
}

impl Counted {
    fn new(text: String) -> Counted {
        Counted { text, _alive: ALIVE.with(Rc::clone) }
    }
}

impl<'de> Deserialize<'de> for Counted {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Counted, D::Error> {
        DECODED.set(DECODED.get() + 1);
        String::deserialize(deserializer).map(Counted::new)
    }
}

/// A primary whose stage writes out all its broadcast state, and a standby with a cache.
struct Pair {
    bench: Bench,
    primary: (Box<dyn Stages>, State),
    standby: (Box<dyn BroadcastCache>, State),
    meta: Vec<u8>,
}

type Changes = Vec<(u32, Option<usize>)>;

impl Pair {
    const VERTEX: usize = 2;

    fn new() -> Pair {
        let job = Job::new("test");
        let value = |number: usize| Counted::new(format!("{number:.>width$}", width = 100 + number % 2));
        let spread = move |changes: Changes| changes.into_iter().map(move |(key, number)| (key, number.map(value)));
        let table = job.source("read", "in", Json).flat_map("spread", move |all, _| spread(all)).broadcast("table");
        let events = job.source::<u32>("read-events", "events", Json).key_by(|key| *key);
        events.process_with_broadcast("check", table, |_, (): &mut (), all, _| Some(all.clone())).sink("out", Json);
        let bench = Bench::of(job);
        assert!(bench.broadcast_cache(0).is_none());
        let mut state = bench.state();
        let primary = (bench.task(Pair::VERTEX, &[], &mut state).unwrap(), state);
        Pair {
            standby: (bench.broadcast_cache(Pair::VERTEX).unwrap(), bench.state()),
            primary,
            bench,
            meta: Vec::new(),
        }
    }

    /// What a source sends on for one message.
    fn frame(&self, from: usize, value: &[u8]) -> (VertexId, Vec<u8>) {
        let (mut state, mut sent) = (self.bench.state(), StepOutput { channels: vec![vec![]], ..Default::default() });
        let message = tarn_connectors::Message::new(None, value);
        let messages = &[Fetched { partition: 0, offset: 0, message, is_truncated: false, gap_end: None }];
        let mut source = self.bench.task(from, &[], &mut state).unwrap();
        source.run(StepInput { messages, ..nothing() }, &mut state, &mut sent).unwrap();
        (VertexId(from), sent.channels.remove(0))
    }

    fn step(&mut self, from: usize, value: &[u8]) -> Vec<u8> {
        self.run(&[self.frame(from, value)])
    }

    fn run(&mut self, frames: &[(VertexId, Vec<u8>)]) -> Vec<u8> {
        let ((stages, state), mut output) = (&mut self.primary, StepOutput::default());
        let frames = &Vec::from_iter(frames.iter().map(|(from, frame)| (*from, &frame[..])));
        stages.run(StepInput { frames, ..nothing() }, state, &mut output).unwrap();
        state.end_step();
        output.sink
    }

    /// Makes changes and cuts. The standby applies the cut, and decodes none of it yet.
    fn change(&mut self, changes: Changes) {
        self.step(0, &serde_json::to_vec(&changes).unwrap());
        let (stages, state) = &mut self.primary;
        self.meta = stages.cut(state).unwrap();
        for chunk in state.cut(true) {
            self.standby.1.apply(&chunk).unwrap();
            self.standby.0.note_changes(&chunk);
        }
    }

    /// Finds that it has time at so many looks at the clock.
    fn follow(&mut self, looks: usize) -> bool {
        let left = Cell::new(looks);
        let has_time = || left.replace(left.get().saturating_sub(1)) > 0;
        self.standby.0.follow(&self.meta, &self.standby.1, &has_time).unwrap()
    }

    /// The two change places. Returns how many values were decoded for that.
    fn trade(&mut self) -> usize {
        let before = DECODED.get();
        assert!(self.follow(usize::MAX));
        std::mem::swap(&mut self.primary.1, &mut self.standby.1);
        let mut heir = self.bench.unloaded_task(Pair::VERTEX, &self.meta, &mut self.primary.1).unwrap();
        heir.use_cache(std::mem::replace(&mut self.standby.0, self.primary.0.take_cache().unwrap()));
        while !heir.load_slice(&mut self.primary.1).unwrap() {}
        self.primary.0 = heir;
        DECODED.get() - before
    }
}

#[test]
fn a_takeover_decodes_only_the_broadcast_entries_that_the_standby_has_not() {
    let mut pair = Pair::new();
    pair.change((0..5000).map(|key| (key, Some(0))).collect());
    assert!(!pair.follow(0), "it is done in slices");
    assert!(pair.follow(usize::MAX));
    pair.change(vec![(7, Some(1)), (8, None), (5000, Some(2))]);
    let output = pair.step(1, b"1");
    // The last row's entry has moved into the gap.
    assert_eq!(pair.trade(), 3);
    assert_eq!(pair.step(1, b"1"), output);
    assert_eq!(pair.trade(), 0, "the former primary keeps what it had");
    assert_eq!(pair.step(1, b"1"), output);
}

#[test]
fn a_standby_decodes_no_more_entries_without_a_look_at_the_clock_than_it_has_had_time_for() {
    let mut pair = Pair::new();
    pair.change((0..5000).map(|key| (key, Some(0))).collect());
    for (looks, count) in [(0, 1), (3, 3), (0, 1)] {
        let before = DECODED.get();
        assert!(!pair.follow(looks));
        assert_eq!(DECODED.get() - before, count);
    }
}

/// Only decoding takes time here, so that the slices have grown by then, over the entries that were taken out.
#[test]
fn a_standby_stops_decoding_as_soon_as_its_time_is_up_however_quick_the_work_before() {
    let mut pair = Pair::new();
    for (number, time) in [(0, 1), (1, 1), (2, 300)] {
        pair.change((0..1000).map(|key| (key, Some(number))).collect());
        let (output, before) = (pair.step(1, b"1"), DECODED.get());
        let has_time = || DECODED.get() < before + time;
        assert!(!pair.standby.0.follow(&pair.meta, &pair.standby.1, &has_time).unwrap());
        assert_eq!(DECODED.get() - before, time);
        assert_eq!(pair.trade(), 1000 - time);
        assert_eq!(pair.step(1, b"1"), output);
    }
}

#[test]
fn a_former_primary_frees_the_broadcast_values_that_are_replaced() {
    let mut pair = Pair::new();
    pair.change(vec![(0, Some(0)), (1, Some(0))]);
    // The record is shown the map from before the deletion, and the cut has no need to read the newer one.
    pair.run(&[pair.frame(1, b"1"), pair.frame(0, b"[[1, null]]")]);
    pair.change(Vec::new());
    pair.trade();
    let mut alive = |number| {
        pair.change(vec![(0, Some(number))]);
        assert!(pair.follow(usize::MAX));
        ALIVE.with(Rc::strong_count)
    };
    assert_eq!(Vec::from_iter((1..10).map(&mut alive)), [alive(10); 9]);
}

/// The other pair's primary never changes. Both must also keep each entry in the same row, or the next cut would differ.
#[test]
fn broadcast_state_is_inherited_from_a_whole_copy_and_not_from_one_that_a_waiver_has_emptied() {
    let copy = |keys: std::ops::Range<u32>| {
        let mut pair = Pair::new();
        pair.change(keys.map(|key| (key, Some(1))).collect());
        pair
    };
    let heirs = BTreeSet::from(["table", "check"].map(str::to_owned));
    for forebears in [[2..3, 0..3], [0..3, 2..3]] {
        let mut heir = Pair::new();
        for mut forebear in forebears.map(copy) {
            let legacy = Legacy {
                is_same_code: true,
                version: 0,
                hints: &[].into(),
                heirs: &heirs,
                meta: &forebear.meta,
                state: &mut forebear.primary.1,
            };
            heir.primary.0.inherit(legacy, &mut heir.primary.1).unwrap();
        }
        assert!(heir.step(1, b"1") == copy(0..3).step(1, b"1"));
    }
}

#[test]
fn broadcast_state_is_the_same_after_a_takeover_however_far_the_standby_had_decoded_it() {
    let rows = |state: &mut State| {
        let mut rows = BTreeSet::new();
        let note = |key: &[u8], slot, value: &[u8]| {
            rows.insert((key.to_vec(), slot, value.to_vec()));
            Ok(())
        };
        state.scan::<tarn_state::Error>(note).map(|()| rows).unwrap()
    };
    let (mut pair, mut steady, mut random) = (Pair::new(), Pair::new(), fastrand::Rng::with_seed(0));
    for round in 0..150 {
        let (count, kept_percent) = ([1, 5, 900, 4000][random.usize(..4)], [0, 50, 100][random.usize(..3)]);
        let change = |_| (random.u32(..700), (random.u8(..100) < kept_percent).then(|| random.usize(..1000)));
        let changes = Changes::from_iter((0..count).map(change));
        pair.change(changes.clone());
        steady.change(changes);
        (0..random.u8(..4)).for_each(|_| _ = pair.follow((1 << random.usize(..12)) - 1));
        match random.u8(..12) {
            0 => pair.standby.0 = pair.bench.broadcast_cache(Pair::VERTEX).unwrap(),
            1..5 => _ = pair.trade(),
            _ => {}
        }
        assert!(pair.step(1, b"1") == steady.step(1, b"1"), "the output differs in round {round}");
        assert!(rows(&mut pair.primary.1) == rows(&mut steady.primary.1), "the rows differ in round {round}");
    }
}

#[test]
fn a_tables_writer_has_its_read_mark_from_the_cut_that_it_starts_at() {
    #[derive(Clone, Serialize, Deserialize)]
    struct Sale {
        shop: u32,
    }

    let job = Job::new("test");
    let sales = job.source("read", "in", Json).key_by(|sale: &Sale| sale.shop);
    sales.sink_to_table(crate::Table::upsert("sales").writers(2));
    let bench = Bench::of(job);
    let (sale, mut state) = (bench.frame(br#"{"shop": 1}"#), bench.state());
    let mut rows = StepOutput { channels: vec![Vec::new(); 2], ..StepOutput::default() };
    let input = StepInput { frames: &[(VertexId(0), &sale)], ..nothing() };
    bench.task(1, &[], &mut state).unwrap().run(input, &mut state, &mut rows).unwrap();
    let frame = rows.channels.concat();
    let write = |task: &mut Box<dyn Stages>, state: &mut State| {
        let (input, mut output) = (StepInput { frames: &[(VertexId(1), &frame)], ..nothing() }, StepOutput::default());
        task.run(input, state, &mut output).unwrap();
        output.sink
    };
    let mut former = bench.task(2, &[], &mut state).unwrap();
    let unmarked = write(&mut former, &mut state);
    let watermark = Watermark { read_us: 5, ..Watermark::default() };
    former.run(StepInput { watermark, clock_us: 9, ..nothing() }, &mut state, &mut StepOutput::default()).unwrap();
    let meta = former.cut(&mut state).unwrap();
    let marked = write(&mut former, &mut state);
    assert_ne!(marked, unmarked);
    assert_eq!(write(&mut bench.task(2, &meta, &mut state).unwrap(), &mut state), marked);
}

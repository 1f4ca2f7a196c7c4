use crate::format::Json;
use crate::stored::{Assembly, Contents, Disassembly};
use crate::task::workbench::{Bench, nothing};
use crate::{Job, Timed, Watermarks, Window, Windows};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;
use tarn_connectors::Written;
use tarn_plan::program::{Legacy, StepInput, StepOutput};
use tarn_plan::query::{Query, RowReader};
use tarn_protocol::{TaskId, VertexId, Watermark};
use tarn_state::State;

#[derive(Clone, Serialize, Deserialize)]
struct At(u64);

impl Timed for At {
    fn event_time_us(&self) -> u64 {
        self.0
    }
}

fn job(has_merge: bool) -> Job {
    let job = Job::new("test");
    let times = job.timed_source::<At>("read", "in", Json, Watermarks::lagging(Duration::ZERO)).key_by(|_| 7u8);
    let windows = Windows::sliding(Duration::from_micros(40), Duration::from_micros(10));
    let count = |count: &mut u64, _: &At| *count += 1;
    let (counts, _) = match has_merge {
        true => times.window_with_merge("count", windows, count, |count, more| *count += more),
        false => times.window("count", windows, count),
    };
    counts.sink("out", Json);
    job
}

/// The task that counts, at a cut.
struct Subject {
    bench: Bench,
    state: State,
    meta: Vec<u8>,
}

struct Scanned(BTreeMap<(Vec<u8>, u8), Vec<u8>>);

impl RowReader for Scanned {
    fn get(&mut self, key: &[u8], slot: u8) -> Result<Option<Vec<u8>>, tarn_state::Error> {
        Ok(self.0.get(&(key.to_vec(), slot)).cloned())
    }
}

impl Subject {
    fn new(has_merge: bool) -> Subject {
        let bench = Bench::of(job(has_merge));
        Subject { state: bench.state(), bench, meta: Vec::new() }
    }

    /// Gives the end and the count of each window that closes.
    fn step(&mut self, times_us: &[u64], watermark_us: u64) -> Vec<(u64, u64)> {
        let frame =
            Vec::from_iter(times_us.iter().flat_map(|time_us| self.bench.frame(time_us.to_string().as_bytes())));
        let input = StepInput { frames: &[(VertexId(0), &frame)], watermark: Watermark::at(watermark_us), ..nothing() };
        let (mut task, mut output) = (self.bench.task(1, &self.meta, &mut self.state).unwrap(), StepOutput::default());
        task.run(input, &mut self.state, &mut output).unwrap();
        self.meta = task.cut(&mut self.state).unwrap();
        self.state.end_step();
        let mut sink = &output.sink[..];
        let read = |written: Written<'_>| serde_json::from_slice::<Window<u8, u64>>(written.message.value).unwrap();
        std::iter::from_fn(|| Written::take(&mut sink)).map(read).map(|window| (window.end_us, window.value)).collect()
    }

    /// The same for each window that a query shows.
    fn shown(&mut self) -> Vec<(u64, u64)> {
        let mut rows = Scanned(BTreeMap::new());
        let keep = |key: &[u8], slot, value: &[u8]| {
            Ok::<_, tarn_state::Error>(_ = rows.0.insert((key.to_vec(), slot), value.to_vec()))
        };
        self.state.scan(keep).unwrap();
        let query = Query { stage: "count".into(), key: vec![7], limit: 100 };
        let shown: serde_json::Value =
            self.bench.program.show(&query, &self.meta, &mut rows).unwrap().json.parse().unwrap();
        let number = |window: &serde_json::Value, field: &str| window[field].as_u64().unwrap();
        shown["windows"].as_array().unwrap().iter().map(|it| (number(it, "end_us"), number(it, "value"))).collect()
    }

    /// The task that goes on from a savepoint of this one, and how many rows its table of windows has.
    fn through_savepoint(mut self, has_merge: bool) -> (Subject, usize) {
        let (plan, description) = (self.bench.program.plan(1), self.bench.program.describe_state());
        let description = serde_json::from_value(description).unwrap();
        let disassembly = Disassembly::new(&plan, &description, 1, &self.meta).unwrap();
        let tables = Vec::from_iter(disassembly.tables.iter().map(|(table, _)| table.clone()));
        let of_keys = Assembly::of_keys(&plan, &description, TaskId(1), tables.iter()).unwrap();
        let (mut parts, mut count) = ([of_keys, Assembly::default()].map(|part| (part, Subject::new(has_merge))), 0);
        let mut visit = |table: usize, cells: &[&[u8]]| {
            count += usize::from(tables[table].contents == Contents::Windows);
            let (assembly, part) = &mut parts[usize::from(tables[table].contents == Contents::Tasks)];
            assembly.add(&mut part.state, &tables[table], cells).map(|conflict| assert!(conflict.is_none()))
        };
        disassembly.run(&mut self.state, tempfile::tempfile().unwrap(), &mut visit).unwrap();
        let (mut heir, heirs) = (Subject::new(has_merge), ["count".to_owned()].into());
        let mut task = heir.bench.task(1, &[], &mut heir.state).unwrap();
        for (assembly, mut part) in parts {
            let meta = &assembly.finish(&mut part.state).unwrap();
            part.state.end_step();
            task.inherit(
                Legacy {
                    is_same_code: true,
                    version: 0,
                    hints: &[].into(),
                    heirs: &heirs,
                    meta,
                    state: &mut part.state,
                },
                &mut heir.state,
            )
            .unwrap();
        }
        heir.meta = task.cut(&mut heir.state).unwrap();
        heir.state.end_step();
        (heir, count)
    }
}

#[test]
fn open_windows_are_shown_and_go_on_from_a_savepoint() {
    for has_merge in [false, true] {
        let mut subject = Subject::new(has_merge);
        assert_eq!(subject.step(&[105, 106, 125], 110), [(110, 2)]);
        let open = [(120, 2), (130, 3), (140, 3), (150, 1), (160, 1)];
        assert_eq!(subject.shown(), open);
        let (mut heir, window_count) = subject.through_savepoint(has_merge);
        assert_eq!((heir.shown(), window_count), (open.to_vec(), if has_merge { 0 } else { 5 }));
        assert_eq!(heir.step(&[115], 130), [(120, 3), (130, 4)]);
        assert_eq!(heir.shown(), [(140, 4), (150, 2), (160, 1)]);
        assert_eq!(heir.step(&[], 1000), [(140, 4), (150, 2), (160, 1)]);
        assert_eq!(heir.state.stats().cached_rows, 0);
    }
}

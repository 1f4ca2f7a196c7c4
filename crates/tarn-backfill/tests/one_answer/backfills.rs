//! The mode of a backfill. Its workers are processes of this program, each of which runs [`worker`].

use crate::pipelines::{Case, Probe, STREAMS};
use crate::reference::Outputs;
use crate::{Mode, check};
use std::fmt::Display;
use std::path::Path;
use std::process::{Command, Stdio};
use tarn_backfill::{FileFormat, Order, Progress};

const SEED: &str = "TARN_WORKER_SEED";
/// A backfill goes by the real clock, so the input is moved to the start of 2020. Windows and groups begin then too.
const START_US: u64 = 1_577_836_800_000_000;

struct Silent;

impl Progress for Silent {
    fn begin(&self, _: &str, _: u64) {}
    fn advance(&self, _: u64) {}
    fn note(&self, _: &str) {}
}

#[test]
fn in_a_backfill() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _entered = runtime.enter();
    check(Mode::Backfill, |case, _| match backfill(case, false) {
        Err(error) if asks_for_stub(&error) => backfill(case, true),
        outcome => outcome,
    });
}

#[test]
#[ignore = "a backfill runs it as its worker"]
fn worker() {
    if let Ok(seed) = std::env::var(SEED) {
        Case::new(seed.parse().unwrap(), Mode::Backfill).job(false).build().unwrap().serve_backfill().unwrap();
    }
}

fn backfill(case: &Case, has_stubs: bool) -> Result<Outputs, tarn::Error> {
    let (dir, input) = (tempfile::tempdir()?, case.input(START_US));
    for (number, stream) in STREAMS.into_iter().enumerate() {
        let own = input.iter().filter(|(stream, _)| *stream == number);
        let lines = String::from_iter(own.map(|(_, event)| serde_json::to_string(event).unwrap() + "\n"));
        std::fs::write(dir.path().join(format!("{stream}.jsonl")), lines)?;
    }
    let plan = case.job(false).build()?.plan(1);
    let lookups = plan.vertices.iter().flat_map(|it| &it.stages).filter(|it| has_stubs && it.starts_with("lookup-"));
    let (stubs, streams) = (lookups.map(|it| (it.clone(), "null".to_owned())).collect(), plan.outputs.clone());
    let worker = || {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(["--exact", "backfills::worker", "--ignored"]).env(SEED, case.seed.to_string());
        command.stdout(Stdio::null());
        command
    };
    let changes = input.iter().filter(|(stream, _)| *stream == 1).map(|(_, event)| *event).collect();
    let mut outputs = Outputs { start_us: START_US, changes: Some(changes), ..Outputs::default() };
    match tarn_backfill::run(&Order { stubs, ..order(case, dir.path(), &streams) }, &worker, &Silent) {
        // The case's table has times, and its records have waited.
        Err(error) if format!("{error:#}").contains("use join_as_of") && !asks_for_stub(&error) => {
            let is_its_join = |it: &&Probe| format!("{error:#}").contains(&format!("in stage {:?}", it.stream));
            let probes = case.probes();
            let trail = &probes.iter().find(is_its_join).expect("a refusal names its join").trail;
            assert!(trail.may_wait_unevenly, "seed {}: {} is refused: {error:#}", case.seed, case.recipe());
            outputs.is_refused = true;
        }
        outcome => drop(outcome?),
    }
    for stream in streams.iter().filter(|_| !outputs.is_refused).collect::<Vec<_>>() {
        for file in std::fs::read_dir(dir.path().join(stream))? {
            let path = file?.path();
            if path.extension().is_some_and(|it| it == "jsonl") {
                std::fs::read_to_string(path)?.lines().for_each(|line| outputs.add(stream, line.as_bytes()));
            }
        }
    }
    Ok(outputs)
}

fn asks_for_stub(error: &impl Display) -> bool {
    format!("{error:#}").contains("--stub")
}

fn order(case: &Case, dir: &Path, outputs: &[String]) -> Order {
    let place = |stream: &str, ending| (stream.to_owned(), format!("{}/{stream}{ending}", dir.display()));
    Order {
        inputs: STREAMS.map(|stream| place(stream, ".jsonl")).into(),
        outputs: outputs.iter().map(|stream| place(stream, "/")).collect(),
        format: FileFormat::JsonLines,
        save: None,
        times: Vec::new(),
        keys: Vec::new(),
        ids: Vec::new(),
        without_overlap: Vec::new(),
        inexact_joins: Vec::new(),
        stubs: Vec::new(),
        writers: Vec::new(),
        zone: None,
        null: None,
        until_us: None,
        clock_step_us: 1,
        watermark_step_us: [3600, 50, 7][case.seed as usize % 3] * 1_000_000,
        parallelism: case.parallelism,
        memory_bytes: 1 << 30,
    }
}

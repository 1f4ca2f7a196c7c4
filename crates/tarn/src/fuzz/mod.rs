//! Any bytes at all, as a frame from another task, as logged answers, and as the memo of a cut.

mod rows;

use crate::format::Json;
use crate::{CallId, Job, Lookup, Service};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tarn_fuzz::Fuzz;
use tarn_protocol::VertexId;
use tarn_runtime::program::{Failure, Fetched, Program, Stages, StepInput, StepOutput, TaskSetting};
use tarn_state::{Pool, State};

type Record = (String, Vec<u32>, Option<BTreeMap<u8, char>>);

const RECORD: &[u8] = br#"["key", [1, 2], {"3": "x"}]"#;
/// A state takes memory in large pieces.
const ALLOWANCE_BYTES: usize = 32 << 20;
const INPUTS_PER_STATE: u32 = 1000;

#[derive(Clone)]
struct Echo;

impl Service for Echo {
    type Request = usize;
    type Answer = String;

    async fn call(&self, request: &usize, _: CallId) -> Result<String, crate::Error> {
        Ok(request.to_string())
    }
}

/// Makes the tasks of a job.
struct Bench {
    program: Arc<dyn Program>,
    runtime: tokio::runtime::Runtime,
    pool: Pool,
    dir: tempfile::TempDir,
}

impl Bench {
    /// With a job whose frames have all that a frame can: edges, keys and lineages.
    fn new() -> Bench {
        let job = Job::new("fuzz");
        let records = job.source("read", "in", Json);
        let keyed = || records.clone().key_by(|record: &Record| record.0.clone());
        let lookup = Lookup::new(Echo).timeout(Duration::from_secs(1));
        keyed()
            .union(keyed())
            .lookup("ask", lookup, |record| Some(record.1.len()), |record, _| record)
            .sink("out", Json);
        Bench::of(job)
    }

    fn of(job: Job) -> Bench {
        Bench {
            program: job.build().unwrap(),
            runtime: tokio::runtime::Builder::new_current_thread().build().unwrap(),
            pool: Pool::new(256 << 20).unwrap(),
            dir: tempfile::tempdir().unwrap(),
        }
    }

    fn state(&self) -> State {
        State::create(&self.pool, self.dir.path().join("state"))
    }

    fn task(&self, vertex: usize, memo: &[u8], state: &mut State) -> Result<Box<dyn Stages>, Failure> {
        let (plan, runtime) = (Arc::new(self.program.plan(1)), self.runtime.handle().clone());
        let setting =
            TaskSetting { plan, instance: 0, vertex: VertexId(vertex), index: 0, runtime, wake: Arc::new(|| ()) };
        let mut stages = self.program.instantiate(setting);
        stages.restore(memo, state).map(|()| stages)
    }

    fn frame(&self, value: &[u8]) -> Vec<u8> {
        let (mut state, mut output) =
            (self.state(), StepOutput { channels: vec![Vec::new()], ..StepOutput::default() });
        let message = tarn_connectors::Message { key: None, value };
        let input = StepInput { messages: &[Fetched { partition: 0, offset: 0, message }], ..nothing() };
        self.task(0, &[], &mut state).unwrap().run(input, &mut state, &mut output).unwrap();
        output.channels.remove(0)
    }

    /// The memo of a task that waits for the answers about a frame's records.
    fn memo(&self) -> Vec<u8> {
        let mut state = self.state();
        let mut task = self.task(1, &[], &mut state).unwrap();
        assert!(step(&mut *task, &mut state, &self.frame(RECORD), &[]));
        task.cut(&mut state).unwrap()
    }

    fn run(&self, fuzz: Fuzz, target: impl Fn(&[u8], &mut State) -> bool) {
        let (mut state, mut count) = (self.state(), 0);
        fuzz.allowing(ALLOWANCE_BYTES).run(|input| {
            count += 1;
            if count % INPUTS_PER_STATE == 0 {
                state = self.state();
            }
            target(input, &mut state)
        });
    }
}

fn nothing() -> StepInput<'static> {
    let watermark = Default::default();
    StepInput { clock_us: 0, seed: 0, answers: &[], messages: &[], frames: &[], shares: None, watermark }
}

fn step(task: &mut dyn Stages, state: &mut State, frame: &[u8], answers: &[u8]) -> bool {
    let input = StepInput { frames: &[(VertexId(0), frame)], answers, ..nothing() };
    let outcome = task.run(input, state, &mut StepOutput::default());
    state.end_step();
    outcome.is_ok()
}

#[test]
fn frames() {
    let bench = Bench::new();
    bench.run(Fuzz::new("frames between tasks").examples([bench.frame(RECORD)]), |frame, state| {
        step(&mut *bench.task(1, &[], state).unwrap(), state, frame, &[])
    });
}

#[test]
fn answers() {
    let bench = Bench::new();
    let memo = bench.memo();
    bench.run(Fuzz::new("lookups' logged answers"), |answers, state| {
        step(&mut *bench.task(1, &memo, state).unwrap(), state, &[], answers)
    });
}

#[test]
fn memos() {
    let bench = Bench::new();
    bench.run(Fuzz::new("stages' memos").examples([bench.memo()]), |memo, state| bench.task(1, memo, state).is_ok());
}

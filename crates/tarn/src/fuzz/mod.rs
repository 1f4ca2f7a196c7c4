//! Any bytes at all, as a frame from another task, as logged answers, and as the meta of a cut.

mod decoder;
mod rows;

use crate::format::Json;
use crate::task::workbench::{Bench, nothing};
use crate::{CallId, Job, Lookup, Service};
use std::collections::BTreeMap;
use std::time::Duration;
use tarn_fuzz::Fuzz;
use tarn_plan::program::{Stages, StepInput, StepOutput};
use tarn_protocol::VertexId;
use tarn_state::State;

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

    fn only_reads(&self, _: &Self::Request) -> bool {
        true
    }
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

    /// The meta of a task that waits for the answers about a frame's records.
    fn meta(&self) -> Vec<u8> {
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
        let mut task = bench.task(1, &[], state).unwrap();
        task.keys_of(VertexId(0), frame, &mut Vec::new());
        step(&mut *task, state, frame, &[])
    });
}

#[test]
fn answers() {
    let bench = Bench::new();
    let meta = bench.meta();
    bench.run(Fuzz::new("lookups' logged answers"), |answers, state| {
        step(&mut *bench.task(1, &meta, state).unwrap(), state, &[], answers)
    });
}

#[test]
fn metas() {
    let bench = Bench::new();
    bench.run(Fuzz::new("stages' metas").examples([bench.meta()]), |meta, state| bench.task(1, meta, state).is_ok());
}

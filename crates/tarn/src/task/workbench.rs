//! For tests that drive one task by hand.

use crate::Job;
use std::sync::Arc;
use tarn_plan::program::{BroadcastCache, Failure, Fetched, Program, Stages, StepInput, StepOutput, TaskSetting};
use tarn_protocol::VertexId;
use tarn_state::{Pool, State};

/// Makes the tasks of a job.
pub struct Bench {
    pub program: Arc<dyn Program>,
    runtime: tokio::runtime::Runtime,
    pool: Pool,
    dir: tempfile::TempDir,
}

impl Bench {
    pub fn of(job: Job) -> Bench {
        Bench {
            program: job.build().unwrap(),
            runtime: tokio::runtime::Builder::new_current_thread().build().unwrap(),
            pool: Pool::new(256 << 20).unwrap(),
            dir: tempfile::tempdir().unwrap(),
        }
    }

    pub fn state(&self) -> State {
        State::create(&self.pool, self.dir.path().join("state"))
    }

    pub fn task(&self, vertex: usize, meta: &[u8], state: &mut State) -> Result<Box<dyn Stages>, Failure> {
        let mut stages = self.unloaded_task(vertex, meta, state)?;
        while !stages.load_slice(state)? {}
        Ok(stages)
    }

    pub fn unloaded_task(&self, vertex: usize, meta: &[u8], state: &mut State) -> Result<Box<dyn Stages>, Failure> {
        let (plan, runtime) = (Arc::new(self.program.plan(1)), self.runtime.handle().clone());
        let setting = TaskSetting {
            plan,
            instance: 0,
            calls: Default::default(),
            vertex: VertexId(vertex),
            index: 0,
            memory_bytes: usize::MAX,
            runtime,
            wake: Arc::new(|| ()),
        };
        let mut stages = self.program.instantiate(setting);
        stages.restore(meta, state).map(|()| stages)
    }

    pub fn broadcast_cache(&self, vertex: usize) -> Option<Box<dyn BroadcastCache>> {
        self.program.broadcast_cache(VertexId(vertex))
    }

    pub fn frame(&self, value: &[u8]) -> Vec<u8> {
        self.frame_from(0, value)
    }

    pub fn frame_from(&self, origin: u64, value: &[u8]) -> Vec<u8> {
        let (mut state, mut output) =
            (self.state(), StepOutput { channels: vec![Vec::new()], ..StepOutput::default() });
        let message = tarn_connectors::Message { timestamp_ms: Some(1), ..tarn_connectors::Message::new(None, value) };
        let input = StepInput {
            messages: &[Fetched { partition: 0, offset: 0, message, is_truncated: false, gap_end: None }],
            origin,
            ..nothing()
        };
        self.task(0, &[], &mut state).unwrap().run(input, &mut state, &mut output).unwrap();
        output.channels.remove(0)
    }
}

pub fn nothing() -> StepInput<'static> {
    StepInput::default()
}

//! Runs a job inside a test: no servers, a clock that the test moves, and crashes on demand.

mod replica;

use crate::format::{Message, RawMessage};
use crate::{Error, Job};
use rand_xoshiro::Xoshiro256PlusPlus;
use rand_xoshiro::rand_core::{RngCore, SeedableRng};
use replica::{Inbox, Replicated};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tarn_connectors::{Written, partition_of};
use tarn_protocol::Topology;
use tarn_runtime::program::{Plan, TaskSetting};
use tarn_state::Pool;

/// The start of 2030.
const CLOCK_START_US: u64 = 1_893_456_000_000_000;
const STATE_MEMORY_BYTES: usize = 4 << 30;
/// How long, by the real clock, [`TestRun::step_until`] keeps trying.
const PATIENCE: Duration = Duration::from_secs(60);

/// All of a job's tasks, each with a standby, on the test's own thread. See the [crate's first page](crate).
///
/// Stages and state are the ones that a worker runs. Lookups call their real services, and time out by the real clock.
pub struct TestRun {
    plan: Arc<Plan>,
    topology: Topology,
    tasks: Vec<Replicated>,
    inboxes: Vec<Inbox>,
    outputs: BTreeMap<String, Vec<RawMessage>>,
    sent_count: u64,
    clock_us: u64,
    seeds: Xoshiro256PlusPlus,
    // These two must outlive the tasks, so they come last.
    _runtime: tokio::runtime::Runtime,
    _dir: tempfile::TempDir,
}

impl TestRun {
    /// Starts `job` with `parallelism` tasks for each part of it that asks for no other number.
    pub fn new(job: Job, parallelism: u32) -> Result<TestRun, Error> {
        if parallelism == 0 {
            return Err("the parallelism is 0; use 1 or more".into());
        }
        let program = job.build()?;
        let plan = Arc::new(program.plan(parallelism));
        let topology = plan.topology();
        let (dir, pool) = (tempfile::tempdir()?, Pool::new(STATE_MEMORY_BYTES)?);
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        runtime.block_on(async { program.warm_up() });

        let mut tasks = Vec::new();
        for task in topology.tasks() {
            let (vertex, index) = topology.locate(task);
            let (plan, runtime) = (plan.clone(), runtime.handle().clone());
            let setting = TaskSetting { plan, instance: 0, vertex, index, runtime, wake: Arc::new(|| ()) };
            let (consumers, dir) = (topology.consumers(task), dir.path().join(task.to_string()));
            tasks.push(Replicated::start(program.clone(), setting, consumers, pool.clone(), dir)?);
        }
        Ok(TestRun {
            inboxes: tasks.iter().map(|_| Inbox::default()).collect(),
            outputs: plan.outputs.iter().map(|stream| (stream.clone(), Vec::new())).collect(),
            sent_count: 0,
            clock_us: CLOCK_START_US,
            seeds: Xoshiro256PlusPlus::seed_from_u64(0),
            plan,
            topology,
            tasks,
            _runtime: runtime,
            _dir: dir,
        })
    }

    /// The job's shape.
    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    /// Adds a message to an input stream. Messages with the same key, or with none, keep their order.
    ///
    /// # Panics
    /// If the job does not read `stream`.
    pub fn send(&mut self, stream: &str, key: Option<&[u8]>, value: &[u8]) {
        assert!(self.plan.inputs().any(|input| input == stream), "the job does not read stream \"{stream}\"");
        let mut first_task = 0;
        for vertex in &self.plan.vertices {
            if vertex.source.as_deref() == Some(stream) {
                let task = first_task + partition_of(key.unwrap_or_default(), vertex.shape.parallelism);
                self.inboxes[task as usize].messages.push((self.sent_count, Message { key, value }.into()));
                self.sent_count += 1;
            }
            first_task += vertex.shape.parallelism;
        }
    }

    /// The clock that the stages see, in microseconds since 1970.
    pub fn now_us(&self) -> u64 {
        self.clock_us
    }

    /// Moves the clock on. Nothing else does.
    pub fn advance(&mut self, time: Duration) {
        self.clock_us += time.as_micros() as u64;
    }

    /// Has each task that has work take one step, from the sources on. So whatever has been sent goes all the way
    /// through, unless it waits for something.
    pub fn step(&mut self) -> Result<(), Error> {
        for (id, task) in self.topology.tasks().zip(&mut self.tasks) {
            let inbox = &mut self.inboxes[id.index()];
            let Some((frames, sink)) = task.step(inbox, self.clock_us, self.seeds.next_u64())? else { continue };
            for (consumer, frame) in frames {
                self.inboxes[consumer.index()].frames.push((self.topology.locate(id).0, frame));
            }
            let mut sink = &sink[..];
            while let Some(Written { stream, message }) = Written::take(&mut sink) {
                self.outputs.get_mut(&self.plan.outputs[usize::from(stream)]).expect("planned").push(message.into());
            }
        }
        Ok(())
    }

    /// Takes steps until `done`, waiting for lookups in between. Gives up after a minute.
    pub fn step_until(&mut self, mut done: impl FnMut(&TestRun) -> bool) -> Result<(), Error> {
        let start = Instant::now();
        while start.elapsed() < PATIENCE {
            self.step()?;
            if done(self) {
                return Ok(());
            }
            std::thread::sleep(Duration::from_millis(1));
        }
        Err(format!("what the test waits for did not happen in {PATIENCE:?}").into())
    }

    /// Refreshes every standby, so that a crash replays only the steps after this. Gives the bytes that it took.
    pub fn cut(&mut self) -> Result<usize, Error> {
        self.tasks.iter_mut().map(Replicated::cut).sum()
    }

    /// Loses every primary. Each standby takes over, replays the steps since the last cut, and goes on.
    ///
    /// It is an error, naming the stage, if the replay's output differs by one byte. That finds a stage which reads a
    /// clock or a random source behind Tarn's back.
    pub fn crash(&mut self) -> Result<(), Error> {
        self.tasks.iter_mut().try_for_each(Replicated::crash)
    }

    /// For each of the plan's vertices, the real time that its stages have taken since the last call or crash.
    pub fn take_busy(&mut self) -> Vec<Duration> {
        let mut busy = vec![Duration::ZERO; self.plan.vertices.len()];
        for (id, task) in self.topology.tasks().zip(&mut self.tasks) {
            busy[self.topology.locate(id).0.0] += task.take_busy();
        }
        busy
    }

    /// How many messages [`take`](Self::take) would give.
    pub fn written(&self, stream: &str) -> usize {
        self.outputs.get(stream).map_or(0, Vec::len)
    }

    /// The messages written to an output stream since the last call.
    ///
    /// # Panics
    /// If the job does not write `stream`.
    pub fn take(&mut self, stream: &str) -> Vec<RawMessage> {
        let output = self.outputs.get_mut(stream);
        std::mem::take(output.unwrap_or_else(|| panic!("the job does not write stream \"{stream}\"")))
    }

    /// Like [`take`](Self::take), but gives only the values, as text.
    pub fn take_text(&mut self, stream: &str) -> Vec<String> {
        self.take(stream).iter().map(|message| String::from_utf8_lossy(&message.value).into_owned()).collect()
    }
}

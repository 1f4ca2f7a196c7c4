//! Runs a job inside a test: no servers, a clock that the test moves, and crashes on demand.

mod inputs;
mod recording;
mod replica;
mod requests;
mod restart;
mod uneven;

pub use requests::Response;

use crate::format::{Draft, Encode, Message, Raw, RawMessage};
use crate::{Error, Job};
use inputs::{Inbox, Partition};
use rand_xoshiro::Xoshiro256PlusPlus;
use rand_xoshiro::rand_core::{RngCore, SeedableRng};
use replica::Replicated;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tarn_connectors::local::packed;
use tarn_connectors::{Written, partition_of};
use tarn_plan::program::{Pace, Plan, Program, Share, TaskSetting};
use tarn_protocol::{TaskId, Topology, Watermark, Watermarks};
use tarn_state::Pool;

/// The start of 2030.
const CLOCK_START_US: u64 = 1_893_456_000_000_000;
const STATE_MEMORY_BYTES: usize = 4 << 30;
/// With faults, each kind strikes one step in this many.
const FAULT_ODDS: u64 = 4;
/// How long, by the real clock, [`TestRun::step_until`] keeps trying.
const PATIENCE: Duration = Duration::from_secs(60);

/// All of a job's tasks, each with a standby, on the test's own thread. See the [crate's first page](crate).
///
/// Stages and state are the ones that a worker runs. Lookups call their real services, and time out by the real clock.
pub struct TestRun {
    plan: Arc<Plan>,
    endpoints: Vec<tarn_plan::endpoint::Served>,
    topology: Topology,
    tasks: Vec<Replicated>,
    inboxes: Vec<Inbox>,
    /// For each task. Only a source's is used.
    partitions: Vec<Partition>,
    /// As the last step left them. Sources go by these.
    watermarks: Watermarks,
    /// For each task, the watermark that it has reported since the last even step.
    reported: Vec<Watermark>,
    input_has_ended: bool,
    is_stopping: bool,
    has_faults: bool,
    timers_max: Option<u32>,
    outputs: BTreeMap<String, Vec<RawMessage>>,
    clock_us: u64,
    seeds: Xoshiro256PlusPlus,
    // These two must outlive the tasks, so they come last.
    _runtime: tokio::runtime::Runtime,
    _dir: tempfile::TempDir,
}

impl TestRun {
    /// Starts `job` with `parallelism` tasks for each part of it that asks for no other number.
    pub fn new(job: Job, parallelism: u32) -> Result<TestRun, Error> {
        TestRun::of(job.build()?, parallelism)
    }

    fn of(program: Arc<dyn Program>, parallelism: u32) -> Result<TestRun, Error> {
        if parallelism == 0 {
            return Err("the parallelism is 0; use 1 or more".into());
        }
        let plan = Arc::new(program.plan(parallelism));
        let topology = plan.topology();
        let (dir, pool) = (tempfile::tempdir()?, Pool::new(STATE_MEMORY_BYTES)?);
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        runtime.block_on(async { program.warm_up() });

        let mut tasks = Vec::new();
        for task in topology.tasks() {
            let (vertex, index) = topology.locate(task);
            let (plan, runtime) = (plan.clone(), runtime.handle().clone());
            let setting = TaskSetting {
                plan,
                instance: 0,
                calls: Default::default(),
                vertex,
                index,
                memory_bytes: usize::MAX,
                runtime,
                wake: Arc::new(|| ()),
            };
            let (consumers, dir) = (topology.consumers(task), dir.path().join(task.to_string()));
            tasks.push(Replicated::start(program.clone(), setting, consumers, pool.clone(), dir)?);
        }
        Ok(TestRun {
            inboxes: tasks.iter().map(|_| Inbox::default()).collect(),
            outputs: plan
                .outputs
                .iter()
                .chain(plan.tables().map(|(_, table)| &table.name))
                .map(|stream| (stream.clone(), Vec::new()))
                .collect(),
            partitions: vec![Partition { next_offset: 0, written_at_us: CLOCK_START_US }; tasks.len()],
            watermarks: Watermarks::default(),
            reported: Vec::new(),
            input_has_ended: false,
            is_stopping: false,
            has_faults: false,
            timers_max: None,
            clock_us: CLOCK_START_US,
            seeds: Xoshiro256PlusPlus::seed_from_u64(0),
            plan,
            endpoints: program.endpoints(),
            topology,
            tasks,
            _runtime: runtime,
            _dir: dir,
        })
    }

    /// Like [`new`](Self::new), but [`step`](Self::step) injects cuts, crashes and rollbacks, as `seed` decides.
    ///
    /// Every step is also replayed at once, and each record that a stage emits and each write to its state is compared.
    /// So a stage that depends on anything but its record, its state and its context is named the first time that it
    /// does. A few records of each step are also run many times over, which finds the order of even a small hash map.
    /// Each replay starts from a fresh standby, which takes time in proportion to all cuts so far.
    ///
    /// ```
    /// # use tarn::{Job, format::Json, testing::TestRun};
    /// let job = Job::new("stamps");
    /// job.source("read", "in", Json).map("stamp", |_: u8, _| std::time::SystemTime::now()).sink("out", Json);
    ///
    /// let mut run = TestRun::with_faults(job, 2, 0)?;
    /// run.send("in", None, b"1");
    /// assert!(run.step().unwrap_err().to_string().contains(r#"stage "stamp""#));
    /// # Ok::<(), tarn::Error>(())
    /// ```
    pub fn with_faults(job: Job, parallelism: u32, seed: u64) -> Result<TestRun, Error> {
        job.graph.borrow_mut().is_scrutinized = true;
        let mut run = TestRun::new(job, parallelism)?;
        (run.has_faults, run.seeds) = (true, Xoshiro256PlusPlus::seed_from_u64(seed));
        Ok(run)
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
        self.send_message(stream, &Message::new(key, value).into());
    }

    /// Like [`send`](Self::send), for a tombstone or a message with headers or a timestamp. One without a timestamp
    /// gets the [clock](Self::now_us)'s time, as it would from a Kafka producer.
    ///
    /// # Panics
    /// If the job does not read `stream`, or a header has the reserved name `tarn`.
    pub fn send_message(&mut self, stream: &str, message: &RawMessage) {
        self.deliver(stream, message, None, None);
    }

    /// Like [`send_message`](Self::send_message), at a partition and an offset of the test's choice. `gap_end` is
    /// [that](tarn_plan::program::Fetched::gap_end) of all the partition's messages in the next step.
    #[doc(hidden)]
    pub fn send_at(&mut self, stream: &str, message: &RawMessage, place: (u32, u64), gap_end: Option<u64>) {
        self.deliver(stream, message, Some(place), gap_end);
    }

    fn deliver(&mut self, stream: &str, message: &RawMessage, place: Option<(u32, u64)>, gap_end: Option<u64>) {
        let (key, mut draft, mut bytes) = (message.key.as_deref(), Draft::default(), Vec::new());
        Raw.encode(message, &mut draft).unwrap_or_else(|error| panic!("{error}"));
        let timestamp_ms = message.timestamp_ms.or(Some(self.clock_us / 1000));
        packed::append(&mut bytes, tarn_connectors::Message { timestamp_ms, ..draft.stored() });
        assert!(self.plan.inputs().any(|input| input == stream), "the job does not read stream \"{stream}\"");
        let mut first_task = 0;
        for vertex in &self.plan.vertices {
            if vertex.source.as_deref() == Some(stream) {
                let of_key = partition_of(key.unwrap_or_default(), vertex.shape.parallelism);
                let task = (first_task + place.map_or(of_key, |(partition, _)| partition)) as usize;
                let offset = place.map_or(self.partitions[task].next_offset, |(_, offset)| offset);
                self.partitions[task] = Partition { next_offset: offset + 1, written_at_us: self.clock_us };
                let inbox = &mut self.inboxes[task];
                if inbox.messages.is_empty() {
                    inbox.sent_us = self.clock_us;
                }
                inbox.messages.push((offset, bytes.clone()));
                inbox.gap_end = inbox.gap_end.max(gap_end);
            }
            first_task += vertex.shape.parallelism;
        }
    }

    /// The clock that the stages see, in microseconds since 1970.
    pub fn now_us(&self) -> u64 {
        self.clock_us
    }

    /// What a stage has [counted](crate::Context::count) under this name, over all its tasks.
    pub fn counter(&self, stage: &str, name: &str) -> u64 {
        let figure = tarn_plan::program::Figure::Counter(stage, name);
        self.tasks.iter().map(|task| task.stages().figures().get(figure)).fold(0, u64::saturating_add)
    }

    /// Takes the watermark to the end of time, so that the next step closes every window.
    pub fn end_input(&mut self) {
        self.input_has_ended = true;
    }

    /// Moves the clock on. Nothing else does.
    pub fn advance(&mut self, time: Duration) {
        self.clock_us += time.as_micros() as u64;
    }

    /// Has each task that has work take one step, from the sources on. So whatever has been sent goes all the way
    /// through, unless it waits for something. While sources are being loaded, or a stage is releasing a great many records
    /// of one key, it takes as many steps as that needs.
    ///
    /// It is an error if a value that is kept or sent comes back from its encoding in a hash order: see [`Data`](crate::Data).
    pub fn step(&mut self) -> Result<(), Error> {
        loop {
            let before = (self.waiting_count(), self.watermarks.clone());
            self.step_once()?;
            let has_loaded = before.0 == 0 || before == (self.waiting_count(), self.watermarks.clone());
            if has_loaded && !self.is_midway() {
                return Ok(());
            }
        }
    }

    fn is_midway(&self) -> bool {
        self.tasks.iter().any(|task| !task.awaits_schema && task.stages().has_due_records())
    }

    /// How many source tasks wait for their turn.
    fn waiting_count(&mut self) -> usize {
        let paces = self.tasks.iter_mut().map(|task| task.pace(&self.watermarks));
        paces.filter(|pace| matches!(pace, Pace::Waiting(_))).count()
    }

    /// Has each task take one step at most.
    #[doc(hidden)]
    pub fn step_once(&mut self) -> Result<(), Error> {
        if self.injects_loss() {
            self.roll_back()?;
        }
        let written = self.step_all()?;
        self.keep_output(&written);
        if self.has_faults {
            self.tasks.iter_mut().try_for_each(Replicated::check_replay)?;
        }
        self.tasks.iter_mut().try_for_each(Replicated::check_repeatable)?;
        if self.injects_fault() {
            self.cut()?;
        }
        if self.injects_loss() {
            self.crash()?;
        }
        Ok(())
    }

    fn keep_output(&mut self, mut written: &[u8]) {
        while let Some(Written { stream, message }) = Written::take(&mut written) {
            self.plan
                .destination(stream)
                .and_then(|name| self.outputs.get_mut(name))
                .expect("planned")
                .push(Message::at(0, 0, message).into());
        }
    }

    fn injects_fault(&mut self) -> bool {
        self.has_faults && self.seeds.next_u64().is_multiple_of(FAULT_ODDS)
    }

    /// A new primary begins its waits anew, by the real clock. So each wait is struck only once, or none would time out.
    fn injects_loss(&mut self) -> bool {
        self.injects_fault() && !self.tasks.iter().any(|task| task.is_waiting_again)
    }

    /// Gives what the sinks wrote.
    fn step_all(&mut self) -> Result<Vec<u8>, Error> {
        let (mut written, mut watermarks) = (Vec::new(), Watermarks::default());
        let input_has_ended = self.input_has_ended && self.waiting_count() == 0;
        for id in self.topology.tasks() {
            let held = self.tell_time(id, &watermarks);
            written.extend(self.step_task(id)?);
            self.inboxes[id.index()].messages.extend(held);
            let has_ended =
                input_has_ended && self.topology.input_count(id) == 0 && !self.inboxes[id.index()].has_records();
            if let Some(watermark) = self.tasks[id.index()].stages().watermark() {
                let ended = Watermark { time_us: u64::MAX, is_idle: false, ..watermark };
                watermarks.add(&self.topology, id, if has_ended { ended } else { watermark });
            }
        }
        self.watermarks = watermarks;
        self.reported.clear();
        Ok(written)
    }

    /// Gives what its sinks wrote.
    fn step_task(&mut self, id: TaskId) -> Result<Vec<u8>, Error> {
        let (task, inbox) = (&mut self.tasks[id.index()], &mut self.inboxes[id.index()]);
        let (frames, sink) =
            task.step(inbox, self.clock_us, self.seeds.next_u64(), self.has_faults)?.unwrap_or_default();
        for (consumer, frame) in frames {
            self.inboxes[consumer.index()].frames.push((self.topology.locate(id).0, frame));
        }
        Ok(sink)
    }

    /// Also takes out of its inbox the messages that it may not read yet.
    fn tell_time(&mut self, id: TaskId, watermarks: &Watermarks) -> Vec<(u64, Vec<u8>)> {
        let Some(event_time) = self.tasks[id.index()].stages().event_time() else { return Vec::new() };
        let inbox = &mut self.inboxes[id.index()];
        inbox.awaits_loading = self.watermarks.loaded().unwrap_or(0) < self.tasks[id.index()].stages().awaited_turn();
        inbox.timers_max = self.timers_max;
        let is_idle = !inbox.has_records() && self.partitions[id.index()].is_idle(self.clock_us, event_time.idle_after);
        let partition = self.topology.locate(id).1;
        let pace = self.tasks[id.index()].pace(&self.watermarks);
        let held = if pace.allows(partition) { Vec::new() } else { std::mem::take(&mut inbox.messages) };
        let is_at_end = event_time.is_loaded_first && held.is_empty();
        inbox.share = (self.topology.input_count(id) == 0).then_some(Share { partition, is_idle, is_at_end });
        let heard =
            watermarks.before(&self.topology, id).map(|it| self.tasks[id.index()].stages().restrain(it, watermarks));
        let news = if let Pace::Waiting(news) = pace { news } else { heard };
        inbox.watermark = news.unwrap_or_default();
        inbox.release_marks =
            if self.is_stopping { Vec::new() } else { self.tasks[id.index()].stages().release_marks(watermarks) };
        if inbox.share.is_some() {
            inbox.watermark.read_us = if event_time.has_read_mark && held.is_empty() { self.clock_us } else { 0 };
            inbox.watermark.backlog = tarn_protocol::Backlog::NONE;
        }
        held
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

    /// Makes a [`cut`](Self::cut), and counts the rows that all tasks' state then has. A test can tell by this that a
    /// job lets go of its state.
    pub fn rows(&mut self) -> Result<u64, Error> {
        self.cut()?;
        Ok(self.tasks.iter().map(Replicated::rows).sum())
    }

    /// The same without the rows that hold timers, whose number depends on where the cuts fell.
    #[doc(hidden)]
    pub fn rows_but_timers(&mut self) -> Result<u64, Error> {
        self.cut()?;
        self.tasks.iter_mut().map(Replicated::rows_but_timers).sum()
    }

    /// Loses every primary. Each standby takes over, replays the steps since the last cut, and goes on.
    ///
    /// It is an error, naming the stage, if the replay's output, state or lookups differ in anything but the order of a
    /// whole hash map or set. That finds a stage which reads a
    /// clock or a random source behind Tarn's back.
    pub fn crash(&mut self) -> Result<(), Error> {
        self.tasks.iter_mut().try_for_each(Replicated::crash)
    }

    /// Takes a step that is never committed, and then loses every copy of every task. They are restored from the last
    /// cut and replay what was committed, as in [`crash`](Self::crash).
    ///
    /// The lost step's input is still there, and the next step takes it afresh, with other random words. Services may
    /// have been called for it.
    pub fn roll_back(&mut self) -> Result<(), Error> {
        let (inboxes, log_lens): (_, Vec<_>) =
            (self.inboxes.clone(), self.tasks.iter().map(Replicated::log_len).collect());
        let watermarks = self.watermarks.clone();
        self.step_all()?;
        (self.inboxes, self.watermarks) = (inboxes, watermarks);
        self.tasks.iter_mut().zip(log_lens).try_for_each(|(task, log_len)| task.roll_back(log_len))
    }

    /// The most rows that any task's last step has used.
    #[doc(hidden)]
    pub fn rows_in_last_step(&self) -> usize {
        self.tasks.iter().map(Replicated::rows_in_last_step).max().unwrap_or(0)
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

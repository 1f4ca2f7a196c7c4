//! One task with a lookup, driven as a worker drives it: with a log, cuts, settling and a lease.

use crate::service::{Answer, Bank, LEASE, Payment, Standing, TIMEOUT, Teller};
use bytes::Bytes;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tarn::format::Json;
use tarn::{Error, Job, Lookup, Outcome};
use tarn_connectors::{Message, Written};
use tarn_plan::program::{CallTerms, Fetched, Lease, Legacy, Program, Stages, StepInput, StepOutput, TaskSetting};
use tarn_protocol::VertexId;
use tarn_state::{Pool, State};

/// A payment as the job has asked for it, and what it was told.
pub type Receipt = (Payment, Outcome<Answer>);

/// A version of the job, in one of its runs.
#[derive(Clone)]
pub struct Code {
    pub name: &'static str,
    pub instance: u64,
    pub terms: CallTerms,
    pub bank: Arc<Mutex<Bank>>,
    pub is_named: bool,
    pub concurrency: usize,
    pub attempts_max: u32,
    pub fee: i64,
    pub reads: bool,
}

impl Code {
    fn program(&self, standing: Arc<Mutex<Standing>>) -> Result<Arc<dyn Program>, Error> {
        let (job, fee, reads) = (Job::new(self.name), self.fee, self.reads);
        let lookup = Lookup::new(Teller(self.bank.clone(), standing)).timeout(TIMEOUT).concurrency(self.concurrency);
        let lookup = lookup.attempts_max(self.attempts_max).backoff(Duration::from_millis(1), TIMEOUT / 10);
        let with_fee =
            move |(account, number, cents): Payment| (account, number, if cents == 0 { 0 } else { cents - fee });
        let ask = move |it: &Payment| (reads || it.2 != 0).then(|| with_fee(*it));
        let finish = move |it, outcome| -> Receipt { (with_fee(it), outcome) };
        let payments = job.source("read", "in", Json).key_by(|it: &Payment| it.0);
        match self.is_named {
            true => payments.lookup_with_id("pay", lookup, |it| it.1, ask, finish),
            false => payments.lookup("pay", lookup, ask, finish),
        }
        .sink("out", Json);
        Ok(job.build()?)
    }
}

/// What a standby or a savepoint has.
#[derive(Clone, Default)]
pub struct Cut {
    changes: Vec<Bytes>,
    meta: Vec<u8>,
}

pub struct Machine {
    pub runtime: tokio::runtime::Runtime,
    pool: Pool,
    dir: tempfile::TempDir,
}

impl Machine {
    pub fn new() -> Result<Machine, Error> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
        Ok(Machine { runtime, pool: Pool::new(1 << 26)?, dir: tempfile::tempdir()? })
    }

    fn new_dir(&self) -> PathBuf {
        self.dir.path().join(fastrand::u64(..).to_string())
    }
}

pub struct Primary {
    pub stages: Box<dyn Stages>,
    state: State,
    program: Arc<dyn Program>,
    lease: Arc<Lease>,
    standing: Arc<Mutex<Standing>>,
}

impl Primary {
    fn unrestored(machine: &Machine, code: &Code, vertex: usize, cut: &Cut) -> Result<Primary, Error> {
        let (standing, lease) = (Standing::new(), Arc::new(Lease::new(LEASE)));
        let (program, mut state) = (code.program(standing.clone())?, State::create(&machine.pool, machine.new_dir()));
        cut.changes.iter().try_for_each(|chunk| state.apply(chunk))?;
        let stages = program.instantiate(TaskSetting {
            plan: Arc::new(program.plan(1)),
            instance: code.instance,
            calls: CallTerms { lease: Some(lease.clone()), ..code.terms.clone() },
            vertex: VertexId(vertex),
            index: 0,
            memory_bytes: usize::MAX,
            runtime: machine.runtime.handle().clone(),
            wake: Arc::new(|| ()),
        });
        Ok(Primary { stages, state, program, lease, standing })
    }

    pub fn restore(machine: &Machine, code: &Code, vertex: usize, cut: &Cut) -> Result<Primary, Error> {
        let mut primary = Primary::unrestored(machine, code, vertex, cut)?;
        primary.stages.restore(&cut.meta, &mut primary.state)?;
        while !primary.stages.load_slice(&mut primary.state)? {}
        primary.state.end_step();
        Ok(primary)
    }

    /// What `code` makes of a savepoint.
    pub fn import(machine: &Machine, code: &Code, savepoint: &Cut) -> Result<Cut, Error> {
        let mut heir = Primary::unrestored(machine, code, 1, savepoint)?;
        let plan = heir.program.plan(1);
        let (hints, heirs, meta) = (&plan.terms.hints, &heir.program.heirs(&plan)?, &savepoint.meta);
        heir.stages
            .adopt(Legacy { version: 0, is_same_code: true, hints, heirs, meta, state: &mut heir.state }, false)?;
        heir.cut(savepoint)
    }

    pub fn cut(&mut self, last: &Cut) -> Result<Cut, Error> {
        let meta = self.stages.cut(&mut self.state)?;
        self.state.end_step();
        Ok(Cut { meta, changes: [last.changes.clone(), self.state.cut(true)].concat() })
    }

    pub fn go_live(&mut self, may_repeat_calls: bool) {
        self.stages.expect_failures(may_repeat_calls);
        self.stages.go_live();
        self.standing.lock().unwrap().is_alone_at = Instant::now() + LEASE + TIMEOUT;
    }

    pub fn hold_lease_for(&self, time: Duration) {
        let end = Instant::now() + time;
        self.standing.lock().unwrap().lease_end = end;
        self.lease.renew(end);
    }

    /// For the source's task.
    pub fn frame_of(&mut self, offset: u64, payment: Payment) -> Result<Vec<u8>, Error> {
        let value = serde_json::to_vec(&payment)?;
        let message = Message { timestamp_ms: Some(1), ..Message::new(None, &value) };
        let input = StepInput {
            messages: &[Fetched { partition: 0, offset, message, is_truncated: false, gap_end: None }],
            ..<_>::default()
        };
        let mut output = StepOutput { channels: vec![Vec::new()], ..<_>::default() };
        self.stages.run(input, &mut self.state, &mut output)?;
        Ok(output.channels.remove(0))
    }

    /// Gives the step's checksum and its output.
    pub fn step(&mut self, frames: &[Vec<u8>], answers: &[u8]) -> Result<(u32, Vec<Receipt>), Error> {
        let (frames, mut output) =
            (Vec::from_iter(frames.iter().map(|it| (VertexId(0), &it[..]))), StepOutput::default());
        let input = StepInput { clock_us: 1 << 50, frames: &frames, answers, ..<_>::default() };
        self.stages.run(input, &mut self.state, &mut output)?;
        self.state.end_step();
        let mut sink = &output.sink[..];
        let receipts =
            std::iter::from_fn(|| Written::take(&mut sink)).map(|it| serde_json::from_slice(it.message.value));
        let receipts = receipts.collect::<Result<_, _>>()?;
        Ok((output.stand_ins.checksum(std::iter::empty(), &output.sink), receipts))
    }
}

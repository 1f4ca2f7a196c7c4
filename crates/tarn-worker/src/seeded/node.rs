//! A worker with no event loop, no links and no coordinator. The rest of it is what ships.

use super::gates::{self, Bucket, Held, Line};
use super::program::OneTask;
use crate::driver::WorkerDriver;
use crate::inbox::Note;
use crate::net::coordinator_client::CoordinatorClient;
use crate::restore::Checkpointed;
use crate::restore::snapshot_copy::Snapshots;
use crate::{Process, event_loop, models, net};
use clap::Parser;
use object_store::memory::InMemory;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tarn_protocol::worker::Event;
use tarn_protocol::{Assignment, Member, Record, Tick, WorkerId};
use tarn_runtime::admission::Store;
use tarn_runtime::clock::Clock;
use tarn_runtime::job::{Instance, Job};
use tarn_runtime::settings::Settings;
use tarn_runtime::threads;
use tarn_state::{Checkpoints, Pool};
use tokio::sync::watch;

/// The rows take over twice this.
const MEMORY_BYTES: usize = 400 << 10;

pub struct Node {
    pub driver: WorkerDriver,
    pub bucket: watch::Sender<Held>,
    pub line: watch::Sender<Line>,
    /// It never answers.
    _control_store: std::net::TcpListener,
}

impl Node {
    pub fn three() -> [Node; 3] {
        // A worker that exits takes the test with it, and only its log says why.
        let _ = tracing_subscriber::fmt().with_max_level(tracing::Level::ERROR).with_writer(std::io::stderr).try_init();
        [1, 2, 3].map(|id| Node::new(id).unwrap())
    }

    fn new(id: u64) -> anyhow::Result<Node> {
        // A worker's threads last as long as the process, and would end that if their folder went. Each seed removes its files.
        let (dir, control_store) = (tempfile::tempdir()?.keep(), std::net::TcpListener::bind("127.0.0.1:0")?);
        let (path, local) = (dir.display(), control_store.local_addr()?);
        // At this rate, a replica that lacks 20 kB starts without them.
        let flags = format!("tarn --dir={path} --checkpoints={path}/unused --local={local} --rebuild-rate=10KiB/s");
        let runtime = threads::runtime("stores")?;
        let _inside = runtime.enter();
        let job = Job::new(Settings::try_parse_from(flags.split(' '))?, Arc::new(OneTask))?;
        job.store_check.confirm(Store::Checkpoints);
        let listen = || tarn_runtime::net::listen(([127, 0, 0, 1], 0).into());
        let (front, back) = (listen()?, listen()?);
        let (name, address) = (format!("worker-{id}"), front.local_addr()?.to_string());
        let me = Member { id: WorkerId(id), host: name.clone(), name, address, ..Member::default() };
        let (models, runtimes) =
            (models::Library::new(&job)?, (runtime.clone(), runtime.clone(), threads::Bulk::new()?));
        let (process, notes) = Process::new(job, me, Clock::start(), dir, models, runtimes)?;
        let process =
            Process { pool: Pool::new(MEMORY_BYTES)?, snapshots: Snapshots::new(u64::MAX), ..process }.share();
        let line = watch::Sender::new(Line { bytes_max: usize::MAX, severed: 0 });
        runtime.spawn(gates::relay(front, back.local_addr()?, line.clone()));
        runtime.spawn(net::listener::serve(process.clone(), back));
        let driver = event_loop::driver(&process, notes, CoordinatorClient::new(&process)?)?;
        Ok(Node { driver, bucket: Default::default(), line, _control_store: control_store })
    }

    pub fn process(&self) -> &Arc<Process> {
        &self.driver.process
    }

    /// Begins another run of the job, whose checkpoints are in `bucket`.
    pub fn enter(&mut self, assignment: &Arc<Assignment>, bucket: &Arc<InMemory>) {
        let process = self.process().clone();
        let _inside = process.stores.enter();
        let checkpoints = Checkpoints::in_store(Bucket(bucket.clone(), self.bucket.clone())).into();
        let instance = Instance { checkpoints, ..process.job.instance_of(assignment).unwrap() };
        process.lending.follow(assignment, &instance.checkpoints);
        (self.driver.instance, self.driver.assignment) = (Some(instance), assignment.clone());
    }

    pub fn hear_of(&mut self, record: &Record) {
        self.process().checkpointed.send_replace(Checkpointed::of(record));
    }

    pub fn open_bucket(&self) {
        self.bucket.send_modify(|held| *held = Held { all: held.all, ..Held::default() });
    }

    /// Does a round's share of the work on state. Gives the checkpoint whose upload has ended, if one has.
    pub fn take_round(&mut self) -> Option<Tick> {
        let mut uploaded = None;
        for note in self.driver.intake.take_notes() {
            let replicas = &mut self.driver.replicas;
            match note {
                Note::Loaded(role, state) if replicas.contains_key(&role) => replicas.get_mut(&role)?.load(*state),
                Note::Followed(role, mark, snapshot) if replicas.contains_key(&role) => {
                    replicas.get_mut(&role)?.follow(mark, snapshot)
                }
                Note::Done(Event::Uploaded(_, cut)) => uploaded = Some(cut),
                Note::Done(Event::ReserveLost(role, cut)) if replicas.contains_key(&role) => {
                    panic!("the reserve of {cut} is lost")
                }
                Note::Halt(role, reason) if replicas.contains_key(&role) => panic!("the job has failed: {reason}"),
                _ => {}
            }
        }
        for replica in self.driver.replicas.values_mut() {
            replica.apply_until(Instant::now() + Duration::from_secs(1));
            while replica.maintain() {}
            replica.take_news_of_joining(Instant::now());
        }
        self.driver.uploads.maintain();
        uploaded
    }
}

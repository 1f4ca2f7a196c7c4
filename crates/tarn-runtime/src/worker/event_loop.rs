//! The worker's main loop. A round takes in what has arrived, lets each task step, and writes each link once.
//!
//! [`pacing`](super::pacing) decides when rounds start, and which tasks and links have their turn.

mod background;
mod pause;

use super::Process;
use super::driver::WorkerDriver;
use super::health::load_meter::Meter;
use super::inbox::Note;
use super::intake::Intake;
use super::metrics::gauges::Gauges;
use super::net::coordinator_client::{CoordinatorClient, ORDERS};
use super::net::links::Links;
use super::net::sent_log_files::Archive;
use super::pacing::attention::Scope;
use super::pacing::{Pacing, Pause};
use super::replica::queries::Queries;
use super::schedule::Scheduler;
use super::schedule::maintenance::Maintenance;
use super::schedule::memory_limit::Headroom;
use crate::admission::upgrade;
use crate::stores::Stores;
use crate::threads::{die, exit};
use anyhow::{Result, ensure};
use std::io::ErrorKind;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};
use tarn_protocol::message::{Message, Order};
use tarn_protocol::worker::Event;
use tarn_protocol::{Record, Time, Worker, WorkerId};

struct EventLoop {
    process: Arc<Process>,
    worker: Worker,
    driver: WorkerDriver,
    meter: Meter,
    maintenance: Maintenance,
    headroom: Headroom,
    queries: Queries,
    /// Whether background work was left over.
    has_chores: bool,
    is_exiting: bool,
    is_dismissed: bool,
}

pub(crate) fn run(
    process: Arc<Process>,
    mut poll: mio::Poll,
    notes: Receiver<Note>,
    coordinators: CoordinatorClient,
) -> Result<()> {
    let driver = WorkerDriver {
        links: Links::new(process.clone(), poll.registry().try_clone()?),
        archive: Archive::start(process.clone())?,
        gauges: Gauges::start(),
        process: process.clone(),
        instance: None,
        assignment: Arc::default(),
        replicas: Default::default(),
        mirrors: Default::default(),
        coordinators,
        uploads: Default::default(),
        intake: Intake::new(notes),
        pacing: Pacing::new(&process.job, Instant::now()),
        scheduler: Scheduler::new(process.pool.slack().clone(), Instant::now()),
        failed_starts: Vec::new(),
        needs_cut: false,
        lacks_room: false,
        is_verifying_stop: false,
    };
    let worker = Worker::new(process.me.id, process.job.config(), process.job.topology.clone());
    let meter = Meter::start();
    let (maintenance, headroom) = (Maintenance::default(), Headroom::new(process.job.settings.memory_bytes));
    let queries = Queries::default();
    let mut event_loop = EventLoop {
        process,
        worker,
        driver,
        meter,
        maintenance,
        headroom,
        queries,
        has_chores: false,
        is_exiting: false,
        is_dismissed: false,
    };
    event_loop.review_leftovers();
    let (mut events, mut messages) = (mio::Events::with_capacity(4096), Vec::new());
    loop {
        match poll.poll(&mut events, Some(Duration::ZERO)) {
            Err(error) if error.kind() != ErrorKind::Interrupted => die(error),
            _ => {}
        }
        let (started, now) = (Instant::now(), event_loop.process.clock.now());
        if events.iter().any(|event| event.token() == ORDERS) {
            event_loop.driver.coordinators.read_orders();
        }
        let (is_called, notes) = (event_loop.process.inbox.start_round(), event_loop.driver.intake.take_notes());
        event_loop.driver.pacing.attention.begin_round(&notes, notes.is_empty() && (is_called || events.is_empty()));
        event_loop.process.activity.note_progress();
        for note in notes {
            event_loop.take(note).unwrap_or_else(|error| die(error));
        }
        for (peer, message) in event_loop.driver.intake.take_kept_messages() {
            event_loop.receive(now, peer, message);
        }
        for event in events.iter().filter(|event| event.token() != ORDERS) {
            event_loop.driver.links.on_ready(event, &mut messages);
            messages.drain(..).for_each(|(peer, message)| event_loop.receive(now, peer, message));
        }
        let pause = event_loop.finish(started, now);
        if event_loop.is_exiting && event_loop.worker.may_exit(now) && !event_loop.driver.uploads.is_keeping() {
            exit("it was asked to");
        }
        if event_loop.is_dismissed && !event_loop.driver.uploads.is_keeping() {
            upgrade::make_way(&event_loop.process.job);
        }
        event_loop.sit_out(pause, poll.registry().as_fd());
    }
}

impl EventLoop {
    fn receive(&mut self, now: Time, peer: WorkerId, message: Message) {
        self.driver.pacing.note_message(peer, &message);
        self.worker.on_message(now, &mut self.driver, peer, message);
    }

    fn take(&mut self, note: Note) -> Result<()> {
        if let Note::Order(Order::Assign(record))
        | Note::Done(Event::OwnerRead(_, record) | Event::ReadAfterSeal(_, record)) = &note
        {
            self.prepare_for(record)?;
        }
        let EventLoop { worker, driver, .. } = self;
        let now = driver.process.clock.now();
        match note {
            Note::Order(Order::Beat(beat)) => {
                driver.pacing.on_beat(beat).into_iter().for_each(|it| worker.on_order(now, driver, Order::Beat(it)));
                self.time_fetches();
            }
            Note::Order(order) => worker.on_order(now, driver, order),
            Note::CoordinatorReset(coordinator) => worker.on_coordinator_reset(coordinator),
            Note::Connected { peer, stream, dialed } => driver.links.on_connected(peer, stream, dialed),
            Note::Loaded(role, state) => {
                if let Some(replica) = driver.replicas.get_mut(&role) {
                    replica.state = Some(*state);
                }
            }
            Note::LedgerScanned(role, pages) => {
                if let Some(replica) = driver.replicas.get_mut(&role) {
                    replica.ledger_pages = Some(pages.into());
                }
            }
            Note::Borrow(borrower) => self.queries.waiting.push(borrower),
            Note::Done(event) => worker.on_event(now, driver, event),
            Note::Halt(role, reason) => worker.halt(role, reason),
            Note::Dismissed => self.is_dismissed = true,
            Note::Leave { then_exit } => {
                worker.leave(now);
                self.is_exiting |= then_exit;
            }
        }
        Ok(())
    }

    /// Readies the stores and the links for a record that the protocol is about to read.
    fn prepare_for(&mut self, record: &Record) -> Result<()> {
        let Process { job, stores, .. } = &*self.process;
        let id = record.assignment.instance;
        ensure!(record.assignment.job == job.description, "another version of the job has taken over");
        let known = self.worker.record();
        let is_same_history =
            if record.version > known.version { record.descends_from(known.claim()) } else { !known.disowns(record) };
        ensure!(
            known.version == 0 || is_same_history,
            "the control store has been restored from a backup, and has lost records that this worker acted on"
        );
        let generation = record.assignment.generation();
        // Whatever got it evicted may have silently cut its connections, and each would take a timeout to show that.
        let is_member = |record: &Record| record.assignment.member(self.process.me.id).is_some();
        let is_evicted = record.version > known.version && is_member(known) && !is_member(record);
        if is_evicted {
            job.control.reconnect();
            job.store_check.doubt();
            self.process.clock.note_absence();
            self.driver.links.close_all();
        }
        if self.driver.instance.as_ref().is_none_or(|old| old.id == id && (is_evicted || old.generation < generation)) {
            let Stores { output, ledger, kafka, .. } =
                self.driver.instance.insert(job.instance_of(&record.assignment)?).stores.clone();
            self.process.output_limits.follow(&self.process, output.clone());
            // If it fails, the first sink here only starts more slowly.
            stores.spawn(async move { output.warm_up().await });
            self.process.ledger.spawn(async move { ledger.keep_warm() });
            if let Some(kafka) = kafka {
                self.driver.coordinators.watch_brokers(&self.process, kafka);
            }
            self.driver.coordinators.watch_stores(&self.process, id)?;
        }
        let is_same = self.driver.instance.as_ref().is_some_and(|instance| instance.id == id);
        ensure!(is_same, "the control store now holds another run of this job");
        if record.assignment.epoch > self.driver.assignment.epoch {
            self.driver.assignment = record.assignment.clone();
            self.driver.pacing.follow(&job.settings, &record.assignment, self.process.me.id);
        }
        self.driver.links.follow(&record.assignment);
        Ok(())
    }

    fn time_fetches(&self) {
        let mut fetch_times = self.driver.pacing.fetch_times();
        if let Some(kafka) = self.driver.instance.as_ref().and_then(|instance| instance.stores.kafka.as_ref()) {
            // It paces a broker's partitions together.
            kafka.set_fetch_times(std::mem::take(&mut fetch_times));
        }
        *self.process.fetch_times.lock() = fetch_times;
    }

    /// Does the round's work. Returns the pause that should follow.
    fn finish(&mut self, started: Instant, heard_until: Time) -> Pause {
        self.tell_of_local_copies();
        let EventLoop { process, worker, driver, .. } = self;
        driver.is_verifying_stop = worker.record().progress.is_verifying_stop();
        let is_recovering = worker.frontier().epoch < worker.record().assignment.epoch;
        let scope = driver.pacing.begin_steps(Instant::now(), process.clock.unix_us(), is_recovering);
        driver.scheduler.begin_round(heard_until, worker);
        let has_more = scope > Scope::Links && worker.poll(process.clock.now(), driver) || driver.intake.has_kept_any();
        driver.pacing.note_backlog(has_more);
        driver.failed_starts.drain(..).for_each(|(primary, reason)| worker.halt(primary, reason));
        let was_in_wave = driver.pacing.is_in_wave();
        let (signals, least) = driver.pacing.end_steps(|| worker.awaits_standbys());
        for signal in signals {
            process.counters.overhead_bytes.add(driver.links.send_to_all(&Message::Signal(signal)));
        }
        let beats = driver.pacing.take_beats();
        let has_ended_wave = was_in_wave && !driver.pacing.is_in_wave() || !beats.is_empty();
        if has_ended_wave {
            beats.into_iter().for_each(|beat| worker.on_order(process.clock.now(), driver, Order::Beat(beat)));
            let has_more = worker.poll(process.clock.now(), driver);
            driver.pacing.note_backlog(has_more);
        }
        let writes = driver.links.flush(least);
        // However long this round has taken, nobody's silence is known of beyond its start.
        if scope >= Scope::Report || has_ended_wave {
            driver.coordinators.report(worker, heard_until, driver.pacing.has_waves());
        }
        process.counters.rounds.add(1);
        let (pause, next_round) =
            (driver.pacing.pause(writes, driver.links.has_unwritten()), driver.pacing.next_round());
        // Every other worker waits for this one until a wave has passed.
        let is_due = driver.pacing.is_time_for_chores(has_ended_wave)
            || is_recovering
            || self.has_chores
            || !self.queries.waiting.is_empty();
        if driver.pacing.is_in_wave() || !is_due {
            return pause;
        }
        self.has_chores = self.do_background_work(started, next_round.min(pause.until));
        if self.has_chores && self.has_pressing_background_work() {
            return Pause::none(started);
        }
        // Spare time is not all for maintenance: the worker's other threads, and other workers, may share the core. And a
        // timer that is overdue belongs to a task that is pushed back, and must not make the loop spin.
        let timer_at = if self.driver.pacing.has_waves() || !self.driver.pacing.is_step_time() {
            None
        } else {
            self.next_timer_at()
        };
        let next_try = self.driver.scheduler.take_next_try().map(|wait| Instant::now() + wait);
        let chores_at = self.has_chores.then_some(next_round).or(next_try);
        self.has_chores = chores_at.is_some();
        let due = timer_at.into_iter().chain(chores_at);
        Pause { until: due.map(|at| at.max(next_round)).fold(pause.until, Instant::min), ..pause }
    }

    fn next_timer_at(&self) -> Option<Instant> {
        let timers = self.driver.replicas.values().filter_map(|replica| replica.startup.running()?.next_timer_us());
        let wait = Duration::from_micros(timers.min()?.saturating_sub(self.process.clock.unix_us()));
        Instant::now().checked_add(wait)
    }
}

//! The worker's main loop. A round takes in what has arrived, lets each task step, and writes each link once.
//!
//! Packets cost far more than bytes. So a round that did any work is not followed by another until the flush interval
//! has passed, unless there is a backlog: at any rate, a link gets at most one write in that time. A large worker
//! also keeps a pacer (`pacing/pacer.rs`).

mod background;
mod pause;

use super::Process;
use super::driver::WorkerDriver;
use super::health::load_meter::Meter;
use super::inbox::Note;
use super::intake::Intake;
use super::metrics::gauges::Gauges;
use super::net::coordinator_client::CoordinatorClient;
use super::net::links::Links;
use super::net::sent_log_files::Archive;
use super::net::urgency::Urgency;
use super::pacing::{Frames, Pacing, Pause};
use super::replica::queries::Queries;
use super::schedule::Scheduler;
use super::schedule::maintenance::Maintenance;
use super::schedule::memory_limit::Headroom;
use anyhow::{Result, ensure};
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};
use tarn_protocol::message::{Message, Order};
use tarn_protocol::worker::Event;
use tarn_protocol::{Record, Time, Worker, WorkerId};
use tarn_runtime::admission::upgrade;
use tarn_runtime::stores::Stores;
use tarn_runtime::threads::{die, exit};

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

/// One that has no role yet.
pub(crate) fn driver(
    process: &Arc<Process>,
    notes: Receiver<Note>,
    coordinators: CoordinatorClient,
) -> Result<WorkerDriver> {
    Ok(WorkerDriver {
        links: Links::new(process.clone(), mio::Poll::new()?),
        archive: Archive::start(process.clone())?,
        gauges: Gauges::start(),
        process: process.clone(),
        instance: None,
        assignment: Arc::default(),
        replicas: Default::default(),
        caches: Default::default(),
        tails: Default::default(),
        coordinators,
        uploads: Default::default(),
        intake: Intake::new(notes),
        pacing: Pacing::new(&process.job, Instant::now()),
        scheduler: Scheduler::new(process.pool.slack().clone(), Instant::now()),
        failed_starts: Vec::new(),
        needs_cut: false,
        lacks_room: false,
        is_polling: false,
        awaits_checkpoint: false,
        is_verifying_stop: false,
    })
}

pub(crate) fn run(process: Arc<Process>, notes: Receiver<Note>, coordinators: CoordinatorClient) -> Result<()> {
    let driver = driver(&process, notes, coordinators)?;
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
    let (mut events, mut messages) = (mio::Events::with_capacity(4096), Vec::new());
    loop {
        let (started, now) = (Instant::now(), event_loop.process.clock.now());
        event_loop.driver.links.take_events(&mut events);
        event_loop.driver.coordinators.read_orders();
        event_loop.process.inbox.start_round();
        event_loop.process.activity.note_progress();
        for note in event_loop.driver.intake.take_notes() {
            event_loop.take(note).unwrap_or_else(|error| die(error));
        }
        for (peer, message) in event_loop.driver.intake.take_kept_messages() {
            event_loop.deliver(now, peer, message);
        }
        for event in &events {
            event_loop.driver.links.on_ready(event, &mut messages);
            messages.drain(..).for_each(|(peer, message)| event_loop.deliver(now, peer, message));
        }
        event_loop.driver.links.reset.drain(..).for_each(|peer| event_loop.worker.on_link_reset(now, peer));
        let pause = event_loop.finish(started, now);
        if event_loop.is_exiting && event_loop.worker.may_exit(now) {
            exit("it was asked to");
        }
        if event_loop.is_dismissed {
            upgrade::make_way(&event_loop.process.job);
        }
        event_loop.sit_out(pause);
    }
}

impl EventLoop {
    fn deliver(&mut self, now: Time, peer: WorkerId, message: Message) {
        if let Message::Record(record) = &message
            && self.worker.takes_from_peer(record)
        {
            self.prepare_for(record).unwrap_or_else(|error| die(error));
        }
        self.worker.on_message(now, &mut self.driver, peer, message);
    }

    fn take(&mut self, note: Note) -> Result<()> {
        if let Note::Order(Order::Assign(record))
        | Note::Done(Event::OwnerRead(_, record) | Event::ReadAfterSeal(_, record)) = &note
        {
            // A standby that has been held up may not have read its primary's last steps, and the record would fence them.
            if record.assignment.takeovers > self.worker.record().assignment.takeovers {
                for (peer, message) in self.driver.intake.take_last_words(&mut self.driver.links, &record.assignment) {
                    self.worker.on_message(self.process.clock.now(), &mut self.driver, peer, message);
                }
            }
            self.prepare_for(record)?;
        }
        let EventLoop { worker, driver, .. } = self;
        let now = driver.process.clock.now();
        match note {
            Note::Order(order) => worker.on_order(now, driver, order),
            Note::CoordinatorReset(coordinator) => worker.on_coordinator_reset(coordinator),
            Note::Connected { peer, stream, dialed } => driver.links.on_connected(peer, stream, dialed),
            Note::Loaded(role, state) => {
                if let Some(replica) = driver.replicas.get_mut(&role) {
                    replica.load(*state);
                    driver.tails.remove(&role.task);
                }
            }
            Note::Followed(standby, mark, snapshot) => {
                if let Some(replica) = driver.replicas.get_mut(&standby) {
                    replica.follow(mark, snapshot);
                }
            }
            Note::LedgerScanned(role, pages) => {
                if let Some(replica) = driver.replicas.get_mut(&role) {
                    replica.ledger_pages = Some(pages.into());
                }
            }
            Note::Borrow(borrower) => self.queries.waiting.push(borrower),
            Note::Visit(visit) => {
                let (intake, links) = (&mut driver.intake, &mut driver.links);
                let answer_pings = std::cell::RefCell::new(|| intake.answer_pings(links, driver.process.me.id));
                visit(worker.record(), &mut driver.replicas, &|| answer_pings.borrow_mut()());
            }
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
            self.process.models.note_eviction(record.assignment.epoch);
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
            let [moves, moves_before] =
                [&record.assignment, &self.driver.assignment].map(|it| (it.takeovers, it.handovers));
            if moves != moves_before {
                *self.process.taken_over_at.lock() = Instant::now();
            }
            self.driver.assignment = record.assignment.clone();
            job.announced.set(&record.assignment);
            self.process.death_notes.follow(&record.assignment);
            let instance = self.driver.instance.as_ref().expect("it has just been compared");
            self.process.lending.follow(&record.assignment, &instance.checkpoints);
        }
        self.driver.links.follow(&record.assignment);
        let mut fetch_interval = self.driver.pacing.resize(self.driver.links.size());
        if let Some(kafka) = self.driver.instance.as_ref().and_then(|instance| instance.stores.kafka.as_ref()) {
            // It paces a broker's partitions together.
            kafka.set_fetch_interval(std::mem::take(&mut fetch_interval));
        }
        *self.process.fetch_interval.lock() = fetch_interval;
        Ok(())
    }

    /// Does the round's work. Returns the pause that should follow.
    fn finish(&mut self, started: Instant, heard_until: Time) -> Pause {
        self.tell_of_local_copies();
        let EventLoop { process, worker, driver, .. } = self;
        let progress = &worker.record().progress;
        driver.awaits_checkpoint = progress.is_stopping() || progress.phase.awaits_checkpoint();
        driver.is_verifying_stop = progress.is_verifying_stop();
        let checkpointed = crate::restore::Checkpointed::of(worker.record());
        process.checkpointed.send_if_modified(|known| std::mem::replace(known, checkpointed) != checkpointed);
        let is_recovering = worker.frontier().epoch < worker.record().assignment.epoch;
        driver.links.final_epoch = worker.frontier().epoch;
        driver.pacing.begin_steps(started, worker.leader_time(heard_until), is_recovering);
        if let Some((next, period)) = driver.pacing.fetch_times()
            && let Some(kafka) = driver.instance.as_ref().and_then(|instance| instance.stores.kafka.as_ref())
        {
            kafka.set_fetch_times(next, period);
        }
        driver.scheduler.begin_round(heard_until, worker);
        process.lease.renew(process.clock.instant(worker.lease_end()));
        driver.is_polling = true;
        let has_more = worker.poll(process.clock.now(), driver) || driver.intake.has_kept_any();
        driver.is_polling = false;
        let round = driver.pacing.end_steps(started, has_more, process.counters.records.get());
        driver.failed_starts.drain(..).for_each(|(primary, reason)| worker.halt(primary, reason));
        let frames = Frames { are_ready: driver.links.has_frames, await_standbys: worker.awaits_standbys() };
        let due = driver.pacing.take_turn_to_write(round, frames);
        let writes = driver.links.flush(due);
        driver.pacing.note_writes(round, due, writes);
        // However long this round has taken, nobody's silence is known of beyond its start.
        driver.coordinators.report(worker, heard_until);
        process.counters.rounds.add(1);
        let (next_round, is_paced) = driver.pacing.next_round(round, writes, self.meter.crowding());
        let is_between_steps = driver.pacing.is_between_steps();
        let due_at = driver.pacing.next_due(round, driver.links.has_unwritten(), driver.links.has_frames);
        // A write that is late misses the other workers' steps.
        let next_round = due_at
            .filter(|_| is_between_steps && driver.pacing.is_in_phase())
            .map_or(next_round, |at| at.min(next_round));
        // Until the period's last write, other workers are waiting for this one.
        let is_due =
            !is_between_steps || due.has(Urgency::LastHop) || self.has_chores || !self.queries.waiting.is_empty();
        let has_more = is_due && self.do_background_work(started, next_round);
        let next_try = self.driver.scheduler.take_next_try();
        let has_loans = || self.driver.replicas.values().any(|replica| replica.loan.is_some());
        self.has_chores = has_more || next_try.is_some() || is_due && has_loans();
        // Spare time is not all for maintenance: the worker's other threads, and other workers, may share the core.
        let at_least_until =
            if is_paced && !(has_more && self.has_pressing_background_work()) { next_round } else { started };
        if round.is_busy || has_more {
            return Pause::until(at_least_until);
        }
        let timers = self
            .driver
            .replicas
            .values()
            .take_while(|_| !is_between_steps)
            .filter_map(|replica| replica.startup.running()?.next_timer_us());
        let until_timer = timers.min().map(|due_us| due_us.saturating_sub(self.process.clock.unix_us()));
        let until_due = until_timer.map(Duration::from_micros).into_iter().chain(next_try).min();
        self.driver.pacing.idle(at_least_until, due_at, until_due)
    }
}

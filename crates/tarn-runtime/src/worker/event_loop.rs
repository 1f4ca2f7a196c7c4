//! The worker's main loop. A round takes in what has arrived, lets each task step, and writes each link once.
//!
//! Packets cost far more than bytes. So a round that did any work is not followed by another until the flush interval
//! has passed, unless there is a backlog: at any rate, a link gets at most one write in that time. A large worker
//! also keeps a [`Pacer`].

use super::Process;
use super::driver::WorkerDriver;
use super::health::load_meter::{Meter, Waits};
use super::inbox::{Note, WAKER};
use super::intake::Intake;
use super::metrics::gauges::Gauges;
use super::net::coordinator_client::CoordinatorClient;
use super::net::links::Links;
use super::net::sent_log_files::Archive;
use super::replica::Replica;
use super::replica::queries::Queries;
use super::schedule::maintenance::Upkeep;
use super::schedule::memory_limit::{Headroom, resident_bytes};
use super::schedule::pacer::Pacer;
use super::task::TaskRunner;
use crate::admission::upgrade;
use crate::net::FromWorker;
use crate::stores::Stores;
use crate::threads::{die, exit};
use anyhow::{Result, ensure};
use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};
use tarn_connectors::certificates::first_expiry_unix_seconds;
use tarn_protocol::message::{LoadReport, Order};
use tarn_protocol::worker::Event;
use tarn_protocol::{Record, Role, Time, Worker};
use tarn_state::State;

/// A round that writes to more links than this is followed by a longer wait, which bounds a worker's packets a second.
const WRITES_PER_FLUSH_INTERVAL: u32 = 10;
/// A round that took no step and wrote to no more links than this, as when it only acknowledged, costs no wait.
const FREE_WRITES: u32 = 2;

struct EventLoop {
    process: Arc<Process>,
    worker: Worker,
    driver: WorkerDriver,
    meter: Meter,
    pacer: Pacer,
    upkeep: Upkeep,
    headroom: Headroom,
    queries: Queries,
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
        first_step_at: None,
        ledger_writes: Vec::new(),
        failed_starts: Vec::new(),
        is_step_time: true,
        has_backlog: false,
        needs_cut: false,
        lacks_room: false,
        stands_still: false,
        is_shutting_down: false,
    };
    let worker = Worker::new(process.me.id, process.job.config(), process.job.topology.clone());
    let (meter, pacer) = (Meter::start(), Pacer::new(Instant::now()));
    let (upkeep, headroom) = (Upkeep::default(), Headroom::new(process.job.settings.memory_bytes));
    let queries = Queries::default();
    let mut rounds = EventLoop {
        process,
        worker,
        driver,
        meter,
        pacer,
        upkeep,
        headroom,
        queries,
        is_exiting: false,
        is_dismissed: false,
    };
    rounds.review_leftovers();
    let (mut events, mut messages, mut wait) = (mio::Events::with_capacity(4096), Vec::new(), Duration::ZERO);
    loop {
        match rounds.meter.wait(wait, || poll.poll(&mut events, Some(wait))) {
            Err(error) if error.kind() != ErrorKind::Interrupted => die(error),
            _ => {}
        }
        let (started, now) = (Instant::now(), rounds.process.clock.now());
        rounds.process.inbox.start_round();
        rounds.process.activity.note_progress();
        for note in rounds.driver.intake.take_notes() {
            rounds.take(note).unwrap_or_else(|error| die(error));
        }
        for (peer, message) in rounds.driver.intake.take_kept_messages() {
            rounds.worker.on_message(now, &mut rounds.driver, peer, message);
        }
        for event in events.iter().filter(|event| event.token() != WAKER) {
            rounds.driver.links.on_ready(event, &mut messages);
            messages
                .drain(..)
                .for_each(|(peer, message)| rounds.worker.on_message(now, &mut rounds.driver, peer, message));
        }
        wait = rounds.finish(started, now);
        if rounds.is_exiting && rounds.worker.may_exit(now) && !rounds.driver.uploads.is_keeping() {
            exit("it was asked to");
        }
        if rounds.is_dismissed && !rounds.driver.uploads.is_keeping() {
            upgrade::make_way(&rounds.process.job);
        }
    }
}

impl EventLoop {
    fn take(&mut self, note: Note) -> Result<()> {
        if let Note::Order(Order::Assign(record)) | Note::Done(Event::OwnerRead(_, record)) = &note {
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
            let Stores { output, kafka, .. } =
                self.driver.instance.insert(job.instance_of(&record.assignment)?).stores.clone();
            // If it fails, the first sink here only starts more slowly.
            stores.spawn(async move { output.warm_up().await });
            if let Some(kafka) = kafka {
                self.driver.coordinators.watch_brokers(&self.process, kafka);
            }
            self.driver.coordinators.watch_stores(&self.process, id)?;
        }
        let is_same = self.driver.instance.as_ref().is_some_and(|instance| instance.id == id);
        ensure!(is_same, "the control store now holds another run of this job");
        if record.assignment.epoch > self.driver.assignment.epoch {
            self.driver.assignment = record.assignment.clone();
        }
        self.driver.links.follow(&record.assignment);
        let (links, primaries) = self.driver.links.size();
        self.pacer.resize(links, primaries, job.settings.flush_interval, job.settings.silence / 16);
        let mut fetch_interval = (self.pacer.period / 2).max(job.settings.flush_interval);
        if let Some(kafka) = self.driver.instance.as_ref().and_then(|instance| instance.stores.kafka.as_ref()) {
            // It paces a broker's partitions together.
            kafka.set_fetch_interval(std::mem::take(&mut fetch_interval));
        }
        *self.process.fetch_interval.lock() = fetch_interval;
        Ok(())
    }

    /// Does the round's work. Returns how long the next may wait for something to happen.
    fn finish(&mut self, started: Instant, heard_until: Time) -> Duration {
        self.tell_of_local_copies();
        let EventLoop { process, worker, driver, pacer, .. } = self;
        driver.stands_still = worker.record().progress.phase.awaits_checkpoint();
        driver.is_shutting_down = worker.record().progress.is_shutting_down();
        driver.is_step_time = pacer.may_step(started);
        let busy = worker.poll(process.clock.now(), driver) | std::mem::take(&mut driver.has_backlog);
        let busy = busy || driver.intake.has_kept_any();
        driver.failed_starts.drain(..).for_each(|(primary, reason)| worker.halt(primary, reason));
        let stepped = driver.first_step_at.take().is_some();
        // A replay steps at any time, and must not keep putting off the live tasks' turn.
        if stepped && driver.is_step_time {
            pacer.on_stepped(started, busy);
        }
        let writes_all = !pacer.has_period() || pacer.take_turn_to_write(started, worker.awaits_standbys());
        let writes = driver.links.flush(writes_all);
        // However long this round has taken, nobody's silence is known of beyond its start.
        driver.coordinators.report(worker, heard_until);
        process.counters.rounds.add(1);
        let settings = &process.job.settings;
        let is_paced = !busy && (stepped || writes > FREE_WRITES || pacer.has_period());
        let writes = if pacer.has_period() { 0 } else { writes };
        let pace = (settings.flush_interval * writes / WRITES_PER_FLUSH_INTERVAL).max(settings.flush_interval);
        // Short rounds would use up whatever the records leave of a shared core, and background work needs that.
        let pace = pace.max(settings.flush_interval.mul_f32(1.0 + self.meter.crowding())).max(pacer.pace);
        let (next_round, longest_wait) = (started + pace.min(settings.silence / 16), settings.silence / 8);
        let has_chores = self.keep_house(started, if busy { started } else { next_round });
        // Spare time is not all for upkeep: the worker's other threads, and other workers, may share the core.
        if is_paced && !self.driver.replicas.values().any(Replica::is_pressing) {
            let pause = next_round.saturating_duration_since(Instant::now());
            self.meter.wait(pause, || std::thread::sleep(pause));
        }
        if busy || has_chores {
            return Duration::ZERO;
        }
        let timers = self.driver.replicas.values().filter_map(|replica| replica.running.as_ref()?.next_timer_us());
        let until_timer = timers.min().map(|due_us| due_us.saturating_sub(self.process.clock.unix_us()));
        // A timer that is overdue belongs to a task that is pushed back, and must not make the loop spin.
        let wait =
            until_timer.map_or(Duration::MAX, Duration::from_micros).max(Duration::from_millis(1)).min(longest_wait);
        wait.min(self.pacer.patience(started, self.driver.links.has_unwritten()))
    }

    /// The work that no record waits for. Returns whether there is more.
    fn keep_house(&mut self, started: Instant, spare_until: Instant) -> bool {
        let EventLoop { process, worker, driver, upkeep, headroom, .. } = self;
        let (worked, memo_of) = (started.elapsed(), |role| worker.applied_memo(role).map(|memo| &memo[..]));
        let lacks_memory = || headroom.is_overdrawn(resident_bytes().unwrap_or(0));
        let has_more = upkeep.run(driver.replicas.values_mut().collect(), worked, spare_until)
            | driver.mirrors.tend(&mut driver.replicas, memo_of, worked, lacks_memory)
            | driver.uploads.maintain(&process.leftovers);
        driver.take_standbys_snapshots();
        let caught_up: Vec<Role> = driver
            .replicas
            .iter_mut()
            .filter_map(|(role, it)| it.take_news_of_joining(started).then_some(*role))
            .collect();
        let uncut_bytes = driver.replicas.values().filter_map(|replica| Some(replica.state.as_ref()?.uncut_bytes()));
        driver.needs_cut = uncut_bytes.sum::<usize>() >= process.job.uncut_bytes_max();
        let stranded_bytes = driver.replicas.values().map(|replica| replica.pending_changes.stranded_bytes()).sum();
        driver.lacks_room = process.disk_space.lacks_room(stranded_bytes);
        caught_up.into_iter().for_each(|role| worker.on_event(process.clock.now(), driver, Event::CaughtUp(role)));
        let backpressure = driver.backpressure();
        driver.gauges.sample(started, worker, &driver.replicas, backpressure);
        if self.meter.elapsed() >= process.job.settings.silence / 2 {
            self.take_readings();
            self.review_leftovers();
            self.process.local.review(&self.worker, &self.process.pool, &self.process.bulk);
        }
        has_more | self.queries.tend(&self.worker, &mut self.driver.replicas)
    }

    /// They may be needed until this worker is a member of a job that has all its standbys, and its own have joined.
    fn review_leftovers(&mut self) {
        let EventLoop { process, worker, driver, .. } = self;
        let record = worker.record();
        let is_whole = record.assignment.member(process.me.id).is_some()
            && record.is_protected(process.job.settings.tolerate as usize)
            && record.assignment.tasks.iter().filter_map(|it| it.seat(process.me.id)).all(|it| it.listed.is_some());
        let tasks = process.leftovers.review(!is_whole && !process.disk_space.is_short());
        worker.on_event(process.clock.now(), driver, Event::Leftovers(tasks));
    }

    fn tell_of_local_copies(&mut self) {
        if let Some(copies) = self.process.local.take_news() {
            self.worker.on_event(self.process.clock.now(), &mut self.driver, Event::LocalCopies(copies));
        }
    }

    fn take_readings(&mut self) {
        let EventLoop { process, worker, driver, meter, headroom, .. } = self;
        let readings = driver.gauges.read(process, worker, &driver.replicas, meter.busy());
        driver.coordinators.mention(FromWorker::Readings(Box::new(readings)));
        process.health.lock().note(process, worker.record());
        process.counters.state_reads.set(process.pool.store_reads());
        process.counters.certificate_expiry_timestamp_seconds.set(first_expiry_unix_seconds().unwrap_or(0));
        meter.excuse_reads(process.pool.take_awaited_reads());
        let primaries = || driver.replicas.values().filter_map(|replica| replica.running.as_ref());
        let timer_bytes: usize = primaries().map(TaskRunner::timer_bytes).sum();
        process.pool.leave_room_for(timer_bytes + headroom.review(resident_bytes().unwrap_or(0)));
        let is_behind = primaries().any(TaskRunner::is_behind);
        let running =
            driver.replicas.iter_mut().filter_map(|(role, replica)| Some((role.task, replica.running.as_mut()?)));
        let mut waits = Waits { sampled_sleep: process.activity.take_sleep(), for_rows: Duration::ZERO };
        let account = |(task, running): (_, &mut TaskRunner)| {
            waits.for_rows += std::mem::take(&mut running.reading);
            (task, std::mem::take(&mut running.stepping))
        };
        let stepping = running.map(account).collect();
        let size = |(role, it): (&Role, &Replica)| Some((role.task, it.primary_bytes()?));
        let sizes = Vec::from_iter(driver.replicas.iter().filter_map(size));
        process.disk_probe.review();
        let disk = process.disk_space.account(process.disk_probe.is_stuck());
        process.counters.primary_bytes.set(sizes.iter().map(|(_, size_bytes)| size_bytes).sum());
        let effort = LoadReport { sizes, ..meter.take(stepping, waits, is_behind) };
        let is_log_behind = driver.archive.is_behind();
        let held = driver.replicas.values_mut().map(|it| it.review_wait(&process.disk_space, is_log_behind)).max();
        let is_member = worker.record().assignment.member(process.me.id).is_some();
        let effort = process.disk_probe.complete(effort, disk, held.unwrap_or(0), is_member);
        driver.coordinators.mention(FromWorker::LoadReport(Box::new(effort)));
        if let Some(tallies) = worker.tallies(process.clock.now()) {
            driver.coordinators.mention(FromWorker::Tallies(tallies));
        }
        driver.links.shrink_now_and_then();
        let states = driver.replicas.values().filter_map(|replica| replica.state.as_ref());
        let (stored_bytes, cached_bytes) =
            states.map(State::stats).fold((0, 0), |sums, it| (sums.0 + it.stored_bytes, sums.1 + it.cached_bytes));
        process.counters.state_disk_bytes.set(stored_bytes);
        process.disk_space.review(process, stored_bytes, cached_bytes);
        process
            .counters
            .standby_lag_bytes
            .set(driver.replicas.values().map(|it| it.pending_changes.complete_bytes()).sum());
        process.counters.copied_bytes.set(process.snapshots.copied_bytes.load(Relaxed));
        process.counters.uploaded_bytes.set(process.uploaded.awaited_bytes.load(Relaxed));
        process.counters.materialized_bytes.set(process.uploaded.background_bytes.load(Relaxed));
        process.counters.chained_parts.set(process.uploaded.chained_parts.load(Relaxed));
        process.counters.state_memory_bytes.set(process.pool.used_bytes() as u64);
        process.counters.sent_log_disk_bytes.set(driver.archive.sizes.disk_bytes.load(Relaxed));
        process.counters.sent_log_disk_frames.set(driver.archive.sizes.disk_frames.load(Relaxed));
    }
}

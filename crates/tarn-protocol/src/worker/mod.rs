//! A worker: it follows the assignment, runs primaries and standbys, and reports for them all.
//!
//! Its driver works in rounds. In each it hands over whatever has arrived, calls [`Worker::poll`], and sends the
//! [`Worker::report`] to the leading coordinator if that [is news](Worker::is_news). It also sends the report to
//! every coordinator once in each [heartbeat interval](Config::heartbeat_interval), and starts a round about that often.
//! If its rounds stand still, it [says so](Report::after_standstill).

mod departure;
mod gate;
mod ledger;
mod local_copies;
mod roles;
mod store_watch;
mod tally;
mod tree;
mod troubles;
mod turns;

pub use crate::driver::{
    Changed, Checkpointing, Commit, Committing, Driver, Event, Logging, Offer, Replication, Scheduling, StepResult,
    Stepping, Waits,
};
pub use crate::replica::{Activity, Backlog, Backpressure};
pub use store_watch::StoreWatch;
pub use tally::Tally;

use crate::background::{Chore, Policy};
use crate::message::{Beat, Body, DiskWait, Message, Order, ProgressReport, Report, Tallies, TaskMessage, ToStandby};
use crate::replica::primary::{Primary, Survey};
use crate::replica::{Cx, Outgoing, Shared};
use crate::{
    Config, CoordinatorId, Halt, Lag, Record, Role, Safeguard, Settling, Stamp, Tick, Time, Topology, TraceEvent,
    Watermarks, WorkerId,
};
use departure::Departure;
use gate::Gate;
use ledger::LedgerWriter;
use roles::{RoleState, Roles};
use std::collections::{BTreeMap, BTreeSet};
use tree::Tree;
use troubles::Troubles;
use turns::Turns;

const MANY_ROLES: usize = 64;

/// One worker's share of the protocol.
pub struct Worker {
    shared: Shared,
    post: Outgoing,
    roles: Roles,
    gate: Gate,
    tree: Tree,
    turns: Turns,
    background: Policy,
    ledger: LedgerWriter,
    /// When the leader last spoke. `None` if it never has, or its connection has been reset since.
    led_at: Option<Time>,
    lease_end: Time,
    /// When its links to other workers were last reset.
    severed_at: BTreeMap<WorkerId, Time>,
    troubles: Troubles,
    swept_at: Time,
    departure: Option<Departure>,
    has_served: bool,
    /// The members that have told it themselves that they are leaving.
    leavers: BTreeSet<WorkerId>,
    /// What the driver said at the last poll.
    archive_needs_cut: bool,
    lacks_files: bool,
    is_reading_checkpoint: bool,
    counts_on: Option<Tick>,
    disk: DiskWait,
    /// How late its primaries are, and the tick that it reported and the time when it measured that.
    lag: Lag,
    lag_measured: (Tick, Time),
}

impl Worker {
    /// A worker that has no roles and has read no assignment.
    pub fn new(me: WorkerId, config: Config, topology: Topology) -> Worker {
        let (record, heard, frontier) = (Record::default(), Tick::ZERO, Tick::ZERO);
        let (watermarks, as_of, clock, lag, settling, local, has_full_logs) = Default::default();
        Worker {
            shared: Shared {
                me,
                config,
                topology,
                record,
                heard,
                frontier,
                peers_frontier: frontier,
                watermarks,
                as_of,
                clock,
                lag,
                settling,
                local,
                has_full_logs,
            },
            post: Outgoing::default(),
            roles: Roles::default(),
            gate: Gate::default(),
            tree: Tree::default(),
            turns: Turns::default(),
            background: Policy::default(),
            ledger: LedgerWriter::default(),
            led_at: None,
            lease_end: Time::ZERO,
            severed_at: BTreeMap::new(),
            troubles: Troubles::default(),
            swept_at: Time::ZERO,
            departure: None,
            has_served: false,
            leavers: BTreeSet::new(),
            archive_needs_cut: false,
            lacks_files: false,
            is_reading_checkpoint: false,
            counts_on: None,
            disk: DiskWait::default(),
            lag: Lag::default(),
            lag_measured: Default::default(),
        }
    }

    /// The latest record that it has read.
    pub fn record(&self) -> &Record {
        &self.shared.record
    }

    /// Steps at or below this tick are final.
    pub fn frontier(&self) -> Tick {
        self.shared.frontier
    }

    /// Rule 14: no attempt at a call that may write starts from this time on.
    pub fn lease_end(&self) -> Time {
        self.lease_end
    }

    /// What the clock that dates inputs reads.
    pub fn stamp(&self, now: Time) -> Stamp {
        self.shared.clock.read(now)
    }

    /// The same to better than a millisecond, once a tick has been heard.
    pub fn leader_time(&self, now: Time) -> Option<std::time::Duration> {
        self.shared.clock.read_finely(now)
    }

    /// How many cores a kind of background work may now take, on all the worker's threads together.
    pub fn share_for(&self, now: Time, chore: Chore) -> f64 {
        let has_primaries = self.roles.0.values().any(|role_state| !matches!(role_state, RoleState::Standby(_)));
        self.background.share(now, &self.shared.config, chore, has_primaries)
    }

    /// What each running primary and each standby holds. It takes time in proportion to that.
    pub fn backlogs(&self) -> impl Iterator<Item = (Role, Backlog)> {
        self.roles.0.values().filter_map(|role_state| match role_state {
            RoleState::Primary(primary) => Some((primary.role, primary.backlog())),
            RoleState::Standby(standby) => Some((standby.role, standby.backlog())),
            RoleState::Appointed(_)
            | RoleState::Restoring(_)
            | RoleState::Surveying(_)
            | RoleState::Stranded(_)
            | RoleState::Halted(..) => None,
        })
    }

    /// What each running primary is doing.
    pub fn activities(&self) -> impl Iterator<Item = (Role, Activity)> {
        self.roles.0.values().filter_map(|role_state| match role_state {
            RoleState::Primary(primary) => Some((primary.role, primary.activity(&self.shared))),
            _ => None,
        })
    }

    /// The meta of the cut that this standby's state is at, once its driver has done all that it was told.
    pub fn applied_meta(&self, standby: Role) -> Option<&bytes::Bytes> {
        let RoleState::Standby(held) = self.roles.0.get(&standby.task)? else { return None };
        held.applied().filter(|_| held.role == standby).map(|cut| &cut.meta)
    }

    /// If this standby has told its driver to apply the last complete cut and nothing later, that cut's meta.
    pub fn complete_meta(&self, standby: Role) -> Option<&bytes::Bytes> {
        let RoleState::Standby(held) = self.roles.0.get(&standby.task)? else { return None };
        let cut = held.applied().filter(|cut| held.role == standby && cut.tick == self.record().progress.cut)?;
        Some(&cut.meta)
    }

    /// If this primary is live, the offsets of its steps since the last complete cut.
    pub fn uncut_steps(&self, primary: Role) -> Option<std::ops::Range<u64>> {
        let RoleState::Primary(held) = self.roles.0.get(&primary.task)? else { return None };
        held.uncut_steps().filter(|_| held.role == primary)
    }

    /// Whether the last [`poll`](Worker::poll) left frames waiting for nothing but a standby's word (rule 2).
    pub fn awaits_standbys(&self) -> bool {
        self.roles
            .0
            .values()
            .any(|role_state| matches!(role_state, RoleState::Primary(primary) if primary.awaits_standbys(&self.shared.config)))
    }

    /// Asks for the job to be stopped, because something that `primary` cannot do without is gone.
    pub fn halt(&mut self, primary: Role, mut reason: Halt) {
        // It goes into the control store's record, and may quote a record of any size.
        const REASON_BYTES_MAX: usize = 8 << 10;
        reason.message.truncate(reason.message.floor_char_boundary(REASON_BYTES_MAX));
        let role_state = self.roles.0.get_mut(&primary.task).filter(|role_state| role_state.role() == primary);
        if let Some(role_state @ (RoleState::Restoring(_) | RoleState::Surveying(_) | RoleState::Primary(_))) =
            role_state
        {
            *role_state = RoleState::Halted(primary, reason);
        }
    }

    /// Takes what its next reports should say of its disk.
    pub fn on_disk_wait(&mut self, disk: DiskWait) {
        self.disk = disk;
    }

    /// Takes the share of its time that it has lately wanted a core and had none. Background work gives way to that.
    pub fn on_processor_loss(&mut self, share: f64) {
        self.background.processor_loss = share;
    }

    /// Whether input is queueing anywhere in the job. Meanwhile the disk should be tried twice in each silence, so that the
    /// leader can tell one slow disk from many.
    pub fn is_job_late(&self) -> bool {
        self.shared.lag.is_late()
    }

    /// Takes an order from a coordinator.
    pub fn on_order(&mut self, now: Time, driver: &mut dyn Driver, order: Order) {
        match order {
            Order::Assign(record) => self.adopt(now, driver, record),
            Order::Beat(beat) => self.on_beat(now, driver, beat),
            Order::Troubles(leader, standing) if leader == self.record().assignment.leader => {
                self.troubles.on_told(now, self.shared.config.silence, &standing)
            }
            Order::Witness(_) | Order::Alone(_) | Order::Troubles(..) => {}
        }
    }

    /// Notes that the connection to a coordinator was reset.
    pub fn on_coordinator_reset(&mut self, coordinator: CoordinatorId) {
        if coordinator == self.shared.record.assignment.leader {
            self.led_at = None;
        }
    }

    /// Notes that the link to another worker was reset.
    pub fn on_link_reset(&mut self, now: Time, peer: WorkerId) {
        self.severed_at.insert(peer, now);
    }

    /// Takes a message from another worker.
    pub fn on_message(&mut self, now: Time, driver: &mut dyn Driver, sender: WorkerId, message: Message) {
        // A message between primaries may only be passing through its sender, so `open` decides what that shows.
        let is_answer = matches!(&message, Message::Task(TaskMessage { body: body @ Body::FromStandby(_), .. }) if body.is_answer());
        self.post.links.heard_from(now, sender, false, is_answer);
        let me = self.shared.me;
        match message {
            Message::Task(task_message) => self.open(now, driver, sender, task_message),
            Message::Ping(path) | Message::Pong(path) if path.to != me => {
                self.post.links.pass_on(now, driver, path.to, message)
            }
            Message::Ping(path) => self.post.links.pong(now, driver, path),
            Message::Pong(path) => self.post.links.heard_from(now, path.from, path.relayed, true),
            Message::Beat(beat) => self.on_beat(now, driver, *beat),
            Message::ProgressReport(epoch, standing) => self.tree.on_standing(sender, epoch, standing),
            Message::Leaving => self.on_leaving(sender),
            Message::AskForRecord => driver.send(sender, Message::Record(Box::new(self.record().clone()))),
            Message::Record(record) if self.takes_from_peer(&record) => {
                // To hear of a leader is not to hear it. Coordinators would take turns to lead for a deaf worker's sake.
                let led_at = self.led_at;
                self.adopt(now, driver, *record);
                self.led_at = led_at;
            }
            Message::Record(_) => {}
        }
    }

    /// Whether it would follow this record if another worker sent it. Only the leader tells of a rollback, which cannot
    /// end without one anyway.
    pub fn takes_from_peer(&self, record: &Record) -> bool {
        let own = self.record();
        own.has_cut() && record.assignment.rollback == own.assignment.rollback && record.descends_from(own.claim())
    }

    /// Takes the end of some slow work.
    pub fn on_event(&mut self, now: Time, driver: &mut dyn Driver, event: Event) {
        if let Event::OwnerRead(_, record) | Event::ReadAfterSeal(_, record) = &event {
            // A primary that is no longer the owner ends here, with its role.
            self.adopt(now, driver, record.clone());
        }
        let (roles, cx) = (&mut self.roles, &mut Cx { now, shared: &self.shared, post: &mut self.post, driver });
        match event {
            Event::InLedger(write) => self.ledger.confirm(write, roles),
            Event::LocalCopies(local) => self.shared.local = local,
            Event::CaughtUp(role) => {
                if let Some(RoleState::Standby(standby)) = roles.0.get_mut(&role.task) {
                    standby.caught_up |= standby.role == role;
                }
            }
            Event::Restored { primary, part, pages } => {
                let Some(role_state) = roles.restoring(primary) else { return };
                let survey = Survey::new(cx, primary, part, pages);
                *role_state = RoleState::after(cx, primary, survey);
            }
            Event::LedgerRead(primary, page, entries) => roles.take_ledger_page(cx, primary, page, entries),
            Event::Inherited { primary, meta } => {
                let Some(role_state) = roles.restoring(primary) else { return };
                *role_state = RoleState::Primary(Box::new(Primary::inherit(cx, primary, meta)));
            }
            Event::Uploaded(role, checkpoint) => {
                let is_own = cx.post.uploads.on_uploaded(role.task, checkpoint);
                if is_own && role.since > checkpoint.epoch {
                    cx.driver.mark(role.task, TraceEvent::UploadedByHeir);
                } else if is_own && !cx.assignment().is_primary(role) {
                    cx.driver.mark(role.task, TraceEvent::UploadedByFormer);
                }
            }
            Event::PartMissing(heir, checkpoint) => cx.post.uploads.on_missing(heir.task, checkpoint),
            Event::ReserveLost(heir, checkpoint) => {
                cx.post.uploads.on_reserve_lost(cx.driver, heir.task, checkpoint);
                roles.inherit_parts(cx);
            }
            Event::Unarchived { primary: role, .. }
            | Event::ReadAfterSeal(role, _)
            | Event::SinkOpened(role, ..)
            | Event::OwnerRead(role, _)
            | Event::Committed(role, ..)
            | Event::CommitFailed(role) => {
                if let Some(primary) = roles.primary(role) {
                    primary.on_event(cx, event);
                }
            }
        }
    }

    /// Lets the primaries whose turn it is take a step, and sends what is ready. Returns whether another round would find work at once.
    pub fn poll(&mut self, now: Time, driver: &mut dyn Driver) -> bool {
        if now >= self.swept_at + self.shared.config.sweep_interval() {
            self.sweep(now, driver);
        }
        self.shared.has_full_logs = self.has_full_logs();
        self.archive_needs_cut = driver.archive_needs_cut();
        (self.lacks_files, self.counts_on) = (driver.lacks_files(), driver.counts_on());
        self.is_reading_checkpoint = self.lacks_files && driver.is_reading_checkpoint();
        let mut busy = false;
        for task in self.turns.start_round(self.roles.0.keys().copied()) {
            if let Some(RoleState::Primary(primary)) = self.roles.0.get_mut(&task) {
                let role = primary.role;
                match self.turns.poll(primary, &mut Cx { now, shared: &self.shared, post: &mut self.post, driver }) {
                    Ok(has_more) => busy |= has_more,
                    Err(reason) => self.halt(role, reason),
                }
            }
            if let Some(RoleState::Standby(standby)) = self.roles.0.get_mut(&task) {
                standby.poll(&mut Cx { now, shared: &self.shared, post: &mut self.post, driver });
            }
            while let Some(task_message) = self.post.local.pop_front() {
                self.open(now, driver, self.shared.me, task_message);
            }
        }
        self.ledger.poll(now, &self.shared, &mut self.roles, driver);
        self.measure_lag(now, driver);
        if self.tree.has_head() {
            self.tree.pass_up(driver, self.standing());
        }
        busy
    }

    /// A change of lag is news, so it is measured when there is a new tick to report anyway, or else once in a sweep.
    fn measure_lag(&mut self, now: Time, driver: &mut dyn Driver) {
        let (Shared { config, heard, .. }, (last_tick, last_at)) = (&self.shared, self.lag_measured);
        // It asks every task's stages, so a worker with many roles measures it no more often than that.
        if self.roles.0.len() > MANY_ROLES && now < last_at + config.sweep_interval() {
            return;
        }
        let tick =
            self.roles.primaries_mut().map(|it| it.reportable_tick(config).unwrap_or_default()).fold(*heard, Tick::min);
        if tick != last_tick || now >= last_at + config.sweep_interval() {
            let cx = &mut Cx { now, shared: &self.shared, post: &mut self.post, driver };
            self.lag =
                self.roles.primaries_mut().map(|primary| primary.measure_lag(cx)).fold(Lag::default(), Lag::worse);
            self.lag_measured = (tick, now);
        }
    }

    /// What the coordinators should know now.
    pub fn report(&self, now: Time) -> Report {
        let Shared { config, record, local, .. } = &self.shared;
        let mut report = Report {
            epoch: record.assignment.epoch,
            leader: record.assignment.leader,
            standing: self.standing(),
            row: self.tree.row_standing(),
            needs_cut: self.has_full_logs(),
            unreachable: self.post.links.unreachable(now, config),
            disk: self.disk,
            lacks_links: self.post.links.has_strangers(),
            orphaned: self.led_at.is_none_or(|at| now >= at + config.silence),
            spare_copies: self.spare_copies(),
            lacks_files: self.lacks_files,
            is_reading_checkpoint: self.is_reading_checkpoint,
            counts_on: self.counts_on,
            is_uploading: record.progress.uploading != Tick::ZERO && self.post.uploads.is_uploading(),
            misses_part: self.post.uploads.misses_part(),
            local: local.clone(),
            misses_leader: self.led_at.is_none_or(|at| now >= at + config.least_silence()),
            leaving: self.departure.is_some(),
            has_served: self.has_served,
            severed: self.severed_at.keys().copied().collect(),
            ..Report::default()
        };
        for (task, role_state) in &self.roles.0 {
            match role_state {
                RoleState::Primary(primary) => {
                    report.has_changes |= primary.has_changes();
                    // A slow disk may still hold frames that a cut has let go, and another cut would not hasten it.
                    report.needs_cut |= self.archive_needs_cut && primary.has_archive() || primary.standby_needs_cut();
                    report.lost_decisions |= primary.has_lost_decisions();
                    report.awaits_frontier |= !record.assignment.grid.tree && primary.awaits_frontier(&self.shared);
                }
                RoleState::Standby(standby) => {
                    let placement = &record.assignment.tasks[task.index()];
                    if placement.seat(self.shared.me).is_some_and(|seat| seat.is_thin || seat.listed.is_none()) {
                        report.counts_on.get_or_insert(record.progress.checkpoint);
                    }
                    let joining = placement.seat(self.shared.me).is_some_and(|seat| seat.listed.is_none());
                    let is_ready =
                        || standby.has_caught_up() && !self.post.links.lacks_fellow(&record.assignment, placement);
                    report.caught_up.extend((joining && is_ready()).then_some(standby.role));
                }
                RoleState::Appointed(_) | RoleState::Restoring(_) | RoleState::Surveying(_) => {}
                RoleState::Stranded(_) => report.lost_decisions = true,
                RoleState::Halted(_, reason) => drop(report.halt.get_or_insert_with(|| reason.clone())),
            }
        }
        report
    }

    /// Its tallies of the job's troubles, if it has any. The leader should be sent them about twice in a silence.
    pub fn tallies(&self, now: Time) -> Option<Tallies> {
        self.troubles.tallies(now, self.shared.config.silence)
    }

    /// Whether the leader should be sent `report` at once, rather than with the next heartbeat, given the `last` one.
    pub fn is_news(&self, last: &Report, report: &Report) -> bool {
        // The head of the row passes the standing on.
        let standing = if self.tree.has_head() { &report.standing } else { &last.standing };
        Report { standing: standing.clone(), disk: report.disk, ..last.clone() } != *report
    }

    /// A standby cannot refuse steps, since no cut could then complete to free the rest. So primaries leave room for them:
    /// standbys are spread evenly, and a worker's hold about f times what its primaries may.
    fn has_full_logs(&self) -> bool {
        let Config { tolerate, limits, .. } = &self.shared.config;
        let of =
            |role_state: &RoleState| if let RoleState::Primary(primary) = role_state { primary.log_bytes() } else { 0 };
        self.roles.0.values().map(of).sum::<usize>() >= limits.logs_bytes / (tolerate + 1)
    }

    fn standing(&self) -> ProgressReport {
        let Shared { record, heard, settling, .. } = &self.shared;
        // The sink that has settled that, and the leader that it told, may both be gone.
        let settling = Settling { awaited: Tick::ZERO, ..*settling };
        let (cut_held, uploaded, rested) = (Tick::MAX, self.post.uploads.finished(record), Tick::MAX);
        let mut standing = ProgressReport {
            tick: *heard,
            cut_held,
            uploaded,
            rested,
            lag: self.lag,
            settling,
            ..ProgressReport::default()
        };
        for role_state in self.roles.0.values() {
            match role_state {
                RoleState::Primary(primary) => primary.lower(&mut standing, &self.shared),
                RoleState::Standby(_) => {}
                _ => standing = standing.lower(ProgressReport::default()),
            }
        }
        if record.progress.has_ended() { ProgressReport::default() } else { standing }
    }

    fn on_beat(&mut self, now: Time, driver: &mut dyn Driver, beat: Beat) {
        let Shared { config, record, heard, frontier, watermarks, as_of, clock, lag, settling, .. } = &mut self.shared;
        // Rule 1. A later epoch's assignment is on its way, since the leader sees this worker's epoch in its reports.
        if (beat.tick.epoch, beat.leader) != (record.assignment.epoch, record.assignment.leader) {
            return;
        }
        self.tree.pass_down(driver, &beat);
        self.led_at = Some(now);
        clock.follow(now, beat.leader, beat.sent);
        if beat.tick >= *heard {
            settling.follow(beat.settling);
        }
        if beat.tick > *heard {
            (*heard, *watermarks, *as_of, *lag) = (beat.tick, beat.watermarks, beat.as_of, beat.lag);
            self.ledger.tick_ends = beat.ends;
            self.background.on_tick(now, beat.tick, beat.lag);
        }
        if beat.frontier > *frontier {
            let age = beat.sent.age_at(clock.read(now)).unwrap_or_default();
            (*frontier, self.lease_end) =
                (beat.frontier, self.lease_end.max((now + config.lease()).saturating_sub(age)));
        }
        let record = Record { version: beat.version, assignment: record.assignment.clone(), progress: beat.progress };
        self.adopt(now, driver, record);
    }

    fn adopt(&mut self, now: Time, driver: &mut dyn Driver, record: Record) {
        if record.version <= self.shared.record.version {
            return;
        }
        self.background.on_record(now, &self.shared.config, &record);
        let old = std::mem::replace(&mut self.shared.record, record).assignment;
        let Shared { record: Record { assignment, progress, .. }, frontier, peers_frontier, watermarks, .. } =
            &mut self.shared;
        if assignment.rollback != old.rollback {
            // Rule 9: what was final but never shown to a reader may now be chosen afresh.
            (*frontier, *peers_frontier, *watermarks) = (Tick::ZERO, Tick::ZERO, Watermarks::default());
        }
        *frontier = progress.cut.max(progress.target.unwrap_or_default()).max(*frontier);
        if assignment.leader != old.leader {
            self.led_at = Some(now);
        }
        let (has_ended, new_epoch) = (progress.has_ended(), assignment.epoch != old.epoch);
        // A worker that slept while the job stopped, changed and changed back still has roles from before.
        let was_reshaped = assignment.reshaped != old.reshaped;
        let cx = &mut Cx { now, shared: &self.shared, post: &mut self.post, driver };
        cx.post.uploads.follow(cx.driver, &cx.shared.record);
        self.has_served |= cx.assignment().member(cx.shared.me).is_some();
        if has_ended || was_reshaped {
            self.roles.retire_all(cx);
        }
        if new_epoch {
            cx.post.links.follow_assignment(cx.assignment(), cx.shared.me);
        }
        if has_ended {
            return;
        }
        if new_epoch {
            self.tree = Tree::new(cx.assignment(), cx.shared.me);
            self.roles.follow_assignment(cx);
            self.ledger.follow_assignment(&mut self.roles);
            self.turns.forget_tasks();
        }
        self.roles.follow_progress(cx);
        if new_epoch {
            self.roles.inherit_parts(cx);
            self.gate
                .release()
                .into_iter()
                .for_each(|(sender, task_message)| self.open(now, driver, sender, task_message));
        }
    }

    fn open(&mut self, now: Time, driver: &mut dyn Driver, sender: WorkerId, task_message: TaskMessage) {
        let Shared { me, config, record: Record { assignment, .. }, .. } = &self.shared;
        if task_message.epoch > assignment.epoch {
            driver.mark(task_message.to, TraceEvent::HeldForEpoch);
            return self.gate.hold(now, sender, task_message);
        }
        let writer_stands = gate::writer_stands(assignment, sender, &task_message) || !config.keeps(Safeguard::Fence);
        if !writer_stands || !gate::reader_stands(assignment, *me, &task_message) {
            return driver.mark(task_message.to, TraceEvent::Fenced);
        }
        if !matches!(task_message.body, Body::ToStandby(_) | Body::FromStandby(_)) {
            let reader = self.post.links.way_to(task_message.to).end;
            if reader != *me {
                driver.mark(task_message.to, TraceEvent::Relayed);
                return driver.relay(reader, task_message);
            }
            let back = self.post.links.way_to(task_message.from);
            self.post.links.heard_from(now, back.end, back.hop != back.end, task_message.body.is_answer());
        }
        let is_premature = config.keeps(Safeguard::StepsInOrder)
            && matches!(&task_message.body, Body::ToStandby(ToStandby::Steps { after, .. }) if !self.roles.hold_logs(after));
        // Both ends stand, so no rollback has voided this frontier.
        self.shared.peers_frontier = self.shared.peers_frontier.max(task_message.frontier);
        let cx = &mut Cx { now, shared: &self.shared, post: &mut self.post, driver };
        match (self.roles.0.get_mut(&task_message.to), task_message.body) {
            (Some(RoleState::Standby(standby)), _) if is_premature => standby.refuse_steps(cx),
            (Some(RoleState::Standby(standby)), Body::ToStandby(message)) => {
                if let Err(reason) = standby.handle(cx, message) {
                    let role = standby.role;
                    self.roles.0.insert(role.task, RoleState::Halted(role, reason.into()));
                }
            }
            (Some(RoleState::Primary(primary)), body) => primary.handle(cx, sender, task_message.from, body),
            // One that is still restoring will speak first when it is done.
            _ => {}
        }
    }

    /// Looks at every timer. Nothing here is on the way of a record unless a message was lost.
    fn sweep(&mut self, now: Time, driver: &mut dyn Driver) {
        if now >= self.swept_at + self.shared.config.silence / 2 {
            self.post.links.forgive_all();
        }
        (self.swept_at, self.post.probes) = (now, 0);
        self.severed_at.retain(|_, at| now < *at + self.shared.config.silence);
        self.tell_of_departure(now, driver);
        if self.record().has_cut()
            && let Some(sender) = self.gate.take_sender_to_ask(now, self.shared.config.probe_neighbour_after())
        {
            driver.send(sender, Message::AskForRecord);
        }
        let cx = &mut Cx { now, shared: &self.shared, post: &mut self.post, driver };
        self.roles.primaries_mut().for_each(|primary| primary.sweep(cx));
        self.post.links.ping(now, driver, &self.shared.record.assignment, self.shared.me);
    }
}

//! The judge is not told of faults. It finds them in the status and in the waits.

use super::apart::Untouched;
use super::delays::Delays;
use super::desk::Desk;
use super::plan::{Plan, Port};
use super::requests::Requests;
use super::storage::{Storage, StorageReport};
use super::usage::Readings;
use crate::clock::{SECOND_US, Span, micros, millis, now_us};
use crate::rig::{Status, Watcher};
use crate::waits::Timeline;
use parking_lot::Mutex;
use serde::Serialize;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

const LOOK_INTERVAL: Duration = Duration::from_millis(25);
/// A large job's status is costly, so a coordinator is left alone for this many times as long as it took to answer.
const REST_FACTOR: u32 = 10;
const SLOT_US: u64 = 100_000;
/// Signs of trouble that are closer together than this are one incident.
const CALM_US: u64 = 2 * SECOND_US;

/// What the leading coordinator has said.
#[derive(Default)]
pub struct Lookout {
    /// Its last status.
    pub status: Status,
    /// How often a worker has dropped out of the status.
    pub evictions: u64,
    pub requests: Requests,
    pub storage: Storage,
    /// Every change in how the job was, and when it was noticed.
    changes: Vec<(u64, Health)>,
    /// From when each checkpoint began until it was seen to be complete. One that began under another leader is from 0.
    checkpoints: Vec<Span>,
}

#[derive(Clone, Default, PartialEq)]
struct Health {
    is_well: bool,
    leader: String,
    evictions: u64,
    takeovers: u64,
    rollbacks: u64,
}

/// A stretch of trouble.
#[derive(Serialize)]
pub struct Incident {
    /// When its first delayed payment was due or, if none was delayed, when the status changed.
    pub at_unix_ms: u64,
    /// The same, from the start of the load.
    pub at_seconds: f64,
    pub worst_wait_ms: f64,
    #[serde(flatten)]
    pub delays: Delays,
    /// For each broker, the payments whose input and output have no replica on it.
    pub apart_from_broker: Vec<Untouched>,
    /// From its start until the status last turned to running and protected.
    pub protected_again_ms: Option<f64>,
    /// From its start until a checkpoint was next complete, and until one was that had begun after its start.
    pub next_checkpoint_ms: Option<f64>,
    pub next_new_checkpoint_ms: Option<f64>,
    pub evictions: u64,
    pub takeovers: u64,
    pub rollbacks: u64,
    pub changed_leader: bool,
    /// Until it was over, or until that new checkpoint if that was later.
    #[serde(flatten)]
    pub storage: StorageReport,
}

/// Asks every coordinator for the status, for good. Spares refuse, and a deposed leader's epoch is behind.
pub fn keep_watch(plan: &Plan, lookout: &Mutex<Lookout>) {
    thread::scope(|scope| {
        for host in &plan.coordinators {
            let watcher = Watcher::new(&[format!("http://{host}:{}", plan.port(Port::Status))]);
            scope.spawn(move || {
                loop {
                    let asked = Instant::now();
                    let rest = watcher.ask().map(|status| lookout.lock().note(status)).map(|()| asked.elapsed());
                    sleep((rest.unwrap_or_default() * REST_FACTOR).clamp(LOOK_INTERVAL, Duration::from_secs(1)));
                }
            });
        }
    });
}

impl Lookout {
    /// For a control, which has no job to be unwell.
    pub fn without_job() -> Lookout {
        let mut lookout = Lookout::default();
        lookout.note(Status { state: "running".to_owned(), protected: true, ..Status::default() });
        lookout
    }

    pub fn is_well(&self) -> bool {
        self.status.is_running() && self.status.protected
    }

    fn note(&mut self, status: Status) {
        if status.epoch < self.status.epoch {
            return;
        }
        self.evictions += self.status.workers.iter().filter(|it| status.worker(&it.name).is_err()).count() as u64;
        self.requests.note(now_us(), &status);
        self.storage.note(now_us(), &status);
        let from_us =
            status.last_checkpoint.and_then(|it| it.duration_ms).map_or(0, |ms| now_us().saturating_sub(ms * 1000));
        self.checkpoints.extend((self.status.checkpoints..status.checkpoints).map(|_| Span::since(from_us)));
        self.status = status;
        let Status { takeovers, rollbacks, .. } = self.status;
        let leader = self.status.leader().map(|leader| leader.name.clone()).unwrap_or_default();
        let health = Health { is_well: self.is_well(), leader, evictions: self.evictions, takeovers, rollbacks };
        if self.changes.last().is_none_or(|(_, last)| *last != health) {
            self.changes.push((now_us(), health));
        }
    }

    fn health_at(&self, moment_us: u64) -> Health {
        self.changes.iter().rfind(|(at_us, _)| *at_us <= moment_us).map(|(_, it)| it.clone()).unwrap_or_default()
    }

    pub fn evictions_during(&self, span: Span) -> u64 {
        self.health_at(span.until_us).evictions - self.health_at(span.from_us).evictions
    }

    pub fn checkpoints_during(&self, span: Span) -> usize {
        self.checkpoints.iter().filter(|it| span.contains(it.until_us)).count()
    }

    /// The share of `span` in which the job was running and protected.
    pub fn protected_share(&self, span: Span) -> f64 {
        let moments_us = (span.from_us..span.until_us).step_by(micros(LOOK_INTERVAL) as usize);
        moments_us.clone().filter(|at_us| self.health_at(*at_us).is_well).count() as f64 / moments_us.count() as f64
    }

    /// The stretches of `run` in which the job was unwell or some payment was long delayed. They do not overlap.
    pub fn disturbances(&self, plan: &Plan, timeline: &Timeline, run: Span) -> Vec<Span> {
        let mut spans = Vec::new();
        for from_us in (run.from_us / SLOT_US..run.until_us / SLOT_US).map(|slot| slot * SLOT_US) {
            let slot = Span { from_us, until_us: from_us + SLOT_US };
            let worst_us = timeline.during(slot).worst_us();
            let has_changed = self.changes.iter().any(|(at_us, _)| slot.contains(*at_us));
            if worst_us >= micros(plan.long_wait) || has_changed || !self.health_at(from_us).is_well {
                let mut span = Span { from_us: from_us.saturating_sub(worst_us), ..slot };
                while let Some(last) = spans.pop_if(|last: &mut Span| span.from_us < last.until_us + CALM_US) {
                    span.from_us = span.from_us.min(last.from_us);
                }
                spans.push(span);
            }
        }
        spans
    }

    pub fn incident(&self, desk: &Desk, readings: &Readings, span: Span, load_from_us: u64) -> Incident {
        let seen = Span { until_us: span.until_us + SECOND_US, ..span };
        let (before, after) = (self.health_at(span.from_us), self.health_at(span.until_us));
        let last_change = self.changes.iter().rfind(|(at_us, _)| span.contains(*at_us));
        let next_us = self.checkpoints.iter().map(|it| it.until_us).find(|until_us| *until_us > span.from_us);
        let next_new_us = self.checkpoints.iter().find(|it| it.from_us > span.from_us).map(|it| it.until_us);
        let aftermath = Span { until_us: next_new_us.unwrap_or(0).max(span.until_us) + SECOND_US, ..span };
        Incident {
            next_checkpoint_ms: next_us.map(|at_us| millis(at_us - span.from_us)),
            next_new_checkpoint_ms: next_new_us.map(|at_us| millis(at_us - span.from_us)),
            storage: self.storage.report(readings, aftermath),
            at_unix_ms: span.from_us / 1000,
            at_seconds: millis(span.from_us.saturating_sub(load_from_us) / 1000),
            worst_wait_ms: millis(desk.timeline.during(seen).worst_us()),
            delays: Delays::of(&desk.by_due_time, span),
            apart_from_broker: desk.apart.during(seen),
            evictions: self.evictions_during(span),
            protected_again_ms: last_change.filter(|_| after.is_well).map(|(at_us, _)| millis(at_us - span.from_us)),
            takeovers: after.takeovers.saturating_sub(before.takeovers),
            rollbacks: after.rollbacks.saturating_sub(before.rollbacks),
            changed_leader: before.leader != after.leader,
        }
    }
}

//! Looks at the engine a few times a second, for what would otherwise be lost with a process or between two questions.

use super::flink::{Interpreter, JOBS_PATH};
use super::quarters::Quarters;
use super::status::Status;
use super::usage::{has_ended, resident_bytes};
use crate::clock::{SECOND_US, Span, now_us};
use crate::transport::agent;
use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

const INTERVAL: Duration = Duration::from_millis(250);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const COUNTERS_LAG_US: u64 = SECOND_US;

/// All that has been noticed about an engine.
#[derive(Clone, Debug, Default)]
pub struct Watch {
    /// The last answer.
    pub status: Status,
    /// When the count of checkpoints was last seen to rise, or the job to start.
    pub checkpoint_us: u64,
    /// The checkpoints that have been seen to complete, oldest first.
    pub completions: Vec<Completion>,
    /// The most that all its processes had resident together.
    pub peak_rss_bytes: u64,
    /// The most that any worker had resident.
    pub peak_worker_rss_bytes: u64,
    /// How often another coordinator has been seen to lead.
    pub leader_changes: u64,
    leader_pid: Option<u32>,
    /// The last counters of every worker process that there has been.
    counters_by_pid: BTreeMap<u32, BTreeMap<String, u64>>,
    pub(super) launcher_pid: Option<u32>,
}

/// A checkpoint that has completed.
#[derive(Clone, Debug)]
pub struct Completion {
    /// From when it began until it was seen to be complete.
    pub span: Span,
    /// The size of all its snapshots.
    pub size_bytes: u64,
    /// What it, and any that were given up since the one before, had to wait for.
    pub uploaded_bytes: u64,
}

impl Watch {
    /// The first complete checkpoint that began after this time.
    pub fn completion_after(&self, time_us: u64) -> Option<&Completion> {
        self.completions.iter().find(|completion| completion.span.from_us > time_us)
    }

    /// Workers' counters lag, so the last checkpoint's figures may rise for a moment after it has completed.
    fn note_completion(&mut self, status: &Status) {
        let Some(last) = &status.last_checkpoint else { return };
        let from_us = last.at_unix_ms * 1000;
        let known =
            self.completions.pop_if(|it| it.span.from_us == from_us && now_us() < it.span.until_us + COUNTERS_LAG_US);
        if self.completions.last().is_some_and(|it| it.span.from_us >= from_us) {
            return;
        }
        let rise =
            |name, of: fn(&Completion) -> u64| self.counter(name).saturating_sub(self.completions.iter().map(of).sum());
        self.completions.push(Completion {
            span: known.map_or(Span { from_us, until_us: now_us() }, |known| known.span),
            size_bytes: last.size_bytes,
            uploaded_bytes: rise("uploaded_bytes", |it| it.uploaded_bytes),
        });
    }

    /// A counter's sum over all workers, living or dead.
    pub fn counter(&self, name: &str) -> u64 {
        self.counters_by_pid.values().filter_map(|counters| counters.get(name)).sum()
    }

    /// How many worker processes there have been.
    pub fn worker_processes(&self) -> usize {
        self.counters_by_pid.len()
    }

    fn note(&mut self, status: &Status) {
        if status.checkpoints > self.status.checkpoints || (self.checkpoint_us == 0 && status.is_running()) {
            self.checkpoint_us = now_us();
        }
        for worker in &status.workers {
            self.counters_by_pid.entry(worker.pid).or_default().extend(worker.counters.clone());
        }
        // A launcher that has no coordinator to ask knows nothing of the counts.
        if !self.is_stale(status) {
            self.note_completion(status);
            self.status = status.clone();
            if let Ok(leader) = status.leader() {
                self.leader_changes +=
                    u64::from(self.leader_pid.replace(leader.pid).is_some_and(|it| it != leader.pid));
            }
        }
    }

    /// A job that stops may have lost its control store, and with it the count of epochs.
    fn is_stale(&self, status: &Status) -> bool {
        status.epoch < self.status.epoch && !status.has_failed() && !self.status.has_failed()
    }

    fn note_memory(&mut self) {
        let workers: Vec<u64> = self.status.workers.iter().map(|worker| resident_bytes(worker.pid)).collect();
        let others = self.status.coordinators.iter().map(|it| it.pid).chain(self.launcher_pid).map(resident_bytes);
        self.peak_rss_bytes = self.peak_rss_bytes.max(workers.iter().copied().chain(others).sum());
        self.peak_worker_rss_bytes = workers.into_iter().fold(self.peak_worker_rss_bytes, u64::max);
    }
}

/// Asks for the status, and keeps a [`Watch`] up to date with every answer.
pub struct Watcher {
    pub watch: Mutex<Watch>,
    urls: Vec<String>,
    /// Which of them answered last.
    favourite: AtomicUsize,
    agent: ureq::Agent,
    /// Only for an engine that is not Tarn.
    interpreter: Option<Interpreter>,
    /// Where each new worker process is put, if anywhere.
    quarters: Option<Quarters>,
}

impl Watcher {
    /// One that asks only when told to.
    pub fn new(urls: &[String]) -> Watcher {
        let (urls, agent) = (urls.iter().map(|url| format!("{url}/status")).collect(), agent(Some(REQUEST_TIMEOUT)));
        Watcher {
            watch: Mutex::default(),
            urls,
            favourite: AtomicUsize::new(0),
            agent,
            interpreter: None,
            quarters: None,
        }
    }

    /// One for the Flink whose JobManager is at `url`.
    pub(super) fn of_flink(url: &str, interpreter: Interpreter) -> Watcher {
        Watcher { urls: vec![format!("{url}{JOBS_PATH}")], interpreter: Some(interpreter), ..Watcher::new(&[]) }
    }

    pub(super) fn confining_to(self, quarters: Option<Quarters>) -> Watcher {
        Watcher { quarters, ..self }
    }

    /// Has it ask a few times a second, until the last reference is dropped.
    pub fn start(self) -> Arc<Watcher> {
        let watcher = Arc::new(self);
        let weak = Arc::downgrade(&watcher);
        thread::spawn(move || {
            while let Some(watcher) = weak.upgrade() {
                _ = watcher.ask();
                watcher.watch.lock().note_memory();
                drop(watcher);
                thread::sleep(INTERVAL);
            }
        });
        watcher
    }

    /// After a failure, the next question goes to the next URL.
    pub fn ask(&self) -> Result<Status> {
        let index = self.favourite.load(Relaxed);
        let answer = self.ask_at(&self.urls[index]);
        answer.inspect_err(|_| {
            _ = self.favourite.compare_exchange(index, (index + 1) % self.urls.len(), Relaxed, Relaxed)
        })
    }

    fn ask_at(&self, url: &str) -> Result<Status> {
        let mut response = self.agent.get(url).call()?;
        let body = response.body_mut().with_config().limit(1 << 30).read_to_string()?;
        ensure!(response.status() == 200, "{url} gave {}: {body}", response.status());
        let status = match &self.interpreter {
            Some(interpreter) => interpreter.interpret(&body),
            None => serde_json::from_str(&body).map_err(Into::into),
        };
        let status = status.with_context(|| format!("{url} gave {body}"))?;
        let mut watch = self.watch.lock();
        ensure!(self.urls.len() == 1 || !watch.is_stale(&status), "{url} has yet to learn that it no longer leads");
        for worker in status.workers.iter().filter(|worker| !watch.counters_by_pid.contains_key(&worker.pid)) {
            if let Some(quarters) = self.quarters.as_ref().filter(|_| !has_ended(worker.pid)) {
                quarters.admit(worker)?;
            }
        }
        watch.note(&status);
        Ok(status)
    }
}

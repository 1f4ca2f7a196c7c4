//! The leader's part in an [edit](tarn_plan::edit): it asks the primaries until each has made it and a checkpoint has it.
//!
//! The leader stores nothing. The first request changes nothing and gets a *ticket*, which names the edit. Whoever leads when
//! the ticket is shown asks the tasks how far they have come, and goes on from there.

use super::admin::{Outcome, done};
use super::meaning;
use crate::{Note, Process, Reply};
use axum::http::StatusCode;
use futures::future::join_all;
use serde::de::DeserializeOwned;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tarn_connectors::partition_of;
use tarn_connectors::retry::persist;
use tarn_plan::edit::{Change, Edit, EditError, EditId, EditRequest, EraseRequest, Errand, Prepared, Standing};
use tarn_protocol::{Member, Record, Role, TaskId, Tick};
use tarn_runtime::continuity::input_check::sort;
use tarn_runtime::continuity::reload;
use tarn_runtime::net::{self, Purpose};
use tarn_runtime::status::Answer;
use tarn_runtime::threads::die;
use tarn_threads::Mutex;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const ASK_INTERVAL: Duration = Duration::from_millis(50);
/// A worker that is paused takes connections and says nothing.
const WORKER_PATIENCE: Duration = Duration::from_secs(3);
/// How long an outcome is kept. After that the tasks' receipts give it again.
const OUTCOME_KEPT: Duration = Duration::from_secs(60);
/// How long one answer waits for a check, and for how long after that the caller may ask again.
const CHECK_PATIENCE: Duration = Duration::from_secs(8);
const CHECK_KEPT: Duration = Duration::from_secs(10);
/// Each task keeps its part of a request in one row.
const REQUEST_BYTES_MAX: usize = 1 << 20;
/// How many keys or disks an answer names.
const NAMED_MAX: usize = 100;

pub(super) type Refusal = (StatusCode, String);

/// By stage, the keys that had anything to change.
pub(super) type Found = BTreeMap<String, BTreeSet<Vec<u8>>>;

#[derive(Default)]
pub(crate) struct Edits {
    /// The latest of each edit that this coordinator is seeing through.
    news: Mutex<BTreeMap<EditId, Outcome>>,
    /// Those whose callers have been told to ask again, and when, by the hash of the request.
    checks: Mutex<BTreeMap<u64, (Instant, JoinHandle<Outcome>)>>,
}

/// One edit on its way.
pub(super) struct Course {
    pub process: Arc<Process>,
    pub id: EditId,
}

/// Says how far the edit with the ticket in `query` has come, and sets it going if it is not.
pub(crate) async fn answer(process: &Arc<Process>, request: EditRequest, query: Option<&str>) -> Outcome {
    let text = serde_json::to_vec(&request).expect("it came as JSON");
    if text.len() > REQUEST_BYTES_MAX {
        let why = format!("the edit has {} bytes, and may have {REQUEST_BYTES_MAX} at most; split it", text.len());
        return Err((StatusCode::PAYLOAD_TOO_LARGE, why));
    }
    let Some(query) = query else { return await_check(process, request, xxh3_64(&text)).await };
    let (ticket, reading) = parse_ticket(query).ok_or_else(unknown_ticket)?;
    // A ticket that is shown with another body must not be told that this one is done.
    let id = EditId { nonce: xxh3_64_with_seed(&text, ticket.nonce), ..ticket };
    let begin = || {
        tokio::spawn(Course { process: process.clone(), id }.see_through(request, reading));
        super::admin::under_way("handing the edit to the tasks")
    };
    process.edits.news.lock().entry(id).or_insert_with(begin).clone()
}

/// A long list of keys takes longer to check than a caller waits for one answer. So the check goes on, and the caller asks again.
async fn await_check(process: &Arc<Process>, request: EditRequest, hash: u64) -> Outcome {
    let (checks, again) = (&process.edits.checks, Some(path_of(&request).to_owned()));
    checks.lock().retain(|_, (asked_at, _)| asked_at.elapsed() < CHECK_KEPT);
    let begun = checks.lock().remove(&hash).map(|(_, checking)| checking);
    let mut checking = begun.unwrap_or_else(|| tokio::spawn(check(process.clone(), request)));
    match timeout(CHECK_PATIENCE, &mut checking).await {
        Ok(outcome) => outcome.unwrap_or_else(|panic| die(panic)),
        Err(_) => {
            checks.lock().insert(hash, (Instant::now(), checking));
            Ok(Answer { done: false, message: "checking the edit".into(), again })
        }
    }
}

/// Gives a ticket, if the edit fits the job.
async fn check(process: Arc<Process>, request: EditRequest) -> Outcome {
    let (request, prepared) = prepare(&process, request).await?;
    let record = process.led.borrow().clone().ok_or_else(deposed)?;
    if record.progress.has_ended() {
        let why = "the job has stopped or failed, so nothing was changed; run it again first";
        return Err((StatusCode::CONFLICT, why.into()));
    }
    let id = EditId { run: run_of(&record), cut: record.progress.cut, nonce: rand::random() };
    let course = Course { process: process.clone(), id };
    let (course, mut prepared) = aside(move || course.check_size(&prepared).map(|()| (course, prepared))).await?;
    // The edit itself changes which keys have state, so the ticket says which reading it was found to mean.
    let reading = match request {
        EditRequest::Set(_) => meaning::of_setting(&process, &prepared[0]).await?,
        EditRequest::Erase(EraseRequest { all_stages, any_kind, .. }) => {
            let doubts_kind = all_stages && !any_kind && meaning::has_several_kinds(&prepared);
            let (course, edits, prepared) = aside(move || {
                if !doubts_kind {
                    prepared.iter_mut().for_each(meaning::keep_doubtful);
                }
                let edits = course.by_task(&prepared);
                (course, edits, prepared)
            })
            .await;
            let found = course.find(&edits).await?;
            aside(move || {
                prepared.iter().try_for_each(|it| meaning::check_erasure(it, &found))?;
                if doubts_kind { meaning::check_kinds(&prepared, &found) } else { Ok(()) }
            })
            .await?;
            0
        }
    };
    let again = Some(format!("{}?ticket={:x}_{}_{:x}_{reading}", path_of(&request), id.run, id.cut, id.nonce));
    Ok(Answer { done: false, message: "the edit fits the job".into(), again })
}

async fn prepare(process: &Arc<Process>, request: EditRequest) -> Result<(EditRequest, Vec<Prepared>), Refusal> {
    let process = process.clone();
    let prepared = aside(move || process.job.program.prepare_edit(&request).map(|prepared| (request, prepared)));
    prepared.await.map_err(|error| match error {
        EditError::Unknown(_) => (StatusCode::NOT_FOUND, error.to_string()),
        EditError::Invalid(_) => (StatusCode::BAD_REQUEST, error.to_string()),
    })
}

/// For work on each of an edit's keys. On the coordinator's one thread, it could take so long that the lead is lost.
pub(super) async fn aside<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(work).await.unwrap_or_else(|panic| die(panic))
}

fn path_of(request: &EditRequest) -> &'static str {
    if let EditRequest::Set(_) = request { "/admin/state/set" } else { "/admin/erase" }
}

fn unknown_ticket() -> Refusal {
    (StatusCode::BAD_REQUEST, "the ticket is not from an earlier answer; leave it out".into())
}

fn parse_ticket(query: &str) -> Option<(EditId, usize)> {
    let [run, cut, nonce, reading] = Vec::from_iter(query.strip_prefix("ticket=")?.split('_'))[..] else { return None };
    let [run, nonce] = [run, nonce].map(|digits| u64::from_str_radix(digits, 16).ok());
    Some((EditId { run: run?, cut: Tick::parse(cut)?, nonce: nonce? }, reading.parse().ok()?))
}

fn run_of(record: &Record) -> u64 {
    xxh3_64_with_seed(&record.assignment.generation().0.to_le_bytes(), record.assignment.instance)
}

fn deposed() -> Refusal {
    (StatusCode::SERVICE_UNAVAILABLE, "this coordinator no longer leads; ask again".into())
}

fn in_doubt(why: &str) -> Refusal {
    let remedy = "so the edit may or may not have been made; look with `tarn state`, and run the command again";
    (StatusCode::CONFLICT, format!("{why}, {remedy}"))
}

/// Says what each stage had, and names the keys that none had, since those may be misspelt. It also names the stages that no key
/// fits, since theirs may have one as a part.
fn describe_erasure(prepared: &[Prepared], found: &Found) -> String {
    let (mut by_outcome, mut given) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
    let (passed_over, prepared): (Vec<_>, Vec<_>) = prepared.iter().partition(|it| it.given.is_empty());
    for Prepared { change: Change { stage, .. }, given: erased, .. } in prepared {
        let (of_stage, mut told) = (found.get(stage), BTreeMap::new());
        for (place, readings) in erased {
            let had = Vec::from_iter(readings.iter().filter(|it| of_stage.is_some_and(|keys| keys.contains(&it.key))));
            given.entry(place).or_insert((&readings[0].json, false)).1 |= !had.is_empty();
            told.extend(
                had.into_iter().chain(of_stage.is_none().then_some(&readings[0])).map(|it| (&it.key, &it.json)),
            );
        }
        let only = told.values().next().filter(|_| told.len() == 1);
        let keys = only.map_or_else(|| format!("{} keys", told.len()), ToString::to_string);
        by_outcome.entry((of_stage.is_none(), keys)).or_default().push(stage);
    }
    let mut news = Vec::from_iter(by_outcome.iter().map(|((had_nothing, keys), stages)| match had_nothing {
        false => format!("erased {keys} from {stages:?}"),
        true => format!("found no state for {keys} in {stages:?}"),
    }));
    let unknown = Vec::from_iter(given.values().filter(|(_, is_found)| !is_found).map(|(shown, _)| shown.to_string()));
    if given.len() > 1 && !unknown.is_empty() {
        news.push(format!("no stage had {}", enumerate(unknown)));
    }
    if !passed_over.is_empty() {
        let stages = Vec::from_iter(passed_over.iter().map(|it| &it.change.stage));
        news.push(format!("it has NOT looked in {stages:?}, whose keys have another type or several parts"));
    }
    news.join("; ")
}

/// `has` says, for each key of each of the edit's changes, whether its stage has anything for it.
fn note_found(found: &mut Found, edit: &Edit, has: Vec<bool>) {
    let mut has = has.into_iter();
    for Change { stage, keys, .. } in &edit.changes {
        for key in keys.iter().filter(|_| has.next() == Some(true)) {
            found.entry(stage.clone()).or_default().insert(key.clone());
        }
    }
}

fn enumerate(mut names: Vec<String>) -> String {
    let more = names.drain(names.len().min(NAMED_MAX)..).count();
    names.extend((more > 0).then(|| format!("and {more} more")));
    names.join(", ")
}

/// Each worker that runs any of `tasks`, with those primaries.
pub(super) fn primaries(record: &Record, tasks: impl Iterator<Item = TaskId>) -> Option<Vec<(&Member, Vec<Role>)>> {
    let mut by_worker = BTreeMap::<_, Vec<Role>>::new();
    for task in tasks {
        let placement = record.assignment.tasks.get(task.index())?;
        by_worker.entry(placement.primary).or_default().push(Role { task, since: placement.incarnation });
    }
    by_worker.into_iter().map(|(worker, roles)| Some((record.assignment.member(worker)?, roles))).collect()
}

impl Course {
    async fn see_through(self, request: EditRequest, reading: usize) {
        let outcome = self.carry_out(request, reading).await;
        if !matches!(outcome, Err((StatusCode::SERVICE_UNAVAILABLE, _))) {
            self.process.edits.news.lock().insert(self.id, outcome);
            sleep(OUTCOME_KEPT).await;
        }
        self.process.edits.news.lock().remove(&self.id);
    }

    async fn carry_out(&self, request: EditRequest, reading: usize) -> Outcome {
        let (request, mut prepared) = prepare(&self.process, request).await?;
        if let (EditRequest::Set(_), [Prepared { change, given, .. }]) = (&request, &mut prepared[..]) {
            let meant = given[0].1.get(reading).ok_or_else(unknown_ticket)?.clone();
            (change.keys, given[0].1) = ([meant.key.clone()].into(), vec![meant]);
        }
        let course = Course { process: self.process.clone(), id: self.id };
        let (edits, prepared) = aside(move || (course.by_task(&prepared), prepared)).await;
        let stages = Vec::from_iter(prepared.iter().filter(|it| !it.given.is_empty()).map(|it| &it.change.stage));
        let record = self.process.led.borrow().clone().ok_or_else(deposed)?;
        let note = || async { reload::note_edit(&self.process.job, &record, &stages).await.map_err(sort) };
        persist("note an edit", note).await.map_err(|why| (StatusCode::CONFLICT, why.message))?;
        let found = self.make(&edits).await?;
        // No key and no value, since nothing erases a log.
        tracing::info!("an operator has edited the state of {stages:?}");
        let EditRequest::Erase(EraseRequest { state_only, wiped, .. }) = request else {
            let Prepared { change: Change { stage, .. }, given, setting_words: (part, value), .. } = &prepared[0];
            let words = format!("{part} of {} in {stage:?} to {value}", given[0].1[0].json);
            let closed = format!("nothing was changed: it cannot set {words}, since the key has no such window open");
            return if found.is_empty() {
                Err((StatusCode::CONFLICT, closed))
            } else {
                done(format!("done: set {words}"))
            };
        };
        let erased = aside(move || describe_erasure(&prepared, &found)).await;
        if state_only {
            return done(format!("done: {erased}; the files keep old rows until an erasure rewrites them"));
        }
        let away = self.purge(&wiped).await?;
        if away.is_empty() {
            return done(format!("done: {erased}; no worker's disk and no checkpoint has an older file"));
        }
        let why = format!(
            "{erased}; no checkpoint has an older file. But these disks are out of reach, and may have some: {}. Start \
             each of those workers again, or wipe its folder and name it with --wiped. Then repeat the erasure",
            enumerate(away.iter().map(ToString::to_string).collect())
        );
        Err((StatusCode::CONFLICT, why))
    }

    fn by_task(&self, prepared: &[Prepared]) -> BTreeMap<TaskId, Edit> {
        let job = &self.process.job;
        let edit_of = |task| {
            let (vertex, index) = job.topology.locate(task);
            let parallelism = job.plan.vertices[vertex.0].shape.parallelism;
            let own_part = |Prepared { is_broadcast, owner_of, change, .. }: &Prepared| {
                let is_own = |key: &&Vec<u8>| *is_broadcast || partition_of(owner_of(key), parallelism) == index;
                let keys = BTreeSet::from_iter(change.keys.iter().filter(is_own).cloned());
                let Change { stage, action, is_erasure, .. } = (!keys.is_empty()).then_some(change)?;
                Some(Change { stage: stage.clone(), keys, action: action.clone(), is_erasure: *is_erasure })
            };
            let changes = Vec::from_iter(prepared.iter().filter(|it| it.vertex == vertex).filter_map(own_part));
            (!changes.is_empty()).then_some((task, Edit { id: self.id, changes }))
        };
        job.topology.tasks().filter_map(edit_of).collect()
    }

    /// Keys are repeated for each stage, so a task's part may be larger than the request.
    fn check_size(&self, prepared: &[Prepared]) -> Result<(), Refusal> {
        let is_too_large = |edit: &Edit| tarn_protocol::wire::encode(edit).len() > net::CONTROL_BYTES_MAX / 2;
        match self.by_task(prepared).values().any(is_too_large) {
            true => Err((StatusCode::PAYLOAD_TOO_LARGE, "the edit is too large for one task; split it".into())),
            false => Ok(()),
        }
    }

    /// What these erasures would find. Like the erasures themselves, it waits out any recovery.
    async fn find(&self, edits: &BTreeMap<TaskId, Edit>) -> Result<Found, Refusal> {
        let (mut left, mut found) = (BTreeSet::from_iter(edits.keys().copied()), Found::new());
        while !left.is_empty() {
            let record = self.next_record().await?;
            for (task, answer) in self.ask_primaries(&record, (&left, edits), Errand::Find).await {
                let Some(has): Option<Result<_, String>> = answer.flatten() else { continue };
                note_found(&mut found, &edits[&task], has.map_err(|why| (StatusCode::INTERNAL_SERVER_ERROR, why))?);
                left.remove(&task);
            }
        }
        Ok(found)
    }

    async fn ask_primaries<T: DeserializeOwned>(
        &self,
        record: &Record,
        (tasks, edits): (&BTreeSet<TaskId>, &BTreeMap<TaskId, Edit>),
        errand: fn(Role, Edit) -> Errand,
    ) -> Vec<(TaskId, Option<T>)> {
        let by_worker = primaries(record, tasks.iter().copied()).unwrap_or_default().into_iter();
        let roles = by_worker.flat_map(|(worker, roles)| roles.into_iter().map(move |role| (worker, role)));
        let ask = async |(worker, role): (&Member, Role)| {
            (role.task, ask(&self.process, worker, errand(role, edits[&role.task].clone())).await)
        };
        join_all(Vec::from_iter(roles).into_iter().map(&ask).collect::<Vec<_>>()).await
    }

    /// Returns once a complete checkpoint has every task's edit.
    async fn make(&self, edits: &BTreeMap<TaskId, Edit>) -> Result<Found, Refusal> {
        let (mut left, mut found) = (BTreeSet::from_iter(edits.keys().copied()), Found::new());
        while !left.is_empty() {
            let (record, mut wanted) = (self.next_record().await?, None);
            for (task, standing) in self.ask_primaries(&record, (&left, edits), Errand::Make).await {
                match standing {
                    None | Some(Standing::Waiting) => {}
                    // The primary that a record names descends from that record's checkpoint, which therefore has this step.
                    Some(Standing::Made(tick, had)) if tick < record.progress.checkpoint => {
                        note_found(&mut found, &edits[&task], had);
                        left.remove(&task);
                    }
                    Some(Standing::Staged(tick) | Standing::Made(tick, _)) => wanted = wanted.max(Some(tick)),
                    Some(Standing::Forgotten) => return Err(in_doubt("a task has had too many edits since this one")),
                }
            }
            if wanted.is_some_and(|tick| tick >= record.progress.checkpoint) {
                self.tell("saving the edit in a checkpoint");
                self.ask_loop(|reply| Note::WantCheckpoint(wanted, reply)).await?;
            }
        }
        Ok(found)
    }

    pub fn tell(&self, news: impl Into<String>) {
        self.process.edits.news.lock().insert(self.id, super::admin::under_way(news));
    }

    /// The record a moment from now, if the edit can still go on.
    pub async fn next_record(&self) -> Result<Record, Refusal> {
        sleep(ASK_INTERVAL).await;
        match self.process.led.borrow().clone().ok_or_else(deposed)? {
            record if record.progress.has_ended() => Err(in_doubt("the job has stopped or failed")),
            record if run_of(&record) != self.id.run => Err(in_doubt("the job has been upgraded or recovered")),
            record => Ok(record),
        }
    }

    pub async fn ask_loop<T>(&self, note: impl FnOnce(Reply<T>) -> Note) -> Result<T, Refusal> {
        let (reply, answer) = oneshot::channel();
        let _ = self.process.notes.send(note(reply)).await;
        answer.await.ok().and_then(Result::ok).ok_or_else(deposed)
    }
}

/// The worker's answer, unless it gives none in time.
pub(super) async fn ask<T: DeserializeOwned>(process: &Process, worker: &Member, errand: Errand) -> Option<T> {
    let exchange = async {
        let mut stream = net::dial(&process.job, &worker.address, Purpose::Edit { to: worker.id }).await?;
        net::write(&mut stream, &errand).await?;
        net::read(&mut stream, net::CONTROL_BYTES_MAX).await
    };
    timeout(WORKER_PATIENCE, exchange).await.ok()?.ok()
}

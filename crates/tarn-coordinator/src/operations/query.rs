//! The leader's part in [queryable state](tarn_plan::query): it finds a worker that can answer, and waits out a recovery.

use crate::Process;
use axum::http::StatusCode;
use futures::future::try_join_all;
use serde_json::value::RawValue;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tarn_connectors::partition_of;
use tarn_connectors::transport::Socket;
use tarn_plan::query::{
    GivenKey, IDLE_TIME_MAX, LIMIT_DEFAULT, LIMIT_MAX, LocateError, Located, Query, Question, Reading, Shown,
    StateAnswer, StateRequest, TaskRole, Unanswered, WorkerAnswer, WorkerQuery,
};
use tarn_protocol::{Member, Record, TaskId, Tick, VertexId, WorkerId};
use tarn_runtime::net::{self, Purpose};
use tokio::time::{Instant, sleep, timeout, timeout_at};

/// Long enough for a takeover, and shorter than clients wait.
const PATIENCE: Duration = Duration::from_secs(10);
/// A worker that is paused takes connections and says nothing.
const GREETING_PATIENCE: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
const IDLE_CONNECTIONS_MAX: usize = 256;
const KEYS_ASKED_MAX: usize = 4096;

type Refusal = (StatusCode, String);

/// What one query leaves for others.
#[derive(Default)]
pub(crate) struct Shared {
    /// The last reading of the control store, and when it began.
    reading: tokio::sync::Mutex<Option<(Instant, Arc<Record>)>>,
    /// Connections to workers, each with the time of its last answer.
    idle: tarn_threads::Mutex<Vec<(WorkerId, Instant, Socket)>>,
}

impl Shared {
    fn take_connection(&self, worker: WorkerId) -> Option<Socket> {
        let mut idle = self.idle.lock();
        idle.retain(|(_, since, _)| since.elapsed() < IDLE_TIME_MAX / 2);
        let place = idle.iter().rposition(|(other, ..)| *other == worker)?;
        Some(idle.remove(place).2)
    }

    async fn exchange(
        &self,
        worker: WorkerId,
        mut stream: Socket,
        query: &WorkerQuery,
    ) -> anyhow::Result<WorkerAnswer> {
        net::write(&mut stream, query).await?;
        let answer = net::read(&mut stream, net::CONTROL_BYTES_MAX).await?;
        let mut idle = self.idle.lock();
        if idle.len() < IDLE_CONNECTIONS_MAX {
            idle.push((worker, Instant::now(), stream));
        }
        Ok(answer)
    }
}

/// A reading of the control store that begins after this call. Queries that wait together share one.
async fn read_record(process: &Process) -> tarn_connectors::Result<Arc<Record>> {
    let asked_at = Instant::now();
    let mut last = process.queries.reading.lock().await;
    if let Some((_, record)) = last.as_ref().filter(|(began_at, _)| *began_at > asked_at) {
        return Ok(record.clone());
    }
    let began_at = Instant::now();
    let record = Arc::new(process.job.read_record().await?);
    *last = Some((began_at, record.clone()));
    Ok(record)
}

pub(crate) async fn answer(process: &Process, request: StateRequest) -> Result<StateAnswer, Refusal> {
    let StateRequest { stage, key, key_type, limit } = request;
    let limit = limit.unwrap_or(LIMIT_DEFAULT);
    if limit > LIMIT_MAX {
        return Err((StatusCode::BAD_REQUEST, format!("the limit is {limit}, and may be {LIMIT_MAX} at most")));
    }
    let located = process.job.program.locate(&stage, GivenKey { key: &key, key_type: key_type.as_deref() });
    let Located { vertex, mut readings } = located.map_err(|error| match error {
        LocateError::Stage { .. } => (StatusCode::NOT_FOUND, error.to_string()),
        LocateError::Key(reason) => (StatusCode::BAD_REQUEST, reason),
    })?;
    let in_doubt = readings.len() > 1;
    let found = keys_with_state(process, vertex, &stage, readings.iter().filter(|_| in_doubt)).await?;
    readings.sort_by_key(|it| (!found.contains(&it.key), !found.contains(&it.key) && !it.is_plain));
    let Reading { key, json, key_type, .. } = readings.remove(0);
    readings.retain(|it| found.contains(&it.key));
    let task = task_of(process, vertex, &key);
    let Reply { shown, cut, worker, role } =
        put(process, task, Question::Show(Query { stage: stage.clone(), key, limit })).await?;
    Ok(StateAnswer {
        stage,
        key: json,
        key_type: in_doubt.then_some(key_type),
        also: readings,
        state: RawValue::from_string(shown.json).map_err(failure)?,
        truncated: shown.is_truncated,
        cut: cut.to_string(),
        task: process.job.topology.locate(task).1,
        worker,
        role,
    })
}

/// Those of `readings` for which a queryable stage has anything to show.
pub(super) async fn keys_with_state(
    process: &Process,
    vertex: VertexId,
    stage: &str,
    readings: impl IntoIterator<Item = &Reading>,
) -> Result<BTreeSet<Vec<u8>>, Refusal> {
    let mut by_task = BTreeMap::<_, Vec<_>>::new();
    readings
        .into_iter()
        .for_each(|it| by_task.entry(task_of(process, vertex, &it.key)).or_default().push(it.key.clone()));
    let ask = async |(task, mut left): (TaskId, Vec<Vec<u8>>)| {
        let mut found = Vec::new();
        while !left.is_empty() {
            let (stage, keys) = (stage.to_owned(), left[..left.len().min(KEYS_ASKED_MAX)].to_vec());
            let reply = put(process, task, Question::WhichHaveState { stage, keys }).await?;
            let have: Vec<bool> = serde_json::from_str(&reply.shown.json).map_err(failure)?;
            found
                .extend(left.drain(..have.len().min(left.len())).zip(have).filter_map(|(key, has)| has.then_some(key)));
        }
        Ok::<_, Refusal>(found)
    };
    Ok(try_join_all(by_task.into_iter().map(&ask)).await?.into_iter().flatten().collect())
}

fn task_of(Process { job, .. }: &Process, vertex: VertexId, key: &[u8]) -> TaskId {
    let index = partition_of(key, job.plan.vertices[vertex.0].shape.parallelism);
    job.topology.tasks_of(vertex).nth(index as usize).expect("each key has a task")
}

/// A worker's answer, and who gave it.
struct Reply {
    shown: Shown,
    cut: Tick,
    worker: String,
    role: TaskRole,
}

async fn put(process: &Process, task: TaskId, question: Question) -> Result<Reply, Refusal> {
    let (deadline, mut obstacle) = (Instant::now() + PATIENCE, String::new());
    for attempt in (0..).take_while(|_| Instant::now() < deadline) {
        // Only the control store knows whether another leader has shown a later cut by now.
        let record = match timeout_at(deadline, read_record(process)).await {
            Ok(Ok(record)) => record,
            Err(_) if attempt > 0 => break,
            Ok(Err(_)) | Err(_) => {
                obstacle = "the control store does not answer, so this coordinator may have been replaced".to_owned();
                sleep(RETRY_INTERVAL).await;
                continue;
            }
        };
        if record.assignment.leader != process.me.id {
            return Err((StatusCode::SERVICE_UNAVAILABLE, "this coordinator no longer leads; ask again".into()));
        }
        if record.progress.has_ended() {
            let why = "the job has stopped or failed, so no worker holds its state; run it again first";
            return Err((StatusCode::CONFLICT, why.into()));
        }
        obstacle = match holder(&record, task, attempt) {
            None => "the job is starting or rolling back".to_owned(),
            Some((member, role)) => {
                let asked = WorkerQuery { task, least_cut: record.progress.cut, question: question.clone() };
                match timeout_at(deadline, ask(process, member, asked)).await {
                    Ok(Ok(Ok((shown, cut)))) => return Ok(Reply { shown, cut, worker: member.name.clone(), role }),
                    Ok(Ok(Err(Unanswered::Failed(why)))) => return Err(failure(why)),
                    Ok(Ok(Err(why))) => format!("{} was asked, but {why}", member.name),
                    Err(_) if attempt > 0 => obstacle,
                    Ok(Err(_)) | Err(_) => format!("{} does not answer", member.name),
                }
            }
        };
        sleep(RETRY_INTERVAL).await;
    }
    Err((StatusCode::SERVICE_UNAVAILABLE, format!("the key's state was not to be had within {PATIENCE:?}: {obstacle}")))
}

fn failure(why: impl ToString) -> Refusal {
    (StatusCode::INTERNAL_SERVER_ERROR, why.to_string())
}

/// Whom to ask: each whole standby that could take over, in turn, and the primary only if there is none.
fn holder(record: &Record, task: TaskId, attempt: usize) -> Option<(&Member, TaskRole)> {
    let is_settled = record.has_cut() && record.progress.phase.has_own_state();
    let placement = record.assignment.tasks.get(task.index()).filter(|_| is_settled)?;
    let standbys: Vec<WorkerId> =
        placement.promotable(record.progress.cut).filter(|seat| !seat.is_thin).map(|seat| seat.worker).collect();
    let (worker, role) = match attempt.checked_rem(standbys.len()) {
        Some(turn) => (standbys[turn], TaskRole::Standby),
        None => (placement.primary, TaskRole::Primary),
    };
    Some((record.assignment.member(worker)?, role))
}

/// Gives up as soon as the worker is no longer a member, as when it has been paused.
async fn ask(process: &Process, member: &Member, query: WorkerQuery) -> anyhow::Result<WorkerAnswer> {
    let exchange = async {
        // A kept connection has no greeting to show that it still works, so it gets no longer than one would.
        if let Some(stream) = process.queries.take_connection(member.id)
            && let Ok(Ok(answer)) =
                timeout(GREETING_PATIENCE, process.queries.exchange(member.id, stream, &query)).await
        {
            return Ok(answer);
        }
        let dial = net::dial(&process.job, &member.address, Purpose::Query { to: member.id });
        process.queries.exchange(member.id, timeout(GREETING_PATIENCE, dial).await??, &query).await
    };
    let mut led = process.led.subscribe();
    let is_gone =
        |led: &Option<Record>| led.as_ref().is_none_or(|record| record.assignment.member(member.id).is_none());
    tokio::select! {
        answer = exchange => answer,
        () = async { _ = led.wait_for(is_gone).await } => anyhow::bail!("it has left the job"),
    }
}

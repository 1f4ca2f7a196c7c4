//! A worker's part in [queryable state](tarn_plan::query).
//!
//! The event loop never reads rows for a query, and never runs the job's code for one. It *lends* a task's state to
//! another thread, and meanwhile treats the task as it does one whose state is still being copied: a standby applies
//! nothing, and a primary takes no step. The loop may take the state back at any moment, and then the query starts again.

use super::Replica;
use crate::Process;
use crate::inbox::Note;
use bytes::Bytes;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tarn_connectors::transport::Socket;
use tarn_plan::program::Failure;
use tarn_plan::query::{IDLE_TIME_MAX, Query, Question, RowReader, Shown, Unanswered, WorkerAnswer, WorkerQuery};
use tarn_plan::task_meta::TaskMeta;
use tarn_protocol::{Role, TaskId, Tick, Worker};
use tarn_runtime::net;
use tarn_runtime::threads::die;
use tarn_state::State;
use tarn_threads::Mutex;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;

/// A standby that applied nothing for longer would make a takeover noticeably slower.
const LOAN_TIME_MAX: Duration = Duration::from_millis(400);
/// How long a query waits for its turn, and for a standby to have applied the last cut.
const READY_PATIENCE: Duration = Duration::from_secs(1);
const ANSWER_BYTES_MAX: usize = net::CONTROL_BYTES_MAX / 2;
/// Each takes a thread.
static TURNS: Semaphore = Semaphore::const_new(4);

/// A task's state while queries read it. The lock is never held while the disk or the job's code works.
type Lent = Arc<Mutex<Option<State>>>;

/// The event loop's end of a loan.
pub(crate) struct Loan {
    state: Lent,
    since: Instant,
}

impl Loan {
    pub fn end(self) -> Option<State> {
        self.state.lock().take()
    }

    fn is_over(&self) -> bool {
        Arc::strong_count(&self.state) == 1 || self.since.elapsed() >= LOAN_TIME_MAX
    }
}

/// A query's wish to borrow a task's state.
pub(crate) struct Borrower {
    task: TaskId,
    least_cut: Tick,
    reply: oneshot::Sender<(Borrowed, oneshot::Receiver<Tick>)>,
}

struct Borrowed {
    state: Lent,
    meta: Bytes,
}

/// What a primary has lent may be shown only once a complete cut includes all the steps that it had taken.
struct Embargo {
    primary: Role,
    step_count: u64,
    lift: oneshot::Sender<Tick>,
}

/// The event loop's side of all queries.
#[derive(Default)]
pub(crate) struct Queries {
    pub waiting: Vec<Borrower>,
    embargoes: Vec<Embargo>,
}

impl Queries {
    /// Call it at the end of each round, so that a task has a whole round between two loans. Returns whether a state
    /// has come back.
    pub fn tend(&mut self, worker: &Worker, replicas: &mut BTreeMap<Role, Replica>) -> bool {
        if !self.waiting.is_empty() {
            self.waiting.retain(|borrower| !borrower.reply.is_closed());
            replicas.iter_mut().for_each(|(role, replica)| self.lend(worker, *role, replica));
        }
        for embargo in std::mem::take(&mut self.embargoes) {
            match worker.uncut_steps(embargo.primary).filter(|_| !embargo.lift.is_closed()) {
                Some(uncut) if uncut.start >= embargo.step_count => _ = embargo.lift.send(worker.record().progress.cut),
                Some(_) => self.embargoes.push(embargo),
                None => {}
            }
        }
        let overdue = replicas.values_mut().filter(|replica| replica.loan.as_ref().is_some_and(Loan::is_over));
        overdue.map(Replica::end_loan).count() > 0
    }

    fn lend(&mut self, worker: &Worker, role: Role, replica: &mut Replica) {
        let cut = worker.record().progress.cut;
        let is_served = |borrower: &Borrower| borrower.task == role.task && borrower.least_cut <= cut;
        if !replica.is_up_to_date() || !self.waiting.iter().any(is_served) {
            return;
        }
        let uncut = worker.uncut_steps(role);
        let meta = match replica.at_work().filter(|_| uncut.is_some()) {
            // If this fails so will the next cut, which stops the job and says why.
            Some((running, state)) => running.meta(state).ok(),
            None => worker.complete_meta(role).cloned(),
        };
        let Some(meta) = meta else { return };
        let state = Arc::new(Mutex::new(replica.state.take()));
        for borrower in self.waiting.extract_if(.., |borrower| is_served(borrower)) {
            let (lift, as_of) = oneshot::channel();
            match &uncut {
                Some(uncut) => self.embargoes.push(Embargo { primary: role, step_count: uncut.end, lift }),
                None => _ = lift.send(cut),
            }
            let _ = borrower.reply.send((Borrowed { state: state.clone(), meta: meta.clone() }, as_of));
        }
        replica.loan = Some(Loan { state, since: Instant::now() });
    }
}

/// Answers the queries that a connection brings, one at a time.
pub(crate) async fn serve(process: Arc<Process>, mut stream: Socket) -> anyhow::Result<()> {
    let patience = 3 * READY_PATIENCE + process.job.settings.cut_interval;
    while let Ok(Ok(query)) = timeout(IDLE_TIME_MAX, net::read(&mut stream, net::CONTROL_BYTES_MAX)).await {
        let answer = timeout(patience, answer(process.clone(), query)).await.unwrap_or(Err(Unanswered::NotReady));
        net::write(&mut stream, &answer).await?;
    }
    Ok(())
}

async fn answer(process: Arc<Process>, WorkerQuery { task, least_cut, question }: WorkerQuery) -> WorkerAnswer {
    let borrow = async {
        let (turn, (reply, lent)) = (TURNS.acquire().await.ok()?, oneshot::channel());
        process.inbox.offer(Note::Borrow(Borrower { task, least_cut, reply }));
        Some((turn, lent.await.ok()?))
    };
    let (turn, (borrowed, as_of)) = timeout(READY_PATIENCE, borrow).await.ok().flatten().ok_or(Unanswered::NotReady)?;
    let reading = tokio::task::spawn_blocking(move || {
        let shown = borrowed.answer(&process, question);
        process.inbox.wake();
        drop(turn);
        shown
    });
    let shown = reading.await.unwrap_or_else(|panic| die(panic))?;
    Ok((shown, as_of.await.map_err(|_| Unanswered::NotReady)?))
}

impl Borrowed {
    fn answer(mut self, process: &Process, question: Question) -> Result<Shown, Unanswered> {
        let meta: TaskMeta = postcard::from_bytes(&self.meta).map_err(|error| Unanswered::Failed(error.to_string()))?;
        let shown = match question {
            Question::Show(query) => process.job.program.show(&query, &meta.stages, &mut self),
            Question::WhichHaveState { stage, keys } => self.find_state(process, &meta.stages, &stage, keys),
        };
        match shown {
            Ok(shown) if shown.json.len() <= ANSWER_BYTES_MAX => Ok(shown),
            Ok(shown) => Err(Unanswered::Failed(format!(
                "this key's state is {} bytes as JSON, and at most {ANSWER_BYTES_MAX} can be shown; ask with a lower limit",
                shown.json.len()
            ))),
            Err(Failure::State(tarn_state::Error::Abandoned)) => Err(Unanswered::Interrupted),
            Err(failure) => Err(Unanswered::Failed(failure.to_string())),
        }
    }

    /// A key has state if showing it would read any row.
    fn find_state(
        &mut self,
        process: &Process,
        meta: &[u8],
        stage: &str,
        keys: Vec<Vec<u8>>,
    ) -> Result<Shown, Failure> {
        let (began_at, mut found) = (Instant::now(), Vec::new());
        for key in keys {
            let mut rows = Glance { rows: self, has_found: false };
            let shown = process.job.program.show(&Query { stage: stage.to_owned(), key, limit: 1 }, meta, &mut rows);
            // A stage that cannot show a key must not keep it from being erased.
            if let Err(failure @ Failure::State(_)) = shown {
                return Err(failure);
            }
            found.push(rows.has_found);
            if began_at.elapsed() >= LOAN_TIME_MAX / 4 {
                break;
            }
        }
        Ok(Shown { json: serde_json::Value::from(found).to_string(), is_truncated: false })
    }
}

/// Notes whether there is any row, and gives none, so that nothing is decoded.
struct Glance<'a> {
    rows: &'a mut Borrowed,
    has_found: bool,
}

impl RowReader for Glance<'_> {
    fn get(&mut self, key: &[u8], slot: u8) -> tarn_state::Result<Option<Vec<u8>>> {
        self.has_found = self.has_found || self.rows.get(key, slot)?.is_some();
        Ok(None)
    }
}

impl RowReader for Borrowed {
    fn get(&mut self, key: &[u8], slot: u8) -> tarn_state::Result<Option<Vec<u8>>> {
        let peek = self.state.lock().as_ref().ok_or(tarn_state::Error::Abandoned)?.peek(key);
        let value = peek.value(slot).map(|value| value.map(<[u8]>::to_vec));
        // Once the loop has its state back, the disk may have a later version of the row.
        if self.state.lock().is_some() { value } else { Err(tarn_state::Error::Abandoned) }
    }
}

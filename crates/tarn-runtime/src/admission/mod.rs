//! Keeps out the processes that would run other logic, use other stores, or take a live process's name.
//!
//! Every greeting between a worker and a coordinator carries an [`Identity`], so a coordinator hears only workers of
//! its own logic. Each new leader stores its identity in the control record. A coordinator that conflicts with the
//! record may stay only if nothing is left of the job that wrote it. `journal/joining.md` has the reasons.

mod first_start;
pub(crate) mod home;
mod identity;
pub mod import;
mod probe;
pub mod rollout;
pub(crate) mod shadow;
mod stores;
mod succession;
pub mod upgrade;
mod witnesses;

pub use identity::Arguments;
pub use identity::{Build, Identity, own_code_of};
pub use probe::{answer_claim_check, answer_probe};
pub use stores::{Store, StoreCheck, answer_store_check};
pub use succession::refuse_return_in_upgrade;

use crate::job::Job;
use crate::migration;
use crate::net::{self, DialError, Notice, Purpose};
use crate::refusal::Refusal;
use futures::{StreamExt, stream};
use tarn_connectors::retry::persist;
use tarn_protocol::{Member, Record};
use tokio::time::{sleep, timeout};

/// In silences. A leader that hears any worker writes the record every two.
const STANDSTILL_SILENCES: u32 = 3;
/// In silences: how long a process that is on its way out gets to go. A coordinator takes one after SIGTERM.
const EXIT_SILENCES: u32 = 2;
const PINGS_AT_ONCE: usize = 256;

/// Why this process may not run beside the job that wrote `record`, unless it may.
pub fn conflict(job: &Job, record: &Record) -> Option<Refusal> {
    let stored = (record.version > 0).then(|| Identity::from_stored(&record.assignment.identity))?;
    job.identity.conflict_with(&stored).map(Refusal)
}

/// Waits for a new worker's turn to log in to etcd. Any call but this one would log in at once, and so would all other workers.
pub async fn await_login(job: &Job) -> Result<(), Refusal> {
    read_notices(job).await.map(drop)
}

/// Refuses a worker whose name a live member has, since the leader would take that member for dead.
pub async fn check_worker(job: &Job, me: &Member) -> Result<(), Refusal> {
    await_login(job).await?;
    let record = read_record(job).await?;
    migration::require_stop(&record)?;
    let namesakes = record.assignment.members.iter().filter(|member| member.name == me.name);
    let namesakes = namesakes.map(|member| (member.id.0, member.address.clone())).collect();
    let Some(address) = find_survivor(job, namesakes).await else { return Ok(()) };
    Err(conflict(job, &record).unwrap_or_else(|| name_is_taken("worker", &me.name, &address)))
}

/// Refuses a coordinator that conflicts with a live job, has a live coordinator's name, or has other stores.
pub async fn check_coordinator(job: &Job, me: &Notice) -> Result<(), Refusal> {
    let (record, notices) = (read_record(job).await?, read_notices(job).await?);
    if conflict(job, &record).is_some() {
        // The job's addresses may mean nothing here, as under a `tarn run` on another machine. Its record still moves.
        let standstill = if record.progress.has_ended() { 0 } else { STANDSTILL_SILENCES };
        let (survivor, ()) =
            tokio::join!(find_stranger(job, &record, &notices), sleep(job.settings.silence * standstill));
        // Another coordinator that was started with this one may have taken the lead by now.
        let later = read_record(job).await?;
        if let Some(refusal) = conflict(job, &later).filter(|_| survivor.is_some() || later.version > record.version) {
            return Err(refusal);
        }
        succession::refuse_return_after_crash(job, &later)?;
    }
    match find_survivor(job, notices.iter().filter(|notice| notice.name == me.name).map(endpoint).collect()).await {
        Some(address) => Err(name_is_taken("coordinator", &me.name, &address)),
        None => job.store_check.attempt(job).await,
    }
}

/// Whether the worker or coordinator with this id answers within a silence.
pub async fn answers(job: &Job, id: u64, address: &str) -> bool {
    let dialed = timeout(job.settings.silence, net::dial(job, address, Purpose::Ping { to: id })).await;
    matches!(dialed, Ok(Ok(_) | Err(DialError::Incompatible(_))))
}

/// Whether any worker that `record` lists is still up.
pub(crate) async fn has_live_member(job: &Job, record: &Record) -> bool {
    let workers = record.assignment.members.iter().map(|member| (member.id.0, member.address.clone()));
    find_survivor(job, workers.collect()).await.is_some()
}

fn endpoint(notice: &Notice) -> (u64, String) {
    (notice.id.0, notice.address.clone())
}

/// The address of any live process of the other job that wrote `record`.
async fn find_stranger(job: &Job, record: &Record, notices: &[Notice]) -> Option<String> {
    let workers = record.assignment.members.iter().map(|member| (member.id.0, member.address.clone()));
    // One that was started with this one has a notice as soon as it is let in, but leads only once it has workers.
    let strangers = notices.iter().filter(|notice| job.identity.conflict_with(&notice.identity).is_some());
    find_survivor(job, strangers.map(endpoint).chain(workers).collect()).await
}

/// The address of any of these `processes` that is up, and stays up. One that has died costs only a refused connection.
async fn find_survivor(job: &Job, processes: Vec<(u64, String)>) -> Option<String> {
    let survives = |(id, address): (u64, String)| async move {
        answers(job, id, &address).await.then_some(())?;
        sleep(job.settings.silence * EXIT_SILENCES).await;
        answers(job, id, &address).await.then_some(address)
    };
    stream::iter(processes).map(survives).buffer_unordered(PINGS_AT_ONCE).filter_map(std::future::ready).next().await
}

fn name_is_taken(kind: &str, name: &str, address: &str) -> Refusal {
    Refusal(format!(
        "a {kind} called {name:?} is already running at {address}; end it, or give this one another --name"
    ))
}

pub async fn read_record(job: &Job) -> Result<Record, Refusal> {
    persist("reach the control store", || job.preview_record()).await.map_err(Refusal::from)
}

async fn read_notices(job: &Job) -> Result<Vec<Notice>, Refusal> {
    let notices = persist("reach the control store", || job.control.notices()).await.map_err(Refusal::from)?;
    Ok(Notice::decode_all(&notices))
}

//! Whether a process has the same stores as the rest of its job.
//!
//! Addresses and cluster ids prove nothing, so a process looks in each store for something that this instance of the
//! job has written there. If it is missing, the store may be another one, or may have lost its data for everyone. So
//! the process asks the coordinators, and is refused only if one of them finds what it cannot.
//!
//! A store that is away refuses nobody, or it would keep restarted workers out. The check goes on in the background
//! instead, and a worker uploads no checkpoint until it has found the marker and passed the probe.
//!
//! A copy has all that was written before it was made, so telling it from the original takes a [probe](super::probe).

use super::probe::{Verdict, probe_checkpoints, probe_claim};
use super::witnesses::Answer;
use super::{conflict, read_notices};
use crate::job::{Instance, Job};
use crate::net::{self, Notice, Purpose};
use crate::polling::Polling;
use crate::refusal::Refusal;
use crate::stores::Stores;
use anyhow::{Result, anyhow};
use futures::StreamExt;
use futures::future::{join_all, select_all};
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::OnceLock;
use std::time::Duration;
use tarn_connectors::retry::Backoff;
use tarn_connectors::transport::Socket;
use tarn_connectors::{ClaimStore, Error};
use tarn_protocol::{CoordinatorId, Record};
use tarn_threads::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

/// The time between checks in the background, at first and at the most.
const RECHECK_INTERVALS: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(2)];
pub(super) const ANSWER_PATIENCE: Duration = Duration::from_secs(30);
/// In silences: by when a job that has started has its marker among the checkpoints.
const MARKER_SILENCES: u32 = 30;
const OUTPUTS_PATIENCE: Duration = Duration::from_secs(10);

/// A store that all of a job's processes must share. They share the control store, or would not have met.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Store {
    Streams,
    Tables,
    Checkpoints,
}

/// One process's progress in checking its stores.
#[derive(Default)]
pub struct StoreCheck {
    /// The stores in which it has found the job.
    confirmed: watch::Sender<BTreeSet<Store>>,
    /// Clients of its own, so that no record waits behind a check.
    instance: Mutex<Option<Instance>>,
    /// For each store, held by a leader while it checks that one for the sake of others who have asked.
    hastening: [tokio::sync::Mutex<()>; 3],
    /// This process, if it is a coordinator.
    coordinator: OnceLock<CoordinatorId>,
}

impl StoreCheck {
    /// Says which coordinator this process is, so that it does not ask itself.
    pub fn identify(&self, me: CoordinatorId) {
        let _ = self.coordinator.set(me);
    }

    pub(super) fn is_me(&self, id: CoordinatorId) -> bool {
        self.coordinator.get() == Some(&id)
    }

    pub(super) fn is_coordinator(&self) -> bool {
        self.coordinator.get().is_some()
    }

    /// Notes that this process shares the `store` with the job's others.
    pub fn confirm(&self, store: Store) {
        self.confirmed.send_modify(|confirmed| _ = confirmed.insert(store));
    }

    fn is_confirmed(&self, store: Store) -> bool {
        self.confirmed.borrow().contains(&store)
    }

    /// This process's stores, if others may take its `store` for the original. A leader that has yet to pass tries now,
    /// since at a job's start all the others wait for it.
    pub(super) async fn to_vouch_for(&self, job: &Job, store: Store) -> Result<Option<Instance>> {
        let record = job.preview_record().await?;
        if self.is_me(record.assignment.leader) && !self.is_confirmed(store) {
            match self.hastening[store as usize].try_lock() {
                // The check in the background acts on a refusal.
                Ok(_turn) => drop(self.check(job, store).await?),
                Err(_) => drop(self.hastening[store as usize].lock().await),
            }
        }
        let instance = self.instance.lock().clone();
        Ok(instance.filter(|instance| instance.id == record.assignment.instance && self.is_confirmed(store)))
    }

    /// Has every store checked again. The job may have been moved to others while this process was taken for dead.
    pub fn doubt(&self) {
        self.confirmed.send_modify(BTreeSet::clear);
    }

    /// Checks for one silence at most. What is undecided by then is left to [`StoreCheck::keep_up`].
    pub async fn attempt(&self, job: &Job) -> Result<(), Refusal> {
        self.attempt_each(job, Store::all(job), job.settings.silence).await
    }

    /// Checks the stores that sinks commit to, for long enough to give up on any witness that is silent.
    pub async fn attempt_outputs(&self, job: &Job) -> Result<(), Refusal> {
        self.attempt_each(job, Store::all(job).filter(|store| *store != Store::Checkpoints), OUTPUTS_PATIENCE).await
    }

    async fn attempt_each(
        &self,
        job: &Job,
        stores: impl Iterator<Item = Store>,
        patience: Duration,
    ) -> Result<(), Refusal> {
        let checks = Vec::from_iter(stores.map(|store| timeout(patience, self.check(job, store))));
        join_all(checks).await.into_iter().find_map(|checked| checked.ok()?.ok()?).map_or(Ok(()), Err)
    }

    /// Checks each store whenever it is not confirmed. It returns only to refuse this process.
    pub async fn keep_up(&self, job: &Job) -> Refusal {
        select_all(Store::all(job).map(|store| Box::pin(self.keep_checking(job, store)))).await.0
    }

    /// For a successor. The job in `record` has written to its stores, so one in which it is not found is another.
    pub async fn require_before_upgrade(&self, job: &Job, record: &Record) -> Result<(), Refusal> {
        let unknown = |error| Refusal(format!("cannot check that it has the running job's stores: {error:#}"));
        let instance = &self.instance(job, record.assignment.instance).map_err(unknown)?;
        // The leader writes the checkpoints' marker only when a worker asks, which may be just after the job has started.
        let is_young = record.progress.checkpoints == 0 && !record.progress.has_ended();
        let marked_by = Instant::now() + if is_young { job.settings.silence * MARKER_SILENCES } else { Duration::ZERO };
        // Tables may be new in this version, and are checked once it runs.
        for store in [Store::Streams, Store::Checkpoints].into_iter().filter(|_| record.progress.started) {
            let mut backoff = Backoff::new("check that it has the running job's stores");
            loop {
                match store.has_job(job, instance).await {
                    Ok(true) => break,
                    Ok(false) if store == Store::Checkpoints && Instant::now() < marked_by => {
                        sleep(RECHECK_INTERVALS[0]).await
                    }
                    Ok(false) => return Err(store.refusal(job, "the running job")),
                    Err(error) => backoff.wait(error).await,
                }
            }
            // A copy would lack the stopping point, unless the job has stopped already.
            if !record.progress.has_ended() {
                let probed = timeout(job.settings.silence, store.probe(job, instance, record)).await;
                if let Ok(Ok(Verdict::Copy(witness))) = probed {
                    return Err(store.refusal_of_copy(job, &witness));
                }
            }
            self.confirm(store);
        }
        Ok(())
    }

    /// Waits until this process is known to share the `store`.
    pub async fn await_confirmed(&self, store: Store) {
        let _ = self.confirmed.subscribe().wait_for(|confirmed| confirmed.contains(&store)).await;
    }

    /// Looks for this instance of the job in every store, until each has answered. Returns whether it is where it must be
    /// once it has started. Tables may be new in this version.
    pub async fn greet(&self, job: &Job, instance: u64) -> bool {
        let greet = async |store: Store| {
            let (mut backoff, look) = (Backoff::new("reach one of the job's stores"), async || {
                store.has_job(job, &self.instance(job, instance)?).await
            });
            loop {
                match look().await {
                    Ok(has_job) => break has_job || store == Store::Tables,
                    Err(error) => backoff.wait(error).await,
                }
            }
        };
        !join_all(Vec::from_iter(Store::all(job).map(greet))).await.contains(&false)
    }

    async fn keep_checking(&self, job: &Job, store: Store) -> Refusal {
        let mut backoff = Backoff::new("check that it has the job's stores");
        let mut polling = Polling::new(job.settings.workers, RECHECK_INTERVALS, 2.0);
        loop {
            match self.check(job, store).await {
                Ok(Some(refusal)) => return refusal,
                Ok(None) => backoff.reset(),
                Err(error) => backoff.wait(error).await,
            }
            if self.is_confirmed(store) {
                backoff.reset();
                let _ = self.confirmed.subscribe().wait_for(|confirmed| !confirmed.contains(&store)).await;
                // Only this process has come to doubt its stores, so it need not wait for a turn.
                polling.restart();
            } else {
                sleep(polling.interval()).await;
            }
        }
    }

    fn instance(&self, job: &Job, id: u64) -> Result<Instance> {
        let mut held = self.instance.lock();
        match held.as_ref().filter(|instance| instance.id == id) {
            Some(instance) => Ok(instance.clone()),
            None => Ok(held.insert(job.instance(id, Default::default())?).clone()),
        }
    }

    /// Confirms the store, refuses it, or finds that it is too soon to tell.
    async fn check(&self, job: &Job, store: Store) -> Result<Option<Refusal>> {
        if self.is_confirmed(store) {
            return Ok(None);
        }
        let record = job.preview_record().await?;
        // Either this process is about to be refused for a better reason, or the job that wrote the record is gone.
        if conflict(job, &record).is_some() {
            return Ok(None);
        }
        // The leader claims the outputs as the job starts, but writes the checkpoints' marker whenever it is asked.
        if record.version == 0 || store != Store::Checkpoints && !record.progress.started {
            return Ok(None);
        }
        let instance = &self.instance(job, record.assignment.instance)?;
        if !store.has_job(job, instance).await? {
            let Some(witness) = find_witness(job, store).await? else { return Ok(None) };
            // The job may have written there since the first look.
            if !store.has_job(job, instance).await? {
                return Ok(Some(store.refusal(job, &witness)));
            }
        }
        match store.probe(job, instance, &record).await? {
            Verdict::Original => self.confirm(store),
            // A later check has passed meanwhile, so that witness has slept through the end of its job.
            Verdict::Copy(_) if self.is_confirmed(store) => {}
            Verdict::Copy(witness) => return Ok(Some(store.refusal_of_copy(job, &witness))),
            Verdict::TooSoon => {}
        }
        Ok(None)
    }
}

/// The name of a coordinator that finds the job in its own `store`.
async fn find_witness(job: &Job, store: Store) -> Result<Option<String>> {
    let ask = |Notice { id, name, address, .. }| async move {
        let mut stream = net::dial(job, &address, Purpose::StoreCheck { to: id, store }).await?;
        let answer: Answer<()> = timeout(ANSWER_PATIENCE, net::read(&mut stream, net::GREETING_BYTES_MAX)).await??;
        anyhow::Ok((name, answer))
    };
    let mut asks: FuturesUnordered<_> = read_notices(job).await?.into_iter().map(ask).collect();
    let mut outcome = Ok(None);
    while let Some(answered) = asks.next().await {
        match answered {
            Ok((name, Ok(Some(())))) => return Ok(Some(name)),
            Ok((name, Err(why))) => outcome = Err(anyhow!("at {name}, {why}")),
            // The notices of dead coordinators stay for a while.
            Ok((_, Ok(None))) | Err(_) => {}
        }
    }
    outcome
}

/// A coordinator's answer to another process. Only the leader writes a marker, so that two folders do not both get one.
pub async fn answer_store_check(job: &Job, me: &Notice, store: Store, mut stream: Socket) -> Result<()> {
    let look = async {
        let record = job.preview_record().await?;
        if record.version == 0 {
            return Ok(None);
        }
        let instance = &job.store_check.instance(job, record.assignment.instance)?;
        let has_job = store.has_job(job, instance).await?;
        if !has_job && store == Store::Checkpoints && record.assignment.leader == me.id {
            instance.checkpoints.write_markers().await?;
            return Ok(Some(()));
        }
        anyhow::Ok(has_job.then_some(()))
    };
    let answer: Answer<()> = look.await.map_err(|error| format!("{error:#}"));
    net::write(&mut stream, &answer).await
}

impl Store {
    fn all(job: &Job) -> impl Iterator<Item = Store> {
        [Store::Streams, Store::Checkpoints].into_iter().chain(job.plan.tables().next().map(|_| Store::Tables))
    }

    /// Whether this instance of the job has written to the store that this process was given. It changes nothing.
    async fn has_job(self, job: &Job, instance: &Instance) -> Result<bool> {
        let found = match (self, &instance.stores.kafka) {
            (Store::Checkpoints, _) => return Ok(instance.checkpoints.has_markers().await?),
            (Store::Streams, Some(kafka)) => kafka.has_job().await,
            (Store::Streams, None) => {
                crate::stores::local_client(&job.settings, job.store_identity(instance.id))?.has_job().await
            }
            (Store::Tables, _) => crate::stores::tables::has_job(&job.settings, &job.plan, instance.id).await?,
        };
        match found {
            // Such as a database that does not exist, or a login that is refused.
            Err(Error::Fatal(why)) => {
                tracing::warn!("cannot look for the job in one of its stores: {why}");
                Ok(false)
            }
            found => Ok(found?),
        }
    }

    /// Whether the store, which has the job, is the original.
    async fn probe(self, job: &Job, instance: &Instance, record: &Record) -> Result<Verdict> {
        let stores = match self {
            Store::Checkpoints => return probe_checkpoints(job, record, &instance.checkpoints).await,
            Store::Streams => &instance.stores,
            // This client keeps its session once it has written, and a database has too few for every worker to keep one.
            Store::Tables => &job.stores(instance.id, instance.generation)?,
        };
        match self.claims(stores) {
            Some(claims) => probe_claim(job, record, self, claims).await,
            None => Ok(Verdict::Original),
        }
    }

    /// Where the job's claim is in Kafka or PostgreSQL.
    pub(super) fn claims(self, stores: &Stores) -> Option<&dyn ClaimStore> {
        match self {
            Store::Streams if stores.kafka.is_some() => stores.claims.streams.as_deref(),
            Store::Tables => stores.claims.tables.as_deref(),
            _ => None,
        }
    }

    /// What to call the store, and the setting that names it.
    fn describe(self, job: &Job) -> (String, &'static str) {
        match (self, &job.settings.kafka) {
            (Store::Streams, Some(brokers)) => (format!("the Kafka cluster at {brokers}"), "--kafka"),
            (Store::Streams, None) => ("this process's embedded log".into(), "--local or --kafka"),
            (Store::Tables, _) => ("this process's PostgreSQL database".into(), "--postgres"),
            (Store::Checkpoints, _) => (job.settings.checkpoints.clone().unwrap_or_default(), "--checkpoints"),
        }
    }

    fn refusal_of_copy(self, job: &Job, witness: &str) -> Refusal {
        let (what, setting) = self.describe(job);
        if self == Store::Checkpoints {
            return Refusal(format!(
                "{setting} {what} is not shared with the job: it is a copy, and {witness} does not see what is written \
                 there; give every process the same bucket or folder. To move the checkpoints, first end all the job's processes"
            ));
        }
        Refusal(format!(
            "{what} is a copy, and {witness} finds another claim in its own; give it the same {setting} as {witness}. To \
             move it, first end all the job's processes"
        ))
    }

    fn refusal(self, job: &Job, witness: &str) -> Refusal {
        let (what, setting) = self.describe(job);
        if self == Store::Checkpoints {
            return Refusal(format!(
                "{setting} {what} is not shared with the job: it lacks the marker that {witness} finds in its own; give \
                 every process the same bucket, or a folder on a file system that they all mount"
            ));
        }
        Refusal(format!(
            "{what} is not the one that job {:?} uses: this process finds no record of the job there, though \
             {witness} finds one in its own; give it the same {setting} as {witness}",
            job.plan.name
        ))
    }
}

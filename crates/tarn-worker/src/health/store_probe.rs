//! Greets the stores other than Kafka when their [`StoreWatch`] says to, so that the leader can tell a worker that alone
//! has lost one from a store that is away.

use crate::Process;
use anyhow::Result;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use tarn_connectors::ControlStore;
use tarn_protocol::message::{Store, StoreReach};
use tarn_protocol::worker::StoreWatch;
use tarn_runtime::job::Job;
use tarn_runtime::stores::{Greeter, separate_log, tables};
use tarn_threads::{CeilingMutex, Mutex};
use tokio::task::JoinSet;

/// Later greetings wait for one of these to end. On a mount that hangs, each holds a thread.
const UNANSWERED_MAX: usize = 16;

/// The reasons to greet a store.
#[derive(Default)]
pub(crate) struct Doubts {
    /// When each call that is under way began.
    calls: CeilingMutex<BTreeMap<Store, Vec<Weak<Instant>>>>,
    asked: Mutex<BTreeSet<Store>>,
}

impl Doubts {
    /// Awaits a call to `store`, with all its retries.
    pub async fn during<T>(&self, store: Store, call: impl Future<Output = T>) -> T {
        let began = Arc::new(Instant::now());
        self.calls.with(|calls| {
            let calls = calls.entry(store).or_default();
            calls.retain(|call| call.strong_count() > 0);
            calls.push(Arc::downgrade(&began));
        });
        call.await
    }

    /// Notes that the leader wants a witness.
    pub fn on_asked(&self, store: Store) {
        self.asked.lock().insert(store);
    }

    fn longest_wait(&self, store: Store) -> Duration {
        let oldest = self.calls.with(|calls| calls.get(&store)?.iter().find_map(Weak::upgrade));
        oldest.map_or(Duration::ZERO, |began| began.elapsed())
    }
}

struct Watched {
    store: Store,
    watch: StoreWatch,
    greeter: Greeter,
    unanswered: JoinSet<bool>,
}

/// Calls `tell` a few times in each silence, for ever.
pub(crate) async fn watch(process: &Process, greeters: Vec<(Store, Greeter)>, mut tell: impl FnMut(StoreReach)) {
    let start =
        |(store, greeter)| Watched { store, watch: StoreWatch::new(store), greeter, unanswered: JoinSet::new() };
    let (mut all, silence) = (Vec::from_iter(greeters.into_iter().map(start)), process.job.settings.silence);
    loop {
        tokio::time::sleep(StoreWatch::round_time(silence)).await;
        all.iter_mut().for_each(|watched| watched.take_round(&process.doubts, silence));
        tell(StoreReach(all.iter().filter_map(|watched| watched.watch.hearing()).collect()));
    }
}

impl Watched {
    fn take_round(&mut self, doubts: &Doubts, silence: Duration) {
        while let Some(ended) = self.unanswered.try_join_next() {
            if matches!(ended, Ok(true)) {
                self.watch.on_answer();
            }
        }
        if doubts.asked.lock().remove(&self.store) {
            self.watch.on_asked();
        }
        // A source's read may rightly wait for input, so no call shows that the log is late. It is cheap to greet.
        let waited = if self.store == Store::Log { Duration::MAX } else { doubts.longest_wait(self.store) };
        if self.watch.start_round(silence, waited) && self.unanswered.len() < UNANSWERED_MAX {
            self.unanswered.spawn((self.greeter)());
        }
    }
}

/// One for each store that this instance of the job has.
pub(crate) fn greeters(job: &Job, instance: u64) -> Result<Vec<(Store, Greeter)>> {
    // A client of its own, since the connections for uploads are served at a low priority.
    let checkpoints = job.checkpoints(instance)?;
    // A store that can only be read is as good as lost.
    let write_probe: Greeter = Box::new(move || {
        let checkpoints = checkpoints.clone();
        Box::pin(async move {
            let Ok(probe) = checkpoints.write_probe().await else { return false };
            checkpoints.remove_probe(&probe).await;
            true
        })
    });
    let log_in = tables::greeter(&job.settings, &job.plan)?.map(|greeter| (Store::Tables, greeter));
    let log = separate_log(&job.settings, &job.plan.name)?.map(|log| (Store::Log, notice_reader(log)));
    let always = [(Store::Control, notice_reader(job.control.clone())), (Store::Checkpoints, write_probe)];
    Ok(always.into_iter().chain(log_in).chain(log).collect())
}

fn notice_reader(store: Arc<dyn ControlStore>) -> Greeter {
    Box::new(move || {
        let store = store.clone();
        Box::pin(async move { store.notices().await.is_ok() })
    })
}

//! Writing a task's part of a checkpoint, and starting from one.

use super::WorkerDriver;
use crate::threads::BackgroundTask;
use crate::worker::checkpoint::store_io::Upload;
use crate::worker::checkpoint::{local_copies, rescale, store_io};
use crate::worker::replica::Replica;
use bytes::Bytes;
use futures::FutureExt;
use tarn_protocol::worker::Checkpointing;
use tarn_protocol::{Role, TaskId, Tick, Waiver};
use tarn_state::{Chore, Materializer};

impl Checkpointing for WorkerDriver {
    fn restore(&mut self, primary: Role, checkpoint: Tick, waiver: Option<&Waiver>) {
        let id = local_copies::id_in(&self.assignment, checkpoint, primary.task);
        let repairs = waiver.map(|waiver| waiver.repairs.clone());
        let key = self.assignment.ledger_key(primary.task);
        let restore = store_io::restore(self.process.clone(), self.instance(), primary, id, key, repairs.clone());
        let (background, repairs) = (BackgroundTask::start(&self.process.bulk, restore), repairs.unwrap_or_default());
        self.replicas.insert(primary, Replica { repairs, ..Replica::new(&self.process, primary, background, false) });
    }

    fn inherit(&mut self, primary: Role, former_job: &str, checkpoint: Tick, waiver: Option<&Waiver>) {
        let id = local_copies::id_in(&self.assignment, checkpoint, primary.task);
        let work = rescale::inherit(self.process.clone(), self.instance(), primary, former_job.into(), id);
        let background = BackgroundTask::start(&self.process.bulk, work);
        let repairs = waiver.map(|waiver| waiver.repairs.clone()).unwrap_or_default();
        self.replicas.insert(primary, Replica { repairs, ..Replica::new(&self.process, primary, background, false) });
    }

    fn keep_snapshot(&mut self, primary: Role, cut: Tick, chore: Chore) {
        let state = self.replica(primary).state.as_mut().expect("it has just been cut");
        let snapshot = state.snapshot_of_cut(primary.task, cut, chore);
        self.process.snapshots.keep(primary.task, cut, snapshot);
    }

    fn release_snapshot(&mut self, primary: Role, cut: Tick) {
        self.process.snapshots.release(primary.task, Some(cut));
    }

    fn upload(&mut self, primary: Role, checkpoint: Tick, part: Bytes) {
        let kept = self.process.snapshots.get(primary.task, checkpoint).expect("it has just been kept");
        let (process, (name_base, base)) = (self.process.clone(), tokio::sync::oneshot::channel());
        let store = self.instance().checkpoints.of(primary.task).clone().with_counts(process.uploaded.clone());
        let store = store.with_slack(process.pool.slack().clone(), process.job.settings.checkpoint_interval);
        let (materializer, _) = self.replica(primary).materializing.get_or_insert_with(|| {
            let materializer = Materializer::default();
            (
                materializer.clone(),
                BackgroundTask::start(&process.bulk, store_io::materialize(store.clone(), materializer)),
            )
        });
        let materializer = materializer.clone();
        let id = local_copies::id_in(&self.assignment, checkpoint, primary.task);
        // The local copy comes first, so that it is on the disk before the checkpoint can complete and a stop end the process.
        let keeping = store_io::keep_locally(process.clone(), id, true, kept.clone());
        let store = if self.is_verifying_stop { store.with_full_scrub() } else { store };
        let upload = Upload { primary, id, kept, part, base, materializer };
        let upload = keeping.then(move |()| store_io::upload(process, store, upload));
        self.uploads.start(primary.task, BackgroundTask::start(&self.process.bulk, upload), name_base);
    }

    fn name_base(&mut self, task: TaskId, base: Tick) {
        self.uploads.name_base(task, base);
    }

    fn note_checkpoint(&mut self, complete: Tick) {
        let states = self.replicas.values_mut().filter_map(|replica| replica.state.as_mut());
        states.for_each(|state| state.forget_before(complete));
    }

    fn cancel_upload(&mut self, task: TaskId) {
        self.uploads.cancel(task);
    }

    fn reach_checkpoint(&mut self, standby: Role, checkpoint: Tick) {
        self.replica(standby).snapshot_when_applied(standby.task, checkpoint);
    }
}

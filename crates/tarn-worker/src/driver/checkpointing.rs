//! Writing a task's part of a checkpoint, and starting from one.

use super::WorkerDriver;
use crate::checkpoint::store_io;
use crate::checkpoint::store_io::Upload;
use crate::ledger::scans::{Scans, Share};
use crate::replica::Replica;
use crate::restore::{other_code, rescale};
use bytes::Bytes;
use futures::FutureExt;
use tarn_protocol::worker::Checkpointing;
use tarn_protocol::{Repairs, Role, TaskId, Tick, Waiver};
use tarn_runtime::threads::BackgroundTask;
use tarn_state::Chore;

impl WorkerDriver {
    pub fn restore_from(&mut self, primary: Role, checkpoint: Tick, ledger: Option<Share>, repairs: Option<Repairs>) {
        let id = self.snapshot_id(primary, checkpoint);
        let former = other_code::other_maker(&self.process.job, &self.assignment, checkpoint);
        let keeper = self.keeper(primary, checkpoint);
        let restore = crate::restore::loading::restore(
            self.process.clone(),
            self.instance(),
            (primary, keeper.restoring("")),
            id,
            ledger,
            repairs.clone(),
            former,
        );
        let (background, repairs) =
            (BackgroundTask::start(&self.process.transfers, restore), repairs.unwrap_or_default());
        self.replicas
            .insert(primary, Replica { repairs, ..Replica::new(&self.process, primary, keeper, background, false) });
    }
}

impl Checkpointing for WorkerDriver {
    fn restore(&mut self, primary: Role, checkpoint: Tick, waiver: Option<&Waiver>) {
        let scan = || Scans::share(&self.process, self.instance().stores.ledger, &self.assignment, primary);
        let ledger = waiver.is_none().then(scan);
        self.restore_from(primary, checkpoint, ledger, waiver.map(|waiver| waiver.repairs.clone()));
    }

    fn inherit(&mut self, primary: Role, former_job: &str, checkpoint: Tick, waiver: Option<&Waiver>) {
        let id = self.snapshot_id(primary, checkpoint);
        let repairs = waiver.map(|waiver| waiver.repairs.clone()).unwrap_or_default();
        let maker = self.assignment.maker_of(checkpoint);
        let keeper = self.keeper(primary, checkpoint);
        let work = rescale::inherit(
            self.process.clone(),
            self.instance(),
            (primary, keeper.restoring(former_job)),
            former_job.into(),
            maker,
            id,
            repairs.clone(),
        );
        let background = BackgroundTask::start(&self.process.transfers, work);
        self.replicas
            .insert(primary, Replica { repairs, ..Replica::new(&self.process, primary, keeper, background, false) });
    }

    fn keep_snapshot(&mut self, primary: Role, cut: Tick, chore: Chore) {
        let snapshot = self.replica(primary).state.as_mut().expect("it has just been cut").snapshot_as(chore);
        self.process.snapshots.keep(primary.task, cut, snapshot);
    }

    fn release_snapshot(&mut self, primary: Role, cut: Tick) {
        self.process.snapshots.release(primary.task, cut);
    }

    fn upload(&mut self, primary: Role, checkpoint: Tick, part: Bytes) {
        let kept = self.process.snapshots.get(primary.task, checkpoint).expect("it has just been kept");
        let (process, (name_base, base)) = (self.process.clone(), tokio::sync::oneshot::channel());
        let store = self.instance().checkpoints.of(primary.task).clone().with_count(process.uploaded_bytes.clone());
        let store = match self.awaits_checkpoint {
            true => store,
            false => store.with_scrub_over(process.job.settings.checkpoint_interval),
        };
        let (store, keeper) = (store.with_pool(&process.pool), self.replica(primary).keeper().clone());
        let (id, scrub) = (self.snapshot_id(primary, checkpoint), self.replica(primary).scrub.clone());
        // The local copy comes first, so that it is on the disk before the checkpoint can complete and a stop end the process.
        let keeping = store_io::keep_locally(process.clone(), id, kept.clone());
        let store = if self.is_verifying_stop { store.with_full_scrub() } else { store };
        let upload = Upload { primary, id, kept, part, base, scrub };
        let upload = keeping.then(move |()| store_io::upload(process, store, upload));
        let upload = match self.awaits_checkpoint {
            true => BackgroundTask::start(&self.process.transfers, upload),
            false => self.process.bulk.start(upload),
        };
        self.uploads.start(primary.task, upload, keeper, name_base);
    }

    fn name_base(&mut self, task: TaskId, base: Tick) {
        self.uploads.name_base(task, base);
    }

    fn cancel_upload(&mut self, task: TaskId) {
        self.uploads.cancel(task);
    }
}

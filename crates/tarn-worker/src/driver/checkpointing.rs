//! Writing a task's part of a checkpoint, and starting from one.

use super::WorkerDriver;
use crate::checkpoint::heirs::{self, Legacy};
use crate::checkpoint::store_io;
use crate::checkpoint::store_io::Upload;
use crate::ledger::scans::{Scans, Share};
use crate::replica::Replica;
use crate::restore::{other_code, rescale};
use bytes::Bytes;
use futures::FutureExt;
use tarn_protocol::worker::{Checkpointing, Event};
use tarn_protocol::{Repairs, Role, TaskId, Tick, Waiver};
use tarn_runtime::threads::BackgroundTask;
use tarn_state::{Checkpoints, Chore};

impl WorkerDriver {
    pub fn restore_from(&mut self, primary: Role, checkpoint: Tick, ledger: Option<Share>, repairs: Option<Repairs>) {
        let id = self.snapshot_id(primary, checkpoint);
        let former = other_code::other_maker(&self.process.job, &self.assignment, checkpoint);
        let keeper = self.keeper(primary, checkpoint);
        let restore = crate::restore::loading::restore(
            self.process.clone(),
            self.instance(),
            (primary, self.assignment.rollback, keeper.restoring("")),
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

    fn store_for_upload(&self, task: TaskId) -> Checkpoints {
        let process = &self.process;
        let store = self.instance().checkpoints.of(task).clone().with_count(process.uploaded_bytes.clone());
        let store = match self.awaits_checkpoint {
            true => store,
            false => store.with_scrub_over(process.job.settings.checkpoint_interval),
        };
        if self.is_verifying_stop { store.with_full_scrub() } else { store }.with_pool(&process.pool)
    }

    fn start_upload(&mut self, primary: Role, upload: impl Future<Output = ()> + Send + 'static) {
        let upload = match self.awaits_checkpoint {
            true => BackgroundTask::start(&self.process.transfers, upload),
            false => self.process.bulk.start(upload),
        };
        let keeper = self.replica(primary).keeper().clone();
        self.uploads.start(primary.task, upload, keeper);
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
        let (process, base) = (self.process.clone(), self.uploads.await_base(primary.task));
        let (id, scrub) = (self.snapshot_id(primary, checkpoint), self.replica(primary).scrub.clone());
        // The local copy comes first, so that it is on the disk before the checkpoint can complete and a stop end the process.
        let keeping = store_io::keep_locally(process.clone(), id, kept.clone());
        let (store, upload) = (self.store_for_upload(primary.task), Upload { primary, id, kept, part, base, scrub });
        self.start_upload(primary, keeping.then(move |()| store_io::upload(process, store, upload)));
    }

    fn name_base(&mut self, task: TaskId, base: Tick) {
        self.uploads.name_base(task, base);
    }

    fn cancel_upload(&mut self, task: TaskId) {
        self.uploads.cancel(task);
    }

    fn keep_reserve(&mut self, standby: Role) {
        let reserve = self.replica(standby).reserve_when_applied();
        self.uploads.reserves.insert(standby.task, reserve);
    }

    fn drop_reserve(&mut self, task: TaskId) {
        self.uploads.reserves.remove(&task);
    }

    fn upload_reserve(&mut self, heir: Role, checkpoint: Tick, base: Tick, part: Bytes) {
        let Some(reserve) = self.uploads.reserves.remove(&heir.task) else {
            self.uploads.cancel(heir.task);
            return self.process.inbox.done(Event::ReserveLost(heir, checkpoint));
        };
        let legacy = Legacy { heir, id: self.snapshot_id(heir, checkpoint), base, reserve, part };
        self.start_upload(heir, heirs::upload(self.process.clone(), self.store_for_upload(heir.task), legacy));
    }

    fn await_part(&mut self, heir: Role, checkpoint: Tick) {
        let store = self.instance().checkpoints.of(heir.task).clone();
        let looks = BackgroundTask::start(
            &self.process.transfers,
            heirs::await_part(self.process.clone(), store, heir, checkpoint),
        );
        let keeper = self.replica(heir).keeper().clone();
        self.uploads.start(heir.task, looks, keeper);
    }
}

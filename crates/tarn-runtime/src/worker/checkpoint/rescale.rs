//! Making a task's state out of the stopping point of a job that had another version or parallelism.
//!
//! A task keeps the files of the one that it replaces, so only the rows that change owner are written anew.

use super::store_io::load;
use crate::job::Instance;
use crate::program::{Forebear, Legacy, Plan, Stages};
use crate::status::Work;
use crate::threads::die;
use crate::worker::Process;
use crate::worker::inbox::Note;
use crate::worker::source::starting_offsets::Began;
use crate::worker::task::{TaskMeta, setting_of, stop_job};
use bytes::Bytes;
use std::collections::BTreeSet;
use std::sync::Arc;
use tarn_protocol::worker::Event;
use tarn_protocol::{Role, memo_at_rest};
use tarn_state::{SnapshotId, State};
use tokio::sync::mpsc;

/// What a task needs in order to take its share.
struct Heir {
    process: Arc<Process>,
    instance: Instance,
    role: Role,
    former: Plan,
    stages: BTreeSet<String>,
}

/// What a task starts from.
struct Inheritance {
    state: State,
    memo: Bytes,
}

pub(crate) async fn inherit(process: Arc<Process>, instance: Instance, role: Role, former_job: String, at: SnapshotId) {
    let work = async {
        let former: Plan = serde_json::from_str(&former_job).map_err(|error| error.to_string())?;
        let stages = process.job.program.heirs(&former)?;
        Heir { process: process.clone(), instance, role, former, stages }.gather(at).await
    };
    match work.await {
        Ok(Inheritance { state, memo }) => {
            process.inbox.post(Note::Loaded(role, Box::new(state)));
            process.inbox.done(Event::Inherited { primary: role, memo });
        }
        Err(reason) => process.inbox.post(Note::Halt(role, reason)),
    }
}

impl Heir {
    /// Downloads each forebear while the one before is sifted, on a thread of its own because stages cannot move.
    async fn gather(self, checkpoint: SnapshotId) -> Result<Inheritance, String> {
        let (process, instance, role) = (self.process.clone(), self.instance.clone(), self.role);
        let (vertex, index) = process.job.topology.locate(role.task);
        let forebears = process.job.plan.forebears(vertex, index, &self.former, &self.stages);
        let (sender, receiver) = mpsc::channel(1);
        let sifting = tokio::task::spawn_blocking(move || self.sift(receiver));
        for forebear in &forebears {
            let Ok(place) = sender.reserve().await else { break };
            tracing::info!("task {} goes on from former task {}", role.task, forebear.task);
            let transfer = process.pending_metrics.lock().begin(role.task, Work::Restore);
            let id = SnapshotId { task: forebear.task, ..checkpoint };
            let (state, part) = load(&process, &instance, id, &transfer).await?;
            place.send((*forebear, state, memo_at_rest(&part)?));
        }
        drop(sender);
        sifting.await.unwrap_or_else(|panic| die(panic))
    }

    fn sift(self, mut forebears: mpsc::Receiver<(Forebear, State, Bytes)>) -> Result<Inheritance, String> {
        let Heir { process, instance, role, former, stages: heirs } = self;
        let setting = setting_of(&process, &instance, role);
        let (index, parallelism) = (setting.index, setting.plan.vertices[setting.vertex.0].shape.parallelism);
        let (mut stages, mut memo) = (process.job.program.instantiate(setting), TaskMeta::default());
        memo.began = Began::In(instance.generation);
        let afresh = |stages: &mut dyn Stages| {
            let mut state = State::new(&process.pool, &process.local.folder);
            stages.restore(&[], &mut state).map(|()| state).map_err(stop_job)
        };
        let mut own = None;
        while let Some((forebear, mut left, its_memo)) = forebears.blocking_recv() {
            let TaskMeta { positions, began, clock_us, stages: its_memo, .. } =
                postcard::from_bytes(&its_memo).map_err(|error| format!("the stopping point is damaged: {error}"))?;
            let is_own = |(partition, _): &(u32, _)| forebear.has_positions && partition % parallelism == index;
            memo.positions.extend(positions.into_iter().filter(is_own));
            memo.began = if forebear.has_positions { began } else { memo.began };
            memo.clock_us = memo.clock_us.max(clock_us);
            let legacy = Legacy { version: former.version, heirs: &heirs, memo: &its_memo, state: &mut left };
            if forebear.is_replaced && stages.can_adopt(&former, &its_memo) {
                stages.adopt(legacy, forebear.is_rescaled).map_err(stop_job)?;
                own = Some(left);
            } else {
                let state = own.take().map_or_else(|| afresh(&mut *stages), Ok)?;
                stages.inherit(legacy, own.insert(state)).map_err(stop_job)?;
            }
        }
        let mut state = own.map_or_else(|| afresh(&mut *stages), Ok)?;
        memo.stages = stages.cut(&mut state).map_err(stop_job)?.into();
        state.absorb().unwrap_or_else(|error| die(error));
        let memo = postcard::to_stdvec(&memo).expect("a memo can always be encoded").into();
        Ok(Inheritance { state, memo })
    }
}

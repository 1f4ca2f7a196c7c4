//! Making a task's state out of the stopping point of a job that had another version or parallelism.
//!
//! A task keeps the files of the one that it replaces, so only the rows that come to it from others are written anew. If the
//! parallelism is doubled or stays the same, none do. It then reads no row, and need not wait for files that its disk lacks.

use super::exchange::{Exchange, Put, READS_AT_ONCE};
use super::heirs::first_id_since;
use super::keeper::Holder;
use super::salvage::meta_of_lost;
use super::salvage::siblings::{broadcast_stages, sound_sibling};
use crate::Process;
use crate::inbox::Note;
use crate::restore::loading::{load, load_lazily, read_part};
use crate::task::{setting_of, stop_job};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::{BTreeMap, BTreeSet};
use std::iter::from_fn;
use std::sync::{Arc, OnceLock};
use tarn_plan::program::{Forebear, Legacy, Plan, Stages};
use tarn_plan::task_meta::{Began, TaskMeta};
use tarn_protocol::worker::Event;
use tarn_protocol::{Halt, Repairs, Role, TaskId, Tick, Version, meta_at_rest};
use tarn_runtime::admission::import::is_import;
use tarn_runtime::admission::own_code_of;
use tarn_runtime::job::Instance;
use tarn_runtime::migration::reason_to_halt;
use tarn_runtime::status::Work;
use tarn_runtime::threads::die;
use tarn_state::{SnapshotId, State, StoredPart};
use tokio::sync::mpsc;

/// Up to how many metas each heir reads by itself. Beyond that the cost would be the square of a wide job's parallelism.
const SIBLINGS_READ_MAX: usize = 8;

/// What a task needs in order to take its share.
#[derive(Clone)]
struct Heir {
    process: Arc<Process>,
    instance: Instance,
    role: Role,
    keeper: Holder,
    former: Plan,
    is_same_logic: bool,
    is_same_code: bool,
    stages: BTreeSet<String>,
    renames: tarn_plan::program::Renames,
    stopping_point: Tick,
    repairs: Repairs,
    /// That of a lazy copy. Sifting goes on when its role has ended, and its reads must not fail then.
    part: Arc<OnceLock<Arc<StoredPart>>>,
}

/// A forebear with its rows and its meta. If another task has dealt those rows, the state is empty and they arrive in sections.
type Left = (Forebear, State, Bytes, Option<mpsc::Receiver<(bool, Bytes)>>);

/// What a task starts from.
struct Inheritance {
    state: State,
    meta: Bytes,
}

pub(crate) async fn inherit(
    process: Arc<Process>,
    instance: Instance,
    (role, keeper): (Role, Holder),
    former_job: String,
    maker: Option<Version>,
    at: SnapshotId,
    repairs: Repairs,
) {
    let _restoring = process.stored_files.note_restore();
    let work = async {
        let mut former: Plan = serde_json::from_str(&former_job).map_err(|error| error.to_string())?;
        let renames = process.job.program.rename(&mut former);
        let stages = process.job.program.heirs_of_rows(&former)?;
        let is_same_logic = maker.is_some_and(|it| it.logic == process.job.build().version().logic)
            && former.version == process.job.plan.version
            && !is_import(&former);
        let is_same_code = match is_import(&former) {
            true => former.keys_made_by.is_some() && process.job.has_own_code(former.keys_made_by, former.version),
            false => process.job.has_own_code(maker.map(own_code_of), former.version),
        };
        Heir {
            process: process.clone(),
            instance,
            role,
            keeper,
            former,
            is_same_logic,
            is_same_code,
            stages,
            renames,
            stopping_point: at.tick,
            repairs,
            part: Arc::default(),
        }
        .gather(at)
        .await
    };
    match work.await {
        Ok(Inheritance { state, meta }) => {
            process.inbox.post(Note::Loaded(role, Box::new(state)));
            process.inbox.done(Event::Inherited { primary: role, meta });
        }
        Err(reason) => process.inbox.post(Note::Halt(role, reason_to_halt(&former_job, reason))),
    }
}

impl Heir {
    /// Fetches what each forebear has left while the one before is sifted, on a thread of its own because stages cannot move.
    async fn gather(self, checkpoint: SnapshotId) -> Result<Inheritance, Halt> {
        let (vertex, index) = self.process.job.topology.locate(self.role.task);
        let mut forebears = self.process.job.plan.forebears(vertex, index, &self.former, &self.stages);
        let is_lost = |task| self.repairs.lost_states.contains(&task) || self.repairs.lost_parts.contains(&task);
        let mut siblings = BTreeSet::new();
        for lost in forebears.iter_mut().filter(|it| is_lost(it.task)) {
            lost.dealer = None;
            siblings.extend(sound_sibling(&self.former, lost.task, &self.repairs));
        }
        siblings.retain(|task| forebears.iter().all(|it| it.task != *task));
        let stand_in =
            |&task| Forebear { task, is_replaced: false, is_rescaled: false, has_positions: false, dealer: None };
        forebears.extend(siblings.iter().map(stand_in));
        // Each task deals before it waits for any other, and takes a thread for sifting only when it need wait no more.
        let mut dealt = BTreeMap::new();
        for forebear in forebears.iter().filter(|it| it.dealer == Some(index)) {
            dealt.insert(forebear.task, self.deal(forebear.task, self.load(forebear, checkpoint).await?).await?);
        }
        let types = self.types_of_siblings(&forebears, index, checkpoint).await?;
        let gaps = self.gaps(index, checkpoint).await?;
        let look = |task| {
            let (heir, id) = (&self, SnapshotId { task, ..checkpoint });
            async move {
                let meta = meta_at_rest(&read_part(&heir.process, &heir.instance, id).await?)?;
                Ok::<_, Halt>((task, (heir.exchange(task).await_sections(index).await?, meta)))
            }
        };
        let others = forebears.iter().filter(|it| it.dealer.is_some_and(|dealer| dealer != index));
        let looks = stream::iter(Vec::from_iter(others.map(|it| look(it.task))));
        let mut awaited: BTreeMap<_, _> = looks.buffer_unordered(READS_AT_ONCE).try_collect().await?;

        let ((sender, receiver), heir) = (mpsc::channel(1), self.clone());
        let sifting = tokio::task::spawn_blocking(move || heir.sift(receiver, &siblings, types, gaps));
        for forebear in &forebears {
            let Ok(place) = sender.reserve().await else { break };
            tracing::info!("task {} goes on from former task {}", self.role.task, forebear.task);
            if let Some((sections, meta)) = awaited.remove(&forebear.task) {
                let (rows, arriving) = mpsc::channel(1);
                let empty = State::new(&self.process.pool, &self.process.local.folder);
                place.send((*forebear, empty, meta, Some(arriving)));
                self.exchange(forebear.task).read_sections(sections, rows).await?;
            } else {
                let (state, meta) = match dealt.remove(&forebear.task) {
                    Some(loaded) => loaded,
                    None if self.is_sole(forebear, &forebears) => self.load_sole(forebear, checkpoint).await?,
                    None => self.load(forebear, checkpoint).await?,
                };
                place.send((*forebear, state, meta, None));
            }
        }
        drop(sender);
        sifting.await.unwrap_or_else(|panic| die(panic))
    }

    /// Metas that have the types of all collections of the first forebear's [siblings](Plan::siblings).
    /// Where those are many, the first heir sums them up for the others.
    async fn types_of_siblings(
        &self,
        forebears: &[Forebear],
        index: u32,
        checkpoint: SnapshotId,
    ) -> Result<Vec<Bytes>, Halt> {
        let siblings_of = |forebear: &Forebear| self.process.job.plan.siblings(forebear.task, &self.former);
        let Some(own) = forebears.first().filter(|_| !self.is_same_logic).map(siblings_of) else {
            return Ok(Vec::new());
        };
        let vertices = BTreeSet::from_iter(forebears.iter().filter(|_| index == 0).map(siblings_of));
        for siblings in vertices.into_iter().filter(|siblings| siblings.len() > SIBLINGS_READ_MAX) {
            let (exchange, heir) = (self.exchange(siblings[0]).of_types(), self.clone());
            let metas = self.metas_of(siblings, checkpoint).await;
            let sum_up = move |put: Put<'_>| {
                let Some(first) = metas.iter().find(|meta| !meta.is_empty()) else { return Ok(true) };
                let stages = heir.process.job.program.instantiate(setting_of(&heir.process, &heir.instance, heir.role));
                Ok(put(None, &stages.with_types_of(first, &metas, &heir.stages).map_err(stop_job)?))
            };
            exchange.write(sum_up).await?;
        }
        if own.len() <= SIBLINGS_READ_MAX {
            return Ok(self.metas_of(own, checkpoint).await);
        }
        let (exchange, mut metas) = (self.exchange(own[0]).of_types(), Vec::new());
        for section in exchange.await_sections(index).await? {
            metas.push(exchange.read_section(section).await?.1);
        }
        Ok(metas)
    }

    /// The job's gaps, if it opens any. Where the sources' tasks are many, the first heir finds them for the others.
    async fn gaps(&self, index: u32, checkpoint: SnapshotId) -> Result<Option<Bytes>, Halt> {
        let (program, former) = (&self.process.job.program, &self.former);
        let sources = program.sources_in(former);
        let Some(first) = sources.first().filter(|_| program.opens_gaps(former)) else { return Ok(None) };
        let exchange = (sources.len() > SIBLINGS_READ_MAX).then(|| self.exchange(*first).of_gaps());
        if let Some(exchange) = exchange.as_ref().filter(|_| index > 0) {
            let section = exchange.await_sections(index).await?.pop().expect("the gaps are put for all heirs");
            return Ok(Some(exchange.read_section(section).await?.1));
        }
        let metas = Vec::from_iter(self.task_metas(sources, checkpoint).await.into_iter().map(Into::into));
        let gaps = Bytes::from(program.gaps_after(former, &self.renames, &metas)?);
        if let Some(exchange) = exchange {
            let gaps = gaps.clone();
            exchange.write(move |put| Ok(put(None, &gaps))).await?;
        }
        Ok(Some(gaps))
    }

    /// The stages' metas of some former tasks. Their own heirs report those that are damaged.
    async fn metas_of(&self, siblings: Vec<TaskId>, checkpoint: SnapshotId) -> Vec<Bytes> {
        self.task_metas(siblings, checkpoint).await.into_iter().map(|meta| meta.stages).collect()
    }

    async fn task_metas(&self, tasks: Vec<TaskId>, checkpoint: SnapshotId) -> Vec<TaskMeta> {
        let read = |task| async move {
            let part = read_part(&self.process, &self.instance, SnapshotId { task, ..checkpoint }).await.ok()?;
            open_meta(&meta_at_rest(&part).ok()?).ok()
        };
        stream::iter(tasks).map(read).buffered(READS_AT_ONCE).map(Option::unwrap_or_default).collect().await
    }

    /// A forebear's rows and its meta.
    async fn load(&self, forebear: &Forebear, checkpoint: SnapshotId) -> Result<(State, Bytes), Halt> {
        let transfer = self.process.pending_metrics.with(|it| it.begin(self.role.task, Work::Restore));
        let id = SnapshotId { task: forebear.task, ..checkpoint };
        match load(&self.process, &self.instance, id, &transfer).await {
            Ok((state, part)) => Ok((state, meta_at_rest(&part)?)),
            Err(reason) => {
                let meta =
                    meta_of_lost(&self.process, &self.instance, (&self.former, id), &self.repairs, reason).await?;
                Ok((State::new(&self.process.pool, &self.process.local.folder), meta))
            }
        }
    }

    /// Whether all the task's rows are one forebear's. Broadcast state is decoded whole, and a waiver may have to look at every row.
    fn is_sole(&self, forebear: &Forebear, all: &[Forebear]) -> bool {
        let (job, Repairs { lost_states, lost_parts, .. }) = (&self.process.job, &self.repairs);
        let has_broadcast = || job.program.broadcast_cache(job.topology.locate(self.role.task).0).is_some();
        all.len() == 1 && forebear.is_replaced && lost_states.is_empty() && lost_parts.is_empty() && !has_broadcast()
    }

    /// As [`load`](Heir::load), but it may leave the files to the task's keeper.
    async fn load_sole(&self, forebear: &Forebear, checkpoint: SnapshotId) -> Result<(State, Bytes), Halt> {
        let transfer = self.process.pending_metrics.with(|it| it.begin(self.role.task, Work::Restore));
        let own = first_id_since((checkpoint.instance, self.instance.generation), self.role.task);
        let (heir, ids) = (self.clone(), (SnapshotId { task: forebear.task, ..checkpoint }, own));
        let reads_no_rows = async move |part: Bytes| {
            let Ok(meta) = meta_at_rest(&part).and_then(|meta| open_meta(&meta)) else { return false };
            let judge = move || {
                let stages = heir.process.job.program.instantiate(setting_of(&heir.process, &heir.instance, heir.role));
                stages.can_adopt(&heir.former, &heir.stages, &meta.stages)
                    && !(heir.has_other_logic() && stages.has_rows_to_check(&heir.former, &heir.stages))
            };
            tokio::task::spawn_blocking(judge).await.unwrap_or_else(|panic| die(panic))
        };
        let ((state, part), held) =
            load_lazily(&self.process, &self.instance, ids, &self.keeper, &transfer, reads_no_rows).await?;
        held.into_iter().for_each(|held| _ = self.part.set(held));
        Ok((state, meta_at_rest(&part)?))
    }

    /// The same logic has written every value itself, and would have gone on unchecked at the same parallelism.
    fn has_other_logic(&self) -> bool {
        !(self.is_same_logic && self.is_same_code)
    }

    fn exchange(&self, former: TaskId) -> Exchange {
        Exchange::new(
            &self.process,
            &self.instance,
            self.stopping_point,
            former,
            self.process.job.topology.locate(self.role.task).0,
        )
    }

    /// Deals a forebear's rows to its other heirs, and gives it back.
    async fn deal(&self, former: TaskId, (mut state, meta): (State, Bytes)) -> Result<(State, Bytes), Halt> {
        let heir = self.clone();
        let deal = move |put: Put<'_>| {
            let stages = heir.process.job.program.instantiate(setting_of(&heir.process, &heir.instance, heir.role));
            let (version, heirs, its_meta) = (heir.former.version, &heir.stages, open_meta(&meta)?.stages);
            let its_meta = stages.renamed(&its_meta, &heir.renames).map_err(stop_job)?;
            let (hints, is_same_code) = (&heir.former.terms.hints, heir.is_same_code);
            stages
                .deal(Legacy { version, is_same_code, hints, heirs, meta: &its_meta, state: &mut state }, put)
                .map_err(stop_job)?;
            Ok((state, meta))
        };
        self.exchange(former).write(deal).await
    }

    /// Of the `siblings` of a forebear that has been given up, it takes only broadcast state. Of the metas in `types`,
    /// it takes only the types of collections.
    fn sift(
        self,
        mut forebears: mpsc::Receiver<Left>,
        siblings: &BTreeSet<TaskId>,
        mut types: Vec<Bytes>,
        gaps: Option<Bytes>,
    ) -> Result<Inheritance, Halt> {
        let has_other_logic = self.has_other_logic();
        let Heir { process, instance, role, former, is_same_code, stages: heirs, renames, part: _part, .. } = self;
        let setting = setting_of(&process, &instance, role);
        let (index, parallelism) = (setting.index, setting.plan.vertices[setting.vertex.0].shape.parallelism);
        let start = setting.plan.vertices[setting.vertex.0].stages.first().and_then(|it| former.starts.get(it));
        let (mut stages, mut meta) = (process.job.program.instantiate(setting), TaskMeta::default());
        meta.began = Began::In(instance.generation);
        start.into_iter().for_each(|start| meta.begin_at(start, (index, parallelism)));
        let afresh = |stages: &mut dyn Stages| {
            let mut state = State::new(&process.pool, &process.local.folder);
            stages.restore(&[], &mut state).map(|()| state).map_err(stop_job)
        };
        let (mut own, broadcast) = (None, &broadcast_stages(&former) & &heirs);
        while let Some((forebear, mut left, its_meta, dealt)) = forebears.blocking_recv() {
            let TaskMeta { positions, began, clock_us, stages: its_meta, .. } = open_meta(&its_meta)?;
            let is_own = |(partition, _): &(u32, _)| forebear.has_positions && partition % parallelism == index;
            meta.positions.extend(positions.into_iter().filter(is_own));
            meta.began = if forebear.has_positions { began } else { meta.began };
            meta.clock_us = meta.clock_us.max(clock_us);
            // A waiver has given up its state.
            if its_meta.is_empty() {
                types.clear();
                continue;
            }
            let its_meta = stages.renamed(&its_meta, &renames).map_err(stop_job)?;
            let its_meta = stages.with_types_of(&its_meta, &std::mem::take(&mut types), &heirs).map_err(stop_job)?;
            let (version, hints) = (former.version, &former.terms.hints);
            let heirs = if siblings.contains(&forebear.task) { &broadcast } else { &heirs };
            let mut legacy = Legacy { version, is_same_code, hints, heirs, meta: &its_meta, state: &mut left };
            if forebear.is_replaced && stages.can_adopt(&former, heirs, &its_meta) {
                stages.adopt(legacy.reborrow(), forebear.is_rescaled).map_err(stop_job)?;
                if has_other_logic {
                    stages.check_rows(legacy).map_err(stop_job)?;
                }
                own = Some(left);
            } else {
                let state = own.take().map_or_else(|| afresh(&mut *stages), Ok)?;
                let inherited = match dealt {
                    Some(mut rows) => {
                        stages.inherit_dealt(legacy, &mut from_fn(|| rows.blocking_recv()), own.insert(state))
                    }
                    None => stages.inherit(legacy, own.insert(state)),
                };
                inherited.map_err(stop_job)?;
            }
        }
        let mut state = own.map_or_else(|| afresh(&mut *stages), Ok)?;
        stages.end_inheriting(&former, &heirs);
        gaps.iter().try_for_each(|gaps| stages.note_gaps(gaps)).map_err(stop_job)?;
        meta.stages = stages.cut(&mut state).map_err(stop_job)?.into();
        state.absorb().unwrap_or_else(|error| die(error));
        let meta = postcard::to_stdvec(&meta).expect("a meta can always be encoded").into();
        Ok(Inheritance { state, meta })
    }
}

fn open_meta(meta: &[u8]) -> Result<TaskMeta, String> {
    postcard::from_bytes(meta).map_err(|error| format!("the stopping point is damaged: {error}"))
}

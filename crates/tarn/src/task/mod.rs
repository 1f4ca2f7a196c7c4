//! One primary's operators, as the runtime sees them.

mod asking;
mod broadcast_cache;
mod counting;
pub(crate) mod editing;
mod inheritance;
mod key_sample;
pub(crate) mod key_types;
pub(crate) mod queryable;
mod rounds;
pub(crate) mod share;
mod slots;
pub(crate) mod spelling;
pub(crate) mod spot_check;
#[cfg(test)]
mod tests;
mod timekeeping;
#[cfg(test)]
pub(crate) mod workbench;

pub(crate) use crate::task::broadcast_cache::Replicas;
pub(crate) use slots::Slots;

use crate::api::message_keys::MessageKeys;
use crate::backfill::boundary::Boundary;
use crate::backlog::lanes::{self, Lanes};
use crate::backlog::{Moments, Releases};
use crate::format::Schemas;
use crate::interpreter::{Interpreter, Occasion, within};
use crate::models::in_use::InUse;
use crate::operators::roles::{Calling, Reading, Roles, Shared};
use crate::operators::shuffle::Entry;
use crate::operators::{Operator, Portion, Restore};
use crate::plan::graph::{Label, Wiring};
use crate::plan::idle_lags::IdleLags;
use crate::plan::loading::LoadedBefore;
use crate::step::fault::{Result, blame, catch};
use crate::step::fusion::Inflow;
use crate::step::lineage::Lineage;
use crate::step::rows::{Rows, Watch};
use crate::step::{Keys, Step};
use crate::task::spot_check::SpotChecks;
use crate::upgrade::gaps::{self, Gaps};
use crate::upgrade::succession::Succession;
use key_sample::KeySample;
use key_types::KeyTypes;
use rand_xoshiro::Xoshiro256PlusPlus;
use rand_xoshiro::rand_core::SeedableRng;
use rounds::Circuit;
use serde::{Deserialize, Serialize};
use std::cell::{Cell, OnceCell, Ref, RefCell, RefMut};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use tarn_connectors::StreamId;
use tarn_plan::edit::Change;
use tarn_plan::program::{
    BroadcastCache, Counting, EventTime, Failure, Figures, Framing, Program, Restoring, StageMarker, Stages, StepInput,
    StepOutput,
};
use tarn_protocol::{Backlog, VertexId, Watermark};
use tarn_state::State;

pub(crate) struct Task {
    /// Each after those that feed it.
    members: Vec<Member>,
    circuit: Circuit,
    /// The first member is one or the other.
    entry: Option<Shared<Entry>>,
    source: Option<Shared<dyn Reading>>,
    /// Each with its place among the members.
    lookups: Vec<(usize, Shared<dyn Calling>)>,
    /// How much of each stage's witness a step gives.
    witness_bytes: usize,
    slots: Slots,
    keys: Keys,
    message_keys: MessageKeys,
    stage_count: usize,
    /// Keeps the random words of two tasks apart, even if they are given the same seed.
    salt: u64,
    randoms: Vec<Xoshiro256PlusPlus>,
    portion: Portion,
    succession: Succession,
    gaps: Rc<Gaps>,
    loading: LoadedBefore,
    idle_lags: IdleLags,
    /// After a reshaping, see [`awaited_turn`](tarn_plan::program::Timekeeping::awaited_turn).
    awaited_turn: u8,
    /// Whether a stage is [midway](crate::operators::midway), or was in the last step.
    is_midway: bool,
    /// Until anything may have changed a timer. The runtime asks for it several times in each of its rounds.
    next_timer_us: OnceCell<Option<u64>>,
    keeps_lineage: bool,
    dead_letters: Option<StreamId>,
    event_time: Option<EventTime>,
    /// That of its output, if a later vertex waits for it.
    watermark: Option<Watermark>,
    /// If it has any. A backfill has an order of its own.
    releases: Option<Releases>,
    /// How many records it has taken in since the job was reshaped.
    records: u64,
    /// If they come with keys.
    key_sample: Option<KeySample>,
    key_types: RefCell<KeyTypes>,
    /// See [`Wiring::earlier_read_us`].
    earlier_read_us: Rc<Cell<u64>>,
    /// The job's stages that may have collections.
    processes: BTreeSet<String>,
    watch: Watch,
    checks: SpotChecks,
    /// If one of its formats uses a schema registry.
    schemas: Option<Schemas>,
    /// If the job has any.
    models: Option<InUse>,
    /// Unless the task is inside it.
    interpreter: Option<Arc<dyn Interpreter>>,
}

struct Member {
    label: Label,
    operator: Shared<dyn Operator>,
    inflow: Option<Box<dyn Inflow>>,
    /// That of its output after the last step.
    watermark: Watermark,
    /// The latest that this has been. It goes back when an idle input wakes, which opens no window again.
    highest_us: u64,
    /// For a stage, its [`StepOutput::witnesses`] so far in this step.
    witness: u64,
}

/// What a cut holds beside state. Everything in it goes by a stage's name.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Meta {
    pub slots: Slots,
    pub parts: BTreeMap<String, bytes::Bytes>,
    /// Whether its timers have lineages, which depends on the stages after it.
    pub keeps_lineage: bool,
    /// They are kept here so that a replay counts nothing twice. A reshaping drops them.
    figures: Figures,
    pub portion: Portion,
    awaited_turn: u8,
    /// See [`Succession::defaults`].
    defaults: BTreeMap<String, Vec<u8>>,
}

/// Also gives what may follow it: the types of keys that are in doubt, and then [`Wiring::earlier_read_us`].
fn read_meta(bytes: &[u8]) -> Result<(Meta, KeyTypes, u64)> {
    let (meta, rest) = postcard::take_from_bytes(bytes)?;
    let (key_types, rest) = if rest.is_empty() { Default::default() } else { postcard::take_from_bytes(rest)? };
    Ok((meta, key_types, if rest.is_empty() { 0 } else { postcard::from_bytes(rest)? }))
}

/// A task's slots, and one stage's part of its meta.
pub(crate) fn part_of_meta(meta: &[u8], stage: &str) -> Result<(Slots, bytes::Bytes)> {
    let Meta { slots, mut parts, .. } = postcard::from_bytes(meta)?;
    Ok((slots, parts.remove(stage).unwrap_or_default()))
}

impl Task {
    pub fn new(mut wiring: Wiring<'_>) -> Task {
        let vertex = &wiring.graph.vertices[wiring.setting.vertex.0];
        let stages = wiring.setting.plan.vertices[wiring.setting.vertex.0].stages.clone();
        let (mut members, mut circuit, mut source, mut lookups) = (Vec::new(), Circuit::default(), None, Vec::new());
        let mut releasing = BTreeMap::new();
        let mut add = |label: Label, Roles { operator, inflow, reading, asking }, wiring: &mut Wiring<'_>| {
            let (watermark, highest_us, witness) = Default::default();
            let member = Member { label, operator, inflow, watermark, highest_us, witness };
            let way = wiring.destinations.iter().find_map(|port| wiring.graph.way_of_releases(*port));
            releasing.extend(way.map(|way| (members.len(), way)));
            circuit.add(&member, wiring);
            source = reading.or(source.take());
            lookups.extend(asking.map(|lookup| (members.len(), lookup)));
            members.push(member);
        };
        let entry = (!vertex.edges_in.is_empty()).then(|| Rc::new(RefCell::new(Entry::new(&mut wiring))));
        if let Some(entry) = &entry {
            add(Label::After(stages.first().cloned().unwrap_or_default()), Roles::plain(entry.clone()), &mut wiring);
        }
        for node in &vertex.nodes {
            add(node.label.clone(), (node.operator)(&mut wiring), &mut wiring);
        }
        circuit.connect(&mut members);
        if let Some(entry) = entry.as_ref().filter(|_| circuit.fuse_merges(&members)) {
            entry.borrow_mut().is_merged = true;
        }
        let salt = (wiring.setting.vertex.0 as u64) << 48 | u64::from(wiring.setting.index) << 32;
        let is_awaited = wiring.graph.has_watermarks(wiring.setting.vertex);
        let (graph, idle_after) = (wiring.graph, vertex.watermarks.and_then(|watermarks| watermarks.idle_after));
        Task {
            members,
            circuit,
            entry,
            source,
            lookups,
            witness_bytes: if graph.is_scrutinized { size_of::<u64>() } else { 1 },
            slots: Slots::default(),
            keys: Keys::default(),
            message_keys: MessageKeys::new(vertex, graph),
            stage_count: stages.len(),
            salt,
            randoms: Vec::new(),
            portion: Portion {
                index: wiring.setting.index,
                parallelism: wiring.setting.plan.vertices[wiring.setting.vertex.0].shape.parallelism,
            },
            succession: graph.succession.clone(),
            gaps: Rc::default(),
            loading: graph.loaded_before(wiring.setting.vertex),
            idle_lags: IdleLags::of(graph, wiring.setting.vertex),
            awaited_turn: 0,
            is_midway: false,
            next_timer_us: OnceCell::new(),
            keeps_lineage: wiring.keeps_lineage(),
            dead_letters: graph.dead_letter_id(wiring.setting.vertex),
            event_time: wiring.follows_event_time().then_some(EventTime {
                is_timed_source: vertex.watermarks.is_some(),
                idle_after,
                is_loaded_first: vertex.turn.is_awaited,
                has_read_mark: wiring.follows_read_mark(),
                merges_backlogs: graph.leads_to_features(wiring.setting.vertex),
            }),
            watermark: is_awaited.then(Watermark::default),
            releases: (!releasing.is_empty() && graph.backfill.setup.get().is_none())
                .then(|| Releases { stations: releasing, lag_us: graph.lag_us(wiring.setting.vertex) }),
            records: 0,
            key_sample: vertex.spell_key.map(|_| KeySample::new(salt, vertex.has_unkeyed_input)),
            key_types: RefCell::default(),
            earlier_read_us: wiring.earlier_read_us,
            processes: graph.processes.keys().cloned().collect(),
            watch: Watch::default(),
            checks: SpotChecks::new(graph.interpreter.clone(), graph.is_scrutinized),
            models: InUse::of(&graph.models),
            interpreter: graph.interpreter.clone(),
            schemas: Some(wiring.schemas).filter(Schemas::is_needed),
        }
    }

    pub fn set_boundary(&mut self, boundary: Boundary) {
        self.source.as_ref().expect("only a source has a boundary").borrow_mut().set_boundary(boundary);
    }

    /// See [`Operator::check_at_end`].
    pub fn check_at_end(&self) -> Result<(), Failure> {
        let check = |Member { label, operator, .. }: &Member| {
            blame(label.stage(), || operator.borrow().check_at_end(label.stage()))
        };
        self.members.iter().try_for_each(check)
    }

    /// When the first of its event-time timers is due that a watermark of `time_us` does not reach.
    pub fn event_timer_after(&self, time_us: u64) -> Option<u64> {
        self.operators().filter_map(|it| it.next_event_timer_us()).filter(|due_us| *due_us > time_us).min()
    }

    fn operators(&self) -> impl Iterator<Item = Ref<'_, dyn Operator>> {
        self.members.iter().map(|member| member.operator.borrow())
    }

    fn lookups(&self) -> impl Iterator<Item = RefMut<'_, dyn Calling + 'static>> {
        self.lookups.iter().map(|(_, lookup)| lookup.borrow_mut())
    }

    fn lanes(&self) -> Option<RefMut<'_, Lanes>> {
        RefMut::filter_map(self.entry.as_ref()?.borrow_mut(), |entry| entry.lanes.as_mut()).ok()
    }

    fn with_schemas(&mut self, work: impl FnOnce(&mut Schemas) -> Result<()>) -> Result<(), Failure> {
        self.schemas.as_mut().map_or(Ok(()), |schemas| blame(self.members[0].label.stage(), || work(schemas)))
    }

    fn in_interpreter<T>(&mut self, occasion: Occasion, work: impl FnOnce(&mut Task) -> T) -> T {
        let Some(interpreter) = self.interpreter.take() else { return work(self) };
        let result = within(&*interpreter, occasion, || work(self));
        self.interpreter = Some(interpreter);
        result
    }

    /// The stage to blame for what concerns the whole task.
    fn first_stage(&self) -> &str {
        self.members[0].label.stage()
    }
}

impl Member {
    fn is_stage(&self) -> bool {
        matches!(self.label, Label::Stage(_))
    }

    /// The stages of a task, leaving out its plumbing.
    fn stages(members: &mut [Member]) -> impl Iterator<Item = (&str, RefMut<'_, dyn Operator + 'static>)> {
        members.iter_mut().filter_map(|member| match &member.label {
            Label::Stage(name) => Some((name.as_str(), member.operator.borrow_mut())),
            Label::After(_) => None,
        })
    }
}

impl Stages for Task {
    fn uses_secret(&self) -> bool {
        self.interpreter.is_some()
    }

    fn edit(
        &mut self,
        change: &Change,
        clock_us: u64,
        state: &mut State,
        keep_alive: &dyn Fn(),
    ) -> Result<Vec<bool>, Failure> {
        self.next_timer_us.take();
        let own = Member::stages(&mut self.members).find(|(stage, _)| *stage == change.stage);
        let (stage, mut operator) = own.expect("an edit goes to a task of its stage");
        blame(stage, || crate::task::editing::make(&mut *operator, (change, &self.slots), clock_us, state, keep_alive))
    }

    fn find(&mut self, erasure: &Change, state: &mut State, keep_alive: &dyn Fn()) -> Result<Vec<bool>, Failure> {
        let own = Member::stages(&mut self.members).find(|(stage, _)| *stage == erasure.stage);
        let (stage, operator) = own.expect("an edit goes to a task of its stage");
        blame(stage, || crate::task::editing::find(&*operator, (erasure, &self.slots), state, keep_alive))
    }

    fn run(&mut self, mut input: StepInput<'_>, state: &mut State, output: &mut StepOutput) -> Result<(), Failure> {
        if self.interpreter.is_some() {
            let occasion = Occasion::Step { clock_us: input.clock_us, secret: input.secret };
            return self.in_interpreter(occasion, |task| task.run(input, state, output));
        }
        self.gaps.enter();
        let _models = self.use_models(&mut input.answers)?;
        self.with_schemas(|schemas| schemas.learn(&mut input.answers))?;
        if input.timers_max != Some(0) {
            self.awaited_turn = 0;
        }
        self.next_timer_us.take();
        self.keys.clear();
        output.witnesses.clear();
        output.kept.clear();
        output.records = input.messages.len() as u64;
        let seeds = self.circuit.stations.iter().map(|station| input.seed ^ self.salt ^ station.salt);
        self.randoms.splice(.., seeds.map(Xoshiro256PlusPlus::seed_from_u64));
        let (rows, keys, dead_letters) = (Rows::new(state, &mut self.watch), &mut self.keys, self.dead_letters);
        let (watermark, checks) = (input.watermark, &mut self.checks);
        let made_up_lineage = (!self.keeps_lineage).then_some(Lineage::from(input.seed ^ self.salt));
        let stations = &self.circuit.stations[..];
        let mut step = Step {
            input,
            output,
            rows,
            keys,
            message_keys: &mut self.message_keys,
            randoms: &mut self.randoms,
            watermark,
            horizon_us: None,
            unfinished_us: None,
            timers_await_loading: self.awaited_turn > 0,
            rank_offset: 0,
            station: &stations[0],
            stations,
            dead_letters,
            checks,
            made_up_lineage,
            notices: Default::default(),
            stamps: Default::default(),
            moments: Moments::new(&input, self.releases.as_ref()),
            unranked: Default::default(),
        };
        let key_types = self.key_types.get_mut();
        let outcome = catch(|| {
            if input.is_sampled {
                step.finish_trials(|stage| StageMarker::of(stage).enter())?;
            }
            step.enter(&stations[0]);
            self.entry.iter().try_for_each(|entry| entry.borrow_mut().unpack_frames(&mut step))?;
            if let Some(sample) = &mut self.key_sample {
                sample.take(input.clock_us, step.keys.count(), |index| step.keys.bytes_at(index));
            }
            if let Some(interpreter) = self.succession.interpreter.as_ref().filter(|_| !key_types.is_empty()) {
                for &(from, frame) in input.frames {
                    if let Some(entry) = self.entry.as_ref().filter(|_| key_types.doubts(from)) {
                        key_types.vet(&**interpreter, from, &entry.borrow().keys_of(from, frame))?;
                    }
                }
            }
            for (station, lookup) in &self.lookups {
                step.enter(&stations[*station]);
                lookup.borrow_mut().read_answers(&mut step)?;
            }
            key_types.watching_maps(|| self.circuit.run(&mut self.members, &mut step))
        });
        outcome.map_err(|fault| fault.in_stage(step.stage()))?;
        self.is_midway = step.unfinished_us.is_some();
        let next_due_us = |index: &usize| self.members[*index].operator.borrow().next_event_timer_us();
        let backlog = step.input.watermark.backlog;
        let releasing = self.releases.iter().flat_map(|it| it.stations.keys());
        let unread_us = step.moments.unread_us(backlog, || releasing.filter_map(next_due_us).min());
        let releasers = self.releases.iter().flat_map(|it| it.stations.keys());
        let released_us =
            releasers.map(|it| self.members[*it].watermark.time_us).fold(step.moments.passed_on_us, u64::min);
        self.records += output.records;
        self.watermark =
            self.watermark.and_then(|_| self.members.iter().map(|member| member.watermark).reduce(Watermark::lower));
        let asking_us = self.lookups().filter_map(|lookup| lookup.backlog_us()).min();
        if let Some(watermark) = &mut self.watermark {
            watermark.backlog = Backlog {
                unread_us: unread_us.min(asking_us.unwrap_or(u64::MAX)),
                is_behind: backlog.is_behind || asking_us.is_some(),
                released_us,
                ..backlog
            };
        }
        for (member, station) in self.members.iter_mut().zip(stations).filter(|(member, _)| member.is_stage()) {
            output
                .witnesses
                .extend_from_slice(&std::mem::take(&mut member.witness).to_le_bytes()[..self.witness_bytes]);
            output.kept.push(station.kept.take());
            member.highest_us = member.highest_us.max(member.watermark.time_us);
        }
        output.witnesses.resize(output.witnesses.len().max(self.stage_count), 0);
        Ok(())
    }
}

impl Restoring for Task {
    fn restore(&mut self, meta: &[u8], state: &mut State) -> Result<(), Failure> {
        let (Meta { mut slots, mut parts, figures, awaited_turn, .. }, key_types, read_us) = match meta {
            [] => Default::default(),
            _ => blame(self.first_stage(), || read_meta(meta))?,
        };
        self.key_types.replace(key_types);
        self.gaps = blame(self.first_stage(), || Gaps::of(parts.remove(gaps::META_PART).as_ref()))?.into();
        self.earlier_read_us.set(read_us);
        self.is_midway = parts.values().any(|part| crate::operators::midway::is_marked(part));
        if let Some((mut lanes, meta)) = self.lanes().and_then(|lanes| Some((lanes, parts.remove(lanes::META_PART)?))) {
            blame(self.first_stage(), || lanes.restore(&meta, state))?;
        }
        let succession = &self.succession;
        for (stage, mut operator) in Member::stages(&mut self.members) {
            let meta = parts.remove(stage).unwrap_or_default();
            blame(stage, || operator.restore(Restore { stage, meta: &meta, slots: &mut slots, succession }))?;
        }
        self.with_schemas(|schemas| schemas.restore(&mut slots, state))?;
        (self.slots, self.awaited_turn) = (slots, awaited_turn);
        self.restore_figures(&figures);
        let Some((stage, _)) = parts.pop_first() else { return Ok(()) };
        let reason = "it has timers or lookups outstanding, but is no longer in the job; put it back".to_owned();
        Err(Failure::Stage { stage, reason })
    }

    fn load_slice(&mut self, state: &mut State) -> Result<bool, Failure> {
        self.next_timer_us.take();
        for (stage, mut operator) in Member::stages(&mut self.members) {
            if !blame(stage, || operator.load_slice(state))? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn use_cache(&mut self, cache: Box<dyn BroadcastCache>) {
        let mut replicas = Replicas::of(cache);
        for (stage, mut operator) in Member::stages(&mut self.members) {
            replicas.remove(stage).into_iter().for_each(|replica| operator.use_replica(replica));
        }
    }

    fn take_cache(&mut self) -> Option<Box<dyn BroadcastCache>> {
        let stages = Member::stages(&mut self.members);
        Replicas::cache_of(
            stages.filter_map(|(stage, mut operator)| Some((stage.to_owned(), operator.take_replica()?))),
        )
    }

    fn cut(&mut self, state: &mut State) -> Result<Vec<u8>, Failure> {
        self.next_timer_us.take();
        self.with_schemas(|schemas| schemas.cut(state))?;
        self.models.iter_mut().for_each(InUse::log_again);
        let mut meta = Meta { slots: self.slots.clone(), keeps_lineage: self.keeps_lineage, ..Meta::default() };
        (meta.portion, meta.awaited_turn) = (self.portion, self.awaited_turn);
        let default = |stage: &str| Some((stage.to_owned(), self.succession.defaults.get(stage)?.description.clone()));
        meta.defaults.extend(self.stage_names().filter_map(default));
        meta.figures = self.figures();
        meta.parts.extend(self.gaps.part());
        let held = blame(self.first_stage(), || self.lanes().map_or(Ok(Vec::new()), |mut lanes| lanes.cut(state)))?;
        meta.parts.extend((!held.is_empty()).then(|| (lanes::META_PART.to_owned(), held.into())));
        for (stage, mut operator) in Member::stages(&mut self.members) {
            let part = blame(stage, || operator.cut(state))?;
            if !part.is_empty() {
                meta.parts.insert(stage.to_owned(), part.into());
            }
        }
        blame(self.first_stage(), || match (&*self.key_types.borrow(), self.earlier_read_us.get()) {
            (key_types, 0) if key_types.is_empty() => Ok(postcard::to_stdvec(&meta)?),
            (key_types, 0) => Ok(postcard::to_stdvec(&(meta, key_types))?),
            (key_types, read_us) => Ok(postcard::to_stdvec(&(meta, key_types, read_us))?),
        })
    }
}

impl Framing for Task {
    fn keys_of<'a>(&self, from: VertexId, frame: &'a [u8], made: &'a mut Vec<Vec<u8>>) -> Vec<&'a [u8]> {
        let mut keys = self.entry.as_ref().map_or(Vec::new(), |entry| entry.borrow().keys_of(from, frame));
        self.operators().for_each(|operator| operator.guess_rows(&keys, made));
        keys.extend(made.iter().map(Vec::as_slice));
        keys
    }

    fn sorted(&self, from: VertexId, frame: &[u8]) -> Option<Vec<u8>> {
        self.entry.as_ref()?.borrow().sorted(from, frame)
    }

    fn broadcasts<'a>(&self, from: VertexId, rest: &'a [u8]) -> Vec<&'a [u8]> {
        self.entry.as_ref().map_or(Vec::new(), |entry| entry.borrow().broadcasts(from, rest))
    }

    fn part_bytes(&self, from: VertexId, rest: &[u8], least_bytes: usize) -> usize {
        self.entry.as_ref().map_or(rest.len(), |entry| entry.borrow().part_bytes(from, rest, least_bytes))
    }
}

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_task_meta: Meta);

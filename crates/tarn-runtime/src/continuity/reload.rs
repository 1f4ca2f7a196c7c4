//! Having a stopped job load tables again that may have [missed deletions](super::deletions).
//!
//! The tables and their sources are struck from the state that the stopped job's plan lists. No code makes such a plan, so
//! whoever goes on from it reshapes the job. To that, they are new stages: the tables start empty, their sources start from
//! the oldest message, and the joins wait for the load. `journal/reloading-tables.md` has the reasons.

use super::deletions::metas_of;
use super::input_check::sort;
use super::loads::find_lost_start;
use crate::admission;
use crate::job::{Instance, Job};
use crate::refusal::Refusal;
use crate::starting_offsets::Starting;
use crate::stored_record::{self, damaged};
use serde_json::Value;
use std::collections::BTreeSet;
use tarn_connectors::retry::persist;
use tarn_connectors::{Result, StartingOffsets};
use tarn_plan::program::{Plan, VERSIONS};
use tarn_protocol::{CoordinatorId, JobPhase, Record, Tick, VertexId, wire};
use xxhash_rust::xxh3::xxh3_64;

/// Since this stored format, a job has noted all that a topic may not give back: [edits](note_edit), and what its tables have met.
const NOTING_FORMAT: u32 = 29;

/// Some tables with all their sources, and those sources with all their tables.
pub struct Reload {
    sources: BTreeSet<String>,
    own_stages: BTreeSet<String>,
    tables: BTreeSet<String>,
    stopping_point: Tick,
    why: String,
}

impl Reload {
    pub(super) fn of<'a>(job: &Job, record: &Record, stale: impl Iterator<Item = &'a String>, why: &str) -> Reload {
        let (mut sources, mut tables) = (BTreeSet::from_iter(stale.cloned()), BTreeSet::new());
        let mut others = job.program.table_sources();
        loop {
            let is_fed = |_: &String, own: &mut Vec<String>| own.iter().any(|source| sources.contains(source));
            let Some((table, own)) = others.extract_if(.., is_fed).next() else { break };
            tables.insert(table);
            sources.extend(own);
        }
        let own_stages = sources.iter().flat_map(|source| job.program.own_stages(source)).collect();
        Reload { sources, own_stages, tables, stopping_point: record.progress.checkpoint, why: why.to_owned() }
    }

    /// What the job's code would have to discard.
    pub(super) fn sources_and_tables(&self) -> impl Iterator<Item = &String> {
        self.sources.iter().chain(&self.tables)
    }

    fn stages(&self) -> impl Iterator<Item = &String> {
        self.sources_and_tables().chain(&self.own_stages)
    }

    fn has(&self, stage: &String) -> bool {
        self.stages().any(|own| own == stage)
    }

    /// Why loading the tables again could lose rows or repeat output, if it could.
    pub(super) async fn find_obstacle(
        &self,
        job: &Job,
        instance: &Instance,
        record: &Record,
        former: &Plan,
    ) -> Result<Option<String>> {
        if let Some(other) = self.other_reader(job) {
            return Ok(Some(format!("{other} would get the same messages twice")));
        }
        // Compaction leaves only a key's last message. If that was dropped on its way, the row came of an earlier one.
        if let Some(stage) = self.stage_between(job) {
            return Ok(Some(format!("stage {stage:?} may have dropped a key's last message, or given it another key")));
        }
        if (0..job.plan.vertices.len()).any(|id| self.may_make_dead_letters(job, VertexId(id))) {
            return Ok(Some("a key's last message may have become a dead letter".into()));
        }
        if record.assignment.first_format.is_some_and(|format| format < NOTING_FORMAT) {
            return Ok(Some(
                "the job began under a release that did not note whether a topic can rebuild its table".into(),
            ));
        }
        if !record.assignment.provenance.imports.is_empty() {
            return Ok(Some("the job began from a savepoint or from files, whose rows the topic may lack".into()));
        }
        for table in &self.tables {
            if former.state.get(table).is_some_and(|kept| kept == VERSIONS) {
                return Ok(Some(format!("stage {table:?} keeps versions, which a compacted topic cannot give back")));
            }
            if was_edited(instance, former, table).await.map_err(sort)? {
                return Ok(Some(format!("stage {table:?} has had entries set or erased by hand")));
            }
        }
        for (id, vertex) in job.plan.vertices.iter().enumerate() {
            let Some(stream) = vertex.source.as_ref().filter(|_| self.sources.contains(&vertex.stages[0])) else {
                continue;
            };
            if job.program.is_timed_source(VertexId(id)) {
                return Ok(Some(format!("no join waits for the load of a timed source, as that of {stream:?} is")));
            }
            if !job.program.reads_changelog(VertexId(id)) {
                return Ok(Some(format!(
                    "Kafka compacts topic {stream:?} by the messages' keys, which may not be the table's"
                )));
            }
            let is_whole = find_lost_start(&*instance.stores.input, stream).await?.is_none();
            if !is_whole || job.program.starting_offsets(&vertex.stages[0]) != StartingOffsets::Earliest {
                return Ok(Some(format!("it would not get all that was ever written to topic {stream:?}")));
            }
        }
        if let Some(obstacle) = self.find_in_metas(job, instance, record, former).await.map_err(sort)? {
            return Ok(Some(obstacle));
        }
        // Tasks that have begun to reshape must all take on the same stages.
        let is_at_rest = record.progress.phase == JobPhase::Stopped && !admission::has_live_member(job, record).await;
        Ok((!is_at_rest).then(|| "the job has begun to start, or some of its workers have run since its stop".into()))
    }

    /// What the stopped tasks have noted.
    async fn find_in_metas(
        &self,
        job: &Job,
        instance: &Instance,
        record: &Record,
        former: &Plan,
    ) -> anyhow::Result<Option<String>> {
        let vertices = former.vertices.iter().enumerate();
        for (id, vertex) in vertices.filter(|(_, vertex)| vertex.stages.iter().any(|stage| self.has(stage))) {
            let metas = metas_of(instance, record, former, VertexId(id)).await?;
            // A key may have been deleted in its new partition while the job was stopped, and its value stays in the old.
            if let Some((stream, meta)) = vertex.source.as_ref().zip(metas.first()) {
                let first = Starting::first_partitions(job, instance, vertex, meta.began).await?;
                let count = instance.stores.input.partitions(stream).await?;
                if first.is_some_and(|first| first < count) {
                    return Ok(Some(format!(
                        "topic {stream:?} has been given partitions, and Kafka compacts each by itself"
                    )));
                }
            }
            for stage in vertex.stages.iter().filter(|stage| self.has(stage) && !self.sources.contains(*stage)) {
                for meta in metas.iter().filter(|_| former.state.contains_key(stage)) {
                    let met = job.program.find_reload_obstacle(stage, &meta.stages).map_err(anyhow::Error::msg)?;
                    if let Some(met) = met {
                        return Ok(Some(format!("stage {stage:?} {met}")));
                    }
                }
            }
        }
        Ok(None)
    }

    fn may_make_dead_letters(&self, job: &Job, vertex: VertexId) -> bool {
        let stages = &job.plan.vertices[vertex.0].stages;
        self.stages().any(|stage| stages.contains(stage)) && job.program.letter_writer(vertex).is_some()
    }

    /// Any other stage that one of the sources feeds.
    fn stage_between(&self, job: &Job) -> Option<String> {
        let mut all = (0..job.plan.vertices.len()).flat_map(|id| job.program.outline(VertexId(id)).stage_inputs);
        let is_fed = |inputs: &[String]| inputs.iter().any(|it| self.has(it) && !self.tables.contains(it));
        all.find(|(stage, inputs)| !self.has(stage) && is_fed(inputs)).map(|(stage, _)| stage)
    }

    /// Anything but the tables that the sources' records reach, and on which they would leave a mark.
    fn other_reader(&self, job: &Job) -> Option<String> {
        let (plan, mut reached) = (&job.plan, &self.sources | &self.own_stages);
        for (id, vertex) in plan.vertices.iter().enumerate() {
            let outline = job.program.outline(VertexId(id));
            for stage in vertex.stages.iter().filter(|stage| !self.has(stage)) {
                if outline.stage_inputs.get(stage).is_some_and(|inputs| inputs.iter().any(|it| reached.contains(it))) {
                    // A lookup has shapes too.
                    if plan.state.contains_key(stage) || plan.shapes.contains_key(stage) {
                        return Some(format!("stage {stage:?}"));
                    }
                    reached.insert(stage.clone());
                }
            }
            // Nothing says which stages write a table of a database, so any in its vertex or in those before may.
            let near = vertex.shape.upstreams.iter().map(|it| &plan.vertices[it.0]).chain([vertex]);
            let is_near = near.flat_map(|it| &it.stages).any(|stage| reached.contains(stage));
            let mut outputs = outline.outputs.iter();
            if let Some(output) =
                outputs.find(|it| it.table && is_near || it.stages.iter().any(|it| reached.contains(it)))
            {
                return Some(format!("output {:?}", output.name));
            }
        }
        None
    }

    /// Call it once the job is in this build's format. Any number of coordinators may do so at once.
    pub async fn carry_out(&self, job: &Job) -> std::result::Result<(), Refusal> {
        while !persist("store the job's record", || self.strike_from_plan(job)).await.map_err(Refusal::from)? {}
        tracing::warn!("{}. So {:?} will be loaded again, before anything is joined", self.why, self.tables);
        Ok(())
    }

    /// Returns false if the record has changed since it was read.
    async fn strike_from_plan(&self, job: &Job) -> Result<bool> {
        let record = job.read_record().await?;
        if (record.progress.phase, record.progress.checkpoint) != (JobPhase::Stopped, self.stopping_point) {
            return Ok(true);
        }
        // It may have fields that no `Plan` has.
        let mut plan: Value = serde_json::from_str(&record.assignment.job).map_err(damaged)?;
        let state = plan["state"].as_object_mut().ok_or_else(|| damaged("its plan lists no state"))?;
        if self.stages().filter_map(|stage| state.remove(stage)).count() == 0 {
            return Ok(true);
        }
        // Copies of a control store are told apart by their leaders (rule 13), so this change needs a leader of its own.
        let mut assignment = record.handed_to(CoordinatorId(rand::random()), record.assignment.identity.clone());
        assignment.job = plan.to_string();
        let assignment = stored_record::encode_assignment(&assignment);
        job.control.swap(record.version, Some(assignment), wire::encode(&record.progress)).await
    }
}

/// Call it before an operator's edit of these stages is made. A table that has had one is no mere copy of its topic.
pub async fn note_edit(job: &Job, record: &Record, stages: &[&String]) -> anyhow::Result<()> {
    let tables = job.program.table_sources();
    for table in stages.iter().filter(|stage| job.settings.kafka.is_some() && tables.contains_key(**stage)) {
        let checkpoints = job.checkpoints(record.assignment.instance)?;
        checkpoints.all()[0].write_backup(&note_name(table), &job.plan.version).await?;
    }
    Ok(())
}

/// Whether it has been since it was last discarded.
async fn was_edited(instance: &Instance, former: &Plan, table: &str) -> anyhow::Result<bool> {
    let store = &instance.checkpoints.all()[0];
    let Some(name) = store.backup_names(&note_name(table)).await?.pop() else { return Ok(false) };
    let version: u32 = store.read_backup(&name).await?;
    Ok(!former.changes.iter().any(|it| it.is_discard && it.stage == table && it.since > version))
}

fn note_name(table: &str) -> String {
    format!("edited-{:016x}", xxh3_64(table.as_bytes()))
}

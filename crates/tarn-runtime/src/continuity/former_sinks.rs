//! Checking that the output stores still have what earlier versions of the job committed.
//!
//! A sink checks its own count when it opens, but a reshaping has sinks count afresh. So the counts of the stopping point
//! are copied to the control store, and every rollback compares the stores with them.

use super::earlier_output;
use super::input_check::{sort, sound_part};
use crate::job::{Instance, Job};
use anyhow::{Result, anyhow};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use tarn_connectors::retry::persist;
use tarn_connectors::{ControlStore, Error, Position};
use tarn_plan::program::Plan;
use tarn_plan::savepoint::TableSink;
use tarn_protocol::{Epoch, Halt, JobPhase, Record, Role, TaskId, Tick, uncommitted_in_part};

/// Each call about a table takes one of the database's connections.
const CALLS_AT_ONCE: usize = 32;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct FormerSinks {
    /// The latest whose sinks are here.
    stopping_point: Tick,
    /// The streams that its job wrote.
    outputs: Vec<String>,
    /// By task, and whether it wrote a table. A store keeps one position for each task number.
    sinks: BTreeMap<(TaskId, bool), FormerSink>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct FormerSink {
    table: Option<String>,
    /// How many frames it committed, between these epochs.
    count: u64,
    since: Epoch,
    until: Epoch,
}

/// An output that has lost some of what a former sink committed.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum Lacking {
    Stream(String),
    Table(String),
}

/// Fails if a store has lost output of an earlier version. It fences the former sinks, so the output must be claimed.
pub async fn check(job: &Job, instance: &Instance, record: &Record) -> Result<(), Halt> {
    let check = || async {
        let (version, stored) = FormerSinks::read(job, instance).await?;
        let mut former = stored.clone().updated(instance, record).await.map_err(sort)?;
        let mut lacking = former.find_lacking(instance, record.assignment.rollback).await?;
        lacking.extend(earlier_output::find_lacking(job, instance, record).await?.into_iter().map(Lacking::Stream));
        if !lacking.is_empty() {
            let lacking = Vec::from_iter(lacking.iter().map(Lacking::to_string)).join(" and ");
            return Err(lost(&lacking));
        }
        earlier_output::note(job, instance, record).await?;
        former.note_tables_at_waiver(job, instance, record, &stored).await?;
        // In Kafka the new sinks overwrite their forebears' positions as soon as they open.
        let has_heir = |task: TaskId| job.topology.tasks().any(|it| it == task) && job.topology.is_sink(task);
        former.sinks.retain(|(task, is_table), _| *is_table || instance.stores.kafka.is_none() || !has_heir(*task));
        let bytes = postcard::to_stdvec(&former).expect("it is plain data");
        match former == stored || store(job, instance).swap(version, None, bytes.into()).await? {
            true => Ok(()),
            false => Err(Error::Unavailable("another coordinator has checked it meanwhile".into())),
        }
    };
    persist("check what earlier versions of the job have committed", check).await
}

/// Fails if a sink that has yet to commit finds that its store has lost what its forebears wrote. Its first commit would
/// hide that.
pub async fn check_inherited(
    job: &Job,
    instance: &Instance,
    sink: (TaskId, bool),
    position: Position,
) -> tarn_connectors::Result<()> {
    if position.frontier.epoch >= instance.generation {
        return Ok(());
    }
    let sinks = FormerSinks::read(job, instance).await?.1.sinks;
    for ((task, is_table), former) in sinks.into_iter().filter(|(_, former)| former.until <= instance.generation) {
        let found = match (task, is_table) {
            same if same == sink => Some(position),
            // Tasks may have other numbers now. Reading a table's position fences nobody.
            (_, true) if sink.1 => {
                instance.stores.output.former_position(Role { task, since: former.since }, true).await?
            }
            _ => None,
        };
        if found.is_some_and(|found| !former.is_covered_by(found)) {
            return Err(lost(&former.table.map_or("its output".to_owned(), |table| Lacking::Table(table).to_string())));
        }
    }
    Ok(())
}

fn lost(lacking: &str) -> Error {
    Error::Fatal(Halt::store_loss(format!("what an earlier version of the job wrote to {lacking}")))
}

/// The outputs for which [`check`] would fail.
pub async fn find_lacking(job: &Job, instance: &Instance, record: &Record) -> Result<BTreeSet<Lacking>> {
    let former = FormerSinks::read(job, instance).await?.1.updated(instance, record).await?;
    let mut lacking = former.find_lacking(instance, record.assignment.epoch).await?;
    lacking.extend(earlier_output::find_lacking(job, instance, record).await?.into_iter().map(Lacking::Stream));
    Ok(lacking)
}

/// How far the tasks of earlier versions had come in their tables.
pub async fn of_tables(job: &Job, instance: &Instance) -> Result<Vec<TableSink>> {
    let of_table =
        |((task, _), FormerSink { table, count, since, .. })| Some(TableSink { table: table?, task, count, since });
    Ok(FormerSinks::read(job, instance).await?.1.sinks.into_iter().filter_map(of_table).collect())
}

fn store(job: &Job, instance: &Instance) -> Box<dyn ControlStore> {
    job.control.subrecord(&crate::backup::name_of_former_sinks(instance.id))
}

impl FormerSinks {
    /// With the version at which they are stored.
    async fn read(job: &Job, instance: &Instance) -> tarn_connectors::Result<(u64, FormerSinks)> {
        let stored = store(job, instance).read().await?;
        let damaged = |why| Error::fatal(format!("the control store's list of former sinks is damaged: {why}"));
        match stored.version {
            0 => Ok((0, FormerSinks::default())),
            version => Ok((version, postcard::from_bytes(&stored.progress).map_err(damaged)?)),
        }
    }

    /// With the sinks of the stopping point that `record` goes on from, and without those that a waiver has covered.
    async fn updated(mut self, instance: &Instance, record: &Record) -> Result<FormerSinks> {
        let Record { assignment, progress, .. } = record;
        if progress.phase == JobPhase::Reshaping && self.stopping_point < progress.checkpoint {
            let former: Plan = serde_json::from_str(&assignment.former_job)?;
            let (topology, at) = (&former.topology(), progress.checkpoint);
            let read = |task| async move { anyhow::Ok((task, sound_part(instance, task, at).await?)) };
            let reads = Vec::from_iter(topology.tasks().filter(|task| topology.is_sink(*task)).map(read));
            for (task, part) in stream::iter(reads).buffered(CALLS_AT_ONCE).try_collect::<Vec<_>>().await? {
                let Some(part) = part else { continue };
                let count = uncommitted_in_part(topology, task, &part).map_err(|why| anyhow!(why))?.start;
                let table = former.vertices[topology.locate(task).0.0].table.as_ref().map(|it| it.name.clone());
                // A Kafka sink that has committed nothing may still have its forebears' receipts.
                if count > 0 || table.is_none() && instance.stores.kafka.is_some() {
                    let (since, until) = (progress.recounted, assignment.reshaped);
                    let sink = FormerSink { table, count, since, until };
                    self.sinks.insert((task, sink.table.is_some()), sink);
                }
            }
            (self.stopping_point, self.outputs) = (at, former.outputs);
        }
        self.sinks.retain(|_, sink| assignment.waivers.last().is_none_or(|waiver| waiver.epoch <= sink.until));
        Ok(self)
    }

    /// A waiver has sinks count afresh too. It covers only what the tables lacked then, so what they had is noted.
    async fn note_tables_at_waiver(
        &mut self,
        job: &Job,
        instance: &Instance,
        record: &Record,
        stored: &FormerSinks,
    ) -> tarn_connectors::Result<()> {
        let Some(waiver) = record.waiver_of_checkpoint() else { return Ok(()) };
        let mut tables =
            BTreeMap::from_iter(stored.sinks.iter().filter_map(|((task, _), it)| Some((*task, it.table.clone()?))));
        for (vertex, table) in job.plan.tables() {
            tables.extend(job.topology.tasks_of(vertex).map(|task| (task, table.name.clone())));
        }
        tables.retain(|task, _| !self.sinks.contains_key(&(*task, true)));
        for (task, table) in tables {
            let found =
                instance.stores.output.former_position(Role { task, since: record.assignment.rollback }, true).await;
            // The waiver has covered a position that is damaged.
            let found = if let Err(Error::Fatal(_)) = found { None } else { found? };
            if let Some(Position { count: count @ 1.., frontier }) = found {
                self.sinks.insert(
                    (task, true),
                    FormerSink { table: Some(table), count, since: frontier.epoch, until: waiver.epoch },
                );
            }
        }
        Ok(())
    }

    /// It may fence a task as the incarnation `since`, so that must be no later than the next to open its sink.
    async fn find_lacking(&self, instance: &Instance, since: Epoch) -> tarn_connectors::Result<BTreeSet<Lacking>> {
        // A sink would wait for a topic that is gone.
        let is_gone = match &instance.stores.kafka {
            Some(kafka) if self.sinks.keys().any(|(_, is_table)| !is_table) => kafka.has_lost_positions().await?,
            _ => false,
        };
        let look = |(&(task, is_table), sink): (&(TaskId, bool), &FormerSink)| {
            let (role, sink) = (Role { task, since }, sink.clone());
            async move {
                let position = match is_gone && !is_table {
                    true => Err(Error::Fatal("its position is gone".into())),
                    false => instance.stores.output.former_position(role, is_table).await,
                };
                match position {
                    Ok(position) if position.is_none_or(|position| sink.is_covered_by(position)) => Ok(Vec::new()),
                    Ok(_) | Err(Error::Fatal(_)) => Ok(match sink.table {
                        Some(table) => vec![Lacking::Table(table)],
                        None => self.outputs.iter().cloned().map(Lacking::Stream).collect(),
                    }),
                    Err(error) => Err(error),
                }
            }
        };
        let looks = Vec::from_iter(self.sinks.iter().map(look));
        Ok(stream::iter(looks).buffered(CALLS_AT_ONCE).try_concat().await?.into_iter().collect())
    }
}

impl FormerSink {
    /// A later version's commit counts too, since it was made only after [`check_inherited`] had passed.
    fn is_covered_by(&self, Position { count, frontier }: Position) -> bool {
        self.count == 0 || frontier.epoch >= self.until || frontier.epoch >= self.since && count >= self.count
    }
}

impl Lacking {
    pub fn is_stream(&self) -> bool {
        matches!(self, Lacking::Stream(_))
    }
}

impl fmt::Display for Lacking {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Lacking::Stream(stream) => write!(f, "output {stream:?}"),
            Lacking::Table(table) => write!(f, "table {table}"),
        }
    }
}

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_former_sinks: FormerSinks);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_count_of_its_own_or_a_later_commit_covers_a_sink() {
        let sink = FormerSink { table: None, count: 5, since: Epoch(10), until: Epoch(20) };
        for (count, epoch, is_covered) in [(5, 10, true), (4, 19, false), (9, 9, false), (1, 20, true), (0, 0, false)] {
            let frontier = Tick { epoch: Epoch(epoch), ..Tick::ZERO };
            assert_eq!(sink.is_covered_by(Position { count, frontier }), is_covered, "{count} in epoch {epoch}");
        }
    }
}

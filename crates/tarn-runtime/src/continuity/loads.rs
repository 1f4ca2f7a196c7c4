//! Refusing to fill an empty table from a topic that has lost its start.
//!
//! Retention deletes a key's last message with all the others of its age, so the table would lack each row that has not changed
//! since. A new snapshot makes such a topic whole again, but only its users can know that. They say so by naming a start.

use crate::admission::import::is_import;
use crate::job::{Job, plan_of};
use crate::refusal::Refusal;
use crate::stores::Stores;
use std::collections::BTreeSet;
use tarn_connectors::Result;
use tarn_connectors::retry::persist;
use tarn_plan::program::Plan;
use tarn_protocol::{Epoch, Record, VertexId};

/// For a job that is about to start for the first time, or from a stopping point. An import has been vetted when it was made.
pub async fn vet_start(job: &Job, record: &Record) -> Result<(), Refusal> {
    if !record.progress.started && !record.progress.phase.is_at_stopping_point() {
        return vet(job, &BTreeSet::new(), None, |_| false).await;
    }
    if record.progress.phase.is_at_stopping_point() && record.progress.halt.is_none() {
        super::gaps::vet(job, record).await?;
        return vet_succession(job, &plan_of(record.job_of_checkpoint())?).await;
    }
    Ok(())
}

/// For a job that is to go on from the `former`. If it cannot do that at all, others say why.
pub(crate) async fn vet_succession(job: &Job, former: &Plan) -> Result<(), Refusal> {
    match job.program.heirs(former) {
        Ok(heirs) if !is_import(former) => vet(job, &heirs, Some(former), |_| false).await,
        _ => Ok(()),
    }
}

/// Only the `heirs` start with state. `is_named` says whether the operator has given a stream's start.
pub(crate) async fn vet(
    job: &Job,
    heirs: &BTreeSet<String>,
    former: Option<&Plan>,
    is_named: impl Fn(&str) -> bool,
) -> Result<(), Refusal> {
    let table_sources = job.program.table_sources();
    for (id, vertex) in job.plan.vertices.iter().enumerate() {
        let Some((stream, source)) = vertex.source.as_ref().zip(vertex.stages.first()) else { continue };
        if heirs.contains(source) || job.program.names_starting_offsets(source) || is_named(stream) {
            continue;
        }
        // The embedded log makes any stream that it is asked about, and keeps only those of the job's own folder.
        if job.settings.kafka.is_none() && former.is_none_or(|former| former.inputs().all(|it| it != stream)) {
            continue;
        }
        // A stream of plain records, such as prices, may be meant to count only from its oldest message on.
        let has_had_rows = |stage: &String| former.is_some_and(|former| former.state.contains_key(stage));
        let own_stages = job.program.own_stages(source);
        let would_lack_rows = |table: &String| match heirs.contains(table) {
            true => own_stages.iter().any(|stage| has_had_rows(stage) && !heirs.contains(stage)),
            false => {
                job.program.reads_changelog(VertexId(id)) || table_sources.contains_key(table) && has_had_rows(table)
            }
        };
        // Those have the tables behind a stage with state too.
        let changelogs = job.plan.terms.changelogs.iter();
        let mut tables = changelogs.filter(|(_, sources)| sources.contains(source)).map(|(table, _)| table);
        let Some(table) = tables.find(|table| would_lack_rows(table)) else { continue };
        let stores = job.stores(0, Epoch::default()).map_err(|error| Refusal(format!("{error:#}")))?;
        let look = || find_lost_start(&stores, stream);
        if let Some((partition, offset)) =
            persist("see where a table's topic begins", look).await.map_err(Refusal::from)?
        {
            return Err(Refusal(format!(
                "source {source:?} would fill stage {table:?} from topic {stream:?}, whose partition {partition} has lost all \
                 before offset {offset}. The table would lack each row that has not changed since. Nothing has been changed. \
                 Have every row written to the topic again, as a new snapshot of Debezium's does. Then, or if it needs no \
                 older row, give the source the starting offsets `earliest`"
            )));
        }
    }
    Ok(())
}

/// A partition that does not begin at offset 0, with its first offset. Compaction leaves that as it is.
pub(super) async fn find_lost_start(stores: &Stores, stream: &str) -> Result<Option<(u32, u64)>> {
    if stores.kafka.is_some() && stores.input.identity(stream).await?.is_none() {
        return Ok(None);
    }
    let firsts = stores.input.extent(stream).await?.offsets.into_iter().map(|held| held.start);
    Ok((0..).zip(firsts).find(|(_, first)| *first > 0))
}

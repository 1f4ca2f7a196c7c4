//! Keeps a shadow from changing the output or the state of the job that it was made from.
//!
//! Stores keep two runs of one job from sharing an output, but not two jobs of different names. So an import notes in the
//! record what belongs to the original, and each output is checked when the shadow first has it, at any start or upgrade.

use crate::job::{Job, plan_of};
use crate::refusal::Refusal;
use std::collections::{BTreeMap, BTreeSet};
use tarn_plan::program::Plan;
use tarn_plan::savepoint::Origin;
use tarn_protocol::{Record, Shadow};

/// What the job in `record` must leave alone once it has started from `origin`, or from files alone, if it is a shadow then.
pub(super) fn after_import(job: &Job, record: &Record, origin: Option<&Origin>) -> Result<Option<Shadow>, Refusal> {
    let own = record.assignment.provenance.shadow.clone();
    let inherited = origin.and_then(|origin| origin.provenance.shadow.clone());
    let is_shadow = origin.map_or(job.settings.start.job_name.is_some() && !record.progress.started, |origin| {
        origin.plan.name != job.plan.name
    });
    if !is_shadow {
        return Ok(own.or(inherited));
    }
    // A job may take on the state of its own shadow.
    if inherited.iter().flat_map(|it| it.streams.values()).any(|owner| *owner == job.plan.name) {
        return Ok(own);
    }
    let mut shadow = Shadow::default();
    for Shadow { streams, tables } in [origin.map(|origin| used_by(&origin.plan)), inherited].into_iter().flatten() {
        shadow.streams.extend(streams);
        shadow.tables.extend(tables);
    }
    // A job that was no shadow keeps what it has.
    let held = held_by(record)?.filter(|_| own.is_none()).unwrap_or_default();
    let own = own.unwrap_or_default();
    for (names, held, own) in
        [(&mut shadow.streams, held.streams, own.streams), (&mut shadow.tables, held.tables, own.tables)]
    {
        names.extend(own);
        names.retain(|name, owner| {
            *owner != job.plan.name && !held.contains_key(name) && !job.settings.start.means(name)
        });
    }
    Ok(Some(shadow))
}

/// The only lookups that may write in a job that is a shadow [after an import](after_import), unless all may.
///
/// Consent is given to one job. So it lasts through that job's later imports and moves, and no shadow of it has any.
pub(super) fn writers_after_import(job: &Job, record: &Record, origin: Option<&Origin>) -> Option<BTreeSet<String>> {
    let mut writers = match origin.filter(|origin| origin.plan.name == job.plan.name) {
        _ if record.progress.started || record.assignment.provenance.shadow.is_some() => {
            record.assignment.provenance.writers.clone()?
        }
        Some(origin) => origin.provenance.writers.clone()?,
        None => BTreeSet::new(),
    };
    writers.extend(job.settings.start.writers.iter().cloned());
    Some(writers)
}

fn used_by(plan: &Plan) -> Shadow {
    let owned = |name: &str| (name.to_owned(), plan.name.clone());
    Shadow {
        streams: plan.inputs().chain(plan.outputs.iter().map(String::as_str)).map(owned).collect(),
        tables: plan.tables().map(|(_, table)| owned(&table.name)).collect(),
    }
}

fn held_by(record: &Record) -> Result<Option<Shadow>, Refusal> {
    Ok(plan_in(record)?.as_ref().map(used_by))
}

fn plan_in(record: &Record) -> Result<Option<Plan>, Refusal> {
    (record.version > 0).then(|| plan_of(&record.assignment.job)).transpose()
}

/// Refuses a `shadow` any output that the job in `record` lacks, unless the operator has said that it is the shadow's own.
pub(crate) fn vet_outputs(job: &Job, record: &Record, shadow: Option<&Shadow>) -> Result<(), Refusal> {
    let Some(shadow) = shadow else { return Ok(()) };
    let (former, start, me) = (plan_in(record)?, &job.settings.start, &job.plan.name);
    let vet = |name: &String, owners: &BTreeMap<String, String>| {
        let is_named = start.streams.iter().any(|(_, new)| new == name);
        let whose = match owners.get(name) {
            _ if start.means(name) => return Ok(()),
            Some(owner) => format!("which belongs to job {owner:?}, of which the savepoint was taken"),
            // The original may have gained this output since, and runs the same code.
            None if start.job_name.is_some() && !is_named => "as would the job that it is a shadow of".to_owned(),
            None => return Ok(()),
        };
        let in_code = start.name_in_code(name);
        Err(Refusal(format!(
            "job {me:?} would write to {name:?}, {whose}. Nothing has been changed. Give it an output of its own, as with \
             --stream {in_code}={me}-{in_code}. If that name is meant, as on other servers, say --stream {name}={name}"
        )))
    };
    let is_new_stream = |name: &&String| former.iter().all(|it| !it.outputs.contains(name));
    let is_new_table = |name: &&String| former.iter().flat_map(Plan::tables).all(|(_, table)| table.name != **name);
    // Each embedded log has only one job's streams.
    let mut streams = job.plan.outputs.iter().filter(is_new_stream).filter(|_| job.settings.kafka.is_some());
    streams.try_for_each(|name| vet(name, &shadow.streams))?;
    job.plan.tables().map(|(_, table)| &table.name).filter(is_new_table).try_for_each(|name| vet(name, &shadow.tables))
}

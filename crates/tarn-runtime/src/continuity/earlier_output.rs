//! Checking that Kafka still has the output from before the job's last waiver or import.
//!
//! Either leaves the sinks without receipts. So the control store keeps where the outputs ended then.

use crate::admission::import::is_unused_import;
use crate::job::{Instance, Job};
use tarn_connectors::{ControlStore, Error, Result};
use tarn_plan::output_ends::OutputEnds;
use tarn_protocol::{Epoch, Record};

/// Notes the ends, if `record` has just begun with a waiver or an import.
pub(super) async fn note(job: &Job, instance: &Instance, record: &Record) -> Result<()> {
    let generation = record.assignment.generation();
    if instance.stores.kafka.is_none() || given_up_before(record) != Some(generation) {
        return Ok(());
    }
    if let (version, None) = read(job, instance, record).await? {
        let noted = (generation, crate::continuity::ends::find(&instance.stores, &job.plan.outputs).await?);
        store(job, instance).swap(version, None, serde_json::to_vec(&noted).expect("it is plain data").into()).await?;
    }
    Ok(())
}

/// The outputs that have lost some of what they had.
pub(super) async fn find_lacking(job: &Job, instance: &Instance, record: &Record) -> Result<Vec<String>> {
    let ends = if instance.stores.kafka.is_some() { read(job, instance, record).await?.1 } else { None };
    let (ends, mut lacking) = (ends.unwrap_or_default(), Vec::new());
    for stream in &job.plan.outputs {
        lacking.extend(
            crate::continuity::ends::is_lacking(&ends, &instance.stores, stream).await?.then(|| stream.clone()),
        );
    }
    Ok(lacking)
}

/// The last generation at whose start the operator has consented to whatever was lost.
fn given_up_before(record: &Record) -> Option<Epoch> {
    let import = is_unused_import(record).then_some(record.assignment.reshaped);
    record.assignment.waivers.last().map(|waiver| waiver.epoch).max(import)
}

/// The stored version, and the ends if they still count.
async fn read(job: &Job, instance: &Instance, record: &Record) -> Result<(u64, Option<OutputEnds>)> {
    let stored = store(job, instance).read().await?;
    if stored.version == 0 {
        return Ok((0, None));
    }
    let damaged = |why| Error::fatal(format!("the control store's list of the outputs' ends is damaged: {why}"));
    let (generation, ends): (Epoch, _) = serde_json::from_slice(&stored.progress).map_err(damaged)?;
    Ok((stored.version, (Some(generation) >= given_up_before(record)).then_some(ends)))
}

fn store(job: &Job, instance: &Instance) -> Box<dyn ControlStore> {
    job.control.subrecord(&format!("output-ends/{:016x}", instance.id))
}

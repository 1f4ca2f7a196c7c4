//! Refusing a trial copy of a stopped job, which would shut the original out.
//!
//! A copy of a control store is the same job as far as any other store can tell, and whichever of the two runs first takes
//! the claim (rule 13). That is how a job is moved. But a copy that is given other outputs is meant to run beside the
//! original, and the input that it reads would never reach the original's outputs. So a job may change its outputs only in
//! the place where it last ran.

use super::Identity;
use crate::job::{Instance, Job, plan_of};
use crate::refusal::Refusal;
use crate::settings::Settings;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use tarn_plan::binary::digest_of;
use tarn_plan::program::Plan;
use tarn_protocol::Record;

/// Tells a control store and a launcher's folder from copies of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Home(u64);

impl Home {
    pub fn of(settings: &Settings) -> Home {
        let has_launcher = settings.etcd.is_empty() || settings.launcher.is_some();
        let folder = crate::custody::launchers_folder(settings).filter(|_| has_launcher);
        // A copy that is put back at the same path is another folder, and a snapshot of a file system has another path.
        let inode = folder.as_ref().and_then(|it| it.metadata().ok()).map(|it| (it.ino(), it.created().ok()));
        let place = (folder.map(PathBuf::into_os_string), inode, BTreeSet::from_iter(&settings.etcd));
        Home(digest_of(postcard::to_stdvec(&place)))
    }
}

/// Whether the job in `record` is not known to have last run from this control store and folder.
pub(crate) fn has_moved(job: &Job, record: &Record) -> bool {
    Identity::from_stored(&record.assignment.identity).home != job.identity.home
}

/// Refuses a job that has been copied or moved since its stopping point, and has other outputs.
pub(crate) fn refuse_trial_copy(job: &Job, instance: &Instance, record: &Record) -> Result<(), Refusal> {
    let former = plan_of(record.job_of_checkpoint())?;
    let shares_a_store = job.settings.kafka.is_some()
        || !job.settings.etcd.is_empty()
        || former.tables().chain(job.plan.tables()).next().is_some()
        || crate::custody::is_needed(job, &instance.checkpoints);
    if !shares_a_store || !has_moved(job, record) || record.assignment.job == job.description {
        return Ok(());
    }
    let (old, new) = (outputs_of(&former), outputs_of(&job.plan));
    // A release that noted no home leaves it open whether this is a copy, so only what could lose output is refused.
    let (is_known, elsewhere) = match Identity::from_stored(&record.assignment.identity).home {
        Some(_) => (true, "last ran from another folder or control store"),
        None => (false, "was saved by a release of Tarn that did not note its folder"),
    };
    let change = match (old.difference(&new).next(), new.difference(&old).next()) {
        (Some(dropped), _) => format!("no longer writes {dropped}"),
        (None, Some(added)) if is_known => format!("also writes {added}"),
        _ => return Ok(()),
    };
    Err(Refusal(format!(
        "job {:?} {elsewhere}, and this one {change}. If this is a copy, it would take the job over and shut the original \
         out for good. Nothing has been changed. For a trial, start a job of another name in an empty folder. If this is \
         the job itself, start it here with its former outputs, and then change them by `tarn upgrade`",
        job.plan.name
    )))
}

fn outputs_of(plan: &Plan) -> BTreeSet<String> {
    let streams = plan.outputs.iter().map(|stream| format!("output {stream:?}"));
    streams.chain(plan.tables().map(|(_, table)| format!("table {}", table.name))).collect()
}

//! `--from` and `--import`: giving the control store a record of a stopped job that has the wanted state.
//!
//! The `tarn` command writes that job's stopping point. All that can be refused is refused before the record is stored,
//! and that one swap is the whole change. What follows is the reshaping that any other version of a job would do.

mod consent;
mod former;
mod lease;
mod outputs;
mod running;
pub(crate) mod shares;
mod starts;
mod tables;

use super::shadow;
use crate::job::{Instance, Job, plan_of};
use crate::record_recovery::Recovery;
use crate::refusal::Refusal;
use crate::{migration, models, stored_record};
use anyhow::{Context, Result, anyhow, bail, ensure};
use consent::id_to_go_back;
use std::path::PathBuf;
use std::process::Stdio;
use tarn_connectors::ControlStore;
use tarn_connectors::retry::{Backoff, persist};
use tarn_plan::program::{IMPORT_OF, Plan};
use tarn_plan::savepoint::{Import, ImportShare, OUTAGE_EXIT_CODE, Origin, Request, Rows};
use tarn_protocol::{Assignment, Epoch, JobPhase, Progress, Provenance, Record, Tick, wire};
use tokio::io::AsyncWriteExt;
use xxhash_rust::xxh3::xxh3_64;

/// Says whether the operator consents to what these words describe.
pub(crate) type Ask<'a> = &'a dyn Fn(&str) -> bool;

/// The stored format since which a job's record lists its imports.
pub(crate) const LISTS_IMPORTS_SINCE: u32 = 24;
/// The stored format since which a new job's named calls go by the job's name.
pub(crate) const NAMES_GO_BY_JOB_SINCE: u32 = 29;

/// The `tarn` command could not reach a store.
#[derive(Debug, thiserror::Error)]
#[error("{0}. Nothing has been changed")]
struct Outage(String);

/// `carry_out` for a coordinator, which has nobody to ask, and which nobody would start again after an outage.
pub async fn carry_out_unattended(job: &Job) -> Result<Vec<String>, Refusal> {
    let mut backoff = Backoff::new("import the job's state");
    loop {
        match carry_out(job, &|_| false).await {
            Err(error) if error.is::<Outage>() => {
                tokio::join!(backoff.wait(error), tokio::time::sleep(job.settings.silence)).0
            }
            outcome => return outcome.map_err(|error| Refusal(format!("{error:#}"))),
        }
    }
}

/// Has the job start with the record or the state that its settings name, unless it has done so before. Gives what to tell the operator.
///
/// It may be cut short at any point, and several coordinators may do it at once.
pub(crate) async fn carry_out(job: &Job, ask: Ask<'_>) -> Result<Vec<String>> {
    remove_unfinished(job).await;
    // Only the record says whether the import has been made.
    if let Some(recovery) = Recovery::consented(job).await {
        recovery.carry_out(job).await?;
    }
    if !job.settings.start.has_state() {
        return Ok(Vec::new());
    }
    let record = read_record(job).await?;
    if is_finished(job, &record).await? {
        return Ok(vec![format!(
            "the job has started from {} before, and resumes; to go back to that again, end it and add --go-back {}",
            sources(job),
            id_to_go_back(job, &record)
        )]);
    }
    let is_overtaken = async || {
        let later = read_record(job).await?;
        anyhow::Ok(
            later.progress.checkpoint != record.progress.checkpoint
                && id_to_go_back(job, &later) != id_to_go_back(job, &record)
                && is_done(job, &later).await?,
        )
    };
    let overtaken = async {
        while !is_overtaken().await? {
            tokio::time::sleep(job.settings.silence).await;
        }
        Ok(Vec::new())
    };
    let outcome = tokio::select! { outcome = import(job, &record, ask) => outcome, outcome = overtaken => outcome };
    remove_unfinished(job).await;
    match outcome {
        Err(_) if is_overtaken().await? => Ok(Vec::new()),
        outcome => outcome,
    }
}

fn workspace(job: &Job, share: ImportShare) -> PathBuf {
    job.settings.dir.join(format!("import-{}", share.number))
}

/// An import that was killed leaves a copy of the state, which no erasure would reach. Shares belong to other processes.
async fn remove_unfinished(job: &Job) {
    if job.settings.start.import_shares.is_none() {
        let _ = tokio::fs::remove_dir_all(workspace(job, ImportShare::WHOLE)).await;
    }
}

/// An import that the job's code accepts. Nothing of it has been written.
struct Draft {
    origin: Option<Origin>,
    instance: Instance,
    former: former::Former,
    provenance: Provenance,
    epoch: Epoch,
}

impl Draft {
    async fn new(job: &Job, record: &Record) -> Result<Draft> {
        let origin = describe(job).await?;
        let id = if record.version > 0 { record.assignment.instance } else { choose_instance(job).await? };
        let instance = job.instance(id, record.assignment.generation())?;
        let former = former::make_up(job, &instance, record, origin.as_ref()).await?;
        let provenance = provenance_after(job, record, origin.as_ref())?;
        shadow::vet_outputs(job, record, provenance.shadow.as_ref())?;
        // They are looked up again once the state is written, which may take hours.
        starts::fix(job, &instance, record, (&former.afresh, &former.heirs), origin.as_ref(), None).await?;
        let saved_in = origin.as_ref().map(|it| it.checkpoint.epoch).unwrap_or_default();
        Ok(Draft { origin, instance, former, provenance, epoch: record.assignment.epoch.max(saved_in).next() })
    }

    /// Each attempt draws a word, and so writes a checkpoint of its own. The job's first pruning removes those that no record
    /// came to name.
    fn tick(&self, word: u64) -> Tick {
        Tick { epoch: self.epoch, span: (word % 100_000_000) as u32 | 1, beat: 0 }
    }

    /// Has the `tarn` command write a share of the stopping point. Gives the rows that its files had for each share.
    async fn write(&self, job: &Job, tick: Tick, share: ImportShare) -> Result<Vec<Rows>> {
        let import = Import {
            from: job.settings.start.from.clone(),
            replacements: job.settings.start.imports.clone(),
            plan: (*job.plan).clone(),
            state: job.program.describe_state(),
            heirs: self.former.heirs.clone(),
            checkpoints: job.settings.checkpoints.clone().expect("a job has a place for checkpoints"),
            instance: self.instance.id,
            tick,
            share,
            has_rivals: job.settings.start.import_shares.is_some(),
            dir: workspace(job, share),
            memory_bytes: job.settings.memory_bytes,
        };
        let rows = run_command(job, &Request::Import(import.into())).await?;
        ensure!(
            describe(job).await?.as_ref().map(Origin::id) == self.origin.as_ref().map(Origin::id),
            "the savepoint was replaced while it was being read. Nothing has been changed: start again"
        );
        serde_json::from_slice(&rows)
            .context("the `tarn` command is of another release than the job; use the job's own")
    }
}

/// The job that the savepoint of `--from` was taken of.
async fn describe(job: &Job) -> Result<Option<Origin>> {
    let Some(url) = &job.settings.start.from else { return Ok(None) };
    Ok(Some(serde_json::from_slice(&run_command(job, &Request::Describe(url.clone())).await?)?))
}

fn provenance_after(job: &Job, record: &Record, origin: Option<&Origin>) -> Result<Provenance> {
    let Provenance { mut imports, call_salt, salts_names, .. } = record.assignment.provenance.clone();
    imports.extend(ids_of_parts(job, origin).chain([import_id(job)]));
    // A job that moves calls again about the records that it had in hand, and about those that it reads again.
    let is_moving = |origin: &&Origin| {
        let is_backfill = origin.inputs.values().any(|input| input.backfill.is_some());
        !record.progress.started && origin.plan.name == job.plan.name && !is_backfill
    };
    let call_salt = origin.filter(is_moving).map(|it| it.provenance.call_salt.unwrap_or(it.instance)).or(call_salt);
    let salts_names_too = |it: &Origin| it.provenance.salts_names || it.stored_format < NAMES_GO_BY_JOB_SINCE;
    let salts_names = origin.filter(is_moving).map_or(salts_names, salts_names_too);
    let shadow = shadow::after_import(job, record, origin)?;
    let writers = shadow.as_ref().and_then(|_| shadow::writers_after_import(job, record, origin));
    let is_from_other_job = origin.is_some_and(|origin| origin.plan.name != job.plan.name);
    Ok(Provenance { imports, call_salt, shadow, writers, salts_names, is_from_other_job })
}

async fn import(job: &Job, record: &Record, ask: Ask<'_>) -> Result<Vec<String>> {
    migration::require_stop(record)?;
    let (start, draft) = (&job.settings.start, Draft::new(job, record).await?);
    let takeover = outputs::vet(job, &draft.instance, record, draft.origin.as_ref()).await?;
    consent::require(job, record, draft.origin.as_ref(), &draft.former.afresh, &takeover, ask).await?;

    let (tick, rows) = match start.import_shares {
        Some(count) => shares::await_all(job, record, &draft, count.get()).await?,
        None => {
            let tick = draft.tick(rand::random());
            (tick, draft.write(job, tick, ImportShare::WHOLE).await?.into_iter().sum())
        }
    };
    let Draft {
        origin,
        instance,
        former: former::Former { plan: mut former, afresh, mut news, heirs },
        provenance,
        epoch,
    } = draft;
    former.starts = starts::fix(job, &instance, record, (&afresh, &heirs), origin.as_ref(), Some(rows)).await?;
    running::note_starts(job, &instance, record, &former.starts).await?;
    persist("migrate the job", || migration::prepare_to_replace(job, record)).await.map_err(Refusal::from)?;
    takeover.carry_out(job, &instance, origin.as_ref()).await?;
    if let Some(Origin { models: saved, plan, .. }) = &origin {
        let take_on = || models::take_on(job, saved, plan.name == job.plan.name);
        news.extend(persist("store the job's models", take_on).await.map_err(Refusal::from)?);
    }

    let first_format = match record.progress.started {
        true => record.assignment.first_format,
        false => origin.map(|origin| origin.first_format),
    };
    let assignment = Assignment {
        epoch,
        instance: instance.id,
        first_format,
        job: serde_json::to_string(&former)?,
        identity: job.identity.to_stored(),
        members: Vec::new(),
        tasks: Vec::new(),
        provenance,
        ..(*record.assignment).clone()
    };
    let Progress { checkpoints, started, claimed, recounted, .. } = record.progress;
    let kept = Progress { checkpoints, started, claimed, recounted, ..Progress::default() };
    let progress = Progress { cut: tick, checkpoint: tick, phase: JobPhase::Stopped, ..kept };
    let encoded = stored_record::encode_assignment(&assignment);
    let swap = || job.control.swap(record.version, Some(encoded.clone()), wire::encode(&progress));
    ensure!(
        persist("store the job's record", swap).await.map_err(Refusal::from)?,
        "the job's record has changed meanwhile, so some process of it still runs; end them all, and try again"
    );
    news.insert(0, format!("the job starts from {}", sources(job)));
    Ok(news)
}

/// How the name of a made-up job begins. The [`sources`] of its state follow.
fn sources(job: &Job) -> String {
    let start = &job.settings.start;
    let imports = start.imports.iter().map(|(table, files)| format!("{table}={files}"));
    Vec::from_iter(start.from.iter().map(|url| url.trim_end_matches('/').to_owned()).chain(imports)).join(" and ")
}

/// The sources of the record's last checkpoint, if that is an import and not the job's own.
fn imported_sources(record: &Record) -> Option<String> {
    Some(plan_of(record.job_of_checkpoint()).ok()?.name.strip_prefix(IMPORT_OF)?.to_owned())
}

/// Whether this is the plan of a made-up job.
pub fn is_import(plan: &Plan) -> bool {
    plan.name.starts_with(IMPORT_OF)
}

/// Whether the job has taken no step since an import.
pub fn is_unused_import(record: &Record) -> bool {
    imported_sources(record).is_some()
}

/// Whether the settings' import would replace an unused one, and take the job no further back than that did.
fn repeats_unused_import(job: &Job, record: &Record) -> bool {
    imported_sources(record).is_some_and(|imported| imported == sources(job) || has_never_run(record))
}

fn has_never_run(record: &Record) -> bool {
    !record.progress.started || is_unused_import(record) && record.progress.checkpoints == 0
}

/// Whether the settings ask for no import that is still to be made.
async fn is_finished(job: &Job, record: &Record) -> Result<bool> {
    // Files that the job's code turned out not to accept may have been mended since.
    // Any earlier import is done with, and making it again would take the job back.
    let has_failed = record.progress.halt.is_some() && repeats_unused_import(job, record);
    Ok(!has_failed && !is_new(job, record).await?)
}

/// Whether the settings ask for another import than those that the job has made.
pub(crate) async fn is_new(job: &Job, record: &Record) -> Result<bool, Refusal> {
    let goes_back = job.settings.start.go_back == Some(id_to_go_back(job, record));
    Ok(job.settings.start.has_state() && (goes_back || !is_done(job, record).await?))
}

/// What the record remembers of the [`sources`].
fn import_id(job: &Job) -> u64 {
    xxh3_64(sources(job).as_bytes())
}

/// And what it remembers of the savepoint and of each `--import` by itself.
fn ids_of_parts(job: &Job, origin: Option<&Origin>) -> impl Iterator<Item = u64> {
    let of_files = job.settings.start.imports.iter().map(|(table, files)| {
        wire::encode(&(table, Vec::from_iter(files.split('/').filter(|step| !["", "."].contains(step)))))
    });
    origin.map(|it| wire::encode(&it.id())).into_iter().chain(of_files).map(|part| xxh3_64(&part))
}

/// Whether the job in `record` has started from the state that the settings name.
async fn is_done(job: &Job, record: &Record) -> Result<bool, Refusal> {
    let noted = || noted_by_earlier_release(job, record);
    Ok(record.assignment.provenance.imports.contains(&import_id(job))
        || persist("reach the control store", noted).await.map_err(Refusal::from)?.contains(&import_id(job)))
}

/// The ids of the import that the settings name and of its files, if the job made it in stored format 23 or earlier. Those
/// kept a subrecord for each, and subrecords cannot be listed.
pub(crate) async fn noted_by_earlier_release(job: &Job, record: &Record) -> tarn_connectors::Result<Vec<u64>> {
    if record.version == 0 || !job.settings.start.has_state() {
        return Ok(Vec::new());
    }
    let note = job.control.subrecord(&format!("imports/{:016x}/{:016x}", record.assignment.instance, import_id(job)));
    let is_noted = imported_sources(record) == Some(sources(job)) || note.read().await?.version > 0;
    Ok(ids_of_parts(job, None).chain([import_id(job)]).filter(|_| is_noted).collect())
}

/// All attempts agree on the instance, so that none leaves files where the job would never prune.
async fn choose_instance(job: &Job) -> Result<u64> {
    write_once(&*job.control.subrecord("imports/instance"), rand::random()).await
}

/// Stores `number` unless the subrecord has one, and gives the one that it has then.
async fn write_once(store: &dyn ControlStore, number: u64) -> Result<u64> {
    let write = || async { store.swap(0, None, wire::encode(&number)).await.and(store.read().await) };
    Ok(wire::decode(&persist("reach the control store", write).await.map_err(Refusal::from)?.progress)?)
}

async fn read_record(job: &Job) -> Result<Record> {
    Ok(super::read_record(job).await?)
}

/// What the `tarn` command prints in answer to `request`.
async fn run_command(job: &Job, request: &Request) -> Result<Vec<u8>> {
    let path = &job.settings.start.command;
    let mut command = tokio::process::Command::new(path);
    command.arg("import-state").stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true);
    let mut child = command.spawn().with_context(|| {
        format!("cannot run {}, which reads savepoints; put it on the PATH, or give --tarn-command", path.display())
    })?;
    // The command exits when this closes, and so never outlives this process.
    let mut input = child.stdin.take().ok_or_else(|| anyhow!("the command has no input"))?;
    // If it has exited already, its own words say more than this error would.
    let _ = input.write_all(format!("{}\n", serde_json::to_string(request)?).as_bytes()).await;
    let output = child.wait_with_output().await?;
    match String::from_utf8_lossy(&output.stderr).trim().trim_start_matches("error: ") {
        _ if output.status.success() => Ok(output.stdout),
        complaint if output.status.code() == Some(OUTAGE_EXIT_CODE) => bail!(Outage(complaint.into())),
        "" => bail!("{} ended with {}. Nothing has been changed", path.display(), output.status),
        complaint => bail!("{complaint}. Nothing has been changed"),
    }
}

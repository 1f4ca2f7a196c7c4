//! `tarn checkpoint`, `stop`, `upgrade`, `cancel`, `recover`, `drain` and `scale`. Each repeats one request until it is done, so it outlasts
//! any failure that the job does.

pub mod old_launcher;

use super::revert;
use crate::client::{Client, Target, escape};
use crate::run::{Order, Shell};
use anyhow::{Context, Result, bail, ensure};
use axum::body::Bytes;
use axum::http::Method;
use futures::FutureExt;
use std::ffi::OsString;
use std::io::{self, Write};
use std::path::PathBuf;
use std::time::{Duration, Instant};
use tarn_runtime::status::{Answer, JobState, Status};

pub const ASK_INTERVAL: Duration = Duration::from_millis(100);
/// The same news is told again this often, to show that the command is alive.
const REMIND_INTERVAL: Duration = Duration::from_secs(5);
/// How long there may be no leader to ask.
pub const LEADERLESS_PATIENCE: Duration = Duration::from_secs(15);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Take a checkpoint now, and wait until it is complete
    Checkpoint(Target),
    /// Finish what is in flight, save the state, and end the job; other code or another parallelism can go on from there
    Stop {
        /// Read the saved state back from the checkpoint store, and mend any damage; this is the default
        #[arg(long, conflicts_with = "no_verify")]
        verify: bool,
        /// Spare the time of that download; keep the workers' disks then, until the job is protected again
        #[arg(long)]
        no_verify: bool,
        #[command(flatten)]
        target: Target,
    },
    /// Replace the running job with new code or another parallelism, with only a short pause in its output
    #[command(group(clap::ArgGroup::new("code").args(["sql", "job"])))]
    Upgrade {
        /// Under `tarn run`: the new parallelism
        #[arg(long, value_name = "N")]
        parallelism: Option<u32>,
        /// Under `tarn run`: its folder
        #[arg(long, env = "TARN_DIR", default_value = "tarn-data", value_parser = tarn_runtime::settings::path_parser())]
        dir: PathBuf,
        /// Under `tarn run`: allow a lower Job::version, if the running one has not migrated, discarded or added any state
        #[arg(long, requires = "code")]
        downgrade: bool,
        #[command(flatten)]
        revert: revert::Options,
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        sql: crate::run::sql::Argument,
        /// Under `tarn run`: the new binary, and its own arguments. On a cluster, start its processes with --upgrade
        #[arg(last = true, value_name = "JOB-BINARY")]
        job: Vec<OsString>,
    },
    /// End the job at once; only code with the same tasks and state can go on from there
    Cancel(Target),
    /// Show what a failed job would give up by going on from its last checkpoint without replay, and ask whether to
    Recover {
        /// Consent without being asked
        #[arg(long)]
        yes: bool,
        #[command(flatten)]
        target: Target,
    },
    /// Move a worker's tasks to the others, without ever leaving one unprotected
    Drain {
        /// Its name, as `tarn status` shows it
        worker: String,
        #[command(flatten)]
        target: Target,
    },
    /// Have `tarn run` add workers, or drain and end some
    Scale {
        /// How many there should be
        #[arg(long, value_name = "N")]
        workers: u32,
        #[command(flatten)]
        target: Target,
    },
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Checkpoint(target) => see_through(&target, "/admin/checkpoint".into()).await,
        Command::Stop { verify, no_verify, target } => {
            end(&target, &format!("/admin/stop?verify={}", verify || !no_verify), JobState::Stopped).await
        }
        Command::Upgrade { parallelism: None, target, job, revert, sql, .. } if job.is_empty() && sql.is_none() => {
            upgrade_cluster(&target).await?;
            keep_or_revert(&target, &revert, || {
                eprintln!("if they are not waiting yet, start the old version's processes with --upgrade --downgrade");
                Ok("/admin/revert".into())
            })
            .await
        }
        Command::Upgrade { parallelism, dir, downgrade, target, revert, sql, job } => {
            let mut job = sql.or(job);
            Shell::find_program(&mut job)?;
            ensure!(job.is_empty() || !old_launcher::is_running(&target).await?, old_launcher::REMEDY);
            let shell = Some(Shell::of_this_process()?);
            let place = |order: Order| Ok(format!("/admin/launch/{}", order.place(&dir)?));
            let trial = revert.revert_if.map(|_| uuid::Uuid::new_v4().as_u64_pair().1);
            see_through(&target, place(Order { job, shell, parallelism, downgrade, trial, reverts: None })?).await?;
            keep_or_revert(&target, &revert, || place(Order { reverts: trial, downgrade: true, ..Order::default() }))
                .await
        }
        Command::Cancel(target) => end(&target, "/admin/cancel", JobState::Cancelled).await,
        Command::Recover { yes, target } => recover(&target, yes).await,
        Command::Drain { worker, target } => see_through(&target, format!("/admin/drain/{}", escape(&worker))).await,
        Command::Scale { workers, target } => see_through(&target, format!("/admin/scale/{workers}")).await,
    }
}

async fn upgrade_cluster(target: &Target) -> Result<()> {
    // If no leader answers now, the request itself will wait for one, or say why it cannot.
    if let Ok(status) = target.client()?.ask_leader::<Status>(Method::GET, &target.url, "/status").await {
        ensure!(
            status.logic.is_empty() || status.release.can_hand_over(),
            "the job runs on, because it is of an earlier release of Tarn, which cannot hand over to this one. Run `tarn \
             stop`, end all its processes, and then start the new ones. To change only the job's code, use the `tarn` \
             command of that release"
        );
    }
    see_through(target, "/admin/upgrade".into()).await
}

/// Watches a new version if it is asked to. `way_back` gives the path of the request that brings the old one back.
async fn keep_or_revert(
    target: &Target,
    options: &revert::Options,
    way_back: impl FnOnce() -> Result<String>,
) -> Result<()> {
    let Some(percent) = options.revert_if else { return Ok(()) };
    let tally = options.watch(target, percent).await?;
    if !tally.exceeds(percent) {
        return Ok(writeln!(io::stdout(), "the new version stays, with {tally}")?);
    }
    let why = format!("the new version had {tally}, which is over {percent}%");
    let _ = writeln!(io::stderr(), "{why}; going back");
    let going_back = async { repeat_until_done(target, way_back()?, || None).await };
    going_back.await.with_context(|| format!("{why}, and going back has failed"))?;
    bail!("the old version is running again, because {why}")
}

async fn recover(target: &Target, has_consent: bool) -> Result<()> {
    let proposal = repeat_until_done(target, "/admin/recover".into(), || None).await?;
    writeln!(io::stdout(), "{}\n", proposal.message)?;
    if !has_consent {
        write!(io::stderr(), "This cannot be undone. Type yes to go on: ")?;
        let reply = io::stdin().lines().next().transpose()?.unwrap_or_default();
        ensure!(reply.trim() == "yes", "nothing was changed; to consent, answer yes or give --yes");
    }
    see_through(target, proposal.again.context("the job did not say how to consent")?).await
}

async fn see_through(target: &Target, path: String) -> Result<()> {
    let answer = repeat_until_done(target, path, || None).await?;
    Ok(writeln!(io::stdout(), "{}", answer.message)?)
}

/// `tarn run` exits with its job, perhaps before this has asked again. So it is first asked to leave word of the end.
async fn end(target: &Target, path: &str, wanted: JobState) -> Result<()> {
    let mut word = tokio::spawn(hear_of_end(target.client()?, format!("{}/end", target.url))).fuse();
    let last_word = || match (&mut word).now_or_never()?.ok()?? {
        JobState::Stopped => Some(Ok("the job has stopped")),
        state if state == wanted => Some(Ok("the job is cancelled")),
        _ => Some(Err(anyhow::anyhow!("the job was cancelled before it had stopped, so it has no stopping point"))),
    };
    let answer = repeat_until_done(target, path.into(), last_word).await?;
    Ok(writeln!(io::stdout(), "{}", answer.message)?)
}

/// Gives nothing if the server is a coordinator, which has no such route, since it stays up.
async fn hear_of_end(client: Client, url: String) -> Option<JobState> {
    loop {
        match client.get(&url).await {
            Ok(body) => {
                if let Ok(state) = axum::body::to_bytes(body, 1 << 10).await {
                    return serde_json::from_slice(&state).ok();
                }
            }
            Err(failure) if !client.may_pass(&failure) => return None,
            Err(_) => {}
        }
        tokio::time::sleep(ASK_INTERVAL).await;
    }
}

/// While nobody answers, `last_word` may know the outcome.
pub async fn repeat_until_done(
    target: &Target,
    path: String,
    last_word: impl FnMut() -> Option<Result<&'static str>>,
) -> Result<Answer> {
    repeat_with_body(target, path, Bytes::new(), last_word).await
}

/// The same for a request that has a body.
pub async fn repeat_with_body(
    target: &Target,
    mut path: String,
    body: Bytes,
    mut last_word: impl FnMut() -> Option<Result<&'static str>>,
) -> Result<Answer> {
    let (client, started) = (target.client()?, Instant::now());
    let (mut last_answer, mut failing_since, mut told, mut told_at) = (None, None, String::new(), started);
    loop {
        let news = match client.tell_leader::<Answer>(Method::POST, &target.url, &path, body.clone()).await {
            Ok(answer) if answer.done => return Ok(answer),
            Ok(Answer { message, again, .. }) => {
                (last_answer, failing_since, path) = (Some(message.clone()), None, again.unwrap_or(path));
                message
            }
            Err(failure) if client.may_pass(&failure) => {
                if let Some(outcome) = last_word() {
                    return outcome.map(|message| Answer { done: true, message: message.into(), again: None });
                }
                // It does not count from the last answer, since this command may itself have stalled after that.
                let since = if client.has_been_answered() { Instant::now() } else { started };
                if failing_since.get_or_insert(since).elapsed() >= LEADERLESS_PATIENCE {
                    let Some(last) = last_answer else { return Err(failure.into()) };
                    bail!(
                        "{failure}. The request was accepted, and may have been carried out; the last news was: {last}"
                    );
                }
                "waiting for a coordinator to lead".to_owned()
            }
            Err(failure) => return Err(failure.into()),
        };
        if news != told || told_at.elapsed() >= REMIND_INTERVAL {
            // Progress is only a courtesy, so the command goes on if nobody can be told.
            let _ = writeln!(io::stderr(), "{:6.1} s  {news}", started.elapsed().as_secs_f32());
            (told, told_at) = (news, Instant::now());
        }
        tokio::time::sleep(ASK_INTERVAL).await;
    }
}

//! `tarn savepoint`: has the job take a checkpoint with no record between its tasks, and exports that.

use super::admin::{ASK_INTERVAL, LEADERLESS_PATIENCE, repeat_until_done};
use super::counted;
use super::scratch::Scratch;
use crate::client::{Client, Failure, Target};
use anyhow::{Result, bail};
use axum::http::Method;
use bytesize::ByteSize;
use serde::de::DeserializeOwned;
use std::io::{self, Write};
use std::num::NonZero;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tarn_plan::savepoint::Pinned;
use tarn_runtime::status::Answer;
use tarn_savepoint::{Checkpoint, Draft, Resources, is_checkpoint_lost};
use tokio::task::block_in_place;

/// How long sources pause before the checkpoint, in each attempt. A fault may spoil any one of them.
const HOLDS_MS: [u16; 10] = [10, 30, 100, 300, 1000, 1000, 3000, 3000, 10_000, 10_000];
/// A new leader must hear of the pin before it completes a checkpoint.
const PIN_INTERVAL: Duration = Duration::from_millis(200);
const PIN_PATIENCE: Duration = Duration::from_secs(2);
/// How often an export starts again because its checkpoint has been removed.
const EXPORTS_MAX: usize = 5;
const PIN: &str = "/admin/savepoint/pin";

#[derive(clap::Args)]
pub struct Options {
    /// A folder that does not exist yet or is empty, or s3://bucket/prefix
    #[arg(value_name = "URL")]
    destination: String,
    /// Stop the job first, so that one which starts from the savepoint repeats no output
    #[arg(long)]
    stop: bool,
    /// Pause the input until every lookup is answered, so that code with other lookups can start from the savepoint
    #[arg(long)]
    await_lookups: bool,
    /// Where the job's checkpoints are, if that is not the same here as for its own processes
    #[arg(long, value_name = "URL")]
    checkpoints: Option<String>,
    /// How many tasks to export at once; by default one for each core
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<usize>>,
    /// How much of their state to hold in memory; the rest is in TMPDIR meanwhile
    #[arg(long, value_name = "SIZE", default_value = "512MiB", value_parser = tarn_runtime::settings::parse_size)]
    memory: u64,
    #[command(flatten)]
    target: Target,
}

struct Session {
    options: Options,
    client: Client,
    started: Instant,
    scratch: Scratch,
}

pub async fn run(options: Options) -> Result<()> {
    // State is as private here as in the job's own folder.
    rustix::process::umask(rustix::fs::Mode::RWXG | rustix::fs::Mode::RWXO);
    let session = Session {
        client: options.target.client()?,
        options,
        started: Instant::now(),
        scratch: Scratch::new(&std::env::temp_dir(), "tarn-savepoint-")?,
    };
    let draft = block_in_place(|| Draft::new(&session.options.destination))?;
    session.post::<Pinned>(PIN).await?;
    tokio::spawn(keep_pinning(session.client.clone().with_patience(PIN_PATIENCE), session.options.target.url.clone()));

    let mut attempts = 1..EXPORTS_MAX;
    let checkpoint = loop {
        block_in_place(|| draft.begin())?;
        match session.export(&draft).await {
            Ok(checkpoint) => break checkpoint,
            Err(error) => {
                let may_retry = block_in_place(|| draft.abandon()).is_ok() && is_checkpoint_lost(&error);
                if !may_retry || session.options.stop || attempts.next().is_none() {
                    return Err(error);
                }
                session.tell("a file of the checkpoint is missing or damaged; starting again from a later one");
            }
        }
    };
    let (mut out, origin) = (io::stdout(), checkpoint.origin.clone());
    for (table, rows, size_bytes) in block_in_place(|| draft.finish(checkpoint))? {
        writeln!(out, "{table}: {}, {}", counted(rows, "row"), ByteSize(size_bytes))?;
    }
    let (job, destination) = (&origin.plan.name, &session.options.destination);
    Ok(writeln!(out, "savepoint {destination} is complete, with job {job:?} as of checkpoint {}", origin.checkpoint)?)
}

async fn keep_pinning(client: Client, url: String) {
    loop {
        tokio::time::sleep(PIN_INTERVAL).await;
        let _ = client.ask_leader::<serde::de::IgnoredAny>(Method::POST, &url, PIN).await;
    }
}

impl Session {
    async fn export(&self, draft: &Draft) -> Result<Checkpoint> {
        let mut checkpoint =
            if self.options.stop { self.stopping_point().await? } else { self.quiet_checkpoint().await? };
        let threads = self.options.threads.map_or_else(std::thread::available_parallelism, Ok)?.get();
        let resources = Resources { threads, memory_bytes: self.options.memory, dir: self.scratch.dir().into() };
        let (done, tasks) = (AtomicUsize::new(0), checkpoint.origin.plan.topology().task_count());
        let on_task = || match done.fetch_add(1, Relaxed) + 1 {
            done if done * 4 / tasks > (done - 1) * 4 / tasks => {
                self.tell(&format!("{done} of {tasks} tasks are exported"))
            }
            _ => {}
        };
        block_in_place(|| draft.export(&checkpoint, &resources, &on_task))?;

        // A job that starts from the savepoint will not make that output again.
        let mut is_committed = checkpoint.is_committed_by(&checkpoint);
        while !is_committed {
            self.tell("waiting until the job has committed its output from before the savepoint");
            repeat_until_done(&self.options.target, "/admin/checkpoint".into(), || None).await?;
            let later = self.read(self.post(PIN).await?)?;
            is_committed = checkpoint.is_committed_by(&later);
            checkpoint.origin.output_ends = later.origin.output_ends;
            tokio::time::sleep(Duration::from_secs(u64::from(!is_committed))).await;
        }
        Ok(checkpoint)
    }

    async fn quiet_checkpoint(&self) -> Result<Checkpoint> {
        let Options { await_lookups, target, .. } = &self.options;
        for hold_ms in HOLDS_MS {
            repeat_until_done(target, format!("/admin/savepoint/hold/{hold_ms}/{await_lookups}"), || None).await?;
            let checkpoint = self.read(self.post(PIN).await?)?;
            if !(checkpoint.has_frames_in_flight || *await_lookups && checkpoint.awaits_answers) {
                return Ok(checkpoint);
            }
            self.tell(&format!("records were still in flight after a pause of {hold_ms} ms"));
        }
        bail!("the job does not finish the records that it has read; `tarn status` says what holds them up")
    }

    async fn stopping_point(&self) -> Result<Checkpoint> {
        // The job must not be stopped for an export that cannot read its checkpoints.
        if !self.post::<Pinned>(PIN).await?.has_stopped {
            repeat_until_done(&self.options.target, "/admin/checkpoint".into(), || None).await?;
            self.read(self.post(PIN).await?)?;
        }
        // `tarn run` exits once it has answered that the stop is done, so that is not asked while the job is stopping.
        loop {
            let pinned: Pinned = self.post(PIN).await?;
            if pinned.has_stopped {
                let _ = self.client.ask_leader::<Answer>(Method::POST, &self.options.target.url, "/admin/stop").await;
                self.tell("the job has stopped; if this export fails, start the job again and repeat it");
                return self.read(pinned);
            }
            if !pinned.is_stopping {
                self.post::<Answer>("/admin/stop").await?;
            }
            tokio::time::sleep(ASK_INTERVAL).await;
        }
    }

    fn read(&self, mut pinned: Pinned) -> Result<Checkpoint> {
        self.options.checkpoints.iter().for_each(|url| pinned.checkpoints.clone_from(url));
        block_in_place(|| Checkpoint::read(pinned))
    }

    /// Waits for a leader. A request to a silent one does not count towards that, or it would leave no time for the next.
    async fn post<T: DeserializeOwned>(&self, path: &str) -> Result<T, Failure> {
        let mut failing_since = (!self.client.has_been_answered()).then(Instant::now);
        loop {
            match self.client.ask_leader(Method::POST, &self.options.target.url, path).await {
                Err(failure)
                    if self.client.may_pass(&failure)
                        && failing_since.get_or_insert_with(Instant::now).elapsed() < LEADERLESS_PATIENCE =>
                {
                    tokio::time::sleep(ASK_INTERVAL).await
                }
                answer => return answer,
            }
        }
    }

    fn tell(&self, news: &str) {
        // Progress is only a courtesy, so the command goes on if nobody can be told.
        let _ = writeln!(io::stderr(), "{:6.1} s  {news}", self.started.elapsed().as_secs_f32());
    }
}

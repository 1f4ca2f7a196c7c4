//! `tarn backfill`: runs a job over files, and ends. Only the `tarn` command is built with this crate.
//!
//! ```text
//!   files ── input ──► rows ── sort ──► in order of time ── replay ──► workers ──► output ──► Parquet
//!                        ▲ │                                              │
//!                  workers give each row's time                           └──► checkpoint ──► savepoint
//! ```
//!
//! The workers are processes of the job, and `tarn::backfill` is their side. `docs/backfills.md` is the manual, and
//! `journal/backfills.md` has the reasons. Calls block, and must be made inside a Tokio runtime that has threads of its own.

mod counted;
mod feed;
mod ids;
mod input;
mod order;
mod output;
mod replay;
mod rounds;
mod saving;
mod sort;
mod spool;
mod workers;

pub use order::{FileFormat, Order};

use anyhow::{Context, Result};
use feed::Feed;
use output::Outputs;
use std::process::Command;
use std::time::UNIX_EPOCH;
use tarn_savepoint::Draft;
use workers::Workers;

/// Where a backfill says how it is getting on.
pub trait Progress: Sync {
    /// A phase begins that has `total` units of work.
    fn begin(&self, phase: &str, total: u64);
    /// So many more of those are done.
    fn advance(&self, done: u64);
    /// Something that the user should know.
    fn note(&self, news: &str);
}

/// What a backfill has done.
pub struct Report {
    /// Each stream that was read, with its rows.
    pub read: Vec<(String, u64)>,
    /// Each stream or table of the job's, with its rows, and their folder unless they were dropped.
    pub written: Vec<(String, u64, Option<String>)>,
    /// With a savepoint of timed sources, the watermark that the live job goes on from.
    pub watermark_us: Option<u64>,
}

/// Carries out `order`. `job` makes the command for a process of the job.
pub fn run(order: &Order, job: &dyn Fn() -> Command, progress: &dyn Progress) -> Result<Report> {
    let now_us = UNIX_EPOCH.elapsed()?.as_micros() as u64;
    order.check_places()?;
    let draft = order.save.as_deref().map(Draft::new).transpose()?;
    let dir = tempfile::Builder::new().prefix("tarn-backfill-").tempdir();
    let dir = dir.context("cannot make a temporary folder; set TMPDIR to a folder with room")?;
    let workers = Workers::start(order, job, dir.path(), now_us, progress)?;
    let mut outputs = Outputs::new(order, &workers)?;
    draft.iter().try_for_each(|draft| draft.begin().and_then(|()| draft.abandon()))?;

    // A mistyped pattern is found before any file is read.
    let files = workers.profile.sources.iter().map(|source| input::find(order, source, dir.path(), progress));
    let files = files.collect::<Result<Vec<_>>>()?;
    let feeds = workers.profile.sources.iter().zip(files);
    let feeds = feeds.map(|(source, files)| Feed::load(source, &files, order, &workers, now_us, progress));
    let mut feeds = feeds.collect::<Result<Vec<_>>>()?;
    let watermark_us = replay::run(&mut feeds, order, &workers, &mut outputs, now_us, progress)?;

    // Each output is marked as unfinished until everything has been written.
    let save = || {
        order.save.iter().try_for_each(|url| saving::save(url, &feeds, order, &workers, dir.path(), now_us, progress))
    };
    outputs.write(progress).and_then(|()| save()).inspect_err(|_| outputs.abandon())?;
    let read = feeds.iter().filter(|feed| order.reads(&feed.source));
    let read = read.map(|feed| (feed.source.stream.clone(), feed.row_count)).collect();
    Ok(Report { read, written: outputs.finish()?, watermark_us })
}

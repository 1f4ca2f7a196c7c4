//! `tarn import-state`, which a job runs in order to start from a savepoint, so that it needs no Parquet of its own.

use anyhow::{Context, Result};
use std::io::{self, Write};
use tarn_plan::savepoint::{OUTAGE_EXIT_CODE, Request};
use tokio::task::block_in_place;

pub async fn run() -> Result<()> {
    let line = io::stdin().lines().next().transpose()?.unwrap_or_default();
    let request =
        serde_json::from_str(&line).context("the job's request cannot be read; use the `tarn` of its release")?;
    // The job holds the other end for as long as it waits.
    std::thread::spawn(|| {
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        rustix::process::kill_process(rustix::process::getpid(), rustix::process::Signal::KILL)
    });
    match block_in_place(|| answer(request)) {
        Err(error) if tarn_savepoint::is_outage(&error) => {
            eprintln!("{error:#}");
            std::process::exit(OUTAGE_EXIT_CODE)
        }
        answer => Ok(io::stdout().write_all(&answer?)?),
    }
}

fn answer(request: Request) -> Result<Vec<u8>> {
    Ok(match request {
        Request::Describe(url) => serde_json::to_vec(&tarn_savepoint::describe(&url)?)?,
        Request::Import(mut order) => {
            // The folder is this process's alone, and an import that lost its power has left its files there.
            let _ = std::fs::remove_dir_all(&order.dir);
            let scratch = super::scratch::Scratch::new(&order.dir, "tarn-import-")?;
            order.dir = scratch.dir().into();
            serde_json::to_vec(&tarn_savepoint::import(&order)?)?
        }
    })
}

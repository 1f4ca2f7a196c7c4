//! `tarn run` stays the build that it was through an upgrade. One from before stored format 24 takes a command's words as
//! if they had been typed in its own shell, and leaves retired workers' folders out of an erasure.

use crate::client::{Failure, Target};
use crate::run::Shell;
use anyhow::{Context, Result};
use axum::http::{Method, StatusCode};
use std::ffi::OsString;
use tarn_runtime::status::Status;

pub const REMEDY: &str = "`tarn run` is still of an earlier release; run `tarn stop`, and start the job with this one";

pub async fn is_running(target: &Target) -> Result<bool> {
    let answer = target.client()?.call(Method::POST, &format!("{}/admin/launcher", target.url)).await;
    // Only a launcher has streams among the routes that it lists.
    Ok(matches!(answer, Err(Failure::Refused(StatusCode::NOT_FOUND, why)) if why.contains("/streams")))
}

/// Does with a job's words what a later launcher would.
pub async fn translate(target: &Target, shell: &Shell, words: &mut [OsString]) -> Result<()> {
    if words.is_empty() || !is_running(target).await? {
        return Ok(());
    }
    let status: Status = target.client()?.ask_leader(Method::GET, &target.url, "/status").await?;
    let worker = status.workers.first().context(REMEDY)?;
    shell.translate_for(worker.pid, &mut words[1..]).map_err(|why| anyhow::anyhow!("{why:#}. {REMEDY}"))
}

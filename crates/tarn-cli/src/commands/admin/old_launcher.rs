//! `tarn run` stays the build that it was through an upgrade. One from before stored format 24 takes a command's words as
//! if they had been typed in its own shell, and leaves retired workers' folders out of an erasure. Commands
//! that would go wrong there say so, and do not make up for it.

use crate::client::{Failure, Target};
use anyhow::Result;
use axum::http::{Method, StatusCode};

pub const REMEDY: &str = "`tarn run` is still of an earlier release; run `tarn stop`, and start the job with this one";

pub async fn is_running(target: &Target) -> Result<bool> {
    let answer = target.client()?.call(Method::POST, &format!("{}/admin/launcher", target.url)).await;
    // Only a launcher has streams among the routes that it lists.
    Ok(matches!(answer, Err(Failure::Refused(StatusCode::NOT_FOUND, why)) if why.contains("/streams")))
}

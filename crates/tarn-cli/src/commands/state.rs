//! `tarn state`.

use crate::client::Target;
use anyhow::Result;
use axum::http::Method;
use serde_json::value::{RawValue, to_raw_value};
use std::io::{self, Write};
use tarn_runtime::query::{LIMIT_DEFAULT, StateRequest};

#[derive(clap::Args)]
pub struct Options {
    /// The name of a keyed stage
    stage: String,
    /// The key: text as it is, and any other type as JSON, such as 42 or '["quay", 7]'
    #[arg(allow_negative_numbers = true)]
    key: String,
    /// How many windows, or elements of each collection, to show at most
    #[arg(long, default_value_t = LIMIT_DEFAULT)]
    limit: u32,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Options { stage, key, limit, target }: Options) -> Result<()> {
    let body = serde_json::to_vec(&StateRequest { stage, key: to_raw_value(&key)?, limit: Some(limit) })?;
    let answer: Box<RawValue> = target.client()?.tell_leader(Method::POST, &target.url, "/state", body.into()).await?;
    Ok(writeln!(io::stdout(), "{answer}")?)
}

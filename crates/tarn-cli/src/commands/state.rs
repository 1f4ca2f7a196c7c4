//! `tarn state`.

use super::edit;
use crate::client::Target;
use anyhow::{Result, bail};
use axum::http::Method;
use serde_json::value::RawValue;
use std::io::{self, Write};
use tarn_plan::query::{LIMIT_DEFAULT, StateRequest};

/// `set` is no subcommand, since a stage may have that name. The number of words tells the two forms apart.
#[derive(clap::Args)]
#[command(
    override_usage = "tarn state [OPTIONS] <STAGE> <KEY>\n       tarn state set [OPTIONS] <STAGE> <KEY> <VALUE>",
    after_help = "For `set`, <VALUE> is the whole new value as JSON, or - to read that from standard input."
)]
pub struct Options {
    /// The name of a keyed stage
    stage: String,
    /// The key: text as it is, and any other type as JSON, such as 42 or '["quay", 7]'
    #[arg(allow_negative_numbers = true)]
    key: String,
    #[arg(hide = true, allow_negative_numbers = true)]
    third: Option<String>,
    #[arg(hide = true, allow_negative_numbers = true)]
    value: Option<String>,
    #[command(flatten)]
    form: edit::KeyForm,
    #[command(flatten)]
    part: edit::Part,
    /// How many windows, or elements of each collection, to show at most
    #[arg(long, default_value_t = LIMIT_DEFAULT)]
    limit: u32,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Options { stage, key, third, value, form, part, limit, target }: Options) -> Result<()> {
    match (third, value) {
        (None, _) => {}
        (Some(third), Some(value)) if stage == "set" => {
            return edit::set((key, third, value), form, part, target).await;
        }
        _ => bail!(
            "give `tarn state STAGE KEY` to show a key's state, or `tarn state set STAGE KEY VALUE` to correct it"
        ),
    }
    let body = serde_json::to_vec(&StateRequest {
        stage,
        key: form.to_json(&key)?,
        key_type: form.key_type,
        limit: Some(limit),
    })?;
    let answer: Box<RawValue> = target.client()?.tell_leader(Method::POST, &target.url, "/state", body.into()).await?;
    Ok(writeln!(io::stdout(), "{answer}")?)
}

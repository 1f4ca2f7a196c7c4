//! `tarn tail`.

use crate::client::{Target, messages_url};
use anyhow::{Result, anyhow};
use futures::StreamExt;
use std::io::{self, Write};

#[derive(clap::Args)]
pub struct Options {
    /// The stream to read
    stream: String,
    #[command(flatten)]
    target: Target,
    /// Read this partition alone
    #[arg(long, value_name = "P")]
    partition: Option<u32>,
    /// Where to begin: `start`, `end`, or an offset of the one partition
    #[arg(long, value_name = "OFFSET", default_value = "start", value_parser = place)]
    from: String,
    /// Stop at the end, rather than wait for more
    #[arg(long)]
    no_follow: bool,
    /// Show keys and values as lists of little-endian 64-bit words
    #[arg(long)]
    words: bool,
    /// Show timestamps too
    #[arg(long)]
    timestamps: bool,
}

fn place(text: &str) -> Result<String, String> {
    text.parse::<crate::http::Place>().map(|_| text.into())
}

pub async fn run(options: Options) -> Result<()> {
    let Options { stream, target, partition, from, no_follow, words, timestamps } = options;
    let partition = partition.map(|partition| format!("&partition={partition}")).unwrap_or_default();
    let shown = format!("words={words}&timestamps={timestamps}");
    let url = format!("{}?from={from}&follow={}&{shown}{partition}", messages_url(&target, &stream), !no_follow);
    let mut chunks = target.reader()?.get(&url).await?.into_data_stream();
    while let Some(chunk) = chunks.next().await {
        let chunk = chunk.map_err(|_| anyhow!("{} broke off; `tarn run` has stopped, or says why", target.url))?;
        io::stdout().write_all(&chunk)?;
    }
    Ok(())
}

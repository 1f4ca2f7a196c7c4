//! `tarn send`. Each request carries a client id and a sequence, so it can be retried until it is confirmed.

use super::counted;
use crate::client::{Client, Failure, Target, document, messages_url};
use crate::http::{CLIENT_HEADER, SEQUENCE_HEADER};
use crate::lines;
use anyhow::{Context, Result, anyhow, ensure};
use axum::body::Body;
use axum::http::{Request, header};
use bytes::Bytes;
use std::io::{self, BufRead, Read, Write};
use std::time::{Duration, Instant};
use tarn_connectors::Message;
use tarn_connectors::local::{Appended, packed};
use tokio::sync::mpsc;

/// A request takes no more lines once it has this much.
const REQUEST_BYTES: usize = 1 << 20;
const LINE_BYTES_MAX: usize = 8 << 20;
/// Lines are handed over in parcels: as many as standard input had ready.
const PARCELS_QUEUED_MAX: usize = 16;
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
#[command(after_help = r#"Lines look like these. The key is optional, and has the same three forms as the value.
  {"key": "alice", "value": {"amount": 5}}
  {"key_words": [7], "value_words": [1, 7, 500]}
  {"value_base64": "AAEC"}
  {"key": "alice", "value": null, "headers": [{"name": "why", "value": "closed"}], "timestamp_ms": 1893456000000}
A null value is a tombstone. The timestamp is the time of sending, unless the line gives one.
An object with neither a key nor a value, such as {"amount": 5}, is itself the value, and has no key."#)]
pub struct Options {
    /// The stream to append to
    stream: String,
    #[command(flatten)]
    target: Target,
    /// Send each line as it is, as a value without a key
    #[arg(long)]
    raw: bool,
    /// How long to keep trying while the job is overloaded or away
    #[arg(long, value_name = "TIME", default_value = "1m", value_parser = tarn_runtime::settings::parse_duration)]
    retry_for: Duration,
}

pub async fn run(options: Options) -> Result<()> {
    let mut sender = Sender {
        client: options.target.client()?,
        url: messages_url(&options.target, &options.stream),
        id: uuid::Uuid::new_v4().to_string(),
        sequence: 0,
        retry_for: options.retry_for,
        confirmed: 0,
    };
    // Shows a wrong address or stream before anyone has typed a line.
    drop(sender.client.get(&format!("{}?from=end", sender.url)).await?);

    let (parcels, mut queued) = mpsc::channel(PARCELS_QUEUED_MAX);
    let reader = std::thread::spawn(move || read_lines(options.raw, &parcels));
    while let Some(mut messages) = queued.recv().await {
        while messages.len() < REQUEST_BYTES
            && let Ok(more) = queued.try_recv()
        {
            messages.extend(more);
        }
        let outcome = sender.send(messages.into()).await;
        outcome.with_context(|| format!("gave up with {} confirmed", counted(sender.confirmed, "message")))?;
    }
    let sent = format!("sent {} to {}", counted(sender.confirmed, "message"), options.stream);
    let outcome = reader.join().map_err(|_| anyhow!("cannot read standard input"))?;
    outcome.with_context(|| format!("{sent}, then stopped"))?;
    Ok(writeln!(io::stderr(), "{sent}")?)
}

/// Hands over the messages on standard input, up to its end or its first bad line.
fn read_lines(raw: bool, parcels: &mpsc::Sender<Vec<u8>>) -> Result<()> {
    let mut input = io::BufReader::with_capacity(64 << 10, io::stdin());
    let (mut parcel, mut number) = (Vec::new(), 0);
    loop {
        number += 1;
        let outcome = read_line(&mut input, raw, number, &mut parcel);
        let is_over = !matches!(outcome, Ok(true));
        if !parcel.is_empty() && (is_over || !input.buffer().contains(&b'\n')) {
            parcels.blocking_send(std::mem::take(&mut parcel))?;
        }
        if is_over {
            return outcome.map(drop);
        }
    }
}

/// Whether there was a line.
fn read_line(input: &mut impl BufRead, raw: bool, number: usize, parcel: &mut Vec<u8>) -> Result<bool> {
    let mut line = Vec::new();
    if input.take(LINE_BYTES_MAX as u64 + 1).read_until(b'\n', &mut line)? == 0 {
        return Ok(false);
    }
    ensure!(line.len() <= LINE_BYTES_MAX, "line {number} is over the limit of {} MiB", LINE_BYTES_MAX >> 20);
    let line = line.strip_suffix(b"\n").unwrap_or(&line);
    if let Some(value) = if raw { Some(line) } else { lines::bare_value(line) } {
        packed::append(parcel, Message { timestamp_ms: Some(lines::now_ms()), ..Message::new(None, value) });
    } else {
        lines::parse(line, number, parcel)
            .map_err(|reason| anyhow!("{reason}, or use --raw to send lines as they are"))?;
    }
    Ok(true)
}

struct Sender {
    client: Client,
    url: String,
    id: String,
    sequence: u64,
    retry_for: Duration,
    confirmed: u64,
}

impl Sender {
    async fn send(&mut self, messages: Bytes) -> Result<()> {
        self.sequence += 1;
        let (started, mut has_complained) = (Instant::now(), false);
        let may_pass = |failure: &Failure| self.client.may_pass(failure);
        loop {
            match self.try_once(messages.clone()).await {
                Ok(appended) => {
                    self.confirmed += appended.messages;
                    return Ok(());
                }
                Err(error) if error.downcast_ref().is_some_and(may_pass) && started.elapsed() < self.retry_for => {
                    if !std::mem::replace(&mut has_complained, true) {
                        // Nobody may be reading, which is no reason to stop sending.
                        let _ = writeln!(io::stderr(), "retrying: {error}");
                    }
                }
                Err(error) => return Err(error),
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    async fn try_once(&self, messages: Bytes) -> Result<Appended> {
        let request = Request::post(&self.url)
            .header(header::CONTENT_TYPE, packed::MEDIA_TYPE)
            .header(CLIENT_HEADER, &self.id)
            .header(SEQUENCE_HEADER, self.sequence);
        Ok(document(self.client.send(request.body(Body::from(messages))?).await?).await?)
    }
}

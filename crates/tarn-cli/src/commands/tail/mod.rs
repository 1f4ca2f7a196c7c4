//! `tarn tail`.

mod kafka;

use crate::client::{Target, messages_url};
use crate::lines;
use anyhow::{Result, anyhow};
use futures::StreamExt;
use std::io::{self, Write};
use tarn_connectors::local::packed;
use tarn_runtime::settings::KafkaOption;

#[derive(clap::Args)]
pub struct Options {
    /// The stream to read
    stream: String,
    #[command(flatten)]
    target: Target,
    /// Read this partition alone
    #[arg(long, value_name = "P")]
    partition: Option<u32>,
    /// Print only the messages with this key, which is text or a whole number
    #[arg(long, allow_hyphen_values = true)]
    key: Option<String>,
    /// Seek a number as a job writes it whose key encoding is little-endian, and not as Kafka's serializers do
    #[arg(long, requires = "key")]
    little_endian: bool,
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
    /// Read the topic from these brokers, with no need of a running job
    #[arg(long, env = "TARN_KAFKA", value_name = "BROKERS", hide_env_values = true)]
    kafka: Option<String>,
    /// An option of the Kafka client, such as for TLS or SASL; repeat the flag, or put one on each line
    #[arg(
        long = "kafka-option",
        env = "TARN_KAFKA_OPTION",
        value_name = "KEY=VALUE",
        value_delimiter = '\n',
        hide_env_values = true
    )]
    kafka_options: Vec<KafkaOption>,
}

fn place(text: &str) -> Result<String, String> {
    text.parse::<crate::http::Place>().map(|_| text.into())
}

/// The bytes that a key may have in a message, or nothing if any will do.
struct Wanted(Vec<Vec<u8>>);

impl Wanted {
    /// A number may be its digits or its bytes. In the other order, those would be another number's.
    fn of(key: Option<&str>, is_little_endian: bool) -> Wanted {
        let mut all = Vec::from_iter(key.map(Vec::from));
        if let Some(number) = key.and_then(|it| it.parse::<i128>().ok().filter(|number| number.to_string() == it)) {
            let long = u64::try_from(number).or_else(|_| i64::try_from(number).map(i64::cast_unsigned));
            let short = u32::try_from(number).or_else(|_| i32::try_from(number).map(i32::cast_unsigned));
            all.extend(long.map(if is_little_endian { u64::to_le_bytes } else { u64::to_be_bytes }).map(Vec::from));
            all.extend(short.map(if is_little_endian { u32::to_le_bytes } else { u32::to_be_bytes }).map(Vec::from));
        }
        Wanted(all)
    }

    fn has(&self, key: Option<&[u8]>) -> bool {
        self.0.is_empty() || self.0.iter().any(|wanted| Some(&wanted[..]) == key)
    }

    /// The launcher is not told the key, so that it stays out of URLs and the logs of proxies.
    fn has_line(&self, line: &[u8]) -> bool {
        let mut message = Vec::new();
        self.0.is_empty()
            || lines::parse(line, 0, &mut message).is_ok() && packed::messages(&message).any(|it| self.has(it.key))
    }
}

pub async fn run(options: Options) -> Result<()> {
    let wanted = Wanted::of(options.key.as_deref(), options.little_endian);
    if let Some(brokers) = &options.kafka {
        return kafka::run(brokers, &options, &wanted).await;
    }
    let Options { stream, target, partition, from, no_follow, words, timestamps, .. } = options;
    let partition = partition.map(|partition| format!("&partition={partition}")).unwrap_or_default();
    let shown = format!("words={words}&timestamps={timestamps}");
    let url = format!("{}?from={from}&follow={}&{shown}{partition}", messages_url(&target, &stream), !no_follow);
    let mut chunks = target.reader()?.get(&url).await?.into_data_stream();
    let mut unprinted = Vec::new();
    while let Some(chunk) = chunks.next().await {
        let chunk = chunk.map_err(|_| anyhow!("{} broke off; `tarn run` has stopped, or says why", target.url))?;
        let old_bytes = unprinted.len();
        unprinted.extend_from_slice(&chunk);
        let whole_bytes = chunk.iter().rposition(|byte| *byte == b'\n').map_or(0, |at| old_bytes + at + 1);
        let lines =
            unprinted[..whole_bytes].split_inclusive(|byte| *byte == b'\n').filter(|line| wanted.has_line(line));
        io::stdout().write_all(&Vec::from_iter(lines).concat())?;
        unprinted.drain(..whole_bytes);
    }
    Ok(())
}

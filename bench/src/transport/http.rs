//! The embedded log, over the HTTP that `tarn run` serves.

use super::{Batch, Stop, Transport, Writer};
use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use std::io::Read;
use std::thread::sleep;
use std::time::Duration;
use ureq::Agent;

const MEDIA_TYPE: &str = "application/vnd.tarn.messages";
/// Short, because time spent here counts in the waits.
const RETRY_PAUSE: Duration = Duration::from_millis(5);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);
const REREAD_TIMEOUT: Duration = Duration::from_secs(1800);
const READ_BYTES: usize = 256 << 10;

/// An HTTP client for loopback that hands back every status code, and gives up on a request after `timeout`.
pub fn agent(timeout: Option<Duration>) -> Agent {
    Agent::config_builder().http_status_as_error(false).proxy(None).timeout_global(timeout).build().into()
}

/// The embedded log of one `tarn run`.
pub struct Http {
    url: String,
}

#[derive(Deserialize)]
struct StreamInfo {
    name: String,
    ends: Vec<u64>,
}

/// Why a read came to an end.
enum Ending {
    Closed,
    Broken(anyhow::Error),
}

impl Http {
    /// The log served at `url`.
    pub fn new(url: &str) -> Http {
        Http { url: url.to_owned() }
    }

    fn ends(&self, stream: &str) -> Result<Vec<u64>> {
        let url = format!("{}/streams", self.url);
        let body = agent(Some(REQUEST_TIMEOUT)).get(&url).call()?.into_body().read_to_string()?;
        let streams: Vec<StreamInfo> = serde_json::from_str(&body).with_context(|| format!("{url} gave {body}"))?;
        let found = streams.into_iter().find(|info| info.name == stream);
        Ok(found.with_context(|| format!("the job has no stream {stream:?}"))?.ends)
    }

    /// Reads from `offset` on over one connection, and advances it. An error is one that trying again cannot mend.
    fn read(&self, agent: &Agent, url: &str, offset: &mut u64, see: &mut dyn FnMut(&Batch)) -> Result<Ending> {
        let response = match agent.get(format!("{url}&from={offset}")).header("Accept", MEDIA_TYPE).call() {
            Ok(response) => response,
            Err(error) => return Ok(Ending::Broken(error.into())),
        };
        match response.status().as_u16() {
            200 => {}
            status @ (429 | 503) => return Ok(Ending::Broken(anyhow::anyhow!("status {status}"))),
            status => bail!("{url}&from={offset} gave {status}: {}", response.into_body().read_to_string()?),
        }
        let mut body = response.into_body().into_reader();
        let (mut chunk, mut received, mut batch) = (vec![0; READ_BYTES], Vec::new(), Batch::default());
        loop {
            match body.read(&mut chunk) {
                Ok(0) => return Ok(Ending::Closed),
                Ok(length) => received.extend_from_slice(&chunk[..length]),
                Err(error) => return Ok(Ending::Broken(error.into())),
            }
            *offset += batch.refill(&received).with_context(|| format!("{url}, at offset {offset}"))?;
            received.drain(..batch.as_bytes().len());
            if !batch.is_empty() {
                see(&batch);
            }
        }
    }
}

impl Transport for Http {
    fn writer(&self, stream: &str, stop: Stop) -> Result<Box<dyn Writer>> {
        Ok(Box::new(HttpWriter {
            agent: agent(Some(REQUEST_TIMEOUT)),
            url: format!("{}/streams/{stream}/messages", self.url),
            client: format!("bench-{:016x}", rand::random::<u64>()),
            sequence: 0,
            stop,
        }))
    }

    fn partitions(&self, stream: &str) -> Result<u32> {
        Ok(self.ends(stream)?.len() as u32)
    }

    fn follow(&self, stream: &str, partition: u32, stop: &Stop, see: &mut dyn FnMut(&Batch)) -> Result<()> {
        let url = format!("{}/streams/{stream}/messages?partition={partition}&follow=true", self.url);
        let (agent, mut offset) = (agent(None), 0);
        while !stop.is_raised() {
            self.read(&agent, &url, &mut offset, see)?;
            sleep(RETRY_PAUSE);
        }
        Ok(())
    }

    fn reread(&self, stream: &str, partition: u32, see: &mut dyn FnMut(&Batch)) -> Result<()> {
        let url = format!("{}/streams/{stream}/messages?partition={partition}&follow=false", self.url);
        let end = *self.ends(stream)?.get(partition as usize).with_context(|| format!("{url}: no such partition"))?;
        let (agent, mut offset) = (agent(Some(REREAD_TIMEOUT)), 0);
        loop {
            let before = offset;
            if let Ending::Broken(error) = self.read(&agent, &url, &mut offset, see)? {
                return Err(error.context(format!("{url} broke off at offset {offset}")));
            }
            if offset >= end {
                return Ok(());
            }
            ensure!(offset > before, "{url} gives nothing at offset {offset}, though the partition ends at {end}");
        }
    }
}

struct HttpWriter {
    agent: Agent,
    url: String,
    client: String,
    sequence: u64,
    stop: Stop,
}

impl Writer for HttpWriter {
    fn append(&mut self, batch: &Batch) -> Result<()> {
        self.sequence += 1;
        while !self.stop.is_raised() {
            let request = self.agent.post(&self.url).content_type(MEDIA_TYPE);
            let request = request.header("Tarn-Client", &self.client).header("Tarn-Sequence", self.sequence);
            // Without an answer the outcome is unknown, and it is the sequence number that makes another try safe.
            if let Ok(mut response) = request.send(batch.as_bytes()) {
                let explanation = response.body_mut().read_to_string().unwrap_or_default();
                match response.status().as_u16() {
                    200 => return Ok(()),
                    429 | 503 => {}
                    status => bail!("{} refused a good request with {status}: {explanation}", self.url),
                }
            }
            sleep(RETRY_PAUSE);
        }
        bail!("stopped before {} acknowledged request {}", self.url, self.sequence)
    }
}

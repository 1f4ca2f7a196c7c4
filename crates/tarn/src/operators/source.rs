//! Decodes a source task's messages, and makes its watermark.

use super::{Bequest, Operator, Restore};
use crate::dead_letter::SHOWN_BYTES_MAX;
use crate::encoding::Data;
use crate::fault::{Fault, Result};
use crate::format::{Decode, Message, RawMessage, Rejected};
use crate::lineage::Lineage;
use crate::pipe::{Pipe, Rank, Tag};
use crate::step::Step;
use serde::{Serialize, Serializer};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use tarn_connectors::MESSAGE_BYTES_MAX;
use tarn_protocol::Watermark;
use tarn_runtime::program::{Fetched, Share};
use tarn_state::State;

/// How much of a bad message an error shows.
const EXCERPT_BYTES: usize = 80;

pub(crate) struct Source<T, F> {
    pub stream: String,
    pub format: Arc<F>,
    pub records: Rc<Pipe<T>>,
    pub rejects: Rc<Pipe<Rejected>>,
    pub keeps_rejects: bool,
    /// For a timed source: the watermark that a record gives its partition.
    pub watermark_of: Option<WatermarkOf<T>>,
    /// Each partition's watermark, once it is known which partitions the task has.
    pub partitions: Option<BTreeMap<u32, Watermark>>,
}

pub(crate) type WatermarkOf<T> = Arc<dyn Fn(&T) -> u64 + Send + Sync>;

impl<T: Data, F: Decode<T>> Operator for Source<T, F> {
    fn run(&mut self, step: &mut Step<'_>) -> Result<()> {
        if let Some(shares) = step.input.shares.filter(|_| self.watermark_of.is_some()) {
            self.follow(shares);
        }
        let (mut records, mut rejects) = (self.records.write(), self.rejects.write());
        let (key, messages) = (step.keys.add(&[]), step.input.messages);
        let arrivals = (0..).zip(messages).map(|(index, fetched)| {
            let lineage = Lineage::of_message(fetched.partition, fetched.offset);
            (Tag { rank: Rank::of_input(index), key, lineage }, Arrival { stream: &self.stream, fetched })
        });
        step.attempt_each(arrivals, &mut (), |step, (), tag, Arrival { stream, fetched }| {
            if step.wants_spot_check() && !fetched.is_truncated {
                let (format, RawMessage { key, value }) = (self.format.clone(), fetched.message.into());
                step.spot_check(tag.key, move |sandbox| {
                    sandbox.emit(format.decode(Message { key: key.as_deref(), value: &value }));
                    Ok(())
                })?;
            }
            match if fetched.is_truncated { Err(too_large(fetched)) } else { self.format.decode(fetched.message) } {
                Ok(record) => {
                    if let (Some(watermark_of), Some(partitions)) = (&self.watermark_of, &mut self.partitions) {
                        let watermark = partitions.entry(fetched.partition).or_default();
                        watermark.time_us = watermark.time_us.max(watermark_of(&record));
                    }
                    records.push(tag, record);
                }
                Err(error) if self.keeps_rejects => {
                    rejects.push(tag, Rejected { message: fetched.message.into(), reason: error.to_string() });
                }
                Err(error) => return Err(undecodable(stream, fetched.message, &error)),
            }
            Ok(())
        })?;
        step.output.records = messages.len() as u64;
        step.watermark = self.watermark();
        Ok(())
    }

    fn restore(&mut self, from: Restore<'_>) -> Result<()> {
        self.partitions = (!from.memo.is_empty()).then(|| postcard::from_bytes(from.memo)).transpose()?;
        Ok(())
    }

    fn inherit(&mut self, Bequest { memo, portion, .. }: Bequest<'_>) -> Result<()> {
        let former: BTreeMap<u32, Watermark> = postcard::from_bytes(memo)?;
        for (partition, watermark) in former {
            if self.watermark_of.is_some() && partition % portion.parallelism == portion.index {
                self.partitions.get_or_insert_default().insert(partition, watermark);
            }
        }
        Ok(())
    }

    fn partition_watermarks(&self) -> Option<&BTreeMap<u32, Watermark>> {
        self.partitions.as_ref()
    }

    fn cut(&mut self, _: &mut State) -> Result<Vec<u8>> {
        Ok(self.partitions.as_ref().map(postcard::to_stdvec).transpose()?.unwrap_or_default())
    }
}

impl<T, F> Source<T, F> {
    fn follow(&mut self, shares: &[Share]) {
        let old = self.partitions.take().unwrap_or_default();
        let watermark = |&Share { partition, is_idle }| {
            (partition, Watermark { is_idle, ..old.get(&partition).copied().unwrap_or_default() })
        };
        self.partitions = Some(shares.iter().map(watermark).collect());
    }

    fn watermark(&self) -> Watermark {
        match (&self.watermark_of, &self.partitions) {
            (None, _) => Watermark::ABSENT,
            (Some(_), None) => Watermark::at(0),
            (Some(_), Some(partitions)) => partitions.values().copied().fold(Watermark::ABSENT, Watermark::beside),
        }
    }
}

/// A message as its dead letter would show it.
#[derive(Clone, Copy)]
struct Arrival<'a> {
    stream: &'a str,
    fetched: &'a Fetched<'a>,
}

impl Serialize for Arrival<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Fetched { partition, offset, message, is_truncated } = *self.fetched;
        let (stream, key, value) = (self.stream, message.key.map(shown), shown(message.value));
        let mut record =
            serde_json::json!({"stream": stream, "partition": partition, "offset": offset, "key": key, "value": value});
        if is_truncated || message.value.len().max(message.key.map_or(0, <[u8]>::len)) > SHOWN_BYTES_MAX {
            record["truncated"] = true.into();
        }
        record.serialize(serializer)
    }
}

fn shown(bytes: &[u8]) -> serde_json::Value {
    match str::from_utf8(bytes) {
        Ok(text) => text[..text.floor_char_boundary(SHOWN_BYTES_MAX)].into(),
        Err(_) => bytes[..bytes.len().min(SHOWN_BYTES_MAX)].into(),
    }
}

#[cold]
fn too_large(Fetched { partition, offset, .. }: &Fetched<'_>) -> crate::Error {
    format!("offset {offset} of partition {partition} unpacks to more than {} MiB", MESSAGE_BYTES_MAX >> 20).into()
}

fn undecodable(stream: &str, message: Message<'_>, error: &crate::Error) -> Fault {
    let excerpt = message.value[..message.value.len().min(EXCERPT_BYTES)].escape_ascii();
    Fault::of_record(format!(
        "stream \"{stream}\" has a message that cannot be decoded ({error}), which starts `{excerpt}`"
    ))
}

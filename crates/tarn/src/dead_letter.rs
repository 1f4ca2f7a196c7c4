//! What becomes of a record on which a stage fails.
//!
//! A dead letter is output like any other, made by a step that goes on to its end. So it is committed once, and a
//! replay of that step fails on the record in the same way and carries on in the same way.

use crate::encoding::fingerprint::{self, Tolerance};
use crate::encoding::{Data, Rendered};
use crate::fault::{Fault, Result, catch};
use crate::pipe::{Tag, Writer};
use crate::step::{KeyId, Step};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use std::collections::BTreeMap;
use tarn_connectors::{Message, Written};
use tarn_runtime::program::LongRound;

/// A longer record is truncated. With the next two, it keeps a letter far below the megabyte that Kafka takes by default.
const RECORD_BYTES_MAX: usize = 256 << 10;
/// What is shown of such a record, and of a message's key or value. In JSON one byte may become six.
pub(crate) const SHOWN_BYTES_MAX: usize = 16 << 10;
const REASON_BYTES_MAX: usize = 4 << 10;
/// As deep as `serde_json` reads.
const DEPTH_MAX: usize = 128;

/// A message of the stream that [`Job::dead_letters`](crate::Job::dead_letters) names. It is written as JSON, with the
/// record's key if it has one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeadLetter {
    /// The stage that failed. A `key_by` or a sink goes by the stage before it.
    pub stage: String,
    /// The error, or the panic's message.
    pub reason: String,
    /// The record as it came to the stage, or null for a timer or a record that JSON cannot hold.
    ///
    /// For a source it is `{stream, partition, offset, key, value}`. The last two are text if they are UTF-8, and
    /// otherwise lists of bytes. If either is over 16 KiB it is cut short, and the record also has `"truncated": true`.
    ///
    /// Any other record whose JSON is over 256 KiB becomes `{"truncated": true, "start": "..."}`.
    pub record: serde_json::Value,
}

/// A [`DeadLetter`] as it is written. A `Value` would round the record's numbers.
#[derive(Serialize)]
struct Outgoing<'a> {
    stage: &'a str,
    reason: String,
    record: Box<RawValue>,
}

/// A record's tag, perhaps with something more.
pub(crate) trait Tagged {
    fn key(&self) -> KeyId;
}

impl Tagged for Tag {
    fn key(&self) -> KeyId {
        self.key
    }
}

impl<X> Tagged for (Tag, X) {
    fn key(&self) -> KeyId {
        self.0.key
    }
}

/// Output that can be taken back.
pub(crate) trait Retract {
    fn len(&self) -> usize;
    fn truncate(&mut self, len: usize);
}

impl<T> Retract for Writer<'_, T> {
    #[inline]
    fn len(&self) -> usize {
        self.batch.len()
    }

    fn truncate(&mut self, len: usize) {
        self.batch.truncate(len);
    }
}

/// For work that writes nothing until the job's code has had its last chance to fail.
impl Retract for () {
    fn len(&self) -> usize {
        0
    }

    fn truncate(&mut self, _: usize) {}
}

impl Step<'_> {
    /// Does `work` on each record. If the job's code fails on one, what that did to rows and to `output` is undone and
    /// it becomes a dead letter, or else the job stops.
    #[inline]
    pub fn attempt_each<T: Data, X: Tagged, O: Retract>(
        &mut self,
        records: impl IntoIterator<Item = (X, T)>,
        output: &mut O,
        work: impl FnMut(&mut Self, &mut O, X, T) -> Result<()>,
    ) -> Result<()> {
        self.attempt_showing(records, output, |record| shown(record), work)
    }

    /// The same for records that stay where they are.
    #[inline]
    pub fn attempt_borrowed<'r, T: Data, X: Tagged, O: Retract>(
        &mut self,
        records: impl IntoIterator<Item = (X, &'r T)>,
        output: &mut O,
        work: impl FnMut(&mut Self, &mut O, X, &'r T) -> Result<()>,
    ) -> Result<()> {
        self.attempt_showing(records, output, |record| shown(*record), work)
    }

    /// The same for anything that `show` can put in a dead letter.
    #[inline]
    pub fn attempt_showing<T: Clone, X: Tagged, O: Retract>(
        &mut self,
        records: impl IntoIterator<Item = (X, T)>,
        output: &mut O,
        show: impl Fn(&T) -> Rendered,
        mut work: impl FnMut(&mut Self, &mut O, X, T) -> Result<()>,
    ) -> Result<()> {
        self.start_sampling();
        let (mut records, mut at_hand) = (records.into_iter(), None);
        while let Err(fault) = catch(|| {
            for (beside, record) in &mut records {
                if LongRound::is_flagged() {
                    self.keep_alive();
                }
                if self.dead_letters.is_some() {
                    self.rows.start_undo();
                    at_hand = Some((beside.key(), record.clone(), output.len()));
                }
                work(self, output, beside, record)?;
            }
            Ok(())
        }) {
            let Some(reason) = fault.record_reason() else { return Err(fault) };
            let Some((key, record, output_len)) = at_hand.take() else {
                return Err(Fault::new(format!("{reason}; to set such records aside, call Job::dead_letters")));
            };
            self.rows.undo();
            output.truncate(output_len);
            self.write_dead_letter(key, reason, show(&record));
        }
        self.rows.end_undo();
        Ok(())
    }

    #[cold]
    fn write_dead_letter(&mut self, key: KeyId, reason: &str, Rendered { text, stand_in }: Rendered) {
        let reason = match reason.floor_char_boundary(REASON_BYTES_MAX) {
            end if end < reason.len() => format!("{}... (truncated)", &reason[..end]),
            _ => reason.to_owned(),
        };
        let letter = Outgoing { stage: self.stage, reason, record: RawValue::from_string(text).unwrap_or_default() };
        let value = serde_json::to_vec(&letter).expect("it holds only text and JSON");
        let key = self.keys.bytes(key);
        let message = Message::new((!key.is_empty()).then(|| &key[..key.len().min(SHOWN_BYTES_MAX)]), &value);
        let stream = self.dead_letters.expect("a record is kept at hand only for a dead letter");
        let start = self.output.sink.len();
        Written { stream, message }.append(&mut self.output.sink);
        if let Some(hash) = stand_in {
            let hash = fingerprint::of_value(&(self.stage, &letter.reason, message.key, hash));
            self.output.stand_ins.replace(None, start..self.output.sink.len(), hash);
        }
        self.letter_count += 1;
    }
}

/// Warns of a stage's dead letters in one task, since a job that sets every record aside looks healthy otherwise.
///
/// It warns of the first, the tenth, the hundredth and so on. The count is not state: it includes replayed letters, and
/// starts again when the task moves.
#[derive(Default)]
pub(crate) struct LetterWarnings {
    count: u64,
}

impl LetterWarnings {
    #[inline]
    pub fn add(&mut self, stage: &str, count: u64) {
        if count == 0 {
            return;
        }
        let magnitude = (self.count + count).ilog10();
        if self.count.checked_ilog10() != Some(magnitude) {
            let least = 10u64.pow(magnitude);
            tracing::warn!("stage {stage:?} has failed on {least} or more records in one task; see its dead letters");
        }
        self.count += count;
    }
}

#[cold]
pub(crate) fn shown(record: &impl Serialize) -> Rendered {
    // Written to a buffer that cannot grow, since a record may be of any size.
    let mut json = std::io::Cursor::new(vec![0; RECORD_BYTES_MAX].into_boxed_slice());
    let written = serde_json::to_writer(&mut json, record);
    let print = fingerprint::of(record, Tolerance::Kept);
    let json = &json.get_ref()[..json.position() as usize];
    let text = match written {
        Ok(()) => serde_json::from_slice::<&RawValue>(json)
            .ok()
            .filter(|json| is_shallow(json, DEPTH_MAX))
            .map(RawValue::to_string),
        Err(error) if error.is_io() => Some(truncated(&json[..SHOWN_BYTES_MAX], print.has_unordered)),
        Err(_) => None,
    };
    Rendered::new(text.unwrap_or_else(|| "null".to_owned()), print)
}

/// Stands for a record of which only the `start` of its JSON is shown.
///
/// If the record has a hash map, a replay shows other entries. Its letter must have the same size all the same, so it is
/// padded to what the escapes could take.
fn truncated(start: &[u8], has_unordered: bool) -> String {
    let text = serde_json::Value::from(String::from_utf8_lossy(start)).to_string();
    let padding = if has_unordered { (2 * start.len() + 5).saturating_sub(text.len()) } else { 0 };
    format!(r#"{{"start":{text},"truncated":true{}}}"#, " ".repeat(padding))
}

fn is_shallow(json: &RawValue, depth_left: usize) -> bool {
    let parts = match json.get().as_bytes().first() {
        Some(b'{') => serde_json::from_str(json.get()).map(|it: BTreeMap<String, _>| it.into_values().collect()),
        Some(b'[') => serde_json::from_str(json.get()),
        _ => Ok(Vec::new()),
    };
    depth_left > 0 && parts.is_ok_and(|parts| parts.into_iter().all(|part| is_shallow(part, depth_left - 1)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_letters_record_has_its_numbers_as_they_were() {
        let record = RawValue::from_string(r#"[{"b":1234567890.123456789012,"a":{"d":1e999,"c":0}}]"#.into()).unwrap();
        assert_eq!(shown(&record).text, record.get());
        assert_eq!(shown(&u128::MAX).text, u128::MAX.to_string());
    }
}

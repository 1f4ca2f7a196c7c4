//! What becomes of a record on which a stage fails.
//!
//! A dead letter is output like any other, made by a step that goes on to its end. So it is committed once, and a
//! replay of that step fails on the record in the same way and carries on in the same way.

use crate::fault::{Fault, Result, catch};
use crate::pipe::{Tag, Writer};
use crate::step::{KeyId, Step};
use serde::{Deserialize, Serialize};
use tarn_connectors::{Message, Written};
use tarn_runtime::program::LongRound;

/// A longer record is truncated. With the next two, it keeps a letter far below the megabyte that Kafka takes by default.
const RECORD_BYTES_MAX: usize = 256 << 10;
/// What is shown of such a record, and of a message's key or value. In JSON one byte may become six.
pub(crate) const SHOWN_BYTES_MAX: usize = 16 << 10;
const REASON_BYTES_MAX: usize = 4 << 10;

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
    pub fn attempt_each<T: Clone + Serialize, X: Tagged, O: Retract>(
        &mut self,
        records: impl IntoIterator<Item = (X, T)>,
        output: &mut O,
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
            self.write_dead_letter(key, reason, shown(&record));
        }
        self.rows.end_undo();
        Ok(())
    }

    #[cold]
    fn write_dead_letter(&mut self, key: KeyId, reason: &str, record: serde_json::Value) {
        let reason = match reason.floor_char_boundary(REASON_BYTES_MAX) {
            end if end < reason.len() => format!("{}... (truncated)", &reason[..end]),
            _ => reason.to_owned(),
        };
        let letter = DeadLetter { stage: self.stage.to_owned(), reason, record };
        let value = serde_json::to_vec(&letter).expect("it holds only text and JSON");
        let key = self.keys.bytes(key);
        let message = Message::new((!key.is_empty()).then(|| &key[..key.len().min(SHOWN_BYTES_MAX)]), &value);
        let stream = self.dead_letters.expect("a record is kept at hand only for a dead letter");
        Written { stream, message }.append(&mut self.output.sink);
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
fn shown(record: &impl Serialize) -> serde_json::Value {
    // Measured in a buffer that cannot grow, since a `Value` takes thirty times the room of the bytes that it lists.
    let mut json = vec![0; RECORD_BYTES_MAX];
    match serde_json::to_writer(&mut json[..], record) {
        Err(error) if error.is_io() => {
            serde_json::json!({"truncated": true, "start": String::from_utf8_lossy(&json[..SHOWN_BYTES_MAX])})
        }
        _ => serde_json::to_value(record).unwrap_or_default(),
    }
}

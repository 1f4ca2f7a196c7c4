//! What becomes of a record on which a stage fails.
//!
//! A dead letter is output like any other, made by a step that goes on to its end. So it is committed once, and a
//! replay of that step fails on the record in the same way and carries on in the same way.

pub(crate) mod gaps;
mod line_numbers;
pub(crate) mod refused;

use crate::dead_letter::line_numbers::without_line_numbers;
use crate::encoding::fingerprint::{self, Tolerance};
use crate::encoding::{Data, Rendered};
use crate::step::fault::{Fault, Result, catch};
use crate::step::pipe::{Tag, Writer};
use crate::step::{KeyId, Step};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use std::any::Any;
use std::collections::BTreeMap;
use tarn_connectors::{Message, Written};
use xxhash_rust::xxh3::xxh3_64;

/// A longer record is truncated. With the next two, it keeps a letter far below the megabyte that Kafka takes by default.
const RECORD_BYTES_MAX: usize = 256 << 10;
/// What is shown of such a record, and of a message's key or value. In JSON one byte may become six.
pub(crate) const SHOWN_BYTES_MAX: usize = 16 << 10;
const REASON_BYTES_MAX: usize = 4 << 10;
/// A letter is cut no shorter than this in each of its parts, to fit a stream that takes less than Kafka's default.
const PART_BYTES_MIN: usize = 64;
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
    /// Any other record whose JSON is over 256 KiB becomes `{"truncated": true, "start": "..."}`. So does any
    /// record whose letter would be too large for the dead letters' stream.
    pub record: serde_json::Value,
}

/// A [`DeadLetter`] as it is written. A `Value` would round the record's numbers.
#[derive(Serialize)]
struct Outgoing<'a> {
    stage: &'a str,
    reason: String,
    record: Box<RawValue>,
}

impl<'a> Outgoing<'a> {
    /// A letter that has at most `part_bytes` of the reason, and as much of the record.
    fn within(stage: &'a str, reason: &str, record: &Rendered, part_bytes: usize) -> Outgoing<'a> {
        let reason = match reason.floor_char_boundary(REASON_BYTES_MAX.min(part_bytes)) {
            end if end < reason.len() => format!("{}... (truncated)", &reason[..end]),
            _ => reason.to_owned(),
        };
        let record = match record.text.as_bytes() {
            json if json.len() > part_bytes => {
                truncated(&json[..part_bytes.min(SHOWN_BYTES_MAX)], record.stand_in.is_some())
            }
            _ => record.text.clone(),
        };
        Outgoing { stage, reason, record: RawValue::from_string(record).unwrap_or_default() }
    }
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
        self.attempt_showing(records, output, |record| shown(record), |record| record, work)
    }

    /// The same for records that stay where they are.
    #[inline]
    pub fn attempt_borrowed<'r, T: Data, X: Tagged, O: Retract>(
        &mut self,
        records: impl IntoIterator<Item = (X, &'r T)>,
        output: &mut O,
        work: impl FnMut(&mut Self, &mut O, X, &'r T) -> Result<()>,
    ) -> Result<()> {
        self.attempt_showing(records, output, |record| shown(*record), |record| *record, work)
    }

    /// The same for anything that `show` can put in a dead letter. `as_record` gives what the job's functions know it as.
    #[inline]
    pub fn attempt_showing<T: Clone, X: Tagged, O: Retract>(
        &mut self,
        records: impl IntoIterator<Item = (X, T)>,
        output: &mut O,
        show: impl Fn(&T) -> Rendered,
        as_record: impl Fn(&T) -> &dyn Any,
        mut work: impl FnMut(&mut Self, &mut O, X, T) -> Result<()>,
    ) -> Result<()> {
        self.start_sampling();
        let (mut records, mut at_hand) = (records.into_iter(), None);
        while let Err(fault) = catch(|| {
            for (beside, record) in &mut records {
                self.keep_alive();
                if self.dead_letters.is_some() {
                    self.rows.start_undo();
                    at_hand = Some((beside.key(), record.clone(), output.len()));
                }
                work(self, output, beside, record)?;
            }
            Ok(())
        }) {
            let Some((key, record, output_len)) = at_hand.take() else { return Err(self.stop_at(fault)) };
            output.truncate(output_len);
            self.set_aside(fault, key, as_record(&record), &|| show(&record))?;
        }
        self.rows.end_undo();
        Ok(())
    }

    /// The same for one record of a [`Receiver`](crate::step::fusion::Receiver) that only lends it to the job's code.
    #[inline(always)]
    pub fn attempt_lent<T: Data>(
        &mut self,
        key: KeyId,
        record: &T,
        work: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        catch(|| work(self)).or_else(|fault| {
            // Such a receiver writes no rows, so all that has been written is of earlier stages, and stands.
            self.rows.start_undo();
            self.set_record_aside(fault, key, record)
        })
    }

    #[cold]
    #[inline(never)]
    pub fn set_record_aside<T: Data>(&mut self, fault: Fault, key: KeyId, record: &T) -> Result<()> {
        self.set_aside(fault, key, record, &|| shown(record))
    }

    /// Undoes what the running operator has done to rows for a record that met `fault`, and makes the record a dead letter.
    /// Any fault that it gives stops the job, so that no stage further up a fused chain takes it for its own.
    #[cold]
    fn set_aside(&mut self, fault: Fault, key: KeyId, record: &dyn Any, show: &dyn Fn() -> Rendered) -> Result<()> {
        let Some(reason) = fault.record_reason().filter(|_| self.dead_letters.is_some()) else {
            return Err(self.stop_at(fault));
        };
        self.rows.undo().map_err(|fault| self.stop_at(fault))?;
        self.station.notifier.note_failure(self, key, record);
        catch(|| self.write_dead_letter(key, reason, show())).map_err(Fault::blame_job)
    }

    /// The fault that stops the job, if a record has met `fault` and cannot be set aside.
    #[cold]
    pub fn stop_at(&self, fault: Fault) -> Fault {
        match fault.record_reason().filter(|_| self.dead_letters.is_none()) {
            Some(reason) => Fault::new(format!("{reason}; to set such records aside, call Job::dead_letters")),
            None => fault.blame_job(),
        }
    }

    /// Writes the letter whole if its stream accepts that, and otherwise with half as much of each part until it does.
    #[cold]
    fn write_dead_letter(&mut self, key: KeyId, reason: &str, record: Rendered) -> Result<()> {
        let stream = self.dead_letters.expect("a record is kept at hand only for a dead letter");
        let stored_key = Some(self.keys.bytes(key)).filter(|key| !key.is_empty());
        let key = stored_key.and_then(|key| self.message_keys.of(key, self.input.key_encoding)).map(<[u8]>::to_vec);
        let needs_key = self.input.limits.get(usize::from(stream)).is_some_and(|limits| limits.needs_key);
        let mut part_bytes = RECORD_BYTES_MAX;
        loop {
            let letter = Outgoing::within(self.stage(), reason, &record, part_bytes);
            let mut value = serde_json::to_vec(&letter).expect("it holds only text and JSON");
            let mut stand_in = record.stand_in.map(|hash| fingerprint::of_value(&(self.stage(), &letter.reason, hash)));
            if let Some((reason, padding)) = without_line_numbers(&letter.reason) {
                let hash = record.stand_in.unwrap_or_else(|| xxh3_64(letter.record.get().as_bytes()));
                stand_in = Some(fingerprint::of_value(&(self.stage(), reason, hash)));
                value.splice(value.len() - 1..value.len() - 1, std::iter::repeat_n(b' ', padding));
            }
            // Under one key for all, compaction would keep only the last letter.
            let made_up =
                (needs_key && key.is_none()).then(|| format!("{:016x}", stand_in.unwrap_or_else(|| xxh3_64(&value))));
            let key = key.as_ref().map(|key| &key[..key.len().min(SHOWN_BYTES_MAX).min(part_bytes)]);
            let message = Message::new(key.or(made_up.as_ref().map(String::as_bytes)), &value);
            match self.refusal(stream, message, stand_in.is_some()) {
                None => {
                    let start = self.output.sink.len();
                    Written { stream, message }.append(&mut self.output.sink);
                    self.output.picks.offer_dead_letter(Written { stream, message }, stored_key);
                    if let Some(hash) = stand_in {
                        let hash = fingerprint::of_value(&(message.key, hash));
                        self.output.stand_ins.replace(None, start..self.output.sink.len(), hash);
                    }
                    break;
                }
                Some(_) if part_bytes > PART_BYTES_MIN => part_bytes /= 2,
                Some(refusal) => {
                    return Err(Fault::new(format!("{reason}; and its dead letter cannot be written: {refusal}")));
                }
            }
        }
        self.station.counters.add_dead_letter(self.stage());
        Ok(())
    }
}

#[cold]
pub(crate) fn shown(record: &impl Serialize) -> Rendered {
    // Written to a buffer that cannot grow, since a record may be of any size.
    let mut json = std::io::Cursor::new(vec![0; RECORD_BYTES_MAX].into_boxed_slice());
    let written = serde_json::to_writer(&mut json, &crate::api::table::NamedFloats(record));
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
    use crate::Job;
    use crate::format::Raw;
    use crate::task::workbench::{Bench, nothing};
    use tarn_connectors::{Limits, SizeLimit};
    use tarn_plan::program::{Failure, Fetched, StepInput, StepOutput};

    /// The key and value of the one message that a job with dead letters writes when it copies `value`.
    fn copy(value: &[u8], limits: &[Limits; 2]) -> Result<(Option<Vec<u8>>, DeadLetter), Failure> {
        let job = Job::new("copy");
        job.dead_letters("failed");
        job.source::<Vec<u8>>("read", "in", Raw).sink("out", Raw);
        let bench = Bench::of(job);
        let (mut state, mut output, message) = (bench.state(), StepOutput::default(), Message::new(None, value));
        let messages = &[Fetched { partition: 0, offset: 0, message, is_truncated: false, gap_end: None }];
        bench.task(0, &[], &mut state)?.run(StepInput { messages, limits, ..nothing() }, &mut state, &mut output)?;
        let mut frame = &output.sink[..];
        let Written { stream, message } = Written::take(&mut frame).unwrap();
        assert_eq!((stream, frame, limits[1].refusal(message, 0)), (1, &[][..], None));
        Ok((message.key.map(<[u8]>::to_vec), serde_json::from_slice(message.value).unwrap()))
    }

    #[test]
    fn a_letter_is_made_to_fit_its_stream() {
        let within = |bytes| Limits { size: SizeLimit::Bytes(bytes), ..Limits::default() };
        let (key, whole) = copy(&[7; 2000], &[within(1999), Limits::default()]).unwrap();
        assert!(key.is_none() && whole.reason.contains("2000 bytes is too large") && whole.record[1999] == 7);

        let (_, short) = copy(&[7; 2000], &[within(1999), within(1000)]).unwrap();
        assert!(short.reason == whole.reason && short.record["truncated"] == true, "{short:?}");

        let compacted = Limits { needs_key: true, ..Limits::default() };
        let [one, other] = [1, 2].map(|byte| copy(&[byte], &[compacted.clone(), compacted.clone()]).unwrap());
        assert!(one.0.is_some() && one.0 != other.0 && one.1.reason.contains("no key"));

        let failure = copy(&[7; 2000], &[within(1999), within(50)]).unwrap_err().to_string();
        assert!(failure.contains("2000 bytes is too large") && failure.contains("dead letter cannot be"), "{failure}");
    }

    #[test]
    fn a_letters_record_has_its_numbers_as_they_were() {
        let record = RawValue::from_string(r#"[{"b":1234567890.123456789012,"a":{"d":1e999,"c":0}}]"#.into()).unwrap();
        assert_eq!(shown(&record).text, record.get());
        assert_eq!(shown(&u128::MAX).text, u128::MAX.to_string());
    }
}

//! Encodes records as messages for the runtime to commit.

use super::Operator;
use crate::encoding::{Data, afresh, noting_unordered, quietly, standing_in};
use crate::format::{Draft, Encode, RawMessage};
use crate::step::fault::{Fault, Result};
use crate::step::fusion::{Held, Receiver};
use crate::step::pipe::Tag;
use crate::step::{KeyId, Step, rank};
use std::fmt::Display;
use std::ops::Range;
use std::sync::Arc;
use tarn_connectors::{Message, StreamId, Written};
use xxhash_rust::xxh3::xxh3_64;

pub(crate) struct Sink<T, F> {
    pub keyed: bool,
    pub id: StreamId,
    pub stream: String,
    pub format: Arc<F>,
    /// For a timed sink: a record's event time, in microseconds.
    pub time_of: Option<fn(&T) -> u64>,
    pub draft: Draft,
    /// Whether other sinks of its task write the same stream.
    pub has_siblings: bool,
}

/// The messages of sinks that have siblings. They wait for the end of the step, and then leave in the order of their ranks.
#[derive(Default)]
pub(crate) struct Unranked {
    bytes: Vec<u8>,
    messages: Vec<Waiting>,
}

struct Waiting {
    /// That of its rank.
    place: u64,
    station: usize,
    span: Range<usize>,
    stand_in: Option<u64>,
}

impl<T, F> Operator for Sink<T, F> {
    crate::operators::keeps_nothing!();

    fn run(&mut self, _: &mut Step<'_>) -> Result<()> {
        Ok(())
    }
}

impl<T: Data, F: Encode<T>> Receiver<T> for Sink<T, F> {
    const LENDS_RECORDS: bool = true;

    fn needs_batch(&self) -> bool {
        self.has_siblings
    }

    #[inline(always)]
    fn receive(&mut self, step: &mut Step<'_>, tag: &Tag, record: &mut Held<T>) -> Result<()> {
        let record = record.get();
        let unfit = |why: &dyn Display| {
            Fault::of_record(format!("one of its records cannot be written to stream \"{}\": {why}", self.stream))
        };
        step.attempt_lent(tag.key, record, |step| {
            if step.wants_spot_check() {
                let (format, record) = (self.format.clone(), record.clone());
                step.spot_check(tag.key, move |sandbox| {
                    let mut draft = Draft::default();
                    let record = afresh(&record);
                    let (encoded, has_unordered) = noting_unordered(|| format.encode(&record, &mut draft));
                    encoded.map_err(Fault::of_record)?;
                    let message = Written { stream: 0, message: draft.stored() };
                    let stand_in = has_unordered.then(|| stand_in(message, &|draft| format.encode(&record, draft)));
                    match stand_in.flatten() {
                        Some(hash) => {
                            // A replay must repeat the size of the whole message.
                            let mut bytes = Vec::new();
                            message.append(&mut bytes);
                            sandbox.emit([(hash, bytes.len())]);
                        }
                        None => sandbox.emit([RawMessage::from(draft.message())]),
                    }
                    Ok(())
                })?;
            }
            let key = self.keyed.then(|| step.keys.bytes(tag.key));
            self.draft.reset(key.and_then(|key| step.message_keys.of(key, step.input.key_encoding)));
            let (encoded, has_unordered) = noting_unordered(|| self.format.encode(record, &mut self.draft));
            encoded.map_err(|error| unfit(&error))?;
            let timestamp_ms = self.time_of.map(|time_of| time_of(record) / 1000);
            let is_refused = |it: &Draft| step.refusal(self.id, it.stored(), has_unordered).is_some();
            let limits = step.input.limits.get(usize::from(self.id));
            self.draft.fit_reject(limits, is_refused).map_err(|error| unfit(&error))?;
            let message = Message { timestamp_ms, ..self.draft.stored() };
            if let Some(refusal) = step.refusal(self.id, message, has_unordered) {
                return Err(unfit(&refusal));
            }
            let written = Written { stream: self.id, message };
            if step.output.picks.wants_message() {
                step.pick(self.keyed.then_some(tag.key), written);
            }
            let stand_in =
                has_unordered.then(|| stand_in(written, &|draft| self.format.encode(record, draft))).flatten();
            if self.has_siblings {
                step.keep_unranked(*tag, written, stand_in);
                return Ok(());
            }
            let start = step.output.sink.len();
            written.append(&mut step.output.sink);
            if let Some(hash) = stand_in {
                step.output.stand_ins.replace(None, start..step.output.sink.len(), hash);
            }
            Ok(())
        })
    }
}

/// A hash of a message whose value has a hash map or set, which is the same for any order of that. It is taken of what
/// `encode` makes when the built-in formats write only a fingerprint, so all else that a job's own format does still counts.
/// So does the real key, which decides the partition.
fn stand_in(real: Written<'_>, encode: &dyn Fn(&mut Draft) -> Result<(), crate::Error>) -> Option<u64> {
    let (mut draft, mut bytes) = (Draft::default(), Vec::new());
    draft.reset(real.message.key);
    standing_in(|| quietly(|| encode(&mut draft).map_err(Fault::of_record))).ok()?;
    let Message { key, timestamp_ms, .. } = real.message;
    Written { message: Message { key, timestamp_ms, ..draft.stored() }, ..real }.append(&mut bytes);
    Some(xxh3_64(&bytes))
}

impl Step<'_> {
    /// Sets a message aside for the console. Its format may have replaced the record's `key`.
    #[cold]
    fn pick(&mut self, key: Option<KeyId>, written: Written<'_>) {
        let stored = key.map(|key| self.keys.bytes(key));
        let is_own =
            stored.is_some_and(|key| self.message_keys.of(key, self.input.key_encoding) == written.message.key);
        self.output.picks.add_message(written, stored.filter(|_| is_own));
    }

    #[inline(never)]
    fn keep_unranked(&mut self, tag: Tag, written: Written<'_>, stand_in: Option<u64>) {
        let (Unranked { bytes, messages }, place) = (&mut self.unranked, tag.rank.raised(self.rank_offset).place());
        let start = bytes.len();
        written.append(bytes);
        messages.push(Waiting { place, station: self.station.index, span: start..bytes.len(), stand_in });
    }

    /// Ends the step for the sinks that have siblings.
    pub fn write_unranked(&mut self) -> Result<()> {
        let Unranked { bytes, messages } = &mut self.unranked;
        messages.sort_by_key(|message| message.place);
        if !messages.is_sorted_by(|one, next| {
            !rank::is_spent(one.place) || one.place != next.place || one.station == next.station
        }) {
            return Err(rank::order_lost());
        }
        for Waiting { span, stand_in, .. } in messages.drain(..) {
            let start = self.output.sink.len();
            self.output.sink.extend_from_slice(&bytes[span]);
            if let Some(hash) = stand_in {
                self.output.stand_ins.replace(None, start..self.output.sink.len(), hash);
            }
        }
        Ok(())
    }

    /// Why the stream can never accept this message, as far as this step has been told. Its bytes `may_vary` in a replay.
    #[inline]
    pub fn refusal(&self, stream: StreamId, message: Message<'_>, may_vary: bool) -> Option<String> {
        let (limits, now_ms) = (self.input.limits.get(usize::from(stream))?, self.input.clock_us / 1000);
        if may_vary { limits.refusal_in_any_order(message, now_ms) } else { limits.refusal(message, now_ms) }
    }
}

//! Encodes records as messages for the runtime to commit.

use super::Operator;
use crate::encoding::{Data, repeatably};
use crate::fault::{Fault, Result};
use crate::format::{Draft, Encode, RawMessage};
use crate::pipe::Reader;
use crate::step::Step;
use std::fmt::Display;
use std::sync::Arc;
use tarn_connectors::{Message, StreamId, Written};

pub(crate) struct Sink<T, F> {
    pub input: Reader<T>,
    pub keyed: bool,
    pub id: StreamId,
    pub stream: String,
    pub format: Arc<F>,
    /// For a timed sink: a record's event time, in microseconds.
    pub time_of: Option<fn(&T) -> u64>,
    pub draft: Draft,
}

impl<T: Data, F: Encode<T>> Operator for Sink<T, F> {
    fn run(&mut self, step: &mut Step<'_>) -> Result<()> {
        let batch = self.input.read();
        let records = batch.as_slice().iter().map(|(tag, record)| (*tag, record));
        let unfit = |why: &dyn Display| {
            Fault::of_record(format!("one of its records cannot be written to stream \"{}\": {why}", self.stream))
        };
        step.attempt_borrowed(records, &mut (), |step, (), tag, record| {
            if step.wants_spot_check() {
                let (format, record) = (self.format.clone(), record.clone());
                step.spot_check(tag.key, move |sandbox| {
                    let mut draft = Draft::default();
                    format.encode(&record, &mut draft).map_err(Fault::of_record)?;
                    sandbox.emit([RawMessage::from(draft.message())]);
                    Ok(())
                })?;
            }
            let key = self.keyed.then(|| step.keys.bytes(tag.key));
            self.draft.reset(key.and_then(|key| step.message_keys.of(key, step.input.key_encoding)));
            repeatably(record, || self.format.encode(record, &mut self.draft))?.map_err(|error| unfit(&error))?;
            let timestamp_ms = self.time_of.map(|time_of| time_of(record) / 1000);
            let message = Message { timestamp_ms, ..self.draft.stored() };
            if let Some(refusal) = step.refusal(self.id, message) {
                return Err(unfit(&refusal));
            }
            Written { stream: self.id, message }.append(&mut step.output.sink);
            Ok(())
        })
    }
}

impl Step<'_> {
    /// Why the stream can never accept this message, as far as this step has been told.
    #[inline]
    pub fn refusal(&self, stream: StreamId, message: Message<'_>) -> Option<String> {
        self.input.limits.get(usize::from(stream))?.refusal(message, self.input.clock_us / 1000)
    }
}

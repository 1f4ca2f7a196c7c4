//! The dead letter of a message that its step has passed, and its stream then refuses. The sink's writer asks for it.

use super::{Outgoing, PART_BYTES_MIN, RECORD_BYTES_MAX, SHOWN_BYTES_MAX, shown};
use serde_json::{Value, json};
use std::sync::Arc;
use tarn_connectors::{LetterWriter, Message, StreamId, Written};
use xxhash_rust::xxh3::xxh3_64;

/// For a job that has these `outputs`, and writes its dead letters to `stream`.
pub(crate) fn letter_writer(outputs: Vec<String>, stream: StreamId) -> LetterWriter {
    Arc::new(move |Written { stream: target, message }, why, limits| {
        let (target, limits) = (&outputs[usize::from(target)], &limits[usize::from(stream)]);
        let reason = format!("one of its records cannot be written to stream \"{target}\": {why}");
        let (key, value) = (message.key.map(as_json), message.nullable_value().map(as_json));
        let record = shown(&json!({"stream": target, "key": key, "value": value}));
        let halves = std::iter::successors(Some(RECORD_BYTES_MAX), |it| (*it > PART_BYTES_MIN).then_some(it / 2));
        halves.into_iter().find_map(|part_bytes| {
            let value = serde_json::to_vec(&Outgoing::within(target, &reason, &record, part_bytes)).ok()?;
            let made_up = limits.needs_key.then(|| format!("{:016x}", xxh3_64(message.value)));
            let key = message.key.map(|key| &key[..key.len().min(SHOWN_BYTES_MAX).min(part_bytes)]);
            let (message, mut frame) =
                (Message::new(key.or(made_up.as_ref().map(String::as_bytes)), &value), Vec::new());
            Written { stream, message }.append(&mut frame);
            limits.refusal(message, 0).is_none().then_some(frame)
        })
    })
}

fn as_json(bytes: &[u8]) -> Value {
    // A longer record is truncated in any case.
    str::from_utf8(bytes).map_or_else(|_| bytes[..bytes.len().min(RECORD_BYTES_MAX)].into(), Value::from)
}

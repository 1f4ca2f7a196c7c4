//! The formats of an endpoint's two streams.

use super::Settled;
use super::memory::{Reply, Request};
use super::turns::Turn;
use crate::Error;
use crate::format::{Decode, Draft, Encode, Json, Message, Row, Schemas, without_byte_order_mark};
use serde::de::DeserializeOwned;
use tarn_plan::endpoint::messages::{
    Identity, Label, MADE_HEADER, MISSED_HEADER, Missed, Order, REPLY_HEADER, SENT_HEADER, id_and_key_in, id_in,
};

/// A decoder's error may quote a value of any length.
const REASON_BYTES_MAX: usize = 1024;

/// Like [`Json`], but its errors name the field.
pub struct ExplainedJson;

impl<T: DeserializeOwned> Decode<T> for ExplainedJson {
    fn decode_row(&self, row: Row<'_>) -> Result<T, Error> {
        Json.decode_row(row)
    }

    fn decode(&self, message: Message<'_>) -> Result<T, Error> {
        // Keeping track of the path costs an allocation for each field, so only a second try does.
        Json.decode(message).map_err(|error| {
            let json = &mut serde_json::Deserializer::from_slice(without_byte_order_mark(message.value));
            match serde_path_to_error::deserialize::<_, T>(json) {
                Err(traced) if traced.path().iter().len() > 0 => format!("field `{}`: {error}", traced.path()).into(),
                _ => error,
            }
        })
    }
}

/// A record's id and JSON.
pub fn with_id<T>(record: &T, writing: &impl Encode<T>, id_field: &str) -> Result<(String, String), Error> {
    let json = json_of(record, writing)?;
    Ok((id_in(&json, id_field)?, String::from_utf8(json)?))
}

fn json_of<T>(record: &T, writing: &impl Encode<T>) -> Result<Vec<u8>, Error> {
    let mut draft = Draft::default();
    draft.value().reserve(256);
    writing.encode(record, &mut draft)?;
    Ok(std::mem::take(draft.value()))
}

/// It fails only on a message that no gateway would have appended, and so nobody waits for.
pub(super) struct Requests<R, W> {
    pub id_field: String,
    pub settled: Settled,
    pub reading: R,
    pub writing: W,
}

impl<T, R: Decode<T>, W: Encode<T>> Decode<Request<T>> for Requests<R, W> {
    fn decode_row(&self, row: Row<'_>) -> Result<Request<T>, Error> {
        let record = self.reading.decode_row(row)?;
        let json = json_of(&record, &self.writing)?;
        let Identity { id, digest, key } = Identity::of(&json, &self.id_field, self.settled.order())?;
        Ok(Request { id, digest, sent_us: u64::MAX, missed: None, turn: Turn::among(key), record: Ok(record) })
    }

    /// Only what a file has of a request, with its id under the name by which a backfill's boundary knows it.
    fn json_of(&self, Request { id, record, .. }: &Request<T>) -> Option<Vec<u8>> {
        let body = record.as_ref().ok().and_then(|record| with_id(record, &self.writing, &self.id_field).ok());
        Some(format!(r#"{{"id":{id},"body":{}}}"#, body.as_ref().map_or("null", |(_, json)| json)).into())
    }

    fn decode(&self, message: Message<'_>) -> Result<Request<T>, Error> {
        let Identity { id, digest, key } = Identity::of(message.payload()?, &self.id_field, &Order::None)?;
        // The answer will have the id as the job's type writes it, which for a UUID may be in another case.
        let names_in = |json: Vec<u8>| Ok(id_and_key_in(&json, &self.id_field, self.settled.order())?);
        let decoded =
            self.reading.decode(message).and_then(|record| match json_of(&record, &self.writing).and_then(names_in) {
                Ok(names) => Ok((names, Ok(record))),
                Err(why) => Err(format!("the job's type for requests cannot hold this one: {why}").into()),
            });
        let ((id, key), record) = decoded.unwrap_or_else(|error| {
            let mut reason = error.to_string();
            reason.truncate(reason.floor_char_boundary(REASON_BYTES_MAX));
            ((id, key), Err(reason))
        });
        let stamp_us = message.headers.get(SENT_HEADER).and_then(|it| str::from_utf8(it).ok()?.parse().ok());
        let sent_us = stamp_us.or(message.timestamp_ms.map(|sent_ms| sent_ms.saturating_mul(1000))).unwrap_or(u64::MAX);
        let missed = message.headers.get(MISSED_HEADER).and_then(Missed::parse);
        Ok(Request { id, digest, sent_us, missed, turn: Turn::among(key), record })
    }
}

#[derive(Default)]
pub struct Replies {
    job: String,
}

impl Encode<Reply> for Replies {
    fn encode(
        &self,
        Reply { digest, verdict, body, job_us, refused_us }: &Reply,
        draft: &mut Draft,
    ) -> Result<(), Error> {
        draft.value().extend_from_slice(body.as_bytes());
        draft.add_header(MADE_HEADER, Some(job_us.to_string().as_bytes()))?;
        if let Some(sent_us) = refused_us {
            draft.add_header(SENT_HEADER, Some(sent_us.to_string().as_bytes()))?;
        }
        let label = Label { digest: *digest, verdict: *verdict, job: &self.job };
        draft.add_header(REPLY_HEADER, Some(label.to_string().as_bytes()))
    }

    fn for_task(&self, _: &str, schemas: &mut Schemas) -> Option<Replies> {
        Some(Replies { job: schemas.job_name().to_owned() })
    }
}

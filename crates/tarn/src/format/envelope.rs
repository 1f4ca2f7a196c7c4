//! Records that carry all of their message, whatever the format of its value.

use super::{Decode, Draft, Encode, Header, Message, Row, Schemas};
use crate::{Error, Timed};
use serde::{Deserialize, Serialize};

/// Reads and writes [`Envelope`]s, whose values are in the format `F`.
///
/// ```
/// use tarn::format::{Envelope, Header, Json, RawMessage, WithMetadata};
/// # use tarn::{Job, testing::TestRun};
///
/// let job = Job::new("limits");
/// job.source("read", "in", WithMetadata(Json))
///     .map("double", |limit: Envelope<u64>, _| {
///         let origin = format!("{}/{}", limit.partition, limit.offset);
///         limit.map(|cents| 2 * cents).with_header("origin", origin)
///     })
///     .sink("out", WithMetadata(Json));
///
/// let mut run = TestRun::new(job, 1)?;
/// run.send("in", Some(b"ann"), b"50");
/// run.send_message("in", &RawMessage { key: Some(b"ann".into()), is_tombstone: true, ..RawMessage::default() });
/// run.step()?;
/// let out = run.take("out");
/// assert_eq!((&out[0].value[..], out[1].is_tombstone), (&b"100"[..], true));
/// assert_eq!(out[1].headers, [Header::new("origin", "0/1")]);
/// # Ok::<(), tarn::Error>(())
/// ```
///
/// # Event time from the value
///
/// An envelope's event time is its message's timestamp. To have both metadata and a time from the value, write a format
/// that puts the metadata into a [`Timed`] type of your own:
///
/// ```
/// use tarn::format::{Decode, Json, Message, Schemas};
/// # use tarn::{Job, Timed, Watermarks, testing::TestRun};
///
/// #[derive(Clone, serde::Serialize, serde::Deserialize)]
/// struct Located<T> {
///     value: T,
///     offset: u64,
/// }
///
/// impl<T: Timed> Timed for Located<T> {
///     fn event_time_us(&self) -> u64 {
///         self.value.event_time_us()
///     }
/// }
///
/// struct WithOffset<F>(F);
///
/// impl<T, F: Decode<T>> Decode<Located<T>> for WithOffset<F> {
///     fn decode(&self, message: Message<'_>) -> Result<Located<T>, tarn::Error> {
///         Ok(Located { offset: message.offset, value: self.0.decode(message)? })
///     }
///
///     // Avro needs this, to reach the schemas that its task has fetched.
///     fn for_task(&self, schemas: &mut Schemas) -> Option<Self> {
///         self.0.for_task(schemas).map(WithOffset)
///     }
/// }
/// # #[derive(Clone, serde::Serialize, serde::Deserialize)]
/// # struct Login(u64);
/// # impl Timed for Login {
/// #     fn event_time_us(&self) -> u64 { self.0 }
/// # }
/// # let (job, watermarks) = (Job::new("logins"), Watermarks::lagging(std::time::Duration::ZERO));
///
/// let logins = job.timed_source::<Located<Login>>("read", "logins", WithOffset(Json), watermarks);
/// # logins.sink("out", Json);
/// # let mut run = TestRun::new(job, 1)?;
/// # run.send("logins", None, b"7");
/// # run.step()?;
/// # assert_eq!(run.take_text("out"), [r#"{"value":7,"offset":0}"#]);
/// # Ok::<(), tarn::Error>(())
/// ```
#[derive(Clone, Copy, Debug)]
pub struct WithMetadata<F>(pub F);

/// A value with the rest of its message, like Kafka's `ConsumerRecord` and `ProducerRecord`. See [`WithMetadata`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Envelope<T> {
    /// Its key, unless that is null. A sink writes this, and not the key of a keyed stream.
    pub key: Option<Vec<u8>>,
    /// Its value, or `None` for a tombstone.
    pub value: Option<T>,
    /// Its headers.
    pub headers: Vec<Header>,
    /// Its timestamp, in milliseconds since 1970. It is the envelope's [event time](Timed), for which none counts as 0.
    /// Only a [`timed_sink`](crate::Stream::timed_sink) writes it.
    pub timestamp_ms: Option<u64>,
    /// The partition that it was read from. A sink goes by the key instead.
    pub partition: u32,
    /// Its place in that partition.
    pub offset: u64,
}

impl<T> Envelope<T> {
    /// A message to write, which is a tombstone if it has no value.
    pub fn new(key: impl Into<Vec<u8>>, value: Option<T>) -> Envelope<T> {
        Envelope { key: Some(key.into()), value, headers: Vec::new(), timestamp_ms: None, partition: 0, offset: 0 }
    }

    /// The value of the last header of this name, unless there is none or its value is null.
    pub fn header(&self, name: &str) -> Option<&[u8]> {
        self.headers.iter().rfind(|header| header.name == name)?.value.as_deref()
    }

    /// Adds a header after the others.
    #[must_use]
    pub fn with_header(mut self, name: impl Into<String>, value: impl Into<Vec<u8>>) -> Envelope<T> {
        self.headers.push(Header::new(name, value));
        self
    }

    /// Changes the value and keeps the rest. A tombstone stays one.
    pub fn map<U>(self, change: impl FnOnce(T) -> U) -> Envelope<U> {
        let Envelope { key, value, headers, timestamp_ms, partition, offset } = self;
        Envelope { key, value: value.map(change), headers, timestamp_ms, partition, offset }
    }
}

impl<T> Timed for Envelope<T> {
    fn event_time_us(&self) -> u64 {
        self.timestamp_ms.unwrap_or(0).saturating_mul(1000)
    }
}

impl<T, F: Decode<T>> Decode<Envelope<T>> for WithMetadata<F> {
    fn decode(&self, message: Message<'_>) -> Result<Envelope<T>, Error> {
        let Message { key, is_tombstone, headers, timestamp_ms, partition, offset, .. } = message;
        let value = if is_tombstone { None } else { Some(self.0.decode(message)?) };
        let (key, headers) = (key.map(<[u8]>::to_vec), Header::list(headers));
        Ok(Envelope { key, value, headers, timestamp_ms, partition, offset })
    }

    fn decode_row(&self, row: Row<'_>) -> Result<Envelope<T>, Error> {
        let (key, value) = (row.key_bytes()?, row.value(|it| self.0.decode_row(it))?);
        let time_us = row.column("timestamp").map(|it| it.any_time_us().map_err(|misfit| misfit.within(it.name())));
        Ok(Envelope {
            key,
            timestamp_ms: time_us.transpose()?.map(|time_us| time_us / 1000),
            ..Envelope::new([], value)
        })
    }

    fn for_task(&self, schemas: &mut Schemas) -> Option<Self> {
        self.0.for_task(schemas).map(WithMetadata)
    }
}

impl<T> Envelope<T> {
    fn fill(&self, draft: &mut Draft, encode: impl FnOnce(&T, &mut Draft) -> Result<(), Error>) -> Result<(), Error> {
        draft.set_key(self.key.as_deref());
        draft.add_headers(&self.headers)?;
        match &self.value {
            Some(value) => encode(value, draft)?,
            None => draft.set_tombstone(),
        }
        Ok(())
    }
}

impl<T, F: Encode<T>> Encode<Envelope<T>> for WithMetadata<F> {
    fn encode(&self, envelope: &Envelope<T>, draft: &mut Draft) -> Result<(), Error> {
        envelope.fill(draft, |value, draft| self.0.encode(value, draft))
    }

    fn encode_row(&self, envelope: &Envelope<T>, draft: &mut Draft) -> Result<(), Error> {
        envelope.fill(draft, |value, draft| self.0.encode_row(value, draft))
    }

    fn for_task(&self, stream: &str, schemas: &mut Schemas) -> Option<Self> {
        self.0.for_task(stream, schemas).map(WithMetadata)
    }

    fn remedy_for_hash_map(&self) -> Option<&'static str> {
        self.0.remedy_for_hash_map()
    }
}

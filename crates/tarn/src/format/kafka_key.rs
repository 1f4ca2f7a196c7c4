//! Reading keys back.

use super::{Decode, Message, Row};
use crate::Error;
use crate::api::message_keys::KeyForm;
use crate::encoding::{Data, decode_key};

/// Reads what Kafka's standard serializers write, and so what a sink writes for a key [by default](crate::KeyEncoding).
/// Use it for the keys of a [`Changelog`](super::Changelog).
///
/// ```
/// use tarn::format::{Changelog, Json, KafkaKey};
/// # use tarn::{Job, testing::TestRun};
///
/// let job = Job::new("limits");
/// job.source::<(i64, Option<u32>)>("read", "in", Changelog(KafkaKey, Json)).sink("out", Json);
///
/// let mut run = TestRun::new(job, 1)?;
/// run.send("in", Some(&42i64.to_be_bytes()), b"50");
/// run.step()?;
/// assert_eq!(run.take_text("out"), ["[42,50]"]);
/// # Ok::<(), tarn::Error>(())
/// ```
#[derive(Clone, Copy, Debug)]
pub struct KafkaKey;

impl<K: Data> Decode<K> for KafkaKey {
    fn decode_row(&self, row: Row<'_>) -> Result<K, Error> {
        row.parse()
    }

    fn decode(&self, message: Message<'_>) -> Result<K, Error> {
        let bytes = message.payload()?;
        decode_key(&KeyForm::of::<K>().stored(bytes)?).map_err(|_| {
            let (length, name) = (bytes.len(), std::any::type_name::<K>());
            format!("its {length} bytes are not what Kafka's serializers write for the type {name}; read the producer's type").into()
        })
    }
}

//! A compacted topic, as new values and deletions.

use super::{Decode, Message, Raw, Row, Schemas};
use crate::{Change, Error};

/// Reads each message as its key and its value, or `None` for a tombstone. It has a format for the keys, and then one
/// for the values. If both use a schema registry, it must be the same one.
///
/// That is what [`join_table`](crate::Stream::join_table) and [`broadcast`](crate::Stream::broadcast) take.
///
/// ```
/// use tarn::format::{Changelog, Json, Raw, RawMessage};
/// # use tarn::{Job, testing::TestRun};
///
/// let job = Job::new("limits");
/// job.source::<(String, Option<u32>)>("read", "in", Changelog(Raw, Json)).sink("out", Json);
///
/// let mut run = TestRun::new(job, 1)?;
/// run.send("in", Some(b"ann"), b"50");
/// run.send_message("in", &RawMessage { key: Some(b"ann".into()), is_tombstone: true, ..RawMessage::default() });
/// run.step()?;
/// assert_eq!(run.take_text("out"), [r#"["ann",50]"#, r#"["ann",null]"#]);
/// # Ok::<(), tarn::Error>(())
/// ```
#[derive(Clone, Copy, Debug)]
pub struct Changelog<KeyFormat, ValueFormat>(pub KeyFormat, pub ValueFormat);

impl<K, V, KeyFormat: Decode<K> + Clone, ValueFormat: Decode<V> + Clone> Decode<(K, Option<V>)>
    for Changelog<KeyFormat, ValueFormat>
{
    fn decode(&self, message: Message<'_>) -> Result<(K, Option<V>), Error> {
        read_change(&self.0, &self.1, message)
    }

    fn decode_row(&self, row: Row<'_>) -> Result<(K, Option<V>), Error> {
        if row.fields().all(Row::is_empty) && row.key(|_| Ok(()))?.is_some() {
            return Err("its key is null, but each row of a changelog needs one".into());
        }
        let key =
            row.key(|key| self.0.decode_row(key).map_err(|why| format!("field `{}`: {why}", key.name()).into()))?;
        let key =
            key.ok_or("it has no column `key`; say which column has the table's keys, with --key STREAM=COLUMN")?;
        Ok((key, row.value(|value| self.1.decode_row(value))?))
    }

    fn is_changelog(&self) -> bool {
        true
    }

    fn for_task(&self, schemas: &mut Schemas) -> Option<Self> {
        let keys = schemas.of_keys(|schemas| self.0.for_task(schemas)).unwrap_or_else(|| self.0.clone());
        Some(Changelog(keys, self.1.for_task(schemas).unwrap_or_else(|| self.1.clone())))
    }
}

/// Like [`Changelog`], and gives each change its message's timestamp as its time, which is all that a tombstone has. That is
/// what [`join_as_of`](crate::Stream::join_as_of) takes. In a backfill the times are in the column `timestamp`.
#[derive(Clone, Copy, Debug)]
pub struct TimedChangelog<KeyFormat, ValueFormat>(pub KeyFormat, pub ValueFormat);

impl<KeyFormat: Clone, ValueFormat: Clone> TimedChangelog<KeyFormat, ValueFormat> {
    fn untimed(&self) -> Changelog<KeyFormat, ValueFormat> {
        Changelog(self.0.clone(), self.1.clone())
    }
}

impl<K, V, KeyFormat: Decode<K> + Clone, ValueFormat: Decode<V> + Clone> Decode<Change<K, V>>
    for TimedChangelog<KeyFormat, ValueFormat>
{
    fn decode(&self, message: Message<'_>) -> Result<Change<K, V>, Error> {
        let time_ms =
            message.timestamp_ms.ok_or("it has no timestamp, but each message of a timed changelog needs one")?;
        let (key, value) = read_change(&self.0, &self.1, message)?;
        Ok(Change { key, value, time_us: time_ms.saturating_mul(1000) })
    }

    fn decode_row(&self, row: Row<'_>) -> Result<Change<K, V>, Error> {
        let time = row.column("timestamp").ok_or("it has no column `timestamp`, for the time from which it holds")?;
        let time_us = time.any_time_us().map_err(|misfit| misfit.within(time.name()))?;
        let (key, value) = self.untimed().decode_row(row)?;
        Ok(Change { key, value, time_us })
    }

    fn is_changelog(&self) -> bool {
        true
    }

    fn for_task(&self, schemas: &mut Schemas) -> Option<Self> {
        let Changelog(keys, values) = Decode::<(K, Option<V>)>::for_task(&self.untimed(), schemas)?;
        Some(TimedChangelog(keys, values))
    }
}

fn read_change<K, V>(
    keys: &impl Decode<K>,
    values: &impl Decode<V>,
    message: Message<'_>,
) -> Result<(K, Option<V>), Error> {
    let key = message.key.ok_or("its key is null, but each message of a changelog needs one")?;
    let key = keys.decode(Message { value: key, is_tombstone: false, ..message });
    let value =
        if message.is_tombstone { None } else { Some(values.decode(Message { is_of_table: true, ..message })?) };
    Ok((key.map_err(|error| format!("in its key: {error}"))?, value))
}

/// The value as UTF-8, with no quotes around it. Most topics' keys are like that.
impl Decode<String> for Raw {
    fn decode_row(&self, row: Row<'_>) -> Result<String, Error> {
        if row.name().is_empty() { Ok(String::from_utf8(row.payload()?)?) } else { row.parse() }
    }

    fn decode(&self, message: Message<'_>) -> Result<String, Error> {
        Ok(str::from_utf8(message.payload()?)?.to_owned())
    }
}

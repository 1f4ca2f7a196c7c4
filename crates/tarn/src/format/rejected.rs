//! Messages that a source could not decode, and how they are written so that no producer can stop the job with one.

use super::{Draft, Encode, Header, Raw, RawMessage};
use crate::Error;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use tarn_connectors::{Limits, SizeLimit};

const MARK_HEADER: &str = "tarn-truncated";
/// For a store that will not say its limit. With a batch around it, this is within the megabyte that Kafka takes by default.
const PRESUMED_BYTES_MAX: usize = 1_000_000;
/// The most that is kept of a larger one's value, and of its key and its headers.
const VALUE_BYTES_KEPT: usize = 256 << 10;
const OTHER_BYTES_KEPT: usize = 16 << 10;
/// The most that the lengths of a header's name and value take.
const HEADER_OVERHEAD_BYTES: usize = 10;

/// A message that a source could not decode.
///
/// [`Raw`] writes the message as it came, if it is whole and the sink's stream takes it. Otherwise it writes the start,
/// and a first header `tarn-truncated` that says where the message is, such as `partition 3, offset 1500`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rejected {
    /// The message, as it came, unless it [is truncated](Self::is_truncated).
    pub message: RawMessage,
    /// What the format said about it.
    pub reason: String,
    /// The partition that it is in.
    pub partition: u32,
    /// Its place in that partition.
    pub offset: u64,
    /// Whether only its start was read, because it unpacks to more than 64 MiB.
    pub is_truncated: bool,
}

impl Encode<Rejected> for Raw {
    fn encode(&self, rejected: &Rejected, draft: &mut Draft) -> Result<(), Error> {
        draft.note_reject(rejected.partition, rejected.offset);
        self.encode(&*rejected.to_write(), draft)
    }
}

impl Rejected {
    /// The message as [`Raw`] writes it to a stream that takes any size.
    pub fn to_write(&self) -> Cow<'_, RawMessage> {
        match self.is_truncated {
            true => Cow::Owned(start_of(&self.message, (self.partition, self.offset), VALUE_BYTES_KEPT)),
            false => Cow::Borrowed(&self.message),
        }
    }
}

impl Draft {
    /// Says that this is the rejected message from that place, so that it is cut short if its stream would refuse it.
    #[doc(hidden)]
    pub fn note_reject(&mut self, partition: u32, offset: u64) {
        self.reject_of = Some((partition, offset));
    }

    /// If it is a reject, halves it until its stream takes it. `is_refused` goes by the stream's `limits`.
    #[inline]
    pub(crate) fn fit_reject(
        &mut self,
        limits: Option<&Limits>,
        is_refused: impl Fn(&Draft) -> bool,
    ) -> Result<(), Error> {
        let Some(place) = self.reject_of else { return Ok(()) };
        let is_limit_unknown = limits.is_some_and(|it| it.size == SizeLimit::Unknown);
        if !(is_refused(self) || is_limit_unknown && self.stored().size_bytes() > PRESUMED_BYTES_MAX) {
            return Ok(());
        }
        let whole = RawMessage::from(self.message());
        for value_bytes in std::iter::successors(Some(VALUE_BYTES_KEPT), |it| (*it > 1).then_some(it / 2)) {
            self.reset(None);
            Raw.encode(&start_of(&whole, place, value_bytes), self)?;
            if !is_refused(self) {
                break;
            }
        }
        Ok(())
    }
}

/// With a first header that says where the whole message is.
fn start_of(message: &RawMessage, (partition, offset): (u32, u64), value_bytes: usize) -> RawMessage {
    let mark = Header::new(MARK_HEADER, format!("partition {partition}, offset {offset}"));
    let other_bytes = OTHER_BYTES_KEPT.min(value_bytes);
    let mut room = other_bytes;
    let others = message.headers.iter().filter(|header| **header != mark);
    let kept = Vec::from_iter(others.filter(|header| room.checked_sub(size(header)).map(|left| room = left).is_some()));
    let start = |bytes: &[u8], most: usize| bytes[..bytes.len().min(most)].to_vec();
    RawMessage {
        key: message.key.as_ref().map(|key| start(key, other_bytes)),
        value: start(&message.value, value_bytes),
        headers: [&mark].into_iter().chain(kept).cloned().collect(),
        ..*message
    }
}

fn size(header: &Header) -> usize {
    header.name.len() + header.value.as_ref().map_or(0, Vec::len) + HEADER_OVERHEAD_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Job;
    use crate::format::Json;
    use crate::task::workbench::{Bench, nothing};
    use tarn_connectors::Written;
    use tarn_plan::program::{Fetched, StepInput, StepOutput};

    /// What a job writes of this message, which is at offset 7 of partition 3, to a stream with this limit.
    fn reject(sent: &RawMessage, size: SizeLimit) -> RawMessage {
        let job = Job::new("rejects");
        let (numbers, rejects) = job.source_with_rejects::<u64>("read", "in", Json);
        numbers.sink("out", Json);
        rejects.sink("rejects", Raw);
        let (bench, mut draft) = (Bench::of(job), Draft::default());
        Raw.encode(sent, &mut draft).unwrap();
        let (mut state, mut output) = (bench.state(), StepOutput::default());
        let messages =
            &[Fetched { partition: 3, offset: 7, message: draft.stored(), is_truncated: false, gap_end: None }];
        let limits = &[Limits::default(), Limits { size, ..Limits::default() }];
        let input = StepInput { messages, limits, ..nothing() };
        bench.task(0, &[], &mut state).unwrap().run(input, &mut state, &mut output).unwrap();
        let message = Written::take(&mut &output.sink[..]).unwrap().message;
        assert!(
            limits[1].refusal(message, 0).is_none()
                && (message.size_bytes() < 500_000) == (message.headers.get(MARK_HEADER).is_some())
        );
        crate::format::Message::at(0, 0, message).into()
    }

    #[test]
    fn a_reject_is_whole_where_its_stream_takes_that_and_else_marked() {
        let (junk, small) = (|size_bytes| vec![b'x'; size_bytes], vec![Header::new("trace", "7")]);
        let mark = Header::new(MARK_HEADER, "partition 3, offset 7");
        let large = [
            RawMessage { value: junk(2_000_000), headers: small.clone(), ..RawMessage::default() },
            RawMessage { key: Some(junk(2_000_000)), ..RawMessage::default() },
            RawMessage { headers: vec![Header::new("", ""); 600_000], ..RawMessage::default() },
        ];
        for sent in &large {
            assert!(reject(sent, SizeLimit::Bytes(8_000_000)) == *sent);
            for size in [SizeLimit::Unknown, SizeLimit::Bytes(1_000_000), SizeLimit::Bytes(1000)] {
                assert_eq!(reject(sent, size).headers[0], mark);
            }
        }
        assert_eq!(reject(&large[0], SizeLimit::Unknown).headers[1..], small);
        let usual = RawMessage { value: junk(900_000), headers: small, ..RawMessage::default() };
        assert!(reject(&usual, SizeLimit::Unknown) == usual);

        let (message, reason, mut draft) = (RawMessage::default(), String::new(), Draft::default());
        Raw.encode(&Rejected { message, reason, partition: 3, offset: 7, is_truncated: true }, &mut draft).unwrap();
        assert_eq!(RawMessage::from(draft.message()).headers, [mark]);
    }
}

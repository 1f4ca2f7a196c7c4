//! The header on the last message of each batch, which says how far the sink has come in that partition.
//!
//! Its value is five decimal numbers with dots between, since many consumers decode every header as text.

use super::POSITION_HEADER;
use tarn_protocol::append::Cursor;
use tarn_protocol::{Epoch, Tick};

/// Two numbers of 64 bits, three of 32, and the dots.
const VALUE_BYTES_MAX: usize = 2 * 20 + 3 * 10 + 4;
/// The most that the header adds to a batch. Its two lengths take three bytes, and the message's own length and its
/// count of headers may each grow by one.
pub(in crate::kafka) const HEADER_BYTES_MAX: usize = POSITION_HEADER.len() + VALUE_BYTES_MAX + 5;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Header {
    /// The partition has all its messages before this.
    pub end: Cursor,
    /// The frontier that allowed the batch (rule 9).
    pub frontier: Tick,
}

impl Header {
    pub fn encode(self) -> String {
        let Header { end: Cursor { frame, message }, frontier: Tick { epoch: Epoch(epoch), span, beat } } = self;
        format!("{frame}.{message}.{epoch}.{span}.{beat}")
    }

    /// Format 19 wrote the five numbers as varints. Those have five bytes of ASCII, and the text has at least nine.
    pub fn decode(value: &[u8]) -> Option<Header> {
        Header::parse(value).or_else(|| {
            let ((end, frontier), rest) = postcard::take_from_bytes(value).ok()?;
            rest.is_empty().then_some(Header { end, frontier })
        })
    }

    fn parse(value: &[u8]) -> Option<Header> {
        let [frame, message, epoch, span, beat] = Vec::from_iter(str::from_utf8(value).ok()?.split('.'))[..] else {
            return None;
        };
        let end = Cursor { frame: frame.parse().ok()?, message: message.parse().ok()? };
        let frontier = Tick { epoch: Epoch(epoch.parse().ok()?), span: span.parse().ok()?, beat: beat.parse().ok()? };
        Some(Header { end, frontier })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Message;
    use crate::kafka::records::BatchBuilder;
    use tarn_fuzz::Fuzz;

    fn header(frame: u64, message: u64, [epoch, span, beat]: [u32; 3]) -> Header {
        Header { end: Cursor { frame, message }, frontier: Tick { epoch: Epoch(epoch), span, beat } }
    }

    #[test]
    fn it_is_written_as_text_and_also_read_as_format_19_wrote_it() {
        assert_eq!(header(300, 1, [2, 3, 4]).encode(), "300.1.2.3.4");
        assert_eq!(Header::decode(b"300.1.2.3.4"), Some(header(300, 1, [2, 3, 4])));
        assert_eq!(Header::decode(&[0xac, 2, 1, 2, 3, 4]), Some(header(300, 1, [2, 3, 4])));
        // These varints happen to be digits and dots.
        assert_eq!(Header::decode(b"1.2.3"), Some(header(49, 46, [50, 46, 51])));
        assert_eq!(Header::decode(b"1.2.3.4"), None);
    }

    #[test]
    fn the_longest_fits_the_room_that_a_batch_keeps() {
        let longest = header(u64::MAX, u64::MAX, [u32::MAX; 3]).encode();
        let size_bytes = |header: Option<&str>| {
            let mut batch = BatchBuilder::new();
            batch.push(Message::new(None, b"value"));
            header.into_iter().for_each(|value| batch.add_header_to_last(POSITION_HEADER, value.as_bytes()));
            batch.finish(None, 0).len()
        };
        assert!(size_bytes(Some(&longest)) - size_bytes(None) <= HEADER_BYTES_MAX);
    }

    #[test]
    fn fuzz() {
        Fuzz::new("position headers").examples([&b"300.1.2.3.4"[..], &[0xac, 2, 1, 2, 3, 4]]).run(|input| {
            let check = |header: &Header| assert_eq!(Header::decode(header.encode().as_bytes()), Some(*header));
            Header::decode(input).inspect(check).is_some()
        });
    }
}

//! Reads that go to a lender as one request.
//!
//! A frame of a wide job names a few rows, and each is with another lender. A request for each would cost the borrower two packets,
//! which is more than the row's step does.

use super::messages::{self, Answers, Ranges};
use anyhow::{Result, ensure};
use tarn_state::Name;
use tokio::sync::oneshot;

/// No more are added to a bundle of this size.
const FULL_BYTES: u64 = 256 << 10;

/// Whoever waits for a read, if anyone does.
pub(super) type Reader = Option<oneshot::Sender<Answers>>;

#[derive(Default)]
pub(super) struct Bundle {
    ranges: Ranges,
    size_bytes: u64,
    /// Each with the number of its ranges.
    readers: Vec<(usize, Reader)>,
}

impl Bundle {
    pub fn add(&mut self, ranges: Ranges, reader: Reader) {
        if !reader.as_ref().is_some_and(oneshot::Sender::is_closed) {
            self.size_bytes += ranges.iter().map(|(_, range)| messages::size_bytes(range)).sum::<u64>();
            self.readers.push((ranges.len(), reader));
            self.ranges.extend(ranges);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.readers.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.size_bytes >= FULL_BYTES
    }

    pub fn ranges(&self) -> Ranges {
        self.ranges.clone()
    }

    /// The files of the ranges that a lender's `answers` lack. It fails unless there is one for each.
    pub fn lacking(&self, answers: &Answers) -> Result<Vec<Name>> {
        ensure!(answers.len() == self.ranges.len(), "it does not answer for each range");
        Ok(self.ranges.iter().zip(answers).filter(|(_, answer)| answer.is_none()).map(|(it, _)| it.0).collect())
    }

    /// Gives each reader its own.
    pub fn answer(self, answers: Answers) {
        let mut answers = answers.into_iter();
        for (count, reader) in self.readers {
            let own = answers.by_ref().take(count).collect();
            let _ = reader.map(|reader| reader.send(own));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use bytes::Bytes;

    #[test]
    fn each_reader_gets_its_own_answers_whoever_has_left() {
        let (file, mut bundle) = ("0123456789abcdef0123456789abcdef".parse::<Name>().unwrap(), Bundle::default());
        let [(leaving, left), (first, mut firsts), (last, mut lasts)] = [(); 3].map(|()| oneshot::channel());
        let gone = Some(oneshot::channel().0);
        for (starts, reader) in
            [(0..1, gone), (1..3, Some(first)), (3..3, None), (3..4, Some(leaving)), (4..5, Some(last))]
        {
            bundle.add(starts.map(|start| (file, start..start + 1)).collect(), reader);
        }
        drop(left);
        let answer = |start: u64| (start != 2).then(|| Bytes::from(vec![start as u8]));
        let answers = Vec::from_iter(bundle.ranges().iter().map(|(_, range)| answer(range.start)));
        assert_eq!((answers.len(), bundle.lacking(&answers).unwrap()), (4, vec![file]));
        assert!(bundle.lacking(&answers[1..].to_vec()).is_err());
        bundle.answer(answers);
        assert_eq!((firsts.try_recv(), lasts.try_recv()), (Ok(vec![answer(1), None]), Ok(vec![answer(4)])));
    }
}

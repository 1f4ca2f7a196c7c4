//! When Kafka acknowledged each payment, so that a wait can also be counted from then.

use crate::contract::Payment;
use crate::transport::Batch;
use parking_lot::Mutex;
use std::collections::VecDeque;

/// For each partition. That is two minutes at the usual linger.
const BATCHES_KEPT: usize = 24_000;

/// By partition and for each batch, when its last payment was due and when it was acknowledged.
pub struct Acknowledgements(Vec<Mutex<VecDeque<(u64, u64)>>>);

impl Acknowledgements {
    pub fn new(partitions: u32) -> Acknowledgements {
        Acknowledgements((0..partitions).map(|_| Mutex::default()).collect())
    }

    pub fn note(&self, partition: u32, batch: &Batch, now_us: u64) {
        let payments = batch.messages().filter_map(|message| Payment::decode(message.value));
        let Some(last) = payments.last() else { return };
        let mut batches = self.0[partition as usize].lock();
        if batches.len() == BATCHES_KEPT {
            batches.pop_front();
        }
        batches.push_back((last.sent_us, now_us));
    }

    /// Nothing if the acknowledgement is still on its way, as it may be even when the verdict has come.
    pub fn of(&self, partition: u32, due_us: u64) -> Option<u64> {
        let batches = self.0[partition as usize].lock();
        batches.get(batches.partition_point(|&(last_due_us, _)| last_due_us < due_us)).map(|&(_, at_us)| at_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_payment_was_acknowledged_with_its_own_batch() {
        let acknowledgements = Acknowledgements::new(2);
        for (due_times, now_us) in [([10, 20], 100), ([30, 40], 900)] {
            let mut batch = Batch::default();
            due_times.map(|sent_us| Payment { sent_us, ..Payment::default() }).iter().for_each(|it| {
                batch.push(None, &it.encode());
            });
            acknowledgements.note(1, &batch, now_us);
        }
        let times = [10, 20, 30, 40, 50].map(|due_us| acknowledgements.of(1, due_us));
        assert_eq!(times, [Some(100), Some(100), Some(900), Some(900), None]);
        assert_eq!(acknowledgements.of(0, 10), None);
    }
}

//! The format of Kestrel's streams: every field is a little-endian `u64`.

use crate::records::{Flag, Payment, Verdict};
use tarn::Error;
use tarn::format::{Decode, Draft, Encode, Message};

pub struct Words;

/// The words of a value that must have exactly `N`.
pub fn read<const N: usize>(value: &[u8]) -> Result<[u64; N], Error> {
    match value.as_chunks() {
        (words, []) if words.len() == N => Ok(std::array::from_fn(|index| u64::from_le_bytes(words[index]))),
        _ => Err(format!("it has {} bytes, not {}", value.len(), N * 8).into()),
    }
}

pub fn write<const N: usize>(words: [u64; N], value: &mut Vec<u8>) {
    value.extend_from_slice(words.map(u64::to_le_bytes).as_flattened());
}

impl Decode<Payment> for Words {
    fn decode(&self, message: Message<'_>) -> Result<Payment, Error> {
        let [id, card, merchant, terminal, amount, sent_us, memo @ ..] = read::<12>(message.value)?;
        if amount == 0 {
            return Err("its amount is 0".into());
        }
        Ok(Payment { id, card, merchant, terminal, amount, sent_us, memo, t_in: 0 })
    }
}

impl Decode<Flag> for Words {
    fn decode(&self, message: Message<'_>) -> Result<Flag, Error> {
        let [id, merchant] = read(message.value)?;
        Ok(Flag { id, merchant })
    }
}

impl Encode<Verdict> for Words {
    fn encode(&self, verdict: &Verdict, draft: &mut Draft) -> Result<(), Error> {
        let ((payment, card, merchant, terminal), score, decision) = verdict;
        let value = draft.value();
        write([payment.id, payment.card, payment.merchant, payment.terminal, payment.amount, payment.sent_us], value);
        write([payment.t_in, card.n, card.evicted, card.draw, card.risk, card.chain], value);
        write([merchant.flags.n, merchant.flags.chain], value);
        write([merchant.payments.n, merchant.t_merchant, merchant.payments.chain], value);
        write([terminal.n, terminal.burst, terminal.chain], value);
        write([score.jitter, score.total, score.points, *decision as u64, score.chain], value);
        Ok(())
    }
}

//! Every way for an input to be invalid.

use crate::contract::{Flag, Payment, Stream};

/// A message that the job must reject, unchanged.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Invalid {
    /// Where it is sent.
    pub stream: Stream,
    /// Its key, if it has one.
    pub key: Option<Vec<u8>>,
    /// Its value.
    pub value: Vec<u8>,
}

impl Invalid {
    /// How many kinds there are.
    pub const KINDS: u64 = 13;

    /// Makes an invalid input out of a good payment, whose `id` picks the kind. The result keeps a real key where it
    /// can, so that an engine that lets it through harms a chain that is watched.
    pub(super) fn spoil(good: Payment) -> Invalid {
        let payment = good.encode();
        let flag = Flag { id: good.id, merchant: good.merchant }.encode();
        let to = |stream, key: u64, value: &[u8]| Invalid {
            stream,
            key: Some(key.to_le_bytes().to_vec()),
            value: value.to_vec(),
        };
        let as_payment = |value: &[u8]| to(Stream::Payments, good.card, value);
        let as_flag = |value: &[u8]| to(Stream::Flags, good.merchant, value);
        match good.id % Invalid::KINDS {
            0 => as_payment(&Payment { amount: 0, ..good }.encode()),
            1 => as_payment(&payment[..Payment::BYTES - 1]),
            2 => as_payment(&[&payment[..], &[0]].concat()),
            3 => as_payment(&payment.repeat(200)),
            4 => as_payment(&flag),
            5 => as_payment(&[]),
            6 => Invalid { key: None, ..as_payment(&payment[..40]) },
            7 => Invalid { key: Some(b"not a card".to_vec()), ..as_payment(&payment[..9]) },
            8 => as_flag(&flag[..Flag::BYTES - 1]),
            9 => as_flag(&[&flag[..], &[0]].concat()),
            10 => as_flag(&payment),
            11 => as_flag(&[]),
            _ => Invalid { key: None, ..as_flag(&flag[..8]) },
        }
    }
}

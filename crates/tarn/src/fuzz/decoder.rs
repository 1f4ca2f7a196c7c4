//! Any bytes at all, as an encoded value. Tarn's decoder must agree with bincode's.

use crate::encoding::{decode, decode_or_escape, decode_over, encode};
use crate::step::fault::catch;
use bincode::Options;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use tarn_fuzz::Fuzz;

/// Serde reserves a megabyte at most for a list whose length lies, and lists are nested two deep.
const ALLOWANCE_BYTES: usize = 8 << 20;

#[derive(Serialize, Deserialize)]
struct Unit;

#[derive(Serialize, Deserialize)]
struct Newtype(Option<char>);

#[derive(Serialize, Deserialize)]
enum Part {
    Nothing,
    One(Newtype),
    Scalars(bool, i8, u16, i128, f32, (), Unit, [u8; 2]),
    Numbers(Vec<u8>, Vec<u32>, Vec<i64>, Vec<f64>, Box<[u64]>),
    Others { text: String, map: BTreeMap<u8, i16>, queue: VecDeque<u8>, bytes: bytes::Bytes },
}

fn parts() -> Vec<Part> {
    let (text, map, queue, bytes) = ("å".to_owned(), [(1, -2)].into(), [3].into(), vec![4].into());
    vec![
        Part::Nothing,
        Part::One(Newtype(Some('€'))),
        Part::Scalars(true, -1, 2, -3, 0.5, (), Unit, [4, 5]),
        Part::Numbers(vec![1, 2], vec![3], vec![-4], vec![0.25], [5].into()),
        Part::Others { text, map, queue, bytes },
    ]
}

fn encoded(parts: Vec<Part>) -> Vec<u8> {
    let mut bytes = Vec::new();
    assert!(encode(&parts, &mut bytes).is_ok());
    assert_eq!(bytes, bincode::serialize(&parts).unwrap());
    bytes
}

#[test]
fn values() {
    let examples = parts().into_iter().map(|part| vec![part]).chain([parts()]).map(encoded);
    Fuzz::new("encoded values").examples(examples).allowing(ALLOWANCE_BYTES).run(|bytes| {
        let expected = bincode::options().with_fixint_encoding().deserialize(bytes).ok().map(encoded);
        assert_eq!(decode(bytes).ok().map(encoded), expected);
        assert_eq!(catch(|| decode_or_escape(bytes)).ok().map(encoded), expected);
        if expected.is_some() {
            let mut old = parts();
            assert_eq!(decode_over(bytes, &mut old).ok().map(|()| encoded(old)), expected);
        }
        expected.is_some()
    });
}

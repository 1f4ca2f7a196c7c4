//! What goes in comes out unchanged, through a format, a `key_by` and the format again.

use proptest::collection::vec;
use proptest::prelude::*;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tarn::format::{Decode, Draft, Encode, Envelope, Header, Json, Raw, RawMessage, WithMetadata};
use tarn::testing::TestRun;
use tarn::{Data, Job};

fn copy<T: Data>(format: impl Decode<T> + Encode<T> + Copy, messages: &[RawMessage]) -> Vec<RawMessage> {
    let job = Job::new("copy");
    job.source::<T>("read", "in", format).key_by(|_| ()).sink("out", format);
    let mut run = TestRun::new(job, 1).unwrap();
    messages.iter().for_each(|message| run.send_message("in", message));
    run.step().unwrap();
    Vec::from_iter(run.take("out").into_iter().map(|message| RawMessage { timestamp_ms: None, ..message }))
}

fn messages(values: impl Strategy<Value = Vec<u8>>) -> impl Strategy<Value = Vec<RawMessage>> {
    let header = ("[a-s]{0,3}", any::<Option<Vec<u8>>>()).prop_map(|(name, value)| Header { name, value });
    let parts = (any::<Option<Vec<u8>>>(), prop::option::of(values), vec(header, 0..3));
    let message = parts.prop_map(|(key, value, headers)| {
        let (is_tombstone, value) = (value.is_none(), value.unwrap_or_default());
        RawMessage { key, value, is_tombstone, headers, timestamp_ms: None }
    });
    vec(message, 0..100)
}

#[derive(Clone, Serialize, Deserialize)]
struct Reading {
    floats: (f64, f32, f64),
    integers: (i64, u64, i128),
    labels: BTreeMap<String, Option<char>>,
}

fn readings() -> impl Strategy<Value = Vec<u8>> {
    let labels = prop::collection::btree_map(any::<String>(), any::<Option<char>>(), 0..3);
    ((any::<f64>(), any::<f32>(), 0.0..1000.0), any::<(i64, u64, i128)>(), labels)
        .prop_map(|(floats, integers, labels)| serde_json::to_vec(&Reading { floats, integers, labels }).unwrap())
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 16, max_shrink_iters: 64, ..ProptestConfig::default() })]

    #[test]
    fn json_keeps_every_digit_and_its_envelope_the_rest(sent in messages(readings())) {
        prop_assert_eq!(copy::<Envelope<Reading>>(WithMetadata(Json), &sent), sent);
    }

    #[test]
    fn raw_keeps_every_byte(sent in messages(any::<Vec<u8>>())) {
        prop_assert_eq!(&copy::<RawMessage>(Raw, &sent), &sent);
        prop_assert_eq!(&copy::<Envelope<Vec<u8>>>(WithMetadata(Raw), &sent), &sent);
    }
}

#[test]
fn json_refuses_a_number_that_it_would_write_as_null() {
    let can_write = |number: f64| Json.encode(&(None::<u8>, vec![vec![number], vec![]]), &mut Draft::default()).is_ok();
    assert_eq!([f64::MAX, f64::NAN, f64::NEG_INFINITY].map(can_write), [true, false, false]);
    assert!(Json.encode(&f32::INFINITY, &mut Draft::default()).is_err());
}

//! Any bytes at all, as each thing that the protocol sends or stores.

use crate::cut::Cut;
use crate::message::{Message, Order, Report, Steps};
use crate::{Record, wire};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::fmt::Debug;
use tarn_fuzz::Fuzz;

fn packet(contents: &[u8]) -> Vec<u8> {
    [&(contents.len() as u32).to_le_bytes(), &wire::checksum(contents).to_le_bytes(), contents].concat()
}

fn packets_of<T: Serialize + DeserializeOwned + PartialEq + Debug>(name: &str) {
    Fuzz::new(name).run_as::<T>(|contents| {
        let Ok(value) = wire::decode::<T>(&packet(contents)) else { return false };
        assert_eq!(wire::decode(&wire::encode(&value)), Ok(value));
        true
    });
}

#[test]
fn packet_headers() {
    Fuzz::new("packet headers").examples([[packet(b"one"), packet(b"two")].concat()]).run(|mut bytes| {
        let _ = wire::decode::<u64>(bytes);
        std::iter::from_fn(|| wire::take_packet(&mut bytes, 1 << 10).ok()?).count() > 0
    });
}

#[test]
fn messages() {
    packets_of::<Message>("messages between workers");
}

#[test]
fn orders() {
    packets_of::<Order>("orders");
}

#[test]
fn reports() {
    packets_of::<Report>("reports");
}

#[test]
fn records() {
    packets_of::<Record>("the control store's record");
}

#[test]
fn cuts() {
    packets_of::<Cut>("cuts");
}

#[test]
fn ledger_entries() {
    packets_of::<Steps>("ledger entries");
}

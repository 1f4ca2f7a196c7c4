//! Pins the handshake, and what workers and coordinators say to each other.

use crate::clock::Reading;
use crate::net::{Call, FromWorker, Greeting, Notice, Offence, Phase, Purpose, ToWorker, Welcome};
use crate::status::Work;
use serde::{Serialize, de::DeserializeOwned};
use serde_json::Value;
use tarn_protocol::message::{Broker, LoopState, Order, Peer, Reach, Store, Trouble};
use tarn_protocol::worker::Backpressure;
use tarn_protocol::{JobPhase, Move};

/// One of each purpose in the handshake, as link version 20 wrote it.
pub(crate) const HANDSHAKE_CALLS: [&str; 5] = [
    r#"{"job":"a","fingerprint":1,"purpose":{"Ping":{"to":2}}}"#,
    r#"{"job":"a","fingerprint":1,"purpose":{"Probe":{"to":2,"name":"b"}}}"#,
    r#"{"job":"a","fingerprint":1,"purpose":{"ClaimCheck":{"to":2,"store":"Streams","at_least":3}}}"#,
    r#"{"job":"a","fingerprint":1,"purpose":{"Successor":{"to":2,"from":{"name":"b","is_worker":true,"workers":3,"refusal":"c"}}}}"#,
    r#"{"job":"a","fingerprint":1,"purpose":{"Dismissal":{"to":2,"identity":{"release":{"link_version":20,"stored_format":20}}}}}"#,
];
pub(crate) const NOTICE: &str = r#"{"id":1,"name":"a","address":"b","http":"c","pid":2,"renewals":3,"identity":{
    "release":{"link_version":20,"stored_format":20},"binary":4,"arguments":{"--d":5},"same_logic_as":"e","launcher":"f"}}"#;

const FROZEN: &str =
    "`tarn upgrade` needs the handshake to be alike in every release, so only add optional fields to it";

/// Whether `new` has all that `old` has.
fn extends(new: &Value, old: &Value) -> bool {
    old.as_object().map_or(new == old, |fields| fields.iter().all(|(name, old)| extends(&new[name], old)))
}

#[track_caller]
fn read_and_write_back<T: Serialize + DeserializeOwned>(text: &str) -> T {
    let value: T = serde_json::from_str(text).expect(FROZEN);
    assert!(extends(&serde_json::to_value(&value).unwrap(), &text.parse().unwrap()), "{FROZEN}: {text}");
    value
}

#[test]
fn the_handshake_is_as_every_release_has_it() {
    read_and_write_back::<Notice>(NOTICE);
    for call in HANDSHAKE_CALLS {
        read_and_write_back::<Call>(call);
        let purpose = call.parse::<Value>().unwrap()["purpose"].to_string();
        assert!(read_and_write_back::<Purpose>(&purpose).is_handshake(), "{FROZEN}: {purpose}");
    }
}

tarn_fuzz::golden!(Frozen, golden_handshake: Greeting, Welcome, Reading);
tarn_fuzz::golden!(Sent, golden_to_worker: tarn_protocol::BacklogCause, Move, JobPhase, Store, Broker, Trouble, Order, ToWorker);
tarn_fuzz::golden!(Sent, golden_from_worker: tarn_protocol::BacklogCause, LoopState, Store, Broker, Reach, Trouble, Peer, Offence, Phase, Work, Backpressure, FromWorker);

//! Any bytes at all, as frames to and from the store, and as the messages in them.

use super::wire::{self, Reply, Request};
use super::{Run, packed};
use crate::{Message, Result, Written};
use futures::FutureExt;
use serde::de::DeserializeOwned;
use tarn_fuzz::Fuzz;

fn frames_of<T: DeserializeOwned>(name: &str) {
    let read = |mut bytes: &[u8]| wire::read::<T>(&mut bytes).now_or_never().is_some_and(|frame| frame.is_ok());
    Fuzz::new(name).run(|payload| {
        let header = [(payload.len() as u32).to_le_bytes(), tarn_protocol::wire::checksum(payload).to_le_bytes()];
        read(&[&wire::MAGIC, payload].concat()) | read(&[&wire::MAGIC, header.as_flattened(), payload].concat())
    });
}

#[test]
fn requests() {
    frames_of::<Request>("the local store's requests");
}

#[test]
fn replies() {
    frames_of::<Result<Reply>>("the local store's replies");
}

#[test]
fn packed_messages() {
    let mut example = Vec::new();
    packed::append(&mut example, Message::new(Some(b"key"), b"value"));
    packed::append(&mut example, Message::new(None, b""));
    let run = Run { first: 5, end: 7, packed: example.into() };
    Fuzz::new("packed messages")
        .value(&run)
        .run(|input| postcard::from_bytes::<Run>(input).is_ok_and(|run| packed::messages(&run.packed).count() > 0));
}

#[test]
fn sinks_frames() {
    let mut example = Vec::new();
    Written { stream: 1, message: Message::new(Some(b"key"), b"value") }.append(&mut example);
    Fuzz::new("sinks' frames").examples([example.repeat(2)]).run(|mut frame| {
        while Written::take(&mut frame).is_some() {}
        frame.is_empty()
    });
}

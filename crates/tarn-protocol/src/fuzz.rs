//! Any bytes at all, as each thing that the protocol sends or stores.

use crate::cut::{Cut, Revision, Tail};
use crate::link_codec::{LinkCodec, Sign};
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
fn any_messages_are_read_back_from_their_shorthand() {
    Fuzz::new("messages in shorthand").run_as::<Vec<Sign>>(|input| {
        let read = |signs: Vec<Sign>| -> Vec<Message> {
            let mut reader = LinkCodec::default();
            signs.into_iter().filter_map(|sign| reader.read(sign)).collect()
        };
        let Ok(messages) = postcard::from_bytes(input).map(read) else { return false };
        let (mut writer, mut signs) = (LinkCodec::default(), Vec::new());
        messages.iter().for_each(|message| writer.write(message.clone(), |sign| signs.push(sign.clone())));
        assert_eq!(read(signs), messages);
        true
    });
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
fn cuts_that_leave_out_frames() {
    let tail = |first, end| Tail { first, end, frames: vec!["frame".into(); 2].into() };
    let revision = |first, end| Revision { tails: vec![(1, tail(first, end))], ..Revision::default() };
    let example = [revision(1, 3), Revision::default(), revision(2, 5)];
    Fuzz::new("cuts, each completed from the last").value(&example).run(|input| {
        let Ok(revisions) = postcard::from_bytes::<[Revision; 3]>(input) else { return false };
        let mut cut = Cut { taken: vec![0; 4], tails: vec![Tail::default(); 4], ..Cut::default() };
        if (0..revisions.len()).any(|next| cut.check(revisions[..next].iter(), &revisions[next]).is_err()) {
            return false;
        }
        revisions.into_iter().for_each(|revision| cut.revise(revision));
        assert!(cut.tails.iter().all(|tail| tail.end - tail.first == tail.frames.len() as u64));
        true
    });
}

#[test]
fn ledger_entries() {
    packets_of::<Steps>("ledger entries");
}

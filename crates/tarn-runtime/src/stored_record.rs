//! The record as the control store keeps it.
//!
//! Checkpoints, ledgers and sinks' positions are all reached through the record. So it alone says which format they are
//! in, and a build that has another is refused here, or [migrates](crate::migration) the job, before it reads any of them.

use crate::migration::{OLDEST_FORMAT, halts};
use bytes::Bytes;
use std::borrow::Cow;
use std::sync::Arc;
use tarn_connectors::{ControlStore, Error, Result, Stored};
use tarn_plan::release::Release;
use tarn_protocol::{Assignment, Record, wire};
use tarn_threads::CeilingMutex;
use xxhash_rust::xxh3::xxh3_64;

/// Builds from before this mark began with a packet's length, which was never as large as the mark would make it.
const MARK: &[u8] = b"tarn";
/// The last format that had no mark.
const UNMARKED_FORMAT: u32 = 14;

/// A longer assignment is compressed. It has two plans during an upgrade, and etcd takes 1.5 MiB in a request.
const PLAIN_BYTES_MAX: usize = 256 << 10;
/// The first format that has any such.
const COMPRESSING_FORMAT: u32 = 29;

/// A record of any format, not yet decoded. The mark and the format's number are laid out alike in every release.
pub(crate) struct Packed<'a> {
    pub format: u32,
    pub assignment: Cow<'a, [u8]>,
    pub progress: &'a [u8],
}

impl Packed<'_> {
    /// `None` if the store is empty.
    pub fn of(stored: &Stored) -> Result<Option<Packed<'_>>> {
        if stored.version == 0 {
            return Ok(None);
        }
        let marked = stored.assignment.strip_prefix(MARK);
        let mut assignment = marked.unwrap_or(&stored.assignment);
        let header = wire::take_packet(&mut assignment, usize::MAX).map_err(damaged)?;
        let mut header = header.ok_or(wire::Malformed::Length).map_err(damaged)?;
        let format = if marked.is_some() { wire::take_value(&mut header).map_err(damaged)? } else { UNMARKED_FORMAT };
        // Only one that is compressed has more than a packet.
        let mut compressed = assignment;
        let is_compressed = (COMPRESSING_FORMAT..=Release::this().stored_format).contains(&format)
            && wire::take_packet(&mut compressed, usize::MAX)
                .is_ok_and(|head| head.is_some() && !compressed.is_empty());
        let assignment = match is_compressed {
            true => zstd::decode_all(compressed).map_err(damaged)?.into(),
            false => assignment.into(),
        };
        Ok(Some(Packed { format, assignment, progress: &stored.progress }))
    }
}

pub fn encode_assignment(assignment: &Assignment) -> Bytes {
    let (format, plain) = (wire::encode(&Release::this().stored_format), wire::encode(assignment));
    if plain.len() <= PLAIN_BYTES_MAX {
        return [MARK, &format, &plain].concat().into();
    }
    // A reader that has the same head takes the rest on trust.
    let head = wire::encode(&(assignment.epoch, assignment.leader, xxh3_64(&plain)));
    let compressed = zstd::bulk::compress(&plain, 1).expect("any bytes can be compressed into memory");
    [MARK, &format, &head, &compressed].concat().into()
}

/// The last assignment that a worker has had from its leader. Nearly always that is the stored one, and if hundreds of workers
/// each downloaded it again, they would keep the control store from the leader.
#[derive(Default)]
pub struct Announced(CeilingMutex<Option<(Arc<Assignment>, Option<Bytes>)>>);

impl Announced {
    pub fn set(&self, assignment: &Arc<Assignment>) {
        self.0.replace(Some((assignment.clone(), None)));
    }

    /// An encoded assignment begins with its length, its checksum, its epoch and its leader.
    pub(crate) async fn read(&self, store: &dyn ControlStore) -> Result<Stored> {
        let encode =
            |(it, bytes): &mut (Arc<_>, Option<Bytes>)| bytes.get_or_insert_with(|| encode_assignment(it)).clone();
        let expected = self.0.with(|announced| announced.as_mut().map(encode));
        match expected {
            Some(assignment) => store.read_expecting(&assignment).await,
            None => store.read().await,
        }
    }
}

/// Refuses any format but this build's.
pub(crate) fn decode(stored: &Stored) -> Result<Record> {
    let Some(Packed { format, assignment, progress }) = Packed::of(stored)? else { return Ok(Record::default()) };
    if format != Release::this().stored_format {
        return Err(of_another_format(format));
    }
    let (assignment, progress) =
        (wire::decode(&assignment).map_err(damaged)?, wire::decode(progress).map_err(damaged)?);
    Ok(Record { version: stored.version, assignment, progress: halts::with_cause(progress) })
}

/// Whether a later release has taken the job over.
pub(crate) fn is_of_later_format(stored: &Stored) -> bool {
    Packed::of(stored).is_ok_and(|packed| packed.is_some_and(|it| it.format > Release::this().stored_format))
}

pub(crate) fn damaged(error: impl std::fmt::Display) -> Error {
    Error::fatal(format!("the control store's record is damaged or not Tarn's: {error}"))
}

fn of_another_format(format: u32) -> Error {
    let own = Release::this().stored_format;
    let earlier = if format == UNMARKED_FORMAT { " or earlier" } else { "" };
    let remedy = match format {
        _ if format > own => "a job cannot go back to an earlier format, so build it with that release or a later one",
        OLDEST_FORMAT.. => "have it run with the build that saved it, run `tarn stop`, and then start this build",
        _ => "no release migrates that format, so go on with the build that saved it, or start a job of another name",
    };
    Error::fatal(format!(
        "the job was saved by a release of Tarn with stored format {format}{earlier}, and this build has format {own}. \
         Nothing has been changed: {remedy}"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;
    use tarn_protocol::{Epoch, Progress};

    fn stored(assignment: impl Into<Bytes>) -> Stored {
        Stored { version: 1, assignment: assignment.into(), progress: wire::encode(&Progress::default()) }
    }

    fn refusal(assignment: impl Into<Bytes>) -> String {
        decode(&stored(assignment)).unwrap_err().to_string()
    }

    #[test]
    fn a_record_in_another_format_is_refused_even_if_it_could_be_decoded() {
        let assignment = Assignment { epoch: Epoch(7), ..Assignment::default() };
        assert_eq!(*decode(&stored(encode_assignment(&assignment))).unwrap().assignment, assignment);

        let bare = wire::encode(&assignment);
        assert!(refusal(bare.clone()).contains("format 14 or earlier"));
        for other in [wire::STORED_FORMAT - 1, wire::STORED_FORMAT + 1] {
            assert!(refusal([MARK, &wire::encode(&other), &bare].concat()).contains(&format!("format {other},")));
        }
    }

    #[test]
    fn the_head_of_a_stored_assignment_has_its_checksum_its_epoch_and_its_leader() {
        let (epoch, leader) = (Epoch(u32::MAX), tarn_protocol::CoordinatorId(u64::MAX));
        let assignment = Assignment { epoch, leader, job: "x".repeat(100), ..Assignment::default() };
        let head = encode_assignment(&assignment).slice(..64);
        let name = postcard::to_stdvec(&(epoch, leader)).unwrap();
        assert!(head.windows(name.len()).any(|it| it == name));
        assert_ne!(encode_assignment(&Assignment { takeovers: 1, ..assignment })[..64], head);
    }

    #[test]
    fn two_large_plans_fit_one_request_to_etcd() {
        let job =
            String::from_iter((0..30_000).map(|it| format!("\"type of payments.attribute_{}\":\"TEXT\",", it % 64)));
        let assignment = Assignment { epoch: Epoch(7), former_job: job.clone(), job, ..Assignment::default() };
        let encoded = encode_assignment(&assignment);
        assert!(assignment.job.len() > 1 << 20 && encoded.len() < PLAIN_BYTES_MAX);
        assert_eq!(*decode(&stored(encoded.clone())).unwrap().assignment, assignment);
        assert_ne!(encode_assignment(&Assignment { takeovers: 1, ..assignment })[..64], encoded[..64]);
        assert!(refusal(encoded.slice(..encoded.len() - 1)).contains("damaged"));
    }

    #[test]
    fn damage_is_not_taken_for_another_format() {
        let sound = encode_assignment(&Assignment::default());
        for index in 0..sound.len() {
            let mut flipped = sound.to_vec();
            flipped[index] ^= 1;
            assert!(refusal(flipped).contains("damaged"), "byte {index}");
        }
    }
}
